//! Moving state between servers: to repair it, or to copy it.
//!
//! What arrives is proved against a block's root before it is written. The network belongs to
//! whoever implements [`peers::Peers`]. Programs use this crate through `forkwood-store`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

// The modules are in groups, lowest first. None imports from a later group.

// The messages, and getting proved pieces of a base from whichever peers have them.
pub mod donors;
pub mod gather;
pub mod peers;

// Replacing damaged records, and bringing holders up to date.
pub mod repair;
pub mod slice;

// Copying a whole state or an archive.
pub mod copy;
