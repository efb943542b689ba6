//! A replayable fork whose operations, rebuilds and commits are written to the history.

use super::{Probe, must_ask_again};
use crate::history::{ForkCaller, metadata_of};
use forkwood_client::ReplayableFork;
use forkwood_trees::{BlockNumber, Header, Op, Result};

/// A rebuild may move it to any server, so its calls name none.
pub struct RecordedReplayable {
    fork: ReplayableFork,
    probe: Probe,
    calls: ForkCaller,
}

impl Probe {
    /// Forks the tip. `by_itself` has it rebuild itself when its server is lost or silent.
    pub async fn replayable_fork(&self, by_itself: bool) -> Result<RecordedReplayable> {
        let (fork, probe, calls) = self.open_replayable(None).await?;
        let fork = if by_itself { fork.rebuilding_when_lost() } else { fork };
        Ok(RecordedReplayable { fork, probe, calls })
    }

    /// On a server of the client's choice. The probe that it gives is tied to none.
    pub(super) async fn open_replayable(
        &self,
        block: Option<BlockNumber>,
    ) -> Result<(ReplayableFork, Self, ForkCaller)> {
        let probe = self.on_any_as(&self.identity);
        let (fork, calls) =
            probe.caller.fork(block, ReplayableFork::open(&probe.client, block)).await?;
        Ok((fork, probe, calls))
    }
}

impl RecordedReplayable {
    pub fn base(&self) -> &Header {
        self.fork.base()
    }

    /// Says whether the fork still lives.
    pub async fn submit(&mut self, ops: Vec<Op>) -> bool {
        self.calls.ops(ops.clone()).lives_after(self.fork.submit(ops)).await
    }

    pub async fn rebuild(&mut self) -> Result<()> {
        self.calls.rebuild(self.fork.rebuild()).await
    }

    /// Asks until the verdict is known.
    pub async fn commit(&mut self) -> Result<Header> {
        let attempt = self.probe.recorder().label();
        loop {
            let answer =
                self.calls.commit(attempt).wait(self.fork.commit(metadata_of(attempt))).await;
            if !must_ask_again(&answer).await {
                return answer.inspect(|header| self.probe.saw(header));
            }
        }
    }
}
