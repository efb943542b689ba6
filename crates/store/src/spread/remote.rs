//! Reads a part from whichever of its holders answers first with a reply that can be used.

use super::{Report, Spread, ahead::ReadAhead, courier::Courier, roster::Roster};
use crate::Options;
use crate::base::query::{Query, Reply};
use crate::base::{Base, PartId};
use crate::peers::{Link, PeerId, Request};
use forkwood_trees::{BlockNumber, Code, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::RwLock;
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// How long a read looks for a usable copy before it fails.
const READ_DEADLINE: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(20);
/// A holder whose last report is older is asked last.
const LATE_REPORT: Duration = Duration::from_secs(1);

/// This server's picture of the other servers of a spread base.
pub(crate) struct Remote {
    pub spread: Spread,
    pub read_ahead: RwLock<ReadAhead>,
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
        let (silence, patience) = (options.lease / 2, options.pin_deadline + options.lease);
        let roster = Roster::new(spread.copies, silence, patience, Instant::now());
        let known = RwLock::new(Known { roster, couriers: BTreeMap::new() });
        Self { spread, read_ahead: RwLock::default(), link: OnceLock::new(), known }
    }

    pub fn connect(&self, me: PeerId, link: &Link) {
        self.link.get_or_init(|| (me, link.clone()));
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
        let (link, mut known) = (self.link()?, self.known.write());
        if !report.folded.is_empty() {
            let start = || Arc::new(Courier::start(link.clone(), report.server));
            known.couriers.entry(report.server).or_insert_with(start);
        }
        known.roster.reports.insert(report.server, (Instant::now(), report));
        Ok(())
    }

    /// Trades reports with one server, unless it lately held nothing: then it needs none.
    pub async fn trade_reports(&self, peer: PeerId, own: Report) -> Result<()> {
        let holds_nothing = |report: &Report| {
            report.server == peer && report.holds.is_empty() && report.folded.is_empty()
        };
        if self.known.read().roster.recent(Instant::now()).any(holds_nothing) {
            return Ok(());
        }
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

    /// The newest block that a majority of the copies of every part has folded.
    pub fn folded_by_majority(&self, own: &Report) -> BlockNumber {
        let known = self.known.read();
        let parts = (1..=self.spread.parts).map(PartId);
        parts.map(|part| known.roster.folded_by_majority(part, own)).min().unwrap_or_default()
    }

    /// The first reply that passes `check`. The error is `BlockPruned` if a check said so last.
    pub async fn read(
        &self,
        query: Query,
        check: impl Fn(&Query, &Reply) -> Result<()>,
    ) -> Result<Reply> {
        let (query, deadline) = (Arc::new(query), Instant::now() + READ_DEADLINE);
        loop {
            match self.hedged(&query, &check).await {
                Err(error) if Instant::now() >= deadline => {
                    let message = format!("no copy of the base's {} can be used", query.part);
                    let passed = error.code == Code::BlockPruned;
                    let code = if passed { error.code } else { Code::Unavailable };
                    return Err(code.because(format!("{message}: {}", error.message)));
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
                reply => return reply,
            }
        }
    }

    /// Asks the holders in turn, each as soon as the one before has failed or is late.
    async fn hedged(
        &self,
        query: &Arc<Query>,
        check: impl Fn(&Query, &Reply) -> Result<()>,
    ) -> Result<Reply> {
        let holders = self.holders(query.part);
        let ask = |turn: usize| {
            let reply = holders[turn].ask(query.clone());
            async move { (turn, reply.await) }
        };
        let mut asked = FuturesUnordered::new();
        let mut failure = Code::Unavailable.because("no server is known to hold it");
        for turn in 0.. {
            let delay = match holders.get(turn) {
                Some(holder) => {
                    asked.push(ask(turn));
                    holder.hedge_delay()
                }
                None => READ_DEADLINE,
            };
            let (answered, reply) = match tokio::time::timeout(delay, asked.next()).await {
                Ok(Some(answer)) => answer,
                Ok(None) => break,
                Err(_) if turn < holders.len() => continue,
                Err(_) => break,
            };
            match reply.and_then(|reply| check(query, &reply).map(|()| reply)) {
                Ok(reply) => {
                    holders[..answered].iter().for_each(|outrun| outrun.shun());
                    return Ok(reply);
                }
                Err(_) if failure.code == Code::BlockPruned => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// Healthy holders first, and of those this server's own copy.
    fn holders(&self, part: PartId) -> SmallVec<[Arc<Courier>; 5]> {
        let (known, now) = (self.known.read(), Instant::now());
        let mut ranked = SmallVec::<[_; 5]>::new();
        for (server, courier) in &known.couriers {
            let (heard_at, report) = &known.roster.reports[server];
            if report.folded.contains_key(&part) {
                let zones_away = report.copy.wrapping_sub(self.spread.copy);
                let rank = (now - *heard_at > LATE_REPORT, courier.is_shunned(now), zones_away);
                ranked.push((rank, courier));
            }
        }
        ranked.sort_by_key(|&(rank, _)| rank);
        ranked.into_iter().map(|(_, courier)| courier.clone()).collect()
    }
}
