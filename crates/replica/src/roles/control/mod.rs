//! A fork server's part in spreading the base over holders, and in listing who has each proposal.
//! `forkwood_control` makes the decisions.

pub mod calling_back;
mod chain;
mod custody;
pub mod leading;
pub mod obeying;
pub mod overview;
mod reach;
pub mod routes;

pub use chain::consider;
pub use chain::hold_for_a_copy;
