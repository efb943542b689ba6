//! Old low leaves: for each leaf of an indexed tree, its key's low leaf just before its own block.
//!
//! Keys are never removed, and a block has exactly the leaves below its size. So a key's low leaf
//! at an old block is the first of those on the way from its present low leaf along these pointers.
//! Ascending keys make that way as long as the history, so each leaf also has a skew-binary jump
//! pointer, with which it takes a logarithmic number of reads.

use super::tape::Tape;
use crate::layer::Layer;
use crate::record::{self, CHECKSUM_BYTES, group_leaves};
use forkwood_trees::{BlockNumber, Code, Error, Field, Result, TreeId, TreeKind};
use itertools::Itertools;

const INDEX_BYTES: usize = 5;
const ENTRY_BYTES: usize = 2 * INDEX_BYTES + 2 + CHECKSUM_BYTES;

pub(super) struct Lows {
    pub tape: Tape,
    pub tree: TreeId,
    pub kind: TreeKind,
    /// The block before the first layer, and the tree's size there. Older leaves have no entry.
    pub origin: (BlockNumber, u64),
    /// The leaf whose entry last failed its checksum.
    pub damaged: parking_lot::Mutex<Option<u64>>,
}

#[derive(Clone, Copy, PartialEq)]
struct Entry {
    low: u64,
    jump: u64,
    /// The jump is `2^rank - 1` steps long. 0 for a leaf without an entry.
    rank: u8,
}

impl Lows {
    /// Takes each of `indices`, a key's low leaf at some block, back to when the tree had `size`.
    pub async fn go_back(&self, indices: &mut [u64], size: u64) -> Result<()> {
        assert!(size >= self.origin.1, "a tree never shrinks along the canonical chain");
        loop {
            let newer: Vec<_> = indices.iter_mut().filter(|index| **index >= size).collect();
            if newer.is_empty() {
                return Ok(());
            }
            let entries = self.read(&Vec::from_iter(newer.iter().map(|index| **index))).await?;
            for (index, entry) in newer.into_iter().zip(entries) {
                *index = if entry.jump >= size { entry.jump } else { entry.low };
            }
        }
    }

    /// Writes the entries of a layer's new leaves. Those of all earlier layers must be here.
    pub async fn write(&self, layer: &Layer) -> Result<()> {
        let entries = self.derive(layer).await?;
        // Padding has no entries, and leaves holes.
        for run in entries.chunk_by(|a, b| b.0 == a.0 + 1) {
            let bytes: Vec<_> = run.iter().map(|(index, it)| self.encode(*index, *it)).collect();
            self.tape.write(self.address(run[0].0), bytes.as_flattened())?;
        }
        Ok(())
    }

    /// Checks that the entries of a layer's new leaves follow from it.
    pub async fn check(&self, layer: &Layer) -> Result<()> {
        let (indices, derived): (Vec<_>, Vec<_>) = self.derive(layer).await?.into_iter().unzip();
        let stored = self.read(&indices).await?;
        match (0..stored.len()).find(|at| stored[*at] != derived[*at]) {
            Some(at) => Err(self.damaged(indices[at])),
            None => Ok(()),
        }
    }

    /// By index.
    async fn derive(&self, layer: &Layer) -> Result<Vec<(u64, Entry)>> {
        let linked = self.leaves_linked_to_new_ones(layer)?;
        let lows: Vec<u64> = linked.iter().map(|(_, index)| *index).collect();
        let of_lows = self.read(&lows).await?;
        let of_jumps = self.read(&Vec::from_iter(of_lows.iter().map(|it| it.jump))).await?;
        let entry = |key: &Field| {
            let at = linked.partition_point(|(old, _)| old < key).checked_sub(1)?;
            let (low, rank) = (lows[at], of_lows[at].rank);
            Some(match rank > 0 && rank == of_jumps[at].rank {
                true => Entry { low, jump: of_jumps[at].jump, rank: rank + 1 },
                false => Entry { low, jump: low, rank: 1 },
            })
        };
        let unlinked = || Code::Corrupt.because(format!("layer {} lacks a leaf", layer.number()));
        let entries = layer.keys(self.tree)?.into_iter().sorted_unstable_by_key(|(_, at)| *at);
        entries.map(|(key, index)| Ok((index.0, entry(&key).ok_or_else(unlinked)?))).collect()
    }

    /// The low leaves, at its parent, of the layer's new keys. By key, each with its index.
    fn leaves_linked_to_new_ones(&self, layer: &Layer) -> Result<Vec<(Field, u64)>> {
        let (first_new, width) = (layer.added(self.tree).start, group_leaves(self.kind) as u64);
        let mut linked = Vec::new();
        for (position, ordinal) in layer.positions(self.tree)?.into_iter().zip(0..) {
            let group = layer.group(self.tree, ordinal, position)?;
            for index in position * width..first_new.min((position + 1) * width) {
                let leaf = group.leaf(index);
                if leaf.next_index.0 >= first_new {
                    linked.push((leaf.key, index));
                }
            }
        }
        linked.sort_unstable();
        Ok(linked)
    }

    async fn read(&self, indices: &[u64]) -> Result<Vec<Entry>> {
        let has_entry = |index: &u64| *index >= self.origin.1;
        let range = |index| self.address(index)..self.address(index + 1);
        let ranges: Vec<_> = indices.iter().copied().filter(has_entry).map(range).collect();
        let bytes = self.tape.read(ranges).await?;
        let mut records = bytes.chunks(ENTRY_BYTES);
        let entry = |&index: &u64| match has_entry(&index) {
            true => records.next().and_then(|record| self.decode(index, record)),
            false => Some(Entry { low: index, jump: index, rank: 0 }),
        };
        let entries = indices.iter().map(entry).zip(indices);
        entries.map(|(entry, index)| entry.ok_or_else(|| self.damaged(*index))).collect()
    }

    fn encode(&self, index: u64, entry: Entry) -> [u8; ENTRY_BYTES] {
        let mut record = [0; ENTRY_BYTES];
        for (bytes, target) in record.chunks_mut(INDEX_BYTES).zip([entry.low, entry.jump]) {
            bytes.copy_from_slice(&target.to_le_bytes()[..INDEX_BYTES]);
        }
        record[2 * INDEX_BYTES] = entry.rank;
        record::seal(&mut record, self.salt(index));
        record
    }

    fn decode(&self, index: u64, record: &[u8]) -> Option<Entry> {
        let body = record::open(record, self.salt(index))?;
        let target = |at: usize| {
            let mut bytes = [0; 8];
            bytes[..INDEX_BYTES].copy_from_slice(&body[at..at + INDEX_BYTES]);
            u64::from_le_bytes(bytes)
        };
        let entry =
            Entry { low: target(0), jump: target(INDEX_BYTES), rank: body[2 * INDEX_BYTES] };
        (entry.jump <= entry.low && entry.low < index).then_some(entry)
    }

    fn address(&self, index: u64) -> u64 {
        (index - self.origin.1) * ENTRY_BYTES as u64
    }

    /// Ties an entry to its span, its tree and its leaf.
    fn salt(&self, index: u64) -> u64 {
        self.origin.0.0.rotate_left(45) ^ u64::from(self.tree.0 + 1) << 40 ^ index
    }

    #[cold]
    fn damaged(&self, index: u64) -> Error {
        *self.damaged.lock() = Some(index);
        record::damaged(format!("the archive's entry for leaf {index} of tree {}", self.tree))
    }
}
