//! Gives each attempt to commit or rewind its one verdict.

use super::{Promise, Violation, blocks::Blocks};
use crate::history::{Call, Event, Label, attempt_of};
use forkwood_trees::{BlockNumber, Code, Header};
use std::collections::{BTreeMap, HashMap};

pub struct Attempt<'a> {
    /// The first sending: the attempt took effect after this.
    pub sent: &'a Event,
    /// The first answer that was final: the attempt took effect before this.
    pub verdict: Option<(&'a Event, Result<&'a Header, Code>)>,
}

pub type Attempts<'a> = BTreeMap<Label, Attempt<'a>>;

pub fn gather<'a>(events: &'a [Event], violations: &mut Vec<Violation>) -> Attempts<'a> {
    let mut attempts = Attempts::new();
    for event in events {
        let (Call::Commit { attempt: label, got, .. }
        | Call::CommitProposal { attempt: label, got, .. }
        | Call::Rewind { attempt: label, got, .. }
        | Call::Outcome { attempt: label, got }) = &event.call
        else {
            continue;
        };
        let attempt = attempts.entry(*label).or_insert(Attempt { sent: event, verdict: None });
        let verdict = got.as_ref().map_err(|error| error.code);
        let question_failed = matches!(event.call, Call::Outcome { .. })
            && matches!(verdict, Err(Code::Unavailable | Code::Overloaded));
        if question_failed || verdict == Err(Code::OutcomeUnknown) {
            continue;
        }
        let (_, first) = *attempt.verdict.get_or_insert((event, verdict));
        if first.ok() != verdict.ok() {
            let [first, now] = [first, verdict].map(|v| v.map(|header| header.number));
            let what = format!("attempt {label} had the verdict {first:?}, and now has {now:?}");
            violations.push(Promise::OneVerdict.broken(event, what));
        }
    }
    attempts
}

/// Holds every block after `start` against the attempt that its metadata names.
pub fn check_commits(
    attempts: &Attempts,
    blocks: &Blocks,
    start: BlockNumber,
    violations: &mut Vec<Violation>,
) {
    let mut became = HashMap::new();
    for (header, seen) in blocks.after(start) {
        let block = header.number;
        let Some((label, attempt)) = attempt_of(header).and_then(|l| attempts.get_key_value(&l))
        else {
            let what = format!("no recorded client committed block {block}; is a history missing?");
            violations.push(Promise::OneVerdict.broken(seen, what));
            continue;
        };
        if let Some(earlier) = became.insert(label, block) {
            let what = format!("attempt {label} became both block {earlier} and block {block}");
            violations.push(Promise::OneVerdict.broken(seen, what));
        }
        if let Some((event, Err(code))) = attempt.verdict {
            let what = format!("attempt {label} was answered {code}, but became block {block}");
            violations.push(Promise::OneVerdict.broken(event, what));
        }
    }
    for (&label, attempt) in attempts {
        let Some((event, Ok(header))) = attempt.verdict else { continue };
        let is_own = match attempt.sent.call {
            Call::Rewind { to, .. } => header.number == to,
            // A second committer is told the first one's block, which its proposal is held against.
            Call::CommitProposal { .. } => true,
            _ => attempt_of(header) == Some(label),
        };
        if !is_own {
            let what = format!("attempt {label} was given another's block {}", header.number);
            violations.push(Promise::OneVerdict.broken(event, what));
        }
    }
}
