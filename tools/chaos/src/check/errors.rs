//! Checks that every error has a cause: the call's own content, a limit, or a fault at that time.

use super::{
    Promise, Violation,
    disturbances::Disturbances,
    forks::{ForkHistory, Forks},
    views::has_a_failed_write,
    window::Window,
};
use crate::history::{Call, Calm, Event, Label};
use forkwood_trees::{Code, Op, Parent, ProposalId, ServerId};
use std::collections::HashSet;

pub struct Errors<'a> {
    window: &'a Window<'a>,
    forks: &'a Forks<'a>,
    disturbances: &'a Disturbances<'a>,
    /// Attempts that someone asked about, which fences those that have not reached the log.
    questioned: HashSet<Label>,
}

impl<'a> Errors<'a> {
    pub fn new(
        events: &[Event],
        window: &'a Window,
        forks: &'a Forks,
        disturbances: &'a Disturbances,
    ) -> Self {
        let questioned = events.iter().filter_map(|event| match event.call {
            Call::Outcome { attempt, .. } => Some(attempt),
            _ => None,
        });
        Self { window, forks, disturbances, questioned: questioned.collect() }
    }

    pub fn check(&self, events: &[Event], violations: &mut Vec<Violation>) {
        for event in events.iter().filter(|event| !event.abandoned) {
            let mut errors = event.call.errors();
            if let Some(error) = errors.find(|error| !self.is_explained(event, error.code)) {
                let call: &str = (&event.call).into();
                let what = format!("nothing explains that `{call}` got {error}");
                violations.push(Promise::NoNeedlessErrors.broken(event, what));
            }
        }
    }

    fn is_explained(&self, event: &Event, code: Code) -> bool {
        let fork = self.fork_of(event);
        // A fault that strikes an idle fork shows at its next use.
        let named = event.call.named_proposal();
        let begun = match (fork, named) {
            (Some(fork), _) => Some(self.begun(fork)),
            (None, Some(id)) if code == Code::ForkNotFound => {
                self.window.order.proposals.begun(id.into())
            }
            _ => None,
        };
        let from_us = begun.unwrap_or(event).sent_us;
        let under_fault = || self.disturbances.any(from_us, event);
        match code {
            // A fault can keep the call from the server that would refuse it.
            _ if matches!(event.call, Call::Overstep { .. }) => {
                code == Code::PermissionDenied || under_fault()
            }
            // Only its holders can serve such a proposal, and this call could go to no other server.
            Code::Unavailable if event.server.is_some() => {
                under_fault()
                    || named.is_some_and(|id| {
                        self.may_be_past_copying(id, event) && self.may_lack(id, event)
                    })
            }
            Code::Unavailable | Code::Overloaded => under_fault(),
            // The base may leave the window before the other servers have their copies.
            Code::OutcomeUnknown if matches!(event.call, Call::Publish { .. }) => {
                under_fault() || named.is_some_and(|id| self.may_be_past_copying(id, event))
            }
            // A fork's publish says so where its other operations say that it is lost.
            Code::OutcomeUnknown if only_publishes_are_unknown(&event.call) => {
                self.is_explained(event, Code::ForkNotFound)
            }
            Code::OutcomeUnknown => {
                let changes = matches!(
                    event.call,
                    Call::Rewind { .. } | Call::Finalize { .. } | Call::CommitProposal { .. }
                );
                let asks = matches!(event.call, Call::Outcome { .. });
                (changes || asks || fork.is_some()) && under_fault()
            }
            Code::Corrupt => self.disturbances.own_disk(from_us, event),
            // The leader's full disk refuses a commit through any server.
            Code::Storage => self.disturbances.any_disk(from_us, event),
            Code::ForkNotFound if named.is_some() => {
                under_fault() || named.is_some_and(|id| self.may_be_hidden_or_gone(id, event))
            }
            Code::ForkNotFound => {
                let is_a_rebuild = matches!(event.call, Call::Rebuild { .. });
                fork.is_some_and(|fork| {
                    under_fault()
                        || self.may_have_ended(fork, event)
                        || (is_a_rebuild || fork.is_branch)
                            && self.window.may_be_pruned_by(fork.base, event)
                })
            }
            Code::NotCommitted => match event.call {
                Call::Commit { attempt, .. }
                | Call::CommitProposal { attempt, .. }
                | Call::Rewind { attempt, .. } => {
                    self.questioned.contains(&attempt) || under_fault()
                }
                Call::Outcome { .. } => true,
                _ => false,
            },
            _ => self.fits_the_call(event, code),
        }
    }

    /// Whether the call can be refused so for its content. Other checks decide if it had to be.
    fn fits_the_call(&self, event: &Event, code: Code) -> bool {
        let blocks = self.window.order.blocks;
        let names_a_block = matches!(code, Code::BlockNotFound | Code::BlockPruned);
        match event.call {
            Call::Header { .. } | Call::Scan { .. } | Call::Fork { block: Some(_), .. } => {
                names_a_block
            }
            // Each server that had the order of its writes may have lost its disk since.
            Call::Witness { .. } if self.disturbances.has_harmed_before(event) => names_a_block,
            Call::Changes { block, .. } | Call::Witness { block, .. } => {
                let parent = blocks.header(block).map_or(block, |header| header.parent);
                let is_pruned = |block| self.window.may_be_pruned_by(block, event);
                code == Code::BlockPruned && (is_pruned(block) || is_pruned(parent))
            }
            // Only a fault leaves the load's consumer so far behind.
            Call::ChainEvent { .. } => {
                code == Code::BlockPruned && self.disturbances.any(event.sent_us, event)
            }
            Call::Read { .. } => names_a_block || code.is_about_content(),
            // The replay of the fork reports one that denies its base.
            Call::Ops { .. } => names_a_block || code.is_about_content(),
            Call::ReadProposal { .. } => code.is_about_content(),
            // The replay of the fork decides whether it had a checkpoint open.
            Call::Seal { .. } => code == Code::InvalidArgument,
            Call::Publish { proposal, .. } => {
                code == Code::BlockPruned && self.may_be_past_copying(proposal, event)
            }
            Call::CommitProposal { .. } => code == Code::StaleBase,
            Call::Commit { .. } => {
                code == Code::StaleBase
                    || code == Code::InvalidArgument
                        && self.fork_of(event).is_some_and(|fork| is_behind_a_refusal(fork, event))
            }
            Call::Rewind { from, to, .. } => {
                matches!(code, Code::StaleBase | Code::Finalized)
                    || code == Code::InvalidArgument && !blocks.descends(from, to)
            }
            Call::Outcome { attempt, .. } => {
                let sent = self.window.order.attempts[&attempt].sent;
                // The question may have been sent first, in a race with its attempt.
                let is_first = matches!(sent.call, Call::Outcome { .. });
                code == Code::StaleBase || !is_first && self.fits_the_call(sent, code)
            }
            Call::Finalize { block, .. } => {
                let states = self.window.order.states;
                let last_tip = states[states.len() - 1].tip;
                code == Code::InvalidArgument && !blocks.descends(last_tip, block)
            }
            _ => false,
        }
    }

    /// Whether the fork had become a block, or had outlived its lease or its pin.
    fn may_have_ended(&self, fork: &ForkHistory, event: &Event) -> bool {
        let Some(calm) = self.disturbances.calm_before(fork.opened.sent_us) else { return true };
        let mut last_use = fork.opened;
        for &(_, call) in fork.calls.iter().take_while(|(_, call)| call.sent_us <= event.got_us) {
            let has_won = matches!(call.call, Call::Commit { got: Ok(_), .. });
            if has_won || elapsed_ms(last_use, call) >= calm.lease_ms {
                return true;
            }
            last_use = call;
        }
        let server = event.server.or(fork.opened.server);
        elapsed_ms(self.begun(fork), event) >= pin_ms(calm, server)
            && self.window.may_be_pruned_by(fork.base, event)
    }

    /// Whether the caller had no right to the proposal, or it had outlived its lease or its base.
    fn may_be_hidden_or_gone(&self, id: ProposalId, event: &Event) -> bool {
        let proposals = self.window.order.proposals;
        let Some(sealed) = proposals.get(id) else { return true };
        let Some(calm) = self.disturbances.calm_before(sealed.seal.sent_us) else { return true };
        let is_shut_out = matches!(event.call, Call::ForkProposal { by_stranger: true, .. })
            || event.server.is_some_and(|server| Some(server) != sealed.seal.server);
        is_shut_out && !sealed.was_published_before(event)
            || elapsed_ms(sealed.seal, event) >= calm.lease_ms
            || sealed.may_be_released_by(event)
            || self.may_stand_on_the_pruned(id, event)
    }

    fn may_stand_on_the_pruned(&self, id: ProposalId, event: &Event) -> bool {
        let proposals = self.window.order.proposals;
        let stood_on =
            proposals.lineage(id.into()).flat_map(|it| [it.proposal.id.into(), it.parent]);
        let mut blocks = stood_on.filter_map(|parent: Parent| proposals.block_of(parent));
        blocks.any(|block| self.window.may_be_pruned_by(block, event))
    }

    /// Whether the proposal can have been uncommitted, on a base that had left the window.
    fn may_be_past_copying(&self, id: ProposalId, event: &Event) -> bool {
        let bases = self.window.order.proposals.bases_during(id, event);
        bases.into_iter().any(|base| self.window.may_be_pruned_by(base, event))
    }

    /// The server that sealed a proposal has it until a fault, or the end of its lease or its pin.
    fn may_lack(&self, id: ProposalId, event: &Event) -> bool {
        let proposals = self.window.order.proposals;
        let Some((sealed, begun)) = proposals.get(id).zip(proposals.begun(id.into())) else {
            return true;
        };
        let Some(calm) = self.disturbances.calm_before(begun.sent_us) else { return true };
        event.server != sealed.seal.server
            || sealed.may_be_released_by(event)
            || self.disturbances.any(begun.sent_us, event)
            || elapsed_ms(sealed.seal, event) >= calm.lease_ms
            || elapsed_ms(begun, event) >= pin_ms(calm, event.server)
    }

    /// A fork of a proposal shares the fate of the forks that made that.
    fn begun(&self, fork: &ForkHistory<'a>) -> &'a Event {
        self.window.order.proposals.begun(fork.start).unwrap_or(fork.opened)
    }

    fn fork_of(&self, event: &Event) -> Option<&'a ForkHistory<'a>> {
        match event.call {
            Call::Ops { fork, .. }
            | Call::Rebuild { fork, .. }
            | Call::Seal { fork, .. }
            | Call::Commit { fork, .. } => self.forks.get(&fork),
            _ => None,
        }
    }
}

fn elapsed_ms(from: &Event, to: &Event) -> u64 {
    to.got_us.saturating_sub(from.sent_us) / 1000
}

fn pin_ms(calm: &Calm, server: Option<ServerId>) -> u64 {
    let own = calm.other_pins_ms.iter().find(|(id, _)| Some(*id) == server);
    own.map_or(calm.pin_ms, |&(_, ms)| ms)
}

/// Whether the commit was sent before its caller could know that an earlier write was refused.
fn is_behind_a_refusal(fork: &ForkHistory, commit: &Event) -> bool {
    let mut earlier = fork.calls.iter().take_while(|(_, call)| !std::ptr::eq(*call, commit));
    earlier.any(|(_, call)| match &call.call {
        Call::Ops { ops, got, .. } if call.got_us >= commit.sent_us => has_a_failed_write(ops, got),
        _ => false,
    })
}

fn only_publishes_are_unknown(call: &Call) -> bool {
    let Call::Ops { ops, got, .. } = call else { return false };
    let mut others = ops.iter().zip(got).filter(|(op, _)| !matches!(op, Op::Publish));
    !others.any(|(_, got)| got.as_ref().is_err_and(|error| error.code == Code::OutcomeUnknown))
}
