//! Histograms of durations, and their percentiles.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Durations, kept to within 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

/// Percentiles in milliseconds. All are 0 if nothing was measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
    /// Some of what was timed never finished, and entered with the time until it failed or was
    /// given up. The true figures are then at least these.
    pub lower_bound: bool,
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(2).expect("two digits are a supported precision"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration, count: u64) {
        self.record_us(latency.as_micros() as u64, count);
    }

    fn record_us(&mut self, micros: u64, count: u64) {
        if count > 0 {
            self.0.record_n(micros.min(u32::MAX.into()), count).expect("the histogram resizes");
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes");
    }

    pub fn percentiles(&self) -> Percentiles {
        let at = |quantile| self.0.value_at_quantile(quantile) as f64 / 1e3;
        Percentiles { p50: at(0.5), p99: at(0.99), max: at(1.0), lower_bound: false }
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Self {
        let mut latencies = Self::default();
        counts.into_iter().for_each(|(micros, count)| latencies.record_us(micros, count));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.0.iter_recorded();
        buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}

impl Percentiles {
    /// The exact percentiles, by nearest rank.
    pub fn of(durations: impl IntoIterator<Item = Duration>) -> Self {
        let mut sorted: Vec<Duration> = durations.into_iter().collect();
        sorted.sort();
        let at = |percent: usize| {
            let rank = (sorted.len() * percent).div_ceil(100);
            rank.checked_sub(1).map_or(0.0, |place| millis(sorted[place]))
        };
        Self { p50: at(50), p99: at(99), max: at(100), lower_bound: false }
    }

    pub(crate) fn lower_bound_if(self, lower_bound: bool) -> Self {
        Self { lower_bound, ..self }
    }
}

/// Milliseconds, rounded to the microsecond.
pub fn millis(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}
