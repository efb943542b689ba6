//! What one process counted during one slot, in a form that adds up across processes.

use crate::audit::Sample;
use crate::meter::{Ended, Kind};
use forkwood_client::Fetches;
use forkwood_trees::{Code, Error};
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

const MAX_EXAMPLES: usize = 10;

/// Durations, kept to within 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

/// In milliseconds. All are 0 if nothing was measured.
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
}

impl Ended {
    pub fn percentiles(&self) -> Percentiles {
        let at = |quantile| self.latencies.0.value_at_quantile(quantile) as f64 / 1e3;
        let lower_bound = self.refused + self.abandoned > 0;
        Percentiles { p50: at(0.5), p99: at(0.99), max: at(1.0), lower_bound }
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
    /// Exact, by nearest rank.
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

/// To the microsecond.
pub fn millis(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

/// What the views of some executions fetched from the servers, in all.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fetched {
    pub executions: u64,
    pub round_trips: u64,
    pub keys: u64,
    /// Reads that waited for a server.
    pub misses: u64,
}

impl Fetched {
    pub(crate) fn add_run(&mut self, Fetches { round_trips, keys, misses }: Fetches) {
        self.add(&Self { executions: 1, round_trips, keys, misses });
    }

    fn add(&mut self, other: &Self) {
        self.executions += other.executions;
        self.round_trips += other.round_trips;
        self.keys += other.keys;
        self.misses += other.misses;
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub operations: BTreeMap<Kind, Ended>,
    pub late_builders: u64,
    pub reads: u64,
    pub writes: u64,
    pub bulk_writes: u64,
    pub replays: u64,
    pub peak_live_forks: u64,
    pub forks_lost: u64,
    pub forks_rebuilt: u64,
    /// Of the builders' and the validators' views.
    pub fetches: BTreeMap<Kind, Fetched>,
    pub refusals: BTreeMap<Code, u64>,
    /// The first message that came with each code.
    pub refusal_examples: BTreeMap<Code, String>,
    pub wrong: u64,
    pub wrong_examples: Vec<String>,
    pub generator_cpu: Duration,
    pub samples: Vec<Sample>,
}

impl Tally {
    pub fn percentiles(&self, kind: Kind) -> Percentiles {
        self.operations.get(&kind).map(Ended::percentiles).unwrap_or_default()
    }

    pub fn refused(&mut self, error: &Error) {
        *self.refusals.entry(error.code).or_default() += 1;
        self.refusal_examples.entry(error.code).or_insert_with(|| error.message.clone());
        match error.code {
            Code::ForkNotFound => self.forks_lost += 1,
            // The generator asks nothing malformed, repeats no key and names only real blocks.
            Code::DuplicateKey | Code::NoCheckpoint | Code::BlockNotFound => {
                self.found_wrong(format!("a valid request was refused: {error}"));
            }
            _ => {}
        }
    }

    pub fn found_wrong(&mut self, what: String) {
        self.wrong += 1;
        if self.wrong_examples.len() < MAX_EXAMPLES {
            self.wrong_examples.push(format!("{what:.600}"));
        }
    }

    /// Adds everything but the samples.
    pub fn add(&mut self, other: &Self) {
        for (kind, ended) in &other.operations {
            self.operations.entry(*kind).or_default().add(ended);
        }
        self.late_builders += other.late_builders;
        self.reads += other.reads;
        self.writes += other.writes;
        self.bulk_writes += other.bulk_writes;
        self.replays += other.replays;
        self.peak_live_forks += other.peak_live_forks;
        self.forks_lost += other.forks_lost;
        self.forks_rebuilt += other.forks_rebuilt;
        for (kind, fetched) in &other.fetches {
            self.fetches.entry(*kind).or_default().add(fetched);
        }
        for (code, count) in &other.refusals {
            *self.refusals.entry(*code).or_default() += count;
        }
        for (code, message) in &other.refusal_examples {
            self.refusal_examples.entry(*code).or_insert_with(|| message.clone());
        }
        self.wrong += other.wrong;
        let room = MAX_EXAMPLES.saturating_sub(self.wrong_examples.len());
        self.wrong_examples.extend(other.wrong_examples.iter().take(room).cloned());
        self.generator_cpu += other.generator_cpu;
    }
}

/// The CPU time that this process has used, in user and kernel mode.
pub fn process_cpu() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
