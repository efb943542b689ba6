//! The one account of all the memory that clients can make a server hold.
//!
//! A [`Permit`] stands for some bytes. It belongs to a [`Holder`], which is a connection, a fork or
//! a read at a block, and that belongs to an identity's [`Account`]. [`ledger`] has the rules, and
//! [`reclaim`] evicts the holders of a client that must give way.

mod kept;
mod leases;
mod ledger;
mod pulse;
pub(crate) mod reclaim;
mod reservation;
mod shared;

pub(crate) use ledger::{Class, Held, Level, Use};
pub(crate) use pulse::Pulse;
pub(crate) use reservation::{Reservation, Reserved};
pub(crate) use shared::SharedPermit;

use crate::settings::{
    config::{CONNECTION_BYTES, Sizes},
    credentials::{Access, Identity},
};
use arc_swap::{ArcSwap, Guard};
use forkwood_trees::{Code, Error, Result};
use ledger::{Claim, ClientId, Ledger, Ticket};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    future::poll_fn,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    task::Poll,
    time::Instant,
};
use tokio::sync::{Notify, Semaphore};

/// How many commands an identity's calls may have on their way through the log.
const TURNS: usize = 8;
/// How many witnesses an identity may have made at once, counting those that wait for memory.
const WITNESS_TURNS: usize = 16;

/// Enough for two commands at once.
const ADMIN_CONNECTIONS: u64 = 4;

/// A call's task, its small request and its response.
const CALL_BYTES: u64 = 32 << 10;
/// A fork's allowance for messages, its task, and the piece of its stream that is being read.
const FORK_BYTES: u64 = reservation::ALLOWANCE_BYTES + (48 << 10);

pub(crate) struct Admission {
    /// As in the ledger, for those who need no lock.
    sizes: ArcSwap<Sizes>,
    ledger: Mutex<Ledger>,
    /// The accounts by name, and by whether it may only read.
    accounts: Mutex<HashMap<(String, bool), Weak<Account>>>,
    accounts_opened: AtomicU64,
    /// [`Ledger::is_overdue`], as of the last round of [`reclaim`].
    is_overdue: AtomicBool,
    /// Told when a claim has to wait.
    pub pressure: Notify,
}

impl Admission {
    pub fn new(sizes: Sizes) -> Arc<Self> {
        Arc::new(Self {
            ledger: Mutex::new(Ledger::new(sizes.clone())),
            sizes: ArcSwap::from_pointee(sizes),
            accounts: Mutex::default(),
            accounts_opened: AtomicU64::new(0),
            is_overdue: AtomicBool::new(false),
            pressure: Notify::new(),
        })
    }

    pub fn sizes(&self) -> Guard<Arc<Sizes>> {
        self.sizes.load()
    }

    /// Whoever then holds too much gives way at the next round of [`reclaim`].
    pub fn resize(&self, sizes: Sizes) {
        let mut ledger = self.ledger.lock();
        self.sizes.store(sizes.clone().into());
        ledger.sizes = sizes;
        ledger.grant();
    }

    pub fn account(self: &Arc<Self>, identity: &Identity) -> Arc<Account> {
        let is_reader =
            identity.roles.iter().all(|role| matches!(role, Access::Reader | Access::Mirror));
        self.account_named(&identity.name, is_reader)
    }

    fn account_named(self: &Arc<Self>, name: &str, is_reader: bool) -> Arc<Account> {
        let key = (name.to_owned(), is_reader);
        let mut accounts = self.accounts.lock();
        if let Some(account) = accounts.get(&key).and_then(Weak::upgrade) {
            return account;
        }
        let account = Arc::new(Account {
            name: name.into(),
            id: ClientId { number: self.accounts_opened.fetch_add(1, Relaxed), is_reader },
            admission: self.clone(),
            holders: Mutex::default(),
            turns: Arc::new(Semaphore::new(TURNS)),
            witness_turns: Arc::new(Semaphore::new(WITNESS_TURNS)),
        });
        if accounts.len() == accounts.capacity() {
            accounts.retain(|_, account| account.strong_count() > 0);
        }
        accounts.insert(key, Arc::downgrade(&account));
        account
    }

    /// What a level holds, and its limit.
    pub fn usage(&self, level: Level) -> (Held, u64) {
        let ledger = self.ledger.lock();
        (ledger.held(level), ledger.limit_bytes(level))
    }

    pub fn waiters(&self) -> usize {
        self.ledger.lock().waiters()
    }
}

/// One identity's part of the account.
pub(crate) struct Account {
    pub name: String,
    pub turns: Arc<Semaphore>,
    pub witness_turns: Arc<Semaphore>,
    id: ClientId,
    admission: Arc<Admission>,
    holders: Mutex<Vec<Weak<Holder>>>,
}

impl Account {
    pub fn sizes(&self) -> Guard<Arc<Sizes>> {
        self.admission.sizes()
    }

    /// A holder that nothing evicts, for a peer's connection.
    pub fn trusted_holder(self: &Arc<Self>) -> Arc<Holder> {
        Arc::new(Holder {
            account: self.clone(),
            seat_bytes: AtomicU64::new(0),
            upload_bytes: AtomicU64::new(0),
            message_bytes: AtomicU64::new(0),
            connections: Mutex::default(),
            pulse: Pulse::default(),
            sending_since: Mutex::default(),
            evicted_at: OnceLock::new(),
            evicted: Notify::new(),
        })
    }

    /// For a call that makes the client hold more, after it has grown by `bytes`. One whose share is
    /// full is let in only to commit or end what it has.
    pub fn check_may_grow(&self, bytes: u64) -> Result<()> {
        let has_room = self.admission.ledger.lock().lacking_bytes(self.id, bytes + CALL_BYTES) == 0;
        let why =
            "this client's share of memory has no room; commit or release some of its proposals";
        has_room.then_some(()).ok_or_else(|| Code::Overloaded.because(why))
    }

    /// Takes on a connection or a fork, or refuses it as `overloaded`.
    pub fn admit(self: &Arc<Self>, usage: Use) -> Result<Seat> {
        self.admit_assuring(usage, 0)
    }

    /// [`Self::admit`] of a connection. An admin gets a few past the limit, or it could not raise that.
    pub fn admit_connection(self: &Arc<Self>, who: &Identity) -> Result<Seat> {
        let is_admin = who.require(Access::Admin).is_ok();
        self.admit_assuring(Use::Connection, if is_admin { ADMIN_CONNECTIONS } else { 0 })
    }

    fn admit_assuring(self: &Arc<Self>, usage: Use, assured: u64) -> Result<Seat> {
        let seat = self.trusted_holder().admit_assuring(usage, assured)?;
        let mut holders = self.holders.lock();
        if holders.len() == holders.capacity() {
            holders.retain(|holder| holder.strong_count() > 0);
        }
        holders.push(Arc::downgrade(seat.holder()));
        Ok(seat)
    }
}

/// What can be evicted by itself.
pub(crate) struct Holder {
    pub account: Arc<Account>,
    seat_bytes: AtomicU64,
    upload_bytes: AtomicU64,
    message_bytes: AtomicU64,
    /// Those in which its responses may be stuck.
    connections: Mutex<Vec<Weak<Holder>>>,
    /// Only a connection has one to speak of.
    pub pulse: Pulse,
    sending_since: Mutex<Option<Instant>>,
    evicted_at: OnceLock<Instant>,
    evicted: Notify,
}

impl Holder {
    /// Takes on new work, or refuses it as `overloaded`.
    pub fn admit(self: &Arc<Self>, usage: Use) -> Result<Seat> {
        self.admit_assuring(usage, 0)
    }

    fn admit_assuring(self: &Arc<Self>, usage: Use, assured: u64) -> Result<Seat> {
        let (bytes, what) = match usage {
            Use::Connection => (CONNECTION_BYTES, "connections"),
            Use::Call => (CALL_BYTES, "calls"),
            Use::Fork => (FORK_BYTES, "forks"),
            _ => unreachable!("only what lasts has a seat"),
        };
        let claim = self.claim(Class::Small, usage, bytes, bytes);
        let mut ledger = self.ledger().lock();
        if let Err(level) = ledger.enter(claim.client, usage, assured) {
            let (who, most) = (name_of(level), ledger.count_limit(level, usage));
            return Err(Code::Overloaded.because(format!("{who} at the limit of {most} {what}")));
        }
        if let Err(level) = ledger.take(&claim) {
            ledger.leave(claim.client, usage);
            return Err(out_of_memory(level));
        }
        Ok(Seat(self.permit(usage, bytes)))
    }

    /// The memory for a brief call, from the headroom of messages.
    pub fn admit_as_message(self: &Arc<Self>) -> Result<Permit> {
        let mut memory = self.for_messages();
        memory.resize(CALL_BYTES).map(|()| memory)
    }

    /// Waits for memory. It fails only if the client cannot have that much even once its messages
    /// have gone.
    pub async fn reserve(
        self: &Arc<Self>,
        class: Class,
        usage: Use,
        bytes: u64,
        growth_bytes: u64,
    ) -> Result<Permit> {
        self.wait_for(self.claim(class, usage, bytes, growth_bytes)).await
    }

    async fn wait_for(self: &Arc<Self>, claim: Claim) -> Result<Permit> {
        let mut waiting = Waiting { ledger: self.ledger(), claim, ticket: None };
        let decision = poll_fn(|cx| {
            let mut ledger = waiting.ledger.lock();
            let is_new = waiting.ticket.is_none();
            if is_new && !ledger.has_waiters() && ledger.take(&claim).is_ok() {
                return Poll::Ready(Ok(()));
            }
            let enqueue = || ledger.enqueue(claim, cx.waker().clone());
            let ticket = *waiting.ticket.get_or_insert_with(enqueue);
            if is_new {
                ledger.grant();
            }
            let Some(decision) = ledger.decision(ticket, &claim, cx.waker()) else {
                self.account.admission.pressure.notify_one();
                return Poll::Pending;
            };
            waiting.ticket = None;
            Poll::Ready(decision)
        });
        decision.await.map_err(out_of_memory)?;
        Ok(self.permit(claim.usage, claim.bytes))
    }

    /// [`Holder::reserve`] for running a request, in the class of its size.
    pub async fn reserve_work(self: &Arc<Self>, bytes: u64, growth_bytes: u64) -> Result<Permit> {
        let is_small = bytes <= self.account.sizes().small_claim_bytes();
        let class = if is_small { Class::Small } else { Class::Large };
        self.reserve(class, Use::Work, bytes, growth_bytes).await
    }

    /// The widest window that the account can afford for each of a connection's streams.
    pub fn room_per_stream_bytes(&self) -> u64 {
        self.ledger().lock().room_per_stream_bytes(self.account.id)
    }

    /// Memory for what only saves time, if there is plenty. It never waits.
    pub fn take_spare(self: &Arc<Self>, bytes: u64) -> Option<Permit> {
        let is_taken = self.ledger().lock().take_spare(self.account.id, Use::Message, bytes);
        is_taken.then(|| self.permit(Use::Message, bytes))
    }

    /// A permit for no bytes yet, which [`Permit::resize`] can grow.
    pub fn for_messages(self: &Arc<Self>) -> Permit {
        self.permit(Use::Message, 0)
    }

    pub fn responds_on(&self, connection: &Arc<Self>) {
        let (mut connections, connection) = (self.connections.lock(), Arc::downgrade(connection));
        connections.retain(|known| known.strong_count() > 0 && !known.ptr_eq(&connection));
        connections.push(connection);
    }

    /// The connection that it responds on, or else itself.
    fn connection(self: &Arc<Self>) -> Arc<Self> {
        self.connections.lock().last().and_then(Weak::upgrade).unwrap_or_else(|| self.clone())
    }

    /// Runs `send`, which waits for nothing but the client.
    pub async fn sending<T>(&self, send: impl Future<Output = T>) -> T {
        struct Sending<'a>(&'a Holder);
        impl Drop for Sending<'_> {
            fn drop(&mut self) {
                *self.0.sending_since.lock() = None;
            }
        }
        *self.sending_since.lock() = Some(Instant::now());
        let _sending = Sending(self);
        send.await
    }

    /// Whether its client has shown that it does not move its messages on: for longer than any pause
    /// that loses no fork, it has said nothing at all, or has taken no part of any response.
    ///
    /// A line waits that time out once, for all who are in it. From then on it is enough that the
    /// client takes nothing though it is not paused.
    fn is_stuck(self: &Arc<Self>, now: Instant) -> bool {
        let (connection, time) = (self.connection(), ledger::LARGE_STALL_TIMEOUT);
        let sending_since = *self.sending_since.lock();
        let has_waited = sending_since.is_some_and(|since| now >= since + time);
        let is_idle = sending_since.is_some_and(|since| connection.pulse.is_idle_after(since));
        self.evicted_at.get().is_some()
            || connection.pulse.is_silent_for(time, now)
            || (has_waited && connection.pulse.is_still_for(time, now))
            || (is_idle && self.account.admission.is_overdue.load(Relaxed))
    }

    /// Returns once this holder must let go of all that it has.
    pub async fn until_evicted(&self) -> Error {
        let evicted = self.evicted.notified();
        if self.evicted_at.get().is_none() {
            evicted.await;
        }
        Code::Overloaded.because(EVICTION_REASON)
    }

    fn evict(&self) {
        self.evicted_at.get_or_init(Instant::now);
        self.evicted.notify_waiters();
    }

    /// All that only its client can move on.
    fn transit_bytes(&self) -> u64 {
        self.upload_bytes.load(Relaxed) + self.message_bytes.load(Relaxed)
    }

    fn ledger(&self) -> &Mutex<Ledger> {
        &self.account.admission.ledger
    }

    fn claim(&self, class: Class, usage: Use, bytes: u64, growth_bytes: u64) -> Claim {
        Claim { client: self.account.id, class, usage, bytes, growth_bytes, later_bytes: 0 }
    }

    /// A permit for bytes that the ledger has counted.
    fn permit(self: &Arc<Self>, usage: Use, bytes: u64) -> Permit {
        let mut permit = Permit { holder: self.clone(), usage, bytes: 0 };
        permit.set(usage, bytes);
        permit
    }

    fn meter(&self, usage: Use) -> Option<&AtomicU64> {
        match usage {
            Use::Connection | Use::Call | Use::Fork => Some(&self.seat_bytes),
            Use::Upload => Some(&self.upload_bytes),
            Use::Message => Some(&self.message_bytes),
            Use::Work => None,
        }
    }
}

const EVICTION_REASON: &str =
    "the server is short of memory, and this client holds more than its share";

fn name_of(level: Level) -> &'static str {
    match level {
        Level::Client(_) => "this client is",
        Level::Readers => "the readers are",
        Level::Everyone => "the server is",
    }
}

fn out_of_memory(level: Level) -> Error {
    Code::Overloaded.because(match level {
        Level::Client(_) => "this client would pass its share of the server's memory",
        _ => EVICTION_REASON,
    })
}

/// Withdraws a claim if its owner stops waiting.
struct Waiting<'a> {
    ledger: &'a Mutex<Ledger>,
    claim: Claim,
    ticket: Option<Ticket>,
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        if let Some(ticket) = self.ticket {
            let mut ledger = self.ledger.lock();
            ledger.withdraw(ticket, &self.claim);
            ledger.grant();
        }
    }
}

/// Memory that is given back when this is dropped.
pub(crate) struct Permit {
    holder: Arc<Holder>,
    usage: Use,
    bytes: u64,
}

impl Permit {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Grows or shrinks at once, for messages that have arrived and so cannot wait.
    pub fn resize(&mut self, bytes: u64) -> Result<()> {
        if bytes <= self.bytes {
            self.turn_into(self.usage, bytes);
            return Ok(());
        }
        let claim = self.holder.claim(Class::Small, self.usage, bytes - self.bytes, 0);
        self.holder.ledger().lock().take_arrived(&claim).map_err(out_of_memory)?;
        self.set(self.usage, bytes);
        Ok(())
    }

    /// Keeps or finds `bytes` at once, for a response that has been made.
    pub fn keep_message(&mut self, bytes: u64) -> Result<()> {
        self.turn_into(Use::Message, bytes.min(self.bytes));
        self.resize(bytes)
    }

    /// Keeps `bytes` for another use, and gives back the rest.
    fn turn_into(&mut self, usage: Use, bytes: u64) {
        if (usage, bytes) != (self.usage, self.bytes) {
            let client = self.holder.account.id;
            let mut ledger = self.holder.ledger().lock();
            ledger.subtract(client, self.usage, self.bytes);
            ledger.add(client, usage, bytes);
            ledger.grant();
            drop(ledger);
            self.set(usage, bytes);
        }
    }

    fn set(&mut self, usage: Use, bytes: u64) {
        if let Some(meter) = self.holder.meter(self.usage) {
            meter.fetch_sub(self.bytes, Relaxed);
        }
        if let Some(meter) = self.holder.meter(usage) {
            meter.fetch_add(bytes, Relaxed);
        }
        (self.usage, self.bytes) = (usage, bytes);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.turn_into(self.usage, 0);
    }
}

/// The memory of one connection, call or fork, which also counts against the limit on their number.
pub(crate) struct Seat(Permit);

impl Seat {
    pub fn holder(&self) -> &Arc<Holder> {
        &self.0.holder
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let Permit { holder, usage, .. } = &self.0;
        holder.ledger().lock().leave(holder.account.id, *usage);
    }
}
