//! Recent writes by the hash of their bytes, so that validators that send a block in many small
//! requests need not each upload it.
//!
//! Whoever guesses a write learns whether it is known. A builder's writes are blocks that are
//! not proposed yet, so they are known to its own identity only.

use crate::settings::credentials::{Access, Identity};
use forkwood_proto::wire::{self, WriteDigest};
use forkwood_trees::{Item, Result, Write};
use parking_lot::RwLock;
use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// Keeps the lock brief when most writes are in use.
const MOST_PASSED_OVER: usize = 64;
/// A write is kept for several slots, so that the cache follows the load and not the server's age.
const LIFE: Duration = Duration::from_secs(30);

/// Who may name a write: one identity, by the hash of its name, or everyone.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(crate) struct Audience(Option<blake3::Hash>);

impl Audience {
    pub fn of(writer: &Identity) -> Self {
        let builds = writer.roles.iter().any(|role| role.includes(Access::Proposer));
        Self(builds.then(|| blake3::hash(writer.name.as_bytes())))
    }
}

type Key = (WriteDigest, Audience);

/// Forgets the oldest first: a write is wanted for about a slot, however often it is used. One
/// that a request still holds is not forgotten, since that would free nothing.
pub(crate) struct RecentWrites {
    budget_bytes: AtomicUsize,
    kept: RwLock<Kept>,
}

#[derive(Default)]
struct Kept {
    writes: HashMap<Key, Arc<Write>>,
    oldest_first: VecDeque<(Key, Instant)>,
    bytes: usize,
}

impl RecentWrites {
    pub fn new(budget_bytes: u64) -> Self {
        Self { budget_bytes: (budget_bytes as usize).into(), kept: RwLock::default() }
    }

    /// What no longer fits goes at the next [`Self::forget_old`].
    pub fn resize(&self, budget_bytes: u64) {
        self.budget_bytes.store(budget_bytes as usize, Relaxed);
    }

    pub fn get(&self, digest: WriteDigest, own: Audience) -> Option<Arc<Write>> {
        let kept = self.kept.read();
        [own, Audience::default()].iter().find_map(|it| kept.writes.get(&(digest, *it))).cloned()
    }

    pub fn forget_old(&self) {
        let now = Instant::now();
        let is_old = |kept: &Kept| kept.oldest_first.front().is_some_and(|(_, end)| *end < now);
        while is_old(&self.kept.read()) {
            let _dropped_unlocked = self.kept.write().forget_while(is_old);
        }
        let is_over = |kept: &Kept| kept.bytes > self.budget_bytes.load(Relaxed);
        if is_over(&self.kept.read()) {
            let _dropped_unlocked = self.kept.write().forget_while(is_over);
        }
    }

    /// Decodes a write and keeps it, and says whether it was known already. The digest is always
    /// this server's own work, so no client can plant a write under another's name.
    pub fn decode(&self, encoded: &[u8], own: Audience) -> Result<(Arc<Write>, bool)> {
        let budget_bytes = self.budget_bytes.load(Relaxed);
        if budget_bytes == 0 || !wire::is_worth_a_digest(encoded.len()) {
            return Ok((Arc::new(wire::decode_write(encoded)?), false));
        }
        let digest = blake3::hash(encoded).into();
        if let Some(write) = self.get(digest, own) {
            return Ok((write, true));
        }
        let write = Arc::new(wire::decode_write(encoded)?);
        // Dropped after the lock is released.
        let _forgotten = self.kept.write().add((digest, own), write.clone(), budget_bytes);
        Ok((write, false))
    }
}

impl Kept {
    fn add(&mut self, key: Key, write: Arc<Write>, budget: usize) -> Vec<Arc<Write>> {
        let bytes = memory_bytes(&write);
        let forgotten = self.forget_while(|kept| kept.bytes + bytes > budget);
        if self.bytes + bytes <= budget && !self.writes.contains_key(&key) {
            self.writes.insert(key, write);
            self.oldest_first.push_back((key, Instant::now() + LIFE));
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
        let key = |n| ([n; 32], Audience::default());
        let (first, second) = (write(), write());
        kept.add(key(1), first.clone(), budget);
        kept.add(key(2), second.clone(), budget);
        assert!(kept.add(key(3), write(), budget).is_empty());
        assert!(!kept.writes.contains_key(&key(3)));

        drop(second);
        assert_eq!(kept.add(key(3), write(), budget).len(), 1);
        assert!(kept.writes.contains_key(&key(1)) && kept.writes.contains_key(&key(3)));
    }
}
