//! Indexing a full window at a start takes little more memory than its index.
//!
//! It reads the peak of the whole process, so it is a program of its own.

#![cfg(target_os = "linux")]

use forkwood_state::keys::{Search, SortedKeys, WindowKeys};
use forkwood_trees::{BlockNumber, Field, LeafIndex, Result, TreeId};
use std::sync::Arc;

const BLOCKS: u64 = 100;
const KEYS: u64 = 40_000;

/// Its keys take no memory, as those of a mapped layer take none that stays.
struct Block(u64);

impl SortedKeys for Block {
    fn number(&self) -> BlockNumber {
        BlockNumber(self.0)
    }

    fn key_count(&self, _: TreeId) -> usize {
        KEYS as usize
    }

    /// Even blocks are scattered over all keys, and odd ones have a narrow range each.
    fn key(&self, _: TreeId, ordinal: usize) -> Result<(Field, LeafIndex)> {
        let ordinal = ordinal as u64;
        let scattered = (ordinal << 32) + (self.0 << 20);
        let word = if self.0.is_multiple_of(2) { scattered } else { (self.0 << 40) + ordinal + 1 };
        let mut key = [0; 32];
        key[1..9].copy_from_slice(&word.to_be_bytes());
        key[31] = 1;
        Ok((Field::new(key), LeafIndex(self.0 * KEYS + ordinal)))
    }
}

fn peak_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10
}

#[test]
fn a_full_window_is_indexed_within_twice_its_index() {
    let blocks = Vec::from_iter((1..=BLOCKS).map(|number| Arc::new(Block(number))));
    let (index, before) = (WindowKeys::new(TreeId::NULLIFIERS), peak_bytes());
    index.add_all(&blocks).unwrap();
    let taken = peak_bytes() - before;
    assert!(taken < 2 * index.bytes(), "an index of {} bytes took {taken}", index.bytes());

    for block in &blocks {
        for ordinal in (0..KEYS as usize).step_by(13) {
            let (key, leaf) = block.key(TreeId::NULLIFIERS, ordinal).unwrap();
            let search = (Search::Find { from: LeafIndex(0) }, &key);
            let found = index.candidates(search, |_| true, BlockNumber(BLOCKS)).unwrap();
            assert!(found.contains(&leaf), "leaf {leaf} is not found");
        }
    }
}
