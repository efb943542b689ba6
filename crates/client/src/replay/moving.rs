//! Leaving a server that has become [sluggish](crate::transit), in the middle of a block.
//!
//! A second fork is opened on another server while the first goes on answering. If it answers much
//! sooner, it is given the changes so far. It takes over between two calls, once it lacks only those
//! that were made meanwhile.
//!
//! A new client cannot yet tell what is sluggish, so its fork makes that comparison once anyway.

use super::{ReplayableFork, record::apply};
use crate::{Fork, servers::Link};
use forkwood_trees::Op;
use parking_lot::Mutex;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::Notify,
    task::JoinHandle,
    time::{sleep, timeout},
};

/// Each costs another server a comparison, and if it wins that, the block so far.
const MOST_TRIES: u32 = 4;
/// The calls beside which the second fork is asked too.
const COMPARED_CALLS: usize = 12;
/// A second fork that no call has taken by then is closed.
const STANDBY_LIFE: Duration = Duration::from_secs(1);
/// The longest that a call waits for the second fork to catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Moving {
    tries: u32,
    standby: Option<Standby>,
}

struct Standby {
    making: JoinHandle<Option<()>>,
    fork: Arc<Mutex<Option<Fork>>>,
    /// How many of the record's batches it is given.
    batches: usize,
    called: Arc<Notify>,
}

impl Drop for Standby {
    fn drop(&mut self) {
        self.making.abort();
    }
}

impl Moving {
    /// For when the record starts again, or the fork has changed.
    pub fn cancel(&mut self) {
        self.standby = None;
    }
}

impl ReplayableFork {
    /// Comes before a call of `ops`. Whatever fails here leaves the fork where it is.
    pub(super) async fn leave_if_sluggish(&mut self, ops: &[Op], are_sent: bool) {
        // Validators wait for the server that has published the block.
        if ops.iter().any(|op| matches!(op, Op::Publish)) {
            self.moving = Moving { tries: MOST_TRIES, standby: None };
        }
        if are_sent || !self.is_in_step() {
            return;
        }
        let Some(standby) = &self.moving.standby else { return self.start_standby() };
        standby.called.notify_one();
        let (ready, batches) = (standby.fork.lock().take(), standby.batches);
        if ready.is_some() || standby.making.is_finished() {
            self.moving.cancel();
        }
        let Some(fork) = ready.filter(|_| self.fork.0.link.is_sluggish()) else { return };
        let caught_up = timeout(CATCH_UP_TIMEOUT, apply(&fork, &self.record.changes[batches..]));
        if let Ok(Ok(())) = caught_up.await {
            self.move_to(fork);
        }
    }

    fn start_standby(&mut self) {
        let is_sluggish = self.fork.0.link.is_sluggish();
        let is_new = || self.client.cluster.usual_transit.lock().calls_for_a_comparison();
        if self.moving.tries == MOST_TRIES || !(is_sluggish || self.moving.tries == 0 && is_new()) {
            return;
        }
        self.moving.tries += 1;
        let client = match is_sluggish {
            true => (self.client.known_links().len() > 1).then(|| self.client.clone()),
            false => (self.client.server_beside(&self.fork.0.link))
                .map(|other| self.client.on(other.server.id)),
        };
        let Some(client) = client else { return };
        let (base, left) = (self.base.clone(), self.server());
        let (record, fork) = (self.record.clone(), Arc::<Mutex<Option<Fork>>>::default());
        let (batches, ready) = (record.changes.len(), fork.clone());
        let (own, called) = (self.fork.0.link.clone(), Arc::<Notify>::default());
        let calls = called.clone();
        let making = tokio::spawn(async move {
            let fork = record.open(&client, &base).await.ok().filter(|it| it.server() != left)?;
            is_quicker(&fork, &own, &calls).await.filter(|it| *it)?;
            record.fill(&fork).await.ok()?;
            // Its first path would otherwise wait for all the hashing.
            fork.roots().await.ok()?;
            *ready.lock() = Some(fork);
            sleep(STANDBY_LIFE).await;
            ready.lock().take().map(drop)
        });
        self.moving.standby = Some(Standby { making, fork, batches, called });
    }
}

/// Asks `other` for next to nothing whenever the first fork, on `own`, is `called`.
async fn is_quicker(other: &Fork, own: &Link, called: &Notify) -> Option<bool> {
    let marks = [own, &other.0.link].map(|link| link.transits.lock().mark());
    for _ in 0..COMPARED_CALLS {
        timeout(STANDBY_LIFE, called.notified()).await.ok()?;
        other.sizes().await.ok()?;
    }
    let others = other.0.link.transits.lock().mean_since(marks[1])?;
    Some(own.transits.lock().compare(marks[0], others, Instant::now()))
}
