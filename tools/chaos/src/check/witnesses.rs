//! Checks that every witness is sound, and leads from its block's parent to its block.

use super::{Promise, Violation, blocks::Blocks};
use crate::history::{Call, Event};

/// Returns how many witnesses were compared with headers.
pub fn check(blocks: &Blocks, events: &[Event], violations: &mut Vec<Violation>) -> u64 {
    let mut compared = 0;
    for event in events {
        let Call::Witness { block, got: Ok(shown) } = &event.call else { continue };
        let header = blocks.header(*block);
        let headers = [header.and_then(|header| blocks.header(header.parent)), header];
        let fault = match shown {
            Err(error) => Some(error.message.as_str()),
            Ok(states) => {
                compared += u64::from(header.is_some());
                let mut pairs = headers.iter().zip(states);
                let differs =
                    pairs.any(|(header, shown)| header.is_some_and(|it| it.trees != *shown));
                differs.then_some("it has other roots than the headers")
            }
        };
        let broken = |why| Promise::Witnesses.broken(event, format!("block {block}: {why}"));
        violations.extend(fault.map(broken));
    }
    compared
}
