//! The newest canonical blocks, as far as the generator knows them.

use crate::recipe::{Recipe, STATE_TREES};
use forkwood_trees::{BlockNumber, Header, LeafIndex, ProposalId, TreeId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Link {
    pub number: BlockNumber,
    pub parent: BlockNumber,
    /// The sizes of the [`STATE_TREES`].
    pub sizes: [u64; 3],
    /// `None` if the generator did not make this block.
    pub recipe: Option<Recipe>,
}

impl From<&Header> for Link {
    fn from(header: &Header) -> Self {
        Self {
            number: header.number,
            parent: header.parent,
            sizes: STATE_TREES.map(|tree| header.trees[tree.at()].size),
            recipe: Recipe::from_metadata(&header.metadata).filter(|r| r.base == header.parent),
        }
    }
}

/// A proposal, with the header that it is to have as a block.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pending {
    pub id: ProposalId,
    pub header: Header,
}

/// How the chain changed: these links, oldest first, replace whatever followed their parent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Advance {
    pub links: Vec<Link>,
    pub finalized: BlockNumber,
    /// The header of the last link, if that is a block.
    pub tip: Option<Header>,
}

/// Consecutive blocks up to the tip, oldest first. Their numbers ascend.
#[derive(Clone, Debug, Default)]
pub struct Chain {
    pub links: Vec<Link>,
    pub finalized: BlockNumber,
    pub tip: Option<Header>,
    /// The last links are these proposals, in a run that works ahead.
    pub pending: Vec<Pending>,
}

impl Chain {
    /// Gives what is left of an advance once the proposals that it commits are taken out.
    pub fn confirm(&mut self, mut advance: Advance) -> Advance {
        if let (Some(tip), Some(newest)) = (advance.links.last(), self.pending.last()) {
            let (tip, newest) = (tip.number, newest.header.number);
            self.pending.retain(|proposal| proposal.header.number > tip);
            advance.links.retain(|link| link.number > newest);
        }
        advance
    }

    /// The proposal that is to become this block, or else the newest.
    pub fn pending_as(&self, block: Option<BlockNumber>) -> Option<&Pending> {
        self.pending.iter().rfind(|it| block.is_none_or(|block| block == it.header.number))
    }

    pub fn advance(&mut self, advance: &Advance, most_links: usize) {
        if let Some(first) = advance.links.first() {
            let kept = self.up_to(first.parent).len();
            self.links.truncate(if first.number == first.parent { 0 } else { kept });
        }
        self.links.extend_from_slice(&advance.links);
        self.links.drain(..self.links.len().saturating_sub(most_links));
        self.finalized = self.finalized.max(advance.finalized);
        self.tip = advance.tip.clone().or(self.tip.take());
    }

    /// The block and its known ancestors; nothing if it is not on this chain.
    pub fn up_to(&self, block: BlockNumber) -> &[Link] {
        let place = self.links.binary_search_by_key(&block, |link| link.number);
        place.map_or(&[], |place| &self.links[..=place])
    }

    /// The tip and up to `depth` blocks behind it.
    pub fn newest(&self, depth: usize) -> &[Link] {
        let links = self.committed();
        &links[links.len().saturating_sub(depth + 1)..]
    }

    fn committed(&self) -> &[Link] {
        &self.links[..self.links.len() - self.pending.len()]
    }

    /// How many of the newest blocks in a row each added at least this many leaves.
    pub fn newest_of_at_least(&self, leaves: u64) -> u64 {
        let size = |link: &Link| link.sizes.iter().sum::<u64>();
        let is_large = |pair: &&[Link]| size(&pair[1]) - size(&pair[0]) >= leaves;
        self.links.windows(2).rev().take_while(is_large).count() as u64
    }

    pub fn unfinalized(&self) -> &[Link] {
        let links = self.committed();
        &links[links.partition_point(|link| link.number <= self.finalized)..]
    }
}

/// Which of these consecutive blocks added the leaf, and how many leaves it added before that one.
pub fn added_by(links: &[Link], tree: TreeId, index: LeafIndex) -> Option<(&Link, u64)> {
    let place = links.partition_point(|link| link.sizes[tree.at()] <= index.0);
    let parent = &links[place.checked_sub(1)?];
    Some((links.get(place)?, index.0 - parent.sizes[tree.at()]))
}
