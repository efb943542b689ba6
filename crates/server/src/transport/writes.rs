//! Recent writes by the hash of their bytes, so that validators that send a block in many small
//! requests need not each upload it.
//!
//! Whoever guesses a write learns whether it is known. So a write is known only to the identity
//! that sent it, until a reader's fork has found all of it in a published block.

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

/// Who may name a write. An identity goes by the hash of its name.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Audience {
    Everyone,
    Reader(blake3::Hash),
    Builder(blake3::Hash),
}

impl Audience {
    pub fn of(writer: &Identity) -> Self {
        let builds = writer.roles.iter().any(|role| role.includes(Access::Proposer));
        let name = blake3::hash(writer.name.as_bytes());
        if builds { Self::Builder(name) } else { Self::Reader(name) }
    }

    pub fn as_reader(self) -> Self {
        match self {
            Self::Builder(name) => Self::Reader(name),
            reader => reader,
        }
    }

    pub fn builds(self) -> bool {
        matches!(self, Self::Builder(_))
    }
}

pub(crate) type Key = (WriteDigest, Audience);

pub(crate) struct Found {
    pub write: Arc<Write>,
    /// Where it is kept, if it is worth that.
    pub key: Option<Key>,
    pub was_known: bool,
}

/// Forgets the oldest first: a write is wanted for about a slot, however often it is used. One
/// that a request still holds is not forgotten, since that would free nothing.
pub(crate) struct RecentWrites {
    budget_bytes: AtomicUsize,
    kept: RwLock<Kept>,
}

#[derive(Default)]
struct Kept {
    writes: HashMap<Key, Arc<Write>>,
    /// A write that was made public has left its first key behind.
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

    pub fn get(&self, digest: WriteDigest, own: Audience) -> Option<Found> {
        let (kept, keys) = (self.kept.read(), [(digest, Audience::Everyone), (digest, own)]);
        let (key, write) = keys.iter().find_map(|key| kept.writes.get_key_value(key))?;
        Some(Found { write: write.clone(), key: Some(*key), was_known: true })
    }

    /// Lets everyone name a write, all of whose items a published block shows.
    pub fn make_public(&self, own @ (digest, _): Key) {
        let mut kept = self.kept.write();
        if let Some(write) = kept.writes.remove(&own) {
            kept.bytes -= memory_bytes(&write);
            kept.add((digest, Audience::Everyone), write, usize::MAX);
        }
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

    /// Decodes a write and keeps it. The digest is always this server's own work, so no client can
    /// plant a write under another's name.
    pub fn decode(&self, encoded: &[u8], own: Audience) -> Result<Found> {
        let budget_bytes = self.budget_bytes.load(Relaxed);
        if budget_bytes == 0 || !wire::is_worth_a_digest(encoded.len()) {
            let write = Arc::new(wire::decode_write(encoded)?);
            return Ok(Found { write, key: None, was_known: false });
        }
        let digest = blake3::hash(encoded).into();
        if let Some(found) = self.get(digest, own) {
            return Ok(found);
        }
        let write = Arc::new(wire::decode_write(encoded)?);
        // Dropped after the lock is released.
        let _forgotten = self.kept.write().add((digest, own), write.clone(), budget_bytes);
        Ok(Found { write, key: Some((digest, own)), was_known: false })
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
            let Some(write) = self.writes.get(&oldest) else { continue };
            if Arc::strong_count(write) > 1 {
                self.oldest_first.push_back((oldest, Instant::now() + LIFE));
                passed_over += 1;
            } else {
                self.bytes -= memory_bytes(write);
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
        let key = |n| ([n; 32], Audience::Everyone);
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
