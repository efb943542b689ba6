//! Where the state is, under Aztec's ids, and how long a failure that may pass is retried.

use super::{
    fork::Fork,
    genesis::{Geneses, Grounds, NAME_THE_HEADER, TREES, is_same},
    requests::Tree,
};
use crate::SOCKET_HISTORY_BLOCKS;
use anyhow::{bail, ensure};
use forkwood_access::target::{Target, connect};
use forkwood_store::{Options, Store};
use forkwood_trees::{
    Answer, BlockNumber, Code, Error, Genesis, HashFunction, Header, Height, Read, Result, TreeId,
    TreeSpec, TreeState,
};
use futures::{StreamExt, stream};
use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::OnceCell, time::sleep};

/// Outlasts a pause, an election and a restart.
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
const HEADERS_IN_FLIGHT: usize = 64;

pub struct Backend {
    pub target: Target,
    /// Whether the genesis is known to be right only for a node whose requests have no ids.
    pub needs_bare_requests: bool,
    ids: [TreeId; 5],
    /// Aztec reads and forks block 0 for good, so a store of just that block stands in once it is
    /// pruned. Each run makes it anew, since the next may be of another genesis.
    block_0: OnceCell<Target>,
    block_0_dir: PathBuf,
}

impl Backend {
    pub async fn open(
        cluster: Option<&Path>,
        dir: &Path,
        scratch: &Path,
        geneses: &Geneses,
    ) -> anyhow::Result<Self> {
        let (genesis, store_dir) = (&geneses.wanted, dir.join("store"));
        let mut target = match cluster {
            Some(config) => Target::Cluster(connect(config).await?),
            None => embedded(&store_dir, genesis)?,
        };
        let hash = target.genesis().hash();
        ensure!(
            hash == HashFunction::Poseidon2,
            "the state has the hash {hash}, and Aztec's circuits prove only trees with poseidon2"
        );
        let has_blocks = match &target {
            Target::Embedded { store, replicated, .. } => {
                *replicated || store.chain().next_number.0 > 1
            }
            Target::Cluster(client) => retrying(|| client.tip()).await?.height.0 > 0,
        };
        ensure!(has_blocks || geneses.grounds != Grounds::OtherNullifiers, NAME_THE_HEADER);
        let fits = if !is_same(target.genesis(), &geneses.other) {
            is_same(target.genesis(), genesis)
        } else if has_blocks {
            // 0.3.0 made Aztec 5's header for every node. Only an operator knows better than a chain.
            ensure!(
                geneses.grounds != Grounds::Named,
                "the state's blocks follow another header than FORKWOOD_AZTEC_HEADER names. If that \
                 is right, their archive roots are wrong: sync anew on an empty state"
            );
            true
        } else if matches!(target, Target::Embedded { .. }) {
            drop(target);
            std::fs::rename(&store_dir, scratch.join("unused"))?;
            target = embedded(&store_dir, genesis)?;
            true
        } else {
            false
        };
        if !fits {
            let file = dir.join("genesis.toml");
            std::fs::write(&file, genesis.to_toml())?;
            bail!(
                "the state has another genesis than this node. Found a cluster on {}",
                file.display()
            );
        }
        let needs_bare_requests = !has_blocks && geneses.grounds == Grounds::NoNullifiers;
        let has = target.genesis();
        let ids = TREES.map(|name| has.tree_named(name).expect("the trees were compared"));
        Ok(Self {
            target,
            needs_bare_requests,
            ids,
            block_0: OnceCell::new(),
            block_0_dir: scratch.join("store"),
        })
    }

    /// A block that leaves the window is final and unreadable, whatever Aztec holds of it.
    pub async fn check_history(&self, least: u64) -> anyhow::Result<()> {
        let Target::Cluster(client) = &self.target else { return Ok(()) };
        let kept = retrying(|| async {
            let ready = client.status().await.into_iter().filter_map(|(_, status)| status.ok());
            let kept = ready.filter(|it| it.serves()).map(|it| it.history_blocks).max();
            kept.ok_or_else(|| Code::Unavailable.because("no server is ready"))
        });
        let kept = kept.await?;
        ensure!(
            kept >= least,
            "the cluster keeps {kept} blocks, and Aztec reads older ones: run `forkwood admin \
             history {least}`. If this node needs no more, set FORKWOOD_MIN_HISTORY_BLOCKS={kept}"
        );
        Ok(())
    }

    pub fn id(&self, tree: Tree) -> TreeId {
        self.ids[tree as usize]
    }

    pub fn spec(&self, tree: Tree) -> &TreeSpec {
        &self.target.genesis().trees[self.id(tree).at()]
    }

    /// From the genesis's order into that of Aztec's ids.
    pub fn states(&self, trees: &[TreeState]) -> [TreeState; 5] {
        self.ids.map(|id| trees[id.at()])
    }

    pub async fn header(&self, block: BlockNumber) -> Result<Header> {
        match &self.target {
            Target::Embedded { store, .. } => store.header(block).map(Arc::unwrap_or_clone),
            Target::Cluster(client) => retrying(|| client.header(block)).await,
        }
    }

    /// `None` if no block has the number yet, or a restore has skipped it.
    pub async fn find_header(&self, block: BlockNumber) -> Result<Option<Header>> {
        match self.header(block).await {
            Err(Error { code: Code::BlockNotFound | Code::BlockPruned, .. }) => Ok(None),
            header => header.map(Some),
        }
    }

    /// Whether a restore has skipped the number, and so lost the block that may have had it.
    pub async fn is_lost(&self, block: BlockNumber) -> Result<bool> {
        match self.header(block).await {
            Err(Error { code: Code::BlockPruned, .. }) => Ok(true),
            Ok(_) | Err(Error { code: Code::BlockNotFound, .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// The blocks with numbers above `after`, dropped ones too, oldest first. They end at `last`,
    /// or without one at the newest commit.
    pub async fn commits(
        &self,
        after: BlockNumber,
        last: Option<BlockNumber>,
    ) -> Result<Vec<Header>> {
        let (last, in_flight) = last.map_or((u64::MAX, 1), |last| (last.0, HEADERS_IN_FLIGHT));
        let from = |first: u64| {
            stream::iter(first..=last)
                .map(|at| self.header(BlockNumber(at)))
                .buffered(in_flight)
                .boxed()
        };
        let (mut next, mut commits) = (after.0 + 1, Vec::new());
        let mut headers = from(next);
        while let Some(header) = headers.next().await {
            match header {
                Ok(header) => {
                    commits.push(header);
                    next += 1;
                }
                Err(Error { code: Code::BlockPruned, .. }) => {
                    // This refuses an `after` that was itself lost.
                    self.header(after).await?;
                    let resumed = match &self.target {
                        Target::Embedded { store, .. } => {
                            store.header_from(BlockNumber(next))?.map(|it| it.number)
                        }
                        Target::Cluster(client) => {
                            client.header_from(BlockNumber(next)).await?.map(|it| it.number)
                        }
                    };
                    let Some(resumed) = resumed else { break };
                    next = resumed.0;
                    headers = from(next);
                }
                Err(Error { code: Code::BlockNotFound, .. }) if last == u64::MAX => break,
                Err(error) => return Err(error),
            }
        }
        Ok(commits)
    }

    pub async fn canonical_at(&self, height: u64) -> Result<Option<Header>> {
        match &self.target {
            Target::Embedded { store, .. } => {
                Ok(store.canonical_at(Height(height))?.map(Arc::unwrap_or_clone))
            }
            Target::Cluster(client) => match client.canonical_at(Height(height)).await {
                Err(error) if error.code == Code::BlockNotFound => Ok(None),
                header => header.map(Some),
            },
        }
    }

    pub async fn read(&self, block: BlockNumber, reads: Vec<Read>) -> Result<Vec<Answer>> {
        let reads = &reads;
        let read = |target: Target| async move {
            target.read(block, reads.clone()).await.into_iter().collect()
        };
        self.on_holder_of(block, read).await
    }

    /// A fork that is not to be committed.
    pub async fn fork(&self, block: BlockNumber) -> Result<Fork> {
        let open = |target: Target| async move { Fork::open(&target, block, RETRY_TIMEOUT).await };
        self.on_holder_of(block, open).await
    }

    pub async fn fork_to_commit(&self, block: BlockNumber) -> Result<Fork> {
        retrying(|| Fork::open(&self.target, block, RETRY_TIMEOUT)).await
    }

    /// A cluster that answers, and yet cannot serve block 0, has left it to an archive that is down.
    async fn on_holder_of<T, F: Future<Output = Result<T>>>(
        &self,
        block: BlockNumber,
        call: impl Fn(Target) -> F,
    ) -> Result<T> {
        match call(self.target.clone()).await {
            Err(Error { code: Code::BlockPruned | Code::Unavailable, .. }) if block.0 == 0 => {
                self.target.tip().await?;
                call(self.block_0().await?.clone()).await
            }
            result => result,
        }
    }

    async fn block_0(&self) -> Result<&Target> {
        self.block_0
            .get_or_try_init(async || embedded(&self.block_0_dir, self.target.genesis()))
            .await
    }
}

/// Repeats `call` while it fails in a way that may pass.
pub async fn retrying<T, F: Future<Output = Result<T>>>(call: impl Fn() -> F) -> Result<T> {
    use Code::{OutcomeUnknown, Overloaded, StaleBase, Unavailable};
    let started = Instant::now();
    loop {
        match call().await {
            Err(Error { code: Unavailable | Overloaded | OutcomeUnknown | StaleBase, .. })
                if started.elapsed() < RETRY_TIMEOUT =>
            {
                sleep(RETRY_PAUSE).await
            }
            result => return result,
        }
    }
}

fn embedded(dir: &Path, genesis: &Genesis) -> Result<Target> {
    if !Store::exists(dir) {
        Store::create(dir, genesis, SOCKET_HISTORY_BLOCKS, &Options::default(), &|_| ())?;
    }
    Target::embedded(dir)
}
