//! Stands in for `aio.rs` on other systems, where all reads go through the page cache.

use crate::page_read::PageRead;
use std::{fs, io};

pub(crate) fn is_available() -> bool {
    false
}

pub(crate) fn reads_in_flight() -> usize {
    0
}

pub(crate) fn reopen(_: &fs::File) -> io::Result<fs::File> {
    Err(io::ErrorKind::Unsupported.into())
}

pub(crate) fn submit(_: Vec<PageRead>) {}

pub(crate) fn has_own_queue() -> bool {
    false
}

/// There are no direct reads to take.
pub async fn take_own_reads() {}
