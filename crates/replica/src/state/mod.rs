//! What the tasks of one replica share in memory. [`node::Node`] holds all the rest.

pub mod last_words;
pub mod node;
pub mod oversight;
pub mod presence;
pub mod read_index;
pub mod room;
pub mod roster;
pub mod round_trips;
pub mod strangers;
pub mod unsettled;
