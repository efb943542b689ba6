//! The paths and roots of one tree at many moments of a request, hashed together afterwards.
//!
//! One moment after another would be chains of dependent hashes, which leave vector lanes empty.

use super::lanes::Lanes;
use super::log::Change;
use super::node::meeting_level;
use super::versions::{Event, LastVersions, Level, Time};
use super::{Cursor, TrailedBlock};
use crate::block::Block;
use forkwood_sched::{self as sched, TimeSlice};
use forkwood_state::record::{NodeAt, top_level};
use forkwood_trees::{Field, Leaf, Result, TreeHasher, TreeId};
use std::sync::Arc;

/// A few milliseconds of reading.
const PATHS_PER_JOB: usize = 512;
const PATHS_PER_READ: usize = 64;
const HASHES_PER_STEP: usize = 64;
/// A level with more versions than this is hashed on several cores.
const WIDE_LEVEL: usize = 1024;
/// With fewer edits than this, the trees do better to share one core's vector lanes.
const WORTH_A_CORE_EACH: usize = 64;

pub(crate) struct Moments {
    /// The cursor at the first moment.
    start: Cursor,
    /// The trail's changes from `start` up to here are among the edits.
    end: Cursor,
    time: Time,
    events: Vec<Event>,
    /// What each edit wrote.
    leaves: Vec<Leaf>,
    paths: Vec<Vec<Field>>,
    root_times: Vec<Time>,
}

/// What [`Moments`] were asked for, in the order asked.
pub(crate) struct Observed {
    /// The cursor at the last moment.
    pub end: Cursor,
    pub paths: std::vec::IntoIter<Vec<Field>>,
    pub roots: std::vec::IntoIter<Field>,
}

impl Moments {
    pub fn starting_at(cursor: &Cursor) -> Self {
        Self {
            start: cursor.clone(),
            end: cursor.clone(),
            time: 0,
            events: Vec::new(),
            leaves: Vec::new(),
            paths: Vec::new(),
            root_times: Vec::new(),
        }
    }

    /// Edits all that `cursor` has changed since the last moment.
    pub async fn catch_up(&mut self, cursor: &Cursor) {
        if cursor.count > self.end.count {
            for change in cursor.changes(self.end.count).await {
                self.edit(change.index, change.leaf);
            }
            self.skip_to(cursor);
        }
    }

    /// Moves on to `cursor`, once the edits have left the tree as it is there.
    pub fn skip_to(&mut self, cursor: &Cursor) {
        self.end = cursor.clone();
    }

    pub fn edit(&mut self, index: u64, leaf: Leaf) {
        self.time = self.time.next_multiple_of(2);
        let place = self.leaves.len() as u32;
        self.events.push(Event { position: index, time: self.time, place });
        self.leaves.push(leaf);
    }

    pub fn observe_path(&mut self, index: u64, hasher: &TreeHasher) {
        self.time |= 1;
        let place = self.paths.len() as u32;
        self.events.push(Event { position: index, time: self.time, place });
        self.paths.push(hasher.empty_path().to_vec());
    }

    pub fn observe_root(&mut self) {
        self.time |= 1;
        self.root_times.push(self.time);
    }

    /// Hashes the moments of different trees side by side. Results keep their order.
    pub async fn hash_all(trees: Vec<Self>, block: &Arc<TrailedBlock>) -> Result<Vec<Observed>> {
        let edits: usize = trees.iter().map(|tree| tree.leaves.len()).sum();
        if edits < WORTH_A_CORE_EACH || sched::idle_cores() == 0 {
            let lanes = Lanes::shared(block, trees.len());
            return lanes.join(trees.into_iter().map(|tree| tree.hash(block, &lanes))).await;
        }
        let job = |tree: Self| {
            let block = block.clone();
            async move { tree.hash(&block, &Lanes::alone(&block)).await }
        };
        sched::in_parallel(trees.into_iter().map(job).collect()).await
    }

    async fn hash(mut self, block: &Arc<TrailedBlock>, lanes: &Lanes<'_>) -> Result<Observed> {
        let _timed = sched::enter(sched::Phase::Hashing);
        self.start.hash_in(block, lanes).await?;
        let changes = self.end.net_changes(self.start.count).await;
        let ends_with_root = self.root_times.last() == Some(&self.time);
        // An overlay needs the path of the first position of padding, too.
        for padding in changes.iter().filter(|change| change.leaf.is_empty()) {
            self.edit(padding.index, padding.leaf);
        }
        let mut roots = Vec::with_capacity(self.root_times.len());
        let first_edit = self.events.iter().find(|event| event.is_edit()).map(|event| event.time);
        let unedited =
            self.root_times.partition_point(|&time| first_edit.is_none_or(|it| time < it));
        if unedited > 0 {
            roots.resize(unedited, self.start.state_in(block, lanes).await?.root);
            self.root_times.drain(..unedited);
        }
        self.end.take_hashes_of(&self.start);
        if !self.events.is_empty() {
            roots.extend(self.hash_versions(changes, block, lanes).await?);
        }
        if let Some(&root) = roots.last().filter(|_| ends_with_root) {
            self.end.check_root(block, root).await?;
            self.end.note_root(root, block);
        }
        Ok(Observed { end: self.end, paths: self.paths.into_iter(), roots: roots.into_iter() })
    }

    /// Completes the paths, hashes `end`, and returns the roots. `changes` are the net ones.
    async fn hash_versions(
        &mut self,
        changes: Vec<Change>,
        block: &Arc<Block>,
        lanes: &Lanes<'_>,
    ) -> Result<Vec<Field>> {
        let (tree, hasher) = (self.end.tree, block.hasher(self.end.tree));
        let mut events = std::mem::take(&mut self.events);
        let leaves = std::mem::take(&mut self.leaves);
        let (events, leaves, changes) = sched::run_by_cost(events.len(), move || {
            events.sort_by_key(|event| event.position);
            assert_edits_end_as(&changes, &events, &leaves);
            (events, leaves, changes)
        })
        .await;
        let mut indices: Vec<u64> = events.iter().map(|event| event.position).collect();
        indices.dedup();
        let top = top_level(self.end.size.max(indices[indices.len() - 1] + 1));
        let old_siblings = self.start.siblings_by_level(block, &indices, top).await?;

        let (_, hashes) = block.hash_row(tree, leaves, TreeHasher::leaves).await;
        let mut level = Level { level: 0, events, hashes };
        let mut last_versions = LastVersions::default();
        for old_siblings in old_siblings {
            let (events, mut pairs) =
                level.pair_up(old_siblings, &mut self.paths, &mut last_versions).await;
            if level.level + 1 == top {
                pairs = self.observed_tops(&events, &pairs);
            }
            let hashes = hash_pairs(block, tree, lanes, pairs).await;
            level = Level { level: level.level + 1, events, hashes };
        }
        let mut roots = level.hashes;
        let Some(&last_top) = roots.last() else { return Ok(roots) };
        last_versions.crown(last_top);
        self.end.hash_as(last_versions, &self.start, changes, block).await?;

        roots.truncate(self.root_times.len());
        for level in (top..hasher.height()).filter(|_| !self.root_times.is_empty()) {
            let pairs = roots.iter().map(|&node| [node, hasher.zero(level)]).collect();
            roots = hash_pairs(block, tree, lanes, pairs).await;
        }
        Ok(roots)
    }

    /// Of the top node's versions, the one that each root observes, and then the last.
    fn observed_tops(&self, events: &[Event], pairs: &[[Field; 2]]) -> Vec<[Field; 2]> {
        let times: Vec<Time> = events.iter().filter(|it| it.is_edit()).map(|it| it.time).collect();
        let observed = |root_time: &Time| pairs[times.partition_point(|it| it < root_time) - 1];
        self.root_times.iter().map(observed).chain(pairs.last().copied()).collect()
    }
}

/// `events` are by position and then by time.
fn assert_edits_end_as(changes: &[Change], events: &[Event], leaves: &[Leaf]) {
    let last_edits = events.chunk_by(|a, b| a.position == b.position).filter_map(|events| {
        let edit = events.iter().rfind(|event| event.is_edit())?;
        Some((edit.position, &leaves[edit.place as usize]))
    });
    let expected = changes.iter().map(|change| (change.index, &change.leaf));
    assert!(last_edits.eq(expected), "the edits leave the tree as the trail does");
}

async fn hash_pairs(
    block: &Arc<Block>,
    tree: TreeId,
    lanes: &Lanes<'_>,
    pairs: Vec<[Field; 2]>,
) -> Vec<Field> {
    if pairs.len() > WIDE_LEVEL {
        return block.hash_row(tree, pairs, TreeHasher::nodes).await.1;
    }
    let mut parents = Vec::with_capacity(pairs.len());
    let mut time_slice = TimeSlice::new();
    for pairs in pairs.chunks(HASHES_PER_STEP) {
        time_slice.yield_if_due().await;
        parents.extend(lanes.nodes(tree, pairs).await);
    }
    parents
}

impl Cursor {
    /// For each level below `top`, the sibling of each distinct ancestor of `indices`, which
    /// ascend. The cursor must be hashed.
    async fn siblings_by_level(
        &self,
        block: &Arc<Block>,
        indices: &[u64],
        top: u8,
    ) -> Result<Vec<Vec<Field>>> {
        // A path is needed only up to where it meets the one before it.
        let apart = indices.windows(2).map(|pair| meeting_level(pair[0], pair[1]));
        let paths: Vec<(u64, u8)> =
            indices.iter().copied().zip([top].into_iter().chain(apart)).collect();
        let job = |paths: &[(u64, u8)]| {
            let cursor = self.clone();
            let block = block.clone();
            let paths = paths.to_vec();
            async move {
                let (mut siblings, mut time_slice) = (Vec::new(), TimeSlice::new());
                for paths in paths.chunks(PATHS_PER_READ) {
                    time_slice.yield_if_due().await;
                    siblings.extend(cursor.lower_siblings(&block, paths).await?);
                }
                Ok::<_, forkwood_trees::Error>(siblings)
            }
        };
        let read = sched::in_parallel(paths.chunks(PATHS_PER_JOB).map(job).collect()).await?;
        let mut levels = vec![Vec::new(); top.into()];
        let mut time_slice = TimeSlice::new();
        for (paths, siblings) in paths.chunks(PATHS_PER_JOB).zip(read) {
            time_slice.yield_if_due().await;
            let places = paths.iter().flat_map(|&(_, levels)| 0..usize::from(levels));
            places.zip(siblings).for_each(|(level, sibling)| levels[level].push(sibling));
        }
        Ok(levels)
    }

    /// For each index in turn, that many siblings of its path from the leaf up.
    async fn lower_siblings(&self, block: &Block, paths: &[(u64, u8)]) -> Result<Vec<Field>> {
        let hasher = block.hasher(self.tree);
        let mut siblings = Vec::new();
        let (mut wants, mut places) = (Vec::new(), Vec::new());
        for &(index, levels) in paths {
            let start = siblings.len();
            siblings.extend_from_slice(&hasher.empty_path()[..levels.into()]);
            let mut changed = 0_u64;
            if let Some(overlay) = self.overlay() {
                overlay.siblings(index, |level, hash, from| {
                    if level < levels {
                        siblings[start + usize::from(level)] = hasher.lift(hash, from, level);
                        changed |= 1 << level;
                    }
                });
            }
            for level in (0..levels).filter(|level| changed >> level & 1 == 0) {
                wants.push(NodeAt { level, position: index >> level ^ 1 });
                places.push(start + usize::from(level));
            }
        }
        for (place, hash) in places.into_iter().zip(block.nodes(self.tree, &wants).await?) {
            siblings[place] = hash;
        }
        Ok(siblings)
    }
}
