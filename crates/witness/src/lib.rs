//! A block's witness, and the verifier that needs no server. No I/O, no threads and no clock.
//!
//! A *witness* is one multiproof of the leaves that a block read or changed, as they were in its
//! parent, and usually the block's writes. docs/reference/formats.md specifies the bytes.
//!
//! ```no_run
//! use forkwood_trees::{Field, Genesis, Item, TreeId, TreeState};
//! use forkwood_witness::PartialState;
//!
//! # fn validate(bytes: &[u8], genesis: &Genesis, parent: &[TreeState]) -> forkwood_trees::Result<()> {
//! let mut state = PartialState::verify(bytes, genesis, parent)?;
//! let key = Field::from(1000);
//! if state.get(TreeId::PUBLIC_DATA, key)?.is_none() {
//!     state.write(TreeId::PUBLIC_DATA, Item { key, value: Field::from(1) })?;
//! }
//! println!("{:?}", state.roots()?);
//! # Ok(())
//! # }
//! ```
//!
//! | Code | Means |
//! |---|---|
//! | `corrupt` | The bytes are no witness, or what they say is false |
//! | `unavailable` | The witness lacks what was asked for. It says nothing about the state |
//! | `overloaded` | It needs more memory than was allowed. It may well be true |
//! | Any other | What a fork would have answered |

#![warn(missing_docs)]

mod format;
mod held;
mod insert;
mod nodes;
mod replay;
mod state;
pub mod steps;
mod tree;

pub use format::{Claim, MAX_MEMORY_BYTES, MAX_WITNESS_BYTES, TreeProof, encode, longest_within};
pub use replay::Replay;
pub use state::PartialState;
