//! Proving a fork before it becomes a block, so that no disk's word is taken for its base.
//!
//! The leaves that the fork changed, their neighbours and their siblings are read again as a
//! multiproof, and hashed to the base's root. The fork's trail must have used just those. The layer
//! is then built from them, and the log carries its digest for the servers that build or pull it.

mod claim;
mod confirm;
mod merge;

pub(crate) use claim::{Checked, Claim, share_count, shares};

use crate::adopt::TreeChange;
use crate::block::PartialTree;
use crate::drafts::Draft;
use crate::trail::{Cursor, Touched, prove_trail};
use crate::view::View;
use forkwood_sched as sched;
use forkwood_state::layer::write::TreeBody;
use forkwood_trees::{Code, Result, TreeId, TreeState};
use futures::future::{join_all, try_join_all};
use std::sync::Arc;

impl View {
    /// The layer of a view that is hashed and has these `states`, made of proved bytes only. It is
    /// staged if the view's block is the tip.
    pub async fn prove(self, states: &[TreeState]) -> Result<Draft> {
        Ok(self.draft_with_proofs(states).await?.0)
    }

    /// [`View::prove`], and then [`View::confirm`].
    pub(crate) async fn prove_and_confirm(self, states: &[TreeState]) -> Result<Draft> {
        let (draft, proofs) = self.draft_with_proofs(states).await?;
        self.confirm(&draft, proofs).await.map(|()| draft)
    }

    async fn draft_with_proofs(
        &self,
        states: &[TreeState],
    ) -> Result<(Draft, Vec<Option<Arc<PartialTree>>>)> {
        let read = self.cursors.iter().map(|cursor| cursor.read_touched(&self.block, None));
        let touched = try_join_all(read).await?;
        let change = async |(cursor, old): (&Cursor, &Touched)| {
            let state = states[cursor.tree.at()];
            TreeChange::new(&self.block, cursor, state, old.read.clone()).await
        };
        let drafting = async {
            let changes = join_all(self.cursors.iter().zip(&touched).map(change)).await;
            Ok(self.stage_changes(changes).await)
        };
        let check = |(cursor, old): (&Cursor, &Touched)| {
            let (block, cursor, old) = (self.block.clone(), cursor.clone(), old.clone());
            async move { prove_trail(&block, &cursor, old).await }
        };
        let checking = sched::in_parallel(self.cursors.iter().zip(&touched).map(check).collect());
        let (draft, proofs) = futures::try_join!(drafting, checking)?;
        Ok((Draft { is_proved: true, ..draft }, proofs))
    }

    /// One layer for all the proved `drafts`, which lead on from this view's block in turn. It is the
    /// one that a single fork would make, wherever those were made.
    pub async fn prove_merged(&self, drafts: Vec<Arc<Draft>>) -> Result<Draft> {
        assert!(drafts.iter().all(|draft| draft.is_proved));
        let (block, all) = (&self.block, &drafts);
        let prove_old = async |tree: TreeId| {
            let drafts = all.clone();
            let groups = drafts.iter().map(|it| it.bodies[tree.at()].positions.len()).sum();
            let in_doubt = sched::run_by_cost(groups, move || {
                let bodies = drafts.iter().map(|it| &it.bodies[tree.at()]);
                TreeBody::groups_in_doubt(&Vec::from_iter(bodies))
            });
            let old = block.read_groups(tree, in_doubt.await).await?;
            if !old.positions.is_empty() && block.prove_groups(tree, old.clone()).await?.is_none() {
                return Err(block.disprove(tree, old.positions.clone()));
            }
            Ok(old)
        };
        let old = try_join_all(block.forest.trees().map(prove_old)).await?;
        // Nothing hashes the result, so a bit that flips in one merge must show in another.
        // They take turns, so that a squash needs no more memory for it.
        let digest = Draft::merge(drafts.clone(), old.clone()).await?.digest;
        let merged = Draft::merge(drafts, old).await?;
        if merged.digest != digest {
            return Err(Code::Corrupt.because("two merges of the same layers differ here"));
        }
        Ok(Draft { is_proved: true, ..merged })
    }
}

#[cfg(test)]
mod tests;
