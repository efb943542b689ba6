//! The generator's calls about the chain, recorded for `forkwood chaos --check`.
//!
//! Operations on forks are left out: the checker's model could not hold the state that they read.

use crate::fork::{AnyFork, ForkKind};
use crate::{chain::Pending, meter::Meter, outcome::Kind};
use forkwood_chaos::history::{Call, Label, Recorder, metadata_of};
use forkwood_client::Client;
use forkwood_trees::{BlockNumber, Code, Header, Height, Proposal, Result};
use std::{ops::Deref, sync::Arc, time::Duration};

/// The pause before a client tries again what was refused.
pub const RETRY_PAUSE: Duration = Duration::from_millis(25);

/// One process's record, which goes to the coordinator with each tally.
pub struct History {
    pub recorder: Recorder<Vec<u8>>,
    pub meter: Meter,
}

pub struct RecordedFork {
    fork: AnyFork,
    /// For a fork of a proposal, the header that this is to have.
    base: Header,
    label: Label,
    history: Arc<History>,
}

impl History {
    pub fn new(process: u32, slot_period: Duration) -> anyhow::Result<Arc<Self>> {
        let recorder = Recorder::new(Vec::new(), process)?;
        let meter = Meter::new(slot_period);
        Ok(Arc::new(Self { recorder, meter }))
    }

    pub async fn tip(&self, client: &Client) -> Result<Header> {
        let asked = self.recorder.track(None, client.tip(), |got| Call::Tip { got: got.cloned() });
        self.meter.measure(Kind::Header, asked).await
    }

    pub async fn header(&self, client: &Client, block: BlockNumber) -> Result<Header> {
        let call = |got: Result<&Header>| Call::Header { block, got: got.cloned() };
        self.meter
            .measure(Kind::Header, self.recorder.track(None, client.header(block), call))
            .await
    }

    pub async fn finalize(&self, client: &Client, block: BlockNumber) -> Result<()> {
        let call = |got: Result<&()>| Call::Finalize { block, got: got.cloned() };
        self.meter
            .measure(Kind::Finalize, self.recorder.track(None, client.finalize(block), call))
            .await
    }

    pub async fn fork(
        self: &Arc<Self>,
        client: &Client,
        block: Option<BlockNumber>,
        kind: ForkKind,
    ) -> Result<RecordedFork> {
        let label = self.recorder.label();
        let call = |got: Result<&AnyFork>| {
            let got = got.map(|fork| (name_of(fork, label), fork.base().clone()));
            Call::Fork { fork: label, block, got }
        };
        let open = AnyFork::open(client, block.map(Into::into), kind);
        let fork = self.meter.measure(Kind::Fork, self.recorder.track(None, open, call)).await?;
        Ok(RecordedFork { base: fork.base().clone(), fork, label, history: self.clone() })
    }

    pub async fn fork_proposal(
        self: &Arc<Self>,
        client: &Client,
        Pending { id, header }: &Pending,
        kind: ForkKind,
    ) -> Result<RecordedFork> {
        let label = self.recorder.label();
        let call = |got: Result<&AnyFork>| {
            let told = |fork: &AnyFork| fork.proposal().expect("it was opened on one");
            let got = got.map(|fork| (name_of(fork, label), fork.base().clone(), told(fork)));
            Call::ForkProposal { fork: label, proposal: *id, by_stranger: false, got }
        };
        let open = AnyFork::open(client, Some((*id).into()), kind);
        let fork = self.meter.measure(Kind::Fork, self.recorder.track(None, open, call)).await?;
        Ok(RecordedFork { base: header.clone(), fork, label, history: self.clone() })
    }

    /// Commits to a verdict, and checks that the block is the one that was foreseen.
    pub async fn commit_proposal(&self, client: &Client, proposal: &Pending) -> Result<Header> {
        let Pending { id, header: foreseen } = proposal;
        let metadata = |attempt| [&foreseen.metadata[..], &metadata_of(attempt)].concat();
        let commit = |attempt| client.commit_proposal(*id, metadata(attempt));
        let call = |attempt, got| Call::CommitProposal { attempt, proposal: *id, got };
        let header = self.meter.measure(Kind::Commit, self.to_verdict(commit, call)).await?;
        if header != (Header { metadata: header.metadata.clone(), ..foreseen.clone() }) {
            self.meter.tally().found_wrong(format!("{id} became {header:?}, not {foreseen:?}"));
        }
        Ok(header)
    }

    pub async fn rewind_to_verdict(
        &self,
        client: &Client,
        (from, to): (BlockNumber, BlockNumber),
    ) -> Result<Header> {
        let call = |attempt, got| Call::Rewind { attempt, from, to, got };
        self.meter.measure(Kind::Rewind, self.to_verdict(|_| client.rewind(from, to), call)).await
    }

    /// Asks again for as long as the same request may get a real answer later.
    async fn to_verdict<F: Future<Output = Result<Header>>>(
        &self,
        ask: impl Fn(Label) -> F,
        call: impl Fn(Label, Result<Header>) -> Call,
    ) -> Result<Header> {
        let mut attempt = self.recorder.label();
        loop {
            let asked = async { ask(attempt).await };
            let got = self.recorder.track(None, asked, |got| call(attempt, got.cloned())).await;
            let Err(error) = &got else { return got };
            match error.code {
                Code::OutcomeUnknown => {}
                // These say that the attempt did not happen, so the next one is another.
                Code::Unavailable | Code::Overloaded => attempt = self.recorder.label(),
                _ => return got,
            }
            self.meter.tally().refused(error);
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }
}

fn name_of(fork: &AnyFork, label: Label) -> String {
    match fork {
        AnyFork::Plain(fork) => fork.id().to_string(),
        _ => format!("replayable {label}"),
    }
}

impl RecordedFork {
    pub fn base(&self) -> &Header {
        &self.base
    }

    /// Seals the fork's writes and publishes the proposal.
    pub async fn propose(&self, client: &Client, metadata: Vec<u8>) -> Result<Pending> {
        let History { recorder, meter } = &*self.history;
        let call =
            |got: Result<&Proposal>| Call::Seal { fork: self.label, turn: 0, got: got.cloned() };
        let sealed = meter.measure(Kind::Seal, recorder.track(None, self.seal(), call)).await?;
        let Proposal { id, trees, .. } = sealed;
        let call = |got: Result<&()>| Call::Publish { proposal: id, got: got.cloned() };
        meter
            .measure(Kind::Publish, recorder.track(None, client.publish_proposal(id), call))
            .await?;
        let parent = self.base.number;
        let height = Height(self.base.height.0 + 1);
        let header = Header { number: BlockNumber(parent.0 + 1), parent, height, trees, metadata };
        Ok(Pending { id, header })
    }

    pub async fn commit_to_verdict(&self, metadata: Vec<u8>) -> Result<Header> {
        let commit = |attempt| self.commit([&metadata[..], &metadata_of(attempt)].concat());
        let call = |attempt, got| Call::Commit { fork: self.label, turn: 0, attempt, got };
        self.history.meter.measure(Kind::Commit, self.history.to_verdict(commit, call)).await
    }
}

impl Deref for RecordedFork {
    type Target = AnyFork;

    fn deref(&self) -> &AnyFork {
        &self.fork
    }
}

impl Drop for RecordedFork {
    fn drop(&mut self) {
        self.history.meter.tally().forks_rebuilt += self.fork.rebuilds();
    }
}
