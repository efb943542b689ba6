//! Proving a fork before it becomes a block, so that no disk's word is taken for its base.
//!
//! The leaves that the fork changed, their neighbours and their siblings are read again as a
//! multiproof, and hashed to the base's root. The fork's trail must have used just those. The layer
//! is then built from them, and the log carries its digest for the servers that build or pull it.

use crate::adopt::{Draft, tree_body};
use crate::block::{Block, MultiProof, PartialTree};
use crate::trail::Cursor;
use crate::view::View;
use forkwood_trees::{Code, Error, Result, TreeId, TreeState};
use futures::future::try_join_all;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

impl View {
    /// The layer of a view that is hashed and has these `states`, made of proved bytes only.
    pub async fn prove(self, states: &[TreeState]) -> Result<Draft> {
        let block = &self.block;
        let body = async |cursor: Cursor| {
            let tree = cursor.tree;
            let proof = block.read_multiproof(tree, cursor.touched_groups(block).await).await?;
            let proved = prove_trail(block, &cursor, proof).await?;
            let old = proved.map(|proved| proved.groups.clone()).unwrap_or_default();
            Ok::<_, Error>(tree_body(block, cursor, states[tree.at()], old).await)
        };
        let bodies = try_join_all(self.cursors.iter().cloned().map(body)).await?;
        Ok(Draft::new(bodies).await)
    }
}

/// Proves one tree, given what this server read for the groups that `cursor` touched. A cursor
/// that has not moved needs no proof.
pub(crate) async fn prove_trail(
    block: &Arc<Block>,
    cursor: &Cursor,
    proof: MultiProof,
) -> Result<Option<Arc<PartialTree>>> {
    if cursor.count == 0 {
        return Ok(None);
    }
    let touched = proof.groups.positions.clone();
    match proof.verify(block, cursor.tree).await.map(Arc::new) {
        Some(proved) if cursor.follows_from(block, &proved).await => Ok(Some(proved)),
        _ => Err(block.disprove(cursor.tree, touched)),
    }
}

impl Block {
    /// Ends the forks of this block, drops all that was worked out from its records, and has the
    /// store look for the damage on the paths of `groups`.
    #[cold]
    fn disprove(self: &Arc<Self>, tree: TreeId, groups: Vec<u64>) -> Error {
        // A fold under the reads is no damage.
        if let Err(pruned) = self.if_still_valid(Ok(())) {
            return pruned;
        }
        let (forest, number) = (&self.forest, self.ground().header.number);
        let name = &forest.genesis.trees[tree.at()].name;
        let message = format!("this server's {name} at block {number} do not hash to their root");
        tracing::error!("{message}; the forks of that block are lost");
        forest.group_hashes.clear();
        forest.base.proof_failed(number, tree, groups);
        self.trails[tree.at()].discard();
        forest.proofs_failed.fetch_add(1, Relaxed);
        Code::Corrupt.because(message)
    }
}

#[cfg(test)]
mod tests;
