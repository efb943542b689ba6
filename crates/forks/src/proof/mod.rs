//! Proving a fork before it becomes a block, so that no disk's word is taken for its base.
//!
//! The leaves that the fork changed, their neighbours and their siblings are read again as a
//! multiproof, and hashed to the base's root. The fork's trail must have used just those. The layer
//! is then built from them, and the log carries its digest for the servers that build or pull it.

use crate::adopt::tree_body;
use crate::block::{Block, Groups, MultiProof, PartialTree};
use crate::drafts::Draft;
use crate::trail::{Cursor, TrailedBlock};
use crate::view::View;
use forkwood_sched as sched;
use forkwood_trees::{Code, Error, Result, TreeId, TreeState};
use futures::future::{OptionFuture, join_all, try_join_all};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

/// What this server has read of the groups that a trail touched, and of their siblings.
#[derive(Clone)]
pub(crate) struct TrailProof {
    pub read: MultiProof,
    /// What the proof of an earlier point of the trail has shown, and `read` may leave out.
    known: Option<Arc<PartialTree>>,
}

impl TrailProof {
    /// A multiproof that leaves nothing out.
    pub async fn whole(self, block: &Weak<Block>, tree: TreeId) -> Result<MultiProof> {
        if self.known.is_none() {
            return Ok(self.read);
        }
        let block = block.upgrade().ok_or_else(|| Code::Unavailable.because("its base is gone"))?;
        block.read_multiproof(tree, self.groups().await.positions.clone()).await
    }

    async fn groups(&self) -> Arc<Groups> {
        let (read, Some(known)) = (self.read.groups.clone(), self.known.clone()) else {
            return self.read.groups.clone();
        };
        sched::run_by_cost(known.groups.positions.len(), move || read.union(&known.groups).into())
            .await
    }
}

impl View {
    /// The layer of a view that is hashed and has these `states`, made of proved bytes only. It is
    /// staged if the view's block is the tip.
    pub async fn prove(self, states: &[TreeState]) -> Result<Draft> {
        let read = self.cursors.iter().map(|cursor| cursor.read_proof(&self.block, None));
        let proofs = try_join_all(read).await?;
        // Much of the layer's making cannot use more than a core for each tree.
        let drafting = async {
            let draft = self.draft_from(states, &proofs).await;
            self.stage(&draft, states).await;
            Ok(draft)
        };
        let (draft, ()) = futures::try_join!(drafting, self.check_against(&proofs))?;
        Ok(Draft { is_proved: true, ..draft })
    }

    /// The layer that is made of each cursor's multiproof. It is proved once those pass
    /// [`View::check_against`].
    pub(crate) async fn draft_from(&self, states: &[TreeState], proofs: &[TrailProof]) -> Draft {
        let body = async |(cursor, proof): (&Cursor, &TrailProof)| {
            let old = proof.groups().await;
            tree_body(&self.block, cursor.clone(), states[cursor.tree.at()], old).await
        };
        Draft::new(join_all(self.cursors.iter().zip(proofs).map(body)).await).await
    }

    /// Proves every tree, given each cursor's multiproof.
    pub(crate) async fn check_against(&self, proofs: &[TrailProof]) -> Result<()> {
        let check = |(cursor, proof): (&Cursor, &TrailProof)| {
            let (block, cursor, proof) = (self.block.clone(), cursor.clone(), proof.clone());
            async move { prove_trail(&block, &cursor, proof).await }
        };
        sched::in_parallel(self.cursors.iter().zip(proofs).map(check).collect()).await.map(drop)
    }
}

impl Cursor {
    /// `earlier` is the end of a published segment with which this trail starts.
    pub(crate) async fn read_proof(
        &self,
        block: &Arc<Block>,
        earlier: Option<&Self>,
    ) -> Result<TrailProof> {
        let (start, known) = earlier.and_then(|end| Some((end.count, end.proved()?))).unzip();
        let groups = self.groups_touched_from(block, start.unwrap_or(0)).await;
        Ok(TrailProof { read: block.read_multiproof(self.tree, groups).await?, known })
    }
}

/// Proves one tree, given what this server read for the groups that `cursor` touched. A cursor
/// that has not moved needs no proof.
pub(crate) async fn prove_trail(
    block: &Arc<TrailedBlock>,
    cursor: &Cursor,
    TrailProof { read, known }: TrailProof,
) -> Result<()> {
    if cursor.count == 0 {
        return Ok(());
    }
    let touched = read.groups.clone();
    let proved = read.verify(block, cursor.tree).await.map(|proved| proved.with(known));
    match OptionFuture::from(proved).await.map(Arc::new) {
        Some(proved) if cursor.follows_from(block, &proved).await => {
            cursor.attach_if_published(&proved);
            Ok(())
        }
        _ => Err(block.disprove(cursor.tree, touched.positions.clone())),
    }
}

impl TrailedBlock {
    /// Ends the forks of this block, drops all that was worked out from its records, and has the
    /// store look for the damage on the paths of `groups`.
    #[cold]
    fn disprove(&self, tree: TreeId, groups: Vec<u64>) -> Error {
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
        self.trails[tree.at()].discard();
        forest.proofs_failed.fetch_add(1, Relaxed);
        Code::Corrupt.because(message)
    }
}

#[cfg(test)]
mod tests;
