//! A lock for work that several forks need. Whoever waits for it lends the holder its priority.

use super::work::Work;
use parking_lot::Mutex;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::sync::{MutexGuard, TryLockError};

#[derive(Default)]
pub(crate) struct Turn {
    lock: tokio::sync::Mutex<()>,
    line: Mutex<Line>,
}

/// The holder's followers include `waiting`.
#[derive(Default)]
struct Line {
    holder: Option<Arc<Work>>,
    waiting: u32,
}

impl Turn {
    pub fn try_lock(&self) -> Result<Held<'_>, TryLockError> {
        self.lock.try_lock().map(|guard| self.held(guard))
    }

    pub async fn lock(&self) -> Held<'_> {
        self.change(|line| line.waiting += 1);
        let waiting = Waiting(self);
        let guard = self.lock.lock().await;
        drop(waiting);
        self.held(guard)
    }

    fn held<'a>(&'a self, guard: MutexGuard<'a, ()>) -> Held<'a> {
        self.change(|line| line.holder = Work::current());
        Held { turn: self, _guard: guard }
    }

    fn change(&self, change: impl FnOnce(&mut Line)) {
        let mut line = self.line.lock();
        line.holder.iter().for_each(|work| _ = work.followers.fetch_sub(line.waiting, Relaxed));
        change(&mut line);
        line.holder.iter().for_each(|work| _ = work.followers.fetch_add(line.waiting, Relaxed));
    }
}

pub(crate) struct Held<'a> {
    turn: &'a Turn,
    _guard: MutexGuard<'a, ()>,
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.turn.change(|line| line.holder = None);
    }
}

struct Waiting<'a>(&'a Turn);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.change(|line| line.waiting -= 1);
    }
}
