//! When messages that their clients do not take have held up a claim for too long, and whose go.

use super::{Claim, Class, ClientId, Ledger, Level, Shortage, Use, Waiter, Wanted};
use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    time::{Duration, Instant},
};

/// How long a client's stuck messages may hold up its own claims. Its idle forks have by then
/// given up the responses that they can do without.
const OWN_STALL_TIMEOUT: Duration = Duration::from_secs(12);
/// How long they may hold up others' large claims. It outlasts the pauses that lose no fork.
pub(crate) const LARGE_STALL_TIMEOUT: Duration = Duration::from_secs(6);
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
    stuck_bytes: HashMap<ClientId, u64>,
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
    /// Whether others have kept it waiting for its timeout, in all.
    fn is_late(&self, now: Instant) -> bool {
        now >= self.asked_at + self.claim.class.stall_timeout() && !self.waits_for_its_own()
    }

    fn waits_for_its_own(&self) -> bool {
        matches!(self.blocked, Some((Level::Client(_), _)))
    }
}

impl Stalls {
    /// Whether a claim has waited out its timeout, though messages were taken back meanwhile.
    pub fn is_overdue(&self, waiter: &Waiter, now: Instant) -> bool {
        let ended_at = self.ended_at.get(&waiter.claim.class);
        ended_at.is_some_and(|at| *at >= waiter.asked_at) && waiter.is_late(now)
    }
}

impl Ledger {
    /// Whether it is time to find out which clients are stuck, for [`Ledger::set_stuck`].
    pub fn is_congested(&self, now: Instant) -> bool {
        self.waiting.values().any(|queue| now >= queue[0].asked_at + SMALL_STALL_TIMEOUT)
    }

    /// Whether a large claim still waits, after its timeout has cost other clients their messages.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.waiting.values().map(|queue| &queue[0]).any(|head| {
            matches!(head.claim.class, Class::Upload | Class::Large)
                && self.stalls.is_overdue(head, now)
        })
    }

    /// Says how many bytes of messages each client is known not to move on.
    pub fn set_stuck(&mut self, bytes: HashMap<ClientId, u64>) {
        self.stalls.stuck_bytes = bytes;
    }

    /// The messages that have kept claims waiting for too long.
    ///
    /// A line that moves may take any time, as it does with slow clients. So a claim's whole wait
    /// counts only against messages that are stuck, and any go once the line itself has stood still.
    pub(super) fn stalls(&mut self, now: Instant) -> Vec<Shortage> {
        self.weigh_messages(now);
        let heads = || self.waiting.values().map(|queue| &queue[0]);
        let line_of = |head: &Waiter| (head.claim.class, head.claim.client.is_reader);
        let late: HashSet<_> = heads().filter(|head| head.is_late(now)).map(line_of).collect();
        let (mut shortages, mut ended) = (Vec::new(), Vec::new());
        for head in heads() {
            let Some((level, since)) = head.blocked else { continue };
            let (claim, is_own) = (&head.claim, head.waits_for_its_own());
            let timeout = if is_own { OWN_STALL_TIMEOUT } else { claim.class.stall_timeout() };
            let in_the_way = if now >= since + timeout {
                let stuck = self.in_the_way(claim, level, Wanted::StuckMessages);
                let any = self.in_the_way(claim, level, Wanted::AnyMessages);
                let sum = |shortages: &[Shortage]| shortages.iter().map(|it| it.bytes).sum::<u64>();
                if sum(&stuck) == sum(&any) { stuck } else { any }
            } else if !is_own && late.contains(&line_of(head)) {
                self.in_the_way(claim, level, Wanted::StuckMessages)
            } else {
                continue;
            };
            if !in_the_way.is_empty() && !is_own {
                ended.push((claim.class, now));
            }
            shortages.extend(in_the_way);
        }
        self.stalls.ended_at.extend(ended);
        shortages
    }

    /// The messages that must go for a claim to fit, of the clients that have the most.
    fn in_the_way(&self, claim: &Claim, level: Level, of: Wanted) -> Vec<Shortage> {
        let held = self.held(level);
        let wanted_bytes = held.total_bytes() - held.bytes_for(Use::Work) + claim.bytes;
        let mut left_bytes = wanted_bytes.saturating_sub(self.ceiling_bytes(level, claim.class));
        let stuck_bytes = |client| self.stalls.stuck_bytes.get(&client).copied().unwrap_or(0);
        let mut clients: Vec<_> = self.clients_at(level).collect();
        clients.sort_by_key(|(it, _)| Reverse((stuck_bytes(*it), self.stalls.ripe_bytes[it])));
        let shortages = clients.into_iter().map(|(client, held)| {
            let most = if of == Wanted::StuckMessages { stuck_bytes(client) } else { u64::MAX };
            let bytes = left_bytes.min(held.message_bytes()).min(most);
            left_bytes -= bytes;
            Shortage { client, bytes, of }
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
