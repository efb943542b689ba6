//! Carries queries to one holder. Those that wait meanwhile share the next request, so the
//! cost of a request is spread over more reads as the load rises.

use crate::base::query::{Query, Reply};
use crate::peers::{Link, PeerId, Request};
use forkwood_trees::{Code, Result};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{Semaphore, mpsc, oneshot};

const QUEUED_QUERIES: usize = 4096;
const REQUESTS_IN_FLIGHT: usize = 4;
/// A request takes no further query once it has this many records and keys.
const REQUEST_ITEMS: usize = 1024;
const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(4);
const MOST_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// How long a holder that was slow or failed is asked last.
const SHUNNED_FOR: Duration = Duration::from_secs(1);

type Parcel = (Arc<Query>, oneshot::Sender<Result<Reply>>);

pub(super) struct Courier {
    queue: mpsc::Sender<Parcel>,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    /// A moving average.
    latency: Duration,
    shunned_at: Option<Instant>,
}

impl Courier {
    /// Its task ends when it is dropped.
    pub fn start(link: Link, holder: PeerId) -> Self {
        let (queue, parcels) = mpsc::channel(QUEUED_QUERIES);
        link.runtime.clone().spawn(carry(link, holder, parcels));
        Self { queue, health: Mutex::default() }
    }

    pub async fn ask(&self, query: Arc<Query>) -> Result<Reply> {
        let (sent_at, (reply, replied)) = (Instant::now(), oneshot::channel());
        // If the queue is gone, so is `reply`, and the wait below reports it.
        let _ = self.queue.send((query, reply)).await;
        let reply =
            replied.await.map_err(|_| Code::Unavailable.because("a holder gave no reply"))??;
        let latency = &mut self.health.lock().latency;
        *latency = (*latency * 15 + sent_at.elapsed()) / 16;
        Ok(reply)
    }

    /// How long to wait before asking another copy too. It follows the latency, so that hedging
    /// does not add load when every holder is busy.
    pub fn hedge_delay(&self) -> Duration {
        (self.health.lock().latency * 4).clamp(LEAST_HEDGE_DELAY, MOST_HEDGE_DELAY)
    }

    pub fn shun(&self) {
        self.health.lock().shunned_at = Some(Instant::now());
    }

    pub fn is_shunned(&self, now: Instant) -> bool {
        self.health.lock().shunned_at.is_some_and(|at| now - at < SHUNNED_FOR)
    }
}

async fn carry(link: Link, holder: PeerId, mut parcels: mpsc::Receiver<Parcel>) {
    let turns = Arc::new(Semaphore::new(REQUESTS_IN_FLIGHT));
    while let (Ok(turn), Some(first)) = (turns.clone().acquire_owned().await, parcels.recv().await)
    {
        let (mut queries, mut askers, mut items) = (Vec::new(), Vec::new(), 0);
        let mut next = Some(first);
        while let Some((query, asker)) = next {
            // Another copy may have answered while this one waited.
            if !asker.is_closed() {
                items += query.items();
                queries.push(query);
                askers.push(asker);
            }
            next = (items < REQUEST_ITEMS).then(|| parcels.try_recv().ok()).flatten();
        }
        if askers.is_empty() {
            continue;
        }
        let replies = link.ask::<Vec<Result<Reply>>>(holder, &Request::Read(queries));
        tokio::spawn(async move {
            let replies = replies.await.unwrap_or_else(|error| vec![Err(error); askers.len()]);
            askers.into_iter().zip(replies).for_each(|(asker, reply)| drop(asker.send(reply)));
            drop(turn);
        });
    }
}
