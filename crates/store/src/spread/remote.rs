//! What a server knows of the other servers of a strided base, from their reports.

use super::laggards::{FullDisk, patience};
use super::peer_table::{PeerTable, late_after};
use super::routes::{Holder, Routes};
use super::{Reader, Spread, batcher::Batcher, batcher::note_reads};
use crate::Options;
use crate::base::{Base, Cut, PartId, Reports};
use crate::peers::{Link, Report, Request};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use itertools::Itertools;
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// A holder of another copy must be this much nearer to be asked first. Within the noise, servers
/// keep to their own copies, which spreads the load evenly.
const OTHER_COPY_FACTOR: f32 = 1.1;
const OTHER_COPY_MARGIN: Duration = Duration::from_micros(100);

pub(crate) struct Remote {
    pub spread: Spread,
    reader: Arc<Reader>,
    peer_count: AtomicUsize,
    silence: Duration,
    pub full_disk: FullDisk,
    window_start: AtomicU64,
    link: OnceLock<(ServerId, Link)>,
    known: RwLock<Known>,
}

struct Known {
    peer_table: PeerTable,
    batchers: BTreeMap<ServerId, Arc<Batcher>>,
}

impl Known {
    /// The peers' reports that are no older than `max_age`, and this server's `own`.
    fn reports_within<'a>(
        &'a self,
        max_age: Duration,
        own: &'a Report,
    ) -> impl Iterator<Item = &'a Report> {
        let heard = self.peer_table.reports.values().filter(move |(at, _)| at.elapsed() <= max_age);
        heard.map(|(_, report)| report).chain([own])
    }
}

impl Remote {
    pub fn new(spread: Spread, reader: Arc<Reader>, options: &Options) -> Self {
        let silence = patience(options);
        // A pin ends by its own server's deadline, so only a stuck server outlasts this timeout.
        let lag_timeout = options.pin_deadline + options.lease;
        let peer_table = PeerTable::new(spread.cut(), silence, lag_timeout, Instant::now());
        let known = RwLock::new(Known { peer_table, batchers: BTreeMap::new() });
        Self {
            spread,
            reader,
            peer_count: AtomicUsize::default(),
            silence,
            full_disk: FullDisk::default(),
            window_start: AtomicU64::default(),
            link: OnceLock::new(),
            known,
        }
    }

    pub fn connect(&self, me: ServerId, link: &Link) {
        self.link.get_or_init(|| (me, link.clone()));
    }

    pub fn link(&self) -> Result<&Link> {
        let connected = self.link.get().map(|(_, link)| link);
        connected.ok_or_else(|| Code::Unavailable.because("the store has no peers yet"))
    }

    /// Call it on the thread that folds, so that a fold that hangs makes this server a laggard too.
    pub fn note_window(&self, start: BlockNumber) {
        self.window_start.store(start.0, Relaxed);
    }

    /// See [`PeerTable::pass_over_laggards`].
    pub fn pass_over_laggards(&self, own: BlockNumber, too_much: impl Fn(BlockNumber) -> bool) {
        let servers =
            self.known.write().peer_table.pass_over_laggards(own, too_much, Instant::now());
        for server in servers {
            tracing::warn!(%server, "a server is too far behind to keep layers for");
        }
    }

    pub fn own_report(&self, base: &Base) -> Report {
        let parts = base.held().into_iter().filter(|part| part.id != PartId::TOP);
        Report {
            server: self.link.get().map_or(ServerId(0), |&(me, _)| me),
            cut: self.spread.cut(),
            copy: self.spread.copy,
            holds: self.spread.holds.clone(),
            low_water_mark: self.full_disk.reported(base.started(), self.silence),
            window_start: Some(BlockNumber(self.window_start.load(Relaxed)).max(base.started())),
            held: parts.map(|part| (part.id, part.folding())).collect(),
            indexed: base.indexed_parts(),
        }
    }

    pub fn hear(&self, report: Report) -> Result<()> {
        self.link()?;
        if report.is_of_a_holder() && report.cut.parts != self.spread.parts {
            return Err(Code::InvalidArgument.because("the two servers cut the base differently"));
        }
        let mut known = self.known.write();
        if !report.held.is_empty() {
            let start = || Arc::new(Batcher::new(report.server));
            known.batchers.entry(report.server).or_insert_with(start);
        }
        let has_moved = match known.peer_table.reports.get(&report.server) {
            Some((_, last)) => {
                (last.copy, &last.indexed) != (report.copy, &report.indexed)
                    || !last.held.keys().eq(report.held.keys())
            }
            None => !report.held.is_empty(),
        };
        known.peer_table.hear(report, Instant::now());
        if has_moved {
            self.rank_holders(&known);
        }
        Ok(())
    }

    pub fn due_for_reports(&self, own: &Report, peers: &[ServerId]) -> Vec<ServerId> {
        self.peer_count.store(peers.len(), Relaxed);
        let mut known = self.known.write();
        known.peer_table.note_running(peers.len(), Instant::now());
        note_reads(known.batchers.values().map(Arc::as_ref));
        self.rank_holders(&known);
        known.peer_table.due(own, self.spread.parts, peers, Instant::now())
    }

    pub async fn trade_reports(&self, peer: ServerId, own: Report) -> Result<()> {
        let asked_at = Instant::now();
        let report = self.link()?.ask(peer, &Request::Report(own.clone())).await?;
        self.hear(Report { server: peer, ..report })?;
        let mut known = self.known.write();
        known.peer_table.told.insert(peer, own);
        known.batchers.get(&peer).inspect(|it| it.note_distance(asked_at.elapsed()));
        Ok(())
    }

    /// The caller holds the lock for writing, so that an older ranking never replaces a newer.
    fn rank_holders(&self, known: &Known) {
        let late_after = late_after(self.peer_count.load(Relaxed));
        let holder = |(server, batcher): (_, &Arc<Batcher>)| {
            let (heard_at, report): &(Instant, Report) = &known.peer_table.reports[server];
            let copies_away = report.copy.wrapping_sub(self.spread.copy);
            let distance = match (batcher.distance(), copies_away) {
                (distance, 0) => distance.unwrap_or_default(),
                (Some(distance), _) => distance.mul_f32(OTHER_COPY_FACTOR) + OTHER_COPY_MARGIN,
                (None, _) => Duration::MAX,
            };
            let is_indexing = report.held.keys().any(|&at| !report.indexed.contains(at));
            let (parts, is_late) = (report.held.keys().copied(), heard_at.elapsed() > late_after);
            let holder = Holder::new(batcher.clone(), parts.collect(), is_late);
            ((is_late, is_indexing, distance, copies_away), holder)
        };
        let ranked = known.batchers.iter().map(holder).sorted_by_key(|(rank, _)| *rank);
        let (cut, holders) = (Cut::dealt(self.spread.parts), ranked.map(|(_, it)| it).collect());
        self.reader.routes.store(Arc::new(Routes { cut, holders }));
    }

    /// The recent reports of the other servers that hold `part`.
    pub fn reports_of(&self, part: PartId) -> Vec<Report> {
        let known = self.known.read();
        let reports = known.peer_table.recent(Instant::now());
        reports.filter(|report| report.held.contains_key(&part)).cloned().collect()
    }

    /// Whether the last word of `server`, however old, was that its settings give it `part`.
    pub fn claims(&self, server: ServerId, part: PartId) -> Option<bool> {
        let known = self.known.read();
        let (_, report) = known.peer_table.reports.get(&server)?;
        Some(report.copy == self.spread.copy && report.holds.contains(&part))
    }

    /// See [`PeerTable::unassigned`].
    pub fn unassigned_parts(&self, base: &Base) -> Vec<(u16, PartId)> {
        let own = self.own_report(base);
        // Only a holder keeps in touch with every server.
        let Some(link) = self.link().ok().filter(|_| own.is_of_a_holder()) else {
            return Vec::new();
        };
        let members = link.peers.members();
        self.known.read().peer_table.unassigned(&own, &members, Instant::now())
    }
}

impl Reports for Remote {
    fn spread(&self) -> &Spread {
        &self.spread
    }

    fn responsive(&self, mut peers: Vec<ServerId>) -> Vec<ServerId> {
        let (known, late_after) = (self.known.read(), late_after(peers.len()));
        let reports = &known.peer_table.reports;
        peers.retain(|peer| reports.get(peer).is_some_and(|(at, _)| at.elapsed() <= late_after));
        peers
    }

    fn unheard_parts(&self, base: &Base) -> Vec<u16> {
        let (own, late_after) = (self.own_report(base), late_after(self.peer_count.load(Relaxed)));
        let known = self.known.read();
        let reports = Vec::from_iter(known.reports_within(late_after, &own));
        let is_heard = |part: u16| reports.iter().any(|it| it.held.contains_key(&part.into()));
        (1..=self.spread.parts).filter(|&part| !is_heard(part)).collect()
    }

    fn horizon(&self, base: &Base) -> BlockNumber {
        let Ok(link) = self.link() else { return BlockNumber(0) };
        let (own, peers, removed) = (base.started(), link.peers.ids(), link.peers.removed_voters());
        let (mut known, now) = (self.known.write(), Instant::now());
        known.peer_table.note_running(peers.len(), now);
        known.peer_table.horizon(own, &peers, &removed, now)
    }

    fn folded_by_majority(&self, base: &Base) -> BlockNumber {
        let own = self.own_report(base);
        let known = self.known.read();
        let parts = self.spread.part_ids();
        parts.map(|part| known.peer_table.folded_by_majority(part, &own)).min().unwrap_or_default()
    }

    fn part_without_majority(&self, base: &Base) -> Option<PartId> {
        let own = self.own_report(base);
        let (known, now) = (self.known.read(), Instant::now());
        self.spread.part_ids().find(|part| known.peer_table.is_short_of(*part, &own, now))
    }

    fn readable_from(&self, base: &Base) -> BlockNumber {
        let own = self.own_report(base);
        let (known, now) = (self.known.read(), Instant::now());
        let least_started = |part| {
            let reports = known.peer_table.recent(now).chain([&own]);
            reports.filter_map(|report| report.held.get(&part)).map(|it| it.started).min()
        };
        self.spread.part_ids().filter_map(least_started).max().unwrap_or_default()
    }

    fn pruned_below(&self) -> BlockNumber {
        let known = self.known.read();
        known
            .peer_table
            .reports
            .values()
            .filter_map(|(_, report)| report.low_water_mark)
            .max()
            .unwrap_or_default()
    }
}
