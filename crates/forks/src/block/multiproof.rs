//! Multiproofs: some groups of a block's leaves, with the siblings that lead from them to the root.

use super::Block;
use forkwood_sched as sched;
use forkwood_state::record::{NodeAt, group_leaves, top_level};
use forkwood_trees::multiproof::Shape;
use forkwood_trees::{Error, Field, Leaf, Result, TreeId};
use itertools::Itertools;
use std::sync::Arc;

/// With their siblings, about a millisecond of reading.
const GROUPS_PER_JOB: usize = 256;

/// Groups of leaves as they are in a block. The last may be the empty one just past its size.
#[derive(Clone, Default)]
pub struct Groups {
    /// Ascending.
    pub(crate) positions: Vec<u64>,
    /// Those of each group in turn.
    pub(crate) leaves: Vec<Leaf>,
    /// Those of the leaves: as stored if they were read. A peer sends none, and the proof fills them in.
    pub(crate) hashes: Vec<Field>,
}

/// What a disk or a peer says about a block. [`MultiProof::verify`] decides whether it is true.
#[derive(Clone)]
pub struct MultiProof {
    pub(crate) groups: Arc<Groups>,
    /// In the order of [`Shape::siblings`].
    pub(crate) siblings: Arc<Vec<Field>>,
}

impl Groups {
    /// The groups that either has. Both have their hashes, and at least one group.
    pub fn union(&self, other: &Self) -> Self {
        let width = self.leaves.len() / self.positions.len();
        let positions =
            Vec::from_iter(self.positions.iter().merge(&other.positions).dedup().copied());
        let mut leaves = Vec::with_capacity(positions.len() * width);
        let mut hashes = Vec::with_capacity(positions.len() * width);
        for &position in &positions {
            let group = self.get(position, width).or_else(|| other.get(position, width));
            let group = group.expect("one of them has it");
            leaves.extend_from_slice(group.0);
            hashes.extend_from_slice(group.1);
        }
        Self { positions, leaves, hashes }
    }

    /// The `width` leaves of the group at `position`, and their hashes, if it is here.
    pub(crate) fn get(&self, position: u64, width: usize) -> Option<(&[Leaf], &[Field])> {
        let place = self.positions.binary_search(&position).ok()?;
        Some((&self.leaves[place * width..][..width], &self.hashes[place * width..][..width]))
    }
}

impl Block {
    /// Reads the groups at `positions`, which ascend.
    pub(crate) async fn read_groups(
        self: &Arc<Self>,
        tree: TreeId,
        positions: Vec<u64>,
    ) -> Result<Arc<Groups>> {
        Ok(self.read_with_siblings(tree, positions, false).await?.groups)
    }

    /// Reads the groups at `positions`, which ascend, and their siblings.
    pub(crate) async fn read_multiproof(
        self: &Arc<Self>,
        tree: TreeId,
        positions: Vec<u64>,
    ) -> Result<MultiProof> {
        self.read_with_siblings(tree, positions, true).await
    }

    async fn read_with_siblings(
        self: &Arc<Self>,
        tree: TreeId,
        positions: Vec<u64>,
        wants_siblings: bool,
    ) -> Result<MultiProof> {
        let positions = Arc::new(positions);
        let job = |start: usize| {
            let (block, positions) = (self.clone(), positions.clone());
            async move {
                let span = start..positions.len().min(start + GROUPS_PER_JOB);
                let mut siblings = Vec::new();
                if wants_siblings {
                    let want = |level, position| siblings.push(NodeAt { level, position });
                    block.multiproof_shape(tree).siblings(&positions, span.clone(), want);
                }
                let leaves = block.group_leaves(tree, &positions[span]);
                Ok::<_, Error>(futures::try_join!(leaves, block.nodes(tree, &siblings))?)
            }
        };
        let jobs = (0..positions.len()).step_by(GROUPS_PER_JOB).map(job).collect();
        let pieces = self.if_still_valid(sched::in_parallel(jobs).await)?;
        let join = move || {
            let ((leaves, hashes), siblings): ((Vec<_>, Vec<_>), Vec<_>) =
                pieces.into_iter().unzip();
            (leaves.concat(), hashes.concat(), siblings.concat())
        };
        let (leaves, hashes, siblings) = sched::run_by_cost(positions.len(), join).await;
        let positions = Arc::unwrap_or_clone(positions);
        let groups = Arc::new(Groups { positions, leaves, hashes });
        Ok(MultiProof { groups, siblings: siblings.into() })
    }

    /// The leaves of the groups at `positions`, which ascend, and their hashes.
    pub(crate) async fn group_leaves(
        &self,
        tree: TreeId,
        positions: &[u64],
    ) -> Result<(Vec<Leaf>, Vec<Field>)> {
        if let Some(pending) = &self.pending {
            return pending.group_leaves(tree, positions).await;
        }
        let width = group_leaves(self.hasher(tree).kind());
        let stored = positions.partition_point(|group| group * (width as u64) < self.size(tree));
        let mut leaves = vec![Leaf::EMPTY; positions.len() * width];
        let mut hashes = vec![Field::ZERO; leaves.len()];
        self.groups(tree, &positions[..stored], |at, group| {
            group.copy_to(&mut leaves, at);
            group.copy_hashes_to(&mut hashes, at);
        })
        .await?;
        Ok((leaves, hashes))
    }

    /// A multiproof's paths have all met at a level that covers the first free position.
    pub(super) fn multiproof_shape(&self, tree: TreeId) -> Shape {
        let (lowest, size) = (self.group_level(tree), self.size(tree));
        Shape { lowest, top: top_level(size + 1).min(self.hasher(tree).height()), size }
    }
}
