//! Holds a recorded history against the guarantees. It needs no server and no clock.

mod archives;
mod attempts;
mod blocks;
mod disturbances;
mod errors;
mod events;
mod forks;
mod losses;
mod mirrors;
mod order;
mod proposals;
mod report;
mod timeline;
mod views;
mod window;
mod witnesses;

use crate::{
    history::{Call, Ending, Event},
    model::View,
};
use anyhow::Context;
pub(crate) use report::counts;
pub use report::{Promise, Report, Tally, Violation};
use std::time::Duration;

/// `events` are sorted by `sent_us`. The clocks of two hosts differ by at most `clock_error`.
pub fn check(events: &[Event], clock_error: Duration) -> anyhow::Result<Report> {
    let starts = events.iter().filter_map(|event| match &event.call {
        Call::Start { genesis, history_blocks, header, leaves } => {
            Some((event, genesis, *history_blocks, header, leaves))
        }
        _ => None,
    });
    let (started, genesis, history_blocks, start, leaves) =
        starts.min_by_key(|start| start.3.number).context("the history has no start event")?;

    let mut report = tally(events);
    let violations = &mut report.violations;
    let view = leaves.as_ref().map(|leaves| View::new(genesis, leaves));
    if view.as_ref().is_some_and(|view| view.roots() != start.trees) {
        let what = format!("the leaves of block {} do not hash to its roots", start.number);
        violations.push(Promise::BlocksNeverChange.broken(started, what));
    }
    let blocks = &blocks::Blocks::gather(events, violations);
    let attempts = &attempts::gather(events, violations);
    attempts::check_commits(attempts, blocks, start.number, violations);
    let states = &timeline::rebuild(start, blocks, attempts, violations);
    timeline::check_leaps(start.number, blocks, events, violations);
    let forks = forks::gather_forks(events, violations);
    let proposals =
        &proposals::Proposals::gather(events, &forks, blocks, attempts, start.number, violations);
    let clock_error_us = clock_error.as_micros() as u64;
    proposals.check(events, blocks, attempts, clock_error_us, violations);
    let order =
        &order::Order { states, blocks, attempts, forks: &forks, proposals, clock_error_us };
    order.check(events, violations);
    self::events::check(order, events, violations);
    let window = &window::Window { order, history_blocks };
    window.check(events, violations);
    let disturbances = &disturbances::Disturbances::gather(events);
    errors::Errors::new(events, window, &forks, disturbances).check(events, violations);
    losses::check(events, proposals, disturbances, clock_error_us, violations);
    report.archive_answers = archives::check(order, disturbances, events, violations);
    report.witnesses = witnesses::check(blocks, events, violations);
    report.mirror_answers = mirrors::check(disturbances, events, violations);
    report.calm_calls = disturbances.calm_calls(events);

    report.forks = forks.len() as u64;
    (report.proposals, report.pipelined_blocks) = proposals.counts();
    report.squashed_blocks = proposals.squashed_blocks();
    report.blocks = blocks.after(start.number).count() as u64;
    report.rewinds = states.len() as u64 - 1 - report.blocks;
    if report.blocks == 0 {
        violations.push(Promise::Coverage.broken(started, "no block was committed"));
    }
    if let Some(view) = view {
        let views = views::Views::new(blocks, attempts, proposals, start.number, view);
        report.answers = views.check(start.number, forks, events, violations);
    }
    violations.sort_by_key(|violation| violation.sent_us);
    Ok(report)
}

fn tally(events: &[Event]) -> Report {
    let mut report = Report::default();
    for event in events {
        match &event.call {
            Call::Fault { kind, .. } => *report.faults.entry(kind.clone()).or_default() += 1,
            Call::Stuck { what } => report.violations.push(Promise::Recovery.broken(event, what)),
            Call::Crash { what } => report.violations.push(Promise::NoCrash.broken(event, what)),
            Call::Overstep { got: Ok(block) } => {
                let what = format!("a proposer was told that it committed block {}", block.number);
                report.violations.push(Promise::Roles.broken(event, what));
            }
            Call::Reached { counters, required } => {
                report.reached.clone_from(counters);
                let is_missed = |name: &&String| counters.get(*name).is_none_or(|&most| most == 0);
                for name in required.iter().filter(is_missed) {
                    let what = format!("`{name}` stayed at 0 on every server");
                    report.violations.push(Promise::Coverage.broken(event, what));
                }
            }
            _ => {}
        }
        match event.ending() {
            None => continue,
            Some(Ending::Answered) => report.answered.add(event),
            Some(Ending::Abandoned) => report.abandoned.add(event),
            Some(Ending::Refused(code)) => {
                report.refused.add(event);
                *report.errors.entry(code).or_default() += 1;
            }
        }
        report.calls += 1;
    }
    report
}
