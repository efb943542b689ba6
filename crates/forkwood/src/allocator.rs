//! The memory allocator.

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_set_default, mi_option_t};
use std::sync::Once;

// Forks allocate and free on different threads, which the system allocator handles slowly.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
const PURGE_DELAY_MS: mi_option_t = 15;

/// Each slot needs the memory that the last one freed. But once in each period the allocator gives
/// back all that is free, however lately it was used, and the next slot faults it in again. So a
/// process that [releases](release_free_memory) when it must keeps its memory for a day, and any
/// other for half a minute. Call this before any thread starts.
#[allow(unsafe_code)]
pub fn keep_memory_between_slots(watches_its_memory: bool) {
    let period_ms = if watches_its_memory { 86_400_000 } else { 30_000 };
    // SAFETY: the call is unsafe only beside other threads that allocate, and there are none yet.
    unsafe { mi_option_set_default(PURGE_DELAY_MS, period_ms) }
}

/// For a server that is near its limit: gives free memory back to the kernel, now and from now on.
/// Huge pages go too, since one byte in use keeps a whole one.
#[allow(unsafe_code)]
pub fn release_free_memory() {
    static FROM_NOW_ON: Once = Once::new();
    // This comes first, since with no delay the allocator never looks at what it has put off.
    // SAFETY: any thread may collect at any time. The bindings mark every call as unsafe.
    unsafe { mi_collect(true) }
    FROM_NOW_ON.call_once(|| {
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        // SAFETY: this stores one word, and other threads do right with either value of it.
        unsafe { mi_option_set(PURGE_DELAY_MS, 0) }
    });
}

#[cfg(target_os = "linux")]
#[test]
fn a_release_gives_back_what_was_free_before_it() {
    const MIB: usize = 256;
    let resident_mib = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
    };
    keep_memory_between_slots(true);
    drop(std::hint::black_box(vec![vec![1_u8; 1 << 20]; MIB]));
    let kept = resident_mib();
    release_free_memory();
    let left = resident_mib();
    assert!(kept >= MIB && left + MIB * 3 / 4 < kept, "{kept} MiB, and then {left}");
}
