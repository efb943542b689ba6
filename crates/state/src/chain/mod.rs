//! The chain: headers, the tip, finality, the history window and verdicts.
//!
//! [`Chain::decide`] turns a command into an [`Event`], and the state is nothing but the events so
//! far, so every replica and every restart arrives at the same one. Headers and verdicts are kept
//! for good, but only the recent ones in memory: the `ChainIndex` finds the others on disk.

mod delta;
mod event;
mod history;
mod index;
mod indexer;
mod numbering;
pub mod refusal;
mod rules;
mod run;

pub use event::Event;
pub(crate) use event::Record;
pub use history::MARK_SHIFT;
pub(crate) use index::ChainIndex;
pub use index::Lookup;
pub(crate) use indexer::Indexer;
pub use rules::check_history;

use crate::chain::refusal::Refusal;
use crate::command::{Command, Verdict};
use forkwood_trees::{
    AttemptId, BlockNumber, ChainVersion, Code, Genesis, Header, HeaderKey, Height, ProposalId,
    Result,
};
use history::History;
use numbering::Numbering;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// How many canonical blocks stay readable, unless the chain is given another number.
pub const DEFAULT_HISTORY_BLOCKS: u64 = 256;
/// The longest window. Each block in the window is one mapped file, and the kernel limits those.
pub const MAX_HISTORY_BLOCKS: u64 = 16_384;

/// The chain's state at one moment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainSummary {
    /// The newest canonical block.
    pub tip: Arc<Header>,
    /// No rewind can go below this block.
    pub finalized: Arc<Header>,
    /// The oldest canonical block that can be read.
    pub oldest: Arc<Header>,
    /// Blocks that a rewind dropped and that can still be read.
    pub dropped: Vec<BlockNumber>,
    /// The number that the next committed block will get.
    pub next_number: BlockNumber,
    /// How many canonical blocks stay readable.
    pub history_blocks: u64,
    /// What a guarded commit or rewind must name.
    pub version: ChainVersion,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Chain {
    genesis: Option<Box<Genesis>>,
    /// How many have been recorded.
    events: u64,
    numbering: Numbering,
    /// The headers of `canonical`, of `dropped` and of every layer, and all that the index lacks.
    headers: BTreeMap<BlockNumber, Arc<Header>>,
    /// The canonical blocks by height from `first`, which is at most the oldest block's and the
    /// folded one's.
    canonical: VecDeque<BlockNumber>,
    first: Height,
    /// The readable dropped blocks, each with the height of its last canonical ancestor.
    dropped: BTreeMap<BlockNumber, Height>,
    finalized: Height,
    oldest: Height,
    history_blocks: u64,
    /// A running hash of every header, in the order of their numbers.
    headers_digest: u128,
    history: History,
    /// The index's checkpoint has it last.
    #[serde(skip)]
    version_raises: u64,
    /// The newest block that a client has finalized. The checkpoint has it after the leaps.
    #[serde(skip)]
    declared_final: Option<BlockNumber>,
    /// The verdicts that the index lacks, each after the count of events before it.
    #[serde(skip)]
    verdicts: BTreeMap<AttemptId, (u64, Accepted<Arc<Header>>)>,
    /// The blocks that proposals became, as far as the index lacks them, and counted alike.
    #[serde(skip)]
    proposals: BTreeMap<ProposalId, (u64, Arc<Header>)>,
    /// The same for the blocks that absorbed proposals.
    #[serde(skip)]
    absorbed: BTreeMap<ProposalId, (u64, BlockNumber)>,
    #[serde(skip)]
    chain_index: Arc<ChainIndex>,
    /// How many blocks the walks of this chain have come by.
    #[cfg(debug_assertions)]
    #[serde(skip)]
    pub visits: Arc<parking_lot::Mutex<u64>>,
}

type Accepted<T> = std::result::Result<T, Refusal>;

fn hash(value: &impl Serialize) -> u128 {
    xxhash_rust::xxh3::xxh3_128(&postcard::to_stdvec(value).expect("it is plain data"))
}

impl Chain {
    /// Fails for a chain that was never founded, on which nothing else may be called.
    pub fn genesis(&self) -> Result<&Genesis> {
        self.genesis.as_deref().ok_or_else(|| Code::Corrupt.because("the chain file is empty"))
    }

    pub fn tip(&self) -> &Arc<Header> {
        &self.headers[self.canonical.back().expect("it was founded")]
    }

    fn version(&self) -> ChainVersion {
        ChainVersion(self.numbering.next().0 + self.version_raises)
    }

    pub fn oldest(&self) -> &Arc<Header> {
        self.at(self.oldest).expect("the window is held")
    }

    fn finalized(&self) -> &Arc<Header> {
        self.at(self.finalized).expect("the window is held")
    }

    /// How far the tip is past the newest block that a client has finalized. Once that one has left the
    /// window, dropped blocks count too.
    pub fn finality_lag_blocks(&self) -> u64 {
        let Some(block) = self.declared_final else { return 0 };
        match self.headers.get(&block).filter(|it| it.height >= self.oldest) {
            Some(header) => self.tip().height.0.saturating_sub(header.height.0),
            None => self.tip().number.serial().saturating_sub(block.serial()).into(),
        }
    }

    /// Fails for a number that no block has had.
    pub fn check_exists(&self, block: BlockNumber) -> Result<()> {
        Ok(self.numbering.check(block)?)
    }

    pub fn header(&self, block: BlockNumber) -> Lookup<Arc<Header>> {
        match (self.check_exists(block), self.headers.get(&block)) {
            (Err(error), _) => Lookup::Held(Err(error)),
            (Ok(()), Some(header)) => Lookup::Held(Ok(header.clone())),
            (Ok(()), None) => self.chain_index.later(move |chain_index| chain_index.header(block)),
        }
    }

    pub fn canonical_at(&self, height: Height) -> Lookup<Option<Arc<Header>>> {
        match height >= self.first {
            true => Lookup::Held(Ok(self.at(height).cloned())),
            false => {
                self.chain_index.later(move |chain_index| chain_index.final_at(height).map(Some))
            }
        }
    }

    /// The newest canonical block that has `key`.
    pub fn find_header(&self, key: &HeaderKey) -> Lookup<Option<Arc<Header>>> {
        let mut held = self.headers.values().rev();
        match held.find(|header| header.has(key) && self.is_canonical(header.number)) {
            Some(header) => Lookup::Held(Ok(Some(header.clone()))),
            None => {
                let key = key.clone();
                self.chain_index.later(move |chain_index| chain_index.final_with(&key))
            }
        }
    }

    pub fn verdict(&self, attempt: AttemptId) -> Lookup<Option<Verdict>> {
        match self.verdicts.get(&attempt) {
            Some((_, verdict)) => Lookup::Held(Ok(Some(verdict.clone().map_err(Into::into)))),
            None => self.chain_index.later(move |chain_index| chain_index.verdict(attempt)),
        }
    }

    /// The block that a proposal became, canonical or not.
    pub fn block_of(&self, proposal: ProposalId) -> Lookup<Option<Arc<Header>>> {
        match self.proposals.get(&proposal) {
            Some((_, header)) => Lookup::Held(Ok(Some(header.clone()))),
            None => self.chain_index.later(move |chain_index| chain_index.block_of(proposal)),
        }
    }

    /// The block, canonical or not, into which the proposal was squashed with a descendant.
    pub fn absorbed_into(&self, proposal: ProposalId) -> Lookup<Option<BlockNumber>> {
        match self.absorbed.get(&proposal) {
            Some(&(_, block)) => Lookup::Held(Ok(Some(block))),
            None => self.chain_index.later(move |chain_index| chain_index.absorbed_into(proposal)),
        }
    }

    /// Whether a [`Command::GiveUp`] has ended the proposal.
    pub fn is_given_up(&self, proposal: ProposalId) -> Lookup<bool> {
        let says_so = |verdict: Option<Verdict>| matches!(verdict, Some(Err(refusal)) if refusal.code == Code::ForkNotFound);
        match self.verdict(Command::attempt_to_give_up(proposal)) {
            Lookup::Held(verdict) => Lookup::Held(verdict.map(says_so)),
            Lookup::OnDisk(read) => Lookup::OnDisk(Box::new(move || read().map(says_so))),
        }
    }

    fn at(&self, height: Height) -> Option<&Arc<Header>> {
        let place = height.0.checked_sub(self.first.0)?;
        self.canonical.get(place as usize).map(|block| &self.headers[block])
    }

    /// Answers only for a block that is readable, folded last or has a layer.
    pub fn is_canonical(&self, block: BlockNumber) -> bool {
        self.count_visit();
        self.canonical.binary_search(&block).is_ok()
    }

    /// The canonical blocks that follow `block`, which is the folded one or later.
    pub fn canonical_after(&self, block: BlockNumber) -> impl Iterator<Item = BlockNumber> {
        let after = self.canonical.range(self.canonical.partition_point(|&it| it <= block)..);
        after.copied().inspect(|_| self.count_visit())
    }

    /// How many they are, at once.
    pub fn count_canonical_after(&self, block: BlockNumber) -> usize {
        self.canonical.len() - self.canonical.partition_point(|&it| it <= block)
    }

    /// How many blocks are [readable](Chain::readable), at once.
    pub fn count_readable(&self) -> usize {
        1 + self.count_canonical_after(self.oldest().number) + self.dropped.len()
    }

    /// The block that will be the window's oldest after so many more commits, or else the tip.
    pub fn oldest_after(&self, commits: u64) -> &Arc<Header> {
        let height = (self.tip().height.0 + commits + 1).saturating_sub(self.history_blocks);
        self.at(self.oldest.max(Height(height))).unwrap_or(self.tip())
    }

    fn count_visit(&self) {
        #[cfg(debug_assertions)]
        {
            *self.visits.lock() += 1;
        }
    }

    pub fn is_readable(&self, block: BlockNumber) -> bool {
        (self.is_canonical(block) && block >= self.oldest().number)
            || self.dropped.contains_key(&block)
    }

    pub fn readable(&self) -> impl Iterator<Item = &Arc<Header>> {
        let canonical = self.canonical.range((self.oldest.0 - self.first.0) as usize..);
        canonical.chain(self.dropped.keys()).map(|block| &self.headers[block])
    }

    /// `block` and its ancestors, newest first. For a block that a valid view reads, they reach at
    /// least to the folded one.
    pub fn lineage(&self, block: BlockNumber) -> impl Iterator<Item = &Arc<Header>> {
        std::iter::successors(self.headers.get(&block), |header| {
            self.count_visit();
            self.headers.get(&header.parent).filter(|_| header.number != header.parent)
        })
    }

    /// The newest canonical block among a valid view's `block` and its ancestors.
    pub fn branch_point(&self, block: BlockNumber) -> Option<BlockNumber> {
        self.lineage(block).map(|header| header.number).find(|block| self.is_canonical(*block))
    }

    /// For each of a tree's `indices`, the block that filled it, among `block` and its ancestors.
    pub fn leaf_blocks(
        &self,
        block: BlockNumber,
        tree: usize,
        indices: impl Iterator<Item = u64>,
    ) -> Lookup<Vec<Option<BlockNumber>>> {
        let first_held = |index| self.first_where(block, |header| header.trees[tree].size > index);
        let found: Vec<_> = indices.map(|index| (index, first_held(index))).collect();
        let edge = self.canonical.front().filter(|_| self.first.0 > 0).copied();
        let may_be_older = move |block: Option<BlockNumber>| block.is_some() && block == edge;
        if !found.iter().any(|(_, block)| may_be_older(*block)) {
            return Lookup::Held(Ok(found.into_iter().map(|(_, block)| block).collect()));
        }
        self.chain_index.later(move |chain_index| {
            let settle = |(index, block)| match may_be_older(block) {
                true => Ok(chain_index.filled_by(tree, index)?.or(block)),
                false => Ok(block),
            };
            found.into_iter().map(settle).collect()
        })
    }

    /// The oldest of [`Chain::lineage`] that satisfies `holds`, which stays true once true.
    fn first_where(
        &self,
        block: BlockNumber,
        holds: impl Fn(&Header) -> bool,
    ) -> Option<BlockNumber> {
        let mut first = None;
        for header in self.lineage(block).take_while(|header| holds(header)) {
            if self.is_canonical(header.number) {
                let place = self.canonical.partition_point(|block| !holds(&self.headers[block]));
                return Some(self.canonical[place]);
            }
            first = Some(header.number);
        }
        first
    }

    pub fn summary(&self) -> ChainSummary {
        ChainSummary {
            tip: self.tip().clone(),
            finalized: self.finalized().clone(),
            oldest: self.oldest().clone(),
            dropped: self.dropped.keys().copied().collect(),
            next_number: self.numbering.next(),
            history_blocks: self.history_blocks,
            version: self.version(),
        }
    }

    /// A digest by which two stores compare their chains. It leaves out attempts, since founders
    /// may have built the same blocks separately.
    pub fn digest(&self) -> u128 {
        let heights = (self.finalized, self.oldest, self.history_blocks);
        hash(&(self.headers_digest, self.tip().number, self.numbering.next(), heights))
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    pub fn chain_index(&self) -> &Arc<ChainIndex> {
        &self.chain_index
    }

    /// Counts the events that are not indexed. Each holds memory until the index has it.
    pub fn unindexed_events(&self) -> u64 {
        self.events.saturating_sub(self.chain_index.reach.events)
    }

    /// Forgets what `chain_index` has, but for the canonical blocks from `folded` on, the readable
    /// ones, and those that have a layer.
    pub fn rest_on(
        &mut self,
        chain_index: Arc<ChainIndex>,
        folded: BlockNumber,
        has_layer: impl Fn(BlockNumber) -> bool,
    ) {
        let reach = chain_index.reach;
        while self.first < reach.height.min(self.oldest) && self.canonical[0] < folded {
            self.canonical.pop_front();
            self.first.0 += 1;
        }
        self.headers.retain(|block, _| {
            *block >= reach.number
                || self.canonical.binary_search(block).is_ok()
                || self.dropped.contains_key(block)
                || has_layer(*block)
        });
        self.verdicts.retain(|_, (event, _)| *event >= reach.events);
        self.proposals.retain(|_, (event, _)| *event >= reach.events);
        self.absorbed.retain(|_, (event, _)| *event >= reach.events);
        self.chain_index = chain_index;
    }

    /// Gets back from the index the readable blocks' ancestors, down to `folded`.
    pub(crate) fn recall(&mut self, folded: BlockNumber) -> Result<()> {
        let mut starts: Vec<_> = self.dropped.keys().copied().collect();
        while self.canonical[0] > folded {
            let parent = self.header(self.headers[&self.canonical[0]].parent).read()?;
            self.canonical.push_front(parent.number);
            self.first = parent.height;
            self.headers.insert(parent.number, parent);
        }
        while let Some(block) = starts.pop() {
            let parent = self.headers[&block].parent;
            if !self.headers.contains_key(&parent) {
                self.headers.insert(parent, self.header(parent).read()?);
            }
            // Also if its header was here already, which says nothing about its own parent's.
            if parent > folded && !self.is_canonical(parent) && !self.dropped.contains_key(&parent)
            {
                starts.push(parent);
            }
        }
        Ok(())
    }
}
