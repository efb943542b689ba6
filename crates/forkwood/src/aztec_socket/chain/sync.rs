//! Syncing a block: finding it in the cluster, or else committing it there.

use super::{Chain, Synced};
use crate::aztec_socket::{
    backend::retrying,
    fork::misfit,
    requests::{Block, Tree, invalid},
};
use forkwood_trees::{
    Answer, BlockNumber, Code, Error, Header, Op, Read, Result, TreeState, Write,
};
use futures::TryStreamExt;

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
        let header = retrying(|| self.find_or_commit(&base, &block, &write)).await?;
        let synced = self.synced(&header)?;
        {
            let mut own = self.own.write();
            own.push(synced);
            own.oldest = own.oldest.max(1);
        }
        self.save()
    }

    async fn find_or_commit(&self, base: &Synced, block: &Block, write: &Op) -> Result<Header> {
        // Read first, so that a rewind or a commit is refused if the chain has moved since.
        let tip = self.backend.target.tip().await?;
        let next = match tip.height.0 > base.height {
            true => self.backend.canonical_at(block.number).await?,
            false => None,
        };
        if let Some(next) = next
            && self.is_the_block(&next, base, block).await?
        {
            return Ok(next);
        }
        let parent = self.shared_twin_of(base).await?;
        if parent != Some(tip.number) {
            // A block that the cluster has dropped comes from a source that lags behind a reorg.
            let mut since = self.headers_down(tip.number, BlockNumber(base.number.0 + 1));
            while let Some(header) = since.try_next().await? {
                if self.is_the_block(&header, base, block).await? {
                    return Ok(header);
                }
            }
        }
        let dropped = || {
            invalid(format!(
                "Can't sync block {}: the cluster has dropped its parent",
                block.number
            ))
        };
        let parent = parent.ok_or_else(dropped)?;

        let lost = |error: Error| match error.code {
            Code::ForkNotFound | Code::NotCommitted => Code::Unavailable.because(error.message),
            _ => error,
        };
        let mut fork = self.backend.fork(parent).await?;
        let answers = fork.submit(vec![write.clone(), Read::Roots.into()]).await.map_err(lost)?;
        let [_, Answer::Roots(trees)] = &answers[..] else { return Err(misfit()) };
        self.check(trees, block)?;
        // Only a valid block that conflicts with the cluster's chain moves that back.
        if parent != tip.number {
            self.backend.target.rewind(tip.number, parent).await?;
        }
        fork.commit(block.hash.to_bytes().into()).await.map_err(lost)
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
