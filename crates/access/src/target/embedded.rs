//! A fork of an embedded store, with the queue that a server would give it.

use forkwood_store::{self as store, ForkWatcher, Share, Store};
use forkwood_trees::{Answer, ExpectedRoots, Header, Op, Proposal, Result};
use futures::future::{BoxFuture, FutureExt};
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

const QUEUED_JOBS: usize = 256;

pub struct Fork {
    pub base: Arc<Header>,
    watcher: ForkWatcher,
    jobs: mpsc::Sender<Job>,
    worker: JoinHandle<()>,
}

enum Job {
    Run(Vec<Op>, oneshot::Sender<Vec<Result<Answer>>>),
    Seal(oneshot::Sender<Result<Proposal>>),
    Commit(ExpectedRoots, oneshot::Sender<Result<Arc<Header>>>),
}

impl Fork {
    pub fn new(store: Store, mut fork: store::Fork) -> Self {
        let (jobs, mut queue) = mpsc::channel(QUEUED_JOBS);
        let (base, watcher) = (fork.base().clone(), fork.watcher());
        let worker = tokio::spawn(async move {
            while let Some(job) = queue.recv().await {
                // A send fails only if nobody wants the answer any more.
                match job {
                    Job::Run(ops, answers) => drop(answers.send(fork.run(&ops).await)),
                    Job::Seal(proposal) => drop(proposal.send(fork.seal().await)),
                    Job::Commit(roots, block) => {
                        let commit = async {
                            fork.check_roots(&Share::default(), &roots).await?;
                            store.commit(&mut fork, vec![]).await
                        };
                        drop(block.send(commit.await));
                    }
                }
            }
        });
        Self { base, watcher, jobs, worker }
    }

    pub async fn submit(&self, ops: Vec<Op>) -> BoxFuture<'static, Vec<Result<Answer>>> {
        self.queue(|answers| Job::Run(ops, answers)).await
    }

    pub fn keep_alive(&self) {
        let _ = self.watcher.touch();
    }

    pub async fn seal(&self) -> Result<Proposal> {
        self.queue(Job::Seal).await.await
    }

    pub async fn commit(&self, roots: ExpectedRoots) -> Result<Header> {
        self.queue(|block| Job::Commit(roots, block)).await.await.map(Arc::unwrap_or_clone)
    }

    pub async fn close(self) {
        drop(self.jobs);
        self.worker.await.expect("the worker is never aborted");
    }

    async fn queue<T: Send + 'static>(
        &self,
        job: impl FnOnce(oneshot::Sender<T>) -> Job,
    ) -> BoxFuture<'static, T> {
        let (sender, result) = oneshot::channel();
        assert!(self.jobs.send(job(sender)).await.is_ok(), "the worker outlives its queue");
        result.map(|result| result.expect("the worker answers every job")).boxed()
    }
}
