//! Recent writes by digest, so that the validators of a block need not each upload it.

use forkwood_client::wire::{self, WriteDigest};
use forkwood_trees::{Item, Result, Write};
use parking_lot::RwLock;
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

/// Keeps the lock brief when most writes are in use.
const MOST_PASSED_OVER: usize = 64;
/// Several slots, so that the cache follows the load and not the server's age.
const LIFE: Duration = Duration::from_secs(30);

/// Forgets the oldest first: a write is wanted for about a slot, however often it is used. One
/// that a request still holds is not forgotten, since that would free nothing.
pub(crate) struct RecentWrites {
    budget_bytes: usize,
    kept: RwLock<Kept>,
}

#[derive(Default)]
struct Kept {
    writes: HashMap<WriteDigest, Arc<Write>>,
    oldest_first: VecDeque<(WriteDigest, Instant)>,
    bytes: usize,
}

impl RecentWrites {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes: budget_bytes as usize, kept: RwLock::default() }
    }

    pub fn get(&self, digest: &WriteDigest) -> Option<Arc<Write>> {
        self.kept.read().writes.get(digest).cloned()
    }

    pub fn forget_old(&self) {
        let now = Instant::now();
        let is_old = |kept: &Kept| kept.oldest_first.front().is_some_and(|(_, end)| *end < now);
        while is_old(&self.kept.read()) {
            let _dropped_unlocked = self.kept.write().forget_while(is_old);
        }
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
        let forgotten = self.forget_while(|kept| kept.bytes + bytes > budget);
        if self.bytes + bytes <= budget && !self.writes.contains_key(&digest) {
            self.writes.insert(digest, write);
            self.oldest_first.push_back((digest, Instant::now() + LIFE));
            self.bytes += bytes;
        }
        forgotten
    }

    fn forget_while(&mut self, must: impl Fn(&Self) -> bool) -> Vec<Arc<Write>> {
        let (mut forgotten, mut passed_over) = (Vec::new(), 0);
        while must(self)
            && passed_over < MOST_PASSED_OVER
            && let Some((oldest, _)) = self.oldest_first.pop_front()
        {
            if Arc::strong_count(&self.writes[&oldest]) > 1 {
                self.oldest_first.push_back((oldest, Instant::now() + LIFE));
                passed_over += 1;
            } else {
                self.bytes -= memory_bytes(&self.writes[&oldest]);
                forgotten.extend(self.writes.remove(&oldest));
            }
        }
        forgotten
    }
}

pub(crate) fn memory_bytes(write: &Write) -> usize {
    256 + 64 * write.trees.capacity() + size_of::<Item>() * write.item_count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_trees::{Field, TreeId};

    #[test]
    fn writes_that_requests_hold_count_against_the_budget() {
        let write = || Arc::new(Write::default().with(TreeId::NOTES, [Field::ZERO; 100]));
        let (mut kept, budget) = (Kept::default(), 2 * memory_bytes(&write()));
        let (first, second) = (write(), write());
        kept.add([1; 32], first.clone(), budget);
        kept.add([2; 32], second.clone(), budget);
        assert!(kept.add([3; 32], write(), budget).is_empty());
        assert!(!kept.writes.contains_key(&[3; 32]));

        drop(second);
        assert_eq!(kept.add([3; 32], write(), budget).len(), 1);
        assert!(kept.writes.contains_key(&[1; 32]) && kept.writes.contains_key(&[3; 32]));
    }
}
