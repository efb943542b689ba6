//! What each server offers to clients, as last heard. The newer load report of a server wins.

use forkwood_trees::ServerId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

/// Longer than a report takes from the deepest follower to the leader.
pub const SILENCE: Duration = Duration::from_secs(8);
const MUCH_STOLEN_PERCENT: u32 = 30;
/// A report comes each second, and two in a row are seldom late.
const QUIET: Duration = Duration::from_secs(4);

/// What a server says of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LoadReport {
    /// The cores that it offers to clients. 0 if it takes none from other machines.
    pub cores: u32,
    /// Whether it offers none, but takes the clients on its own machine.
    pub is_local_only: bool,
    pub is_ready: bool,
    pub is_voter: bool,
    /// The copy of a spread base that it reads first. `None` with a whole base.
    pub copy: Option<u16>,
    /// The clients that bring all their forks to it.
    pub regulars: u32,
    /// What a request would have cost on its machine in the last second. 0 until it knows.
    pub probe_us: u32,
    /// By how much that exceeds the median while the server counts as slow, or else 0.
    pub slow_by_us: u32,
    /// The first entry that a follower has yet to apply, which the voters keep for it.
    pub next_entry: Option<u64>,
    /// The term of the last entry that it has applied. The replica fills this in.
    pub applied_term: u64,
    /// Whether its disk could not take the budget for pins once more. The replica fills this in.
    pub lacks_room: bool,
    /// The time that its host has lately taken from it, for every 100 that its cores have run.
    pub stolen_percent: u32,
}

impl LoadReport {
    pub fn is_slow(&self) -> bool {
        self.slow_by_us > 0
    }
}

/// Each load report with its version. The greater pair is the newer.
pub type GossipTable = BTreeMap<ServerId, (u64, LoadReport)>;

#[derive(Default)]
pub struct LoadReports(Mutex<BTreeMap<ServerId, Posted>>);

struct Posted {
    version: u64,
    load_report: LoadReport,
    heard: Instant,
}

impl Posted {
    fn is_unwell(&self) -> bool {
        self.load_report.is_slow() || !self.load_report.is_ready || self.heard.elapsed() >= QUIET
    }
}

impl LoadReports {
    pub fn post(&self, me: ServerId, load_report: LoadReport) {
        let mut gossip_table = self.0.lock();
        let version = gossip_table.get(&me).map_or(0, |own| own.version.saturating_add(1));
        gossip_table.insert(me, Posted { version, load_report, heard: Instant::now() });
    }

    pub fn gossip_table(&self) -> GossipTable {
        self.0
            .lock()
            .iter()
            .map(|(id, posted)| (*id, (posted.version, posted.load_report)))
            .collect()
    }

    pub fn of(&self, id: ServerId, max_age: Duration) -> Option<LoadReport> {
        self.0.lock().get(&id).filter(|it| it.heard.elapsed() < max_age).map(|it| it.load_report)
    }

    /// The reports of the servers that have not fallen silent.
    pub fn recent(&self) -> BTreeMap<ServerId, LoadReport> {
        let gossip_table = self.0.lock();
        let recent = gossip_table.iter().filter(|(_, it)| it.heard.elapsed() < SILENCE);
        recent.map(|(id, it)| (*id, it.load_report)).collect()
    }

    pub fn is_slow(&self, id: ServerId) -> bool {
        self.of(id, SILENCE).is_some_and(|it| it.is_slow())
    }

    /// The servers that are slow, are not ready or have gone quiet. Others' work should avoid them.
    pub fn unwell(&self) -> BTreeSet<ServerId> {
        self.0.lock().iter().filter(|(_, it)| it.is_unwell()).map(|(id, _)| *id).collect()
    }

    /// Whether its host takes much of its cores' time, and more than of three fifths of all. It then
    /// answers in time, but is late with work that many wait for.
    pub fn is_stolen_from(&self, id: ServerId) -> bool {
        let gossip_table = self.0.lock();
        let stolen = |it: &Posted| it.load_report.stolen_percent;
        let Some(its) = gossip_table.get(&id).map(stolen) else { return false };
        let quieter = gossip_table.values().filter(|it| stolen(it) < its).count();
        its >= MUCH_STOLEN_PERCENT && 5 * quieter >= 3 * gossip_table.len()
    }

    pub fn is_unwell(&self, id: ServerId) -> bool {
        self.0.lock().get(&id).is_some_and(Posted::is_unwell)
    }

    pub fn has_fallen_silent(&self, id: ServerId) -> bool {
        self.0.lock().get(&id).is_some_and(|it| it.heard.elapsed() >= SILENCE)
    }

    /// The oldest entry that is needed by a server that was heard within `max_age`.
    pub fn oldest_needed_entry(&self, max_age: Duration) -> Option<u64> {
        let gossip_table = self.0.lock();
        let live = gossip_table.values().filter(|it| it.heard.elapsed() < max_age);
        live.filter_map(|it| it.load_report.next_entry).min()
    }

    pub fn merge(&self, me: ServerId, heard: GossipTable) {
        let mut gossip_table = self.0.lock();
        for (id, (version, load_report)) in heard {
            match gossip_table.get_mut(&id) {
                Some(known) if (known.version, known.load_report) >= (version, load_report) => {}
                // From before a restart. Outbidding it needs neither a clock nor a file.
                Some(own) if id == me => own.version = version.saturating_add(1),
                None if id == me => {}
                _ => drop(
                    gossip_table.insert(id, Posted { version, load_report, heard: Instant::now() }),
                ),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restarted_server_replaces_its_old_advert_whichever_sorts_higher() {
        for (old, new) in [(0, 8), (8, 0)] {
            let load_report = |cores| LoadReport { cores, ..LoadReport::default() };
            let (before, after, peer) = <(LoadReports, LoadReports, LoadReports)>::default();
            [4, old].into_iter().for_each(|cores| before.post(ServerId(1), load_report(cores)));
            peer.merge(ServerId(2), before.gossip_table());
            after.post(ServerId(1), load_report(new));
            after.merge(ServerId(1), peer.gossip_table());
            peer.merge(ServerId(2), after.gossip_table());
            peer.merge(ServerId(2), before.gossip_table());
            assert_eq!(
                [after.gossip_table()[&ServerId(1)].1, peer.gossip_table()[&ServerId(1)].1],
                [load_report(new); 2]
            );
        }
    }
}

#[test]
fn at_most_two_fifths_count_as_stolen_from_and_only_if_it_is_much() {
    let stolen_from = |percents: [u32; 5]| {
        let reports = LoadReports::default();
        for (id, stolen_percent) in (1..).zip(percents) {
            reports.post(ServerId(id), LoadReport { stolen_percent, ..<_>::default() });
        }
        Vec::from_iter((1..=6).filter(|id| reports.is_stolen_from(ServerId(*id))))
    };
    assert_eq!(stolen_from([90, 5, 40, 120, 60]), [1, 4]);
    assert_eq!(stolen_from([0, 5, 10, 29, 30]), [5]);
    assert_eq!(stolen_from([80; 5]), [0; 0]);
}
