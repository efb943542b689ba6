//! Timings of single operations, on states that they create and remove themselves.

mod access_path;
pub mod archive;
pub mod aztec;
pub mod lifecycle;
pub mod neighbours;
pub mod operations;
mod script_pipe;

use anyhow::Result;
use forkwood_bench::data::{Origin, Recipe, SeededRng};
use forkwood_bench::{Percentiles, Workload};
use forkwood_cluster::local::{LocalCluster, LocalOptions};
use forkwood_trees::{Answer, BlockNumber, Genesis, Seed};
use serde::Serialize;
use std::{path::Path, time::Duration};

/// One measured value.
#[derive(Serialize)]
pub struct Figure {
    pub what: String,
    pub value: f64,
    pub unit: &'static str,
}

impl Figure {
    fn new(what: impl Into<String>, value: f64, unit: &'static str) -> Self {
        let figure = Self { what: what.into(), value, unit };
        eprintln!("{}: {} {unit}", figure.what, three_digits(value));
        figure
    }

    fn median(what: impl Into<String>, times: Vec<Duration>) -> Self {
        Self::new(what, Percentiles::of(times).p50, "ms")
    }
}

pub fn three_digits(value: f64) -> String {
    let decimals = (2.0 - value.abs().log10().floor()).clamp(0.0, 3.0) as usize;
    format!("{value:.decimals$}")
}

/// The state and the sizes that every timing uses.
#[derive(Clone)]
pub struct Setup {
    pub leaves: u64,
    /// In a large write and in a block.
    pub txs: u64,
    pub repeats: u32,
}

impl Setup {
    fn seed(&self) -> Seed {
        Seed { seed: 1, leaves: self.leaves }
    }

    fn genesis(&self) -> Genesis {
        Genesis { seed: Some(self.seed()), ..Genesis::default() }
    }

    async fn cluster(&self, dir: &Path, history_blocks: u64) -> Result<LocalCluster> {
        let local = LocalOptions { history_blocks, ..LocalOptions::default() };
        forkwood_access::setup::start_seeded(dir, self.seed(), local).await
    }
}

/// Makes blocks that share no leaf, so that no timing is that of a cache.
struct Blocks {
    workload: Workload,
    origin: Origin,
    rng: SeededRng,
}

impl Blocks {
    fn new(setup: &Setup, workload: Workload, name: &str) -> Result<Self> {
        Ok(Self {
            workload,
            origin: Origin::new(&setup.genesis())?,
            rng: SeededRng::new(1).named(name),
        })
    }

    fn next(&mut self, base: BlockNumber, txs: u64) -> Recipe {
        Recipe { txs, ..Recipe::new(&self.workload, base, &mut self.rng) }
    }

    fn next_write(&mut self, base: BlockNumber, txs: u64) -> forkwood_trees::Op {
        self.next(base, txs).write(&self.origin, 0..txs).into()
    }
}

/// A timing of a refusal would mean nothing, so any refusal ends the run.
fn accepted(answers: Vec<forkwood_trees::Result<Answer>>) -> Result<Vec<Answer>> {
    Ok(answers.into_iter().collect::<Result<_, _>>()?)
}

async fn timed<T>(work: impl Future<Output = Result<T>>) -> Result<(Duration, T)> {
    let started = std::time::Instant::now();
    let value = work.await?;
    Ok((started.elapsed(), value))
}

/// Runs `spawn` on the first cores that this process may use. A child inherits that limit.
#[cfg(target_os = "linux")]
fn on_cores(cores: usize, spawn: impl FnOnce() -> Result<()>) -> Result<()> {
    use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
    let (allowed, mut chosen) = (sched_getaffinity(None)?, CpuSet::new());
    let usable = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core));
    usable.take(cores).for_each(|core| chosen.set(core));
    sched_setaffinity(None, &chosen)?;
    let spawned = spawn();
    sched_setaffinity(None, &allowed)?;
    spawned
}

#[cfg(not(target_os = "linux"))]
fn on_cores(_: usize, _: impl FnOnce() -> Result<()>) -> Result<()> {
    anyhow::bail!("these timings need Linux, to hold a server to a number of cores")
}
