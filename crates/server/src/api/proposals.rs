//! The calls that name a proposal.

use crate::{
    api::blocks::room_for_commit,
    gauges::lag::MaxLag,
    settings::credentials::Access,
    state::node::{Caller, Node},
};
use forkwood_proto::{proto, wire::id_from_bytes};
use forkwood_replica::Member;
use forkwood_store::{Owner, ProposalHandle, ProposalLease, ProposalUse, Verdict};
use forkwood_trees::{AttemptId, ChainVersion, Code, ProposalId, Result};
use std::time::Instant;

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

    async fn proposal_to(
        &self,
        purpose: ProposalUse,
        id: ProposalId,
        caller: &Caller,
        max_lag: MaxLag,
    ) -> Result<ProposalHandle> {
        // The search asks the members that this server knows, so a loss stands only if those are all.
        let asked = self.replica.members();
        let check_all_were_asked = async || {
            let store = self.current(max_lag).await?;
            match self.replica.members().iter().find(|member| !asked.contains(member)) {
                Some(Member { id: server, .. }) => Err(Code::Unavailable.because(format!(
                    "server {server} has just joined, and may have proposal {id}"
                ))),
                None => Ok(store),
            }
        };
        let give_up = async |command| {
            check_all_were_asked().await?;
            if caller.identity.require(Access::Committer).is_err() {
                self.readers_entries.take(Instant::now())?;
            }
            self.submit_in_turn(command, caller, ()).await
        };
        let store = self.replica.store()?;
        let found =
            store.proposal_or_give_up(id, purpose, caller.owner(), &caller.cpu, give_up).await;
        drop(store);
        if let Some(block) = found.as_ref().ok().and_then(|found| found.describe().block) {
            self.replica.store()?.load(block).await;
        }
        if found.as_ref().is_err_and(|error| error.code == Code::ForkNotFound) {
            let store = check_all_were_asked().await?;
            if store.block_of(id).await?.is_some() {
                return store.proposal_for(id, caller.owner(), &caller.cpu).await;
            }
        }
        found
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
        self.check_lag(max_lag)?;
        let proposal = self.proposal_to(ProposalUse::Commit, id, caller, max_lag).await?;
        let (trees, counts) = (proposal.describe().trees, proposal.change_counts());
        roots.check(&trees)?;
        self.admit_block(counts)?;
        let room = room_for_commit(&caller.connection, counts).await?;
        let command = proposal.commit_command(attempt, commit.metadata).await?;
        let command = command.if_version(commit.if_version.map(ChainVersion));
        let block = self.submit_in_turn(command, caller, room).await;
        self.timings.commit.observe(started.elapsed());
        let reused = || format!("attempt {attempt} has been used for something else");
        Some(block?)
            .filter(|it| it.trees == trees)
            .ok_or_else(|| Code::InvalidArgument.because(reused()))
    }
}
