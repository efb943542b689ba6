//! Using a proposal by its id: forking, publishing and committing it.

mod bases;
mod inventory;
pub(crate) mod keepers;
mod spare_copies;
mod squash;
mod transfer;

pub(crate) use bases::Bases;
pub(crate) use transfer::Fetches;

use crate::proposals::keepers::Absence;
use crate::proposals::transfer::{Fetched, Missing, unknown};
use crate::{Inner, Store};
use forkwood_forks::fork::Fork;
use forkwood_forks::owner::Owner;
use forkwood_forks::proposal::{ProposalLease, Sealed, lost};
use forkwood_forks::view::{ChangeCounts, Snapshot, View};
use forkwood_sched::{Share, unless_reads_hang};
use forkwood_state::command::{Command, Verdict};
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Denials, Error, Header, Parent, Proposal, ProposalId, Result,
};
use std::pin::pin;
use std::sync::Arc;

/// A proposal that its caller may use. Holding this keeps the proposal alive.
pub struct ProposalHandle {
    store: Store,
    owner: Owner,
    id: ProposalId,
    found: Found,
}

/// What a proposal is looked up for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposalUse {
    /// To describe, read, fork or publish it.
    Look,
    /// To commit it. `fork_not_found` must then also hold for a commit that is on its way to the log.
    Commit,
}

/// What the log says of a proposal that no server has offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Loss {
    /// No server has a published copy.
    Certain,
    /// One that is no longer waited for may have, so the proposal must be given up first.
    Presumed,
}

#[derive(Clone)]
pub(crate) enum Found {
    Sealed(Arc<Sealed>),
    Committed(Arc<Header>),
}

impl Store {
    /// The disk that a commit's layer will take, if a fork or a proposal here has made it.
    pub fn layer_bytes_of(&self, command: &Command) -> Option<u64> {
        let candidate = command.candidate()?;
        if let Some(squash) = command.squash() {
            return self.inner.squashed_layer_bytes(candidate, squash);
        }
        self.inner.drafting_of(candidate, command)?.disk_bytes()
    }

    /// The proposal with this id, or `fork_not_found`. Asking renews its lease.
    pub async fn proposal(&self, id: ProposalId) -> Result<ProposalHandle> {
        self.proposal_for(id, Owner::Local, &Share::default()).await
    }

    /// [`Store::proposal`] for a client, who cannot tell another's secret from an unknown id. One
    /// that is published elsewhere is fetched, on the client's `share`.
    pub async fn proposal_for(
        &self,
        id: ProposalId,
        owner: Owner,
        share: &Share,
    ) -> Result<ProposalHandle> {
        let found = self.inner.find_proposal(id, &owner, share).await?;
        Ok(ProposalHandle { store: self.clone(), owner, id, found })
    }

    /// [`Store::proposal_for`] for a server of a cluster, where only the log can say that a proposal
    /// is lost. If no server offers it, `judge` catches up with the log and gives its verdict, or
    /// fails while there is none. `submit` logs a command after which nobody can commit it.
    pub async fn proposal_or_give_up(
        &self,
        id: ProposalId,
        purpose: ProposalUse,
        owner: Owner,
        share: &Share,
        judge: impl AsyncFnOnce(Denials) -> Result<Loss>,
        submit: impl AsyncFnOnce(Command) -> Verdict,
    ) -> Result<ProposalHandle> {
        let is_commit = purpose == ProposalUse::Commit;
        let found = match self.inner.find_proposal(id, &owner, share).await {
            // It is not given up, since a client comes here after the briefest silence of its home.
            Err(Missing::Absent(absence))
                if is_commit && absence.secret_of.as_ref() == Some(&owner) =>
            {
                return Err(Code::Unavailable.because(format!(
                    "proposal {id} is not published, so only the server that sealed it can commit \
                     it; that server still has it"
                )));
            }
            // Without its home's word, this would tell an unknown id from a secret.
            Err(Missing::Absent(absence))
                if absence.has_heard_its_home() && self.has_given_up(&absence).await? =>
            {
                return Err(unknown(id));
            }
            Err(Missing::Absent(absence)) => {
                let loss = judge(absence.denials.clone()).await;
                match self.block_of(id).await? {
                    Some(block) => Found::Committed(block),
                    None if loss? == Loss::Certain && !is_commit => return Err(unknown(id)),
                    None => self.give_up(absence, submit).await?.ok_or_else(|| unknown(id))?,
                }
            }
            // This server has dropped its only copy, but may have sent a commit of it before.
            Err(Missing::Failed(loss)) if is_commit && loss.code == Code::ForkNotFound => {
                self.give_up(Absence::of(id), submit).await?.ok_or(loss)?
            }
            found => found?,
        };
        Ok(ProposalHandle { store: self.clone(), owner, id, found })
    }

    async fn has_given_up(&self, absence: &Absence) -> Result<bool> {
        let Some(proposal) = absence.to_give_up() else { return Ok(false) };
        unless_reads_hang(self.inner.look_up(|chain| chain.is_given_up(proposal)).fetch()).await?
    }

    /// Has the log decide. `None` if the proposal can never become a block.
    async fn give_up(
        &self,
        absence: Absence,
        submit: impl AsyncFnOnce(Command) -> Verdict,
    ) -> Result<Option<Found>> {
        let Some(proposal) = absence.to_give_up() else { return Ok(None) };
        let is_lost = |refusal: Error| refusal.code == Code::ForkNotFound;
        if self.has_given_up(&absence).await?
            || submit(Command::GiveUp { proposal }).await.is_err_and(is_lost)
        {
            return Ok(None);
        }
        // Its commit may have come first.
        let block = self.block_of(absence.id).await?.ok_or_else(|| undecided(absence.id))?;
        Ok(Some(Found::Committed(block)))
    }

    /// The block that a proposal became, if this store has applied its commit.
    pub async fn block_of(&self, id: ProposalId) -> Result<Option<Arc<Header>>> {
        unless_reads_hang(self.inner.look_up(|chain| chain.block_of(id)).fetch()).await?
    }

    /// Those of `names` that are the block of `base`. A committed proposal and its block are one.
    pub(crate) async fn names_of(&self, base: &View, names: Vec<Parent>) -> Result<Vec<Parent>> {
        let resolve = async |name| match name {
            Parent::Proposal(id) => {
                Ok(self.block_of(id).await?.map_or(name, |it| it.number.into()))
            }
            Parent::Block(_) => Ok::<_, Error>(name),
        };
        let (own, mut same) = (base.block.name(), Vec::new());
        for name in names {
            if name == own || resolve(name).await? == resolve(own).await? {
                same.push(name);
            }
        }
        Ok(same)
    }

    /// Ends `owner`'s lease. The proposal goes unless another has one, or something builds on it.
    pub fn release_proposal(&self, id: ProposalId, owner: &Owner) {
        self.inner.proposals.release(id, owner);
    }

    /// Whether [`Store::end_proposals`] has ended the proposal, and no peer has given a copy since.
    pub fn has_ended(&self, id: ProposalId) -> bool {
        self.inner.proposals.was_ended(id)
    }

    /// Loses every proposal here that is not committed, and the forks of those.
    pub fn end_proposals(&self, reason: &str) {
        self.inner.proposals.end_all(reason);
    }

    /// Who keeps which proposals alive.
    pub fn proposal_leases(&self) -> Vec<ProposalLease> {
        self.inner.proposals.leases(self.tip().number)
    }
}

impl ProposalHandle {
    /// The proposal's parent and roots, and the block that it became if it has.
    pub fn describe(&self) -> Proposal {
        match &self.found {
            Found::Sealed(sealed) => sealed.describe(),
            Found::Committed(block) => Proposal::committed(self.id, block),
        }
    }

    /// A fork whose commit wins only while the tip is the block that this proposal became.
    pub fn fork(&self) -> Result<Fork> {
        let (view, parent) = self.store.inner.view_of(self.id, &self.found)?;
        let mut fork = self.store.open_fork(view, parent)?;
        fork.set_owner(self.owner.clone())?;
        fork.proposal = Some(self.describe());
        Ok(fork)
    }

    /// The proposal's state, for reading. A read is `block_pruned` once the proposal is lost.
    pub fn snapshot(&self) -> Result<Snapshot> {
        self.store.inner.view_of(self.id, &self.found).map(|(view, _)| Snapshot(view))
    }

    /// Lets anyone fork and commit the proposal, on this store and its peers, and shares its work
    /// as [`Fork::publish`] does. Its uncommitted ancestors are published with it.
    ///
    /// It returns once peers keep it too, and is `outcome_unknown` if there are some and none does.
    /// They cannot copy a proposal whose base has left the window. Then it is `block_pruned`, and
    /// the proposal stays as secret or as open as it was.
    pub async fn publish(&self, share: &Share) -> Result<()> {
        let Found::Sealed(sealed) = &self.found else { return Ok(()) };
        let denied = || Code::PermissionDenied.because("a reader cannot publish a proposal");
        let publisher = self.owner.publisher().ok_or_else(denied)?.to_owned();
        if let Some(base) = self.store.inner.base_past_copying(sealed) {
            let is_open = sealed.is_published();
            // Peers may have taken their copies in time.
            if is_open && self.store.inner.have_peers_keep(sealed, publisher).await.is_ok() {
                return Ok(());
            }
            let state = if is_open { "published, with no known copy" } else { "secret" };
            return Err(Code::BlockPruned.because(format!(
                "proposal {} is on block {base}, which has left the window, so it can be neither \
                 copied to another server nor committed; it stays {state}",
                self.id
            )));
        }
        let (inner, name) = (self.store.inner.clone(), publisher.clone());
        let lineage = Vec::from_iter(sealed.uncommitted());
        let publish = async move {
            let mut opened = Vec::new();
            for each in lineage.iter().rev() {
                if !each.is_published() && inner.link.get().is_some() {
                    inner.proposals.reporting.add(each.id());
                    opened.push((each.id(), each.describe().parent));
                }
                each.publish(&inner.publications, &name).await;
            }
            inner.have_bases_pinned(opened).await;
        };
        share.run(Box::pin(publish)).await;
        self.store.inner.have_peers_keep(sealed, publisher).await
    }

    /// About how much memory the layers of the ancestors take that a publish would open with it.
    pub fn secret_ancestors_layer_bytes(&self) -> u64 {
        let Found::Sealed(sealed) = &self.found else { return 0 };
        let secret = sealed.uncommitted().skip(1).filter(|ancestor| !ancestor.is_published());
        secret.filter_map(|it| it.writes()).map(|(view, _)| view.change_counts().proof_bytes).sum()
    }

    /// Whether its commit, or its `squash`, would make a block of writes whose maker had no right
    /// to commit.
    pub fn has_untrusted_writes(&self, squash: bool) -> bool {
        let Found::Sealed(sealed) = &self.found else { return false };
        sealed.uncommitted().take(if squash { usize::MAX } else { 1 }).any(|it| it.is_untrusted)
    }

    /// How large a block the proposal would make. Nothing, if it is committed.
    pub fn change_counts(&self) -> ChangeCounts {
        let Found::Sealed(sealed) = &self.found else { return ChangeCounts::default() };
        sealed.writes().map(|(view, _)| view.change_counts()).unwrap_or_default()
    }

    /// As [`Fork::commit_command`]. If the proposal is committed, the verdict names its block.
    pub async fn commit_command(&self, attempt: AttemptId, metadata: Vec<u8>) -> Result<Command> {
        let fork = match &self.found {
            Found::Sealed(sealed) => self.fork_with_writes_of(sealed),
            Found::Committed(_) => None,
        };
        let Some(mut fork) = fork else {
            return Ok(Command::Recommit { attempt, proposal: self.id });
        };
        let undecided_if_lost = |error| self.undecided_if_lost(error);
        fork.command_as(Some(self.id), attempt, metadata).await.map_err(undecided_if_lost)
    }

    fn fork_with_writes_of(&self, sealed: &Sealed) -> Option<Fork> {
        let Inner { proposals, publications, .. } = &*self.store.inner;
        Fork::with_writes_of(sealed, self.owner.clone(), proposals.clone(), publications.clone())
    }

    fn undecided_if_lost(&self, error: Error) -> Error {
        match error.code {
            // Only this copy is known to be lost. A repeat looks for others, and then asks the log.
            Code::ForkNotFound if self.store.inner.link.get().is_some() => undecided(self.id),
            _ => error,
        }
    }

    /// Makes the proposal the next block of a store that stands alone, if its parent is the tip. If
    /// it has been committed before, this gives that block, or `stale_base` if a rewind has dropped
    /// it.
    pub async fn commit(&self, metadata: Vec<u8>) -> Verdict {
        let command = self.commit_command(AttemptId(rand::random()), metadata).await?;
        self.store.decide_alone(command).await
    }
}

impl Inner {
    /// Finds a proposal here or on a peer, and renews `owner`'s lease on it.
    pub(crate) async fn find_proposal(
        self: &Arc<Self>,
        id: ProposalId,
        owner: &Owner,
        share: &Share,
    ) -> Fetched {
        let found = self.search_for(id, owner, share).await?;
        if let Found::Sealed(sealed) = &found {
            self.check_is_still_offered(sealed).await?;
            self.proposals.renew(sealed, owner);
            self.pass_on_use(sealed, owner).await;
        }
        Ok(found)
    }

    async fn search_for(self: &Arc<Self>, id: ProposalId, owner: &Owner, share: &Share) -> Fetched {
        let search = pin!(async {
            match self.proposal_here(id, owner).await? {
                Some(found) => Ok(found),
                None => self.fetch_proposal(id, owner, share).await,
            }
        });
        unless_reads_hang(search).await?
    }

    pub(crate) async fn proposal_here(
        &self,
        id: ProposalId,
        owner: &Owner,
    ) -> Result<Option<Found>> {
        let held = self.proposals.get(id).filter(|it| it.is_open_to(owner) && !it.is_committed());
        if let Some(sealed) = held.clone().filter(|sealed| sealed.check_alive().is_ok()) {
            return Ok(Some(Found::Sealed(sealed)));
        }
        if let Some(block) = self.look_up(|chain| chain.block_of(id)).fetch().await? {
            return Ok(Some(Found::Committed(block)));
        }
        // A peer may have a sound copy of a published proposal that is lost here.
        let secret = held.filter(|sealed| !sealed.is_published() || self.link.get().is_none());
        secret.map_or(Ok(()), |sealed| sealed.check_alive()).map(|()| None)
    }

    /// The committed block under a proposal, if there are peers and it is too old for them to read.
    fn base_past_copying(&self, sealed: &Arc<Sealed>) -> Option<BlockNumber> {
        self.link.get().filter(|link| !link.peers.ids().is_empty())?;
        let first = sealed.uncommitted().last()?;
        let base = match first.writes()? {
            (_, Some(parent)) => parent.describe().block?,
            (view, None) => view.block.header.number,
        };
        // That an archive here can still read it is of no use to them.
        let is_pruned = !self.chain.read().is_readable(base);
        // Its own commit may have moved the window just now.
        (is_pruned && !first.is_committed()).then_some(base)
    }

    /// A view at the start of a proposal's trails, and the proposal unless it is committed.
    pub(crate) fn view_of(
        &self,
        id: ProposalId,
        found: &Found,
    ) -> Result<(View, Option<Arc<Sealed>>)> {
        match found {
            Found::Sealed(sealed) => Ok((sealed.start(), Some(sealed.clone()))),
            Found::Committed(block) => {
                let view = self.view(Some(block.number)).map_err(|it| lost(id, &it.message))?;
                Ok((view, None))
            }
        }
    }
}

fn undecided(id: ProposalId) -> Error {
    Code::Unavailable.because(format!(
        "no server offers proposal {id}, and the log has yet to say whether an earlier commit of it \
         won; ask again"
    ))
}
