//! The `chain` file: every event of the chain, written only after the layer that it names.

use crate::chain::{Chain, Event};
use crate::layer::files::LayerFiles;
use bytes::Bytes;
use forkwood_disk::{Disk, File, Journal};
use forkwood_trees::{Code, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::path::Path;

const MAGIC: [u8; 8] = *b"FKWDCHAN";
const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Record {
    event: Event,
    /// The caller's stamp is these bytes, then the last `stamp_kept` bytes of the one before.
    stamp_start: Vec<u8>,
    stamp_kept: usize,
}

pub(crate) struct Ledger {
    /// Locked before `unsaved`.
    journal: Mutex<Journal>,
    unsaved: Mutex<Unsaved>,
    layers: LayerFiles,
}

#[derive(Default)]
struct Unsaved {
    records: VecDeque<(Vec<u8>, Option<std::sync::Arc<File>>)>,
    stamp: Vec<u8>,
}

impl Ledger {
    /// Opens or creates the file at `path`, and replays it.
    pub fn open(disk: &Disk, path: &Path, layers: LayerFiles) -> Result<(Self, Chain)> {
        let (journal, records) = Journal::open(disk, path, MAGIC, VERSION)?;
        let (mut chain, mut stamp) = (Chain::default(), Vec::new());
        for record in records {
            let record: Record = postcard::from_bytes(&record)
                .map_err(|error| Code::Corrupt.because(format!("{}: {error}", path.display())))?;
            stamp.splice(..stamp.len().saturating_sub(record.stamp_kept), record.stamp_start);
            chain.record(record.event);
        }
        let unsaved = Mutex::new(Unsaved { stamp, ..Unsaved::default() });
        Ok((Self { journal: Mutex::new(journal), unsaved, layers }, chain))
    }

    /// The file with every event added so far, for another server: see [`Ledger::adopt`].
    pub fn snapshot(&self) -> Result<Bytes> {
        self.sync()?;
        Ok(Bytes::from_owner(self.journal.lock().snapshot()?))
    }

    pub fn adopt(disk: &Disk, path: &Path) -> Result<()> {
        Ok(Journal::adopt(disk, path, MAGIC, VERSION)?)
    }

    pub fn stamp(&self) -> Vec<u8> {
        self.unsaved.lock().stamp.clone()
    }

    /// Queues an event, with its layer's file if it has one, for the next [`Ledger::sync`].
    pub fn add(&self, event: Event, stamp: Vec<u8>, layer: Option<File>) {
        let mut unsaved = self.unsaved.lock();
        let ends = stamp.iter().rev().zip(unsaved.stamp.iter().rev());
        let stamp_kept = ends.take_while(|(new, old)| new == old).count();
        let stamp_start = stamp[..stamp.len() - stamp_kept].to_vec();
        let record = postcard::to_stdvec(&Record { event, stamp_start, stamp_kept });
        unsaved.records.push_back((record.expect("a record is plain data"), layer.map(Into::into)));
        unsaved.stamp = stamp;
    }

    /// Makes every event added so far durable. After an error it can be called again.
    pub fn sync(&self) -> Result<()> {
        let mut journal = self.journal.lock();
        let records = self.unsaved.lock().records.clone();
        let files: Vec<_> = records.iter().filter_map(|(_, file)| file.as_ref()).collect();
        if !files.is_empty() {
            files.iter().try_for_each(|file| file.sync())?;
            self.layers.sync_dir()?;
        }
        for (record, _) in records {
            journal.append(&record)?;
            self.unsaved.lock().records.pop_front();
        }
        Ok(journal.sync()?)
    }
}
