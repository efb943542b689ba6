//! A fork's life: its lease, and the reason that it ended.

use super::state::State;
use crate::trail::Holding;
use forkwood_trees::{Code, Error, ForkId, Header, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// A request that adds this much has its holdings counted before the next can take them away.
const MUCH_GROWTH_BYTES: u64 = 1 << 20;
const CLOSED: &str = "it was closed";

/// Observes a fork, or ends it, while something else is running it.
#[derive(Clone)]
pub struct ForkWatcher(Arc<Shared>);

struct Shared {
    id: ForkId,
    base: Arc<Header>,
    slot: Mutex<Slot>,
    ended: Notify,
}

struct Slot {
    /// Taken out while operations run, and when the fork is lost.
    state: Option<State>,
    lost: Option<Error>,
    last_use: Instant,
    bytes: u64,
    /// The holdings as they were last counted, for when `state` is out.
    holdings: Vec<Holding>,
    holdings_are_wanted: bool,
}

impl ForkWatcher {
    pub(super) fn new(state: State) -> Self {
        let (base, last_use) = (state.view.base().clone(), Instant::now());
        let slot = Mutex::new(Slot {
            state: Some(state),
            lost: None,
            last_use,
            bytes: 0,
            holdings: Vec::new(),
            holdings_are_wanted: false,
        });
        Self(Arc::new(Shared { id: ForkId(rand::random()), base, slot, ended: Notify::new() }))
    }

    /// The random name that the fork got when it was made.
    pub fn id(&self) -> ForkId {
        self.0.id
    }

    /// The block that the fork was made from. For a fork of a proposal, the newest committed block
    /// under that when the fork was opened.
    pub fn base(&self) -> &Arc<Header> {
        &self.0.base
    }

    /// About the memory that the fork would hold if it shared nothing.
    pub fn bytes(&self) -> u64 {
        self.0.slot.lock().bytes
    }

    /// The memory that it keeps alive, alone or with others. While operations run on it, this is
    /// as of an earlier call.
    pub fn holdings(&self) -> Vec<Holding> {
        let mut slot = self.0.slot.lock();
        match &slot.state {
            Some(state) => slot.holdings = state.holdings(),
            None => slot.holdings_are_wanted = true,
        }
        slot.holdings.clone()
    }

    /// At most this many of its changes have yet to be hashed.
    pub(super) fn unhashed_changes(&self) -> u64 {
        let slot = self.0.slot.lock();
        let cursors = slot.state.iter().flat_map(|state| &state.view.cursors);
        cursors.map(|cursor| u64::from(cursor.unhashed_changes())).sum()
    }

    /// `None` if the fork is lost or running. Keep it brief, since it holds a lock.
    pub(super) fn with_state<T>(&self, brief: impl FnOnce(&mut State) -> T) -> Option<T> {
        self.0.slot.lock().state.as_mut().map(brief)
    }

    /// The time since the fork's lease was last renewed.
    pub fn idle(&self) -> Duration {
        self.0.slot.lock().last_use.elapsed()
    }

    /// `fork_not_found` with the reason, once the fork is gone.
    pub fn lost(&self) -> Option<Error> {
        let slot = self.0.slot.lock();
        let revoked = slot.state.as_ref().and_then(|state| state.view.revoked());
        match revoked.map(str::to_owned) {
            None => slot.lost.clone(),
            Some(reason) => {
                drop(slot);
                Some(self.revoke(&reason))
            }
        }
    }

    /// Renews the lease.
    pub fn touch(&self) -> Result<()> {
        self.0.slot.lock().last_use = Instant::now();
        self.lost().map_or(Ok(()), Err)
    }

    /// Ends the fork, and returns what it answers from now on. The first reason stays.
    pub fn revoke(&self, reason: &str) -> Error {
        self.end(gone(reason))
    }

    /// [`ForkWatcher::revoke`] at its owner's wish.
    pub fn close(&self) -> Error {
        self.revoke(CLOSED)
    }

    /// Whether it ended by [`ForkWatcher::close`].
    pub fn is_closed(&self) -> bool {
        self.lost() == Some(gone(CLOSED))
    }

    /// Returns once the fork has ended, with what it answers from then on. Whoever runs operations
    /// on it can stop them then, by dropping their future.
    pub async fn until_ended(&self) -> Error {
        loop {
            let ended = self.0.ended.notified();
            if let Some(lost) = self.0.slot.lock().lost.clone() {
                return lost;
            }
            ended.await;
        }
    }

    /// Ends the fork if its lease has run out. Returns whether it is still alive.
    #[doc(hidden)]
    pub fn sweep(&self, lease: Duration) -> bool {
        let slot = self.0.slot.lock();
        let expired = slot.state.is_some() && slot.last_use.elapsed() > lease;
        drop(slot);
        if expired {
            self.revoke(&format!("its lease ran out after {lease:?} without use"));
        }
        self.lost().is_none()
    }

    pub(super) fn end(&self, cause: Error) -> Error {
        if cause.code != Code::ForkNotFound {
            return self.revoke(&cause.message);
        }
        let mut slot = self.0.slot.lock();
        slot.bytes = 0;
        slot.holdings.clear();
        let _state = slot.state.take();
        let lost = slot.lost.get_or_insert(cause).clone();
        drop(slot);
        self.0.ended.notify_waiters();
        lost
    }

    pub(super) fn take(&self) -> Result<State> {
        self.touch()?;
        let state = self.0.slot.lock().state.take();
        state.ok_or_else(|| self.revoke("an operation on it was abandoned half way"))
    }

    pub(super) fn put_back(&self, state: State) {
        let mut slot = self.0.slot.lock();
        if slot.lost.is_none() {
            let has_grown_much = state.bytes() > slot.bytes + MUCH_GROWTH_BYTES;
            (slot.bytes, slot.last_use) = (state.bytes(), Instant::now());
            if std::mem::take(&mut slot.holdings_are_wanted) || has_grown_much {
                slot.holdings = state.holdings();
            }
            slot.state = Some(state);
        }
    }
}

fn gone(reason: &str) -> Error {
    Code::ForkNotFound.because(format!("the fork is gone: {reason}"))
}
