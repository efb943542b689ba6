//! Choosing a server for a new fork.
//!
//! A fork that re-executes a block shares its work with all the others on its server, so it goes to
//! a near server among those that gather validators, and stays until that says that it is crowded.
//! A fork that builds wants cores of its own, so it goes round a few other servers, nearest first,
//! with a limit on how busy they may be, which it raises until one takes it. The server checks the
//! limit as it counts the fork, which holds even when all builders ask at once. Either kind goes to
//! a server on its own machine first, and otherwise keeps off a slow one.

use crate::{
    Client, Fork,
    client::SHORT_LIST_LIFE,
    connection::{Failure, run_to_end},
    distance,
    ids::fresh_id,
    pipeline::{Pipeline, attach},
    proto,
    servers::{self, Link, Purpose, Seat},
    turns::Turn,
    wire::ResponseBody,
};
use forkwood_trees::{BlockNumber, Code, Parent, Result};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// Servers that are asked, and how often in all. Each time costs a round trip.
const CANDIDATES: usize = 8;
const OFFERS: usize = 22;
/// The most that a client spends on the round trips of refusals. A busy server costs it less.
const REFUSALS_TIME: Duration = Duration::from_millis(100);
/// The first offer to each holds out for four idle cores, on which a builder hashes side by side.
const FIRST_LIMIT_PERCENT: u64 = 25;
/// Refusals after which the limit rises, to just above the least load that they showed. All who ask
/// at once then raise it in step, and the servers fill evenly.
const OFFERS_PER_LIMIT: usize = 2;

enum Offer {
    Taken(Fork),
    Busy { load_percent: u64 },
}

impl Client {
    /// Forks a block, or the tip. An unwritten fork is also how to pin a snapshot.
    pub async fn fork(&self, block: Option<BlockNumber>) -> Result<Fork> {
        self.fork_on(block.map(Parent::Block)).await
    }

    pub(crate) async fn fork_on(&self, parent: Option<Parent>) -> Result<Fork> {
        let mut were_well = self.known_links();
        were_well.retain(|link| !link.is_slow());
        let fork = self.place(parent).await?;
        // A server may say only as the fork opens that it is slow. Nothing is lost yet by moving.
        let has_slowed = |link: &Arc<Link>| link.server.id == fork.server() && link.is_slow();
        if were_well.len() > 1 && were_well.iter().any(has_slowed) {
            return Ok(self.place(parent).await.unwrap_or(fork));
        }
        Ok(fork)
    }

    async fn place(&self, parent: Option<Parent>) -> Result<Fork> {
        let builds = self.builds();
        self.measure_distances(if builds { Purpose::Build } else { Purpose::Fork });
        if builds
            && !self.is_archived(parent)
            && !matches!(parent, Some(Parent::Proposal(id)) if self.cluster.proposals.is_secret(id))
            && let Some(fork) = self.fork_where_there_is_room(parent).await
        {
            return Ok(fork);
        }
        let open = async |turn: Turn| match self.offer(&turn, parent, None).await? {
            Offer::Taken(fork) => Ok(fork),
            Offer::Busy { .. } => Err(Failure::Refused(Code::Overloaded.because("it is busy"))),
        };
        self.on_first_with(parent, Purpose::Fork, open).await
    }

    /// Where a validator would go from `own`: the best other server, if that is as fit.
    pub(crate) fn server_beside(&self, own: &Link) -> Option<Arc<Link>> {
        let mut links = self.links();
        links.retain(|link| link.server != own.server && !link.is_slow() && !own.is_own());
        servers::rank(&mut links, Purpose::Fork);
        links.into_iter().next().filter(|it| it.class(Purpose::Fork) <= own.class(Purpose::Fork))
    }

    /// Says that this client validates or reads, whatever its writes look like. Its forks then go
    /// to its favourite without dialling others in search of a core, and from now on it keeps its
    /// connections ready for them.
    pub fn expect_no_building(&self) {
        if self.cluster.said_it_builds.lock().replace(false) != Some(false) {
            self.keep_warm();
        }
    }

    /// Says that this client's forks share no work with others, so each should have idle cores.
    pub fn expect_building(&self) {
        *self.cluster.said_it_builds.lock() = Some(true);
    }

    /// Whether what it reads may be a builder's secret. Unlike [`Self::builds`], it guesses nothing.
    pub(crate) fn may_build(&self) -> bool {
        self.cluster.said_it_builds.lock().unwrap_or(self.cluster.may_publish)
    }

    pub(crate) fn builds(&self) -> bool {
        let guess = || {
            // A validator that was sent away from the others would never see a write known again.
            let is_gathered = self.links().iter().any(|link| link.is_for_validators.load(Relaxed));
            self.cluster.builds.load(Relaxed) && (self.cluster.may_publish || !is_gathered)
        };
        let said = *self.cluster.said_it_builds.lock();
        said.unwrap_or_else(guess)
    }

    /// Measures in the background, so only later forks gain by it.
    pub(crate) fn measure_distances(&self, purpose: Purpose) {
        let mut links = self.links();
        servers::rank(&mut links, purpose);
        let best = links.first().map(|link| link.tier());
        links.retain(|link| Some(link.tier()) == best);
        if links.len() > 1 {
            for link in links.into_iter().take(CANDIDATES).filter(|link| link.claim_measuring()) {
                tokio::spawn(distance::measure(link));
            }
        }
    }

    async fn fork_where_there_is_room(&self, parent: Option<Parent>) -> Option<Fork> {
        let links = servers::for_a_builder(self.links(), CANDIDATES);
        if links.len() < 2 && links.first()?.distance().is_none() {
            return None;
        }
        let mut too_busy_percent = FIRST_LIMIT_PERCENT;
        let mut refusals = Vec::new();
        let mut round_trip =
            links.iter().filter_map(|link| link.ping_time()).min().unwrap_or_default();
        for (link, offers) in links.iter().cycle().zip(1..=OFFERS) {
            if link.health.is_penalised() {
                continue;
            }
            let turn = Turn::after_detours(link, 0);
            let (may_refuse, asked) = (round_trip * offers as u32 <= REFUSALS_TIME, Instant::now());
            let offered = tokio::select! {
                biased;
                offered = self.offer(&turn, parent, may_refuse.then_some(too_busy_percent)) => offered,
                () = link.health.falls_silent() => Err(Failure::Cut("it is silent".into())),
            };
            match offered {
                Ok(Offer::Taken(fork)) => {
                    link.favour();
                    return Some(fork);
                }
                Ok(Offer::Busy { load_percent }) => {
                    round_trip = round_trip.min(asked.elapsed());
                    refusals.push(load_percent);
                    if refusals.len() >= OFFERS_PER_LIMIT && offers >= links.len() {
                        let least = refusals.drain(..).fold(load_percent, u64::min);
                        too_busy_percent = least.saturating_add(least / 8 + 1);
                    }
                }
                Err(Failure::Refused(error))
                    if matches!(
                        error.code,
                        Code::BlockNotFound | Code::BlockPruned | Code::ForkNotFound
                    ) =>
                {
                    return None;
                }
                Err(failure) => _ = turn.failed(&failure),
            }
        }
        None
    }

    async fn offer(
        &self,
        turn: &Turn,
        parent: Option<Parent>,
        too_busy_percent: Option<u64>,
    ) -> Result<Offer, Failure> {
        let (client, seat) = (self.clone(), Seat::take(&turn.link));
        let turn = turn.clone().validating(*self.cluster.said_it_builds.lock() == Some(false));
        // If the caller gives up, the fork is dropped as it opens, which closes it.
        run_to_end(async move { client.open(&turn, seat, parent, too_busy_percent).await }).await
    }

    async fn open(
        &self,
        turn: &Turn,
        seat: Seat,
        parent: Option<Parent>,
        too_busy_percent: Option<u64>,
    ) -> Result<Offer, Failure> {
        let resume_token = fresh_id();
        let (block, proposal) = match parent {
            Some(Parent::Block(block)) => (Some(block.0), Vec::new()),
            Some(Parent::Proposal(id)) => (None, id.0.to_be_bytes().into()),
            None => (None, Vec::new()),
        };
        let open = Some(proto::Open {
            block,
            proposal,
            too_busy_percent,
            resume_token: resume_token.to_be_bytes().into(),
            timed: true,
        });
        let (call, response) = attach(turn, proto::ForkRequest { open, ..<_>::default() }).await?;
        Ok(match response.body {
            ResponseBody::Opened { fork, base, is_crowded, proposal } => {
                if is_crowded {
                    self.links().iter().for_each(|link| link.draw_again());
                    turn.link.note_crowded();
                    self.refresh_servers_if_due(SHORT_LIST_LIFE);
                }
                Offer::Taken(Fork(Pipeline::spawn(
                    self.on_any(),
                    seat,
                    call,
                    fork,
                    resume_token,
                    base,
                    proposal,
                )))
            }
            ResponseBody::Busy { load_percent } => Offer::Busy { load_percent },
            _ => return Err(Failure::Refused(Code::Unavailable.because("the fork did not open"))),
        })
    }
}
