//! The relays that have lately kept this server waiting, which it leaves out of its own publications.
//!
//! A machine that is short of CPU says that it is well. As a checker it delays every validator, and
//! the slot waits longest for its own layer, which comes sooner if it sends none.

use forkwood_trees::ServerId;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};

/// A relay that is left out can show nothing new, so it is tried again after this many publications.
const REMEMBERED: usize = 32;
/// Any relay is late now and then.
const MIN_TIMES_LATE: usize = 3;
/// At most one in this many is left out, since the others then have more to do.
const PEERS_PER_LAGGARD: usize = 8;

/// The newest publications that were heard here, each with its late relays.
#[derive(Default)]
pub(super) struct Laggards(Mutex<VecDeque<(u128, Vec<ServerId>)>>);

impl Laggards {
    pub fn note_publication(&self, id: u128) {
        let mut heard = self.0.lock();
        heard.truncate(REMEMBERED - 1);
        heard.push_front((id, Vec::new()));
    }

    pub fn note_late(&self, publication: u128, relay: ServerId) {
        let mut heard = self.0.lock();
        if let Some((_, late)) = heard.iter_mut().find(|it| it.0 == publication)
            && !late.contains(&relay)
        {
            late.push(relay);
        }
    }

    /// `relays` without those that were late most often.
    pub fn leave_out_of(&self, mut relays: Vec<ServerId>) -> Vec<ServerId> {
        let mut times = HashMap::<ServerId, usize>::new();
        for &relay in self.0.lock().iter().flat_map(|it| &it.1).filter(|it| relays.contains(it)) {
            *times.entry(relay).or_default() += 1;
        }
        let mut worst = Vec::from_iter(times.into_iter().filter(|it| it.1 >= MIN_TIMES_LATE));
        worst.sort_by_key(|&(relay, times)| (Reverse(times), relay));
        worst.truncate(relays.len() / PEERS_PER_LAGGARD);
        relays.retain(|relay| worst.iter().all(|it| it.0 != *relay));
        relays
    }
}

#[test]
fn the_few_that_were_late_most_often_are_left_out_for_a_while() {
    let (laggards, relays) = (Laggards::default(), Vec::from_iter((1..=16).map(ServerId)));
    let left_out = |relays: &[ServerId]| {
        let kept = laggards.leave_out_of(relays.to_vec());
        Vec::from_iter(relays.iter().filter(|it| !kept.contains(it)).map(|it| it.0))
    };
    for (id, late) in (0..).zip([&[1, 1, 1, 2, 3, 4][..], &[2, 3, 4], &[2, 3, 4], &[3, 4]]) {
        laggards.note_publication(id);
        late.iter().for_each(|&relay| laggards.note_late(id, ServerId(relay)));
    }
    assert_eq!((left_out(&relays), left_out(&relays[..7])), (vec![3, 4], vec![]));
    (4..REMEMBERED as u128 + 2).for_each(|id| laggards.note_publication(id));
    assert_eq!(left_out(&relays), [0; 0]);
}
