//! Looking keys up at a span's last block, once the store has left that block behind.
//!
//! While a span grows, the store's own indexes serve it. After a gap they have leaves that the span
//! never saw, so it gets indexes of its own.

use super::read::TreeAt;
use super::span::Span;
use crate::keys::{Candidates, FoldedKeys, KeysBuilder, Scope, Search};
use crate::record::group_level;
use forkwood_trees::{Code, Field, Header, Leaf, LeafIndex, Result, TreeId};
use futures::executor::block_on;
use rayon::prelude::*;

const KEYS: &str = "keys";
const LEAVES_PER_STEP: u64 = 1 << 14;

impl Span {
    /// Opens or builds the indexes of a span whose last block is `last` for good. It blocks.
    pub(super) fn end_at(&self, last: &Header) {
        let trees = self.base.layouts.iter().map(|layout| self.tree_at(last, layout.tree));
        self.keys.get_or_init(|| trees.map(TreeAt::open_or_build_keys).collect());
    }

    pub fn has_ended(&self) -> bool {
        self.keys.get().is_some()
    }

    /// Takes each of `indices`, a key's low leaf at a block of this span, back to an older `size`.
    pub async fn go_back(&self, tree: TreeId, indices: &mut [u64], size: u64) -> Result<()> {
        let lows = self.lows[tree.at()].as_ref().expect("only an indexed tree has low leaves");
        lows.go_back(indices, size).await
    }

    /// For each key, the leaf that `search` finds at the last block of a span that has ended.
    pub async fn search_last(
        &self,
        tree: TreeId,
        search: Search,
        keys: &[Field],
    ) -> Result<Vec<Option<u64>>> {
        let indexes =
            self.keys.get().expect("the span has ended").as_ref().map_err(Clone::clone)?;
        let candidates: Vec<Candidates> = indexes[tree.at()].candidates(search, keys).await?;
        let size = match self.last() > self.origin() {
            true => self.layer(self.last()).await?.outline.head().size(tree),
            false => self.base.size(tree),
        };
        let indices: Vec<u64> = candidates.iter().flatten().map(|index| index.0).collect();
        let last = TreeAt { span: self, block: self.last(), tree, size, root: None };
        let mut leaves = indices.iter().zip(last.leaves(&indices).await?);
        let answer = |(key, candidates): (&Field, &Candidates)| {
            let is_answer = |(index, leaf): &(&u64, Leaf)| match search {
                Search::Low => leaf.is_low_leaf_of(key),
                Search::Find { from } => leaf.key == *key && **index >= from.0,
            };
            leaves.by_ref().take(candidates.len()).filter(is_answer).map(|(index, _)| *index).min()
        };
        Ok(keys.iter().zip(&candidates).map(answer).collect())
    }
}

impl TreeAt<'_> {
    async fn leaves(self, indices: &[u64]) -> Result<Vec<Leaf>> {
        if indices.iter().any(|index| *index >= self.size) {
            return Err(Code::Corrupt.because("a key index of the archive has a foreign leaf"));
        }
        let level = group_level(self.span.base.layouts[self.tree.at()].kind);
        let groups: Vec<u64> = indices.iter().map(|index| index >> level).collect();
        let mut leaves = vec![Leaf::EMPTY; indices.len()];
        self.groups(&groups, |want, group| leaves[want] = group.leaf(indices[want])).await?;
        Ok(leaves)
    }

    fn open_or_build_keys(self) -> Result<FoldedKeys> {
        let Self { span, block, tree, size, .. } = self;
        let path = span.dir.join(KEYS).join(tree.to_string());
        let scope = Scope { base: span.origin().0, tree, parts: [1].into() };
        let fits = |keys: &FoldedKeys| {
            let found = keys.scope();
            (keys.block(), found.base, found.tree) == (block, scope.base, tree)
                && keys.scrub(&mut |_| Ok(())).is_ok()
        };
        if let Some(keys) = FoldedKeys::open(&span.disk, &path).ok().filter(fits) {
            return Ok(keys);
        }
        span.disk.remove_all(&path)?;
        let builder = KeysBuilder::new(&span.disk, &path)?;
        (0..size.div_ceil(LEAVES_PER_STEP)).into_par_iter().try_for_each(|step| {
            let indices = step * LEAVES_PER_STEP..size.min((step + 1) * LEAVES_PER_STEP);
            let leaves = block_on(self.leaves(&Vec::from_iter(indices.clone())))?;
            let filled = leaves.iter().zip(indices).filter(|(leaf, _)| !leaf.is_empty());
            builder.add_unsorted(&Vec::from_iter(filled.map(|(it, at)| (it.key, LeafIndex(at)))))
        })?;
        builder.finish(
            scope,
            block,
            &|at: LeafIndex| Ok(block_on(self.leaves(&[at.0]))?[0].key),
        )?;
        FoldedKeys::open(&span.disk, &path)
    }
}
