//! How each call of the public client is written to the history, for the probe and for the load
//! generator alike.

use super::pending::{Describe, Pending};
use super::{Call, Got, Label, Recorder};
use forkwood_client::{Client, Fork, ReplayableFork};
use forkwood_trees::{
    Answer, BlockNumber, ForkId, Header, Op, Proposal, ProposalId, Result, ServerId,
};
use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering::Relaxed},
};

type Answers = Vec<Result<Got>>;

/// Records the calls to one server, or to whichever the client chooses. A future that it is given
/// must not send its request before it is first polled.
#[derive(Clone)]
pub struct Caller {
    pub recorder: Arc<Recorder>,
    pub server: Option<ServerId>,
}

/// What the history notes of a fork that has just been opened.
pub trait Opened {
    /// `None` if it takes a new id whenever it is rebuilt.
    fn id(&self) -> Option<ForkId>;
    /// The server to which all its calls are put down, if any.
    fn server(&self) -> Option<ServerId>;
    fn base(&self) -> &Header;
    fn proposal(&self) -> Option<Proposal>;
}

/// Records one fork's calls, and numbers them in the order that they are made.
pub struct ForkCaller {
    caller: Caller,
    label: Label,
    turns: AtomicU32,
}

impl Caller {
    /// Runs a call and records how it ended.
    pub async fn track<T: Clone>(
        &self,
        asked: impl Future<Output = Result<T>>,
        describe: impl Fn(Result<T>) -> Call,
    ) -> Result<T> {
        self.begin(describe).wait(asked).await
    }

    fn begin<T: Clone, D: Fn(Result<T>) -> Call>(
        &self,
        describe: D,
    ) -> Pending<T, impl Describe<T> + use<T, D>> {
        Pending::begin(self.recorder.clone(), self.server, move |got: Result<&T>| {
            describe(got.cloned())
        })
    }

    pub async fn tip(&self, client: &Client) -> Result<Header> {
        self.track(client.tip(), |got| Call::Tip { got }).await
    }

    pub async fn header(&self, client: &Client, block: BlockNumber) -> Result<Header> {
        self.track(client.header(block), |got| Call::Header { block, got }).await
    }

    pub async fn finalize(&self, client: &Client, block: BlockNumber) -> Result<()> {
        self.track(client.finalize(block), |got| Call::Finalize { block, got }).await
    }

    pub async fn publish_proposal(&self, client: &Client, proposal: ProposalId) -> Result<()> {
        self.track(client.publish_proposal(proposal), |got| Call::Publish { proposal, got }).await
    }

    /// `opening` opens a fork of `block`, or of the tip.
    pub async fn fork<F: Opened>(
        &self,
        block: Option<BlockNumber>,
        opening: impl Future<Output = Result<F>>,
    ) -> Result<(F, ForkCaller)> {
        let describe = |fork, got: Result<&F>| {
            let got = got.map(|opened| (name_of(opened, fork), opened.base().clone()));
            Call::Fork { fork, block, got }
        };
        self.open(opening, describe).await
    }

    /// `opening` opens a fork of `proposal`.
    pub async fn fork_proposal<F: Opened>(
        &self,
        proposal: ProposalId,
        by_stranger: bool,
        opening: impl Future<Output = Result<F>>,
    ) -> Result<(F, ForkCaller)> {
        let describe = |fork, got: Result<&F>| {
            let got = got.map(|opened| {
                let told = opened.proposal().expect("it was opened on a proposal");
                (name_of(opened, fork), opened.base().clone(), told)
            });
            Call::ForkProposal { fork, proposal, by_stranger, got }
        };
        self.open(opening, describe).await
    }

    async fn open<F: Opened>(
        &self,
        opening: impl Future<Output = Result<F>>,
        describe: impl Fn(Label, Result<&F>) -> Call,
    ) -> Result<(F, ForkCaller)> {
        let label = self.recorder.label();
        let describe = |got: Result<&F>| describe(label, got);
        let mut pending = Pending::begin(self.recorder.clone(), self.server, describe);
        let opened = opening.await;
        let server = opened.as_ref().ok().and_then(F::server).or(self.server);
        pending.server = server;
        let caller = Self { recorder: self.recorder.clone(), server };
        Ok((pending.end(opened)?, ForkCaller { caller, label, turns: AtomicU32::new(0) }))
    }
}

impl ForkCaller {
    /// Begins the record of a request. Call it before the request is sent.
    pub fn ops(&self, ops: Vec<Op>) -> Pending<Answers, impl Describe<Answers> + use<>> {
        let (fork, turn) = (self.label, self.next_turn());
        self.caller.begin(move |got| Call::Ops {
            fork,
            turn,
            ops: ops.clone(),
            got: each(got, ops.len()),
        })
    }

    /// Begins the record of one try of the commit `attempt`. Call it before that is sent.
    pub fn commit(&self, attempt: Label) -> Pending<Header, impl Describe<Header> + use<>> {
        let (fork, turn) = (self.label, self.next_turn());
        self.caller.begin(move |got| Call::Commit { fork, turn, attempt, got })
    }

    pub async fn seal(&self, asked: impl Future<Output = Result<Proposal>>) -> Result<Proposal> {
        let (fork, turn) = (self.label, self.next_turn());
        self.caller.track(asked, |got| Call::Seal { fork, turn, got }).await
    }

    pub async fn rebuild(&self, asked: impl Future<Output = Result<()>>) -> Result<()> {
        let (fork, turn) = (self.label, self.next_turn());
        self.caller.track(asked, |got| Call::Rebuild { fork, turn, got }).await
    }

    /// Notes that a view has been branched, and records the branch's calls.
    pub fn branch(&self) -> Self {
        let (label, turn) = (self.caller.recorder.label(), self.turns.load(Relaxed));
        self.caller.recorder.note(Call::Branch { fork: label, of: self.label, turn });
        Self { caller: self.caller.clone(), label, turns: turn.into() }
    }

    /// Notes that the last call, a commit, was made before the call before it had its answer.
    pub fn note_commit_ran_ahead(&self) {
        let turn = self.turns.load(Relaxed) - 1;
        self.caller.recorder.note(Call::CommitRanAhead { fork: self.label, turn });
    }

    fn next_turn(&self) -> u32 {
        self.turns.fetch_add(1, Relaxed) + 1
    }
}

impl<D: Describe<Answers>> Pending<Answers, D> {
    /// Records `answers`, and says whether they leave their fork usable.
    pub async fn lives_after(self, answers: impl Future<Output = Vec<Result<Answer>>>) -> bool {
        let is_harmless = |got: &Result<Got>| {
            got.as_ref().err().is_none_or(|error| error.code.is_about_content())
        };
        self.wait(async { Ok(digests(answers.await)) })
            .await
            .is_ok_and(|got| got.iter().all(is_harmless))
    }
}

impl Opened for Fork {
    fn id(&self) -> Option<ForkId> {
        Some(self.id())
    }

    fn server(&self) -> Option<ServerId> {
        Some(ServerId(self.server()))
    }

    fn base(&self) -> &Header {
        self.base()
    }

    fn proposal(&self) -> Option<Proposal> {
        self.proposal()
    }
}

impl Opened for ReplayableFork {
    fn id(&self) -> Option<ForkId> {
        None
    }

    fn server(&self) -> Option<ServerId> {
        None
    }

    fn base(&self) -> &Header {
        self.base()
    }

    fn proposal(&self) -> Option<Proposal> {
        self.proposal().cloned()
    }
}

fn name_of(fork: &impl Opened, label: Label) -> String {
    fork.id().map_or_else(|| format!("replayable {label}"), |id| id.to_string())
}

pub(crate) fn digests(answers: Vec<Result<Answer>>) -> Vec<Result<Got>> {
    answers.into_iter().map(|answer| answer.map(Got::from)).collect()
}

/// One result for each of a batch's operations, also if the batch was abandoned.
pub(crate) fn each(got: Result<Vec<Result<Got>>>, count: usize) -> Vec<Result<Got>> {
    got.unwrap_or_else(|error| vec![Err(error); count])
}
