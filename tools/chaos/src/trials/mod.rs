//! Many short trials of one damaged disk each.
//!
//! Starting a cluster costs several times as much as a trial, so a *series* of consecutive seeds
//! shares one. A series ends at its first failure, and its other seeds get a new cluster.

mod summary;
mod trial;

pub use summary::{Failure, Summary};

use crate::{damage::Damage, runs::shorten_leases, testbed::Testbed};
use anyhow::{Context, Result};
use forkwood_cluster::local::LocalOptions;
use forkwood_server::ServerConfig;
use forkwood_trees::{Genesis, HashFunction, Seed};
use futures::{StreamExt, stream};
use std::{ops::Range, path::PathBuf, sync::Arc};
use summary::Record;
use trial::Trial;

const SERIES_LENGTH: u64 = 25;
const HISTORY_BLOCKS: u64 = 2;
const WHOLE_LEAVES: u64 = 3000;
/// Enough for the large trees to have several extents.
const SPREAD_LEAVES: u64 = 14_000;
/// A pass then begins every few seconds, and finds the damage that no read has met.
const SCRUB_BYTES_PER_S: u64 = 64 << 20;
/// A server starts threads by its memory, and a series runs beside many others.
const MEMORY_BYTES: u64 = 1 << 30;

pub struct Trials {
    /// The `forkwood` binary.
    pub program: PathBuf,
    /// Each cluster gets a directory in here, which stays if one of its trials fails.
    pub dir: PathBuf,
    pub seeds: Range<u64>,
    pub damages: Vec<Damage>,
    /// With any, each cluster has so many archives, and the damage hits the history of one.
    pub archives: u64,
    pub hash: HashFunction,
    /// How many clusters run at once.
    pub at_once: usize,
}

impl Trials {
    /// `log` is told of each failure as it comes.
    pub async fn run(self, log: fn(&str)) -> Result<Summary> {
        let (this, mut summary) = (Arc::new(self), Summary::default());
        let Range { start, end } = this.seeds;
        let series = (start / SERIES_LENGTH..end.div_ceil(SERIES_LENGTH)).map(|series| {
            let first = series * SERIES_LENGTH;
            let this = this.clone();
            let seeds = first.max(start)..end.min(first + SERIES_LENGTH);
            async move { tokio::spawn(async move { this.run_series(seeds, log).await }).await? }
        });
        let mut series = stream::iter(series).buffer_unordered(this.at_once);
        while let Some(records) = series.next().await {
            records?.into_iter().for_each(|record| summary.add(record));
        }
        summary.failures.sort_by_key(|failure| failure.seed);
        Ok(summary)
    }

    async fn run_series(&self, mut seeds: Range<u64>, log: fn(&str)) -> Result<Vec<Record>> {
        let mut records: Vec<Record> = Vec::new();
        while !seeds.is_empty() {
            let dir = self.dir.join(format!("from-seed-{}", seeds.start));
            let ended = self.run_until_a_failure(&dir, seeds.clone()).await;
            records.extend(ended.with_context(|| format!("in {}", dir.display()))?);
            let last = records.last().context("a cluster ran no trial")?;
            seeds.start = last.seed + 1;
            match &last.failure {
                Some(failure) => log(&failure.to_string()),
                None => std::fs::remove_dir_all(dir)?,
            }
        }
        Ok(records)
    }

    async fn run_until_a_failure(
        &self,
        dir: &std::path::Path,
        seeds: Range<u64>,
    ) -> Result<Vec<Record>> {
        let layout = LocalOptions {
            archives: self.archives,
            ..layout_of(seeds.start / SERIES_LENGTH, self.hash)
        };
        let testbed =
            Testbed::start(&self.program, dir, &layout, |it| configure(it, &layout)).await?;
        let (mut records, mut is_stuck) = (Vec::new(), false);
        for seed in seeds {
            let mut trial = Trial::draw(&testbed, &layout, seed, &self.damages);
            let ended = trial.run().await;
            records.push(trial.record);
            if let Err(error) = ended {
                testbed.probe.stuck(format!("{error:#}"));
                is_stuck = true;
                break;
            }
        }
        let report = if is_stuck { testbed.conclude().await } else { testbed.finish(None).await }?;
        summary::assign(&report, &mut records);
        Ok(records)
    }
}

/// Whole and spread take turns.
fn layout_of(series: u64, hash: HashFunction) -> LocalOptions {
    let is_whole = series.is_multiple_of(2);
    let (holders, leaves) = if is_whole { (0, WHOLE_LEAVES) } else { (4, SPREAD_LEAVES) };
    LocalOptions {
        voters: 3,
        followers: u64::from(is_whole || series % 4 == 1),
        holders,
        genesis: Genesis { seed: Some(Seed { seed: series, leaves }), ..Genesis::default() }
            .with_hash(hash),
        history_blocks: HISTORY_BLOCKS,
        ..LocalOptions::default()
    }
}

fn configure(config: &mut ServerConfig, layout: &LocalOptions) {
    if layout.holders > 0 {
        shorten_leases(config);
    }
    config.limits.scrub_bytes_per_s = Some(SCRUB_BYTES_PER_S);
    config.limits.memory_bytes = Some(MEMORY_BYTES);
}
