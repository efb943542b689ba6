//! When messages that their clients do not take have held up a claim for too long, and whose go.

use super::{Claim, Class, ClientId, Ledger, Level, Shortage, Use, Waiter};
use std::{
    cmp::Reverse,
    collections::HashMap,
    time::{Duration, Instant},
};

/// How long a client's stuck messages may hold up its own claims. Its idle forks have by then
/// given up the responses that they can do without.
const OWN_STALL_TIMEOUT: Duration = Duration::from_secs(12);
/// How long they may hold up others' large claims. It outlasts the pauses that lose no fork.
pub(super) const LARGE_STALL_TIMEOUT: Duration = Duration::from_secs(6);
/// How long they may hold up others' small claims and commits.
pub(super) const SMALL_STALL_TIMEOUT: Duration = Duration::from_millis(100);
/// Messages weigh in full once they are this old, so that one on its way out is not taken for stuck.
const RIPE_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Stalls {
    /// When messages were last taken back for another client's claim of each class.
    ended_at: HashMap<Class, Instant>,
    /// Each client's messages, weighed by their age.
    ripe_bytes: HashMap<ClientId, u64>,
    weighed_at: Option<Instant>,
}

impl Class {
    fn stall_timeout(self) -> Duration {
        match self {
            Self::Upload | Self::Large => LARGE_STALL_TIMEOUT,
            Self::Small | Self::Commit => SMALL_STALL_TIMEOUT,
        }
    }
}

impl Waiter {
    fn waits_for_its_own(&self) -> bool {
        matches!(self.blocked, Some((Level::Client(_), _)))
    }
}

impl Stalls {
    /// Whether a claim has waited out its timeout, though messages were taken back meanwhile. That
    /// is no reason to take back more, as those now in its way may be moving.
    pub fn is_overdue(&self, waiter: &Waiter, now: Instant) -> bool {
        let class = waiter.claim.class;
        self.ended_at.get(&class).is_some_and(|at| *at >= waiter.asked_at)
            && now >= waiter.asked_at + class.stall_timeout()
            && !waiter.waits_for_its_own()
    }
}

impl Ledger {
    /// The stuck messages that have kept claims waiting for too long.
    pub(super) fn stalls(&mut self, now: Instant) -> Vec<Shortage> {
        self.weigh_messages(now);
        let (mut shortages, mut ended) = (Vec::new(), Vec::new());
        for head in self.waiting.values().map(|queue| &queue[0]) {
            let Some((level, since)) = head.blocked else { continue };
            let is_due = match head.waits_for_its_own() {
                true => now >= since + OWN_STALL_TIMEOUT,
                false => now >= since + head.claim.class.stall_timeout(),
            };
            let in_the_way = if is_due { self.in_the_way(&head.claim, level) } else { Vec::new() };
            if !in_the_way.is_empty() && !head.waits_for_its_own() {
                ended.push((head.claim.class, now));
            }
            shortages.extend(in_the_way);
        }
        self.stalls.ended_at.extend(ended);
        shortages
    }

    /// The messages that must go for a claim to fit, of the clients that have the most.
    fn in_the_way(&self, claim: &Claim, level: Level) -> Vec<Shortage> {
        let held = self.held(level);
        let wanted_bytes = held.total_bytes() - held.bytes_for(Use::Work) + claim.bytes;
        let mut left_bytes = wanted_bytes.saturating_sub(self.ceiling_bytes(level, claim.class));
        let mut clients: Vec<_> = self.clients_at(level).collect();
        clients.sort_by_key(|(client, _)| Reverse(self.stalls.ripe_bytes[client]));
        let shortages = clients.into_iter().map(|(client, held)| {
            let bytes = left_bytes.min(held.message_bytes());
            left_bytes -= bytes;
            Shortage { client, bytes, is_of_messages: true }
        });
        shortages.filter(|shortage| shortage.bytes > 0).collect()
    }

    fn weigh_messages(&mut self, now: Instant) {
        let Stalls { ripe_bytes, weighed_at, .. } = &mut self.stalls;
        let passed = weighed_at.replace(now).map_or(RIPE_AGE, |at| now - at);
        let ripened = passed.div_duration_f64(RIPE_AGE);
        let weights = self.clients.iter().map(|(client, held)| {
            let (bytes, before) = (held.message_bytes(), ripe_bytes.get(client).unwrap_or(&0));
            (*client, bytes.min(before.saturating_add((bytes as f64 * ripened) as u64)))
        });
        *ripe_bytes = weights.collect();
    }
}
