//! Hashing changed leaves up to the top of a tree: in place, or cut into jobs for several cores.

use super::lanes::Lanes;
use super::log::Change;
use super::node::Node;
use super::plan::{Plan, Siblings, Subtree};
use crate::pace;
use forkwood_trees::Result;
use std::sync::Arc;

/// A changed old leaf takes about this many times the hashing of a new one, whose path is shared.
const OLD_LEAF_WEIGHT: usize = 8;
/// The most in one job, which is a few milliseconds.
const JOB_WEIGHT: usize = 256 * OLD_LEAF_WEIGHT;
/// The least that is worth a core of its own. Fewer leaves would leave vector lanes empty.
const PIECE_WEIGHT: usize = 24 * OLD_LEAF_WEIGHT;
/// Subtrees are this much smaller than jobs, so that jobs can be filled evenly.
const SUBTREES_A_JOB: usize = 4;

/// The node of `whole` after `count` changes and positions of padding, and the bytes of new nodes.
pub(super) async fn rehash(
    siblings: Siblings,
    lanes: &Lanes<'_>,
    count: u32,
    whole: Subtree,
    changes: Vec<Change>,
) -> Result<(Node, u64)> {
    let old_size = siblings.block.size(siblings.tree);
    let weigh = |changes: &[Change]| {
        changes.len() + (OLD_LEAF_WEIGHT - 1) * changes.partition_point(|c| c.index < old_size)
    };
    let weight = weigh(&changes);
    let pieces = (weight / PIECE_WEIGHT).min(1 + pace::idle_cores());
    let job_weight = weight.div_ceil(pieces.max(1)).min(JOB_WEIGHT);
    let changes = Arc::new(changes);
    if weight <= job_weight {
        let (mut nodes, bytes) = job(&siblings, lanes, count, &[whole], &changes).await?;
        return Ok((nodes.remove(0), bytes));
    }

    let mut plan = Plan::new(count, job_weight / OLD_LEAF_WEIGHT / SUBTREES_A_JOB);
    let all = changes.clone();
    let (top, mut plan) = pace::sized(all.len() / 16, move || (plan.add(&whole, &all), plan)).await;
    let left_out = std::mem::take(&mut plan.left_out);
    let (mut jobs, mut weighed) = (Vec::<Vec<Subtree>>::new(), 0);
    for (_, subtree) in &left_out {
        let own = weigh(&changes[subtree.changes.clone()]);
        match jobs.get_mut((weighed + own / 2) / job_weight) {
            Some(job) => job.push(subtree.clone()),
            None => jobs.push(vec![subtree.clone()]),
        }
        weighed += own;
    }
    let start = |subtrees: Vec<Subtree>| {
        let (siblings, changes) = (siblings.clone(), changes.clone());
        async move { job(&siblings, &Lanes::alone(&siblings.block), count, &subtrees, &changes).await }
    };
    let done = pace::in_parallel(jobs.into_iter().map(start).collect()).await?;

    let bytes_below: u64 = done.iter().map(|(_, bytes)| bytes).sum();
    let nodes = done.into_iter().flat_map(|(nodes, _)| nodes);
    left_out.into_iter().zip(nodes).for_each(|((at, part), node)| plan.fill(at, part.level, node));
    let (mut nodes, bytes) = plan.run(&siblings, lanes, &[top]).await?;
    Ok((nodes.remove(0), bytes + bytes_below))
}

async fn job(
    siblings: &Siblings,
    lanes: &Lanes<'_>,
    count: u32,
    subtrees: &[Subtree],
    changes: &[Change],
) -> Result<(Vec<Node>, u64)> {
    warm(subtrees, changes);
    let mut plan = Plan::new(count, 0);
    let planned: Vec<_> = subtrees.iter().map(|subtree| plan.add(subtree, changes)).collect();
    plan.run(siblings, lanes, &planned).await
}

/// Loads the nodes on and beside the changed paths, a step of each path at a time so that their
/// cache misses overlap. A plan takes them depth first, and would wait for each in turn.
fn warm(subtrees: &[Subtree], changes: &[Change]) {
    let mut paths: Vec<(&Node, u64)> = Vec::new();
    for subtree in subtrees {
        for top in subtree.before.iter().chain(&subtree.after) {
            paths.extend(changes[subtree.changes.clone()].iter().map(|change| (top, change.index)));
        }
    }
    while !paths.is_empty() {
        let children = paths.iter().flat_map(|(node, _)| node.children.iter().flatten());
        let touch = |node: &Node| node.hashes()[0].as_bytes()[31];
        std::hint::black_box(children.fold(0, |any, child| any | touch(child)));
        paths.retain_mut(|(node, index)| {
            node.children_toward(*index).map(|[toward, _]| *node = toward).is_some()
        });
    }
}
