//! Creates, upgrades and reaches the state that a command works on, in an embedded store or in a
//! cluster. The command line, the Aztec socket and the timings share it.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod progress;
pub mod setup;
pub mod stopped;
pub mod target;
