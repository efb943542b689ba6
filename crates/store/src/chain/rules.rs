//! The rules: what a command does to the chain. Deterministic, so every replica agrees.

use super::{Accepted, Chain, Event, MAX_HISTORY_BLOCKS};
use crate::command::{Command, Setting, Verdict};
use crate::refusal::Refusal;
use forkwood_trees::{BlockNumber, EventKind, Header, Height, Result};
use std::sync::Arc;

pub(crate) fn check_history(blocks: u64) -> Accepted<()> {
    (1..=MAX_HISTORY_BLOCKS).contains(&blocks).then_some(()).ok_or(Refusal::BadHistory { blocks })
}

impl Chain {
    /// What `command` does to the chain, and what its sender is told. It may block, and fails only
    /// if the archive cannot be read.
    pub fn decide(&self, command: &Command) -> Result<(Event, Verdict)> {
        let attempt = command.attempt();
        if let Some(verdict) = attempt.map_or(Ok(None), |attempt| self.verdict(attempt).read())? {
            return Ok((Event::Nothing, verdict));
        }
        let named = match *command {
            Command::Rewind { to: block, .. }
            | Command::Finalize { block }
            | Command::Administer { setting: Setting::Finalize(block), .. } => block,
            _ => self.tip().number,
        };
        Ok(match (self.accept(command, self.if_canonical(named)?), attempt) {
            (Ok((event, tip)), _) => (event, Ok(tip)),
            (Err(refusal), Some(attempt)) => {
                (Event::Refused { attempt, refusal }, Err(refusal.into()))
            }
            (Err(refusal), None) => (Event::Nothing, Err(refusal.into())),
        })
    }

    /// `named` is the block that the command names.
    fn accept(
        &self,
        command: &Command,
        named: Accepted<Arc<Header>>,
    ) -> Accepted<(Event, Arc<Header>)> {
        let tip = self.tip().clone();
        match *command {
            Command::Commit(ref proposal) => {
                self.check_is_tip(proposal.base)?;
                let header = Arc::new(Header {
                    number: self.numbering.next(),
                    parent: tip.number,
                    height: Height(tip.height.0 + 1),
                    trees: proposal.trees.clone(),
                    metadata: proposal.metadata.clone(),
                });
                Ok((Event::Committed { attempt: proposal.attempt, header: header.clone() }, header))
            }
            Command::Rewind { attempt, from, to } => {
                self.numbering.check(to)?;
                self.check_is_tip(from)?;
                let target = named?;
                if target.height < self.finalized {
                    return Err(Refusal::BelowFinalized { to, finalized: self.finalized().number });
                }
                Ok((Event::Rewound { attempt, to }, target))
            }
            Command::Finalize { block } => named.map(|_| (Event::Finalized { block }, tip)),
            Command::Fence { .. } => Err(Refusal::Fenced),
            Command::SetHistory { blocks } => {
                check_history(blocks)?;
                Ok((Event::HistorySet { blocks }, tip))
            }
            Command::Administer { attempt, setting } => {
                match setting {
                    Setting::Finalize(_) => named.map(drop)?,
                    Setting::History(blocks) => check_history(blocks)?,
                    Setting::Members => {}
                }
                Ok((Event::Administered { attempt, setting, tip: tip.number }, tip))
            }
            Command::SkipNumbers { count } => Ok((Event::NumbersSkipped { count }, tip)),
            Command::Nothing => Ok((Event::Nothing, tip)),
        }
    }

    fn check_is_tip(&self, base: BlockNumber) -> Accepted<()> {
        let tip = self.tip().number;
        (base == tip).then_some(()).ok_or(Refusal::StaleBase { tip, base })
    }

    /// It may block.
    pub fn if_canonical(&self, block: BlockNumber) -> Result<Accepted<Arc<Header>>> {
        if let Err(refusal) = self.numbering.check(block) {
            return Ok(Err(refusal));
        }
        let canonical = self.canonical_at(self.header(block).read()?.height).read()?;
        Ok(canonical.filter(|header| header.number == block).ok_or(Refusal::Dropped(block)))
    }

    pub fn record(&mut self, event: Event) {
        let mut verdict = None;
        let was_final = self.finalized;
        let moved_tip = match event {
            Event::Committed { .. } => Some(EventKind::Committed),
            Event::Rewound { .. } => Some(EventKind::Rewound),
            _ => None,
        };
        if let Some(header) = event.new_block() {
            self.numbering.take();
            self.headers_digest = super::hash(&(self.headers_digest, &header));
            self.canonical.push_back(header.number);
            self.headers.insert(header.number, header);
        }
        let attempt = event.attempt();
        match event {
            Event::Founded { genesis, history_blocks, .. } => {
                (self.genesis, self.history_blocks) = (Some(genesis), history_blocks);
            }
            Event::Rewound { to, .. } => {
                let height = self.headers[&to].height;
                self.dropped.values_mut().for_each(|branch| *branch = height.min(*branch));
                let dropped = self.canonical.drain((height.0 - self.first.0) as usize + 1..);
                self.dropped.extend(dropped.map(|block| (block, height)));
            }
            Event::Refused { refusal, .. } => verdict = Some(Err(refusal)),
            // One that is not held any more was final long ago.
            Event::Finalized { block }
            | Event::Administered { setting: Setting::Finalize(block), .. } => {
                let height = self.headers.get(&block).map_or(Height(0), |header| header.height);
                self.finalized = self.finalized.max(height);
            }
            Event::HistorySet { blocks }
            | Event::Administered { setting: Setting::History(blocks), .. } => {
                self.history_blocks = blocks
            }
            Event::NumbersSkipped { count } => {
                self.numbering.skip(count);
                self.history.skip(count);
            }
            Event::Committed { .. }
            | Event::Administered { setting: Setting::Members, .. }
            | Event::Nothing => {}
        }
        if let Some(attempt) = attempt {
            let verdict = verdict.unwrap_or_else(|| Ok(self.tip().clone()));
            self.verdicts.insert(attempt, (self.events, verdict));
        }
        self.events += 1;
        self.move_window();
        if let Some(kind) = moved_tip {
            self.history.push(kind, self.tip().number, self.history_blocks);
        }
        if self.finalized > was_final {
            self.history.push(EventKind::Finalized, self.finalized().number, self.history_blocks);
        }
    }

    /// The window only ever moves forward, so a pruned block never comes back.
    fn move_window(&mut self) {
        let first = (self.tip().height.0 + 1).saturating_sub(self.history_blocks);
        self.oldest = self.oldest.max(Height(first));
        self.finalized = self.finalized.max(self.oldest);
        self.dropped.retain(|block, branch| {
            self.numbering.blocks_after(*block) < self.history_blocks && *branch >= self.oldest
        });
    }
}
