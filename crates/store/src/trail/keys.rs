//! The ordered index of the keys that one segment added, readable as of any earlier moment.

use forkwood_trees::Field;

const CHUNK_ENTRIES: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub key: Field,
    pub index: u64,
    /// The number of the change that added it.
    pub change: u32,
}

struct Chunk {
    /// Lets a cursor far behind the segment's end pass over what it cannot see.
    oldest: u32,
    entries: Vec<Entry>,
}

/// Sorted by key and then index. Entries must be added in the order of their changes.
#[derive(Default)]
pub(super) struct Keys {
    /// Each chunk's first key and index.
    fences: Vec<(Field, u64)>,
    chunks: Vec<Chunk>,
}

impl Keys {
    pub fn add(&mut self, entry: Entry) {
        let name = (entry.key, entry.index);
        if self.chunks.is_empty() {
            self.fences.push(name);
            self.chunks.push(Chunk { oldest: entry.change, entries: Vec::new() });
        }
        let (at, within) = self.seek(name);
        let chunk = &mut self.chunks[at];
        chunk.entries.insert(within, entry);
        self.fences[at] = self.fences[at].min(name);
        if chunk.entries.len() == CHUNK_ENTRIES {
            let oldest = |entries: &[Entry]| entries.iter().fold(u32::MAX, |n, e| n.min(e.change));
            let entries = chunk.entries.split_off(CHUNK_ENTRIES / 2);
            chunk.oldest = oldest(&chunk.entries);
            self.fences.insert(at + 1, (entries[0].key, entries[0].index));
            self.chunks.insert(at + 1, Chunk { oldest: oldest(&entries), entries });
        }
    }

    /// The largest key at most `key`, among the first `count` changes.
    pub fn low(&self, key: Field, count: u32) -> Option<&Entry> {
        self.chunks.first()?;
        let (at, within) = self.seek((key, u64::MAX));
        let earlier = self.chunks[..at].iter().rev().filter(|chunk| chunk.oldest < count);
        let entries = self.chunks[at].entries[..within].iter().rev();
        entries.chain(earlier.flat_map(|c| c.entries.iter().rev())).find(|e| e.change < count)
    }

    /// The lowest index at or after `from` with this key, among the first `count` changes.
    pub fn find(&self, key: Field, from: u64, count: u32) -> Option<u64> {
        self.chunks.first()?;
        let (at, within) = self.seek((key, from));
        let next = || self.chunks.get(at + 1).map(|chunk| &chunk.entries[0]);
        // Indices rise with changes, so if the first is out of sight then so are the rest.
        let first = self.chunks[at].entries.get(within).or_else(next)?;
        (first.key == key && first.change < count).then_some(first.index)
    }

    /// The chunk and the place in it where `name` is or would go.
    fn seek(&self, name: (Field, u64)) -> (usize, usize) {
        let at = self.fences.partition_point(|fence| *fence <= name).saturating_sub(1);
        (at, self.chunks[at].entries.partition_point(|entry| (entry.key, entry.index) < name))
    }
}
