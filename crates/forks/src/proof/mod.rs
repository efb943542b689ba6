//! Proving a fork before it becomes a block, so that no disk's word is taken for its base.
//!
//! The leaves that the fork changed, their neighbours and their siblings are read again as a
//! multiproof, and hashed to the base's root. The fork's trail must have used just those. The layer
//! is then built from them, and the log carries its digest for the servers that build or pull it.

use crate::adopt::tree_body;
use crate::block::{Block, MultiProof};
use crate::drafts::Draft;
use crate::trail::{Cursor, TrailedBlock};
use crate::view::View;
use forkwood_sched as sched;
use forkwood_trees::{Code, Error, Result, TreeId, TreeState};
use futures::future::{join_all, try_join_all};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

impl View {
    /// The layer of a view that is hashed and has these `states`, made of proved bytes only. It is
    /// staged if the view's block is the tip.
    pub async fn prove(self, states: &[TreeState]) -> Result<Draft> {
        let read = self.cursors.iter().map(|cursor| cursor.read_multiproof(&self.block));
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
    pub(crate) async fn draft_from(&self, states: &[TreeState], proofs: &[MultiProof]) -> Draft {
        let body = |(cursor, proof): (&Cursor, &MultiProof)| {
            tree_body(&self.block, cursor.clone(), states[cursor.tree.at()], proof.groups.clone())
        };
        Draft::new(join_all(self.cursors.iter().zip(proofs).map(body)).await).await
    }

    /// Proves every tree, given each cursor's multiproof.
    pub(crate) async fn check_against(&self, proofs: &[MultiProof]) -> Result<()> {
        let check = |(cursor, proof): (&Cursor, &MultiProof)| {
            let (block, cursor, proof) = (self.block.clone(), cursor.clone(), proof.clone());
            async move { prove_trail(&block, &cursor, proof).await }
        };
        sched::in_parallel(self.cursors.iter().zip(proofs).map(check).collect()).await.map(drop)
    }
}

impl Cursor {
    /// What this server has of the groups that the trail touched, and of their siblings.
    pub(crate) async fn read_multiproof(&self, block: &Arc<Block>) -> Result<MultiProof> {
        block.read_multiproof(self.tree, self.touched_groups(block).await).await
    }
}

/// Proves one tree, given what this server read for the groups that `cursor` touched. A cursor
/// that has not moved needs no proof.
pub(crate) async fn prove_trail(
    block: &Arc<TrailedBlock>,
    cursor: &Cursor,
    proof: MultiProof,
) -> Result<()> {
    if cursor.count == 0 {
        return Ok(());
    }
    let touched = proof.groups.clone();
    match proof.verify(block, cursor.tree).await.map(Arc::new) {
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
