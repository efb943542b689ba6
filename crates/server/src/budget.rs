//! What each identity, and all of them together, may hold of a server's memory.

use crate::Limits;
use forkwood_trees::{Code, Result};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{Arc, Weak, atomic::AtomicBool},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A message up to this size is covered by its fork's place, and never waits for memory. So large
/// messages can hold up only each other.
const SMALL_MESSAGE_BYTES: usize = 256 << 10;
/// An encoded response above this size keeps its memory reserved.
pub(crate) const LARGE_RESPONSE_BYTES: usize = SMALL_MESSAGE_BYTES / 2;

pub(crate) struct Budgets {
    connections: Pool,
    calls: Pool,
    forks: Pool,
    requests: Pool,
    responses: Pool,
    pub share_percent: u64,
    accounts: Mutex<HashMap<String, Weak<Account>>>,
}

/// One identity's shares.
pub(crate) struct Account {
    pub name: String,
    pub connections: Share,
    pub calls: Share,
    pub forks: Share,
    /// A request takes from this and then from `responses`, never the other way round.
    pub requests: Share,
    pub responses: Share,
    /// Its forks hold more than its share of the forks' memory, so they may not grow.
    pub forks_are_too_large: AtomicBool,
}

impl Budgets {
    pub fn new(limits: &Limits, memory_bytes: u64) -> Self {
        let message_kib = limits.message_budget_bytes.unwrap_or(memory_bytes / 12).div_ceil(1024);
        let count = |limit: Option<u64>, each_kib: u64| {
            limit.unwrap_or((memory_bytes / 1024 / each_kib).clamp(256, 1 << 16))
        };
        Self {
            connections: Pool::new("connections", count(limits.connections, 512)),
            calls: Pool::new("calls", count(limits.calls, 512)),
            forks: Pool::new("forks", count(limits.forks, 2048)),
            requests: Pool::new("KiB of requests", message_kib),
            responses: Pool::new("KiB of responses", message_kib),
            share_percent: limits.client_share_percent.unwrap_or(75),
            accounts: Mutex::default(),
        }
    }

    pub fn account(&self, name: &str) -> Arc<Account> {
        let mut accounts = self.accounts.lock();
        if let Some(account) = accounts.get(name).and_then(Weak::upgrade) {
            return account;
        }
        let share = |pool: &Pool| Share {
            own: Pool::new(pool.what, u64::from(pool.size) * self.share_percent / 100),
            all: pool.clone(),
        };
        let account = Arc::new(Account {
            name: name.into(),
            connections: share(&self.connections),
            calls: share(&self.calls),
            forks: share(&self.forks),
            requests: share(&self.requests),
            responses: share(&self.responses),
            forks_are_too_large: AtomicBool::new(false),
        });
        accounts.retain(|_, account| account.strong_count() > 0);
        accounts.insert(name.into(), Arc::downgrade(&account));
        account
    }
}

#[derive(Clone)]
struct Pool {
    what: &'static str,
    size: u32,
    free: Arc<Semaphore>,
}

impl Pool {
    fn new(what: &'static str, size: u64) -> Self {
        let size = size.clamp(1, u32::MAX.into()) as u32;
        Self { what, size, free: Arc::new(Semaphore::new(size as usize)) }
    }

    fn try_take(&self, whose: &str) -> Result<OwnedSemaphorePermit> {
        let full = |_| format!("{whose} is at its limit of {} {}", self.size, self.what);
        self.free.clone().try_acquire_owned().map_err(|e| Code::Overloaded.because(full(e)))
    }

    async fn take(&self, count: u32) -> OwnedSemaphorePermit {
        self.free.clone().acquire_many_owned(count).await.expect("a pool is never closed")
    }
}

pub(crate) struct Share {
    own: Pool,
    all: Pool,
}

/// Given back when dropped.
#[derive(Default)]
pub(crate) struct Permit(Option<[OwnedSemaphorePermit; 2]>);

impl Share {
    /// For new work, which is refused when there is no room.
    pub fn admit(&self) -> Result<Permit> {
        Ok(Permit(Some([self.own.try_take("this client")?, self.all.try_take("the server")?])))
    }

    /// For work in mid-pipeline, which waits for room. More than the whole share takes all of it.
    pub async fn reserve(&self, bytes: usize) -> Permit {
        if bytes <= SMALL_MESSAGE_BYTES {
            return Permit(None);
        }
        let kib = bytes.div_ceil(1024).min(self.own.size as usize) as u32;
        Permit(Some([self.own.take(kib).await, self.all.take(kib).await]))
    }
}

impl Permit {
    pub fn is_held(&self) -> bool {
        self.0.is_some()
    }

    /// Gives back what was reserved beyond this.
    pub fn shrink_to(&mut self, bytes: usize) {
        self.0.take_if(|_| bytes <= LARGE_RESPONSE_BYTES);
        for permit in self.0.iter_mut().flatten() {
            drop(permit.split(permit.num_permits().saturating_sub(bytes.div_ceil(1024))));
        }
    }
}
