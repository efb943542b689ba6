//! Which servers should take validators, and how many each. One with too many asks some to move on.
//!
//! A *regular* is a connection that brings its forks here whatever the load, as a validator's does.
//! Regulars are counted and not forks, because their number holds from one slot to the next, so the
//! other servers' load reports may be seconds old.
//!
//! Each server that takes validators must run every block, and sends every holder of its copy a
//! stream of messages. So where there are servers enough, validators *gather* on a few for each
//! copy, and builders have the rest. Every server works out which from the same load reports.

use super::stolen;
use crate::settings::credentials::Identity;
use forkwood_replica::LoadReport;
use forkwood_trees::{BlockNumber, ServerId};
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::{Arc, Weak},
    time::Duration,
};

/// An excess must last this many periods. When many clients start at once, each server sees its
/// own before it hears of the others'.
const PERIODS: usize = 3;
/// A server whose load report is older is taken to be gone, with its regulars.
pub(crate) const LOAD_REPORT_LIFE: Duration = Duration::from_secs(15);
/// The clients that a server may have, as a percentage of its share by cores. The fullest server
/// sets the slot's time, and with 120 the other four of five would hold all of the fifth's clients.
const ALLOWED_PERCENT: u64 = 105;
/// With fewer servers for a copy's validators their packets are the limit, and with more the holders'.
const LEAST_GATHERING_PER_COPY: usize = 2;
const MOST_GATHERING_PER_COPY: usize = 4;
/// Within those bounds, one server in this many gathers. Builders take twice the validators' CPU.
const SERVERS_PER_GATHERING: usize = 3;
/// Servers with whole bases are dealt to as many groups as the peak load needs copies.
const WHOLE_BASE_GROUPS: u64 = 12;

type LoadReports = BTreeMap<ServerId, LoadReport>;

#[derive(Default)]
pub(crate) struct Rebalancing(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each connection has its own `Identity`, whose address is the key. With its last fork's base.
    regulars: HashMap<usize, (Weak<Identity>, BlockNumber)>,
    /// How many too many there were at the last reviews, less those asked to move on since.
    excess: [u64; PERIODS],
}

impl Rebalancing {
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

    /// Forgets the clients that have missed a whole slot, since they have gone elsewhere.
    pub fn forget_absent(&self, tip: BlockNumber) {
        let is_present = |(connection, base): &(Weak<_>, BlockNumber)| {
            connection.strong_count() > 0 && base.0 + 1 >= tip.0
        };
        self.0.lock().regulars.retain(|_, regular| is_present(regular));
    }

    pub fn review(&self, me: ServerId, load_reports: &LoadReports) {
        let allowed = allowed_regulars(me, load_reports);
        let mut state = self.0.lock();
        state.excess.rotate_left(1);
        state.excess[0] = (state.regulars.len() as u64).saturating_sub(allowed);
    }
}

fn open_servers(load_reports: &LoadReports) -> impl Iterator<Item = (ServerId, &LoadReport)> {
    let open = load_reports.iter().filter(|(_, it)| it.is_ready && it.cores > 0);
    open.map(|(id, load_report)| (*id, load_report))
}

/// The servers on which validators gather. There are none if that would leave builders under half of
/// the servers, and then every server takes both.
pub(crate) fn validator_servers(load_reports: &LoadReports) -> BTreeSet<ServerId> {
    let mut copies = BTreeMap::<_, Vec<_>>::new();
    for (id, load_report) in open_servers(load_reports) {
        let copy = load_report.copy.map_or(id.0 % WHOLE_BASE_GROUPS, u64::from);
        copies.entry(copy).or_default().push((id, load_report));
    }
    let mut chosen = Vec::new();
    for mut servers in copies.into_values() {
        // Voters come last, as they have the log to write.
        servers.sort_by_key(|(id, it)| (it.is_slow(), Reverse(it.cores), it.is_voter, *id));
        let share = servers.len() / SERVERS_PER_GATHERING;
        servers.truncate(share.clamp(LEAST_GATHERING_PER_COPY, MOST_GATHERING_PER_COPY));
        chosen.extend(servers);
    }
    if 2 * chosen.len() > open_servers(load_reports).count() {
        chosen.clear();
    }
    chosen.into_iter().filter(|(_, it)| !it.is_slow()).map(|(id, _)| id).collect()
}

/// The sound servers among which validators choose.
fn choices(load_reports: &LoadReports) -> Vec<(ServerId, &LoadReport)> {
    let gathering = validator_servers(load_reports);
    let takes_validators = |(id, it): &(ServerId, &LoadReport)| {
        !it.is_slow() && (gathering.is_empty() || gathering.contains(id))
    };
    open_servers(load_reports).filter(takes_validators).collect()
}

fn all_regulars(load_reports: &LoadReports) -> u64 {
    open_servers(load_reports).map(|(_, it)| u64::from(it.regulars)).sum()
}

/// See [`stolen::avoided`].
pub(crate) fn avoided_servers(load_reports: &LoadReports) -> BTreeMap<ServerId, u32> {
    stolen::avoided(choices(load_reports), all_regulars(load_reports))
}

fn allowed_regulars(me: ServerId, load_reports: &LoadReports) -> u64 {
    let (choices, avoided) = (choices(load_reports), avoided_servers(load_reports));
    let cores = |(id, it): (ServerId, &LoadReport)| {
        let takes_validators = choices.iter().any(|it| it.0 == id) && !avoided.contains_key(&id);
        if takes_validators { u64::from(it.cores) } else { 0 }
    };
    let all_cores: u64 = open_servers(load_reports).map(cores).sum();
    let regulars = all_regulars(load_reports);
    match open_servers(load_reports).find(|(id, _)| *id == me).map(cores) {
        Some(own) if all_cores > 0 => (ALLOWED_PERCENT * regulars * own).div_ceil(100 * all_cores),
        // Its clients are on its own machine, or have nowhere better to go.
        _ => u64::MAX,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: BlockNumber = BlockNumber(5);

    fn load_report(cores: u32, regulars: u32) -> LoadReport {
        LoadReport { cores, is_ready: true, regulars, ..LoadReport::default() }
    }

    /// How many of 40 regulars are asked to move on after these reviews.
    fn asked_to_move(cores: u32, other: LoadReport, reviews: usize) -> usize {
        let rebalancing = Rebalancing::default();
        let connections: Vec<_> = (0..40).map(|_| Arc::new(Identity::local())).collect();
        let slot = || connections.iter().filter(|it| rebalancing.admit(it, BASE, false)).count();
        assert_eq!(slot(), 0);
        (0..reviews).for_each(|_| {
            rebalancing.review(
                ServerId(1),
                &[(ServerId(1), load_report(cores, 40)), (ServerId(2), other)].into(),
            )
        });
        assert!(!rebalancing.admit(&Arc::new(Identity::local()), BASE, true), "builders see to it");
        slot()
    }

    #[test]
    fn only_a_lasting_excess_over_the_share_is_asked_to_move_on() {
        assert_eq!(asked_to_move(4, load_report(4, 20), PERIODS), 8);
        assert_eq!(asked_to_move(4, load_report(4, 20), PERIODS - 1), 0);
        assert_eq!(asked_to_move(4, load_report(4, 37), PERIODS), 0);
        assert_eq!(asked_to_move(8, load_report(4, 20), PERIODS), 0);
        assert_eq!(asked_to_move(4, load_report(0, 0), PERIODS), 0);
        assert_eq!(asked_to_move(0, load_report(0, 0), PERIODS), 0);
    }

    #[test]
    fn a_regular_counts_until_it_hangs_up_or_misses_a_slot() {
        let rebalancing = Rebalancing::default();
        let [stays, hangs_up] = [(); 2].map(|()| Arc::new(Identity::local()));
        for connection in [&stays, &stays, &hangs_up] {
            rebalancing.admit(connection, BASE, false);
        }
        let count_at = |tip| {
            rebalancing.forget_absent(BlockNumber(tip));
            rebalancing.regulars()
        };
        assert_eq!(count_at(6), 2);
        drop(hangs_up);
        assert_eq!([count_at(6), count_at(7)], [1, 0]);
    }

    /// Five voters and further followers, dealt to the copies in turn, each with 8 validators. With
    /// no copies their bases are whole.
    fn cluster(servers: u64, copies: u64) -> LoadReports {
        let server = |id: u64| LoadReport {
            copy: (id - 1).checked_rem(copies).map(|copy| copy as u16),
            is_voter: id <= 5,
            ..load_report(4, 8)
        };
        (1..=servers).map(|id| (ServerId(id), server(id))).collect()
    }

    fn slow_down(load_reports: &mut LoadReports, ids: impl IntoIterator<Item = u64>) {
        for id in ids {
            load_reports.get_mut(&ServerId(id)).unwrap().slow_by_us = 5000;
        }
    }

    fn allowed<const N: usize>(load_reports: &LoadReports, ids: [u64; N]) -> [u64; N] {
        ids.map(|id| allowed_regulars(ServerId(id), load_reports))
    }

    #[test]
    fn validators_gather_on_two_to_four_servers_a_copy_if_builders_keep_half() {
        let gathering = |(servers, copies)| validator_servers(&cluster(servers, copies)).len();
        assert_eq!(
            [(54, 12), (60, 12), (18, 4), (27, 3), (60, 3)].map(gathering),
            [24, 24, 8, 9, 12]
        );
        assert_eq!([(3, 3), (3, 1), (11, 3), (12, 3)].map(gathering), [0, 0, 0, 6]);
        assert_eq!([(3, 0), (47, 0), (48, 0), (60, 0)].map(gathering), [0, 0, 24, 24]);
        assert_eq!(validator_servers(&cluster(54, 12)), (6..=29).map(ServerId).collect());
        assert_eq!(allowed(&cluster(54, 12), [1, 6, 30]), [0, 19, 0]);
        assert_eq!(allowed(&cluster(11, 3), [1, 6, 11]), [9, 9, 9]);
    }

    #[test]
    fn the_largest_servers_of_a_copy_gather() {
        let mut load_reports = cluster(54, 12);
        load_reports.range_mut(..=ServerId(30)).for_each(|(_, it)| it.cores = 2);
        assert_eq!(validator_servers(&load_reports), (31..=54).map(ServerId).collect());
    }

    #[test]
    fn the_next_server_of_its_copy_stands_in_for_one_that_fails_or_is_slow() {
        let mut load_reports = cluster(18, 3);
        load_reports.remove(&ServerId(6));
        load_reports.get_mut(&ServerId(7)).unwrap().is_ready = false;
        slow_down(&mut load_reports, [8]);
        assert_eq!(validator_servers(&load_reports), (9..=14).map(ServerId).collect());
        assert_eq!(allowed(&load_reports, [8, 14]), [0, 23]);
    }

    #[test]
    fn the_share_of_a_server_that_is_avoided_goes_to_the_rest() {
        let mut load_reports = cluster(3, 0);
        load_reports.get_mut(&ServerId(1)).unwrap().stolen_percent = 50;
        assert_eq!(allowed(&load_reports, [1, 2]), [0, 13]);
    }

    #[test]
    fn validators_leave_slow_servers_unless_no_other_takes_clients() {
        let mut load_reports = cluster(3, 0);
        slow_down(&mut load_reports, [1]);
        assert_eq!(allowed(&load_reports, [1, 2]), [0, 13]);
        slow_down(&mut load_reports, [2, 3]);
        assert_eq!(allowed(&load_reports, [1, 2]), [u64::MAX; 2]);
    }
}
