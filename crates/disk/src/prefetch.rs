//! Brings the mapped pages that a batch of reads needs into memory, all at once.

use crate::map::{MAX_READ_PAGES, now_s};
use crate::stalls::{Reader, spawn_batch};
use crate::{Map, PAGE_BYTES};
use std::{io, ops::Range};

/// Reads that one batch keeps in the disk's queue, so that another's wait behind few.
const READS_IN_FLIGHT: usize = 128;
const CACHE_LINE_BYTES: usize = 64;
/// Enough for the largest record, all of which its checksum reads.
const HINTED_BYTES: usize = 10 * CACHE_LINE_BYTES;

/// Name every range with [`Prefetch::want`], wait once, then read the mappings directly.
/// When all is warm this costs no system call, allocation or change of thread.
pub struct Prefetch {
    now_s: u32,
    cold: Vec<(Map, Range<usize>)>,
}

impl Prefetch {
    #[inline]
    pub fn new() -> Self {
        Self { now_s: now_s(), cold: Vec::new() }
    }

    /// Bytes past the end of the mapping are left out.
    #[inline]
    pub fn want(&mut self, map: &Map, bytes: Range<usize>) {
        for page in hinted_pages(map, bytes) {
            if !map.is_warm(page, self.now_s) {
                self.add_cold(map, page);
            }
        }
    }

    /// [`Prefetch::want`] if the bytes are in memory. Returns whether they are.
    #[inline]
    pub fn want_if_warm(&self, map: &Map, bytes: Range<usize>) -> bool {
        hinted_pages(map, bytes).all(|page| map.is_warm(page, self.now_s))
    }

    /// Starts the way of something that is not mapped from memory to the processor's cache.
    #[inline]
    pub fn hint<T>(address: *const T) {
        crate::map::hint(address);
    }

    fn add_cold(&mut self, map: &Map, page: usize) {
        match self.cold.last_mut().filter(|(last, _)| last.is(map)) {
            Some((_, pages)) if pages.contains(&page) => {}
            Some((_, pages)) if pages.end == page && pages.len() < MAX_READ_PAGES => pages.end += 1,
            _ => self.cold.push((map.clone(), page..page + 1)),
        }
    }

    #[inline]
    pub fn is_warm(&self) -> bool {
        self.cold.is_empty()
    }

    /// Waits on tokio's blocking threads, or on this one if there is no runtime.
    #[inline]
    pub async fn wait(self) -> io::Result<()> {
        if self.is_warm() {
            return Ok(());
        }
        match tokio::runtime::Handle::try_current() {
            Ok(runtime) => Ok(spawn_batch(&runtime, move |reader| self.load(reader)).await?),
            Err(_) => self.wait_blocking(),
        }
    }

    pub fn wait_blocking(self) -> io::Result<()> {
        if !self.is_warm() {
            self.load(&Reader::of_batch());
        }
        Ok(())
    }

    fn load(&self, reader: &Reader) {
        for reads in self.cold.chunks(READS_IN_FLIGHT) {
            let steps = || reads.iter().inspect(|_| reader.step());
            steps().for_each(|(map, pages)| map.request(pages));
            steps().for_each(|(map, pages)| map.load(pages));
        }
    }
}

/// Starts the first of the bytes on their way to the processor's cache, and returns their pages.
#[inline]
fn hinted_pages(map: &Map, bytes: Range<usize>) -> Range<usize> {
    let end = bytes.end.min(map.len());
    if bytes.start >= end {
        return 0..0;
    }
    let first_line = bytes.start - bytes.start % CACHE_LINE_BYTES;
    for offset in (first_line..end.min(first_line + HINTED_BYTES)).step_by(CACHE_LINE_BYTES) {
        map.hint(offset);
    }
    bytes.start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)
}

impl Default for Prefetch {
    fn default() -> Self {
        Self::new()
    }
}
