//! The checker passes legal histories, and names the promise that each illegal one breaks.

mod chain;
mod excuses;
mod forks;
mod history;
mod mirrors;
mod proposals;
mod runs;
mod story;
