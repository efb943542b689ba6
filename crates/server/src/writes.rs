//! Recent writes by digest, so that the validators of a block need not each upload it.

use forkwood_client::wire::{self, WriteDigest};
use forkwood_trees::{Item, Result, Write};
use parking_lot::RwLock;
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

/// Forgets the oldest first: a write is wanted for about a slot, however often it is used.
pub(crate) struct RecentWrites {
    budget_bytes: usize,
    kept: RwLock<Kept>,
}

#[derive(Default)]
struct Kept {
    writes: HashMap<WriteDigest, Arc<Write>>,
    oldest_first: VecDeque<WriteDigest>,
    bytes: usize,
}

impl RecentWrites {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes: budget_bytes as usize, kept: RwLock::default() }
    }

    pub fn get(&self, digest: &WriteDigest) -> Option<Arc<Write>> {
        self.kept.read().writes.get(digest).cloned()
    }

    /// Decodes a write and keeps it, and says whether it was known already. The digest is always
    /// this server's own work, so no client can plant a write under another's name.
    pub fn decode(&self, encoded: &[u8]) -> Result<(Arc<Write>, bool)> {
        if self.budget_bytes == 0 || !wire::is_worth_a_digest(encoded.len()) {
            return Ok((Arc::new(wire::decode_write(encoded)?), false));
        }
        let digest = blake3::hash(encoded).into();
        if let Some(write) = self.get(&digest) {
            return Ok((write, true));
        }
        let write = Arc::new(wire::decode_write(encoded)?);
        // Dropped after the lock is released.
        let _forgotten = self.kept.write().add(digest, write.clone(), self.budget_bytes);
        Ok((write, false))
    }
}

impl Kept {
    fn add(&mut self, digest: WriteDigest, write: Arc<Write>, budget: usize) -> Vec<Arc<Write>> {
        let bytes = memory_bytes(&write);
        if self.writes.insert(digest, write).is_none() {
            self.oldest_first.push_back(digest);
            self.bytes += bytes;
        }
        let mut forgotten = Vec::new();
        while self.bytes > budget {
            let oldest = self.oldest_first.pop_front().and_then(|old| self.writes.remove(&old));
            let oldest = oldest.expect("bytes are counted only for writes that are kept");
            self.bytes -= memory_bytes(&oldest);
            forgotten.push(oldest);
        }
        forgotten
    }
}

pub(crate) fn memory_bytes(write: &Write) -> usize {
    256 + 64 * write.trees.capacity() + size_of::<Item>() * write.item_count()
}
