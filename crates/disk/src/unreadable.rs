//! Survives mapped pages that the disk cannot read, or that lie past the end of a truncated file.
//!
//! Touching such a page raises SIGBUS. The handler puts a page of zeros in its place, so the reader
//! goes on and fails a checksum, which reports the damage and has it repaired. The next write to
//! the file maps the file's own pages again.
#![allow(unsafe_code)]

use parking_lot::Mutex;
use std::{
    ffi::{c_int, c_void},
    fs, io, mem,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    ptr,
    sync::OnceLock,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
};

/// The slots for mappings, which are more than the kernel allows a process by default.
const MAX_MAPPINGS: usize = 1 << 18;
/// Each page of zeros splits a mapping, and the kernel limits the pieces. Past this many, the whole
/// mapping is replaced.
const MAX_ZEROED_PAGES: usize = 1024;

/// One mapping, as the handler sees it. A length of zero marks a free slot.
struct Slot {
    start: AtomicUsize,
    len: AtomicUsize,
    zeroed_pages: AtomicUsize,
}

/// What only ordinary code needs to know of the slots. Its lock keeps their mappings alive.
struct Registry {
    /// By slot: the device and the inode.
    files: Vec<(u64, u64)>,
    free: Vec<usize>,
}

static SLOTS: [Slot; MAX_MAPPINGS] = [const {
    Slot { start: AtomicUsize::new(0), len: AtomicUsize::new(0), zeroed_pages: AtomicUsize::new(0) }
}; MAX_MAPPINGS];
static REGISTRY: Mutex<Registry> = Mutex::new(Registry { files: Vec::new(), free: Vec::new() });
/// The sum of `zeroed_pages`.
static ZEROED_NOW: AtomicUsize = AtomicUsize::new(0);
/// The handler that was installed before, and the system's page size.
static INSTALLED: OnceLock<(libc::sigaction, usize)> = OnceLock::new();

/// Covers one mapping. It must be dropped before the mapping is.
#[derive(Debug)]
pub(crate) struct Guard(usize);

impl Guard {
    pub fn new(file: &fs::File, mapping: &[u8]) -> io::Result<Self> {
        INSTALLED.get_or_init(install);
        let identity = identity(file)?;
        let mut registry = REGISTRY.lock();
        let number = registry.free.pop().unwrap_or(registry.files.len());
        let slot = SLOTS.get(number).ok_or(io::ErrorKind::OutOfMemory)?;
        if number == registry.files.len() {
            registry.files.push(identity);
        }
        registry.files[number] = identity;
        slot.start.store(mapping.as_ptr().expose_provenance(), SeqCst);
        slot.len.store(mapping.len(), SeqCst);
        Ok(Self(number))
    }

    pub fn has_zeroed_pages(&self) -> bool {
        SLOTS[self.0].zeroed_pages.load(SeqCst) > 0
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        let mut registry = REGISTRY.lock();
        SLOTS[self.0].len.store(0, SeqCst);
        ZEROED_NOW.fetch_sub(SLOTS[self.0].zeroed_pages.swap(0, SeqCst), SeqCst);
        registry.free.push(self.0);
    }
}

/// Maps `file` again over each of its mappings that has pages of zeros. Mostly one load.
pub(crate) fn retry(file: &fs::File) -> io::Result<()> {
    if ZEROED_NOW.load(SeqCst) == 0 {
        return Ok(());
    }
    let wanted = identity(file)?;
    let registry = REGISTRY.lock();
    for (slot, _) in SLOTS.iter().zip(&registry.files).filter(|(_, found)| **found == wanted) {
        let zeroed = slot.zeroed_pages.load(SeqCst);
        if zeroed > 0 {
            let start = ptr::with_exposed_provenance_mut(slot.start.load(SeqCst));
            let len = slot.len.load(SeqCst);
            let flags = libc::MAP_SHARED | libc::MAP_FIXED;
            // SAFETY: the range is a live mapping of this same file from its start, and the lock
            // keeps it so. Its readers already allow for bytes that change under them.
            unsafe {
                if libc::mmap(start, len, libc::PROT_READ, flags, file.as_raw_fd(), 0) != start {
                    return Err(io::Error::last_os_error());
                }
                libc::madvise(start, len, libc::MADV_RANDOM);
            }
            slot.zeroed_pages.fetch_sub(zeroed, SeqCst);
            ZEROED_NOW.fetch_sub(zeroed, SeqCst);
        }
    }
    Ok(())
}

pub(crate) fn identity(file: &fs::File) -> io::Result<(u64, u64)> {
    file.metadata().map(|found| (found.dev(), found.ino()))
}

fn install() -> (libc::sigaction, usize) {
    // SAFETY: all zeros is a valid `sigaction`, and the handler has the type that the flags name.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        let mut previous: libc::sigaction = mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        assert_eq!(libc::sigaction(libc::SIGBUS, &action, &mut previous), 0);
        (previous, libc::sysconf(libc::_SC_PAGESIZE) as usize)
    }
}

/// Uses only atomics and system calls, as a signal handler must.
extern "C" fn on_bus_error(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    let Some((previous, page_bytes)) = INSTALLED.get() else { return };
    // SAFETY: the kernel passes a valid `siginfo_t` to a handler with `SA_SIGINFO`.
    let address = unsafe { (*info).si_addr() }.addr();
    let holds = |slot: &&Slot| {
        let (len, start) = (slot.len.load(SeqCst), slot.start.load(SeqCst));
        address.wrapping_sub(start) < len && slot.len.load(SeqCst) == len
    };
    if !SLOTS.iter().find(holds).is_some_and(|slot| zero(slot, address, *page_bytes)) {
        // SAFETY: it restores what the kernel returned. The access then faults again, and goes
        // to whoever handled the signal before.
        unsafe { libc::sigaction(libc::SIGBUS, previous, ptr::null_mut()) };
    }
}

fn zero(slot: &Slot, address: usize, page_bytes: usize) -> bool {
    let count = || {
        ZEROED_NOW.fetch_add(1, SeqCst);
        slot.zeroed_pages.fetch_add(1, SeqCst)
    };
    // Counted before, so that whoever sees the zeros finds them counted, and again after, so that
    // a retry in between does not leave them uncounted.
    let (start, len) = match count() / 2 {
        ..MAX_ZEROED_PAGES => (address - address % page_bytes, page_bytes),
        _ => (slot.start.load(SeqCst), slot.len.load(SeqCst)),
    };
    let start = ptr::with_exposed_provenance_mut(start);
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED;
    // SAFETY: the range lies in a read-only mapping, which the faulting thread keeps alive.
    let mapped = unsafe { libc::mmap(start, len, libc::PROT_READ, flags, -1, 0) };
    count();
    mapped == start
}
