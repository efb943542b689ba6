//! What outlives the process: the log, applying it to the store, and reading both back from a
//! backup or a lost cluster.

pub mod applier;
pub mod backup;
pub mod directory;
mod effect;
pub mod first_archives;
pub mod held_blocks;
pub mod listed_history;
pub mod log;
pub mod missing_history;
pub mod pace;
pub mod recent;
pub mod succession;
pub mod survivors;
pub mod version;
pub mod watched;
