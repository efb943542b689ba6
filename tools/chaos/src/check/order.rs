//! Checks that the answers about the chain are linearizable.
//!
//! Each call gets the earliest state that fits its answer and is not before the state of any call
//! that had ended when it was sent. Earliest is always best, since it constrains later calls least.

use super::{
    Promise, Violation, attempts::Attempts, blocks::Blocks, forks::Forks, proposals::Proposals,
    timeline::State,
};
use crate::history::{Call, Event};
use forkwood_trees::{BlockNumber, Code, HeaderKey, Height, ProposalId};
use std::{
    cmp::Reverse,
    collections::{BinaryHeap, HashMap},
};

/// What an answer says about the chain at some moment during its call.
#[derive(Debug)]
enum Claim {
    /// The call is the change that led to this state.
    Caused(usize),
    TipIs(BlockNumber),
    TipIsNot(BlockNumber),
    /// A proposal could not win: the block that it needed was not the tip, or its own had been dropped.
    Lost {
        proposal: ProposalId,
        squash: bool,
    },
    IsCanonical(BlockNumber),
    Exists(BlockNumber),
    DoesNotExist(BlockNumber),
    CanonicalAt(Height, Option<BlockNumber>),
    NewestWith(HeaderKey, Option<BlockNumber>),
}

struct Timed<'a> {
    claim: Claim,
    sent: &'a Event,
    got_us: Option<u64>,
}

/// The newest state that the calls which ended before some moment have shown.
#[derive(Default)]
struct Floor {
    state: usize,
    running: BinaryHeap<Reverse<(u64, usize)>>,
}

impl Floor {
    fn at(&mut self, now_us: u64) -> usize {
        while let Some(&Reverse((got_us, state))) = self.running.peek()
            && got_us < now_us
        {
            self.state = self.state.max(state);
            self.running.pop();
        }
        self.state
    }
}

pub struct Order<'a> {
    pub states: &'a [State<'a>],
    pub blocks: &'a Blocks<'a>,
    pub attempts: &'a Attempts<'a>,
    pub forks: &'a Forks<'a>,
    pub proposals: &'a Proposals<'a>,
    pub clock_error_us: u64,
}

impl Order<'_> {
    pub fn check(&self, events: &[Event], violations: &mut Vec<Violation>) {
        let mut calls: Vec<Timed> = self.changes().chain(events.iter().filter_map(read)).collect();
        calls.sort_by_key(|call| call.sent.sent_us);
        let (mut own_host, mut any_host) = (HashMap::<u32, Floor>::new(), Floor::default());
        for Timed { claim, sent, got_us } in calls {
            let own_host = own_host.entry(sent.host).or_default();
            let floor = own_host.at(sent.sent_us).max(any_host.at(sent.sent_us));
            let under_way = |&state: &usize| self.could_begin(state, sent.host, got_us);
            let fitting = match claim {
                Claim::Caused(state) => Some(state).filter(|&state| state > floor),
                _ => (floor..self.states.len())
                    .take_while(|state| *state == floor || under_way(state))
                    .find(|&state| self.holds(&claim, &self.states[state])),
            };
            let Some(state) = fitting else {
                let State { tip, newest, .. } = self.states[floor];
                let what = format!(
                    "the answer says {claim:?}, but before the call the chain was seen in \
                     state {floor}, with tip {tip} and newest block {newest}"
                );
                violations.push(Promise::NoStaleAnswers.broken(sent, what));
                continue;
            };
            if let Some(got_us) = got_us {
                own_host.running.push(Reverse((got_us, state)));
                any_host.running.push(Reverse((got_us + self.clock_error_us, state)));
            }
        }
    }

    /// Whether the change that led to `state` can have been sent before `host` got an answer.
    pub fn could_begin(&self, state: usize, host: u32, got_us: Option<u64>) -> bool {
        let (Some(cause), Some(got_us)) = (self.states[state].cause, got_us) else { return true };
        cause.sent.sent_us <= got_us + if cause.sent.host == host { 0 } else { self.clock_error_us }
    }

    /// The commits and rewinds: those that changed the chain, and those refused as stale.
    fn changes(&self) -> impl Iterator<Item = Timed<'_>> {
        let won = self.states.iter().enumerate().filter_map(|(at, state)| {
            let got_us = state.cause?.verdict.map(|(event, _)| event.got_us);
            Some(Timed { claim: Claim::Caused(at), sent: state.cause?.sent, got_us })
        });
        won.chain(self.attempts.values().filter_map(|attempt| {
            let (answered, verdict) = attempt.verdict?;
            let claim = match (&attempt.sent.call, verdict) {
                (Call::Commit { fork, turn, .. }, Err(Code::StaleBase)) => {
                    let parent = self.forks.get(fork)?.parent_at(*turn);
                    Claim::TipIsNot(self.proposals.block_of(parent)?)
                }
                (&Call::CommitProposal { proposal, squash, .. }, Err(Code::StaleBase)) => {
                    self.proposals.get(proposal).map(|_| Claim::Lost { proposal, squash })?
                }
                (Call::CommitProposal { .. }, Ok(block)) => Claim::IsCanonical(block.number),
                (&Call::Rewind { from, .. }, Err(Code::StaleBase)) => Claim::TipIsNot(from),
                (&Call::Rewind { from, to, .. }, Ok(_)) if from == to => Claim::TipIs(from),
                _ => return None,
            };
            Some(Timed { claim, sent: attempt.sent, got_us: Some(answered.got_us) })
        }))
    }

    fn holds(&self, claim: &Claim, state: &State) -> bool {
        match *claim {
            Claim::Caused(_) => false,
            Claim::TipIs(block) => state.tip == block,
            Claim::TipIsNot(block) => state.tip != block,
            Claim::Lost { proposal, squash } => match self.proposals.block_of(proposal.into()) {
                Some(own) if own <= state.newest => !self.blocks.descends(state.tip, own),
                _ => Some(state.tip) != self.proposals.tip_needed(proposal, squash, state.newest),
            },
            Claim::IsCanonical(block) => self.blocks.descends(state.tip, block),
            Claim::Exists(block) => block <= state.newest,
            Claim::DoesNotExist(block) => block > state.newest,
            Claim::NewestWith(ref key, block) => {
                // The history need not show the blocks from before its start.
                let start = self.states[0].tip;
                let mut known = self.blocks.lineage(state.tip).take_while(|it| it.number >= start);
                let has_key = |block| self.blocks.header(block).is_some_and(|it| it.has(key));
                match known.find(|header| header.has(key)) {
                    Some(newest) => block == Some(newest.number),
                    None => block.is_none_or(|block| block < start && has_key(block)),
                }
            }
            Claim::CanonicalAt(height, block) => {
                let found = self.blocks.lineage(state.tip).find(|header| header.height <= height);
                found.filter(|header| header.height == height).map(|header| header.number) == block
            }
        }
    }
}

fn read(event: &Event) -> Option<Timed<'_>> {
    let claim = match (&event.call, event.call.error().map(|error| error.code)) {
        (Call::Tip { .. } | Call::Fork { block: None, .. }, None) => {
            Claim::TipIs(event.call.header()?.number)
        }
        (&Call::CanonicalAt { height, .. }, None) => {
            Claim::CanonicalAt(height, event.call.header().map(|header| header.number))
        }
        (Call::FindHeader { key, .. }, None) => {
            Claim::NewestWith(key.clone(), event.call.header().map(|header| header.number))
        }
        (call, None) => Claim::Exists(call.named_block()?),
        (call, Some(Code::BlockNotFound)) => Claim::DoesNotExist(call.named_block()?),
        _ => return None,
    };
    Some(Timed { claim, sent: event, got_us: Some(event.got_us) })
}
