//! A store's files, opened without starting it: for checks, copies and upgrades, and to start it.

use crate::base::{Base, manifest::StateDigest};
use crate::chain::Chain;
use crate::chain_log::ChainLog;
use crate::directory::Paths;
use crate::disk_state::DiskState;
use crate::layer::Layer;
use crate::layer::files::LayerFiles;
use crate::layer::set::LayerSet;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Header, Result};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

pub struct OfflineStore {
    pub base: Base,
    pub chain: RwLock<Chain>,
    pub files: LayerFiles,
    pub layer_set: LayerSet,
    /// Damage that was found in the chain's index. Opening repairs it, but a check must still report
    /// it.
    pub(crate) index_damage: Option<Error>,
}

/// A function that is shown each layer as it was opened, after those before it, and gives the one
/// to use.
type RepairLayer<'a> = &'a dyn Fn(&Header, &LayerSet, Result<Arc<Layer>>) -> Result<Arc<Layer>>;

impl OfflineStore {
    pub fn open(disk: &Disk, dir: &Path) -> Result<Self> {
        Self::open_at(disk, &Paths::of(dir))
    }

    pub fn open_at(disk: &Disk, paths: &Paths) -> Result<Self> {
        Self::open_repairing(disk, paths, &|_, _, opened| opened)
    }

    pub fn open_repairing(disk: &Disk, paths: &Paths, repair: RepairLayer) -> Result<Self> {
        Ok(Self::with_chain_log(disk, paths, repair)?.0)
    }

    pub fn state(&self) -> DiskState<'_> {
        DiskState { base: &self.base, chain: &self.chain, layer_set: &self.layer_set }
    }

    pub fn with_chain_log(
        disk: &Disk,
        paths: &Paths,
        repair: RepairLayer,
    ) -> Result<(Self, ChainLog)> {
        let files = LayerFiles::at(disk, &paths.layers);
        let (chain_log, mut chain) = ChainLog::open(disk, &paths.chain, files.clone())?;
        let mut base = Base::open(disk, &paths.base, chain.genesis()?)?;
        if base.started() > chain.oldest().number {
            let message = format!("{} is newer than its chain file", paths.base.display());
            return Err(Code::Corrupt.because(message));
        }
        let mut layer_set = LayerSet { folded: base.folded(), layers: Default::default() };
        chain.recall(layer_set.folded)?;
        let with_layers = blocks_with_layers(&chain, layer_set.folded)?;
        base.check_chain(|block| {
            let header = chain.if_canonical(block)?.ok();
            Ok(header.map(|header| StateDigest::of(header.trees.iter().copied())))
        })?;
        for (block, header) in with_layers {
            let layer = repair(header, &layer_set, files.open(header))?;
            layer_set.layers.insert(block, layer);
        }
        let index_damage = chain_log.indexer.lock().found_damaged.take();
        Ok((Self { base, chain: RwLock::new(chain), files, layer_set, index_damage }, chain_log))
    }
}

/// The readable blocks and their unfolded ancestors.
fn blocks_with_layers(
    chain: &Chain,
    folded: BlockNumber,
) -> Result<BTreeMap<BlockNumber, &Header>> {
    let mut layers = BTreeMap::new();
    for readable in chain.readable() {
        let mut next = readable.number;
        for header in chain.lineage(readable.number) {
            if next <= folded || layers.contains_key(&next) {
                break;
            }
            layers.insert(header.number, &**header);
            next = header.parent;
        }
        // The caller deletes the layers that are not listed, so a short list must not pass.
        if next != folded && !layers.contains_key(&next) {
            return Err(Code::Corrupt.because(format!(
                "the ancestors of block {} end at block {next}, but the base is at block {folded}",
                readable.number
            )));
        }
    }
    Ok(layers)
}
