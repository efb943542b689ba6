//! Pieces: the unit in which the base is audited, repaired and copied.
//!
//! A piece is a row of up to 4,096 leaves, or of as many stripe roots, as of one block. It travels
//! with the siblings on its way to the root, and whoever receives it hashes it and derives every
//! record from it. So nothing is written that does not follow from a header's root, and a piece
//! does not depend on how its donor's base is cut into parts.

mod content;
mod local;
mod proved;

pub use crate::base::piece::{Piece, Tier};
pub use content::{Content, Packed, pack_leaf, take_leaf};
pub use proved::Proved;
