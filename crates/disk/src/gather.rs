//! Copies scattered bytes of files that are mostly not in memory, without mapping their pages.
//!
//! Mapping a page that is read once costs a fault, and evicting it then interrupts every core. So
//! while more than one read in twenty misses the cache, a file is read with system calls.

use crate::{File, PAGE_BYTES, map::note_cold_page};
use std::{
    fs, io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::Arc,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

/// A system call for cached bytes costs about a twentieth of what mapping a cold page does.
const MISS_WEIGHT: u32 = 20;
/// A file goes back to its mapping after at most this many hits.
const MAX_PRESSURE: u32 = 4096;
/// Bytes further apart than this are not worth copying in one piece.
const MAX_SPAN_BYTES: usize = 2 * PAGE_BYTES;
/// On a busy core a read has mostly arrived after a few turns of other work. Handing it to a
/// thread that may block costs two switches, which is several times the read itself.
const YIELDS_BEFORE_BLOCKING: usize = 8;

/// Whether a file's scattered reads have lately missed the cache.
#[derive(Debug, Default)]
pub(crate) struct Pressure(AtomicU32);

impl Pressure {
    #[inline]
    pub fn is_high(&self) -> bool {
        self.0.load(Relaxed) > 0
    }

    /// Updates that race may be lost, which only delays a change of mode.
    fn note(&self, is_miss: bool) {
        let old = self.0.load(Relaxed);
        let new = if is_miss { MAX_PRESSURE.min(old + MISS_WEIGHT) } else { old.saturating_sub(1) };
        if new != old {
            self.0.store(new, Relaxed);
        }
    }
}

/// Name every range with [`Gather::want`], wait once, then [`Gather::get`] them in the same order.
#[derive(Default)]
pub struct Gather {
    spans: Vec<Span>,
    bytes: Vec<u8>,
    /// The span that was last read from.
    cursor: usize,
}

struct Span {
    file: Arc<fs::File>,
    pressure: Arc<Pressure>,
    in_file: Range<usize>,
    /// Where it starts in `bytes`.
    start: usize,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Waiting,
    Read,
    Failed,
}

impl Gather {
    /// Ranges that are named one after the other, and lie close together, share a read.
    pub fn want(&mut self, file: &File, bytes: Range<usize>) {
        if let Some(last) = self.spans.last_mut().filter(|last| Arc::ptr_eq(&last.file, &file.file))
        {
            let both = last.in_file.start.min(bytes.start)..last.in_file.end.max(bytes.end);
            if both.len() <= MAX_SPAN_BYTES {
                last.in_file = both;
                return;
            }
        }
        let (file, pressure) = (file.file.clone(), file.pressure.clone());
        self.spans.push(Span { file, pressure, in_file: bytes, start: 0, state: State::Waiting });
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Copies what is cached, and queues reads of all the rest without waiting.
    pub fn start(&mut self) {
        let mut end = 0;
        for span in &mut self.spans {
            span.start = end;
            end += span.in_file.len();
        }
        self.bytes.resize(end, 0);
        for span in &mut self.spans {
            let is_miss = span.try_read(&mut self.bytes);
            span.pressure.note(is_miss);
            if span.state == State::Waiting {
                note_cold_page();
                request(&span.file, &span.in_file);
            }
        }
    }

    /// Waits for what [`Gather::start`] has queued, without blocking a thread of the runtime.
    pub async fn wait(&mut self) -> io::Result<()> {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else {
            self.wait_blocking();
            return Ok(());
        };
        if self.spans.iter().all(|span| span.state != State::Waiting) {
            return Ok(());
        }
        for _ in 0..YIELDS_BEFORE_BLOCKING {
            tokio::task::yield_now().await;
            if self.poll() {
                return Ok(());
            }
        }
        let mut gather = std::mem::take(self);
        let wait = move || {
            gather.wait_blocking();
            gather
        };
        *self = runtime.spawn_blocking(wait).await?;
        Ok(())
    }

    /// Returns whether all has arrived. It stops at the first read that has not.
    fn poll(&mut self) -> bool {
        let mut waiting = self.spans.iter_mut().filter(|span| span.state == State::Waiting);
        waiting.all(|span| {
            span.try_read(&mut self.bytes);
            span.state != State::Waiting
        })
    }

    pub fn wait_blocking(&mut self) {
        // The last was queued last, so the others have mostly arrived by the time that it has.
        for span in self.spans.iter_mut().rev().filter(|span| span.state == State::Waiting) {
            let bytes = &mut self.bytes[span.start..][..span.in_file.len()];
            let read = span.file.read_exact_at(bytes, span.in_file.start as u64);
            span.state = if read.is_ok() { State::Read } else { State::Failed };
        }
    }

    /// `None` if the bytes could not be read, or were not wanted after those last asked for.
    pub fn get(&mut self, file: &File, bytes: Range<usize>) -> Option<&[u8]> {
        self.cursor += self.spans[self.cursor..].iter().position(|span| {
            Arc::ptr_eq(&span.file, &file.file)
                && span.in_file.start <= bytes.start
                && bytes.end <= span.in_file.end
        })?;
        let span = &self.spans[self.cursor];
        let start = span.start + bytes.start - span.in_file.start;
        (span.state == State::Read).then(|| &self.bytes[start..start + bytes.len()])
    }
}

impl Span {
    /// Reads the span if it is cached. Returns whether the kernel said that it is not.
    #[cfg(target_os = "linux")]
    fn try_read(&mut self, all_bytes: &mut [u8]) -> bool {
        use rustix::io::{Errno, ReadWriteFlags, preadv2};
        let bytes = &mut [io::IoSliceMut::new(&mut all_bytes[self.start..][..self.in_file.len()])];
        match preadv2(&self.file, bytes, self.in_file.start as u64, ReadWriteFlags::NOWAIT) {
            Ok(len) if len == self.in_file.len() => {
                self.state = State::Read;
                false
            }
            Ok(_) | Err(Errno::AGAIN) => true,
            // The file system cannot tell, so the mapping stays in use for what is in memory.
            Err(_) => false,
        }
    }

    #[cfg(not(target_os = "linux"))]
    fn try_read(&mut self, _: &mut [u8]) -> bool {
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
