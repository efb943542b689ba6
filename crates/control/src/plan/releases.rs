//! What a plan's releases count on. Heartbeats do not show that a holder can be called, so the leader
//! finds that out before it logs them.

use crate::entry::{Change, Entry};
use crate::map::Stage;
use crate::situation::Situation;
use forkwood_trees::{ExtentId, ServerId};
use std::collections::{BTreeMap, BTreeSet};

impl Situation<'_> {
    /// For each extent of which `plan` releases a copy, the holders whose copies allow that.
    pub fn relied_on_by(self, plan: &Entry) -> BTreeMap<ExtentId, BTreeSet<ServerId>> {
        let Entry::Plan { changes, .. } = plan else { return BTreeMap::new() };
        let needs_others = |id| !(self.map.holders.contains_key(&id) && self.may_just_leave(id));
        let assigned = |extent| {
            let all = self.map.holdings(extent).iter();
            all.filter(|it| it.copy.is_some()).map(|it| it.holder).collect()
        };
        let releases = changes.iter().filter_map(release).filter(|(_, id)| needs_others(*id));
        releases.map(|(extent, _)| (extent, assigned(extent))).collect()
    }
}

impl Entry {
    /// Leaves out the releases of the extents that `must_wait`. `None` if a plan has no more to it.
    pub fn without_releases(mut self, must_wait: impl Fn(ExtentId) -> bool) -> Option<Self> {
        let Self::Plan { changes, .. } = &mut self else { return Some(self) };
        changes.retain(|change| release(change).is_none_or(|(extent, _)| !must_wait(extent)));
        (!changes.is_empty()).then_some(self)
    }
}

fn release(change: &Change) -> Option<(ExtentId, ServerId)> {
    match *change {
        Change::Stage(extent, holder, Stage::Leaving) => Some((extent, holder)),
        _ => None,
    }
}
