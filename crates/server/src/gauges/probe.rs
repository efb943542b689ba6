//! What one ordinary request would cost on this machine, if the server had nothing else to do.
//!
//! Requests' own times would not tell. They rise with the clients that a server is given, and one
//! that has none has no figure. So each part of the probe leaves out the server's own load.

use forkwood_trees::HashKernel;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::{
    fs::File,
    hint::black_box,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

const NAP: Duration = Duration::from_millis(20);
const PAUSE: Duration = Duration::from_secs(1);
/// Several of the kernel's time slices, since a thread that has just woken gets the first at once.
const HASHING: Duration = Duration::from_millis(8);
/// A builder's request takes about 1,000 hashes, and a slot has a sync for every 50 requests.
const BATCH_HASHES: usize = 16;
const BATCHES_PER_REQUEST: u32 = 64;
const REQUESTS_PER_SYNC: u32 = 50;
const TIMED_BATCHES: usize = 8;
/// A slot's work fills the queues for cores, disk and network for fewer readings in a row.
const QUEUE_READINGS: usize = 4;

/// Its threads end when it is dropped.
pub(crate) struct Probe {
    samples: Arc<Mutex<Samples>>,
    queues: [Duration; QUEUE_READINGS],
}

#[derive(Default)]
struct Samples {
    naps: u32,
    overslept: Duration,
    /// Of one request, as last timed.
    hashing: Duration,
    last_sync: Duration,
    syncing_since: Option<Instant>,
}

impl Probe {
    pub fn start(data_dir: &Path) -> io::Result<Self> {
        let probe = Self { samples: Arc::default(), queues: <_>::default() };
        let cores = thread::available_parallelism().map_or(1, usize::from) as u32;
        probe.repeat(move |samples| nap(samples, cores))?;
        probe.repeat(move |samples| hash(samples, cores))?;
        // It has no name. A disk that is full or fails is reported by those who need it.
        if let Ok(file) = tempfile::tempfile_in(data_dir) {
            probe.repeat(move |samples| sync(samples, &file))?;
        }
        Ok(probe)
    }

    fn repeat(&self, job: impl Fn(&Mutex<Samples>) + Send + 'static) -> io::Result<()> {
        let samples = Arc::downgrade(&self.samples);
        let run = move || std::iter::from_fn(|| samples.upgrade()).for_each(|it| job(&it));
        thread::Builder::new().name("probe".into()).spawn(run).map(drop)
    }

    /// The request's time since the last reading. `network` is what a round trip has grown by.
    pub fn read(&mut self, network: Duration) -> Duration {
        let Samples { naps, overslept, hashing, last_sync, syncing_since } =
            &mut *self.samples.lock();
        let core_wait = std::mem::take(overslept) / std::mem::take(naps).max(1);
        let sync = syncing_since.map_or(*last_sync, |since| since.elapsed().max(*last_sync));
        self.queues.rotate_left(1);
        self.queues[0] = *hashing + network + sync / REQUESTS_PER_SYNC;
        core_wait + self.queues.into_iter().min().unwrap_or_default()
    }
}

fn process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}

/// Runs `job`, and gives how much longer than `expected` it took through no fault of this server's.
fn delay_of(job: impl FnOnce(), expected: Duration, cores: u32) -> Duration {
    let (began, cpu_before) = (Instant::now(), process_cpu_time());
    job();
    let cpu = process_cpu_time().saturating_sub(cpu_before);
    lost_to_others(began.elapsed(), expected, cpu / cores)
}

/// A delay counts only as far as the cores were not running this server meanwhile.
fn lost_to_others(took: Duration, expected: Duration, cpu_per_core: Duration) -> Duration {
    let own_share = cpu_per_core.div_duration_f64(took).min(1.0);
    took.saturating_sub(expected).mul_f64(1.0 - own_share)
}

fn nap(samples: &Mutex<Samples>, cores: u32) {
    let overslept = delay_of(|| thread::sleep(NAP), NAP, cores);
    let mut samples = samples.lock();
    samples.naps += 1;
    samples.overslept += overslept;
}

fn hash(samples: &Mutex<Samples>, cores: u32) {
    let quickest = (0..TIMED_BATCHES).map(|_| hash_batch()).min().unwrap_or_default();
    let batches = HASHING.div_duration_f64(quickest.max(Duration::from_micros(1))).ceil() as u32;
    let delay = delay_of(|| (0..batches).for_each(|_| _ = hash_batch()), batches * quickest, cores);
    samples.lock().hashing = BATCHES_PER_REQUEST * (quickest + delay / batches);
    thread::sleep(PAUSE);
}

fn hash_batch() -> Duration {
    let (began, mut hashes) = (Instant::now(), [[0; 32]; BATCH_HASHES]);
    HashKernel::Auto.hash_batch(black_box(&[[[1; 32]; 2]; BATCH_HASHES]), &mut hashes);
    black_box(hashes);
    began.elapsed()
}

fn sync(samples: &Mutex<Samples>, file: &File) {
    thread::sleep(PAUSE);
    let began = *samples.lock().syncing_since.insert(Instant::now());
    let _only_the_time_counts = file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data());
    let mut samples = samples.lock();
    (samples.last_sync, samples.syncing_since) = (began.elapsed(), None);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_behind_the_servers_own_work_does_not_count() {
        let lost = [0, 5, 10, 11].map(|naps| lost_to_others(10 * NAP, NAP, naps * NAP).as_millis());
        assert_eq!(lost, [180, 90, 0, 0]);
    }

    #[test]
    fn a_queue_of_the_network_or_the_disk_counts_only_if_it_never_empties() {
        const HOUR: Duration = Duration::from_secs(3600);
        let mut probe = Probe { samples: Arc::default(), queues: <_>::default() };
        let mut read = |(network, sync): (u32, u32)| {
            probe.samples.lock().last_sync = sync * REQUESTS_PER_SYNC * HOUR;
            probe.read(network * HOUR).as_secs() / HOUR.as_secs()
        };
        let readings = [(2, 0), (2, 0), (2, 0), (0, 0), (2, 0), (0, 3), (0, 3), (0, 3), (0, 3)];
        assert_eq!(readings.map(&mut read), [0, 0, 0, 0, 0, 0, 0, 2, 3]);
    }
}
