//! One page on its way from the disk, past the page cache.

use crate::PAGE_BYTES;
use std::{fs, sync::Arc};
use tokio::sync::SetOnce;

/// Where a page arrives: `None` if the read was refused, failed, or met the file's end.
pub(crate) type Arrival = Arc<SetOnce<Option<Box<Page>>>>;

#[derive(Debug)]
#[repr(align(4096))]
pub(crate) struct Page(pub [u8; PAGE_BYTES]);

/// One page to read. However it ends, its arrival is set.
pub(crate) struct PageRead {
    /// Opened for direct reads.
    pub file: Arc<fs::File>,
    pub page: usize,
    pub arrival: Arrival,
}

impl Drop for PageRead {
    fn drop(&mut self) {
        let _has_arrived = self.arrival.set(None);
    }
}
