//! Copying a state, or one part of the base, from a store that goes on working.
//!
//! The base is read while it is being folded, so the copy mixes versions and may have torn
//! records. But it only differs from a true base where some layer since its start has a record,
//! which is the state that a crash in a fold leaves. Folding those layers makes it whole.

mod fetch;
mod kept;
mod lend;
mod state;

pub(crate) use fetch::{Fetcher, PartProgress, read_progress};
pub(crate) use kept::take_parts_back;
pub(crate) use lend::Loans;
pub use state::{copy_state, is_being_copied};

use crate::base::PartId;
use crate::base::ages::Salt;
use crate::base::layout::Column;
use forkwood_trees::{BlockNumber, TreeId};
use serde::{Deserialize, Serialize};

pub(crate) const CHUNK_BYTES: usize = 1 << 20;

/// A random name for what one store keeps for another's copy.
type LoanId = u128;

/// Files by name, with their lengths.
type Listing = Vec<(String, u64)>;

#[derive(Serialize, Deserialize)]
pub(crate) enum CopyRequest {
    /// The part's `Manifest`.
    Manifest(PartId),
    /// A chunk of a file of records, as a part with this salt stores it, empty at its end: `(Folding, Bytes)`.
    Column { part: PartId, tree: TreeId, column: Column, offset: u64, salt: Salt },
    /// Lends each layer after `after` as it is folded, and lists those so far: `Listing`. With
    /// none, it starts at the present. `BlockPruned` if such a layer is gone.
    FoldedLayers { loan: LoanId, after: Option<BlockNumber> },
    /// Lends the chain and all other layers, as of one moment: [`Rest`].
    Rest { loan: LoanId },
    /// A chunk of a lent file: `Bytes`.
    File { loan: LoanId, name: String, offset: u64 },
    /// Ends the loan: `()`.
    Return(LoanId),
}

#[derive(Serialize, Deserialize)]
struct Rest {
    folded: BlockNumber,
    /// The oldest block that could be read.
    oldest: BlockNumber,
    files: Listing,
}

/// The chunk at `offset`, which is empty past the end.
pub(crate) fn chunk<'a>(pieces: impl IntoIterator<Item = &'a [u8]>, offset: u64) -> bytes::Bytes {
    let (mut chunk, mut to_skip) = (Vec::new(), offset as usize);
    for piece in pieces {
        let rest = piece.get(to_skip..).unwrap_or_default();
        let taken = &rest[..rest.len().min(CHUNK_BYTES - chunk.len())];
        forkwood_disk::read_ahead(taken);
        chunk.extend_from_slice(taken);
        to_skip = to_skip.saturating_sub(piece.len());
    }
    chunk.into()
}
