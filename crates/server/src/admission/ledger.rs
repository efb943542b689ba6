//! The rules of the account: who holds what, which claims fit, and who must give way.
//!
//! Memory is counted at three levels: one client, all readers, and everyone. Each level has a
//! *limit* for what lasts, such as connections and forks' changes. Messages may go past the limit
//! by a *headroom* that depends on their [`Class`], so work in progress can always finish, and a
//! small request always finds room that large ones cannot take.

mod line;
mod stalls;

use crate::settings::config::Sizes;
pub(crate) use stalls::LARGE_STALL_TIMEOUT;
use stalls::Stalls;
use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    task::Waker,
    time::Instant,
};

/// A client that has forks or proposals always gets this many connections, and as many calls. Some
/// may be of its other processes, or dead without the server's knowing.
pub(super) const WAYS_BACK: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) struct ClientId {
    pub number: u64,
    /// Readers cannot take the committers' reserve.
    pub is_reader: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Level {
    Client(ClientId),
    Readers,
    Everyone,
}

impl ClientId {
    pub fn levels(self) -> impl Iterator<Item = Level> {
        let readers = self.is_reader.then_some(Level::Readers);
        [Some(Level::Client(self)), readers, Some(Level::Everyone)].into_iter().flatten()
    }
}

/// What memory is held for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Use {
    Connection,
    Call,
    Fork,
    /// A large request that is arriving, or that waits to run.
    Upload,
    /// A request that is running. The server frees this with no help from the client.
    Work,
    /// A small request, or a response.
    Message,
}

/// Within a class clients take turns, and each one's claims are granted in order. No claim waits
/// for one of another class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub(crate) enum Class {
    Upload,
    Large,
    Small,
    Commit,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    pub client: ClientId,
    pub class: Class,
    pub usage: Use,
    pub bytes: u64,
    /// The part of `bytes` that may stay behind as a fork's changes.
    pub growth_bytes: u64,
    /// For an upload, a guess of what its request will then claim in order to run.
    pub later_bytes: u64,
}

/// What one level holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Held {
    bytes: [u64; 6],
    /// How many connections, calls and forks there are.
    counts: [u64; 3],
    /// Forks' changes. What several forks share counts once.
    pub changes_bytes: u64,
    /// The part of that which was noted since the last count began.
    uncounted_bytes: u64,
    /// What was noted during the last count, and may be in that too, or was let go of since.
    doubtful_bytes: u64,
}

impl Held {
    pub fn bytes_for(&self, usage: Use) -> u64 {
        self.bytes[usage as usize]
    }

    fn lasting_bytes(&self) -> u64 {
        let standing = [Use::Connection, Use::Call, Use::Fork].map(|it| self.bytes_for(it));
        self.changes_bytes + standing.iter().sum::<u64>()
    }

    /// Messages that only their client can move on.
    fn message_bytes(&self) -> u64 {
        self.bytes_for(Use::Upload) + self.bytes_for(Use::Message)
    }

    pub fn total_bytes(&self) -> u64 {
        self.changes_bytes + self.bytes.iter().sum::<u64>()
    }
}

/// Memory that one client must give up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Shortage {
    pub client: ClientId,
    pub bytes: u64,
    pub of: Wanted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wanted {
    /// Its forks' changes, its proposals or its connections.
    WhatLasts,
    /// Only those messages that it is known not to move on.
    StuckMessages,
    AnyMessages,
}

pub(crate) type Ticket = u64;

struct Waiter {
    ticket: Ticket,
    claim: Claim,
    waker: Waker,
    asked_at: Instant,
    /// Its place in line, which it takes when it becomes its client's first.
    turn: Ticket,
    /// Where it lacks room, and since when. Unset while it is behind another claim.
    blocked: Option<(Level, Instant)>,
}

pub(crate) struct Ledger {
    pub sizes: Sizes,
    /// What the server takes from the account for itself, such as the window's index.
    pub server_bytes: u64,
    /// The part of the changes of all forks that no later request can have caused.
    attributed_bytes: u64,
    everyone: Held,
    readers: Held,
    clients: HashMap<ClientId, Held>,
    waiting: BTreeMap<(ClientId, Class), VecDeque<Waiter>>,
    /// Claims that have been granted or refused, until their owners look.
    decided: HashMap<Ticket, Result<(), Level>>,
    last_ticket: Ticket,
    stalls: Stalls,
}

impl Ledger {
    pub fn new(sizes: Sizes) -> Self {
        Self {
            sizes,
            server_bytes: 0,
            attributed_bytes: 0,
            everyone: Held::default(),
            readers: Held::default(),
            clients: HashMap::new(),
            waiting: BTreeMap::new(),
            decided: HashMap::new(),
            last_ticket: 0,
            stalls: Stalls::default(),
        }
    }

    pub fn held(&self, level: Level) -> Held {
        match level {
            Level::Client(client) => self.clients.get(&client).copied().unwrap_or_default(),
            Level::Readers => self.readers,
            Level::Everyone => self.everyone,
        }
    }

    fn change(&mut self, client: ClientId, change: impl Fn(&mut Held)) {
        change(self.clients.entry(client).or_default());
        if client.is_reader {
            change(&mut self.readers);
        }
        change(&mut self.everyone);
    }

    /// One level's count alone, for memory that clients share.
    pub fn bytes_at(&mut self, level: Level, usage: Use) -> &mut u64 {
        let held = match level {
            Level::Client(client) => self.clients.entry(client).or_default(),
            Level::Readers => &mut self.readers,
            Level::Everyone => &mut self.everyone,
        };
        &mut held.bytes[usage as usize]
    }

    /// The most that may last at a level.
    pub fn limit_bytes(&self, level: Level) -> u64 {
        match level {
            Level::Everyone => self.sizes.lasting_bytes.saturating_sub(self.server_bytes),
            Level::Readers => {
                let kept = self.sizes.reserve_bytes + self.headroom_bytes(Class::Small);
                self.limit_bytes(Level::Everyone).saturating_sub(kept)
            }
            Level::Client(client) => {
                let peers = if client.is_reader { Level::Readers } else { Level::Everyone };
                self.limit_bytes(peers) / 100 * self.sizes.share_percent
            }
        }
    }

    fn headroom_bytes(&self, class: Class) -> u64 {
        let Sizes { large_headroom_bytes, small_headroom_bytes, .. } = self.sizes;
        match class {
            Class::Upload => 0,
            Class::Large | Class::Commit => large_headroom_bytes,
            Class::Small => large_headroom_bytes + small_headroom_bytes,
        }
    }

    fn ceiling_bytes(&self, level: Level, class: Class) -> u64 {
        self.limit_bytes(level) + self.headroom_bytes(class)
    }

    pub fn has_room(&self, level: Level, class: Class, bytes: u64) -> bool {
        self.held(level).total_bytes() + bytes <= self.ceiling_bytes(level, class)
    }

    /// Whether an upload's request could run without waiting for other uploads to go.
    fn could_run(&self, upload: &Claim, level: Level) -> bool {
        let (held, limit_bytes) = (self.held(level), self.limit_bytes(level));
        // To wait for a few small uploads would make no room to speak of.
        let free_bytes = limit_bytes.saturating_sub(held.lasting_bytes());
        let bytes = (upload.bytes + upload.later_bytes).min(free_bytes / 4 * 3);
        held.bytes_for(Use::Upload) == 0
            || held.total_bytes() - held.bytes_for(Use::Work) + bytes <= limit_bytes
    }

    /// How much of a claim must fit under the limit, for it to be granted once messages have gone.
    fn need_bytes(&self, claim: &Claim) -> u64 {
        match claim.class {
            // Its client's uploads, which wait behind it, may fill the headroom.
            Class::Large if claim.growth_bytes > 0 => claim.bytes,
            class => claim.bytes.saturating_sub(self.headroom_bytes(class)).max(claim.growth_bytes),
        }
    }

    fn clients_at(&self, level: Level) -> impl Iterator<Item = (ClientId, &Held)> {
        let is_at = move |(client, _): &(&ClientId, _)| client.levels().any(|at| at == level);
        self.clients.iter().filter(is_at).map(|(client, held)| (*client, held))
    }

    /// At a level that is full, a client may still grow if another holds more than it then would.
    /// That other one gives way at the next [`Ledger::review`].
    fn check_may_grow(&self, client: ClientId, bytes: u64) -> Result<(), Level> {
        let own_bytes = || self.held(Level::Client(client)).lasting_bytes() + bytes;
        let is_full = |level| self.held(level).lasting_bytes() + bytes > self.limit_bytes(level);
        let holds_most =
            |level| self.clients_at(level).all(|it| it.1.lasting_bytes() < own_bytes());
        let refusing = client.levels().find(|&at| bytes > 0 && is_full(at) && holds_most(at));
        refusing.map_or(Ok(()), Err)
    }

    fn check_fits(&self, claim: &Claim) -> Result<(), Level> {
        let own = Level::Client(claim.client);
        let uploading_bytes = self.held(own).bytes_for(Use::Upload);
        if claim.class == Class::Upload
            && uploading_bytes > 0
            && uploading_bytes + claim.bytes > self.sizes.uploads_bytes
        {
            return Err(own);
        }
        // It is only a guess, so no other client waits behind it or gives way for it.
        if claim.later_bytes > 0 && !claim.client.levels().all(|at| self.could_run(claim, at)) {
            return Err(own);
        }
        self.check_may_grow(claim.client, self.need_bytes(claim)).map_err(|_| own)?;
        // A client's unread requests can fill its share, and only reading them frees that.
        let is_only_upload = claim.class == Class::Upload && uploading_bytes == 0;
        let class = |at| if is_only_upload && at == own { Class::Large } else { claim.class };
        let is_full = |at| !self.has_room(at, class(at), claim.bytes);
        claim.client.levels().find(|&level| is_full(level)).map_or(Ok(()), Err)
    }

    /// What each stream of a client may send ahead. If all streams did, they would fill half of the
    /// room that is left under the limits.
    pub fn room_per_stream_bytes(&self, client: ClientId) -> u64 {
        let room_at = |level| {
            let held = self.held(level);
            let streams = held.counts[Use::Call as usize] + held.counts[Use::Fork as usize];
            self.limit_bytes(level).saturating_sub(held.total_bytes()) / (2 * (streams + 1))
        };
        client.levels().map(room_at).min().expect("a client has levels")
    }

    /// The most connections, calls or forks at a level.
    pub fn count_limit(&self, level: Level, usage: Use) -> u64 {
        let all = self.sizes.count_limits[usage as usize];
        let readers = all - all / 8;
        let share = |of: u64| (of.saturating_mul(self.sizes.share_percent) / 100).max(1);
        match level {
            Level::Everyone => all,
            Level::Readers => readers,
            Level::Client(client) => share(if client.is_reader { readers } else { all }),
        }
    }

    /// Counts a new connection, call or fork, unless a level has its most and the client has its
    /// `assured` number. Free it by `leave`.
    pub fn enter(&mut self, client: ClientId, usage: Use, assured: u64) -> Result<(), Level> {
        let count = |at| self.held(at).counts[usage as usize];
        let is_full = |at| {
            count(at) >= self.count_limit(at, usage) && count(Level::Client(client)) >= assured
        };
        client.levels().find(|&level| is_full(level)).map_or(Ok(()), Err)?;
        self.change(client, |held| held.counts[usage as usize] += 1);
        Ok(())
    }

    pub fn leave(&mut self, client: ClientId, usage: Use) {
        self.change(client, |held| held.counts[usage as usize] -= 1);
    }

    /// Grants a claim if there is room now, ahead of any that wait.
    pub fn take(&mut self, claim: &Claim) -> Result<(), Level> {
        if !self.is_way_back(claim) {
            self.check_may_grow(claim.client, self.need_bytes(claim))?;
            self.check_fits(claim)?;
        }
        self.add(claim.client, claim.usage, claim.bytes);
        Ok(())
    }

    /// [`Ledger::take`] for a message that exists already, and whose refusal breaks its stream.
    ///
    /// Claims that can wait fill a level to the brim. So this one may borrow against running work,
    /// which ends by itself. Meanwhile the memory that is set aside for sockets covers it.
    pub fn take_arrived(&mut self, claim: &Claim) -> Result<(), Level> {
        let Err(full) = self.take(claim) else { return Ok(()) };
        let fits_with_loan = |at| {
            let held = self.held(at);
            let loan_bytes = held.bytes_for(Use::Work).min(self.sizes.small_headroom_bytes);
            held.total_bytes() + claim.bytes <= self.ceiling_bytes(at, claim.class) + loan_bytes
        };
        let fits = claim.client.levels().all(fits_with_loan);
        fits.then(|| self.add(claim.client, claim.usage, claim.bytes)).ok_or(full)
    }

    /// Counts `bytes` if no claim waits, and every level then holds at most half of its limit.
    pub fn take_spare(&mut self, client: ClientId, usage: Use, bytes: u64) -> bool {
        let has_plenty = |at| self.held(at).total_bytes() + bytes <= self.limit_bytes(at) / 2;
        let is_spare = !self.has_waiters() && client.levels().all(has_plenty);
        if is_spare {
            self.add(client, usage, bytes);
        }
        is_spare
    }

    /// Whether this is one of the first connections or calls of a client that has forks or proposals,
    /// without which it could not resume, commit or end them. The next review makes room for it.
    fn is_way_back(&self, claim: &Claim) -> bool {
        let held = || self.held(Level::Client(claim.client));
        matches!(claim.usage, Use::Connection | Use::Call)
            && held().counts[claim.usage as usize] <= WAYS_BACK
            && held().bytes_for(Use::Fork) + held().changes_bytes > 0
    }

    pub fn add(&mut self, client: ClientId, usage: Use, bytes: u64) {
        self.change(client, |held| held.bytes[usage as usize] += bytes);
    }

    /// Call [`Ledger::grant`] afterwards.
    pub fn subtract(&mut self, client: ClientId, usage: Use, bytes: u64) {
        self.change(client, |held| held.bytes[usage as usize] -= bytes);
    }

    /// Notes that a request has added at most `bytes` to a client's changes, and that the store
    /// now holds `all_bytes` of them. Work that another fork had done already adds nothing.
    pub fn note_growth(&mut self, client: ClientId, bytes: u64, all_bytes: u64) {
        let bytes = bytes.min(all_bytes.saturating_sub(self.attributed_bytes));
        self.attributed_bytes = all_bytes.min(self.attributed_bytes + bytes);
        self.change(client, |held| {
            held.changes_bytes += bytes;
            held.uncounted_bytes += bytes;
        });
        self.everyone.changes_bytes = all_bytes;
    }

    /// Call it before counting for [`Ledger::set_changes`], which may miss what is noted meanwhile.
    pub fn begin_count(&mut self) {
        for held in self.clients.values_mut().chain([&mut self.readers, &mut self.everyone]) {
            held.uncounted_bytes = 0;
        }
    }

    /// Replaces the estimates of [`Ledger::note_growth`] with a count.
    pub fn set_changes(&mut self, bytes: &HashMap<Level, u64>) {
        let set = |level, held: &mut Held| {
            let counted_bytes = bytes.get(&level).copied().unwrap_or(0);
            held.changes_bytes = counted_bytes + held.uncounted_bytes;
            held.doubtful_bytes = counted_bytes.min(held.uncounted_bytes);
        };
        set(Level::Everyone, &mut self.everyone);
        set(Level::Readers, &mut self.readers);
        self.clients.retain(|client, held| {
            set(Level::Client(*client), held);
            *held != Held::default()
        });
        // A write that is running is in the store's total, and is not yet any client's.
        let all_bytes = self.everyone.changes_bytes;
        self.attributed_bytes = match self.everyone.bytes_for(Use::Work) {
            0 => all_bytes,
            work_bytes => {
                self.attributed_bytes.clamp(all_bytes.saturating_sub(work_bytes), all_bytes)
            }
        };
    }

    /// Lowers the limits to `bytes` below what is held, when the process is larger than counted.
    /// Readers keep a quarter of theirs, since the cause may not be a client at all.
    pub fn squeeze(&mut self, bytes: u64) {
        let free = |level| self.limit_bytes(level).saturating_sub(self.held(level).lasting_bytes());
        let wanted_bytes = free(Level::Readers).min(free(Level::Everyone)) + bytes;
        self.server_bytes += wanted_bytes.min(self.limit_bytes(Level::Readers) / 4 * 3);
    }

    /// Refuses the claims that would take their client past its share, and says who must give
    /// way for the others. Call it just after [`Ledger::set_changes`].
    pub fn review(&mut self, now: Instant) -> Vec<Shortage> {
        let claims = self.waiting.values().flatten().map(|waiter| (waiter.ticket, waiter.claim));
        for (ticket, claim) in claims.collect::<Vec<_>>() {
            // A claim that fits without these waits for the next count.
            let doubtful_bytes = self.held(Level::Client(claim.client)).doubtful_bytes;
            let need_bytes = self.need_bytes(&claim).saturating_sub(doubtful_bytes);
            if let Err(level) = self.check_may_grow(claim.client, need_bytes) {
                self.decide(ticket, claim, Err(level));
            }
        }
        self.grant();
        let mut shortages = Vec::new();
        shortages.extend([Level::Readers, Level::Everyone].iter().find_map(|&at| self.excess(at)));
        shortages.extend(self.stalls(now));
        shortages
    }

    /// How much a client must let go of, for neither its waiting claims nor one of `least_bytes` to
    /// be refused.
    pub fn lacking_bytes(&self, client: ClientId, least_bytes: u64) -> u64 {
        let queues = self.waiting.range((client, Class::Upload)..=(client, Class::Commit));
        let needs = queues.flat_map(|(_, queue)| queue).map(|it| self.need_bytes(&it.claim));
        let need_bytes = needs.fold(least_bytes, u64::max);
        let lacking_at = |at| self.held(at).lasting_bytes() + need_bytes - self.limit_bytes(at);
        self.check_may_grow(client, need_bytes).err().map_or(0, lacking_at)
    }

    /// A claim for which that would make room is not refused before the next count.
    pub fn note_release(&mut self, client: ClientId, bytes: u64) {
        self.change(client, |held| held.doubtful_bytes += bytes);
    }

    /// If each client held its `extra_bytes` too: by how much this one would pass its share, and
    /// what the whole account lacks if it would then be the one to give way.
    pub fn excess_with(
        &self,
        client: ClientId,
        extra_bytes: &HashMap<ClientId, u64>,
    ) -> (u64, u64) {
        let bytes_of = |client| {
            self.held(Level::Client(client)).lasting_bytes()
                + extra_bytes.get(&client).unwrap_or(&0)
        };
        let own_bytes = bytes_of(client);
        let holds_most =
            self.clients.keys().chain(extra_bytes.keys()).all(|it| bytes_of(*it) <= own_bytes);
        // A large block's publication may take what another identity's fork then needs.
        let is_large = extra_bytes.get(&client) > Some(&(self.limit_bytes(Level::Everyone) / 12));
        let lacking = self.excess(Level::Everyone).filter(|_| holds_most || is_large);
        let past_share = own_bytes.saturating_sub(self.limit_bytes(Level::Client(client)));
        (past_share, lacking.map_or(0, |shortage| shortage.bytes))
    }

    /// What lasts at a level, and what its waiters need, past its limit.
    fn excess(&self, level: Level) -> Option<Shortage> {
        let claims = self.heads().into_iter().map(|(_, claim)| claim);
        let claims = claims.filter(|claim| claim.client.levels().any(|at| at == level));
        let need_bytes = claims.map(|claim| self.need_bytes(&claim)).max().unwrap_or(0);
        let wanted_bytes = self.held(level).lasting_bytes() + need_bytes;
        let bytes = wanted_bytes.checked_sub(self.limit_bytes(level)).filter(|bytes| *bytes > 0)?;
        let (client, _) = self.clients_at(level).max_by_key(|(_, held)| held.lasting_bytes())?;
        Some(Shortage { client, bytes, of: Wanted::WhatLasts })
    }
}

#[cfg(test)]
mod tests;
