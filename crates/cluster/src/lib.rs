//! Sets up Forkwood clusters: their directories and certificates, and servers as local processes.

mod authority;
mod dealing;
pub mod layout;
pub mod local;
mod mirror;
mod seeding;

pub use authority::{Authority, DEFAULT_DAYS};
pub use dealing::Dealing;
pub use seeding::Seeding;
