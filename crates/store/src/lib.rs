//! An embeddable store of Merkle state trees.

pub mod record;
