//! A view: a block and, for each tree, a cursor. Forks and reads at a block both use it.

mod deferred;
mod insert;
mod look_ahead;
mod prefetch;
mod read;
mod runs;
mod tree;
mod write;

pub(crate) use deferred::Deferred;
pub(crate) use look_ahead::LookAhead;
use prefetch::OPS_PER_PREFETCH;
pub(crate) use prefetch::{Arrived, Fetching, MAX_READ_AHEAD, stretches};
pub(crate) use runs::steps_by_tree;
pub(crate) use write::encode_steps_in;
pub use write::{MAX_CHANGES, MAX_WRITE_ITEMS, Steps, decode_steps, encode_steps, join_steps};

use crate::trail::{Cursor, TrailedBlock};
use forkwood_sched::{Share, unless_reads_hang};
use forkwood_state::chain::Chain;
use forkwood_trees::{
    Answer, BlockNumber, Code, Field, Header, KeysDigest, Read, Result, TreeId, TreeSpec, TreeState,
};
use parking_lot::RwLock;
use std::sync::Arc;
use tree::Tree;

#[derive(Clone)]
pub struct View {
    pub block: Arc<TrailedBlock>,
    pub cursors: Vec<Cursor>,
    chain: Arc<RwLock<Chain>>,
    /// On a proposal, the committed block that its fork started from.
    pub(crate) anchor: Option<Arc<Header>>,
    /// Whether a read of its roots must leave it hashed, and so cannot take those of a publication.
    pub(crate) needs_hashes: bool,
}

/// How much a fork has changed, over all trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChangeCounts {
    /// The leaves that were added, without padding.
    pub new_leaves: u64,
    /// Writes of a leaf, new or old. A new key in an indexed tree makes two.
    pub changes: u64,
    /// Positions that were filled with the empty leaf.
    pub padding: u64,
    /// About how much memory proving the fork takes.
    pub proof_bytes: u64,
}

impl std::iter::Sum for ChangeCounts {
    fn sum<I: Iterator<Item = Self>>(counts: I) -> Self {
        counts.fold(Self::default(), |sum, more| Self {
            new_leaves: sum.new_leaves + more.new_leaves,
            changes: sum.changes + more.changes,
            padding: sum.padding + more.padding,
            proof_bytes: sum.proof_bytes + more.proof_bytes,
        })
    }
}

impl View {
    pub fn new(block: Arc<TrailedBlock>, chain: Arc<RwLock<Chain>>) -> Self {
        let cursors = block.forest.trees().map(|tree| Cursor::start(&block, tree)).collect();
        let anchor = block.pending.as_ref().map(|pending| pending.ground().header.clone());
        Self { block, cursors, chain, needs_hashes: false, anchor }
    }

    /// A view of another block of the same store.
    pub fn on(&self, block: Arc<TrailedBlock>) -> Self {
        Self::new(block, self.chain.clone())
    }

    /// The committed block for which `leaf_block` answers. No later commit changes it.
    pub(crate) fn base(&self) -> &Arc<Header> {
        self.anchor.as_ref().unwrap_or(&self.block.header)
    }

    pub async fn roots(&mut self) -> Result<Vec<TreeState>> {
        let states = Cursor::states(&mut self.cursors, &self.block).await;
        self.block.if_still_valid(states)
    }

    /// Whether it has the `roots` that another server has for its steps. It fails in place of a no
    /// if this server's disk is to blame.
    pub async fn has_roots(&mut self, roots: &[TreeState]) -> Result<bool> {
        let own = self.roots().await?;
        for ((cursor, own), other) in self.cursors.iter().zip(&own).zip(roots) {
            if own != other {
                Box::pin(cursor.answer_for_mismatch(&self.block)).await?;
            }
        }
        Ok(own == roots)
    }

    /// Its roots if they are known with no hashing, as at the end of a block that has been proved.
    pub(crate) fn vouched_roots(&self) -> Option<Vec<TreeState>> {
        let state =
            |cursor: &Cursor| cursor.vouched_state(&self.block).filter(|_| !self.needs_hashes);
        self.cursors.iter().map(state).collect()
    }

    /// The number that a commit on this view's block would get just now.
    pub(crate) fn next_number_if_tip(&self) -> Option<BlockNumber> {
        let chain = self.chain.read().summary();
        (self.block.name() == chain.tip.number.into()).then_some(chain.next_number)
    }

    /// The committed block in which this view's reads end, if that is the tip.
    pub(crate) fn ground_if_tip(&self) -> Option<BlockNumber> {
        let ground = self.block.ground().header.number;
        (ground == self.chain.read().tip().number).then_some(ground)
    }

    /// Why this view may no longer be read, if that is so.
    pub(crate) fn revoked(&self) -> Option<&str> {
        let mut cursors = self.block.trails.iter().zip(&self.cursors);
        let is_discarded = cursors.any(|(trail, cursor)| trail.has_discarded(cursor));
        let damage = "its server found that its own copy of the fork's base is damaged";
        self.block.revoked().or(is_discarded.then_some(damage))
    }

    pub(crate) fn check_not_revoked(&self) -> Result<()> {
        self.revoked().map_or(Ok(()), |reason| Err(Code::BlockPruned.because(reason)))
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.cursors.iter().map(|cursor| cursor.bytes(self.block.size(cursor.tree))).sum()
    }

    pub fn change_counts(&self) -> ChangeCounts {
        let of_tree = |cursor: &Cursor| {
            let (old_size, padding) = (self.block.size(cursor.tree), cursor.padding().into());
            ChangeCounts {
                new_leaves: cursor.size - old_size - padding,
                changes: cursor.change_count().into(),
                padding,
                proof_bytes: cursor.proof_bytes(old_size),
            }
        };
        self.cursors.iter().map(of_tree).sum()
    }

    pub(crate) fn tree(&self, tree: TreeId) -> Tree<'_> {
        Tree { block: &self.block, cursor: &self.cursors[tree.at()] }
    }

    fn spec(&self, tree: TreeId) -> Result<&TreeSpec> {
        self.block.forest.genesis.tree(tree)
    }

    fn indexed_spec(&self, tree: TreeId) -> Result<&TreeSpec> {
        let spec = self.spec(tree)?;
        spec.check_indexed().map(|()| spec)
    }
}

/// A committed block, pinned for as long as this is held, within the store's pin limits.
#[derive(Clone)]
pub struct Snapshot(#[doc(hidden)] pub View);

impl Snapshot {
    /// The block that the snapshot reads. For a proposal, the newest committed block under it.
    pub fn header(&self) -> &Arc<Header> {
        self.0.base()
    }

    /// The list with this digest, if a client has made it public for this block.
    #[doc(hidden)]
    pub async fn published_keys(&self, tree: TreeId, digest: KeysDigest) -> Option<Arc<[Field]>> {
        self.0.shared_keys(tree, digest).await
    }

    /// Takes a proposer's `lists`, which are reads of [`Read::SharedValues`] with their keys, so that
    /// validators can name them. It does not wait for the first of those.
    #[doc(hidden)]
    pub async fn take_published_keys(self, share: &Share, lists: Vec<Read>) -> Result<()> {
        if self.0.keep_published(&lists).await {
            return self.look_up_lists(share.clone(), lists).await;
        }
        self.0.when_first_asked(&lists, self.clone().look_up_lists(share.clone(), lists.clone()));
        Ok(())
    }

    async fn look_up_lists(self, share: Share, lists: Vec<Read>) -> Result<()> {
        self.try_read_as(&share, lists).await?.into_iter().try_for_each(|answer| answer.map(drop))
    }

    /// Runs `reads` in batches, and gives one answer for each.
    pub async fn read(&self, reads: &[Read]) -> Vec<Result<Answer>> {
        self.clone().read_as(&Share::default(), reads.to_vec()).await
    }

    /// [`Snapshot::read`] on a client's share of the CPU.
    pub async fn read_as(self, share: &Share, reads: Vec<Read>) -> Vec<Result<Answer>> {
        let count = reads.len();
        self.try_read_as(share, reads).await.unwrap_or_else(|hang| vec![Err(hang); count])
    }

    /// The same, but it fails whole where each read would: as `unavailable`, once it has waited 8 s
    /// while a read of the disk hangs.
    pub async fn try_read_as(
        mut self,
        share: &Share,
        reads: Vec<Read>,
    ) -> Result<Vec<Result<Answer>>> {
        let read = async move {
            let mut answers = Vec::with_capacity(reads.len());
            for reads in reads.chunks(OPS_PER_PREFETCH) {
                let _at_hand =
                    self.0.prefetch([].into_iter(), reads.iter(), Fetching::default()).await;
                self.0.read(&Vec::from_iter(reads), &mut answers).await;
            }
            // `block_pruned` is for good, and another server or the next store may have the block.
            for error in answers.iter_mut().filter_map(|answer| answer.as_mut().err()) {
                if error.code == Code::BlockPruned && self.0.block.ground().is_closed() {
                    error.code = Code::Unavailable;
                }
            }
            answers
        };
        unless_reads_hang(share.run(Box::pin(read))).await
    }
}
