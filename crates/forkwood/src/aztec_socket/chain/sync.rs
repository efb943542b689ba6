//! Syncing a block: finding it in the cluster, or else committing it there.

use super::{Chain, Synced, evidence::Route};
use crate::{
    aztec_socket::{
        backend::retrying,
        fork::{Fork, misfit},
        requests::{Block, Tree, invalid},
    },
    target::Target,
};
use forkwood_trees::{
    Answer, BlockNumber, Code, Error, ExpectedRoots, Header, Item, Op, Read, Result, TreeState,
    Write,
};

const DIVERGED: &str = "world state has diverged from the canonical chain";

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
        let write = Op::from(write);
        // An attempt whose outcome is unknown may be repeated, since the next one finds its block.
        let (header, commits) = retrying(|| self.find_or_commit(&base, &block, &write)).await?;
        let synced = self.synced(&header)?;
        let ancestors = self.ancestors_numbered_anew(&header).await?;
        {
            let mut own = self.own.write();
            for (block, number) in own.blocks.iter_mut().rev().zip(ancestors) {
                block.number = number;
            }
            own.push(synced);
            own.oldest = own.oldest.max(1);
            own.evidence.note(block.hash, &commits);
            own.evidence.committing = None;
        }
        self.save()
    }

    /// Gives the cluster's block, and the commits among which it was looked for.
    async fn find_or_commit(
        &self,
        base: &Synced,
        block: &Block,
        write: &Op,
    ) -> Result<(Header, Vec<Header>)> {
        // Read first, so that a rewind or a commit is refused if the chain has moved since.
        let tip = self.backend.target.tip().await?;
        let mut evidence = self.own.read().evidence;
        let after = base.number.min(evidence.seen);
        if tip.height.0 > base.height
            && let Some(next) = self.backend.canonical_at(block.number).await?
            && self.is_the_block(&next, base, block).await?
        {
            let mut commits = self.commits_between(after, BlockNumber(next.number.0 - 1)).await?;
            commits.push(next.clone());
            return Ok((next, commits));
        }
        let mut commits = self.commits_between(after, tip.number).await?;
        commits.extend(self.commits_above(tip.number).await?);
        if let Some(withdrawn) = evidence.committing.filter(|hash| *hash != block.hash) {
            evidence.note(withdrawn, &commits);
        }
        let newest = commits.last().map_or(after, |commit| commit.number);
        let route = self.route_to(base, tip.number, newest).await?;

        let is_shared = matches!(self.backend.target, Target::Cluster(_));
        if is_shared && !route.is_witnessed(&evidence) {
            for commit in commits.iter().rev() {
                if self.is_the_block(commit, base, block).await? {
                    return Ok((commit.clone(), commits));
                }
            }
            if let Err(doubt) = route.check_unwitnessed(block.number, self.dropped_at_start) {
                let has_moved = self.backend.target.tip().await?.number != tip.number;
                return Err(if has_moved { Code::StaleBase.because(doubt.message) } else { doubt });
            }
        }

        // The block is checked before anything is dropped for it.
        let (mut fork, trees) =
            self.execute(*route.dropped.last().unwrap_or(&route.shared), write).await?;
        self.check(&trees, block)?;
        if is_shared {
            evidence.committing = Some(block.hash);
            self.own.write().evidence = evidence;
            self.save()?;
        }
        if route.shared != route.tip {
            self.backend.target.rewind(route.tip, route.shared).await?;
        }
        if !route.dropped.is_empty() {
            let mut parent = route.shared;
            for dropped in route.dropped {
                parent = self.commit_again(dropped, parent).await?;
            }
            (fork, _) = self.execute(parent, write).await?;
        }
        let header = fork.commit(block.hash.to_bytes().into()).await.map_err(lost)?;
        Ok((header.clone(), vec![header]))
    }

    async fn route_to(
        &self,
        base: &Synced,
        tip: BlockNumber,
        newest: BlockNumber,
    ) -> Result<Route> {
        let (mut block, mut dropped) = (*base, Vec::new());
        loop {
            if let Some(shared) = self.shared_twin_of(&block).await? {
                dropped.reverse();
                return Ok(Route { tip, newest, shared, dropped });
            }
            dropped.push(block.number);
            // No chain lacks the genesis, so this block has a parent.
            block = self.own.read().blocks[block.height as usize - 1];
        }
    }

    async fn execute(&self, parent: BlockNumber, write: &Op) -> Result<(Fork, Vec<TreeState>)> {
        let mut fork = self.backend.fork_to_commit(parent).await?;
        let mut answers =
            fork.submit(vec![write.clone(), Read::Roots.into()]).await.map_err(lost)?;
        let Some(Answer::Roots(trees)) = answers.pop() else { return Err(misfit()) };
        Ok((fork, trees))
    }

    /// Makes a dropped block again, from what it changed.
    async fn commit_again(&self, dropped: BlockNumber, parent: BlockNumber) -> Result<BlockNumber> {
        let (before, after) =
            (self.backend.header(parent).await?, self.backend.header(dropped).await?);
        let changes = self.backend.target.changes(dropped).await?;
        let mut write = Write::default();
        for tree in Tree::ALL {
            let id = self.backend.id(tree);
            let leaves = changes[id.at()].iter();
            let items = if tree == Tree::PublicData {
                // A leaf that changed only in its link is written with the value that it had.
                leaves.map(|(_, leaf)| leaf.item()).collect()
            } else {
                let start = before.trees[id.at()].size;
                let mut items = vec![Item::EMPTY; (after.trees[id.at()].size - start) as usize];
                for (index, leaf) in leaves.filter(|(index, _)| index.0 >= start) {
                    items[(index.0 - start) as usize] = leaf.item();
                }
                items
            };
            write.trees.push((id, items));
        }
        let (mut fork, trees) = self.execute(parent, &write.into()).await?;
        ExpectedRoots::of(&after.trees).check(&trees)?;
        Ok(fork.commit(after.metadata).await.map_err(lost)?.number)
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

/// The whole attempt is repeated for a fork that is lost.
fn lost(error: Error) -> Error {
    match error.code {
        Code::ForkNotFound | Code::NotCommitted => Code::Unavailable.because(error.message),
        _ => error,
    }
}
