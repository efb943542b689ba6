//! The table of published proposals, among servers that are only lists of ids.

mod world;

mod random_faults;
mod scenarios;
