//! Carries rounds to one holder, several to a message.
//!
//! A message costs both servers far more than the queries in it. So only a few are in flight, and
//! the rounds that queue meanwhile share the next, which leaves as soon as a reply comes. A lone
//! round never waits, and no timer is involved.

use super::round::Round;
use crate::base::parts::PartSet;
use crate::base::query::Reply;
use crate::peers::{Link, Request};
use forkwood_trees::ServerId;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A round with this many queries fills a message, and queues apart from the small ones.
const LARGE_ROUND_QUERIES: usize = 256;
/// A message takes no further round once it has this many queries.
const MESSAGE_QUERIES: usize = 512;
/// For small rounds, and for large ones, which gain nothing by waiting for each other.
const MESSAGES_IN_FLIGHT: [usize; 2] = [2, 8];
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(4);
const MAX_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A holder whose reply was of no use is asked last for this long.
const FAILURE_PENALTY: Duration = Duration::from_secs(1);
/// A holder that has kept a message for this long counts as down.
const DOWN_AFTER: Duration = Duration::from_millis(250);

pub(super) struct Batcher {
    pub holder: ServerId,
    state: Mutex<State>,
}

/// How likely a holder is to answer soon, the likeliest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Sound,
    /// Its last reply was of no use, or its next one is overdue.
    Doubtful,
    Down,
}

#[derive(Default)]
struct State {
    /// For small rounds, and for large ones.
    queues: [Queue; 2],
    failed_at: Option<Instant>,
    /// A moving average over the exchanges of reports, which every holder has whether it is
    /// being read or not.
    distance: Option<Duration>,
}

#[derive(Default)]
struct Queue {
    /// Each with the parts that this holder is to answer for.
    rounds: VecDeque<(Arc<Round>, PartSet, Instant)>,
    /// When each message in flight was sent.
    sent_at: Vec<Instant>,
    /// A moving average over its messages.
    round_trip: Duration,
}

/// One message's rounds.
type Batch = Vec<(Arc<Round>, PartSet, Instant)>;

impl Queue {
    /// Four round trips: a round may wait for one before it leaves.
    fn hedge_delay(&self) -> Duration {
        (self.round_trip * 4).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    /// Takes the next message's rounds, if there are any and it may leave.
    fn next_batch(&mut self, max_in_flight: usize, now: Instant) -> Option<Batch> {
        // Other holders may have finished a round while it waited.
        self.rounds.retain(|(round, ..)| round.is_open());
        if self.rounds.is_empty() || self.sent_at.len() >= max_in_flight {
            return None;
        }
        let (mut batch, mut queries) = (Batch::new(), 0);
        while queries < MESSAGE_QUERIES
            && let Some(queued) = self.rounds.pop_front()
        {
            queries += queued.0.queries.len();
            batch.push(queued);
        }
        self.sent_at.push(now);
        Some(batch)
    }
}

impl Batcher {
    pub fn new(holder: ServerId) -> Self {
        Self { holder, state: Mutex::default() }
    }

    /// Queues the round, and returns how long to wait before asking another copy too. That
    /// follows the round trip, so that hedging adds no load when every holder is busy.
    pub fn ask(
        self: &Arc<Self>,
        link: &Link,
        round: &Arc<Round>,
        parts: PartSet,
        now: Instant,
    ) -> Duration {
        let lane = usize::from(round.queries.len() >= LARGE_ROUND_QUERIES);
        let mut state = self.state.lock();
        let queue = &mut state.queues[lane];
        queue.rounds.push_back((round.clone(), parts, now));
        let batch = queue.next_batch(MESSAGES_IN_FLIGHT[lane], now);
        let hedge_delay = queue.hedge_delay();
        drop(state);
        if let Some(batch) = batch {
            link.runtime.spawn(self.clone().carry(link.clone(), lane, batch, now));
        }
        hedge_delay
    }

    /// Sends `batch`, and then whatever has queued by each reply.
    async fn carry(
        self: Arc<Self>,
        link: Link,
        lane: usize,
        mut batch: Batch,
        mut sent_at: Instant,
    ) {
        loop {
            let lists = batch.iter().map(|(round, ..)| round.encoded.clone()).collect();
            let reply = link.ask::<Reply>(self.holder, &Request::Read(lists)).await;
            let now = Instant::now();
            let (mut first_query, mut is_of_use) = (0, true);
            for (round, parts, queued_at) in &batch {
                let wait = sent_at.saturating_duration_since(*queued_at);
                is_of_use &= round.deliver(parts, reply.as_ref(), first_query, wait);
                first_query += round.queries.len() as u32;
            }

            let mut state = self.state.lock();
            state.failed_at = (!is_of_use).then_some(now);
            let queue = &mut state.queues[lane];
            if reply.is_ok() {
                let round_trip = (now - sent_at).min(MAX_HEDGE_DELAY);
                queue.round_trip = (queue.round_trip * 15 + round_trip) / 16;
            }
            let at = queue.sent_at.iter().position(|&at| at == sent_at);
            queue.sent_at.swap_remove(at.expect("each message in flight is listed"));
            sent_at = Instant::now();
            match queue.next_batch(MESSAGES_IN_FLIGHT[lane], sent_at) {
                Some(next) => batch = next,
                None => return,
            }
        }
    }

    pub fn health(&self, now: Instant) -> Health {
        let state = self.state.lock();
        let small = &state.queues[0];
        let waited = small.sent_at.iter().min().map_or(Duration::ZERO, |&at| now - at);
        if waited > DOWN_AFTER {
            Health::Down
        } else if waited > small.hedge_delay()
            || state.failed_at.is_some_and(|at| now - at < FAILURE_PENALTY)
        {
            Health::Doubtful
        } else {
            Health::Sound
        }
    }

    pub fn note_distance(&self, round_trip: Duration) {
        let distance = &mut self.state.lock().distance;
        // One stall says little about the next exchange.
        let average = |old: Duration| (old * 7 + round_trip.min(old * 2)) / 8;
        *distance = Some(distance.map_or(round_trip, average));
    }

    pub fn distance(&self) -> Option<Duration> {
        self.state.lock().distance
    }
}
