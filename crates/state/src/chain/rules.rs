//! The rules: what a command does to the chain. Deterministic, so every replica agrees.

use super::{Accepted, Chain, Event, MAX_HISTORY_BLOCKS};
use crate::chain::refusal::Refusal;
use crate::command::{Candidate, Command, Links, Setting, Squash, Verdict};
use forkwood_trees::{AttemptId, BlockNumber, Code, EventKind, Header, Height, ProposalId, Result};
use std::sync::Arc;

/// The event, and the block that the command's sender is told.
type Decision = Accepted<(Event, Arc<Header>)>;

const OVERTAKEN: &str = "an ancestor was committed ahead of the squash; ask again";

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
        let is_stale = command.version().is_some_and(|version| version != self.version());
        let stale = Refusal::StaleVersion { tip: self.tip().number };
        let accepted = match *command {
            Command::CommitProposalIf(ref candidate, ref squash) if is_stale => {
                self.accept_settled(candidate.attempt, squash.links.id)?.unwrap_or(Err(stale))
            }
            _ if is_stale => Err(stale),
            Command::CommitLinked(ref candidate, _) | Command::CommitIf(ref candidate, ..) => {
                self.accept_linked(candidate, command.links())?
            }
            Command::Squash(ref candidate, ref squash)
            | Command::CommitProposalIf(ref candidate, ref squash) => {
                match self.accept_squash(candidate, squash)? {
                    Some(decision) => decision,
                    None => return Ok((Event::Nothing, Err(Code::Unavailable.because(OVERTAKEN)))),
                }
            }
            Command::Recommit { attempt, proposal } => {
                self.accept_again(attempt, proposal)?.unwrap_or(Err(Refusal::Fenced))
            }
            Command::GiveUp { proposal } => {
                let attempt = Command::attempt_to_give_up(proposal);
                // One that is absorbed can still be read, so its copies must end like any other's.
                let decided = self.accept_again(attempt, proposal)?;
                let committed = decided.filter(|it| !matches!(it, Err(Refusal::Absorbed(_))));
                committed.unwrap_or(Err(Refusal::GivenUp))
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
            | Command::Squash(..)
            | Command::CommitProposalIf(..)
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
            Command::SkipSeries { count } => Ok((Event::SeriesSkipped { count }, tip)),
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
        if let Some(decision) = self.accept_settled(candidate.attempt, links.id)? {
            return Ok(decision);
        }
        let base = links.parent.map_or(Ok(Ok(candidate.base)), |id| self.base_for_child_of(id))?;
        Ok(base.and_then(|base| self.accept_commit(candidate, base, links.id)))
    }

    /// It may block.
    fn base_for_child_of(&self, parent: ProposalId) -> Result<Accepted<BlockNumber>> {
        if let Some(block) = self.block_of(parent).read()? {
            return Ok(Ok(block.number));
        }
        let uncommitted = Refusal::ParentUncommitted { tip: self.tip().number };
        Ok(Err(self.absorbed_into(parent).read()?.map_or(uncommitted, Refusal::AncestorAbsorbed)))
    }

    /// `None` if an ancestor has become the tip since the command was made. The proposal can then
    /// still win, but not with these steps. It may block.
    fn accept_squash(&self, candidate: &Candidate, squash: &Squash) -> Result<Option<Decision>> {
        if let Some(decision) = self.accept_settled(candidate.attempt, squash.links.id)? {
            return Ok(Some(decision));
        }
        for &ancestor in squash.absorbed.iter().rev() {
            match self.base_for_child_of(ancestor)? {
                Ok(block) => return Ok(self.check_is_tip(block).err().map(Err)),
                Err(absorbed @ Refusal::AncestorAbsorbed(_)) => return Ok(Some(Err(absorbed))),
                Err(_) if self.is_given_up(ancestor).read()? => {
                    return Ok(Some(Err(Refusal::AncestorGivenUp)));
                }
                Err(_) => {}
            }
        }
        Ok(Some(self.accept_linked(candidate, squash.links)?.map(|(event, block)| match event {
            Event::ProposalCommitted { attempt, header, proposal: last } => {
                let absorbed = squash.absorbed.clone();
                (Event::Squashed { attempt, header, last, absorbed }, block)
            }
            event => (event, block),
        })))
    }

    /// The verdict on committing a proposal that is committed, absorbed or given up. It may block.
    fn accept_settled(
        &self,
        attempt: AttemptId,
        id: Option<ProposalId>,
    ) -> Result<Option<Decision>> {
        let Some(id) = id else { return Ok(None) };
        Ok(match self.accept_again(attempt, id)? {
            None => self.is_given_up(id).read()?.then_some(Err(Refusal::GivenUp)),
            decision => decision,
        })
    }

    /// The verdict on committing a proposal again, or `None` unless a block has had its writes.
    /// It may block.
    fn accept_again(&self, attempt: AttemptId, id: ProposalId) -> Result<Option<Decision>> {
        let Some(block) = self.block_of(id).read()? else {
            return Ok(self.absorbed_into(id).read()?.map(|block| Err(Refusal::Absorbed(block))));
        };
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
            Event::Committed { .. } | Event::ProposalCommitted { .. } | Event::Squashed { .. } => {
                Some(EventKind::Committed)
            }
            Event::Rewound { .. } => Some(EventKind::Rewound),
            _ => None,
        };
        if let Some(header) = event.new_block() {
            self.numbering.take();
            self.headers_digest = super::hash(&(self.headers_digest, &header));
            self.canonical.push_back(header.number);
            self.proposals.extend(event.proposal().map(|id| (id, (self.events, header.clone()))));
            let absorbed_by = (self.events, header.number);
            self.absorbed.extend(event.absorbed().iter().map(|id| (*id, absorbed_by)));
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
            Event::Finalized { block }
            | Event::Administered { setting: Setting::Finalize(block), .. } => {
                self.finalized = self.finalized.max(self.height_if_held(block));
                self.declared_final = self.declared_final.max(Some(block).filter(|it| it.0 > 0));
            }
            Event::Administered { setting: Setting::Oldest(block), .. } => {
                self.oldest = self.oldest.max(self.height_if_held(block));
            }
            Event::HistorySet { blocks }
            | Event::Administered { setting: Setting::History(blocks), .. } => {
                self.history_blocks = blocks
            }
            Event::Administered { setting: Setting::Version, .. } => self.version_raises += 1,
            Event::SeriesSkipped { count } => {
                self.numbering.skip(u64::from(count) << u32::BITS);
                self.history.leap_to(self.numbering.next());
            }
            Event::NumbersSkipped { count } => {
                self.numbering.skip(count);
                self.history.skip(count);
            }
            Event::Committed { .. }
            | Event::ProposalCommitted { .. }
            | Event::Squashed { .. }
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
