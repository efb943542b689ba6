//! Brings the map in line with what the holders report, and releases what is no longer needed.

use super::floor::majority;
use crate::entry::Change;
use crate::heartbeat::{Have, Heartbeats};
use crate::map::{Holding, Stage};
use crate::situation::Situation;
use forkwood_trees::{ExtentId, ServerId};

/// It takes effect in the entry by which the first holder joins.
pub(super) fn inheritance(now: Situation) -> Vec<Change> {
    let is_due = !now.map.has_floor() && now.reports().next().is_some();
    Vec::from_iter(now.migration().filter(|_| is_due).map(Change::Inherit))
}

/// A holder joins by its first heartbeat. A retired one is listed until it has stopped.
pub(super) fn holders(now: Situation) -> Vec<Change> {
    let joins = now.reports().filter_map(|(id, report)| {
        let is_known = now.map.holders.get(&id).is_some_and(|it| it.site == report.site);
        (!is_known).then(|| Change::Join(id, report.site.clone()))
    });
    let retired = now.map.holders.keys().copied().filter(|&id| !now.map.counts_on(id));
    joins.chain(retired.filter(|&id| now.is_dead_holder(id)).map(Change::Dismiss)).collect()
}

/// Enters what a holder has and the map omits, so that it is used if needed and else released.
pub(super) fn strays(now: Situation) -> Vec<Change> {
    let mut changes = Vec::new();
    for (id, report) in now.reports() {
        for (&extent, &have) in &report.extents {
            if have != Have::Foreign
                && now.map.holdings(extent).iter().all(|it| it.holder != id)
                && (can_release(now, id) || !is_spare(now, extent, id))
            {
                changes.push(Change::Note(extent, id));
            }
        }
    }
    changes
}

pub(super) fn holdings(now: Situation) -> Vec<Change> {
    let mut changes = Vec::new();
    for (extent, holding @ &Holding { holder, .. }) in now.map.all_holdings() {
        match next_stage(now, extent, holding) {
            Some(stage) if stage == holding.stage => {}
            Some(stage) => changes.push(Change::Stage(extent, holder, stage)),
            None => {
                changes.push(Change::Forget(extent, holder));
                // It gives up only its seat, and waits for whoever gets that.
                changes.extend(holding.copy.map(|_| Change::Note(extent, holder)));
            }
        }
    }
    changes
}

/// `None` if the holding leaves the map.
fn next_stage(now: Situation, extent: ExtentId, holding: &Holding) -> Option<Stage> {
    let is_unneeded = holding.copy.is_none()
        && is_spare(now, extent, holding.holder)
        && (holding.stage == Stage::Leaving || voters_find(now, extent));
    // An order to release may be on its way, so it is withdrawn only by forgetting the holding. If
    // the extent survives, it comes back as a stray, under a version that outdates that order.
    if holding.stage == Stage::Leaving && !is_unneeded {
        return None;
    }
    if is_unneeded && !can_release(now, holding.holder) {
        return None;
    }
    let Some(report) = now.last_word(holding) else { return Some(holding.stage) };
    match report.extents.get(&extent) {
        None | Some(Have::Foreign) if now.awaits_successor(extent, holding) => Some(Stage::Filling),
        Some(Have::Foreign) => None,
        None if holding.copy.is_none() => None,
        Some(_) if is_unneeded => Some(Stage::Leaving),
        Some(have) if have.is_usable(now.map.floor.drop_to) => Some(Stage::Serving),
        _ => Some(Stage::Filling),
    }
}

/// Whether the others have all that an unassigned copy on this holder could give.
fn is_spare(now: Situation, extent: ExtentId, holder: ServerId) -> bool {
    now.is_settled(extent) || now.may_just_leave(holder)
}

/// Whether it is worth waiting for a holder to delete anything. An operator waits for a retiring one.
fn can_release(now: Situation, holder: ServerId) -> bool {
    let Some(report) = now.report(holder) else { return false };
    let is_awaited = now.map.holders[&holder].is_retiring;
    !(now.has_failed(holder) || is_awaited && report.stalled_ms >= Heartbeats::ANSWER_MS)
}

/// Whether a majority of the voters has saved a map with the extent's assigned holders. One that
/// has not may need the former holders to apply the blocks that come before that map in the log.
fn voters_find(now: Situation, extent: ExtentId) -> bool {
    let assigned = now.map.holdings(extent).iter().filter(|it| it.copy.is_some());
    let needed = assigned.map(|it| now.map.holders[&it.holder].version).max();
    let routed = |id| Some(now.heartbeats.last(id)?.fork_server?.routed);
    let find = |voters: Vec<ServerId>| {
        voters.iter().filter(|&&id| routed(id) >= needed).count() >= majority(voters.len())
    };
    !now.map.is_spread() || now.chain.voter_sets().into_iter().all(find)
}
