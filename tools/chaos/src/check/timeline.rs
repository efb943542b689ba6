//! Rebuilds the one order in which the commits and rewinds can have happened.
//!
//! No search is needed. Commits are ordered by their numbers, and a rewind drops its `from` for
//! good, so each tip is left by the next commit if that is its child, and else by its one rewind.

use super::{
    Promise, Violation,
    attempts::{Attempt, Attempts},
    blocks::Blocks,
};
use crate::history::{Call, Event, attempt_of};
use forkwood_trees::{BlockNumber, Header, Height};
use std::collections::HashMap;

/// The chain between two changes.
pub struct State<'a> {
    pub tip: BlockNumber,
    pub newest: BlockNumber,
    pub greatest_height: Height,
    /// The change that led here.
    pub cause: Option<&'a Attempt<'a>>,
}

pub fn rebuild<'a>(
    start: &Header,
    blocks: &Blocks,
    attempts: &'a Attempts<'a>,
    violations: &mut Vec<Violation>,
) -> Vec<State<'a>> {
    let mut rewinds = Rewinds::gather(attempts, blocks, violations);
    let (mut tip, mut newest, mut greatest_height) = (start.number, start.number, start.height);
    let mut states = vec![State { tip, newest, greatest_height, cause: None }];
    let mut commits = blocks.after(start.number).peekable();
    loop {
        let next_parent = commits.peek().map(|(header, _)| header.parent);
        let cause;
        if next_parent != Some(tip)
            && let Some((to, rewind)) = rewinds.take(tip, next_parent, blocks)
        {
            (tip, cause) = (to, Some(rewind));
        } else if let Some((header, seen)) = commits.next() {
            let Header { number, parent, .. } = *header;
            if number.serial() != newest.serial() + 1 {
                let what = format!("block {number} exists, but no server showed the one before");
                violations.push(Promise::Saved.broken(seen, what));
            } else if parent != tip {
                let what =
                    format!("block {number} was committed on {parent} with {tip} as the tip");
                violations.push(Promise::BaseIsTip.broken(seen, what));
            }
            (tip, newest, greatest_height) = (number, number, greatest_height.max(header.height));
            cause = attempt_of(header).and_then(|label| attempts.get(&label));
        } else {
            break;
        }
        states.push(State { tip, newest, greatest_height, cause });
    }
    for (from, (to, attempt)) in rewinds.acknowledged {
        let what = format!("the acknowledged rewind from {from} to {to} has no place in the chain");
        violations.push(Promise::Saved.broken(attempt.sent, what));
    }
    states
}

/// The numbers leap at most once for each `admin lost` that was sent before.
pub fn check_leaps(
    start: BlockNumber,
    blocks: &Blocks,
    events: &[Event],
    violations: &mut Vec<Violation>,
) {
    let mut commands = events.iter().filter(|it| matches!(it.call, Call::DeclaredLost {}));
    let mut series = start.series();
    for (Header { number, .. }, seen) in blocks.after(start) {
        if std::mem::replace(&mut series, number.series()) != number.series()
            && commands.next().is_none_or(|it| it.host == seen.host && it.sent_us > seen.got_us)
        {
            let what = format!("the numbers leap to block {number}, and no command explains it");
            violations.push(Promise::Saved.broken(seen, what));
        }
    }
}

type Rewind<'a> = (BlockNumber, &'a Attempt<'a>);

/// Rewinds that move the tip, by their `from`.
#[derive(Default)]
struct Rewinds<'a> {
    acknowledged: HashMap<BlockNumber, Rewind<'a>>,
    undecided: HashMap<BlockNumber, Vec<Rewind<'a>>>,
}

impl<'a> Rewinds<'a> {
    fn gather(attempts: &'a Attempts, blocks: &Blocks, violations: &mut Vec<Violation>) -> Self {
        let mut rewinds = Self::default();
        for attempt in attempts.values() {
            let Call::Rewind { from, to, .. } = attempt.sent.call else { continue };
            match attempt.verdict {
                _ if from == to => {}
                None => rewinds.undecided.entry(from).or_default().push((to, attempt)),
                Some((event, Ok(_))) => {
                    if !blocks.descends(from, to) {
                        let what = format!("rewound from {from} to {to}, which is no ancestor");
                        violations.push(Promise::BaseIsTip.broken(event, what));
                    } else if rewinds.acknowledged.insert(from, (to, attempt)).is_some() {
                        let what = format!("two rewinds from {from} both won");
                        violations.push(Promise::BaseIsTip.broken(event, what));
                    }
                }
                Some((_, Err(_))) => {}
            }
        }
        rewinds
    }

    /// The rewind that left `tip`. One without a verdict counts only if a later commit needs it.
    fn take(
        &mut self,
        tip: BlockNumber,
        towards: Option<BlockNumber>,
        blocks: &Blocks,
    ) -> Option<Rewind<'a>> {
        self.acknowledged.remove(&tip).or_else(|| {
            let (towards, candidates) = (towards?, self.undecided.remove(&tip)?);
            let fitting = candidates.into_iter().filter(|&(to, _)| blocks.descends(to, towards));
            fitting.min_by_key(|&(to, _)| to)
        })
    }
}
