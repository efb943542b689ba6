//! What a connection shows of its client: whether it is there, and whether it takes responses.

use parking_lot::Mutex;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

/// Answers that are closer together may all follow one pause.
const ANSWERS_APART: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(crate) struct Pulse {
    state: Mutex<State>,
    /// Asks the connection for a ping.
    pub wanted: Notify,
    /// Asks for one at once, however recent the last.
    pub awaited: Notify,
    heard: Notify,
}

#[derive(Default)]
struct State {
    /// Set while the client owes an answer: when it was asked, or last sent or took anything.
    silent_since: Option<Instant>,
    /// When a response that had to wait last went on.
    moved_at: Option<Instant>,
    pings: u64,
    answers: u64,
    /// The latest answers that are [`ANSWERS_APART`], newest first. No one pause explains three.
    answered_at: [Option<Instant>; 3],
}

impl Pulse {
    /// A ping is on its way, or the connection has ended.
    pub fn await_answer(&self) {
        let mut state = self.state.lock();
        state.silent_since.get_or_insert_with(Instant::now);
        state.pings += 1;
    }

    /// On a slow link the answer can be far behind other bytes, so those count too.
    pub fn note_bytes(&self) {
        if let Some(since) = &mut self.state.lock().silent_since {
            *since = Instant::now();
            self.heard.notify_waiters();
        }
    }

    pub fn note_answer(&self) {
        let mut state = self.state.lock();
        (state.silent_since, state.answers) = (None, state.pings);
        if state.answered_at[0].is_none_or(|at| at.elapsed() >= ANSWERS_APART) {
            state.answered_at.rotate_right(1);
            state.answered_at[0] = Some(Instant::now());
        }
        self.heard.notify_waiters();
    }

    /// Returns once the client has answered a new ping, and so has all that was written before.
    pub async fn round_trip(&self) {
        let earlier_pings = self.state.lock().pings;
        self.awaited.notify_one();
        self.until(|| self.state.lock().answers > earlier_pings).await;
    }

    pub fn note_movement(&self) {
        self.state.lock().moved_at = Some(Instant::now());
        self.note_bytes();
    }

    pub(super) fn is_silent_for(&self, time: Duration, now: Instant) -> bool {
        self.state.lock().silent_since.is_some_and(|since| now >= since + time)
    }

    /// Whether the client has kept answering pings, and has taken nothing, after `since`.
    pub(super) fn is_idle_after(&self, since: Instant) -> bool {
        let state = self.state.lock();
        state.answered_at[2] > state.moved_at.max(Some(since))
    }

    pub(super) fn is_still_for(&self, time: Duration, now: Instant) -> bool {
        self.state.lock().moved_at.is_none_or(|at| now >= at + time)
    }

    /// Returns once the client has been heard within the last `time`.
    pub(super) async fn until_heard(&self, time: Duration) {
        self.until(|| !self.is_silent_for(time, Instant::now())).await;
    }

    async fn until(&self, holds: impl Fn() -> bool) {
        loop {
            let heard = self.heard.notified();
            if holds() {
                return;
            }
            heard.await;
        }
    }
}
