//! The `chain` file: every event of the chain, written only after the layer that it names.

use crate::chain::{Chain, Event, Indexer, Record};
use crate::directory::CHAIN_INDEX;
use crate::layer::files::LayerFiles;
use bytes::Bytes;
use forkwood_disk::{Disk, File, Journal};
use forkwood_sched::sync_together;
use forkwood_trees::Result;
use itertools::Itertools;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::io::ErrorKind::{InvalidData, NotFound};
use std::path::Path;

const MAGIC: [u8; 8] = *b"FKWDCHAN";
/// Release 0.5.0 wrote 2.
const VERSION: u16 = 3;
/// A start that finds more events than this after the checkpoint indexes them first.
const MOST_REPLAYED: u64 = 4096;

pub struct ChainLog {
    /// Locked before the others.
    pub indexer: Mutex<Indexer>,
    /// Locked before `unsaved`.
    journal: Mutex<Journal>,
    unsaved: Mutex<Unsaved>,
    layers: LayerFiles,
    disk: Disk,
}

#[derive(Default)]
struct Unsaved {
    records: VecDeque<(Vec<u8>, Option<std::sync::Arc<File>>)>,
    orders: Vec<std::sync::Arc<File>>,
    stamp: Vec<u8>,
}

impl ChainLog {
    /// Opens or creates the file at `path`, and replays it from its index's checkpoint.
    pub fn open(disk: &Disk, path: &Path, layers: LayerFiles) -> Result<(Self, Chain)> {
        let found = match path.try_exists()? {
            true => Bytes::from_owner(disk.open(path)?.map()?),
            false => Bytes::new(),
        };
        let mut indexer = Indexer::open(disk, &path.with_file_name(CHAIN_INDEX), &found);
        let mut journal = Journal::resume(disk, path, MAGIC, VERSION, indexer.offset())?;
        let whole = Bytes::from_owner(journal.snapshot()?);
        // A full disk must not keep the store from serving what it has.
        if let Err(error) = indexer.catch_up(&whole, MOST_REPLAYED, &|| Ok(())) {
            tracing::warn!(%error, "the chain could not be indexed, and will be tried again");
        }
        let replay = indexer.replay(&whole)?;
        let unsaved = Mutex::new(Unsaved { stamp: replay.stamp, ..Unsaved::default() });
        let (indexer, journal) = (Mutex::new(indexer), Mutex::new(journal));
        Ok((Self { indexer, journal, unsaved, layers, disk: disk.clone() }, replay.chain))
    }

    /// The file with every event added so far. For another server, see [`ChainLog::adopt`].
    pub fn snapshot(&self) -> Result<Bytes> {
        self.sync()?;
        self.saved()
    }

    /// The file with the events that are durable.
    pub fn saved(&self) -> Result<Bytes> {
        Ok(Bytes::from_owner(self.journal.lock().snapshot()?))
    }

    pub fn restore(&self, offset: u64, records: &[&[u8]]) -> Result<()> {
        Ok(self.journal.lock().restore(offset, records)?)
    }

    /// Writes the file again if it has been deleted or replaced, and returns whether it had.
    pub fn put_back(&self) -> Result<bool> {
        Ok(self.journal.lock().put_back(&self.disk)?)
    }

    pub fn adopt(disk: &Disk, path: &Path) -> Result<()> {
        Ok(Journal::adopt(disk, path, MAGIC, VERSION)?)
    }

    /// Gives the file the present version, if it is there and its header is sound.
    pub(crate) fn bar_earlier_releases(disk: &Disk, path: &Path) -> Result<()> {
        match Journal::raise(disk, path, MAGIC, VERSION) {
            Err(error) if matches!(error.kind(), NotFound | InvalidData) => Ok(()),
            raised => Ok(raised?),
        }
    }

    pub fn stamp(&self) -> Vec<u8> {
        self.unsaved.lock().stamp.clone()
    }

    /// Whether any durable event has had such a stamp. It reads the whole file.
    pub fn has_had_stamp(&self, is_it: impl Fn(&[u8]) -> Result<bool>) -> Result<bool> {
        let (file, mut stamp) = (self.saved()?, Vec::new());
        for record in Journal::records(&file, 0) {
            Record::decode(record?.1)?.restamp(&mut stamp)?;
            if !stamp.is_empty() && is_it(&stamp)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Queues an event, with its layer's file if it has one, for the next [`ChainLog::sync`].
    pub fn add(&self, event: Event, stamp: Vec<u8>, layer: Option<File>) {
        let mut unsaved = self.unsaved.lock();
        let record = Record::encode(event, &unsaved.stamp, &stamp);
        unsaved.records.push_back((record, layer.map(Into::into)));
        unsaved.stamp = stamp;
    }

    /// Queues the file of a block's order for the next [`ChainLog::sync`].
    pub fn add_order(&self, order: File) {
        self.unsaved.lock().orders.push(order.into());
    }

    /// Makes every event added so far durable. After an error it can be called again.
    pub fn sync(&self) -> Result<()> {
        let mut journal = self.journal.lock();
        let records = self.unsaved.lock().records.clone();
        let orders = self.unsaved.lock().orders.clone();
        let layers = records.iter().filter_map(|(_, file)| file.as_ref());
        let files = Vec::from_iter(layers.chain(&orders));
        let mut dirs = Vec::from_iter(orders.iter().filter_map(|it| it.path().parent()).unique());
        dirs.extend((files.len() > orders.len()).then(|| self.layers.dir()));
        sync_together(&files, |file| file.sync())?;
        sync_together(&dirs, |dir| self.disk.sync_dir(dir))?;
        self.unsaved.lock().orders.drain(..orders.len());
        for (record, _) in records {
            journal.append(&record)?;
            self.unsaved.lock().records.pop_front();
        }
        Ok(journal.sync()?)
    }
}
