//! The three kinds of fork that the generator's clients use, behind one set of calls.

use forkwood_client::{Client, ExecutorView, Fork, ReplayableFork, ViewOptions};
use forkwood_trees::{Answer, Header, Op, Parent, Proposal, Read, Result, TreeState};
use futures::FutureExt;
use tokio::sync::Mutex;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForkKind {
    /// A fork whose requests may overlap, and which is lost with its server.
    Plain,
    /// A fork that moves to another server when its own is silent or has lost it.
    Replayable,
    View,
}

pub enum AnyFork {
    Plain(Fork),
    /// Its calls never overlap, so nobody waits for the lock.
    Replayable(Box<Mutex<ReplayableFork>>, Header),
    View(ExecutorView),
}

impl AnyFork {
    pub async fn open(client: &Client, on: Option<Parent>, kind: ForkKind) -> Result<Self> {
        let block = if let Some(Parent::Block(block)) = on { Some(block) } else { None };
        let fork = match (on, kind) {
            (Some(Parent::Proposal(id)), ForkKind::Plain) => {
                return client.fork_proposal(id).await.map(Self::Plain);
            }
            (_, ForkKind::Plain) => return client.fork(block).await.map(Self::Plain),
            (Some(Parent::Proposal(id)), _) => ReplayableFork::open_proposal(client, id).await?,
            _ => ReplayableFork::open(client, block).await?,
        };
        let fork = fork.rebuilding_when_lost();
        let base = fork.base().clone();
        Ok(match kind {
            ForkKind::View => Self::View(ExecutorView::of(client, fork, ViewOptions::default())),
            _ => Self::Replayable(Box::new(Mutex::new(fork)), base),
        })
    }

    pub fn base(&self) -> &Header {
        match self {
            Self::Plain(fork) => fork.base(),
            Self::Replayable(_, base) => base,
            Self::View(view) => view.base(),
        }
    }

    /// What its server said of the proposal that it builds on.
    pub fn proposal(&self) -> Option<Proposal> {
        match self {
            Self::Plain(fork) => fork.proposal(),
            Self::Replayable(fork, _) => fork.try_lock().ok()?.proposal().cloned(),
            Self::View(view) => view.proposal(),
        }
    }

    /// The id of the server that holds it now. A view does not say.
    pub async fn server(&self) -> Option<u64> {
        match self {
            Self::Plain(fork) => Some(fork.server()),
            Self::Replayable(fork, _) => Some(fork.lock().await.server()),
            Self::View(_) => None,
        }
    }

    /// A plain fork sends the ops at once, and a replayable one when the future is polled.
    pub fn submit(&self, ops: Vec<Op>) -> impl Future<Output = Vec<Result<Answer>>> + Send {
        match self {
            Self::Plain(fork) => fork.submit(ops).left_future(),
            Self::Replayable(fork, _) => {
                async { fork.lock().await.submit(ops).await }.right_future()
            }
            Self::View(_) => unreachable!("a view has calls of its own"),
        }
    }

    /// `None` if the answer is of another kind.
    pub async fn roots(&self) -> Result<Option<Vec<TreeState>>> {
        if let Self::View(view) = self {
            return view.roots().await.map(Some);
        }
        let answer = self.run(Read::Roots.into()).await?;
        Ok(if let Answer::Roots(roots) = answer { Some(roots) } else { None })
    }

    pub async fn publish(&self) -> Result<()> {
        match self {
            Self::View(view) => view.publish().await.map(drop),
            _ => self.run(Op::Publish).await.map(drop),
        }
    }

    pub async fn seal(&self) -> Result<Proposal> {
        match self {
            Self::Plain(fork) => fork.seal().await,
            Self::Replayable(fork, _) => fork.lock().await.seal().await,
            Self::View(view) => view.seal().await,
        }
    }

    pub async fn commit(&self, metadata: Vec<u8>) -> Result<Header> {
        match self {
            Self::Plain(fork) => fork.commit(metadata).await,
            Self::Replayable(fork, _) => fork.lock().await.commit(metadata).await,
            Self::View(view) => view.commit(metadata).await,
        }
    }

    /// How often it has moved to a new fork.
    pub fn rebuilds(&mut self) -> u64 {
        match self {
            Self::Plain(_) => 0,
            Self::Replayable(fork, _) => fork.get_mut().rebuilds(),
            Self::View(view) => view.rebuilds(),
        }
    }

    pub async fn run(&self, op: Op) -> Result<Answer> {
        self.submit(vec![op]).await.pop().expect("each op has a result")
    }
}
