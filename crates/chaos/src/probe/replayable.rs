//! A replayable fork whose operations, rebuilds and commits are written to the history.

use super::{Probe, RETRY_PAUSE, digests, each, is_unknown, lives};
use crate::history::{Call, Label, metadata_of};
use forkwood_client::ReplayableFork;
use forkwood_trees::{BlockNumber, Header, Op, Result};

/// A rebuild may move it to any server, so its calls name none.
pub struct RecordedReplayable {
    fork: ReplayableFork,
    probe: Probe,
    label: Label,
    turns: u32,
}

impl Probe {
    /// Forks the tip. `by_itself` has it rebuild itself when its server is lost or silent.
    pub async fn replayable_fork(&self, by_itself: bool) -> Result<RecordedReplayable> {
        let (fork, probe, label) = self.open_replayable(None).await?;
        let fork = if by_itself { fork.rebuilding_when_lost() } else { fork };
        Ok(RecordedReplayable { fork, probe, label, turns: 0 })
    }

    /// On a server of the client's choice. The probe that it gives is tied to none.
    pub(super) async fn open_replayable(
        &self,
        block: Option<BlockNumber>,
    ) -> Result<(ReplayableFork, Self, Label)> {
        let probe = self.on_any_as(&self.identity);
        let label = self.recorder().label();
        let describe = |got: Result<&ReplayableFork>| {
            // It has no lasting id.
            let got = got.map(|fork| (format!("replayable {label}"), fork.base().clone()));
            Call::Fork { fork: label, block, got }
        };
        let opened = ReplayableFork::open(&probe.client, block);
        let fork = self.recorder().track(None, opened, describe).await?;
        Ok((fork, probe, label))
    }
}

impl RecordedReplayable {
    pub fn base(&self) -> &Header {
        self.fork.base()
    }

    /// Says whether the fork still lives.
    pub async fn submit(&mut self, ops: Vec<Op>) -> bool {
        let (fork, turn) = (self.label, self.turn());
        let asked = async { Ok(digests(self.fork.submit(ops.clone()).await)) };
        let describe = |got| Call::Ops { fork, turn, ops: ops.clone(), got: each(got, ops.len()) };
        self.probe.track(asked, describe).await.is_ok_and(|got| lives(&got))
    }

    pub async fn rebuild(&mut self) -> Result<()> {
        let (fork, turn) = (self.label, self.turn());
        self.probe.track(self.fork.rebuild(), |got| Call::Rebuild { fork, turn, got }).await
    }

    /// Asks until the verdict is known.
    pub async fn commit(&mut self) -> Result<Header> {
        let attempt = self.probe.recorder().label();
        loop {
            let (fork, turn) = (self.label, self.turn());
            let asked = self.fork.commit(metadata_of(attempt));
            let describe = |got| Call::Commit { fork, turn, attempt, got };
            let verdict = self.probe.track_header(asked, describe).await;
            if !is_unknown(&verdict) {
                return verdict;
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    fn turn(&mut self) -> u32 {
        self.turns += 1;
        self.turns
    }
}
