//! What a client knows of one server's health. It outlives the connections that found it out.

use crate::rules::Penalty;
use parking_lot::Mutex;
use std::{
    sync::atomic::AtomicU32,
    time::{Duration, Instant},
};
use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct Health {
    penalised_until: Mutex<Option<Instant>>,
    is_silent: watch::Sender<bool>,
    /// Connections in a row that were replaced though the server answered on another. A link may be
    /// slower than assumed, so each doubles the time that an upload is given.
    pub(super) replacements: AtomicU32,
    /// As the server's last response or the last list of servers gave it. 0 unless it is slow.
    pub slow_by_us: AtomicU32,
}

impl Health {
    /// Puts the server last for a while, which varies so that its clients return one by one.
    pub fn penalise(&self, penalise: Penalty) {
        let mean = match penalise {
            Penalty::No => return,
            Penalty::Brief => Duration::from_secs(1),
            Penalty::Long => Duration::from_secs(10),
        };
        let pause = mean.mul_f64(rand::random_range(0.5..1.5));
        *self.penalised_until.lock() = Some(Instant::now() + pause);
    }

    pub fn forgive(&self) {
        *self.penalised_until.lock() = None;
    }

    pub fn is_penalised(&self) -> bool {
        self.penalised_until.lock().is_some_and(|until| until > Instant::now())
    }

    /// Returns once the server has left a ping or a dial unanswered, which may be at once.
    pub async fn falls_silent(&self) {
        let _ = self.is_silent.subscribe().wait_for(|is_silent| *is_silent).await;
    }

    pub fn note_silence(&self) {
        self.penalise(Penalty::Long);
        self.is_silent.send_replace(true);
    }

    pub(super) fn note_answer(&self) {
        if self.is_silent.send_if_modified(std::mem::take) {
            self.forgive();
        }
    }
}
