//! Writing a history, and reading several as one.

use super::{Call, Event, Label};
use anyhow::Context;
use forkwood_trees::ServerId;
use parking_lot::Mutex;
use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Instant, SystemTime},
};

/// Appends one host's events to a file, or to memory.
pub struct Recorder {
    host: u32,
    labels: AtomicU64,
    /// The wall clock is read once, so that a step in it cannot reorder this host's events.
    origin: (Instant, u64),
    sink: Mutex<Sink>,
}

enum Sink {
    Memory(Vec<u8>),
    File(BufWriter<File>),
    /// The first failure to write, which is kept for [`Recorder::flush`].
    Failed(std::io::Error),
}

impl Recorder {
    pub fn create(path: &Path, host: u32) -> anyhow::Result<Self> {
        let file =
            File::create_new(path).with_context(|| format!("creating {}", path.display()))?;
        Self::new(Sink::File(BufWriter::new(file)), host)
    }

    /// Keeps its lines until they are [taken](Self::take).
    pub fn in_memory(host: u32) -> anyhow::Result<Self> {
        Self::new(Sink::Memory(Vec::new()), host)
    }

    /// Tells the time by another host's clock, which showed `us` at that moment.
    pub fn with_clock(self, (moment, us): (Instant, u64)) -> Self {
        Self { origin: (moment, us), ..self }
    }

    fn new(sink: Sink, host: u32) -> anyhow::Result<Self> {
        let origin = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64);
        let labels = (u64::from(host) << 32).into();
        Ok(Self { host, labels, origin, sink: Mutex::new(sink) })
    }

    /// The lines that are in memory, which are those since the last call.
    pub fn take(&self) -> Vec<u8> {
        match &mut *self.sink.lock() {
            Sink::Memory(lines) => std::mem::take(lines),
            Sink::File(_) | Sink::Failed(_) => Vec::new(),
        }
    }

    pub fn host(&self) -> u32 {
        self.host
    }

    /// A new name for a fork or an attempt.
    pub fn label(&self) -> Label {
        self.labels.fetch_add(1, Relaxed)
    }

    pub fn now_us(&self) -> u64 {
        self.origin.1 + self.origin.0.elapsed().as_micros() as u64
    }

    /// Records something that began at `sent_us` and has just ended. Calls use a
    /// [`Caller`](super::Caller).
    pub fn record(&self, sent_us: u64, server: Option<ServerId>, call: Call) {
        let got_us = self.now_us();
        self.write(&Event { host: self.host, sent_us, got_us, server, abandoned: false, call });
    }

    pub(crate) fn write(&self, event: &Event) {
        let mut line = serde_json::to_vec(event).expect("an event has no map with odd keys");
        line.push(b'\n');
        let mut sink = self.sink.lock();
        match &mut *sink {
            Sink::Memory(lines) => lines.append(&mut line),
            Sink::File(file) => {
                if let Err(error) = file.write_all(&line) {
                    *sink = Sink::Failed(error);
                }
            }
            Sink::Failed(_) => {}
        }
    }

    pub fn note(&self, call: Call) {
        self.record(self.now_us(), None, call);
    }

    pub fn flush(&self) -> anyhow::Result<()> {
        match &mut *self.sink.lock() {
            Sink::Memory(_) => Ok(()),
            Sink::File(file) => Ok(file.flush()?),
            Sink::Failed(error) => anyhow::bail!("writing the history: {error}"),
        }
    }
}

/// Merges histories, in the order of sending.
pub fn read_histories(paths: &[impl AsRef<Path>]) -> anyhow::Result<Vec<Event>> {
    let mut events: Vec<Event> = Vec::new();
    for path in paths.iter().map(AsRef::as_ref) {
        let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
        for (at, line) in BufReader::new(file).lines().enumerate() {
            let event = serde_json::from_str(&line?);
            events.push(event.with_context(|| format!("{}, line {}", path.display(), at + 1))?);
        }
    }
    events.sort_by_key(|event| event.sent_us);
    Ok(events)
}
