//! A fork or a view until it is closed, and what is left of its commits and publishes afterwards.
//!
//! An exception closes the object as it leaves `with`, just when its handler needs the outcome.

use forkwood_client::{Client, Fate, Publishes};
use forkwood_trees::{AttemptId, Code, Error, Header, Result};
use futures::future::{BoxFuture, FutureExt, Shared, ready};
use parking_lot::RwLock;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

pub type Later<T> = BoxFuture<'static, T>;

pub trait Closable {
    /// The id that its getter is to give once it is closed.
    fn attempt(&self) -> Option<AttemptId>;
    fn fate(&self) -> Later<Result<Fate>>;
    fn publishes(&self) -> Publishes;
    /// The future tells when its server has let go of it.
    fn close(self) -> Option<Later<()>>;
}

/// Python code never runs under its lock.
pub struct Open<T> {
    state: RwLock<Result<T, Remains>>,
    has_commits: AtomicBool,
}

#[derive(Clone)]
pub struct Remains {
    pub attempt: Option<AttemptId>,
    fate: Shared<Later<Result<Fate>>>,
    publishes: Publishes,
}

impl<T: Closable> Open<T> {
    pub fn new(inner: T) -> Arc<Self> {
        Arc::new(Self { state: RwLock::new(Ok(inner)), has_commits: false.into() })
    }

    pub fn with<U>(&self, call: impl FnOnce(&T) -> U) -> Result<U> {
        self.unless_closed(call).map_err(|_| closed())
    }

    pub fn unless_closed<U>(&self, call: impl FnOnce(&T) -> U) -> Result<U, Remains> {
        self.state.read().as_ref().map(call).map_err(Remains::clone)
    }

    pub fn publishing<U>(&self, publish: impl FnOnce(&T) -> U) -> Result<U> {
        self.unless_closed(publish).map_err(|it| it.publishes.answer_once_closed(closed()))
    }

    pub fn committing<U>(&self, commit: impl FnOnce(&T) -> U) -> Result<U, Remains> {
        self.unless_closed(|inner| {
            self.has_commits.store(true, Relaxed);
            commit(inner)
        })
    }

    /// Lets go of it at once. The future tells when its server has.
    pub fn close(&self) -> Option<Later<()>> {
        let mut state = self.state.write();
        let inner = state.as_ref().ok()?;
        // To ask keeps the calls before it running, which a server otherwise stops.
        let asks = self.has_commits.load(Relaxed);
        let fate = if asks { inner.fate() } else { ready(Ok(Fate::Uncommitted)).boxed() }.shared();
        if asks && let Ok(runtime) = tokio::runtime::Handle::try_current() {
            // The fork stays open until the answer is taken.
            runtime.spawn(fate.clone());
        }
        let remains = Remains { attempt: inner.attempt(), fate, publishes: inner.publishes() };
        std::mem::replace(&mut *state, Err(remains)).ok()?.close()
    }
}

impl Remains {
    pub fn attempt_in_doubt(&self) -> Option<AttemptId> {
        match self.fate.peek() {
            Some(Ok(fate)) => fate.attempt_in_doubt(),
            _ => self.attempt,
        }
    }

    pub async fn verdict(self, client: Option<Client>) -> Result<Header> {
        self.fate.await?.verdict(&client.ok_or_else(closed)?, &closed()).await
    }
}

fn closed() -> Error {
    Code::ForkNotFound.because("it was closed")
}
