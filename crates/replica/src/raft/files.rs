//! A voter's own files, in `raft/` beside the store.

use crate::{
    ReplicaConfig,
    durable::log::{self, DAMAGED_LOG, INTACT, Log, RECORDED},
};
use forkwood_disk::{Disk, is_attached};
use forkwood_store::{RAFT, RAFT_LOG as LOG};
use parking_lot::Mutex;
use std::{
    io,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

/// What [`INTACT`] becomes when its log is set aside.
const WAS_INTACT: &str = "damaged-log-was-intact";
/// Random bytes, which never leave this voter.
pub(super) const RECEIPT_KEY: &str = "receipt-key";
/// A mirror's newest receipts. In its data directory, since whatever stops the voters may stop it too.
pub const RECEIPTS: &str = "receipts";

#[derive(Clone)]
pub struct Files {
    disk: Disk,
    dir: PathBuf,
    segment_bytes: u64,
    receipt_key: Arc<OnceLock<[u8; 32]>>,
    /// Held while the voters file is written, which may outlast the task that asked for it.
    pub(super) recording: Arc<Mutex<()>>,
}

impl Files {
    pub fn new(config: &ReplicaConfig) -> Self {
        Self {
            disk: config.store.disk.clone(),
            dir: config.data_dir.join(RAFT),
            segment_bytes: (config.log_keep_bytes / 4).clamp(4 << 10, 16 << 20),
            receipt_key: Arc::default(),
            recording: Arc::default(),
        }
    }

    /// An empty log that is known to have lost nothing.
    pub fn found(&self) -> io::Result<()> {
        self.disk.create_dir(&self.dir.join(LOG))?;
        self.mark_intact()
    }

    /// Sets a damaged log aside and starts an empty one, which the peers will fill. Until they
    /// begin to, it takes the old one back if that reads again.
    pub fn open_log(&self) -> io::Result<Log> {
        let path = self.dir.join(LOG);
        if !path.try_exists()? && !log::is_unreplaced(&self.dir)? {
            self.mark_lost()?;
        } else if self.may_take_log_back() {
            tracing::warn!("the log that was set aside reads again; taking it back");
            self.disk.remove_all(&path)?;
            self.rename(DAMAGED_LOG, LOG)?;
            self.rename(WAS_INTACT, INTACT)?;
        }
        match Log::open(&self.disk, &path, self.segment_bytes) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::error!(%error, "the log is damaged; getting it again from the peers");
                self.set_log_aside()?;
                Log::open(&self.disk, &path, self.segment_bytes)
            }
            opened => opened,
        }
    }

    /// Whether the log that was set aside is sound after all, and has all that this voter has logged.
    pub fn may_take_log_back(&self) -> bool {
        matches!(self.dir.join(WAS_INTACT).try_exists(), Ok(true))
            && matches!(self.is_intact(), Ok(false))
            && matches!(log::is_unreplaced(&self.dir), Ok(true))
            && log::verify(&self.disk, &self.dir.join(DAMAGED_LOG)).is_ok()
    }

    fn set_log_aside(&self) -> io::Result<()> {
        if self.is_intact()? {
            self.disk.remove_all(&self.dir.join(DAMAGED_LOG))?;
            self.disk.sync_dir(&self.dir)?;
            self.rename(INTACT, WAS_INTACT)?;
            return self.rename(LOG, DAMAGED_LOG);
        }
        if log::is_unreplaced(&self.dir)? {
            let blank = self.dir.join(LOG);
            let names = self.disk.list(&blank)?;
            return names.iter().try_for_each(|name| self.disk.remove_all(&blank.join(name)));
        }
        self.mark_lost()?;
        match self.dir.join(DAMAGED_LOG).try_exists()? {
            // This log has not caught up with that one.
            true => self.disk.remove_all(&self.dir.join(LOG)),
            false => self.rename(LOG, DAMAGED_LOG),
        }
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.disk.rename(&self.dir.join(from), &self.dir.join(to))?;
        self.disk.sync_dir(&self.dir)
    }

    /// Whether a voter has done nothing here but wait for its peers. It blocks.
    pub fn are_unused(&self) -> io::Result<bool> {
        let is_made_at_a_start = |name: &String| [LOG, RECEIPT_KEY].contains(&name.as_str());
        Ok(!is_attached(&self.dir)
            && !is_attached(&self.dir.join(LOG))
            && log::is_blank(&self.dir)?
            && self.disk.list(&self.dir)?.iter().all(is_made_at_a_start))
    }

    pub fn is_intact(&self) -> io::Result<bool> {
        self.dir.join(INTACT).try_exists()
    }

    pub fn mark_intact(&self) -> io::Result<()> {
        self.disk.remove_all(&self.dir.join(WAS_INTACT))?;
        self.disk.write_atomic(&self.dir.join(INTACT), &[])
    }

    /// What [`Self::mark_recorded`] was last given. A damaged mark is empty, and says only that
    /// there is one.
    pub fn recorded_mark(&self) -> io::Result<Option<Vec<u8>>> {
        self.read_note(RECORDED)
    }

    pub fn mark_recorded(&self, mark: &[u8]) -> io::Result<()> {
        self.disk.keep_note(&self.dir.join(RECORDED), mark)
    }

    /// It is made once, so any earlier copy of these files has it too.
    pub(super) fn receipt_key(&self) -> Option<[u8; 32]> {
        let old = self.read_note(RECEIPT_KEY).ok()?.and_then(|bytes| bytes.try_into().ok());
        let key: [u8; 32] = old.unwrap_or_else(rand::random);
        let is_kept = self.disk.keep_note(&self.dir.join(RECEIPT_KEY), &key).is_ok();
        is_kept.then_some(key).or(old).inspect(|key| _ = self.receipt_key.set(*key))
    }

    /// Writes the key again if its file is damaged or gone. It blocks.
    pub fn mend_receipt_key(&self) -> io::Result<()> {
        let keep = |key: &[u8; 32]| self.disk.keep_note(&self.dir.join(RECEIPT_KEY), key);
        self.receipt_key.get().map_or(Ok(()), keep)
    }

    fn read_note(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        match self.disk.read_note(&self.dir.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(Some(Vec::new())),
            read => read,
        }
    }

    fn mark_lost(&self) -> io::Result<()> {
        if !self.dir.try_exists()? {
            return Ok(());
        }
        self.disk.remove_all(&self.dir.join(INTACT))?;
        self.disk.remove_all(&self.dir.join(WAS_INTACT))?;
        self.disk.sync_dir(&self.dir)
    }
}
