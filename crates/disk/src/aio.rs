//! Reads pages past the page cache with Linux's own asynchronous I/O, a batch in one system call.
//!
//! Containers allow it where they forbid `io_uring`. A process has one queue, and one thread that
//! takes the results from it.
#![allow(unsafe_code)]

use crate::PAGE_BYTES;
use crate::page_read::{Page, PageRead};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::{fs, io, ptr};

/// More reads than this in flight are refused. A machine has 65,536 for all its processes.
const QUEUE_READS: usize = 2048;
const RESULTS_AT_ONCE: usize = 256;
/// The thread sleeps until a quarter of the reads in flight have ended, or this many, or for 1 ms.
const MAX_AWAITED_RESULTS: usize = 32;

/// The kernel's name for the queue, if it gave one.
static CONTEXT: LazyLock<Option<libc::c_ulong>> = LazyLock::new(|| {
    let tell = |error: &io::Error| {
        tracing::info!(%error, "no asynchronous I/O, which slows a state larger than memory");
    };
    start().inspect_err(tell).ok()
});
static IN_FLIGHT: AtomicUsize = AtomicUsize::new(0);

/// Belongs to the kernel from its submission until its result.
struct Request {
    read: PageRead,
    buffer: Box<Page>,
}

/// `struct iocb` in `linux/aio_abi.h`, on a little-endian machine.
#[derive(Default)]
#[repr(C)]
struct ControlBlock {
    request: u64,
    _key: u32,
    flags: i32,
    /// 0 is a read.
    _command: u16,
    _priority: i16,
    file: i32,
    buffer: u64,
    length: u64,
    offset: u64,
    _rest: [u64; 2],
}

const _: () = assert!(size_of::<ControlBlock>() == 64 && size_of::<Event>() == 32);

/// `struct io_event` in `linux/aio_abi.h`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    request: u64,
    _control_block: u64,
    result: i64,
    _more: i64,
}

/// Whether the system allows these reads. The first call blocks.
pub(crate) fn is_available() -> bool {
    CONTEXT.is_some()
}

pub(crate) fn reads_in_flight() -> usize {
    IN_FLIGHT.load(SeqCst)
}

/// Opens the same file for direct reads, whatever its name is by now.
pub(crate) fn reopen(file: &fs::File) -> io::Result<fs::File> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    fs::OpenOptions::new().read(true).custom_flags(libc::O_DIRECT).open(path)
}

/// Sends the reads to the disk. It blocks only while the disk's own queue is full.
pub(crate) fn submit(reads: Vec<PageRead>) {
    let Some(context) = *CONTEXT else { return };
    let blocks: Vec<ControlBlock> = reads.into_iter().map(control_block).collect();
    let addresses: Vec<*const ControlBlock> = blocks.iter().map(ptr::from_ref).collect();
    IN_FLIGHT.fetch_add(blocks.len(), SeqCst);
    // SAFETY: the kernel copies the control blocks during the call. Each names a buffer that nothing
    // else can reach until its result comes.
    let taken =
        unsafe { libc::syscall(libc::SYS_io_submit, context, addresses.len(), addresses.as_ptr()) };
    for refused in &blocks[taken.max(0) as usize..] {
        // SAFETY: the kernel takes a prefix of the batch, and gives no result for the rest.
        unsafe { finish(refused.request, false) };
    }
}

fn control_block(read: PageRead) -> ControlBlock {
    let request = Box::leak(Box::new(Request { read, buffer: Box::new(Page([0; PAGE_BYTES])) }));
    ControlBlock {
        // Otherwise it would wait for a writer's lock, or for the file's extents to be read.
        flags: libc::RWF_NOWAIT,
        file: request.read.file.as_raw_fd(),
        buffer: request.buffer.0.as_mut_ptr().expose_provenance() as u64,
        length: PAGE_BYTES as u64,
        offset: (request.read.page * PAGE_BYTES) as u64,
        request: ptr::from_mut(request).expose_provenance() as u64,
        ..ControlBlock::default()
    }
}

/// # Safety
///
/// `request` comes from [`control_block`], is given only once, and the kernel is done with it.
unsafe fn finish(request: u64, is_read: bool) {
    // SAFETY: as the caller promises.
    let Request { read, buffer } =
        *unsafe { Box::from_raw(ptr::with_exposed_provenance_mut::<Request>(request as usize)) };
    IN_FLIGHT.fetch_sub(1, SeqCst);
    let _nothing_else_sets_it = read.arrival.set(is_read.then_some(buffer));
}

fn start() -> io::Result<libc::c_ulong> {
    let mut context: libc::c_ulong = 0;
    // SAFETY: the kernel writes one word to `context`.
    if unsafe { libc::syscall(libc::SYS_io_setup, QUEUE_READS, &raw mut context) } != 0 {
        return Err(io::Error::last_os_error());
    }
    std::thread::Builder::new().name("disk".into()).spawn(move || take_results(context))?;
    Ok(context)
}

fn take_results(context: libc::c_ulong) -> ! {
    let mut events = [Event::default(); RESULTS_AT_ONCE];
    loop {
        // Each wake costs as much as a read. A read at the end of a long queue waits for it anyway.
        let least = (reads_in_flight() / 4).clamp(1, MAX_AWAITED_RESULTS);
        let timeout = libc::timespec { tv_sec: 0, tv_nsec: 1_000_000 };
        let timeout = if least > 1 { &raw const timeout } else { ptr::null() };
        // SAFETY: `events` has room for as many results as are asked for.
        let count = unsafe {
            let (most, events) = (events.len(), events.as_mut_ptr());
            libc::syscall(libc::SYS_io_getevents, context, least, most, events, timeout)
        };
        if count < 0 {
            let error = io::Error::last_os_error();
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "the queue of reads is gone");
        }
        for event in &events[..count.max(0) as usize] {
            // SAFETY: the kernel gives each request that it took back once, when it is done.
            unsafe { finish(event.request, event.result == PAGE_BYTES as i64) };
        }
    }
}
