//! What the servers spent, from their own status at the edges of the slots.

use forkwood_client::{Client, ServerStatus};
use std::collections::{BTreeMap, BTreeSet};

/// The status of each server that answered, by id.
#[derive(Clone, Debug, Default)]
pub struct Reading(pub BTreeMap<u64, ServerStatus>);

impl Reading {
    pub async fn take(client: Client) -> Self {
        let statuses = client.status().await.into_iter().flat_map(|(_, status)| status);
        Self(statuses.map(|status| (status.id, status)).collect())
    }

    pub fn sum(&self, of: impl Fn(&ServerStatus) -> u64) -> u64 {
        self.0.values().map(of).sum()
    }

    /// The size of one copy of the base, which may be spread over several servers.
    pub fn bytes_of_one_base(&self) -> f64 {
        let holders = || self.0.values().filter(|status| !status.parts.is_empty());
        let held: Vec<_> = holders().flat_map(|status| &status.parts).collect();
        let parts = held.iter().collect::<BTreeSet<_>>().len();
        let bytes: u64 = holders().map(|status| status.base_bytes).sum();
        bytes as f64 * parts as f64 / held.len().max(1) as f64
    }

    pub fn max(&self, of: impl Fn(&ServerStatus) -> u64) -> u64 {
        self.0.values().map(of).max().unwrap_or(0)
    }
}

/// How much a counter grew from each reading to the next, summed over the servers.
///
/// A server that missed a reading is charged at its next one. One that restarted counts from zero
/// again, and what it spent between its last reading and its end is lost.
pub fn growth(readings: &[Reading], counter: impl Fn(&ServerStatus) -> f64) -> Vec<f64> {
    let mut last = BTreeMap::<u64, &ServerStatus>::new();
    let mut grown = Vec::new();
    for reading in readings {
        let mut sum = 0.0;
        for (id, now) in &reading.0 {
            sum += match last.insert(*id, now) {
                Some(then) if then.uptime_s <= now.uptime_s => {
                    (counter(now) - counter(then)).max(0.0)
                }
                Some(_) => counter(now),
                None => 0.0,
            };
        }
        grown.push(sum);
    }
    grown.into_iter().skip(1).collect()
}
