//! Tests a Forkwood cluster from outside: a recording load, faults, and a checker.
//!
//! The [`load`] and the [`audit`] call the cluster through a [`probe`], which writes the
//! [`history`]. Afterwards [`check`] holds that history against the guarantees, with a [`model`]
//! of the trees. None of those knows how the faults were made. On one machine the [`nemesis`]
//! makes them, in a [`testbed`] whose traffic crosses a [`network`] of proxies. The
//! [`trials`] do [`damage`] to one disk after another.

pub mod ailments;
pub mod audit;
pub mod check;
pub mod damage;
pub mod disks;
mod disturbances;
pub mod history;
pub mod load;
pub mod model;
pub mod nemesis;
pub mod network;
pub mod probe;
mod runs;
pub mod testbed;
mod traffic;
pub mod trials;

pub use runs::{Configs, Options, Shape, record, run, shorten_leases};
