//! The server's live forks, and why recent ones ended.

use crate::{
    admission::{Account, Holder, Reservation, reclaim::Evictable},
    gauges::{
        load::{Busy, Load},
        rebalancing::Rebalancing,
    },
    settings::credentials::{Access, Identity},
    transport::stream::Stream,
};
use forkwood_proto::proto::ForkInfo;
use forkwood_store::ForkWatcher;
use forkwood_trees::{Code, Error, ForkId, Result};
use parking_lot::Mutex;
use std::{
    collections::{HashMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};
use tokio::sync::mpsc;

const REMEMBERED_ENDS: usize = 4096;

/// Interrupts a session that is waiting for its client.
pub(crate) enum Signal {
    Resume { stream: Box<Stream>, acked: u64, identity: Arc<Identity> },
    Lost(Error),
}

pub(crate) struct LiveFork {
    pub watcher: ForkWatcher,
    pub owner: Arc<Account>,
    /// That of the certificate with which it was opened.
    pub role: Access,
    pub place: Arc<Reservation>,
    pub resume_token: Option<u128>,
    pub signals: mpsc::Sender<Signal>,
    pub opened: Instant,
    pub busy: Arc<Busy>,
}

#[derive(Default)]
pub(crate) struct Forks {
    pub load: Load,
    pub rebalancing: Rebalancing,
    live: Mutex<HashMap<ForkId, Arc<LiveFork>>>,
    /// Read and written under the lock of `live`.
    is_closed: AtomicBool,
    /// The forks that ended lately, each with its owner's name and the reason.
    ended: Mutex<VecDeque<(ForkId, String, Error)>>,
}

impl Forks {
    pub fn add(&self, fork: LiveFork) -> Result<()> {
        let mut live = self.live.lock();
        if self.is_closed.load(Relaxed) {
            return Err(Code::Unavailable.because("the server is stopping"));
        }
        live.insert(fork.watcher.id(), Arc::new(fork));
        Ok(())
    }

    /// If there is no fork, there never is again: one that is being opened is refused, and not lost.
    pub fn close_if_empty(&self) -> bool {
        let live = self.live.lock();
        self.is_closed.fetch_or(live.is_empty(), Relaxed);
        live.is_empty()
    }

    pub fn remove(&self, id: ForkId, owner: &Account, why: Error) {
        let mut ended = self.ended.lock();
        if ended.len() == REMEMBERED_ENDS {
            ended.pop_front();
        }
        ended.push_back((id, owner.name.clone(), why));
        drop(ended);
        self.live.lock().remove(&id);
    }

    /// Finds a caller's fork. Another identity's fork looks just like one that never was.
    pub fn find(
        &self,
        id: ForkId,
        resume_token: Option<u128>,
        caller: &Account,
        role: Access,
    ) -> Result<Arc<LiveFork>> {
        let live = self.live.lock().get(&id).cloned();
        let live = live
            .filter(|fork| fork.owner.name == caller.name)
            .ok_or_else(|| self.why_gone(id, caller))?;
        if live.resume_token != resume_token {
            return Err(Code::ForkNotFound.because("it was opened with another `resume_token`"));
        }
        // A reader's work is shared and a builder's is secret, so a fork cannot change sides. Nor
        // may a proposer take up a commit that is in doubt.
        if live.role != role {
            let why = "the fork was opened with a certificate of another role";
            return Err(Code::PermissionDenied.because(why));
        }
        Ok(live)
    }

    pub fn why_gone(&self, id: ForkId, caller: &Account) -> Error {
        let ended = self.ended.lock();
        let known = ended.iter().rfind(|(fork, owner, _)| *fork == id && *owner == caller.name);
        let unknown = "the server has no such fork of this client; it may have restarted";
        known.map_or_else(|| Code::ForkNotFound.because(unknown), |(.., why)| why.clone())
    }

    pub fn all(&self) -> Vec<Arc<LiveFork>> {
        self.live.lock().values().cloned().collect()
    }

    /// Oldest first.
    pub fn list(&self) -> Vec<ForkInfo> {
        let mut forks = self.all();
        forks.sort_by_key(|fork| fork.opened);
        let info = |fork: &Arc<LiveFork>| ForkInfo {
            id: fork.watcher.id().to_string(),
            owner: fork.owner.name.clone(),
            base: fork.watcher.base().number.0,
            bytes: fork.watcher.bytes(),
            idle_ms: fork.watcher.idle().as_millis() as u64,
            age_ms: fork.opened.elapsed().as_millis() as u64,
        };
        forks.iter().map(info).collect()
    }
}

impl Evictable for LiveFork {
    fn account(&self) -> &Account {
        &self.owner
    }

    fn holder(&self) -> &Arc<Holder> {
        self.place.holder()
    }

    fn watcher(&self) -> &ForkWatcher {
        &self.watcher
    }

    fn evict(&self, reason: &str) {
        let _ = self.signals.try_send(Signal::Lost(self.watcher.revoke(reason)));
    }
}
