//! A replayable fork on a proposal. Its record starts again at each seal, so it can be rebuilt for
//! as long as some server has its proposal.

use super::{Moving, Record, ReplayableFork, Standing, Undo, is_lost};
use crate::{Client, Fork};
use forkwood_trees::{Code, Proposal, ProposalId, Result};
use futures::future::{BoxFuture, FutureExt};
use std::future::pending;

/// The answer to a seal that was sent before its call.
pub(crate) type SealAhead = BoxFuture<'static, Result<Proposal>>;

impl ReplayableFork {
    /// Forks a proposal, as [`Client::fork_proposal`] does.
    pub async fn open_proposal(client: &Client, id: ProposalId) -> Result<Self> {
        Ok(Self::of(client, client.fork_proposal(id).await?))
    }

    /// The proposal that the fork builds on, as it was when the fork was opened or last sealed.
    pub fn proposal(&self) -> Option<&Proposal> {
        self.record.parent.as_ref()
    }

    /// Like [`Fork::seal`]. From then on a rebuild needs the new proposal, so
    /// [publish](Client::publish_proposal) that if the fork is to outlive its server.
    ///
    /// To drop its future loses the fork, as with [`submit`](Self::submit).
    pub fn seal(&mut self) -> impl Future<Output = Result<Proposal>> + Send {
        self.seal_unless_sent(None)
    }

    /// Like [`Self::send_ahead`]. It is refused behind any refusal that has yet to be taken.
    pub(crate) fn seal_ahead(&self) -> Option<SealAhead> {
        (self.is_in_step() && !self.is_due_to_leave()).then(|| self.fork.seal().boxed())
    }

    pub(crate) fn seal_unless_sent(
        &mut self,
        sent: Option<SealAhead>,
    ) -> impl Future<Output = Result<Proposal>> + Send {
        self.start_call(true);
        async move {
            let sealed = self.seal_somewhere(sent).await;
            self.is_changing = false;
            self.note_if_lost(&sealed);
            sealed
        }
    }

    async fn seal_somewhere(&mut self, sent: Option<SealAhead>) -> Result<Proposal> {
        if let Standing::Committing(..) | Standing::InDoubt = self.standing {
            return Err(Code::Unavailable.because("commit again first: it may have won"));
        }
        self.prepare().await?;
        if sent.is_none() {
            self.leave_if_drained().await;
        }
        let elsewhere = async {
            self.server_falls_silent().await;
            match self.seal_new_fork().await {
                Ok(sealed) => sealed,
                Err(_) => pending().await,
            }
        };
        let own = sent.unwrap_or_else(|| self.fork.seal().boxed());
        let mut sealed = tokio::select! {
            biased;
            sealed = own => sealed.map(|proposal| (proposal, None)),
            sealed = elsewhere => Ok(sealed),
        };
        if self.rebuilds_when_lost && is_lost(&sealed) {
            sealed = self.seal_new_fork().await;
        }
        let (proposal, rebuilt) = sealed?;
        if let Some(fork) = rebuilt {
            self.move_to(fork);
        }
        let sealed = std::mem::replace(&mut self.record, Record::on(Some(proposal.clone())));
        (self.last_change, self.matching) = (Some(Undo::Restore(sealed.into())), None);
        self.moving = Moving::default();
        Ok(proposal)
    }

    async fn seal_new_fork(&self) -> Result<(Proposal, Option<Fork>)> {
        let fork = self.record.replay(&self.client, self.base()).await?;
        Ok((fork.seal().await?, Some(fork)))
    }
}
