//! One ordered index, in memory, over the keys of every block that is not folded yet.
//!
//! It is a list of immutable buckets, so a reader takes a snapshot and no lock. A view sees only
//! its ancestors' keys, and skips whole buckets and stretches of other blocks.

mod batches;
mod bucket;
mod run;
mod table;

use super::{Candidates, Search, entry::Entry, fences::Fences};
use crate::layer::Layer;
use arc_swap::ArcSwap;
use bucket::{Bucket, Sight};
use forkwood_trees::{BlockNumber, Field, LeafIndex, MAX_TREE_SIZE, Result, TreeId};
use parking_lot::Mutex;
use rayon::slice::ParallelSliceMut;
use run::Slot;
use std::cell::Cell;
use std::sync::{Arc, Weak};
use table::{Span, Table};

/// A span of more blocks than this is searched without asking about each of them first.
const MAX_BLOCKS_ASKED: u64 = 16;

/// A block's new keys for each tree, by key and then index.
pub trait SortedKeys {
    fn number(&self) -> BlockNumber;
    fn key_count(&self, tree: TreeId) -> usize;
    fn key(&self, tree: TreeId, ordinal: usize) -> Result<(Field, LeafIndex)>;

    /// Whether that key can be read without waiting for the disk.
    fn is_key_warm(&self, _tree: TreeId, _ordinal: usize) -> bool {
        true
    }
}

impl SortedKeys for Layer {
    fn number(&self) -> BlockNumber {
        self.number()
    }

    fn key_count(&self, tree: TreeId) -> usize {
        self.key_count(tree)
    }

    #[inline]
    fn key(&self, tree: TreeId, ordinal: usize) -> Result<(Field, LeafIndex)> {
        self.key(tree, ordinal)
    }

    fn is_key_warm(&self, tree: TreeId, ordinal: usize) -> bool {
        self.is_key_warm(tree, ordinal)
    }
}

pub struct WindowKeys<L = Layer> {
    current: ArcSwap<Version<L>>,
    /// Held by whoever changes `current`. It has what was prepared since the last removal.
    writer: Mutex<Vec<Weak<Next<L>>>>,
}

/// The index as it would be with one more layer. It holds only while the index does not change.
pub struct PreparedKeys<L = Layer> {
    from: Weak<Version<L>>,
    next: Arc<Next<L>>,
}

/// A removal empties it, or a block that waits for its commit would keep deleted layers on the disk.
type Next<L> = Mutex<Option<Arc<Version<L>>>>;

struct Version<L> {
    table: Table<L>,
    buckets: Vec<Bucket>,
    fences: Fences,
}

impl<L: SortedKeys> WindowKeys<L> {
    pub fn new(tree: TreeId) -> Self {
        Self {
            current: Version::new(Table::new(tree), Vec::new()).into(),
            writer: Mutex::default(),
        }
    }

    pub fn add(&self, layer: &Arc<L>) -> Result<()> {
        self.add_all(std::slice::from_ref(layer))
    }

    /// Adds the layers' keys, and skips blocks that are there already. After an error nothing has
    /// changed.
    pub fn add_all(&self, layers: &[Arc<L>]) -> Result<()> {
        let _writer = self.writer.lock();
        self.current.store(Self::with_layers(self.current.load_full(), layers)?);
        Ok(())
    }

    /// Does the work of adding `layer`, and changes nothing yet.
    pub fn prepare(&self, layer: &Arc<L>) -> Result<PreparedKeys<L>> {
        let old = self.current.load_full();
        let from = Arc::downgrade(&old);
        let next = Self::with_layers(old, std::slice::from_ref(layer))?;
        let mut prepared = self.writer.lock();
        let is_unchanged = from.as_ptr() == Arc::as_ptr(&self.current.load());
        let next = Arc::new(Mutex::new(is_unchanged.then_some(next)));
        prepared.retain(|it| it.strong_count() > 0);
        prepared.push(Arc::downgrade(&next));
        Ok(PreparedKeys { from, next })
    }

    /// Adds the prepared layer and returns true, unless the index has changed since.
    pub fn install(&self, prepared: PreparedKeys<L>) -> bool {
        let _writer = self.writer.lock();
        let old = self.current.load_full();
        let is_unchanged = prepared.from.as_ptr() == Arc::as_ptr(&old);
        let next = prepared.next.lock().take().filter(|_| is_unchanged);
        next.map(|next| self.current.store(next)).is_some()
    }

    fn with_layers(old: Arc<Version<L>>, layers: &[Arc<L>]) -> Result<Arc<Version<L>>> {
        let mut table = old.table.clone();
        let sources = layers.iter().filter_map(|layer| table.admit(layer).transpose());
        let sources = sources.collect::<Result<Vec<_>>>()?;
        if sources.is_empty() {
            return Ok(old);
        }
        // As at a start, which must fit into the memory in which the window was admitted.
        if old.buckets.is_empty() && sources.len() > 1 {
            let mut buckets = Vec::new();
            batches::for_each(&table, sources, |it| Bucket::build(it, &table, &mut buckets))?;
            return Ok(Version::new(table, buckets));
        }
        let mut arrivals = Vec::with_capacity(sources.iter().map(|(_, keys)| keys.len()).sum());
        for (row, keys) in sources {
            let arrival = table.arrivals_of(row);
            for ordinal in keys {
                arrivals.push(arrival(ordinal)?);
            }
        }
        if layers.len() > 1 {
            arrivals.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
        }

        let mut buckets = Vec::with_capacity(old.buckets.len());
        let mut rest = &arrivals[..];
        for (at, bucket) in old.buckets.iter().enumerate() {
            let before = |next| rest.iter().take_while(|(entry, _)| entry < next).count();
            let share;
            (share, rest) = rest.split_at(old.fences.get(at + 1).map_or(rest.len(), before));
            match share {
                [] => buckets.push(bucket.clone()),
                _ => bucket.insert(share, &table, &mut buckets)?,
            }
        }
        // Something is left only if there was no bucket.
        Bucket::build(rest, &table, &mut buckets);
        Ok(Version::new(table, buckets))
    }

    /// Removes blocks. No answer names their leaves afterwards, and their layers are let go.
    pub fn remove_all(&self, blocks: &[BlockNumber]) {
        let mut prepared = self.writer.lock();
        let old = self.current.load_full();
        let mut table = old.table.clone();
        let Some(gone) = table.remove(blocks) else { return };
        prepared.drain(..).filter_map(|it| it.upgrade()).for_each(|next| *next.lock() = None);
        let age = |(place, bucket): (usize, &Bucket)| {
            let mut bucket = bucket.clone();
            if bucket.span.meets(gone) {
                bucket.stale_since.get_or_insert(old.table.removals);
            }
            let overdue = bucket.stale_since.is_some_and(|since| table.is_overdue(since, place));
            if overdue { bucket.swept(&table) } else { Some(bucket) }
        };
        let is_live = |bucket: &&Bucket| table.oldest.is_some_and(|b| bucket.span.newest >= b);
        let buckets: Vec<_> =
            old.buckets.iter().filter(is_live).enumerate().filter_map(age).collect();
        table.swept_to =
            buckets.iter().filter_map(|it| it.stale_since).fold(table.removals, u64::min);
        self.current.store(Version::new(table, buckets));
    }

    /// Leaves of the `visible` blocks, among which is the one that `search` is for. The likeliest
    /// low leaf is first, and those of a `find` ascend. No visible block is later than `newest`.
    /// It may block, since keys that tie in the index are read from their layers.
    pub fn candidates(
        &self,
        (search, key): (Search, &Field),
        visible: impl Fn(BlockNumber) -> bool,
        newest: BlockNumber,
    ) -> Result<Candidates> {
        let version = self.current.load();
        version.search(
            search,
            key,
            &View { table: &version.table, visible, newest, met_cold: None },
        )
    }

    /// [`Self::candidates`], or `None` if that would wait for the disk.
    pub fn candidates_if_warm(
        &self,
        (search, key): (Search, &Field),
        visible: impl Fn(BlockNumber) -> bool,
        newest: BlockNumber,
    ) -> Option<Result<Candidates>> {
        let (version, met_cold) = (self.current.load(), Cell::new(false));
        let view = View { table: &version.table, visible, newest, met_cold: Some(&met_cold) };
        Some(version.search(search, key, &view)).filter(|_| !met_cold.get())
    }

    /// Nearly all that the index takes in memory.
    pub fn bytes(&self) -> u64 {
        self.current.load().buckets.iter().map(|bucket| bucket.bytes() as u64).sum()
    }
}

impl<L> Version<L> {
    fn new(table: Table<L>, buckets: Vec<Bucket>) -> Arc<Self> {
        let fences = Fences::new(buckets.iter().map(|bucket| bucket.fence).collect());
        Arc::new(Self { table, buckets, fences })
    }
}

impl<L: SortedKeys> Version<L> {
    #[inline]
    fn search(&self, search: Search, key: &Field, sight: &impl Sight) -> Result<Candidates> {
        let (table, mut found) = (&self.table, Candidates::new());
        let last = Entry::whole(key, LeafIndex(MAX_TREE_SIZE));
        let Search::Find { from } = search else {
            for bucket in self.buckets[..self.fences.rank(&last)].iter().rev() {
                if sight.may_see(bucket.span) && bucket.low(&last, table, sight, &mut found)? {
                    break;
                }
            }
            return Ok(found);
        };
        let probes = [Entry::whole(key, from), last];
        let first = self.fences.rank(&probes[0]).saturating_sub(1);
        for bucket in self.buckets[first..].iter().take_while(|bucket| bucket.fence < last) {
            if sight.may_see(bucket.span) && bucket.find(&probes, table, sight, &mut found)? {
                break;
            }
        }
        found.sort_unstable();
        Ok(found)
    }
}

struct View<'a, L, F> {
    table: &'a Table<L>,
    visible: F,
    newest: BlockNumber,
    /// `None` if the reader may wait for the disk.
    met_cold: Option<&'a Cell<bool>>,
}

impl<L: SortedKeys, F: Fn(BlockNumber) -> bool> Sight for View<'_, L, F> {
    #[inline]
    fn sees(&self, slot: Slot) -> bool {
        self.table.block_of(slot).is_some_and(&self.visible)
    }

    fn may_read(&self, slot: Slot) -> bool {
        let Some(met_cold) = self.met_cold else { return true };
        met_cold.set(met_cold.get() || !self.table.is_warm(slot));
        !met_cold.get()
    }

    #[inline]
    fn may_see(&self, span: Span) -> bool {
        let oldest = span.oldest.max(self.table.oldest.unwrap_or_default()).0;
        let newest = span.newest.min(self.newest).0;
        newest.saturating_sub(oldest) >= MAX_BLOCKS_ASKED
            || (oldest..=newest).map(BlockNumber).any(&self.visible)
    }
}
