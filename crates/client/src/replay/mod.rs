//! A fork that keeps a record of its changes, and so can move to another server.

mod record;
mod seal;

use crate::{Client, Fork, pipeline::became};
use forkwood_trees::{Answer, AttemptId, BlockNumber, Code, ExpectedRoots, Header, Op, Result};
use futures::future::{BoxFuture, FutureExt, Shared};
use record::Record;
use std::{future::pending, pin::pin};

/// New forks that one call makes before it reports a loss.
const MAX_REBUILDS: usize = 3;

/// When its server falls silent during a call, it is rebuilt on another, and goes on with whichever
/// answers first. Calls do not overlap, so batch the ops that may share a round trip.
///
/// A fork that is known to be lost gives `fork_not_found` until its caller asks for a
/// [`rebuild`](Self::rebuild), unless it is [`rebuilding_when_lost`](Self::rebuilding_when_lost).
pub struct ReplayableFork {
    client: Client,
    fork: Fork,
    base: Header,
    record: Record,
    standing: Standing,
    rebuilds_when_lost: bool,
    rebuilds: u64,
}

/// How the fork on the server stands to the record.
enum Standing {
    InStep,
    /// A submit was dropped half way, so the fork may hold more than the record.
    Ahead,
    /// The fork's attempt to commit was refused while its server was silent. The next call rebuilds
    /// it.
    Abandoned,
    /// The verdict is kept for the next call, should this one be dropped.
    Committing(AttemptId, Shared<BoxFuture<'static, Result<Header>>>),
    InDoubt,
    Committed(Header),
}

impl ReplayableFork {
    /// Forks a block, or the tip.
    pub async fn open(client: &Client, block: Option<BlockNumber>) -> Result<Self> {
        Ok(Self::of(client, client.fork(block).await?))
    }

    fn of(client: &Client, fork: Fork) -> Self {
        Self {
            client: client.clone(),
            base: fork.base().clone(),
            record: Record::on(fork.proposal()),
            fork,
            standing: Standing::InStep,
            rebuilds_when_lost: false,
            rebuilds: 0,
        }
    }

    /// Makes the fork also rebuild by itself when its server has died or has ended it.
    pub fn rebuilding_when_lost(self) -> Self {
        Self { rebuilds_when_lost: true, ..self }
    }

    /// The block that the fork was made from, which a rebuild does not change.
    pub fn base(&self) -> &Header {
        &self.base
    }

    /// The id of the server that holds the fork now.
    pub fn server(&self) -> u64 {
        self.fork.server()
    }

    /// How often it has moved to a new fork.
    pub fn rebuilds(&self) -> u64 {
        self.rebuilds
    }

    /// Like [`Fork::expect_known_writes`].
    pub fn expect_known_writes(&self) {
        self.fork.expect_known_writes();
    }

    /// Like [`Fork::submit`]. If the future is dropped, the fork is lost until it is rebuilt.
    pub async fn submit(&mut self, ops: Vec<Op>) -> Vec<Result<Answer>> {
        if let Standing::Committing(..) = self.standing {
            let why = "a commit was abandoned: call it again to learn its outcome";
            return vec![Err(Code::Unavailable.because(why)); ops.len()];
        }
        if let Err(error) = self.prepare().await {
            return vec![Err(error); ops.len()];
        }
        let mut answers = if let Standing::InStep = self.standing {
            self.standing = Standing::Ahead;
            let (answers, rebuilt) = self.first_answers(&ops).await;
            rebuilt.into_iter().for_each(|fork| self.move_to(fork));
            self.standing = Standing::InStep;
            answers
        } else {
            // A commit may have won, so no second fork may exist.
            self.fork.submit(ops.clone()).await
        };
        self.record.note(ops, &answers);
        // A fork of a proposal may have been rebuilt on a later block.
        for answer in &mut answers {
            if let Ok(Answer::LeafBlock(blocks)) = answer {
                blocks.iter_mut().for_each(|it| *it = it.filter(|it| *it <= self.base.number));
            }
        }
        answers
    }

    /// Like [`Fork::commit`].
    pub async fn commit(&mut self, metadata: Vec<u8>) -> Result<Header> {
        self.commit_expecting(metadata, ExpectedRoots::default()).await
    }

    /// Like [`Fork::commit_expecting`]. It tries on a new fork only once the log has barred the old
    /// one's attempt, so it never commits twice.
    pub async fn commit_expecting(
        &mut self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> Result<Header> {
        let mut verdict = self.attempt(&metadata, &roots).await;
        for _ in 0..MAX_REBUILDS {
            match verdict.as_ref().map_err(|error| error.code) {
                Err(Code::NotCommitted) => {}
                Err(Code::ForkNotFound) if self.rebuilds_when_lost => {
                    self.standing = Standing::Abandoned;
                }
                _ => break,
            }
            verdict = self.attempt(&metadata, &roots).await;
        }
        verdict
    }

    /// Like [`Fork::close`].
    pub fn close(self) -> impl Future<Output = ()> + Send + use<> {
        self.fork.close()
    }

    /// Makes a new fork of the same base with every acknowledged change, open checkpoints included,
    /// and checks it against the last roots that the old one gave. Ops that were answered with an
    /// error are not in it.
    pub async fn rebuild(&mut self) -> Result<()> {
        match &self.standing {
            Standing::Committing(..) | Standing::InDoubt => {
                return Err(Code::OutcomeUnknown.because("commit again first: it may have won"));
            }
            Standing::Committed(block) => return Err(became(block)),
            Standing::InStep | Standing::Ahead | Standing::Abandoned => {}
        }
        let fork = self.record.replay(&self.client, self.base()).await?;
        self.move_to(fork);
        Ok(())
    }

    fn move_to(&mut self, fork: Fork) {
        (self.fork, self.standing) = (fork, Standing::InStep);
        self.rebuilds += 1;
    }

    async fn prepare(&mut self) -> Result<()> {
        match &self.standing {
            Standing::Ahead if !self.rebuilds_when_lost => Err(Code::ForkNotFound
                .because("a submit was abandoned, so the fork may not match its record")),
            Standing::Ahead | Standing::Abandoned => self.rebuild().await,
            Standing::Committed(block) => Err(became(block)),
            Standing::InStep | Standing::Committing(..) | Standing::InDoubt => Ok(()),
        }
    }

    /// The answers of this fork or of a rebuilt one, and that one if they are its.
    async fn first_answers(&self, ops: &[Op]) -> (Vec<Result<Answer>>, Option<Fork>) {
        let mut own = pin!(self.fork.submit(ops.to_vec()));
        let answers = tokio::select! {
            biased;
            answers = &mut own => answers,
            () = self.server_falls_silent() => return Box::pin(self.race(own, ops)).await,
        };
        if self.rebuilds_when_lost && is_loss(&answers) {
            return Box::pin(self.race(std::future::ready(answers), ops)).await;
        }
        (answers, None)
    }

    async fn race(
        &self,
        own: impl Future<Output = Vec<Result<Answer>>>,
        ops: &[Op],
    ) -> (Vec<Result<Answer>>, Option<Fork>) {
        let mut own = pin!(own);
        let mut rebuilt = pin!(self.run_on_new_fork(ops));
        tokio::select! {
            biased;
            answers = &mut own => {
                let rebuilt = if is_loss(&answers) { rebuilt.await } else { None };
                rebuilt.map_or((answers, None), |(answers, fork)| (answers, Some(fork)))
            }
            rebuilt = &mut rebuilt => match rebuilt {
                Some((answers, fork)) => (answers, Some(fork)),
                None => (own.await, None),
            },
        }
    }

    async fn run_on_new_fork(&self, ops: &[Op]) -> Option<(Vec<Result<Answer>>, Fork)> {
        for _ in 0..MAX_REBUILDS {
            let fork = match self.record.replay(&self.client, self.base()).await {
                Ok(fork) => fork,
                Err(error) if error.code == Code::Corrupt => return None,
                Err(_) => continue,
            };
            let answers = fork.submit(ops.to_vec()).await;
            if !is_loss(&answers) {
                return Some((answers, fork));
            }
        }
        None
    }

    /// One attempt's verdict: from the fork's server, or if that is silent, from any other.
    async fn attempt(&mut self, metadata: &[u8], roots: &ExpectedRoots) -> Result<Header> {
        if let Standing::Committed(block) = &self.standing {
            return Ok(block.clone());
        }
        self.prepare().await?;
        let (attempt, own) = match &self.standing {
            Standing::Committing(attempt, own) => (*attempt, own.clone()),
            _ => {
                let attempt = self.fork.attempt();
                let own = self.fork.commit_expecting(metadata.to_vec(), roots.clone());
                (attempt, own.boxed().shared())
            }
        };
        self.standing = Standing::Committing(attempt, own.clone());
        let from_another = async {
            self.server_falls_silent().await;
            match self.client.outcome(attempt).await {
                Err(error)
                    if matches!(error.code, Code::OutcomeUnknown | Code::PermissionDenied) =>
                {
                    pending().await
                }
                verdict => verdict,
            }
        };
        let (verdict, if_refused) = tokio::select! {
            biased;
            verdict = own => (verdict, Standing::InStep),
            verdict = from_another => (verdict, Standing::Abandoned),
        };
        self.standing = match &verdict {
            Ok(block) => Standing::Committed(block.clone()),
            Err(error) if error.code == Code::OutcomeUnknown => Standing::InDoubt,
            Err(_) => if_refused,
        };
        verdict
    }

    /// Returns when the fork's server falls silent, but never if there is no other server to turn
    /// to.
    async fn server_falls_silent(&self) {
        self.fork.0.link.health.falls_silent().await;
        if self.client.links().len() < 2 {
            pending().await
        }
    }
}

fn is_loss(answers: &[Result<Answer>]) -> bool {
    answers.iter().any(|answer| answer.as_ref().is_err_and(|e| e.code == Code::ForkNotFound))
}
