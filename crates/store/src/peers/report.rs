//! What the servers of a spread base tell each other about their parts and their folds.

use crate::base::{Folding, PartId, parts::PartSet};
use forkwood_trees::{BlockNumber, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A server sends this when it changes, and otherwise about once a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub server: ServerId,
    pub cut: Cut,
    pub copy: u16,
    /// The parts that its settings give it.
    pub holds: BTreeSet<PartId>,
    /// The furthest that holders may fold for this server. `None` if that is all the same to it.
    pub low_water_mark: Option<BlockNumber>,
    /// Where its window started when it last looked for layers to fold. No pin holds this back.
    /// `None` while it copies the state, and if it never holds back a fold.
    pub window_start: Option<BlockNumber>,
    /// The parts that it reads for others, each with its folds.
    pub held: BTreeMap<PartId, Folding>,
    /// The held parts in which it can search for keys.
    pub indexed: PartSet,
}

/// How a server's settings divide the base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Cut {
    pub parts: u16,
    pub copies: u16,
}

impl Report {
    /// What a server says that has no part of a spread base, as one with a whole base has not.
    /// No pin counts in its `low_water_mark`.
    pub fn of_no_holder(server: ServerId, low_water_mark: Option<BlockNumber>) -> Self {
        let (holds, held, indexed) = (BTreeSet::new(), BTreeMap::new(), PartSet::default());
        let (cut, window_start) = (Cut::default(), low_water_mark);
        Self { server, cut, copy: 0, holds, low_water_mark, window_start, held, indexed }
    }

    /// The folds of `part`, if it can answer every kind of query about that.
    pub fn served(&self, part: PartId) -> Option<Folding> {
        self.held.get(&part).copied().filter(|_| self.indexed.contains(part))
    }

    /// Whether it can answer every query about `part` for a reader whose base is at `reader`.
    pub fn serves(&self, part: PartId, reader: Folding) -> bool {
        self.served(part)
            .is_some_and(|own| own.folded >= reader.folded && own.started <= reader.started)
    }

    pub fn is_of_a_holder(&self) -> bool {
        !self.holds.is_empty() || !self.held.is_empty()
    }
}

impl Cut {
    /// The newest of `folds` that a majority of the copies has reached. Each comes with its copy.
    pub fn reached_by_majority(
        self,
        folds: impl Iterator<Item = (u16, BlockNumber)>,
    ) -> Option<BlockNumber> {
        let mut by_copy = BTreeMap::<u16, BlockNumber>::new();
        for (copy, folded) in folds {
            by_copy.entry(copy).and_modify(|best| *best = folded.max(*best)).or_insert(folded);
        }
        let mut folds: Vec<_> = by_copy.into_values().collect();
        folds.sort_by(|a, b| b.cmp(a));
        folds.get(usize::from(self.copies / 2)).copied()
    }
}
