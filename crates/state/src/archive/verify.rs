//! Checking a span: its checksums, and that each block's records hash to that block's roots.

use super::read::TreeAt;
use super::span::{GoOn, Span};
use crate::layer::{Layer, levels};
use crate::record::{NodeAt, group_leaves, group_level, top_level};
use forkwood_trees::{BlockNumber, Code, Error, Field, Header, Leaf, Result, TreeState};
use futures::executor::block_on;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

const GROUPS_PER_STEP: usize = 1024;

/// Some groups, with every node on and beside their paths.
struct Paths {
    leaves: Vec<Leaf>,
    leaf_hashes: Vec<Field>,
    /// The positions on the paths, for each stored level.
    rows: Vec<Vec<u64>>,
    nodes: FxHashMap<NodeAt, Field>,
}

impl Span {
    /// Hashes the whole state at one of the span's blocks, on every core. It blocks.
    pub fn verify_state(&self, header: &Header, go_on: GoOn) -> Result<()> {
        self.steps_of_all_groups(header).into_par_iter().try_for_each(|(tree, groups)| {
            go_on()?;
            tree.verify(header.trees[tree.tree.at()].root, groups.collect())
        })
    }

    /// Hashes what a block changed, and so proves it if its parent is sound. It blocks.
    pub fn verify_block(&self, block: BlockNumber) -> Result<Layer> {
        let layer = self.scrub_block(block)?;
        // Before the first block, the base may have records of later ones.
        for tree in layer.trees().filter(|_| block > self.first()) {
            let TreeState { root, size } = layer.state(tree);
            let at = TreeAt { span: self, block, tree, size, root: None };
            let positions = layer.positions(tree)?;
            positions.par_chunks(GROUPS_PER_STEP).try_for_each(|it| at.verify(root, it.into()))?;
            at.verify_root(root)?;
        }
        Ok(layer)
    }

    /// Checks the checksums of what a block wrote, and notes damage. It blocks.
    pub fn scrub_block(&self, block: BlockNumber) -> Result<Layer> {
        let layer = block_on(self.read_checked(block))?;
        self.lows.iter().flatten().try_for_each(|lows| block_on(lows.check(&layer)))?;
        block_on(self.check_adjoins(block, layer.parent())).map(|()| layer)
    }

    /// A gap or an overlap shows that the parent's body was replaced by another, as a repair could up
    /// to 0.5.0. The links of later blocks are then wrong, with sound checksums.
    pub(super) async fn check_adjoins(
        &self,
        block: BlockNumber,
        parent: BlockNumber,
    ) -> Result<()> {
        // Damage to the parent's head is noted, and is not this block's.
        let Ok(end) = self.address_after(parent).await else { return Ok(()) };
        if self.address_of(block).await?.is_none_or(|address| address == end) {
            return Ok(());
        }
        let mut first = self.astray_after.lock();
        *first = Some(first.map_or(parent, |first| first.min(parent)));
        let why = format!("it is not the body that block {block} links into");
        Err(self.damaged_block(parent, Code::Corrupt.because(why)))
    }

    /// Reads the whole state at the first block, and notes damage. `throttle` is told the bytes
    /// read, and its error ends the pass. It blocks.
    pub fn scrub_first(
        &self,
        first: &Header,
        throttle: &mut dyn FnMut(u64) -> Result<()>,
    ) -> Result<()> {
        for (tree, groups) in self.steps_of_all_groups(first) {
            let bytes = match block_on(tree.read_paths(groups.collect())) {
                Ok(paths) => size_of_val(&paths.leaves[..]) as u64,
                Err(error) if error.code != Code::Corrupt => return Err(error),
                // The step has ended there, and the repair of a layer would not cover its rest.
                Err(_) => {
                    if !self.is_sound() {
                        self.note_hidden_damage();
                    }
                    0
                }
            };
            throttle(bytes)?;
        }
        Ok(())
    }

    /// Whether the span has other roots for the block of `header`. Damage is no evidence of that.
    pub(super) fn contradicts(&self, header: &Header) -> bool {
        self.base.layouts.iter().any(|layout| {
            let tree = TreeAt { root: None, ..self.tree_at(header, layout.tree) };
            let stored = block_on(tree.root_hash());
            stored.is_ok_and(|root| root != header.trees[layout.tree.at()].root)
        })
    }

    fn steps_of_all_groups(&self, header: &Header) -> Vec<(TreeAt<'_>, std::ops::Range<u64>)> {
        let mut steps = Vec::new();
        for layout in self.base.layouts.iter() {
            let tree = self.tree_at(header, layout.tree);
            let groups = tree.size.div_ceil(group_leaves(layout.kind) as u64);
            let step = |first: u64| (tree, first..groups.min(first + GROUPS_PER_STEP as u64));
            steps.extend((0..groups).step_by(GROUPS_PER_STEP).map(step));
        }
        steps
    }
}

impl TreeAt<'_> {
    /// Checks that the groups at `positions`, which ascend, and their paths hash to `root`.
    fn verify(self, root: Field, positions: Vec<u64>) -> Result<()> {
        let hasher = &self.span.base.hashers[self.tree.at()];
        let lowest = group_level(hasher.kind());
        let Paths { leaves, leaf_hashes, rows, nodes } = block_on(self.read_paths(positions))?;
        let mut hashes = hasher.leaves(&leaves);
        if hashes != leaf_hashes {
            return Err(self.fault("a leaf's stored hash is not its hash"));
        }
        for level in 0..lowest {
            hashes = hasher.nodes_above(level, hashes.as_chunks().0);
        }
        let node = |level, position| {
            nodes.get(&NodeAt { level, position }).copied().unwrap_or(hasher.zero(level))
        };
        for (row, level) in rows.iter().zip(lowest..) {
            if level > lowest {
                let children = |at: &u64| [0, 1].map(|side| node(level - 1, 2 * at + side));
                hashes = hasher.nodes_above(level - 1, &Vec::from_iter(row.iter().map(children)));
            }
            if !row.iter().map(|position| node(level, *position)).eq(hashes.iter().copied()) {
                return Err(self.fault("a node is not its children's hash"));
            }
        }
        self.verify_root(root)
    }

    fn verify_root(self, root: Field) -> Result<()> {
        match block_on(self.root_hash())? == root {
            true => Ok(()),
            false => Err(self.fault("the nodes do not give the block's root")),
        }
    }

    async fn root_hash(self) -> Result<Field> {
        let hasher = &self.span.base.hashers[self.tree.at()];
        if self.size == 0 {
            return Ok(hasher.zero(hasher.height()));
        }
        let level = top_level(self.size);
        let top = self.stored_nodes(&[NodeAt { level, position: 0 }]).await?[0];
        Ok(hasher.lift(top, level, hasher.height()))
    }

    async fn read_paths(self, positions: Vec<u64>) -> Result<Paths> {
        let kind = self.span.base.layouts[self.tree.at()].kind;
        let mut leaves = vec![Leaf::EMPTY; positions.len() * group_leaves(kind)];
        let mut leaf_hashes = vec![Field::ZERO; leaves.len()];
        self.groups(&positions, |at, group| {
            group.copy_to(&mut leaves, at);
            group.copy_hashes_to(&mut leaf_hashes, at);
        })
        .await?;

        let rows = levels(kind, positions, self.size);
        let mut wants = Vec::new();
        for (row, level) in rows.iter().zip(group_level(kind)..) {
            let pairs = row.chunk_by(|a, b| a >> 1 == b >> 1).flat_map(|it| [it[0], it[0] ^ 1]);
            wants.extend(pairs.map(|position| NodeAt { level, position }));
        }
        wants.retain(|at| at.first_leaf() < self.size);
        let nodes = wants.iter().copied().zip(self.stored_nodes(&wants).await?).collect();
        Ok(Paths { leaves, leaf_hashes, rows, nodes })
    }

    fn fault(self, what: &str) -> Error {
        let Self { tree, block, .. } = self;
        Code::Corrupt.because(format!("tree {tree} at block {block} of the archive: {what}"))
    }
}
