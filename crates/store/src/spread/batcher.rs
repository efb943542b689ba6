//! Carries rounds to one holder, several to a message.
//!
//! A message costs both servers far more than the queries in it. So only a few are in flight, and
//! the rounds that queue meanwhile share the next, which leaves when a reply comes. Under load they
//! are kept apart in time. A lone round never waits, and no timer is involved.
//!
//! A holder is judged by the messages that it has, never by how long a round has queued here. So a
//! long queue makes nobody ask twice, and overload does not feed itself.

use super::pace::Pace;
use super::round::{Errand, Round};
use crate::base::Cut;
use crate::base::manifest::StateDigest;
use crate::base::query::Reply;
use crate::chain::Chain;
use crate::peers::{Link, Request};
use bytes::Bytes;
use forkwood_trees::{Code, Result, ServerId};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard, RwLock};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A round with this many queries fills a message, and queues apart from the small ones.
const LARGE_ROUND_QUERIES: usize = 256;
/// A message takes no further round once it has this many queries.
const MESSAGE_QUERIES: usize = 512;
/// The messages in flight to one holder: for small rounds, and for large ones, which gain nothing
/// by waiting for each other.
const MESSAGES_IN_FLIGHT: [usize; 2] = [2, 8];
/// The least wait before hedging, for small and for large rounds. Large rounds come in bursts,
/// whose last message takes many times as long as their first.
const MIN_HEDGE_DELAYS: [Duration; 2] = [Duration::from_millis(4), Duration::from_millis(100)];
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// A holder whose reply was of no use is asked last for this long.
const FAILURE_PENALTY: Duration = Duration::from_secs(1);
/// A holder counts as down once it has answered nothing for this long after a reply was due.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);

/// The way to the holders, and the chain that their replies must be of.
pub(super) struct Wire {
    pub link: Link,
    pub chain: Arc<RwLock<Chain>>,
}

impl Wire {
    /// After a restore, a holder may have other blocks under the same numbers. A reply of a block
    /// past the window's oldest is let through, since each round refuses it.
    async fn read(&self, holder: ServerId, request: Request) -> Result<Reply> {
        let reply: Reply = self.link.ask(holder, &request).await?;
        let chain = self.chain.read();
        let is_of_chain = |(block, state)| {
            let own = || chain.lineage(block).next().filter(|_| chain.is_canonical(block));
            block > chain.oldest().number
                || own().is_some_and(|it| StateDigest::of(it.trees.iter().copied()) == state)
        };
        let unusable = || Code::Unavailable.because("its holder is behind, or of another chain");
        reply.state.is_none_or(is_of_chain).then_some(reply).ok_or_else(unusable)
    }
}

pub(super) struct Batcher {
    pub holder: ServerId,
    request: fn(Vec<Bytes>) -> Request,
    state: Mutex<State>,
}

/// How likely a holder is to answer soon, the likeliest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Sound,
    /// The holder's last reply was of no use, or its next one is overdue.
    Doubtful,
    Down,
}

/// When to stop relying on a holder that has a round, if nothing comes from it meanwhile.
pub(super) struct Deadlines {
    /// From then on another copy should be asked too.
    pub overdue_at: Instant,
    pub down_at: Instant,
}

#[derive(Default)]
struct State {
    /// For small rounds, and for large ones.
    queues: [Queue; 2],
    failed_at: Option<Instant>,
    replied_at: Option<Instant>,
    pace: Pace,
}

#[derive(Default)]
struct Queue {
    /// The waiting rounds, each with what this holder is to answer for.
    rounds: VecDeque<(Arc<Round>, Errand, Instant)>,
    /// When each message in flight was sent.
    sent_at: Vec<Instant>,
    /// A moving average over its messages.
    round_trip: Duration,
    /// Whether its last message had several rounds, and room for more.
    is_busy: bool,
}

/// One message's rounds.
type Batch = Vec<(Arc<Round>, Errand, Instant)>;

pub(super) fn is_large(round: &Round) -> bool {
    round.queries.len() >= LARGE_ROUND_QUERIES
}

fn lane_of(round: &Round) -> usize {
    usize::from(is_large(round))
}

impl State {
    /// The wait before another copy is asked too. It follows the round trip, so that hedging adds
    /// no load when every holder is busy.
    fn hedge_delay(&self, lane: usize) -> Duration {
        (self.queues[lane].round_trip * 4).clamp(MIN_HEDGE_DELAYS[lane], MAX_HEDGE_DELAY)
    }

    /// The deadlines of the oldest message in flight, as if it had left no earlier than `since`.
    fn deadlines(&self, lane: usize, since: Option<Instant>) -> Option<Deadlines> {
        let sent_at = self.queues[lane].sent_at.iter().min().copied().max(since)?;
        let delay = self.hedge_delay(lane);
        let heard_at = self.replied_at.unwrap_or(sent_at);
        let down_at = sent_at.max(heard_at) + delay + SILENCE_TIMEOUT;
        Some(Deadlines { overdue_at: sent_at + delay, down_at })
    }
}

impl Queue {
    /// Takes the next message's rounds, if there are any and it may leave.
    fn next_batch(&mut self, max_in_flight: usize, now: Instant) -> Option<Batch> {
        // Other holders may have finished a round while it waited.
        self.rounds.retain(|(round, ..)| round.is_open());
        if self.rounds.is_empty() || self.sent_at.len() >= max_in_flight {
            return None;
        }
        // Messages that leave together come back together, and the second then saves nobody a wait.
        let gap = self.round_trip / max_in_flight as u32;
        if self.is_busy && self.sent_at.iter().any(|&at| now < at + gap) {
            return None;
        }
        let (mut batch, mut queries) = (Batch::new(), 0);
        while queries < MESSAGE_QUERIES
            && let Some(queued) = self.rounds.pop_front()
        {
            queries += queued.0.count(queued.1.trees);
            batch.push(queued);
        }
        self.is_busy = batch.len() > 1 && queries < MESSAGE_QUERIES;
        self.sent_at.push(now);
        Some(batch)
    }
}

impl Batcher {
    pub fn new(holder: ServerId, cut: Cut) -> Self {
        let request =
            if matches!(cut, Cut::Extents(_)) { Request::Read } else { Request::ReadParts };
        Self { holder, request, state: Mutex::default() }
    }

    /// Queues the round, and returns the earliest time at which it can be overdue.
    pub fn ask(
        self: &Arc<Self>,
        wire: &Arc<Wire>,
        round: &Arc<Round>,
        errand: Errand,
        now: Instant,
    ) -> Instant {
        let lane = lane_of(round);
        let mut state = self.state.lock();
        let queue = &mut state.queues[lane];
        queue.rounds.push_back((round.clone(), errand, now));
        let batch = queue.next_batch(MESSAGES_IN_FLIGHT[lane], now);
        let hedge_delay = state.hedge_delay(lane);
        drop(state);
        if let Some(batch) = batch {
            wire.link.runtime.spawn(self.clone().carry(wire.clone(), lane, batch, now));
        }
        now + hedge_delay
    }

    /// The deadlines of a round that was queued at `asked_at`. They move on with every reply.
    pub fn deadlines(&self, round: &Round, asked_at: Instant) -> Deadlines {
        let deadlines = self.state.lock().deadlines(lane_of(round), Some(asked_at));
        deadlines.expect("they count from `asked_at` at the earliest")
    }

    /// Sends `batch`, and then whatever has queued by each reply.
    async fn carry(
        self: Arc<Self>,
        wire: Arc<Wire>,
        lane: usize,
        mut batch: Batch,
        mut sent_at: Instant,
    ) {
        loop {
            let lists = batch.iter().flat_map(|(round, errand, _)| round.encoded(errand.trees));
            let reply = wire.read(self.holder, (self.request)(lists.collect())).await;
            let now = Instant::now();
            let (mut first_query, mut is_of_use) = (0, true);
            for (round, errand, queued_at) in &batch {
                let wait = sent_at.saturating_duration_since(*queued_at);
                is_of_use &= round.deliver(self.holder, errand, reply.as_ref(), first_query, wait);
                first_query += round.count(errand.trees) as u32;
            }

            let mut state = self.state.lock();
            state.failed_at = (!is_of_use).then_some(now);
            if reply.is_ok() {
                // One stall says little about the next message.
                let round_trip = (now - sent_at).min(2 * state.hedge_delay(lane));
                let average = &mut state.queues[lane].round_trip;
                *average = (*average * 7 + round_trip) / 8;
                state.replied_at = Some(now);
                if lane == 0 {
                    state.pace.note(now - sent_at, batch.len(), now);
                }
            }
            let queue = &mut state.queues[lane];
            let at = queue.sent_at.iter().position(|&at| at == sent_at);
            queue.sent_at.swap_remove(at.expect("each message in flight is listed"));
            sent_at = Instant::now();
            match queue.next_batch(MESSAGES_IN_FLIGHT[lane], sent_at) {
                Some(next) => batch = next,
                None => return,
            }
        }
    }

    pub fn pace(&self) -> MappedMutexGuard<'_, Pace> {
        MutexGuard::map(self.state.lock(), |state| &mut state.pace)
    }

    pub fn health(&self, now: Instant) -> Health {
        let state = self.state.lock();
        let deadlines = [0, 1].map(|lane| state.deadlines(lane, None));
        if deadlines.iter().flatten().any(|lane| lane.down_at < now) {
            Health::Down
        } else if deadlines.iter().flatten().any(|lane| lane.overdue_at < now)
            || state.failed_at.is_some_and(|at| now - at < FAILURE_PENALTY)
        {
            Health::Doubtful
        } else {
            Health::Sound
        }
    }
}

#[test]
fn shared_messages_are_kept_apart_and_lone_rounds_never_wait() {
    use crate::base::{Effort, PartId, layout::Layout, manifest::Manifest};
    use forkwood_trees::{TreeId, TreeKind};
    let layouts: Arc<[Layout]> =
        [Layout { tree: TreeId(0), kind: TreeKind::AppendOnly, cut: Cut::Whole }].into();
    let (start, ms) = (Instant::now(), Duration::from_millis);
    let own = Manifest::new(PartId::TOP, Cut::Whole, Default::default(), vec![0]);
    // Queues some rounds, and gives the number in the message that then leaves.
    let send = |queue: &mut Queue, rounds: usize, at_ms: u64| {
        for _ in 0..rounds {
            let round = Round::new(&[], layouts.clone(), Cut::Whole, &own, Effort::Insist);
            queue.rounds.push_back((Arc::new(round), Errand::default(), start));
        }
        queue.next_batch(2, start + ms(at_ms)).map_or(0, |batch| batch.len())
    };
    let queue = &mut Queue { round_trip: ms(8), ..Queue::default() };
    assert_eq!([send(queue, 1, 0), send(queue, 1, 0), send(queue, 1, 7)], [1, 1, 0]);
    let queue = &mut Queue { round_trip: ms(8), ..Queue::default() };
    assert_eq!([send(queue, 3, 0), send(queue, 1, 3), send(queue, 1, 4)], [3, 0, 2]);
}
