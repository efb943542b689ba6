//! A voter's own files, in `raft/` beside the store.

use crate::{
    ReplicaConfig,
    durable::log::{self, Log, RECORDED},
};
use forkwood_disk::Disk;
use forkwood_store::{RAFT, RAFT_LOG as LOG};
use parking_lot::Mutex;
use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

/// The last log that failed a checksum, for an operator to look at.
const DAMAGED_LOG: &str = "damaged-log";
/// An empty file. Without it, the voter knows that it has lost a log since it was last caught up.
const INTACT: &str = "intact";
/// Random bytes, which never leave this voter.
const RECEIPT_KEY: &str = "receipt-key";

#[derive(Clone)]
pub struct Files {
    disk: Disk,
    dir: PathBuf,
    segment_bytes: u64,
    /// Held while the voters file is written, which may outlast the task that asked for it.
    pub(super) recording: Arc<Mutex<()>>,
}

impl Files {
    pub fn new(config: &ReplicaConfig) -> Self {
        Self {
            disk: config.store.disk.clone(),
            dir: config.data_dir.join(RAFT),
            segment_bytes: (config.log_keep_bytes / 4).clamp(4 << 10, 16 << 20),
            recording: Arc::default(),
        }
    }

    /// An empty log that is known to have lost nothing.
    pub fn found(&self) -> io::Result<()> {
        self.disk.create_dir(&self.dir.join(LOG))?;
        self.mark_intact()
    }

    /// Sets a damaged log aside and starts an empty one, which the peers will fill.
    pub fn open_log(&self) -> io::Result<Log> {
        let path = self.dir.join(LOG);
        if !path.try_exists()? {
            self.mark_lost()?;
        }
        match Log::open(&self.disk, &path, self.segment_bytes) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::error!(%error, "the log is damaged; getting it again from the peers");
                self.mark_lost()?;
                self.disk.remove_all(&self.dir.join(DAMAGED_LOG))?;
                self.disk.rename(&path, &self.dir.join(DAMAGED_LOG))?;
                Log::open(&self.disk, &path, self.segment_bytes)
            }
            opened => opened,
        }
    }

    pub fn is_intact(&self) -> bool {
        self.dir.join(INTACT).exists()
    }

    pub fn mark_intact(&self) -> io::Result<()> {
        self.disk.write_atomic(&self.dir.join(INTACT), &[])
    }

    /// What [`Self::mark_recorded`] was last given.
    pub fn recorded_mark(&self) -> io::Result<Option<Vec<u8>>> {
        match std::fs::read(self.dir.join(RECORDED)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            read => read.map(Some),
        }
    }

    pub fn mark_recorded(&self, mark: &[u8]) -> io::Result<()> {
        match self.recorded_mark()?.as_deref() == Some(mark) {
            true => Ok(()),
            false => self.disk.write_atomic(&self.dir.join(RECORDED), mark),
        }
    }

    /// It is made once, so any earlier copy of these files has it too.
    pub(super) fn receipt_key(&self) -> Option<[u8; 32]> {
        let path = self.dir.join(RECEIPT_KEY);
        let new = || {
            Some(rand::random()).filter(|key: &[u8; 32]| self.disk.write_atomic(&path, key).is_ok())
        };
        std::fs::read(&path).ok().and_then(|bytes| bytes.try_into().ok()).or_else(new)
    }

    fn mark_lost(&self) -> io::Result<()> {
        if !self.dir.try_exists()? {
            return Ok(());
        }
        self.disk.remove_all(&self.dir.join(INTACT))?;
        self.disk.sync_dir(&self.dir)
    }
}

/// Checks every record of a stopped voter's log. Any other data directory has none, and passes.
pub fn verify_log(data_dir: &Path) -> io::Result<()> {
    log::place_in(data_dir)?.map_or(Ok(()), |path| log::verify(&Disk::default(), &path))
}
