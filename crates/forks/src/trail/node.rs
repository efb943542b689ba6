//! The nodes of an overlay: a trie over the changed leaves, with its unbranched runs collapsed.
//!
//! A scattered leaf has a dozen levels to itself, so this makes one allocation of them, and a
//! search never waits for memory on the way through.

mod wanted;

pub(super) use wanted::NodeTable;

use forkwood_disk::Prefetch;
use forkwood_state::record::NodeAt;
use forkwood_trees::Field;
use std::collections::VecDeque;
use triomphe::{Arc, ThinArc};

/// A node without its hashes, and with the allocator's rounding.
pub(super) const NODE_BYTES: u64 = 64;
pub(super) const HASH_BYTES: u64 = size_of::<Field>() as u64;

/// A changed leaf, or a place with changes on both sides.
///
/// It has its own hash, and then those of some ancestors as they are if nothing else under them
/// changed. Those never go out of date, so a later trie that branches lower down can still use it.
#[derive(Clone)]
pub(super) struct Node(ThinArc<Head, Field>);

pub(super) struct Head {
    pub first_leaf: u64,
    pub level: u8,
    /// The number of the last change below, after which the node is the same at any later point.
    pub last_change: u32,
    /// A [`fingerprint`] of the block's nodes that its ancestors' hashes were made with.
    pub siblings: u64,
    /// `None` for a leaf.
    pub children: Option<[Node; 2]>,
}

impl Node {
    /// Uses the memory of `old`, if that is of the right size and nothing else holds it.
    #[inline]
    pub fn in_place_of(old: Option<Self>, head: Head, hashes: &[Field]) -> Self {
        let Some(mut node) =
            old.filter(|old| old.hashes().len() == hashes.len() && old.is_unique())
        else {
            return Self(ThinArc::from_header_and_slice(head, hashes));
        };
        node.0.with_arc_mut(|arc| {
            let own = Arc::get_mut(arc).expect("the only holder has not cloned it");
            *own.header_mut() = head;
            own.slice_mut().copy_from_slice(hashes);
        });
        node
    }

    #[inline]
    fn is_unique(&self) -> bool {
        ThinArc::strong_count(&self.0) == 1
    }

    /// The children of a branch. If nothing else holds the branch they are moved out of it, and it
    /// is then fit only for [`Node::in_place_of`].
    #[inline]
    pub fn take_children(&mut self) -> [Self; 2] {
        let taken = self.0.with_arc_mut(|arc| Arc::get_mut(arc)?.header_mut().children.take());
        taken.or_else(|| self.children.clone()).expect("only a leaf has no children")
    }

    /// Starts the head and the first hash on their way to the cache.
    #[inline]
    pub fn prefetch(&self) {
        let start = self.0.ptr().cast::<u8>();
        Prefetch::hint(start);
        Prefetch::hint(start.wrapping_add(NODE_BYTES as usize));
    }

    /// Frees all under this node that nothing else holds: breadth first, so that the cache misses
    /// overlap.
    pub fn free(self) {
        let mut nodes = VecDeque::from([self]);
        while let Some(mut node) = nodes.pop_front() {
            if node.is_unique() && node.children.is_some() {
                nodes.extend(node.take_children().into_iter().inspect(Self::prefetch));
            }
        }
    }

    /// The node's hashes, from its own level up.
    #[inline]
    pub fn hashes(&self) -> &[Field] {
        &self.0.slice
    }

    /// The hash of this node or of an ancestor that it has.
    #[inline]
    pub fn hash_at(&self, level: u8) -> Field {
        self.hashes()[usize::from(level - self.level)]
    }

    /// The lowest level at which `index` has the same ancestor as all of this node.
    #[inline]
    pub fn meets(&self, index: u64) -> u8 {
        self.level.max(meeting_level(self.first_leaf, index))
    }

    /// The child on the way to `index`, then the other. `None` unless `index` is below this node.
    #[inline]
    pub fn children_toward(&self, index: u64) -> Option<[&Self; 2]> {
        let children = self.children.as_ref().filter(|_| self.meets(index) == self.level)?;
        let side = (index >> (self.level - 1) & 1) as usize;
        Some([&children[side], &children[1 - side]])
    }

    /// The highest node in the subtree of `at`, from this one down.
    #[inline]
    pub fn within(&self, at: NodeAt) -> Option<&Self> {
        let mut node = self;
        while node.level > at.level {
            node = node.children_toward(at.first_leaf())?[0];
        }
        (node.first_leaf >> at.level == at.position).then_some(node)
    }
}

impl std::ops::Deref for Node {
    type Target = Head;

    #[inline]
    fn deref(&self) -> &Head {
        &self.0.header.header
    }
}

/// Adds the next sibling of a run to the fingerprint of those below it, which starts at 0.
#[inline]
pub(super) fn fingerprint(below: u64, sibling: &Field) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(sibling.as_bytes(), below)
}

/// The level of two leaves' lowest common ancestor.
#[inline]
pub(super) fn meeting_level(one: u64, other: u64) -> u8 {
    (u64::BITS - (one ^ other).leading_zeros()) as u8
}
