//! Hashing a piece up to its block's root, which gives every record that follows from it.

use super::{Content, Piece, Tier};
use crate::base::Record;
use crate::base::layout::STRIPE_LEVEL;
use crate::load::subtree::{climb, climb_path};
use crate::record::{self, NodeAt, group_leaves, group_level};
use forkwood_trees::{BlockNumber, Field, Leaf, TreeHasher, TreeKind, TreeState};

/// A piece that gives the root in [`Proved::state`].
pub struct Proved {
    pub piece: Piece,
    pub block: BlockNumber,
    pub state: TreeState,
    kind: TreeKind,
    /// Empty for a piece of the top.
    pub leaves: Vec<Leaf>,
    leaf_hashes: Vec<Field>,
    /// The nodes within the piece, their ancestors, and the ancestors' siblings.
    nodes: Vec<(NodeAt, Field)>,
}

impl Content {
    /// Hashes the piece up to its root. `None` if something is missing, or the hashes lead to
    /// another root.
    pub fn prove(&self, hasher: &TreeHasher) -> Option<Proved> {
        let Self { piece, block, state, .. } = *self;
        let row: Vec<Leaf> = self.row.iter().copied().collect::<Option<_>>()?;
        let path: Vec<Field> = self.path.iter().copied().collect::<Option<_>>()?;
        let top_level = record::top_level(state.size);
        if row.is_empty() || top_level > hasher.height() {
            return None;
        }
        let (hashes, leaves) = match piece.tier {
            Tier::Stripe => (hasher.leaves(&row), row),
            Tier::Top => (row.iter().map(|root| root.key).collect(), Vec::new()),
        };
        let leaf_hashes = hashes[..leaves.len()].to_vec();

        let mut nodes = Vec::with_capacity(2 * hashes.len());
        let first = NodeAt { level: piece.level(), position: piece.row(state.size).start };
        let root_level = top_level.min(piece.level() + STRIPE_LEVEL);
        let mut note = |at, hash| nodes.push((at, hash));
        let root = climb(hasher, first, hashes, root_level, &mut note);
        let hash = climb_path(hasher, root, piece.siblings(state.size).zip(path), note);
        let kind = hasher.kind();
        (hasher.lift(hash, top_level, hasher.height()) == state.root).then_some(Proved {
            piece,
            block,
            state,
            kind,
            leaves,
            leaf_hashes,
            nodes,
        })
    }
}

impl Proved {
    /// Shows `visit` each record that a tree of `size` stores, in its portable form.
    pub fn for_each_record(&self, size: u64, mut visit: impl FnMut(Record, &[u8])) {
        let (kind, width) = (self.kind, group_leaves(self.kind));
        let first_group = self.piece.row(self.state.size).start >> group_level(kind);
        let groups = self.leaves.chunks(width).zip(self.leaf_hashes.chunks(width));
        let mut bytes = vec![0; record::group_bytes(kind)];
        for (group, (leaves, hashes)) in (first_group..).zip(groups) {
            if Record::Group(group).is_stored(kind, size) {
                record::encode_group(kind, group, leaves, hashes, &mut bytes);
                visit(Record::Group(group), &bytes);
            }
        }
        for &(at, hash) in &self.nodes {
            if Record::Node(at).is_stored(kind, size) {
                visit(Record::Node(at), &record::encode_node(at, hash));
            }
        }
    }
}
