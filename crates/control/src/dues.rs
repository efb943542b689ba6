//! What a holder must have before it says that it is ready. Whoever replaces one disk after the
//! other goes on at that word.

use crate::heartbeat::Have;
use crate::map::Stage;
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
    /// The extents that it is thought to serve, though others have been assigned in its place.
    surplus: Vec<ExtentId>,
    /// Whether some holder has yet to fetch an extent that it is assigned.
    is_healing: bool,
    /// Whether a restored cluster has yet to assign its extents.
    is_unassigned: bool,
}

/// One run of a holder.
#[derive(Default)]
pub struct Standing {
    /// It has come back without a copy that the map counted on, and that another is to make up for.
    awaits_successors: bool,
    /// The assigned extents that it lacked when it last looked.
    lacked: Vec<ExtentId>,
}

impl Standing {
    /// Why a holder with these extents is not ready, if it is not.
    pub fn lack(&mut self, dues: &Dues, extents: &BTreeMap<ExtentId, Have>) -> Option<String> {
        let lacks = |it: &&ExtentId| !extents.get(it).is_some_and(|it| it.is_usable(dues.drop_to));
        // The map forgets such a copy at the holder's first report.
        self.awaits_successors |= dues.surplus.iter().any(|it| lacks(&it));
        // One that cannot fetch is relieved, which makes it no better.
        let is_taken_away = |it: &ExtentId| lacks(&it) && dues.assigned.binary_search(it).is_err();
        self.awaits_successors |= self.lacked.iter().any(is_taken_away);
        self.awaits_successors &= dues.is_healing;
        self.lacked = dues.assigned.iter().filter(lacks).copied().collect();
        if let Some(first) = self.lacked.first() {
            let (count, all) = (self.lacked.len(), dues.assigned.len());
            Some(format!("it has yet to fetch {count} of its {all} extents, such as {first}"))
        } else if self.awaits_successors {
            Some("it has lost extents that other holders are still fetching in its place".into())
        } else if dues.is_unassigned && extents.is_empty() {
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
        let is_healing = holdings().any(|(_, it)| it.copy.is_some() && it.stage == Stage::Filling);
        let is_unassigned =
            self.map.is_unassigned() && (self.awaits_old_holders() || !surviving.is_empty());
        let blank = Dues { drop_to, is_healing, is_unassigned, ..Dues::default() };
        let mut all = BTreeMap::from_iter(self.map.holders.keys().map(|&id| (id, blank.clone())));
        for (extent, holding) in holdings() {
            let dues = all.get_mut(&holding.holder).expect("a holding's holder is in the map");
            match (holding.copy, holding.stage) {
                (Some(_), _) => dues.assigned.push(extent),
                (None, Stage::Serving) => dues.surplus.push(extent),
                (None, _) => {}
            }
        }
        all.values_mut().for_each(|dues| dues.assigned.sort_unstable());
        all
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
        let lacks = |block| Standing::default().lack(&dues, &at(block)).is_some();
        assert_eq!([4, 5].map(lacks), [true, false]);
    }

    #[test]
    fn a_holder_that_is_relieved_of_what_it_could_not_fetch_waits_too() {
        let (mut standing, none) = (Standing::default(), BTreeMap::new());
        let relieved = Dues { is_healing: true, ..Dues::default() };
        let assigned = Dues { assigned: vec![extent()], ..relieved.clone() };
        let lacks = [&assigned, &relieved, &relieved, &Dues::default()]
            .map(|dues| standing.lack(dues, &none).is_some());
        assert_eq!(lacks, [true, true, true, false]);
    }

    #[test]
    fn an_emptied_holder_whose_extents_went_to_others_waits_until_they_have_them() {
        let (mut standing, none) = (Standing::default(), BTreeMap::new());
        let forgotten = Dues { is_healing: true, ..Dues::default() };
        assert_eq!(standing.lack(&forgotten, &none), None, "a spare waits for nobody");
        let listed = Dues { surplus: vec![extent()], ..forgotten.clone() };
        let lacks = [&listed, &forgotten, &Dues::default(), &forgotten]
            .map(|dues| standing.lack(dues, &none).is_some());
        assert_eq!(lacks, [true, true, false, false]);
    }
}
