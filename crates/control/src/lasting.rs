//! Which copies of an extent may be counted on. Releases, approvals and the health count no other.

use crate::map::Holding;
use crate::situation::Situation;
use forkwood_trees::{ExtentId, ServerId};
use std::collections::{BTreeMap, BTreeSet};

impl<'a> Situation<'a> {
    /// The ready holdings that will stay so, each with its zone. Any other is only a donor.
    ///
    /// A retiring holder's copy lasts until a successor has it, unless the holder is given up or
    /// needs no successor. A copy that cannot be folded is useless once the floor has passed it.
    pub(crate) fn lasting(self, extent: ExtentId) -> impl Iterator<Item = (&'a Holding, &'a str)> {
        let lasts = move |it: &&Holding| {
            let is_stuck = self.report(it.holder).is_some_and(|report| report.stalled_ms > 0)
                && self.folded(extent, it) < Some(self.map.floor.fold_to);
            !is_stuck && !self.map.has_removed(it.holder) && !self.may_just_leave(it.holder)
        };
        let zone = move |it: &Holding| self.map.holders[&it.holder].site.zone.as_str();
        self.ready(extent).filter(lasts).map(move |it| (it, zone(it)))
    }

    /// How many of those there are, if no zone counts for more than `per_zone`.
    pub(crate) fn lasting_apart(self, extent: ExtentId, per_zone: usize) -> usize {
        let mut counts: BTreeMap<_, usize> = BTreeMap::new();
        self.lasting(extent).for_each(|(_, zone)| *counts.entry(zone).or_default() += 1);
        counts.into_values().map(|count| count.min(per_zone)).sum()
    }

    /// A zone's even share of the copies, among the zones that have a staying holder which `counts`.
    pub(crate) fn copies_per_zone(self, counts: impl Fn(ServerId) -> bool) -> usize {
        let staying = self.map.holders.iter().filter(|(id, it)| !it.is_retiring && counts(**id));
        let zones = BTreeSet::from_iter(staying.map(|(_, it)| &it.site.zone));
        usize::from(self.map.settings.copies).div_ceil(zones.len().max(1))
    }

    /// Whether the assigned holder of every copy has a lasting one, and most are not about to stop.
    pub(crate) fn is_settled(self, extent: ExtentId) -> bool {
        let is_draining = |id| self.report(id).is_some_and(|it| it.is_draining);
        let lasting = self.lasting(extent).map(|(holding, _)| holding);
        let assigned = Vec::from_iter(lasting.filter(|it| it.copy.is_some()));
        let draining = assigned.iter().filter(|it| is_draining(it.holder)).count();
        assigned.len() == usize::from(self.map.settings.copies) && 2 * draining < assigned.len()
    }
}
