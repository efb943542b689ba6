//! Carries rounds to one holder, several to a message.
//!
//! Only a few messages are in flight. Small rounds wait for the [`Beat`] before they come here, so
//! a queue forms only for large ones, or for a holder that is slow. In it, clients take [`Turns`].
//!
//! A holder is judged by the messages that it has, never by how long a round has queued here. So a
//! long queue makes nobody ask twice, and overload does not feed itself.

use super::beat::Beat;
use super::connection::RoundSize;
use super::convoy::Convoy;
use super::lateness::Lateness;
use super::line::{Exchange, Line};
use super::message;
use super::pace::Pace;
use super::round::{Errand, Round};
use super::turns::Turns;
use bytes::Bytes;
use forkwood_state::base::Cut;
use forkwood_state::base::manifest::StateDigest;
use forkwood_state::base::query::Reply;
use forkwood_state::chain::Chain;
use forkwood_trees::{Code, Result, ServerId};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard, RwLock};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A round with this many queries fills a message, and queues apart from the small ones.
const LARGE_ROUND_QUERIES: usize = 256;
const LANES: [RoundSize; 2] = [RoundSize::Small, RoundSize::Large];
/// A message takes no further round once it has this many queries: for small and for large rounds.
/// On a wide copy the second is multiplied.
const MESSAGE_QUERIES: [usize; 2] = [1024, 512];
/// The messages in flight to one holder, likewise.
const MESSAGES_IN_FLIGHT: [usize; 2] = [4, 8];
/// The least time allowed for a reply, for small and for large rounds. Large rounds come in bursts,
/// whose last message takes many times as long as their first.
const MIN_ALLOWANCES: [Duration; 2] = [Duration::from_millis(4), Duration::from_millis(100)];
const MAX_ALLOWANCE: Duration = Duration::from_secs(1);
/// A holder whose reply was of no use is asked last for this long.
const FAILURE_PENALTY: Duration = Duration::from_secs(1);
/// One that took twice too long over a large message gets no large round for this long, if another
/// copy can take it. Trials would cost too much, so this is all that is known of its disk.
const BULK_PENALTY: Duration = Duration::from_secs(20);
/// A holder counts as down once it has answered nothing for this long after a reply was due.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);

/// The way to the holders, and the chain that their replies must be of.
pub(super) struct Wire {
    exchange: Exchange,
    chain: Arc<RwLock<Chain>>,
    beat: Mutex<Beat<(Arc<Batcher>, Queued)>>,
    convoy: Mutex<Convoy<(Arc<Batcher>, Queued)>>,
    /// For small messages, and for large ones.
    lateness: [Mutex<Lateness>; 2],
}

impl Wire {
    pub fn new(exchange: Exchange, chain: Arc<RwLock<Chain>>) -> Self {
        Self {
            exchange,
            chain,
            beat: Mutex::default(),
            convoy: Mutex::default(),
            lateness: <_>::default(),
        }
    }

    /// Whether rounds are so few that more messages would delay none of them.
    pub fn is_calm(&self, now: Instant) -> bool {
        self.beat.lock().is_calm(now)
    }

    /// Gives a round to each of its holders, at once or on the next beat. One that has been out
    /// before is late already.
    pub fn send(
        self: &Arc<Self>,
        round: &Arc<Round>,
        errands: Vec<(&Arc<Batcher>, Errand)>,
        has_been_out: bool,
        now: Instant,
    ) {
        let queued = |(to, errand): (&Arc<Batcher>, _)| (to.clone(), (round.clone(), errand, now));
        let errands = errands.into_iter().map(queued);
        if !has_been_out && round.widening > 1 {
            let mut convoy = self.convoy.lock();
            convoy.add(errands, round.queries.len(), round.widening * MESSAGE_QUERIES[1], now);
            return self.send_convoy(convoy, now);
        }
        if has_been_out || is_large(round) {
            return self.hand_over(lane_of(round), errands.collect());
        }
        let mut beat = self.beat.lock();
        beat.add(round.client, errands, now);
        self.send_due(beat, now);
    }

    fn send_due(
        self: &Arc<Self>,
        mut beat: MutexGuard<Beat<(Arc<Batcher>, Queued)>>,
        now: Instant,
    ) {
        let due = beat.take_due(now);
        let needs_timer = beat.due_at().is_some() && !std::mem::replace(&mut beat.is_timed, true);
        drop(beat);
        if needs_timer {
            self.exchange.link.runtime.spawn(self.clone().keep_time());
        }
        self.hand_over(0, due);
    }

    /// Mostly a new round or a reply sets the beat off sooner than the timer can.
    async fn keep_time(self: Arc<Self>) {
        let next = || {
            let mut beat = self.beat.lock();
            beat.is_timed = beat.due_at().is_some();
            beat.due_at()
        };
        while let Some(due_at) = next() {
            tokio::time::sleep_until(due_at.into()).await;
            self.send_due(self.beat.lock(), Instant::now());
        }
    }

    fn send_convoy(
        self: &Arc<Self>,
        mut convoy: MutexGuard<Convoy<(Arc<Batcher>, Queued)>>,
        now: Instant,
    ) {
        let due = convoy.take_due(now);
        if let Some(due_at) = convoy.due_at().filter(|_| !convoy.is_timed) {
            convoy.is_timed = true;
            let wire = self.clone();
            self.exchange.link.runtime.spawn(async move {
                tokio::time::sleep_until(due_at.into()).await;
                let mut convoy = wire.convoy.lock();
                convoy.is_timed = false;
                wire.send_convoy(convoy, Instant::now());
            });
        }
        drop(convoy);
        self.hand_over(1, due);
    }

    fn hand_over(self: &Arc<Self>, lane: usize, errands: Vec<(Arc<Batcher>, Queued)>) {
        let mut batchers = Vec::new();
        for (batcher, queued) in errands {
            batcher.state.lock().queues[lane].push(queued);
            if !batchers.iter().any(|other| Arc::ptr_eq(other, &batcher)) {
                batchers.push(batcher);
            }
        }
        batchers.iter().for_each(|batcher| batcher.send_queued(self, lane));
    }

    /// After a restore, a holder may have other blocks under the same numbers. A reply of a block
    /// past the window's oldest is let through, since each round refuses it.
    fn read(&self, reply: Bytes) -> Result<Reply> {
        let reply = message::take_reply(reply)?;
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
    line: Line,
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
    slow_in_bulk_at: Option<Instant>,
}

#[derive(Default)]
struct Queue {
    rounds: Turns<Queued>,
    /// When each message in flight was sent.
    sent_at: Vec<Instant>,
    /// A moving average over its messages.
    round_trip: Duration,
    /// When a reply is [late](Lateness), once that is known.
    late_after: Option<Duration>,
}

/// A round, what one holder is to answer for, and since when.
type Queued = (Arc<Round>, Errand, Instant);

pub(super) fn is_large(round: &Round) -> bool {
    round.queries.len() >= LARGE_ROUND_QUERIES
}

fn lane_of(round: &Round) -> usize {
    usize::from(is_large(round))
}

impl State {
    /// The time within which a reply is due. It follows the round trip, so that hedging adds no
    /// load when every holder is busy.
    fn allowance(&self, lane: usize) -> Duration {
        (self.queues[lane].round_trip * 4).clamp(MIN_ALLOWANCES[lane], MAX_ALLOWANCE)
    }

    /// The wait before another copy is asked too.
    fn hedge_delay(&self, lane: usize) -> Duration {
        self.queues[lane].late_after.unwrap_or(MAX_ALLOWANCE).min(self.allowance(lane))
    }

    fn note_reply(
        &mut self,
        lane: usize,
        took: Duration,
        lateness: &Mutex<Lateness>,
        now: Instant,
    ) {
        // One stall says little about the next message.
        let most = 2 * self.allowance(lane);
        let queue = &mut self.queues[lane];
        queue.round_trip = (queue.round_trip * 7 + took.min(most)) / 8;
        self.replied_at = Some(now);
        if lane == 0 {
            let typical = self.pace.note(took, now).filter(|_| !self.pace.was_near(now));
            queue.late_after = typical.map(|typical| lateness.lock().of_small(took, typical));
        } else if took > 2 * *queue.late_after.insert(lateness.lock().of_large(took)) {
            self.slow_in_bulk_at = Some(now);
        }
    }

    /// The deadlines of the oldest message in flight, as if it had left no earlier than `since`.
    fn deadlines(&self, lane: usize, since: Option<Instant>) -> Option<Deadlines> {
        let sent_at = self.queues[lane].sent_at.iter().min().copied().max(since)?;
        let heard_at = self.replied_at.unwrap_or(sent_at);
        let down_at = sent_at.max(heard_at) + self.allowance(lane) + SILENCE_TIMEOUT;
        Some(Deadlines { overdue_at: sent_at + self.hedge_delay(lane), down_at })
    }
}

impl Queue {
    fn push(&mut self, queued: Queued) {
        self.rounds.push(queued.0.client, queued);
    }

    /// Takes the next message's rounds, if there are any and it may leave.
    fn next_batch(&mut self, lane: usize, now: Instant) -> Option<Vec<Queued>> {
        // Other holders may have finished a round while it waited.
        self.rounds.retain(|(round, ..)| round.is_open());
        if self.rounds.is_empty() || self.sent_at.len() >= MESSAGES_IN_FLIGHT[lane] {
            return None;
        }
        let mut queries = 0;
        let fits = |(round, errand, _): &Queued| {
            let had_room = queries < round.widening * MESSAGE_QUERIES[lane];
            queries += round.count(errand.trees);
            had_room
        };
        self.sent_at.push(now);
        Some(self.rounds.take_while(fits))
    }
}

impl Batcher {
    pub fn new(holder: ServerId, cut: Cut) -> Self {
        Self { holder, line: Line::new(holder, cut), state: Mutex::default() }
    }

    /// The earliest time at which a round that is given to it now can be overdue.
    pub fn overdue_at(&self, round: &Round, now: Instant) -> Instant {
        now + self.state.lock().hedge_delay(lane_of(round))
    }

    /// The deadlines of a round that was queued at `asked_at`. They move on with every reply.
    pub fn deadlines(&self, round: &Round, asked_at: Instant) -> Deadlines {
        let deadlines = self.state.lock().deadlines(lane_of(round), Some(asked_at));
        deadlines.expect("they count from `asked_at` at the earliest")
    }

    /// Sends what has queued, in as many messages as may be in flight.
    fn send_queued(self: &Arc<Self>, wire: &Arc<Wire>, lane: usize) {
        loop {
            let sent_at = Instant::now();
            let Some(batch) = self.state.lock().queues[lane].next_batch(lane, sent_at) else {
                return;
            };
            let batch = Arc::<[Queued]>::from(batch);
            let (batcher, from, sent) = (self.clone(), wire.clone(), batch.clone());
            let then = move |reply: Result<Bytes>| {
                let reply = reply.and_then(|reply| from.read(reply));
                batcher.take_reply(&from, lane, &sent, sent_at, reply);
            };
            let lists = batch.iter().flat_map(|(round, errand, _)| round.encoded(errand.trees));
            self.line.post(&wire.exchange, LANES[lane], lists, sent_at, Box::new(then));
        }
    }

    fn take_reply(
        self: &Arc<Self>,
        wire: &Arc<Wire>,
        lane: usize,
        batch: &[Queued],
        sent_at: Instant,
        reply: Result<Reply>,
    ) {
        let now = Instant::now();
        let (mut first_query, mut is_of_use, mut has_ended_a_round) = (0, true, false);
        for (round, errand, queued_at) in batch {
            let wait = sent_at.saturating_duration_since(*queued_at);
            let was_open = round.is_open();
            is_of_use &= round.deliver(self.holder, errand, reply.as_ref(), first_query, wait);
            has_ended_a_round |= was_open && !round.is_open();
            first_query += round.count(errand.trees) as u32;
        }

        let mut state = self.state.lock();
        state.failed_at = (!is_of_use).then_some(now);
        if reply.is_ok() {
            state.note_reply(lane, now - sent_at, &wire.lateness[lane], now);
        }
        let queue = &mut state.queues[lane];
        let at = queue.sent_at.iter().position(|&at| at == sent_at);
        queue.sent_at.swap_remove(at.expect("each message in flight is listed"));
        let has_queue = !queue.rounds.is_empty();
        drop(state);
        if lane == 0 {
            let mut beat = wire.beat.lock();
            if has_ended_a_round {
                beat.note(now - sent_at);
            }
            wire.send_due(beat, now);
        }
        if has_queue {
            self.send_queued(wire, lane);
        }
    }

    pub fn pace(&self) -> MappedMutexGuard<'_, Pace> {
        MutexGuard::map(self.state.lock(), |state| &mut state.pace)
    }

    pub fn is_slow_in_bulk(&self, now: Instant) -> bool {
        self.state.lock().slow_in_bulk_at.is_some_and(|at| now < at + BULK_PENALTY)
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

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_sched::Share;
    use forkwood_state::base::{Effort, PartId, manifest::Manifest};

    async fn round_of(client: &Share) -> Arc<Round> {
        let own = Manifest::new(PartId::TOP, Cut::Whole, Default::default(), vec![0]);
        let round = async move { Round::new(&[], [].into(), Cut::Whole, &own, Effort::Insist) };
        client.run(Box::pin(round)).await.into()
    }

    #[tokio::test]
    async fn a_round_does_not_wait_for_all_that_another_client_has_queued() {
        let (mut queue, now) = (Queue::default(), Instant::now());
        let (greedy, modest) = (Share::default(), Share::default());
        for _ in 0..256 {
            queue.push((round_of(&greedy).await, Errand::default(), now));
        }
        let round = round_of(&modest).await;
        queue.push((round.clone(), Errand::default(), now));
        let mut sent = std::iter::from_fn(|| queue.next_batch(1, now)).flatten();
        assert_eq!(sent.position(|(it, ..)| Arc::ptr_eq(&it, &round)), Some(2));
    }
}
