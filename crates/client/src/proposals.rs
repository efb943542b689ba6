//! The client's calls about a proposal.

use crate::{
    Client, Fork,
    client::unary,
    connection::Failure,
    cut_off::until_cut_off,
    homes::Start,
    remembered::CommitCall,
    servers::Purpose,
    turns::{Failed, Turn},
};
use forkwood_proto::proto;
use forkwood_trees::{
    Answer, AttemptId, Code, ExpectedRoots, Header, Proposal, ProposalId, Read, Result,
};
use futures::future::join_all;
use prost::Message;

impl Client {
    /// Forks a proposal that this identity has sealed, or that anyone has published or committed.
    /// Any other is `fork_not_found`, as is one that is lost.
    pub async fn fork_proposal(&self, id: ProposalId) -> Result<Fork> {
        self.fork_on(Some(id.into())).await
    }

    /// Reads at a proposal that [`Client::fork_proposal`] could fork, and gives one result a read.
    pub async fn read_proposal(&self, id: ProposalId, reads: Vec<Read>) -> Vec<Result<Answer>> {
        self.read_at(id.into(), reads).await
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
    ///
    /// After `outcome_unknown` it may be published. The call is safe to repeat.
    pub async fn publish_proposal(&self, id: ProposalId) -> Result<()> {
        let request = proto::ProposalId::from(id);
        let remembered = &self.cluster.proposals;
        remembered.note_publishing(id);
        let published = self.send_home_first::<proto::Empty>(id, "PublishProposal", &request).await;
        // No log decides this, so no refusal says what became of an earlier copy or call. That the
        // proposal is lost, or can never be published, is true either way.
        published.map_err(|failed| {
            let is_unsure = failed.may_have_happened
                || remembered.note_not_published(id)
                    && matches!(failed.error.code, Code::Unavailable | Code::Overloaded);
            match is_unsure {
                true => Code::OutcomeUnknown.because(failed.error.message),
                false => failed.error,
            }
        })?;
        remembered.note_published(id);
        Ok(())
    }

    /// Ends this identity's lease on the server that sealed the proposal, or on the one that
    /// [`Client::on`] names. The proposal is freed there unless something else keeps it.
    pub async fn release_proposal(&self, id: ProposalId) -> Result<()> {
        self.cluster.proposals.forget_secret(id);
        let homes = self.homes_of(id).into_iter().map(|home| self.on(home.server.id));
        let mut homes = Vec::from_iter(homes);
        if homes.is_empty() {
            homes.push(self.clone());
        }
        let request = proto::ProposalId::from(id);
        let release =
            homes.iter().map(|home| home.send::<proto::Empty>("ReleaseProposal", &request));
        let released: Result<Vec<_>, _> = join_all(release).await.into_iter().collect();
        released.map(drop).map_err(Failed::for_a_change)
    }

    /// Makes a proposal the next block, if the tip is its parent or the block that its parent
    /// became. Otherwise it is `stale_base`, also if the parent has yet to be committed.
    ///
    /// A proposal commits once. A later call gives the same block, or `stale_base` if a rewind has
    /// dropped that. After `outcome_unknown`, the same call on this client gives the true outcome.
    ///
    /// What was sealed under the role `proposer` takes [`Client::commit_proposal_expecting`].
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
        self.commit_once(CommitCall { id, metadata, roots, squash: false }).await
    }

    /// Like [`Client::commit_proposal`], but makes one block of the proposal and its uncommitted
    /// ancestors. The tip must be the parent of the oldest.
    ///
    /// Only `id` names the block. The ancestors that it absorbs and their other children are
    /// `stale_base` for good, and read as before.
    pub async fn commit_squashed(&self, id: ProposalId, metadata: Vec<u8>) -> Result<Header> {
        self.commit_squashed_expecting(id, metadata, ExpectedRoots::default()).await
    }

    /// Like [`Client::commit_squashed`], but refused as `invalid_argument` unless it has `roots`.
    pub async fn commit_squashed_expecting(
        &self,
        id: ProposalId,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> Result<Header> {
        self.commit_once(CommitCall { id, metadata, roots, squash: true }).await
    }

    async fn commit_once(&self, call: CommitCall) -> Result<Header> {
        let doubts = &self.cluster.proposals.in_doubt;
        // Even if one of those won, only a new attempt tells whether its block still stands.
        doubts.settle_dropped(&call, |it| self.outcome(it)).await?;
        if let Some(block) = doubts.settle_surplus(&call, |it| self.outcome(it)).await? {
            return Ok(block);
        }
        let claim = doubts.claim(call.clone());
        let verdict = self.attempt_commit(claim.attempt, claim.was_sent, call).await;
        claim.end_with(verdict)
    }

    /// A commit under the caller's own new random id, which [`Client::outcome`] can be asked about.
    pub async fn commit_proposal_as(
        &self,
        attempt: AttemptId,
        id: ProposalId,
        metadata: Vec<u8>,
    ) -> Result<Header> {
        self.commit_expecting_as(attempt, id, metadata, ExpectedRoots::default(), false).await
    }

    /// [`Client::commit_squashed`] under an id, as in [`Client::commit_proposal_as`].
    pub async fn commit_squashed_as(
        &self,
        attempt: AttemptId,
        id: ProposalId,
        metadata: Vec<u8>,
    ) -> Result<Header> {
        self.commit_expecting_as(attempt, id, metadata, ExpectedRoots::default(), true).await
    }

    /// [`Client::commit_proposal_as`], or with `squash` [`Client::commit_squashed_as`], but refused
    /// as `invalid_argument` unless the proposal has `roots`.
    pub async fn commit_expecting_as(
        &self,
        attempt: AttemptId,
        id: ProposalId,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
        squash: bool,
    ) -> Result<Header> {
        let call = CommitCall { id, metadata, roots: roots.clone(), squash };
        crate::fork::with_roots(roots, self.attempt_commit(attempt, false, call)).await
    }

    async fn attempt_commit(
        &self,
        attempt: AttemptId,
        was_sent: bool,
        CommitCall { id, metadata, roots, squash }: CommitCall,
    ) -> Result<Header> {
        let request = proto::CommitProposalRequest {
            proposal: id.0.to_be_bytes().into(),
            commit: Some(proto::Commit::new(attempt.0, metadata, &roots)),
            squash,
        };
        // Unless it is a secret, the others can commit it when this server cannot.
        let may_leave = !self.cluster.proposals.is_secret(id);
        let commit = async |turn: Turn| {
            let (link, borne_ms) = (turn.link.clone(), self.cluster.dialer.config.liveness_ms);
            tokio::select! {
                biased;
                block = unary::<proto::Header>(turn, "CommitProposal", &request) => block,
                why = until_cut_off(self, &link, borne_ms), if may_leave => {
                    Err(Failure::Refused(Code::OutcomeUnknown.because(why.message)))
                }
            }
        };
        let failed = match self.on_holder(id, Start::AtHome, Purpose::Call, commit).await {
            Ok(block) => {
                self.cluster.proposals.forget_secret(id);
                return block.try_into();
            }
            Err(failed) => failed.or_happened(was_sent),
        };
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

    /// Makes a call that forks or reads a proposal.
    pub(crate) async fn on_reader_of<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        id: ProposalId,
        purpose: Purpose,
        call: impl Fn(Turn) -> F,
    ) -> Result<T> {
        let is_secret = self.cluster.proposals.is_secret(id);
        let start = if is_secret { Start::AtHome } else { Start::Anywhere };
        self.on_holder(id, start, purpose, call).await.map_err(|failed| failed.error)
    }

    async fn send_home_first<T: Message + Default>(
        &self,
        id: ProposalId,
        method: &str,
        request: &impl Message,
    ) -> Result<T, Failed> {
        self.on_holder(id, Start::AtHome, Purpose::Call, |turn| unary(turn, method, request)).await
    }
}
