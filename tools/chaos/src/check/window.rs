//! Checks finality, and that nothing was called final or pruned before its time.

use super::{Promise, Violation, order::Order, timeline::State};
use crate::history::{Call, Event};
use forkwood_trees::{BlockNumber, Code, Height};

pub struct Window<'a> {
    pub order: &'a Order<'a>,
    pub history_blocks: u64,
}

impl Window<'_> {
    pub fn check(&self, events: &[Event], violations: &mut Vec<Violation>) {
        let Order { states, blocks, attempts, .. } = self.order;
        let last_tip = states[states.len() - 1].tip;
        for event in events {
            match (&event.call, event.call.error().map(|error| error.code)) {
                // A dropped block never returns, so the last chain speaks for all before it.
                (&Call::Finalize { block, .. }, None) if !blocks.descends(last_tip, block) => {
                    let what = format!("block {block} was finalized, and is not canonical");
                    violations.push(Promise::Finality.broken(event, what));
                }
                (&Call::Header { block, .. }, Some(Code::BlockPruned))
                    if !blocks.is_skipped(block) =>
                {
                    let what = format!("the header of block {block} was not kept");
                    violations.push(Promise::Saved.broken(event, what));
                }
                (call, Some(Code::BlockPruned)) => {
                    if let Some(block) = call.named_block()
                        && !self.may_be_pruned_by(block, event)
                    {
                        let what = format!("block {block} was pruned inside the window");
                        violations.push(Promise::Window.broken(event, what));
                    }
                }
                _ => {}
            }
        }
        for attempt in attempts.values() {
            if let Call::Rewind { to, .. } = attempt.sent.call
                && let Some((answered, Err(Code::Finalized))) = attempt.verdict
                && !self.may_be_below_final(to, answered, events)
            {
                let what = format!("a rewind to {to} was refused, with no final block above it");
                violations.push(Promise::Finality.broken(answered, what));
            }
        }
        for state in states.iter().filter(|state| self.may_be_pruned(state.tip, state)) {
            let Some(rewind) = state.cause else { continue };
            let what = format!("rewound to block {}, which had left the window", state.tip);
            violations.push(Promise::Finality.broken(rewind.sent, what));
        }
    }

    /// Whether the block can have left the window by the time that `event` was answered.
    pub fn may_be_pruned_by(&self, block: BlockNumber, event: &Event) -> bool {
        self.may_be_pruned(block, self.latest_state(event))
    }

    /// The newest state that can have been reached when `event` was answered.
    fn latest_state(&self, event: &Event) -> &State<'_> {
        let begun = |&state: &usize| self.order.could_begin(state, event.host, Some(event.got_us));
        &self.order.states[(1..self.order.states.len()).take_while(begun).last().unwrap_or(0)]
    }

    fn has_left(&self, height: Height, state: &State) -> bool {
        height.0 + self.history_blocks <= state.greatest_height.0
    }

    fn may_be_pruned(&self, block: BlockNumber, state: &State) -> bool {
        let Some(branch_point) = self.order.blocks.branch_point(block, state.tip) else {
            return true;
        };
        let is_dropped = branch_point.number != block;
        self.has_left(branch_point.height, state)
            || is_dropped
                && u64::from(block.serial()) + self.history_blocks <= state.newest.serial().into()
    }

    fn may_be_below_final(&self, block: BlockNumber, answered: &Event, events: &[Event]) -> bool {
        let height = |block| self.order.blocks.header(block).map(|header| header.height);
        let until_us = answered.got_us + self.order.clock_error_us;
        let mut earlier = events.iter().take_while(|event| event.sent_us <= until_us);
        self.may_be_pruned_by(block, answered)
            || earlier.any(|event| {
                matches!(event.call, Call::Finalize { block: b, .. } if height(b) > height(block))
            })
    }
}
