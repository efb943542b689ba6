//! The claims that wait for room, and the order in which they get it.

use super::{Claim, Class, Ledger, Level, Ticket, Waiter};
use std::{
    collections::{HashSet, VecDeque},
    task::Waker,
    time::Instant,
};

impl Ledger {
    pub fn waiters(&self) -> usize {
        self.waiting.values().map(VecDeque::len).sum()
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Call [`Ledger::grant`] afterwards.
    pub fn enqueue(&mut self, claim: Claim, waker: Waker) -> Ticket {
        self.last_ticket += 1;
        let (ticket, asked_at) = (self.last_ticket, Instant::now());
        let waiter = Waiter { ticket, claim, waker, asked_at, turn: ticket, blocked: None };
        self.waiting.entry((claim.client, claim.class)).or_default().push_back(waiter);
        ticket
    }

    /// `None` while the claim waits. It will then wake `waker`.
    pub fn decision(
        &mut self,
        ticket: Ticket,
        claim: &Claim,
        waker: &Waker,
    ) -> Option<Result<(), Level>> {
        if let Some(decision) = self.decided.remove(&ticket) {
            return Some(decision);
        }
        let queue = self.waiting.get_mut(&(claim.client, claim.class))?;
        let at = queue.binary_search_by_key(&ticket, |waiter| waiter.ticket).ok()?;
        queue[at].waker.clone_from(waker);
        None
    }

    /// Forgets a claim whose decision nobody will look at. Call [`Ledger::grant`] afterwards.
    pub fn withdraw(&mut self, ticket: Ticket, claim: &Claim) {
        match self.decided.remove(&ticket) {
            Some(Ok(())) => self.subtract(claim.client, claim.usage, claim.bytes),
            Some(Err(_)) => {}
            None => drop(self.remove_waiter(ticket, claim)),
        }
    }

    fn remove_waiter(&mut self, ticket: Ticket, claim: &Claim) -> Waiter {
        let key = (claim.client, claim.class);
        let queue = self.waiting.get_mut(&key).expect("an undecided claim is in its queue");
        let at = queue.binary_search_by_key(&ticket, |waiter| waiter.ticket);
        let waiter = at.ok().and_then(|at| queue.remove(at)).expect("tickets queue in order");
        match queue.front_mut() {
            None => drop(self.waiting.remove(&key)),
            Some(next) if at == Ok(0) => {
                self.last_ticket += 1;
                next.turn = self.last_ticket;
            }
            Some(_) => {}
        }
        waiter
    }

    pub(super) fn decide(&mut self, ticket: Ticket, claim: Claim, decision: Result<(), Level>) {
        self.remove_waiter(ticket, &claim).waker.wake();
        self.decided.insert(ticket, decision);
    }

    /// The first waiter of each client and class, in the order of their turns. Among small claims,
    /// the client with the fewest messages is first, since those ahead may each stick for a timeout.
    pub(super) fn heads(&self) -> Vec<(Ticket, Claim)> {
        let mut heads: Vec<_> = self.waiting.values().map(|queue| &queue[0]).collect();
        heads.sort_by_cached_key(|Waiter { claim, turn, .. }| {
            let held = || self.held(Level::Client(claim.client)).message_bytes();
            ((claim.class == Class::Small).then(held), *turn)
        });
        heads.into_iter().map(|head| (head.ticket, head.claim)).collect()
    }

    /// Grants every waiting claim that has room, and that no other of its class is ahead of.
    pub fn grant(&mut self) {
        while self.has_waiters() && self.grant_heads(Instant::now()) {}
    }

    fn grant_heads(&mut self, now: Instant) -> bool {
        let mut has_granted = false;
        let mut taken_up = HashSet::new();
        for (ticket, claim) in self.heads() {
            // A committer waits behind no reader.
            let queue = |level| (level, claim.class, claim.client.is_reader);
            let is_behind = claim.client.levels().any(|level| taken_up.contains(&queue(level)));
            let blocked_at = match self.check_fits(&claim) {
                Err(own @ Level::Client(_)) => Some(own),
                _ if is_behind => None,
                Ok(()) => {
                    self.add(claim.client, claim.usage, claim.bytes);
                    self.decide(ticket, claim, Ok(()));
                    has_granted = true;
                    continue;
                }
                Err(level) => Some(level),
            };
            let head =
                &mut self.waiting.get_mut(&(claim.client, claim.class)).expect("it waits")[0];
            let since = head.blocked.map_or(now, |(_, since)| since);
            head.blocked = blocked_at.map(|level| (level, since));
            // A small claim holds up no other, unless they keep taking what is freed for it.
            if claim.class != Class::Small || self.stalls.is_overdue(head, now) {
                taken_up.extend(blocked_at.map(queue));
            }
            // A commit has the same headroom as large claims, so later ones could starve it.
            if claim.class == Class::Commit && blocked_at == Some(Level::Everyone) {
                let large = |is_reader| (Level::Everyone, Class::Large, is_reader);
                taken_up.extend([false, true].map(large));
            }
        }
        has_granted
    }
}
