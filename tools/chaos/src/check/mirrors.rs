//! Checks that a mirror takes only its first copy on trust, and gives up only with cause.
//!
//! Its answers are held to the same promises as a member's, by the other checks.

use super::{Promise, Violation, disturbances::Disturbances};
use crate::history::{Call, Ending, Event};
use std::collections::BTreeMap;

/// Returns how many calls a mirror answered.
pub fn check(
    disturbances: &Disturbances,
    events: &[Event],
    violations: &mut Vec<Violation>,
) -> u64 {
    let emptied = Vec::from_iter(events.iter().filter(|it| matches!(it.call, Call::Emptied {})));
    // For each mirror, when it was last seen ready, with its process and what that had copied.
    let (mut last_ready, mut answered) = (BTreeMap::new(), 0);
    for event in events {
        let Some(server) = event.server else { continue };
        let mut broken = |what: String| violations.push(Promise::Mirror.broken(event, what));
        match event.call {
            Call::MirrorReady { pid, pulled, copied_bytes } => {
                if pulled > 0 {
                    broken(format!("it took the hashes of {pulled} blocks on a member's word"));
                }
                let before = last_ready.insert(server, (event.sent_us, pid, copied_bytes));
                let Some((since_us, old_pid, old_bytes)) = before else { continue };
                let is_between = |it: &&Event| {
                    it.server == event.server && (since_us..=event.got_us).contains(&it.sent_us)
                };
                let has_copied = copied_bytes > if pid == old_pid { old_bytes } else { 0 };
                if has_copied && !emptied.iter().any(is_between) {
                    broken("it copied the state again, though nobody had emptied it".into());
                }
            }
            Call::MirrorGaveUp { is_behind: false, ref why }
                if !disturbances.own_disk(event.sent_us, event) =>
            {
                broken(format!("it gave up with a sound disk: {why}"));
            }
            _ if last_ready.contains_key(&server) => {
                answered += u64::from(event.ending() == Some(Ending::Answered));
            }
            _ => {}
        }
    }
    answered
}
