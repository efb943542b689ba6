//! A read-only file mapping that knows which of its pages are in memory.
#![allow(unsafe_code)]

use crate::resident::{Locked, ResidentBudget};
use crate::{
    prefetch::{MAX_READ_PAGES, now_s},
    unreadable::Guard,
};
use memmap2::{Advice, Mmap, MmapOptions};
use std::{
    fs, io,
    ops::{Deref, Range},
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

/// The unit in which files are laid out and residency is tracked.
pub const PAGE_BYTES: usize = 4096;
/// Pages asked about in one system call and remembered in one word.
const SPAN_PAGES: usize = 32;
const SPAN_BYTES: usize = SPAN_PAGES * PAGE_BYTES;
/// How long the kernel's word that a page is in memory is believed. It holds for less time
/// while the process is meeting cold pages, since pages are then being evicted too.
const CALM_TRUST_S: u32 = 64;
const PRESSED_TRUST_S: u32 = 2;
const PRESSED_FOR_S: u32 = 10;

static PRESSED_UNTIL_S: AtomicU32 = AtomicU32::new(0);

/// Clones share the mapping. Touching a cold page blocks: see [`crate::Prefetch`]. A page that
/// cannot be read shows as zeros, so all that is read must be behind a checksum.
#[derive(Clone, Debug)]
pub struct Map {
    mapping: Arc<Mapping>,
    /// The file's length when it was mapped. The mapping may reach further.
    len: usize,
}

#[derive(Debug)]
struct Mapping {
    /// Dropped before `bytes`.
    guard: Guard,
    bytes: Mmap,
    locked: Locked,
    /// For each span: the second at which it was checked, then one bit a resident page.
    spans: Box<[AtomicU64]>,
}

impl Map {
    pub(crate) fn new(file: &fs::File, len: usize, capacity: usize) -> io::Result<Self> {
        // SAFETY: a store's files belong to one process, and the guard covers a shortened one.
        // Bytes that are overwritten in place are plain data behind a checksum, and a reader
        // that raced with such a write discards what it read. Nothing past `len` is touched.
        let bytes = unsafe { MmapOptions::new().len(capacity).map(file) }?;
        let spans = (0..bytes.len().div_ceil(SPAN_BYTES)).map(|_| AtomicU64::new(0)).collect();
        let guard = Guard::new(file, &bytes)?;
        let mapping = Arc::new(Mapping { guard, bytes, locked: Locked::default(), spans });
        Ok(Self { mapping, len })
    }

    /// The same mapping for a file that has grown to `len`, if it reaches that far.
    pub(crate) fn grown(&self, len: usize) -> Option<Self> {
        (len <= self.mapping.bytes.len()).then(|| Self { mapping: self.mapping.clone(), len })
    }

    pub(crate) fn keep_resident(&self, budget: &ResidentBudget) {
        self.mapping.locked.extend(self, budget);
    }

    /// Whether some pages show zeros because they could not be read.
    pub fn has_unreadable_pages(&self) -> bool {
        self.mapping.guard.has_zeroed_pages()
    }

    /// Turns off read-ahead, for a file that is read at scattered places.
    pub fn scattered(self) -> Self {
        // Advice only affects speed.
        let _ = self.mapping.bytes.advise(Advice::Random);
        self
    }

    /// Starts the byte's way from memory to the processor's cache. Never faults.
    #[inline]
    pub(crate) fn hint(&self, offset: usize) {
        hint(self.as_ptr().wrapping_add(offset));
    }

    /// Whether the page was in memory a moment ago. Mostly one load and no system call.
    #[inline]
    pub(crate) fn is_warm(&self, page: usize, now_s: u32) -> bool {
        let word = self.mapping.spans[page / SPAN_PAGES].load(Relaxed);
        let pressed = now_s < PRESSED_UNTIL_S.load(Relaxed);
        let trust_s = if pressed { PRESSED_TRUST_S } else { CALM_TRUST_S };
        let fresh = now_s.saturating_sub((word >> 32) as u32) < trust_s;
        (fresh && word >> (page % SPAN_PAGES) & 1 == 1) || self.ask_kernel(page, now_s)
    }

    #[cold]
    fn ask_kernel(&self, page: usize, now_s: u32) -> bool {
        let span = page / SPAN_PAGES;
        let bytes = &self[span * SPAN_BYTES..self.len().min((span + 1) * SPAN_BYTES)];
        let mut resident = [0_u8; SPAN_PAGES];
        // SAFETY: the range lies inside the mapping, and no system has pages below 4 KiB, so
        // `resident` has room for the answer. On failure it stays zero, which means cold.
        let system_page_bytes = unsafe {
            libc::mincore(bytes.as_ptr() as _, bytes.len(), resident.as_mut_ptr().cast());
            libc::sysconf(libc::_SC_PAGESIZE) as usize
        };
        let bit = |page| u64::from(resident[page * PAGE_BYTES / system_page_bytes] & 1) << page;
        let bits: u64 = (0..SPAN_PAGES).map(bit).sum();
        self.mapping.spans[span].store(u64::from(now_s) << 32 | bits, Relaxed);
        let warm = bits >> (page % SPAN_PAGES) & 1 == 1;
        if !warm {
            note_cold_page();
        }
        warm
    }

    /// Queues a read of the pages without waiting for it.
    pub(crate) fn request(&self, pages: &Range<usize>) {
        let bytes = self.bytes_of(pages);
        // If this fails, `load` reads the pages by itself.
        let _ = self.mapping.bytes.advise_range(Advice::WillNeed, bytes.start, bytes.len());
    }

    /// Waits until the pages are in memory, or have been found unreadable.
    pub(crate) fn load(&self, pages: &Range<usize>) {
        let touch = |offset| _ = std::hint::black_box(self[offset]);
        self.bytes_of(pages).step_by(PAGE_BYTES).for_each(touch);
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.mapping, &other.mapping) && self.len == other.len
    }

    fn bytes_of(&self, pages: &Range<usize>) -> Range<usize> {
        pages.start * PAGE_BYTES..self.len().min(pages.end * PAGE_BYTES)
    }
}

pub(crate) fn note_cold_page() {
    let until_s = now_s() + PRESSED_FOR_S;
    // Every read of a mapping loads it, so it is written only once a second.
    if PRESSED_UNTIL_S.load(Relaxed) != until_s {
        PRESSED_UNTIL_S.store(until_s, Relaxed);
    }
}

/// Starts the way of any address from memory to the processor's cache. Never faults.
#[inline]
pub(crate) fn hint<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint, and is allowed for any address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Queues reads of whichever of `bytes` are mapped and cold. A copy would wait for each page in turn.
pub fn read_ahead(bytes: &[u8]) {
    // SAFETY: it only reads a constant.
    let system_page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize };
    for run in bytes.chunks(MAX_READ_PAGES * PAGE_BYTES) {
        let into_page = run.as_ptr().addr() % system_page_bytes;
        let page = run.as_ptr().wrapping_sub(into_page).cast_mut().cast();
        // SAFETY: this advice changes no memory, of any kind. If it fails, the copy is only slower.
        unsafe { libc::madvise(page, into_page + run.len(), libc::MADV_WILLNEED) };
    }
}

impl Deref for Map {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.mapping.bytes[..self.len]
    }
}

impl AsRef<[u8]> for Map {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
