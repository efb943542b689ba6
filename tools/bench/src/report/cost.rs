//! What the servers spent, from their own status at the edges of the slots.

use forkwood_client::{Client, ServerStatus, proto::Spread};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

#[derive(Clone, Debug, Default)]
pub struct Reading {
    /// Of each server that answered, by id. A holder's is up to a heartbeat old.
    pub statuses: BTreeMap<u64, ServerStatus>,
    /// If holders have taken the base over.
    spread: Option<Spread>,
    /// When the answer came.
    came: Option<Instant>,
}

impl Reading {
    pub async fn take(client: Client) -> Self {
        let overview = client.overview().await;
        let statuses = overview.servers.into_iter().filter_map(|row| Some((row.id, row.status?)));
        let spread = overview.spread.filter(|it| it.floor.is_some_and(|floor| floor.quorum > 0));
        Self { statuses: statuses.collect(), spread, came: Some(Instant::now()) }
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
/// A server that missed a reading is charged at its next one, and a status that is older than an
/// earlier reading's adds nothing. One that restarted counts from zero again, and what it spent
/// between its last reading and its end is lost.
pub fn growth_by_server(
    readings: &[Reading],
    counter: impl Fn(&ServerStatus) -> f64,
) -> Vec<Vec<f64>> {
    let mut newest = BTreeMap::<u64, Heard>::new();
    let mut grown = Vec::new();
    for reading in readings {
        let mut servers = Vec::new();
        for (id, status) in &reading.statuses {
            let now = Heard { status, at: reading.came };
            let then = newest.entry(*id).or_insert(now);
            servers.push(if now.follows_a_restart(then) {
                *then = now;
                counter(status)
            } else if status.uptime_s > then.status.uptime_s {
                (counter(status) - counter(std::mem::replace(then, now).status)).max(0.0)
            } else {
                0.0
            });
        }
        grown.push(servers);
    }
    grown.into_iter().skip(1).collect()
}

#[derive(Clone, Copy)]
struct Heard<'a> {
    status: &'a ServerStatus,
    at: Option<Instant>,
}

impl Heard<'_> {
    /// A lower uptime proves nothing, since the readings that wait out a pause are answered in any
    /// order. And in a container every process has the same id.
    fn follows_a_restart(&self, then: &Self) -> bool {
        let between = self.at.zip(then.at).map(|(now, then)| now - then).unwrap_or_default();
        let is_younger = self.status.uptime_s < then.status.uptime_s.min(between.as_secs_f64());
        is_younger || self.status.pid != then.status.pid
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    /// Each reading is when it came, and the server's process, uptime and CPU time.
    fn cpu_of(readings: &[(u64, u32, f64, f64)]) -> Vec<f64> {
        let zero = Instant::now();
        let reading = |&(came_s, pid, uptime_s, cpu_s)| Reading {
            statuses: [(1, ServerStatus { pid, uptime_s, cpu_s, ..<_>::default() })].into(),
            spread: None,
            came: Some(zero + Duration::from_secs(came_s)),
        };
        growth(&Vec::from_iter(readings.iter().map(reading)), |status| status.cpu_s)
    }

    #[test]
    fn readings_that_are_answered_out_of_order_charge_nothing_twice() {
        let readings =
            [(0, 7, 60.0, 20.0), (5, 7, 65.0, 23.0), (5, 7, 64.9, 22.0), (6, 7, 66.0, 24.0)];
        assert_eq!(cpu_of(&readings), [3.0, 0.0, 1.0]);
    }

    #[test]
    fn a_server_that_restarted_counts_from_zero() {
        assert_eq!(cpu_of(&[(0, 1, 60.0, 20.0), (6, 1, 4.0, 2.0), (7, 1, 5.0, 3.0)]), [2.0, 1.0]);
        assert_eq!(cpu_of(&[(0, 7, 1.0, 1.0), (6, 8, 4.0, 2.0)]), [2.0]);
    }
}
