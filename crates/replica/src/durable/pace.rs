//! How long jobs on the disk take. A disk that hangs gives no error, so only the time tells.

use parking_lot::Mutex;
use std::time::{Duration, Instant};

/// A job that has lasted this long is taken to hang.
pub const HANG: Duration = Duration::from_secs(4);

/// How fast a large entry is to be logged, fetched as a layer several times its size, and synced.
const SLOWEST_BYTES_PER_S: f64 = (2 << 20) as f64;

/// The further time that an entry of this size may take.
pub fn time_for(entry_bytes: u64) -> Duration {
    Duration::from_secs_f64(entry_bytes as f64 / SLOWEST_BYTES_PER_S)
}

/// The further time that any job may take while a large entry is on its way, since it may wait
/// behind that one. Entries do not add up, or a busy server would never be seen to hang.
#[derive(Default)]
pub struct Allowance {
    expected: Mutex<Option<(Instant, Duration)>>,
    held: Mutex<Duration>,
}

/// An entry is being applied until this is dropped.
pub struct Held<'a> {
    allowance: &'a Allowance,
    entry_bytes: u64,
}

impl Allowance {
    pub fn expect(&self, entry_bytes: u64) {
        let time = time_for(entry_bytes);
        if time >= self.now() {
            *self.expected.lock() = Some((Instant::now(), time));
        }
    }

    /// Were an entry's time to lapse while it is applied, one that is a moment late would seem to
    /// have been stuck from its start.
    pub fn hold(&self, entry_bytes: u64) -> Held<'_> {
        *self.held.lock() = time_for(entry_bytes);
        Held { allowance: self, entry_bytes }
    }

    pub fn now(&self) -> Duration {
        let running = self.expected.lock().filter(|(since, time)| since.elapsed() < *time + HANG);
        running.map_or(Duration::ZERO, |(_, time)| time).max(*self.held.lock())
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        // Its layer has yet to be synced.
        self.allowance.expect(self.entry_bytes);
        *self.allowance.held.lock() = Duration::ZERO;
    }
}

/// Times one kind of job.
#[derive(Default)]
pub struct Pace(Mutex<Times>);

#[derive(Default)]
struct Times {
    /// When each job that is under way began, oldest first.
    begun: Vec<Instant>,
    last: Duration,
}

/// A job is under way until this is dropped.
pub struct Timed<'a> {
    pace: &'a Pace,
    begun: Instant,
    is_typical: bool,
}

impl Pace {
    pub fn begin(&self) -> Timed<'_> {
        let mut times = self.0.lock();
        let now = Instant::now();
        times.begun.push(now);
        Timed { pace: self, begun: now, is_typical: true }
    }

    /// How long the oldest job that is under way has taken so far.
    pub fn busy_for(&self) -> Duration {
        self.0.lock().begun.first().map_or(Duration::ZERO, Instant::elapsed)
    }

    /// That, or what the last job took if it is more: a slow disk is slow between jobs too.
    pub fn lately(&self) -> Duration {
        let last = self.0.lock().last;
        last.max(self.busy_for())
    }
}

impl Timed<'_> {
    /// Ends a job that is not to count as the last one.
    pub fn forget(mut self) {
        self.is_typical = false;
    }
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        let mut times = self.pace.0.lock();
        let place = times.begun.iter().position(|begun| *begun == self.begun);
        times.begun.remove(place.expect("each job is listed until it ends"));
        if self.is_typical {
            times.last = self.begun.elapsed();
        }
    }
}

#[test]
fn an_entry_keeps_its_time_while_it_is_applied_and_then_synced() {
    let (allowance, bytes) = (Allowance::default(), 1 << 20);
    let lapse = || allowance.expected.lock().as_mut().unwrap().0 -= time_for(bytes) + HANG;
    allowance.expect(bytes);
    let applying = allowance.hold(bytes);
    lapse();
    allowance.expect(1);
    assert_eq!(allowance.now(), time_for(bytes));
    drop(applying);
    assert_eq!(allowance.now(), time_for(bytes));
    lapse();
    assert_eq!(allowance.now(), Duration::ZERO);
}
