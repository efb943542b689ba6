//! How soon a thread that wakes gets a core that another is using.
//!
//! Linux may leave the core with a busy thread until its next tick, which is up to 4 ms away. From
//! 6.12 on, a thread that asks for shorter turns goes first. Its share of the core stays the same, so
//! nothing starves. Other systems ignore all this. See `journal/cheaper-messages.md`.
#![allow(unsafe_code)]

/// The least that the kernel grants.
const SHORT_TURN_NS: u64 = 100_000;
/// Stands for the kernel's default.
const USUAL_TURN_NS: u64 = 0;

/// Gives short turns to this thread, and to those that it starts from now on.
pub fn take_short_turns() {
    change_turn_ns(|_| SHORT_TURN_NS);
}

/// Runs long `work` with the usual turns, so that threads with short ones go before it.
pub fn with_usual_turns<T>(work: impl FnOnce() -> T) -> T {
    let before = change_turn_ns(|ns| if ns == SHORT_TURN_NS { USUAL_TURN_NS } else { ns });
    let done = work();
    if before == Some(SHORT_TURN_NS) {
        take_short_turns();
    }
    done
}

/// Returns the length that this thread's turns had, if the kernel says.
#[cfg(target_os = "linux")]
fn change_turn_ns(change: impl FnOnce(u64) -> u64) -> Option<u64> {
    // SAFETY: it is plain numbers.
    let mut settings: libc::sched_attr = unsafe { std::mem::zeroed() };
    let bytes = size_of_val(&settings);
    // SAFETY: the kernel writes at most `bytes` there.
    let status = unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut settings, bytes, 0) };
    if status != 0 || settings.sched_policy != libc::SCHED_OTHER as u32 {
        return None;
    }
    let before = settings.sched_runtime;
    settings.sched_runtime = change(before);
    if settings.sched_runtime != before {
        // SAFETY: the kernel only reads them. If it refuses, the turns stay as they are.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0) };
    }
    Some(before)
}

#[cfg(not(target_os = "linux"))]
fn change_turn_ns(_: impl FnOnce(u64) -> u64) -> Option<u64> {
    None
}

#[test]
fn new_threads_inherit_short_turns_and_long_work_gives_them_back() {
    let current = || change_turn_ns(|ns| ns);
    let check = move || {
        let usual = current();
        // An older kernel has no length to tell.
        let short = usual.map(|usual| usual.min(SHORT_TURN_NS));
        take_short_turns();
        let child = std::thread::spawn(move || [current(), with_usual_turns(current), current()]);
        assert_eq!(child.join().unwrap(), [short, usual, short]);
    };
    std::thread::spawn(check).join().unwrap();
}
