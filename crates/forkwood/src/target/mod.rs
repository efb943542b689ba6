//! What a script runs on: an embedded store or a cluster, behind one set of calls.

mod embedded;
mod proposals;

use forkwood_client::Client;
use forkwood_disk::Disk;
use forkwood_store::{Options, Share, Store};
use forkwood_trees::{Answer, BlockNumber, Code, ExpectedRoots, Genesis, Header, Op, Read, Result};
use forkwood_trees::{ChangesPage, TreeChanges, TreeId};
use futures::future::{BoxFuture, FutureExt, try_join_all};
use std::{path::Path, sync::Arc};

#[derive(Clone)]
pub enum Target {
    Embedded {
        store: Store,
        /// A server's store or a backup of one, whose chain only its cluster may change.
        replicated: bool,
    },
    Cluster(Client),
}

pub enum Fork {
    Embedded(embedded::Fork),
    Cluster(forkwood_client::Fork),
}

impl Target {
    pub fn embedded(dir: &Path) -> Result<Self> {
        crate::setup::upgrade(dir)?;
        // A backup is often write-protected, and can still be read.
        let is_writable = rustix::fs::access(dir, rustix::fs::Access::WRITE_OK).is_ok();
        let disk = if is_writable { Disk::default() } else { Disk::read_only() };
        let store = Store::open(dir, Options { disk, ..Options::default() })?;
        Ok(Self::Embedded { replicated: !store.stamp().is_empty(), store })
    }

    pub fn genesis(&self) -> &Genesis {
        match self {
            Self::Embedded { store, .. } => store.genesis(),
            Self::Cluster(client) => client.genesis(),
        }
    }

    pub async fn fork(&self, block: Option<BlockNumber>) -> Result<Fork> {
        Ok(match self {
            Self::Embedded { store, .. } => {
                Fork::Embedded(embedded::Fork::new(store.clone(), store.fork(block)?))
            }
            Self::Cluster(client) => Fork::Cluster(client.fork(block).await?),
        })
    }

    pub async fn read(&self, block: BlockNumber, reads: Vec<Read>) -> Vec<Result<Answer>> {
        match self {
            Self::Embedded { store, .. } => match store.snapshot(block) {
                Ok(snapshot) => snapshot.read(&reads).await,
                Err(error) => vec![Err(error); reads.len()],
            },
            Self::Cluster(client) => client.read(block, reads).await,
        }
    }

    pub async fn changes(&self, block: BlockNumber) -> Result<Vec<TreeChanges>> {
        match self {
            Self::Embedded { store, .. } => {
                let share = Share::default();
                let page = |tree, from| store.changes(&share, block, tree, from);
                let trees = (0..store.genesis().trees.len() as u8).map(TreeId);
                try_join_all(trees.map(|tree| ChangesPage::all(move |from| page(tree, from)))).await
            }
            Self::Cluster(client) => client.changes(block).await,
        }
    }

    pub async fn tip(&self) -> Result<Header> {
        match self {
            Self::Embedded { store, .. } => Ok(Arc::unwrap_or_clone(store.tip())),
            Self::Cluster(client) => client.tip().await,
        }
    }

    pub async fn rewind(&self, from: BlockNumber, to: BlockNumber) -> Result<Header> {
        match self {
            Self::Embedded { store, .. } => store.rewind(from, to).await.map(Arc::unwrap_or_clone),
            Self::Cluster(client) => client.rewind(from, to).await,
        }
    }

    pub async fn finalize(&self, block: BlockNumber) -> Result<()> {
        match self {
            Self::Embedded { store, .. } => store.finalize(block).await,
            Self::Cluster(client) => client.finalize(block).await,
        }
    }

    pub fn check_chain_may_change(&self) -> Result<()> {
        let fault = "this is a cluster's data, so its chain changes only through a cluster";
        match self {
            Self::Embedded { replicated: true, .. } => Err(Code::PermissionDenied.because(fault)),
            _ => Ok(()),
        }
    }
}

impl Fork {
    pub fn base(&self) -> &Header {
        match self {
            Self::Embedded(fork) => &fork.base,
            Self::Cluster(fork) => fork.base(),
        }
    }

    /// Returns once the ops have their place in the fork's order, with their answers to come.
    pub async fn submit(&self, ops: Vec<Op>) -> BoxFuture<'static, Vec<Result<Answer>>> {
        match self {
            Self::Embedded(fork) => fork.submit(ops).await,
            Self::Cluster(fork) => fork.submit(ops).boxed(),
        }
    }

    /// Renews the lease without waiting. A fork that is lost says so at its next op.
    pub fn keep_alive(&self) {
        match self {
            Self::Embedded(fork) => fork.keep_alive(),
            Self::Cluster(fork) => drop(fork.keep_alive()),
        }
    }

    /// A script runs line by line, so its commit does not depend on the answers before it.
    pub async fn commit(&self, roots: ExpectedRoots) -> Result<Header> {
        match self {
            Self::Embedded(fork) => fork.commit(roots).await,
            Self::Cluster(fork) => fork.commit_despite_refusals(Vec::new(), roots).await,
        }
    }

    pub async fn close(self) {
        match self {
            Self::Embedded(fork) => fork.close().await,
            Self::Cluster(fork) => fork.close().await,
        }
    }
}
