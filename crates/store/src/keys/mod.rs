//! Ordered indexes from keys to leaves: on disk for the base, in memory for the window.
//!
//! They store fragments of keys, unless told otherwise. The leaves have the whole keys, and are
//! read when a fragment is not enough.

mod builder;
mod directory;
mod entry;
mod fences;
mod folded;
mod level;
mod lookup;
mod merge;
mod page;
mod segment;
mod window;

pub use builder::KeysBuilder;
pub use folded::FoldedKeys;
pub use merge::Shape;
pub use window::{SortedKeys, WindowKeys};

use forkwood_trees::{Field, LeafIndex, Result};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The few leaves that might answer a look-up. Their keys decide.
pub type Candidates = SmallVec<[LeafIndex; 4]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Search {
    /// For the largest key that is not above the one given.
    Low,
    /// For the lowest index that has the value.
    Find { from: LeafIndex },
}

/// Candidates, with what the index alone can tell of them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Suggestion {
    pub candidates: Candidates,
    /// If known, there is one candidate: that of the key itself, or else of the last key below it.
    pub is_present: Option<bool>,
}

/// Reads a stored leaf's key. It may block.
pub type KeyAt<'a> = &'a (dyn Fn(LeafIndex) -> Result<Field> + Sync);

/// The length that cuts `len` items into the fewest even pieces of at most `most`.
fn piece_len(len: usize, most: usize) -> usize {
    len.div_ceil(len.div_ceil(most).max(1)).max(1)
}

fn pieces<T>(items: &[T], most: usize) -> std::slice::Chunks<'_, T> {
    items.chunks(piece_len(items.len(), most))
}
