//! The generator's calls about the chain, recorded for `forkwood chaos --check`.
//!
//! Operations on forks are left out: the checker's model could not hold the state that they read.

use crate::{recipe::Recipe, worker::RETRY_PAUSE};
use forkwood_chaos::history::{Call, Label, Recorder, metadata_of};
use forkwood_client::{Client, Fork};
use forkwood_trees::{BlockNumber, Code, Error, Header, Result};
use std::{ops::Deref, sync::Arc};

/// One process's record, which goes to the coordinator with each tally.
pub struct History {
    pub recorder: Recorder<Vec<u8>>,
}

pub struct RecordedFork {
    fork: Fork,
    label: Label,
    history: Arc<History>,
}

/// Records its call as unanswered if it is dropped, since a cancelled commit may still win.
struct Pending<'a, F: Fn() -> Call> {
    recorder: &'a Recorder<Vec<u8>>,
    sent_us: u64,
    unanswered: F,
    answered: Option<Call>,
}

impl<F: Fn() -> Call> Drop for Pending<'_, F> {
    fn drop(&mut self) {
        let call = self.answered.take().unwrap_or_else(&self.unanswered);
        self.recorder.record(self.sent_us, None, call);
    }
}

impl History {
    pub fn new(process: u32) -> anyhow::Result<Arc<Self>> {
        Ok(Arc::new(Self { recorder: Recorder::new(Vec::new(), process)? }))
    }

    pub async fn tip(&self, client: &Client) -> Result<Header> {
        self.record(client.tip(), |got| Call::Tip { got: got.cloned() }).await
    }

    pub async fn header(&self, client: &Client, block: BlockNumber) -> Result<Header> {
        self.record(client.header(block), |got| Call::Header { block, got: got.cloned() }).await
    }

    pub async fn finalize(&self, client: &Client, block: BlockNumber) -> Result<()> {
        self.record(client.finalize(block), |got| Call::Finalize { block, got: got.cloned() }).await
    }

    pub async fn fork(
        self: &Arc<Self>,
        client: &Client,
        block: Option<BlockNumber>,
    ) -> Result<RecordedFork> {
        let label = self.recorder.label();
        let call = |got: Result<&Fork>| {
            let got = got.map(|fork| (fork.id().to_string(), fork.base().clone()));
            Call::Fork { fork: label, block, got }
        };
        let fork = self.record(client.fork(block), call).await?;
        Ok(RecordedFork { fork, label, history: self.clone() })
    }

    pub async fn rewind_to_verdict(
        &self,
        client: &Client,
        (from, to): (BlockNumber, BlockNumber),
        refused: impl Fn(&Error),
    ) -> Result<Header> {
        let call = |attempt, got| Call::Rewind { attempt, from, to, got };
        self.to_verdict(|_| client.rewind(from, to), call, refused).await
    }

    /// Asks again for as long as the same request may get a real answer later.
    async fn to_verdict<F: Future<Output = Result<Header>>>(
        &self,
        ask: impl Fn(Label) -> F,
        call: impl Fn(Label, Result<Header>) -> Call,
        refused: impl Fn(&Error),
    ) -> Result<Header> {
        let mut attempt = self.recorder.label();
        loop {
            let asked = async { ask(attempt).await };
            let got = self.record(asked, |got| call(attempt, got.cloned())).await;
            match got.as_ref().inspect_err(|error| refused(error)).map_err(|error| error.code) {
                Err(Code::OutcomeUnknown) => {}
                // These say that the attempt did not happen, so the next one is another.
                Err(Code::Unavailable | Code::Overloaded) => attempt = self.recorder.label(),
                _ => return got,
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// `asked` must not have been sent before it is first polled.
    async fn record<T>(
        &self,
        asked: impl Future<Output = Result<T>>,
        call: impl Fn(Result<&T>) -> Call,
    ) -> Result<T> {
        let unanswered = || call(Err(Code::OutcomeUnknown.because("the call was cancelled")));
        let (recorder, sent_us) = (&self.recorder, self.recorder.now_us());
        let mut pending = Pending { recorder, sent_us, unanswered, answered: None };
        let got = asked.await;
        pending.answered.replace(call(got.as_ref().map_err(Clone::clone)));
        got
    }
}

impl RecordedFork {
    pub async fn commit_to_verdict(
        &self,
        recipe: Recipe,
        refused: impl Fn(&Error),
    ) -> Result<Header> {
        let commit = |attempt| self.commit([recipe.to_metadata(), metadata_of(attempt)].concat());
        let call = |attempt, got| Call::Commit { fork: self.label, turn: 0, attempt, got };
        self.history.to_verdict(commit, call, refused).await
    }
}

impl Deref for RecordedFork {
    type Target = Fork;

    fn deref(&self) -> &Fork {
        &self.fork
    }
}
