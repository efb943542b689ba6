//! Brings the map in line with what the holders report, and releases what is no longer needed.

use crate::entry::Change;
use crate::heartbeat::Have;
use crate::map::{Holding, Stage};
use crate::situation::Situation;
use forkwood_trees::ExtentId;

/// It takes effect in the entry by which the first holder joins.
pub(super) fn inheritance(now: Situation) -> Vec<Change> {
    let is_due = !now.map.has_floor() && now.heartbeats.fresh_holders().next().is_some();
    Vec::from_iter(now.migration().filter(|_| is_due).map(Change::Inherit))
}

/// A holder joins by its first heartbeat. A retired one stays until it has stopped, or it would
/// join again.
pub(super) fn holders(now: Situation) -> Vec<Change> {
    let joins = now.heartbeats.fresh_holders().filter_map(|(id, report)| {
        let is_known = now.map.holders.get(&id).is_some_and(|it| it.site == report.site);
        (!is_known).then(|| Change::Join(id, report.site.clone()))
    });
    let retired = now.map.holders.keys().copied().filter(|&id| !now.map.counts_on(id));
    joins.chain(retired.filter(|&id| now.is_dead_holder(id)).map(Change::Remove)).collect()
}

/// Enters what a holder has and the map omits, so that it is used if needed and else released.
pub(super) fn strays(now: Situation) -> Vec<Change> {
    let mut changes = Vec::new();
    for (id, report) in now.heartbeats.fresh_holders() {
        for (&extent, &have) in &report.extents {
            if have != Have::Foreign && now.map.holdings(extent).iter().all(|it| it.holder != id) {
                changes.push(Change::Note(extent, id));
            }
        }
    }
    changes
}

pub(super) fn holdings(now: Situation) -> Vec<Change> {
    let change = |(extent, holding): (_, &Holding)| match next_stage(now, extent, holding) {
        Some(stage) if stage == holding.stage => None,
        Some(stage) => Some(Change::Stage(extent, holding.holder, stage)),
        None => Some(Change::Forget(extent, holding.holder)),
    };
    now.map.all_holdings().filter_map(change).collect()
}

/// `None` if the holding leaves the map.
fn next_stage(now: Situation, extent: ExtentId, holding: &Holding) -> Option<Stage> {
    let is_unneeded =
        holding.copy.is_none() && (now.is_settled(extent) || now.may_just_leave(holding.holder));
    // An order to release may be on its way, so it is withdrawn only by forgetting the holding. If
    // the extent survives, it comes back as a stray, under a version that outdates that order.
    if holding.stage == Stage::Leaving && !is_unneeded {
        return None;
    }
    if is_unneeded && now.report(holding.holder).is_none() {
        return None;
    }
    let Some(report) = now.last_word(holding) else { return Some(holding.stage) };
    match report.extents.get(&extent) {
        Some(Have::Foreign) => None,
        None if holding.copy.is_none() => None,
        Some(_) if is_unneeded => Some(Stage::Leaving),
        Some(have) if have.is_usable(now.map.floor.drop_to) => Some(Stage::Serving),
        _ => Some(Stage::Filling),
    }
}
