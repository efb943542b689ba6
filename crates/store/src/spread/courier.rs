//! Carries queries to one holder. Those that wait meanwhile share the next request, so the
//! cost of a request is spread over more reads as the load rises.

use crate::base::query::{Query, Reply};
use crate::peers::{Link, PeerId, Request};
use forkwood_trees::{Code, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::time::{Duration, Instant};
use tokio::sync::{mpsc, oneshot};

const QUEUED_PARCELS: usize = 4096;
/// With this many in flight, the next waits for a reply or for `GAP`, and so gathers more.
const EAGER_REQUESTS: usize = 2;
/// The runtime rounds it up to its next millisecond.
const GAP: Duration = Duration::from_micros(1);
const REQUESTS_IN_FLIGHT: usize = 16;
/// A request takes no further parcel once it has this many queries.
const REQUEST_QUERIES: usize = 256;
const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(4);
const MOST_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// How long a holder that was outrun is asked last.
const SHUNNED_FOR: Duration = Duration::from_secs(1);

type Parcel = (Vec<Query>, oneshot::Sender<Vec<Result<Reply>>>);

pub(super) struct Courier {
    queue: mpsc::Sender<Parcel>,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    /// A moving average.
    latency: Duration,
    shunned_at: Option<Instant>,
    /// From then on it is asked last too, until it has reported again.
    late_at: Option<Instant>,
}

impl Courier {
    /// Its task ends when it is dropped.
    pub fn start(link: Link, holder: PeerId) -> Self {
        let (queue, parcels) = mpsc::channel(QUEUED_PARCELS);
        link.runtime.clone().spawn(carry(link, holder, parcels));
        Self { queue, health: Mutex::default() }
    }

    /// One result for each query.
    pub async fn ask(&self, queries: Vec<Query>) -> Vec<Result<Reply>> {
        let (sent_at, count, (reply, replied)) =
            (Instant::now(), queries.len(), oneshot::channel());
        // If the queue is gone, so is `reply`, and the wait below reports it.
        let _ = self.queue.send((queries, reply)).await;
        let mut replies = replied.await.unwrap_or_default();
        if replies.first().is_some_and(Result::is_ok) {
            let latency = &mut self.health.lock().latency;
            *latency = (*latency * 15 + sent_at.elapsed()) / 16;
        }
        replies.resize_with(count, || Err(Code::Unavailable.because("a holder gave no reply")));
        replies
    }

    /// How long to wait before asking another copy too. It follows the latency, so that hedging
    /// does not add load when every holder is busy.
    pub fn hedge_delay(&self) -> Duration {
        (self.health.lock().latency * 4).clamp(LEAST_HEDGE_DELAY, MOST_HEDGE_DELAY)
    }

    pub fn shun(&self) {
        self.health.lock().shunned_at = Some(Instant::now());
    }

    pub fn expect_report(&self, late_at: Instant) {
        self.health.lock().late_at = Some(late_at);
    }

    pub fn is_healthy(&self, now: Instant) -> bool {
        let health = self.health.lock();
        health.shunned_at.is_none_or(|at| now - at >= SHUNNED_FOR)
            && health.late_at.is_some_and(|at| now < at)
    }
}

async fn carry(link: Link, holder: PeerId, mut parcels: mpsc::Receiver<Parcel>) {
    let (mut in_flight, mut sent_at) = (FuturesUnordered::new(), Instant::now());
    loop {
        let requests = in_flight.len();
        let next = async {
            if requests >= EAGER_REQUESTS {
                tokio::time::sleep_until((sent_at + GAP).into()).await;
            }
            parcels.recv().await
        };
        tokio::select! {
            biased;
            Some(()) = in_flight.next() => {}
            first = next, if requests < REQUESTS_IN_FLIGHT => {
                let Some(first) = first else { return };
                in_flight.extend(request(&link, holder, first, &mut parcels));
                sent_at = Instant::now();
            }
        }
    }
}

/// Sends `first` with whatever waits behind it, unless nobody wants any of it any more.
fn request(
    link: &Link,
    holder: PeerId,
    first: Parcel,
    parcels: &mut mpsc::Receiver<Parcel>,
) -> Option<impl Future<Output = ()> + use<>> {
    let (mut queries, mut askers, mut next) = (Vec::new(), Vec::new(), Some(first));
    while let Some((more, asker)) = next {
        // Another copy may have answered while this one waited.
        if !asker.is_closed() {
            askers.push((more.len(), asker));
            queries.extend(more);
        }
        next = (queries.len() < REQUEST_QUERIES).then(|| parcels.try_recv().ok()).flatten();
    }
    let count = Some(queries.len()).filter(|&count| count > 0)?;
    let replies = link.ask::<Vec<Result<Reply>>>(holder, &Request::Read(queries));
    Some(async move {
        let mut replies = replies.await.unwrap_or_else(|error| vec![Err(error); count]).into_iter();
        for (count, asker) in askers {
            let _ = asker.send(replies.by_ref().take(count).collect());
        }
    })
}
