//! Carries queries to one holder. Those that wait meanwhile share the next request, so the
//! cost of a request is spread over more reads as the load rises.

use super::dispatch::Dispatcher;
use crate::base::query::{Query, Reply, decode_replies};
use crate::peers::{Link, PeerId, Request};
use forkwood_trees::{Code, Result};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

const REQUESTS_IN_FLIGHT: usize = 16;
/// A request takes no further parcel once it has this many queries.
const REQUEST_QUERIES: usize = 256;
const LEAST_HEDGE_DELAY: Duration = Duration::from_millis(4);
const MOST_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// How long a holder that was outrun is asked last.
const SHUNNED_FOR: Duration = Duration::from_secs(1);

type Parcel = (Vec<Query>, oneshot::Sender<Vec<Result<Reply>>>);

pub(super) struct Courier {
    holder: PeerId,
    load: Mutex<Load>,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Load {
    /// Each has a reader that waits for it, or had one when the courier last tried to leave.
    parcels: VecDeque<Parcel>,
    /// Whether the dispatcher knows of them.
    is_announced: bool,
    requests_in_flight: usize,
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
    pub fn new(holder: PeerId) -> Self {
        Self { holder, load: Mutex::default(), health: Mutex::default() }
    }

    /// Queues the queries at once, and gives one result for each.
    pub fn ask<'a>(
        self: &'a Arc<Self>,
        dispatcher: &Dispatcher,
        queries: Vec<Query>,
    ) -> impl Future<Output = Vec<Result<Reply>>> + use<'a> {
        let (asked_at, count, (reply, replied)) =
            (Instant::now(), queries.len(), oneshot::channel());
        let mut load = self.load.lock();
        load.parcels.push_back((queries, reply));
        if !std::mem::replace(&mut load.is_announced, true) {
            dispatcher.load(self);
        }
        async move {
            let mut replies = replied.await.unwrap_or_default();
            if replies.first().is_some_and(Result::is_ok) {
                let latency = &mut self.health.lock().latency;
                *latency = (*latency * 15 + asked_at.elapsed()) / 16;
            }
            replies.resize_with(count, || Err(Code::Unavailable.because("a holder gave no reply")));
            replies
        }
    }

    /// Hands `send` the requests that there is room for, each of which gives its round trip.
    /// Returns whether no parcel is left.
    pub fn leave(
        self: &Arc<Self>,
        link: &Link,
        mut send: impl FnMut(BoxFuture<'static, Duration>),
    ) -> bool {
        loop {
            let mut load = self.load.lock();
            // Another copy may have answered while a parcel waited.
            load.parcels.retain(|(_, asker)| !asker.is_closed());
            load.is_announced = !load.parcels.is_empty();
            if !load.is_announced || load.requests_in_flight == REQUESTS_IN_FLIGHT {
                return !load.is_announced;
            }
            let (mut queries, mut askers) = (Vec::new(), Vec::new());
            while queries.len() < REQUEST_QUERIES
                && let Some((more, asker)) = load.parcels.pop_front()
            {
                askers.push((more.len(), asker));
                queries.extend(more);
            }
            load.requests_in_flight += 1;
            drop(load);

            let (courier, count, sent_at) = (self.clone(), queries.len(), Instant::now());
            let replies = link.ask_raw(self.holder, &Request::Read(queries));
            send(Box::pin(async move {
                let replies = replies.await.and_then(|message| decode_replies(&message));
                let replies = replies.unwrap_or_else(|error| vec![Err(error); count]);
                let mut replies = replies.into_iter();
                for (count, asker) in askers {
                    let _ = asker.send(replies.by_ref().take(count).collect());
                }
                courier.load.lock().requests_in_flight -= 1;
                sent_at.elapsed()
            }));
        }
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
