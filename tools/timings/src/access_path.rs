//! The three ways to use Forkwood, behind calls that each give the time that they took.

use super::{accepted, script_pipe::ScriptPipe, timed};
use anyhow::{Context, Result};
use forkwood_access::target::{Fork, Target};
use forkwood_trees::{BlockNumber, Op, Read};
use futures::{FutureExt, TryFutureExt};
use serde_json::{Value, json};
use std::time::Duration;

/// It has at most one fork open.
pub enum AccessPath {
    /// The library or the client.
    Direct(Target, Option<Fork>),
    Script(Box<ScriptPipe>),
}

impl AccessPath {
    /// Forks the tip.
    pub async fn fork(&mut self) -> Result<Duration> {
        match self {
            Self::Direct(target, open) => {
                let (time, fork) = timed(async { Ok(target.fork(None).await?) }).await?;
                *open = Some(fork);
                Ok(time)
            }
            Self::Script(pipe) => Ok(ask(pipe, json!({"op": "fork", "name": "f"})).await?.0),
        }
    }

    pub async fn close(&mut self) -> Result<Duration> {
        match self {
            Self::Direct(_, open) => {
                let fork = open.take().context("no fork is open")?;
                Ok(timed(fork.close().map(Ok)).await?.0)
            }
            Self::Script(pipe) => Ok(ask(pipe, json!({"op": "close", "fork": "f"})).await?.0),
        }
    }

    pub async fn submit(&mut self, ops: Vec<Op>) -> Result<Duration> {
        match self {
            Self::Direct(_, open) => {
                let fork = open.as_ref().context("no fork is open")?;
                Ok(timed(async { accepted(fork.submit(ops).await.await) }).await?.0)
            }
            Self::Script(pipe) => {
                let lines = pipe.lines(("fork", "f".into()), &ops)?;
                Ok(timed(pipe.ask(&lines)).await?.0)
            }
        }
    }

    pub async fn read(&mut self, block: BlockNumber, reads: Vec<Read>) -> Result<Duration> {
        match self {
            Self::Direct(target, _) => Ok(timed(target.read(block, reads).map(accepted)).await?.0),
            Self::Script(pipe) => {
                let ops: Vec<_> = reads.into_iter().map(Op::Read).collect();
                let lines = pipe.lines(("block", block.0.into()), &ops)?;
                Ok(timed(pipe.ask(&lines)).await?.0)
            }
        }
    }

    pub async fn commit(&mut self) -> Result<(Duration, BlockNumber)> {
        match self {
            Self::Direct(_, open) => {
                let fork = open.take().context("no fork is open")?;
                timed(async { Ok(fork.commit(<_>::default()).await?.number) }).await
            }
            Self::Script(pipe) => {
                let (time, answer) = ask(pipe, json!({"op": "commit", "fork": "f"})).await?;
                Ok((time, serde_json::from_value(answer["block"].clone())?))
            }
        }
    }

    pub async fn rewind(&mut self, from: BlockNumber, to: BlockNumber) -> Result<Duration> {
        match self {
            Self::Direct(target, _) => Ok(timed(target.rewind(from, to).err_into()).await?.0),
            Self::Script(pipe) => {
                Ok(ask(pipe, json!({"op": "rewind", "from": from, "to": to})).await?.0)
            }
        }
    }

    pub async fn finalize(&mut self, block: BlockNumber) -> Result<Duration> {
        match self {
            Self::Direct(target, _) => Ok(timed(target.finalize(block).err_into()).await?.0),
            Self::Script(pipe) => Ok(ask(pipe, json!({"op": "finalize", "block": block})).await?.0),
        }
    }
}

async fn ask(pipe: &mut ScriptPipe, request: Value) -> Result<(Duration, Value)> {
    let (time, answer) = timed(pipe.ask(&format!("{request}\n"))).await?;
    Ok((time, serde_json::from_str(&answer)?))
}
