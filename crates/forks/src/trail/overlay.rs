//! Overlays: the hashes at one point of a trail, as a copy-on-write tree over the block.

use super::lanes::Lanes;
use super::log::Change;
use super::node::{Node, NodeTable};
use super::points::Hashed;
use super::segment::MANY_CHANGES;
use forkwood_sched as sched;
use forkwood_trees::{Field, TreeHasher, TreeId};
use std::sync::{OnceLock, Weak};
use tokio::sync::OnceCell;

/// A block's overlay takes about 10 ms to free, so it is cut this far below its top.
const LEVELS_OF_PIECES: u32 = 6;

pub struct Overlay {
    /// Has the hashes up to `level`, the top stored one. Taken only with the overlay.
    top: Option<Node>,
    pub(super) level: u8,
    count: u32,
    root: OnceLock<Field>,
    /// A point made from this one that shares all but a few of its nodes.
    pub(super) heir: OnceLock<Weak<Hashed>>,
    /// Only for a proposal, once one of its forks has asked for many nodes.
    pub(super) table: OnceCell<NodeTable>,
}

impl Overlay {
    pub(super) fn new(top: Node, level: u8, count: u32) -> Self {
        let (root, heir, table) = Default::default();
        Self { top: Some(top), level, count, root, heir, table }
    }

    /// The same hashes, which keep nothing else of their trail alive.
    pub(crate) fn copy(&self) -> Self {
        Self::new(self.top().clone(), self.level, self.count)
    }

    pub(super) async fn root(&self, hasher: &TreeHasher, tree: TreeId, lanes: &Lanes<'_>) -> Field {
        if let Some(&root) = self.root.get() {
            return root;
        }
        let mut node = self.top().hash_at(self.level);
        for level in self.level..hasher.height() {
            node = lanes.nodes(tree, &[[node, hasher.zero(level)]]).await[0];
        }
        *self.root.get_or_init(|| node)
    }

    pub(super) fn set_root(&self, root: Field) {
        self.root.get_or_init(|| root);
    }

    pub(super) fn has_root(&self) -> bool {
        self.root.get().is_some()
    }

    pub(super) fn top(&self) -> &Node {
        self.top.as_ref().expect("the top is taken only with the overlay")
    }

    pub(super) fn into_top(mut self) -> Node {
        self.top.take().expect("the top is taken only with the overlay")
    }

    /// Calls `found` with the level and hash of each sibling of leaf `index` that has changed. A
    /// sibling above the top comes with the top's hash and level, and is yet to be lifted.
    pub(crate) fn siblings(&self, index: u64, mut found: impl FnMut(u8, Field, u8)) {
        let mut node = self.top();
        while let Some([toward, beside]) = node.children_toward(index) {
            found(node.level - 1, beside.hash_at(node.level - 1), node.level - 1);
            node = toward;
        }
        if let Some(level) = node.meets(index).checked_sub(1) {
            let stored = level.min(self.level);
            found(level, node.hash_at(stored), stored);
        }
    }

    /// For each index, the level of its highest ancestor that has no other changed leaf. All go
    /// down in step, so that their cache misses overlap.
    pub(super) fn free_levels(&self, indices: impl Iterator<Item = u64>) -> Vec<u8> {
        let mut paths: Vec<_> =
            indices.enumerate().map(|(at, index)| (at, index, self.top())).collect();
        let mut levels = vec![self.level; paths.len()];
        while !paths.is_empty() {
            paths.retain_mut(|(at, index, node)| {
                if let Some(level) = node.meets(*index).checked_sub(1) {
                    levels[*at] = level;
                }
                let Some([toward, _]) = node.children_toward(*index) else { return false };
                toward.prefetch();
                *node = toward;
                true
            });
        }
        levels
    }

    /// The hash of the leaf of each of `changes`, which are the last to their leaves and ascend.
    pub(crate) fn leaf_hashes(&self, changes: &[Change]) -> Vec<Field> {
        let mut hashes = Vec::with_capacity(changes.len());
        let mut unvisited = vec![self.top()];
        while let (Some(node), Some(wanted)) = (unvisited.pop(), changes.get(hashes.len())) {
            match &node.children {
                Some([left, right]) => unvisited.extend([right, left]),
                None if node.first_leaf == wanted.index => hashes.push(node.hash_at(0)),
                // A position of padding at which the trail was once hashed.
                None => {}
            }
        }
        assert_eq!(hashes.len(), changes.len(), "an overlay has every changed leaf");
        hashes
    }

    /// The hashes of changed nodes, given as one ascending row a level with the top's row last.
    pub(crate) fn rows(&self, rows: &[Vec<u64>]) -> Vec<Vec<Field>> {
        let mut nodes = vec![self.top()];
        let mut hashes = Vec::with_capacity(rows.len());
        for (row, level) in rows.iter().rev().zip((0..=self.level).rev()) {
            let families = nodes.iter().zip(row.chunk_by(|a, b| a >> 1 == b >> 1));
            let children = families.flat_map(|(&parent, positions)| {
                positions.iter().map(move |position| match &parent.children {
                    Some(children) if parent.level > level => &children[(position & 1) as usize],
                    _ => parent,
                })
            });
            nodes = children.collect();
            hashes.push(nodes.iter().map(|node| node.hash_at(level)).collect());
        }
        hashes.reverse();
        hashes
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        // While the heir lives, only the few nodes that it replaced are freed, and they are cached.
        let has_heir = self.heir.get().is_some_and(|heir| heir.strong_count() > 0);
        if self.top.is_some() && self.count > MANY_CHANGES && !has_heir {
            let mut pieces = Vec::from_iter(self.top.take());
            for _ in 0..LEVELS_OF_PIECES {
                let split = |node: Node| node.children.clone().map_or(vec![node], Vec::from);
                pieces = pieces.into_iter().flat_map(split).collect();
            }
            sched::discard_in_pieces(pieces.into_iter().map(|top| Piece(Some(top))).collect());
        }
    }
}

/// A subtree that waits to be freed.
struct Piece(Option<Node>);

impl Drop for Piece {
    fn drop(&mut self) {
        if let Some(top) = self.0.take() {
            top.free();
        }
    }
}
