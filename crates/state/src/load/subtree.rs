//! Hashes whole subtrees from the bottom, for loading and for verifying.

use crate::base::layout::STRIPE_LEVEL;
use crate::record::{self, NodeAt};
use forkwood_trees::{Field, Leaf, TreeHasher, TreeState};

/// Hashes one stripe of a tree of this size, shows `visit` its stored nodes, and returns its
/// root. In a tree smaller than a stripe, that is the node at the top stored level.
pub fn hash_stripe(
    hasher: &TreeHasher,
    size: u64,
    stripe: u64,
    leaves: &[Leaf],
    visit: impl FnMut(NodeAt, Field),
) -> Field {
    hash_stripe_above(hasher, size, stripe, hasher.leaves(leaves), visit)
}

/// [`hash_stripe`] from the hashes of the leaves.
pub fn hash_stripe_above(
    hasher: &TreeHasher,
    size: u64,
    stripe: u64,
    leaf_hashes: Vec<Field>,
    mut visit: impl FnMut(NodeAt, Field),
) -> Field {
    let first = NodeAt { level: 0, position: stripe << STRIPE_LEVEL };
    let last_level = record::top_level(size).min(STRIPE_LEVEL);
    climb(hasher, first, leaf_hashes, last_level, |at, hash| {
        if (record::group_level(hasher.kind())..STRIPE_LEVEL).contains(&at.level) {
            visit(at, hash);
        }
    })
}

/// Hashes a tree from the roots of all its stripes, and shows `visit` the nodes of its top.
pub fn hash_top(
    hasher: &TreeHasher,
    size: u64,
    stripe_roots: Vec<Field>,
    visit: impl FnMut(NodeAt, Field),
) -> TreeState {
    let top_level = record::top_level(size);
    let top = if top_level < STRIPE_LEVEL {
        stripe_roots.first().copied().unwrap_or(hasher.zero(top_level))
    } else {
        climb(hasher, NodeAt { level: STRIPE_LEVEL, position: 0 }, stripe_roots, top_level, visit)
    };
    TreeState { root: hasher.lift(top, top_level, hasher.height()), size }
}

/// Visits a row of nodes that starts at `first`, and each row above it up to the single node.
pub fn climb(
    hasher: &TreeHasher,
    mut first: NodeAt,
    mut row: Vec<Field>,
    last_level: u8,
    mut visit: impl FnMut(NodeAt, Field),
) -> Field {
    loop {
        let positions = (first.position..).zip(&row);
        positions.for_each(|(position, &hash)| visit(NodeAt { position, ..first }, hash));
        if first.level == last_level {
            return row[0];
        }
        row.resize(row.len().next_multiple_of(2), hasher.zero(first.level));
        row = hasher.nodes_above(first.level, row.as_chunks().0);
        first = NodeAt { level: first.level + 1, position: first.position / 2 };
    }
}

/// Hashes a node with the siblings on its way up. `visit` is shown those, and the parents.
pub fn climb_path(
    hasher: &TreeHasher,
    start: Field,
    siblings: impl Iterator<Item = (NodeAt, Field)>,
    mut visit: impl FnMut(NodeAt, Field),
) -> Field {
    siblings.fold(start, |hash, (at, sibling)| {
        let parent = match at.position & 1 {
            0 => hasher.node(sibling, hash),
            _ => hasher.node(hash, sibling),
        };
        visit(at, sibling);
        visit(NodeAt { level: at.level + 1, position: at.position >> 1 }, parent);
        parent
    })
}
