//! Decides when couriers leave. A request costs both servers far more than the queries in it, so
//! under load all leave together, about once a round trip. Otherwise they leave at once.

use super::courier::Courier;
use crate::peers::Link;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// Requests that a server may send in one round trip, for each server of a copy.
const REQUESTS_A_HOLDER: f32 = 1.0;
/// The round trips' worth of requests that may leave at once after a lull.
const BURST_ROUND_TRIPS: u32 = 2;
/// Bounds the wait, however slow the holders are.
const MOST_ROUND_TRIP: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Dispatcher {
    /// Those with parcels.
    loaded: Mutex<Vec<Arc<Courier>>>,
    bell: Notify,
}

thread_local! {
    /// `Some` while this thread polls work that is [`together`]: whom to tell afterwards.
    static UNTOLD: RefCell<Option<Vec<Arc<Dispatcher>>>> = const { RefCell::new(None) };
}

/// Lets all the queries that `work` asks before it next waits leave in the same requests.
pub(super) async fn together<T>(work: impl Future<Output = T>) -> T {
    let mut work = std::pin::pin!(work);
    std::future::poll_fn(|cx| {
        let outer = UNTOLD.replace(Some(Vec::new()));
        let polled = work.as_mut().poll(cx);
        UNTOLD.replace(outer).iter().flatten().for_each(Dispatcher::tell);
        polled
    })
    .await
}

impl Dispatcher {
    pub fn load(&self, courier: &Arc<Courier>) {
        self.loaded.lock().push(courier.clone());
    }

    /// Call it after giving couriers their parcels.
    pub fn tell(self: &Arc<Self>) {
        UNTOLD.with_borrow_mut(|untold| match untold {
            Some(untold) => untold.push(self.clone()),
            None => self.bell.notify_one(),
        });
    }

    /// Never returns. `holders` share one copy.
    pub async fn run(self: Arc<Self>, link: Link, holders: u16) {
        let (mut in_flight, mut due) = (FuturesUnordered::new(), Vec::<Arc<Courier>>::new());
        let (mut ration, mut is_told) = (Ration::new(holders, Instant::now()), false);
        loop {
            tokio::select! {
                biased;
                Some(round_trip) = in_flight.next() => {
                    ration.note(round_trip);
                    is_told |= !due.is_empty();
                }
                () = self.bell.notified(), if !is_told => is_told = true,
                () = sleep_until(ration.next_at), if is_told => {}
            }
            let now = Instant::now();
            if is_told && (in_flight.is_empty() || now >= ration.next_at) {
                let before = in_flight.len();
                due.append(&mut self.loaded.lock());
                due.retain(|courier| !courier.leave(&link, |request| in_flight.push(request)));
                ration.spend(in_flight.len() - before, now);
                is_told = false;
            }
        }
    }
}

/// A token bucket of requests, which fills at a rate that follows the round trip.
struct Ration {
    requests_a_round_trip: f32,
    /// A moving average.
    round_trip: Duration,
    next_at: Instant,
}

impl Ration {
    fn new(holders: u16, now: Instant) -> Self {
        let requests_a_round_trip = REQUESTS_A_HOLDER * f32::from(holders);
        Self { requests_a_round_trip, round_trip: Duration::ZERO, next_at: now }
    }

    fn note(&mut self, round_trip: Duration) {
        self.round_trip = (self.round_trip * 31 + round_trip.min(MOST_ROUND_TRIP)) / 32;
    }

    fn spend(&mut self, requests: usize, now: Instant) {
        let full_at = now.checked_sub(self.round_trip * BURST_ROUND_TRIPS).unwrap_or(now);
        let cost = self.round_trip.mul_f32(requests as f32 / self.requests_a_round_trip);
        self.next_at = (self.next_at.max(full_at) + cost).min(now + self.round_trip);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_reader_never_waits_and_many_wait_for_a_round_trip_at_most() {
        let (start, round_trip) = (Instant::now(), Duration::from_millis(3));
        let mut ration = Ration::new(9, start);
        (0..1000).for_each(|_| ration.note(round_trip));
        let mut now = start;
        for _ in 0..100 {
            now += round_trip;
            assert!(ration.next_at <= now);
            ration.spend(8, now);
        }
        let busy_from = now;
        for _ in 0..100 {
            ration.spend(8, now);
            assert!(ration.next_at <= now + round_trip);
            now = now.max(ration.next_at);
        }
        assert!(now - busy_from > round_trip * 80);
    }
}
