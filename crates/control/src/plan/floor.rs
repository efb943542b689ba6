//! Raises the floor.
//!
//! Majorities bound it for as long as it takes, which keeps every saved block. A single server
//! bounds it only until layers are [`Overdue`], so none can stall pruning.

use crate::entry::Change;
use crate::heartbeat::ForkServerReport;
use crate::map::{Floor, Stage};
use crate::overdue::Overdue;
use crate::situation::Situation;
use forkwood_trees::{BlockNumber, ExtentId, ServerId};

/// Holders pull, sync and fold this many blocks at once.
const BATCH_BLOCKS: u64 = 8;

pub(super) fn majority(count: usize) -> usize {
    count / 2 + 1
}

pub(super) fn raise(now: Situation) -> Vec<Change> {
    if now.map.holders.is_empty() {
        return Vec::new();
    }
    let overdue = now.overdue();
    let quorum = quorum(now, overdue);
    let fold_to = fold_to(now, overdue, quorum);
    let drop_to = drop_to(now, overdue, quorum, fold_to);
    assert!(drop_to <= fold_to, "layers would go before they are folded");
    let floor = Floor { fold_to, drop_to, quorum: quorum as u8 };
    Vec::from_iter((floor != now.map.floor).then_some(Change::Floor(floor)))
}

/// It rises only with the copies that exist, or else asking for more would halt the chain.
fn quorum(now: Situation, overdue: Overdue) -> usize {
    let copies = usize::from(now.map.settings.copies);
    let extents = now.extents_at(now.map.floor.fold_to).into_iter();
    let fewest = extents.map(|extent| now.lasting(extent).count()).min().unwrap_or(0);
    if !now.map.is_spread()
        && (fewest < copies
            || needs_old_parts(now, overdue)
            || needs_a_zone(now)
            || lacks_layers(now))
    {
        return 0;
    }
    majority(fewest).max(now.map.floor.quorum.into()).min(majority(copies))
}

/// Whether whole bases would be given up for copies that the loss of one zone takes.
fn needs_a_zone(now: Situation) -> bool {
    let mut extents = now.extents_at(now.map.floor.fold_to).into_iter();
    now.map.settings.copies > 1
        && !now.is_in_parts()
        && extents.any(|extent| now.lasting_apart(extent, 1) == 1)
}

/// Whether some fork server has blocks after the floor only in its base.
fn lacks_layers(now: Situation) -> bool {
    let mut living = now.chain.fork_servers().into_iter().filter(|&id| !now.is_dead(id));
    living.any(|id| fork_server(now, id).is_some_and(|it| it.lacks_layers))
}

/// Whether a pin from before the first floor still reads other servers' parts, and is not overdue.
fn needs_old_parts(now: Situation, overdue: Overdue) -> bool {
    let from = now.map.floor.fold_to;
    let mut pins = fork_servers_need(now, from, |it| it.pinned);
    now.is_in_parts() && overdue.pins < from && pins.any(|pinned| pinned < from)
}

fn fewest_ready(now: Situation, block: BlockNumber) -> Option<usize> {
    now.extents_at(block).into_iter().map(|extent| folds(now, extent).count()).min()
}

/// How far each ready copy is folded. One whose machine may be destroyed saves no block.
fn folds(now: Situation, extent: ExtentId) -> impl Iterator<Item = BlockNumber> {
    let kept = now.map.holdings(extent).iter().filter(move |it| !now.map.has_removed(it.holder));
    kept.filter_map(move |it| now.folded(extent, it))
}

fn fold_to(now: Situation, overdue: Overdue, quorum: usize) -> BlockNumber {
    // Holders are past the floor only after a restore from a survivor that lagged.
    let folds = now.map.all_holdings().filter_map(|(extent, it)| now.folded(extent, it));
    let from = folds.fold(now.map.floor.fold_to, Ord::max);
    let unpinned =
        wait_for(now, from.max(overdue.pins), fork_servers_need(now, from, |it| it.pinned));
    let saved = now.chain.voter_sets().into_iter().map(|voters| {
        let synced = voters.iter().filter_map(|&id| Some(fork_server(now, id)?.synced));
        reached_by(majority(voters.len()), synced).unwrap_or(from)
    });
    // A server that copies must hash again each dropped block whose layer is gone by then, and for
    // that it reads the holders.
    let is_copied = quorum > 0 && now.chain.is_being_copied();
    let to = saved.chain(is_copied.then_some(from.max(overdue.pins))).fold(unpinned, Ord::min);
    // A base that has restarted may lend only a later block, and its takers wait for that.
    let is_due = quorum == 0 || to.0 >= from.0 + BATCH_BLOCKS || overdue.half > from;
    // A voter that has folded further is not ready meanwhile, even if no more blocks come.
    let is_due = is_due || lacks_layers(now);
    if to > from && is_due { newest_held(now, quorum, to).max(from) } else { from }
}

/// The newest block up to `last` whose extents all have a quorum, since a read searches them all.
fn newest_held(now: Situation, quorum: usize, last: BlockNumber) -> BlockNumber {
    let is_held = |block| fewest_ready(now, block).is_none_or(|fewest| fewest >= quorum);
    if is_held(last) {
        return last;
    }
    let mut blocks = Vec::from_iter(now.chain.pile().0.into_iter().map(|(block, _)| block));
    blocks.retain(|&block| now.map.floor.fold_to < block && block < last);
    // Trees only grow along them.
    blocks[..blocks.partition_point(|&block| is_held(block))].last().copied().unwrap_or_default()
}

fn drop_to(now: Situation, overdue: Overdue, quorum: usize, fold_to: BlockNumber) -> BlockNumber {
    let from = now.map.floor.drop_to;
    let holders_need = now.map.all_holdings().filter_map(|(extent, holding)| {
        let is_wanted = holding.stage == Stage::Serving || holding.copy.is_some();
        if !is_wanted || now.is_dead_holder(holding.holder) {
            return None;
        }
        let word = now.last_word(holding);
        let reached = word.map_or(Some(from), |it| it.extents.get(&extent)?.reached())?;
        (!is_passed(now, holding.holder, reached)).then_some(reached)
    });
    let has_unknown_needs = now.chain.is_being_copied() || now.awaits_old_holders();
    let others_need =
        fork_servers_need(now, from, |it| it.synced).chain(has_unknown_needs.then_some(from));
    let to = wait_for(now, from.max(overdue.pins), others_need)
        .min(wait_for(now, from.max(overdue.holders), holders_need))
        .min(fold_to);
    if quorum == 0 {
        // A holder's first fetch needs the time to be reported.
        return to.min(now.map.floor.fold_to);
    }
    let extents = now.extents_at(fold_to).into_iter();
    let saved = extents.map(|extent| reached_by(quorum, folds(now, extent)).unwrap_or(from));
    saved.fold(to, Ord::min)
}

/// How far a number may rise that is to be `at_least` this, if servers need it to stay at these blocks.
/// A need below it keeps it there: that report is old, or tells only of the oldest pin.
fn wait_for(
    now: Situation,
    at_least: BlockNumber,
    needs: impl Iterator<Item = BlockNumber>,
) -> BlockNumber {
    needs.fold(now.chain.oldest(), Ord::min).max(at_least)
}

/// Whether a server says now that it lacks layers which have gone. It gains nothing by any waiting.
fn is_passed(now: Situation, id: ServerId, reached: BlockNumber) -> bool {
    reached < now.map.floor.drop_to && now.heartbeats.fresh(id).is_some()
}

/// A fork server that has yet to be heard may need everything after `from`.
fn fork_servers_need(
    now: Situation,
    from: BlockNumber,
    need: fn(ForkServerReport) -> BlockNumber,
) -> impl Iterator<Item = BlockNumber> {
    let living = now.chain.fork_servers().into_iter().filter(move |&id| !now.is_dead(id));
    let lags = move |id| fork_server(now, id).is_some_and(|it| is_passed(now, id, it.synced));
    living.filter(move |&id| !lags(id)).map(move |id| fork_server(now, id).map_or(from, need))
}

fn fork_server(now: Situation, id: ServerId) -> Option<ForkServerReport> {
    now.heartbeats.last(id)?.fork_server
}

/// The newest block that at least `count` of these have reached.
fn reached_by(count: usize, blocks: impl Iterator<Item = BlockNumber>) -> Option<BlockNumber> {
    let mut blocks = Vec::from_iter(blocks);
    blocks.sort_unstable();
    Some(blocks[blocks.len().checked_sub(count)?])
}
