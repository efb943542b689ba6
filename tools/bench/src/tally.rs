//! What one process counted during one slot, in a form that adds up across processes.

use crate::outcome::{Ended, Kind};
use crate::{latencies::Percentiles, sample::Sample, tails::Finish};
use forkwood_client::Fetches;
use forkwood_trees::{Code, Error};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

const MAX_EXAMPLES: usize = 10;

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

/// The witnesses that validators fetched, in all.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Witnesses {
    pub fetched: u64,
    pub bytes: u64,
    pub checked: u64,
    /// For checking those, executing on them and working out the roots.
    pub check_cpu_s: f64,
}

impl Witnesses {
    pub(crate) fn add_one(&mut self, bytes: u64, check_cpu: Option<Duration>) {
        let check_cpu_s = check_cpu.unwrap_or_default().as_secs_f64();
        self.add(Self { fetched: 1, bytes, checked: check_cpu.is_some().into(), check_cpu_s });
    }

    fn add(&mut self, other: Self) {
        self.fetched += other.fetched;
        self.bytes += other.bytes;
        self.checked += other.checked;
        self.check_cpu_s += other.check_cpu_s;
    }
}

/// Some executions of one kind that ended on one server.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Hosted {
    pub executions: u64,
    pub time: Duration,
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
    /// What the builders' and the validators' views fetched.
    pub fetches: BTreeMap<Kind, Fetched>,
    pub witnesses: Witnesses,
    /// By server id.
    pub hosted: BTreeMap<(u64, Kind), Hosted>,
    pub finishes: Vec<Finish>,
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

    pub fn add_hosted(&mut self, server: u64, kind: Kind, more: Hosted) {
        let hosted = self.hosted.entry((server, kind)).or_default();
        hosted.executions += more.executions;
        hosted.time += more.time;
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
        self.witnesses.add(other.witnesses);
        self.peak_live_forks += other.peak_live_forks;
        self.forks_lost += other.forks_lost;
        self.forks_rebuilt += other.forks_rebuilt;
        for (kind, fetched) in &other.fetches {
            self.fetches.entry(*kind).or_default().add(fetched);
        }
        for (&(server, kind), &hosted) in &other.hosted {
            self.add_hosted(server, kind, hosted);
        }
        self.finishes.extend(&other.finishes);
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
    cpu_time(rustix::time::ClockId::ProcessCPUTime)
}

pub(crate) fn cpu_time(clock: rustix::time::ClockId) -> Duration {
    let time = rustix::time::clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
