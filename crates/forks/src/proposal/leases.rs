//! A store's proposals by id, and the leases that keep them alive.
//!
//! Each identity that uses a proposal has a lease of its own. So it can be charged for what it
//! keeps, and none can end what another relies on.

use super::Sealed;
use super::reporting::{PublishedProposals, Reporting};
use crate::owner::Owner;
use crate::trail::{Holding, Trail};
use forkwood_trees::{BlockNumber, Header, ProposalId, ServerId};
use parking_lot::Mutex;
use std::collections::{HashMap, HashSet};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

/// An identity's next lease ends the one that it has left unused for longest.
const MAX_LEASES_PER_OWNER: usize = 1024;

/// How much longer than a lease a spare copy is kept. The uses that come within this time of its
/// renewal then need not be passed on, so an ordinary slot sends no message for them.
fn margin(lease_time: Duration) -> Duration {
    lease_time / 4
}

/// A store's proposals and their leases. No lock is taken under another.
#[derive(Default)]
pub struct Proposals {
    /// The id of this server, with which the ids of its proposals start.
    pub server: OnceLock<ServerId>,
    pub reporting: Reporting,
    known: Mutex<HashMap<ProposalId, Weak<Sealed>>>,
    /// Those that [`Self::end_all`] has ended, and of which no copy has come since.
    ended: Mutex<HashSet<ProposalId>>,
    leases: Mutex<HashMap<Owner, HashMap<ProposalId, Lease>>>,
}

#[derive(Clone)]
struct Lease {
    sealed: Arc<Sealed>,
    first_use: Instant,
    last_use: Instant,
    /// The last use by its own client, until [`Proposals::take_used`] has seen it.
    untold_use: Option<Instant>,
    /// The last renewal by a peer, which lasts for a [`margin`] more than a lease.
    peers_use: Option<Instant>,
}

/// One identity's hold on one proposal.
#[derive(Clone, Debug)]
pub struct ProposalLease {
    /// Who used the proposal.
    pub owner: Owner,
    /// The proposal.
    pub id: ProposalId,
    /// The committed block that the proposal pins.
    pub base: Arc<Header>,
    /// The time since that identity took the lease.
    pub age: Duration,
    /// The time since that identity last used it.
    pub idle: Duration,
    /// Whether the chain has gone on without the proposal, which only a rewind could let win.
    pub is_outrun: bool,
    /// The memory that the lease keeps alive, alone or with others.
    pub holdings: Vec<Holding>,
}

impl Sealed {
    /// The block under this proposal and its uncommitted ancestors. `None` if one is just committed.
    pub fn committed_base(self: &Arc<Self>) -> Option<BlockNumber> {
        match self.uncommitted().last()?.writes()? {
            (_, Some(parent)) => parent.describe().block,
            (view, None) => Some(view.block.header.number),
        }
    }

    /// This proposal or its newest published ancestor, if the spare copies of that might not last for
    /// a lease after `used`. The caller must then renew them.
    pub fn take_renewal(
        self: &Arc<Self>,
        used: Instant,
        lease_time: Duration,
    ) -> Option<Arc<Self>> {
        let published = self.uncommitted().find(|it| it.is_published())?;
        let mut renewed = published.spares_renewed.lock();
        if used.saturating_duration_since(*renewed) < margin(lease_time) {
            return None;
        }
        *renewed = Instant::now();
        Some(published.clone())
    }
}

impl Proposals {
    pub(crate) fn new_id(&self) -> ProposalId {
        self.reporting.note_use();
        ProposalId::new(self.server.get().copied().unwrap_or_default(), rand::random())
    }

    /// Registers a proposal. If an earlier copy with its id is alive, that stays and is returned
    /// instead.
    pub fn add(&self, sealed: Arc<Sealed>) -> Arc<Sealed> {
        self.ended.lock().remove(&sealed.id());
        let mut known = self.known.lock();
        let slot = known.entry(sealed.id()).or_default();
        let earlier = slot.upgrade().filter(|earlier| earlier.check_alive().is_ok());
        let sealed = earlier.unwrap_or(sealed);
        *slot = Arc::downgrade(&sealed);
        sealed
    }

    pub fn get(&self, id: ProposalId) -> Option<Arc<Sealed>> {
        self.known.lock().get(&id)?.upgrade()
    }

    /// Starts or renews a lease. A committed proposal needs none, since the chain names its block.
    pub fn renew(&self, sealed: &Arc<Sealed>, owner: &Owner) {
        self.extend(sealed, owner, true);
    }

    /// [`Self::renew`] that is not passed on, or servers would keep each other's copies for ever.
    pub fn renew_for_peer(&self, sealed: &Arc<Sealed>, owner: &Owner) {
        self.extend(sealed, owner, false);
    }

    /// Each [renewal](Sealed::take_renewal) that builders' uses have made due, with its builder.
    pub fn take_used(&self, lease_time: Duration) -> Vec<(Arc<Sealed>, String)> {
        let mut used = Vec::new();
        for (owner, own) in self.leases.lock().iter_mut() {
            let Owner::Builder(builder) = owner else { continue };
            for Lease { sealed, untold_use, .. } in own.values_mut() {
                used.extend(untold_use.take().map(|at| (sealed.clone(), at, builder.clone())));
            }
        }
        used.into_iter()
            .filter_map(|(it, at, builder)| Some((it.take_renewal(at, lease_time)?, builder)))
            .collect()
    }

    fn extend(&self, sealed: &Arc<Sealed>, owner: &Owner, is_by_client: bool) {
        if sealed.is_committed() {
            return;
        }
        let last_use = Instant::now();
        let mut ended = None;
        let mut leases = self.leases.lock();
        let own = leases.entry(owner.clone()).or_default();
        let before = own.get(&sealed.id());
        let first_use = before.map_or(last_use, |lease| lease.first_use);
        let (untold_use, peers_use) = match is_by_client {
            true => (Some(last_use), before.and_then(|lease| lease.peers_use)),
            false => (before.and_then(|lease| lease.untold_use), Some(last_use)),
        };
        let lease = Lease { sealed: sealed.clone(), first_use, last_use, untold_use, peers_use };
        own.insert(sealed.id(), lease);
        if own.len() > MAX_LEASES_PER_OWNER {
            let oldest = own.iter().min_by_key(|(_, lease)| lease.last_use).map(|(id, _)| *id);
            ended = oldest.and_then(|id| own.remove(&id));
        }
        drop(leases);
        drop(ended);
    }

    pub fn release(&self, id: ProposalId, owner: &Owner) {
        let _freed_unlocked = self.leases.lock().get_mut(owner).and_then(|own| own.remove(&id));
    }

    /// `tip` must have been read before, or a proposal whose parent is just winning could seem outrun.
    pub fn leases(&self, tip: BlockNumber) -> Vec<ProposalLease> {
        let leases = self.leases.lock().clone();
        let of_owner = |(owner, own): (Owner, HashMap<ProposalId, Lease>)| {
            own.into_iter().map(move |(id, Lease { sealed, first_use, last_use, .. })| {
                ProposalLease {
                    owner: owner.clone(),
                    id,
                    base: sealed.block.ground().header.clone(),
                    age: first_use.elapsed(),
                    idle: last_use.elapsed(),
                    is_outrun: sealed.committed_base().is_some_and(|base| base < tip),
                    holdings: sealed.holdings(),
                }
            })
        };
        leases.into_iter().flat_map(of_owner).collect()
    }

    /// Counts the proposals that are alive and not committed.
    pub fn count(&self) -> usize {
        self.all().iter().filter(|sealed| !sealed.is_committed()).count()
    }

    pub fn published(&self) -> PublishedProposals {
        self.reporting.report(|| self.all())
    }

    /// Makes all that are not committed lost.
    pub fn end_all(&self, reason: &str) {
        for sealed in self.all().iter().filter(|sealed| !sealed.is_committed()) {
            sealed.block.revoke(reason.into());
            self.ended.lock().insert(sealed.id());
        }
    }

    pub fn was_ended(&self, id: ProposalId) -> bool {
        self.ended.lock().contains(&id)
    }

    /// Ends the leases that have run out, and those on proposals that are committed or lost.
    pub fn sweep(&self, lease_time: Duration) {
        let all = self.all();
        for sealed in all.iter().filter(|sealed| sealed.check_alive().is_ok()) {
            sealed.block.trails.iter().for_each(Trail::sweep);
            sealed.stage_if_next();
        }
        // `all` outlives this, so nothing is freed under the lock.
        self.leases.lock().retain(|_, own| {
            own.retain(|_, Lease { sealed, last_use, peers_use, .. }| {
                let is_spare =
                    peers_use.is_some_and(|at| at.elapsed() <= lease_time + margin(lease_time));
                (is_spare || last_use.elapsed() <= lease_time)
                    && !sealed.is_committed()
                    && sealed.block.revoked().is_none()
            });
            !own.is_empty()
        });
        self.known.lock().retain(|_, sealed| sealed.strong_count() > 0);
    }

    pub fn all(&self) -> Vec<Arc<Sealed>> {
        self.known.lock().values().filter_map(Weak::upgrade).collect()
    }
}
