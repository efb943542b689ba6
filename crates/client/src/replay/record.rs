//! A fork's acknowledged changes, from which an equal fork can be made.

use crate::{Client, Fork};
use forkwood_trees::{Answer, Code, Header, Op, Proposal, Read, Result};
use futures::{StreamExt, stream};

/// Bounds the witnesses that a replay has in memory.
const BATCHES_IN_FLIGHT: usize = 64;

#[derive(Clone)]
pub(super) struct Record {
    /// The proposal that the changes build on.
    pub parent: Option<Proposal>,
    /// The changes, batched as they were submitted.
    pub changes: Vec<Vec<Op>>,
    /// The last that were read, and how many batches came before them.
    roots: Option<(usize, Answer)>,
}

/// How to make a record what it was before a call.
pub(super) enum Undo {
    Cut {
        batches: usize,
        roots: Option<(usize, Answer)>,
    },
    /// A seal has replaced it.
    Restore(Box<Record>),
}

impl Record {
    pub fn on(parent: Option<Proposal>) -> Self {
        Self { parent, changes: Vec::new(), roots: None }
    }

    pub fn mark(&self) -> Undo {
        Undo::Cut { batches: self.changes.len(), roots: self.roots.clone() }
    }

    pub fn undo(&mut self, undo: Undo) {
        match undo {
            Undo::Cut { batches, roots } => {
                self.changes.truncate(batches);
                self.roots = roots;
            }
            Undo::Restore(earlier) => *self = *earlier,
        }
    }

    pub fn note(&mut self, ops: Vec<Op>, answers: &[Result<Answer>]) {
        let mut batch = Vec::new();
        for (op, answer) in ops.into_iter().zip(answers) {
            match (op, answer) {
                (Op::Read(Read::Roots), Ok(roots)) => {
                    self.push(std::mem::take(&mut batch));
                    self.roots = Some((self.changes.len(), roots.clone()));
                }
                (Op::Read(_), _) | (_, Err(_)) => {}
                (change, Ok(_)) => batch.push(change),
            }
        }
        self.push(batch);
    }

    fn push(&mut self, batch: Vec<Op>) {
        if !batch.is_empty() {
            self.changes.push(batch);
        }
    }

    /// Makes a new fork of `base` with the changes, and checks it against the last roots.
    pub async fn replay(&self, client: &Client, base: &Header) -> Result<Fork> {
        let fork = self.open(client, base).await?;
        self.fill(&fork).await.map(|()| fork)
    }

    pub async fn open(&self, client: &Client, base: &Header) -> Result<Fork> {
        match &self.parent {
            Some(parent) => fork_proposal(client, parent, base).await,
            None => fork_block(client, base).await,
        }
    }

    pub async fn fill(&self, fork: &Fork) -> Result<()> {
        let checked = self.roots.as_ref().map_or(0, |(batches, _)| *batches);
        apply(fork, &self.changes[..checked]).await?;
        if let Some((_, seen)) = &self.roots {
            let roots = Answer::Roots(fork.roots().await?);
            if roots != *seen {
                return Err(Code::Corrupt.because(format!("replay gave {roots:?}, not {seen:?}")));
            }
        }
        apply(fork, &self.changes[checked..]).await
    }
}

async fn fork_block(client: &Client, base: &Header) -> Result<Fork> {
    let fork = client.fork(Some(base.number)).await.map_err(|error| match error.code {
        Code::BlockPruned => Code::ForkNotFound.because(format!("it cannot be rebuilt: {error}")),
        _ => error,
    })?;
    if fork.base() != base {
        let why = format!("block {} is not the one that was forked", base.number);
        return Err(Code::Corrupt.because(why));
    }
    Ok(fork)
}

async fn fork_proposal(client: &Client, parent: &Proposal, base: &Header) -> Result<Fork> {
    let fork = client.fork_proposal(parent.id).await?;
    if fork.proposal().is_none_or(|found| found.trees != parent.trees) {
        let why = format!("proposal {} is not the one that was forked", parent.id);
        return Err(Code::Corrupt.because(why));
    }
    if fork.base().number < base.number {
        return Err(
            Code::Unavailable.because(format!("its new server lacks block {}", base.number))
        );
    }
    Ok(fork)
}

pub(super) async fn apply(fork: &Fork, batches: &[Vec<Op>]) -> Result<()> {
    let submitted = stream::iter(0..batches.len()).map(|at| fork.submit(batches[at].clone()));
    let mut answered = submitted.buffered(BATCHES_IN_FLIGHT);
    while let Some(answers) = answered.next().await {
        match answers.into_iter().find_map(Result::err) {
            Some(refusal) if refusal.code.is_about_content() => {
                return Err(Code::Corrupt.because(format!("replay was refused: {refusal}")));
            }
            // That of a publish which had succeeded before.
            Some(error) if error.code == Code::OutcomeUnknown => {
                return Err(Code::ForkNotFound.because(error.message));
            }
            Some(error) => return Err(error),
            None => {}
        }
    }
    Ok(())
}
