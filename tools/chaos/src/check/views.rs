//! Replays every fork and every read at a block on the model, and compares the answers.

use super::{
    Promise, Violation,
    attempts::Attempts,
    blocks::Blocks,
    forks::{ForkHistory, Forks},
    proposals::Proposals,
};
use crate::{
    history::{Call, Event, Got, attempt_of, steps_digest},
    model::View,
};
use forkwood_trees::{
    Answer, BlockNumber, Code, Header, LeafIndex, Op, Parent, Proposal, ProposalId, Read, Result,
    TreeId,
};
use rayon::prelude::*;
use std::{
    collections::HashMap,
    ops::Range,
    sync::atomic::{AtomicU64, Ordering},
};

pub struct Views<'a> {
    blocks: &'a Blocks<'a>,
    attempts: &'a Attempts<'a>,
    proposals: &'a Proposals<'a>,
    states: HashMap<Parent, View>,
    compared: AtomicU64,
}

impl<'a> Views<'a> {
    pub fn new(
        blocks: &'a Blocks,
        attempts: &'a Attempts,
        proposals: &'a Proposals,
        start: BlockNumber,
        view: View,
    ) -> Self {
        Self {
            blocks,
            attempts,
            proposals,
            states: HashMap::from([(start.into(), view)]),
            compared: 0.into(),
        }
    }

    /// Returns how many answers were compared.
    pub fn check(
        mut self,
        start: BlockNumber,
        mut forks: Forks,
        events: &[Event],
        violations: &mut Vec<Violation>,
    ) -> u64 {
        let winner = |(header, seen): (&'a Header, &'a Event)| {
            let attempt = self.attempts.get(&attempt_of(header)?)?;
            let Call::Commit { fork, .. } = attempt.sent.call else { return None };
            Some((fork, (header, seen)))
        };
        let won: HashMap<_, _> = self.blocks.after(start).filter_map(winner).collect();
        let has_sealed = |fork: &ForkHistory| fork.parent_at(u32::MAX) != fork.start;
        // The forks that won or sealed go first, since they make the states that others start on.
        let mut makers = Vec::from_iter(
            forks.extract_if(|label, fork| won.contains_key(label) || has_sealed(fork)),
        );
        makers.sort_by_key(|(_, fork)| fork.opened.got_us);
        // Only the clocks of two hosts can make a second pass necessary.
        let mut left = usize::MAX;
        while makers.len() < left {
            left = makers.len();
            makers.retain(|(label, fork)| !self.add_states(fork, won.get(label), violations));
        }
        violations.par_extend(forks.par_iter().flat_map_iter(|(_, fork)| {
            let mut found = Vec::new();
            self.replay(fork, &mut found);
            found
        }));
        violations.par_extend(events.par_iter().filter_map(|event| self.check_block_read(event)));
        violations.par_extend(events.par_iter().filter_map(|event| self.check_steps(event)));
        self.compared.into_inner()
    }

    /// Notes the states of the fork's proposals, and of the block that it `won`. Returns false if
    /// its own start is not known yet.
    fn add_states(
        &mut self,
        fork: &ForkHistory,
        won: Option<&(&Header, &Event)>,
        violations: &mut Vec<Violation>,
    ) -> bool {
        let Some(Replay { view, sealed, .. }) = self.replay(fork, violations) else { return false };
        for (id, view) in sealed {
            self.states
                .extend(self.proposals.block_of(id.into()).map(|it| (it.into(), view.clone())));
            self.states.insert(id.into(), view);
        }
        let Some(&(header, seen)) = won else { return true };
        let (block, parent) = (header.number, fork.parent_at(u32::MAX));
        if self.proposals.block_of(parent) != Some(header.parent) {
            let what = format!("a fork of {parent} became {block}, on {}", header.parent);
            violations.push(Promise::BaseIsTip.broken(seen, what));
        } else if view.roots() != header.trees {
            let what = format!("block {block} does not hold exactly its fork's writes");
            violations.push(Promise::TrueBlocks.broken(seen, what));
        }
        self.states.insert(block.into(), view.into_block());
        true
    }

    /// The fork at its end, unless its start is unknown. Reports only the first violation.
    fn replay(&self, fork: &ForkHistory, violations: &mut Vec<Violation>) -> Option<Replay<'_>> {
        let view = self.states.get(&fork.start)?.clone();
        let mut replay = Replay {
            views: self,
            base: fork.base,
            view,
            written: false,
            sealed: Vec::new(),
            last_was_refused: false,
            ran_ahead_of_refusal: false,
            ended: None,
        };
        let results = fork.calls.iter().map(|&(turn, event)| {
            replay.call(&event.call).map_err(|(promise, what)| {
                promise.broken(event, format!("fork of {}, turn {turn}: {what}", fork.start))
            })
        });
        violations.extend(results.filter_map(Result::err).reduce(|first, _| first));
        Some(replay)
    }

    /// Other writes can lead to the same roots, so those do not show whose a witness has.
    fn check_steps(&self, event: &Event) -> Option<Violation> {
        let Call::WitnessedSteps { of, digest } = event.call else { return None };
        let parent = match of {
            Parent::Block(block) => self.blocks.header(block)?.parent.into(),
            Parent::Proposal(id) => self.proposals.get(id)?.parent,
        };
        let steps = self.states.get(&of)?.steps_since(self.states.get(&parent)?);
        self.compared.fetch_add(1, Ordering::Relaxed);
        let what = || format!("the witness of {of} has other writes than the fork that made it");
        (steps_digest(&steps) != digest).then(|| Promise::Witnesses.broken(event, what()))
    }

    fn check_block_read(&self, event: &Event) -> Option<Violation> {
        if let Call::Changes { block, got: Ok(changes) } = &event.call {
            let parent = self.states.get(&self.blocks.header(*block)?.parent.into())?;
            self.compared
                .fetch_add(changes.iter().map(|c| c.len() as u64).sum(), Ordering::Relaxed);
            let is_right = self.states.get(&(*block).into())?.differs_by(parent, changes);
            let what = || format!("these are not the changes of block {block}: {changes:?}");
            return (!is_right).then(|| Promise::Events.broken(event, what()));
        }
        if let Call::ReadProposal { proposal, reads, got } = &event.call {
            let view = self.states.get(&(*proposal).into())?;
            let mut answers = reads.iter().zip(got);
            let what =
                answers.find_map(|(read, got)| self.read(view, BlockNumber(0), read, got).err())?;
            return Some(Promise::ForkIsolation.broken(event, format!("at {proposal}: {what}")));
        }
        let block = event.call.named_block()?;
        let view = self.states.get(&block.into())?;
        let what = match &event.call {
            Call::Read { reads, got, .. } if reads.len() != got.len() => {
                "answers are missing".into()
            }
            Call::Read { reads, got, .. } => reads
                .iter()
                .zip(got)
                .find_map(|(read, got)| self.read(view, block, read, got).err())?,
            Call::Scan { tree, indices, got: Ok(got), .. } => {
                self.compared.fetch_add(2 * (indices.end - indices.start), Ordering::Relaxed);
                let is_right = scan(view, *tree, indices.clone()).as_ref() == Ok(got);
                (!is_right).then(|| format!("leaves {indices:?} of tree {tree}, or their index"))?
            }
            _ => return None,
        };
        Some(Promise::BlocksNeverChange.broken(event, format!("at block {block}: {what}")))
    }

    fn read(
        &self,
        view: &View,
        base: BlockNumber,
        read: &Read,
        got: &Result<Got>,
    ) -> Result<(), String> {
        if got.as_ref().is_err_and(|error| !error.code.is_about_content()) {
            return Ok(());
        }
        let expected = view.read(read, &|tree, index| self.blocks.added_by(base, tree, index));
        self.compare(expected, got).map_err(|difference| format!("{read:?} {difference}"))
    }

    fn compare(&self, expected: Result<Answer, Code>, got: &Result<Got>) -> Result<(), String> {
        self.compared.fetch_add(1, Ordering::Relaxed);
        let expected = expected.map(Got::from);
        if expected.as_ref() == got.as_ref().map_err(|error| &error.code) {
            return Ok(());
        }
        Err(format!("got {got:?}, and the model has {expected:?}"))
    }
}

struct Replay<'a> {
    views: &'a Views<'a>,
    base: BlockNumber,
    view: View,
    sealed: Vec<(ProposalId, View)>,
    written: bool,
    /// Whether a write of the last batch was refused.
    last_was_refused: bool,
    /// Whether the next commit was called before its caller could know of that.
    ran_ahead_of_refusal: bool,
    /// Why nothing more may run on the fork, and the promise that says so.
    ended: Option<(Promise, &'static str)>,
}

type Broken = (Promise, String);

impl Replay<'_> {
    fn call(&mut self, call: &Call) -> Result<(), Broken> {
        match call {
            Call::Ops { ops, got, .. } if ops.len() != got.len() => {
                Err((Promise::ForkOrder, "answers are missing".into()))
            }
            // Every op runs, even behind a wrong one, so that a block gets all its writes.
            Call::Ops { ops, got, .. } => {
                self.last_was_refused = has_a_failed_write(ops, got);
                let results: Vec<_> =
                    ops.iter().zip(got).map(|(op, got)| self.op(op, got)).collect();
                results.into_iter().collect()
            }
            Call::Seal { got, .. } => self.seal(got),
            Call::CommitRanAhead { .. } => {
                self.ran_ahead_of_refusal = self.last_was_refused;
                Ok(())
            }
            Call::Rebuild { got: Ok(()), .. } => {
                self.ended = None;
                Ok(())
            }
            Call::Commit { attempt, .. } => {
                let attempt = &self.views.attempts[attempt];
                let must_fail = std::mem::take(&mut self.ran_ahead_of_refusal);
                if std::ptr::eq(&attempt.sent.call, call)
                    && matches!(attempt.verdict, Some((_, Ok(_))))
                {
                    self.must_be_open("a commit")?;
                    self.ended = Some((Promise::ForkOrder, "the commit that won"));
                    if must_fail {
                        let what = "a commit won, though it was called ahead of a write's refusal";
                        return Err((Promise::ForkOrder, what.into()));
                    }
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }

    fn seal(&mut self, got: &Result<Proposal>) -> Result<(), Broken> {
        let has_checkpoint = self.view.clone().change(&Op::Keep).is_ok();
        match got {
            Ok(proposal) => {
                self.sealed.push((proposal.id, self.view.clone()));
                self.must_be_open("a seal")?;
                let is_right = !has_checkpoint && proposal.trees == self.view.roots();
                let what = || format!("a seal gave {proposal:?}, with a checkpoint or other roots");
                is_right.then_some(()).ok_or_else(|| (Promise::ForkOrder, what()))
            }
            Err(error) if error.code == Code::InvalidArgument && !has_checkpoint => {
                Err((Promise::NoNeedlessErrors, format!("a seal got {error}")))
            }
            Err(_) => Ok(()),
        }
    }

    fn op(&mut self, op: &Op, got: &Result<Got>) -> Result<(), Broken> {
        if let Err(error) = got
            && !error.code.is_about_content()
        {
            let denies_its_base = matches!(error.code, Code::BlockPruned | Code::BlockNotFound);
            if denies_its_base || error.code == Code::ForkNotFound && error.message.is_empty() {
                let what = format!("a lost fork says fork_not_found and why, not {error:?}");
                return Err((Promise::ForkIsolation, what));
            }
            if !matches!(op, Op::Read(_)) {
                self.ended.get_or_insert((Promise::ForkOrder, "a write that failed"));
            } else if error.code == Code::ForkNotFound {
                self.ended.get_or_insert((Promise::ForkIsolation, "fork_not_found"));
            }
            return Ok(());
        }
        self.must_be_open("an operation")?;
        let promise = if self.written { Promise::ForkOrder } else { Promise::ForkIsolation };
        let outcome = match op {
            Op::Read(read) => self.views.read(&self.view, self.base, read, got),
            _ => {
                self.written = true;
                let difference = self.views.compare(self.view.change(op), got);
                difference.map_err(|difference| format!("a write {difference}: {op:?}"))
            }
        };
        outcome.map_err(|what| (promise, what))
    }

    fn must_be_open(&self, what: &str) -> Result<(), Broken> {
        self.ended
            .map_or(Ok(()), |(promise, end)| Err((promise, format!("{what} ran behind {end}"))))
    }
}

pub fn has_a_failed_write(ops: &[Op], got: &[Result<Got>]) -> bool {
    ops.iter().zip(got).any(|(op, got)| !matches!(op, Op::Read(_)) && got.is_err())
}

fn scan(view: &View, tree: TreeId, indices: Range<u64>) -> Result<Got, Code> {
    let read = |read| view.read(&read, &|_, _| None);
    let leaves = indices.map(|index| read(Read::Leaf { tree, index: LeafIndex(index) }));
    let mut answers = leaves.collect::<Result<Vec<_>, _>>()?;
    answers.push(read(crate::history::find_all(tree, &answers))?);
    Ok(Got::digest(&answers))
}
