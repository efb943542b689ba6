//! Forks: reading a block, writing on top of it in memory, and making that the next block's layer.
//!
//! Nothing here decides which block comes next. Programs use it through `forkwood-store`.

// The modules are in groups, lowest first. None imports from a later group.

// What all of a store's views share: its trees, and the layers that have no verdict yet.
pub mod drafts;
pub mod forest;
pub mod weight;

// Reading a block, and writing on top of it.
pub mod block;
#[warn(missing_docs)]
pub mod owner;
pub mod trail;
pub mod view;
pub mod witness;

// Turning a view into a block's layer, and sharing that before its commit.
mod adopt;
mod digests;
mod proof;
pub mod proposal;
pub mod publish;
pub mod stage;

// What a caller holds.
#[warn(missing_docs)]
pub mod fork;
#[cfg(test)]
mod testing;
