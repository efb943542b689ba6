//! What the servers of a spread base tell each other about their parts and their folds.

use crate::base::{PartId, parts::PartSet};
use forkwood_trees::{BlockNumber, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A server sends this when it changes, and otherwise about once a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub server: ServerId,
    pub copy: u16,
    /// The parts that its settings give it.
    pub holds: BTreeSet<PartId>,
    /// Every view of this server descends from this block.
    pub low_water_mark: BlockNumber,
    /// The parts that it serves, each with its last finished fold.
    pub folded: BTreeMap<PartId, BlockNumber>,
    /// The served parts in which it can search for keys.
    pub indexed: PartSet,
}

impl Report {
    /// What a server says that has no part of a spread base, as one with a whole base has not.
    pub fn of_no_holder(server: ServerId, low_water_mark: BlockNumber) -> Self {
        let (holds, folded) = (BTreeSet::new(), BTreeMap::new());
        Self { server, copy: 0, holds, low_water_mark, folded, indexed: PartSet::default() }
    }

    /// Whether it can answer every query about `part` for a reader whose base is `folded`.
    pub fn serves(&self, part: PartId, folded: BlockNumber) -> bool {
        self.folded.get(&part).is_some_and(|&own| own >= folded) && self.indexed.contains(part)
    }

    pub fn is_of_a_holder(&self) -> bool {
        !self.holds.is_empty() || !self.folded.is_empty()
    }
}
