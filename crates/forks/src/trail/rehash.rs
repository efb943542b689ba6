//! Hashing changed leaves up to the top of a tree: in place, or cut into jobs for several cores.

use super::lanes::Lanes;
use super::log::Change;
use super::node::Node;
use super::plan::{Plan, Source, Subtree};
use forkwood_sched as sched;
use forkwood_trees::Result;
use std::sync::Arc;

/// A changed old leaf takes about this many times the hashing of a new one, whose path is shared.
const OLD_LEAF_WEIGHT: usize = 8;
/// In a tree of a billion leaves. Smaller ones take fewer.
const HASHES_PER_WEIGHT: usize = 3;
/// The most in one job, which is a few milliseconds.
const JOB_WEIGHT: usize = 256 * OLD_LEAF_WEIGHT;
/// The least that is worth a core of its own. Fewer leaves would leave vector lanes empty.
const PIECE_WEIGHT: usize = 24 * OLD_LEAF_WEIGHT;
/// The same for a source that cuts finer: nearly one wide vector.
const FINE_PIECE_WEIGHT: usize = 14 * OLD_LEAF_WEIGHT;
/// Subtrees are this much smaller than jobs, so that jobs can be filled evenly.
const SUBTREES_PER_JOB: usize = 4;

/// The node of `whole` after `count` changes and positions of padding, and the bytes of new nodes.
pub(super) async fn rehash(
    source: &Source,
    lanes: &Lanes<'_>,
    count: u32,
    whole: Subtree,
    changes: Vec<Change>,
) -> Result<(Node, u64)> {
    let old_size = source.block.size(source.tree);
    let weigh = |changes: &[Change]| {
        changes.len() + (OLD_LEAF_WEIGHT - 1) * changes.partition_point(|c| c.index < old_size)
    };
    let weight = weigh(&changes);
    let piece_weight = if source.cuts_finer { FINE_PIECE_WEIGHT } else { PIECE_WEIGHT };
    let pieces = (weight / piece_weight).min(1 + sched::idle_cores());
    let job_weight = weight.div_ceil(pieces.max(1)).min(JOB_WEIGHT);
    // Guesses leave only the top levels.
    if weight <= job_weight || !source.early.guesses.is_empty() {
        let plan = Plan::new(count, 0, vec![whole], &changes, &source.early);
        let (mut nodes, bytes) = plan.run(source, lanes).await?;
        return Ok((nodes.remove(0), bytes));
    }

    let changes = Arc::new(changes);
    let (cut, all) = (job_weight / OLD_LEAF_WEIGHT / SUBTREES_PER_JOB, changes.clone());
    let early = source.early.clone();
    let mut plan = sched::run_by_cost(all.len() / 16, move || {
        Plan::new(count, cut, vec![whole], &all, &early)
    })
    .await;
    let mut targets = Vec::new();
    let mut jobs: Vec<Vec<Subtree>> = Vec::new();
    let mut weighed = 0;
    for (target, subtree) in std::mem::take(&mut plan.left_out) {
        let own = weigh(&changes[subtree.changes.clone()]);
        targets.push((target, subtree.level));
        match jobs.get_mut((weighed + own / 2) / job_weight) {
            Some(job) => job.push(subtree),
            None => jobs.push(vec![subtree]),
        }
        weighed += own;
    }
    let start = |subtrees: Vec<Subtree>| {
        let (source, changes) = (source.clone(), changes.clone());
        async move {
            let plan = Plan::new(count, 0, subtrees, &changes, &source.early);
            plan.run(&source, &Lanes::alone(&source.block)).await
        }
    };
    let jobs = sched::in_parallel(jobs.into_iter().map(start).collect());
    let done = sched::hash_in_turn(weight * HASHES_PER_WEIGHT, jobs).await?;

    let bytes_below: u64 = done.iter().map(|(_, bytes)| bytes).sum();
    let nodes = done.into_iter().flat_map(|(nodes, _)| nodes);
    for ((target, level), node) in targets.into_iter().zip(nodes) {
        plan.fill(target, level, node);
    }
    let (mut nodes, bytes) = plan.run(source, lanes).await?;
    Ok((nodes.remove(0), bytes + bytes_below))
}
