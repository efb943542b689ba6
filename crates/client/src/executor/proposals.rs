//! A view on a proposal, and sealing a view's writes as one.

use super::{ExecutorView, ViewOptions};
use crate::{Client, ReplayableFork, refusals::Report};
use forkwood_trees::{Code, Proposal, ProposalId, Result};
use futures::FutureExt;

impl ExecutorView {
    /// Forks a proposal, as [`Client::fork_proposal`] does.
    pub async fn open_proposal(client: &Client, id: ProposalId) -> Result<Self> {
        let fork = ReplayableFork::open_proposal(client, id).await?;
        Ok(Self::of(client, fork, ViewOptions::default()))
    }

    /// The proposal that the view builds on, as it was when the view was opened or last sealed.
    pub fn proposal(&self) -> Option<Proposal> {
        self.writer().ok()?.proposal()
    }

    /// Like [`ReplayableFork::seal`], and it takes effect when it is called. The view goes on with
    /// the next block at once: its writes move into its bounded cache, and
    /// [`keys_read`](Self::keys_read) starts again.
    pub fn seal(&self) -> impl Future<Output = Result<Proposal>> + Send + use<> {
        let sealed = self.start_seal();
        async { sealed?.await }
    }

    fn start_seal(&self) -> Result<impl Future<Output = Result<Proposal>> + Send + use<>> {
        self.check_sound()?;
        let writer = self.writer()?;
        let mut local = self.0.local.lock();
        let may_seal = self.check_not_frozen(&local).and_then(|()| match local.overlay.depth() {
            0 => Ok(()),
            _ => Err(Code::InvalidArgument.because("the view has an open checkpoint")),
        });
        if let Err(refusal) = may_seal {
            let noted = writer.note_refusal(refusal.clone()).map(Report::deliver);
            return Ok(noted.map(|()| Err(refusal)).left_future());
        }
        let changes = local.overlay.take_queue();
        Ok(writer.seal(changes, self.0.base.move_onto(local.overlay.take_written())).right_future())
    }
}
