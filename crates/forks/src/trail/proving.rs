//! Proving a trail against its block's root, and what follows if that fails or a root differs.

use super::{Cursor, TrailedBlock};
use crate::block::{Block, Groups, PartialTree};
use forkwood_sched as sched;
use forkwood_trees::{Code, Error, Field, Result, TreeId};
use futures::future::OptionFuture;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

/// What this server has read of the groups that a trail touched.
#[derive(Clone)]
pub(crate) struct Touched {
    pub read: Arc<Groups>,
    /// What the proof of an earlier point of the trail has shown, and `read` may leave out.
    known: Option<Arc<PartialTree>>,
}

impl Touched {
    pub async fn all(&self) -> Arc<Groups> {
        let (read, Some(known)) = (self.read.clone(), self.known.clone()) else {
            return self.read.clone();
        };
        sched::run_by_cost(known.groups.positions.len(), move || read.union(&known.groups).into())
            .await
    }
}

impl Cursor {
    /// `earlier` is the end of a published segment with which this trail starts.
    pub(crate) async fn read_touched(
        &self,
        block: &Arc<Block>,
        earlier: Option<&Self>,
    ) -> Result<Touched> {
        let (start, known) = earlier.and_then(|end| Some((end.count, end.proved()?))).unzip();
        let groups = self.groups_touched_from(block, start.unwrap_or(0)).await;
        Ok(Touched { read: block.read_groups(self.tree, groups).await?, known })
    }

    /// Tells the forks at this end of a published segment which root its publisher has.
    pub(crate) fn announce_root(&self, root: Field) {
        assert!(self.segment.is_published);
        self.segment.announced.get_or_init(|| (self.count, root));
    }

    /// Call it with each root that is hashed here, before anybody is given that.
    pub(super) async fn check_root(&self, block: &Arc<TrailedBlock>, root: Field) -> Result<()> {
        let differs = |known: &OnceLock<(u32, Field)>| {
            known.get().is_some_and(|&(end, known)| end == self.count && known != root)
        };
        if differs(&self.segment.vouched) {
            // That one has been proved, so the fault is here.
            self.check_not_discarded(block)?;
            return Err(block.disprove(self.tree, Box::pin(self.touched_groups(block)).await));
        }
        if differs(&self.segment.announced) {
            let once = self.segment.is_cleared.get_or_try_init(|| self.answer_for_mismatch(block));
            Box::pin(once).await?;
        }
        Ok(())
    }

    /// What follows whenever another server has other roots for the steps of this hashed cursor. It
    /// succeeds only if those here follow from the block's root. Otherwise the block's forks are
    /// lost, and the store looks for the damage.
    pub(crate) async fn answer_for_mismatch(&self, block: &Arc<TrailedBlock>) -> Result<()> {
        self.check_not_discarded(block)?;
        prove_trail(block, self, self.read_touched(block, None).await?).await.map(drop)
    }

    /// One finding must not end the forks that have begun since.
    fn check_not_discarded(&self, block: &TrailedBlock) -> Result<()> {
        match block.trails[self.tree.at()].has_discarded(self) {
            true => Err(Code::Corrupt.because("this server's copy of the base was found damaged")),
            false => Ok(()),
        }
    }
}

/// Proves one tree on this server, given what that read for the groups that `cursor` touched. A
/// cursor that has not moved needs no proof, and gives none.
pub(crate) async fn prove_trail(
    block: &Arc<TrailedBlock>,
    cursor: &Cursor,
    Touched { read, known }: Touched,
) -> Result<Option<Arc<PartialTree>>> {
    if cursor.count == 0 {
        return Ok(None);
    }
    let proof = block.read_multiproof(cursor.tree, read.clone()).await?;
    let proved = proof.verify(block, cursor.tree).await.map(|proved| proved.with(known));
    match OptionFuture::from(proved).await.map(Arc::new) {
        Some(proved) if cursor.follows_from(block, &proved).await => {
            cursor.attach_if_published(&proved);
            Ok(Some(proved))
        }
        _ => Err(block.disprove(cursor.tree, read.positions.clone())),
    }
}

impl Block {
    /// Reads the siblings of `groups`, and hashes them to the root. If they do not give it, the store
    /// is told to look for the damage.
    pub(crate) async fn prove_groups(
        self: &Arc<Self>,
        tree: TreeId,
        groups: Arc<Groups>,
    ) -> Result<Option<PartialTree>> {
        let proved = self.read_multiproof(tree, groups.clone()).await?.verify(self, tree).await;
        if proved.is_none() {
            // A fold under the reads is no damage.
            self.if_still_valid(Ok(()))?;
            let number = self.ground().header.number;
            self.forest.base.proof_failed(number, tree, groups.positions.clone());
        }
        Ok(proved)
    }
}

impl TrailedBlock {
    /// Ends the forks of this block, drops all that was worked out from its records, and has the
    /// store look for the damage on the paths of `groups`.
    #[cold]
    pub(crate) fn disprove(&self, tree: TreeId, groups: Vec<u64>) -> Error {
        // A fold under the reads is no damage.
        if let Err(pruned) = self.if_still_valid(Ok(())) {
            return pruned;
        }
        let (forest, number) = (&self.forest, self.ground().header.number);
        let name = &forest.genesis.trees[tree.at()].name;
        let message = format!("this server's {name} at block {number} do not hash to their root");
        tracing::error!("{message}; the forks of that block are lost");
        forest.group_hashes.load().clear();
        forest.base.proof_failed(number, tree, groups);
        forest.proofs_failed.fetch_add(1, Relaxed);
        self.trails[tree.at()].discard();
        Code::Corrupt.because(message)
    }
}
