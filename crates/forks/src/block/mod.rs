//! A committed block as something to read: root pointers into the layers and the base.

mod group_hashes;
mod keys;
mod locate;
mod multiproof;
mod partial;
mod past;
mod pending;
mod scattered;
mod walk;

pub(crate) use keys::low_of;
pub(crate) use multiproof::Groups;
#[cfg(test)]
pub(crate) use multiproof::MultiProof;
pub(crate) use partial::{Nodes, PartialTree, digest_of_row};
pub use past::Past;
pub(crate) use pending::{Pending, Reading};
pub(crate) use scattered::{Content, Want};

use crate::forest::Forest;
use forkwood_state::chain::Chain;
use forkwood_state::layer::links::NodePointer;
use forkwood_trees::{BlockNumber, Code, Error, Header, Result, TreeHasher, TreeId};
use std::ops::RangeInclusive;
use std::sync::atomic::{Ordering, fence};
use std::sync::{Arc, OnceLock};

/// A list with an entry for each read of one kind, of which a request has few.
pub(crate) type Few<T> = smallvec::SmallVec<[T; 4]>;

/// A block as something to read. Holding one pins it: nothing that it reads is folded over or
/// deleted unless it is revoked.
pub struct Block {
    pub forest: Arc<Forest>,
    pub header: Arc<Header>,
    /// Set if the block stands for a proposal. It then has no `roots` and no `lineage`.
    pub(crate) pending: Option<Arc<dyn Pending>>,
    roots: Vec<NodePointer>,
    /// This block and its unfolded ancestors, newest first. Only rewinds leave gaps.
    lineage: Vec<RangeInclusive<BlockNumber>>,
    revoked: OnceLock<String>,
    /// Set if only the archive has the block. It then has no roots and no lineage, and pins
    /// nothing.
    pub(crate) past: Option<Past>,
}

impl Block {
    const CLOSED: &str = "the store was closed";

    pub fn new(
        forest: Arc<Forest>,
        chain: &Chain,
        number: BlockNumber,
        roots: Vec<NodePointer>,
    ) -> Self {
        let folded = forest.layer_set.load().folded;
        let mut lineage: Vec<RangeInclusive<BlockNumber>> = Vec::new();
        for block in chain.lineage(number).map(|h| h.number).take_while(|&block| block > folded) {
            match lineage.last_mut().filter(|run| run.start().0 == block.0 + 1) {
                Some(run) => *run = block..=*run.end(),
                None => lineage.push(block..=block),
            }
        }
        let reached = chain.lineage(number).map(|h| h.number).find(|&block| block <= folded);
        assert_eq!(reached, Some(folded), "block {number} does not descend from the base");
        let header = chain.lineage(number).next().expect("a readable block is held").clone();
        Self { forest, header, pending: None, roots, lineage, revoked: OnceLock::new(), past: None }
    }

    /// [`Block::new`] for a child of this block, in a time that does not grow with the layers.
    pub fn child(&self, header: Arc<Header>, roots: Vec<NodePointer>) -> Self {
        assert_eq!(header.parent, self.header.number);
        let (folded, number) = (self.forest.layer_set.load().folded, header.number);
        let unfolded = self.lineage.iter().take_while(|run| *run.end() > folded);
        let mut lineage = Vec::from_iter(
            unfolded.map(|run| BlockNumber(run.start().0.max(folded.0 + 1))..=*run.end()),
        );
        match lineage.first_mut().filter(|run| run.end().0 + 1 == number.0) {
            Some(run) => *run = *run.start()..=number,
            None => lineage.insert(0, number..=number),
        }
        let (forest, revoked) = (self.forest.clone(), OnceLock::new());
        Self { forest, header, roots, lineage, revoked, pending: None, past: None }
    }

    pub fn past(forest: Arc<Forest>, header: Arc<Header>, past: Past) -> Self {
        let (roots, lineage, revoked) = Default::default();
        Self { forest, header, roots, lineage, revoked, pending: None, past: Some(past) }
    }

    #[inline]
    pub fn size(&self, tree: TreeId) -> u64 {
        self.header.trees[tree.at()].size
    }

    #[inline]
    pub fn hasher(&self, tree: TreeId) -> &TreeHasher {
        self.forest.hasher(tree)
    }

    #[inline]
    pub fn group_level(&self, tree: TreeId) -> u8 {
        forkwood_state::record::group_level(self.hasher(tree).kind())
    }

    pub(crate) fn root(&self, tree: TreeId) -> NodePointer {
        self.roots[tree.at()]
    }

    /// Whether the unfolded `block` is this one or an ancestor.
    #[inline]
    pub fn includes(&self, block: BlockNumber) -> bool {
        self.includes_serial(block.serial())
    }

    #[inline]
    fn includes_serial(&self, serial: u32) -> bool {
        is_among(&self.lineage, serial)
    }

    /// Fails every read of this block from now on. Call it before anything that this block reads is
    /// overwritten.
    pub fn revoke(&self, reason: String) {
        let _first_reason_stays = self.revoked.set(reason);
        fence(Ordering::SeqCst);
    }

    /// Revokes a block that has not been pruned, because its store is closing.
    pub fn close(&self) {
        self.revoke(Self::CLOSED.into());
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.revoked() == Some(Self::CLOSED)
    }

    pub fn revoked(&self) -> Option<&str> {
        self.revoked.get().map(String::as_str)
    }

    /// Passes on what was just read, unless a fold may have run under the read.
    #[inline]
    pub fn if_still_valid<T>(&self, read: Result<T>) -> Result<T> {
        fence(Ordering::Acquire);
        match self.revoked() {
            Some(reason) => Err(Code::BlockPruned.because(reason)),
            None => read.map_err(|error| self.explained(error)),
        }
    }

    /// Holders that are ahead of this server refuse all its reads, also at blocks in the window.
    #[cold]
    fn explained(&self, error: Error) -> Error {
        if self.past.is_some() {
            return error;
        }
        let base = &self.forest.base;
        let floor = base.floor().filter(|_| !base.searches_alone());
        if error.code == Code::BlockPruned
            && floor.is_some_and(|it| self.header.number >= it.fold_to)
        {
            return Code::Unavailable.because(error.message);
        }
        base.record_corruption(error)
    }
}

#[inline]
fn is_among(lineage: &[RangeInclusive<BlockNumber>], serial: u32) -> bool {
    let run = lineage.partition_point(|run| run.start().serial() > serial);
    lineage.get(run).is_some_and(|run| serial <= run.end().serial())
}
