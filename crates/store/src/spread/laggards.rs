//! Servers that still report but do not follow the chain, and when their permits stop counting.
//!
//! A server's pins are bounded by its own budget. So a laggard is told not by its permit but by the
//! start of its window, which no pin holds back.
//!
//! A server that copies the state is no laggard, nor while it catches up afterwards: if it were
//! passed over, it would start again, and be no faster.

use crate::Options;
use forkwood_trees::{BlockNumber, ServerId};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// It is several periods of the reports, so that a short lease cannot make healthy servers look
/// silent.
const SHORTEST_PATIENCE: Duration = Duration::from_secs(1);

/// For how long a server is waited for in any case, be it silent, full or behind.
pub(super) fn patience(options: &Options) -> Duration {
    (options.lease / 2).max(SHORTEST_PATIENCE)
}

/// Since when this server's disk has taken no block.
#[derive(Default)]
pub(crate) struct FullDisk(Mutex<Option<Instant>>);

impl FullDisk {
    pub fn note(&self, is_full: bool) {
        let mut since = self.0.lock();
        *since = is_full.then(|| since.unwrap_or_else(Instant::now));
    }

    /// What this server reports of its `permit`. On a full disk it cannot apply even the command
    /// that would free room. So it asks to be passed over like a server that is down, before its
    /// permit fills the others' disks or keeps them full.
    pub(super) fn reported(&self, permit: BlockNumber, patience: Duration) -> Option<BlockNumber> {
        self.0.lock().is_none_or(|since| since.elapsed() < patience).then_some(permit)
    }
}

/// The peers whose windows start before this server's. Pure.
#[derive(Default)]
pub(super) struct Laggards {
    behind: BTreeMap<ServerId, Laggard>,
    /// Those that have not kept pace since they copied the state.
    newcomers: BTreeSet<ServerId>,
}

struct Laggard {
    /// Where this server's window started at `since`, or as it passed the laggard over. Once the
    /// laggard gets there, it starts with a clean record.
    to_reach: BlockNumber,
    since: Instant,
    is_passed_over: bool,
}

/// Where a peer's window starts, by its last report.
pub(super) struct Window {
    pub server: ServerId,
    pub start: Option<BlockNumber>,
    pub heard_at: Instant,
}

impl Laggards {
    /// Passes over the peer of `window` if it was heard to trail this server's, which starts at
    /// `own`, by `patience`, and `too_much` is kept after its start. Returns true that one time.
    pub fn judge(
        &mut self,
        window: Window,
        own: BlockNumber,
        patience: Duration,
        too_much: impl Fn(BlockNumber) -> bool,
        now: Instant,
    ) -> bool {
        let Window { server, start, heard_at } = window;
        let Some(start) = start else {
            self.behind.remove(&server);
            self.newcomers.insert(server);
            return false;
        };
        let reached = self.behind.get(&server).filter(|it| start >= it.to_reach);
        if start >= own || reached.is_some_and(|it| heard_at < it.since + patience) {
            self.newcomers.remove(&server);
        }
        if reached.is_some() {
            self.behind.remove(&server);
        }
        if start >= own {
            return false;
        }
        let new = Laggard { to_reach: own, since: now, is_passed_over: false };
        let it = self.behind.entry(server).or_insert(new);
        let is_late = heard_at >= it.since + patience && !self.newcomers.contains(&server);
        let is_due = !it.is_passed_over && is_late && too_much(start);
        if is_due {
            (it.to_reach, it.is_passed_over) = (own, true);
        }
        is_due
    }

    pub fn is_passed_over(&self, server: ServerId) -> bool {
        self.behind.get(&server).is_some_and(|it| it.is_passed_over)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Stands for the start of the window of a peer that copies the state.
    const COPYING: u64 = u64::MAX;

    /// Whether a peer is passed over after each step, with a patience of 30 s and room for 10
    /// layers. A step has the second, the second of the peer's last report, and where its window
    /// and this server's start.
    fn passed_over<const N: usize>(steps: [(u64, u64, u64, u64); N]) -> [bool; N] {
        let (mut laggards, server, epoch) = (Laggards::default(), ServerId(2), Instant::now());
        let at = |second| epoch + Duration::from_secs(second);
        steps.map(|(now, heard, start, own)| {
            let start = (start != COPYING).then_some(BlockNumber(start));
            let window = Window { server, start, heard_at: at(heard) };
            let too_much = |after: BlockNumber| own - after.0 > 10;
            laggards.judge(window, BlockNumber(own), Duration::from_secs(30), too_much, at(now));
            laggards.is_passed_over(server)
        })
    }

    #[test]
    fn a_laggard_is_passed_over_only_once_it_is_both_late_and_costly() {
        let costly_first = [(0, 0, 5, 50), (29, 29, 5, 90), (30, 30, 5, 90)];
        assert_eq!(passed_over(costly_first), [false, false, true]);
        let late_first = [(0, 0, 5, 6), (500, 500, 5, 15), (501, 501, 5, 16)];
        assert_eq!(passed_over(late_first), [false, false, true]);
    }

    #[test]
    fn a_peer_that_keeps_pace_or_has_not_been_heard_since_is_no_laggard() {
        let keeps_pace = [(0, 0, 0, 50), (20, 20, 50, 100), (40, 40, 100, 150), (60, 60, 150, 200)];
        assert_eq!(passed_over(keeps_pace), [false; 4]);
        let own_pause = [(0, 0, 5, 6), (60, 0, 5, 90), (61, 61, 90, 91)];
        assert_eq!(passed_over(own_pause), [false; 3]);
    }

    #[test]
    fn a_laggard_counts_again_once_it_is_where_the_window_was_as_it_was_passed_over() {
        let steps = [(0, 0, 5, 6), (30, 30, 5, 50), (31, 31, 49, 51), (32, 32, 50, 70)];
        assert_eq!(passed_over(steps), [false, true, true, false]);
    }

    #[test]
    fn a_peer_that_copies_the_state_is_no_laggard_until_it_has_kept_pace() {
        let steps = [
            ((0, 0, 5, 6), false),
            ((30, 30, 5, 50), true),
            ((31, 31, COPYING, 51), false),
            ((200, 200, COPYING, 220), false),
            ((201, 201, 50, 221), false),
            ((250, 250, 150, 270), false),
            ((280, 280, 221, 300), false),
            ((312, 312, 290, 332), false),
            ((320, 320, 300, 340), false),
            ((335, 335, 340, 355), false),
            ((365, 365, 340, 385), true),
        ];
        assert_eq!(passed_over(steps.map(|step| step.0)), steps.map(|step| step.1));
    }
}
