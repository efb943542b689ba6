//! A server's life: starting, listening, its chores, and stopping.

mod full_disk;
pub mod holder;
mod listed_names;
pub mod listener;
pub mod load_reports;
pub mod reclaiming;
pub mod serve;
pub mod stopping;
pub mod upkeep;
