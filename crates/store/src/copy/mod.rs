//! Copying a state, or one part of the base, from stores that go on working.
//!
//! The base comes in [pieces](crate::piece), each as of the block that its donor had reached, so
//! the copy mixes versions. But it only differs from a true base where some layer since its start
//! has a record, which is the state that a crash in a fold leaves. Folding those layers makes it whole.
//!
//! A copy is made beside what it replaces, and takes its place only once it is checked.

mod archive;
mod donor;
mod part;
mod room;
mod staging;
mod state;
mod window;

pub(crate) use archive::ArchiveRequest;
pub use archive::{copy_archive, lacks_archive};
pub(crate) use donor::CopySessions;
pub(crate) use part::{PartCopy, PartProgress, Workers};
pub use staging::{abandon_copy, finish_copy, is_being_copied};
pub(crate) use staging::{read_progress, save_progress};
pub(crate) use state::with_link;
pub use state::{CopyError, copy_state, mend_store, restore_state};

use forkwood_trees::{BlockNumber, Genesis, Header};
use serde::{Deserialize, Serialize};

pub(crate) const CHUNK_BYTES: usize = 1 << 20;

/// A random name for what one store keeps for another's copy.
type SessionId = u128;

/// Layers, ascending, with the lengths of their bodies.
type Listing = Vec<(BlockNumber, u64)>;

#[derive(Serialize, Deserialize)]
pub(crate) enum CopyRequest {
    /// Begins to lend each layer as it is folded: [`Start`].
    Start(SessionId),
    /// Lends each layer after `after` as it is folded, and lists those so far: `Option<Listing>`,
    /// which is `None` if such a layer is gone.
    FoldedLayers { session: SessionId, after: BlockNumber },
    /// Lends the chain and all other layers, as of one moment: [`Rest`].
    Rest(SessionId),
    /// A chunk of a lent file: `Bytes`.
    File { session: SessionId, file: LentFile, offset: u64 },
    /// Ends the session: `()`.
    Return(SessionId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum LentFile {
    Chain,
    LayerBody(BlockNumber),
}

#[derive(Serialize, Deserialize)]
struct Start {
    genesis: Genesis,
    /// The newest block whose layer is gone.
    folded: Header,
    parts: u16,
}

#[derive(Serialize, Deserialize)]
struct Rest {
    /// The oldest block that could be read.
    oldest: BlockNumber,
    chain_bytes: u64,
    layers: Listing,
}

/// The chunk at `offset`, which is empty past the end.
pub(crate) fn chunk(file: &bytes::Bytes, offset: u64) -> bytes::Bytes {
    let start = file.len().min(offset as usize);
    let chunk = file.slice(start..file.len().min(start + CHUNK_BYTES));
    forkwood_disk::read_ahead(&chunk);
    chunk
}
