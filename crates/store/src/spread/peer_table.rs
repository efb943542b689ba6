//! What a server has heard from the others, and how far that lets it fold. Pure.

use super::laggards::{Laggards, Window};
use crate::base::PartId;
use crate::peers::{Cut, Report};
use forkwood_trees::{BlockNumber, ServerId};
use itertools::Itertools;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

/// Servers that one without parts asks at a time, while it knows of no holder for some part.
const STRANGERS_AT_ONCE: usize = 32;

/// How often reports are traded at most. In a large cluster, a holder gets up to 500 a second.
pub(crate) fn report_period(peers: usize) -> Duration {
    Duration::from_millis(200.max(2 * peers as u64))
}

/// How often two holders that have no news trade reports.
fn heartbeat_period(peers: usize) -> Duration {
    5 * report_period(peers)
}

/// The age at which a server's last report is late.
pub(super) fn late_after(peers: usize) -> Duration {
    2 * heartbeat_period(peers)
}

pub(super) struct PeerTable {
    cut: Cut,
    /// A server that is silent for this long holds back no fold.
    silence: Duration,
    /// A server holds back no fold once its low-water mark has trailed this server's for this long.
    lag_timeout: Duration,
    /// When this server began to listen, not counting its own pauses.
    born: Instant,
    ran_at: Instant,
    /// For how long this server has been paused since each peer's last report.
    deaf_for: BTreeMap<ServerId, Duration>,
    pub reports: BTreeMap<ServerId, (Instant, Report)>,
    /// The last report that each peer is known to have had from this server.
    pub told: BTreeMap<ServerId, Report>,
    /// This server's low-water marks since the newest one that is older than `lag_timeout`.
    own_low_water_mark: VecDeque<(Instant, BlockNumber)>,
    laggards: Laggards,
}

impl PeerTable {
    pub fn new(cut: Cut, silence: Duration, lag_timeout: Duration, now: Instant) -> Self {
        Self {
            cut,
            silence,
            lag_timeout,
            born: now,
            ran_at: now,
            deaf_for: BTreeMap::new(),
            reports: BTreeMap::new(),
            told: BTreeMap::new(),
            own_low_water_mark: VecDeque::new(),
            laggards: Laggards::default(),
        }
    }

    pub fn hear(&mut self, report: Report, now: Instant) {
        self.deaf_for.remove(&report.server);
        self.reports.insert(report.server, (now, report));
    }

    /// Call this once in each period of the reports. A longer gap is this server's own pause, and
    /// does not count towards the silence after which a peer is passed over.
    pub fn note_running(&mut self, peers: usize, now: Instant) {
        let gap = now - std::mem::replace(&mut self.ran_at, now);
        if let Some(pause) = gap.checked_sub(2 * report_period(peers)) {
            self.born += pause;
            self.reports.keys().for_each(|&id| *self.deaf_for.entry(id).or_default() += pause);
        }
    }

    /// The reports of the servers that are not silent.
    pub fn recent(&self, now: Instant) -> impl Iterator<Item = &Report> {
        let heard = self.reports.values();
        heard.filter(move |(at, _)| now - *at < self.silence).map(|(_, report)| report)
    }

    /// With which of `peers` to trade reports now. Every server keeps in touch with the holders,
    /// and they seek out the silent, so servers without parts need not know of each other.
    /// Holders send each other their news, and so have no need to ask for any.
    pub fn due(&self, own: &Report, parts: u16, peers: &[ServerId], now: Instant) -> Vec<ServerId> {
        let served: BTreeSet<_> = self.recent(now).flat_map(|r| r.held.keys()).collect();
        let mut strangers = if served.len() < parts.into() { STRANGERS_AT_ONCE } else { 0 };
        let heartbeat_period = heartbeat_period(peers.len()).min(self.silence / 5);
        let mut is_due = |peer| match self.reports.get(peer) {
            Some((at, report)) if report.is_of_a_holder() => {
                let has_news = self.told.get(peer) != Some(own);
                !own.is_of_a_holder() || has_news || now - *at >= heartbeat_period
            }
            Some(&(at, _)) => own.is_of_a_holder() && now - at > late_after(peers.len()) / 2,
            None if own.is_of_a_holder() => true,
            None => strangers.checked_sub(1).map(|left| strangers = left).is_some(),
        };
        peers.iter().filter(|peer| is_due(peer)).copied().collect()
    }

    /// Takes its say from each server that has trailed this one's window, which starts at `own`, for
    /// as long as a silent one is waited for, if `too_much` is kept after the start of its window.
    /// Returns those that it has just passed over.
    pub fn pass_over_laggards(
        &mut self,
        own: BlockNumber,
        too_much: impl Fn(BlockNumber) -> bool,
        now: Instant,
    ) -> Vec<ServerId> {
        let mut passed_over = Vec::new();
        for (&server, &(heard_at, ref report)) in &self.reports {
            let window = Window { server, start: report.window_start, heard_at };
            let has_a_say = report.low_water_mark.is_some() && now - heard_at < self.silence;
            let is_costly = |start| has_a_say && too_much(start);
            if self.laggards.judge(window, own, self.silence, is_costly, now) {
                passed_over.push(server);
            }
        }
        passed_over
    }

    /// How far this server, which permits `own`, may fold its parts. The `removed` have no say.
    pub fn horizon(
        &mut self,
        own: BlockNumber,
        peers: &[ServerId],
        removed: &[ServerId],
        now: Instant,
    ) -> BlockNumber {
        if self.own_low_water_mark.back().is_none_or(|&(_, last)| last < own) {
            self.own_low_water_mark.push_back((now, own));
        }
        let old = self.own_low_water_mark.partition_point(|&(at, _)| now - at >= self.lag_timeout);
        self.own_low_water_mark.drain(..old.saturating_sub(1));
        let overdue = if old > 0 { self.own_low_water_mark[0].1 } else { BlockNumber(0) };

        let unheard =
            peers.iter().any(|peer| !self.reports.contains_key(peer) && !removed.contains(peer));
        if unheard && now - self.born < self.silence {
            return BlockNumber(0);
        }
        let counts = |(id, (at, _)): &(&ServerId, &(Instant, Report))| {
            !removed.contains(id)
                && !self.laggards.is_passed_over(**id)
                && now - *at < self.silence + self.deaf_for.get(id).copied().unwrap_or_default()
        };
        let marks = self.reports.iter().filter(counts).filter_map(|(_, (_, it))| it.low_water_mark);
        marks.map(|mark| mark.max(overdue)).fold(own, Ord::min)
    }

    /// The newest block that a majority of the copies of `part` has folded.
    pub fn folded_by_majority(&self, part: PartId, own: &Report) -> BlockNumber {
        let reports = self.reports.values().map(|(_, report)| report).chain([own]);
        let folds = reports.filter_map(|it| Some((it.copy, it.held.get(&part)?.folded)));
        self.cut.reached_by_majority(folds).unwrap_or_default()
    }

    /// Whether the servers that are not silent have `part` in no majority of the copies.
    pub fn is_short_of(&self, part: PartId, own: &Report, now: Instant) -> bool {
        let reports = self.recent(now).chain([own]);
        let folds = reports.filter_map(|it| Some((it.copy, it.held.get(&part)?.folded)));
        now - self.born >= self.silence && self.cut.reached_by_majority(folds).is_none()
    }

    /// Each copy with each part that none of its servers has reported on time. A claim does not count,
    /// since its server may have left the part to one that has died. The `peers` get time to be heard.
    pub fn unassigned(&self, own: &Report, peers: &[ServerId], now: Instant) -> Vec<(u16, PartId)> {
        let late_after = late_after(peers.len());
        if now - self.born < late_after && !peers.iter().all(|id| self.reports.contains_key(id)) {
            return Vec::new();
        }
        let on_time = |id| {
            let (at, report) = self.reports.get(id)?;
            let deaf_for = self.deaf_for.get(id).copied().unwrap_or_default();
            (now - *at <= late_after + deaf_for).then_some(report)
        };
        let reports = peers.iter().filter_map(on_time).chain([own]);
        let assigned =
            BTreeSet::from_iter(reports.flat_map(|it| it.held.keys().map(|&part| (it.copy, part))));
        let all = (1..=self.cut.copies).cartesian_product((1..=self.cut.parts).map(PartId::from));
        all.filter(|place| !assigned.contains(place)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::{Folding, parts::PartSet};

    const SECOND: Duration = Duration::from_secs(1);
    const CUT: Cut = Cut { parts: 1, copies: 3 };

    fn report(server: ServerId, copy: u16, low_water_mark: u64, folded: u64) -> Report {
        let folded = BlockNumber(folded);
        Report {
            server,
            cut: CUT,
            copy,
            holds: BTreeSet::new(),
            low_water_mark: Some(BlockNumber(low_water_mark)),
            window_start: Some(BlockNumber(low_water_mark)),
            held: [(PartId(1), Folding { folded, started: folded })].into(),
            indexed: PartSet::from_iter([PartId(1)]),
        }
    }

    #[test]
    fn a_pin_elsewhere_holds_folding_until_its_server_is_silent_or_overdue() {
        let start = Instant::now();
        let mut peer_table = PeerTable::new(CUT, 10 * SECOND, 60 * SECOND, start);
        let mut horizon = |heard_s: Option<u32>, own, now_s: u32| {
            if let Some(heard_s) = heard_s {
                peer_table
                    .reports
                    .insert(ServerId(2), (start + heard_s * SECOND, report(ServerId(2), 2, 5, 0)));
            }
            peer_table.horizon(BlockNumber(own), &[ServerId(2)], &[], start + now_s * SECOND).0
        };
        assert_eq!(horizon(None, 8, 0), 0, "not heard yet");
        assert_eq!(horizon(Some(1), 9, 2), 5, "pinned");
        assert_eq!(horizon(Some(1), 9, 12), 9, "silent");
        assert_eq!(horizon(Some(61), 20, 61), 8, "overdue");
    }

    #[test]
    fn a_holders_own_pause_is_no_silence_of_its_peers() {
        let (start, peers) = (Instant::now(), [ServerId(2)]);
        let mut peer_table = PeerTable::new(CUT, 2 * SECOND, 60 * SECOND, start);
        peer_table.hear(report(peers[0], 2, 5, 0), start);
        let mut horizon = |now| {
            peer_table.note_running(1, now);
            peer_table.horizon(BlockNumber(9), &peers, &[], now).0
        };
        let resumed = start + 10 * SECOND;
        assert_eq!(horizon(resumed), 5);
        let later = (1..=10).map(|tick| horizon(resumed + tick * report_period(1)));
        assert_eq!(later.last(), Some(9), "the peer stays silent");
    }

    #[test]
    fn servers_without_parts_trade_only_with_holders_which_seek_out_the_silent() {
        let now = Instant::now();
        let peers = Vec::from_iter((2..=100).map(ServerId));
        let mut peer_table = PeerTable::new(CUT, 30 * SECOND, 60 * SECOND, now);
        let holder = |server| report(server, 1, 0, 0);
        let partless = |server| Report { held: BTreeMap::new(), ..holder(server) };
        assert_eq!(
            peer_table.due(&partless(ServerId(1)), 1, &peers, now),
            peers[..STRANGERS_AT_ONCE]
        );

        peer_table.reports.extend([
            (ServerId(2), (now, partless(ServerId(2)))),
            (ServerId(50), (now, holder(ServerId(50)))),
        ]);
        assert_eq!(
            peer_table.due(&partless(ServerId(1)), 1, &peers, now + 2 * SECOND),
            [ServerId(50)]
        );
        assert_eq!(peer_table.due(&holder(ServerId(1)), 1, &peers, now), peers[1..]);
        assert_eq!(peer_table.due(&holder(ServerId(1)), 1, &peers, now + 2 * SECOND), peers);
    }

    #[test]
    fn holders_trade_only_for_news_or_a_heartbeat() {
        let (now, peers) = (Instant::now(), [ServerId(2)]);
        let mut peer_table = PeerTable::new(CUT, 30 * SECOND, 60 * SECOND, now);
        peer_table.reports.insert(peers[0], (now, report(peers[0], 1, 5, 5)));
        let own = report(ServerId(1), 1, 5, 5);
        assert_eq!(peer_table.due(&own, 1, &peers, now), peers, "it has not been told yet");
        peer_table.told.insert(peers[0], own.clone());
        assert_eq!(peer_table.due(&own, 1, &peers, now + SECOND / 2), []);
        assert_eq!(peer_table.due(&report(ServerId(1), 1, 6, 5), 1, &peers, now), peers);
        assert_eq!(peer_table.due(&own, 1, &peers, now + SECOND), peers);
    }

    #[test]
    fn two_holders_of_one_copy_count_once() {
        let now = Instant::now();
        let mut peer_table = PeerTable::new(CUT, SECOND, SECOND, now);
        peer_table.reports.insert(ServerId(2), (now, report(ServerId(2), 1, 9, 9)));
        assert_eq!(peer_table.folded_by_majority(PartId(1), &report(ServerId(1), 1, 9, 9)).0, 0);
        peer_table.reports.insert(ServerId(3), (now, report(ServerId(3), 2, 9, 4)));
        assert_eq!(peer_table.folded_by_majority(PartId(1), &report(ServerId(1), 1, 9, 9)).0, 4);
    }
}
