//! The rules: what a command does to the chain. Deterministic, so every replica agrees.

use super::{Accepted, Chain, Event, MAX_HISTORY_BLOCKS};
use crate::chain::refusal::Refusal;
use crate::command::{Candidate, Command, Links, Setting, Verdict};
use forkwood_trees::{AttemptId, BlockNumber, EventKind, Header, Height, ProposalId, Result};
use std::sync::Arc;

/// The event, and the block that the command's sender is told.
type Decision = Accepted<(Event, Arc<Header>)>;

pub fn check_history(blocks: u64) -> Accepted<()> {
    (1..=MAX_HISTORY_BLOCKS).contains(&blocks).then_some(()).ok_or(Refusal::BadHistory { blocks })
}

impl Chain {
    /// What `command` does to the chain, and what its sender is told. It may block, and fails only
    /// if the index cannot be read.
    pub fn decide(&self, command: &Command) -> Result<(Event, Verdict)> {
        let attempt = command.attempt();
        if let Some(verdict) = attempt.map_or(Ok(None), |attempt| self.verdict(attempt).read())? {
            return Ok((Event::Nothing, verdict));
        }
        let named = match *command {
            Command::Rewind { to: block, .. }
            | Command::RewindIf { to: block, .. }
            | Command::Finalize { block }
            | Command::Administer {
                setting: Setting::Finalize(block) | Setting::Oldest(block),
                ..
            } => block,
            _ => self.tip().number,
        };
        let accepted = match *command {
            Command::CommitIf(.., version) | Command::RewindIf { version, .. }
                if version != self.version() =>
            {
                Err(Refusal::StaleVersion { tip: self.tip().number })
            }
            Command::CommitLinked(ref candidate, _) | Command::CommitIf(ref candidate, ..) => {
                self.accept_linked(candidate, command.links())?
            }
            Command::Recommit { attempt, proposal } => {
                self.accept_again(attempt, proposal)?.unwrap_or(Err(Refusal::Fenced))
            }
            Command::GiveUp { proposal } => {
                let attempt = Command::attempt_to_give_up(proposal);
                self.accept_again(attempt, proposal)?.unwrap_or(Err(Refusal::GivenUp))
            }
            _ => self.accept(command, self.if_canonical(named)?),
        };
        Ok(match (accepted, attempt) {
            (Ok((event, tip)), _) => (event, Ok(tip)),
            (Err(refusal), Some(attempt)) => {
                (Event::Refused { attempt, refusal }, Err(refusal.into()))
            }
            (Err(refusal), None) => (Event::Nothing, Err(refusal.into())),
        })
    }

    /// Decides a command. `named` is the block that the command names.
    fn accept(&self, command: &Command, named: Accepted<Arc<Header>>) -> Decision {
        let tip = self.tip().clone();
        match *command {
            Command::Commit(ref candidate) => self.accept_commit(candidate, candidate.base, None),
            Command::CommitLinked(..)
            | Command::CommitIf(..)
            | Command::Recommit { .. }
            | Command::GiveUp { .. } => {
                unreachable!("commands that name proposals are decided apart")
            }
            Command::Rewind { attempt, from, to } | Command::RewindIf { attempt, from, to, .. } => {
                self.numbering.check(to)?;
                self.check_is_tip(from)?;
                let target = named?;
                if target.height < self.finalized {
                    return Err(Refusal::BelowFinalized { to, finalized: self.finalized().number });
                }
                if let Command::RewindIf { held: Some(head), .. } = *command {
                    return Err(Refusal::Held(head));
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
                    Setting::Finalize(_) | Setting::Oldest(_) => named.map(drop)?,
                    Setting::History(blocks) => check_history(blocks)?,
                    Setting::Members | Setting::Version => {}
                }
                Ok((Event::Administered { attempt, setting, tip: tip.number }, tip))
            }
            Command::SkipNumbers { count } => Ok((Event::NumbersSkipped { count }, tip)),
            Command::Nothing => Ok((Event::Nothing, tip)),
        }
    }

    fn accept_commit(
        &self,
        candidate: &Candidate,
        base: BlockNumber,
        proposal: Option<ProposalId>,
    ) -> Decision {
        self.check_is_tip(base)?;
        if self.numbering.next().serial() == u32::MAX {
            return Err(Refusal::OutOfSerials);
        }
        let block = Arc::new(Header {
            number: self.numbering.next(),
            parent: base,
            height: Height(self.tip().height.0 + 1),
            trees: candidate.trees.clone(),
            metadata: candidate.metadata.clone(),
        });
        let (attempt, header) = (candidate.attempt, block.clone());
        let event = match proposal {
            Some(proposal) => Event::ProposalCommitted { attempt, header, proposal },
            None => Event::Committed { attempt, header },
        };
        Ok((event, block))
    }

    /// A child's base is the block that its parent's id became, so a twin of the parent with the
    /// same roots does not count. It may block.
    fn accept_linked(&self, candidate: &Candidate, links: Links) -> Result<Decision> {
        if let Some(id) = links.id {
            if let Some(decision) = self.accept_again(candidate.attempt, id)? {
                return Ok(decision);
            }
            if self.is_given_up(id).read()? {
                return Ok(Err(Refusal::GivenUp));
            }
        }
        let base = match links.parent {
            Some(parent) => self.block_of(parent).read()?.map(|block| block.number),
            None => Some(candidate.base),
        };
        let base = base.ok_or(Refusal::ParentUncommitted { tip: self.tip().number });
        Ok(base.and_then(|base| self.accept_commit(candidate, base, links.id)))
    }

    /// The verdict on committing a proposal again, or `None` unless it has been committed before.
    /// It may block.
    fn accept_again(&self, attempt: AttemptId, id: ProposalId) -> Result<Option<Decision>> {
        let Some(block) = self.block_of(id).read()? else { return Ok(None) };
        Ok(Some(match self.if_canonical(block.number)? {
            Ok(header) => Ok((Event::Recommitted { attempt, header }, block)),
            Err(_) => Err(Refusal::ProposalDropped(block.number)),
        }))
    }

    fn check_is_tip(&self, base: BlockNumber) -> Accepted<()> {
        let tip = self.tip().number;
        (base == tip).then_some(()).ok_or(Refusal::StaleBase { tip, base })
    }

    /// The header of `block` if it is canonical, and otherwise the refusal. It may block.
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
            Event::Committed { .. } | Event::ProposalCommitted { .. } => Some(EventKind::Committed),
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
            Event::Recommitted { header, .. } => verdict = Some(Ok(header)),
            Event::ProposalCommitted { header, proposal, .. } => {
                self.proposals.insert(proposal, (self.events, header));
            }
            Event::Finalized { block }
            | Event::Administered { setting: Setting::Finalize(block), .. } => {
                self.finalized = self.finalized.max(self.height_if_held(block));
            }
            Event::Administered { setting: Setting::Oldest(block), .. } => {
                self.oldest = self.oldest.max(self.height_if_held(block));
            }
            Event::HistorySet { blocks }
            | Event::Administered { setting: Setting::History(blocks), .. } => {
                self.history_blocks = blocks
            }
            Event::Administered { setting: Setting::Version, .. } => self.version_raises += 1,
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

    /// One that is not held any more left the window long ago.
    fn height_if_held(&self, block: BlockNumber) -> Height {
        self.headers.get(&block).map_or(Height(0), |header| header.height)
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
