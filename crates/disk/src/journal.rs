//! An append-only file of checksummed records.
//!
//! A crash may tear any record appended since the last sync, not just the last one. To tell that
//! from damage, the header holds a length that is known to be synced. It is written after each
//! sync, so it may lag but never leads.

use crate::{Disk, File, Map, at, disk::parent};
use std::{io, ops::Range, path::Path};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Magic, version, synced length, checksum.
const HEADER_BYTES: usize = 8 + 4 + 8 + 8;
/// Length and checksum, in front of each record.
const FRAME_BYTES: usize = 4 + 8;

#[derive(Debug)]
pub struct Journal {
    file: File,
    magic: [u8; 8],
    version: u32,
    len: u64,
    synced_len: u64,
    /// A failed append may have left bytes past `len`.
    ragged: bool,
}

impl Journal {
    /// Opens or creates a journal, and returns its records, which are all durable by then.
    /// Drops a torn tail. Other damage is [`io::ErrorKind::InvalidData`], and another version is
    /// [`io::ErrorKind::Unsupported`].
    pub fn open(
        disk: &Disk,
        path: &Path,
        magic: [u8; 8],
        version: u32,
    ) -> io::Result<(Self, Vec<Vec<u8>>)> {
        let mut records = Vec::new();
        let keep = |record: &[u8]| records.push(record.to_vec());
        Ok((Self::open_at(disk, path, magic, version, 0, keep)?, records))
    }

    /// [`Journal::open`] for a long file. It reads only from `offset`, where a record ends, and
    /// returns none: see [`Journal::records`].
    pub fn resume(
        disk: &Disk,
        path: &Path,
        magic: [u8; 8],
        version: u32,
        offset: u64,
    ) -> io::Result<Self> {
        Self::open_at(disk, path, magic, version, offset, |_| {})
    }

    fn open_at(
        disk: &Disk,
        path: &Path,
        magic: [u8; 8],
        version: u32,
        offset: u64,
        visit: impl FnMut(&[u8]),
    ) -> io::Result<Self> {
        if !at(path, path.try_exists())? {
            disk.write_atomic(path, &header(magic, version, HEADER_BYTES as u64))?;
        }
        let file = disk.open(path)?;
        let len = at(path, parse(&file.map()?, magic, version, offset, visit))?;
        let mut journal = Self { file, magic, version, len, synced_len: 0, ragged: true };
        // The process that wrote the records, or the name, may have died before syncing them.
        journal.sync()?;
        disk.sync_dir(parent(path))?;
        Ok(journal)
    }

    /// The records of a [`Journal::snapshot`] from `offset` on, each with its place in the file.
    /// Damage is the last item.
    pub fn records(
        snapshot: &[u8],
        offset: u64,
    ) -> impl Iterator<Item = io::Result<(Range<u64>, &[u8])>> {
        let mut next = Some(offset.max(HEADER_BYTES as u64));
        std::iter::from_fn(move || {
            let start = next.take().filter(|start| *start < snapshot.len() as u64)?;
            Some(Self::record(snapshot, start).map(|record| {
                (start..*next.insert(start + (FRAME_BYTES + record.len()) as u64), record)
            }))
        })
    }

    /// The record of a [`Journal::snapshot`] that starts at `offset`.
    pub fn record(snapshot: &[u8], offset: u64) -> io::Result<&[u8]> {
        parse_record(snapshot, offset as usize).ok_or_else(|| damaged_record(offset))
    }

    /// The records that [`Journal::open`] would return, without changing the file.
    pub fn read(
        disk: &Disk,
        path: &Path,
        magic: [u8; 8],
        version: u32,
    ) -> io::Result<Vec<Vec<u8>>> {
        let mut records = Vec::new();
        let keep = |record: &[u8]| records.push(record.to_vec());
        at(path, parse(&disk.read(path)?, magic, version, 0, keep)).map(|_| records)
    }

    /// The file as it is now, which it makes durable. For another disk, see [`Journal::adopt`].
    pub fn snapshot(&mut self) -> io::Result<Map> {
        self.trim()?;
        self.sync()?;
        self.file.map()
    }

    /// Makes a durable journal of a file that holds a copied [`Journal::snapshot`]. The header
    /// in a snapshot moves on with the original, so it is written afresh.
    pub fn adopt(disk: &Disk, path: &Path, magic: [u8; 8], version: u32) -> io::Result<()> {
        let file = disk.open(path)?;
        file.write_at(&header(magic, version, file.len()?), 0)?;
        file.sync()
    }

    /// Durable after [`Journal::sync`]. After an error the journal may be appended to again.
    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        let len = u32::try_from(record.len()).map_err(|_| io::ErrorKind::FileTooLarge)?;
        self.trim()?;
        let checksum = xxh3_64_with_seed(record, self.len);
        let framed = [&len.to_le_bytes()[..], &checksum.to_le_bytes(), record].concat();
        self.file.write_at(&framed, self.len).inspect_err(|_| self.ragged = true)?;
        self.len += framed.len() as u64;
        Ok(())
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if self.synced_len != self.len {
            self.trim()?;
            self.file.sync()?;
            self.file.write_at(&header(self.magic, self.version, self.len), 0)?;
            self.synced_len = self.len;
        }
        Ok(())
    }

    /// The length of the file.
    pub fn bytes(&self) -> u64 {
        self.len
    }

    /// Cuts off a torn tail durably, lest whole records in it come back behind newer ones.
    fn trim(&mut self) -> io::Result<()> {
        if self.ragged {
            self.file.set_len(self.len)?;
            self.file.sync()?;
            self.ragged = false;
        }
        Ok(())
    }
}

fn header(magic: [u8; 8], version: u32, synced_len: u64) -> Vec<u8> {
    let mut header = [&magic[..], &version.to_le_bytes(), &synced_len.to_le_bytes()].concat();
    header.extend(xxh3_64_with_seed(&header, 0).to_le_bytes());
    header
}

/// Visits the whole records from `offset` on, and returns where they end.
fn parse(
    bytes: &[u8],
    magic: [u8; 8],
    version: u32,
    offset: u64,
    mut visit: impl FnMut(&[u8]),
) -> io::Result<u64> {
    let (found_version, synced_len) =
        parse_header(bytes, magic).ok_or_else(|| damaged("the header is damaged".into()))?;
    if found_version != version {
        let message = format!("format version {found_version}, but this build reads {version}");
        return Err(io::Error::new(io::ErrorKind::Unsupported, message));
    }
    let mut end = offset.max(HEADER_BYTES as u64);
    for (place, record) in Journal::records(bytes, offset).map_while(Result::ok) {
        visit(record);
        end = place.end;
    }
    if end < synced_len { Err(damaged_record(end)) } else { Ok(end) }
}

fn damaged(what: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

fn damaged_record(offset: u64) -> io::Error {
    damaged(format!("the synced record at byte {offset} is damaged"))
}

fn parse_header(bytes: &[u8], magic: [u8; 8]) -> Option<(u32, u64)> {
    let found = bytes.get(..HEADER_BYTES)?;
    let version = u32::from_le_bytes(*found[8..].first_chunk()?);
    let synced_len = u64::from_le_bytes(*found[12..].first_chunk()?);
    (found == header(magic, version, synced_len)).then_some((version, synced_len))
}

fn parse_record(bytes: &[u8], offset: usize) -> Option<&[u8]> {
    let (len, rest) = bytes.get(offset..)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let record = rest.get(..u32::from_le_bytes(*len) as usize)?;
    (xxh3_64_with_seed(record, offset as u64).to_le_bytes() == *checksum).then_some(record)
}
