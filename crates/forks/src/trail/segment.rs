//! One unbranched run of a trail.

use super::Audience;
use super::digests::Mark;
use super::log::{CHANGE_BYTES, Change, Log};
use super::points::Hashes;
use crate::block::PartialTree;
use forkwood_sched::{self as sched, SingleFlight, TimeSlice};
use forkwood_state::base::fetched::Retained;
use forkwood_trees::{Field, Item};
use parking_lot::{Mutex, RwLock};
use smallvec::SmallVec;
use std::collections::HashMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use tokio::sync::OnceCell;

/// Freeing more changes than this takes longer than a slice.
pub(super) const MANY_CHANGES: u32 = 512;

/// Changes appended under one hold of the lock.
const CHANGES_PER_SLICE: usize = 128;

/// A growing log now and then copies itself while it is locked, which stalls its readers in
/// proportion. So it ends at this many changes, or at a multiple of those before it, and a fork
/// that shares only the start of a huge write never reads the log that has most of it.
const FIRST_CAPACITY: usize = 1 << 15;
const CAPACITY_GROWTH: usize = 16;

/// Names a branch among those of one segment.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Turnoff {
    pub audience: Audience,
    /// Where it leaves.
    pub count: u32,
    /// The branch's first step.
    pub step: Item,
}

/// Tells whether two forks are about to look up the same steps. It only decides how long one waits
/// for the other, so the steps between the first and the last are not compared.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct RunId {
    pub start: Turnoff,
    steps: usize,
    last: Item,
}

impl RunId {
    pub fn of(start: Turnoff, steps: &[Item]) -> Self {
        Self { start, steps: steps.len(), last: *steps.last().expect("a run has a first step") }
    }
}

/// Lock order: `log` before its parent's. The other locks are held alone.
pub(super) struct Segment {
    /// Holds the changes before `first`. Only a trail's start has none.
    pub parent: Option<Arc<Segment>>,
    pub first: u32,
    pub depth: u32,
    pub log: RwLock<Log>,
    /// Every audience may follow a published segment, and no fork may extend it.
    pub is_published: bool,
    /// On a published segment that was not hashed here, the count and the proved root of its end.
    pub vouched: OnceLock<(u32, Field)>,
    /// On one that is run here, the same as its publisher has them, which nobody may have proved.
    pub announced: OnceLock<(u32, Field)>,
    /// Set once another root has been hashed here than was announced, and has been proved.
    pub is_cleared: OnceCell<()>,
    /// On a published segment, whether a fork has needed its hashes since that was last asked.
    pub is_hashed_for_forks: AtomicBool,
    /// On a published segment, what hashing any of its points would need from the holders.
    pub proved: OnceLock<Arc<PartialTree>>,
    /// On a published segment, once a fork has looked for a digest in it.
    pub marks: OnceCell<Vec<Mark>>,
    /// On a spread base, the paths of the leaves that it changes, for hashing and proving them.
    paths: Mutex<Vec<Retained>>,
    /// A branch lives while a fork uses it. Each may be followed by merged copies, which take its
    /// place once it is freed.
    branches: Mutex<HashMap<Turnoff, SmallVec<[Weak<Segment>; 1]>>>,
    /// Held while resolving one run of steps at the end.
    pub extending: SingleFlight<RunId>,
    /// Held while starting a branch, so that forks that all start the same one resolve it once.
    pub branching: SingleFlight<RunId>,
    /// All stages of one opening have the same.
    pub hashes: Arc<Mutex<Hashes>>,
    /// Whether it is a stage of an opening, and the next has yet to be made.
    pub is_newest_stage: AtomicBool,
    /// On a stage, the segment that starts with its changes and goes further.
    pub next_stage: OnceLock<Arc<Segment>>,
    /// Held while hashing past every hashed point. Its key is the count being hashed to.
    pub advancing: SingleFlight<u32>,
    /// A fork that gets this far has the next points foreseen. Out of reach while some are.
    pub foresee_at: AtomicU32,
    followed: AtomicBool,
    pub meter: Arc<AtomicU64>,
    charged_bytes: AtomicU64,
    /// The part of that which is for kept points.
    points_bytes: AtomicU64,
}

impl Segment {
    pub fn new(parent: Option<Arc<Self>>, first: u32, meter: &Arc<AtomicU64>) -> Self {
        Self {
            depth: parent.as_ref().map_or(0, |parent| parent.depth + 1),
            parent,
            first,
            log: RwLock::new(Log::new(first)),
            is_published: false,
            vouched: OnceLock::new(),
            announced: OnceLock::new(),
            is_cleared: OnceCell::new(),
            is_hashed_for_forks: AtomicBool::new(false),
            proved: OnceLock::new(),
            marks: OnceCell::new(),
            paths: Mutex::default(),
            branches: Mutex::default(),
            extending: SingleFlight::default(),
            branching: SingleFlight::default(),
            hashes: Arc::default(),
            is_newest_stage: AtomicBool::new(false),
            next_stage: OnceLock::new(),
            advancing: SingleFlight::default(),
            foresee_at: AtomicU32::new(0),
            followed: AtomicBool::new(false),
            meter: meter.clone(),
            charged_bytes: AtomicU64::new(0),
            points_bytes: AtomicU64::new(0),
        }
    }

    pub fn child(self: &Arc<Self>, first: u32) -> Self {
        Self::new(Some(self.clone()), first, &self.meter)
    }

    /// An empty segment to publish. This must be the trail's start.
    pub fn published_child(self: &Arc<Self>) -> Self {
        assert!(self.parent.is_none(), "a published segment starts at the base");
        let mut child = self.child(0);
        child.is_published = true;
        child
    }

    /// An empty segment for the stage after this one. A point is the same on both, and validators
    /// are on several stages at once, so they have their points in common.
    pub fn start_next_stage(&self) -> Arc<Self> {
        let mut next = self.parent.as_ref().expect("a stage has a parent").published_child();
        next.hashes = self.hashes.clone();
        let next = Arc::new(next);
        let is_first = self.next_stage.set(next.clone()).is_ok();
        assert!(self.is_published && is_first, "a stage goes on in one way");
        next
    }

    /// Fills a new segment with the changes of others, and with their padding up to `end`.
    pub async fn copy_in(&self, changes: &[Change], end: u32) {
        let mut time_slice = TimeSlice::new();
        for changes in changes.chunks(CHANGES_PER_SLICE) {
            time_slice.yield_if_due().await;
            let mut log = self.log.write();
            changes.iter().for_each(|change| log.push(*change));
        }
        self.log.write().pad_to(end);
        self.charge(changes.len() as u64 * CHANGE_BYTES);
    }

    /// Whether another step could be appended by a cursor at `count`.
    pub fn ends_at(&self, count: u32) -> bool {
        let log = self.log.read();
        let has_room =
            log.changes.len() < FIRST_CAPACITY.max(CAPACITY_GROWTH * self.first as usize);
        self.parent.is_some() && !self.is_published && has_room && log.end() == count
    }

    pub fn branch(&self, turnoff: Turnoff) -> Option<Arc<Self>> {
        self.branches.lock().get(&turnoff)?.iter().find_map(Weak::upgrade)
    }

    /// Offers `branch` to other forks. Returns false if a live one is there, unless `is_copy`.
    pub fn offer(&self, turnoff: Turnoff, branch: &Arc<Self>, is_copy: bool) -> bool {
        let is_live = |branch: &Weak<Self>| branch.strong_count() > 0;
        let mut branches = self.branches.lock();
        if branches.len() == branches.capacity() {
            branches.retain(|_, same| same.iter().any(is_live));
        }
        let same = branches.entry(turnoff).or_default();
        same.retain(|branch| is_live(branch));
        let is_taken = is_copy || same.is_empty();
        if is_taken {
            same.push(Arc::downgrade(branch));
        }
        is_taken
    }

    /// Whether a fork has found its steps already here.
    pub fn is_followed(&self) -> bool {
        self.followed.load(Relaxed)
    }

    pub fn note_follower(&self) {
        // Reading first keeps the cache line shared between cores.
        if !self.is_followed() {
            self.followed.store(true, Relaxed);
        }
    }

    pub fn keep_paths(&self, paths: Retained) {
        if paths.bytes() > 0 {
            self.charge(paths.bytes());
            self.paths.lock().push(paths);
        }
    }

    pub fn charged_bytes(&self) -> u64 {
        self.charged_bytes.load(Relaxed)
    }

    /// Counts memory against the store's budget for forks, until the segment is freed.
    pub fn charge(&self, bytes: u64) {
        self.charged_bytes.fetch_add(bytes, Relaxed);
        self.meter.fetch_add(bytes, Relaxed);
    }

    /// [`Segment::charge`] for points that it keeps, which any next stage takes over.
    pub fn charge_for_points(&self, bytes: u64) {
        self.points_bytes.fetch_add(bytes, Relaxed);
        self.charge(bytes);
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        self.meter.fetch_sub(*self.charged_bytes.get_mut(), Relaxed);
        if let Some(next) = self.next_stage.get() {
            next.charge_for_points(*self.points_bytes.get_mut());
        }
        if self.log.get_mut().changes.len() > MANY_CHANGES as usize {
            sched::discard((
                std::mem::take(self.log.get_mut()),
                std::mem::take(&mut self.hashes),
                self.proved.take(),
                std::mem::take(self.paths.get_mut()),
            ));
        }
    }
}
