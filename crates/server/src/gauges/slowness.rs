//! Whether this server's [probe](crate::gauges::probe) takes much longer than the other servers' do.
//!
//! Each server judges itself and reports the verdict, so that all see the same one.

use forkwood_replica::LoadReport;
use std::time::Duration;

/// A reading is bad at twice the median, and this far above it: 0.6 s on a chain of 296 requests.
const LEAST_EXCESS_US: u32 = 2000;
/// The median falls by at most one part in this many a reading, since that of a few servers jumps.
const MEDIAN_FALL: u32 = 10;
/// Bad time that makes a server slow. Good time pays it off at half the rate. When all machines slow
/// down together, each hears of the others within this.
const MOST_DEBT: Duration = Duration::from_millis(3900);
/// What one reading can count for, so that a single stall is forgiven however long it was.
const LONGEST_READING: Duration = Duration::from_secs(2);
/// How long a server stays slow after its debt was last full. Some machines are slow only while they
/// have clients, so each relapse lengthens that.
const FIRST_REST: Duration = Duration::from_secs(12);
const REST_FACTOR: u32 = 4;
const LONGEST_REST: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct Slowness {
    median_us: u32,
    debt: Duration,
    since_full: Duration,
    /// Zero until it has been slow.
    rest: Duration,
    slow_by_us: u32,
}

impl Slowness {
    /// Takes a reading that covers `span`. Gives what this machine adds to a request if it is slow,
    /// or else 0.
    pub fn judge(&mut self, probe_us: u32, span: Duration, peers: &[LoadReport]) -> u32 {
        let mut all = Vec::from_iter(peers.iter().map(|peer| peer.probe_us).chain([probe_us]));
        let median = *all.select_nth_unstable(peers.len() / 2).1;
        self.median_us = median.max(self.median_us - self.median_us / MEDIAN_FALL);
        let excess_us = probe_us.saturating_sub(self.median_us);
        let is_bad = excess_us >= self.median_us.max(LEAST_EXCESS_US);
        self.since_full += span;
        self.debt = match is_bad {
            true => MOST_DEBT.min(self.debt + span.min(LONGEST_READING)),
            false => self.debt.saturating_sub(span / 2),
        };
        let slow_peers = peers.iter().filter(|peer| peer.is_slow()).count();
        let is_needed = !is_bad && 2 * slow_peers >= peers.len();
        if self.debt == MOST_DEBT {
            if self.slow_by_us == 0 {
                let is_relapse = self.since_full < self.rest + LONGEST_REST;
                let rest = if is_relapse { REST_FACTOR * self.rest } else { Duration::ZERO };
                self.rest = rest.clamp(FIRST_REST, LONGEST_REST);
            }
            (self.since_full, self.slow_by_us) = (Duration::ZERO, excess_us);
        } else if self.since_full >= self.rest || is_needed {
            self.slow_by_us = 0;
        }
        self.slow_by_us
    }

    /// In place of [`Self::judge`], for a time in which the server's own work left its queues no gap.
    /// The probe cannot leave such work out, and a leader has the most of it.
    pub fn excuse(&mut self, span: Duration) -> u32 {
        self.since_full += span;
        self.debt = self.debt.saturating_sub(span / 2);
        if self.since_full >= self.rest {
            self.slow_by_us = 0;
        }
        self.slow_by_us
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const WELL: u32 = 1000;
    const SLOW: u32 = 9000;

    fn peers(probes_us: [u32; 4]) -> [LoadReport; 4] {
        probes_us.map(|probe_us| LoadReport { probe_us, ..<_>::default() })
    }

    /// How many of these seconds end with the server slow.
    fn slow_seconds(it: &mut Slowness, seconds: usize, own_us: u32, peers_us: [u32; 4]) -> usize {
        (0..seconds).filter(|_| it.judge(own_us, SECOND, &peers(peers_us)) > 0).count()
    }

    #[test]
    fn a_machine_is_slow_only_beside_most_others_and_by_enough_to_matter() {
        let of_60 = |own, peers| slow_seconds(&mut Slowness::default(), 60, own, peers);
        assert_eq!(of_60(SLOW, [WELL; 4]), 57);
        assert_eq!(of_60(SLOW, [WELL, WELL, WELL, SLOW]), 57);
        assert_eq!(of_60(SLOW, [WELL, WELL, SLOW, SLOW]), 0);
        assert_eq!(of_60(SLOW, [5000; 4]), 0);
        assert_eq!(of_60(2000, [100; 4]), 0);
        let mut alone = Slowness::default();
        assert!((0..60).all(|_| alone.judge(SLOW, SECOND, &[]) == 0));
    }

    #[test]
    fn one_stall_is_forgiven_and_stalls_that_go_on_are_not() {
        let mut it = Slowness::default();
        let mut stall = || {
            let slow_by_us = it.judge(SLOW, 30 * SECOND, &peers([WELL; 4]));
            slow_seconds(&mut it, 2, WELL, [WELL; 4]);
            slow_by_us
        };
        assert_eq!([stall(), stall(), stall()], [0, 0, SLOW - WELL]);
    }

    #[test]
    fn late_news_that_all_are_slow_makes_nobody_slow() {
        let it = &mut Slowness::default();
        assert_eq!(slow_seconds(it, 3, SLOW, [WELL; 4]) + slow_seconds(it, 60, SLOW, [SLOW; 4]), 0);
    }

    #[test]
    fn a_machine_is_not_slow_beside_others_that_are_as_bad_every_few_seconds() {
        let it = &mut Slowness::default();
        let mut cycle =
            |_| slow_seconds(it, 1, SLOW, [SLOW; 4]) + slow_seconds(it, 5, SLOW, [WELL; 4]);
        assert_eq!([(); 10].map(&mut cycle), [0; 10]);
    }

    #[test]
    fn each_relapse_lengthens_the_rest_until_the_machine_has_long_been_well() {
        let it = &mut Slowness::default();
        let rests = [600, 600, 600, 700, 1300, 600].map(|well_s| {
            slow_seconds(it, 4, SLOW, [WELL; 4]) + slow_seconds(it, well_s, WELL, [WELL; 4])
        });
        assert_eq!(rests, [12, 48, 192, 600, 600, 12]);
    }

    #[test]
    fn excused_time_neither_shortens_a_rest_nor_lengthens_it() {
        let it = &mut Slowness::default();
        slow_seconds(it, 4, SLOW, [WELL; 4]);
        assert_eq!((0..60).filter(|_| it.excuse(SECOND) > 0).count(), 11);
        assert_eq!(slow_seconds(it, 4, SLOW, [WELL; 4]), 1);
    }

    #[test]
    fn a_rest_ends_when_most_servers_would_count_as_slow() {
        let (it, mut peers) = (&mut Slowness::default(), peers([WELL; 4]));
        slow_seconds(it, 4, SLOW, [WELL; 4]);
        let stays_slow = [0, 1].map(|peer| {
            peers[peer].slow_by_us = SLOW;
            it.judge(WELL, SECOND, &peers) > 0
        });
        assert_eq!(stays_slow, [true, false]);
    }
}
