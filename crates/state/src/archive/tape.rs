//! A tape: bytes by address, in files of a fixed size of which only a few are open.
//!
//! Nothing is mapped, so a longer tape costs no memory. Bytes that are missing or unreadable show
//! as zeros, so all that is read must be behind a checksum.

use forkwood_disk::{Disk, File, Gather};
use forkwood_trees::Result;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

/// The size of each of a tape's files, which is well below what any file system allows.
const FILE_BYTES: u64 = 64 << 30;
const OPEN_FILES: usize = 64;

type Numbered = (u64, Arc<File>);

pub(super) struct Tape {
    disk: Disk,
    dir: PathBuf,
    name: String,
    file_bytes: u64,
    /// Direct-mapped by a file's number.
    open: Vec<Mutex<Option<Numbered>>>,
    unsynced: Mutex<BTreeMap<u64, Arc<File>>>,
}

impl Tape {
    /// The tape's files are `dir/name.0`, `dir/name.1` and so on.
    pub fn new(disk: &Disk, dir: PathBuf, name: String) -> Self {
        let open = (0..OPEN_FILES).map(|_| Mutex::default()).collect();
        let unsynced = Mutex::default();
        Self { disk: disk.clone(), dir, name, file_bytes: FILE_BYTES, open, unsynced }
    }

    /// The bytes of all the ranges, end to end. Their cold reads overlap, and block no thread of
    /// the runtime.
    pub async fn read(&self, ranges: impl IntoIterator<Item = Range<u64>>) -> Result<Vec<u8>> {
        let (mut gather, mut wanted) = (Gather::default(), Vec::new());
        // A batch has thousands of ranges, and nearly always one file.
        let mut files: Vec<(u64, Option<Arc<File>>, u64)> = Vec::new();
        for (number, in_file) in ranges.into_iter().flat_map(|range| self.pieces(range)) {
            let at = files.iter().position(|(known, ..)| *known == number).unwrap_or(files.len());
            if at == files.len() {
                let file = self.file(number)?;
                let len = file.as_deref().map_or(Ok(0), File::len)?;
                files.push((number, file, len));
            }
            // A read past the end would fail for the sound ranges of its page too.
            let (_, file, len) = &files[at];
            if let Some(file) = file.as_ref().filter(|_| in_file.end as u64 <= *len) {
                gather.want(file, in_file.clone());
            }
            wanted.push((at, in_file));
        }
        gather.wait().await?;
        let mut bytes = Vec::with_capacity(wanted.iter().map(|(_, range)| range.len()).sum());
        for (at, in_file) in wanted {
            match files[at].1.as_ref().and_then(|file| gather.get(file, in_file.clone())) {
                Some(found) => bytes.extend_from_slice(found),
                None => bytes.resize(bytes.len() + in_file.len(), 0),
            }
        }
        Ok(bytes)
    }

    pub async fn read_one(&self, range: Range<u64>) -> Result<Vec<u8>> {
        self.read(std::iter::once(range)).await
    }

    /// Writes bytes, which are durable after [`Tape::sync`]. It blocks.
    pub fn write(&self, address: u64, mut bytes: &[u8]) -> Result<()> {
        for (number, in_file) in self.pieces(address..address + bytes.len() as u64) {
            let file = match self.file(number)? {
                Some(file) => file,
                None => Arc::new(self.disk.create(&self.path(number))?),
            };
            self.unsynced.lock().entry(number).or_insert_with(|| file.clone());
            let piece = bytes.split_off(..in_file.len()).expect("the pieces cover the bytes");
            file.write_at(piece, in_file.start as u64)?;
        }
        Ok(())
    }

    /// The caller syncs the directory. It blocks.
    pub fn sync(&self) -> Result<()> {
        let mut unsynced = self.unsynced.lock();
        unsynced.values().try_for_each(|file| file.sync())?;
        unsynced.clear();
        Ok(())
    }

    /// Writes each open file again that has been deleted or replaced. Nothing may write to the tape
    /// meanwhile. It blocks.
    pub fn put_back(&self) -> Result<()> {
        for slot in &self.open {
            let Some((number, file)) = slot.lock().clone() else { continue };
            if let Some(copy) = file.put_back(&self.disk)? {
                tracing::warn!(
                    "wrote {} again, which was deleted or replaced",
                    copy.path().display()
                );
                *slot.lock() = Some((number, copy.into()));
                self.unsynced.lock().remove(&number);
            }
        }
        Ok(())
    }

    /// The address after the last byte written, on a tape that has no missing file.
    pub fn end(&self) -> Result<u64> {
        let mut end = 0;
        for number in 0.. {
            let Some(file) = self.file(number)? else { break };
            end = number * self.file_bytes + file.len()?;
        }
        Ok(end)
    }

    /// A range as files' numbers and ranges in them.
    fn pieces(&self, range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> + use<> {
        let file_bytes = self.file_bytes;
        let piece = move |number| {
            let within = |address: u64| address.saturating_sub(number * file_bytes).min(file_bytes);
            (number, within(range.start) as usize..within(range.end) as usize)
        };
        (range.start / file_bytes..range.end.div_ceil(file_bytes)).map(piece)
    }

    fn file(&self, number: u64) -> Result<Option<Arc<File>>> {
        let mut slot = self.open[number as usize % OPEN_FILES].lock();
        if slot.as_ref().is_none_or(|(open, _)| *open != number) {
            match self.disk.open(&self.path(number)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                opened => *slot = Some((number, Arc::new(opened?))),
            }
        }
        Ok(slot.as_ref().map(|(_, file)| file.clone()))
    }

    fn path(&self, number: u64) -> PathBuf {
        self.dir.join(format!("{}.{number}", self.name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn bytes_that_straddle_files_are_read_back_through_a_bounded_number_of_them() {
        let dir = tempfile::tempdir().unwrap();
        let tape = Tape::new(&Disk::default(), dir.path().into(), "t".into());
        let tape = Tape { file_bytes: 7, ..tape };
        let bytes: Vec<u8> = (0..1000_u32).map(|at| (at % 251) as u8 + 1).collect();
        tape.write(0, &bytes[..500]).unwrap();
        tape.write(500, &bytes[500..]).unwrap();
        assert_eq!(tape.end().unwrap(), 1000);

        let read = tape.read([3..990, 5..6, 2000..2003]).await.unwrap();
        assert_eq!(read, [&bytes[3..990], &bytes[5..6], &[0; 3]].concat());
        let beside_the_end = tape.read([994..996, 999..1001]).await.unwrap();
        assert_eq!(beside_the_end, [&bytes[994..996], &[0; 2]].concat());
        assert_eq!(tape.open.iter().filter(|slot| slot.lock().is_some()).count(), OPEN_FILES);
    }
}
