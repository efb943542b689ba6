//! A member's history takes only blocks that the log has been told of. So the log can tell an older
//! copy of its disks, which never had those blocks, from the disks that have.

use crate::archiving::Archived;
use crate::{Inner, Store};
use forkwood_state::inventory::{BlockSet, HistoryId};
use forkwood_trees::{BlockNumber, Result};

/// How far an archive has got with that since its store was opened.
#[derive(Default)]
pub(crate) struct Announcing {
    /// What it has last asked to be logged.
    pub asked: BlockSet,
    /// The newest block that has been.
    logged: BlockNumber,
}

impl Store {
    /// If a block has left the window and waits for the log, all that the history has yet to get.
    /// They are on this disk, so the history gets the canonical ones even if the store is replaced.
    pub async fn blocks_to_announce(&self) -> Result<Option<(HistoryId, BlockSet)>> {
        let Some(archived) = &self.inner.archived else { return Ok(None) };
        let (oldest, tip) = {
            let chain = self.inner.chain.read();
            (chain.oldest().number, chain.tip().number)
        };
        if self.inner.announced_up_to(archived, oldest) == oldest {
            return Ok(None);
        }
        let inner = self.inner.clone();
        forkwood_sched::off_thread(move || inner.chain_log.sync()).await?;
        let blocks = BlockSet::after(archived.last()).without(&BlockSet::after(tip));
        archived.announcing.lock().asked = blocks.clone();
        Ok(Some((archived.archive.id(), blocks)))
    }

    /// Lets the history take `blocks`, which the log now has.
    pub fn note_announced(&self, blocks: &BlockSet) {
        if let Some((archived, last)) = self.inner.archived.as_ref().zip(blocks.ranges().last()) {
            archived.announcing.lock().logged = *last.end();
        }
    }
}

impl Inner {
    /// The newest block that may be folded without another word to the log.
    pub(crate) fn last_announced(&self) -> BlockNumber {
        let any = BlockNumber(u64::MAX);
        self.archived.as_ref().map_or(any, |archived| self.announced_up_to(archived, any))
    }

    /// How far the history may go towards `oldest`.
    pub(super) fn announced_up_to(&self, archived: &Archived, oldest: BlockNumber) -> BlockNumber {
        match self.forest.options.announces {
            true => oldest.min(archived.last().max(archived.announcing.lock().logged)),
            false => oldest,
        }
    }
}
