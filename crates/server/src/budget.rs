//! What each identity, and all of them together, may hold of a server's memory.

use crate::sizes::{FORK_MESSAGES_BYTES, Sizes};
use forkwood_client::wire::Broken;
use forkwood_trees::{Code, Result};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{Arc, Weak, atomic::AtomicBool},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A message up to this size has memory apart from large ones, so that they cannot hold it up.
const SMALL_MESSAGE_BYTES: usize = 256 << 10;
/// A leader holds an entry about this many times over: as received, logged, and sent to each voter.
const ENTRY_COPIES: u64 = 16;

pub(crate) struct Budgets {
    pub sizes: Sizes,
    connections: Pool,
    calls: Pool,
    forks: Pool,
    queues: Pool,
    small_messages: Pool,
    requests: Pool,
    responses: Pool,
    pub commits: Pool,
    /// On the leader, for other servers' commits. They hold their own `commits` meanwhile.
    pub forwarded: Pool,
    accounts: Mutex<HashMap<String, Weak<Account>>>,
}

/// One identity's shares.
pub(crate) struct Account {
    pub name: String,
    pub connections: Share,
    pub calls: Share,
    forks: Share,
    pub queues: Share,
    small_messages: Share,
    /// A request takes from this and then from `responses`, never the other way round.
    pub requests: Share,
    pub responses: Share,
    largest_message_bytes: usize,
    /// Its forks hold more than its share of the forks' memory, so they may not grow.
    pub forks_are_too_large: AtomicBool,
}

impl Budgets {
    pub fn new(sizes: Sizes) -> Self {
        Self {
            connections: Pool::new("connections", sizes.connections),
            calls: Pool::new("calls", sizes.calls),
            forks: Pool::new("forks", sizes.forks),
            queues: Pool::new("KiB of waiting requests", sizes.queues_bytes >> 10),
            small_messages: Pool::new("KiB of small messages", sizes.small_messages_bytes >> 10),
            requests: Pool::new("KiB of requests", sizes.large_messages_bytes >> 10),
            responses: Pool::new("KiB of responses", sizes.large_messages_bytes >> 10),
            commits: Pool::new("KiB of commits", sizes.commits_bytes >> 10),
            forwarded: Pool::new("KiB of entries", (sizes.commits_bytes / ENTRY_COPIES) >> 10),
            accounts: Mutex::default(),
            sizes,
        }
    }

    pub fn account(&self, name: &str) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        if let Some(account) = accounts.get(name).and_then(Weak::upgrade) {
            return account;
        }
        let share = |pool: &Pool| Share {
            own: Pool::new(pool.what, u64::from(pool.size) * self.sizes.share_percent / 100),
            all: pool.clone(),
        };
        let account = Arc::new(Account {
            name: name.into(),
            connections: share(&self.connections),
            calls: share(&self.calls),
            forks: share(&self.forks),
            queues: share(&self.queues),
            small_messages: share(&self.small_messages),
            requests: share(&self.requests),
            responses: share(&self.responses),
            largest_message_bytes: self.sizes.largest_message_bytes as usize,
            forks_are_too_large: AtomicBool::new(false),
        });
        accounts.retain(|_, account| account.strong_count() > 0);
        accounts.insert(name.into(), Arc::downgrade(&account));
        account
    }
}

#[derive(Clone)]
pub(crate) struct Pool {
    what: &'static str,
    size: u32,
    free: Arc<Semaphore>,
}

impl Pool {
    fn new(what: &'static str, size: u64) -> Self {
        let size = size.clamp(1, u32::MAX.into()) as u32;
        Self { what, size, free: Arc::new(Semaphore::new(size as usize)) }
    }

    fn try_take(&self, count: usize, whose: &str) -> Result<OwnedSemaphorePermit> {
        let full = || format!("{whose} is at its limit of {} {}", self.size, self.what);
        self.take_now(count).ok_or_else(|| Code::Overloaded.because(full()))
    }

    fn take_now(&self, count: usize) -> Option<OwnedSemaphorePermit> {
        self.free.clone().try_acquire_many_owned(count.try_into().ok()?).ok()
    }

    /// More than the whole pool takes all of it.
    pub async fn take(&self, count: usize) -> OwnedSemaphorePermit {
        let count = count.min(self.size as usize) as u32;
        self.free.clone().acquire_many_owned(count).await.expect("a pool is never closed")
    }
}

pub(crate) struct Share {
    own: Pool,
    all: Pool,
}

impl Share {
    /// For new work, which is refused when there is no room.
    pub fn admit(&self) -> Result<Permit> {
        self.try_take(1)
    }

    /// Grows or shrinks `memory`, which is empty or from this share, to `bytes`.
    pub fn resize(&self, memory: &mut Permit, bytes: usize) -> Result<()> {
        let held_kib = memory.parts[0].as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        match bytes.div_ceil(1024).saturating_sub(held_kib) {
            0 => memory.shrink_to(bytes),
            more_kib => memory.merge(self.try_take(more_kib)?),
        }
        Ok(())
    }

    fn try_take(&self, count: usize) -> Result<Permit> {
        let own = self.own.try_take(count, "this client")?;
        let all = self.all.try_take(count, "the server")?;
        Ok(Permit { parts: [Some(own), Some(all)], is_large: false })
    }
}

/// Given back when dropped.
#[derive(Default)]
pub(crate) struct Permit {
    parts: [Option<OwnedSemaphorePermit>; 2],
    /// Whether it is memory for large messages, which others may be waiting for.
    pub is_large: bool,
}

impl Permit {
    fn merge(&mut self, more: Self) {
        for (part, more) in self.parts.iter_mut().zip(more.parts.into_iter().flatten()) {
            match part {
                Some(part) => part.merge(more),
                None => *part = Some(more),
            }
        }
    }

    fn shrink_to(&mut self, bytes: usize) {
        for part in self.parts.iter_mut().flatten() {
            drop(part.split(part.num_permits().saturating_sub(bytes.div_ceil(1024))));
        }
    }
}

/// The place of a fork, or of a read at a block. It comes with memory for ordinary messages,
/// which nobody else can use up.
pub(crate) struct Place {
    pub account: Arc<Account>,
    own: Pool,
    _counted: Permit,
}

impl Place {
    pub fn take(account: &Arc<Account>) -> Result<Arc<Self>> {
        let own = Pool::new("KiB of messages", FORK_MESSAGES_BYTES >> 10);
        Ok(Arc::new(Self { _counted: account.forks.admit()?, account: account.clone(), own }))
    }

    /// Memory for a message in mid-pipeline, which waits for room in `large` if it must.
    pub async fn reserve(&self, large: &Share, bytes: usize) -> Result<Permit, Broken> {
        if let Some(memory) = self.small(bytes) {
            return Ok(memory);
        }
        let most = self.account.largest_message_bytes.max(SMALL_MESSAGE_BYTES);
        if bytes > most {
            return Err(Broken::Protocol(format!(
                "a request needs {bytes} bytes of memory and this server gives one {most}; split it"
            )));
        }
        let kib = bytes.div_ceil(1024);
        let parts = [Some(large.own.take(kib).await), Some(large.all.take(kib).await)];
        Ok(Permit { parts, is_large: true })
    }

    /// Of the memory in which a response was made, keeps what its encoding takes.
    pub fn keep(&self, mut memory: Permit, bytes: usize) -> Permit {
        let has_turned_out_small = memory.is_large && bytes <= SMALL_MESSAGE_BYTES / 2;
        has_turned_out_small.then(|| self.small(bytes)).flatten().unwrap_or_else(|| {
            memory.shrink_to(bytes);
            memory
        })
    }

    fn small(&self, bytes: usize) -> Option<Permit> {
        let kib = (bytes <= SMALL_MESSAGE_BYTES).then(|| bytes.div_ceil(1024))?;
        match self.own.take_now(kib) {
            None => self.account.small_messages.try_take(kib).ok(),
            own => Some(Permit { parts: [own, None], is_large: false }),
        }
    }
}
