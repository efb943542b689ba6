//! The plan for hashing some subtrees: all that they need is gathered first, so that it can be read
//! in batches and hashed a whole level at a time.

use super::lanes::Lanes;
use super::log::Change;
use super::node::{HASH_BYTES, Head, NODE_BYTES, Node, fingerprint, meeting_level};
use crate::block::{Block, PartialTree};
use crate::pace::Pace;
use crate::record::NodeAt;
use forkwood_trees::{Field, Leaf, Result, TreeId};
use std::ops::Range;
use std::sync::Arc;

const HASHES_A_STEP: usize = 64;
const SIBLINGS_A_READ: usize = 1024;
const NODES_A_STEP: usize = 512;

/// Where hashing gets the nodes of one tree that a trail has not changed.
#[derive(Clone)]
pub(super) struct Siblings {
    pub block: Arc<Block>,
    pub tree: TreeId,
    /// Has them all, on a published segment.
    pub proved: Option<Arc<PartialTree>>,
}

impl Siblings {
    async fn read(&self, wants: &[NodeAt]) -> Result<Vec<Field>> {
        let Some(proved) = &self.proved else { return self.block.nodes(self.tree, wants).await };
        let hasher = self.block.hasher(self.tree);
        let node = |&at| proved.node(hasher, at).expect("a trail's proof has all its siblings");
        Ok(wants.iter().map(node).collect())
    }
}

/// A subtree to hash up to `level`, with the highest nodes that two other points have in it.
#[derive(Clone)]
pub(super) struct Subtree<N = Node> {
    pub level: u8,
    pub before: Option<N>,
    pub after: Option<N>,
    /// Its part of the net changes since `before`.
    pub changes: Range<usize>,
}

/// Where a subtree's node will be in a plan's `nodes`, and its top hash in the plan's `hashes`.
#[derive(Clone, Copy)]
pub(super) struct Planned {
    node: u32,
    hash: u32,
}

/// A node that waits for its hashes.
struct Draft {
    node: u32,
    at: NodeAt,
    hashes: Range<u32>,
    /// How many of the block's nodes it is hashed with. They follow its own hashes.
    siblings: u8,
    below: Below,
}

enum Below {
    Leaf {
        change: u32,
    },
    Children([u32; 2]),
    /// Those of a node that has too few hashes, but is otherwise the same.
    Of(Node),
}

/// Its numbers are places in `hashes`, unless they say otherwise.
#[derive(Default)]
pub(super) struct Plan {
    /// The changes and padding up to the point that is being hashed.
    count: u32,
    /// Subtrees with at most this many changes are left to other plans.
    cut: usize,
    pub left_out: Vec<(Planned, Subtree)>,
    hashes: Vec<Field>,
    nodes: Vec<Option<Node>>,
    /// Children come before their parents.
    drafts: Vec<Draft>,
    leaves: (Vec<Leaf>, Vec<u32>),
    siblings: (Vec<NodeAt>, Vec<u32>),
    /// By the level of the children: the left, the right, and their parent.
    rows: Vec<Vec<[u32; 3]>>,
}

impl Plan {
    pub fn new(count: u32, cut: usize) -> Self {
        Self { count, cut, ..Self::default() }
    }

    /// `changes` are by index.
    pub fn add(&mut self, subtree: &Subtree, changes: &[Change]) -> Planned {
        let Subtree { level, before, after, changes: span } = subtree;
        let width = if self.cut == 0 { span.len() } else { 0 };
        self.rows.resize_with(self.rows.len().max((*level).into()), Vec::new);
        self.rows.iter_mut().for_each(|row| row.reserve(width));
        self.hashes.reserve(width * usize::from(*level));
        let (before, after) = (before.as_ref(), after.as_ref());
        self.descend(Subtree { level: *level, before, after, changes: span.clone() }, changes)
    }

    fn descend(&mut self, subtree: Subtree<&Node>, all: &[Change]) -> Planned {
        let Subtree { level: top, before, after, changes: span } = subtree;
        let changes = &all[span.clone()];
        let (Some(first), Some(last)) = (changes.first(), changes.last()) else {
            return self.reuse(before.expect("a branch has something on each side"), top);
        };
        let level = meeting_level(first.index, last.index);
        let level = before.map_or(level, |node| level.max(node.meets(first.index)));
        let at = NodeAt { level, position: first.index >> level };
        let after = after.and_then(|node| node.within(at));
        if let Some(same) = after.filter(|n| n.level == level && n.last_change < self.count) {
            return self.reuse(same, top);
        }
        if changes.len() <= self.cut {
            let (before, after) = (before.cloned(), after.cloned());
            let planned = self.known(None, Field::ZERO);
            self.left_out.push((planned, Subtree { level: top, before, after, changes: span }));
            return planned;
        }
        if level == 0 {
            self.leaves.0.push(first.leaf);
            self.leaves.1.push(self.hashes.len() as u32);
            return self.draft(at, Below::Leaf { change: first.number }, &[Field::ZERO], top);
        }
        let middle = span.start + changes.partition_point(|c| c.index >> (level - 1) & 1 == 0);
        let mut child = |side, changes| {
            let child = NodeAt { level: level - 1, position: 2 * at.position + side };
            let before = before.and_then(|node| node.within(child));
            self.descend(Subtree { level: child.level, before, after, changes }, all)
        };
        let (left, right) = (child(0, span.start..middle), child(1, middle..span.end));
        self.rows[usize::from(level - 1)].push([left.hash, right.hash, self.hashes.len() as u32]);
        self.draft(at, Below::Children([left.node, right.node]), &[Field::ZERO], top)
    }

    fn reuse(&mut self, node: &Node, top: u8) -> Planned {
        if let Some(&hash) = node.hashes().get(usize::from(top - node.level)) {
            return self.known(Some(node.clone()), hash);
        }
        let at = NodeAt { level: node.level, position: node.first_leaf >> node.level };
        self.draft(at, Below::Of(node.clone()), node.hashes(), top)
    }

    fn known(&mut self, node: Option<Node>, hash: Field) -> Planned {
        self.nodes.push(node);
        self.hashes.push(hash);
        Planned { node: self.nodes.len() as u32 - 1, hash: self.hashes.len() as u32 - 1 }
    }

    /// A node whose hashes start with `lowest`, and go on up to `top` beside the block's nodes.
    fn draft(&mut self, at: NodeAt, below: Below, lowest: &[Field], top: u8) -> Planned {
        let start = self.hashes.len() as u32;
        let end = start + 1 + u32::from(top - at.level);
        let levels = at.level + lowest.len() as u8 - 1..top;
        let siblings = levels.len() as u8;
        self.hashes.extend_from_slice(lowest);
        self.hashes.resize(end as usize + levels.len(), Field::ZERO);
        for (level, beside) in levels.zip(end..) {
            let (own, position) = (start + u32::from(level - at.level), at.first_leaf() >> level);
            self.siblings.0.push(NodeAt { level, position: position ^ 1 });
            self.siblings.1.push(beside);
            let (left, right) = if position & 1 == 0 { (own, beside) } else { (beside, own) };
            self.rows[usize::from(level)].push([left, right, own + 1]);
        }
        let node = self.nodes.len() as u32;
        self.nodes.push(None);
        self.drafts.push(Draft { node, at, hashes: start..end, siblings, below });
        Planned { node, hash: end - 1 }
    }

    /// Takes the result for a subtree of `level` that was left out.
    pub fn fill(&mut self, planned: Planned, level: u8, node: Node) {
        self.hashes[planned.hash as usize] = node.hash_at(level);
        self.nodes[planned.node as usize] = Some(node);
    }

    /// The nodes of the `wanted` subtrees, and the bytes of all that were made.
    pub async fn run(
        mut self,
        source: &Siblings,
        lanes: &Lanes<'_>,
        wanted: &[Planned],
    ) -> Result<(Vec<Node>, u64)> {
        let (hasher, mut pace) = (source.block.hasher(source.tree), Pace::new());
        let (siblings, places) = &self.siblings;
        for (siblings, places) in
            siblings.chunks(SIBLINGS_A_READ).zip(places.chunks(SIBLINGS_A_READ))
        {
            pace.breathe().await;
            put(&mut self.hashes, places.iter().copied(), source.read(siblings).await?);
        }
        let (leaves, places) = &self.leaves;
        for (leaves, places) in leaves.chunks(HASHES_A_STEP).zip(places.chunks(HASHES_A_STEP)) {
            pace.breathe().await;
            put(&mut self.hashes, places.iter().copied(), hasher.leaves(leaves));
        }
        let mut pairs = Vec::with_capacity(HASHES_A_STEP);
        for (row, level) in self.rows.iter().zip(0..) {
            for step in row.chunks(HASHES_A_STEP) {
                pace.breathe().await;
                let hash = |place: u32| self.hashes[place as usize];
                pairs.clear();
                pairs.extend(step.iter().map(|&[left, right, _]| [hash(left), hash(right)]));
                let parents = step.iter().map(|[.., parent]| *parent);
                put(&mut self.hashes, parents, lanes.nodes(source.tree, level, &pairs).await);
            }
        }
        let mut bytes = 0;
        for (made, draft) in std::mem::take(&mut self.drafts).into_iter().enumerate() {
            if made % NODES_A_STEP == 0 {
                pace.breathe().await;
            }
            bytes += NODE_BYTES + HASH_BYTES * draft.hashes.len() as u64;
            self.finish(draft);
        }
        Ok((wanted.iter().map(|planned| self.take(planned.node)).collect(), bytes))
    }

    fn finish(&mut self, Draft { node, at, hashes, siblings, below }: Draft) {
        let earlier = if let Below::Of(same) = &below { same.siblings } else { 0 };
        let siblings = &self.hashes[hashes.end as usize..][..siblings.into()];
        let siblings = siblings.iter().fold(earlier, fingerprint);
        let (last_change, children) = match below {
            Below::Leaf { change } => (change, None),
            Below::Of(same) => (same.last_change, same.children.clone()),
            Below::Children([left, right]) => {
                let (left, right) = (self.take(left), self.take(right));
                (left.last_change.max(right.last_change), Some([left, right]))
            }
        };
        let (first_leaf, level) = (at.first_leaf(), at.level);
        let head = Head { first_leaf, level, last_change, siblings, children };
        let hashes = &self.hashes[hashes.start as usize..hashes.end as usize];
        self.nodes[node as usize] = Some(Node::new(head, hashes));
    }

    fn take(&mut self, node: u32) -> Node {
        self.nodes[node as usize].take().expect("a node is made before its one parent")
    }
}

fn put(hashes: &mut [Field], places: impl Iterator<Item = u32>, values: Vec<Field>) {
    places.zip(values).for_each(|(place, value)| hashes[place as usize] = value);
}
