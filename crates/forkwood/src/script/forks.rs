//! A script's forks by name. They are kept alive while its input or its output is slow.

use forkwood_access::target::{Fork, Target};
use forkwood_trees::{Answer, Code, Error, ExpectedRoots, Header, Read, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

/// Cheap for thousands of forks. Servers with a short lease need more.
const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(2);

pub struct Forks(Arc<Mutex<HashMap<String, Named>>>);

struct Named {
    fork: Arc<Fork>,
    /// The roots that its commit named, while the outcome of that is unknown.
    frozen: Option<ExpectedRoots>,
}

impl Forks {
    pub fn new(target: &Target) -> Self {
        let period = match target {
            Target::Cluster(client) => client.renewal_period().min(KEEP_ALIVE_PERIOD),
            _ => KEEP_ALIVE_PERIOD,
        };
        let forks = Self(Arc::default());
        let kept = Arc::downgrade(&forks.0);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(period).await;
                let Some(forks) = kept.upgrade() else { return };
                forks.lock().values().for_each(|named| named.fork.keep_alive());
            }
        });
        forks
    }

    pub fn get(&self, name: &str) -> Result<Arc<Fork>> {
        self.0.lock().get(name).map(|named| named.fork.clone()).ok_or_else(|| not_found(name))
    }

    pub fn names(&self) -> Vec<String> {
        self.0.lock().keys().cloned().collect()
    }

    /// A frozen fork that is sent a change runs nothing behind it, and ends. A refused line must
    /// change nothing, so none is sent.
    pub fn check_not_frozen(&self, name: &str) -> Result<()> {
        let why = "the fork is frozen until the outcome of its commit is known: commit it again";
        match self.0.lock().get(name) {
            Some(Named { frozen: Some(_), .. }) => Err(Code::Unavailable.because(why)),
            _ => Ok(()),
        }
    }

    /// A frozen fork gives its first commit's verdict, which must not pass for another block's.
    pub fn check_is_a_repeat(&self, name: &str, roots: &ExpectedRoots) -> Result<()> {
        match self.0.lock().get(name).and_then(|named| named.frozen.as_ref()) {
            Some(first) if first != roots => Err(Code::InvalidArgument
                .because("the fork has a commit of unknown outcome, which named other \"roots\"")),
            _ => Ok(()),
        }
    }

    /// A fork that has become a block gives its name back.
    pub fn note_verdict(&self, name: &str, roots: ExpectedRoots, verdict: &Result<Header>) {
        let mut forks = self.0.lock();
        match (verdict, forks.get_mut(name)) {
            (Err(error), Some(named)) => {
                let is_unknown = error.code == Code::OutcomeUnknown;
                named.frozen = is_unknown.then_some(roots);
            }
            _ => drop(forks.remove(name)),
        }
    }

    /// A fork that was lost gives its name back.
    pub async fn check_free(&self, name: &str) -> Result<()> {
        match self.get(name) {
            Ok(fork) if still_live(&fork.submit(vec![Read::Sizes.into()]).await.await).is_ok() => {
                let fault = format!("\"name\": a live fork is already called {name:?}");
                Err(Code::InvalidArgument.because(fault))
            }
            _ => Ok(()),
        }
    }

    pub fn insert(&self, name: String, fork: Fork) {
        self.0.lock().insert(name, Named { fork: Arc::new(fork), frozen: None });
    }

    /// Frees the name now, and closes the fork behind the ops that it has been given.
    pub async fn close(&self, name: &str) -> Result<impl Future<Output = Result<()>> + use<>> {
        let fork = self.0.lock().remove(name).ok_or_else(|| not_found(name))?.fork;
        let probe = fork.submit(vec![Read::Sizes.into()]).await;
        let closing = tokio::spawn(close(fork));
        Ok(async {
            closing.await.expect("the task is never aborted");
            still_live(&probe.await)
        })
    }

    pub async fn close_all(self) {
        let forks = std::mem::take(&mut *self.0.lock());
        join_all(forks.into_values().map(|named| close(named.fork))).await;
    }
}

async fn close(fork: Arc<Fork>) {
    // The last holder of a fork closes it by dropping it, if not here.
    if let Some(fork) = Arc::into_inner(fork) {
        fork.close().await;
    }
}

fn still_live(answers: &[Result<Answer>]) -> Result<()> {
    match answers {
        [Err(error)] if error.code == Code::ForkNotFound => Err(error.clone()),
        _ => Ok(()),
    }
}

fn not_found(name: &str) -> Error {
    Code::ForkNotFound.because(format!("no live fork is called {name:?}"))
}
