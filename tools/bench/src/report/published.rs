//! What the servers did between a block's publication and its commit, from their own counters.

use super::cost::{Reading, growth_by_server};
use crate::{split::mean, tails::Tail};
use forkwood_client::ServerStatus;
use serde::Serialize;
use std::collections::BTreeSet;

/// When one step ended, counted from the block's announcement on each server.
#[derive(Clone, Debug, Serialize)]
pub struct ServerStep {
    /// `origin`, `runner` or `fetcher`.
    pub part: String,
    pub step: String,
    /// How many servers took it in a slot.
    pub servers: f64,
    pub mean_ms: f64,
    /// The means over the slots of when half of those servers had ended it, nine tenths, and all.
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub slowest_ms: f64,
}

/// By part, and then in the order in which they ended.
pub(super) fn server_steps(readings: &[Reading]) -> Vec<ServerStep> {
    let statuses = readings.iter().flat_map(|reading| reading.statuses.values());
    let names = statuses.flat_map(|status| status.counters.keys());
    let steps = names.filter_map(|name| name.strip_prefix("published.")?.strip_suffix(".us"));
    let steps = BTreeSet::from_iter(steps).into_iter().filter_map(|name| step(readings, name));
    let mut steps = Vec::from_iter(steps);
    steps.sort_by(|a, b| a.part.cmp(&b.part).then(a.mean_ms.total_cmp(&b.mean_ms)));
    steps
}

/// `None` if no server took it during the run.
fn step(readings: &[Reading], name: &str) -> Option<ServerStep> {
    let [counts, sums_us] = ["count", "us"].map(|unit| {
        let counter = format!("published.{name}.{unit}");
        let read = |status: &ServerStatus| status.counters.get(&counter).map_or(0.0, |n| *n as f64);
        growth_by_server(readings, read)
    });
    let of_slot = |(counts, sums_us): (&Vec<f64>, &Vec<f64>)| {
        let took = counts.iter().zip(sums_us).filter(|(count, _)| **count > 0.0);
        Vec::from_iter(took.map(|(count, sum_us)| sum_us / count / 1e3))
    };
    let slots = Vec::from_iter(counts.iter().zip(&sums_us).map(of_slot));
    let (part, step) = name.split_once('.').filter(|_| slots.iter().any(|ms| !ms.is_empty()))?;
    let tail = Tail::mean(slots.iter().cloned().map(Tail::of));
    Some(ServerStep {
        part: part.into(),
        step: step.into(),
        servers: mean(counts.iter().map(|slot| slot.iter().sum())),
        mean_ms: mean(slots.concat().into_iter()),
        p50_ms: tail.p50_ms,
        p90_ms: tail.p90_ms,
        slowest_ms: tail.last_ms,
    })
}
