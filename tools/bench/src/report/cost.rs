//! What the servers spent, from their own status at the edges of the slots.

use forkwood_client::{Client, ServerStatus, proto::Spread};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default)]
pub struct Reading {
    /// Of each server that answered, by id. A holder's is up to a heartbeat old.
    pub statuses: BTreeMap<u64, ServerStatus>,
    /// If holders have taken the base over.
    spread: Option<Spread>,
}

impl Reading {
    pub async fn take(client: Client) -> Self {
        let overview = client.overview().await;
        let statuses = overview.servers.into_iter().filter_map(|row| Some((row.id, row.status?)));
        let spread = overview.spread.filter(|it| it.floor.is_some_and(|floor| floor.quorum > 0));
        Self { statuses: statuses.collect(), spread }
    }

    pub fn sum(&self, of: impl Fn(&ServerStatus) -> u64) -> u64 {
        self.statuses.values().map(of).sum()
    }

    /// The size of one copy of the base, which may be spread over several servers.
    pub fn bytes_of_one_base(&self) -> f64 {
        if let Some(spread) = &self.spread {
            return spread.copy_bytes as f64;
        }
        let holders = || self.statuses.values().filter(|status| !status.parts.is_empty());
        let held: Vec<_> = holders().flat_map(|status| &status.parts).collect();
        let parts = held.iter().collect::<BTreeSet<_>>().len();
        let bytes: u64 = holders().map(|status| status.base_bytes).sum();
        bytes as f64 * parts as f64 / held.len().max(1) as f64
    }

    /// The newest block whose leaves are in the base. A fork server's top may be folded further.
    pub fn folded(&self) -> u64 {
        let floor = self.spread.as_ref().and_then(|spread| spread.floor);
        floor.map_or_else(|| self.max(|status| status.folded), |floor| floor.fold_to)
    }

    pub fn max(&self, of: impl Fn(&ServerStatus) -> u64) -> u64 {
        self.statuses.values().map(of).max().unwrap_or(0)
    }
}

/// [`growth_by_server`], summed over the servers.
pub fn growth(readings: &[Reading], counter: impl Fn(&ServerStatus) -> f64) -> Vec<f64> {
    let sum = |servers: Vec<f64>| servers.into_iter().fold(0.0, |sum, grown| sum + grown);
    growth_by_server(readings, counter).into_iter().map(sum).collect()
}

/// How much a counter grew from each reading to the next, on each server that the later one has.
///
/// A server that missed a reading is charged at its next one. One that restarted counts from zero
/// again, and what it spent between its last reading and its end is lost.
pub fn growth_by_server(
    readings: &[Reading],
    counter: impl Fn(&ServerStatus) -> f64,
) -> Vec<Vec<f64>> {
    let mut last = BTreeMap::<u64, &ServerStatus>::new();
    let mut grown = Vec::new();
    for reading in readings {
        let mut servers = Vec::new();
        for (id, now) in &reading.statuses {
            servers.push(match last.insert(*id, now) {
                Some(then) if then.uptime_s <= now.uptime_s => {
                    (counter(now) - counter(then)).max(0.0)
                }
                Some(_) => counter(now),
                None => 0.0,
            });
        }
        grown.push(servers);
    }
    grown.into_iter().skip(1).collect()
}
