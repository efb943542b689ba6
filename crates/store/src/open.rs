//! Creating a data directory, and coming back up from one.

use crate::archiving::Archived;
use crate::upkeep::Upkeep;
use crate::{Blocks, Inner, Store};
use forkwood_disk::Disk;
use forkwood_forks::block::Block;
use forkwood_forks::forest::Forest;
use forkwood_forks::trail::TrailedBlock;
use forkwood_spread::Reader;
use forkwood_state::archive::{Archive, outside_runtime};
use forkwood_state::base::{Cut, Floor};
use forkwood_state::chain::{Chain, Event, check_history};
use forkwood_state::chain_log::ChainLog;
use forkwood_state::directory::{
    BASE, CHAIN, CHAIN_DRAFT, Contents, DirectoryLock, Inspected, Paths, Volumes,
};
use forkwood_state::disk_state::DiskState;
use forkwood_state::layer::files::LayerFiles;
use forkwood_state::layer::links::NodePointer;
use forkwood_state::load::{Seeded, load, load_top};
use forkwood_state::migration::migrate;
use forkwood_state::offline::OfflineStore;
use forkwood_state::options::Options;
use forkwood_state::orders::Orders;
use forkwood_state::superblock::Place;
use forkwood_transfer::copy::CopySessions;
use forkwood_trees::{Code, Error, Genesis, Result, TreeState};
use itertools::Itertools;
use parking_lot::RwLock;
use std::path::Path;
use std::sync::Arc;

/// Why a store did not open.
#[derive(Debug)]
pub enum OpenError {
    /// The store's own files are damaged, missing, or from different moments. Only a peer can help.
    Damaged(Error),
    /// The store's files may well be sound: the fault is in the settings, the lock or the disk's
    /// state.
    Refused(Error),
}

impl OpenError {
    /// The cause, for a caller that treats both cases alike.
    pub fn into_error(self) -> Error {
        let (Self::Damaged(error) | Self::Refused(error)) = self;
        error
    }
}

impl Store {
    /// Whether `dir` holds a store. One whose creation was cut short does not count. One that
    /// cannot be looked at does, and [`Store::open`] then tells why.
    pub fn exists(dir: &Path) -> bool {
        forkwood_disk::may_exist(&dir.join(CHAIN))
    }

    /// [`Store::stamp`] of the stopped store in `dir`, of any format. It reads only the chain.
    pub fn stamp_in(dir: &Path, options: &Options) -> Result<Vec<u8>> {
        let (lock, _) = DirectoryLock::of_store(dir, &Disk::read_only(), &options.claim)?;
        let disk = lock.disk.reader();
        Ok(ChainLog::open(&disk, &dir.join(CHAIN), LayerFiles::new(&disk, dir))?.0.stamp())
    }

    /// Refuses the stopped store in `dir` if one of its volumes may be another's. It changes nothing.
    pub fn check_volumes(dir: &Path, options: &Options) -> Result<()> {
        options.lock_store(dir).map(drop)
    }

    /// Makes a store at block 0, and replaces nothing but a creation that was cut short. `progress`
    /// is told the number of leaves loaded so far.
    pub fn create(
        dir: &Path,
        genesis: &Genesis,
        history_blocks: u64,
        options: &Options,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<()> {
        let load = |disk: &Disk, base: &Path| {
            let source = Seeded::new(genesis)?;
            match options.top_only {
                true => load_top(disk, base, genesis, &source, progress),
                false => load(disk, base, genesis, &source, progress),
            }
        };
        Self::create_on_disk(dir, genesis, history_blocks, options, load)
    }

    /// [`Store::create`] with a base of the caller's making. `load` makes the base in the directory
    /// that it is given, and returns block 0's trees.
    pub fn create_with(
        dir: &Path,
        genesis: &Genesis,
        history_blocks: u64,
        options: &Options,
        load: impl FnOnce(&Path) -> Result<Vec<TreeState>>,
    ) -> Result<()> {
        Self::create_on_disk(dir, genesis, history_blocks, options, |_, base| load(base))
    }

    fn create_on_disk(
        dir: &Path,
        genesis: &Genesis,
        history_blocks: u64,
        options: &Options,
        load: impl FnOnce(&Disk, &Path) -> Result<Vec<TreeState>>,
    ) -> Result<()> {
        genesis.validate()?;
        check_history(history_blocks)?;
        options.disk.create_dir(dir)?;
        let lock = options.lock(dir)?;
        let disk = &lock.anchored(&options.disk);
        let found = lock.inspect()?;
        found.check_is_vacant()?;
        if found.contents == Contents::CutCreation {
            lock.clear()?;
        }
        Volumes::of(dir)?.disown(disk)?;
        let (draft, layers) = (dir.join(CHAIN_DRAFT), LayerFiles::new(disk, dir));
        let (chain_log, _) = ChainLog::open(disk, &draft, layers)?;
        Volumes::of(dir)?.tie(disk)?;
        let trees = load(disk, &dir.join(BASE))?;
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
    pub fn open_if_sound(dir: &Path, mut options: Options) -> Result<Self, OpenError> {
        let (lock, found) = options.lock_store(dir).map_err(OpenError::Refused)?;
        options.disk = lock.anchored(&options.disk);
        // Only this directory's files are read, so with its own volumes `Corrupt` means damage.
        Self::open_locked(dir, options, lock, &found).map_err(|error| match error.code {
            Code::Corrupt => match Volumes::of(dir).and_then(|it| it.check_are_tied(&error)) {
                Ok(()) => OpenError::Damaged(error),
                Err(refusal) => OpenError::Refused(refusal),
            },
            _ => OpenError::Refused(error),
        })
    }

    fn open_locked(
        dir: &Path,
        options: Options,
        lock: DirectoryLock,
        found: &Inspected,
    ) -> Result<Self> {
        if !options.disk.is_read_only() {
            check_is_not_overtaken(&options.disk.reader(), dir)?;
        }
        migrate(&options.disk, dir)?;
        let (OfflineStore { base, chain, files: layer_files, layer_set, .. }, chain_log) =
            OfflineStore::with_chain_log(&options.disk, &Paths::of(dir), &|_, _, opened| opened)?;
        let reader = Arc::new(Reader::default());
        let is_archive = options.archive || Archive::exists(dir)?;
        let floor = options.floor.filter(|_| !is_archive || options.votes);
        // With no floor it would delete layers that others have yet to fold. A fork server that is
        // made an archive has to get the leaves, as if it had lost them.
        let is_a_share = base.was_dealt_a_share() || options.migrates && base.is_a_share();
        let lacks_leaves = base.cut() == Cut::TopOnly || is_a_share;
        match options.top_only || floor.is_some() && lacks_leaves {
            true => base.read_from(reader.clone()),
            false => base.check_is_complete(is_archive)?,
        }
        // Only a server knows which of its layers the holders need, so no other opener folds any.
        let is_visited = options.floor.is_none() && !options.mirror && found.is_a_servers();
        base.set_floor(floor.or(is_visited.then(Floor::default)));
        let archived = is_archive.then(|| {
            if !base.searches_alone() {
                return Err(Code::InvalidArgument.because("an archive needs a whole base"));
            }
            let state = DiskState { base: &base, chain: &chain, layer_set: &layer_set };
            outside_runtime(|| Archived::open(&options.disk, dir, state))
        });
        let archived = archived.transpose()?;
        let (chain, layers) = (chain.into_inner(), layer_set.layers);
        if let Some(fault) = &base.part_fault {
            tracing::warn!("{}; the other copies of that part are used", fault.message);
        }
        if let Some(fault) = &base.index_fault {
            tracing::warn!("{}; building it again", fault.message);
        }
        if let Err(error) = base.index_all_parts(&layers) {
            tracing::warn!(%error, "a key index could not be built, and will be tried again");
        }
        let genesis = chain.genesis()?.clone();
        let orders = Orders::new(&options.disk, dir, is_archive);
        if !options.disk.is_read_only() {
            let volumes = Volumes::of(dir)?;
            if volumes.is_in_doubt(Place::Layers) || volumes.may_share_layers() {
                // A crash leaves such layers, but so does a copy of this store that has gone on.
                layer_files.set_aside_from(chain.summary().next_number)?;
            }
            volumes.use_them(&options.disk)?;
            layer_files.create_dir()?;
            layer_files.retain(|block| layers.contains_key(&block))?;
            orders.retain(|block| layers.contains_key(&block))?;
        }
        let mut all_layers: Vec<_> = layers.values().cloned().collect();
        all_layers.sort_by_key(|layer| layer.number());
        let forest =
            Arc::new(Forest::new(genesis, options, base, layer_files.clone(), &all_layers)?);

        let blocks = readable_blocks(&forest, &chain, archived.as_ref())?;
        archived.iter().for_each(|archived| archived.follow(&blocks));
        let inner = Arc::new(Inner {
            archived,
            archived_elsewhere: Default::default(),
            dir: dir.into(),
            sessions: CopySessions::new(layer_set.folded),
            link: Default::default(),
            reader,
            synced_final: chain.oldest().number.0.into(),
            forest,
            chain_log,
            layer_files,
            orders,
            fetching_order: Default::default(),
            blocks: RwLock::new(blocks),
            tip: tokio::sync::watch::Sender::new(chain.tip().clone()),
            chain: Arc::new(RwLock::new(chain)),
            writer: Arc::default(),
            prepared: Default::default(),
            proposals: Arc::default(),
            publications: Arc::default(),
            proposal_fetches: <_>::default(),
            bases: <_>::default(),
            genesis_toml: <_>::default(),
            forks: Default::default(),
            pruning: Default::default(),
            dropped_rewinds: Default::default(),
            pace: Default::default(),
            spare_time: Default::default(),
            newest_steps: Default::default(),
            failures: Default::default(),
            counters: Default::default(),
        });
        Ok(Self { _upkeep: Arc::new(Upkeep::start(inner.clone(), lock)?), inner })
    }
}

/// Refuses a store that stands alone, if a copy of its directory has added blocks to its `layers/`.
fn check_is_not_overtaken(reader: &Disk, dir: &Path) -> Result<()> {
    let volumes = Volumes::of(dir)?;
    if !volumes.may_share_layers() {
        return Ok(());
    }
    let (log, chain) = ChainLog::open(reader, &dir.join(CHAIN), LayerFiles::new(reader, dir))?;
    match log.stamp().is_empty() {
        true => volumes.check_none_has_gone_past(chain.summary().next_number),
        false => Ok(()),
    }
}

/// The blocks of the window, and the older ones that an archive has yet to take.
fn readable_blocks(
    forest: &Arc<Forest>,
    chain: &Chain,
    archived: Option<&Archived>,
) -> Result<Blocks> {
    let layers = &forest.layer_set.load_full().layers;
    let mut blocks = Blocks::default();
    let pruned = chain.lineage(chain.oldest().number).skip(1);
    let is_needed = |block| archived.is_some_and(|it| it.needs(chain, block));
    let needed = pruned.take_while(|header| is_needed(header.number));
    for header in chain.readable().chain(needed).sorted_by_key(|header| header.number) {
        let number = header.number;
        let root =
            |tree| layers.get(&number).map_or(Ok(NodePointer::BASE), |layer| layer.root(tree));
        let roots = forest.trees().map(root).collect::<Result<_>>()?;
        // Or a start would take the square of the window's length.
        let parent = blocks.readable.get(&header.parent);
        let block = match parent {
            Some(parent) => parent.child(header.clone(), roots),
            None => Block::new(forest.clone(), chain, number, roots),
        };
        blocks.readable.insert(number, Arc::new(TrailedBlock::new(block)));
    }
    Ok(blocks)
}
