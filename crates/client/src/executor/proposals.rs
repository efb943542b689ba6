//! A view on a proposal, and sealing a view's writes as one.

use super::{ExecutorView, ViewOptions};
use crate::{Client, ReplayableFork};
use forkwood_trees::{Code, Proposal, ProposalId, Result};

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
        local.check_not_frozen()?;
        if local.overlay.depth() > 0 {
            return Err(Code::InvalidArgument.because("the view has an open checkpoint"));
        }
        writer.stream(local.overlay.take_queue());
        Ok(writer.seal(self.0.base.move_onto(local.overlay.take_written())))
    }
}
