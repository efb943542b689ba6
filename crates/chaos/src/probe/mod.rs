//! The public client, with every call written to the history.

mod archives;
mod executor;
mod fork;
mod proposals;
mod replayable;

pub use executor::RecordedView;
pub use fork::RecordedFork;
pub use replayable::RecordedReplayable;

use crate::history::{Call, Got, Label, Recorder, find_all};
use forkwood_client::Client;
use forkwood_trees::{
    Answer, AttemptId, BlockNumber, Code, EventKind, EventsFrom, Header, Height, LeafIndex, Op,
    Read, Result, ServerId, TreeChanges, TreeId,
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
pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Probe {
    /// Not tied to a server.
    identity: Client,
    /// `identity`, tied to `server` if there is one.
    client: Client,
    server: Option<ServerId>,
    shared: Arc<Shared>,
}

/// The clients that the load acts as. The admin stands in for a role that has none.
pub struct Identities {
    pub admin: Client,
    pub committers: Vec<Client>,
    pub readers: Vec<Client>,
}

struct Shared {
    identities: Identities,
    recorder: Arc<Recorder>,
    newest_seen: AtomicU64,
    rewinds_won: AtomicU64,
}

impl Probe {
    /// The probe acts as the admin, until it is told otherwise.
    pub fn new(identities: Identities, recorder: Arc<Recorder>) -> Self {
        let admin = identities.admin.clone();
        let shared = Shared { identities, recorder, newest_seen: 0.into(), rewinds_won: 0.into() };
        Self { identity: admin.clone(), client: admin, server: None, shared: Arc::new(shared) }
    }

    /// For calls that the history does not hold, such as status and administration.
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn recorder(&self) -> &Arc<Recorder> {
        &self.shared.recorder
    }

    pub fn as_committer(&self, rng: &mut impl Rng) -> Self {
        self.as_one_of(&self.shared.identities.committers, rng)
    }

    pub fn as_reader(&self, rng: &mut impl Rng) -> Self {
        self.as_one_of(&self.shared.identities.readers, rng)
    }

    fn as_one_of(&self, identities: &[Client], rng: &mut impl Rng) -> Self {
        self.on_any_as(identities.choose(rng).unwrap_or(&self.shared.identities.admin))
    }

    fn on_any_as(&self, identity: &Client) -> Self {
        let shared = self.shared.clone();
        Self { identity: identity.clone(), client: identity.clone(), server: None, shared }
    }

    /// Has every identity learn of the servers that have joined or left.
    pub async fn refresh_servers(&self) -> Result<()> {
        let Identities { admin, committers, readers } = &self.shared.identities;
        for client in committers.iter().chain(readers).chain([admin]) {
            client.refresh_servers().await?;
        }
        Ok(())
    }

    pub fn on(&self, server: ServerId) -> Self {
        Self { client: self.identity.on(server.0), server: Some(server), ..self.clone() }
    }

    pub fn each_server(&self) -> Vec<Self> {
        self.client.servers().iter().map(|server| self.on(ServerId(server.id))).collect()
    }

    /// Mostly a random server, dead or alive; sometimes the client's own choice, with its retries.
    pub fn anywhere(&self, rng: &mut impl Rng) -> Self {
        match self.client.servers().choose(rng) {
            Some(server) if rng.random_ratio(3, 4) => self.on(ServerId(server.id)),
            _ => self.on_any_as(&self.identity),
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
        self.track_header(self.client.tip(), |got| Call::Tip { got }).await
    }

    pub async fn header(&self, block: BlockNumber) -> Result<Header> {
        self.track_header(self.client.header(block), |got| Call::Header { block, got }).await
    }

    /// Records the tips of a subscription, for as long as its server is a member. They may lag, so
    /// each says only that its block exists, with that header.
    pub async fn follow_tips(&self) {
        let mut tips = self.client.subscribe_tip();
        while self.client.servers().iter().any(|listed| self.server == Some(ServerId(listed.id))) {
            // The wait for a block that may never come is no call, so it cannot be abandoned.
            let sent_us = self.recorder().now_us();
            match tips.next().await {
                Ok(tip) => {
                    let call = Call::Header { block: tip.number, got: Ok(tip) };
                    self.recorder().record(sent_us, self.server, call);
                }
                Err(error) => {
                    self.recorder().record(sent_us, self.server, Call::Tip { got: Err(error) });
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Records the chain's events for ever, and the changes of some blocks, as an indexer would.
    pub async fn follow_events(&self) {
        let (mut stream, mut after) = (None, None);
        loop {
            // As with tips, the wait for an event cannot be abandoned.
            let sent_us = self.recorder().now_us();
            let next = async {
                let events = match &mut stream {
                    Some(events) => events,
                    None => stream.insert(self.client.events(EventsFrom::Now).await?),
                };
                events.next().await.map(|event| (event.cursor, event.kind, event.block))
            };
            let got: Result<_> = next.await;
            self.recorder().record(
                sent_us,
                self.server,
                Call::ChainEvent { after, got: got.clone() },
            );
            match got {
                Ok((cursor, kind, block)) => {
                    after = Some(cursor);
                    if kind == EventKind::Committed && block.number.0.is_multiple_of(2) {
                        let server = self.anywhere(&mut rand::rng());
                        drop(server.changes(block.number).await);
                    }
                }
                Err(error) if error.code == Code::BlockPruned => (stream, after) = (None, None),
                Err(_) => tokio::time::sleep(RETRY_PAUSE).await,
            }
        }
    }

    async fn changes(&self, block: BlockNumber) -> Result<Vec<TreeChanges>> {
        self.track(self.client.changes(block), |got| Call::Changes { block, got }).await
    }

    pub async fn canonical_at(&self, height: Height) -> Result<Option<Header>> {
        let asked = async {
            match self.client.canonical_at(height).await {
                Err(error) if error.code == Code::BlockNotFound => Ok(None),
                got => got.map(Some),
            }
        };
        self.track(asked, |got| Call::CanonicalAt { height, got }).await
    }

    pub async fn read(&self, block: BlockNumber, reads: Vec<Read>) -> Result<()> {
        let asked = async { Ok(digests(self.client.read(block, reads.clone()).await)) };
        let describe =
            |got| Call::Read { block, reads: reads.clone(), got: each(got, reads.len()) };
        self.track(asked, describe).await?.into_iter().try_for_each(|got| got.map(drop))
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
        self.track(asked, |got| Call::Scan { block, tree, indices: run.clone(), got }).await
    }

    /// Tries once to commit a block of these changes on the tip.
    pub async fn commit(&self, changes: Vec<Op>) -> Result<Header> {
        let mut fork = self.fork(None).await?;
        fork.submit(changes).await;
        fork.commit().await
    }

    /// Asks until the verdict is known.
    pub async fn rewind(&self, from: BlockNumber, to: BlockNumber) -> Result<Header> {
        let attempt = self.recorder().label();
        let id = AttemptId(rand::random());
        let asked = self.client.rewind_as(id, from, to);
        let describe = |got| Call::Rewind { attempt, from, to, got };
        let verdict = self.to_verdict(attempt, id, self.track_header(asked, describe).await).await;
        self.shared.rewinds_won.fetch_add((verdict.is_ok() && from != to).into(), Relaxed);
        verdict
    }

    /// Asks for the outcome while it is unknown, and of some attempts anyway.
    async fn to_verdict(
        &self,
        attempt: Label,
        id: AttemptId,
        mut verdict: Result<Header>,
    ) -> Result<Header> {
        if attempt.is_multiple_of(4) {
            drop(self.outcome(attempt, id).await);
        }
        while is_unknown(&verdict) {
            tokio::time::sleep(RETRY_PAUSE).await;
            verdict = self.outcome(attempt, id).await;
        }
        verdict
    }

    /// Counts the rewinds that dropped a block.
    pub fn rewinds_won(&self) -> u64 {
        self.shared.rewinds_won.load(Relaxed)
    }

    pub async fn finalize(&self, block: BlockNumber) -> Result<()> {
        self.track(self.client.finalize(block), |got| Call::Finalize { block, got }).await
    }

    /// Asks any server.
    async fn outcome(&self, attempt: Label, id: AttemptId) -> Result<Header> {
        let other = self.anywhere(&mut rand::rng());
        other.track_header(other.client.outcome(id), |got| Call::Outcome { attempt, got }).await
    }

    /// `asked` must not be sent before it is first polled.
    async fn track<T: Clone>(
        &self,
        asked: impl Future<Output = Result<T>>,
        describe: impl Fn(Result<T>) -> Call,
    ) -> Result<T> {
        self.recorder().track(self.server, asked, |got| describe(got.cloned())).await
    }

    async fn track_header(
        &self,
        asked: impl Future<Output = Result<Header>>,
        describe: impl Fn(Result<Header>) -> Call,
    ) -> Result<Header> {
        self.track(asked, describe).await.inspect(|header| self.saw(header))
    }

    fn saw(&self, header: &Header) {
        self.shared.newest_seen.fetch_max(header.number.0, Relaxed);
    }
}

fn is_unknown(verdict: &Result<Header>) -> bool {
    verdict.as_ref().is_err_and(|error| error.code == Code::OutcomeUnknown)
}

fn digests(answers: Vec<Result<Answer>>) -> Vec<Result<Got>> {
    answers.into_iter().map(|answer| answer.map(Got::from)).collect()
}

/// One result for each of a batch's operations, also if the batch was abandoned.
fn each(got: Result<Vec<Result<Got>>>, count: usize) -> Vec<Result<Got>> {
    got.unwrap_or_else(|error| vec![Err(error); count])
}

/// Whether these answers leave their fork usable.
fn lives(got: &[Result<Got>]) -> bool {
    got.iter().all(|got| got.as_ref().err().is_none_or(|error| error.code.is_about_content()))
}

/// Repeats a call until it succeeds, or gives its last error after [`TIMEOUT`].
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
    tokio::time::timeout(TIMEOUT, repeated).await.map_err(|_| last)
}
