//! Tests a Forkwood cluster from outside: a recording load, faults, and a checker.
//!
//! The [`load`] and the [`audit`] call the cluster through a [`probe`], which writes the
//! [`history`]. Afterwards [`check`] holds that history against the guarantees, with a [`model`]
//! of the trees. None of those knows how the faults were made.

pub mod audit;
pub mod check;
pub mod history;
pub mod load;
pub mod model;
pub mod network;
pub mod probe;

pub type ServerId = u64;
