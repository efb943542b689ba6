//! Reads pages past the page cache with Linux's own asynchronous I/O, a batch in one system call.
//!
//! Containers allow it where they forbid `io_uring`. A process has one queue, and one thread that
//! takes the results from it. A thread that only answers requests can have a queue of its own.
#![allow(unsafe_code)]

use crate::PAGE_BYTES;
use crate::page_read::{Page, PageRead};
use std::cell::RefCell;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, OnceLock, Weak};
use std::time::Duration;
use std::{fs, io, ptr};
use tokio::io::{Interest, unix::AsyncFd};

/// More reads than this in flight are refused. A machine has 65,536 for all its processes.
const QUEUE_READS: usize = 2048;
const OWN_QUEUE_READS: usize = 256;
const RESULTS_AT_ONCE: usize = 256;
/// The thread sleeps until a quarter of the reads in flight have ended, or this many, or for 1 ms.
const MAX_AWAITED_RESULTS: usize = 32;

/// `IOCB_FLAG_RESFD`: the kernel signals an event file when the read has ended.
const RING_BELL: u32 = 1;

/// The process's queue, if the kernel gave one.
static SHARED: LazyLock<Option<Arc<Queue>>> = LazyLock::new(|| {
    let tell = |error: &io::Error| {
        tracing::info!(%error, "no asynchronous I/O, which slows a state larger than memory");
    };
    start().inspect_err(tell).ok()
});
/// In all queues.
static IN_FLIGHT: AtomicUsize = AtomicUsize::new(0);

thread_local! {
    static OWN: RefCell<Weak<Own>> = const { RefCell::new(Weak::new()) };
}

/// Dropping it waits for its reads.
struct Queue {
    /// The kernel's name for it.
    context: libc::c_ulong,
    in_flight: AtomicUsize,
}

/// One thread's queue, which is made for its first read, and the event file that tells of results.
struct Own {
    queue: OnceLock<Option<Queue>>,
    bell: AsyncFd<OwnedFd>,
}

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
    _reserved: u64,
    options: u32,
    bell: i32,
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
    SHARED.is_some()
}

pub(crate) fn reads_in_flight() -> usize {
    IN_FLIGHT.load(SeqCst)
}

/// Opens the same file for direct reads, whatever its name is by now.
pub(crate) fn reopen(file: &fs::File) -> io::Result<fs::File> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    fs::OpenOptions::new().read(true).custom_flags(libc::O_DIRECT).open(path)
}

/// Whether this thread is running [`take_own_reads`].
pub(crate) fn has_own_queue() -> bool {
    OWN.with_borrow(|own| own.strong_count() > 0)
}

/// Sends the reads to the disk. It blocks only while the disk's own queue is full.
pub(crate) fn submit(reads: Vec<PageRead>) {
    if let Some(own) = OWN.with_borrow(Weak::upgrade)
        && let Some(queue) = own.queue.get_or_init(|| Queue::new(OWN_QUEUE_READS).ok())
    {
        queue.submit(reads, Some(own.bell.as_raw_fd()));
    } else if let Some(queue) = &*SHARED {
        queue.submit(reads, None);
    }
}

/// A task for a runtime of one thread. While it lasts, the disk wakes that thread for its own direct
/// reads, and not a second one that would have to wake it in turn.
pub async fn take_own_reads() {
    // SAFETY: the call takes no pointer.
    let bell = unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) };
    if bell < 0 {
        return;
    }
    // SAFETY: the descriptor is new, so nothing else owns it or can close it.
    let bell =
        unsafe { AsyncFd::register_with_interest(OwnedFd::from_raw_fd(bell), Interest::READABLE) };
    let Ok(bell) = bell else { return };
    let own = Arc::new(Own { queue: OnceLock::new(), bell });
    OWN.set(Arc::downgrade(&own));
    // Each signal is an edge, so the file's count need not be read.
    while let Ok(mut rung) = own.bell.readable().await {
        rung.clear_ready();
        let queue = own.queue.get().into_iter().flatten();
        queue.for_each(|it| while it.take_results(0, None) == RESULTS_AT_ONCE {});
    }
}

impl Queue {
    fn new(reads: usize) -> io::Result<Self> {
        let mut context: libc::c_ulong = 0;
        // SAFETY: the kernel writes one word to `context`.
        if unsafe { libc::syscall(libc::SYS_io_setup, reads, &raw mut context) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(Self { context, in_flight: 0.into() })
    }

    fn submit(&self, reads: Vec<PageRead>, bell: Option<RawFd>) {
        let blocks = Vec::from_iter(reads.into_iter().map(|read| control_block(read, bell)));
        let addresses: Vec<*const ControlBlock> = blocks.iter().map(ptr::from_ref).collect();
        IN_FLIGHT.fetch_add(blocks.len(), SeqCst);
        self.in_flight.fetch_add(blocks.len(), SeqCst);
        // SAFETY: the kernel copies the control blocks during the call. Each names a buffer that
        // nothing else can reach until its result comes.
        let taken = unsafe {
            libc::syscall(libc::SYS_io_submit, self.context, addresses.len(), addresses.as_ptr())
        };
        for refused in &blocks[taken.max(0) as usize..] {
            // SAFETY: the kernel takes a prefix of the batch, and gives no result for the rest.
            unsafe { self.finish(refused.request, false) };
        }
    }

    /// Waits for the `least` results, or for a `timeout` of under a second. Returns how many came.
    fn take_results(&self, least: usize, timeout: Option<Duration>) -> usize {
        let mut events = [Event::default(); RESULTS_AT_ONCE];
        let timeout = timeout.map(|it| libc::timespec { tv_sec: 0, tv_nsec: it.as_nanos() as _ });
        let timeout = timeout.as_ref().map_or(ptr::null(), ptr::from_ref);
        // SAFETY: `events` has room for as many results as are asked for.
        let count = unsafe {
            let (most, events) = (events.len(), events.as_mut_ptr());
            libc::syscall(libc::SYS_io_getevents, self.context, least, most, events, timeout)
        };
        if count < 0 {
            let error = io::Error::last_os_error();
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "the queue of reads is gone");
        }
        let events = &events[..count.max(0) as usize];
        for event in events {
            // SAFETY: the kernel gives each request that it took back once, when it is done.
            unsafe { self.finish(event.request, event.result == PAGE_BYTES as i64) };
        }
        events.len()
    }

    /// # Safety
    ///
    /// `request` comes from [`control_block`], is given only once, and the kernel is done with it.
    unsafe fn finish(&self, request: u64, is_read: bool) {
        let request = ptr::with_exposed_provenance_mut::<Request>(request as usize);
        // SAFETY: as the caller promises.
        let Request { read, buffer } = *unsafe { Box::from_raw(request) };
        IN_FLIGHT.fetch_sub(1, SeqCst);
        self.in_flight.fetch_sub(1, SeqCst);
        let _nothing_else_sets_it = read.arrival.set(is_read.then_some(buffer));
    }
}

impl Drop for Queue {
    fn drop(&mut self) {
        // Other threads may wait for the same pages.
        while self.in_flight.load(SeqCst) > 0 {
            self.take_results(1, None);
        }
        // SAFETY: the call takes no pointer, and no read is left in the queue.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}

fn control_block(read: PageRead, bell: Option<RawFd>) -> ControlBlock {
    let request = Box::leak(Box::new(Request { read, buffer: Box::new(Page([0; PAGE_BYTES])) }));
    ControlBlock {
        // Otherwise it would wait for a writer's lock, or for the file's extents to be read.
        flags: libc::RWF_NOWAIT,
        file: request.read.file.as_raw_fd(),
        buffer: request.buffer.0.as_mut_ptr().expose_provenance() as u64,
        length: PAGE_BYTES as u64,
        offset: (request.read.page * PAGE_BYTES) as u64,
        request: ptr::from_mut(request).expose_provenance() as u64,
        options: bell.map_or(0, |_| RING_BELL),
        bell: bell.unwrap_or_default(),
        ..ControlBlock::default()
    }
}

fn start() -> io::Result<Arc<Queue>> {
    let queue = Arc::new(Queue::new(QUEUE_READS)?);
    let taken = queue.clone();
    std::thread::Builder::new().name("disk".into()).spawn(move || {
        loop {
            // Each wake costs as much as a read. One at the end of a long queue waits for it anyway.
            let least = (taken.in_flight.load(SeqCst) / 4).clamp(1, MAX_AWAITED_RESULTS);
            taken.take_results(least, (least > 1).then_some(Duration::from_millis(1)));
        }
    })?;
    Ok(queue)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page_read::Arrival;
    use std::io::Write;

    #[tokio::test]
    async fn a_thread_takes_its_own_results_and_leaves_none_behind() {
        // Not in the system's temporary directory, which may be in memory.
        let beside_program = std::env::current_exe().unwrap().with_file_name("");
        let mut file = tempfile::tempfile_in(beside_program).unwrap();
        file.write_all(&[[1; PAGE_BYTES], [2; PAGE_BYTES]].concat()).unwrap();
        file.sync_all().unwrap();
        let Some(file) = reopen(&file).ok().filter(|_| is_available()).map(Arc::new) else {
            return;
        };
        let read = |page| {
            let arrival = Arrival::default();
            submit(vec![PageRead { file: file.clone(), page, arrival: arrival.clone() }]);
            arrival
        };
        let first_byte = async |arrival: Arrival| {
            let page = tokio::time::timeout(Duration::from_secs(60), arrival.wait()).await;
            page.unwrap().as_ref().map(|page| page.0[0])
        };
        let attempt = async || {
            let taking = tokio::spawn(take_own_reads());
            tokio::task::yield_now().await;
            let mut bytes = Vec::new();
            for page in [0, 1] {
                let arrival = read(page);
                std::thread::sleep(Duration::from_millis(200));
                assert!(!matches!(arrival.get(), Some(Some(_))), "another thread took the result");
                bytes.push(first_byte(arrival).await);
            }
            let left = read(0);
            taking.abort();
            assert!(taking.await.unwrap_err().is_cancelled() && !has_own_queue());
            bytes.extend([first_byte(left).await, first_byte(read(1)).await]);
            Option::<Vec<u8>>::from_iter(bytes)
        };
        // A disk whose queue is full refuses a read.
        for _ in 0..100 {
            if let Some(bytes) = attempt().await {
                return assert_eq!(bytes, [1, 2, 1, 2]);
            }
        }
        panic!("some read is always refused");
    }
}
