//! The generator's calls about the chain, recorded for `forkwood chaos --check`.
//!
//! Operations on forks are left out: the checker's model could not hold the state that they read.

use crate::fork::{AnyFork, ForkKind};
use crate::{chain::Pending, meter::Meter, outcome::Kind};
use forkwood_chaos::history::{Call, Caller, ForkCaller, Label, Opened, Recorder, metadata_of};
use forkwood_client::{Client, ExecutorView};
use forkwood_trees::{BlockNumber, Code, ForkId, Header, Height, Proposal, Result, ServerId};
use std::{ops::Deref, sync::Arc, time::Duration};

/// The pause before a client tries again what was refused.
pub const RETRY_PAUSE: Duration = Duration::from_millis(25);

/// One process's record, which goes to the coordinator with each tally.
pub struct History {
    pub recorder: Arc<Recorder>,
    caller: Caller,
    pub meter: Meter,
}

pub struct RecordedFork {
    fork: AnyFork,
    /// For a fork of a proposal, the header that this is to have.
    base: Header,
    calls: ForkCaller,
    history: Arc<History>,
}

impl History {
    pub fn new(recorder: Recorder, slot_period: Duration) -> Arc<Self> {
        let recorder = Arc::new(recorder);
        let caller = Caller { recorder: recorder.clone(), server: None };
        Arc::new(Self { recorder, caller, meter: Meter::new(slot_period) })
    }

    pub async fn tip(&self, client: &Client) -> Result<Header> {
        self.meter.measure(Kind::Header, self.caller.tip(client)).await
    }

    pub async fn header(&self, client: &Client, block: BlockNumber) -> Result<Header> {
        self.meter.measure(Kind::Header, self.caller.header(client, block)).await
    }

    pub async fn finalize(&self, client: &Client, block: BlockNumber) -> Result<()> {
        self.meter.measure(Kind::Finalize, self.caller.finalize(client, block)).await
    }

    pub async fn fork(
        self: &Arc<Self>,
        client: &Client,
        block: Option<BlockNumber>,
        kind: ForkKind,
    ) -> Result<RecordedFork> {
        let opening = self.caller.fork(block, AnyFork::open(client, block.map(Into::into), kind));
        let (fork, calls) = self.meter.measure(Kind::Fork, opening).await?;
        Ok(RecordedFork { base: fork.base().clone(), fork, calls, history: self.clone() })
    }

    /// A view that does not wait for its fork, and so has no time to measure.
    pub async fn view_at(self: &Arc<Self>, client: &Client, base: Header) -> Result<RecordedFork> {
        let view =
            async { ExecutorView::at(client, base.clone(), <_>::default()).map(AnyFork::View) };
        let (fork, calls) = self.caller.fork(Some(base.number), view).await?;
        Ok(RecordedFork { base, fork, calls, history: self.clone() })
    }

    pub async fn fork_proposal(
        self: &Arc<Self>,
        client: &Client,
        Pending { id, header }: &Pending,
        kind: ForkKind,
    ) -> Result<RecordedFork> {
        let opening = AnyFork::open(client, Some((*id).into()), kind);
        let opening = self.caller.fork_proposal(*id, false, opening);
        let (fork, calls) = self.meter.measure(Kind::Fork, opening).await?;
        Ok(RecordedFork { base: header.clone(), fork, calls, history: self.clone() })
    }

    /// Commits to a verdict, and checks that the block is the one that was foreseen.
    pub async fn commit_proposal(&self, client: &Client, proposal: &Pending) -> Result<Header> {
        let Pending { id, header: foreseen } = proposal;
        let commit = |attempt| {
            let metadata = [&foreseen.metadata[..], &metadata_of(attempt)].concat();
            let describe =
                move |got| Call::CommitProposal { attempt, proposal: *id, squash: false, got };
            self.caller.track(client.commit_proposal(*id, metadata), describe)
        };
        let header = self.meter.measure(Kind::Commit, self.to_verdict(commit)).await?;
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
        let rewind = |attempt| {
            self.caller.track(client.rewind(from, to), move |got| Call::Rewind {
                attempt,
                from,
                to,
                got,
            })
        };
        self.meter.measure(Kind::Rewind, self.to_verdict(rewind)).await
    }

    /// Asks again for as long as the same request may get a real answer later.
    async fn to_verdict<F: Future<Output = Result<Header>>>(
        &self,
        ask: impl Fn(Label) -> F,
    ) -> Result<Header> {
        let mut attempt = self.recorder.label();
        loop {
            let got = ask(attempt).await;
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

impl Opened for AnyFork {
    fn id(&self) -> Option<ForkId> {
        if let Self::Plain(fork) = self { Some(fork.id()) } else { None }
    }

    fn server(&self) -> Option<ServerId> {
        None
    }

    fn base(&self) -> &Header {
        self.base()
    }

    fn proposal(&self) -> Option<Proposal> {
        self.proposal()
    }
}

impl RecordedFork {
    pub fn rebuilds(&mut self) -> u64 {
        self.fork.rebuilds()
    }

    pub fn base(&self) -> &Header {
        &self.base
    }

    /// Seals the fork's writes and publishes the proposal.
    pub async fn propose(&self, client: &Client, metadata: Vec<u8>) -> Result<Pending> {
        let History { caller, meter, .. } = &*self.history;
        let Proposal { id, trees, .. } =
            meter.measure(Kind::Seal, self.calls.seal(self.seal())).await?;
        meter.measure(Kind::Publish, caller.publish_proposal(client, id)).await?;
        let parent = self.base.number;
        let height = Height(self.base.height.0 + 1);
        let header = Header { number: BlockNumber(parent.0 + 1), parent, height, trees, metadata };
        Ok(Pending { id, header })
    }

    pub async fn commit_to_verdict(&self, metadata: Vec<u8>) -> Result<Header> {
        let commit = |attempt| {
            let metadata = [&metadata[..], &metadata_of(attempt)].concat();
            self.calls.commit(attempt).wait(self.commit(metadata))
        };
        self.history.meter.measure(Kind::Commit, self.history.to_verdict(commit)).await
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
