//! Folds more layers than could be open at once, and checks them afterwards.
//!
//! A layer whose fold has begun is checked by hashing the places that it changed, as of the newest
//! such block. That reads the same records whether they are still in layers or already in the base.

use super::layer::verify_hashes;
use crate::base::{Base, manifest::StateDigest};
use crate::chain::Chain;
use crate::chain_log::ChainLog;
use crate::directory::Paths;
use crate::layer::{Layer, files::LayerFiles};
use crate::offline::OfflineStore;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Height, Result};
use rayon::prelude::*;
use std::ops::RangeInclusive;
use std::sync::Arc;

type GoOn<'a> = &'a (dyn Fn() -> Result<()> + Sync);

impl OfflineStore {
    /// Opens a store that has all its leaves, after folding its layers up to `last` or the window's
    /// oldest block, `most_open` at a time. It reads no links of those, and their files stay. Nothing
    /// may be served from it before [`OfflineStore::verify_folded`] has passed.
    pub fn open_folding(
        disk: &Disk,
        paths: &Paths,
        (last, most_open): (BlockNumber, u64),
        go_on: GoOn,
    ) -> Result<Self> {
        fold(disk, paths, (last, most_open), go_on)?;
        Self::open_at(disk, paths)
    }

    /// Checks what the layers after `first` have written into the base. It needs their files.
    pub fn verify_folded(&self, first: BlockNumber, go_on: GoOn) -> Result<()> {
        let heights = heights_after(&self.chain.read(), first, self.base.folded())?;
        heights.into_par_iter().try_for_each(|height| {
            go_on()?;
            let layer = layer_at(&self.chain.read(), &self.files, height)?;
            self.base.layouts.iter().try_for_each(|layout| {
                verify_hashes(&self.state().tree(layout, self.base.started())?, &layer)
            })
        })
    }
}

fn fold(
    disk: &Disk,
    paths: &Paths,
    (last, most_open): (BlockNumber, u64),
    go_on: GoOn,
) -> Result<()> {
    let files = LayerFiles::at(disk, &paths.layers);
    let (_log, chain) = ChainLog::open(disk, &paths.chain, files.clone())?;
    let mut base = Base::open(disk, &paths.base, chain.genesis()?)?;
    base.check_chain(|block| {
        let header = chain.if_canonical(block)?.ok();
        Ok(header.map(|header| StateDigest::of(header.trees.iter().copied())))
    })?;
    let last = last.min(chain.oldest().number);
    let step = (most_open as usize).clamp(1, Base::MAX_LAYERS_PER_FOLD);
    while base.folded() < last {
        go_on()?;
        let heights = heights_after(&chain, base.folded(), last)?.take(step);
        let layers = heights.map(|height| layer_at(&chain, &files, height));
        base.fold(&layers.collect::<Result<Vec<_>>>()?)?;
    }
    Ok(())
}

fn heights_after(
    chain: &Chain,
    first: BlockNumber,
    last: BlockNumber,
) -> Result<RangeInclusive<u64>> {
    let height = |block| match chain.if_canonical(block)? {
        Ok(header) => Ok(header.height.0),
        Err(_) => Err(Code::Corrupt.because(format!("block {block} is not of this chain"))),
    };
    Ok(height(first)? + 1..=height(last)?)
}

fn layer_at(chain: &Chain, files: &LayerFiles, height: u64) -> Result<Arc<Layer>> {
    let lacking = || Code::Corrupt.because(format!("the chain lacks height {height}"));
    let header = chain.canonical_at(Height(height)).read()?.ok_or_else(lacking)?;
    let layer = files.open(&header)?;
    layer.check_body().map(|()| layer)
}
