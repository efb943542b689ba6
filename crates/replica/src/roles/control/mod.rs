//! A fork server's part in spreading the base over holders. `forkwood_control` makes the decisions.

pub mod calling_back;
mod chain;
pub mod leading;
pub mod obeying;
pub mod overview;
mod reach;
pub mod routes;

pub use chain::consider;
