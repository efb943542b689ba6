//! The public client, with every call written to the history.

mod archives;
mod executor;
mod fork;
mod numbers;
mod proposals;
mod replayable;
mod witnesses;

pub use executor::RecordedView;
pub use fork::RecordedFork;
pub use numbers::Numbers;
pub use replayable::RecordedReplayable;

use crate::history::{Call, Caller, Got, Label, Recorder, digests, each, find_all};
use forkwood_client::Client;
use forkwood_trees::{
    AttemptId, BlockNumber, Code, EventKind, EventsFrom, Header, HeaderKey, Height, LeafIndex, Op,
    Read, Result, ServerId, TreeChanges, TreeId,
};
use rand::{Rng, seq::IndexedRandom};
use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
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
    /// Whether it does only what a mirror allows too.
    is_reader: bool,
    caller: Caller,
    shared: Arc<Shared>,
}

/// The clients that the load acts as. The admin stands in for missing committers or readers.
pub struct Identities {
    pub admin: Client,
    pub committers: Vec<Client>,
    pub proposers: Vec<Client>,
    pub readers: Vec<Client>,
}

struct Shared {
    identities: Identities,
    /// With a reader of its owner's, since it knows none of the cluster's identities.
    mirror: OnceLock<(ServerId, Client)>,
    newest_seen: AtomicU64,
    numbers: parking_lot::Mutex<Numbers>,
    rewinds_won: AtomicU64,
}

impl Probe {
    /// The probe acts as the admin, until it is told otherwise.
    pub fn new(identities: Identities, recorder: Arc<Recorder>) -> Self {
        let admin = identities.admin.clone();
        let (mirror, newest_seen, numbers, rewinds_won) = Default::default();
        let shared = Shared { identities, mirror, newest_seen, numbers, rewinds_won };
        Self {
            identity: admin.clone(),
            client: admin,
            is_reader: false,
            caller: Caller { recorder, server: None },
            shared: Arc::new(shared),
        }
    }

    /// For calls that the history does not hold, such as status and administration.
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn recorder(&self) -> &Arc<Recorder> {
        &self.caller.recorder
    }

    pub fn as_committer(&self, rng: &mut impl Rng) -> Self {
        self.as_one_of(&self.shared.identities.committers, rng)
    }

    pub fn as_proposer(&self, rng: &mut impl Rng) -> Option<Self> {
        self.shared.identities.proposers.choose(rng).map(|identity| self.on_any_as(identity))
    }

    pub fn as_reader(&self, rng: &mut impl Rng) -> Self {
        Self { is_reader: true, ..self.as_one_of(&self.shared.identities.readers, rng) }
    }

    pub(crate) fn set_mirror(&self, id: ServerId, reader: Client) {
        assert!(self.shared.mirror.set((id, reader)).is_ok(), "a run has one mirror at most");
    }

    pub fn on_mirror(&self) -> Option<Self> {
        self.shared.mirror.get().map(|(id, _)| self.on(*id))
    }

    fn as_one_of(&self, identities: &[Client], rng: &mut impl Rng) -> Self {
        self.on_any_as(identities.choose(rng).unwrap_or(&self.shared.identities.admin))
    }

    fn on_any_as(&self, identity: &Client) -> Self {
        let caller = Caller { server: None, ..self.caller.clone() };
        Self {
            identity: identity.clone(),
            client: identity.clone(),
            is_reader: false,
            caller,
            shared: self.shared.clone(),
        }
    }

    /// Has every identity learn of the servers that have joined or left.
    pub async fn refresh_servers(&self) -> Result<()> {
        let Identities { admin, committers, proposers, readers } = &self.shared.identities;
        for client in committers.iter().chain(proposers).chain(readers).chain([admin]) {
            client.refresh_servers().await?;
        }
        Ok(())
    }

    pub fn on(&self, server: ServerId) -> Self {
        let caller = Caller { server: Some(server), ..self.caller.clone() };
        let mirror = self.shared.mirror.get().filter(|(id, _)| *id == server);
        let identity = mirror.map_or(&self.identity, |(_, reader)| reader);
        Self { client: identity.on(server.0), caller, ..self.clone() }
    }

    pub fn each_server(&self) -> Vec<Self> {
        self.client.servers().iter().map(|server| self.on(ServerId(server.id))).collect()
    }

    /// Mostly a random server, dead or alive; sometimes the client's own choice, with its retries.
    /// A reader often goes to the mirror instead.
    pub fn anywhere(&self, rng: &mut impl Rng) -> Self {
        if let Some(mirror) = self.on_mirror().filter(|_| self.is_reader && rng.random_ratio(1, 3))
        {
            return mirror;
        }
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
        self.caller.tip(&self.client).await.inspect(|header| self.saw(header))
    }

    pub async fn header(&self, block: BlockNumber) -> Result<Header> {
        self.caller.header(&self.client, block).await.inspect(|header| self.saw(header))
    }

    /// Records the tips of a subscription, for as long as its server is a member. They may lag, so
    /// each says only that its block exists, with that header.
    pub async fn follow_tips(&self) {
        let mut tips = self.client.subscribe_tip();
        while self
            .client
            .servers()
            .iter()
            .any(|listed| self.caller.server == Some(ServerId(listed.id)))
        {
            // The wait for a block that may never come is no call, so it cannot be abandoned.
            let sent_us = self.recorder().now_us();
            match tips.next().await {
                Ok(tip) => {
                    let call = Call::Header { block: tip.number, got: Ok(tip) };
                    self.recorder().record(sent_us, self.caller.server, call);
                }
                Err(error) => {
                    self.recorder().record(
                        sent_us,
                        self.caller.server,
                        Call::Tip { got: Err(error) },
                    );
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
                self.caller.server,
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
        self.caller.track(self.client.changes(block), |got| Call::Changes { block, got }).await
    }

    pub async fn canonical_at(&self, height: Height) -> Result<Option<Header>> {
        let asked = if_found(self.client.canonical_at(height));
        self.caller.track(asked, |got| Call::CanonicalAt { height, got }).await
    }

    pub async fn find_header(&self, key: &HeaderKey) -> Result<Option<Header>> {
        let asked = if_found(self.client.find_header(key));
        self.caller.track(asked, |got| Call::FindHeader { key: key.clone(), got }).await
    }

    pub async fn read(&self, block: BlockNumber, reads: Vec<Read>) -> Result<()> {
        let asked = async { Ok(digests(self.client.read(block, reads.clone()).await)) };
        let describe =
            |got| Call::Read { block, reads: reads.clone(), got: each(got, reads.len()) };
        self.caller.track(asked, describe).await?.into_iter().try_for_each(|got| got.map(drop))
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
        self.caller.track(asked, |got| Call::Scan { block, tree, indices: run.clone(), got }).await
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
        while must_ask_again(&verdict).await {
            verdict = self.outcome(attempt, id).await;
        }
        verdict
    }

    /// Counts the rewinds that dropped a block.
    pub fn rewinds_won(&self) -> u64 {
        self.shared.rewinds_won.load(Relaxed)
    }

    pub async fn finalize(&self, block: BlockNumber) -> Result<()> {
        self.caller.finalize(&self.client, block).await
    }

    /// Asks any server.
    async fn outcome(&self, attempt: Label, id: AttemptId) -> Result<Header> {
        let other = self.anywhere(&mut rand::rng());
        other.track_header(other.client.outcome(id), |got| Call::Outcome { attempt, got }).await
    }

    async fn track_header(
        &self,
        asked: impl Future<Output = Result<Header>>,
        describe: impl Fn(Result<Header>) -> Call,
    ) -> Result<Header> {
        self.caller.track(asked, describe).await.inspect(|header| self.saw(header))
    }

    fn saw(&self, header: &Header) {
        self.shared.newest_seen.fetch_max(header.number.0, Relaxed);
    }
}

/// Whether `answer` leaves the outcome unknown, in which case this first waits for a moment.
async fn must_ask_again(answer: &Result<Header>) -> bool {
    let is_unknown = is_unknown(answer);
    if is_unknown {
        tokio::time::sleep(RETRY_PAUSE).await;
    }
    is_unknown
}

fn is_unknown(verdict: &Result<Header>) -> bool {
    verdict.as_ref().is_err_and(|error| error.code == Code::OutcomeUnknown)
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

async fn if_found(asked: impl Future<Output = Result<Header>>) -> Result<Option<Header>> {
    match asked.await {
        Err(error) if error.code == Code::BlockNotFound => Ok(None),
        got => got.map(Some),
    }
}
