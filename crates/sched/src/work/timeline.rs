//! Where one request's time goes.
//!
//! Each moment counts once, under what the request's own task is doing or waiting for. Its helpers'
//! time is not added, so the parts sum to the wall time. It reads the clock only when that changes.

use crate::work::Work;
use forkwood_disk::Prefetch;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

/// The parts of a request's time in the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TimeSplit {
    /// Able to run, and without a core.
    pub core_wait: Duration,
    /// Waiting for the holders of a spread base, with any work that is done meanwhile.
    pub holders: Duration,
    /// Hashing, or waiting for another core or fork that is.
    pub hashing: Duration,
    /// Waiting for pages that were not in memory.
    pub disk: Duration,
    /// All the rest: finding and reading records, and following or extending a trail.
    pub lookups: Duration,
    /// The rounds that `holders` was spent on.
    pub rounds: HolderRounds,
}

/// Rounds to the holders. What `to_leave` and `at_holder` leave of a round was spent in flight.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HolderRounds {
    /// How many rounds the request made.
    pub count: u64,
    /// From a round's start until the message that was answered last had left.
    pub to_leave: Duration,
    /// What that message's holder says that it took.
    pub at_holder: Duration,
}

#[derive(Clone, Copy)]
pub enum Phase {
    Hashing,
    Holders,
    Disk,
    /// Work that fills the wait for a round, and so is no part of the request's time until that ends.
    Meanwhile,
}

#[derive(Clone, Copy, PartialEq)]
enum Task {
    Running,
    Runnable,
    Waiting,
}

/// Follows one request. See [`super::Share::timed`].
pub struct Timeline {
    state: Mutex<State>,
    waker: AtomicWaker,
}

struct State {
    split: TimeSplit,
    since: Instant,
    task: Task,
    was_woken: bool,
    /// How many guards are open for each [`Phase`].
    depths: [u32; 4],
}

impl State {
    fn advance(&mut self, now: Instant) {
        let is_in = |phase: Phase| self.depths[phase as usize] > 0;
        let part = match self.task {
            Task::Runnable => &mut self.split.core_wait,
            Task::Waiting if is_in(Phase::Holders) => &mut self.split.holders,
            _ if is_in(Phase::Holders) && is_in(Phase::Meanwhile) => &mut self.split.holders,
            Task::Waiting if is_in(Phase::Disk) => &mut self.split.disk,
            _ if is_in(Phase::Hashing) => &mut self.split.hashing,
            _ => &mut self.split.lookups,
        };
        *part += now.saturating_duration_since(self.since);
        self.since = self.since.max(now);
    }
}

impl Timeline {
    pub(crate) fn new(started: Instant) -> Arc<Self> {
        let state = State {
            split: TimeSplit::default(),
            since: started,
            task: Task::Runnable,
            was_woken: false,
            depths: [0; 4],
        };
        Arc::new(Self { state: Mutex::new(state), waker: AtomicWaker::new() })
    }

    /// The split of the time up to `now`.
    pub fn split(&self, now: Instant) -> TimeSplit {
        let mut state = self.state.lock();
        state.advance(now);
        state.split
    }

    pub(crate) fn count_round(&self) {
        self.state.lock().split.rounds.count += 1;
    }

    fn change(&self, now: Instant, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        state.advance(now);
        change(&mut state);
    }
}

impl Wake for Timeline {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.change(Instant::now(), |state| match state.task {
            Task::Waiting => state.task = Task::Runnable,
            _ => state.was_woken = true,
        });
        self.waker.wake();
    }
}

/// A request's own task, which tells its timeline when it runs and why it does not.
pub(crate) struct Observed<F> {
    pub request: F,
    pub timeline: Option<Arc<Timeline>>,
}

impl<F: Future + Unpin> Future for Observed<F> {
    type Output = F::Output;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<F::Output> {
        let Self { request, timeline } = &mut *self;
        let Some(timeline) = timeline else { return Pin::new(request).poll(cx) };
        timeline.waker.register(cx.waker());
        timeline.change(Instant::now(), |state| {
            state.task = Task::Running;
            state.was_woken = false;
        });
        let waker = Waker::from(timeline.clone());
        let polled = Pin::new(request).poll(&mut Context::from_waker(&waker));
        if polled.is_pending() {
            let now = Instant::now();
            // The runtime wakes a task that has yielded only when its turn comes.
            let has_yielded = Work::end_of_slice().is_some_and(|end| now >= end);
            timeline.change(now, |state| {
                let is_in_round = state.depths[Phase::Holders as usize] > 0;
                let can_run = state.was_woken || (has_yielded && !is_in_round);
                state.task = if can_run { Task::Runnable } else { Task::Waiting };
            });
        }
        polled
    }
}

/// Counts the running request's time under a phase, until it is dropped.
pub struct PhaseGuard(Option<Arc<Timeline>>, Phase);

/// Does nothing outside a request that is being timed.
pub fn enter(phase: Phase) -> PhaseGuard {
    let timeline = Work::current_timeline();
    if let Some(timeline) = &timeline {
        timeline.change(Instant::now(), |state| {
            state.depths[phase as usize] += 1;
            state.split.rounds.count += u64::from(matches!(phase, Phase::Holders));
        });
    }
    PhaseGuard(timeline, phase)
}

/// Waits for the cold pages of `prefetch`, if it has any, and counts that as the disk's time.
#[inline]
pub async fn wait_for_pages(prefetch: Prefetch) -> std::io::Result<()> {
    let _waiting = (!prefetch.is_warm()).then(|| enter(Phase::Disk));
    prefetch.wait().await
}

impl PhaseGuard {
    /// Ends a round to the holders, with the times of the message that was answered last.
    pub fn end_round(self, to_leave: Duration, at_holder: Duration) {
        if let Some(timeline) = &self.0 {
            let rounds = &mut timeline.state.lock().split.rounds;
            rounds.to_leave += to_leave;
            rounds.at_holder += at_holder;
        }
    }
}

impl Drop for PhaseGuard {
    fn drop(&mut self) {
        if let Some(timeline) = &self.0 {
            timeline.change(Instant::now(), |state| state.depths[self.1 as usize] -= 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Share;

    #[tokio::test]
    async fn each_moment_counts_once_under_what_the_request_was_doing() {
        const STEP: Duration = Duration::from_millis(5);
        let started = Instant::now();
        let (share, timeline) = Share::default().timed(started);
        std::thread::sleep(STEP);
        let request = async {
            std::thread::sleep(STEP);
            let _hashing = enter(Phase::Hashing);
            std::thread::sleep(STEP);
            let round = enter(Phase::Holders);
            tokio::time::sleep(4 * STEP).await;
            round.end_round(STEP, 2 * STEP);
        };
        share.run(Box::pin(request)).await;
        let ended = Instant::now();
        let split = timeline.split(ended);
        let parts = [split.core_wait, split.lookups, split.hashing, split.holders];
        assert!(parts[..3].iter().all(|part| *part >= STEP), "{split:?}");
        assert!(split.holders > Duration::ZERO, "{split:?}");
        assert_eq!(parts.iter().sum::<Duration>(), ended - started);
        assert_eq!(split.rounds, HolderRounds { count: 1, to_leave: STEP, at_holder: 2 * STEP });
    }
}
