//! How far each peer is, and whether this server's network has slowed down, by its round trips.
//!
//! Only a rise counts. A server that has always been far from its peers may be near its clients.

use forkwood_trees::ServerId;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

/// A peer's distance is the least of this many round trips: a queue passes, and a new route stays.
const RECENT: usize = 16;

#[derive(Default)]
pub struct RoundTrips {
    least: BTreeMap<ServerId, Duration>,
    recent: BTreeMap<ServerId, VecDeque<Duration>>,
    donors: BTreeSet<ServerId>,
    /// What all of the last round trips had grown by.
    pub delay: Duration,
}

impl RoundTrips {
    /// How far this peer is, or zero until that has been measured.
    pub fn distance_of(&mut self, donor: ServerId) -> Duration {
        self.donors.insert(donor);
        self.recent.get(&donor).into_iter().flatten().copied().min().unwrap_or_default()
    }

    /// Those whose distance has been asked for since the last call.
    pub fn take_donors(&mut self) -> BTreeSet<ServerId> {
        std::mem::take(&mut self.donors)
    }

    pub fn note_distance(&mut self, peer: ServerId, took: Duration) {
        let recent = self.recent.entry(peer).or_default();
        recent.push_front(took);
        recent.truncate(RECENT);
    }

    /// Takes round trips that were made together. One alone cannot tell which end is slow.
    pub fn note(&mut self, round_trips: impl IntoIterator<Item = (ServerId, Duration)>) {
        let rise = |(peer, took): (ServerId, Duration)| {
            let least = self.least.entry(peer).or_insert(took);
            *least = took.min(*least);
            let rise = took - *least;
            self.note_distance(peer, took);
            rise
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

#[test]
fn each_donor_has_its_own_distance_which_follows_a_new_route_and_no_brief_queue() {
    let (mut it, [near, far, new]) = (RoundTrips::default(), [1, 2, 3].map(ServerId));
    let ms = Duration::from_millis;
    it.note([(near, ms(1)), (far, ms(100))]);
    assert_eq!([near, far, new].map(|id| it.distance_of(id)), [1, 100, 0].map(ms));
    assert_eq!(it.take_donors(), [near, far, new].into());
    for _ in 0..RECENT {
        assert_eq!(it.distance_of(near), ms(1));
        it.note([(near, ms(80))]);
    }
    assert_eq!(it.distance_of(near), ms(80));
}
