//! Overlays: the hashes at one point of a trail, as a copy-on-write tree over the block.

use super::points::Hashed;
use super::segment::MANY_CHANGES;
use crate::pace;
use crate::record::NodeAt;
use forkwood_trees::{Field, TreeHasher};
use std::sync::{OnceLock, Weak};

pub(super) const NODE_BYTES: u64 = 64;

/// Without the standard `Arc`'s weak count, a node fills exactly one cache line.
pub(super) type NodeRef = triomphe::Arc<Node>;

pub(super) struct Node {
    pub hash: Field,
    /// `None` is a subtree that is as the block has it.
    pub children: [Option<NodeRef>; 2],
    /// The number of the last change below, after which the node is the same at any later point.
    pub last_change: u32,
}

pub(crate) struct Overlay {
    /// The node at the top stored level. Taken only to free it.
    top: Option<NodeRef>,
    pub(super) level: u8,
    count: u32,
    root: OnceLock<Field>,
    /// A point made from this one that shares all but a few of its nodes.
    pub(super) heir: OnceLock<Weak<Hashed>>,
}

impl Overlay {
    pub(super) fn new(top: NodeRef, level: u8, count: u32) -> Self {
        Self { top: Some(top), level, count, root: OnceLock::new(), heir: OnceLock::new() }
    }

    pub fn root(&self, hasher: &TreeHasher) -> Field {
        *self.root.get_or_init(|| hasher.lift(self.top().hash, self.level, hasher.height()))
    }

    pub(super) fn top(&self) -> &NodeRef {
        self.top.as_ref().expect("the top is taken only to free it")
    }

    pub(super) fn descend(&self, at: NodeAt) -> Option<&NodeRef> {
        let side = |level: u8| (at.first_leaf() >> level & 1) as usize;
        (at.level..self.level)
            .rev()
            .try_fold(self.top(), |n, level| n.children[side(level)].as_ref())
    }

    /// Calls `found` with the level and hash of each sibling of leaf `index` that has changed. A
    /// sibling above the top comes with the top's hash and level, and is yet to be lifted.
    pub fn siblings(&self, index: u64, mut found: impl FnMut(u8, Field, u8)) {
        if index >> self.level != 0 {
            return found(index.ilog2() as u8, self.top().hash, self.level);
        }
        let mut node = self.top();
        for level in (0..self.level).rev() {
            let side = (index >> level & 1) as usize;
            if let Some(sibling) = &node.children[1 - side] {
                found(level, sibling.hash, level);
            }
            let Some(child) = &node.children[side] else { return };
            node = child;
        }
    }

    /// The hashes of changed nodes, given as one ascending row a level with the top's row last.
    pub fn rows(&self, rows: &[Vec<u64>]) -> Vec<Vec<Field>> {
        let mut nodes: Vec<&Node> = rows[rows.len() - 1].iter().map(|_| &**self.top()).collect();
        let mut hashes = vec![nodes.iter().map(|node| node.hash).collect()];
        for row in rows.iter().rev().skip(1) {
            let families = nodes.iter().zip(row.chunk_by(|a, b| a >> 1 == b >> 1));
            let children = families.flat_map(|(parent, positions)| {
                positions.iter().map(|position| parent.children[(position & 1) as usize].as_deref())
            });
            nodes =
                children.map(|child| child.expect("a changed node is in the overlay")).collect();
            hashes.push(nodes.iter().map(|node| node.hash).collect());
        }
        hashes.reverse();
        hashes
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        // While the heir lives, only the few nodes that it replaced are freed, and they are cached.
        let has_heir = self.heir.get().is_some_and(|heir| heir.strong_count() > 0);
        if self.count > MANY_CHANGES && !has_heir {
            pace::discard(Felled(self.top.take().into_iter().collect()));
        }
    }
}

/// Subtrees to free. Their nodes have left the cache, and dropping them depth first would wait for
/// one miss at a time.
struct Felled(Vec<NodeRef>);

impl Drop for Felled {
    fn drop(&mut self) {
        const MISSES_AT_ONCE: usize = 32;
        let mut batch = Vec::with_capacity(MISSES_AT_ONCE);
        while !self.0.is_empty() {
            batch.extend(self.0.drain(self.0.len().saturating_sub(MISSES_AT_ONCE)..));
            std::hint::black_box(batch.iter().fold(0, |any, node| any | node.last_change));
            for unshared in batch.drain(..).flat_map(NodeRef::try_unwrap) {
                self.0.extend(unshared.children.into_iter().flatten());
            }
        }
    }
}
