//! Sets up Forkwood clusters: their directories and certificates, and servers as local processes.

mod authority;
mod dealing;
mod fitting;
mod gathering;
pub mod layout;
pub mod local;
mod mirror;
mod seeding;

pub use authority::{Authority, DEFAULT_DAYS};
pub use dealing::Dealing;
pub use fitting::Machine;
pub use gathering::{Gatherer, gather};
pub use seeding::Seeding;
