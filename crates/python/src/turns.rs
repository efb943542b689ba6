//! A replayable fork takes one call at a time. Rust's compiler sees to that, and here a lock does.
//!
//! A second call is refused, and does not wait. Otherwise a commit could be called before the
//! refusal of a write had been heard, and pass it.

use crate::context::Provisional;
use crate::errors::raise;
use crate::open::{Closable, Later, Open};
use forkwood_client::{Fate, Publishes, ReplayableFork};
use forkwood_trees::{Answer, AttemptId, Code, ExpectedRoots, Header, Op, Proposal, Result};
use futures::future::{BoxFuture, FutureExt};
use pyo3::PyResult;
use std::{ops::Deref, sync::Arc};
use tokio::sync::{Mutex, OwnedMutexGuard};

pub struct InTurns {
    fork: Arc<Mutex<ReplayableFork>>,
    publishes: Publishes,
}

/// Lasts until the future of its call has ended or is dropped.
pub struct Turn(OwnedMutexGuard<ReplayableFork>);

impl InTurns {
    pub fn new(fork: ReplayableFork) -> Self {
        Self { publishes: fork.publishes(), fork: Arc::new(Mutex::new(fork)) }
    }

    pub fn turn(&self) -> Result<Turn> {
        let why = "a replayable fork takes one call at a time: wait for the last one first";
        self.fork.clone().try_lock_owned().map(Turn).map_err(|_| Code::InvalidArgument.because(why))
    }
}

impl Open<InTurns> {
    pub fn turn(&self) -> PyResult<Turn> {
        self.with(InTurns::turn).flatten().map_err(raise)
    }
}

impl Closable for InTurns {
    fn attempt(&self) -> Option<AttemptId> {
        None
    }

    fn fate(&self) -> Later<Result<Fate>> {
        match self.turn() {
            Ok(fork) => fork.fate().boxed(),
            Err(_is_busy) => self.fork.clone().lock_owned().then(|fork| fork.fate()).boxed(),
        }
    }

    fn publishes(&self) -> Publishes {
        self.publishes.clone()
    }

    /// During a call it gives nothing, and the fork closes at the end of that.
    fn close(self) -> Option<Later<()>> {
        Arc::into_inner(self.fork).map(|fork| fork.into_inner().close().boxed())
    }
}

impl Turn {
    pub fn run(self, op: Op) -> Later<Result<Provisional<Answer>>> {
        self.call(|fork| only(fork.submit(vec![op]).boxed()).boxed())
    }

    pub fn keep_alive(self) -> Later<Result<Provisional<()>>> {
        self.call(|fork| fork.keep_alive().boxed())
    }

    pub fn seal(self) -> Later<Result<Provisional<Proposal>>> {
        self.call(|fork| fork.seal().boxed())
    }

    pub fn commit_expecting(
        self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> Later<Result<Header>> {
        // A repeat gives the block again, so nothing is to be undone.
        let block = self.call(|fork| fork.commit_expecting(metadata, roots).boxed());
        block.map(|block| Ok(block?.value)).boxed()
    }

    pub fn rebuild(self) -> Later<Result<Provisional<u64>>> {
        self.call(|fork| {
            async { fork.rebuild().await.map(|()| fork.change_count() as u64) }.boxed()
        })
    }

    /// Calls `method` now, and leaves its future to whoever waits.
    fn call<T: 'static>(
        mut self,
        method: impl FnOnce(&mut ReplayableFork) -> BoxFuture<'_, Result<T>> + Send + 'static,
    ) -> Later<Result<Provisional<T>>> {
        let mut call = Box::pin(async move {
            let made = method(&mut self.0);
            futures::pending!();
            let value = made.await?;
            Ok(Provisional::new(value, move || self.0.drop_last_call()))
        });
        assert!((&mut call).now_or_never().is_none());
        call
    }
}

pub async fn only(answers: BoxFuture<'_, Vec<Result<Answer>>>) -> Result<Answer> {
    answers.await.pop().expect("each op has a result")
}

impl Deref for Turn {
    type Target = ReplayableFork;

    fn deref(&self) -> &ReplayableFork {
        &self.0
    }
}
