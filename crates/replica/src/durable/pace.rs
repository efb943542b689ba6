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
pub struct Allowance(Mutex<Option<(Instant, Duration)>>);

impl Allowance {
    pub fn expect(&self, entry_bytes: u64) {
        let time = time_for(entry_bytes);
        if time >= self.now() {
            *self.0.lock() = Some((Instant::now(), time));
        }
    }

    pub fn now(&self) -> Duration {
        let running = self.0.lock().filter(|(since, time)| since.elapsed() < *time + HANG);
        running.map_or(Duration::ZERO, |(_, time)| time)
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
