//! A holder: a store of some extents of the folded base, with no chain, log, window or top.
//!
//! It decides nothing. Whoever embeds it says which extents to take and release, and how far to
//! fold. The extents that it *serves* are all at one block, and share an index for each tree. Any
//! other is *aside*: it catches up by itself, and spoils no reply meanwhile.
//!
//! | Modules | Job |
//! |---|---|
//! | `files`, `seeding`, `open` | The directory: making it, and coming back up from it |
//! | `copies`, `admitting` | What is known of each extent, and which are served |
//! | `answering` | Queries and pieces, for peers |
//! | `following`, `folding` | Getting slices, and folding them |
//! | `taking`, `spool` | Fetching another extent |
//! | `reading`, `repairing`, `verifying` | Finding damage, and repairing it |
//! | `backing_up`, `restoring`, `local_store` | Backups, and the stores in the same process |

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]
#![warn(missing_docs)]

mod admitting;
mod answering;
mod backing_up;
mod copies;
mod cut_fold;
mod files;
mod folding;
mod following;
mod local_store;
mod open;
mod reading;
mod repairing;
mod restoring;
mod seeding;
mod spool;
mod taking;
mod verifying;

pub use backing_up::BackupShare;
pub use copies::{Condition, ExtentReport};
pub use local_store::{LocalStore, OpenStores};
pub use restoring::Fit;
pub use verifying::VerifiedHolder;

use copies::Entry;
use files::{Files, Identity, Journal};
use forkwood_disk::with_usual_turns;
use forkwood_sched::{self as sched, Threads};
use forkwood_state::base::{Floor, HeldParts};
use forkwood_state::directory::DirectoryLock;
use forkwood_state::options::Options;
use forkwood_transfer::peers::{Link, Peers, with_link};
use forkwood_trees::{Code, ExtentId, ExtentLevel, Genesis, Result, ServerId, TreeId};
use parking_lot::{Mutex, RwLock};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use tokio::sync::watch;

/// What a backup or a restore fetches together, since a small extent has too few stripes for all cores.
const EXTENTS_AT_ONCE: usize = 4;

/// An open holder. Clones share it, and it closes with the last of them. Async calls need a tokio
/// runtime. After an error, a crash or a dropped future, any call may be repeated.
#[derive(Clone)]
pub struct Holder {
    inner: Arc<Inner>,
    _upkeep: Arc<Upkeep>,
}

/// Lock order: `work`, `folding`. The others are held alone.
struct Inner {
    level: ExtentLevel,
    options: Options,
    files: Files,
    identity: Mutex<Identity>,
    /// The extents that are served.
    here: HeldParts,
    /// Every extent that takes room on the disk.
    entries: Mutex<BTreeMap<ExtentId, Entry>>,
    /// Those that a call is taking or releasing.
    busy: Mutex<BTreeSet<ExtentId>>,
    /// Held by whoever changes a complete extent or an index, with the fold that is unfinished.
    work: Mutex<Option<Journal>>,
    /// What was in `work`, if the holder is open only for reading.
    cut_fold: std::sync::OnceLock<cut_fold::CutFold>,
    /// Written while a fold runs. A holder has no layers to read around one, so lending waits.
    folding: RwLock<()>,
    link: OnceLock<Link>,
    /// The fork server that last gave a sound answer, and is asked first.
    last_server: Mutex<Option<ServerId>>,
    twins: Mutex<Vec<ServerId>>,
    /// See [`Holder::expect_more_of`].
    coming: Mutex<BTreeSet<TreeId>>,
    slice_bytes: AtomicU64,
    piece_bytes: AtomicU64,
    slices_refused: AtomicU64,
    repairs: AtomicU64,
    scrubs: AtomicU64,
    has_read_indexes: AtomicBool,
    _lock: DirectoryLock,
    /// Last, so that it tells those who wait that the directory is free.
    dropped: watch::Sender<()>,
}

struct Upkeep {
    inner: Arc<Inner>,
    _threads: Threads,
}

impl Drop for Upkeep {
    fn drop(&mut self) {
        self.inner.link.get().inspect(|link| link.close());
    }
}

/// A holder's counts since it was opened, and the size of its indexes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct HolderStats {
    /// The disk space of the key indexes. [`ExtentReport::bytes`] has the rest.
    pub index_bytes: u64,
    /// The memory of the filters in front of those.
    pub filter_bytes: u64,
    /// The bytes received as slices.
    pub slice_bytes: u64,
    /// The bytes received as pieces of the extents that it takes.
    pub piece_bytes: u64,
    /// The bytes of the pages that folds have written.
    pub folded_bytes: u64,
    /// Slices that did not hash to their block's root.
    pub slices_refused: u64,
    /// Records and indexes that were found damaged and replaced.
    pub repairs: u64,
    /// Whether something has been noted as damaged, and has yet to be repaired or cleared.
    pub has_suspects: bool,
    /// Finished passes of the scrub.
    pub scrubs: u64,
    /// Merges of two levels of a key index.
    pub key_merges: u64,
    /// The entries of the indexes that it has built or widened.
    pub keys_indexed: u64,
    /// Keys that it has searched an index for.
    pub keys_searched: u64,
    /// Those of them for which a filter showed that the index has nothing.
    pub keys_filtered: u64,
    /// Leaves that the index suggested for those keys, and that then had to be read.
    pub leaves_suggested: u64,
}

impl Holder {
    /// [`HolderStats::keys_searched`] alone, which blocks on nothing.
    pub fn keys_searched(&self) -> u64 {
        self.inner.here.keys_searched.load(Relaxed)
    }

    /// Gives the holder its peers. [`Peers::ids`] are the servers to pull slices from, the best
    /// first, and [`Peers::ask`] must also reach its donors and twins. Call it once, inside the
    /// runtime that is to carry the requests.
    pub fn connect(&self, peers: Arc<dyn Peers>) {
        self.inner.link.get_or_init(|| Link::new(peers));
    }

    /// The trees that the holder was created with.
    pub fn genesis(&self) -> &Genesis {
        &self.inner.here.genesis
    }

    /// The size of its extents.
    pub fn level(&self) -> ExtentLevel {
        self.inner.level
    }

    /// What was last given to [`Holder::save_stamp`]. At first it is empty.
    pub fn stamp(&self) -> Vec<u8> {
        self.inner.identity.lock().stamp.clone()
    }

    /// Durably keeps a few bytes of the caller's with the extents.
    pub async fn save_stamp(&self, stamp: Vec<u8>) -> Result<()> {
        let inner = self.inner.clone();
        sched::off_thread(move || {
            let mut identity = inner.identity.lock();
            let next = Identity { stamp, ..identity.clone() };
            inner.files.save(&next).map(|()| *identity = next)
        })
        .await
    }

    /// Names the other holders of its extents, from which it repairs damaged leaves.
    pub fn set_twins(&self, twins: Vec<ServerId>) {
        *self.inner.twins.lock() = twins;
    }

    /// Brings every extent up to the floor, and serves those that have caught up. Call it whenever
    /// the floor rises, after each [`Holder::take`], and again after an error. With nothing to do it
    /// costs nothing.
    pub async fn follow(&self, floor: Floor) -> Result<()> {
        self.with_link(move |inner, link| inner.follow(link, floor)).await
    }

    /// Fetches an extent from `donors`, which may be holders or stores of any cut. It needs none if
    /// the extent has no leaves at the floor's `drop_to`. [`Holder::follow`] then proves and serves
    /// it, and should go on being called meanwhile. A copy that is here stays until then, and if
    /// nothing is wrong with that, this does nothing.
    pub async fn take(&self, extent: ExtentId, floor: Floor, donors: Vec<ServerId>) -> Result<()> {
        self.with_link(move |inner, link| inner.take(link, extent, floor, donors)).await
    }

    /// Names the trees of which it is about to take further extents, and returns whether that is
    /// news. Indexing an extent rewrites its tree's whole index, so one of these trees' stays
    /// [`Condition::Joining`] until as many leaves have come as are indexed, or no more are expected.
    pub fn expect_more_of(&self, trees: BTreeSet<TreeId>) -> bool {
        let mut coming = self.inner.coming.lock();
        std::mem::replace(&mut *coming, trees) != *coming
    }

    /// Ceases at once to report an extent as served, and after any fold deletes all that is here of
    /// it. It fails while a [`Holder::take`] of that extent runs.
    pub async fn release(&self, extent: ExtentId) -> Result<()> {
        let inner = self.inner.clone();
        sched::off_thread(move || inner.release(extent)).await
    }

    /// The holder's counts.
    pub fn stats(&self) -> HolderStats {
        let (inner, here) = (&self.inner, &self.inner.here);
        HolderStats {
            index_bytes: here.index_bytes(),
            filter_bytes: here.filter_bytes(),
            slice_bytes: inner.slice_bytes.load(Relaxed),
            piece_bytes: inner.piece_bytes.load(Relaxed),
            folded_bytes: here.written_bytes(),
            slices_refused: inner.slices_refused.load(Relaxed),
            repairs: inner.repairs.load(Relaxed),
            has_suspects: !here.damage.lock().is_empty(),
            scrubs: inner.scrubs.load(Relaxed),
            key_merges: here.key_merges.load(Relaxed),
            keys_indexed: here.keys_indexed.load(Relaxed),
            keys_searched: here.keys_searched.load(Relaxed),
            keys_filtered: here.keys_filtered.load(Relaxed),
            leaves_suggested: here.leaves_suggested.load(Relaxed),
        }
    }

    /// Drops the last handle, and waits for the threads of calls whose futures were dropped. Until
    /// then those may write to the directory, and keep it locked.
    async fn close(self) {
        let mut dropped = self.inner.dropped.subscribe();
        drop(self);
        let _fails_once_it_is_dropped = dropped.changed().await;
    }

    async fn with_link(
        &self,
        work: impl FnOnce(&Inner, &Link) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let inner = self.inner.clone();
        let alone = || Code::Unavailable.because("the holder has no peers yet");
        let peers = inner.link.get().ok_or_else(alone)?.peers.clone();
        with_link(peers, move |link| with_usual_turns(|| work(&inner, link))).await
    }
}
