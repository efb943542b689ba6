//! Creating a data directory, and coming back up from one.

use super::chain_log::ChainLog;
use super::past::Archived;
use super::upkeep::Upkeep;
use super::{Blocks, Inner, Store};
use crate::archive::{Archive, outside_runtime};
use crate::base::Base;
use crate::block::Block;
use crate::chain::{Chain, Event, check_history};
use crate::copy::CopySessions;
use crate::layer::files::{LAYERS, LayerFiles};
use crate::layer::set::LayerSet;
use crate::layer::{Layer, links::NodePointer};
use crate::load::{Seeded, load_spread};
use crate::options::Options;
use crate::spread::Remote;
use crate::storage::Storage;
use crate::stored::StoredState;
use crate::trail::TrailedBlock;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Genesis, Header, Result, TreeState};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub(crate) const BASE: &str = "base";
pub(crate) const CHAIN: &str = "chain";
/// The chain file's name until the store is complete.
const CHAIN_DRAFT: &str = "chain.new";
/// Follows from the chain file, under either name.
pub(crate) const CHAIN_INDEX: &str = "chain-index";

/// A store's files, opened without starting it.
pub(crate) struct Stopped {
    pub base: Base,
    pub chain: RwLock<Chain>,
    pub files: LayerFiles,
    pub layer_set: LayerSet,
    /// Opening mends this, but a check must still report it.
    pub index_damage: Option<Error>,
}

/// Where a store's three kinds of files are.
pub(crate) struct Paths {
    pub chain: PathBuf,
    pub base: PathBuf,
    pub layers: PathBuf,
}

impl Paths {
    pub fn of(dir: &Path) -> Self {
        Self { chain: dir.join(CHAIN), base: dir.join(BASE), layers: dir.join(LAYERS) }
    }
}

/// Why a store did not open.
#[derive(Debug)]
pub enum OpenError {
    /// Its own files are damaged, missing, or from different moments. Only a peer can help.
    Damaged(Error),
    /// Its files may well be sound: the fault is in the settings, the lock or the disk's state.
    Refused(Error),
}

impl OpenError {
    /// The cause, for a caller that treats both cases alike.
    pub fn into_error(self) -> Error {
        let (Self::Damaged(error) | Self::Refused(error)) = self;
        error
    }
}

/// Is shown each layer as it was opened, after those before it, and gives the one to use.
type Mend<'a> = &'a dyn Fn(&Header, &LayerSet, Result<Arc<Layer>>) -> Result<Arc<Layer>>;

impl Stopped {
    pub fn open(disk: &Disk, dir: &Path) -> Result<Self> {
        Self::open_at(disk, &Paths::of(dir))
    }

    pub fn open_at(disk: &Disk, paths: &Paths) -> Result<Self> {
        Self::open_mending(disk, paths, &|_, _, opened| opened)
    }

    pub fn open_mending(disk: &Disk, paths: &Paths, mend: Mend) -> Result<Self> {
        Ok(Self::with_chain_log(disk, paths, mend)?.0)
    }

    pub fn state(&self) -> StoredState<'_> {
        StoredState { base: &self.base, chain: &self.chain, layer_set: &self.layer_set }
    }

    fn with_chain_log(disk: &Disk, paths: &Paths, mend: Mend) -> Result<(Self, ChainLog)> {
        let files = LayerFiles::at(disk, &paths.layers);
        let (chain_log, mut chain) = ChainLog::open(disk, &paths.chain, files.clone())?;
        let base = Base::open(disk, &paths.base, chain.genesis()?)?;
        if base.started() > chain.oldest().number {
            let message = format!("{} is newer than its chain file", paths.base.display());
            return Err(Code::Corrupt.because(message));
        }
        let mut layer_set = LayerSet { folded: base.folded(), layers: FxHashMap::default() };
        chain.recall(layer_set.folded)?;
        for (block, header) in blocks_with_layers(&chain, layer_set.folded)? {
            let layer = mend(header, &layer_set, files.open(header))?;
            layer_set.layers.insert(block, layer);
        }
        let index_damage = chain_log.indexer.lock().found_damaged.take();
        Ok((Self { base, chain: RwLock::new(chain), files, layer_set, index_damage }, chain_log))
    }
}

impl Store {
    /// Whether `dir` holds a store. One whose creation was cut short does not count.
    pub fn exists(dir: &Path) -> bool {
        dir.join(CHAIN).exists()
    }

    /// Makes a store at block 0. `progress` is told the number of leaves loaded so far.
    pub fn create(
        dir: &Path,
        genesis: &Genesis,
        history_blocks: u64,
        options: &Options,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<()> {
        let load = |base: &Path| {
            let (source, spread) = (Seeded::new(genesis)?, options.spread.as_ref());
            load_spread(&options.disk, base, genesis, &source, spread, progress)
        };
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

        let draft = dir.join(CHAIN_DRAFT);
        if draft.exists() {
            disk.remove(&draft)?;
        }
        let (chain_log, _) = ChainLog::open(disk, &draft, layers)?;
        let genesis = Box::new(genesis.clone());
        chain_log.add(Event::Founded { genesis, trees, history_blocks }, Vec::new(), None);
        chain_log.sync()?;
        disk.rename(&draft, &dir.join(CHAIN))?;
        Ok(disk.sync_dir(dir)?)
    }

    /// Opens a store for this process alone, at the last command that was synced. One of an older
    /// format is upgraded first: see [`Store::upgrade`].
    pub fn open(dir: &Path, options: Options) -> Result<Self> {
        Self::open_if_sound(dir, options).map_err(OpenError::into_error)
    }

    /// [`Store::open`] for a caller that can replace a damaged store.
    pub fn open_if_sound(dir: &Path, options: Options) -> Result<Self, OpenError> {
        let lock = lock_store(dir).map_err(OpenError::Refused)?;
        // Only this directory's files are read, so `Corrupt` can mean nothing but damage to them.
        Self::open_locked(dir, options, lock).map_err(|error| match error.code {
            Code::Corrupt => OpenError::Damaged(error),
            _ => OpenError::Refused(error),
        })
    }

    fn open_locked(dir: &Path, options: Options, lock: DirectoryLock) -> Result<Self> {
        crate::store::upgrade::upgrade_logging(&options.disk, dir)?;
        let (Stopped { base, chain, files: layer_files, layer_set, .. }, chain_log) =
            Stopped::with_chain_log(&options.disk, &Paths::of(dir), &|_, _, opened| opened)?;
        let remote = options.spread.clone().map(|spread| Arc::new(Remote::new(spread, &options)));
        let base = base.placed(remote.clone().map(|remote| remote as _), Archive::exists(dir))?;
        let archived = (options.archive || Archive::exists(dir)).then(|| {
            if options.spread.is_some() {
                return Err(Code::InvalidArgument.because("an archive needs a whole base"));
            }
            let state = StoredState { base: &base, chain: &chain, layer_set: &layer_set };
            outside_runtime(|| Archived::open(&options.disk, dir, state))
        });
        let archived = archived.transpose()?;
        let (chain, layers) = (chain.into_inner(), layer_set.layers);
        if let Some(fault) = &base.part_fault {
            tracing::warn!("{}; the part will be fetched again", fault.message);
        }
        if let Some(fault) = &base.index_fault {
            tracing::warn!("{}; building it again", fault.message);
        }
        if let Err(error) = base.index_all_parts(&layers) {
            tracing::warn!(%error, "a key index could not be built, and will be tried again");
        }
        let genesis = chain.genesis()?.clone();
        if !options.disk.is_read_only() {
            layer_files.create_dir()?;
            layer_files.retain(|block| layers.contains_key(&block))?;
        }
        let mut all_layers: Vec<_> = layers.values().cloned().collect();
        all_layers.sort_by_key(|layer| layer.number());
        let storage =
            Arc::new(Storage::new(genesis, options, base, layer_files.clone(), &all_layers)?);

        let mut blocks = Blocks::default();
        let pruned = chain.lineage(chain.oldest().number).skip(1);
        let is_needed = |block| archived.as_ref().is_some_and(|it| it.needs(&chain, block));
        let needed = pruned.take_while(|header| is_needed(header.number));
        for number in chain.readable().chain(needed).map(|header| header.number) {
            let root =
                |tree| layers.get(&number).map_or(Ok(NodePointer::BASE), |layer| layer.root(tree));
            let roots = storage.trees().map(root).collect::<Result<_>>()?;
            let block = Block::new(storage.clone(), &chain, number, roots);
            blocks.readable.insert(number, Arc::new(TrailedBlock::new(block)));
        }
        archived.iter().for_each(|archived| archived.follow(&blocks));
        let inner = Arc::new(Inner {
            archived,
            sessions: CopySessions::new(layer_set.folded),
            link: Default::default(),
            remote,
            storage,
            chain_log,
            layer_files,
            blocks: RwLock::new(blocks),
            tip: tokio::sync::watch::Sender::new(chain.tip().clone()),
            chain: Arc::new(RwLock::new(chain)),
            writer: Arc::default(),
            prepared: Default::default(),
            proposals: Arc::default(),
            publications: Arc::default(),
            proposal_fetches: <_>::default(),
            forks: Default::default(),
            pruning: Default::default(),
            fold_waiters: Default::default(),
            pruning_error: Default::default(),
            archiving_error: Default::default(),
            unrepaired: Default::default(),
            missing_layer: Default::default(),
            fetched_part_bytes: Default::default(),
            audits: Default::default(),
            scrubs: Default::default(),
            repairs: Default::default(),
            blocks_adopted: Default::default(),
            blocks_pulled: Default::default(),
            blocks_rehashed: Default::default(),
        });
        Ok(Self { _upkeep: Arc::new(Upkeep::start(inner.clone(), lock)?), inner })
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

pub(crate) fn lock_store(dir: &Path) -> Result<DirectoryLock> {
    if !Store::exists(dir) {
        return Err(Code::InvalidArgument.because(format!("{} holds no store", dir.display())));
    }
    lock(dir)
}

pub(crate) struct DirectoryLock(std::fs::File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a child process that is just starting has a copy of the descriptor.
    fn drop(&mut self) {
        let _freed_by_closing_anyway = self.0.unlock();
    }
}

pub(crate) fn lock(dir: &Path) -> Result<DirectoryLock> {
    let file = std::fs::File::open(dir)?;
    file.try_lock().map_err(|error| {
        Code::Unavailable.because(format!("{} is in use by another store: {error}", dir.display()))
    })?;
    Ok(DirectoryLock(file))
}
