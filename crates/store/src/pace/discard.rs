//! Freeing large things on a thread of their own.

use super::bulk;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, mpsc};
use std::time::Instant;

/// Things waiting to be freed. No budget counts them any more.
const MOST_WAITING: usize = 256;
/// With more than this waiting, freeing gives way to nothing.
const FEW_WAITING: usize = 32;

static WAITING: AtomicUsize = AtomicUsize::new(0);
pub(super) static BIN: LazyLock<mpsc::Sender<Box<dyn Send>>> = LazyLock::new(|| {
    let (bin, garbage) = mpsc::channel();
    let free = |thing| {
        drop(thing);
        let waiting = WAITING.fetch_sub(1, Relaxed);
        let now = Instant::now();
        if waiting <= FEW_WAITING && bulk::is_short_work_coming(now) {
            bulk::offer_core(now);
        }
    };
    let thread = std::thread::Builder::new().name("discard".into());
    thread.spawn(move || garbage.into_iter().for_each(free)).expect("a thread can be started");
    bin
});

/// Frees something large on another thread, or here if that one has fallen behind.
pub(crate) fn discard(garbage: impl Send + 'static) {
    // Never waiting also lets that thread discard what it finds inside the garbage.
    if WAITING.fetch_update(Relaxed, Relaxed, |n| (n < MOST_WAITING).then_some(n + 1)).is_ok() {
        BIN.send(Box::new(garbage)).expect("the thread lasts as long as the process");
    }
}
