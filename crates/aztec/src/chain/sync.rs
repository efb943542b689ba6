//! Syncing a block: finding it in the cluster, or else committing it there.

use super::{Chain, Synced, evidence::Route, hold::Hold};
use crate::{
    backend::retrying,
    fork::{Fork, misfit},
    requests::{Block, Tree, invalid},
};
use forkwood_access::target::Target;
use forkwood_trees::{
    Answer, BlockNumber, Code, Error, Header, Op, Read, Result, TreeState, Write,
};
use futures::future::OptionFuture;

const DIVERGED: &str = "world state has diverged from the canonical chain";

/// The cluster's copy of a block.
struct Found {
    header: Header,
    /// Among which it was looked for.
    commits: Vec<Header>,
    /// If not, the node is known to lag, and only reads it.
    was_canonical: bool,
}

impl Chain {
    pub async fn sync(&self, mut block: Block) -> Result<()> {
        let base = self.own.read().tip();
        if block.number != base.height + 1 {
            return Err(invalid(format!(
                "Can't sync block {}: it does not follow block {}",
                block.number, base.height
            )));
        }
        let archive = base.trees[Tree::Archive as usize];
        if block.previous_archive_root.is_some_and(|root| root != archive.root) {
            return Err(invalid(format!(
                "Can't sync block: the local archive root does not match the block's previous archive root; {DIVERGED}"
            )));
        }
        let mut write = Write::default().with(self.backend.id(Tree::Archive), [block.hash]);
        for (tree, items) in &mut block.items {
            write.trees.push((self.backend.id(*tree), std::mem::take(items)));
        }
        let write = self.backend.target.genesis().without_skipped_padding(write.into());
        // An attempt whose outcome is unknown may be repeated, since the next one finds its block.
        let Found { header, commits, was_canonical } =
            retrying(|| self.find_or_commit(&base, &block, &write)).await?;
        let synced = self.synced(&header)?;
        let ancestors = self.ancestors_numbered_anew(&header).await?;
        retrying(|| self.hold(&synced)).await?;
        if was_canonical && retrying(|| self.shared_twin_of(&synced)).await?.is_none() {
            return Err(invalid(format!(
                "Can't sync block {}: this node's source may lag, since another node has just dropped it",
                block.number
            )));
        }
        for (block, number) in self.own.write().blocks.iter_mut().rev().zip(ancestors) {
            block.number = number;
        }
        self.change(synced, |marks| {
            marks.oldest = marks.oldest.max(1);
            marks.evidence.get_or_insert_default().note_synced(block.hash, &commits);
        })
    }

    async fn find_or_commit(&self, base: &Synced, block: &Block, write: &Op) -> Result<Found> {
        self.settle().await?;
        // Read first, so that a rewind or a commit is refused if the chain has moved since.
        let tip = self.backend.target.tip().await?;
        if base.number != tip.number {
            self.give_up_lost_blocks().await?;
        }
        let mut evidence = self.own.read().evidence.clone();
        let after = base.number.min(evidence.seen);
        if tip.height.0 > base.height
            && let Some(next) = self.backend.canonical_at(block.number).await?
            && self.is_the_block(&next, base, block).await?
        {
            let mut commits =
                self.backend.commits(after, Some(BlockNumber(next.number.0 - 1))).await?;
            commits.push(next.clone());
            return Ok(Found { header: next, commits, was_canonical: true });
        }
        // Likewise, before the newest commit is looked for. Only a node that makes a change needs it.
        let version = OptionFuture::from(self.hold.as_deref().map(Hold::version)).await;
        let mut commits = self.backend.commits(after, Some(tip.number)).await?;
        commits.extend(self.backend.commits(tip.number, None).await?);
        evidence.note_attempt(block.hash, &commits);
        let newest = commits.last().map_or(after, |commit| commit.number);
        let (height, shared) = self.last_shared(base).await?;
        let route =
            Route { tip: tip.number, newest, shared, is_parent_dropped: height < base.height };

        if self.is_shared() && !route.is_witnessed(&evidence) {
            for commit in commits.iter().rev() {
                if self.is_the_block(commit, base, block).await? {
                    return Ok(Found { header: commit.clone(), commits, was_canonical: false });
                }
            }
            if let Err(doubt) = route.check_unwitnessed(block.number) {
                let has_moved = self.backend.target.tip().await?.number != tip.number;
                return Err(if has_moved { Code::StaleBase.because(doubt.message) } else { doubt });
            }
        }

        // The block is checked before anything is dropped for it.
        let (mut fork, trees) = self.execute(route.shared, write).await?;
        self.check(&trees, block)?;
        if self.is_shared() {
            self.mark(|marks| marks.evidence = Some(evidence))?;
        }
        let version = version.transpose()?;
        if route.shared != route.tip {
            let rewound = match (&self.backend.target, version) {
                (Target::Cluster(client), Some(version)) => {
                    client.rewind_if(route.tip, route.shared, version).await
                }
                (target, _) => target.rewind(route.tip, route.shared).await,
            };
            self.noted(rewound).map_err(|error| held(error, block))?;
        }
        let header =
            self.noted(fork.commit(block.hash.to_bytes().into(), version).await).map_err(lost)?;
        Ok(Found { commits: vec![header.clone()], header, was_canonical: true })
    }

    fn noted(&self, verdict: Result<Header>) -> Result<Header> {
        self.hold.iter().for_each(|hold| hold.note_verdict(&verdict));
        verdict
    }

    async fn execute(&self, parent: BlockNumber, write: &Op) -> Result<(Fork, Vec<TreeState>)> {
        let mut fork = self.backend.fork_to_commit(parent).await?;
        let mut answers =
            fork.submit(vec![write.clone(), Read::Roots.into()]).await.map_err(lost)?;
        let Some(Answer::Roots(trees)) = answers.pop() else { return Err(misfit()) };
        Ok((fork, trees))
    }

    /// The numbers of the block's ancestors, newest first, as far as they are not the node's own:
    /// those are then of dropped twins, which leave the window sooner.
    async fn ancestors_numbered_anew(&self, header: &Header) -> Result<Vec<BlockNumber>> {
        let (mut parent, mut numbers) = (header.parent, Vec::new());
        for height in (1..header.height.0 as usize).rev() {
            if self.own.read().blocks[height].number == parent {
                break;
            }
            numbers.push(parent);
            parent = self.backend.header(parent).await?.parent;
        }
        Ok(numbers)
    }

    async fn is_the_block(&self, header: &Header, base: &Synced, block: &Block) -> Result<bool> {
        if header.metadata != block.hash.as_bytes() || header.height.0 != block.number {
            return Ok(false);
        }
        let follows = header.parent == base.number
            || self.backend.states(&self.backend.header(header.parent).await?.trees) == base.trees;
        if follows {
            self.check(&header.trees, block)?;
        }
        Ok(follows)
    }

    fn check(&self, trees: &[TreeState], block: &Block) -> Result<()> {
        let trees = self.backend.states(trees);
        if block.state.iter().any(|(tree, claimed)| trees[*tree as usize] != *claimed) {
            return Err(invalid("Can't synch block: block state does not match world state"));
        }
        if block.archive_root.is_some_and(|root| root != trees[Tree::Archive as usize].root) {
            return Err(invalid(format!(
                "Can't sync block: the resulting archive root does not match the block's archive root; {DIVERGED}"
            )));
        }
        Ok(())
    }
}

/// Aztec asks again by itself, so a rewind that a hold refuses is not repeated here.
fn held(error: Error, block: &Block) -> Error {
    match error.code {
        Code::NotCommitted => invalid(format!(
            "Can't sync block {}: this node's source may lag, and {}",
            block.number, error.message
        )),
        _ => error,
    }
}

/// The whole attempt is repeated for a fork that is lost.
fn lost(error: Error) -> Error {
    match error.code {
        Code::ForkNotFound | Code::NotCommitted => Code::Unavailable.because(error.message),
        _ => error,
    }
}
