//! Looking keys up in a span that the store has left behind.
//!
//! While a span grows, the store's own indexes serve it. After a gap they have leaves that the span
//! never saw, so it gets indexes of its own.

use super::read::TreeAt;
use super::span::{GoOn, Span};
use crate::keys::{Candidates, FoldedKeys, KeysBuilder, Scope, Search};
use crate::layer::files::LAYERS;
use crate::names::WINDOW;
use crate::record::group_level;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Field, Header, Leaf, LeafIndex, Result, TreeId};
use futures::executor::block_on;
use rayon::prelude::*;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const KEYS: &str = "keys";
/// In [`KEYS`]: an index that is being built or deleted. One under a tree's name is always whole.
const UNFINISHED: &str = "unfinished";
const LEAVES_PER_STEP: u64 = 1 << 14;

/// All the keys at one block of a span, which serve that block and the older ones.
pub struct SpanKeys {
    last: Header,
    /// By tree.
    indexes: Vec<FoldedKeys>,
    is_suspect: AtomicBool,
}

impl Span {
    /// Takes each of `indices`, a key's low leaf at a block of this span, back to an older `size`, or
    /// to the origin if that comes first.
    pub async fn go_back(&self, tree: TreeId, indices: &mut [u64], size: u64) -> Result<()> {
        let lows = self.lows[tree.at()].as_ref().expect("only an indexed tree has low leaves");
        lows.go_back(indices, size.max(lows.origin.1)).await
    }

    /// Reads every page of the indexes that it has of its own. It blocks.
    pub fn verify_keys(&self) -> Result<()> {
        let dirs = self.base.layouts.iter().map(|layout| self.keys_dir(layout.tree));
        dirs.filter(|dir| forkwood_disk::may_exist(dir))
            .try_for_each(|dir| FoldedKeys::open(&self.disk, &dir)?.scrub(&mut |_| Ok(())))
    }

    /// Indexes that are open go on working. It blocks.
    pub(super) fn remove_keys(&self) -> Result<()> {
        self.base.layouts.iter().try_for_each(|layout| self.remove_keys_of(layout.tree))?;
        Ok(self.disk.remove_all(&self.dir.join(KEYS))?)
    }

    fn remove_keys_of(&self, tree: TreeId) -> Result<()> {
        let (dir, unfinished) = (self.keys_dir(tree), self.keys_dir(UNFINISHED));
        self.disk.remove_all(&unfinished)?;
        if dir.try_exists()? {
            self.disk.rename(&dir, &unfinished)?;
            self.disk.sync_dir(&self.dir.join(KEYS))?;
        }
        Ok(self.disk.remove_all(&unfinished)?)
    }

    /// Beside the store's layers, where the old window also waits while the history has no room.
    fn spare_keys_dir(&self) -> PathBuf {
        let history = self.dir.parent().expect("it was joined to a directory");
        history.with_file_name(LAYERS).join(WINDOW).with_extension(KEYS)
    }

    fn keys_dir(&self, name: impl ToString) -> PathBuf {
        self.dir.join(KEYS).join(name.to_string())
    }
}

impl SpanKeys {
    /// It blocks.
    pub(super) fn open_or_build(span: &Span, last: &Header, go_on: GoOn) -> Result<Arc<Self>> {
        let trees = span.base.layouts.iter().map(|layout| span.tree_at(last, layout.tree));
        let indexes = trees.map(|tree| tree.open_or_build_keys(go_on)).collect::<Result<_>>()?;
        Ok(Arc::new(Self { last: last.clone(), indexes, is_suspect: false.into() }))
    }

    pub(crate) fn last(&self) -> BlockNumber {
        self.last.number
    }

    /// Whether a search or a scrub has met damage to the indexes.
    pub(crate) fn is_suspect(&self) -> bool {
        self.is_suspect.load(Relaxed)
    }

    pub(super) fn disk_bytes(&self) -> u64 {
        self.indexes.iter().map(FoldedKeys::disk_bytes).sum()
    }

    /// `throttle` is told the bytes read, and its error ends the pass. It blocks.
    pub fn scrub(&self, throttle: &mut dyn FnMut(u64) -> Result<()>) -> Result<()> {
        self.noting_damage(self.indexes.iter().try_for_each(|index| index.scrub(throttle)))
    }

    /// For each key, the leaf of `span` that `search` finds at the indexes' block.
    pub async fn search(
        &self,
        span: &Span,
        tree: TreeId,
        search: Search,
        keys: &[Field],
    ) -> Result<Vec<Option<u64>>> {
        let candidates: Vec<Candidates> =
            self.noting_damage(self.indexes[tree.at()].candidates(search, keys).await)?;
        let indices: Vec<u64> = candidates.iter().flatten().map(|index| index.0).collect();
        let last = span.tree_at(&self.last, tree);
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

    fn noting_damage<T>(&self, outcome: Result<T>) -> Result<T> {
        if outcome.as_ref().is_err_and(|error| error.code == Code::Corrupt) {
            self.is_suspect.store(true, Relaxed);
        }
        outcome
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

    fn open_or_build_keys(self, go_on: GoOn) -> Result<FoldedKeys> {
        let Self { span, block, tree, .. } = self;
        let (path, draft) = (span.keys_dir(tree), span.keys_dir(UNFINISHED));
        let fits = |keys: &FoldedKeys| {
            let found = keys.scope();
            (keys.block(), found.base, found.tree) == (block, span.origin().0, tree)
                && keys.scrub(&mut |_| Ok(())).is_ok()
        };
        if let Some(keys) = FoldedKeys::open(&span.disk, &path).ok().filter(fits) {
            return Ok(keys);
        }
        let (disk, spare) = (span.disk.without_reserves(), span.spare_keys_dir());
        let _left_by_a_crash = disk.remove_all(&spare);
        let build = || {
            span.remove_keys_of(tree)?;
            self.build_keys(&span.disk, &draft, go_on)?;
            span.disk.rename(&draft, &path)?;
            span.disk.sync_dir(&span.dir.join(KEYS))?;
            FoldedKeys::open(&span.disk, &path)
        };
        match build() {
            // A full history must go on serving. An open index needs no name, so none is left there.
            Err(full) if full.code == Code::Storage => {
                let built = self.build_keys(&disk, &spare, go_on);
                let keys = built.and_then(|()| FoldedKeys::open(&disk, &spare));
                let _or_before_the_next = disk.remove_all(&spare);
                *span.unsaved_index.lock() = Some(full.clone());
                keys.map_err(|_| full)
            }
            built => built,
        }
    }

    fn build_keys(self, disk: &Disk, dir: &Path, go_on: GoOn) -> Result<()> {
        let Self { span, block, tree, size, .. } = self;
        let scope = Scope { base: span.origin().0, tree, parts: [1].into() };
        let builder = KeysBuilder::new(disk, dir)?;
        (0..size.div_ceil(LEAVES_PER_STEP)).into_par_iter().try_for_each(|step| {
            go_on()?;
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
        Ok(())
    }
}
