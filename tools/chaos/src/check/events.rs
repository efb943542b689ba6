//! Checks that every stream of events tells the one order of the chain, with nothing left out.

use super::{Promise, Violation, order::Order};
use crate::history::{Call, Event};
use forkwood_trees::{BlockNumber, EventCursor, EventKind};
use std::collections::BTreeMap;

/// A cursor's low bits count the events. The others change only where the block numbers leap.
const COUNT_BITS: u32 = 33;

fn count(cursor: EventCursor) -> u64 {
    cursor.0 % (1 << COUNT_BITS)
}

pub fn check(order: &Order, events: &[Event], violations: &mut Vec<Violation>) {
    let mut broken = |by: &Event, what: String| violations.push(Promise::Events.broken(by, what));
    let (mut by_cursor, mut marks) = (BTreeMap::new(), BTreeMap::new());
    for event in events {
        let Call::ChainEvent { after, got: Ok((cursor, kind, block)) } = &event.call else {
            continue;
        };
        if after.is_some_and(|after| count(after) + 1 != count(*cursor)) {
            broken(event, format!("{cursor:?} came right after {after:?}"));
        }
        let mark = cursor.0 >> COUNT_BITS;
        if *kind == EventKind::Committed
            && *marks.entry(block.number.series()).or_insert(mark) != mark
        {
            broken(event, format!("{cursor:?} has another mark than its block's series"));
        }
        let seen = (*cursor, *kind, block.number);
        let (first, _) = *by_cursor.entry(count(*cursor)).or_insert((seen, event));
        if first != seen {
            broken(event, format!("{cursor:?} was {first:?}, and is {kind:?} {}", block.number));
        }
    }

    let last_tip = order.states[order.states.len() - 1].tip;
    let committed =
        |block: BlockNumber| order.states.iter().position(|state| state.newest == block);
    // The cursor of the event before, and the state of the chain after it.
    let mut previous: Option<(u64, usize)> = None;
    for (cursor, ((_, kind, block), event)) in by_cursor {
        let state = previous.filter(|&(before, _)| before + 1 == cursor).map(|(_, state)| state);
        let next = state.map(|state| match kind {
            EventKind::Finalized => state,
            // A rewind to the tip itself is an event too.
            EventKind::Rewound if order.states[state].tip == block => state,
            _ => state + 1,
        });
        let fits = match (kind, next) {
            (EventKind::Finalized, _) => order.blocks.descends(last_tip, block),
            (_, None) => true,
            (EventKind::Committed, next) => next == committed(block),
            (EventKind::Rewound, Some(next)) => order.states.get(next).is_some_and(|after| {
                after.tip == block && state.is_some_and(|s| order.states[s].newest == after.newest)
            }),
        };
        if !fits {
            broken(event, format!("event {cursor}, {kind:?} {block}, is not what the chain did"));
        }
        let state = if kind == EventKind::Committed { committed(block) } else { next };
        previous = state.filter(|_| fits).map(|state| (cursor, state));
    }
}
