//! One file of records: read through a mapping, and patched in place.

use arc_swap::{ArcSwap, Guard};
use forkwood_disk::{File, Map, PAGE_BYTES, Prefetch};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, sync::Arc};

/// Patches whose pages are fetched together.
const PATCHES_AT_ONCE: usize = 4096;
/// Linux caches a write in one piece of memory, and each later patch to that piece costs time in
/// proportion to its size. So no write is larger than this.
const MAX_WRITE_BYTES: usize = 32 << 10;

/// Bytes for an offset.
pub type Patch<'a> = (usize, &'a [u8]);

pub struct ColumnFile {
    pub file: File,
    map: ArcSwap<Map>,
    /// Of `map`, and cheaper to ask.
    is_empty: AtomicBool,
}

/// The mapping of the file that a batch read last in one column. Under load, taking it anew for
/// each record has all cores fight over one reference count.
#[derive(Default)]
pub struct LastMap<'a>(Option<(&'a ColumnFile, Guard<Arc<Map>>)>);

impl<'a> LastMap<'a> {
    #[inline]
    pub fn of(&mut self, file: &'a ColumnFile) -> &Map {
        self.0.take_if(|(last, _)| !std::ptr::eq(*last, file));
        &self.0.get_or_insert_with(|| (file, file.map())).1
    }
}

/// Writes a long stretch of a file of records that is being loaded or copied, where nothing has
/// been written yet. Pages of zeros stay holes.
pub fn write_stretch(file: &File, bytes: &[u8], offset: u64) -> io::Result<()> {
    let (offset, mut start, mut end) = (offset as usize, 0, 0);
    while end < bytes.len() {
        let page = end..bytes.len().min((offset + end + 1).next_multiple_of(PAGE_BYTES) - offset);
        end = page.end;
        // The last page is written in any case, since it sets the file's length.
        let is_last = end == bytes.len();
        let is_hole = !is_last && bytes[page.clone()] == [0; PAGE_BYTES][..page.len()];
        if is_hole || is_last || (offset + end).is_multiple_of(MAX_WRITE_BYTES) {
            let piece = &bytes[start..if is_hole { page.start } else { end }];
            if !piece.is_empty() {
                file.write_at(piece, (offset + start) as u64)?;
            }
            start = end;
        }
    }
    Ok(())
}

impl ColumnFile {
    pub fn new(file: File) -> io::Result<Self> {
        let map = file.map_growing(None)?;
        Ok(Self { is_empty: map.is_empty().into(), map: ArcSwap::from_pointee(map), file })
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.is_empty.load(Ordering::Acquire)
    }

    /// Without the holes, if the file system can tell.
    pub fn disk_bytes(&self) -> u64 {
        (self.map().len() as u64).min(self.file.allocated_bytes().unwrap_or(u64::MAX))
    }

    #[inline]
    pub fn map(&self) -> Guard<Arc<Map>> {
        self.map.load()
    }

    /// Shows readers what was written past the old end.
    pub fn remap(&self) -> io::Result<()> {
        self.map.store(Arc::new(self.file.map_growing(Some(&self.map()))?));
        self.is_empty.store(self.map().is_empty(), Ordering::Release);
        Ok(())
    }

    /// Writes patches that ascend and do not overlap, and returns the bytes of the pages touched.
    ///
    /// Patches that share a page go in one write, with the old bytes between them. Those stay the
    /// same for a reader and in a torn write, provided that no one else is writing.
    pub fn patch(&self, patches: &[Patch]) -> io::Result<u64> {
        if patches.is_empty() {
            return Ok(0);
        }
        let (old, mut buffer, mut pages) = (self.map.load_full(), Vec::new(), 0);
        for patches in patches.chunks(PATCHES_AT_ONCE) {
            // Left to itself, the kernel would read each cold page only when it is written.
            let mut prefetch = Prefetch::new();
            patches.iter().for_each(|&(at, bytes)| prefetch.want(&old, at..at + bytes.len()));
            prefetch.wait_blocking()?;

            let share_a_page = |&(before, bytes): &Patch, &(at, _): &Patch| {
                (before + bytes.len()) / PAGE_BYTES == at / PAGE_BYTES
                    && before / MAX_WRITE_BYTES == at / MAX_WRITE_BYTES
            };
            for run in patches.chunk_by(share_a_page) {
                let start = run[0].0;
                buffer.clear();
                for &(at, bytes) in run {
                    let between = (start + buffer.len()).min(old.len())..at.min(old.len());
                    buffer.extend_from_slice(&old[between]);
                    buffer.resize(at - start, 0);
                    buffer.extend_from_slice(bytes);
                }
                self.file.write_at(&buffer, start as u64)?;
                pages += (start + buffer.len()).div_ceil(PAGE_BYTES) - start / PAGE_BYTES;
            }
        }
        self.remap()?;
        Ok((pages * PAGE_BYTES) as u64)
    }
}
