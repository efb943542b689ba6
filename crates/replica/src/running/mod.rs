//! A replica's life: founding or copying its store, starting its tasks, and taking calls from its
//! server and its peers.

pub mod copy;
pub mod founding;
pub mod lifecycle;
mod missed_blocks;
mod outgrown;
pub mod replica;
pub mod service;
pub mod store_peers;
