//! A bare connection between two servers, for messages that are small and many.
//!
//! It opens with a byte for its [`RoundSize`], and the caller's introduction. Then come numbered
//! requests one way, and their replies in any order the other way. Rounds travel on it, and so do
//! other small calls.

mod calling;
mod frame;
mod serving;
#[cfg(test)]
mod tests;

pub use calling::{Connection, OnReply, Opening, refused_by};
pub use frame::{Recipient, RoundSize};
pub use serving::serve;

use std::time::Duration;

/// Either end gives the connection up once the other's kernel has taken none of its bytes for this
/// long. Whoever owns the TCP socket sets it.
pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(1);
