//! Where the time of one client's chain of requests went.

use forkwood_client::RequestTimes;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// To three decimals, and zero if there are none.
pub(crate) fn mean(values: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = values.len().max(1);
    (values.fold(0.0, |sum, value| sum + value) * 1e3 / count as f64).round() / 1e3
}

macro_rules! split {
    ($($(#[$doc:meta])* $field:ident,)*) => {
        /// The parts from `open_ms` to `hashing_ms` add up to `total_ms`.
        #[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
        pub struct Split {
            $($(#[$doc])* pub $field: f64,)*
        }

        impl Split {
            /// All zero if there are none.
            pub fn mean(splits: impl IntoIterator<Item = Self>) -> Self {
                let splits = Vec::from_iter(splits);
                let mean = |of: fn(&Self) -> f64| mean(splits.iter().map(of));
                Self { $($field: mean(|split| split.$field),)* }
            }
        }
    };
}

split! {
    requests,
    holder_rounds,
    total_ms,
    /// Until the client had the fork that it finished on.
    open_ms,
    /// With no request out: the generator's and the client's own work, and their wait for a core.
    client_ms,
    /// With both kernels, TLS and HTTP/2, and the wait until either end notices a message.
    network_ms,
    core_wait_ms,
    memory_wait_ms,
    decoding_ms,
    /// This and the next two are the wait for the holders of a spread base.
    to_leave_ms,
    in_flight_ms,
    at_holder_ms,
    lookups_ms,
    disk_ms,
    hashing_ms,
}

impl Split {
    pub(crate) fn new(total: Duration, open: Duration, times: RequestTimes) -> Self {
        let RequestTimes { requests, round_trips, server } = times;
        let ms = |time: Duration| time.as_secs_f64() * 1e3;
        let of_ns = |ns: u64| ns as f64 / 1e6;
        let [to_leave_ms, in_flight_ms, at_holder_ms] = server.holder_parts_ns().map(of_ns);
        Self {
            requests: requests as f64,
            holder_rounds: server.holder_rounds as f64,
            total_ms: ms(total),
            open_ms: ms(open),
            client_ms: ms(total.saturating_sub(open + round_trips)),
            network_ms: ms(round_trips.saturating_sub(Duration::from_nanos(server.total_ns))),
            core_wait_ms: of_ns(server.core_wait_ns),
            memory_wait_ms: of_ns(server.memory_wait_ns),
            decoding_ms: of_ns(server.decoding_ns()),
            to_leave_ms,
            in_flight_ms,
            at_holder_ms,
            lookups_ms: of_ns(server.lookups_ns),
            disk_ms: of_ns(server.disk_ns),
            hashing_ms: of_ns(server.hashing_ns),
        }
    }

    /// Each figure with its name for people.
    pub(crate) fn rows(&self) -> [(&'static str, f64); 15] {
        [
            ("in all, ms", self.total_ms),
            ("opening the fork", self.open_ms),
            ("the client's turn", self.client_ms),
            ("network", self.network_ms),
            ("waiting for a core", self.core_wait_ms),
            ("waiting for memory", self.memory_wait_ms),
            ("decoding", self.decoding_ms),
            ("holders: to leave", self.to_leave_ms),
            ("holders: in flight", self.in_flight_ms),
            ("holders: there", self.at_holder_ms),
            ("look-ups", self.lookups_ms),
            ("waiting for the disk", self.disk_ms),
            ("hashing", self.hashing_ms),
            ("requests, count", self.requests),
            ("holder rounds, count", self.holder_rounds),
        ]
    }
}

/// The chains that a slot waits for, and an ordinary validator's beside them.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Chains {
    /// Up to the answer to its `publish`.
    pub proposer: Split,
    /// The mean of the last 2% to vote, among whom is the one that ends the slot.
    pub slowest_validators: Split,
    pub mean_validator: Split,
}

impl Chains {
    /// `votes` are in the order of their arrival.
    pub(crate) fn new(proposer: Split, votes: &[Split]) -> Self {
        let slowest = votes.iter().rev().take(votes.len().div_ceil(50));
        Self {
            proposer: Split::mean([proposer]),
            slowest_validators: Split::mean(slowest.copied()),
            mean_validator: Split::mean(votes.iter().copied()),
        }
    }

    pub(crate) fn mean(slots: &[Self]) -> Self {
        let mean = |of: fn(&Self) -> Split| Split::mean(slots.iter().map(of));
        Self {
            proposer: mean(|slot| slot.proposer),
            slowest_validators: mean(|slot| slot.slowest_validators),
            mean_validator: mean(|slot| slot.mean_validator),
        }
    }

    /// The figures that are not zero throughout, each for the three chains.
    pub(crate) fn rows(&self) -> Vec<(&'static str, [f64; 3])> {
        let chains =
            [self.proposer, self.slowest_validators, self.mean_validator].map(|c| c.rows());
        let row = |at: usize| (chains[0][at].0, chains.map(|chain| chain[at].1));
        (0..chains[0].len()).map(row).filter(|(_, figures)| *figures != [0.0; 3]).collect()
    }
}
