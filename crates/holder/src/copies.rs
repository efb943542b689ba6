//! What a holder knows of each of its extents, and reports of them.

use crate::files::{Crowns, Place};
use crate::{Holder, Inner};
use forkwood_state::base::{Folding, part::Part};
use forkwood_transfer::slice::Crown;
use forkwood_trees::{BlockNumber, Error, ExtentId};
use std::collections::BTreeSet;
use std::sync::Arc;

/// One extent that takes room on a holder's disk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExtentReport {
    /// Which it is.
    pub extent: ExtentId,
    /// What it is good for.
    pub condition: Condition,
    /// The block after which it needs the fork servers' layers. That is the one that it has folded,
    /// or while it is taken, the last whose slice it has.
    pub block: BlockNumber,
    /// Why some of its records are damaged and could not be repaired so far. The rest is served.
    pub damage: Option<Error>,
    /// Whether some of it was on the disk at the start, and [`Holder::read_extents`] has yet to see
    /// that sound. It may then have damage that nothing shows.
    pub is_unread: bool,
    /// Its disk space, without its share of the key index.
    pub bytes: u64,
}

/// What an extent on a holder's disk is good for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// It is proved against the fork servers' chain, synced and indexed.
    Serving,
    /// It is as the holder found it at its start, and no fork server has yet said whether it is of
    /// their chain. It is read meanwhile, since readers check that too.
    Unconfirmed,
    /// Some of its pieces are still to be fetched by [`Holder::take`].
    Partial,
    /// It is all here, and [`Holder::follow`] has yet to bring it up to date, prove it or index it.
    Joining,
    /// Its block is not among the final ones of the fork servers' chain, as after a restore. It is
    /// neither read nor replaced.
    Foreign,
    /// Only taking it again can help, unless the error is one of the disk that passes.
    Unusable(Error),
}

/// All the files of one extent, at one place.
#[derive(Clone)]
pub(crate) struct ExtentCopy {
    pub extent: ExtentId,
    pub part: Arc<Part>,
    pub place: Place,
    /// At the part's folded block. A copy has none until it is proved.
    pub crown: Option<Arc<Crown>>,
}

#[derive(Clone, Default)]
pub(crate) struct Entry {
    /// The newest copy that is complete, if it could be opened.
    pub copy: Option<ExtentCopy>,
    pub standing: Standing,
    pub damage: Option<Error>,
    /// The copy's stripes that contradict its crown. It is not served while there are any.
    pub wrong_stripes: Vec<u64>,
    /// Whether a newer copy is being fetched.
    pub is_partial: bool,
    /// The last block in its spool, from the start of a fetch until that copy is proved.
    pub pulled: Option<BlockNumber>,
    pub unread: Unread,
}

/// What of a copy this process has neither written, nor seen to be sound.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum Unread {
    #[default]
    Nothing,
    All,
    /// These failed when they were last read.
    Stripes(Vec<u64>),
}

/// Whether an entry's copy may be folded.
#[derive(Clone, Default, PartialEq)]
pub(crate) enum Standing {
    #[default]
    Good,
    Unconfirmed,
    Foreign,
    Unusable(Error),
}

impl ExtentCopy {
    pub fn folding(&self) -> Folding {
        self.part.folding()
    }

    /// The one among `crowns` that is for these very files.
    pub fn crown_among<'a>(&self, crowns: &'a Crowns) -> Option<&'a Crown> {
        let at = crowns.0.binary_search_by_key(&self.extent, |(_, crown)| crown.extent).ok()?;
        let (salt, crown) = &crowns.0[at];
        (*salt == self.part.manifest().salt).then_some(crown)
    }
}

impl Entry {
    pub fn is_in_doubt(&self) -> bool {
        matches!(self.standing, Standing::Unconfirmed | Standing::Foreign)
    }

    /// See [`ExtentReport::block`].
    pub fn reached(&self) -> BlockNumber {
        let folded = self.copy.as_ref().filter(|_| !self.is_partial).map(|it| it.folding().folded);
        folded.max(self.pulled).unwrap_or_default()
    }
}

impl Inner {
    pub fn entry(&self, extent: ExtentId) -> Entry {
        self.entries.lock().get(&extent).cloned().unwrap_or_default()
    }

    pub fn update(&self, extent: ExtentId, change: impl FnOnce(&mut Entry)) {
        change(self.entries.lock().entry(extent).or_default());
    }

    /// The complete copies whose entries `is_wanted` accepts, in the order of their extents.
    pub fn copies(&self, is_wanted: impl Fn(&Entry) -> bool) -> Vec<ExtentCopy> {
        let entries = self.entries.lock();
        entries.values().filter(|it| is_wanted(it)).filter_map(|it| it.copy.clone()).collect()
    }

    pub fn is_served(&self, extent: ExtentId) -> bool {
        self.here.with_part(extent.into(), |_| ()).is_some()
    }

    pub fn crowns(&self) -> Crowns {
        let of = |it: ExtentCopy| Some((it.part.manifest().salt, Crown::clone(&*it.crown?)));
        Crowns(self.copies(|_| true).into_iter().filter_map(of).collect())
    }
}

impl Holder {
    /// The blocks of its extents that are not known to be final in the fork servers' chain.
    pub fn blocks_in_doubt(&self) -> BTreeSet<BlockNumber> {
        self.inner.copies(Entry::is_in_doubt).iter().map(|copy| copy.folding().started).collect()
    }

    /// Has the next [`Holder::follow`] compare every proved extent with the chain, as after a start.
    pub fn doubt_extents(&self) {
        for entry in self.inner.entries.lock().values_mut() {
            let is_proved = entry.copy.as_ref().is_some_and(|copy| copy.crown.is_some());
            if is_proved && entry.standing == Standing::Good {
                entry.standing = Standing::Unconfirmed;
            }
        }
    }

    /// Each extent that takes room on the disk, in order. It waits for no fold or fetch, but asks
    /// the file system for the sizes.
    pub fn extents(&self) -> Vec<ExtentReport> {
        let entries = self.inner.entries.lock().clone();
        let indexed = self.inner.here.indexed_parts();
        let report = |(extent, entry): (ExtentId, Entry)| {
            let block = entry.reached();
            let is_proved = entry.copy.is_some_and(|copy| copy.crown.is_some());
            let condition = match entry.standing {
                Standing::Foreign => Condition::Foreign,
                _ if entry.is_partial => Condition::Partial,
                Standing::Unconfirmed => Condition::Unconfirmed,
                Standing::Unusable(error) => Condition::Unusable(error),
                Standing::Good if is_proved && indexed.contains(extent.into()) => {
                    Condition::Serving
                }
                Standing::Good => Condition::Joining,
            };
            let bytes = self.inner.files.disk_bytes(extent);
            let is_unread = entry.unread != Unread::Nothing;
            ExtentReport { extent, condition, block, damage: entry.damage, is_unread, bytes }
        };
        entries.into_iter().map(report).collect()
    }
}
