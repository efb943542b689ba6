//! The items that a view has written to one tree: in order for the server, and by key for its
//! reads.

use super::index::{Index, Key, KeyHash};
use forkwood_trees::{Field, Item, Write};
use std::{mem::MaybeUninit, sync::Arc};

const ITEMS_WARMED_AT_ONCE: usize = 64;
const MANY_ITEMS: usize = 1024;

/// Numbers the items in the order in which they were written.
#[derive(Clone, Default)]
pub(super) struct Items {
    /// The newest item of each key that was written and not reverted.
    index: Index,
    log: Log,
}

/// What a view knows of a key that it has written.
pub(super) enum Written {
    Value(Field),
    /// The write was in an op that the server may have refused, so only the fork can tell.
    Uncertain,
}

/// How to take an item out of the index again.
#[derive(Clone, Copy)]
pub(super) struct Indexed {
    hash: KeyHash,
    position: u32,
    earlier: Option<u32>,
}

#[derive(Clone, Default)]
struct Log {
    /// The fork's record for replay holds the same writes, so these take no memory of their own.
    queued: Vec<Queued>,
    queued_items: u32,
    fresh: Vec<Item>,
}

/// One list of a write, whose items have the positions from `first` on.
#[derive(Clone)]
struct Queued {
    first: u32,
    write: Arc<Write>,
    list: usize,
    is_certain: bool,
}

impl Items {
    #[inline]
    pub fn get(&self, key: &Key) -> Option<Written> {
        let position = self.index.find(key.hash, |at| self.log.item(at).0.key == key.field)?;
        let (item, is_certain) = self.log.item(position);
        Some(if is_certain { Written::Value(item.value) } else { Written::Uncertain })
    }

    pub fn key_of(&self, indexed: Indexed) -> Field {
        self.log.item(indexed.position).0.key
    }

    /// Each written key with its newest value, or `None` if one of them is uncertain.
    pub fn newest(&self) -> Option<Vec<Item>> {
        let items = self.index.positions().map(|position| self.log.item(position));
        items.map(|(item, is_certain)| is_certain.then_some(*item)).collect()
    }

    /// Adds a fresh item, which reads find if it comes with its key.
    #[inline]
    pub fn push(&mut self, item: Item, key: Option<&Key>) -> Option<Indexed> {
        let position = self.log.queued_items + self.log.fresh.len() as u32;
        if self.log.fresh.len().is_multiple_of(ITEMS_WARMED_AT_ONCE) {
            self.log.warm_room();
        }
        self.log.fresh.push(item);
        key.map(|key| self.point_to(key, position))
    }

    /// Undoes the newest write that is not undone. One that was queued stays in the log, unread.
    pub fn undo(&mut self, indexed: Option<Indexed>) {
        self.log.fresh.pop();
        if let Some(Indexed { hash, position, earlier }) = indexed {
            self.index.unset(hash, position, earlier);
        }
    }

    /// Takes all fresh items but the last `kept`. Give them back with [`Items::note_queued`].
    pub fn take_fresh(&mut self, kept: usize) -> Vec<Item> {
        let fresh = &mut self.log.fresh;
        let count = fresh.len() - kept;
        // A long list is moved, unless it would keep much unused room alive.
        if kept == 0 && count >= MANY_ITEMS && 4 * count >= 3 * fresh.capacity() {
            return std::mem::take(fresh);
        }
        fresh.drain(..count).as_slice().to_vec()
    }

    /// Makes room for this many more items, each with a key of its own.
    pub fn reserve(&mut self, items: usize) {
        self.index.reserve(items);
        self.log.fresh.reserve(items);
    }

    /// Gives one list of `write` the next positions before the fresh items, and gives the first.
    pub fn note_queued(&mut self, write: &Arc<Write>, list: usize, is_certain: bool) -> u32 {
        let first = self.log.queued_items;
        let end = u32::try_from(first as usize + write.trees[list].1.len());
        self.log.queued_items = end.expect("so many items would take 256 GiB");
        self.log.queued.push(Queued { first, write: write.clone(), list, is_certain });
        first
    }

    /// Makes the item at `position`, which has this key, the one that reads find.
    #[inline]
    pub fn point_to(&mut self, key: &Key, position: u32) -> Indexed {
        let is_at = |at| self.log.item(at).0.key == key.field;
        Indexed { hash: key.hash, position, earlier: self.index.set(key.hash, is_at, position) }
    }
}

impl Log {
    /// Releasing the view's lock waits for each store that misses the cache. These miss together.
    fn warm_room(&mut self) {
        self.fresh.reserve(ITEMS_WARMED_AT_ONCE);
        self.fresh.spare_capacity_mut()[..ITEMS_WARMED_AT_ONCE].fill(MaybeUninit::new(Item::EMPTY));
    }

    /// The item at `position`, and whether it is certain to be on the fork.
    #[inline]
    fn item(&self, position: u32) -> (&Item, bool) {
        if let Some(at) = position.checked_sub(self.queued_items) {
            return (&self.fresh[at as usize], true);
        }
        let queued = &self.queued[self.queued.partition_point(|it| it.first <= position) - 1];
        (&queued.write.trees[queued.list].1[(position - queued.first) as usize], queued.is_certain)
    }
}
