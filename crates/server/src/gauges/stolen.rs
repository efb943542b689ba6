//! How much of this machine's time its host takes, and which servers validators should avoid for it.
//!
//! A slot ends with its last validators. A server from which much is stolen is half again as slow
//! with two of them as a quiet one with thirty, long before its probe makes it [slow](super::slowness).
//! Unlike requests' own times, the figure needs no clients, so none is spent on finding a recovery.

use forkwood_replica::LoadReport;
use forkwood_trees::ServerId;
use std::{collections::BTreeMap, path::Path};

/// What is left of the sums after each reading, a second apart: they cover about two slots.
const KEPT_SHARE: f64 = 0.9;
/// It is added to the busy ticks, so that a few on an idle machine say nothing.
const LEAST_TICKS: f64 = 50.0;
/// A server is avoided from this much over the quiet ones' figure, and from twice that figure.
const LEAST_EXCESS_PERCENT: u32 = 15;
/// The rest must have a core for so many validators. No more than that were seen to cost nothing.
const REGULARS_PER_CORE: u64 = 4;
/// What a percent adds to a request (journal/stolen-servers.md).
const US_PER_PERCENT: u32 = 20;
/// More would send away the clients on its own machine, which suffer alike wherever they go.
const MOST_PERCENT: u32 = 500;

#[derive(Default)]
pub(crate) struct Stolen {
    last: Option<Ticks>,
    recent: Ticks,
}

#[derive(Clone, Copy, Default)]
struct Ticks {
    busy: f64,
    stolen: f64,
}

impl Stolen {
    /// The stolen time for every 100 that the cores have run. 0 if the system does not say.
    pub fn read(&mut self, proc_stat: &Path) -> u32 {
        if let Some(now) = std::fs::read_to_string(proc_stat).ok().as_deref().and_then(parse) {
            let last = self.last.replace(now).unwrap_or(now);
            let Ticks { busy, stolen } = &mut self.recent;
            *busy = *busy * KEPT_SHARE + (now.busy - last.busy).max(0.0);
            *stolen = *stolen * KEPT_SHARE + (now.stolen - last.stolen).max(0.0);
        }
        (100.0 * self.recent.stolen / (self.recent.busy + LEAST_TICKS)) as u32
    }
}

fn parse(proc_stat: &str) -> Option<Ticks> {
    let words = proc_stat.strip_prefix("cpu ")?.split_whitespace().take(8);
    let ticks: Vec<f64> = words.map(|it| it.parse().ok()).collect::<Option<_>>()?;
    let [user, nice, system, _idle, _iowait, irq, softirq, stolen] = ticks.try_into().ok()?;
    Some(Ticks { busy: user + nice + system + irq + softirq, stolen })
}

/// Those of the `servers` for validators that they should avoid, with what each adds to a request
/// in µs. The worst go first, and half of them always stay.
pub(crate) fn avoided(
    mut servers: Vec<(ServerId, &LoadReport)>,
    regulars: u64,
) -> BTreeMap<ServerId, u32> {
    servers.sort_by_key(|(id, it)| (it.stolen_percent, *id));
    let quiet = servers.get(servers.len() / 4).map_or(0, |(_, it)| it.stolen_percent);
    let mut cores: u64 = servers.iter().map(|(_, it)| u64::from(it.cores)).sum();
    let avoid = |(id, it): &(ServerId, &LoadReport)| {
        cores -= u64::from(it.cores);
        let excess = it.stolen_percent.saturating_sub(quiet);
        (excess >= quiet.max(LEAST_EXCESS_PERCENT) && cores * REGULARS_PER_CORE >= regulars)
            .then(|| (*id, excess.min(MOST_PERCENT) * US_PER_PERCENT))
    };
    servers.iter().rev().take(servers.len() / 2).map_while(avoid).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of servers 0, 1, ... with eight cores each.
    fn avoided_of(stolen_percents: &[u32], regulars: u64) -> Vec<u64> {
        let report = |&stolen_percent| LoadReport { stolen_percent, cores: 8, ..<_>::default() };
        let reports = Vec::from_iter(stolen_percents.iter().map(report));
        let servers = (0..).map(ServerId).zip(&reports).collect();
        avoided(servers, regulars).into_keys().map(|id| id.0).collect()
    }

    #[test]
    fn the_worst_are_avoided_while_half_stay_and_have_room() {
        let percents = [2, 90, 1, 50, 30, 40, 3, 60];
        assert_eq!(avoided_of(&percents, 0), [1, 3, 5, 7]);
        assert_eq!(avoided_of(&percents, 6 * 32), [1, 7]);
        assert!(avoided_of(&percents, 7 * 32 + 1).is_empty());
    }

    #[test]
    fn none_is_avoided_for_a_little_or_for_what_all_suffer() {
        assert!(avoided_of(&[0, 0, 14, 14], 0).is_empty());
        assert!(avoided_of(&[50, 60, 90, 119], 0).is_empty());
        assert!(avoided_of(&[900], 0).is_empty() && avoided_of(&[], 0).is_empty());
    }

    #[test]
    fn the_figure_follows_the_last_seconds_and_not_the_time_since_boot() {
        let (file, mut it) = (tempfile::NamedTempFile::new().unwrap(), Stolen::default());
        let (mut busy, mut stolen) = (1000, 900_000);
        let mut after = |seconds, stolen_ticks| {
            let second = |_| {
                (busy, stolen) = (busy + 100, stolen + stolen_ticks);
                let text = format!("cpu  {busy} 0 {busy} 77777 5 0 0 {stolen} 0 0\ncpu0 1 2\n");
                std::fs::write(&file, text).unwrap();
                it.read(file.path())
            };
            Vec::from_iter((0..seconds).map(second)).pop().unwrap()
        };
        assert_eq!([after(1, 0), after(60, 100), after(30, 0)], [0, 48, 2]);
    }
}
