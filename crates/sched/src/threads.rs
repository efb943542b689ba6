//! Background threads that repeat their work until their owner closes.

use forkwood_disk::with_usual_turns;
use forkwood_trees::{Code, Result};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Dropping it ends the threads, and waits for them.
pub struct Threads {
    open: Arc<AtomicBool>,
    handles: Vec<JoinHandle<()>>,
}

impl Default for Threads {
    fn default() -> Self {
        Self { open: Arc::new(true.into()), handles: Vec::new() }
    }
}

impl Threads {
    /// Starts a thread that does `work` with a pause of `tick` in between. Long work should end
    /// when the flag that it is given turns false.
    pub fn every<T: Send + Sync + 'static>(
        &mut self,
        tick: Duration,
        name: &str,
        owner: &Arc<T>,
        work: fn(&T, &AtomicBool),
    ) -> Result<()> {
        let (owner, open) = (owner.clone(), self.open.clone());
        let repeat = move || {
            while open.load(Relaxed) {
                work(&owner, &open);
                // The work may have used up the call that was to wake this thread.
                let _ends_the_loop = rest(tick, &open);
            }
        };
        self.handles
            .push(thread::Builder::new().name(name.into()).spawn(|| with_usual_turns(repeat))?);
        Ok(())
    }

    /// Tells the threads to end, without waiting.
    pub fn close(&self) {
        self.open.store(false, Relaxed);
        self.handles.iter().for_each(|handle| handle.thread().unpark());
    }

    pub fn join(&mut self) {
        self.close();
        for handle in self.handles.drain(..) {
            let _reported_by_the_panic_hook = handle.join();
        }
    }

    pub fn have_ended(&self) -> bool {
        self.handles.iter().all(JoinHandle::is_finished)
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.join();
    }
}

/// Sleeps, and fails as soon as the store closes.
pub fn rest(duration: Duration, open: &AtomicBool) -> Result<()> {
    let end = Instant::now() + duration;
    while open.load(Relaxed) {
        match end.checked_duration_since(Instant::now()) {
            Some(left) => thread::park_timeout(left),
            None => return Ok(()),
        }
    }
    Err(Code::Unavailable.because("the store was closed"))
}
