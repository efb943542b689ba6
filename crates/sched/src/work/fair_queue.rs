//! Fair queueing between clients: by start time, or by finish time where the work's size is known.
//!
//! Long steps of one size thus end one after another. Sharing the cores evenly would end them all
//! when the last ends here.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A job keeps a bulk thread, and so its caches, for this long before it queues again.
pub(crate) const QUANTUM_NS: u64 = 2_000_000;

/// Many jobs of one request, which is of no use until all are done.
#[derive(Default)]
pub(crate) struct LongStep {
    /// The CPU time that they are expected to take.
    pub cost_ns: AtomicU64,
    /// The start time of the first.
    start_ns: OnceLock<u64>,
}

/// Each client has a clock that runs while it is served, and a client that was away rejoins at the
/// present, so it can save nothing up.
pub(crate) struct FairQueue<T> {
    /// By whether it has a clock, by finish time, and by arrival. Each has its start time.
    waiting: BTreeMap<(bool, u64, u64), (u64, T)>,
    /// The start time and the arrival of each that has a clock.
    starts: BTreeSet<(u64, u64)>,
    arrivals: u64,
    now_ns: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { waiting: BTreeMap::new(), starts: BTreeSet::new(), arrivals: 0, now_ns: 0 }
    }
}

impl<T> FairQueue<T> {
    /// A job without a clock goes first. One of a `step` that has overrun goes by its start time.
    pub fn push(&mut self, clock_ns: Option<&AtomicU64>, step: Option<&LongStep>, job: T) {
        let start = clock_ns.map(|clock| clock.fetch_max(self.now_ns, Relaxed).max(self.now_ns));
        self.arrivals += 1;
        self.starts.extend(start.map(|start| (start, self.arrivals)));
        let (has_clock, start) = (start.is_some(), start.unwrap_or(0));
        let finish =
            step.map_or(0, |it| it.start_ns.get_or_init(|| start) + it.cost_ns.load(Relaxed));
        self.waiting.insert((has_clock, finish.max(start), self.arrivals), (start, job));
    }

    pub fn has(&self, is_eligible: impl Fn(&T) -> bool) -> bool {
        self.waiting.values().any(|(_, job)| is_eligible(job))
    }

    /// Takes the first job that is eligible.
    pub fn pop(&mut self, is_eligible: impl Fn(&T) -> bool) -> Option<T> {
        let ((has_clock, _, arrival), (start, job)) =
            self.waiting.extract_if(.., |_, (_, job)| is_eligible(job)).next()?;
        if let Some(&(least, _)) = self.starts.first().filter(|_| has_clock) {
            // The present is that of the client that has had least, even if it was passed over. It
            // also moves as that clock would with equal shares, or newcomers would always go first.
            self.now_ns = least.max(self.now_ns + QUANTUM_NS / self.starts.len() as u64);
            self.starts.remove(&(start, arrival));
        }
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Serves `turns` jobs that each queue again, and counts them by client.
    fn serve(queue: &mut FairQueue<usize>, clocks: &[AtomicU64; 2], turns: usize) -> [usize; 2] {
        let mut served = [0; 2];
        for _ in 0..turns {
            let client = queue.pop(|_| true).unwrap();
            served[client] += 1;
            clocks[client].fetch_add(QUANTUM_NS, Relaxed);
            queue.push(Some(&clocks[client]), None, client);
        }
        served
    }

    #[test]
    fn a_client_gains_nothing_by_more_jobs_or_by_having_been_away() {
        let (mut queue, clocks) = (FairQueue::default(), <[AtomicU64; 2]>::default());
        (0..10).for_each(|_| queue.push(Some(&clocks[0]), None, 0));
        assert_eq!(serve(&mut queue, &clocks, 1000), [1000, 0]);
        queue.push(Some(&clocks[1]), None, 1);
        let served = serve(&mut queue, &clocks, 1000);
        assert!(served[0].abs_diff(served[1]) <= 20, "{served:?}");
    }

    fn step(quanta: u64) -> LongStep {
        LongStep { cost_ns: (quanta * QUANTUM_NS).into(), ..LongStep::default() }
    }

    /// The turn in which each client ends, given the turn in which it comes and the quanta that
    /// it needs. Over ten are a long step, which is expected to take twice as many.
    fn ends(clients: &[(u64, u64)]) -> Vec<u64> {
        let (mut queue, mut ends) = (FairQueue::default(), vec![0; clients.len()]);
        let clocks: Vec<_> = clients.iter().map(|_| AtomicU64::new(0)).collect();
        let steps: Vec<_> =
            clients.iter().map(|&(_, it)| (it > 10).then(|| step(2 * it))).collect();
        let push = |queue: &mut FairQueue<_>, client: usize, left: u64| {
            queue.push(Some(&clocks[client]), steps[client].as_ref(), (client, left));
        };
        for turn in 0..clients.iter().map(|(_, quanta)| quanta).sum() {
            for client in (0..clients.len()).filter(|&client| clients[client].0 == turn) {
                push(&mut queue, client, clients[client].1);
            }
            let (client, left) = queue.pop(|_| true).unwrap();
            clocks[client].fetch_add(QUANTUM_NS, Relaxed);
            match left {
                1 => ends[client] = turn + 1,
                _ => push(&mut queue, client, left - 1),
            }
        }
        ends
    }

    #[test]
    fn long_steps_end_one_after_another_and_shorter_work_does_not_wait_for_them() {
        assert_eq!(ends(&[(0, 100), (1, 100), (2, 100)]), [100, 200, 300]);
        assert_eq!(ends(&[(0, 100), (1, 100), (2, 100), (30, 5), (40, 20)])[3..], [35, 60]);
    }

    #[test]
    fn a_stream_of_new_clients_does_not_starve_a_long_step() {
        let (mut queue, clock, step) = (FairQueue::default(), AtomicU64::new(0), step(100));
        let join = |queue: &mut FairQueue<_>| queue.push(Some(&AtomicU64::new(0)), None, false);
        queue.push(Some(&clock), Some(&step), true);
        join(&mut queue);
        let turn = |_| {
            let is_long = queue.pop(|_| true).unwrap();
            if is_long {
                clock.fetch_add(QUANTUM_NS, Relaxed);
                queue.push(Some(&clock), Some(&step), true);
            } else {
                join(&mut queue);
            }
            is_long
        };
        let turns: Vec<bool> = (0..500).map(turn).collect();
        // Its wait does not earn it the right to hold them up, either.
        let shares = turns[200..].chunks(10).map(|turns| turns.iter().filter(|it| **it).count());
        assert!(
            shares.clone().all(|share| (3..=5).contains(&share)),
            "{:?}",
            Vec::from_iter(shares)
        );
    }

    #[test]
    fn the_commit_path_goes_before_every_client_and_its_long_steps_last() {
        let mut queue = FairQueue::default();
        queue.push(Some(&AtomicU64::new(0)), None, "client");
        queue.push(None, Some(&step(1)), "long");
        queue.push(None, None, "short");
        let popped = [(); 4].map(|()| queue.pop(|_| true));
        assert_eq!(popped, [Some("short"), Some("long"), Some("client"), None]);
    }
}
