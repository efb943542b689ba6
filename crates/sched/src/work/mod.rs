//! Accounting: whose work a thread is doing, and when that work has become bulk work.

pub(crate) mod bulk;
pub(crate) mod company;
mod fair_queue;
pub(crate) mod pool;
pub(crate) mod timeline;

use crate::work::company::{Company, Party};
use crate::work::fair_queue::LongStep;
use crate::work::timeline::{Observed, Timeline};
use crate::{SLICE, since_epoch_ns};
use forkwood_disk::Reader;
use futures::future::{FutureExt, RemoteHandle};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::task::Poll;
use std::time::{Duration, Instant};

/// A request that has used this much is bulk work. Ordinary ones never change threads.
const BULK_AFTER_NS: u64 = 16_000_000;
/// A request is also bulk work if it needs a second slice while its client uses more than this many
/// cores.
const CORES_PER_CLIENT: u64 = 2;
/// A client's use is averaged over about this long.
const AVERAGED_NS: u64 = 50_000_000;
/// A longer poll means that the thread was descheduled, which is not the client's doing.
const MOST_CHARGED: Duration = Duration::from_millis(1);
/// Work that others wait for runs for as many slices at a time as they are, up to this.
const MOST_SLICES_AT_ONCE: u32 = 4;
/// After a short request more are expected for this long, here or at a server on the same cores.
const SHORT_REQUESTS_SPAN_NS: u64 = 1_000_000_000;

static SHORT_SLICES: AtomicUsize = AtomicUsize::new(0);
static SHORT_REQUESTS_UNTIL_NS: AtomicU64 = AtomicU64::new(0);
static COMPANY: Company = Company::new();

thread_local! {
    /// The work that this thread is polling, and the end of its slice.
    static RUNNING: RefCell<Option<(Arc<Work>, Instant)>> = const { RefCell::new(None) };
    /// Times the slices of short requests, which read any page that was evicted after its prefetch.
    static READER: Reader = Reader::of_thread();
}

/// One client's claim on the CPU. All work that runs under its clones counts together.
#[derive(Clone, Default)]
pub struct Share {
    usage: Arc<Usage>,
    party: Party,
    timeline: Option<Arc<Timeline>>,
}

#[derive(Default)]
struct Usage {
    /// When the client's work so far would have ended on [`CORES_PER_CLIENT`] cores.
    paid_until_ns: AtomicU64,
    /// The client's place in the queue for bulk threads.
    bulk_clock_ns: AtomicU64,
    /// The party of the fork that it opened last.
    newest_fork: Mutex<Option<Party>>,
}

impl Share {
    /// This share for a new fork, to whose short requests the client's other forks give way.
    #[doc(hidden)]
    pub fn for_new_fork(&self) -> Self {
        self.of(*self.usage.newest_fork.lock().insert(Party::default()))
    }

    /// This share for what the client fetches in order to write to its newest fork.
    #[doc(hidden)]
    pub fn for_newest_fork(&self) -> Self {
        self.of(self.usage.newest_fork.lock().unwrap_or(self.party))
    }

    fn of(&self, party: Party) -> Self {
        Self { usage: self.usage.clone(), party, timeline: None }
    }

    /// This share for one request, which from `started` on is followed by the timeline.
    pub fn timed(&self, started: Instant) -> (Self, Arc<Timeline>) {
        let timeline = Timeline::new(started);
        (Self { timeline: Some(timeline.clone()), ..self.of(self.party) }, timeline)
    }

    fn observe<F>(&self, request: F) -> Observed<F> {
        Observed { request, timeline: self.timeline.clone() }
    }

    /// What [`crate::current_client_id`] gives in its work. No other has it while this one lives.
    pub fn client_id(&self) -> usize {
        Arc::as_ptr(&self.usage).addr()
    }

    /// The share of the request that is running, or a new one outside any.
    pub fn current() -> Self {
        let share = Work::current().and_then(|work| work.share.as_ref().map(|it| it.of(it.party)));
        share.unwrap_or_default()
    }

    /// Runs a request in place, and moves it to the bulk threads if it turns out long.
    #[doc(hidden)]
    pub async fn run<T: Send + 'static>(&self, request: Boxed<T>) -> T {
        Work::new(Some(self.clone()), false).run(self.observe(request)).await
    }

    /// Starts `job` like a further request of this client. Dropping the result cancels it.
    #[doc(hidden)]
    pub fn run_beside<T: Send + 'static>(&self, job: Boxed<T>) -> RemoteHandle<T> {
        let share = self.of(self.party);
        let (running, handle) = async move { share.run(job).await }.remote_handle();
        tokio::spawn(running);
        handle
    }

    /// Counts a round to the holders that the request starts, and does not wait for.
    #[doc(hidden)]
    pub fn count_round(&self) {
        self.timeline.iter().for_each(|timeline| timeline.count_round());
    }

    /// Runs a request that is known to be long.
    #[doc(hidden)]
    pub async fn run_in_bulk<T: Send + 'static>(&self, request: Boxed<T>) -> T {
        bulk::spawn(Work::new(Some(self.clone()), true), self.observe(request)).await
    }
}

/// A future that has been polled can change threads only if it is on the heap.
type Boxed<T> = futures::future::BoxFuture<'static, T>;

pub trait Job<T>: Future<Output = T> + Send + 'static {}

impl<T, F: Future<Output = T> + Send + 'static> Job<T> for F {}

/// One request, with all its parallel jobs.
#[derive(Default)]
pub(crate) struct Work {
    /// `None` for the store's own work, which is the commit path.
    share: Option<Share>,
    used_ns: AtomicU64,
    is_bulk: AtomicBool,
    /// Nobody waits for it yet, but many soon will.
    pub is_hurried: AtomicBool,
    /// It only saves later work, so all other work goes first until somebody waits for it.
    is_optional: bool,
    /// Other requests that cannot go on until this one has done its part.
    pub followers: AtomicU32,
    /// For the jobs of a long step: their request, whose followers and hurry count for them.
    part_of: Option<(Arc<Self>, LongStep)>,
    /// The work of its long step, while it has one.
    long_step: Mutex<Weak<Self>>,
}

impl Work {
    pub fn new(share: Option<Share>, is_bulk: bool) -> Arc<Self> {
        Arc::new(Self { is_bulk: is_bulk.into(), share, ..Self::default() })
    }

    pub fn optional(share: Share) -> Arc<Self> {
        let (share, is_bulk) = (Some(share), true.into());
        Arc::new(Self { share, is_bulk, is_optional: true, ..Self::default() })
    }

    /// The work under which to run jobs that will take about `cost_ns`. Those that a request has
    /// at one time are one step, since it needs them all.
    pub fn long_step(self: &Arc<Self>, cost_ns: u64) -> Arc<Self> {
        let request = self.request();
        request.is_bulk.store(true, Relaxed);
        let mut current = request.long_step.lock();
        let work = current.upgrade().unwrap_or_else(|| {
            let (share, part_of) =
                (self.share.clone(), Some((request.clone(), LongStep::default())));
            Arc::new(Self { is_bulk: true.into(), share, part_of, ..Self::default() })
        });
        *current = Arc::downgrade(&work);
        work.step().expect("it was made with one").cost_ns.fetch_add(cost_ns, Relaxed);
        work
    }

    pub fn step(&self) -> Option<&LongStep> {
        self.part_of.as_ref().map(|(_, step)| step)
    }

    pub fn request(self: &Arc<Self>) -> &Arc<Self> {
        self.part_of.as_ref().map_or(self, |(request, _)| request)
    }

    pub fn current() -> Option<Arc<Self>> {
        RUNNING.with_borrow(|running| running.as_ref().map(|(work, _)| work.clone()))
    }

    pub fn current_timeline() -> Option<Arc<Timeline>> {
        RUNNING.with_borrow(|running| running.as_ref()?.0.share.as_ref()?.timeline.clone())
    }

    pub fn current_or_own() -> Arc<Self> {
        Self::current().unwrap_or_else(|| Self::new(None, true))
    }

    /// The slices that are running just now, besides those of bulk work.
    pub fn running() -> usize {
        SHORT_SLICES.load(Relaxed)
    }

    pub fn are_short_requests_coming() -> bool {
        since_epoch_ns(Instant::now()) < SHORT_REQUESTS_UNTIL_NS.load(Relaxed)
    }

    /// The fork, or other party, that has the server to itself just now.
    pub fn lone_party() -> Option<Party> {
        COMPANY.lone_party(since_epoch_ns(Instant::now()))
    }

    /// Whether this thread works for that party.
    pub fn is_current_alone() -> bool {
        let party = RUNNING.with_borrow(|running| running.as_ref().map(|(work, _)| work.party()));
        party.is_some() && party == Self::lone_party()
    }

    pub fn party(&self) -> Party {
        self.share.as_ref().map_or(Party::OTHERS, |share| share.party)
    }

    pub fn end_of_slice() -> Option<Instant> {
        RUNNING.with_borrow(|running| running.as_ref().map(|(_, end)| *end))
    }

    pub fn is_bulk(&self) -> bool {
        self.is_bulk.load(Relaxed)
    }

    /// Whether more than its own client waits for it.
    pub fn is_awaited(self: &Arc<Self>) -> bool {
        self.share.is_none() || self.request().followers.load(Relaxed) > 0
    }

    pub fn weight(self: &Arc<Self>) -> u32 {
        1 + self.request().followers.load(Relaxed)
    }

    /// A number that is the same for all work of one client, and 0 for the store's own.
    pub fn client_id(&self) -> usize {
        self.share.as_ref().map_or(0, Share::client_id)
    }

    pub fn bulk_clock_ns(&self) -> Option<&AtomicU64> {
        self.share.as_ref().map(|share| &share.usage.bulk_clock_ns)
    }

    /// Starts a job of this work that runs to its end by itself.
    pub fn start(self: &Arc<Self>, job: impl Job<()>) {
        match self.is_bulk() {
            true => bulk::spawn(self.clone(), job).detach(),
            false => drop(tokio::spawn(self.clone().run(Box::pin(job)))),
        }
    }

    async fn run<T: Send + 'static>(self: Arc<Self>, mut job: impl Job<T> + Unpin) -> T {
        struct Rests;
        impl Drop for Rests {
            fn drop(&mut self) {
                READER.with(Reader::rest);
            }
        }
        let in_place = poll_fn(|cx| {
            SHORT_SLICES.fetch_add(1, Relaxed);
            let is_outermost = RUNNING.with_borrow(Option::is_none);
            READER.with(Reader::step);
            let _rests = is_outermost.then(|| Rests);
            let (polled, ended) = self.slice(|| Pin::new(&mut job).poll(cx));
            SHORT_SLICES.fetch_sub(1, Relaxed);
            note_short_request(self.party(), since_epoch_ns(ended));
            match polled {
                Poll::Pending if !self.is_bulk() => Poll::Pending,
                Poll::Pending => Poll::Ready(None),
                Poll::Ready(done) => Poll::Ready(Some(done)),
            }
        });
        match in_place.await {
            Some(done) => done,
            None => bulk::spawn(self, job).await,
        }
    }

    /// Gives `poll` a slice and charges for it. Also says when it ended.
    pub fn slice<T>(self: &Arc<Self>, poll: impl FnOnce() -> T) -> (T, Instant) {
        struct Restore(Option<(Arc<Work>, Instant)>);
        impl Drop for Restore {
            fn drop(&mut self) {
                RUNNING.set(self.0.take());
            }
        }
        let started = Instant::now();
        let end = started + SLICE * self.weight().min(MOST_SLICES_AT_ONCE);
        let _outer = Restore(RUNNING.replace(Some((self.clone(), end))));
        let polled = poll();
        let ended = Instant::now();
        self.charge((ended - started).min(MOST_CHARGED).as_nanos() as u64, since_epoch_ns(ended));
        (polled, ended)
    }

    fn charge(&self, used_ns: u64, now_ns: u64) {
        let Some(Share { usage, .. }) = &self.share else { return };
        let later = |until: u64| {
            let until = until.max(now_ns) + used_ns / CORES_PER_CLIENT;
            Some(until.min(now_ns + 2 * AVERAGED_NS))
        };
        let paid_until = usage.paid_until_ns.fetch_update(Relaxed, Relaxed, later);
        let is_greedy = paid_until.is_ok_and(|until| until > now_ns + AVERAGED_NS);
        if self.used_ns.fetch_add(used_ns, Relaxed) + used_ns > BULK_AFTER_NS || is_greedy {
            self.is_bulk.store(true, Relaxed);
        }
    }
}

pub(crate) fn note_short_request(party: Party, now_ns: u64) {
    COMPANY.note_short_request(party, now_ns);
    // Mostly a read, so that the cores do not fight over the cache line.
    if SHORT_REQUESTS_UNTIL_NS.load(Relaxed) < now_ns + SHORT_REQUESTS_SPAN_NS / 2 {
        SHORT_REQUESTS_UNTIL_NS.store(now_ns + SHORT_REQUESTS_SPAN_NS, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::task::yield_now;

    const SLICE_NS: u64 = SLICE.as_nanos() as u64;

    /// Whether a request of one slice is bulk work, after its client has kept `cores` busy.
    fn is_bulk_after_a_second_on(cores: u64) -> bool {
        let request = {
            let share = Share::default();
            move |now_ns| {
                let work = Work::new(Some(share.clone()), false);
                work.charge(SLICE_NS, now_ns);
                work.is_bulk()
            }
        };
        let times = (0..1_000_000_000).step_by((SLICE_NS / cores) as usize);
        times.map(request).collect::<Vec<_>>().pop().unwrap()
    }

    #[test]
    fn cutting_work_into_short_requests_gains_a_client_no_cores() {
        assert!(!is_bulk_after_a_second_on(CORES_PER_CLIENT));
        assert!(is_bulk_after_a_second_on(CORES_PER_CLIENT + 1));
    }

    #[test]
    fn each_fork_of_a_client_is_a_party_and_its_fetches_count_for_the_newest() {
        let client = Share::default();
        assert_eq!(client.for_newest_fork().party, client.party);
        let (first, second) = (client.for_new_fork(), client.for_new_fork());
        assert!(first.party != second.party && second.party != client.party);
        assert_eq!(client.for_newest_fork().party, second.party);
        assert_eq!(first.client_id(), client.client_id());
        let (timed, _) = first.timed(Instant::now());
        assert_eq!(Work::new(Some(timed), false).slice(Share::current).0.party, first.party);
    }

    #[tokio::test]
    async fn a_request_changes_threads_only_once_it_is_long() {
        let thread = || std::thread::current().name().map(str::to_owned);
        let request = async move {
            yield_now().await;
            let first = thread();
            Work::current().unwrap().charge(BULK_AFTER_NS + 1, 0);
            yield_now().await;
            (first, thread())
        };
        let threads = Share::default().run(Box::pin(request)).await;
        assert_eq!(threads, (thread(), Some("bulk".into())));
    }
}
