//! A fork whose operations and commits are written to the history.

use super::{Probe, RETRY_PAUSE, digests, each, is_unknown, lives};
use crate::history::{Call, Got, Label, Pending, metadata_of};
use crate::traffic::Traffic;
use forkwood_client::Fork;
use forkwood_trees::{AttemptId, BlockNumber, Header, Op, Proposal, Result, ServerId, TreeState};
use futures::future::maybe_done;
use std::{pin::pin, time::Duration};

pub struct RecordedFork {
    fork: Fork,
    probe: Probe,
    label: Label,
    turns: u32,
}

impl Probe {
    pub async fn fork(&self, block: Option<BlockNumber>) -> Result<RecordedFork> {
        let describe = |fork, got: Result<&Fork>| {
            let got = got.map(|fork| (fork.id().to_string(), fork.base().clone()));
            Call::Fork { fork, block, got }
        };
        self.open(self.client.fork(block), describe).await
    }

    /// `opening` must not be sent before it is first polled.
    pub(super) async fn open(
        &self,
        opening: impl Future<Output = Result<Fork>>,
        describe: impl Fn(Label, Result<&Fork>) -> Call,
    ) -> Result<RecordedFork> {
        let label = self.recorder().label();
        let describe = |got: Result<&Fork>| describe(label, got);
        let mut pending = Pending::begin(self.recorder().clone(), self.server, describe);
        let fork = opening.await;
        if let Ok(fork) = &fork {
            pending.taken_by(fork.server());
        }
        pending.end(&fork);
        fork.map(|fork| RecordedFork {
            probe: self.on(ServerId(fork.server())),
            fork,
            label,
            turns: 0,
        })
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
        let (fork, turn) = (self.label, self.turn());
        let asked = async { self.fork.seal().await };
        self.probe.track(asked, |got| Call::Seal { fork, turn, got }).await
    }

    /// Submits at the call. The future records the answers, and says whether the fork still lives.
    pub fn submit(&mut self, ops: Vec<Op>) -> impl Future<Output = bool> + use<> {
        let fork = self.label;
        let turn = self.turn();
        let sent = ops.clone();
        let describe = move |got: Result<&Vec<Result<Got>>>| Call::Ops {
            fork,
            turn,
            ops: sent.clone(),
            got: each(got.cloned(), sent.len()),
        };
        let pending = Pending::begin(self.probe.recorder().clone(), self.probe.server, describe);
        let answers = self.fork.submit(ops);
        async move {
            let got = digests(answers.await);
            let lives = lives(&got);
            pending.end(&Ok(got));
            lives
        }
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
        let turn = self.turns;
        let sent = self.send_commit(attempt);
        // Tokio's budget could make an answer that has arrived look as if it had not.
        if futures::poll!(tokio::task::unconstrained(written.as_mut())).is_pending() {
            self.probe.recorder().note(Call::CommitRanAhead { fork: self.label, turn });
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
        let (fork, turn) = (self.label, self.turn());
        let describe =
            move |got: Result<&Header>| Call::Commit { fork, turn, attempt, got: got.cloned() };
        let pending = Pending::begin(self.probe.recorder().clone(), self.probe.server, describe);
        let verdict = self.fork.commit(metadata_of(attempt));
        async move {
            let verdict = verdict.await;
            pending.end(&verdict);
            verdict
        }
    }

    fn turn(&mut self) -> u32 {
        self.turns += 1;
        self.turns
    }
}
