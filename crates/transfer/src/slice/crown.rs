//! An extent's crown: what a holder keeps in place of the top.

use forkwood_state::base::layout::STRIPE_LEVEL;
use forkwood_state::base::{HeldParts, part::Part};
use forkwood_state::load::subtree::{climb, climb_path};
use forkwood_state::record::{NodeAt, top_level};
use forkwood_trees::{BlockNumber, ExtentId, ExtentLevel, Field, TreeHasher, TreeState};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::sync::OnceLock;

/// The hashes that lead from each stripe of one extent to its tree's root, at one block.
#[derive(Clone, Serialize, Deserialize)]
pub struct Crown {
    pub extent: ExtentId,
    level: ExtentLevel,
    pub block: BlockNumber,
    pub state: TreeState,
    /// Of each stripe that has leaves. In a tree that is smaller than one, its top stored node.
    pub(super) roots: Vec<Field>,
    /// The hashes of [`Crown::siblings`].
    path: Vec<Field>,
    /// All that follows from those. Only an extent whose pieces are read needs it.
    #[serde(skip)]
    nodes: OnceLock<FxHashMap<NodeAt, Field>>,
}

impl Crown {
    /// `None` unless the hashes give the root in `state`.
    pub fn proved(
        (extent, level): (ExtentId, ExtentLevel),
        (block, state): (BlockNumber, TreeState),
        roots: Vec<Field>,
        path: Vec<Field>,
        hasher: &TreeHasher,
    ) -> Option<Self> {
        let crown = Self { extent, level, block, state, roots, path, nodes: OnceLock::new() };
        let is_right = match crown.hash(hasher, |_, _| ()) {
            Some(root) => root == state.root,
            None => state.size <= level.span(extent).start,
        };
        is_right.then_some(crown)
    }

    /// The nodes beside the way from an extent's root to the top stored level of a tree of this
    /// size. An extent without leaves has none.
    pub fn siblings(
        extent: ExtentId,
        level: ExtentLevel,
        size: u64,
    ) -> impl Iterator<Item = NodeAt> {
        let root = NodeAt { level: level.get(), position: extent.number.into() };
        root.siblings_above(size).filter(move |_| root.first_leaf() < size)
    }

    /// A node beside the way from one of the extent's stripes to the root.
    pub fn node(&self, at: NodeAt, hasher: &TreeHasher) -> Field {
        let nodes = self.nodes.get_or_init(|| {
            let mut nodes = FxHashMap::default();
            self.hash(hasher, |at, hash| _ = nodes.insert(at, hash));
            nodes
        });
        nodes.get(&at).copied().unwrap_or(hasher.zero(at.level))
    }

    /// The stripes whose topmost stored nodes are readable, and give another root than this has.
    /// `part` must be at the crown's block. It reads a page for each stripe, and blocks.
    pub fn contradicted(&self, here: &HeldParts, part: &Part) -> Vec<u64> {
        let tree = self.extent.tree.at();
        let (layout, top) = (&here.layouts[tree], top_level(self.state.size));
        // A stripe's own root is stored only in a tree that is smaller than one.
        let (level, width) = if top < STRIPE_LEVEL { (top, 1) } else { (STRIPE_LEVEL - 1, 2) };
        let stripes = Vec::from_iter(layout.stripes_in(part.id, self.state.size));
        let places = stripes.iter().flat_map(|stripe| stripe * width..(stripe + 1) * width);
        let places = Vec::from_iter(places.map(|position| NodeAt { level, position }));
        let stored = places.partition_point(|at| at.first_leaf() < self.state.size);
        let mut nodes = part.read_nodes(layout, &places[..stored]);
        nodes.resize(places.len(), Some(here.hashers[tree].zero(level)));
        let is_wrong = |nodes: &[Option<Field>], root: Field| match *nodes {
            [Some(own)] => own != root,
            [Some(left), Some(right)] => here.hashers[tree].nodes(&[[left, right]]) != [root],
            _ => false,
        };
        let all = stripes.into_iter().zip(nodes.chunks(width as usize).zip(&self.roots));
        all.filter(|(_, (nodes, root))| is_wrong(nodes, **root)).map(|(stripe, _)| stripe).collect()
    }

    /// The tree's root, if the extent has leaves.
    fn hash(&self, hasher: &TreeHasher, mut visit: impl FnMut(NodeAt, Field)) -> Option<Field> {
        let top = top_level(self.state.size);
        let level = top.min(STRIPE_LEVEL);
        let first = NodeAt { level, position: self.level.span(self.extent).start >> level };
        let roots = Some(self.roots.clone()).filter(|roots| !roots.is_empty())?;
        let own = climb(hasher, first, roots, top.min(self.level.get()), &mut visit);
        let siblings = Self::siblings(self.extent, self.level, self.state.size);
        let hash = climb_path(hasher, own, siblings.zip(self.path.iter().copied()), visit);
        Some(hasher.lift(hash, top, hasher.height()))
    }
}
