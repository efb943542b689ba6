//! A histogram of durations that every request can add to without taking a lock.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// The buckets' upper bounds. One more bucket takes the rest.
const BOUNDS_US: [u64; 24] = [
    10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 150_000,
    250_000, 350_000, 500_000, 750_000, 1_000_000, 1_500_000, 2_500_000, 4_000_000, 6_000_000,
    12_000_000,
];

#[derive(Default)]
pub(crate) struct Histogram {
    counts: [AtomicU64; BOUNDS_US.len() + 1],
    sum_ns: AtomicU64,
}

/// A histogram's buckets at one moment, or their growth between two.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Counts([u64; BOUNDS_US.len() + 1]);

impl Histogram {
    pub fn observe(&self, time: Duration) {
        let ns = time.as_nanos() as u64;
        self.counts[BOUNDS_US.partition_point(|us| us * 1000 < ns)].fetch_add(1, Relaxed);
        self.sum_ns.fetch_add(ns, Relaxed);
    }

    pub(crate) fn counts(&self) -> Counts {
        Counts(self.counts.each_ref().map(|count| count.load(Relaxed)))
    }

    pub(crate) fn sum_s(&self) -> f64 {
        self.sum_ns.load(Relaxed) as f64 / 1e9
    }
}

impl Counts {
    pub fn since(&self, earlier: &Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] - earlier.0[at]))
    }

    pub fn total(&self) -> u64 {
        self.0.iter().sum()
    }

    /// Each bucket's upper bound in seconds, and its own count.
    pub fn buckets(&self) -> Vec<(f64, u64)> {
        let bounds = BOUNDS_US.iter().map(|&us| us as f64 / 1e6).chain([f64::INFINITY]);
        bounds.zip(self.0).collect()
    }

    /// Interpolates within a bucket, as Prometheus does. `None` if nothing was observed.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        let mut rank = share * self.total() as f64;
        let mut low_s = 0.0;
        for (high_s, count) in self.buckets() {
            if count > 0 && rank <= count as f64 {
                let width_s = if high_s.is_finite() { high_s - low_s } else { 0.0 };
                return Some(1e3 * (low_s + width_s * rank / count as f64));
            }
            rank -= count as f64;
            low_s = high_s;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_cover_only_the_chosen_period() {
        let histogram = Histogram::default();
        histogram.observe(Duration::from_secs(60));
        let before = histogram.counts();
        assert_eq!(before.quantile_ms(0.5), Some(12_000.0));
        assert_eq!(before.since(&before).quantile_ms(0.5), None);
        (0..98).for_each(|_| histogram.observe(Duration::from_millis(1)));
        (0..2).for_each(|_| histogram.observe(Duration::from_millis(80)));
        let period = histogram.counts().since(&before);
        assert!((0.5..=1.0).contains(&period.quantile_ms(0.5).unwrap()));
        assert!((50.0..=100.0).contains(&period.quantile_ms(0.99).unwrap()));
    }
}
