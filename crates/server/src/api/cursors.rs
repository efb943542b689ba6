//! Cursors as clients see them: a store's own, with a tag in its high bits that names the cluster.

use forkwood_store::Store;
use forkwood_trees::{Code, EventCursor, EventsPage, Result};

/// With the store's bits, this keeps a cursor below 2^53, which JSON and JavaScript hold exactly.
const TAG_BITS: u32 = f64::MANTISSA_DIGITS - Store::CURSOR_BITS;

/// A hash of a cluster's name, and never 0.
#[derive(Clone, Copy)]
pub(crate) struct ClusterTag(u64);

impl ClusterTag {
    pub fn of(cluster: &str) -> Self {
        let hash = blake3::hash(cluster.as_bytes());
        let hash = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        Self(1 + hash % ((1 << TAG_BITS) - 1))
    }

    pub fn put_on(self, page: &mut EventsPage) {
        for cursor in page.events.iter_mut().map(|event| &mut event.cursor).chain([&mut page.next])
        {
            cursor.0 ^= self.0 << Store::CURSOR_BITS;
        }
    }

    /// Cursor 0 is every cluster's, since it follows no event.
    pub fn take_off(self, cursor: EventCursor, store: &Store) -> Result<EventCursor> {
        let own = EventCursor(cursor.0 ^ self.0 << Store::CURSOR_BITS);
        if store.knows_mark_of(own) {
            return Ok(own);
        }
        if cursor.0 == 0 {
            return Ok(cursor);
        }
        Err(Code::InvalidArgument.because(format!(
            "cursor {} is another cluster's; if this one was restored from that, or the cursor is \
             from before release 0.4.0, follow from the last block that you have",
            cursor.0
        )))
    }
}
