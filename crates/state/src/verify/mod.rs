//! Checks every hash, link and index entry of a stopped store against the roots in its chain.
//!
//! The base is checked as the newest block whose fold began, which is the oldest that can be read.
//! Each later layer is then checked against its parent. Of a spread base, what needs a part that
//! is not here is left out: each holder checks its own.

mod archive;
mod base;
mod folded;
mod layer;
mod list;

pub use base::first_unindexed;

use crate::base::PartId;
use crate::disk_state::{ALL_WRITTEN, IsWritten};
use crate::offline::OfflineStore;
use forkwood_trees::{BlockNumber, Result};
use rayon::prelude::*;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// What `Store::verify` found to be sound.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified {
    /// The newest canonical block.
    pub tip: BlockNumber,
    /// The leaves in the parts of the base that are here.
    pub base_leaves: u64,
    /// How many layer files were checked.
    pub layers: u64,
    /// The parts of the base that are in this directory.
    pub parts_held: Vec<PartId>,
    /// How many parts the base is cut into: 1 if it is whole.
    pub parts: u16,
    /// The blocks of its archive, if it has one.
    pub archived: Vec<RangeInclusive<BlockNumber>>,
}

/// Told each amount of work done, in leaves. Its error ends the check.
type Advance<'a> = &'a (dyn Fn(u64) -> Result<()> + Sync);

impl OfflineStore {
    pub fn verify(&self, progress: &(dyn Fn(u64, u64) -> Result<()> + Sync)) -> Result<Verified> {
        self.base.index_fault.clone().map_or(Ok(()), Err)?;
        self.base.part_fault.clone().map_or(Ok(()), Err)?;
        self.verify_trees(ALL_WRITTEN, progress)
    }

    pub fn verify_chain(&self) -> Result<()> {
        self.index_damage.clone().map_or(Ok(()), Err)?;
        self.chain.read().chain_index().scrub(&mut |_| Ok(()))
    }

    /// [`OfflineStore::verify`], but an index may be missing.
    pub(crate) fn verify_trees(
        &self,
        is_written: IsWritten,
        progress: &(dyn Fn(u64, u64) -> Result<()> + Sync),
    ) -> Result<Verified> {
        self.verify_chain()?;
        let oldest = self.chain.read().header(self.base.started()).read()?;
        let layer_work = |layer: &crate::layer::Layer| layer.disk_bytes() / 64;
        let total = oldest.trees.iter().map(|tree| tree.size).sum::<u64>()
            + self.layer_set.layers.values().map(|layer| layer_work(layer)).sum::<u64>();
        let done = AtomicU64::new(0);
        let advance = |work| progress(done.fetch_add(work, Relaxed) + work, total);

        let base_leaves = self.base.layouts.par_iter().map(|layout| {
            let stored = self.state().tree(layout, oldest.number)?;
            self.verify_base(&stored.with_only(is_written), &advance)
        });
        let base_leaves = base_leaves.sum::<Result<u64>>()?;
        Vec::from_iter(self.layer_set.layers.values()).into_par_iter().try_for_each(|layer| {
            self.state().verify_layer_over(layer, is_written)?;
            advance(layer_work(layer))
        })?;
        Ok(Verified {
            tip: self.chain.read().tip().number,
            base_leaves,
            layers: self.layer_set.layers.len() as u64,
            parts_held: self.base.held().iter().skip(1).map(|part| part.id).collect(),
            parts: self.base.cut().parts(),
            archived: Vec::new(),
        })
    }
}
