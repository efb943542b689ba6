//! Checks that an archive keeps the blocks that it has said it has, and misses none without a
//! fault.

use super::{Promise, Violation, disturbances::Disturbances, order::Order};
use crate::history::{Call, Event};
use forkwood_trees::{BlockNumber, Code};
use std::ops::RangeInclusive;

type Claim<'a> = (&'a Event, &'a [RangeInclusive<BlockNumber>]);

/// Returns how many calls an archive answered at a block that it had claimed. Other checks compare
/// those answers with the model.
pub fn check(
    order: &Order,
    disturbances: &Disturbances,
    events: &[Event],
    violations: &mut Vec<Violation>,
) -> u64 {
    let last_tip = order.states[order.states.len() - 1].tip;
    let is_before = |a: &Event, b: &Event| a.got_us + order.clock_error_us < b.sent_us;
    let emptied = Vec::from_iter(events.iter().filter(|it| matches!(it.call, Call::Emptied {})));
    let has_lost_its_disk = |claim: &Event, by: &Event| {
        let is_between = |it: &Event| (claim.sent_us..=by.got_us).contains(&it.sent_us);
        emptied.iter().any(|it| it.server == claim.server && is_between(it))
            || disturbances.own_disk(claim.sent_us, by)
    };
    let (mut claims, mut answered) = (Vec::<Claim>::new(), 0);
    for event in events {
        if let Call::Archived { blocks } = &event.call {
            let is_earlier =
                |claim: &Event| claim.server == event.server && is_before(claim, event);
            if let Some((claim, before)) = claims.iter().rfind(|(claim, _)| is_earlier(claim)) {
                let is_kept = |old: &RangeInclusive<_>| {
                    old.is_empty()
                        || blocks
                            .iter()
                            .any(|it| it.contains(old.start()) && it.contains(old.end()))
                };
                let has_lost = !before.iter().all(is_kept) && !has_lost_its_disk(claim, event);
                // Older blocks may come from another archive at any time.
                let newest_start =
                    |ranges: &[RangeInclusive<_>]| ranges.last().map(|it| *it.start());
                let has_skipped = newest_start(blocks) > newest_start(before)
                    && !disturbances.any(claim.sent_us, event);
                if has_lost || has_skipped {
                    let what = format!("nothing explains that {before:?} became {blocks:?}");
                    violations.push(Promise::Archive.broken(event, what));
                }
            }
            claims.push((event, blocks));
        }
        let Some(needed) = blocks_read(order, &event.call) else { continue };
        let is_of_its_server =
            |claim: &Event| event.server.is_none_or(|it| claim.server == Some(it));
        let newest =
            claims.iter().rfind(|(claim, _)| is_before(claim, event) && is_of_its_server(claim));
        let has_them = |range: &RangeInclusive<_>| needed.iter().all(|block| range.contains(block));
        let Some((claim, _)) = newest.filter(|(_, ranges)| ranges.iter().any(has_them)) else {
            continue;
        };
        // A client finds the archive only while all is well. The archive itself loses a block only
        // with its disk.
        let is_excused = match event.server {
            Some(_) => has_lost_its_disk(claim, event),
            None => disturbances.any(claim.sent_us, event),
        };
        match event.call.error().map(|error| error.code) {
            None => answered += 1,
            Some(Code::BlockPruned)
                if !is_excused && order.blocks.descends(last_tip, needed[0]) =>
            {
                let what = format!("block {} was pruned, though an archive had it", needed[0]);
                violations.push(Promise::Archive.broken(event, what));
            }
            Some(_) => {}
        }
    }
    answered
}

/// The block that a call reads, and its parent if that is needed too.
fn blocks_read(order: &Order, call: &Call) -> Option<[BlockNumber; 2]> {
    match *call {
        Call::Header { .. } => None,
        Call::Changes { block, .. } => Some([block, order.blocks.header(block)?.parent]),
        _ => call.named_block().map(|block| [block; 2]),
    }
}
