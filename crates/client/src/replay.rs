//! A fork that keeps a record of its writes, from which it can be rebuilt on another server.

use crate::{Client, Fork};
use forkwood_trees::{Answer, BlockNumber, Code, ExpectedRoots, Header, Op, Read, Result};

/// A loss is still reported, as `fork_not_found`; it is the caller that then asks for a
/// [`rebuild`](Self::rebuild). Calls do not overlap, so batch the ops that may share a round trip.
pub struct ReplayableFork {
    client: Client,
    fork: Fork,
    /// Every change that was acknowledged, and between them the roots and sizes that were seen.
    record: Vec<(Op, Option<Answer>)>,
    /// A submit was dropped half way, so the fork may hold more than the record.
    is_ahead: bool,
    commit_in_doubt: bool,
}

impl ReplayableFork {
    /// Forks a block, or the tip.
    pub async fn open(client: &Client, block: Option<BlockNumber>) -> Result<Self> {
        let (client, fork) = (client.clone(), client.fork(block).await?);
        Ok(Self { client, fork, record: Vec::new(), is_ahead: false, commit_in_doubt: false })
    }

    pub fn base(&self) -> &Header {
        self.fork.base()
    }

    pub fn server(&self) -> u64 {
        self.fork.server()
    }

    /// Like [`Fork::submit`]. If the future is dropped, the fork is lost until it is rebuilt.
    pub async fn submit(&mut self, mut ops: Vec<Op>) -> Vec<Result<Answer>> {
        if let Err(error) = self.check_in_step() {
            return vec![Err(error); ops.len()];
        }
        // Sizes cost no hashing, and give a rebuild something to check even if no roots are read.
        ops.push(Read::Sizes.into());
        self.is_ahead = true;
        let mut answers = self.fork.submit(ops.clone()).await;
        self.is_ahead = false;
        for (op, answer) in ops.into_iter().zip(&answers) {
            let is_news = self.record.last().is_none_or(|(last, _)| *last != op);
            match (&op, answer) {
                (Op::Read(Read::Roots | Read::Sizes), Ok(answer)) if is_news => {
                    self.record.push((op, Some(answer.clone())));
                }
                (Op::Read(_), _) | (_, Err(_)) => {}
                (_, Ok(_)) => self.record.push((op, None)),
            }
        }
        answers.pop();
        answers
    }

    /// Like [`Fork::commit`].
    pub async fn commit(&mut self, metadata: Vec<u8>) -> Result<Header> {
        self.commit_expecting(metadata, ExpectedRoots::default()).await
    }

    /// Like [`Fork::commit_expecting`].
    pub async fn commit_expecting(
        &mut self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> Result<Header> {
        self.check_in_step()?;
        self.commit_in_doubt = true;
        let verdict = self.fork.commit_expecting(metadata, roots).await;
        self.commit_in_doubt = verdict.as_ref().is_err_and(|e| e.code == Code::OutcomeUnknown);
        verdict
    }

    /// Makes a new fork of the same base with every acknowledged change, open checkpoints included,
    /// and checks it against the roots and sizes that the old one gave. Ops that were answered with
    /// an error are not in it.
    pub async fn rebuild(&mut self) -> Result<()> {
        if self.commit_in_doubt {
            return Err(Code::OutcomeUnknown.because("commit again first: it may have won"));
        }
        let fork = self.client.fork(Some(self.base().number)).await?;
        if fork.base() != self.base() {
            let why = format!("block {} is not the one that was forked", self.base().number);
            return Err(Code::Corrupt.because(why));
        }
        let answers = fork.submit(self.record.iter().map(|(op, _)| op.clone()).collect()).await;
        for ((_, seen), answer) in self.record.iter().zip(answers) {
            let answer = answer?;
            if seen.as_ref().is_some_and(|seen| *seen != answer) {
                return Err(Code::Corrupt.because(format!("replay gave {answer:?}, not {seen:?}")));
            }
        }
        (self.fork, self.is_ahead) = (fork, false);
        Ok(())
    }

    fn check_in_step(&self) -> Result<()> {
        let why = "a submit was abandoned, so the fork may not match its record";
        if self.is_ahead { Err(Code::ForkNotFound.because(why)) } else { Ok(()) }
    }
}
