//! What a server knows of the other servers of a spread base, and how it reaches them.

use super::roster::{Roster, late_after};
use super::{Report, Spread, courier::Courier, dispatch::Dispatcher, kept::RecentPaths};
use crate::Options;
use crate::base::{Base, PartId};
use crate::peers::{Link, PeerId, Request};
use arc_swap::ArcSwap;
use forkwood_trees::{BlockNumber, Code, Result};
use parking_lot::RwLock;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};
use tokio::task::AbortHandle;

/// Several periods of the reports, so that a short lease cannot make healthy servers look silent.
const SHORTEST_SILENCE: Duration = Duration::from_secs(1);

pub(crate) struct Remote {
    pub spread: Spread,
    pub recent_paths: RwLock<RecentPaths>,
    /// By part, its other holders: this server's own copy first, so that requests are few and full.
    pub(super) holders: ArcSwap<Vec<Vec<Arc<Courier>>>>,
    pub(super) dispatcher: Arc<Dispatcher>,
    dispatching: OnceLock<AbortHandle>,
    peer_count: AtomicUsize,
    link: OnceLock<(PeerId, Link)>,
    known: RwLock<Known>,
}

struct Known {
    roster: Roster,
    couriers: BTreeMap<PeerId, Arc<Courier>>,
}

impl Remote {
    pub fn new(spread: Spread, options: &Options) -> Self {
        // A pin ends by its own server's deadline, so only a stuck server outlasts this patience.
        let (silence, patience) =
            ((options.lease / 2).max(SHORTEST_SILENCE), options.pin_deadline + options.lease);
        let roster = Roster::new(spread.copies, silence, patience, Instant::now());
        let known = RwLock::new(Known { roster, couriers: BTreeMap::new() });
        let (recent_paths, holders, dispatcher, dispatching, peer_count, link) = Default::default();
        Self { spread, recent_paths, holders, dispatcher, dispatching, peer_count, link, known }
    }

    pub fn connect(&self, me: PeerId, link: &Link) {
        self.link.get_or_init(|| (me, link.clone()));
        let dispatch = || self.dispatcher.clone().run(link.clone(), self.spread.first_holders());
        self.dispatching.get_or_init(|| link.runtime.spawn(dispatch()).abort_handle());
    }

    pub fn link(&self) -> Result<&Link> {
        let connected = self.link.get().map(|(_, link)| link);
        connected.ok_or_else(|| Code::Unavailable.because("the store has no peers yet"))
    }

    pub fn own_report(&self, base: &Base) -> Report {
        let parts = base.held().into_iter().filter(|part| part.id != PartId::TOP);
        Report {
            server: self.link.get().map_or(0, |&(me, _)| me),
            copy: self.spread.copy,
            holds: self.spread.holds.clone(),
            permits: base.started(),
            folded: parts.map(|part| (part.id, part.folding().folded)).collect(),
        }
    }

    pub fn hear(&self, report: Report) -> Result<()> {
        self.link()?;
        let mut known = self.known.write();
        if !report.folded.is_empty() {
            let start = || Arc::new(Courier::new(report.server));
            let late_at = Instant::now() + late_after(self.peer_count.load(Relaxed));
            known.couriers.entry(report.server).or_insert_with(start).expect_report(late_at);
        }
        let has_moved = match known.roster.reports.get(&report.server) {
            Some((_, last)) => {
                last.copy != report.copy || !last.folded.keys().eq(report.folded.keys())
            }
            None => !report.folded.is_empty(),
        };
        known.roster.reports.insert(report.server, (Instant::now(), report));
        if has_moved {
            self.holders.store(Arc::new(known.holders(&self.spread)));
        }
        Ok(())
    }

    pub fn due_for_reports(&self, own: &Report, peers: &[PeerId]) -> Vec<PeerId> {
        self.peer_count.store(peers.len(), Relaxed);
        self.known.read().roster.due(own, self.spread.parts, peers, Instant::now())
    }

    pub async fn trade_reports(&self, peer: PeerId, own: Report) -> Result<()> {
        self.hear(self.link()?.ask(peer, &Request::Report(own)).await?)
    }

    /// The recent reports of the other servers that hold `part`.
    pub fn reports_of(&self, part: PartId) -> Vec<Report> {
        let known = self.known.read();
        let reports = known.roster.recent(Instant::now());
        reports.filter(|report| report.folded.contains_key(&part)).cloned().collect()
    }

    /// How far this server, which permits `own`, may fold its parts.
    pub fn horizon(&self, own: BlockNumber) -> BlockNumber {
        let Ok(link) = self.link() else { return BlockNumber(0) };
        let peers = link.peers.ids();
        self.known.write().roster.horizon(own, &peers, Instant::now())
    }

    /// Every block with a lower number has left the window, on some server and so for good.
    pub fn pruned_below(&self) -> BlockNumber {
        let known = self.known.read();
        known.roster.reports.values().map(|(_, report)| report.permits).max().unwrap_or_default()
    }

    /// A view must descend from this block to be read here. Its holders fold past a pin only if
    /// they have passed this server over.
    pub fn readable_from(&self, own: &Report) -> BlockNumber {
        let (known, now) = (self.known.read(), Instant::now());
        let least_folded = |part| {
            let reports = known.roster.recent(now).chain([own]);
            reports.filter_map(|report| report.folded.get(&part).copied()).min()
        };
        (1..=self.spread.parts).map(PartId).filter_map(least_folded).max().unwrap_or_default()
    }

    /// The newest block that a majority of the copies of every part has folded.
    pub fn folded_by_majority(&self, own: &Report) -> BlockNumber {
        let known = self.known.read();
        let parts = (1..=self.spread.parts).map(PartId);
        parts.map(|part| known.roster.folded_by_majority(part, own)).min().unwrap_or_default()
    }
}

impl Drop for Remote {
    fn drop(&mut self) {
        self.dispatching.get().inspect(|task| task.abort());
    }
}

impl Known {
    fn holders(&self, spread: &Spread) -> Vec<Vec<Arc<Courier>>> {
        let report = |server| &self.roster.reports[server].1;
        let mut couriers: Vec<_> = self.couriers.iter().collect();
        couriers.sort_by_key(|(server, _)| report(server).copy.wrapping_sub(spread.copy));
        let mut holders = vec![Vec::new(); usize::from(spread.parts) + 1];
        for (server, courier) in couriers {
            for part in report(server).folded.keys() {
                holders.get_mut(part.at()).into_iter().for_each(|of| of.push(courier.clone()));
            }
        }
        holders
    }
}
