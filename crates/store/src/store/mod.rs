//! The store: a chain of blocks on disk, and the forks and snapshots of them.

mod apply;
mod archiving;
mod chain_file;
mod changes;
mod embedded;
mod events;
mod extents;
mod finality;
#[cfg(test)]
mod golden;
mod healing;
mod indexing;
mod kept;
mod key_lists;
mod lending;
mod migrating;
mod mirroring;
mod open;
mod past;
mod peering;
mod proposal_search;
mod proposal_transfer;
mod proposals;
mod pruning;
mod relaying;
mod restoring;
mod spare_copies;
mod tending;
mod upgrade;
mod upkeep;
mod verifying;
mod witnesses;

pub use chain_file::ChainCheck;
pub use changes::CHANGES_PAGE_LEAVES;
pub use events::EVENTS_PER_PAGE;
pub use extents::FloorNeeds;
pub use open::OpenError;
pub use proposals::{ProposalHandle, ProposalUse};
pub(crate) use restoring::OpenStores;
pub use restoring::restore_state;
pub use tending::NeedsCopy;

use crate::block::Block;
use crate::chain::{Chain, ChainSummary, Lookup};
use crate::chain_log::ChainLog;
use crate::command::Verdict;
use crate::copy::CopySessions;
use crate::fork::{Fork, ForkWatcher};
use crate::layer::files::LayerFiles;
use crate::orders::Orders;
use crate::peers::Link;
use crate::proposal::{Proposals, Sealed};
use crate::publish::Publications;
use crate::sched::{self, Background};
use crate::spread::Reader;
use crate::storage::Storage;
use crate::trail::TrailedBlock;
use crate::view::{Snapshot, View};
use bytes::Bytes;
use forkwood_trees::{AttemptId, BlockNumber, Code, Error, Genesis, Header, Height, Result};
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
    pub storage: Arc<Storage>,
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
    pub archived: Option<past::Archived>,
    blocks: RwLock<Blocks>,
    tip: watch::Sender<Arc<Header>>,
    /// Held by the one command that is being applied, with the error that stopped all further ones.
    writer: Arc<tokio::sync::Mutex<Option<Error>>>,
    dropped_rewinds: embedded::DroppedRewinds,
    prepared: Mutex<Option<Arc<apply::Prepared>>>,
    forks: Mutex<Vec<ForkWatcher>>,
    proposals: Arc<Proposals>,
    publications: Arc<Publications>,
    proposal_fetches: proposal_transfer::Fetches,
    genesis_toml: OnceLock<Background<Bytes>>,
    /// Held for a round of pruning or of repair, outside every other lock.
    pruning: Mutex<pruning::Waiting>,
    pace: pruning::Pace,
    pruning_error: Mutex<Option<Error>>,
    indexing_error: Mutex<Option<Error>>,
    unrepaired: Mutex<Option<crate::repair::Unrepaired>>,
    /// Why the last block that was to be applied got no layer.
    missing_layer: Mutex<Option<Error>>,
    audits: AtomicU64,
    repairs: AtomicU64,
    scrubs: AtomicU64,
    blocks_adopted: AtomicU64,
    blocks_pulled: AtomicU64,
    blocks_rehashed: AtomicU64,
    finality: finality::Finality,
}

#[derive(Default)]
struct Blocks {
    /// The blocks of the window, and with an archive the canonical ones from its last block on.
    readable: BTreeMap<BlockNumber, Arc<TrailedBlock>>,
    /// Pruned blocks that something may still pin, with when each was pruned. Oldest first.
    pruned: Vec<(Weak<Block>, Instant)>,
}

/// A store's present sizes, and its counts since it was opened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    /// Live forks.
    pub forks: u64,
    /// Live proposals that are not committed.
    pub proposals: u64,
    /// Pruned blocks that forks or snapshots keep.
    pub pins: u64,
    /// The memory of all forks' changes. What several share counts once.
    pub fork_bytes: u64,
    /// Blocks that have a layer file, since they are not yet folded or deleted.
    pub layers: u64,
    /// The disk space of those layers.
    pub layer_bytes: u64,
    /// The layers' keys, which are indexed in memory.
    pub window_keys: u64,
    /// How much of the hash cache is filled.
    pub hash_cache_bytes: u64,
    /// The disk space of the base.
    pub base_bytes: u64,
    /// The bytes written to the base since the store was opened.
    pub folded_bytes: u64,
    /// The newest block that has been folded into the base.
    pub folded: BlockNumber,
    /// How many blocks had come after the newest that a client has finalized, when it did so. From
    /// `history_blocks` on, the window has made it final first.
    pub finality_lag_blocks: u64,
    /// Blocks whose hashes came from a fork or a publication here.
    pub blocks_adopted: u64,
    /// Blocks whose hashes came from a peer.
    pub blocks_pulled: u64,
    /// Blocks whose steps had to be hashed again.
    pub blocks_rehashed: u64,
    /// Blocks that were published on another server, and were proved and run here.
    pub previews: u64,
    /// Times that this store's records did not hash to their block's root.
    pub proofs_failed: u64,
    /// Pieces of the base, layers and indexes that were found damaged and replaced.
    pub repairs: u64,
    /// Steps that have moved keys to a lower level of the base's index.
    pub key_merges: u64,
    /// How often a request has waited for the holders of a spread base.
    pub holder_rounds: u64,
    /// Keys that this holder has searched its index for.
    pub keys_searched: u64,
    /// Leaves that the index suggested for those keys, and that then had to be read.
    pub leaves_suggested: u64,
    /// Finished passes of the scrub.
    pub scrubs: u64,
    /// Finished passes of the scrub that hashed the base against the roots.
    pub audits: u64,
    /// The parts of the base that this store serves. A whole base is one part.
    pub parts: Vec<u16>,
}

impl Store {
    /// The trees that the store was created with.
    pub fn genesis(&self) -> &Genesis {
        &self.inner.storage.genesis
    }

    /// [`Genesis::to_toml`], made once and shared.
    pub async fn genesis_toml(&self) -> Bytes {
        let storage = &self.inner.storage;
        let start = || {
            let storage = storage.clone();
            Background::start(None, sched::off_thread(move || storage.genesis.to_toml().into()))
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

    /// A block's layer as a peer can pull it, until it is folded or deleted.
    pub fn layer_bytes(&self, block: BlockNumber) -> Option<Bytes> {
        let layer_set = self.inner.storage.layer_set.load();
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

    /// The store's sizes and counts. It takes time in proportion to the forks and pins.
    pub fn stats(&self) -> Stats {
        let (inner, storage) = (&self.inner, &self.inner.storage);
        let layer_set = storage.layer_set.load();
        let pins = inner.blocks.read().pruned.iter().filter(|b| b.0.strong_count() > 0).count();
        Stats {
            forks: self.forks().len() as u64,
            proposals: inner.proposals.count() as u64,
            pins: pins as u64,
            fork_bytes: storage.fork_bytes.load(Relaxed),
            layers: layer_set.layers.len() as u64,
            layer_bytes: layer_set.layers.disk_bytes(),
            window_keys: layer_set.layers.all_keys(),
            hash_cache_bytes: storage.group_hashes.load().filled_bytes.load(Relaxed),
            base_bytes: storage.base.disk_bytes(),
            folded_bytes: storage.base.written_bytes(),
            folded: layer_set.folded,
            finality_lag_blocks: inner.finality.lag_blocks(),
            key_merges: storage.base.key_merges.load(Relaxed),
            holder_rounds: inner.reader.rounds.load(Relaxed),
            keys_searched: storage.base.keys_searched.load(Relaxed),
            leaves_suggested: storage.base.leaves_suggested.load(Relaxed),
            scrubs: inner.scrubs.load(Relaxed),
            audits: inner.audits.load(Relaxed),
            repairs: inner.repairs.load(Relaxed),
            parts: storage.base.held().iter().skip(1).map(|part| part.id.number()).collect(),
            blocks_adopted: inner.blocks_adopted.load(Relaxed),
            blocks_pulled: inner.blocks_pulled.load(Relaxed),
            previews: inner.publications.runs.load(Relaxed),
            proofs_failed: storage.proofs_failed.load(Relaxed),
            blocks_rehashed: inner.blocks_rehashed.load(Relaxed),
        }
    }
}

impl Inner {
    fn check_admits_forks(&self) -> Result<()> {
        let full = || Code::Overloaded.because("the memory budget for forks is nearly used up");
        self.storage.has_room_for_forks(ADMISSION_SHARE).then_some(()).ok_or_else(full)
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
        self.inner.storage.fork_bytes.load(Relaxed)
    }

    /// The keys of the unfolded blocks, which are indexed in memory.
    pub fn window_keys(&self) -> u64 {
        self.inner.storage.layer_set.load().layers.all_keys()
    }
}
