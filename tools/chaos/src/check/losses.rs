//! A proposal that was called lost stays so.

use super::{Promise, Violation, disturbances::Disturbances, proposals::Proposals};
use crate::history::{Call, Event};
use forkwood_trees::{Code, ProposalId};
use std::collections::HashMap;

pub fn check(
    events: &[Event],
    proposals: &Proposals,
    disturbances: &Disturbances,
    clock_error_us: u64,
    violations: &mut Vec<Violation>,
) {
    let mut calls = HashMap::<ProposalId, Vec<&Event>>::new();
    for event in events {
        event.call.named_proposal().inspect(|&id| calls.entry(id).or_default().push(event));
    }
    for (id, calls) in calls {
        let Some(sealed) = proposals.get(id) else { continue };
        let is_commit = |event: &Event| matches!(event.call, Call::CommitProposal { .. });
        let what_follows = |loss: &Event| {
            let is_later = |event: &Event| event.sent_us > loss.got_us + clock_error_us;
            let mut commits = calls.iter().filter(|it| is_commit(it));
            match sealed.block {
                // Only a commit is told of one that is on its way to the log.
                Some(_) if !is_commit(loss) && !commits.all(|it| is_later(it)) => None,
                Some(block) => Some(format!("became block {block}")),
                // An absorbed proposal is lost to its readers at last, and never to a commit.
                None if sealed.absorbed_by.is_some() => {
                    is_commit(loss).then(|| "was absorbed".into())
                }
                // A server that is cut off serves its copy until it hears of the loss.
                None => (calls.iter())
                    .any(|it| is_later(it) && is_served(it) && !disturbances.any(it.sent_us, it))
                    .then(|| "was served again".into()),
            }
        };
        let is_loss = |event: &&&Event| {
            let could_see = matches!(event.call, Call::ForkProposal { .. })
                && sealed.was_published_before(event);
            (is_commit(event) || could_see)
                && event.call.error().is_some_and(|error| error.code == Code::ForkNotFound)
        };
        violations.extend(calls.iter().filter(is_loss).find_map(|loss| {
            let what = format!("proposal {id} was called lost, and {}", what_follows(loss)?);
            Some(Promise::LostForGood.broken(loss, what))
        }));
    }
}

fn is_served(event: &Event) -> bool {
    match &event.call {
        Call::ForkProposal { got, .. } => got.is_ok(),
        Call::ReadProposal { got, .. } => got.iter().any(Result::is_ok),
        _ => false,
    }
}
