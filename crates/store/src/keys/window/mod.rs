//! One ordered index, in memory, over the keys of every block that is not folded yet.
//!
//! It is a persistent tree of two levels, shelves of buckets, so a reader takes a snapshot and no
//! lock. A view sees only its ancestors' keys, and skips whole shelves and buckets of other blocks.

mod bucket;
mod table;

use super::{entry::Entry, fences::Fences, pieces};
use crate::layer::Layer;
use arc_swap::ArcSwap;
use bucket::{Arrival, Bucket, Slot};
use forkwood_trees::{BlockNumber, Field, LeafIndex, MAX_TREE_SIZE, Result, TreeId};
use parking_lot::Mutex;
use rayon::slice::ParallelSliceMut;
use std::sync::Arc;
use table::{Span, Table};

const MAX_BUCKETS: usize = 128;
/// A span of more blocks than this is searched without asking about each of them first.
const MAX_BLOCKS_ASKED: u64 = 16;

/// A block's new keys for each tree, by key and then index.
pub trait SortedKeys {
    fn number(&self) -> BlockNumber;
    fn key_count(&self, tree: TreeId) -> usize;
    fn key(&self, tree: TreeId, ordinal: usize) -> Result<(Field, LeafIndex)>;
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
}

pub struct WindowKeys<L = Layer> {
    current: ArcSwap<Version<L>>,
    /// Held by whoever changes `current`.
    writer: Mutex<()>,
}

struct Version<L> {
    table: Table<L>,
    shelves: Vec<Arc<Shelf>>,
    fences: Fences,
}

/// Adjacent buckets. Never empty.
struct Shelf {
    buckets: Vec<Bucket>,
    fences: Fences,
    span: Span,
}

impl<L: SortedKeys> WindowKeys<L> {
    pub fn new(tree: TreeId) -> Self {
        Self { current: Version::new(Table::new(tree), Vec::new()).into(), writer: Mutex::new(()) }
    }

    pub fn add(&self, layer: &Arc<L>) -> Result<()> {
        self.add_all(std::slice::from_ref(layer))
    }

    /// Skips blocks that are there already. After an error nothing has changed.
    pub fn add_all(&self, layers: &[Arc<L>]) -> Result<()> {
        let _writer = self.writer.lock();
        let old = self.current.load_full();
        let mut table = old.table.without(&[]);
        let mut arrivals = Vec::with_capacity(layers.iter().map(|l| table.key_count(l)).sum());
        layers.iter().try_for_each(|layer| table.admit(layer, &mut arrivals))?;
        let span = layers.iter().map(|layer| Span::of(layer.number())).reduce(Span::join);
        let Some(span) = span.filter(|_| !arrivals.is_empty()) else { return Ok(()) };
        if layers.len() > 1 {
            arrivals.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
        }

        let (mut shelves, mut buckets) = (Vec::new(), Vec::new());
        if old.shelves.is_empty() {
            Bucket::build(&arrivals, &table, &mut buckets);
            Shelf::build(&mut buckets, &mut shelves);
        }
        for (shelf, arrivals) in old.shelves.iter().zip(deal(&arrivals, &old.fences)) {
            if arrivals.is_empty() {
                shelves.push(shelf.clone());
                continue;
            }
            for (bucket, arrivals) in shelf.buckets.iter().zip(deal(arrivals, &shelf.fences)) {
                match arrivals {
                    [] => buckets.push(bucket.clone()),
                    _ => bucket.insert(arrivals, span, &table, &mut buckets)?,
                }
            }
            Shelf::build(&mut buckets, &mut shelves);
        }
        self.current.store(Version::new(table, shelves));
        Ok(())
    }

    pub fn remove(&self, block: BlockNumber) {
        self.remove_all(&[block]);
    }

    /// Takes one pass over the index, however many blocks go.
    pub fn remove_all(&self, blocks: &[BlockNumber]) {
        let _writer = self.writer.lock();
        let old = self.current.load_full();
        let held = blocks.iter().filter(|&&block| old.table.has(block));
        let Some(gone) = held.map(|&block| Span::of(block)).reduce(Span::join) else { return };
        let table = old.table.without(blocks);
        let sweep = |b: &Bucket| if b.span.meets(gone) { b.sweep(&table) } else { Some(b.clone()) };
        let mut shelves = Vec::new();
        for shelf in &old.shelves {
            if shelf.span.meets(gone) {
                Shelf::build(&mut shelf.buckets.iter().filter_map(sweep).collect(), &mut shelves);
            } else {
                shelves.push(shelf.clone());
            }
        }
        self.current.store(Version::new(table, shelves));
    }

    /// The leaf with the largest key that is not above `key`, among the `visible` blocks. None of
    /// those is later than `newest`.
    pub fn low(
        &self,
        key: &Field,
        visible: impl Fn(BlockNumber) -> bool,
        newest: BlockNumber,
    ) -> Result<Option<LeafIndex>> {
        let version = self.current.load();
        let (probe, table) = (Entry::whole(key, LeafIndex(MAX_TREE_SIZE)), &version.table);
        let worth = |span: Span| span.oldest <= newest && may_be_visible(span, &visible);
        let shelves = version.shelves[..version.fences.rank(&probe)].iter().rev();
        for shelf in shelves.filter(|shelf| worth(shelf.span)) {
            let buckets = shelf.buckets[..shelf.fences.rank(&probe)].iter().rev();
            for bucket in buckets.filter(|bucket| worth(bucket.span)) {
                let below = &bucket.slots[..bucket.rank(&probe, table)?];
                if let Some(slot) = below.iter().rfind(|&&slot| visible(table.block_of(slot))) {
                    return Ok(Some(slot.index()));
                }
            }
        }
        Ok(None)
    }

    /// The lowest index from `from` on that holds `value`, among the `visible` blocks.
    pub fn find(
        &self,
        value: &Field,
        from: LeafIndex,
        visible: impl Fn(BlockNumber) -> bool,
    ) -> Result<Option<LeafIndex>> {
        let version = self.current.load();
        let [start, end] = [from, LeafIndex(MAX_TREE_SIZE)].map(|index| Entry::whole(value, index));
        let table = &version.table;
        let shelves = between(&version.shelves, &version.fences, &start, &end);
        for shelf in shelves.filter(|shelf| may_be_visible(shelf.span, &visible)) {
            let buckets = between(&shelf.buckets, &shelf.fences, &start, &end);
            for bucket in buckets.filter(|bucket| may_be_visible(bucket.span, &visible)) {
                let equal = &bucket.slots[bucket.rank(&start, table)?..bucket.rank(&end, table)?];
                if let Some(slot) = equal.iter().find(|&&slot| visible(table.block_of(slot))) {
                    return Ok(Some(slot.index()));
                }
            }
        }
        Ok(None)
    }

    /// Nearly all that the index takes in memory.
    pub fn bytes(&self) -> u64 {
        let version = self.current.load();
        let buckets = version.shelves.iter().flat_map(|shelf| &shelf.buckets);
        let overhead = size_of::<Bucket>() + size_of::<Entry>() + 3 * size_of::<u64>();
        buckets.map(|bucket| (overhead + bucket.slots.len() * size_of::<Slot>()) as u64).sum()
    }
}

impl<L> Version<L> {
    fn new(table: Table<L>, shelves: Vec<Arc<Shelf>>) -> Arc<Self> {
        let fences = Fences::new(shelves.iter().map(|shelf| shelf.fences[0]).collect());
        Arc::new(Self { table, shelves, fences })
    }
}

impl Shelf {
    /// Moves all the `buckets` onto new shelves.
    fn build(buckets: &mut Vec<Bucket>, out: &mut Vec<Arc<Self>>) {
        let counts: Vec<usize> = pieces(buckets, MAX_BUCKETS).map(<[Bucket]>::len).collect();
        let mut rest = buckets.drain(..);
        for count in counts {
            let buckets: Vec<Bucket> = rest.by_ref().take(count).collect();
            let fences = Fences::new(buckets.iter().map(|bucket| bucket.fence).collect());
            let span = buckets.iter().fold(buckets[0].span, |span, bucket| span.join(bucket.span));
            out.push(Arc::new(Self { buckets, fences, span }));
        }
    }
}

/// Cuts sorted arrivals into one share for each fence. The first also gets what lies before it.
fn deal<'a>(mut rest: &'a [Arrival], fences: &'a Fences) -> impl Iterator<Item = &'a [Arrival]> {
    (1..=fences.len()).map(move |next| {
        let before = |next| rest.iter().take_while(|(entry, _)| entry < next).count();
        let share;
        (share, rest) = rest.split_at(fences.get(next).map_or(rest.len(), before));
        share
    })
}

/// The shelves or buckets that may hold something from `start` up to `end`.
#[inline]
fn between<'a, T>(
    items: &'a [T],
    fences: &'a Fences,
    start: &Entry,
    end: &'a Entry,
) -> impl Iterator<Item = &'a T> + use<'a, T> {
    let first = fences.rank(start).saturating_sub(1);
    let reached = fences[first..].iter().take_while(move |fence| *fence < end);
    items[first..].iter().zip(reached).map(|(item, _)| item)
}

#[inline]
fn may_be_visible(span: Span, visible: impl Fn(BlockNumber) -> bool) -> bool {
    let (oldest, newest) = (span.oldest.0, span.newest.0);
    newest - oldest >= MAX_BLOCKS_ASKED || (oldest..=newest).map(BlockNumber).any(visible)
}
