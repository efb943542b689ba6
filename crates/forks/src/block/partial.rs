//! Partial trees: the parts of a block that a multiproof has shown to hash to the block's root.
//!
//! A checksum shows that a record was once written, and not that it is the newest. What is in a
//! partial tree is true whatever any disk says.

use super::Block;
use super::multiproof::{Groups, MultiProof};
use forkwood_sched::{self as sched, TimeSlice};
use forkwood_state::record::{NodeAt, group_leaves};
use forkwood_trees::multiproof::{Row, Shape};
use forkwood_trees::{Field, Leaf, Result, TreeHasher, TreeId};
use itertools::Itertools;
use std::convert::Infallible;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const HASHES_PER_STEP: usize = 64;
const MAX_HASHES_PER_JOB: usize = 1024;
/// A row is cut into at least this many jobs, since the next row waits for the last of them.
const JOBS_PER_ROW: usize = 32;
/// What a job starts from. With fewer, its upper levels would leave many vector lanes empty.
const NODES_PER_JOB: RangeInclusive<usize> = 256..=1024;

pub struct PartialTree {
    pub(crate) groups: Arc<Groups>,
    size: u64,
    /// From level 1 up, the positions on the groups' paths, and the hashes *beside* them. Each
    /// level is in ascending pieces. A peer leaves out the levels that every server has.
    rows: Vec<Vec<Nodes>>,
    /// Of its groups and then of each row, from before they were hashed. Only if that was here.
    digests: Vec<u64>,
}

impl MultiProof {
    /// `None` unless this hashes to the block's root. Leaves are hashed from their contents, and
    /// must have the hashes that came with them.
    pub(crate) async fn verify(self, block: &Arc<Block>, tree: TreeId) -> Option<PartialTree> {
        let (hasher, shape) = (block.hasher(tree), block.multiproof_shape(tree));
        let Shape { lowest, top, size } = shape;
        let Self { groups, siblings } = self;
        let Groups { positions, leaves, .. } = &*groups;
        let is_well_formed = positions.is_sorted_by(|a, b| a < b)
            && positions.last().is_some_and(|&last| last <= size >> lowest)
            && positions.last().is_some_and(|&last| last >> (top - lowest) == 0)
            && leaves.len() == positions.len() << lowest;
        if !is_well_formed {
            return None;
        }
        let mut digests = vec![0_u64; usize::from(top).max(1)];
        let of_groups = groups.clone();
        let of_groups = sched::run_by_cost(positions.len(), move || of_groups.digest()).await;
        let indices = positions.iter().flat_map(|group| group << lowest..(group + 1) << lowest);
        let mut below: Vec<u64> = indices.collect();
        let siblings = sched::run_by_cost(4 * positions.len(), {
            let groups = groups.clone();
            move || by_level(shape, &groups.positions, &siblings)
        });
        let hashes = block.hash_row_of(tree, groups.clone(), |it| &it.leaves, TreeHasher::leaves);
        let (siblings, mut hashes) = futures::join!(siblings, hashes);
        if groups.hashes != hashes {
            return None;
        }
        let siblings = Arc::new(siblings?);
        let mut rows = Vec::<Vec<Nodes>>::with_capacity(top.into());
        while let level = rows.len() as u8
            && level < top
        {
            let (height, runs) = cut_into_subtrees(&below, top - level);
            let job = |run: Range<usize>| {
                let nodes = (below[run.clone()].to_vec(), hashes[run].to_vec());
                let (block, siblings) = (block.clone(), siblings.clone());
                async move {
                    let levels = level..level + height;
                    Ok::<_, Infallible>(climb(block.hasher(tree), nodes, levels, &siblings).await)
                }
            };
            let Ok(climbed) = sched::in_parallel(runs.into_iter().map(job).collect()).await;
            (below, hashes) = Default::default();
            rows.resize_with(usize::from(level + height), Vec::new);
            for (pieces, (positions, tops)) in climbed {
                for (at, (piece, digest)) in (usize::from(level)..).zip(pieces) {
                    rows[at].push(piece);
                    digests[at] = digests[at].wrapping_add(digest);
                }
                below.extend(positions);
                hashes.extend(tops);
            }
        }
        assert_eq!(below, [0], "the paths of a multiproof meet at its top");
        // The groups have the leaves' hashes.
        rows.remove(0);
        digests[0] = of_groups;
        let root = hasher.lift(hashes[0], top, hasher.height());
        let proved = PartialTree { groups, size, rows, digests };
        (root == block.header.trees[tree.at()].root).then_some(proved)
    }
}

/// Ascending positions in one level, and the hashes there.
pub type Nodes = (Vec<u64>, Vec<Field>);

/// The siblings of each level, or `None` unless there are as many as `groups` need.
fn by_level(shape: Shape, groups: &[u64], siblings: &[Field]) -> Option<Vec<Nodes>> {
    let mut positions = vec![Vec::new(); shape.top.into()];
    shape.siblings(groups, 0..groups.len(), |level, at| positions[usize::from(level)].push(at));
    Some(positions.into_iter().zip(shape.by_level(groups, siblings)?).collect())
}

/// The height of the highest subtrees that are small enough for a job, and runs of `positions` that
/// are whole such subtrees. So the cores wait for each other a few times, and not at every level.
fn cut_into_subtrees(positions: &[u64], most_height: u8) -> (u8, Vec<Range<usize>>) {
    let most = (positions.len() / JOBS_PER_ROW).clamp(*NODES_PER_JOB.start(), *NODES_PER_JOB.end());
    let apart = positions.windows(most + 1).map(|too_many| (too_many[0] ^ too_many[most]).ilog2());
    let height = apart.fold(most_height, |least, height| least.min(height as u8));
    let mut runs: Vec<Range<usize>> = Vec::new();
    for subtree in positions.chunk_by(|a, b| a >> height == b >> height) {
        let end = runs.last().map_or(0, |run| run.end);
        match runs.last_mut().filter(|run| run.len() + subtree.len() <= most) {
            Some(run) => run.end += subtree.len(),
            None => runs.push(end..end + subtree.len()),
        }
    }
    (height, runs)
}

/// The digest of a row's hashes, each with the position that it is beside. Those of pieces add up.
pub(crate) fn digest_of_row<'a>(row: impl Iterator<Item = (u64, &'a Field)>) -> u64 {
    row.map(|(at, hash)| xxh3_64_with_seed(hash.as_bytes(), at)).fold(0, u64::wrapping_add)
}

/// Hashes whole subtrees through `levels`. Gives a piece of each row with its digest, and the nodes
/// above the last.
async fn climb(
    hasher: &TreeHasher,
    (mut positions, mut hashes): Nodes,
    levels: Range<u8>,
    siblings: &[Nodes],
) -> (Vec<(Nodes, u64)>, Nodes) {
    let (mut rows, mut time_slice) = (Vec::with_capacity(levels.len()), TimeSlice::new());
    for level in levels {
        let (beside, siblings) = &siblings[usize::from(level)];
        let first = beside.partition_point(|position| *position < positions[0] & !1);
        let siblings = siblings[first..].iter().take(positions.len()).copied().collect();
        let row = Row::pair_up(&positions, &hashes, siblings, hasher.zero(level));
        let beside = || {
            let families = positions.chunk_by(|a, b| a >> 1 == b >> 1).zip(&row.pairs);
            families.flat_map(|(family, pair)| {
                family.iter().map(move |&position| (position, &pair[(position & 1 ^ 1) as usize]))
            })
        };
        let (digest, mut kept) = (digest_of_row(beside()), Vec::with_capacity(positions.len()));
        kept.extend(beside().map(|(_, hash)| *hash));
        hashes.clear();
        for pairs in row.pairs.chunks(HASHES_PER_STEP) {
            time_slice.yield_if_due().await;
            hashes.extend(hasher.nodes(pairs));
        }
        rows.push(((std::mem::replace(&mut positions, row.parents), kept), digest));
    }
    (rows, (positions, hashes))
}

impl PartialTree {
    /// The tree that a peer has proved in `pieces`, which ascend and have the same levels.
    pub fn of_pieces(size: u64, pieces: Vec<(Groups, Vec<Nodes>)>) -> Self {
        let (mut groups, mut rows) = (Groups::default(), Vec::<Vec<Nodes>>::new());
        let leaves = pieces.iter().map(|(groups, _)| groups.leaves.len()).sum();
        groups.leaves.reserve(leaves);
        groups.hashes.reserve(leaves);
        for (more, levels) in pieces {
            groups.positions.extend(more.positions);
            groups.leaves.extend(more.leaves);
            groups.hashes.extend(more.hashes);
            rows.resize_with(levels.len(), Vec::new);
            rows.iter_mut().zip(levels).for_each(|(row, piece)| row.push(piece));
        }
        Self { groups: groups.into(), size, rows, digests: Vec::new() }
    }

    /// Adds what is `known` of the same tree of the same block.
    pub async fn with(self, known: Option<Arc<Self>>) -> Self {
        let Some(known) = known else { return self };
        fn nodes(row: &[Nodes]) -> impl Iterator<Item = (u64, Field)> {
            row.iter().flat_map(|piece| piece.0.iter().copied().zip(piece.1.iter().copied()))
        }
        let union = |(own, known): (&Vec<Nodes>, &Vec<Nodes>)| {
            let merged = nodes(own).merge_by(nodes(known), |a, b| a.0 <= b.0);
            vec![merged.dedup_by(|a, b| a.0 == b.0).unzip()]
        };
        sched::run_by_cost(known.groups.leaves.len(), move || Self {
            groups: Arc::new(self.groups.union(&known.groups)),
            size: self.size,
            rows: self.rows.iter().zip(&known.rows).map(union).collect(),
            digests: Vec::new(),
        })
        .await
    }

    /// The digest of its groups and of its rows below `level`, as they were before they were hashed.
    pub(crate) fn digest_below(&self, level: u8) -> u64 {
        self.digests[..level.into()].iter().copied().fold(0, u64::wrapping_add)
    }

    /// The lowest level of which it has nothing.
    pub(crate) fn levels(&self) -> u8 {
        self.rows.len() as u8 + 1
    }

    /// A sibling of a node on the groups' paths, or a node past the tree's size.
    #[inline]
    pub(crate) fn node(&self, hasher: &TreeHasher, at: NodeAt) -> Option<Field> {
        if at.first_leaf() >= self.size {
            return Some(hasher.zero(at.level));
        }
        let Some(row) = at.level.checked_sub(1) else {
            let width = group_leaves(hasher.kind()) as u64;
            let (_, hashes) = self.groups.get(at.position / width, width as usize)?;
            return Some(hashes[(at.position % width) as usize]);
        };
        let (pieces, on_path) = (self.rows.get(usize::from(row))?, at.position ^ 1);
        let begun = pieces.partition_point(|(positions, _)| positions[0] <= on_path);
        let (positions, beside) = pieces[..begun].last()?;
        Some(beside[positions.binary_search(&on_path).ok()?])
    }

    /// [`Block::nodes`], which is asked only for those that are not here.
    pub(crate) async fn nodes_or_block_s(
        &self,
        block: &Block,
        tree: TreeId,
        wants: &[NodeAt],
    ) -> Result<Vec<Field>> {
        let here = Vec::from_iter(wants.iter().map(|&at| self.node(block.hasher(tree), at)));
        let lacking = wants.iter().zip(&here).filter(|(_, hash)| hash.is_none());
        let lacking = Vec::from_iter(lacking.map(|(at, _)| *at));
        let read =
            if lacking.is_empty() { Vec::new() } else { block.nodes(tree, &lacking).await? };
        let mut read = read.into_iter();
        Ok(here.into_iter().filter_map(|hash| hash.or_else(|| read.next())).collect())
    }

    pub(crate) fn bytes(&self) -> u64 {
        let nodes: usize = self.rows.iter().flatten().map(|(row, _)| row.capacity()).sum();
        let leaves = self.groups.leaves.len();
        (nodes * size_of::<(u64, Field)>() + leaves * size_of::<(Leaf, Field)>()) as u64
    }
}

impl Block {
    /// Hashes a row of leaves or of pairs on every core that can be had, and gives the row back.
    pub(crate) async fn hash_row<T: Copy + Send + Sync + 'static>(
        self: &Arc<Self>,
        tree: TreeId,
        row: Vec<T>,
        hash: fn(&TreeHasher, &[T]) -> Vec<Field>,
    ) -> (Vec<T>, Vec<Field>) {
        let row = Arc::new(row);
        let hashes = self.hash_row_of(tree, row.clone(), Vec::as_slice, hash).await;
        (Arc::unwrap_or_clone(row), hashes)
    }

    /// [`Block::hash_row`] for a row that `owner` keeps.
    async fn hash_row_of<Owner: Send + Sync + 'static, T: Sync + 'static>(
        self: &Arc<Self>,
        tree: TreeId,
        owner: Arc<Owner>,
        row: fn(&Owner) -> &[T],
        hash: fn(&TreeHasher, &[T]) -> Vec<Field>,
    ) -> Vec<Field> {
        let count = row(&owner).len();
        let steps_per_job = count.div_ceil(JOBS_PER_ROW * HASHES_PER_STEP).max(2);
        let per_job = MAX_HASHES_PER_JOB.min(steps_per_job * HASHES_PER_STEP);
        let job = |start: usize| {
            let (block, owner) = (self.clone(), owner.clone());
            async move {
                let inputs = &row(&owner)[start..count.min(start + per_job)];
                let (mut hashes, mut time_slice) =
                    (Vec::with_capacity(inputs.len()), TimeSlice::new());
                for inputs in inputs.chunks(HASHES_PER_STEP) {
                    time_slice.yield_if_due().await;
                    hashes.extend(hash(block.hasher(tree), inputs));
                }
                Ok::<_, Infallible>(hashes)
            }
        };
        let Ok(hashes) = sched::in_parallel((0..count).step_by(per_job).map(job).collect()).await;
        hashes.concat()
    }
}
