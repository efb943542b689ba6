//! Notes in the history when faults begin, and when the cluster is calm again.

use crate::history::{Call, Calm, Recorder};
use forkwood_trees::ServerId;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    fs::File,
    io,
    os::unix::fs::FileExt,
    sync::Arc,
    time::{Duration, Instant},
};

const WATCH_PERIOD: Duration = Duration::from_millis(100);
/// A third of the time after which a client takes a silent server for dead.
const STALL: Duration = Duration::from_millis(300);

pub struct Disturbances {
    recorder: Arc<Recorder>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How many faults have begun.
    count: u64,
    /// What has been noted since the last calm, by the disk that it harms.
    noted: BTreeSet<Option<ServerId>>,
}

impl Disturbances {
    pub fn new(recorder: Arc<Recorder>) -> Self {
        Self { recorder, state: Mutex::default() }
    }

    /// Call this before the fault. `disk` is the server whose disk it harms, if any.
    pub fn begin(&self, disk: Option<ServerId>) {
        let mut state = self.state.lock();
        state.count += 1;
        if state.noted.insert(disk) {
            self.recorder.note(Call::Disturbed { disk });
        }
    }

    pub fn count(&self) -> u64 {
        self.state.lock().count
    }

    /// Does nothing if a fault has begun since `count` was read.
    pub fn end(&self, count: u64, calm: Calm) {
        let mut state = self.state.lock();
        if state.count == count {
            state.noted.clear();
            self.recorder.note(Call::Calm(calm));
        }
    }
}

/// Notes each time that this machine's scheduler or disk stands still, which is a fault like any
/// other. `file` lies on the servers' disk.
pub async fn watch_for_stalls(recorder: Arc<Recorder>, file: File) -> io::Result<()> {
    let file = Arc::new(file);
    loop {
        let since_us = recorder.now_us();
        let started = Instant::now();
        let file = file.clone();
        tokio::time::sleep(WATCH_PERIOD).await;
        let sync = move || file.write_all_at(&since_us.to_le_bytes(), 0).and(file.sync_data());
        tokio::task::spawn_blocking(sync).await??;
        if started.elapsed() > WATCH_PERIOD + STALL {
            recorder.record(since_us, None, Call::Stall {});
        }
    }
}
