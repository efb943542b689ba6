//! The client's calls about a proposal, and finding a server that has it.
//!
//! Until a proposal is published only the server that sealed it has it, and its id names that one.

use crate::{Client, Fork, turns::Failed};
use forkwood_proto::proto;
use forkwood_trees::{
    Answer, AttemptId, Code, Error, ExpectedRoots, Header, Proposal, ProposalId, Read, Result,
    ServerId,
};
use prost::Message;

impl Client {
    /// Forks a proposal that this identity has sealed, or that anyone has published or committed.
    /// Any other is `fork_not_found`, as is one that is lost.
    pub async fn fork_proposal(&self, id: ProposalId) -> Result<Fork> {
        let open = async |client: &Self| client.fork_on(Some(id.into())).await;
        let Some([first, second]) = self.places_to_read(id) else { return open(self).await };
        match open(&first).await {
            Ok(fork) => Ok(fork),
            Err(earlier) => open(&second).await.map_err(|later| more_telling(earlier, later)),
        }
    }

    /// Reads at a proposal that [`Client::fork_proposal`] could fork, and gives one result a read.
    pub async fn read_proposal(&self, id: ProposalId, reads: Vec<Read>) -> Vec<Result<Answer>> {
        let Some([first, second]) = self.places_to_read(id) else {
            return self.read_at(id.into(), reads).await;
        };
        let answers = first.read_at(id.into(), reads.clone()).await;
        let mut errors = answers.iter().filter_map(|answer| answer.as_ref().err());
        let Some(earlier) = errors.find(|error| !error.code.is_about_content()) else {
            return answers;
        };
        let again = second.read_at(id.into(), reads).await.into_iter();
        again.map(|answer| answer.map_err(|later| more_telling(earlier.clone(), later))).collect()
    }

    /// A proposal's parent and roots, and the block that it became if its server knows of that.
    /// Asking renews this identity's lease on it.
    pub async fn proposal(&self, id: ProposalId) -> Result<Proposal> {
        let request = proto::ProposalId::from(id);
        let described = self.send_home_first::<proto::Proposal>(id, "GetProposal", &request).await;
        described.map_err(|failed| failed.error)?.try_into()
    }

    /// Lets any reader fork a proposal and any committer commit it, on any server, and shares its
    /// work as [`Fork::publish`] does. Its uncommitted ancestors are published with it.
    pub async fn publish_proposal(&self, id: ProposalId) -> Result<()> {
        let request = proto::ProposalId::from(id);
        let published = self.send_home_first::<proto::Empty>(id, "PublishProposal", &request).await;
        published.map_err(|failed| failed.error)?;
        self.cluster.proposals.forget_secret(id);
        Ok(())
    }

    /// Ends this identity's lease on the server that sealed the proposal, or on the one that
    /// [`Client::on`] names. The proposal is freed there unless something else keeps it.
    pub async fn release_proposal(&self, id: ProposalId) -> Result<()> {
        self.cluster.proposals.forget_secret(id);
        let home = self.home_of(id).unwrap_or_else(|| self.clone());
        home.ask::<proto::Empty>("ReleaseProposal", &proto::ProposalId::from(id)).await.map(drop)
    }

    /// Makes a proposal the next block, if the tip is its parent or the block that its parent
    /// became. Otherwise it is `stale_base`, also if the parent has yet to be committed.
    ///
    /// A proposal commits once. A later call gives the same block, or `stale_base` if a rewind has
    /// dropped that. After `outcome_unknown`, the same call on this client gives the true outcome.
    pub async fn commit_proposal(&self, id: ProposalId, metadata: Vec<u8>) -> Result<Header> {
        self.commit_proposal_expecting(id, metadata, ExpectedRoots::default()).await
    }

    /// Like [`Client::commit_proposal`], but refused as `invalid_argument` unless it has `roots`.
    pub async fn commit_proposal_expecting(
        &self,
        id: ProposalId,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> Result<Header> {
        // The attempt stays noted if this future is dropped, when its outcome is just as unknown.
        let in_doubt = &self.cluster.proposals.in_doubt;
        let new = AttemptId(rand::random());
        let attempt = *in_doubt.lock().entry(id).or_insert(new);
        let verdict = self.attempt_commit(attempt, attempt != new, id, metadata, roots).await;
        if !verdict.as_ref().is_err_and(|error| error.code == Code::OutcomeUnknown) {
            in_doubt.lock().retain(|_, other| *other != attempt);
        }
        verdict
    }

    /// A commit under the caller's own new random id, which [`Client::outcome`] can be asked about.
    pub async fn commit_proposal_as(
        &self,
        attempt: AttemptId,
        id: ProposalId,
        metadata: Vec<u8>,
    ) -> Result<Header> {
        self.attempt_commit(attempt, false, id, metadata, ExpectedRoots::default()).await
    }

    async fn attempt_commit(
        &self,
        attempt: AttemptId,
        was_sent: bool,
        id: ProposalId,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> Result<Header> {
        let request = proto::CommitProposalRequest {
            proposal: id.0.to_be_bytes().into(),
            commit: Some(proto::Commit::new(attempt.0, metadata, &roots)),
        };
        let mut failed =
            match self.send_home_first::<proto::Header>(id, "CommitProposal", &request).await {
                Ok(block) => {
                    self.cluster.proposals.forget_secret(id);
                    return block.try_into();
                }
                Err(failed) => failed,
            };
        failed.may_have_happened |= was_sent;
        // These come from a server and not from the log, which may still get an earlier copy.
        let is_from_server =
            matches!(failed.error.code, Code::ForkNotFound | Code::InvalidArgument);
        if !(failed.may_have_happened && is_from_server) {
            return Err(failed.for_a_change());
        }
        match self.on_any().outcome(attempt).await {
            Err(error) if error.code == Code::NotCommitted => Err(failed.error),
            verdict => verdict,
        }
    }

    /// A published proposal is read wherever a block would be, so that its readers spread out.
    fn places_to_read(&self, id: ProposalId) -> Option<[Self; 2]> {
        let home = self.home_of(id)?;
        let is_secret = self.cluster.proposals.is_secret(id);
        Some(if is_secret { [home, self.clone()] } else { [self.clone(), home] })
    }

    /// The server that sealed the proposal, if this handle has a choice and that is listed.
    fn home_of(&self, id: ProposalId) -> Option<Self> {
        let links = self.links();
        let home = links.iter().find(|link| id.may_be_from(ServerId(link.server.id)))?;
        (links.len() > 1).then(|| self.on(home.server.id))
    }

    /// A call that is safe to repeat. Another server is asked only if the first cannot answer.
    async fn send_home_first<T: Message + Default>(
        &self,
        id: ProposalId,
        method: &str,
        request: &impl Message,
    ) -> Result<T, Failed> {
        let Some(home) = self.home_of(id) else { return self.send(method, request).await };
        // A server that has lately failed is not waited for, unless no other has the proposal.
        let is_penalised = home.links().iter().any(|link| link.health.is_penalised());
        let (first, second) = if is_penalised { (self, &home) } else { (&home, self) };
        let earlier = match first.send(method, request).await {
            Err(failed) if may_differ_elsewhere(failed.error.code, is_penalised) => failed,
            settled => return settled,
        };
        second.send(method, request).await.map_err(|later| Failed {
            may_have_happened: earlier.may_have_happened || later.may_have_happened,
            error: more_telling(earlier.error, later.error),
        })
    }
}

/// A server that lacks a proposal has asked all the others, but is not given a secret one.
fn may_differ_elsewhere(code: Code, home_is_left: bool) -> bool {
    match code {
        Code::ForkNotFound => home_is_left,
        Code::StaleBase | Code::InvalidArgument | Code::PermissionDenied | Code::NotCommitted => {
            false
        }
        _ => true,
    }
}

/// A proposal is lost if its only server cannot be reached, but not if that is merely full.
fn more_telling(earlier: Error, later: Error) -> Error {
    match (earlier.code, later.code) {
        (Code::ForkNotFound, Code::Unavailable) | (Code::Overloaded, Code::ForkNotFound) => earlier,
        _ => later,
    }
}
