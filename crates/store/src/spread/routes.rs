//! Which holders to ask for which parts: the nearest that is well, and then the others.

use super::Spread;
use super::batcher::{Batcher, Health};
use crate::base::parts::PartSet;
use crate::peers::Report;
use forkwood_trees::ServerId;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A holder of another copy must be this much nearer to be asked first. Within the noise, servers
/// keep to their own copies, which spreads the load evenly.
const OTHER_COPY_FACTOR: f32 = 1.1;
const OTHER_COPY_MARGIN: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct Routes(Vec<Route>);

/// Parts that have the same holders.
struct Route {
    parts: PartSet,
    /// The best first.
    holders: Vec<Arc<Batcher>>,
}

/// What is known of another server that holds parts.
pub(super) struct Holder<'a> {
    pub report: &'a Report,
    pub batcher: &'a Arc<Batcher>,
    /// Whether its next report is overdue.
    pub is_late: bool,
}

impl Routes {
    pub fn new(spread: &Spread, mut holders: Vec<Holder>) -> Self {
        holders.sort_by_cached_key(|holder| {
            let copies_away = holder.report.copy.wrapping_sub(spread.copy);
            let distance = match (holder.batcher.distance(), copies_away) {
                (distance, 0) => distance.unwrap_or_default(),
                (Some(distance), _) => distance.mul_f32(OTHER_COPY_FACTOR) + OTHER_COPY_MARGIN,
                (None, _) => Duration::MAX,
            };
            let is_indexing =
                holder.report.held.keys().any(|&at| !holder.report.indexed.contains(at));
            (holder.is_late, is_indexing, distance, copies_away)
        });
        let mut routes: Vec<Route> = Vec::new();
        for part in spread.part_ids() {
            let of_part = holders.iter().filter(|holder| holder.report.held.contains_key(&part));
            let of_part: Vec<_> = of_part.map(|holder| holder.batcher.clone()).collect();
            let ids =
                |batchers: &[Arc<Batcher>]| Vec::from_iter(batchers.iter().map(|it| it.holder));
            match routes.iter_mut().find(|route| ids(&route.holders) == ids(&of_part)) {
                Some(route) => route.parts.insert(part),
                None => routes.push(Route { parts: PartSet::from_iter([part]), holders: of_part }),
            }
        }
        Self(routes)
    }

    /// For each of `parts`, the best holder that is not among `asked` and is no worse than
    /// `worst`. Each holder comes once, with all its parts.
    pub fn choose(
        &self,
        parts: &PartSet,
        asked: &[ServerId],
        worst: Health,
        now: Instant,
    ) -> Vec<(&Arc<Batcher>, PartSet)> {
        let mut chosen: Vec<(&Arc<Batcher>, PartSet)> = Vec::with_capacity(self.0.len());
        for route in &self.0 {
            let parts = route.parts.intersection(parts);
            if parts.is_empty() {
                continue;
            }
            let mut best: Option<(Health, &Arc<Batcher>)> = None;
            for holder in route.holders.iter().filter(|it| !asked.contains(&it.holder)) {
                let health = holder.health(now);
                if health <= worst && best.is_none_or(|(other, _)| health < other) {
                    best = Some((health, holder));
                }
                if health == Health::Sound {
                    break;
                }
            }
            let Some((_, holder)) = best else { continue };
            match chosen.iter_mut().find(|(other, _)| other.holder == holder.holder) {
                Some((_, all)) => *all = all.union(&parts),
                None => chosen.push((holder, parts)),
            }
        }
        chosen
    }
}
