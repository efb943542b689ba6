//! Overwriting records in place, a few whole pages at a time.

use super::ages::{Age, Unsettled};
use super::column::{ColumnFile, MAX_WRITE_BYTES};
use super::layout::Record;
use crate::record::Mask;
use forkwood_disk::{Gather, PAGE_BYTES};
use forkwood_sched as sched;
use std::{borrow::Cow, io, ops::Range};

/// Bytes for an offset. Their last four are written with `mask` applied.
pub struct Patch<'a> {
    pub offset: usize,
    pub bytes: Cow<'a, [u8]>,
    pub mask: Mask,
}

impl Patch<'_> {
    fn place(&self) -> Range<usize> {
        self.offset..self.offset + self.bytes.len()
    }
}

pub enum Purpose<'a> {
    /// The other records of each page take this age too, if they are sound. A page that cannot be
    /// read is an error, since the store may have no other copy, and `unreadable` is told its records.
    Fold { age: Age, unsettled: Unsettled, unreadable: &'a dyn Fn(Record) },
    /// The pages keep their ages. What cannot be read of them becomes zeros, to be repaired next.
    Repair,
}

impl ColumnFile {
    /// Writes patches that ascend and do not overlap, and returns the pages written.
    ///
    /// The other records in those pages change only in their checksums, which no sector's edge
    /// divides. So each is sound at its old age or its new one, for a reader and in a torn write.
    pub fn patch(&self, mut patches: &[Patch], purpose: &Purpose) -> io::Result<Vec<usize>> {
        let Some(last) = patches.last() else { return Ok(Vec::new()) };
        let file = self.file();
        file.retry_unreadable()?;
        self.remap()?;
        let old_end = self.map().len();
        let file_end = old_end.max(last.place().end);
        let runs = runs_of_pages(patches);
        let mut buffer = Vec::new();
        for runs in runs.chunks(sched::pages_at_once()) {
            // Left to itself, the kernel would read each cold page only when it is written.
            let mut old = Gather::default();
            let held = |window: &Range<usize>| window.start..window.end.min(old_end);
            let windows: Vec<_> = runs.iter().map(|run| self.with_first_record(run)).collect();
            for held in windows.iter().map(held).filter(|held| !held.is_empty()) {
                old.want(&file, held);
            }
            old.wait_blocking();

            for (run, window) in runs.iter().zip(&windows) {
                let run = run.start..run.end.min(file_end);
                buffer.clear();
                buffer.resize(run.end - window.start, 0);
                if window.start < old_end {
                    let kept = &mut buffer[..held(window).len()];
                    match old.get(&file, held(window)) {
                        Some(bytes) => kept.copy_from_slice(bytes),
                        None => self.read_by_page(kept, window.start, purpose)?,
                    }
                }
                if let Purpose::Fold { age, unsettled, .. } = *purpose {
                    let settled = |page| self.ages.get(page);
                    self.reseal(
                        &mut buffer,
                        window.start,
                        run.start,
                        settled,
                        unsettled,
                        self.salt.mask(age),
                    );
                }
                let pages = &mut buffer[run.start - window.start..];
                patches =
                    &patches[patches.iter().take_while(|p| p.place().end <= run.start).count()..];
                for patch in patches.iter().take_while(|patch| patch.offset < run.end) {
                    overlay(pages, &run, patch);
                }
                file.write_at(pages, run.start as u64)?;
            }
            // The next reads queue behind these writes, so neither pile up in the disk.
            file.start_writeback();
        }
        self.remap()?;
        Ok(runs.iter().flat_map(|run| run.start / PAGE_BYTES..run.end / PAGE_BYTES).collect())
    }

    /// `bytes`, and before them the start of the first record that ends in them.
    pub fn with_first_record(&self, bytes: &Range<usize>) -> Range<usize> {
        let first = self.layout.ending_in(bytes.clone()).next();
        first.map_or(bytes.start, |(_, place)| place.start.min(bytes.start))..bytes.end
    }

    /// Gives the mask `new` to each current record that ends at or after `from`. `window` is the file's
    /// bytes from `start` on. The others stay as they are, so no stale record is made to look new.
    pub fn reseal(
        &self,
        window: &mut [u8],
        start: usize,
        from: usize,
        settled: impl Fn(usize) -> Age,
        unsettled: Unsettled,
        new: Mask,
    ) {
        for (record, place) in self.layout.ending_in(from..start + window.len()) {
            let bytes = &mut window[place.start - start..place.end - start];
            let found = record.mask_of(bytes);
            if unsettled.admits(settled((place.end - 1) / PAGE_BYTES), self.salt.age(found)) {
                (found ^ new).apply(bytes);
            }
        }
    }

    /// Fills `buffer` with what the file has from `start` on, where some page could not be read.
    fn read_by_page(&self, buffer: &mut [u8], start: usize, purpose: &Purpose) -> io::Result<()> {
        let mut offset = start;
        let (head, rest) =
            buffer.split_at_mut(buffer.len().min(start.next_multiple_of(PAGE_BYTES) - start));
        for page in [head].into_iter().chain(rest.chunks_mut(PAGE_BYTES)) {
            match (self.file().read_at(page, offset as u64), purpose) {
                (Ok(()), _) => {}
                (Err(_), Purpose::Repair) => page.fill(0),
                (Err(error), Purpose::Fold { unreadable, .. }) => {
                    let records = self.layout.ending_in(offset..offset + page.len());
                    records.for_each(|(record, _)| unreadable(record));
                    return Err(error);
                }
            }
            offset += page.len();
        }
        Ok(())
    }
}

/// The bytes of the pages that the patches touch, with adjacent pages joined into one write.
fn runs_of_pages(patches: &[Patch]) -> Vec<Range<usize>> {
    let mut runs: Vec<Range<usize>> = Vec::new();
    for place in patches.iter().map(Patch::place) {
        for page in (place.start / PAGE_BYTES * PAGE_BYTES..place.end).step_by(PAGE_BYTES) {
            match runs.last_mut() {
                Some(run) if page < run.end => {}
                Some(run) if page == run.end && !page.is_multiple_of(MAX_WRITE_BYTES) => {
                    run.end += PAGE_BYTES;
                }
                _ => runs.push(page..page + PAGE_BYTES),
            }
        }
    }
    runs
}

/// Puts the share of `patch` that lies in `run` into `pages`, which are that stretch of the file.
fn overlay(pages: &mut [u8], run: &Range<usize>, patch: &Patch) {
    let place = patch.place();
    let shared = place.start.max(run.start)..place.end.min(run.end);
    let target = &mut pages[shared.start - run.start..shared.end - run.start];
    target.copy_from_slice(&patch.bytes[shared.start - place.start..shared.end - place.start]);
    if shared.end == place.end {
        patch.mask.apply(target);
    }
}
