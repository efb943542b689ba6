//! A block's changes in shares, each of which any server can check from its own reading of the base.
//!
//! A share has a run of the changed groups. Its checker hashes them as they were to the base's root,
//! and as they are now to the announced one. That gives it their part of the layer too.
//!
//! Others take all this unhashed, and a bit may flip in any memory. So each digest here is taken
//! *before* its content is hashed, and whoever uses that content compares it with the digest.

use crate::block::{Block, Groups, PartialTree};
use crate::digests::Digests;
use crate::trail::Cursor;
use forkwood_sched as sched;
use forkwood_state::record::{self, Group, NodeAt, group_bytes, group_leaves, top_level};
use forkwood_trees::multiproof::Row;
use forkwood_trees::{Field, Leaf, Result, TreeHasher, TreeId, TreeKind, TreeState};
use itertools::Itertools;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// An old leaf has a path to itself, and new leaves share theirs.
const NEW_LEAVES_PER_OLD: usize = 8;
/// In old leaves. The least takes about as long to hash as to ask for, and the most is 1 MB of layer.
const SHARE_SIZE: RangeInclusive<usize> = 48..=1024;

/// What a block is said to have made of some groups of one tree.
#[derive(Clone)]
pub(crate) struct Claim {
    pub tree: TreeId,
    /// All the leaves of those groups that it wrote, by ascending index. There is at least one.
    pub leaves: Vec<(u64, Leaf)>,
    /// The new siblings of their paths under which other claims have leaves.
    pub borders: Vec<(NodeAt, Field)>,
}

/// What a claim has been shown to follow from, and to lead to.
pub(crate) struct Checked {
    pub tree: TreeId,
    pub digests: Digests,
    pub old_leaves: Vec<(u64, Leaf)>,
    /// The groups that the layer has, which leaves out any that were written back as they were.
    pub positions: Vec<u64>,
    /// Their portable records, and for each a bit for every leaf that was written.
    pub groups: Vec<u8>,
    pub written: Vec<u16>,
    /// The nodes on their paths, level by level.
    pub nodes: Vec<Field>,
}

/// How many shares the changes of `cursors` are cut into, for so many `checkers`.
pub(crate) fn share_count(block: &Block, cursors: &[Cursor], checkers: usize) -> usize {
    let size = |cursor: &Cursor| {
        let added = (cursor.size - block.size(cursor.tree)) as usize - cursor.padding() as usize;
        cursor.change_count() as usize - added + added / NEW_LEAVES_PER_OLD
    };
    let (size, checkers) = (cursors.iter().map(size).sum::<usize>(), checkers.max(1));
    let turns = size.div_ceil(SHARE_SIZE.end() * checkers);
    (size / SHARE_SIZE.start()).min(turns * checkers).max(1)
}

/// Cuts the changes of hashed `cursors` into `count` shares of about the same work.
pub(crate) async fn shares(block: &Block, cursors: &[Cursor], count: usize) -> Vec<Vec<Claim>> {
    let of_tree = async |cursor: &Cursor| {
        let (tree, overlay) = (cursor.tree, cursor.overlay().map(|it| it.copy()));
        (tree, block.size(tree), block.group_level(tree), overlay, cursor.net_changes(0).await)
    };
    let trees = futures::future::join_all(cursors.iter().map(of_tree)).await;
    let work = |index: u64, old_size| if index < old_size { NEW_LEAVES_PER_OLD } else { 1 };
    sched::run_by_cost(trees.iter().map(|it| it.4.len()).sum::<usize>() / 8, move || {
        let all = trees.iter().flat_map(|it| it.4.iter().map(|change| work(change.index, it.1)));
        let (all, mut done, mut shares) = (all.sum::<usize>(), 0, vec![Vec::new(); count]);
        for (tree, old_size, lowest, overlay, changes) in trees {
            let groups = changes.chunk_by(|a, b| a.index >> lowest == b.index >> lowest);
            let by_share = groups.chunk_by(|group| {
                let share = done * count / all;
                done += group.iter().map(|it| work(it.index, old_size)).sum::<usize>();
                share
            });
            for (share, groups) in &by_share {
                let leaves = Vec::from_iter(groups.flatten().map(|it| (it.index, it.leaf)));
                let overlay = overlay.as_ref().expect("a cursor with changes is hashed");
                let mut borders = Vec::new();
                for (index, side) in [(leaves[0].0, 0), (leaves[leaves.len() - 1].0, 1)] {
                    overlay.siblings(index, |level, hash, _| {
                        let at = NodeAt { level, position: index >> level ^ 1 };
                        let first = changes.partition_point(|it| it.index < at.first_leaf());
                        let is_changed =
                            changes.get(first).is_some_and(|it| it.index >> level == at.position);
                        borders
                            .extend((is_changed && at.position & 1 == side).then_some((at, hash)));
                    });
                }
                shares[share].push(Claim { tree, leaves, borders });
            }
        }
        shares
    })
    .await
}

impl Claim {
    /// The groups of the base that it rests on. New leaves rest on that of the first of them.
    pub fn old_groups(&self, block: &Block) -> Vec<u64> {
        let (level, size) = (block.group_level(self.tree), block.size(self.tree));
        self.leaves.iter().map(|(index, _)| size.min(*index) >> level).dedup().collect()
    }

    /// `None` unless this server's reading of `block`, with the claim, hashes to `state`.
    pub async fn check(&self, block: &Arc<Block>, state: TreeState) -> Result<Option<Checked>> {
        let (tree, old_size) = (self.tree, block.size(self.tree));
        let (kind, level) = (block.hasher(tree).kind(), block.group_level(tree));
        let old = block.read_groups(tree, self.old_groups(block)).await?;
        let indices = self.leaves.iter().map(|it| it.0).take_while(|&index| index < old_size);
        let old_leaves = Vec::from_iter(indices.map(|index| (index, old.leaf(kind, index))));
        let old_digest = Digests::of_old(old_leaves.iter().copied());
        let new_digest = Digests::of_new(self.leaves.iter().copied(), state);
        let written = Vec::from_iter(self.leaves.iter().map(|it| it.1));
        let (proved, (_, hashes)) = futures::join!(
            block.prove_groups(tree, old.clone()),
            block.hash_row(tree, written, TreeHasher::leaves)
        );
        let Some(proved) = proved? else { return Ok(None) };

        let digests = Digests { old: old_digest, new: new_digest, records: 0 };
        let (positions, groups, written, nodes) = Default::default();
        let mut checked = Checked { tree, digests, old_leaves, positions, groups, written, nodes };
        let (mut new, mut hashes) = (Groups::default(), hashes.into_iter());
        for leaves in self.leaves.chunk_by(|a, b| a.0 >> level == b.0 >> level) {
            checked.add_group(kind, (&old, old_size), leaves, &mut hashes, &mut new)?;
        }
        // The records were made after the leaves' hashing, so they must have the leaves from before.
        let sealed = self.leaves.iter().map(|&(index, _)| (index, new.leaf(kind, index)));
        if Digests::of_new(sealed, state) != new_digest || old.digest() != proved.digest_below(1) {
            return Ok(None);
        }
        let indices = new.positions.iter().flat_map(|group| group << level..(group + 1) << level);
        let root = self.climb(block, &proved, (indices.collect(), new.hashes), state, &mut checked);
        Ok((root.await == Some(state.root)).then_some(checked))
    }

    /// The root above a row of new leaves. It adds the layer's nodes to `checked`.
    async fn climb(
        &self,
        block: &Arc<Block>,
        proved: &PartialTree,
        (mut positions, mut hashes): (Vec<u64>, Vec<Field>),
        state: TreeState,
        checked: &mut Checked,
    ) -> Option<Field> {
        let (hasher, top) = (block.hasher(self.tree), top_level(state.size));
        let mut in_layer = checked.positions.clone();
        for level in 0..=top {
            if level >= block.group_level(self.tree) {
                let mut wanted = in_layer.iter().peekable();
                for (&position, hash) in positions.iter().zip(&mut hashes) {
                    if wanted.next_if_eq(&&position).is_some() {
                        *hash = checked.add_node(NodeAt { level, position }, *hash);
                    }
                }
                in_layer = in_layer.iter().map(|position| position >> 1).dedup().collect();
            }
            if level == top {
                break;
            }
            let sibling = |family: &[u64]| {
                let at = NodeAt { level, position: family[0] ^ 1 };
                let border = self.borders.iter().find(|it| it.0 == at).map(|it| it.1);
                border.or_else(|| proved.node(hasher, at))
            };
            let alone = positions.chunk_by(|a, b| a >> 1 == b >> 1).filter(|it| it.len() == 1);
            let siblings = alone.map(sibling).collect::<Option<_>>()?;
            let row = Row::pair_up(&positions, &hashes, siblings, hasher.zero(level));
            positions = row.parents;
            hashes = block.hash_row(self.tree, row.pairs, TreeHasher::nodes).await.1;
        }
        (positions == [0]).then(|| hasher.lift(hashes[0], top, hasher.height()))
    }
}

impl Checked {
    /// Makes the record of the group of `written`, and adds what that record then says to `new`.
    fn add_group(
        &mut self,
        kind: TreeKind,
        (old, old_size): (&Groups, u64),
        written: &[(u64, Leaf)],
        written_hashes: &mut impl Iterator<Item = Field>,
        new: &mut Groups,
    ) -> Result<()> {
        let (width, start) = (group_leaves(kind), new.leaves.len());
        let position = written[0].0 / width as u64;
        new.leaves.resize(start + width, Leaf::EMPTY);
        new.hashes.resize(start + width, Field::ZERO);
        let (leaves, hashes) = (&mut new.leaves[start..], &mut new.hashes[start..]);
        let old = old.get(position, width);
        if let Some(old) = old {
            leaves.copy_from_slice(old.0);
            hashes.copy_from_slice(old.1);
        }
        let (mut bits, mut differs) = (0_u16, kind != TreeKind::IndexedMap);
        for (&(index, leaf), hash) in written.iter().zip(written_hashes) {
            let place = index as usize % width;
            differs |= index >= old_size || leaves[place] != leaf;
            (leaves[place], hashes[place]) = (leaf, hash);
            bits |= 1 << place;
        }
        if differs {
            let start = self.groups.len();
            self.groups.resize(start + group_bytes(kind), 0);
            let record = &mut self.groups[start..];
            record::encode_group(kind, position, leaves, hashes, record);
            self.digests.records = record::add_checksum(self.digests.records, record);
            let sealed = Group::decode(kind, position, record)?;
            sealed.copy_to(leaves, 0);
            sealed.copy_hashes_to(hashes, 0);
            let was = |place: usize| old.map_or(Leaf::EMPTY, |old| old.0[place]);
            if (0..width).any(|place| bits >> place & 1 == 0 && leaves[place] != was(place)) {
                return Err(record::damaged(format!("leaf group {position}")));
            }
            self.positions.push(position);
            self.written.push(bits);
        }
        new.positions.push(position);
        Ok(())
    }

    /// Gives the hash as the digest has it.
    fn add_node(&mut self, at: NodeAt, hash: Field) -> Field {
        let record = record::encode_node(at, hash);
        self.digests.records = record::add_checksum(self.digests.records, &record);
        self.nodes.push(hash);
        record::field(&record)
    }
}
