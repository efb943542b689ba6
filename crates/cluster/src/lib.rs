//! Sets up Forkwood clusters: their directories and certificates, and servers as local processes.

mod authority;
pub mod layout;
pub mod local;

pub use authority::{Authority, DEFAULT_DAYS};
