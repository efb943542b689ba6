//! Trails: what the forks of one block have written to one tree, stored once however many wrote it.
//!
//! A *step* is an item to put in the tree, or the empty item for one position of padding. A
//! tree's state is a function of its base and its steps, so the steps of all forks form a trie,
//! and a fork is a [`Cursor`] into it. A write that matches moves the cursor and does no other
//! work, wherever its batch boundaries fall. The first difference starts a branch that others may
//! follow. A checkpoint is a saved cursor, and a refused write is a cursor thrown away.
//!
//! Sharing is by full content, and only ever saves work: a branch that nobody finds is made again.
//! `published` says which forks may find which.

mod behind;
mod check;
mod circuit;
mod digests;
mod early;
mod extend;
mod foresee;
mod gaps;
mod guess;
mod keys;
mod lanes;
mod log;
mod moments;
mod node;
mod overlay;
mod places;
mod plan;
mod points;
mod proving;
mod published;
mod rehash;
mod scout;
mod segment;
mod stand_in;
mod step_list;
mod streamed;
mod trailed_block;
mod versions;

pub(crate) use behind::Behind;
pub(crate) use log::{Change, Effect, Logs};
pub(crate) use moments::{Moments, Observed};
pub(crate) use overlay::Overlay;
pub(crate) use points::UndoneHashes;
pub(crate) use proving::{Touched, prove_trail};
pub(crate) use published::Audience;
pub(crate) use scout::Scout;
pub(crate) use step_list::StepList;
pub use trailed_block::TrailedBlock;
pub(crate) use trailed_block::{Beneath, Proposed};

use foresee::Strides;
use forkwood_sched::{self as sched, TimeSlice};
use forkwood_state::record::top_level;
use forkwood_trees::{Leaf, TreeId, TreeState};
use parking_lot::Mutex;
use points::Hashed;
use published::Published;
use segment::Segment;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// Changes copied under one hold of a segment's lock.
const CHANGES_PER_STEP: u32 = 2048;
/// The memory for an old group's leaves: in a multiproof, in its encoding and in the layer.
const PROVED_GROUP_BYTES: u64 = 1400;
/// The memory for one level of a proved group's path: a sibling, a pair of a partial tree, and a
/// node of the layer.
const PROVED_LEVEL_BYTES: u64 = 160;
/// The memory for a new leaf's record, key and share of the nodes.
const LAYER_LEAF_BYTES: u64 = 200;
/// The reverted tries that a trail keeps for other forks, of at most [`points::NEAR`] changes each.
const MAX_TRIES: usize = 4096;
const MAX_ROOTED: usize = 1024;
const MAX_LINGERING: usize = 8;
/// How long cursors are kept for other forks: long enough for a slot's commit to arrive after the
/// validators here have closed their forks.
const LINGER: Duration = Duration::from_secs(6);

/// Memory that one or more forks keep alive. Among live holdings, equal ids are the same memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    pub id: usize,
    pub bytes: u64,
}

pub struct Trail {
    trie: Mutex<Trie>,
    /// How often the trie has been discarded. It changes only while `trie` is locked.
    generation: AtomicU32,
    /// How many segments have been published. It too changes only while `trie` is locked.
    publications: AtomicU32,
}

struct Trie {
    /// The first segment, which has branches and no changes of its own.
    start: Arc<Segment>,
    /// Cursors whose roots were asked for, so that a commit can adopt their hashes. Newest last.
    rooted: VecDeque<Rooted>,
    /// Keeps alive the last few rooted cursors that several forks shared.
    lingering: VecDeque<(Instant, Cursor)>,
    /// Keeps the ends of writes that a fork reverted while it was following others. Oldest first.
    tries: VecDeque<(Instant, Cursor)>,
    published: Vec<Published>,
}

/// A hashed cursor that does not keep its trail alive.
struct Rooted {
    state: TreeState,
    segment: Weak<Segment>,
    hashed: Weak<Hashed>,
    padding: u32,
}

/// One tree of one fork.
#[derive(Clone)]
pub struct Cursor {
    pub(crate) tree: TreeId,
    /// The tree's size here.
    pub(crate) size: u64,
    /// The changes and positions of padding from the base to here.
    pub count: u32,
    /// The part of `count` that is padding.
    padding: u32,
    /// A fork's cursor may grow only within the budget for forks. A commit's must always be able
    /// to.
    pub is_budgeted: bool,
    /// Whether its hashing is cut into smaller pieces while it shares none. On a spread base a
    /// builder's hashing is in series with its rounds.
    pub(crate) cuts_finer: bool,
    /// The steps up to here were taken by its own scout, so following them is no sign of sharing.
    scouted_to: u32,
    /// The leaves of the changes up to here have been given to [`Cursor::hash_streamed`].
    streamed_to: u32,
    pub(crate) audience: Audience,
    /// How many of the published segments, oldest first, this cursor is known not to fit.
    ruled_out: u32,
    /// The trail's generation when this cursor started.
    generation: u32,
    segment: Arc<Segment>,
    /// The nearest point at or before this one that the fork has hashed.
    hashed: Option<Arc<Hashed>>,
    strides: Strides,
}

impl Trie {
    fn new(start: Segment) -> Self {
        Self {
            start: Arc::new(start),
            rooted: VecDeque::new(),
            lingering: VecDeque::new(),
            tries: VecDeque::new(),
            published: Vec::new(),
        }
    }
}

impl Trail {
    pub(crate) fn new(meter: &Arc<AtomicU64>) -> Self {
        let trie = Mutex::new(Trie::new(Segment::new(None, 0, meter)));
        Self { trie, generation: AtomicU32::new(0), publications: AtomicU32::new(0) }
    }

    /// Starts afresh, since what forks wrote here may rest on records that are not the block's.
    pub(crate) fn discard(&self) {
        let mut trie = self.trie.lock();
        let fresh = Trie::new(Segment::new(None, 0, &trie.start.meter));
        let old = std::mem::replace(&mut *trie, fresh);
        self.generation.fetch_add(1, Relaxed);
        drop(trie);
        sched::discard(old);
    }

    pub(crate) fn has_discarded(&self, cursor: &Cursor) -> bool {
        cursor.generation != self.generation.load(Relaxed)
    }

    /// A hashed cursor with this root and size, if some fork here has or lately had one.
    pub(crate) fn with_state(&self, tree: TreeId, state: TreeState) -> Option<Cursor> {
        let trie = self.trie.lock();
        let mut same = trie.rooted.iter().filter(|entry| entry.state == state);
        same.find_map(|entry| self.cursor_at(tree, entry))
    }

    fn cursor_at(&self, tree: TreeId, entry: &Rooted) -> Option<Cursor> {
        let start = self.cursor_on(entry.segment.upgrade()?, tree, entry.state.size);
        let hashed = entry.hashed.upgrade()?;
        Some(Cursor { count: hashed.count, padding: entry.padding, hashed: Some(hashed), ..start })
    }

    /// The trie must be locked, so that the segment is of this generation.
    fn cursor_on(&self, segment: Arc<Segment>, tree: TreeId, size: u64) -> Cursor {
        Cursor {
            tree,
            size,
            count: 0,
            padding: 0,
            is_budgeted: false,
            cuts_finer: false,
            scouted_to: 0,
            streamed_to: 0,
            audience: Audience::default(),
            ruled_out: 0,
            generation: self.generation.load(Relaxed),
            segment,
            hashed: None,
            strides: Strides::default(),
        }
    }

    fn note_root(&self, cursor: &Cursor, hashed: &Arc<Hashed>, state: TreeState, may_linger: bool) {
        let mut trie = self.trie.lock();
        if self.has_discarded(cursor) {
            return;
        }
        let Trie { rooted, lingering, .. } = &mut *trie;
        let (segment, hashed) = (Arc::downgrade(&cursor.segment), Arc::downgrade(hashed));
        rooted.retain(|entry| entry.hashed.strong_count() > 0 && !entry.hashed.ptr_eq(&hashed));
        if rooted.len() == MAX_ROOTED {
            rooted.pop_front();
        }
        rooted.push_back(Rooted { state, segment, hashed, padding: cursor.padding });

        // Whoever published a segment keeps it alive.
        if may_linger && cursor.segment.is_followed() && !cursor.segment.is_published {
            lingering.retain(|(_, other)| !other.is_at(cursor));
            if lingering.len() == MAX_LINGERING {
                lingering.pop_front();
            }
            lingering.push_back((Instant::now(), cursor.clone()));
        }
    }

    pub fn sweep(&self) {
        let mut trie = self.trie.lock();
        trie.lingering.retain(|(since, _)| since.elapsed() < LINGER);
        let old = trie.tries.partition_point(|(since, _)| since.elapsed() >= LINGER);
        let _freed_unlocked: Vec<_> = trie.tries.drain(..old).collect();
        drop(trie);
    }
}

impl Cursor {
    pub(crate) fn start(block: &TrailedBlock, tree: TreeId) -> Self {
        let trail = &block.trails[tree.at()];
        let trie = trail.trie.lock();
        trail.cursor_on(trie.start.clone(), tree, block.size(tree))
    }

    /// Keeps what this cursor wrote after `saved`, where its fork is about to go back to, if other
    /// forks are on that way. They are likely to try and revert the same.
    pub(crate) fn leave_for_others(&self, saved: &Self, block: &TrailedBlock) {
        let is_own_try = !self.shares_segment_with(saved) && !self.segment.is_followed();
        if is_own_try
            && saved.segment.is_followed()
            && self.count - saved.count <= points::NEAR
            && block.forest.has_memory_to_spare()
        {
            let trail = &block.trails[self.tree.at()];
            let mut trie = trail.trie.lock();
            if trie.tries.len() < MAX_TRIES && !trail.has_discarded(self) {
                self.segment.charge(self.bytes_made_since(saved));
                trie.tries.push_back((Instant::now(), self.clone()));
            }
        }
    }

    /// The changes from the base to here, without the padding.
    pub(crate) fn change_count(&self) -> u32 {
        self.count - self.padding
    }

    /// At most this many changes lie between the last hashed point and here.
    pub(crate) fn unhashed_changes(&self) -> u32 {
        let hashed = self.hashed.as_ref().map_or(0, |point| point.count);
        (self.count - hashed).min(self.change_count())
    }

    /// Whether they have taken the same steps, as far as their places show that.
    pub(crate) fn has_steps_of(&self, other: &Self) -> bool {
        self.tree == other.tree && ((self.count, other.count) == (0, 0) || self.is_at(other))
    }

    fn is_at(&self, other: &Self) -> bool {
        self.count == other.count && self.shares_segment_with(other)
    }

    /// The changes up to here, locked for reading. Hold it only briefly.
    pub(crate) fn logs(&self) -> Logs<'_> {
        Logs::new(Some(&self.segment), self.count)
    }

    /// About what this cursor would hold if it shared nothing.
    pub(crate) fn bytes(&self, base_size: u64) -> u64 {
        let (changes, padding) = (u64::from(self.change_count()), u64::from(self.padding));
        let added = self.size - base_size - padding;
        let scattered = changes - added;
        // Scattered leaves share the top levels of their paths, and added ones nearly all.
        let unshared = u32::from(top_level(self.size)).saturating_sub(scattered.max(1).ilog2());
        // Padding makes no hashes, but it keeps added leaves from sharing theirs.
        let apart = added * u64::from((1 + padding / added.max(1)).ilog2());
        let hashes = 2 * added + apart + scattered * u64::from(unshared + 2);
        changes * (log::CHANGE_BYTES + 2 * node::NODE_BYTES) + hashes * node::HASH_BYTES
    }

    /// About what its proof, its layer and a publication's payload take together.
    pub(crate) fn proof_bytes(&self, base_size: u64) -> u64 {
        let changes = u64::from(self.change_count());
        let added = self.size - base_size - u64::from(self.padding);
        let groups = (changes - added).min(base_size / 4);
        let levels = u32::from(top_level(base_size)).saturating_sub(groups.max(1).ilog2());
        groups * (PROVED_GROUP_BYTES + u64::from(levels) * PROVED_LEVEL_BYTES)
            + added * LAYER_LEAF_BYTES
    }

    /// What the segments that it keeps alive hold besides its own changes.
    pub(crate) fn bytes_left_behind(&self) -> u64 {
        let segments = std::iter::successors(Some(&self.segment), |at| at.parent.as_ref());
        let held: u64 = segments.map(|segment| segment.charged_bytes()).sum();
        held.saturating_sub(u64::from(self.change_count()) * log::CHANGE_BYTES)
    }

    /// The segments that it keeps alive.
    pub(crate) fn holdings(&self) -> impl Iterator<Item = Holding> {
        let segments = std::iter::successors(Some(&self.segment), |at| at.parent.as_ref());
        let stages = std::iter::successors(self.segment.next_stage.get(), |at| at.next_stage.get());
        segments
            .chain(stages)
            .map(|at| Holding { id: Arc::as_ptr(at).addr(), bytes: at.charged_bytes() })
    }

    /// Whether other forks are on its way, or may come onto it.
    pub(crate) fn is_shared(&self) -> bool {
        self.segment.is_followed() || self.segment.is_published
    }

    pub(crate) fn shares_segment_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.segment, &other.segment)
    }

    pub(crate) fn padding(&self) -> u32 {
        self.padding
    }

    /// The changes from number `from` up to here, in order. Padding is left out.
    pub(crate) async fn changes(&self, from: u32) -> Vec<Change> {
        self.changes_in(from..self.count).await
    }

    /// Those with these `numbers`, which end here at the latest.
    pub(crate) async fn changes_in(&self, numbers: std::ops::Range<u32>) -> Vec<Change> {
        let mut changes = Vec::with_capacity(numbers.len().min(self.change_count() as usize));
        let mut time_slice = TimeSlice::new();
        for start in numbers.clone().step_by(CHANGES_PER_STEP as usize) {
            time_slice.yield_if_due().await;
            self.logs().copy(start..numbers.end.min(start + CHANGES_PER_STEP), &mut changes);
        }
        changes
    }

    /// The last change to each leaf from number `from` up to here, by index.
    ///
    /// Padding changes no hash and is left out, except in the first new position. The path of
    /// that one has every node that the old end cut short, and the levels by which the tree grew.
    pub(crate) async fn net_changes(&self, from: u32) -> Vec<Change> {
        let mut changes = self.changes(from).await;
        let (padding, size) = (u64::from(self.count - from) - changes.len() as u64, self.size);
        sched::run_by_cost(changes.len(), move || {
            if padding > 0 {
                let index = size - padding - log::added(&changes);
                if changes.iter().all(|change| change.index != index) {
                    // With a lower number, a point before the padding would take it for its own.
                    let gapless =
                        changes.iter().zip(from..).take_while(|(it, at)| it.number == *at);
                    let number = from + gapless.count() as u32;
                    changes.push(Change { index, leaf: Leaf::EMPTY, number, effect: Effect::Add });
                }
            }
            let mut order: Vec<(u64, u32)> = changes.iter().map(|c| c.index).zip(0..).collect();
            order.sort_unstable();
            let last = order.chunk_by(|a, b| a.0 == b.0).map(|same| same[same.len() - 1].1);
            last.map(|at| changes[at as usize]).collect()
        })
        .await
    }
}
