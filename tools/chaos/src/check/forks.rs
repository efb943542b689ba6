//! Sorts a history's calls by their forks.

use super::{Promise, Violation};
use crate::history::{Call, Event, Label};
use forkwood_trees::{BlockNumber, Parent};
use std::collections::{HashMap, HashSet};

/// One fork's calls, in submission order.
pub struct ForkHistory<'a> {
    /// The block for which it answers `leaf_block`.
    pub base: BlockNumber,
    /// What it was opened on.
    pub start: Parent,
    /// For a branch, the opening of the first view that it stems from.
    pub opened: &'a Event,
    pub is_branch: bool,
    pub calls: Vec<(u32, &'a Event)>,
}

pub type Forks<'a> = HashMap<Label, ForkHistory<'a>>;

impl ForkHistory<'_> {
    /// A branch's history starts with the operations of its parent, which must not have sealed.
    fn branch_at(&self, turn: u32) -> Self {
        let mut calls = self.calls.clone();
        calls.retain(|(at, event)| *at <= turn && matches!(event.call, Call::Ops { .. }));
        Self { is_branch: true, calls, ..*self }
    }

    /// What the fork built on just before this turn.
    pub fn parent_at(&self, turn: u32) -> Parent {
        let mut earlier = self.calls.iter().rev().filter(|(at, _)| *at < turn);
        let sealed = earlier.find_map(|(_, event)| match &event.call {
            Call::Seal { got: Ok(proposal), .. } => Some(proposal.id.into()),
            _ => None,
        });
        sealed.unwrap_or(self.start)
    }
}

pub fn gather_forks<'a>(events: &'a [Event], violations: &mut Vec<Violation>) -> Forks<'a> {
    let (mut forks, mut ids) = (Forks::new(), HashSet::new());
    for event in events {
        match &event.call {
            Call::Fork { fork, got: Ok((id, base)), .. }
            | Call::ForkProposal { fork, got: Ok((id, base, _)), .. } => {
                let start = event.call.named_proposal().map_or(base.number.into(), Parent::from);
                let history = ForkHistory {
                    base: base.number,
                    start,
                    opened: event,
                    is_branch: false,
                    calls: Vec::new(),
                };
                forks.insert(*fork, history);
                if !ids.insert(id) {
                    let what = format!("fork id {id} was given out twice");
                    violations.push(Promise::ForkIsolation.broken(event, what));
                }
            }
            Call::Branch { fork, of, turn } => {
                forks.extend(forks.get(of).map(|parent| (*fork, parent.branch_at(*turn))));
            }
            Call::Ops { fork, turn, .. }
            | Call::CommitRanAhead { fork, turn }
            | Call::Rebuild { fork, turn, .. }
            | Call::Seal { fork, turn, .. }
            | Call::Commit { fork, turn, .. } => {
                forks.entry(*fork).and_modify(|fork| fork.calls.push((*turn, event)));
            }
            _ => {}
        }
    }
    forks.values_mut().for_each(|fork| fork.calls.sort_by_key(|&(turn, _)| turn));
    forks
}
