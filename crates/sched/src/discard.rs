//! Freeing large things on a thread of their own.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{LazyLock, mpsc};

/// The most things that may wait to be freed. No budget counts them any more.
const MOST_WAITING: usize = 256;
/// With more than this waiting, freeing gives way to nothing.
const FEW_WAITING: usize = 32;

static WAITING: AtomicUsize = AtomicUsize::new(0);
static BIN: LazyLock<mpsc::Sender<Pieces>> = LazyLock::new(|| {
    let (bin, garbage) = mpsc::channel();
    let thread = std::thread::Builder::new().name("discard".into());
    thread.spawn(|| garbage.into_iter().for_each(free)).expect("a thread can be started");
    bin
});

/// Frees a piece at each step.
type Pieces = Box<dyn Iterator<Item = ()> + Send>;

/// Frees something large on another thread, or here if that one has fallen behind.
pub fn discard(garbage: impl Send + 'static) {
    discard_in_pieces(vec![garbage]);
}

/// [`discard`] for what takes many slices to free.
pub fn discard_in_pieces(pieces: Vec<impl Send + 'static>) {
    // Never waiting also lets that thread discard what it finds inside the garbage.
    if WAITING.fetch_update(Relaxed, Relaxed, |n| (n < MOST_WAITING).then_some(n + 1)).is_ok() {
        let sent = BIN.send(Box::new(pieces.into_iter().map(drop)));
        sent.expect("the thread lasts as long as the process");
    }
}

fn free(pieces: Pieces) {
    for () in pieces {
        // The kernel would leave this thread its core for milliseconds, while a request waits.
        if WAITING.load(Relaxed) <= FEW_WAITING {
            std::thread::yield_now();
        }
    }
    WAITING.fetch_sub(1, Relaxed);
}
