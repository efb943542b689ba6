//! Where the time of a client's requests on forks has gone.

use crate::proto::Timing;
use std::time::Duration;

/// Sums over all the requests with ops that a client's forks have had answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestTimes {
    /// How many requests the sums cover.
    pub requests: u64,
    /// From encoding each request, or from the fork's last response if that is later, until its own
    /// was taken from there. What `server.total_ns` leaves of it is the network, both kernels, TLS
    /// and HTTP/2.
    pub round_trips: Duration,
    /// The time that the servers say they took, and on what.
    pub server: Timing,
}

impl RequestTimes {
    pub(crate) fn add(&mut self, round_trip: Duration, more: &Timing) {
        self.requests += 1;
        self.round_trips += round_trip;
        let sum = &mut self.server;
        sum.total_ns += more.total_ns;
        sum.core_wait_ns += more.core_wait_ns;
        sum.memory_wait_ns += more.memory_wait_ns;
        sum.lookups_ns += more.lookups_ns;
        sum.disk_ns += more.disk_ns;
        sum.hashing_ns += more.hashing_ns;
        sum.holders_ns += more.holders_ns;
        sum.holder_rounds += more.holder_rounds;
        sum.to_leave_ns += more.to_leave_ns;
        sum.at_holder_ns += more.at_holder_ns;
    }
}
