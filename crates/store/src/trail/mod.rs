//! Trails: what the forks of one block have written to one tree, stored once however many wrote it.
//!
//! A *step* is an item to put in the tree, or the empty item for one position of padding. A
//! tree's state is a function of its base and its steps, so the steps of all forks form a trie,
//! and a fork is a [`Cursor`] into it. A write that matches moves the cursor and does no other
//! work, wherever its batch boundaries fall. The first difference starts a branch that others may
//! follow. A checkpoint is a saved cursor, and a refused write is a cursor thrown away.
//!
//! Sharing is by full content, and only ever saves work: a branch that nobody finds is made again.

mod early;
mod extend;
mod keys;
mod log;
mod marks;
mod node;
mod overlay;
mod plan;
mod points;
mod rehash;
mod segment;

pub(crate) use log::{Change, Effect, Logs};

use crate::block::Block;
use crate::pace::{self, Pace};
use crate::record::top_level;
use early::Strides;
use forkwood_trees::{Leaf, TreeId, TreeState};
use parking_lot::Mutex;
use points::Hashed;
use segment::Segment;
use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// Changes copied under one hold of a segment's lock.
const CHANGES_A_STEP: u32 = 2048;
const MAX_ROOTED: usize = 1024;
const MAX_LINGERING: usize = 8;
/// Long enough for a slot's commit to arrive after the validators here have closed their forks.
pub(crate) const LINGER: Duration = Duration::from_secs(6);

/// Memory that one or more forks keep alive. Among live holdings, equal ids are the same memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holding {
    pub id: usize,
    pub bytes: u64,
}

pub(crate) struct Trail {
    /// Has branches and no changes of its own.
    start: Arc<Segment>,
    /// Cursors whose roots were asked for, so that a commit can adopt their hashes. Newest last.
    rooted: Mutex<VecDeque<Rooted>>,
    /// Keeps the last few of those that several forks shared.
    lingering: Mutex<VecDeque<(Instant, Cursor)>>,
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
pub(crate) struct Cursor {
    pub tree: TreeId,
    /// The tree's size here.
    pub size: u64,
    /// The changes and positions of padding from the base to here.
    pub count: u32,
    /// The part of `count` that is padding.
    padding: u32,
    /// A fork's may grow only within the budget for forks. A commit's must always be able to.
    pub is_budgeted: bool,
    segment: Arc<Segment>,
    /// The nearest point at or before this one that the fork has hashed.
    hashed: Option<Arc<Hashed>>,
    strides: Strides,
}

impl Trail {
    pub fn new(meter: &Arc<AtomicU64>) -> Self {
        let start = Arc::new(Segment::new(None, 0, meter));
        Self { start, rooted: Mutex::default(), lingering: Mutex::default() }
    }

    /// A hashed cursor with this root and size, if some fork here has or lately had one.
    pub fn with_state(&self, tree: TreeId, state: TreeState) -> Option<Cursor> {
        let rooted = self.rooted.lock();
        rooted.iter().filter(|entry| entry.state == state).find_map(|entry| Cursor::at(tree, entry))
    }

    /// All the cursors that [`Trail::with_state`] can find.
    pub fn rooted(&self, tree: TreeId) -> Vec<Cursor> {
        self.rooted.lock().iter().filter_map(|entry| Cursor::at(tree, entry)).collect()
    }

    fn note_root(&self, cursor: &Cursor, hashed: &Arc<Hashed>, state: TreeState) {
        let mut rooted = self.rooted.lock();
        let (segment, hashed) = (Arc::downgrade(&cursor.segment), Arc::downgrade(hashed));
        rooted.retain(|entry| entry.hashed.strong_count() > 0 && !entry.hashed.ptr_eq(&hashed));
        if rooted.len() == MAX_ROOTED {
            rooted.pop_front();
        }
        rooted.push_back(Rooted { state, segment, hashed, padding: cursor.padding });
        drop(rooted);

        if cursor.segment.is_followed() {
            let mut lingering = self.lingering.lock();
            lingering.retain(|(_, other)| !other.is_at(cursor));
            if lingering.len() == MAX_LINGERING {
                lingering.pop_front();
            }
            lingering.push_back((Instant::now(), cursor.clone()));
        }
    }

    pub fn sweep(&self) {
        self.lingering.lock().retain(|(since, _)| since.elapsed() < LINGER);
    }
}

impl Cursor {
    pub fn start(block: &Block, tree: TreeId) -> Self {
        Self::on(block.trails[tree.at()].start.clone(), tree, block.size(tree))
    }

    fn at(tree: TreeId, Rooted { state, segment, hashed, padding }: &Rooted) -> Option<Self> {
        let (start, hashed) = (Self::on(segment.upgrade()?, tree, state.size), hashed.upgrade()?);
        Some(Self { count: hashed.count, padding: *padding, hashed: Some(hashed), ..start })
    }

    fn on(segment: Arc<Segment>, tree: TreeId, size: u64) -> Self {
        let (count, padding, is_budgeted, hashed, strides) = Default::default();
        Self { tree, size, count, padding, is_budgeted, segment, hashed, strides }
    }

    /// Without the padding.
    pub fn change_count(&self) -> u32 {
        self.count - self.padding
    }

    fn is_at(&self, other: &Self) -> bool {
        self.count == other.count && self.shares_segment_with(other)
    }

    /// The changes up to here, locked for reading. Hold it only briefly.
    pub fn logs(&self) -> Logs<'_> {
        Logs::new(Some(&self.segment), self.count)
    }

    /// About what this cursor would hold if it shared nothing.
    pub fn bytes(&self, base_size: u64) -> u64 {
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

    /// What the segments that it keeps alive hold besides its own changes.
    pub fn bytes_left_behind(&self) -> u64 {
        let segments = std::iter::successors(Some(&self.segment), |at| at.parent.as_ref());
        let held: u64 = segments.map(|segment| segment.charged_bytes()).sum();
        held.saturating_sub(u64::from(self.change_count()) * log::CHANGE_BYTES)
    }

    /// The segments that it keeps alive.
    pub fn holdings(&self) -> impl Iterator<Item = Holding> {
        let segments = std::iter::successors(Some(&self.segment), |at| at.parent.as_ref());
        segments.map(|at| Holding { id: Arc::as_ptr(at).addr(), bytes: at.charged_bytes() })
    }

    pub fn shares_segment_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.segment, &other.segment)
    }

    pub fn padding(&self) -> u32 {
        self.padding
    }

    /// The changes from number `from` up to here, in order. Padding is left out.
    pub async fn changes(&self, from: u32) -> Vec<Change> {
        let mut changes = Vec::with_capacity((self.count - from.max(self.padding)) as usize);
        let mut pace = Pace::new();
        for start in (from..self.count).step_by(CHANGES_A_STEP as usize) {
            pace.breathe().await;
            self.logs().copy(start..self.count.min(start + CHANGES_A_STEP), &mut changes);
        }
        changes
    }

    /// The last change to each leaf from number `from` up to here, by index.
    ///
    /// Padding changes no hash and is left out, except in the first new position. The path of
    /// that one has every node that the old end cut short, and the levels by which the tree grew.
    pub async fn net_changes(&self, from: u32) -> Vec<Change> {
        let mut changes = self.changes(from).await;
        let (padding, size) = (u64::from(self.count - from) - changes.len() as u64, self.size);
        pace::sized(changes.len(), move || {
            if padding > 0 {
                let index = size - padding - log::added(&changes);
                if changes.iter().all(|change| change.index != index) {
                    changes.push(Change {
                        index,
                        leaf: Leaf::EMPTY,
                        number: from,
                        effect: Effect::Add,
                    });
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
