//! What a holder is told in reply to its heartbeat, and what it does first.

use crate::heartbeat::Have;
use crate::map::{Floor, Holder, Stage, Version};
use crate::situation::Situation;
use forkwood_trees::{BlockNumber, ExtentId, ServerId, TreeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// One holder's share of the map. Its size does not grow with the cluster.
///
/// A holder ignores orders that are older than the version on its disk. It takes others by ceasing
/// to serve what they release, and then saving their version. Only then does it report that version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Orders {
    /// Changes with this holder's holdings, and not with the floor.
    pub version: Version,
    /// It pulls the slices of all that it has, whole or in part, up to `fold_to`.
    pub floor: Floor,
    /// Whether it may put a fold off for a few blocks, and be sure that the floor will wait.
    pub has_slack: bool,
    /// What it is to delete.
    pub release: Vec<ExtentId>,
    /// What it lacks and can get.
    pub fetch: Vec<Fetch>,
}

/// An extent to get, as of the floor's `drop_to` or later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fetch {
    /// Any old files of it stay until the new ones are proved.
    pub extent: ExtentId,
    /// The servers that have it. With none, it has no leaves at `drop_to`, and starts empty.
    pub donors: Vec<ServerId>,
}

impl Orders {
    /// What a holder with these extents should be fetching: the one with the fewest donors, and
    /// among equals one that it has begun.
    pub fn next_fetch(&self, extents: &BTreeMap<ExtentId, Have>) -> Option<&Fetch> {
        let is_begun = |it: &Fetch| matches!(extents.get(&it.extent), Some(Have::Partial { .. }));
        self.lacked(extents).into_iter().min_by_key(|it| (it.donors.len(), !is_begun(it)))
    }

    /// The trees of which it has yet to fetch an extent that is no less urgent than one with so many
    /// `donors`. That one may wait to be indexed with them.
    pub fn coming_trees(
        &self,
        extents: &BTreeMap<ExtentId, Have>,
        donors: usize,
    ) -> BTreeSet<TreeId> {
        let urgent = self.lacked(extents).into_iter().filter(|it| it.donors.len() <= donors);
        urgent.map(|it| it.extent.tree).collect()
    }

    fn lacked(&self, extents: &BTreeMap<ExtentId, Have>) -> Vec<&Fetch> {
        let stays = |&have: &Have| have == Have::Foreign || have.is_usable(self.floor.drop_to);
        self.fetch.iter().filter(|it| !extents.get(&it.extent).is_some_and(stays)).collect()
    }
}

impl Situation<'_> {
    /// The orders of every holder in the map.
    pub fn orders(self) -> BTreeMap<ServerId, Orders> {
        let (floor, half_due) = (self.map.floor, self.overdue().half);
        let blank = |id, it: &Holder| Orders {
            version: it.version,
            floor,
            has_slack: self.has_slack(id, half_due),
            release: vec![],
            fetch: vec![],
        };
        let mut all: BTreeMap<_, _> =
            self.map.holders.iter().map(|(&id, it)| (id, blank(id, it))).collect();
        let filled = self.extents_at(floor.drop_to);
        let bases = Vec::from_iter(self.bases().map(|(id, _)| id));
        for (extent, holding) in self.map.all_holdings() {
            let orders = all.get_mut(&holding.holder).expect("a holding's holder is in the map");
            if holding.stage == Stage::Leaving {
                orders.release.push(extent);
            } else if holding.stage == Stage::Filling && holding.copy.is_some() {
                let holders = self.ready(extent).map(|it| it.holder);
                let donors: Vec<_> = holders.chain(bases.iter().copied()).collect();
                if !filled.contains(&extent) {
                    orders.fetch.push(Fetch { extent, donors: Vec::new() });
                } else if !donors.is_empty() {
                    orders.fetch.push(Fetch { extent, donors });
                }
            }
        }
        all
    }

    /// It goes by the holder's own extents, so one that is dead or slow hurries no other.
    fn has_slack(self, holder: ServerId, half_due: BlockNumber) -> bool {
        let extents = self.report(holder).into_iter().flat_map(|it| it.extents.values());
        let reached = extents.filter_map(|have| have.reached()).min();
        half_due <= reached.unwrap_or(self.map.floor.drop_to)
    }
}
