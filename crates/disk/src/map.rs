//! A read-only file mapping that knows which of its pages are in memory.
#![allow(unsafe_code)]

use crate::resident::{Locked, ResidentBudget};
use crate::unreadable::{Guard, identity};
use memmap2::{Advice, Mmap, MmapOptions};
use std::{
    fs, io,
    ops::{Deref, Range},
    sync::{
        Arc,
        atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};
use std::{sync::LazyLock, time::Instant};

/// The unit in which files are laid out and residency is tracked.
pub const PAGE_BYTES: usize = 4096;
/// The kernel cuts a longer request short.
pub(crate) const MAX_READ_PAGES: usize = 32;

static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);

pub(crate) fn now_s() -> u32 {
    EPOCH.elapsed().as_secs() as u32
}

/// Pages asked about in one system call and remembered in one word.
const SPAN_PAGES: usize = 32;
const SPAN_BYTES: usize = SPAN_PAGES * PAGE_BYTES;
/// The word of a span whose pages are all in memory, as checked at the end of time.
const ALWAYS_WARM: u64 = u64::MAX;
const LOADED_PAGES_AT_ONCE: usize = 512;
/// How long the kernel's word that a page is in memory is believed. It holds for less time
/// while the process is meeting cold pages, since pages are then being evicted too.
const CALM_TRUST_S: u32 = 64;
const PRESSED_TRUST_S: u32 = 2;
const PRESSED_FOR_S: u32 = 10;
/// From this many cold pages a second on, one that nobody uses may be evicted within any time of
/// trust. The kernel's word is then kept only for the page that is about to be used.
/// A small machine meets fewer, and has a small page cache.
static CHURNING_PAGES_PER_S: LazyLock<u32> = LazyLock::new(|| {
    512 * std::thread::available_parallelism().map_or(1, usize::from).min(8) as u32
});

static PRESSED_UNTIL_S: AtomicU32 = AtomicU32::new(0);
static CHURNING_UNTIL_S: AtomicU32 = AtomicU32::new(0);
/// On a cache line of its own, since every read of a mapping loads the other two.
static COLD_PAGES_THIS_S: CachePadded = CachePadded(AtomicU32::new(0));

#[repr(align(128))]
struct CachePadded(AtomicU32);

/// A read-only mapping of a file, which clones share. Touching a cold page blocks: see
/// [`crate::Prefetch`]. A page that cannot be read shows as zeros, so all that is read must be
/// behind a checksum.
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
    /// The file's device and inode.
    identity: (u64, u64),
    /// From its start.
    locked: Locked,
    locked_ranges: Locked,
    /// The pages below this are locked and loaded, so the kernel need not be asked about them.
    resident_pages: AtomicUsize,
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
        let mapping = Arc::new(Mapping {
            guard,
            bytes,
            identity: identity(file)?,
            locked: Locked::default(),
            locked_ranges: Locked::default(),
            resident_pages: AtomicUsize::new(0),
            spans,
        });
        Ok(Self { mapping, len })
    }

    pub(crate) fn is_of(&self, file: &fs::File) -> bool {
        identity(file).is_ok_and(|it| it == self.mapping.identity)
    }

    /// The same mapping for a file that has grown to `len`, if it reaches that far.
    pub(crate) fn grown(&self, len: usize) -> Option<Self> {
        (len <= self.mapping.bytes.len()).then(|| Self { mapping: self.mapping.clone(), len })
    }

    pub(crate) fn keep_resident(&self, budget: &Arc<ResidentBudget>) {
        self.mapping.locked.extend(self, budget);
    }

    pub(crate) fn keep_ranges_resident(
        &self,
        ranges: &[Range<usize>],
        budget: &Arc<ResidentBudget>,
        spare_bytes: u64,
    ) {
        let spans = |bytes: &Range<usize>| bytes.start / SPAN_BYTES..bytes.end.div_ceil(SPAN_BYTES);
        let pages = |spans: Range<usize>| spans.start * SPAN_PAGES..spans.end * SPAN_PAGES;
        let pieces: Vec<_> =
            ranges.iter().map(|it| &self[self.bytes_of(&pages(spans(it)))]).collect();
        if self.mapping.locked_ranges.lock_pieces(&pieces, budget, spare_bytes) {
            for (spans, piece) in ranges.iter().map(spans).zip(pieces) {
                read_ahead(piece);
                self.load(&pages(spans.clone()));
                self.mapping.spans[spans].iter().for_each(|word| word.store(ALWAYS_WARM, Relaxed));
            }
        }
    }

    /// Loads the next few of the pages that [`crate::File::keep_resident`] has locked, and returns
    /// whether there were any. It first follows [`crate::Disk::set_resident_bytes`]. It blocks.
    pub fn load_resident(&self) -> bool {
        self.mapping.locked.follow_limit(self);
        let locked_pages = self.mapping.locked.bytes().div_ceil(PAGE_BYTES);
        let mut first = self.mapping.resident_pages.load(Relaxed);
        if first > locked_pages {
            first = locked_pages;
            self.mapping.resident_pages.store(first, Relaxed);
        }
        let locked_pages = locked_pages.min(self.len.div_ceil(PAGE_BYTES));
        let pages = first..locked_pages.min(first + LOADED_PAGES_AT_ONCE);
        if pages.is_empty() {
            return false;
        }
        read_ahead(&self[self.bytes_of(&pages)]);
        self.load(&pages);
        self.mapping.resident_pages.fetch_max(pages.end, Relaxed);
        true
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
        if page < self.mapping.resident_pages.load(Relaxed) {
            return true;
        }
        let word = self.mapping.spans[page / SPAN_PAGES].load(Relaxed);
        let pressed = now_s < PRESSED_UNTIL_S.load(Relaxed);
        let trust_s = if pressed { PRESSED_TRUST_S } else { CALM_TRUST_S };
        let fresh = now_s.saturating_sub((word >> 32) as u32) < trust_s;
        (fresh && word >> (page % SPAN_PAGES) & 1 == 1) || self.ask_kernel(page, now_s)
    }

    #[cold]
    fn ask_kernel(&self, page: usize, now_s: u32) -> bool {
        let (first, bit) = (page - page % SPAN_PAGES, 1 << (page % SPAN_PAGES));
        let word = &self.mapping.spans[page / SPAN_PAGES];
        let (old, stamp) = (word.load(Relaxed), u64::from(now_s) << 32);
        let new = if now_s < CHURNING_UNTIL_S.load(Relaxed) {
            let is_fresh = now_s.saturating_sub((old >> 32) as u32) < PRESSED_TRUST_S;
            (if is_fresh { old } else { stamp }) | (self.cached_pages(page..page + 1) * bit)
        } else {
            stamp | self.cached_pages(first..first + SPAN_PAGES)
        };
        word.store(new, Relaxed);
        if new & bit == 0 {
            note_cold_page();
        }
        new & bit != 0
    }

    /// Whether the kernel has all of `bytes` just now. False for a long range.
    pub(crate) fn is_cached(&self, bytes: &Range<usize>) -> bool {
        let pages = bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES);
        pages.len() <= SPAN_PAGES
            && bytes.start < self.len
            && self.cached_pages(pages.clone()).count_ones() as usize == pages.len()
    }

    /// One bit for each of up to a span of pages, from the lowest. The first must be mapped.
    fn cached_pages(&self, pages: Range<usize>) -> u64 {
        assert!(pages.len() <= SPAN_PAGES);
        let wanted = self.bytes_of(&pages);
        let system_page_bytes = system_page_bytes();
        let start = wanted.start - wanted.start % system_page_bytes;
        let bytes = &self[start..wanted.end];
        let mut cached = [0_u8; SPAN_PAGES + 1];
        // SAFETY: the range lies inside the mapping, and no system has pages below 4 KiB, so
        // `cached` has room for the answer. On failure it stays zero, which means cold.
        unsafe { libc::mincore(bytes.as_ptr() as _, bytes.len(), cached.as_mut_ptr().cast()) };
        let is_cached = |page: usize| cached[(page * PAGE_BYTES - start) / system_page_bytes] & 1;
        pages.zip(0..).map(|(page, bit)| u64::from(is_cached(page)) << bit).sum()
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
        COLD_PAGES_THIS_S.0.store(0, Relaxed);
    }
    if COLD_PAGES_THIS_S.0.fetch_add(1, Relaxed) == *CHURNING_PAGES_PER_S {
        CHURNING_UNTIL_S.store(until_s, Relaxed);
    }
}

/// Whether this process has lately met hundreds of cold pages a second for each core.
#[inline]
pub fn is_churning() -> bool {
    let until_s = CHURNING_UNTIL_S.load(Relaxed);
    until_s > 0 && now_s() < until_s
}

fn system_page_bytes() -> usize {
    // SAFETY: it only reads a constant.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as usize }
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

/// Queues reads of whichever of `bytes` are mapped and cold. A copy would wait for each page in
/// turn.
pub fn read_ahead(bytes: &[u8]) {
    let system_page_bytes = system_page_bytes();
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
