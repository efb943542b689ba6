//! Multiproofs: some groups of a block's leaves, with the siblings that lead from them to the root.

use super::Block;
use forkwood_sched as sched;
use forkwood_state::base::query::Query;
use forkwood_state::record::{NodeAt, group_leaves, top_level};
use forkwood_trees::multiproof::Shape;
use forkwood_trees::{Field, Leaf, Result, TreeId, TreeKind};
use itertools::Itertools;
use std::sync::Arc;
use xxhash_rust::xxh3::Xxh3;

/// With their siblings, about a millisecond of reading.
const GROUPS_PER_JOB: usize = 256;

/// Groups of leaves as they are in a block. The last may be the empty one just past its size.
#[derive(Clone, Default)]
pub struct Groups {
    /// Ascending.
    pub(crate) positions: Vec<u64>,
    /// Those of each group in turn.
    pub(crate) leaves: Vec<Leaf>,
    /// Those of the leaves, as they are stored.
    pub(crate) hashes: Vec<Field>,
}

/// What a disk or a holder says about a block. [`MultiProof::verify`] decides whether it is true.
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

    /// Tells whether two servers have the same.
    pub(crate) fn digest(&self) -> u64 {
        let mut hasher = Xxh3::new();
        for (leaf, hash) in self.leaves.iter().zip(&self.hashes) {
            let fields = [leaf.key, leaf.value, leaf.next_key, leaf.next_index.0.into(), *hash];
            hasher.update(fields.map(Field::to_bytes).as_flattened());
        }
        hasher.digest()
    }

    /// The leaf at `index`, whose group must be here.
    pub(crate) fn leaf(&self, kind: TreeKind, index: u64) -> Leaf {
        let width = group_leaves(kind);
        let (leaves, _) = self.get(index / width as u64, width).expect("touched groups were read");
        leaves[index as usize % width]
    }

    /// The `width` leaves of the group at `position`, and their hashes, if it is here.
    pub(crate) fn get(&self, position: u64, width: usize) -> Option<(&[Leaf], &[Field])> {
        let place = self.positions.binary_search(&position).ok()?;
        Some((&self.leaves[place * width..][..width], &self.hashes[place * width..][..width]))
    }
}

impl Block {
    /// What a multiproof of the groups at `positions` needs of the holders.
    pub(crate) fn paths_of(
        &self,
        tree: TreeId,
        positions: Vec<u64>,
    ) -> impl Iterator<Item = Query> {
        let level = self.group_level(tree);
        let path = move |group| self.forest.base.position_query(tree, group << level, true);
        positions.into_iter().filter_map(path)
    }

    /// Reads the groups at `positions`, which ascend.
    pub(crate) async fn read_groups(
        self: &Arc<Self>,
        tree: TreeId,
        positions: Vec<u64>,
    ) -> Result<Arc<Groups>> {
        let job = |positions: &[u64]| {
            let (block, positions) = (self.clone(), positions.to_vec());
            async move { block.group_leaves(tree, &positions).await }
        };
        let jobs = positions.chunks(GROUPS_PER_JOB).map(job).collect();
        let pieces = self.if_still_valid(sched::in_parallel(jobs).await)?;
        Ok(sched::run_by_cost(positions.len(), move || {
            let (leaves, hashes): (Vec<_>, Vec<_>) = pieces.into_iter().unzip();
            Arc::new(Groups { positions, leaves: leaves.concat(), hashes: hashes.concat() })
        })
        .await)
    }

    /// Reads the siblings of `groups`.
    pub(crate) async fn read_multiproof(
        self: &Arc<Self>,
        tree: TreeId,
        groups: Arc<Groups>,
    ) -> Result<MultiProof> {
        let job = |start: usize| {
            let (block, groups) = (self.clone(), groups.clone());
            async move {
                let span = start..groups.positions.len().min(start + GROUPS_PER_JOB);
                let mut siblings = Vec::new();
                let want = |level, position| siblings.push(NodeAt { level, position });
                block.multiproof_shape(tree).siblings(&groups.positions, span, want);
                block.nodes(tree, &siblings).await
            }
        };
        let jobs = (0..groups.positions.len()).step_by(GROUPS_PER_JOB).map(job).collect();
        let pieces = self.if_still_valid(sched::in_parallel(jobs).await)?;
        let siblings = sched::run_by_cost(groups.positions.len(), move || pieces.concat()).await;
        Ok(MultiProof { groups, siblings: siblings.into() })
    }

    /// Whether each of the groups at `positions` is in the layer of one of the last `blocks` blocks.
    pub(crate) async fn are_recent(
        &self,
        tree: TreeId,
        positions: &[u64],
        blocks: u32,
    ) -> Result<Vec<bool>> {
        let mut are_recent = vec![false; positions.len()];
        let (level, layer_set) = (self.group_level(tree), self.forest.layer_set.load_full());
        if self.pending.is_none() && self.past.is_none() {
            let stored = positions.iter().take_while(|&group| group << level < self.size(tree));
            let wants = Vec::from_iter(stored.map(|&position| NodeAt { level, position }));
            let located = self.locate(&layer_set, tree, &wants, |_, _, _, _| ()).await?;
            for (want, layer, _) in located.in_layers {
                are_recent[want] = self.header.number.serial() - layer.number().serial() < blocks;
            }
        }
        Ok(are_recent)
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
