//! The plan for hashing some subtrees: all that they need is gathered first, so that it can be read
//! in batches and hashed in full vectors.
//!
//! A plan takes the earlier trie apart along the changed paths, and puts it together again. Nodes
//! that nothing else holds are updated in place, and the others are copied.

use super::circuit::{Circuit, Gate, Wire};
use super::early::EarlyLeaves;
use super::lanes::Lanes;
use super::log::Change;
use super::node::{HASH_BYTES, Head, NODE_BYTES, Node, fingerprint, meeting_level};
use super::versions::LastVersions;
use crate::block::{Block, PartialTree};
use forkwood_sched::TimeSlice;
use forkwood_state::record::NodeAt;
use forkwood_trees::{Field, Leaf, Result, TreeId};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, atomic::Ordering::Relaxed};

const LEAVES_PER_STEP: usize = 64;
const SIBLINGS_PER_READ: usize = 1024;
const NODES_PER_STEP: usize = 512;
/// Hashing has pushed the old nodes out of the cache, so each is fetched this many drafts early.
const PREFETCH_DISTANCE: usize = 16;

/// Where a plan gets the hashes of one tree that it does not compute.
#[derive(Clone)]
pub(super) struct Source {
    pub block: Arc<Block>,
    pub tree: TreeId,
    /// On a published segment, the nodes of the block that are at hand.
    pub proved: Option<Arc<PartialTree>>,
    /// Every hash that it would compute, if that has been done already.
    pub known: Option<Arc<LastVersions>>,
    pub early: Arc<EarlyLeaves>,
    /// Whether an answer's time counts for more than full vector lanes.
    pub cuts_finer: bool,
}

impl Source {
    async fn read(&self, wants: &[NodeAt]) -> Result<Vec<Field>> {
        let Some(proved) = &self.proved else { return self.block.nodes(self.tree, wants).await };
        proved.nodes_or_block_s(&self.block, self.tree, wants).await
    }
}

/// A subtree to hash up to `level`, with the highest nodes that two other points have in it.
pub(super) struct Subtree {
    pub level: u8,
    pub before: Option<Node>,
    pub after: Option<Node>,
    /// The subtree's part of the net changes since `before`.
    pub changes: Range<usize>,
}

/// Where a subtree's node and its top hash go.
#[derive(Clone, Copy)]
pub(super) struct Target {
    /// A place in the plan's `nodes`.
    node: u32,
    hash: Wire,
}

/// A subtree that the descent has yet to reach.
struct Visit<'a> {
    target: Target,
    top: u8,
    before: Option<Node>,
    after: Option<&'a Node>,
    changes: Range<usize>,
}

/// A node that waits for its hashes.
struct Draft {
    target: Target,
    at: NodeAt,
    /// The levels at which it is hashed with the block's nodes. It ends at the node's top hash.
    run: Range<u8>,
    /// The gate of the run's highest level. The others follow it.
    first_gate: Gate,
    below: Below,
    /// The node that it replaces, whose memory may do for it.
    old: Option<Node>,
}

enum Below {
    Leaf {
        change: u32,
    },
    /// The place of the left child in the plan's `nodes`. The right one follows it.
    Children(u32),
    /// `old` is the same node, and has the hashes up to the start of the run.
    Same,
}

impl Draft {
    /// The gate that takes the node's ancestor at a `level` of its run, and that one's position.
    #[inline]
    fn gate(&self, level: u8) -> (Gate, u64) {
        (self.first_gate.later_by(self.run.end - 1 - level), self.at.first_leaf() >> level)
    }
}

#[derive(Default)]
pub(super) struct Plan {
    /// The changes and padding up to the point that is being hashed.
    count: u32,
    /// Subtrees with at most this many changes are left to other plans.
    cut: usize,
    pub left_out: Vec<(Target, Subtree)>,
    /// The targets of the subtrees that the plan was made for.
    results: Vec<Target>,
    circuit: Circuit,
    /// The finished nodes, each with its last change, so that its parent need not load it again.
    nodes: Vec<Option<(Node, u32)>>,
    /// Parents come before their children.
    drafts: Vec<Draft>,
    leaves: (Vec<Leaf>, Vec<Wire>),
    siblings: (Vec<NodeAt>, Vec<Wire>),
}

impl Plan {
    /// `changes` are by index. The descent is breadth first, so that its cache misses overlap.
    pub fn new(
        count: u32,
        cut: usize,
        mut subtrees: Vec<Subtree>,
        changes: &[Change],
        early: &EarlyLeaves,
    ) -> Self {
        let mut plan = Self { count, cut, ..Self::default() };
        if cut == 0 {
            plan.reserve(&subtrees, changes);
        }
        let mut visits = VecDeque::with_capacity(plan.leaves.0.capacity() * 2);
        for Subtree { level, before, after, changes } in &mut subtrees {
            let target = Target { node: plan.add_nodes(1), hash: plan.circuit.add_terminal() };
            plan.results.push(target);
            visits.push_back(Visit {
                target,
                top: *level,
                before: before.take(),
                after: after.as_ref(),
                changes: changes.clone(),
            });
        }
        while let Some(visit) = visits.pop_front() {
            plan.visit(visit, changes, early, &mut visits);
        }
        plan
    }

    /// Makes room for the most that is likely, so that no list is copied as it grows.
    fn reserve(&mut self, subtrees: &[Subtree], changes: &[Change]) {
        let (mut leaves, mut gates) = (0, 0);
        for subtree in subtrees {
            let own = &changes[subtree.changes.clone()];
            let apart = own.windows(2).map(|pair| meeting_level(pair[0].index, pair[1].index));
            leaves += own.len();
            gates += apart.map(usize::from).sum::<usize>() + usize::from(subtree.level) + 1;
        }
        self.circuit.reserve(gates);
        self.nodes.reserve(2 * gates);
        self.drafts.reserve(gates);
        self.leaves = (Vec::with_capacity(leaves), Vec::with_capacity(leaves));
        self.siblings = (Vec::with_capacity(gates), Vec::with_capacity(gates));
    }

    fn add_nodes(&mut self, count: usize) -> u32 {
        let first = self.nodes.len();
        self.nodes.resize_with(first + count, || None);
        first as u32
    }

    #[inline]
    fn visit<'a>(
        &mut self,
        visit: Visit<'a>,
        all: &[Change],
        early: &EarlyLeaves,
        visits: &mut VecDeque<Visit<'a>>,
    ) {
        let Visit { target, top, mut before, after, changes: span } = visit;
        let changes = &all[span.clone()];
        let (Some(first), Some(last)) = (changes.first(), changes.last()) else {
            return self.reuse(target, top, before.expect("a branch has something on each side"));
        };
        let level = meeting_level(first.index, last.index);
        let level = before.as_ref().map_or(level, |node| level.max(node.meets(first.index)));
        let at = NodeAt { level, position: first.index >> level };
        let after = after.and_then(|node| node.within(at));
        if let Some(same) = after.filter(|n| n.level == level && n.last_change < self.count) {
            return self.reuse(target, top, same.clone());
        }
        if let Some(guessed) = early.guesses.iter().find_map(|guess| guess.node(at, changes)) {
            return self.reuse(target, top, guessed.clone());
        }
        if changes.len() <= self.cut {
            let subtree = Subtree { level: top, before, after: after.cloned(), changes: span };
            return self.left_out.push((target, subtree));
        }
        if level == 0 {
            if let Some(leaf) = early.get(first) {
                return self.reuse(target, top, leaf.clone());
            }
            let wire = self.draft(target, at, 0..top, Below::Leaf { change: first.number }, before);
            self.leaves.0.push(first.leaf);
            return self.leaves.1.push(wire);
        }

        let side_of = |index: u64| (index >> (level - 1) & 1) as usize;
        let mut old_children = [None, None];
        match &mut before {
            Some(node) if node.level == level => old_children = node.take_children().map(Some),
            Some(node) => {
                let side = side_of(node.first_leaf);
                old_children[side] = before.take();
            }
            None => {}
        }
        let children = self.add_nodes(2);
        let wire = self.draft(target, at, level..top, Below::Children(children), before);
        let gate = self.circuit.add(wire);
        let middle = span.start + changes.partition_point(|change| side_of(change.index) == 0);
        let spans = [span.start..middle, middle..span.end];
        for ((side, before), changes) in (0..).zip(old_children).zip(spans) {
            if let Some(node) = &before {
                node.prefetch();
            }
            let target = Target { node: children + side, hash: gate.input(side.into()) };
            visits.push_back(Visit { target, top: level - 1, before, after, changes });
        }
    }

    #[inline]
    fn reuse(&mut self, target: Target, top: u8, node: Node) {
        let highest = node.level + node.hashes().len() as u8 - 1;
        if highest >= top {
            return self.fill(target, top, node);
        }
        let at = NodeAt { level: node.level, position: node.first_leaf >> node.level };
        let hash = node.hash_at(highest);
        let wire = self.draft(target, at, highest..top, Below::Same, Some(node));
        self.circuit.set(wire, hash);
    }

    /// Adds the gates of a node's run, and returns the wire for the hash that the run starts from.
    #[inline]
    fn draft(
        &mut self,
        target: Target,
        at: NodeAt,
        run: Range<u8>,
        below: Below,
        old: Option<Node>,
    ) -> Wire {
        let first_gate = self.circuit.next_gate();
        let mut wire = target.hash;
        for level in run.clone().rev() {
            let gate = self.circuit.add(wire);
            let position = at.first_leaf() >> level;
            self.siblings.0.push(NodeAt { level, position: position ^ 1 });
            self.siblings.1.push(gate.input(position ^ 1));
            wire = gate.input(position);
        }
        self.drafts.push(Draft { target, at, run, first_gate, below, old });
        wire
    }

    /// Takes the finished node of a subtree of `level`.
    #[inline]
    pub fn fill(&mut self, target: Target, level: u8, node: Node) {
        self.circuit.set(target.hash, node.hash_at(level));
        let last_change = node.last_change;
        self.nodes[target.node as usize] = Some((node, last_change));
    }

    /// The nodes of the plan's subtrees, and the bytes of all that were made.
    pub async fn run(mut self, source: &Source, lanes: &Lanes<'_>) -> Result<(Vec<Node>, u64)> {
        if source.known.is_none() {
            self.hash(source, lanes).await?;
        }
        let mut time_slice = TimeSlice::new();
        let mut hashes = Vec::new();
        let mut bytes = 0;
        while let Some(draft) = self.drafts.pop() {
            if self.drafts.len().is_multiple_of(NODES_PER_STEP) {
                time_slice.yield_if_due().await;
            }
            let coming = self.drafts.get(self.drafts.len().wrapping_sub(PREFETCH_DISTANCE));
            if let Some(old) = coming.and_then(|draft| draft.old.as_ref()) {
                old.prefetch();
            }
            if let Some(known) = &source.known {
                self.copy_known(&draft, known);
            }
            self.finish(draft, &mut hashes);
            bytes += NODE_BYTES + HASH_BYTES * hashes.len() as u64;
        }
        let results = std::mem::take(&mut self.results);
        Ok((results.iter().map(|target| self.take(target.node).0).collect(), bytes))
    }

    async fn hash(&mut self, source: &Source, lanes: &Lanes<'_>) -> Result<()> {
        let Self { circuit, siblings, leaves, .. } = self;
        let mut set = |wires: &[Wire], hashes: Vec<Field>| {
            wires.iter().zip(hashes).for_each(|(&wire, hash)| circuit.set(wire, hash));
        };
        let hasher = source.block.hasher(source.tree);
        let mut time_slice = TimeSlice::new();
        for (siblings, wires) in
            siblings.0.chunks(SIBLINGS_PER_READ).zip(siblings.1.chunks(SIBLINGS_PER_READ))
        {
            time_slice.yield_if_due().await;
            set(wires, source.read(siblings).await?);
        }
        for (leaves, wires) in
            leaves.0.chunks(LEAVES_PER_STEP).zip(leaves.1.chunks(LEAVES_PER_STEP))
        {
            time_slice.yield_if_due().await;
            set(wires, hasher.leaves(leaves));
        }
        let hashed_leaves = if hasher.kind().is_indexed() { leaves.0.len() } else { 0 };
        let hashes = circuit.run(source.tree, lanes).await + hashed_leaves;
        source.block.forest.trail_hashes.fetch_add(hashes as u64, Relaxed);
        Ok(())
    }

    fn copy_known(&mut self, draft: &Draft, known: &LastVersions) {
        for level in draft.run.clone() {
            let (gate, position) = draft.gate(level);
            let [left, right] = known.pair(NodeAt { level, position });
            self.circuit.overwrite(gate.input(0), left);
            self.circuit.overwrite(gate.input(1), right);
        }
        let top = NodeAt { level: draft.run.end, position: draft.at.first_leaf() >> draft.run.end };
        self.circuit.overwrite(draft.target.hash, known.pair(top)[(top.position & 1) as usize]);
    }

    /// Makes the draft's node, and leaves its hashes in `hashes`.
    #[inline]
    fn finish(&mut self, draft: Draft, hashes: &mut Vec<Field>) {
        hashes.clear();
        let mut siblings = 0;
        let (last_change, children) = match draft.below {
            Below::Leaf { change } => (change, None),
            Below::Children(left) => {
                let (right, last_on_right) = self.take(left + 1);
                let (left, last_on_left) = self.take(left);
                (last_on_left.max(last_on_right), Some([left, right]))
            }
            Below::Same => {
                let same = draft.old.as_ref().expect("the draft extends a node");
                hashes.extend_from_slice(&same.hashes()[..same.hashes().len() - 1]);
                siblings = same.siblings;
                (same.last_change, same.children.clone())
            }
        };
        for level in draft.run.clone() {
            let (gate, position) = draft.gate(level);
            hashes.push(*self.circuit.get(gate.input(position)));
            siblings = fingerprint(siblings, self.circuit.get(gate.input(position ^ 1)));
        }
        hashes.push(*self.circuit.get(draft.target.hash));
        let (first_leaf, level) = (draft.at.first_leaf(), draft.at.level);
        let head = Head { first_leaf, level, last_change, siblings, children };
        let node = Node::in_place_of(draft.old, head, hashes);
        self.nodes[draft.target.node as usize] = Some((node, last_change));
    }

    #[inline]
    fn take(&mut self, node: u32) -> (Node, u32) {
        self.nodes[node as usize].take().expect("a node is made before its one parent")
    }
}
