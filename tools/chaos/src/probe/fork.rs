//! A fork whose operations and commits are written to the history.

use super::{Probe, RETRY_PAUSE, is_unknown};
use crate::history::{ForkCaller, Label, metadata_of};
use crate::traffic::Traffic;
use forkwood_client::Fork;
use forkwood_trees::{AttemptId, BlockNumber, Header, Op, Proposal, Result, ServerId, TreeState};
use futures::future::maybe_done;
use std::{pin::pin, time::Duration};

pub struct RecordedFork {
    fork: Fork,
    probe: Probe,
    calls: ForkCaller,
}

impl Probe {
    pub async fn fork(&self, block: Option<BlockNumber>) -> Result<RecordedFork> {
        Ok(self.recorded(self.caller.fork(block, self.client.fork(block)).await?))
    }

    pub(super) fn recorded(&self, (fork, calls): (Fork, ForkCaller)) -> RecordedFork {
        RecordedFork { probe: self.on(ServerId(fork.server())), fork, calls }
    }
}

impl RecordedFork {
    pub fn base(&self) -> &Header {
        self.fork.base()
    }

    /// The trees that its unsealed writes start from.
    pub fn trees(&self) -> Vec<TreeState> {
        self.fork.proposal().map_or_else(|| self.base().trees.clone(), |proposal| proposal.trees)
    }

    /// Call it once every earlier answer has arrived.
    pub async fn seal(&mut self) -> Result<Proposal> {
        self.calls.seal(async { self.fork.seal().await }).await
    }

    /// Submits at the call. The future records the answers, and says whether the fork still lives.
    pub fn submit(&mut self, ops: Vec<Op>) -> impl Future<Output = bool> + use<> {
        self.calls.ops(ops.clone()).lives_after(self.fork.submit_despite_refusals(ops))
    }

    pub async fn read_some(&mut self, traffic: &mut Traffic) -> bool {
        let reads = traffic.reads(6, &self.trees());
        self.submit(reads.into_iter().map(Op::Read).collect()).await
    }

    /// Asks until the verdict is known. Some attempts are also asked about elsewhere, after the
    /// commit or in a race with it.
    pub async fn commit(&mut self) -> Result<Header> {
        let attempt = self.probe.recorder().label();
        let id = self.fork.attempt();
        let sent = self.send_commit(attempt);
        self.await_verdict(attempt, id, sent).await
    }

    /// Commits without waiting for the answer to a last write.
    pub async fn commit_behind(&mut self, write: Op) -> Result<Header> {
        let attempt = self.probe.recorder().label();
        let id = self.fork.attempt();
        let mut written = pin!(maybe_done(self.submit(vec![write])));
        let sent = self.send_commit(attempt);
        // Tokio's budget could make an answer that has arrived look as if it had not.
        if futures::poll!(tokio::task::unconstrained(written.as_mut())).is_pending() {
            self.calls.note_commit_ran_ahead();
        }
        tokio::join!(self.await_verdict(attempt, id, sent), written).0
    }

    async fn await_verdict(
        &mut self,
        attempt: Label,
        id: AttemptId,
        sent: impl Future<Output = Result<Header>>,
    ) -> Result<Header> {
        let probe = self.probe.clone();
        let racing_question = async {
            if attempt.is_multiple_of(16) {
                tokio::time::sleep(Duration::from_micros(1)).await;
                drop(probe.outcome(attempt, id).await);
            }
        };
        let (mut verdict, ()) = tokio::join!(sent, racing_question);
        if attempt % 4 == 1 {
            drop(probe.outcome(attempt, id).await);
        }
        while is_unknown(&verdict) {
            // If this ran and the commit then won, the fork was not frozen.
            self.submit(vec![Op::Checkpoint]).await;
            tokio::time::sleep(RETRY_PAUSE).await;
            verdict = self.send_commit(attempt).await;
        }
        verdict.inspect(|header| probe.saw(header))
    }

    /// Sends at the call.
    fn send_commit(&mut self, attempt: Label) -> impl Future<Output = Result<Header>> + use<> {
        self.calls.commit(attempt).wait(self.fork.commit(metadata_of(attempt)))
    }
}
