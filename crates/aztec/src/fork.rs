//! A fork in an embedded store or on a cluster.
//!
//! Aztec asks one thing at a time, mostly for roots. On a cluster the fork is therefore an
//! executor's view, which answers most of that without a round trip.

use forkwood_access::target::Target;
use forkwood_client::{ExecutorView, ReplayableFork, ViewOptions};
use forkwood_store::{Share, Store};
use forkwood_trees::{
    Answer, BlockNumber, ChainVersion, Code, Error, Header, Op, Read, Result, TreeId, TreeState,
};
use std::{sync::Arc, time::Duration};

/// Any error of it that is not about content is `fork_not_found`, and the fork's end.
pub enum Fork {
    Embedded(Store, Box<forkwood_store::Fork>),
    Cluster(ExecutorView),
}

impl Fork {
    /// On a cluster, failures that may pass are retried for `retry_timeout`.
    pub async fn open(
        target: &Target,
        block: BlockNumber,
        retry_timeout: Duration,
    ) -> Result<Self> {
        Ok(match target {
            Target::Embedded { store, .. } => {
                Self::Embedded(store.clone(), Box::new(store.fork(Some(block))?))
            }
            Target::Cluster(client) => {
                let fork = ReplayableFork::open(client, Some(block)).await?;
                let options = ViewOptions { retry_timeout, ..ViewOptions::default() };
                Self::Cluster(ExecutorView::of(client, fork, options))
            }
        })
    }

    /// Gives all the answers, or the first refusal.
    pub async fn submit(&mut self, ops: Vec<Op>) -> Result<Vec<Answer>> {
        let answers = match self {
            Self::Embedded(_, fork) => fork.run_as(&Share::default(), ops).await,
            Self::Cluster(view) => view.submit(ops).await,
        };
        answers.into_iter().collect::<Result<_>>().map_err(|error| self.judge(error))
    }

    pub async fn run(&mut self, op: impl Into<Op>) -> Result<Answer> {
        self.submit(vec![op.into()]).await?.pop().ok_or_else(misfit)
    }

    pub async fn state(&mut self, tree: TreeId) -> Result<TreeState> {
        if let Self::Cluster(view) = self {
            return view.tree_state(tree).await.map_err(|error| self.judge(error));
        }
        match self.run(Read::Roots).await? {
            Answer::Roots(trees) => Ok(trees[tree.at()]),
            _ => Err(misfit()),
        }
    }

    pub async fn commit(
        &mut self,
        metadata: Vec<u8>,
        if_version: Option<ChainVersion>,
    ) -> Result<Header> {
        match (self, if_version) {
            (Self::Embedded(store, fork), _) => {
                store.commit(fork, metadata).await.map(Arc::unwrap_or_clone)
            }
            (Self::Cluster(view), Some(version)) => view.commit_if(metadata, version).await,
            (Self::Cluster(_), None) => {
                unreachable!("each change of a shared chain names a version")
            }
        }
    }

    /// Only the refusal of the request in hand may reach Aztec, which blames it on a transaction.
    fn judge(&self, error: Error) -> Error {
        let is_broken = matches!(self, Self::Cluster(view) if view.check_sound().is_err());
        match error.code.is_about_content() && !is_broken {
            true => error,
            false => Code::ForkNotFound.because(error.message),
        }
    }
}

pub fn misfit() -> Error {
    Code::ForkNotFound.because("the server gave the wrong kind of answer")
}
