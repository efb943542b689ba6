//! Which servers should take validators, and how many each. One with too many asks some to move on.
//!
//! A *regular* is a connection that brings its forks here whatever the load, as a validator's does.
//! Regulars are counted and not forks, because their number holds from one slot to the next, so the
//! other servers' load reports may be seconds old.
//!
//! On a spread base each server that takes validators sends every holder of its copy a stream of
//! messages, which cost far more than the queries in them. So there the validators *gather* on as
//! few servers as can carry them, and not on [slow](crate::steal) ones. Every server works out
//! which from the same load reports.

use crate::{
    credentials::Identity,
    steal::{Steal, Ticks},
};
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
/// Validators gather on at least this many servers of a copy, so that the clients of one that fails
/// have another to go to at once.
const LEAST_GATHERING_PER_COPY: usize = 2;
/// A validator takes about 40 ms of CPU, so these leave the cores half idle while a slot validates.
const REGULARS_PER_CORE: u64 = 12;
/// A server goes on gathering until those before it would be less full than this without it.
const RELEASE_PERCENT: u64 = 75;

type LoadReports = BTreeMap<ServerId, LoadReport>;

#[derive(Default)]
pub(crate) struct Rebalancing(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each connection has its own `Identity`, whose address is the key. With its last fork's base.
    regulars: HashMap<usize, (Weak<Identity>, BlockNumber)>,
    /// How many too many there were at the last reviews, less those asked to move on since.
    excess: [u64; PERIODS],
    steal: Steal,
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

    /// The percentage of time that the host steals, and whether that makes this server slow.
    pub fn stolen(&self) -> (u32, bool) {
        let steal = &self.0.lock().steal;
        (steal.percent(), steal.is_slow())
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

    /// Returns whether this server is slow.
    pub fn note_steal(&self, ticks: Ticks, load_reports: &LoadReports) -> bool {
        let steal = &mut self.0.lock().steal;
        steal.note(
            ticks,
            load_reports.values().map(|load_report| load_report.stolen_percent).collect(),
        );
        steal.is_slow()
    }

    pub fn review(&self, me: ServerId, load_reports: &LoadReports) {
        let allowed = allowed_regulars(me, load_reports);
        let mut state = self.0.lock();
        state.excess.rotate_left(1);
        state.excess[0] = (state.regulars.len() as u64).saturating_sub(allowed);
    }
}

pub(crate) fn is_open(load_report: &LoadReport) -> bool {
    load_report.is_ready && load_report.cores > 0
}

fn all_regulars(load_reports: &LoadReports) -> u64 {
    load_reports.values().map(|load_report| u64::from(load_report.regulars)).sum()
}

/// The servers that should take validators. With a whole base that is all which take clients.
pub(crate) fn gathering(load_reports: &LoadReports) -> BTreeSet<ServerId> {
    let mut copies = BTreeMap::<_, Vec<_>>::new();
    for (id, load_report) in load_reports.iter().filter(|(_, load_report)| is_open(load_report)) {
        copies.entry(load_report.copy).or_default().push((*id, load_report));
    }
    let copy_count = copies.len() as u64;
    let mut chosen = BTreeSet::new();
    for (copy, mut servers) in copies {
        let demand = all_regulars(load_reports).div_ceil(copy_count);
        // Voters come last, as they have the log to write.
        servers.sort_by_key(|(id, load_report)| {
            (load_report.is_slow, Reverse(load_report.cores), load_report.is_voter, *id)
        });
        let mut room = 0;
        for (rank, (id, load_report)) in servers.into_iter().enumerate() {
            let percent = if load_report.regulars > 0 { RELEASE_PERCENT } else { 100 };
            if copy.is_some() && rank >= LEAST_GATHERING_PER_COPY && 100 * demand <= percent * room
            {
                break;
            }
            chosen.insert(id);
            room += REGULARS_PER_CORE * u64::from(load_report.cores);
        }
    }
    chosen
}

fn allowed_regulars(me: ServerId, load_reports: &LoadReports) -> u64 {
    let cores = |id: &ServerId| u64::from(load_reports[id].cores);
    let mut takers = gathering(load_reports);
    // A slow server of a whole base stays among the gathering ones, since builders would take any
    // other for theirs. It only sends its validators on, if the rest can carry them.
    let is_fast = |id: &ServerId| !load_reports[id].is_slow;
    let fast_cores: u64 = takers.iter().filter(|id| is_fast(id)).map(cores).sum();
    if all_regulars(load_reports) <= REGULARS_PER_CORE * fast_cores {
        takers.retain(is_fast);
    }
    if !load_reports.get(&me).is_some_and(is_open) {
        // It has clients only while they have nowhere else to go.
        u64::MAX
    } else if takers.contains(&me) {
        let all_cores: u64 = takers.iter().map(cores).sum();
        (ALLOWED_PERCENT * all_regulars(load_reports) * cores(&me)).div_ceil(100 * all_cores)
    } else {
        0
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

    /// Three copies of 15 servers, with the validators evenly on `takers`.
    fn spread(validators: u32, takers: std::ops::RangeInclusive<u64>) -> LoadReports {
        let each = validators / takers.clone().count() as u32;
        let server = |id: u64| LoadReport {
            copy: Some((id as u16 - 1) % 3 + 1),
            is_voter: id <= 3,
            ..load_report(8, if takers.contains(&id) { each } else { 0 })
        };
        (1..=45).map(|id| (ServerId(id), server(id))).collect()
    }

    #[test]
    fn validators_gather_on_two_servers_of_each_copy() {
        let scattered = spread(400, 1..=45);
        assert_eq!(gathering(&scattered), (4..=9).map(ServerId).collect());
        assert_eq!([4, 10].map(|id| allowed_regulars(ServerId(id), &scattered)), [63, 0]);
    }

    #[test]
    fn more_servers_gather_when_those_fill_and_stop_only_well_below_that() {
        assert_eq!(gathering(&spread(540, 4..=9)), (4..=9).map(ServerId).collect());
        assert_eq!(gathering(&spread(600, 4..=9)), (4..=12).map(ServerId).collect());
        assert_eq!(gathering(&spread(540, 4..=12)), (4..=12).map(ServerId).collect());
        assert_eq!(gathering(&spread(400, 4..=12)), (4..=9).map(ServerId).collect());
    }

    #[test]
    fn validators_leave_a_slow_server_unless_their_copy_has_no_other() {
        let mut load_reports = spread(400, 4..=9);
        for id in [5, 8] {
            load_reports.get_mut(&ServerId(id)).unwrap().is_slow = true;
        }
        assert_eq!(gathering(&load_reports), [4, 6, 7, 9, 11, 14].map(ServerId).into());
        assert_eq!(allowed_regulars(ServerId(5), &load_reports), 0);
        load_reports.retain(|id, _| (4..=9).contains(&id.0));
        assert_eq!(gathering(&load_reports), (4..=9).map(ServerId).collect());
    }

    #[test]
    fn validators_leave_a_slow_server_of_a_whole_base_if_the_rest_can_carry_them() {
        let allowed = |servers: u64| {
            let server =
                |id| LoadReport { is_slow: id == 1, ..load_report(8, 400 / servers as u32) };
            let load_reports = (1..=servers).map(|id| (ServerId(id), server(id))).collect();
            assert_eq!(gathering(&load_reports).len() as u64, servers);
            [1, 2].map(|id| allowed_regulars(ServerId(id), &load_reports))
        };
        assert_eq!(allowed(8), [0, 60]);
        assert_eq!(allowed(4), [105, 105]);
    }

    #[test]
    fn the_next_server_of_its_copy_stands_in_for_one_that_fails() {
        let mut load_reports = spread(400, 4..=9);
        load_reports.remove(&ServerId(4));
        load_reports.get_mut(&ServerId(8)).unwrap().is_ready = false;
        assert_eq!(gathering(&load_reports), [5, 6, 7, 9, 10, 11].map(ServerId).into());
    }
}
