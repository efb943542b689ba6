//! Whether a server has been away: stopped, paused, or cut off from every majority.
//!
//! Only the leader's confirmations count, and not how far the server has applied. So one that is
//! merely slow never counts as away, and whoever waits for it goes on seeing that it is slow.

use std::time::{Duration, Instant};

/// Confirmations come every second or two, and an election takes less than one.
const LEAST_ABSENCE: Duration = Duration::from_secs(3);
const ABSENT_LEASES: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Presence {
    /// It has caught up since it was last away, and was confirmed at this time.
    Since(Instant),
    /// It does not know yet what it has missed.
    Away,
    /// It has missed blocks, and takes no clients until it has them.
    Returning,
    /// A mirror's clients have nowhere else to go.
    Unwatched,
}

impl Presence {
    /// Takes the time since the last confirmation into account.
    pub fn now(self, leader_lease: Duration) -> Self {
        let absence = LEAST_ABSENCE.max(leader_lease * ABSENT_LEASES);
        match self {
            Self::Since(confirmed) if confirmed.elapsed() > absence => Self::Away,
            other => other,
        }
    }
}
