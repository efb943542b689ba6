//! Makes a store whose block 0 holds given leaves.

use super::staged::StagedTree;
use super::{Roots, tree_file};
use anyhow::{Context, Result};
use forkwood_access::progress;
use forkwood_disk::Disk;
use forkwood_store::load::{LeafSource, load};
use forkwood_store::{Options, Store};
use forkwood_trees::{Code, Genesis, Leaf, TreeId, TreeState};
use rayon::prelude::*;
use std::ops::Range;
use std::path::Path;

struct Staged(Vec<StagedTree>);

impl LeafSource for Staged {
    fn size(&self, tree: TreeId) -> u64 {
        self.0[tree.at()].size()
    }

    fn leaves(&self, tree: TreeId, indices: Range<u64>) -> forkwood_trees::Result<Vec<Leaf>> {
        Ok(indices.map(|index| self.0[tree.at()].leaf(index)).collect())
    }
}

/// Leaves no store in `data` unless the roots are the `expected` ones.
pub fn create_store(
    from: &Path,
    genesis: &Genesis,
    expected: Option<&Roots>,
    data: &Path,
    scratch: &Path,
    history_blocks: u64,
    options: &Options,
) -> Result<()> {
    for name in expected.iter().flat_map(|expected| expected.trees.keys()) {
        genesis
            .tree_named(name)
            .with_context(|| from.join(super::ROOTS_FILE).display().to_string())?;
    }
    let staged = stage(from, genesis, &options.disk, scratch)?;
    let bar = progress::bar("Loading leaves", staged.0.iter().map(StagedTree::size).sum());
    Ok(Store::create_with(data, genesis, history_blocks, options, |base| {
        let trees = load(&options.disk, base, genesis, &staged, &|done| bar.set_position(done))?;
        match expected.and_then(|expected| difference(genesis, &trees, expected)) {
            None => Ok(trees),
            Some(difference) => Err(Code::InvalidArgument.because(difference)),
        }
    })?)
}

fn stage(from: &Path, genesis: &Genesis, disk: &Disk, scratch: &Path) -> Result<Staged> {
    let files = genesis.trees.iter().map(|tree| tree_file(from, tree));
    let files = files.collect::<Result<Vec<_>>>()?;
    let bytes = files.iter().flat_map(|file| file.metadata()).map(|file| file.len()).sum();
    let bar = progress::bytes("Reading", bytes);
    let trees = genesis.trees.par_iter().zip(&files).enumerate().map(|(at, (spec, file))| {
        StagedTree::read(spec, file, (disk, &scratch.join(at.to_string())), &bar)
    });
    trees.collect::<Result<_>>().map(Staged)
}

fn difference(genesis: &Genesis, trees: &[TreeState], expected: &Roots) -> Option<String> {
    let show = |TreeState { root, size }: &TreeState| format!("{size} leaves and root {root}");
    let mut names = genesis.trees.iter().map(|spec| &spec.name).zip(trees);
    let (name, got) = names.find(|(name, got)| expected.trees.get(*name) != Some(got))?;
    let expected = expected.trees.get(name).map_or("nothing".into(), show);
    Some(format!("{name} has {}, but {} says {expected}", show(got), super::ROOTS_FILE))
}
