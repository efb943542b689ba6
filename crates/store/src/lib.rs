//! An embeddable store of Merkle state trees that many clients fork, change and commit at once.
//!
//! This crate opens a store, applies commands to its chain, and runs its background work. It ties
//! together six crates, and exports all that a program needs of them:
//!
//! ```text
//! store ─┬─► forks ────────────┬─► transfer ─► state ─► sched
//!        └─► holder ─► spread ─┘
//!
//! forks     Fork, Snapshot: reading a block, and writing on top of it in memory
//! holder    Holder: some extents of the base, for the stores of other servers to read
//! spread    reading from the holders of a spread base
//! transfer  reading, repairing and copying state from other servers
//! state     the files: the chain, each recent block's layer, the base and the archive
//! sched     sharing the cores
//! ```

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]
#![warn(missing_docs)]

// Changing the chain, and what waits to be committed.
mod commit;
mod proposals;

// Older blocks: reading about them, folding them, and keeping them for good.
mod archiving;
mod history;
mod outlook;
mod pruning;

// Other servers, and the holders of a spread base.
mod extents;
mod peering;

// Starting, watching and checking a store.
mod migration;
mod open;
mod restoring;
mod stats;
mod upkeep;
mod verifying;

pub use extents::FloorNeeds;
pub use forkwood_forks::fork::{Fork, ForkWatcher};
pub use forkwood_forks::owner::Owner;
pub use forkwood_forks::proposal::{ProposalLease, PublishedProposals};
pub use forkwood_forks::publish::PublicationId;
pub use forkwood_forks::view::{ChangeCounts, MAX_WRITE_ITEMS, Snapshot};
pub use forkwood_forks::weight::Weight;
pub use forkwood_forks::witness::{Making, Transition};
pub use forkwood_holder::{
    BackupShare, Condition, ExtentReport, Fit, Holder, HolderStats, VerifiedHolder,
};
pub use forkwood_sched::{HolderRounds, Share, TimeSlice, TimeSplit, Timeline, Workers, use_cores};
pub use forkwood_state::archive::ArchiveSummary;
pub use forkwood_state::base::Floor;
pub use forkwood_state::budgets::{Budgets, Revision};
pub use forkwood_state::chain::{ChainSummary, DEFAULT_HISTORY_BLOCKS, MAX_HISTORY_BLOCKS};
pub use forkwood_state::command::{
    Candidate, Command, LayerSource, Links, NoPeers, Setting, Squash, Verdict,
};
pub use forkwood_state::directory::{
    BASE, Claim, Contents, EXTENTS, HOW_TO_EMPTY, HistoryPlace, Inspected, RAFT, RAFT_LOG, Work,
};
pub use forkwood_state::inventory::{BlockSet, HistoryId, Intake, Inventory, Stock};
pub use forkwood_state::layer::files::LAYERS;
pub use forkwood_state::load;
pub use forkwood_state::names::share_named;
pub use forkwood_state::options::{
    AdmitCopy, CopyClaim, CopyRoom, Options, WINDOW_KEY_BYTES, memory_bytes,
};
pub use forkwood_state::verify::Verified;
pub use forkwood_state::version::{ClusterVersion, KnownVersion};
// These are only for tests and tools.
pub use forkwood_spread::Route;
#[doc(hidden)]
pub use forkwood_state::{
    base, keys, layer,
    migration::{raise_version, write_superblocks},
    record, superblock,
};
pub use forkwood_transfer::copy::{
    Shortfall, abandon_copy, back_up_chain, back_up_state, copy_archive, copy_orders,
    copy_proved_state, copy_state, finish_copy, is_being_copied, lacks_archive, make_room_for_copy,
    repair_store,
};
pub use forkwood_transfer::{gather, peers};
pub use forkwood_trees::MAX_INSERT_ITEMS;
pub use history::{CHANGES_PAGE_LEAVES, ChainCheck, EVENTS_PER_PAGE};
pub use open::OpenError;
pub use outlook::Outlook;
pub use proposals::{Loss, ProposalHandle, ProposalUse};
pub use restoring::{SurvivingLeaves, restore_state};
pub use stats::Stats;
pub use upkeep::NeedsCopy;

use bytes::Bytes;
use forkwood_forks::block::Block;
use forkwood_forks::forest::Forest;
use forkwood_forks::proposal::{Proposals, Sealed};
use forkwood_forks::publish::Publications;
use forkwood_forks::trail::TrailedBlock;
use forkwood_forks::view::View;
use forkwood_sched::{self as sched, Background};
use forkwood_spread::Reader;
use forkwood_state::chain::{Chain, Lookup};
use forkwood_state::chain_log::ChainLog;
use forkwood_state::layer::files::LayerFiles;
use forkwood_state::orders::Orders;
use forkwood_transfer::copy::CopySessions;
use forkwood_transfer::peers::Link;
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Error, Genesis, Header, HeaderKey, Height, Result,
};
use parking_lot::{Mutex, RwLock};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Instant;
use tokio::sync::watch;

/// New forks are refused past this share of the budget, which leaves room for those at work.
const ADMISSION_SHARE: f64 = 0.8;

/// An open store. Clones share one store, which closes with the last of them. Async calls need a
/// tokio runtime.
#[derive(Clone)]
pub struct Store {
    pub(crate) inner: Arc<Inner>,
    _upkeep: Arc<upkeep::Upkeep>,
}

/// Lock order: `writer` or the chain log's `indexer`, `blocks`, `chain`. The others are held alone.
pub(crate) struct Inner {
    pub forest: Arc<Forest>,
    pub chain: Arc<RwLock<Chain>>,
    pub chain_log: ChainLog,
    pub layer_files: LayerFiles,
    orders: Orders,
    /// Held to fetch a block's order from a peer.
    fetching_order: tokio::sync::Mutex<()>,
    pub link: OnceLock<Link>,
    /// Idle while the base is whole.
    reader: Arc<Reader>,
    /// The window's oldest block, as of the last sync that pruning has made.
    synced_final: AtomicU64,
    pub sessions: CopySessions,
    pub archived: Option<archiving::Archived>,
    /// The blocks that the server may have on any volume, mounted or not.
    archived_elsewhere: Mutex<BlockSet>,
    dir: std::path::PathBuf,
    blocks: RwLock<Blocks>,
    tip: watch::Sender<Arc<Header>>,
    /// Held by the one command that is being applied, with the error that stopped all further ones.
    writer: Arc<tokio::sync::Mutex<Option<Error>>>,
    dropped_rewinds: commit::DroppedRewinds,
    prepared: Mutex<Option<Arc<commit::Prepared>>>,
    forks: Mutex<Vec<ForkWatcher>>,
    proposals: Arc<Proposals>,
    publications: Arc<Publications>,
    proposal_fetches: proposals::Fetches,
    bases: proposals::Bases,
    genesis_toml: OnceLock<Background<Bytes>>,
    /// Held for a round of pruning or of repair, outside every other lock.
    pruning: Mutex<pruning::Waiting>,
    pace: pruning::Pace,
    spare_time: peering::SpareTime,
    newest_steps: outlook::NewestSteps,
    failures: Failures,
    counters: stats::Counters,
}

/// Why each kind of work last failed. Each is tried again, and clears its own.
#[derive(Default)]
struct Failures {
    pruning: Mutex<Option<Error>>,
    indexing: Mutex<Option<Error>>,
    unrepaired: Mutex<Option<forkwood_transfer::repair::Unrepaired>>,
    /// Why a file that has lost its name could not be written again.
    lost_file: Mutex<Option<Error>>,
    /// Why the last block that was to be applied got no layer.
    missing_layer: Mutex<Option<Error>>,
}

#[derive(Default)]
struct Blocks {
    /// The blocks of the window, and with an archive the canonical ones from its last block on.
    readable: BTreeMap<BlockNumber, Arc<TrailedBlock>>,
    /// Pruned blocks that something may still pin, with when each was pruned. Oldest first.
    pruned: Vec<(Weak<Block>, Instant)>,
}

impl Store {
    /// The trees that the store was created with.
    pub fn genesis(&self) -> &Genesis {
        &self.inner.forest.genesis
    }

    /// [`Genesis::to_shared_toml`], made once and shared.
    pub async fn genesis_toml(&self) -> Bytes {
        let forest = &self.inner.forest;
        let start = || {
            let forest = forest.clone();
            Background::start(
                None,
                sched::off_thread(move || forest.genesis.to_shared_toml().into()),
            )
        };
        self.inner.genesis_toml.get_or_init(start).wait().await
    }

    /// The newest canonical block that this store has applied.
    pub fn tip(&self) -> Arc<Header> {
        self.inner.chain.read().tip().clone()
    }

    /// A channel that holds the tip. A slow receiver skips some.
    pub fn watch_tip(&self) -> watch::Receiver<Arc<Header>> {
        self.inner.tip.subscribe()
    }

    /// Fails unless the store has had `block`, pruned or not.
    pub fn check_has_had(&self, block: BlockNumber) -> Result<()> {
        self.inner.chain.read().check_exists(block)
    }

    /// Any block's header. For a pruned block this reads the disk.
    pub fn header(&self, block: BlockNumber) -> Result<Arc<Header>> {
        self.inner.look_up(|chain| chain.header(block)).read()
    }

    /// The canonical block at `height`, or `None` above the tip. For a pruned block this reads the
    /// disk.
    pub fn canonical_at(&self, height: Height) -> Result<Option<Arc<Header>>> {
        self.inner.canonical_at(height)
    }

    /// The newest canonical block that has `key`, pruned or not. This may read the disk.
    pub fn find_header(&self, key: &HeaderKey) -> Result<Option<Arc<Header>>> {
        key.check(self.genesis())?;
        self.inner.look_up(|chain| chain.find_header(key)).read()
    }

    /// The tip, the final block and the window, all as of one moment.
    pub fn chain(&self) -> ChainSummary {
        self.inner.chain.read().summary()
    }

    /// The attempt's verdict, or `None` if it has none yet.
    pub async fn verdict(&self, attempt: AttemptId) -> Result<Option<Verdict>> {
        self.inner.look_up(|chain| chain.verdict(attempt)).fetch().await
    }

    /// Pins `block` for reading. It fails as `block_pruned` if the block has left the window, and
    /// no archive here has it.
    pub fn snapshot(&self, block: BlockNumber) -> Result<Snapshot> {
        self.inner.view(Some(block)).map(Snapshot)
    }

    /// A fork of `block`, or of the tip.
    pub fn fork(&self, block: Option<BlockNumber>) -> Result<Fork> {
        self.open_fork(self.inner.view(block)?, None)
    }

    fn open_fork(&self, view: View, parent: Option<Arc<Sealed>>) -> Result<Fork> {
        self.inner.check_admits_forks()?;
        let fork =
            Fork::new(view, parent, self.inner.proposals.clone(), self.inner.publications.clone());
        self.inner.forks.lock().push(fork.watcher());
        Ok(fork)
    }

    /// The live forks, oldest first.
    pub fn forks(&self) -> Vec<ForkWatcher> {
        let mut forks = self.inner.forks.lock().clone();
        forks.retain(|fork| fork.lost().is_none());
        forks
    }

    /// Makes a call that may read a little of the disk, such as [`Store::header`], off the runtime's
    /// threads. It fails as `unavailable` if the disk hangs.
    pub async fn look_up<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> Result<T> {
        let store = self.clone();
        sched::unless_reads_hang(sched::read_off_thread(move || call(&store))).await
    }

    /// A block's layer as a peer can pull it, until it is folded or deleted.
    pub fn layer_bytes(&self, block: BlockNumber) -> Option<Bytes> {
        let layer_set = self.inner.forest.layer_set.load();
        layer_set.layers.get(&block).map(|layer| layer.body())
    }

    /// The stamp of the last command applied. After a crash, that of the last one synced.
    pub fn stamp(&self) -> Vec<u8> {
        self.inner.chain_log.stamp()
    }

    /// Makes every command applied so far durable.
    pub async fn sync(&self) -> Result<()> {
        let inner = self.inner.clone();
        sched::off_thread(move || inner.chain_log.sync()).await
    }

    /// Folds, deletes and archives now all that can be, instead of soon and in the background.
    pub async fn prune(&self) -> Result<()> {
        let inner = self.inner.clone();
        let _waiter = self.inner.pace.join();
        sched::off_thread(move || inner.prune(|| true).and_then(|()| inner.index_chain(&|| Ok(()))))
            .await
    }
}

impl Inner {
    fn check_admits_forks(&self) -> Result<()> {
        let full = || Code::Overloaded.because("the memory budget for forks is nearly used up");
        self.forest.has_room_for_forks(ADMISSION_SHARE).then_some(()).ok_or_else(full)
    }

    pub fn look_up<T>(&self, ask: impl FnOnce(&Chain) -> Lookup<T>) -> Lookup<T> {
        ask(&self.chain.read())
    }

    /// A view of `block`, or of the tip.
    fn view(&self, block: Option<BlockNumber>) -> Result<View> {
        let (blocks, chain) = (self.blocks.read(), self.chain.read());
        let number = block.unwrap_or(chain.tip().number);
        let Some(block) = blocks.readable.get(&number) else {
            chain.check_exists(number)?;
            drop((blocks, chain));
            return Ok(View::new(self.past_block(number)?, self.chain.clone()));
        };
        Ok(View::new(block.clone(), self.chain.clone()))
    }
}

impl Store {
    /// What the changes of all forks take. Unlike [`Store::stats`], it costs nothing to ask.
    pub fn fork_bytes(&self) -> u64 {
        self.inner.forest.fork_bytes.load(Relaxed)
    }

    /// The keys of the unfolded blocks, which are indexed in memory.
    pub fn window_keys(&self) -> u64 {
        self.inner.forest.layer_set.load().layers.all_keys()
    }
}
