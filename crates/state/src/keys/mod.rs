//! Ordered indexes from keys to leaves: on disk for the base, in memory for the window.
//!
//! They store fragments of keys. The leaves have the whole keys, and are read when a fragment is
//! not enough.

mod builder;
mod directory;
mod entry;
mod fences;
mod filter;
mod folded;
mod level;
mod lookup;
mod merge;
mod page;
mod reach;
mod segment;
mod window;

pub use builder::KeysBuilder;
pub use directory::Scope;
pub use entry::Entry;
pub use folded::{FoldedKeys, IndexSnapshot, Screening};
pub use merge::Shape;
pub use window::{PreparedKeys, SortedKeys, WindowKeys};

use forkwood_trees::{Field, LeafIndex, Result};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The few leaves that might answer a look-up. Their keys decide.
pub type Candidates = SmallVec<[LeafIndex; 4]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Search {
    /// A search for the largest key that is not above the one given.
    Low,
    /// A search for the lowest index that has the value.
    Find { from: LeafIndex },
}

/// The leaves that an index on disk is about.
pub trait Leaves: Sync {
    /// Reads a stored leaf's key. It may block.
    fn key_at(&self, index: LeafIndex) -> Result<Field>;

    /// False for a leaf that this server has given up. Merges drop its entry.
    fn is_held(&self, _index: LeafIndex) -> bool {
        true
    }
}

impl<F: Fn(LeafIndex) -> Result<Field> + Sync> Leaves for F {
    fn key_at(&self, index: LeafIndex) -> Result<Field> {
        self(index)
    }
}

/// The length that cuts `len` items into the fewest even pieces of at most `most`.
fn piece_len(len: usize, most: usize) -> usize {
    len.div_ceil(len.div_ceil(most).max(1)).max(1)
}

fn pieces<T>(items: &[T], most: usize) -> std::slice::Chunks<'_, T> {
    items.chunks(piece_len(items.len(), most))
}
