//! Noticing that a server has become sluggish, within a fraction of a second.
//!
//! A request's *transit* is its round trip less the time that the server reports. It does not depend
//! on what the request asks, and it doubles on a machine that its host or its packets slow down. Such
//! spells are often shorter than a slot, so the servers' own probes come too late for them.
//!
//! It also doubles when the client's own machine is slow, and on all servers while they fetch a
//! block. So a sluggish server is left only for one that is [quicker](Mark) at the same time.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The requests whose transits are judged together.
const RUN_REQUESTS: u64 = 32;
/// The runs that say what is usual: about ten blocks' worth, and at least most of one.
const KEPT_RUNS: usize = 96;
const LEAST_RUNS: usize = 8;
/// A run is sluggish at seven fifths of the usual, and this far above it: 0.3 s on a chain of 296.
const LEAST_EXCESS: Duration = Duration::from_millis(1);
/// One stall is no spell, so a transit counts for at most this many times the sluggish one.
const MOST_WEIGHT: u32 = 3;
/// Long enough for the next slot's fork to go elsewhere too.
const SLUGGISH_FOR: Duration = Duration::from_secs(8);

/// One client's runs, on all servers.
#[derive(Default)]
pub(crate) struct UsualTransit {
    runs: VecDeque<Duration>,
    sluggish_from: Option<Duration>,
}

impl UsualTransit {
    /// Whether it has had a run, but too few to judge by, and a quicker server could matter.
    pub fn calls_for_a_comparison(&self) -> bool {
        self.sluggish_from.is_none() && self.runs.front().is_some_and(|run| *run > 2 * LEAST_EXCESS)
    }

    fn add(&mut self, run: Duration) {
        self.runs.truncate(KEPT_RUNS - 1);
        self.runs.push_front(run);
        let mut runs = Vec::from_iter(self.runs.iter().copied());
        let usual = *runs.select_nth_unstable(self.runs.len() / 2).1;
        self.sluggish_from = (runs.len() >= LEAST_RUNS).then_some(sluggish_beside(usual));
    }
}

fn sluggish_beside(transit: Duration) -> Duration {
    (transit * 7 / 5).max(transit + LEAST_EXCESS)
}

/// All of one client's transits to one server, up to some moment.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    count: u64,
    sum: Duration,
}

/// One client's newest transits to one server.
#[derive(Default)]
pub(crate) struct Transits {
    all: Mark,
    run_start: Mark,
    sluggish_at: Option<Instant>,
}

impl Transits {
    pub fn add(&mut self, transit: Duration, usual: &mut UsualTransit, now: Instant) {
        self.all.sum += usual.sluggish_from.map_or(transit, |from| transit.min(MOST_WEIGHT * from));
        self.all.count += 1;
        if self.all.count - self.run_start.count == RUN_REQUESTS
            && let Some(run) = self.mean_since(self.run_start)
        {
            self.run_start = self.all;
            if let Some(from) = usual.sluggish_from {
                self.sluggish_at = (run >= from).then_some(now);
            }
            usual.add(run);
        }
    }

    pub fn mark(&self) -> Mark {
        self.all
    }

    pub fn mean_since(&self, mark: Mark) -> Option<Duration> {
        (self.all.sum - mark.sum).checked_div((self.all.count - mark.count).try_into().ok()?)
    }

    /// Says whether this server has been sluggish since `mark` beside another, whose mean transit
    /// was `other`. If not, it is judged afresh.
    pub fn compare(&mut self, mark: Mark, other: Duration, now: Instant) -> bool {
        let is_worse = self.mean_since(mark).is_some_and(|own| own >= sluggish_beside(other));
        (self.run_start, self.sluggish_at) = (self.all, is_worse.then_some(now));
        is_worse
    }

    pub fn is_sluggish(&self, now: Instant) -> bool {
        self.sluggish_at.is_some_and(|at| now < at + SLUGGISH_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a server is sluggish after `usual_runs` at `usual_us`, and then these transits.
    fn judge(usual_us: u64, usual_runs: usize, then_us: impl IntoIterator<Item = u64>) -> bool {
        let (mut transits, mut usual, now) =
            (Transits::default(), UsualTransit::default(), Instant::now());
        for us in std::iter::repeat_n(usual_us, usual_runs * 32).chain(then_us) {
            transits.add(Duration::from_micros(us), &mut usual, now);
        }
        assert!(!transits.is_sluggish(now + SLUGGISH_FOR));
        transits.is_sluggish(now)
    }

    #[test]
    fn a_run_is_sluggish_if_it_is_longer_than_usual_by_a_share_and_by_enough_to_matter() {
        let after = |(usual_us, us)| judge(usual_us, 8, [us; 32]);
        let pairs = [(3000, 4200), (3000, 4100), (100, 1000), (100, 1100), (150_000, 190_000)];
        assert_eq!(pairs.map(after), [true, false, false, true, false]);
    }

    #[test]
    fn one_stall_or_a_short_history_is_not_enough() {
        assert!(!judge(3000, 8, [3000; 31].into_iter().chain([5_000_000])));
        assert!(!judge(3000, 7, [9000; 32]));
    }

    #[test]
    fn a_good_run_ends_the_spell_and_so_does_a_lasting_change() {
        assert!(!judge(3000, 8, [9000; 32].into_iter().chain([3000; 32])));
        assert!(!judge(3000, 96, std::iter::repeat_n(9000, 50 * 32)));
    }
}
