//! Ordered indexes from keys to leaves: on disk for the base, in memory for the window.
//!
//! Neither stores whole keys. The leaves have those, and are read when a fragment is not enough.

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
use smallvec::SmallVec;

/// The few leaves that might answer a look-up. Their keys decide.
pub type Candidates = SmallVec<[LeafIndex; 4]>;

/// Reads a stored leaf's key. It may block.
pub type KeyAt<'a> = &'a (dyn Fn(LeafIndex) -> Result<Field> + Sync);

/// The length that cuts `len` items into the fewest even pieces of at most `most`.
fn piece_len(len: usize, most: usize) -> usize {
    len.div_ceil(len.div_ceil(most).max(1)).max(1)
}

fn pieces<T>(items: &[T], most: usize) -> std::slice::Chunks<'_, T> {
    items.chunks(piece_len(items.len(), most))
}
