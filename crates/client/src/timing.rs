//! Where the time of a client's requests on forks has gone.

use crate::{Client, proto::Timing};
use std::time::Duration;

/// Sums over all the requests with ops that a client's forks have had answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RequestTimes {
    /// How many requests the sums cover.
    pub requests: u64,
    /// From encoding each request until its response was taken from there. What
    /// `server.total_ns` leaves of it is the network, both kernels, TLS and HTTP/2. That holds for
    /// requests that are sent one at a time.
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

impl Timing {
    /// `holders_ns` cut into waiting to leave, in flight, and at the holder.
    pub fn holder_parts_ns(&self) -> [u64; 3] {
        // Rounds that overlap count once in `holders_ns`, and each time in the other two.
        let at_holder_ns = self.at_holder_ns.min(self.holders_ns);
        let to_leave_ns = self.to_leave_ns.min(self.holders_ns - at_holder_ns);
        [to_leave_ns, self.holders_ns - at_holder_ns - to_leave_ns, at_holder_ns]
    }

    /// What the other parts leave of the total.
    pub fn decoding_ns(&self) -> u64 {
        let waits_ns = self.core_wait_ns + self.memory_wait_ns + self.holders_ns + self.disk_ns;
        self.total_ns.saturating_sub(waits_ns + self.lookups_ns + self.hashing_ns)
    }
}

impl Client {
    /// Gives the sums since the last call, and starts them afresh. Servers report their part only
    /// for forks that are opened after the first call.
    pub fn take_request_times(&self) -> RequestTimes {
        self.cluster.request_times.lock().replace(RequestTimes::default()).unwrap_or_default()
    }
}
