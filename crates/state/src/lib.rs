//! The state on one server's disk: its formats, and reading, writing and checking them.
//!
//! Nothing here knows of a fork or of a peer. Programs use it through `forkwood-store`.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

// The modules are in groups, lowest first. None imports from a later group.

// The plain data of records and commands.
#[warn(missing_docs)]
pub mod command;
pub mod inventory;
pub mod names;
pub mod record;
pub mod superblock;
#[warn(missing_docs)]
pub mod version;

// The files: the base, each recent block's layer, the indexes, the chain and the archive.
pub mod archive;
pub mod base;
pub mod chain;
pub mod chain_log;
pub mod directory;
pub mod disk_state;
pub mod keys;
pub mod layer;
pub mod orders;

// Opening those without starting a store, filling a base, and checking them against the roots.
pub mod load;
pub mod offline;
pub mod piece;
pub mod scrub;
pub mod verify;

// What older releases stored.
#[cfg(test)]
mod golden;
pub mod migration;

// The settings of a store or a holder.
pub mod budgets;
#[warn(missing_docs)]
pub mod options;
