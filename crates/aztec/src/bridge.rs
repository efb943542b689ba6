//! Giving each request its place: in the queue of its fork, in the chain's, or in none.

use super::{
    backend::Backend,
    chain::{Chain, Synced},
    changes::Writer,
    fork::Fork,
    genesis::NAME_THE_HEADER,
    reads::Reader,
    replies::{self, Value, map},
    requests::{ChainRequest, Change, NEWEST, Question, Request, Revision, invalid},
};
use forkwood_trees::{BlockNumber, Code, Error, Read, Result};
use futures::future::{BoxFuture, FutureExt, ready};
use parking_lot::Mutex;
use std::{collections::HashMap, path::Path, sync::Arc, time::Duration};
use tokio::{
    sync::{mpsc, oneshot},
    time::timeout,
};

/// Well within the default lease. A fork that has a shorter one is rebuilt.
const KEEP_ALIVE_PERIOD: Duration = Duration::from_secs(10);

/// Each connection bounds what it has in a queue.
type Queue = mpsc::UnboundedSender<(Request, oneshot::Sender<Result<Value>>)>;
type Jobs = mpsc::UnboundedReceiver<(Request, oneshot::Sender<Result<Value>>)>;

#[derive(Clone)]
pub struct Bridge(Arc<Shared>);

struct Shared {
    backend: Arc<Backend>,
    chain: Chain,
    chain_queue: Queue,
    /// With their bases.
    forks: Mutex<HashMap<u64, (Synced, Queue)>>,
}

impl Bridge {
    pub async fn start(
        backend: Backend,
        dir: &Path,
        witness_of: Option<BlockNumber>,
    ) -> anyhow::Result<Self> {
        let (backend, (chain_queue, jobs)) = (Arc::new(backend), mpsc::unbounded_channel());
        let chain = Chain::open(backend.clone(), dir, witness_of).await?;
        let bridge =
            Self(Arc::new(Shared { backend, chain, chain_queue, forks: Mutex::default() }));
        tokio::spawn(bridge.clone().serve_chain(jobs));
        Ok(bridge)
    }

    /// Refuses a node whose requests have ids, if that leaves its genesis in doubt.
    pub fn check_framing(&self, is_bare: bool) -> Result<()> {
        match self.0.backend.needs_bare_requests && !is_bare {
            true => Err(invalid(NAME_THE_HEADER)),
            false => Ok(()),
        }
    }

    /// Tells the cluster that this node has stopped.
    pub async fn leave(&self) {
        self.0.chain.leave().await;
    }

    /// The request has its place when this returns. A read of committed state has none.
    pub fn submit(&self, request: Result<Request>) -> BoxFuture<'static, Result<Value>> {
        let fork_id = match request {
            Err(refusal) => return ready(Err(refusal)).boxed(),
            Ok(Request::Read(revision, question)) if !revision.include_uncommitted => {
                let bridge = self.clone();
                return async move { bridge.read_block(revision, question).await }.boxed();
            }
            Ok(Request::Read(Revision { fork_id, .. }, _) | Request::Change { fork_id, .. }) => {
                fork_id
            }
            Ok(Request::Chain(_)) => 0,
        };
        let queue = match fork_id {
            0 => Some(self.0.chain_queue.clone()),
            _ => self.0.forks.lock().get(&fork_id).map(|(_, queue)| queue.clone()),
        };
        let (reply, replied) = oneshot::channel();
        // A fork that is gone drops the reply.
        queue.zip(request.ok()).map(|(queue, request)| queue.send((request, reply)));
        replied.map(|reply| reply.unwrap_or_else(|_| Err(gone()))).boxed()
    }

    async fn read_block(&self, revision: Revision, question: Question) -> Result<Value> {
        let Shared { backend, chain, forks, .. } = &*self.0;
        let is_newest = revision.block_number == NEWEST;
        let base = forks.lock().get(&revision.fork_id).map(|(base, _)| *base);
        let block = match base {
            None if revision.fork_id != 0 => return Err(gone()),
            Some(base) if is_newest => base,
            _ => chain.block(revision.block_number)?,
        };
        match (Reader { backend, chain, block, fork: None, is_newest }).answer(question).await {
            Err(error) if base.is_some() && !error.code.is_about_content() => {
                Err(self.end_fork(revision.fork_id, &error))
            }
            answer => answer,
        }
    }

    fn end_fork(&self, id: u64, why: &Error) -> Error {
        tracing::warn!("fork {id} has ended: {}", why.message);
        self.0.forks.lock().remove(&id);
        gone()
    }

    async fn serve_chain(self, mut jobs: Jobs) {
        let mut forks_made = 0;
        while let Some((request, reply)) = jobs.recv().await {
            drop(reply.send(match request {
                Request::Chain(request) => self.run_on_chain(request, &mut forks_made).await,
                Request::Read(revision, question) => self.read_block(revision, question).await,
                Request::Change { .. } => Err(invalid("The chain changes only by SyncBlock")),
            }));
        }
    }

    async fn run_on_chain(&self, request: ChainRequest, forks_made: &mut u64) -> Result<Value> {
        let Shared { backend, chain, forks, .. } = &*self.0;
        let changed = match request {
            ChainRequest::InitialState => {
                return Ok(replies::state_reference(&chain.block(0)?.trees));
            }
            ChainRequest::Rollback => return Ok(map! {}),
            ChainRequest::Status => return Ok(map! { "status": chain.summary() }),
            ChainRequest::Finalize(height) => {
                chain.finalize(height).await?;
                return Ok(map! { "status": chain.summary() });
            }
            ChainRequest::CreateFork { block } => {
                let base = chain.block(block)?;
                let fork = chain.at_copy_of(&base, |copy| backend.fork(copy)).await;
                // A builder's source may have no block to give until this node has built one.
                if fork.as_ref().is_err_and(|error| error.code == Code::BlockPruned) {
                    chain.give_up_lost_blocks().await.inspect_err(|_| self.end_unkept_forks())?;
                }
                let fork = fork?;
                let (queue, jobs) = mpsc::unbounded_channel();
                *forks_made += 1;
                forks.lock().insert(*forks_made, (base, queue));
                tokio::spawn(self.clone().serve_fork(*forks_made, base, fork, jobs));
                return Ok(map! { "forkId": *forks_made });
            }
            ChainRequest::Sync(block) => chain.sync(*block).await,
            ChainRequest::Unwind(to) => chain.unwind(to),
            ChainRequest::RemoveHistory(to) => chain.remove_history(to),
        };
        self.end_unkept_forks();
        // Until a repeat gets through, the node only holds more than it needs.
        let _ = chain.hold_tip().await;
        changed.map(|()| map! { "status": chain.full_status() })
    }

    fn end_unkept_forks(&self) {
        self.0.forks.lock().retain(|_, (base, _)| self.0.chain.keeps(base));
    }

    async fn serve_fork(self, id: u64, base: Synced, mut fork: Fork, mut jobs: Jobs) {
        let Shared { backend, chain, forks, .. } = &*self.0;
        let end = loop {
            let (request, reply) = match timeout(KEEP_ALIVE_PERIOD, jobs.recv()).await {
                Ok(Some(job)) if forks.lock().contains_key(&id) => job,
                Ok(_) => break None,
                Err(_) => match fork.run(Read::Sizes).await {
                    Ok(_) => continue,
                    Err(error) => break Some(error),
                },
            };
            let result = match request {
                Request::Read(Revision { block_number: NEWEST, .. }, question) => {
                    let fork = Some(&mut fork);
                    Reader { backend, chain, block: base, fork, is_newest: true }
                        .answer(question)
                        .await
                }
                Request::Read(revision, question) => self.read_block(revision, question).await,
                Request::Change { change: Change::Delete, .. } => {
                    forks.lock().remove(&id);
                    drop(reply.send(Ok(map! {})));
                    break None;
                }
                Request::Change { change, .. } => {
                    Writer { backend, fork: &mut fork }.apply(change).await
                }
                Request::Chain(_) => unreachable!("it has a queue of its own"),
            };
            match result {
                Err(error) if !error.code.is_about_content() => break Some(error),
                result => drop(reply.send(result)),
            }
        };
        end.map(|why| self.end_fork(id, &why));
    }
}

fn gone() -> Error {
    Code::ForkNotFound.because("the fork is gone")
}
