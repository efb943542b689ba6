//! The calls that name a proposal.

use super::effects::has_become;
use crate::{
    api::blocks::room_for_commit,
    gauges::lag::MaxLag,
    settings::credentials::Access,
    state::node::{Caller, Node},
};
use forkwood_control::Fate;
use forkwood_proto::{proto, wire::id_from_bytes};
use forkwood_store::{Command, Loss, Owner, ProposalHandle, ProposalLease, ProposalUse, Verdict};
use forkwood_trees::{AttemptId, ChainVersion, Code, ProposalId, Result};
use std::{
    pin::pin,
    sync::Arc,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};
use tokio::time::sleep_until;

/// How long a call waits for the log to catch up with the servers: a heartbeat, and a roll call's
/// two entries.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(4);
/// While every server is heard from, the verdict is only slow, so it waits up to this many times.
const VERDICT_WAITS: u32 = 5;

impl Caller {
    /// The owner of this caller's forks and proposals.
    pub fn owner(&self) -> Owner {
        let name = self.identity.name.clone();
        match self.identity.require(Access::Proposer) {
            Ok(()) => Owner::Builder(name),
            Err(_) => Owner::Reader(name),
        }
    }
}

impl Node {
    pub fn proposal_leases(&self) -> Vec<ProposalLease> {
        self.replica.store().map(|store| store.proposal_leases()).unwrap_or_default()
    }

    pub fn list_proposals(&self) -> Vec<proto::ForkInfo> {
        let info = |lease: ProposalLease| proto::ForkInfo {
            id: lease.id.to_string(),
            owner: match lease.owner {
                Owner::Reader(name) | Owner::Builder(name) => name,
                Owner::Local => "(this server)".into(),
            },
            base: lease.base.number.0,
            bytes: lease.holdings.iter().map(|holding| holding.bytes).sum(),
            idle_ms: lease.idle.as_millis() as u64,
            age_ms: lease.age.as_millis() as u64,
        };
        self.proposal_leases().into_iter().map(info).collect()
    }

    /// Finds a proposal here or on a peer. One whose commit was acknowledged is never denied.
    pub async fn proposal(
        &self,
        id: ProposalId,
        caller: &Caller,
        max_lag: MaxLag,
    ) -> Result<ProposalHandle> {
        self.proposal_to(ProposalUse::Look, id, caller, max_lag).await
    }

    /// [`Node::proposal`] for an answer that its commit changes. It is the block if that commit was
    /// acknowledged before this call.
    pub async fn current_proposal(
        &self,
        id: ProposalId,
        caller: &Caller,
        max_lag: MaxLag,
    ) -> Result<ProposalHandle> {
        // The first look renews the lease, even while there is no leader.
        if self.proposal(id, caller, max_lag).await?.describe().block.is_none() {
            drop(self.current(max_lag).await?);
        }
        self.proposal(id, caller, max_lag).await
    }

    async fn proposal_to(
        &self,
        purpose: ProposalUse,
        id: ProposalId,
        caller: &Caller,
        max_lag: MaxLag,
    ) -> Result<ProposalHandle> {
        let mut in_vain = pin!(self.until_no_verdict_is_due());
        loop {
            let (seen, is_undecided) = (self.replica.custody(), AtomicBool::new(false));
            let judge = async |denials| {
                drop(self.current(max_lag).await?);
                let fate = self.replica.fate(id, &denials);
                is_undecided.store(fate == Fate::Undecided, Relaxed);
                loss_by(fate, id)
            };
            let give_up = async |command| {
                if caller.identity.require(Access::Committer).is_err() {
                    self.readers_entries.take(Instant::now())?;
                }
                if self.config.mirror.is_some() {
                    return Err(self.replica.have_denied(id).await);
                }
                self.submit_in_turn(command, caller, ()).await
            };
            let (store, owner) = (self.replica.store()?, caller.owner());
            let found =
                store.proposal_or_give_up(id, purpose, owner, &caller.cpu, judge, give_up).await;
            drop(store);
            if let Some(block) = found.as_ref().ok().and_then(|found| found.describe().block) {
                self.replica.store()?.load(block).await?;
            }
            if found.is_ok() || !is_undecided.into_inner() {
                return found;
            }
            tokio::select! {
                biased;
                () = &mut in_vain => return found,
                () = self.replica.custody_after(&seen) => {}
            }
        }
    }

    /// The time counts from this call.
    fn until_no_verdict_is_due(&self) -> impl Future<Output = ()> {
        let began = tokio::time::Instant::now();
        async move {
            for waits in 1..=VERDICT_WAITS {
                sleep_until(began + waits * VERDICT_TIMEOUT).await;
                if self.replica.load_reports(VERDICT_TIMEOUT).len() < self.replica.members().len() {
                    return;
                }
            }
        }
    }

    pub async fn commit_proposal(
        &self,
        request: proto::CommitProposalRequest,
        caller: &Caller,
        max_lag: MaxLag,
    ) -> Verdict {
        let started = Instant::now();
        let id = ProposalId(id_from_bytes(&request.proposal)?);
        let commit = request.commit.unwrap_or_default();
        let attempt = AttemptId(id_from_bytes(&commit.attempt)?);
        let roots = commit.expected_roots()?;
        let reused = || {
            Code::InvalidArgument
                .because(format!("attempt {attempt} has been used for something else"))
        };
        self.check_lag(max_lag)?;
        let Some(proposal) = self.proposal_unless_absorbed(id, caller, max_lag).await? else {
            let refusal = Command::Recommit { attempt, proposal: id };
            return self.submit_in_turn(refusal, caller, ()).await.and_then(|_| Err(reused()));
        };
        let trees = proposal.describe().trees;
        roots.check(&trees)?;
        if !roots.are_complete(trees.len()) {
            self.check_is_trusted(&proposal, request.squash, max_lag).await?;
        }
        let counts = match request.squash {
            true => proposal.squashed_change_counts(),
            false => proposal.change_counts(),
        };
        self.admit_block(counts)?;
        let room = Arc::new(room_for_commit(&caller.connection, counts).await?);
        let version = commit.if_version.map(ChainVersion);
        let submit = |command: Command| {
            self.submit_in_turn(command.if_version(version), caller, room.clone())
        };
        let block = match request.squash {
            true => proposal.squash_through(attempt, commit.metadata, submit).await,
            false => submit(proposal.commit_command(attempt, commit.metadata).await?).await,
        };
        self.timings.commit.observe(started.elapsed());
        let block = block?;
        has_become(self, id, &block).await?.then_some(block).ok_or_else(reused)
    }

    /// A proposer chooses the id that it gives out, so only roots tie it to what was voted for.
    async fn check_is_trusted(
        &self,
        proposal: &ProposalHandle,
        squash: bool,
        max_lag: MaxLag,
    ) -> Result<()> {
        if proposal.has_untrusted_writes(squash) {
            // They may be a block already.
            drop(self.current(max_lag).await?);
        }
        if !proposal.has_untrusted_writes(squash) {
            return Ok(());
        }
        Err(Code::InvalidArgument.because(
            "the block would have a proposer's writes, so its commit must name the root and the \
             size of every tree, as they were voted for",
        ))
    }

    /// The log refuses the commit of an absorbed proposal, whether or not any server still has it.
    async fn proposal_unless_absorbed(
        &self,
        id: ProposalId,
        caller: &Caller,
        max_lag: MaxLag,
    ) -> Result<Option<ProposalHandle>> {
        if self.replica.store()?.is_absorbed(id).await? {
            return Ok(None);
        }
        match self.proposal_to(ProposalUse::Commit, id, caller, max_lag).await {
            // This server may have applied the squash only during the search.
            Err(_) if self.replica.store()?.is_absorbed(id).await? => Ok(None),
            found => found.map(Some),
        }
    }
}

fn loss_by(fate: Fate, id: ProposalId) -> Result<Loss> {
    let why = match fate {
        Fate::Absent => return Ok(Loss::Certain),
        Fate::Lost => return Ok(Loss::Presumed),
        Fate::Awaits(server) => format!(
            "server {server} may have proposal {id}, and cannot be asked; ask again when it is back, \
             or has been away for longer than a lease"
        ),
        Fate::Undecided => format!(
            "no server offers proposal {id}, and not all have told the leader yet whether they have \
             it; ask again"
        ),
    };
    Err(Code::Unavailable.because(why))
}
