//! Copying a state, or one part of the base, from stores that go on working.
//!
//! The base comes in [pieces](forkwood_state::piece), each as of the block that its donor had reached, so
//! the copy mixes versions. But it only differs from a true base where some layer since its start
//! has a record, which is the state that a crash in a fold leaves. Folding those layers makes it
//! whole.
//!
//! A copy is made beside what it replaces, and takes its place only once it is checked.

mod archive;
mod donor;
mod missing_layers;
mod orders;
mod part;
mod room;
mod staging;
mod state;
mod succession;
mod window;

pub use archive::{ArchiveCopy, Offer, copy_archive, lacks_archive};
pub use donor::CopySessions;
pub use missing_layers::repair_store;
pub use orders::{OrderCopy, Shortfall, canonical_among, copy_orders, order_from_peers};
pub use part::{PartCopy, PartProgress, Workers};
pub use staging::{
    abandon_copy, finish_copy, is_being_copied, make_room_for_copy, read_progress, save_progress,
};
pub use state::restore;
pub use state::{back_up_chain, back_up_state, copy_proved_state, copy_state};

pub(crate) const CHUNK_BYTES: usize = 1 << 20;

/// The chunk at `offset`, which is empty past the end.
pub(crate) fn chunk(file: &bytes::Bytes, offset: u64) -> bytes::Bytes {
    let start = file.len().min(offset as usize);
    let chunk = file.slice(start..file.len().min(start + CHUNK_BYTES));
    forkwood_disk::read_ahead(&chunk);
    chunk
}
