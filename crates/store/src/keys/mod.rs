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

pub use builder::KeysBuilder;
pub use folded::FoldedKeys;
pub use merge::Shape;

use forkwood_trees::{Field, LeafIndex, Result};
use smallvec::SmallVec;

/// The few leaves that might answer a look-up. Their keys decide.
pub type Candidates = SmallVec<[LeafIndex; 4]>;

/// Reads a stored leaf's key. It may block.
pub type KeyAt<'a> = &'a (dyn Fn(LeafIndex) -> Result<Field> + Sync);
