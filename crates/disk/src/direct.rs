//! Reading past the page cache, for files that are far too large for it.
//!
//! Caching a page that is read once costs as much as reading it, and evicts one that is needed. But
//! a page is often read again within a second, as when a leaf is found and then hashed. So the
//! newest pages are kept here, from the moment that their reads start until a write to them.

use crate::PAGE_BYTES;
use crate::aio;
use crate::page_read::{Arrival, PageRead};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::{fs, ops::Range};

const SHARDS: usize = 61;
/// One batch in so many is read into the page cache too, which thus still learns the popular pages.
const BATCHES_PER_CACHED_BATCH: u64 = 32;
/// A thread of a runtime submits this many reads by itself, in about 150 µs.
const MAX_INLINE_READS: usize = 16;
/// One with its own queue has no other work, and handing them over would wake two more threads.
const MAX_OWN_READS: usize = 96;
/// Half of a usual disk's queue. Submitting to a full one would put the thread to sleep.
const MAX_INLINE_IN_FLIGHT: usize = 128;

/// A file's number and a page.
type Key = (u64, usize);

/// What the files of one disk share.
#[derive(Debug)]
pub(crate) struct RecentPages {
    /// 0 while the page cache is used.
    pages_per_shard: AtomicUsize,
    shards: [Mutex<Shard>; SHARDS],
    batches: AtomicU64,
    files: AtomicU64,
}

#[derive(Debug, Default)]
struct Shard {
    pages: FxHashMap<Key, Arrival>,
    /// May also have keys that were written to, and so have one twice.
    oldest_first: VecDeque<Key>,
}

impl Default for RecentPages {
    fn default() -> Self {
        let shards = std::array::from_fn(|_| Mutex::default());
        Self { pages_per_shard: 0.into(), shards, batches: 0.into(), files: 0.into() }
    }
}

impl RecentPages {
    /// Returns whether direct reads are on now.
    pub fn resize(&self, bytes: u64) -> bool {
        let pages = bytes as usize / PAGE_BYTES / SHARDS;
        let pages = if pages > 0 && aio::is_available() { pages } else { 0 };
        if self.pages_per_shard.swap(pages, Relaxed) > pages {
            for shard in &self.shards {
                let _dropped_unlocked = std::mem::take(&mut *shard.lock());
            }
        }
        pages > 0
    }

    fn shard(&self, (file, page): Key) -> &Mutex<Shard> {
        &self.shards[(file as usize + page) % SHARDS]
    }
}

/// One file's share of [`RecentPages`].
#[derive(Debug)]
pub(crate) struct DirectFile {
    recent: Arc<RecentPages>,
    number: u64,
    /// Opened for the first read. `None` if the file system refuses.
    reopened: OnceLock<Option<Arc<fs::File>>>,
}

impl DirectFile {
    pub fn new(recent: &Arc<RecentPages>) -> Self {
        let number = recent.files.fetch_add(1, Relaxed);
        Self { recent: recent.clone(), number, reopened: OnceLock::new() }
    }

    #[inline]
    pub fn is_on(&self) -> bool {
        self.recent.pages_per_shard.load(Relaxed) > 0
    }

    /// A page that was read lately, or is on its way.
    pub fn recent(&self, page: usize) -> Option<Arrival> {
        let key = (self.number, page);
        let found = self.recent.shard(key).lock().pages.get(&key).cloned();
        found.filter(|arrival| !matches!(arrival.get(), Some(None)))
    }

    /// Counts a batch that has cold pages, and says whether the page cache is to get them too.
    pub fn caches_batch(&self) -> bool {
        (self.recent.batches.fetch_add(1, Relaxed) + 1).is_multiple_of(BATCHES_PER_CACHED_BATCH)
    }

    /// A read for [`submit`]. `file` is the one that this belongs to.
    pub fn read(&self, file: &fs::File, page: usize) -> Option<PageRead> {
        let file = self.reopened.get_or_init(|| aio::reopen(file).ok().map(Arc::new)).clone()?;
        let (key, arrival) = ((self.number, page), Arrival::default());
        let mut shard = self.recent.shard(key).lock();
        shard.pages.insert(key, arrival.clone());
        shard.oldest_first.push_back(key);
        if shard.oldest_first.len() > self.recent.pages_per_shard.load(Relaxed) {
            let oldest = shard.oldest_first.pop_front().expect("one was just added");
            shard.pages.remove(&oldest);
        }
        Some(PageRead { file, page, arrival })
    }

    /// Must follow each write. A page is entered before it is read, so none that stays is older.
    pub fn forget(&self, bytes: Range<usize>) {
        if self.reopened.get().is_some() {
            for key in crate::pages_of(&bytes).map(|page| (self.number, page)) {
                self.recent.shard(key).lock().pages.remove(&key);
            }
        }
    }
}

/// Starts the reads without blocking the caller.
pub(crate) fn submit(reads: Vec<PageRead>, runtime: &tokio::runtime::Handle) {
    if reads.is_empty() {
        return;
    }
    let most = if aio::has_own_queue() { MAX_OWN_READS } else { MAX_INLINE_READS };
    if reads.len() <= most && aio::reads_in_flight() <= MAX_INLINE_IN_FLIGHT {
        aio::submit(reads);
    } else {
        runtime.spawn_blocking(|| aio::submit(reads));
    }
}
