//! The public client, with every call written to the history.

mod fork;

pub use fork::RecordedFork;

use crate::{
    ServerId,
    history::{Call, Got, Label, Recorder, find_all},
};
use forkwood_client::Client;
use forkwood_trees::{
    AttemptId, BlockNumber, Code, Header, Height, LeafIndex, Read, Result, TreeId,
};
use rand::{Rng, seq::IndexedRandom};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// How long a cluster without faults gets to do anything. Generous, for a busy test machine.
pub const PATIENCE: Duration = Duration::from_secs(60);
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Probe {
    client: Client,
    server: Option<ServerId>,
    shared: Arc<Shared>,
}

struct Shared {
    /// Not tied to a server.
    client: Client,
    recorder: Recorder,
    newest_seen: AtomicU64,
    rewinds_won: AtomicU64,
}

impl Probe {
    pub fn new(client: Client, recorder: Recorder) -> Self {
        let (newest_seen, rewinds_won) = Default::default();
        let shared = Shared { client: client.clone(), recorder, newest_seen, rewinds_won };
        Self { client, server: None, shared: Arc::new(shared) }
    }

    /// For calls that the history does not hold, such as status and administration.
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn recorder(&self) -> &Recorder {
        &self.shared.recorder
    }

    pub fn on(&self, server: ServerId) -> Self {
        Self { client: self.client.on(server), server: Some(server), shared: self.shared.clone() }
    }

    pub fn each_server(&self) -> Vec<Self> {
        self.client.servers().iter().map(|server| self.on(server.id)).collect()
    }

    /// Mostly a random server, dead or alive; sometimes the client's own choice, with its retries.
    pub fn anywhere(&self, rng: &mut impl Rng) -> Self {
        match self.client.servers().choose(rng) {
            Some(server) if rng.random_ratio(3, 4) => self.on(server.id),
            _ => Self { client: self.shared.client.clone(), server: None, ..self.clone() },
        }
    }

    pub fn newest_seen(&self) -> BlockNumber {
        BlockNumber(self.shared.newest_seen.load(Relaxed))
    }

    pub fn stuck(&self, what: impl Into<String>) {
        self.recorder().note(Call::Stuck { what: what.into() });
    }

    pub fn fault(&self, kind: impl ToString, detail: impl Into<String>) {
        self.recorder().note(Call::Fault { kind: kind.to_string(), detail: detail.into() });
    }

    pub async fn tip(&self) -> Result<Header> {
        self.record(self.client.tip(), |got| Call::Tip { got }).await
    }

    pub async fn header(&self, block: BlockNumber) -> Result<Header> {
        self.record(self.client.header(block), |got| Call::Header { block, got }).await
    }

    /// Records the tips of a subscription, for ever. They may lag, so each says only that its
    /// block exists, with that header.
    pub async fn follow_tips(&self) {
        let mut tips = self.client.subscribe_tip();
        loop {
            let sent_us = self.recorder().now_us();
            let Ok(tip) = tips.next().await else {
                tokio::time::sleep(RETRY_PAUSE).await;
                continue;
            };
            let call = Call::Header { block: tip.number, got: Ok(tip) };
            self.recorder().record(sent_us, self.server, call);
        }
    }

    pub async fn canonical_at(&self, height: Height) -> Result<Option<Header>> {
        let asked = async {
            match self.client.canonical_at(height).await {
                Err(error) if error.code == Code::BlockNotFound => Ok(None),
                got => got.map(Some),
            }
        };
        self.record(asked, |got| Call::CanonicalAt { height, got }).await
    }

    pub async fn read(&self, block: BlockNumber, reads: Vec<Read>) -> Result<()> {
        let asked = async { digests(self.client.read(block, reads.clone()).await) };
        let got = self.record(asked, |got| Call::Read { block, reads: reads.clone(), got }).await;
        got.into_iter().try_for_each(|got| got.map(drop))
    }

    pub async fn scan(&self, block: BlockNumber, tree: TreeId, run: Range<u64>) -> Result<Got> {
        let read = async |reads| -> Result<Vec<_>> {
            self.client.read(block, reads).await.into_iter().collect()
        };
        let asked = async {
            let leaves = run.clone().map(|index| Read::Leaf { tree, index: LeafIndex(index) });
            let mut answers = read(leaves.collect()).await?;
            answers.extend(read(vec![find_all(tree, &answers)]).await?);
            Ok(Got::digest(&answers))
        };
        self.record(asked, |got| Call::Scan { block, tree, indices: run.clone(), got }).await
    }

    /// Asks until the verdict is known.
    pub async fn rewind(&self, from: BlockNumber, to: BlockNumber) -> Result<Header> {
        let (attempt, id) = (self.recorder().label(), AttemptId(rand::random()));
        let asked = self.client.rewind_as(id, from, to);
        let mut verdict = self.record(asked, |got| Call::Rewind { attempt, from, to, got }).await;
        if attempt % 4 == 0 {
            drop(self.outcome(attempt, id).await);
        }
        while is_unknown(&verdict) {
            tokio::time::sleep(RETRY_PAUSE).await;
            verdict = self.outcome(attempt, id).await;
        }
        self.shared.rewinds_won.fetch_add((verdict.is_ok() && from != to).into(), Relaxed);
        verdict
    }

    /// Those that dropped a block.
    pub fn rewinds_won(&self) -> u64 {
        self.shared.rewinds_won.load(Relaxed)
    }

    pub async fn finalize(&self, block: BlockNumber) -> Result<()> {
        self.record(self.client.finalize(block), |got| Call::Finalize { block, got }).await
    }

    /// Asks any server.
    async fn outcome(&self, attempt: Label, id: AttemptId) -> Result<Header> {
        let other = self.anywhere(&mut rand::rng());
        other.record(other.client.outcome(id), |got| Call::Outcome { attempt, got }).await
    }

    /// `asked` must not have been sent before it is first polled.
    async fn record<T: Clone>(
        &self,
        asked: impl Future<Output = T>,
        call: impl FnOnce(T) -> Call,
    ) -> T {
        let sent_us = self.recorder().now_us();
        let got = asked.await;
        let call = call(got.clone());
        self.shared.newest_seen.fetch_max(call.header().map_or(0, |h| h.number.0), Relaxed);
        self.recorder().record(sent_us, self.server, call);
        got
    }
}

fn is_unknown(verdict: &Result<Header>) -> bool {
    verdict.as_ref().is_err_and(|error| error.code == Code::OutcomeUnknown)
}

fn digests(answers: Vec<Result<forkwood_trees::Answer>>) -> Vec<Result<Got>> {
    answers.into_iter().map(|answer| answer.map(Got::from)).collect()
}

/// Repeats a call until it succeeds, or gives its last error after [`PATIENCE`].
pub async fn eventually<T, F: Future<Output = Result<T>>>(
    mut call: impl FnMut() -> F,
) -> Result<T> {
    let mut last = Code::Unavailable.because("no answer came");
    let repeated = async {
        loop {
            match call().await {
                Ok(answer) => return answer,
                Err(error) => last = error,
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    };
    tokio::time::timeout(PATIENCE, repeated).await.map_err(|_| last)
}
