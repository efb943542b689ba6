//! An append-only file of checksummed records.
//!
//! A crash may tear any record appended since the last sync, not just the last one. To tell that
//! from damage, the header holds a length that is known to be synced. It is written after each
//! sync, so it may lag but never leads.
//!
//! The header also has a tag that follows from the file's name, and each record's checksum covers
//! the tag and the record's offset. So no piece of another journal can pass as this one's.
//!
//! A later version only adds kinds of record. So an earlier one opens, and takes the later version
//! before its next record. Earlier programs then refuse it, and do not take that record for damage.

use crate::{Disk, File, Map, at, parent};
use std::{io, ops::Range, path::Path};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Magic, version, tag, synced length, checksum.
const HEADER_BYTES: usize = 8 + 2 + 2 + 8 + 8;
/// Length and checksum, in front of each record.
const FRAME_BYTES: usize = 4 + 8;

/// The tag of the journals that release 0.1.0 made, whatever their names.
const UNTAGGED: u16 = 0;

#[derive(Clone, Copy, Debug)]
struct Header {
    magic: [u8; 8],
    version: u16,
    tag: u16,
    synced_len: u64,
}

#[derive(Debug)]
pub struct Journal {
    file: File,
    /// As last written.
    header: Header,
    /// That of the records to come.
    version: u16,
    len: u64,
    /// A failed append may have left bytes past `len`.
    ragged: bool,
}

impl Journal {
    /// Opens or creates a journal, and returns its records, which are all durable by then.
    /// Drops a torn tail. Other damage is [`io::ErrorKind::InvalidData`], and a later version is
    /// [`io::ErrorKind::Unsupported`]. The file may be renamed only in its extension.
    pub fn open(
        disk: &Disk,
        path: &Path,
        magic: [u8; 8],
        version: u16,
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
        version: u16,
        offset: u64,
    ) -> io::Result<Self> {
        Self::open_at(disk, path, magic, version, offset, |_| {})
    }

    fn open_at(
        disk: &Disk,
        path: &Path,
        magic: [u8; 8],
        version: u16,
        offset: u64,
        visit: impl FnMut(&[u8]),
    ) -> io::Result<Self> {
        if !disk.exists(path)? {
            let header = Header { magic, version, tag: tag(path), synced_len: HEADER_BYTES as u64 };
            disk.write_atomic(path, &header.encode())?;
        }
        let file = disk.open(path)?;
        // Not mapped: zeros in place of an unreadable record could pass for a torn tail.
        let header = Header::read(&file, magic, version)?;
        let offset = offset.max(HEADER_BYTES as u64);
        let start = offset.min(header.synced_len);
        let mut tail = vec![0; file.len()?.saturating_sub(start) as usize];
        file.read_at(&mut tail, start)?;
        let between = |from: u64, to: u64| tail.get((from - start) as usize..(to - start) as usize);
        let unread = between(offset, start + tail.len() as u64).unwrap_or_default();
        let len = at(path, parse(&header, unread, offset, visit))?;
        if disk.is_read_only() {
            let header = Header { synced_len: len, ..header };
            return Ok(Self { file, header, version, len, ragged: false });
        }
        // The process that wrote the records, or the name, may have died before syncing them. If
        // its sync failed, no other saves them until they are written again.
        let doubtful = between(header.synced_len, len).ok_or_else(|| damaged_record(len));
        let ragged = start + tail.len() as u64 > len;
        let mut journal = Self { file, header, version, len, ragged };
        journal.trim()?;
        match at(path, doubtful)? {
            // Where writes are copied, even one in place needs room.
            [] => journal.file.sync()?,
            doubtful => {
                journal.file.write_at(doubtful, header.synced_len)?;
                journal.sync()?;
            }
        }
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
        let parse = || {
            let tag = u16::from_le_bytes(*snapshot.get(10..)?.first_chunk()?);
            parse_record(snapshot.get(offset as usize..)?, tag, offset)
        };
        parse().ok_or_else(|| damaged_record(offset))
    }

    /// The records that [`Journal::open`] would return, without changing the file.
    pub fn read(
        disk: &Disk,
        path: &Path,
        magic: [u8; 8],
        version: u16,
    ) -> io::Result<Vec<Vec<u8>>> {
        let mut records = Vec::new();
        let keep = |record: &[u8]| records.push(record.to_vec());
        let bytes = disk.read(path)?;
        let header = at(path, Header::decode(&bytes, path, magic, version))?;
        at(path, parse(&header, &bytes[HEADER_BYTES..], HEADER_BYTES as u64, keep)).map(|_| records)
    }

    /// The file as it is now, which it makes durable. For another disk, see [`Journal::adopt`].
    pub fn snapshot(&mut self) -> io::Result<Map> {
        self.trim()?;
        self.sync()?;
        // A read-only journal still has its torn tail.
        self.file.map()?.grown(self.len as usize).ok_or_else(|| damaged_record(self.len))
    }

    /// Makes a durable journal of a file that holds a copied [`Journal::snapshot`]. The header
    /// in a snapshot moves on with the original, so it is written afresh.
    pub fn adopt(disk: &Disk, path: &Path, magic: [u8; 8], version: u16) -> io::Result<()> {
        let file = disk.open(path)?;
        let mut copied = [0; 12];
        file.read_at(&mut copied, 0)?;
        let tag = u16::from_le_bytes([copied[10], copied[11]]);
        file.write_at(&Header { magic, version, tag, synced_len: file.len()? }.encode(), 0)?;
        file.sync()
    }

    /// Gives a closed journal the `version` that its next record would.
    pub fn raise(disk: &Disk, path: &Path, magic: [u8; 8], version: u16) -> io::Result<()> {
        let file = disk.open(path)?;
        file.write_at(&Header { version, ..Header::read(&file, magic, version)? }.encode(), 0)?;
        file.sync()
    }

    /// Adds a record, which is durable after [`Journal::sync`]. After an error the journal may be
    /// appended to again.
    pub fn append(&mut self, record: &[u8]) -> io::Result<()> {
        let framed = self.frame(record, self.len)?;
        self.trim()?;
        if self.header.version < self.version {
            let header = Header { version: self.version, ..self.header };
            self.file.write_at(&header.encode(), 0)?;
            self.file.sync()?;
            self.header = header;
        }
        self.file.write_at(&framed, self.len).inspect_err(|_| self.ragged = true)?;
        self.len += framed.len() as u64;
        Ok(())
    }

    /// Where `records` would lie, if the first were at `offset`.
    pub fn places(offset: u64, records: &[Vec<u8>]) -> impl Iterator<Item = (Range<u64>, &[u8])> {
        records.iter().scan(offset.max(HEADER_BYTES as u64), |next, record| {
            let start = *next;
            *next += (FRAME_BYTES + record.len()) as u64;
            Some((start..*next, record.as_slice()))
        })
    }

    /// Durably writes damaged records again, as they were, from `offset` on.
    pub fn restore(&mut self, offset: u64, records: &[&[u8]]) -> io::Result<()> {
        let mut framed = Vec::new();
        for record in records {
            framed.extend(self.frame(record, offset + framed.len() as u64)?);
        }
        assert!(offset + framed.len() as u64 <= self.len, "only `append` lengthens a journal");
        self.file.write_at(&framed, offset)?;
        self.file.write_at(&self.header.encode(), 0)?;
        self.file.sync()
    }

    /// [`File::put_back`], and whether that was needed.
    pub fn put_back(&mut self, disk: &Disk) -> io::Result<bool> {
        Ok(self.file.put_back(disk)?.map(|copy| self.file = copy).is_some())
    }

    fn frame(&self, record: &[u8], offset: u64) -> io::Result<Vec<u8>> {
        let len = u32::try_from(record.len()).map_err(|_| io::ErrorKind::FileTooLarge)?;
        Ok([&len.to_le_bytes()[..], &checksum(record, self.header.tag, offset), record].concat())
    }

    /// Fails once any sync on the disk has, even if this journal has nothing new.
    pub fn sync(&mut self) -> io::Result<()> {
        if self.header.synced_len != self.len || self.file.has_disk_failed() {
            self.trim()?;
            self.file.sync()?;
            let header = Header { synced_len: self.len, ..self.header };
            self.file.write_at(&header.encode(), 0)?;
            self.header = header;
        }
        Ok(())
    }

    /// Whether a file is too short to have a record. That needs no read of it.
    pub fn is_blank(path: &Path) -> io::Result<bool> {
        Ok(at(path, path.metadata())?.len() <= HEADER_BYTES as u64)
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

impl Header {
    fn encode(&self) -> Vec<u8> {
        let numbers = [self.version.to_le_bytes(), self.tag.to_le_bytes()].concat();
        let mut header = [&self.magic[..], &numbers, &self.synced_len.to_le_bytes()].concat();
        header.extend(xxh3_64_with_seed(&header, 0).to_le_bytes());
        header
    }

    fn read(file: &File, magic: [u8; 8], version: u16) -> io::Result<Self> {
        let mut bytes = vec![0; HEADER_BYTES.min(file.len()? as usize)];
        file.read_at(&mut bytes, 0)?;
        at(file.path(), Self::decode(&bytes, file.path(), magic, version))
    }

    fn decode(bytes: &[u8], path: &Path, magic: [u8; 8], version: u16) -> io::Result<Self> {
        let parse = || {
            let found = bytes.get(..HEADER_BYTES)?;
            let header = Self {
                magic,
                version: u16::from_le_bytes(*found[8..].first_chunk()?),
                tag: u16::from_le_bytes(*found[10..].first_chunk()?),
                synced_len: u64::from_le_bytes(*found[12..].first_chunk()?),
            };
            (found == header.encode()).then_some(header)
        };
        let header = parse().ok_or_else(|| damaged("the header is damaged".into()))?;
        if header.version > version {
            let message =
                format!("format version {}, but this build reads {version}", header.version);
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        if ![UNTAGGED, tag(path)].contains(&header.tag) {
            return Err(damaged("the header is another file's".into()));
        }
        Ok(header)
    }
}

/// A tag for a new journal, which is never [`UNTAGGED`].
fn tag(path: &Path) -> u16 {
    let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
    (xxh3_64_with_seed(stem, 0) % u64::from(u16::MAX)) as u16 + 1
}

fn checksum(record: &[u8], tag: u16, offset: u64) -> [u8; 8] {
    xxh3_64_with_seed(record, u64::from(tag) << 48 | offset).to_le_bytes()
}

/// Visits the whole records in `tail`, which is the file from `offset` on. Returns where they end.
fn parse(
    header: &Header,
    mut tail: &[u8],
    mut offset: u64,
    mut visit: impl FnMut(&[u8]),
) -> io::Result<u64> {
    while let Some(record) = parse_record(tail, header.tag, offset) {
        visit(record);
        tail = &tail[FRAME_BYTES + record.len()..];
        offset += (FRAME_BYTES + record.len()) as u64;
    }
    if offset < header.synced_len { Err(damaged_record(offset)) } else { Ok(offset) }
}

fn damaged(what: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

fn damaged_record(offset: u64) -> io::Error {
    damaged(format!("the synced record at byte {offset} is damaged"))
}

/// The record at the start of `bytes`, which lie at `offset` in their file.
fn parse_record(bytes: &[u8], tag: u16, offset: u64) -> Option<&[u8]> {
    let (len, rest) = bytes.split_first_chunk()?;
    let (stored, rest) = rest.split_first_chunk()?;
    let record = rest.get(..u32::from_le_bytes(*len) as usize)?;
    (checksum(record, tag, offset) == *stored).then_some(record)
}
