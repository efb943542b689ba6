//! Holds back the store's own threads, which share the disk with forks, while forks are at work.

use crate::work::Work;
use crate::work::company::Party;
use std::thread::sleep;
use std::time::{Duration, Instant};

/// A lone client runs in few of the samples, and a slot's forks in nearly all.
const SAMPLES: usize = 4;
const BUSY_SAMPLES: usize = 2;
const SAMPLE_PERIOD: Duration = Duration::from_micros(100);
const PAUSE: Duration = Duration::from_millis(10);
/// Pages that the store's own threads keep in the disk's queue, alone and beside forks.
const QUEUED_PAGES_ALONE: usize = 1024;
const QUEUED_PAGES_BESIDE_FORKS: usize = 32;

/// How many scattered pages to read or write at once. A fork's read waits behind all of them.
pub fn pages_at_once() -> usize {
    if is_serving() { QUEUED_PAGES_BESIDE_FORKS } else { QUEUED_PAGES_ALONE }
}

/// Has a holder's message count as a short request, though it runs in no [`crate::Share`].
pub fn note_message(now: Instant) {
    crate::work::note_short_request(Party::OTHERS, crate::since_epoch_ns(now));
}

/// Whether a short request or a holder's message has run within the last second or so.
pub fn is_serving() -> bool {
    Work::are_short_requests_coming()
}

/// Sleeps for as long as forks are busy and `may_wait` says so.
pub fn give_way(mut may_wait: impl FnMut() -> bool) {
    while may_wait() && are_forks_busy() {
        sleep(PAUSE);
    }
}

fn are_forks_busy() -> bool {
    let is_running = |_: &usize| {
        sleep(SAMPLE_PERIOD);
        Work::running() > 0
    };
    (0..SAMPLES).filter(is_running).count() >= BUSY_SAMPLES
}
