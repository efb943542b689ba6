//! Copies scattered bytes of files that are mostly not in memory, without mapping their pages.
//!
//! Mapping a page that is read once costs a fault, and evicting it then interrupts every core. So
//! while more than one read in twenty misses the cache, a file is read with system calls.
//!
//! Even queueing a read blocks once the disk's queue is full. So the caller's thread only copies
//! what is cached, and a batch with anything else goes to a thread that may block.
//!
//! While the disk bypasses the page cache, cold pages are [read directly](crate::direct) instead.
//! Whatever fails there is read again in the ordinary way.

use crate::direct::{self, DirectFile};
use crate::page_read::Arrival;
use crate::pressure::Pressure;
use crate::stalls::{Reader, spawn_batch};
use crate::{File, Map, PAGE_BYTES, map::note_cold_page, pages_of};
use std::{fs, io, ops::Range, os::unix::fs::FileExt, sync::Arc};
use tokio::runtime::Handle;

/// Ranges that share a page are read in one piece, up to this length.
const MAX_SPAN_BYTES: usize = 2 * PAGE_BYTES;

/// Name every range with [`Gather::want`], wait once, then [`Gather::get`] them.
#[derive(Default)]
pub struct Gather {
    sources: Vec<Source>,
    /// From the wait on, by source and offset.
    spans: Vec<Span>,
    bytes: Vec<u8>,
    has_fallen_back: bool,
}

struct Source {
    file: Arc<fs::File>,
    pressure: Arc<Pressure>,
    direct: Arc<DirectFile>,
    /// Only to ask the kernel what is cached.
    map: Option<Map>,
}

struct Span {
    source: usize,
    in_file: Range<usize>,
    /// Where it starts in `bytes`.
    start: usize,
    is_read: bool,
}

/// One page of the span at this place, which is being read directly.
type Coming = (usize, usize, Arrival);

impl Gather {
    pub fn want(&mut self, file: &File, bytes: Range<usize>) {
        self.add(file, None, bytes);
    }

    /// [`Gather::want`] with a mapping of the file. Without one, the only way to learn that bytes
    /// are cold is to queue their read, so a wait queues its first cold read on the caller's
    /// thread.
    pub fn want_mapped(&mut self, file: &File, map: &Map, bytes: Range<usize>) {
        self.add(file, Some(map), bytes);
    }

    fn add(&mut self, file: &File, map: Option<&Map>, bytes: Range<usize>) {
        let source = self.source_of(file).unwrap_or_else(|| {
            self.sources.push(Source {
                file: file.file.clone(),
                pressure: file.pressure.clone(),
                direct: file.direct.clone(),
                map: map.cloned(),
            });
            self.sources.len() - 1
        });
        self.spans.push(Span { source, in_file: bytes, start: 0, is_read: false });
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Reads all that is wanted, without blocking a thread of the runtime.
    pub async fn wait(&mut self) -> io::Result<()> {
        let Ok(runtime) = Handle::try_current() else {
            self.wait_blocking();
            return Ok(());
        };
        self.plan();
        let coming = self.start_direct_reads(&runtime);
        if !coming.is_empty() {
            let reader = Reader::of_batch();
            // The last was queued last, so the others have mostly arrived by the time that it has.
            for (.., arrival) in coming.iter().rev() {
                reader.wait_for(arrival).await;
            }
        }
        self.copy_arrived(&coming);
        if self.copy_while_cached() {
            return Ok(());
        }
        let mut gather = std::mem::take(self);
        let read = move |reader: &Reader| {
            gather.read_rest(reader);
            gather
        };
        *self = spawn_batch(&runtime, read).await?;
        Ok(())
    }

    pub fn wait_blocking(&mut self) {
        self.plan();
        if !self.copy_while_cached() {
            self.read_rest(&Reader::of_batch());
        }
    }

    /// Has the disk start on all that is wanted, for a later gather. Nothing waits for it.
    pub fn read_ahead(mut self) {
        let Ok(runtime) = Handle::try_current() else { return };
        self.plan();
        for (place, ..) in self.start_direct_reads(&runtime) {
            self.spans[place].is_read = true;
        }
        self.spans.retain(|span| !span.is_read);
        if !self.is_empty() {
            runtime.spawn_blocking(move || {
                for span in &self.spans {
                    request(&self.sources[span.source].file, &span.in_file);
                }
            });
        }
    }

    /// `None` if the bytes could not be read, or were not wanted.
    pub fn get(&self, file: &File, bytes: Range<usize>) -> Option<&[u8]> {
        let source = self.source_of(file)?;
        let before = |span: &Span| (span.source, span.in_file.end) < (source, bytes.end);
        let span = self.spans.get(self.spans.partition_point(before))?;
        let is_there = span.is_read && span.source == source && span.in_file.start <= bytes.start;
        is_there
            .then(|| &self.bytes[span.start + bytes.start - span.in_file.start..][..bytes.len()])
    }

    /// Whether some bytes came through the page cache because their direct read did not bring them,
    /// as when the disk's queue is full.
    pub fn has_fallen_back(&self) -> bool {
        self.has_fallen_back
    }

    fn source_of(&self, file: &File) -> Option<usize> {
        self.sources.iter().position(|source| Arc::ptr_eq(&source.file, &file.file))
    }

    /// Joins the spans that share a page, and makes room for all. Their ends ascend afterwards.
    fn plan(&mut self) {
        self.spans.sort_unstable_by_key(|span| (span.source, span.in_file.start));
        self.spans.dedup_by(|next, kept| {
            let both = kept.in_file.start..kept.in_file.end.max(next.in_file.end);
            let shares_a_page = next.in_file.start < kept.in_file.end.next_multiple_of(PAGE_BYTES);
            let is_joined = next.source == kept.source
                && shares_a_page
                && both.len() <= MAX_SPAN_BYTES.max(kept.in_file.len());
            if is_joined {
                kept.in_file = both;
            }
            is_joined
        });
        let mut end = 0;
        for span in &mut self.spans {
            span.start = end;
            end += span.in_file.len();
        }
        self.bytes.resize(end, 0);
    }

    /// In the files that bypass the page cache: copies what that has, and starts on the rest.
    fn start_direct_reads(&mut self, runtime: &Handle) -> Vec<Coming> {
        let (mut coming, mut reads) = (Vec::new(), Vec::new());
        let (mut is_cached_too, mut to_cache) = (None, Vec::new());
        for (place, span) in self.spans.iter_mut().enumerate() {
            let Source { file, pressure, direct, map } = &self.sources[span.source];
            let Some(map) = map.as_ref().filter(|_| direct.is_on()) else { continue };
            for page in pages_of(&span.in_file) {
                if let Some(arrival) = direct.recent(page) {
                    coming.push((place, page, arrival));
                    continue;
                }
                let is_first = coming.last().is_none_or(|&(last, ..)| last != place);
                if is_first && map.is_cached(&span.in_file) {
                    pressure.note(span.try_read(file, &mut self.bytes));
                    break;
                }
                let Some(read) = direct.read(file, page) else { break };
                if *is_cached_too.get_or_insert_with(|| direct.caches_batch()) {
                    to_cache.push((file.clone(), page * PAGE_BYTES..(page + 1) * PAGE_BYTES));
                }
                pressure.note(true);
                note_cold_page();
                coming.push((place, page, read.arrival.clone()));
                reads.push(read);
            }
        }
        direct::submit(reads, runtime);
        // Nothing waits for that. A round asks a dozen holders, and would often meet such a batch.
        if !to_cache.is_empty() {
            runtime
                .spawn_blocking(move || to_cache.iter().for_each(|(file, it)| request(file, it)));
        }
        coming
    }

    /// A span is read if all its pages have come.
    fn copy_arrived(&mut self, coming: &[Coming]) {
        for pages in coming.chunk_by(|a, b| a.0 == b.0) {
            let span = &mut self.spans[pages[0].0];
            let mut copied = 0;
            for (_, page, arrival) in pages {
                let Some(Some(bytes)) = arrival.get() else { break };
                let from = span.in_file.start + copied - page * PAGE_BYTES;
                let length = (PAGE_BYTES - from).min(span.in_file.len() - copied);
                self.bytes[span.start + copied..][..length]
                    .copy_from_slice(&bytes.0[from..][..length]);
                copied += length;
            }
            span.is_read = copied == span.in_file.len();
            self.has_fallen_back |= !span.is_read;
        }
    }

    /// Stops at the first span that is cold, and returns whether there was none. The spans up to
    /// there are a fair sample of how often each file misses the cache.
    fn copy_while_cached(&mut self) -> bool {
        self.spans.iter_mut().filter(|span| !span.is_read).all(|span| {
            let source = &self.sources[span.source];
            let is_cold = source.map.as_ref().is_some_and(|map| !map.is_cached(&span.in_file));
            source.pressure.note(is_cold || span.try_read(&source.file, &mut self.bytes));
            span.is_read
        })
    }

    /// Queues every read before it waits for any.
    fn read_rest(&mut self, reader: &Reader) {
        for span in self.spans.iter().filter(|span| !span.is_read) {
            reader.step();
            note_cold_page();
            request(&self.sources[span.source].file, &span.in_file);
        }
        // The last was queued last, so the others have mostly arrived by the time that it has.
        for span in self.spans.iter_mut().rev().filter(|span| !span.is_read) {
            reader.step();
            let bytes = &mut self.bytes[span.start..][..span.in_file.len()];
            let file = &self.sources[span.source].file;
            span.is_read = file.read_exact_at(bytes, span.in_file.start as u64).is_ok();
        }
    }
}

impl Span {
    /// Reads the span if it is cached. Returns whether the kernel said that it is not.
    #[cfg(target_os = "linux")]
    fn try_read(&mut self, file: &fs::File, all_bytes: &mut [u8]) -> bool {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let bytes = &mut [io::IoSliceMut::new(&mut all_bytes[self.start..][..self.in_file.len()])];
        let read = preadv2(file, bytes, self.in_file.start as u64, ReadWriteFlags::NOWAIT);
        self.is_read = read == Ok(self.in_file.len());
        // After another error the file system cannot tell, so the mapping stays in use.
        !self.is_read && matches!(read, Ok(_) | Err(Errno::AGAIN))
    }

    #[cfg(not(target_os = "linux"))]
    fn try_read(&mut self, _: &fs::File, _: &mut [u8]) -> bool {
        false
    }
}

/// Queues a read. If that fails, waiting reads the bytes by itself.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn request(file: &fs::File, bytes: &Range<usize>) {
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(
        file,
        bytes.start as u64,
        std::num::NonZero::new(bytes.len() as u64),
        rustix::fs::Advice::WillNeed,
    );
}
