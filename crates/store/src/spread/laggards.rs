//! Servers that still report but do not follow the chain, and when their permits stop counting.
//!
//! A server's pins are bounded by its own budget. So a laggard is told not by its permit but by the
//! start of its window, which no pin holds back.

use crate::Options;
use forkwood_trees::{BlockNumber, ServerId};
use parking_lot::Mutex;
use std::collections::BTreeMap;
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
pub(super) struct Laggards(BTreeMap<ServerId, Laggard>);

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
    pub start: BlockNumber,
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
        if self.0.get(&window.server).is_some_and(|it| window.start >= it.to_reach) {
            self.0.remove(&window.server);
        }
        if window.start >= own {
            return false;
        }
        let new = Laggard { to_reach: own, since: now, is_passed_over: false };
        let it = self.0.entry(window.server).or_insert(new);
        let is_due =
            !it.is_passed_over && window.heard_at >= it.since + patience && too_much(window.start);
        if is_due {
            (it.to_reach, it.is_passed_over) = (own, true);
        }
        is_due
    }

    pub fn is_passed_over(&self, server: ServerId) -> bool {
        self.0.get(&server).is_some_and(|it| it.is_passed_over)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a peer is passed over after each step, with a patience of 30 s and room for 10
    /// layers. A step has the second, the second of the peer's last report, and where its window
    /// and this server's start.
    fn passed_over<const N: usize>(steps: [(u64, u64, u64, u64); N]) -> [bool; N] {
        let (mut laggards, server, epoch) = (Laggards::default(), ServerId(2), Instant::now());
        let at = |second| epoch + Duration::from_secs(second);
        steps.map(|(now, heard, start, own)| {
            let window = Window { server, start: BlockNumber(start), heard_at: at(heard) };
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
}
