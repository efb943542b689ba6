//! The rules of the chain: headers, the tip, finality, the history window and verdicts.
//!
//! Pure and deterministic. [`Chain::decide`] turns a command into an [`Event`], and the state is
//! nothing but the events so far, so every replica and every restart arrives at the same one.

use crate::command::{Command, Verdict};
use crate::numbering::Numbering;
use crate::refusal::Refusal;
use forkwood_trees::{AttemptId, BlockNumber, Code, Genesis, Header, Height, Result, TreeState};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

pub const DEFAULT_HISTORY_BLOCKS: u64 = 256;
/// Each block in the window is one mapped file, and the kernel limits those.
pub const MAX_HISTORY_BLOCKS: u64 = 8192;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Event {
    Founded { genesis: Box<Genesis>, trees: Vec<TreeState>, history_blocks: u64 },
    Committed { attempt: AttemptId, header: Arc<Header> },
    Rewound { attempt: AttemptId, to: BlockNumber },
    Refused { attempt: AttemptId, refusal: Refusal },
    Finalized { block: BlockNumber },
    HistorySet { blocks: u64 },
    Nothing,
    NumbersSkipped { count: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChainSummary {
    pub tip: Arc<Header>,
    pub finalized: Arc<Header>,
    /// The oldest canonical block that can be read.
    pub oldest: Arc<Header>,
    /// Blocks that a rewind dropped and that can still be read.
    pub dropped: Vec<BlockNumber>,
    pub next_number: BlockNumber,
    pub history_blocks: u64,
}

#[derive(Default)]
pub(crate) struct Chain {
    genesis: Option<Box<Genesis>>,
    /// In the order of their numbers.
    headers: Vec<Arc<Header>>,
    numbering: Numbering,
    /// By height.
    canonical: Vec<BlockNumber>,
    /// The readable dropped blocks, each with the height of its last canonical ancestor.
    dropped: BTreeMap<BlockNumber, Height>,
    finalized: Height,
    oldest: Height,
    history_blocks: u64,
    verdicts: HashMap<AttemptId, Accepted<BlockNumber>>,
}

type Accepted<T> = std::result::Result<T, Refusal>;

pub(crate) fn check_history(blocks: u64) -> Accepted<()> {
    (1..=MAX_HISTORY_BLOCKS).contains(&blocks).then_some(()).ok_or(Refusal::BadHistory { blocks })
}

impl Chain {
    /// What `command` does to the chain, and what its sender is told.
    pub fn decide(&self, command: &Command) -> (Event, Verdict) {
        let attempt = command.attempt();
        if let Some(verdict) = attempt.and_then(|attempt| self.verdict(attempt)) {
            return (Event::Nothing, verdict);
        }
        match (self.accept(command), attempt) {
            (Ok((event, tip)), _) => (event, Ok(tip)),
            (Err(refusal), Some(attempt)) => {
                (Event::Refused { attempt, refusal }, Err(refusal.into()))
            }
            (Err(refusal), None) => (Event::Nothing, Err(refusal.into())),
        }
    }

    fn accept(&self, command: &Command) -> Accepted<(Event, Arc<Header>)> {
        let tip = self.tip().clone();
        match *command {
            Command::Commit(ref proposal) => {
                self.check_is_tip(proposal.base)?;
                let header = Arc::new(Header {
                    number: self.next_number(),
                    parent: tip.number,
                    height: Height(tip.height.0 + 1),
                    trees: proposal.trees.clone(),
                    metadata: proposal.metadata.clone(),
                });
                Ok((Event::Committed { attempt: proposal.attempt, header: header.clone() }, header))
            }
            Command::Rewind { attempt, from, to } => {
                let target = self.find(to)?;
                self.check_is_tip(from)?;
                self.check_is_canonical(target)?;
                if target.height < self.finalized {
                    let finalized = self.at(self.finalized).number;
                    return Err(Refusal::BelowFinalized { to, finalized });
                }
                Ok((Event::Rewound { attempt, to }, target.clone()))
            }
            Command::Finalize { block } => {
                self.check_is_canonical(self.find(block)?)?;
                Ok((Event::Finalized { block }, tip))
            }
            Command::Fence { .. } => Err(Refusal::Fenced),
            Command::SetHistory { blocks } => {
                check_history(blocks)?;
                Ok((Event::HistorySet { blocks }, tip))
            }
            Command::SkipNumbers { count } => Ok((Event::NumbersSkipped { count }, tip)),
            Command::Nothing => Ok((Event::Nothing, tip)),
        }
    }

    fn check_is_tip(&self, base: BlockNumber) -> Accepted<()> {
        let tip = self.tip().number;
        (base == tip).then_some(()).ok_or(Refusal::StaleBase { tip, base })
    }

    fn check_is_canonical(&self, header: &Header) -> Accepted<()> {
        self.is_canonical(header).then_some(()).ok_or(Refusal::Dropped(header.number))
    }

    fn find(&self, block: BlockNumber) -> Accepted<&Arc<Header>> {
        Ok(&self.headers[self.numbering.place(block)? as usize])
    }

    pub fn record(&mut self, event: Event) {
        match event {
            Event::Founded { genesis, trees, history_blocks } => {
                self.genesis = Some(genesis);
                let (number, height) = Default::default();
                self.history_blocks = history_blocks;
                self.push(Arc::new(Header {
                    number,
                    parent: number,
                    height,
                    trees,
                    metadata: vec![],
                }));
            }
            Event::Committed { attempt, header } => {
                self.verdicts.insert(attempt, Ok(header.number));
                self.push(header);
            }
            Event::Rewound { attempt, to } => {
                self.verdicts.insert(attempt, Ok(to));
                let height = self.known(to).height;
                self.dropped.values_mut().for_each(|branch| *branch = height.min(*branch));
                let dropped = self.canonical.drain(height.0 as usize + 1..);
                self.dropped.extend(dropped.map(|block| (block, height)));
            }
            Event::Refused { attempt, refusal } => _ = self.verdicts.insert(attempt, Err(refusal)),
            Event::Finalized { block } => {
                self.finalized = self.finalized.max(self.known(block).height);
            }
            Event::HistorySet { blocks } => self.history_blocks = blocks,
            Event::NumbersSkipped { count } => self.numbering.skip(count),
            Event::Nothing => {}
        }
        self.move_window();
    }

    fn push(&mut self, header: Arc<Header>) {
        self.canonical.push(header.number);
        self.headers.push(header);
        self.numbering.take();
    }

    /// The window only ever moves forward, so a pruned block never comes back.
    fn move_window(&mut self) {
        let first = (self.canonical.len() as u64).saturating_sub(self.history_blocks);
        self.oldest = self.oldest.max(Height(first));
        self.finalized = self.finalized.max(self.oldest);
        let recent = BlockNumber(self.next_number().0.saturating_sub(self.history_blocks));
        self.dropped.retain(|block, branch| *block >= recent && *branch >= self.oldest);
    }

    /// Fails for a chain that was never founded, on which nothing else may be called.
    pub fn genesis(&self) -> Result<&Genesis> {
        self.genesis.as_deref().ok_or_else(|| Code::Corrupt.because("the chain file is empty"))
    }

    pub fn tip(&self) -> &Arc<Header> {
        self.at(Height(self.canonical.len() as u64 - 1))
    }

    pub fn oldest(&self) -> &Arc<Header> {
        self.at(self.oldest)
    }

    pub fn next_number(&self) -> BlockNumber {
        self.numbering.next()
    }

    pub fn header(&self, block: BlockNumber) -> Result<&Arc<Header>> {
        Ok(self.find(block)?)
    }

    /// The header of a block that the chain itself has named.
    pub fn known(&self, block: BlockNumber) -> &Arc<Header> {
        self.find(block).expect("the chain has named it")
    }

    pub fn canonical_at(&self, height: Height) -> Option<&Arc<Header>> {
        self.canonical.get(height.0 as usize).map(|&block| self.known(block))
    }

    fn at(&self, height: Height) -> &Arc<Header> {
        self.known(self.canonical[height.0 as usize])
    }

    pub fn is_canonical(&self, header: &Header) -> bool {
        self.canonical.get(header.height.0 as usize) == Some(&header.number)
    }

    pub fn is_readable(&self, header: &Header) -> bool {
        (self.is_canonical(header) && header.height >= self.oldest)
            || self.dropped.contains_key(&header.number)
    }

    pub fn readable(&self) -> impl Iterator<Item = &Arc<Header>> {
        let canonical = &self.canonical[self.oldest.0 as usize..];
        canonical.iter().chain(self.dropped.keys()).map(|&block| self.known(block))
    }

    /// `block` and its ancestors, newest first, down to genesis.
    pub fn lineage(&self, block: BlockNumber) -> impl Iterator<Item = &Arc<Header>> {
        std::iter::successors(Some(self.known(block)), |header| {
            (header.number != header.parent).then(|| self.known(header.parent))
        })
    }

    /// The newest canonical block among `block` and its ancestors.
    pub fn branch_point(&self, block: BlockNumber) -> &Arc<Header> {
        let found = self.lineage(block).find(|header| self.is_canonical(header));
        found.expect("genesis is canonical")
    }

    /// The oldest of `block` and its ancestors that satisfies `holds`, which stays true once true.
    pub fn first_where(
        &self,
        block: BlockNumber,
        holds: impl Fn(&Header) -> bool,
    ) -> Option<BlockNumber> {
        let mut first = None;
        for header in self.lineage(block).take_while(|header| holds(header)) {
            if self.is_canonical(header) {
                let trunk = &self.canonical[..=header.height.0 as usize];
                return Some(trunk[trunk.partition_point(|&block| !holds(self.known(block)))]);
            }
            first = Some(header.number);
        }
        first
    }

    pub fn verdict(&self, attempt: AttemptId) -> Option<Verdict> {
        let verdict = *self.verdicts.get(&attempt)?;
        Some(verdict.map(|block| self.known(block).clone()).map_err(Into::into))
    }

    pub fn summary(&self) -> ChainSummary {
        ChainSummary {
            tip: self.tip().clone(),
            finalized: self.at(self.finalized).clone(),
            oldest: self.oldest().clone(),
            dropped: self.dropped.keys().copied().collect(),
            next_number: self.next_number(),
            history_blocks: self.history_blocks,
        }
    }
}
