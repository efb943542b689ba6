//! A trail's proof in shares, each of which any server can check from its own reading of the base.
//!
//! A share is a run of the groups that the trail touched. Its checker hashes them to the base's
//! root, and compares them and their siblings with what the trail used. No hash has to be sent.

use crate::block::{Block, Groups, PartialTree};
use crate::trail::{Cursor, Run};
use forkwood_sched as sched;
use forkwood_trees::{Result, TreeId};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What a trail took some groups of its base, and their siblings, to be.
#[derive(Serialize, Deserialize)]
pub(crate) struct Claim {
    pub tree: TreeId,
    pub positions: Vec<u64>,
    groups_digest: u64,
    runs: Vec<Run>,
}

impl Cursor {
    /// All that its hashes rest on, in shares of this many `groups`, which are those that it touched.
    pub(crate) async fn claims(
        &self,
        block: &Block,
        groups: Arc<Groups>,
        each: usize,
    ) -> Vec<Claim> {
        let (tree, level) = (self.tree, block.group_level(self.tree));
        let mut runs = self.runs().await.into_iter().peekable();
        sched::run_by_cost(groups.positions.len(), move || {
            let all = groups.positions.len();
            let claim = |start: usize| {
                let span = start..all.min(start + each);
                // A run goes with the first group under its node, whose path has all its siblings.
                // The new leaves go with the group of the first of them, which is the last.
                let last = groups.positions[span.end - 1];
                let is_own = |run: &Run| span.end == all || run.first_leaf >> level <= last;
                Claim {
                    tree,
                    runs: std::iter::from_fn(|| runs.next_if(is_own)).collect(),
                    groups_digest: groups.digest(span.clone()),
                    positions: groups.positions[span].to_vec(),
                }
            };
            (0..all).step_by(each).map(claim).collect()
        })
        .await
    }
}

impl Claim {
    /// What this server has proved of the share, or `None` unless that bears the claim out.
    pub async fn check(&self, block: &Arc<Block>) -> Result<Option<Arc<PartialTree>>> {
        let groups = block.read_groups(self.tree, self.positions.clone()).await?;
        let is_same = groups.digest(0..self.positions.len()) == self.groups_digest;
        let proof = block.read_multiproof(self.tree, groups).await?;
        let Some(proved) = proof.verify(block, self.tree).await else {
            // Whatever the claim, this server's own records are not the block's.
            block.if_still_valid(Ok(()))?;
            let number = block.ground().header.number;
            block.forest.base.proof_failed(number, self.tree, self.positions.clone());
            return Ok(None);
        };
        let holds = is_same && Run::all_follow(&self.runs, block.hasher(self.tree), &proved);
        Ok(holds.then(|| proved.into()))
    }
}
