//! Asks some clients to move on when this server has well over its share of them.
//!
//! A *regular* is a connection that brings its forks here whatever the load, as a validator's does.
//! Regulars are counted and not forks, because their number holds from one slot to the next, so the
//! other servers' adverts may be seconds old.

use crate::{credentials::Identity, node::Node};
use forkwood_replica::Advert;
use forkwood_trees::BlockNumber;
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Duration,
};

const PERIOD: Duration = Duration::from_secs(1);
/// An excess must last this many periods. When many clients start at once, each server sees its
/// own before it hears of the others'.
const PERIODS: usize = 3;
/// A server whose advert is older is taken to be gone, with its regulars.
const ADVERT_LIFE: Duration = Duration::from_secs(15);
/// Without some slack, clients would follow the noise in the servers' speeds.
const ALLOWED_PERCENT: u64 = 110;

#[derive(Default)]
pub(crate) struct Crowding(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each connection has its own `Identity`, whose address is the key. With its last fork's base.
    regulars: HashMap<usize, (Weak<Identity>, BlockNumber)>,
    /// How many too many there were at the last reviews, less those asked to move on since.
    excess: [u64; PERIODS],
}

impl Crowding {
    /// Counts a new fork, and says whether its client should take the next one elsewhere.
    pub fn admit(&self, connection: &Arc<Identity>, base: BlockNumber, minds_load: bool) -> bool {
        let (mut state, key) = (self.0.lock(), Arc::as_ptr(connection).addr());
        let is_crowded = !minds_load && !state.excess.contains(&0);
        if is_crowded {
            state.excess.iter_mut().for_each(|excess| *excess -= 1);
        }
        if is_crowded || minds_load {
            state.regulars.remove(&key);
        } else {
            state.regulars.insert(key, (Arc::downgrade(connection), base));
        }
        is_crowded
    }

    pub fn regulars(&self) -> u64 {
        self.0.lock().regulars.len() as u64
    }

    /// One that has missed a whole slot has gone elsewhere.
    fn forget_absent(&self, tip: BlockNumber) {
        let is_present = |(connection, base): &(Weak<_>, BlockNumber)| {
            connection.strong_count() > 0 && base.0 + 1 >= tip.0
        };
        self.0.lock().regulars.retain(|_, regular| is_present(regular));
    }

    fn review(&self, own: Advert, others: &[Advert]) {
        let sum = |of: fn(&Advert) -> u32| others.iter().chain([&own]).map(of).map(u64::from).sum();
        let (regulars, capacity): (u64, u64) = (sum(|it| it.regulars), sum(|it| it.capacity));
        let share = (ALLOWED_PERCENT * regulars).saturating_mul(own.capacity.into());
        // One that offers nothing has clients only while they have nowhere else to go.
        let allowed = if own.capacity == 0 { u64::MAX } else { share.div_ceil(100 * capacity) };
        let mut state = self.0.lock();
        state.excess.rotate_left(1);
        state.excess[0] = (state.regulars.len() as u64).saturating_sub(allowed);
    }
}

pub(crate) fn advertise(node: &Node) -> Advert {
    let (load, takes_clients) = (&node.forks.load, node.config.takes_clients);
    let advert = Advert {
        cores: if takes_clients { load.cores as u32 } else { 0 },
        capacity: if takes_clients && node.is_ready() { load.capacity() as u32 } else { 0 },
        regulars: node.forks.crowding.regulars() as u32,
    };
    node.replica.advertise(advert);
    advert
}

pub(crate) async fn run(node: Arc<Node>) {
    loop {
        tokio::time::sleep(PERIOD).await;
        let tip = node.replica.store().map(|store| store.tip().number);
        node.forks.crowding.forget_absent(tip.unwrap_or(BlockNumber(u64::MAX)));
        let mut others = node.replica.adverts(ADVERT_LIFE);
        others.remove(&node.config.id);
        node.forks.crowding.review(advertise(&node), &Vec::from_iter(others.into_values()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: BlockNumber = BlockNumber(5);

    fn advert(capacity: u32, regulars: u32) -> Advert {
        Advert { cores: 1, capacity, regulars }
    }

    /// How many of 40 regulars are asked to move on after these reviews.
    fn asked_to_move(capacity: u32, others: &[Advert], reviews: usize) -> usize {
        let crowding = Crowding::default();
        let connections: Vec<_> = (0..40).map(|_| Arc::new(Identity::local())).collect();
        let slot = || connections.iter().filter(|it| crowding.admit(it, BASE, false)).count();
        assert_eq!(slot(), 0);
        (0..reviews).for_each(|_| crowding.review(advert(capacity, 40), others));
        assert!(!crowding.admit(&Arc::new(Identity::local()), BASE, true), "builders see to it");
        slot()
    }

    #[test]
    fn only_a_lasting_excess_over_the_share_is_asked_to_move_on() {
        assert_eq!(asked_to_move(400, &[advert(400, 20)], PERIODS), 7);
        assert_eq!(asked_to_move(400, &[advert(400, 20)], PERIODS - 1), 0);
        assert_eq!(asked_to_move(400, &[advert(400, 34)], PERIODS), 0);
        assert_eq!(asked_to_move(800, &[advert(400, 20)], PERIODS), 0);
        assert_eq!(asked_to_move(400, &[advert(0, 0)], PERIODS), 0);
        assert_eq!(asked_to_move(0, &[advert(0, 0)], PERIODS), 0);
    }

    #[test]
    fn a_regular_counts_until_it_hangs_up_or_misses_a_slot() {
        let crowding = Crowding::default();
        let [stays, hangs_up] = [(); 2].map(|()| Arc::new(Identity::local()));
        for connection in [&stays, &stays, &hangs_up] {
            crowding.admit(connection, BASE, false);
        }
        let count_at = |tip| {
            crowding.forget_absent(BlockNumber(tip));
            crowding.regulars()
        };
        assert_eq!(count_at(6), 2);
        drop(hangs_up);
        assert_eq!([count_at(6), count_at(7)], [1, 0]);
    }
}
