//! Creating a data directory, and coming back up from one.

use super::ledger::{self, Ledger};
use super::upkeep::Upkeep;
use super::{Blocks, Inner, Store};
use crate::base::Base;
use crate::block::Block;
use crate::chain::{Chain, Event, check_history};
use crate::forest::Forest;
use crate::layer::files::LayerFiles;
use crate::layer::{Layer, links::Place};
use crate::options::Options;
use forkwood_trees::{BlockNumber, Code, Genesis, Result, TreeState};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

const BASE: &str = "base";

impl Store {
    /// Whether `dir` holds a store. One whose creation was cut short does not count.
    pub fn exists(dir: &Path) -> bool {
        dir.join(ledger::FILE).exists()
    }

    /// Makes a store at block 0. `progress` is told the number of leaves loaded so far.
    pub fn create(
        dir: &Path,
        genesis: &Genesis,
        history_blocks: u64,
        options: &Options,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<()> {
        let load = |base: &Path| Base::create(&options.disk, base, genesis, progress);
        Self::create_with(dir, genesis, history_blocks, options, load)
    }

    /// `load` makes the base in the directory that it is given, and returns block 0's trees.
    pub fn create_with(
        dir: &Path,
        genesis: &Genesis,
        history_blocks: u64,
        options: &Options,
        load: impl FnOnce(&Path) -> Result<Vec<TreeState>>,
    ) -> Result<()> {
        genesis.validate()?;
        check_history(history_blocks)?;
        let disk = &options.disk;
        disk.create_dir(dir)?;
        let _lock = lock(dir)?;
        if Self::exists(dir) {
            let message = format!("{} already holds a store", dir.display());
            return Err(Code::InvalidArgument.because(message));
        }
        let layers = LayerFiles::new(disk, dir);
        layers.create_dir()?;
        let trees = load(&dir.join(BASE))?;

        let draft = dir.join("chain.new");
        if draft.exists() {
            disk.remove(&draft)?;
        }
        let (ledger, _) = Ledger::open(disk, &draft, layers)?;
        let genesis = Box::new(genesis.clone());
        ledger.add(Event::Founded { genesis, trees, history_blocks }, Vec::new(), None);
        ledger.sync()?;
        disk.rename(&draft, &dir.join(ledger::FILE))?;
        Ok(disk.sync_dir(dir)?)
    }

    /// Opens a store for this process alone, at the last command that was synced.
    pub fn open(dir: &Path, options: Options) -> Result<Self> {
        if !Self::exists(dir) {
            return Err(Code::InvalidArgument.because(format!("{} holds no store", dir.display())));
        }
        let lock = lock(dir)?;
        let layer_files = LayerFiles::new(&options.disk, dir);
        let (ledger, chain) =
            Ledger::open(&options.disk, &dir.join(ledger::FILE), layer_files.clone())?;
        let genesis = chain.genesis()?.clone();
        let base = Base::open(&options.disk, &dir.join(BASE), &genesis)?;
        if base.started() > chain.oldest().number {
            let message = format!("the base in {} is newer than its chain file", dir.display());
            return Err(Code::Corrupt.because(message));
        }
        let layers = open_layers(&layer_files, &chain, base.folded())?;
        layer_files.retain(|block| layers.contains_key(&block))?;
        let all_layers: Vec<_> = layers.values().cloned().collect();
        let forest = Arc::new(Forest::new(genesis, options, base, &all_layers)?);

        let mut blocks = Blocks::default();
        for number in chain.readable().map(|header| header.number) {
            let root = |tree| layers.get(&number).map_or(Ok(Place::BASE), |layer| layer.root(tree));
            let roots = forest.trees().map(root).collect::<Result<_>>()?;
            let block = Block::new(forest.clone(), &chain, number, roots);
            blocks.readable.insert(number, Arc::new(block));
        }
        let inner = Arc::new(Inner {
            forest,
            ledger,
            layer_files,
            blocks: RwLock::new(blocks),
            tip: tokio::sync::watch::Sender::new(chain.tip().clone()),
            chain: Arc::new(RwLock::new(chain)),
            writer: Arc::default(),
            prepared: Default::default(),
            forks: Default::default(),
            pruning: Default::default(),
            pruning_error: Default::default(),
            blocks_adopted: Default::default(),
            blocks_pulled: Default::default(),
            blocks_rehashed: Default::default(),
        });
        Ok(Self { _upkeep: Arc::new(Upkeep::start(inner.clone(), lock)?), inner })
    }
}

/// The layers of the readable blocks and of their unfolded ancestors.
fn open_layers(
    files: &LayerFiles,
    chain: &Chain,
    folded: BlockNumber,
) -> Result<BTreeMap<BlockNumber, Arc<Layer>>> {
    let mut layers = BTreeMap::new();
    for readable in chain.readable() {
        for header in chain.lineage(readable.number) {
            if header.number <= folded || layers.contains_key(&header.number) {
                break;
            }
            layers.insert(header.number, files.open(header)?);
        }
    }
    Ok(layers)
}

/// Held for as long as the file is open.
fn lock(dir: &Path) -> Result<std::fs::File> {
    let file = std::fs::File::open(dir)?;
    file.try_lock().map_err(|error| {
        Code::Unavailable.because(format!("{} is in use by another store: {error}", dir.display()))
    })?;
    Ok(file)
}
