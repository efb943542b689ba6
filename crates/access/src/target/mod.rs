//! What a script runs on: an embedded store or a cluster, behind one set of calls.

mod embedded;
mod proposals;

use crate::stopped::open_unchanged;
use anyhow::Context;
use forkwood_client::{Client, ClientConfig};
use forkwood_disk::Disk;
use forkwood_store::{Options, Share, Store};
use forkwood_trees::{
    Answer, BlockNumber, Code, Error, ExpectedRoots, Genesis, Header, Op, Read, Result,
};
use forkwood_trees::{ChangesPage, TreeChanges, TreeId};
use futures::future::{BoxFuture, FutureExt, try_join_all};
use std::{path::Path, sync::Arc};
use tempfile::TempDir;

#[derive(Clone)]
pub enum Target {
    Embedded {
        store: Store,
        /// A server's store or a backup of one, whose chain only its cluster may change.
        replicated: bool,
        /// Where `store` is, if it is an upgraded copy.
        _copy: Option<Arc<TempDir>>,
    },
    Cluster(Client),
}

pub enum Fork {
    Embedded(embedded::Fork),
    Cluster(forkwood_client::Fork),
}

impl Target {
    /// Opens an embedded store for use, and a cluster's data as [`Target::unchanged`] does.
    pub fn embedded(dir: &Path) -> Result<Self> {
        // A store that is write-protected, or another user's, can still be read.
        if !is_writable(dir) || !Store::stamp_in(dir, &Options::default())?.is_empty() {
            return Self::unchanged(dir);
        }
        crate::setup::upgrade(dir)?;
        let store = Store::open(dir, Options::default())?;
        Ok(Self::Embedded { replicated: false, store, _copy: None })
    }

    /// Opens a store to read it. It writes nothing there, and so upgrades nothing in place.
    pub fn unchanged(dir: &Path) -> Result<Self> {
        let mut reading = Options { disk: Disk::read_only(), ..Options::default() };
        let claim = reading.claim(dir)?;
        claim.inspect()?.check_has_store()?;
        if forkwood_replica::backup::is_followed(dir) {
            eprintln!(
                "This reads the backup's copy alone. `forkwood restore` adds its later blocks."
            );
        }
        let is_replicated = !Store::stamp_in(dir, &reading)?.is_empty();
        let (store, copy) = if Store::needs_upgrade(dir) {
            let copy = TempDir::with_prefix("forkwood-")?;
            (open_unchanged(dir, reading, copy.path())?, Some(Arc::new(copy)))
        } else {
            (Store::open(dir, reading)?, None)
        };
        Ok(Self::Embedded { replicated: is_replicated, store, _copy: copy })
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

pub async fn connect(config: &Path) -> anyhow::Result<Client> {
    let client = Client::connect(&ClientConfig::load(config)?).await;
    client.with_context(|| format!("cannot reach the cluster of {}", config.display()))
}

fn is_writable(dir: &Path) -> bool {
    rustix::fs::access(dir, rustix::fs::Access::WRITE_OK).is_ok()
        && crate::setup::check_is_this_users(dir).is_ok()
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
            Self::Cluster(fork) => fork.submit_despite_refusals(ops).boxed(),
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

    /// The answer to a publish that is not sent because of `refusal`, which must deny no earlier one.
    pub fn answer_to_unsent_publish(&self, refusal: Error) -> Error {
        match self {
            Self::Embedded(_) => refusal,
            Self::Cluster(fork) => fork.publishes().answer_if_unsent(refusal),
        }
    }

    pub async fn close(self) {
        match self {
            Self::Embedded(fork) => fork.close().await,
            Self::Cluster(fork) => fork.close().await,
        }
    }
}
