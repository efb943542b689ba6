//! A script's forks by name. They are kept alive while its input or its output is slow.

use crate::target::Fork;
use forkwood_trees::{Answer, Code, Error, Read, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

/// Well within any lease that is worth setting, and cheap for thousands of forks.
const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(2);

pub struct Forks(Arc<Mutex<HashMap<String, Arc<Fork>>>>);

impl Forks {
    pub fn new() -> Self {
        let forks = Self(Arc::default());
        let kept = Arc::downgrade(&forks.0);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(KEEP_ALIVE_PERIOD).await;
                let Some(forks) = kept.upgrade() else { return };
                forks.lock().values().for_each(|fork| fork.keep_alive());
            }
        });
        forks
    }

    pub fn get(&self, name: &str) -> Result<Arc<Fork>> {
        self.0.lock().get(name).cloned().ok_or_else(|| not_found(name))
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
        self.0.lock().insert(name, Arc::new(fork));
    }

    pub fn forget(&self, name: &str) {
        self.0.lock().remove(name);
    }

    /// Frees the name now, and closes the fork behind the ops that it has been given.
    pub async fn close(&self, name: &str) -> Result<impl Future<Output = Result<()>> + use<>> {
        let fork = self.0.lock().remove(name).ok_or_else(|| not_found(name))?;
        let probe = fork.submit(vec![Read::Sizes.into()]).await;
        let closing = tokio::spawn(close(fork));
        Ok(async {
            closing.await.expect("the task is never aborted");
            still_live(&probe.await)
        })
    }

    pub async fn close_all(self) {
        let forks = std::mem::take(&mut *self.0.lock());
        join_all(forks.into_values().map(close)).await;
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
