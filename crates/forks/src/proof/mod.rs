//! Proving a fork before it becomes a block, so that no disk's word is taken for its base.
//!
//! The leaves that the fork changed, their neighbours and their siblings are read again as a
//! multiproof, and hashed to the base's root. The fork's trail must have used just those. The layer
//! is then built from them, and the log carries its digest for the servers that build or pull it.

mod claim;

pub(crate) use claim::{Checked, Claim, share_count, shares};

use crate::adopt::TreeChange;
use crate::block::{Block, Groups, PartialTree};
use crate::drafts::Draft;
use crate::trail::{Cursor, TrailedBlock};
use crate::view::View;
use forkwood_sched as sched;
use forkwood_state::layer::write::TreeBody;
use forkwood_trees::{Code, Error, Result, TreeId, TreeState};
use futures::future::{OptionFuture, join_all, try_join_all};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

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

impl View {
    /// The layer of a view that is hashed and has these `states`, made of proved bytes only. It is
    /// staged if the view's block is the tip.
    pub async fn prove(self, states: &[TreeState]) -> Result<Draft> {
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
        let (draft, _) = futures::try_join!(drafting, checking)?;
        Ok(Draft { is_proved: true, ..draft })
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
        Ok(Draft { is_proved: true, ..Draft::merge(drafts, old).await? })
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

#[cfg(test)]
mod tests;
