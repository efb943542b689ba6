//! Drives the planner with simulated servers, each of which is a few numbers.

mod chain;
mod checks;
mod holder;
mod nemesis;
mod random_faults;
mod scenarios;
mod stale_news;
mod world;
