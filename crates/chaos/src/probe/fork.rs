//! A fork whose operations and commits are written to the history.

use super::{Probe, RETRY_PAUSE, digests, is_unknown};
use crate::history::{Call, Label, metadata_of};
use crate::load::Traffic;
use forkwood_client::Fork;
use forkwood_trees::{BlockNumber, Header, Op, Result};
use std::time::Duration;

pub struct RecordedFork {
    fork: Fork,
    probe: Probe,
    label: Label,
    turns: u32,
}

impl Probe {
    pub async fn fork(&self, block: Option<BlockNumber>) -> Result<RecordedFork> {
        let (label, sent_us) = (self.recorder().label(), self.recorder().now_us());
        let fork = self.client.fork(block).await;
        let got = fork.as_ref().map(|fork| (fork.id().to_string(), fork.base().clone()));
        let server = fork.as_ref().map(Fork::server).ok().or(self.server);
        let call = Call::Fork { fork: label, block, got: got.map_err(Clone::clone) };
        self.recorder().record(sent_us, server, call);
        fork.map(|fork| RecordedFork { probe: self.on(fork.server()), fork, label, turns: 0 })
    }
}

impl RecordedFork {
    pub fn base(&self) -> &Header {
        self.fork.base()
    }

    /// Submits at the call. The future records the answers, and says whether the fork still lives.
    pub fn submit(&mut self, ops: Vec<Op>) -> impl Future<Output = bool> + use<> {
        let (fork, turn, probe) = (self.label, self.turn(), self.probe.clone());
        let (sent_us, answers) = (probe.recorder().now_us(), self.fork.submit(ops.clone()));
        async move {
            let got = digests(answers.await);
            let lives =
                got.iter().all(|got| got.as_ref().err().is_none_or(|e| e.code.is_about_content()));
            probe.recorder().record(sent_us, probe.server, Call::Ops { fork, turn, ops, got });
            lives
        }
    }

    pub async fn read_some(&mut self, traffic: &mut Traffic) -> bool {
        let reads = traffic.reads(6, &self.base().trees);
        self.submit(reads.into_iter().map(Op::Read).collect()).await
    }

    /// Asks until the verdict is known. Some attempts are also asked about elsewhere, after the
    /// commit or in a race with it.
    pub async fn commit(&mut self) -> Result<Header> {
        let (attempt, id, probe) =
            (self.probe.recorder().label(), self.fork.attempt(), self.probe.clone());
        let racing_question = async {
            if attempt % 16 == 0 {
                tokio::time::sleep(Duration::from_micros(1)).await;
                drop(probe.outcome(attempt, id).await);
            }
        };
        let (mut verdict, ()) = tokio::join!(biased; self.send_commit(attempt), racing_question);
        if attempt % 4 == 1 {
            drop(probe.outcome(attempt, id).await);
        }
        while is_unknown(&verdict) {
            // If this ran and the commit then won, the fork was not frozen.
            self.submit(vec![Op::Checkpoint]).await;
            tokio::time::sleep(RETRY_PAUSE).await;
            verdict = self.send_commit(attempt).await;
        }
        verdict
    }

    async fn send_commit(&mut self, attempt: Label) -> Result<Header> {
        let (fork, turn) = (self.label, self.turn());
        let asked = async { self.fork.commit(metadata_of(attempt)).await };
        self.probe.record(asked, |got| Call::Commit { fork, turn, attempt, got }).await
    }

    fn turn(&mut self) -> u32 {
        self.turns += 1;
        self.turns
    }
}
