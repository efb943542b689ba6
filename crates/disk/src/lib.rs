//! Every file write of the store and the Raft log, on a real disk or a simulated one.
//!
//! What is assumed of a disk: a write is durable once its file is synced, a name once its
//! directory is, and a 512-byte sector is written whole or not at all. Until the sync, writes
//! may be lost, reordered or torn between sectors. [`Simulator`] does all of that.
//!
//! After a sync has failed, its writes can still be read, also by the next process, and no later
//! sync saves them. So a start writes again whatever it keeps that no successful sync is known to
//! have covered.
//!
//! A disk may also break those rules. [`WriteFault`] and [`Harm`] do so, to show that it is
//! noticed.

#[cfg_attr(not(all(target_os = "linux", target_endian = "little")), path = "no_aio.rs")]
mod aio;
mod anchor;
mod direct;
mod disk;
mod fence;
mod file;
mod gather;
mod journal;
mod map;
mod note;
mod page_read;
mod place;
mod prefetch;
mod pressure;
mod probe;
mod reserve;
mod resident;
mod scratch;
mod sim;
mod stalls;
mod turns;
mod unreadable;

pub use aio::take_own_reads;
pub use anchor::{Anchor, LOST_AND_FOUND, is_attached, last_owner};
pub use disk::Disk;
pub use fence::Fence;
pub use file::File;
pub use gather::Gather;
pub use journal::Journal;
pub use map::{Map, PAGE_BYTES, is_churning, read_ahead};
pub use prefetch::Prefetch;
pub use probe::{is_dir, is_file, is_link, may_exist};
pub use reserve::{Reserve, Volume};
pub use scratch::Scratch;
pub use sim::{Harm, Moment, Simulator, WriteFault};
pub use stalls::{READ_HANG, Reader, hung_read, longest_stall, spawn_batch};
pub use turns::{take_short_turns, with_usual_turns};

use std::{io, ops::Range, path::Path};

#[inline]
fn pages_of(bytes: &Range<usize>) -> Range<usize> {
    bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)
}

/// Names the path in an error.
fn at<T>(path: &Path, result: io::Result<T>) -> io::Result<T> {
    result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
}

/// A sector that the disk cannot read is lost as surely as one that fails its checksum. So is a file
/// whose inode fails the file system's own checks.
fn unreadable_is_damage(error: io::Error) -> io::Error {
    match error.raw_os_error() {
        Some(libc::EIO | libc::EBADMSG) => io::Error::new(io::ErrorKind::InvalidData, error),
        #[cfg(target_os = "linux")]
        Some(libc::EUCLEAN) => io::Error::new(io::ErrorKind::InvalidData, error),
        _ => error,
    }
}

fn parent(path: &Path) -> &Path {
    match path.parent() {
        Some(parent) if parent.as_os_str().is_empty() => Path::new("."),
        parent => parent.unwrap_or(path),
    }
}

#[cfg(target_os = "linux")]
#[test]
fn a_damaged_inode_is_damage_and_a_lack_of_descriptors_is_not() {
    let is_damage = |code| {
        unreadable_is_damage(io::Error::from_raw_os_error(code)).kind()
            == io::ErrorKind::InvalidData
    };
    assert!([libc::EIO, libc::EBADMSG, libc::EUCLEAN].into_iter().all(is_damage));
    assert!(!is_damage(libc::EMFILE));
}
