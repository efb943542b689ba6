//! What a holder must have before it says that it is ready. Whoever replaces one disk after the
//! other goes on at that word.

use crate::heartbeat::Have;
use crate::map::{Holding, Stage};
use crate::situation::Situation;
use forkwood_trees::{BlockNumber, ExtentId, ServerId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What the leader expects of one holder. The holder compares that with its disk itself, since the
/// leader's news of it may be from before a restart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dues {
    /// A copy that is folded less is useless.
    drop_to: BlockNumber,
    /// Its assigned extents that survive anywhere, ascending. A lost one would keep it unready for ever.
    assigned: Vec<ExtentId>,
    /// Those that were assigned to others in its place, who do not have them yet.
    replaced: Vec<ExtentId>,
    /// Whether a restored cluster has yet to assign its extents.
    is_unassigned: bool,
}

impl Dues {
    /// Why a holder with these extents is not ready, if it is not.
    pub fn lack(&self, extents: &BTreeMap<ExtentId, Have>) -> Option<String> {
        let lacks = |it: &&ExtentId| !extents.get(it).is_some_and(|it| it.is_usable(self.drop_to));
        let lacked = Vec::from_iter(self.assigned.iter().filter(lacks));
        if let Some(first) = lacked.first() {
            let (count, all) = (lacked.len(), self.assigned.len());
            Some(format!("it has yet to fetch {count} of its {all} extents, such as {first}"))
        } else if let Some(first) = self.replaced.iter().find(lacks) {
            Some(format!(
                "it has lost extents, such as {first}, that other holders have yet to fetch in its place"
            ))
        } else if self.is_unassigned && extents.is_empty() {
            Some("it has no extents, and the restored cluster has yet to assign any".into())
        } else {
            None
        }
    }
}

impl Situation<'_> {
    /// The dues of every holder in the map.
    pub fn dues(self) -> BTreeMap<ServerId, Dues> {
        let (drop_to, surviving) = (self.map.floor.drop_to, self.surviving());
        let holdings = || self.map.all_holdings().filter(|(it, _)| surviving.contains(it));
        let is_unassigned =
            self.map.is_unassigned() && (self.awaits_old_holders() || !surviving.is_empty());
        let blank = Dues { drop_to, is_unassigned, ..Dues::default() };
        let mut all = BTreeMap::from_iter(self.map.holders.keys().map(|&id| (id, blank.clone())));
        for (extent, holding) in holdings() {
            let dues = all.get_mut(&holding.holder).expect("a holding's holder is in the map");
            if holding.copy.is_some() {
                dues.assigned.push(extent);
            } else if self.awaits_successor(extent, holding) {
                dues.replaced.push(extent);
            }
        }
        all
    }

    /// Whether a holding has lost its seat, and the extent has yet to get all its copies without it.
    /// The map keeps it so long, even if its holder has nothing of it, and so remembers who waits.
    pub(crate) fn awaits_successor(self, extent: ExtentId, holding: &Holding) -> bool {
        let counts = |it: &&Holding| {
            it.copy.is_some() && it.stage == Stage::Serving && !self.map.has_removed(it.holder)
        };
        let holdings = self.map.holdings(extent);
        holding.copy.is_none()
            && holding.stage != Stage::Leaving
            && !self.map.holders[&holding.holder].is_retiring
            && holdings.iter().filter(counts).count() < self.map.settings.copies.into()
    }

    /// The extents with leaves below the floor that some server may have. A silent holder is taken
    /// to have what it had, until it is given up.
    fn surviving(self) -> BTreeSet<ExtentId> {
        let drop_to = self.map.floor.drop_to;
        let filled = self.extents_at(drop_to);
        if !self.map.is_spread() {
            return filled;
        }
        let served = self.map.all_holdings().filter(|(_, it)| it.stage == Stage::Serving);
        let served = served.filter(|(_, it)| !self.map.has_removed(it.holder));
        let reported = self.reports().flat_map(|(_, report)| &report.extents);
        let reported = reported.filter(|(_, have)| have.is_usable(drop_to)).map(|(it, _)| *it);
        served.map(|(it, _)| it).chain(reported).filter(|it| filled.contains(it)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use forkwood_trees::{ExtentLevel, TreeId};

    fn extent() -> ExtentId {
        ExtentLevel::default().extents(TreeId(0), 1).next().unwrap()
    }

    #[test]
    fn a_copy_below_the_floor_is_as_good_as_none() {
        let dues = Dues { drop_to: BlockNumber(5), assigned: vec![extent()], ..Dues::default() };
        let at = |block| [(extent(), Have::Whole { folded: BlockNumber(block) })].into();
        let lacks = |block| dues.lack(&at(block)).is_some();
        assert_eq!([4, 5].map(lacks), [true, false]);
    }
}
