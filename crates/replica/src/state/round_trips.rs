//! Whether this server's network has slowed down, by its round trips to a few peers.
//!
//! Only a rise counts. A server that has always been far from its peers may be near its clients.

use forkwood_trees::ServerId;
use std::{collections::BTreeMap, time::Duration};

#[derive(Default)]
pub struct RoundTrips {
    least: BTreeMap<ServerId, Duration>,
    /// What all of the last round trips had grown by.
    pub delay: Duration,
}

impl RoundTrips {
    /// The best that it has seen to any peer, or zero.
    pub fn nearest(&self) -> Duration {
        self.least.values().copied().min().unwrap_or_default()
    }

    /// Takes round trips that were made together. One alone cannot tell which end is slow.
    pub fn note(&mut self, round_trips: impl IntoIterator<Item = (ServerId, Duration)>) {
        let rise = |(peer, took): (ServerId, Duration)| {
            let least = self.least.entry(peer).or_insert(took);
            *least = took.min(*least);
            took - *least
        };
        let rises = Vec::from_iter(round_trips.into_iter().map(rise));
        self.delay = rises.iter().copied().min().filter(|_| rises.len() > 1).unwrap_or_default();
    }
}

#[test]
fn only_a_rise_to_every_one_of_several_peers_is_this_servers_own() {
    let mut round_trips = RoundTrips::default();
    let delay_ms = |ms: &[u64]| {
        round_trips.note((1..).map(ServerId).zip(ms.iter().map(|ms| Duration::from_millis(*ms))));
        round_trips.delay.as_millis()
    };
    assert_eq!([&[150, 2][..], &[190, 2], &[190], &[190, 32]].map(delay_ms), [0, 0, 0, 30]);
}
