//! Connections, and the messages on them, within the account of memory.

pub mod answers;
pub mod batch;
pub mod cork;
pub mod gate;
pub mod intake;
pub mod intent;
pub mod lobby;
pub mod outbox;
pub mod sockets;
pub mod stream;
pub mod writes;
