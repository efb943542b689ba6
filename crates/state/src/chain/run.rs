//! One file of the chain's index: entries of one size, in order, each with a checksum.
//!
//! A search checks every entry that it looks at, so damage cannot pass for absence.

use crate::record::{self, CHECKSUM_BYTES};
use forkwood_disk::{Disk, Map};
use forkwood_trees::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use std::path::{Path, PathBuf};

const BODY_BYTES: usize = 1 + 16 + 8;
pub(super) const ENTRY_BYTES: usize = BODY_BYTES + CHECKSUM_BYTES;
const ENTRIES_PER_WRITE: usize = 8192;

/// Which question an entry answers, and what about.
pub(super) type Key = (u8, u128);
pub(super) type Entry = (Key, u64);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct RunId {
    /// The count of events with which it ends, and its file's name.
    pub events: u64,
    pub entries: u64,
}

impl RunId {
    fn path(self, dir: &Path) -> PathBuf {
        dir.join(self.events.to_string())
    }

    fn salt(self, place: u64) -> u64 {
        self.events.rotate_left(32) ^ place
    }
}

pub(super) struct SortedRun {
    pub id: RunId,
    map: Map,
}

impl SortedRun {
    pub fn open(disk: &Disk, dir: &Path, id: RunId) -> Result<Self> {
        Ok(Self { id, map: disk.open(&id.path(dir))?.map()? })
    }

    /// Writes and syncs the run of `entries`, which are in order. Their first error ends it.
    pub fn write(
        disk: &Disk,
        dir: &Path,
        events: u64,
        entries: impl Iterator<Item = Result<Entry>>,
    ) -> Result<Self> {
        let mut id = RunId { events, entries: 0 };
        let file = disk.create(&id.path(dir))?;
        for entries in &entries.chunks(ENTRIES_PER_WRITE) {
            let (offset, mut bytes) = (id.entries * ENTRY_BYTES as u64, Vec::new());
            for entry in entries {
                let (((kind, about), value), mut sealed) = (entry?, [0; ENTRY_BYTES]);
                sealed[0] = kind;
                sealed[1..17].copy_from_slice(&about.to_le_bytes());
                sealed[17..BODY_BYTES].copy_from_slice(&value.to_le_bytes());
                record::seal(&mut sealed, id.salt(id.entries));
                bytes.extend(sealed);
                id.entries += 1;
            }
            file.write_at(&bytes, offset)?;
        }
        file.sync()?;
        Self::open(disk, dir, id)
    }

    pub fn entries(&self) -> impl Iterator<Item = Result<Entry>> {
        (0..self.id.entries).map(|place| self.entry(place))
    }

    /// The first entry whose key is not below `key`.
    pub fn seek(&self, key: Key) -> Result<Option<Entry>> {
        let (mut places, mut found) = (0..self.id.entries, None);
        while !places.is_empty() {
            let middle = places.start.midpoint(places.end);
            match self.entry(middle)? {
                entry if entry.0 < key => places.start = middle + 1,
                entry => (places.end, found) = (middle, Some(entry)),
            }
        }
        Ok(found)
    }

    fn entry(&self, place: u64) -> Result<Entry> {
        let decode = || {
            let sealed = self.map.get(place as usize * ENTRY_BYTES..)?.get(..ENTRY_BYTES)?;
            let (kind, rest) = record::open(sealed, self.id.salt(place))?.split_first()?;
            let (about, value) = rest.split_first_chunk()?;
            Some(((*kind, u128::from_le_bytes(*about)), u64::from_le_bytes(*value.first_chunk()?)))
        };
        decode().ok_or_else(|| record::damaged("an entry of the chain's index".into()))
    }
}
