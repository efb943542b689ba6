//! A replayable fork takes one call at a time. Rust's compiler sees to that, and here a lock does.
//!
//! A second call is refused, and does not wait. Otherwise a commit could be called before the
//! refusal of a write had been heard, and pass it.

use forkwood_client::ReplayableFork;
use forkwood_trees::{Answer, Code, ExpectedRoots, Header, Op, Proposal, Result};
use futures::future::{BoxFuture, FutureExt};
use std::{ops::Deref, sync::Arc};
use tokio::sync::{Mutex, OwnedMutexGuard};

pub struct InTurns(Arc<Mutex<ReplayableFork>>);

/// Lasts until the future of its call has ended or is dropped.
pub struct Turn(OwnedMutexGuard<ReplayableFork>);

impl InTurns {
    pub fn new(fork: ReplayableFork) -> Self {
        Self(Arc::new(Mutex::new(fork)))
    }

    pub fn turn(&self) -> Result<Turn> {
        let why = "a replayable fork takes one call at a time: wait for the last one first";
        self.0.clone().try_lock_owned().map(Turn).map_err(|_| Code::InvalidArgument.because(why))
    }

    /// During a call it gives nothing, and the fork closes at the end of that.
    pub fn close(self) -> Option<impl Future<Output = ()>> {
        Arc::into_inner(self.0).map(|fork| fork.into_inner().close())
    }
}

impl Turn {
    pub fn proposal(self) -> Option<Proposal> {
        self.0.proposal().cloned()
    }

    pub fn submit(self, ops: Vec<Op>) -> BoxFuture<'static, Vec<Result<Answer>>> {
        self.call(|fork| fork.submit(ops).boxed())
    }

    pub fn seal(self) -> BoxFuture<'static, Result<Proposal>> {
        self.call(|fork| fork.seal().boxed())
    }

    pub fn commit_expecting(
        self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> BoxFuture<'static, Result<Header>> {
        self.call(|fork| fork.commit_expecting(metadata, roots).boxed())
    }

    pub fn rebuild(self) -> BoxFuture<'static, Result<()>> {
        self.call(|fork| fork.rebuild().boxed())
    }

    /// Calls `method` now, and leaves its future to whoever waits.
    fn call<T: 'static>(
        mut self,
        method: impl FnOnce(&mut ReplayableFork) -> BoxFuture<'_, T> + Send + 'static,
    ) -> BoxFuture<'static, T> {
        let mut call = Box::pin(async move {
            let made = method(&mut self.0);
            futures::pending!();
            made.await
        });
        assert!((&mut call).now_or_never().is_none());
        call
    }
}

impl Deref for Turn {
    type Target = ReplayableFork;

    fn deref(&self) -> &ReplayableFork {
        &self.0
    }
}
