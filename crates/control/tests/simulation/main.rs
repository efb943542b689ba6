//! Drives the planner with simulated servers, each of which is a few numbers.

mod budgets;
mod chain;
mod checks;
mod growing;
mod holder;
mod lasting_copies;
mod nemesis;
mod old_needs;
mod random_faults;
mod scenarios;
mod stale_news;
mod world;
