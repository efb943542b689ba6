//! Hashing changed leaves up to the top of a tree, a whole level at a time.

use super::log::Change;
use super::overlay::{Node, NodeRef};
use crate::block::Block;
use crate::pace::{self, Pace};
use crate::record::NodeAt;
use forkwood_trees::{Field, Leaf, Result, TreeId};
use std::collections::VecDeque;
use std::sync::Arc;

/// Changed leaves in one parallel job: a few milliseconds, and wide enough to fill the lanes.
const LEAVES_A_JOB: usize = 384;
const HASHES_A_STEP: usize = 64;
const SIBLINGS_A_READ: usize = 768;

/// A place in the tree, with what two other points of the trail have there.
#[derive(Clone)]
pub(super) struct Subtree {
    pub at: NodeAt,
    /// With its level, which is lower than this one if the tree has grown taller since.
    pub before: Option<(NodeRef, u8)>,
    pub after: Option<NodeRef>,
}

/// [`Subtree`], borrowed.
#[derive(Clone, Copy)]
struct Spot<'a> {
    at: NodeAt,
    before: Option<(&'a NodeRef, u8)>,
    after: Option<&'a NodeRef>,
}

impl Subtree {
    fn spot(&self) -> Spot<'_> {
        let before = self.before.as_ref().map(|(node, level)| (node, *level));
        Spot { at: self.at, before, after: self.after.as_ref() }
    }
}

impl<'a> Spot<'a> {
    /// The two children, each with its part of `changes`.
    fn split(self, changes: &[Change]) -> [(Self, &[Change]); 2] {
        let level = self.at.level - 1;
        let halves = changes.split_at(changes.partition_point(|c| c.index >> level & 1 == 0));
        [(0, halves.0), (1, halves.1)].map(|(side, changes)| {
            let before = match self.before {
                Some((_, top)) if top < self.at.level => self.before.filter(|_| side == 0),
                before => before.and_then(|(node, _)| Some((node.children[side].as_ref()?, level))),
            };
            let after = self.after.and_then(|node| node.children[side].as_ref());
            let at = NodeAt { level, position: 2 * self.at.position + side as u64 };
            (Self { at, before, after }, changes)
        })
    }

    /// Loads the old nodes on and beside the changed paths, a level at a time so that their cache
    /// misses overlap. The plan then takes them depth first, and would wait for each in turn.
    fn warm(self, changes: &[Change]) {
        let Some((top, top_level)) = self.before else { return };
        let mut paths: Vec<(&Node, u64)> = changes.iter().map(|c| (&**top, c.index)).collect();
        for level in (0..top_level).rev() {
            let children = paths.iter().flat_map(|(node, _)| node.children.iter().flatten());
            std::hint::black_box(children.fold(0, |any, child| any | child.last_change));
            paths.retain_mut(|(node, index)| {
                let child = node.children[(*index >> level & 1) as usize].as_deref();
                child.map(|child| *node = child).is_some()
            });
        }
    }

    /// Cuts the work into subtrees of at most one job each, in order.
    fn jobs(self, changes: &[Change], jobs: &mut Vec<(Subtree, Vec<Change>)>) {
        if changes.len() > LEAVES_A_JOB {
            self.split(changes).into_iter().for_each(|(child, changes)| child.jobs(changes, jobs));
        } else if !changes.is_empty() {
            let before = self.before.map(|(node, level)| (node.clone(), level));
            jobs.push((
                Subtree { at: self.at, before, after: self.after.cloned() },
                changes.to_vec(),
            ));
        }
    }
}

/// The top node of `whole` after `count` changes, of which `changes` are the net ones since the
/// point before, by index. Also counts the nodes made.
pub(super) async fn rehash(
    block: &Arc<Block>,
    tree: TreeId,
    count: u32,
    whole: Subtree,
    changes: Vec<Change>,
) -> Result<(NodeRef, u64)> {
    if changes.len() <= LEAVES_A_JOB {
        return Plan::new(count, VecDeque::new()).run(block, tree, &whole, &changes).await;
    }
    let cut = whole.clone();
    let (jobs, changes) = pace::sized(changes.len(), move || {
        let mut jobs = Vec::new();
        cut.spot().jobs(&changes, &mut jobs);
        (jobs, changes)
    })
    .await;
    let job = |(subtree, changes): (Subtree, Vec<Change>)| {
        let block = block.clone();
        async move {
            let plan = Plan::new(count, VecDeque::new());
            plan.run(&block, tree, &subtree, &changes).await.map(|done| (subtree.at, done))
        }
    };
    let done = pace::in_parallel(jobs.into_iter().map(job).collect()).await?;
    let made_below: u64 = done.iter().map(|(_, (_, made))| made).sum();
    let ready = done.into_iter().map(|(at, (node, _))| (at, node)).collect();
    let (top, made) = Plan::new(count, ready).run(block, tree, &whole, &changes).await?;
    Ok((top, made + made_below))
}

enum Child {
    /// The next node of the level below that this plan makes.
    New,
    Known(NodeRef),
    /// Unchanged: a place in the plan's `siblings`.
    InBlock(u32),
}

/// What one subtree needs, gathered first so that it can be read and hashed in batches.
struct Plan {
    count: u32,
    /// Subtrees that jobs have hashed, in order.
    ready: VecDeque<(NodeAt, NodeRef)>,
    leaves: Vec<Leaf>,
    leaf_changes: Vec<u32>,
    /// The nodes to make, by the level of their children, from left to right.
    rows: Vec<Vec<[Child; 2]>>,
    siblings: Vec<NodeAt>,
}

impl Plan {
    fn new(count: u32, ready: VecDeque<(NodeAt, NodeRef)>) -> Self {
        let (leaves, leaf_changes, rows, siblings) = Default::default();
        Self { count, ready, leaves, leaf_changes, rows, siblings }
    }

    fn add(&mut self, spot: Spot, changes: &[Change]) -> Child {
        if changes.is_empty() {
            return spot.before.map(|(node, _)| Child::Known(node.clone())).unwrap_or_else(|| {
                self.siblings.push(spot.at);
                Child::InBlock(self.siblings.len() as u32 - 1)
            });
        }
        if self.ready.front().is_some_and(|(at, _)| *at == spot.at) {
            return Child::Known(self.ready.pop_front().expect("it has a front").1);
        }
        // Above finished jobs every one of them must be met, so nothing is skipped there.
        if let Some(same) = spot.after.filter(|node| node.last_change < self.count)
            && self.ready.is_empty()
        {
            return Child::Known(same.clone());
        }
        if spot.at.level == 0 {
            self.leaves.push(changes[0].leaf);
            self.leaf_changes.push(changes[0].number);
        } else {
            let children = spot.split(changes).map(|(child, changes)| self.add(child, changes));
            self.rows[spot.at.level as usize - 1].push(children);
        }
        Child::New
    }

    async fn run(
        mut self,
        block: &Block,
        tree: TreeId,
        subtree: &Subtree,
        changes: &[Change],
    ) -> Result<(NodeRef, u64)> {
        let mut pace = Pace::new();
        self.rows.resize_with(subtree.at.level.into(), Vec::new);
        if self.ready.is_empty() {
            subtree.spot().warm(changes);
        }
        if let Child::Known(node) = self.add(subtree.spot(), changes) {
            return Ok((node, 0));
        }
        let mut siblings = Vec::with_capacity(self.siblings.len());
        for wants in self.siblings.chunks(SIBLINGS_A_READ) {
            pace.breathe().await;
            siblings.extend(block.nodes(tree, wants).await?);
        }

        let hasher = block.hasher(tree);
        let mut row = Vec::with_capacity(self.leaves.len());
        for leaves in self.leaves.chunks(HASHES_A_STEP) {
            pace.breathe().await;
            for (hash, &last_change) in
                hasher.leaves(leaves).into_iter().zip(&self.leaf_changes[row.len()..])
            {
                row.push(NodeRef::new(Node { hash, children: [None, None], last_change }));
            }
        }
        let mut made = row.len();
        for (planned, level) in self.rows.into_iter().zip(0..) {
            let mut below =
                std::mem::replace(&mut row, Vec::with_capacity(planned.len())).into_iter();
            let mut planned = planned.into_iter();
            while planned.len() > 0 {
                pace.breathe().await;
                let step = planned.by_ref().take(HASHES_A_STEP);
                let (pairs, children): (Vec<[Field; 2]>, Vec<_>) =
                    step.map(|pair| gather(pair, &mut below, &siblings)).unzip();
                for (hash, children) in hasher.nodes_above(level, &pairs).into_iter().zip(children)
                {
                    let last_change =
                        children.iter().flatten().fold(0, |n, c| c.last_change.max(n));
                    row.push(NodeRef::new(Node { hash, children, last_change }));
                }
            }
            made += row.len();
        }
        Ok((row.pop().expect("a changed subtree has a top"), made as u64))
    }
}

/// The hashes and the overlay nodes of two planned children.
#[inline]
fn gather(
    pair: [Child; 2],
    new: &mut impl Iterator<Item = NodeRef>,
    siblings: &[Field],
) -> ([Field; 2], [Option<NodeRef>; 2]) {
    let [left, right] = pair.map(|child| {
        let node = match child {
            Child::InBlock(at) => return (siblings[at as usize], None),
            Child::Known(node) => node,
            Child::New => new.next().expect("the level below was planned in the same order"),
        };
        (node.hash, Some(node))
    });
    ([left.0, right.0], [left.1, right.1])
}
