//! Hashing one extent's share of a slice up to the root, which gives the records to fold.
//!
//! It reads only siblings that the run has not changed. So it also proves an extent that is torn, or
//! whose pieces are of different blocks, if the run covers all those blocks.

use super::{Changed, Crown, Slice};
use bytes::Bytes;
use forkwood_state::base::layout::{Layout, STRIPE_LEVEL};
use forkwood_state::base::{Cut, HeldParts, part::Part};
use forkwood_state::layer::levels;
use forkwood_state::layer::write::{TreeBody, body_of};
use forkwood_state::piece::take_leaf;
use forkwood_state::record::{self, NodeAt, group_leaves, group_level, top_level};
use forkwood_trees::{Field, Leaf, LeafIndex, MAX_TREE_SIZE, Result, TreeHasher};
use itertools::Itertools;
use std::collections::{BTreeMap, BTreeSet};

/// What an extent becomes by a slice. It gives the root of the slice's block.
pub struct Checked {
    pub crown: Crown,
    positions: Vec<u64>,
    /// The portable records at those positions.
    groups: Bytes,
    /// Their ancestors within their stripes, level by level from the bottom.
    nodes: Vec<Vec<Field>>,
    keys: Vec<(Field, LeafIndex)>,
}

/// Whose fault it is that a slice does not give its root.
pub enum Blame {
    Slice,
    /// These stripes of the extent have a sibling that is unreadable or wrong.
    Stripes(BTreeSet<u64>),
    /// The extent has no earlier root by which its own records could be tested.
    Either,
}

/// One extent as it was before the run.
struct Before<'a> {
    part: &'a Part,
    layout: &'a Layout,
    hasher: &'a TreeHasher,
    size: u64,
    crown: Option<&'a Crown>,
    /// The level of the stripes' roots after the run.
    root_level: u8,
}

impl Slice {
    /// The run must lead from the block that `part` has folded to one that it has started, or
    /// further. `crown` is the part's, if it has one. It blocks.
    pub fn check(
        &self,
        here: &HeldParts,
        part: &Part,
        crown: Option<&Crown>,
    ) -> Result<Checked, Blame> {
        let extent = part.id.extent().expect("slices are for extents");
        let (layout, hasher) = (&here.layouts[extent.tree.at()], &here.hashers[extent.tree.at()]);
        let Cut::Extents(level) = layout.cut else { unreachable!("an extent is in such a cut") };
        let is_of_genesis = self.trees.len() == here.layouts.len();
        let changed = self.extents.get(&extent).filter(|_| is_of_genesis).ok_or(Blame::Slice)?;
        let (size, state) = (part.size(extent.tree), self.trees[extent.tree.at()]);
        let (kind, lowest, span) = (layout.kind, group_level(layout.kind), level.span(extent));

        let own_groups = span.start >> lowest..span.end.min(state.size).div_ceil(1 << lowest);
        // A fold finds the padding that it must write from the group of the first new position.
        let lacks_first_new = size < state.size
            && span.contains(&size)
            && !changed.groups.contains_key(&(size >> lowest));
        if !(size..=MAX_TREE_SIZE).contains(&state.size)
            || top_level(state.size) > hasher.height()
            || !changed.groups.keys().all(|position| own_groups.contains(position))
            || lacks_first_new
        {
            return Err(Blame::Slice);
        }
        let positions = Vec::from_iter(changed.groups.keys().copied());
        let leaves = changed.leaves(layout).ok_or(Blame::Slice)?;
        let leaf_hashes = hasher.leaves(&leaves);
        let up = |row: Vec<Field>, level| hasher.nodes_above(level, row.as_chunks().0);
        let group_roots = (0..lowest).fold(leaf_hashes.clone(), up);

        let root_level = top_level(state.size).min(STRIPE_LEVEL);
        let before = Before { part, layout, hasher, size, crown, root_level };
        let mut rows = levels(kind, positions.clone(), state.size);
        rows.truncate(usize::from(root_level - lowest) + 1);
        let siblings = before.nodes(&siblings_of(&rows, lowest))?;
        let nodes = before.climb(&rows, group_roots, &siblings);
        let new_roots = BTreeMap::from_iter(stripe_roots(&rows, &nodes));
        let stripes = Vec::from_iter(layout.stripes_in(part.id, state.size));
        let unchanged = stripes.iter().copied().filter(|stripe| !new_roots.contains_key(stripe));
        let mut roots = before.roots(unchanged.collect())?;
        roots.extend(new_roots);
        let (roots, path) = (roots.into_values().collect(), changed.path.clone());
        let Some(crown) = Crown::proved((extent, level), (self.block, state), roots, path, hasher)
        else {
            return Err(before.blame(&rows, &siblings)?);
        };

        let (width, record_bytes) = (group_leaves(kind), record::group_bytes(kind));
        let (mut groups, mut keys) = (vec![0; positions.len() * record_bytes], Vec::new());
        let contents = leaves.chunks(width).zip(leaf_hashes.chunks(width));
        for ((&position, to), (leaves, hashes)) in
            positions.iter().zip(groups.chunks_mut(record_bytes)).zip(contents)
        {
            record::encode_group(kind, position, leaves, hashes, to);
            let new =
                (position << lowest..).zip(leaves).filter(|(at, it)| *at >= size && !it.is_empty());
            keys.extend(new.map(|(index, leaf)| (leaf.key, LeafIndex(index))));
        }
        Ok(Checked { crown, positions, groups: groups.into(), nodes, keys })
    }
}

impl Changed {
    /// The leaves of all the groups, unless one is malformed.
    fn leaves(&self, layout: &Layout) -> Option<Vec<Leaf>> {
        let mut leaves = Vec::with_capacity(self.groups.len() * group_leaves(layout.kind));
        for packed in self.groups.values() {
            let mut rest = &packed[..];
            for _ in 0..group_leaves(layout.kind) {
                leaves.push(take_leaf(&mut rest, layout.kind)??);
            }
        }
        Some(leaves)
    }
}

impl Before<'_> {
    /// A subtree that starts at or past the size is empty, and stays so unless the run has a group
    /// in it.
    fn nodes(&self, places: &[NodeAt]) -> Result<Vec<Field>, Blame> {
        let is_stored = |at: &NodeAt| at.first_leaf() < self.size;
        let stored = Vec::from_iter(places.iter().copied().filter(is_stored));
        let mut found = self.part.read_nodes(self.layout, &stored).into_iter();
        let mut unreadable = BTreeSet::new();
        let hash = |at: &NodeAt| match is_stored(at) {
            false => self.hasher.zero(at.level),
            true => found.next().flatten().unwrap_or_else(|| {
                unreadable.insert(at.first_leaf() >> STRIPE_LEVEL);
                Field::ZERO
            }),
        };
        let hashes = places.iter().map(hash).collect();
        if unreadable.is_empty() { Ok(hashes) } else { Err(Blame::Stripes(unreadable)) }
    }

    /// The roots of some stripes, by stripe.
    fn roots(&self, stripes: Vec<u64>) -> Result<BTreeMap<u64, Field>, Blame> {
        let level = top_level(self.size).min(STRIPE_LEVEL);
        let roots = if let Some(crown) = self.crown {
            let place = |&stripe| self.layout.cut.place_of(self.layout.tree, stripe).1 as usize;
            let root = |place| crown.roots.get(place).copied().unwrap_or(self.hasher.zero(level));
            stripes.iter().map(place).map(root).collect()
        } else if level < STRIPE_LEVEL {
            self.nodes(&stripes.iter().map(|&position| NodeAt { level, position }).collect_vec())?
        } else {
            let halves = stripes.iter().flat_map(|stripe| [2 * stripe, 2 * stripe + 1]);
            let halves = halves.map(|position| NodeAt { level: level - 1, position });
            self.hasher.nodes(self.nodes(&halves.collect_vec())?.as_chunks().0)
        };
        let lifted = roots.into_iter().map(|root| self.hasher.lift(root, level, self.root_level));
        Ok(stripes.into_iter().zip(lifted).collect())
    }

    /// The hashes of `rows`, from those of the first and of [`siblings_of`] them.
    fn climb(&self, rows: &[Vec<u64>], first: Vec<Field>, siblings: &[Field]) -> Vec<Vec<Field>> {
        let (mut hashes, mut siblings) = (vec![first], siblings.iter().copied());
        for (row, level) in rows[..rows.len() - 1].iter().zip(group_level(self.layout.kind)..) {
            let mut own = hashes[hashes.len() - 1].iter().copied();
            let pair = |changed: &[u64]| {
                let side = |side| match changed.iter().any(|position| position & 1 == side) {
                    true => own.next(),
                    false => siblings.next(),
                };
                [0, 1].map(side).map(|hash| hash.expect("each child is changed or a sibling"))
            };
            let pairs = Vec::from_iter(by_parent(row).map(pair));
            hashes.push(self.hasher.nodes_above(level, &pairs));
        }
        hashes
    }

    /// Tests the same siblings on the groups as they were, whose stripes' roots are proved.
    fn blame(&self, rows: &[Vec<u64>], siblings: &[Field]) -> Result<Blame, Blame> {
        if self.crown.is_none() || self.part.folding().is_under_way() {
            return Ok(Blame::Either);
        }
        let level = group_level(self.layout.kind);
        let groups = rows[0].iter().map(|&position| NodeAt { level, position });
        let nodes = self.climb(rows, self.nodes(&groups.collect_vec())?, siblings);
        let proved = self.roots(rows[rows.len() - 1].clone())?;
        let wrong = stripe_roots(rows, &nodes).filter(|(stripe, root)| proved[stripe] != *root);
        let wrong = BTreeSet::from_iter(wrong.map(|(stripe, _)| stripe));
        Ok(if wrong.is_empty() { Blame::Slice } else { Blame::Stripes(wrong) })
    }
}

fn by_parent(row: &[u64]) -> impl Iterator<Item = &[u64]> {
    row.chunk_by(|a, b| a >> 1 == b >> 1)
}

/// The unchanged children of the nodes in `rows`, which start at the level `lowest`.
fn siblings_of(rows: &[Vec<u64>], lowest: u8) -> Vec<NodeAt> {
    let below_roots = rows[..rows.len() - 1].iter().zip(lowest..);
    Vec::from_iter(below_roots.flat_map(|(row, level)| {
        let lone = by_parent(row).filter(|changed| changed.len() == 1);
        lone.map(move |changed| NodeAt { level, position: changed[0] ^ 1 })
    }))
}

fn stripe_roots(rows: &[Vec<u64>], hashes: &[Vec<Field>]) -> impl Iterator<Item = (u64, Field)> {
    rows[rows.len() - 1].iter().copied().zip(hashes[rows.len() - 1].iter().copied())
}

/// One layer that takes the extents of `checked`, which ascend, from where `part` is to the slice's
/// block. Folded into any other extent, it would write padding over the run's new leaves.
pub fn layer_of(here: &HeldParts, part: &Part, slice: &Slice, checked: &[Checked]) -> Bytes {
    let body = |layout: &Layout| {
        let own = || checked.iter().filter(|it| it.crown.extent.tree == layout.tree);
        let hashes = |rows: &[Vec<u64>]| {
            let row = |(at, positions): (usize, &Vec<u64>)| {
                let mut row =
                    own().filter_map(|it| it.nodes.get(at)).flatten().copied().collect_vec();
                // The rows of the top are folded nowhere.
                row.resize(positions.len(), Field::ZERO);
                row
            };
            rows.iter().enumerate().map(row).collect()
        };
        TreeBody::new(
            layout.kind,
            part.size(layout.tree),
            slice.trees[layout.tree.at()],
            own().flat_map(|it| it.positions.iter().copied()).collect(),
            own().map(|it| it.groups.clone()).collect(),
            hashes,
            own().flat_map(|it| it.keys.iter().copied()).collect(),
        )
    };
    let trees = Vec::from_iter(here.layouts.iter().map(body));
    body_of(slice.block, part.folding().folded, &trees).concat().into()
}
