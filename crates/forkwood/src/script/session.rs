//! The rules that make pipelined lines look sequential.
//!
//! Ops on a fork but `publish`, and closing it, need no waiting: it keeps their order. Reads of a
//! block run together, and end before the chain moves, which could create or prune that block.
//! Everything else ends before the next line starts.

use super::Pending;
use super::forks::Forks;
use super::input::Line;
use super::refusals::Refusals;
use super::reply::{Changes, Reply, tree_shown};
use super::request::{Control, MeantFor, Request, Unreadable};
use anyhow::bail;
use forkwood_access::target::{Fork, Target};
use forkwood_trees::{
    Answer, BlockNumber, Code, Error, ExpectedRoots, Genesis, Op, Read, Result, TreeId,
};
use futures::future::{FutureExt, ready};
use std::iter::Peekable;
use std::sync::Arc;
use tokio::sync::{RwLock, Semaphore};

const BLOCK_READS_AT_ONCE: u32 = 32;

type Lines = Peekable<std::vec::IntoIter<Line>>;

pub struct Session {
    target: Target,
    genesis: Arc<Genesis>,
    script: Arc<str>,
    forks: Forks,
    refusals: Refusals,
    block_reads: Arc<Semaphore>,
    /// Shared by the publishes that have no answer yet, and so count as in doubt.
    publishing: Arc<RwLock<()>>,
}

impl Session {
    pub fn new(target: Target, script: &str, keep_going: bool) -> Self {
        Self {
            genesis: Arc::new(target.genesis().clone()),
            forks: Forks::new(&target),
            refusals: Refusals::new(keep_going),
            target,
            script: script.into(),
            block_reads: Arc::new(Semaphore::new(BLOCK_READS_AT_ONCE as usize)),
            publishing: Arc::default(),
        }
    }

    /// Submits the next line, with those after it that use the same view.
    pub async fn submit_next(&self, lines: &mut Lines) -> Option<Pending> {
        let Line { number, request } = lines.next()?;
        let reply = match request {
            Ok(Request::OnFork { fork, op }) => match self.forks.check_not_frozen(&fork) {
                Err(frozen) if op.is_change() => {
                    self.refusals.note(&fork, number, &frozen);
                    Err(frozen)
                }
                Ok(()) if matches!(op, Op::Publish) => {
                    match self.refusals.check(&fork, number).await {
                        Ok(()) => {
                            let unanswered = self.publishing.clone().read_owned().await;
                            let pending = self.run_on_fork(&fork, vec![(number, op)]).await;
                            return Some(pending.inspect(|_| drop(unanswered)).boxed());
                        }
                        Err(held_back) => {
                            drop(self.publishing.write().await);
                            Err(match self.forks.get(&fork) {
                                Ok(fork) => fork.answer_to_unsent_publish(held_back),
                                Err(_) => held_back,
                            })
                        }
                    }
                }
                thawed => {
                    let mut ops = vec![(number, op)];
                    if thawed.is_ok() {
                        ops.extend(std::iter::from_fn(|| next_on_fork(lines, &fork)));
                    }
                    return Some(self.run_on_fork(&fork, ops).await);
                }
            },
            Ok(Request::OnBlock { block, read }) => {
                let mut reads = vec![(number, read)];
                reads.extend(std::iter::from_fn(|| next_on_block(lines, block)));
                return Some(self.read_block(block, reads).await);
            }
            Ok(Request::Close { fork }) => match self.forks.close(&fork).await {
                Ok(closed) => {
                    self.refusals.forget(&fork);
                    let answers = closed.map(|closed| vec![closed.map(|()| Answer::Written)]);
                    return Some(self.replies(vec![(number, None)], answers));
                }
                Err(error) => Err(error),
            },
            Ok(Request::Control(control)) => self.control(control, number).await,
            Err(Unreadable { error, meant_for }) => {
                self.note_refusal(meant_for, number, &error);
                Err(error)
            }
        };
        let reply = reply.unwrap_or_else(|error| refused(error, &self.script, number));
        Some(ready(vec![reply]).boxed())
    }

    /// Fails if a publish, seal or commit came behind a refused change.
    pub async fn close(self) -> anyhow::Result<()> {
        self.forks.close_all().await;
        match self.refusals.first_held_back() {
            Some((line, error)) => bail!("{}:{line}: {}", self.script, error.message),
            None => Ok(()),
        }
    }

    fn note_refusal(&self, meant_for: MeantFor, line: u64, error: &Error) {
        let forks = match meant_for {
            MeantFor::NoFork => Vec::new(),
            MeantFor::NewFork(it) => vec![it],
            MeantFor::Fork(it) if self.forks.get(&it).is_ok() || self.refusals.is_unmade(&it) => {
                vec![it]
            }
            MeantFor::Fork(_) | MeantFor::AnyFork => self.forks.names(),
        };
        forks.iter().for_each(|fork| self.refusals.note(fork, line, error));
    }

    async fn run_on_fork(&self, name: &str, ops: Vec<(u64, Op)>) -> Pending {
        let lines: Vec<_> = ops.iter().map(|(line, op)| (*line, tree_shown(op))).collect();
        let changes = Vec::from_iter(ops.iter().map(|(line, op)| op.is_change().then_some(*line)));
        let answers = match self.forks.get(name) {
            Ok(fork) => fork.submit(ops.into_iter().map(|(_, op)| op).collect()).await,
            Err(error) => {
                if let Some(line) = changes.iter().flatten().next() {
                    self.note_refusal(MeantFor::Fork(name.into()), *line, &error);
                }
                ready(vec![Err(error); ops.len()]).boxed()
            }
        };
        self.replies(lines, self.refusals.watch(name, changes, answers))
    }

    async fn read_block(&self, block: BlockNumber, reads: Vec<(u64, Read)>) -> Pending {
        let shown = |read: &Read| tree_shown(&read.clone().into());
        let lines = reads.iter().map(|(line, read)| (*line, shown(read))).collect();
        let target = self.target.clone();
        let turn = self.block_reads.clone().acquire_owned().await;
        let reading = tokio::spawn(async move {
            let _turn = turn;
            target.read(block, reads.into_iter().map(|(_, read)| read).collect()).await
        });
        self.replies(lines, reading.map(|answers| answers.expect("the task is never aborted")))
    }

    fn replies(
        &self,
        lines: Vec<(u64, Option<TreeId>)>,
        answers: impl Future<Output = Vec<Result<Answer>>> + Send + 'static,
    ) -> Pending {
        let (genesis, script) = (self.genesis.clone(), self.script.clone());
        let reply = move |((line, tree), answer)| match answer {
            Ok(answer) => Reply::new(answer, tree, &genesis),
            Err(error) => refused(error, &script, line),
        };
        answers.map(|answers| lines.into_iter().zip(answers).map(reply).collect()).boxed()
    }

    /// Returns the new fork's base. If the name is taken, the lines that were meant for the new fork
    /// will go to the old one, which is then not what its script believes either.
    async fn open(
        &self,
        name: String,
        line: u64,
        fork: impl Future<Output = Result<Fork>>,
    ) -> Result<BlockNumber> {
        let free = self.forks.check_free(&name).await;
        free.inspect_err(|taken| self.refusals.note(&name, line, taken))?;
        let fork = fork.await.inspect_err(|error| {
            self.refusals.note_unmade(&name);
            // A frozen fork that was lost keeps the name until another has it.
            if self.forks.check_not_frozen(&name).is_err() {
                self.refusals.note(&name, line, error);
            }
        })?;
        let base = fork.base().number;
        self.refusals.forget(&name);
        self.forks.insert(name, fork);
        Ok(base)
    }

    /// A frozen fork may be a block already, so to refuse its commit would be untrue. Its verdict
    /// would be too, if this line is meant for another block. So that is given apart.
    async fn earlier_verdict(
        &self,
        fork: &str,
        roots: ExpectedRoots,
        line: u64,
        held_back: Error,
    ) -> Result<Reply> {
        let earlier = match self.forks.get(fork)?.commit(roots).await {
            Ok(block) => Reply::tip(&block),
            Err(error) => refused(error, &self.script, line),
        };
        let message = format!(
            "{}:{line}: \"earlier\" has the outcome of the fork's earlier commit, but {}",
            self.script, held_back.message
        );
        Ok(Reply::NoRepeat { error: Code::OutcomeUnknown, message, earlier: earlier.into() })
    }

    async fn control(&self, control: Control, line: u64) -> Result<Reply> {
        use Control::{Commit, CommitProposal, Finalize, Fork, Rewind, Tip};
        if matches!(
            control,
            Commit { .. } | CommitProposal { .. } | Rewind { .. } | Finalize { .. }
        ) {
            self.target.check_chain_may_change()?;
            drop(self.block_reads.acquire_many(BLOCK_READS_AT_ONCE).await);
        }
        match control {
            Fork { name, block } => {
                Ok(Reply::Forked { base: self.open(name, line, self.target.fork(block)).await? })
            }
            Commit { fork, roots } => {
                let whole = self.refusals.check(&fork, line).await;
                self.forks.check_is_a_repeat(&fork, &roots)?;
                if let Err(held_back) = whole {
                    return match self.forks.check_not_frozen(&fork) {
                        Ok(()) => Err(held_back),
                        Err(_) => self.earlier_verdict(&fork, roots, line, held_back).await,
                    };
                }
                let verdict = self.forks.get(&fork)?.commit(roots.clone()).await;
                self.forks.note_verdict(&fork, roots, &verdict);
                Ok(Reply::tip(&verdict?))
            }
            Control::Seal { fork } => {
                self.forks.check_not_frozen(&fork)?;
                self.refusals.check(&fork, line).await?;
                let id = self.forks.get(&fork)?.seal().await?.id;
                Ok(Reply::Sealed { proposal: id.to_string() })
            }
            Control::ForkProposal { name, id } => {
                self.open(name, line, self.target.fork_proposal(id)).await.map(|_| Reply::Done {})
            }
            Control::PublishProposal { id } => {
                self.target.publish_proposal(id).await.map(|()| Reply::Done {})
            }
            CommitProposal { id, roots, squash } => {
                Ok(Reply::tip(&self.target.commit_proposal(id, roots, squash).await?))
            }
            Control::Changes { block } => {
                let trees = Changes::new(self.target.changes(block).await?, &self.genesis);
                Ok(Reply::Changes { trees })
            }
            Tip => Ok(Reply::tip(&self.target.tip().await?)),
            Rewind { from, to } => Ok(Reply::tip(&self.target.rewind(from, to).await?)),
            Finalize { block } => self.target.finalize(block).await.map(|()| Reply::Done {}),
        }
    }
}

fn next_on_fork(lines: &mut Lines, name: &str) -> Option<(u64, Op)> {
    let line = lines.next_if(|line| match &line.request {
        Ok(Request::OnFork { fork, op }) => fork == name && !matches!(op, Op::Publish),
        _ => false,
    })?;
    let Ok(Request::OnFork { op, .. }) = line.request else { return None };
    Some((line.number, op))
}

fn next_on_block(lines: &mut Lines, number: BlockNumber) -> Option<(u64, Read)> {
    let line = lines
        .next_if(|l| matches!(l.request, Ok(Request::OnBlock { block, .. }) if block == number))?;
    let Ok(Request::OnBlock { read, .. }) = line.request else { return None };
    Some((line.number, read))
}

fn refused(error: Error, script: &str, line: u64) -> Reply {
    Reply::refused(error, format_args!("{script}:{line}"))
}
