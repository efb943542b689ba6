//! Where and when a trail is hashed: at the points where a root or a path is asked for, once for
//! all the forks there.

use super::early::EarlyLeaves;
use super::guess::Guess;
use super::lanes::Lanes;
use super::log::{CHANGE_BYTES, Change};
use super::node::Node;
use super::overlay::Overlay;
use super::plan::{Source, Subtree};
use super::rehash::rehash;
use super::segment::Segment;
use super::streamed::Streamed;
use super::versions::LastVersions;
use super::{Cursor, TrailedBlock};
use crate::block::Block;
use forkwood_sched::{self as sched, SingleFlight};
use forkwood_state::record::top_level;
use forkwood_trees::{Error, Field, Result, TreeState};
use futures::FutureExt;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

/// Changes that take a few milliseconds to hash.
pub(super) const NEAR: u32 = 768;
/// Fewer changes are hashed again about as quickly as a point is made for them.
const WORTH_KEEPING: u32 = 96;
/// Nobody is charged for [`UndoneHashes`], so a fork must have this many changes for each undone one.
const KEPT_PER_UNDONE: u32 = 8;
/// After this a fork hashes its own way, since the one ahead may be stuck on a disk or a holder.
const AHEAD_TIMEOUT: Duration = Duration::from_millis(250);

/// A point that some fork has hashed or is hashing. Others there wait for that work, which needs
/// nothing from its client; if it is abandoned, one of them takes it over. If it fails, they fail
/// with it, since they need the same records.
pub(super) struct Hashed {
    pub count: u32,
    overlay: OnceLock<Overlay>,
    making: SingleFlight<()>,
    /// The memory of all the nodes that were made for this point, and for those that it was made
    /// from.
    made_bytes: AtomicU64,
    failure: Mutex<Option<(Instant, Error)>>,
}

impl Hashed {
    fn new(count: u32) -> Self {
        Self {
            count,
            overlay: OnceLock::new(),
            making: SingleFlight::default(),
            made_bytes: 0.into(),
            failure: Mutex::default(),
        }
    }

    /// Has the overlay on return. Whoever waits for another's `make` lends that its priority.
    async fn ensure(&self, make: impl Future<Output = Result<Overlay>>) -> Result<()> {
        while self.overlay().is_none() {
            match self.making.take(()) {
                Ok(_turn) if self.overlay().is_none() => {
                    let overlay = make.await?;
                    self.overlay.get_or_init(|| overlay);
                    break;
                }
                Ok(_turn) => {}
                Err(other) => other.wait().await,
            }
        }
        Ok(())
    }

    pub fn overlay(&self) -> Option<&Overlay> {
        self.overlay.get()
    }
}

/// A hashed point that a fork has reverted past, most of whose nodes it can still use.
#[derive(Default)]
pub struct UndoneHashes {
    point: Option<Arc<Hashed>>,
    /// It covers at most this many.
    changes: u32,
}

/// The hashed points of one segment.
#[derive(Default)]
pub(super) struct Hashes {
    points: BTreeMap<u32, Weak<Hashed>>,
    /// Points are kept for forks further back, but only on a segment that is being followed.
    kept: Vec<Arc<Hashed>>,
    /// Leaves that were hashed early for the next point at the front.
    pub early: EarlyLeaves,
    /// More of those, from large writes.
    pub streamed: Streamed,
}

impl Hashes {
    pub fn point(&mut self, count: u32) -> Arc<Hashed> {
        while let Some((&freed, point)) = self.points.range(..count).rev().nth(1)
            && point.strong_count() == 0
        {
            self.points.remove(&freed);
        }
        let slot = self.points.entry(count).or_default();
        slot.upgrade().unwrap_or_else(|| {
            let point = Arc::new(Hashed::new(count));
            *slot = Arc::downgrade(&point);
            point
        })
    }
}

fn first_ready<'a>(
    points: impl Iterator<Item = (&'a u32, &'a Weak<Hashed>)>,
) -> Option<Arc<Hashed>> {
    points.filter_map(|(_, point)| point.upgrade()).find(|point| point.overlay().is_some())
}

impl Cursor {
    /// The hashes here, if [`Cursor::hash`] has made them and anything has changed.
    pub(crate) fn overlay(&self) -> Option<&Overlay> {
        self.hashed.as_ref().filter(|point| point.count == self.count)?.overlay.get()
    }

    /// About what `earlier` keeps alive of old hashes, which this cursor has since replaced.
    pub(crate) fn bytes_replaced_since(&self, earlier: &Self, base_size: u64) -> u64 {
        if earlier.hashed.is_none() {
            return 0;
        }
        let made_bytes = self.bytes_made_since(earlier);
        let hash_bytes =
            |at: &Self| at.bytes(base_size) - u64::from(at.change_count()) * CHANGE_BYTES;
        let grown_bytes = hash_bytes(self).saturating_sub(hash_bytes(earlier));
        made_bytes.saturating_sub(grown_bytes).min(hash_bytes(earlier))
    }

    /// The memory of the nodes that were made for this cursor's hashes since those of `earlier`.
    pub(super) fn bytes_made_since(&self, earlier: &Self) -> u64 {
        let made = |at: &Self| at.hashed.as_ref().map_or(0, |it| it.made_bytes.load(Relaxed));
        made(self).saturating_sub(made(earlier))
    }

    pub(crate) fn is_hashed(&self) -> bool {
        self.count == 0 || self.overlay().is_some()
    }

    /// Whether it is hashed, once it has taken any point that another fork has finished here.
    pub(crate) fn take_finished_point(&mut self) -> bool {
        if !self.is_hashed() && self.is_shared() {
            let here =
                first_ready(self.segment.hashes.lock().points.range(self.count..=self.count));
            self.hashed = here.or(self.hashed.take());
        }
        self.is_hashed()
    }

    pub(crate) async fn hash(&mut self, block: &Arc<Block>) -> Result<()> {
        self.hash_in(block, &Lanes::alone(block)).await
    }

    /// Hashes cursors of different trees side by side.
    pub(crate) async fn hash_all(cursors: Vec<&mut Self>, block: &Arc<Block>) -> Result<()> {
        let lanes = Lanes::shared(block, cursors.len());
        lanes.join(cursors.into_iter().map(|cursor| cursor.hash_in(block, &lanes))).await.map(drop)
    }

    /// The states of cursors of different trees, which are hashed side by side.
    pub(crate) async fn states(
        cursors: &mut [Self],
        block: &Arc<TrailedBlock>,
    ) -> Result<Vec<TreeState>> {
        let lacks_root = |at: &&Self| at.count > 0 && !at.overlay().is_some_and(Overlay::has_root);
        let lanes = Lanes::shared(block, cursors.iter().filter(lacks_root).count());
        lanes.join(cursors.iter_mut().map(|cursor| cursor.state_in(block, &lanes))).await
    }

    /// Takes over from `later`, which went on from here and is reverted. Its hashes may be left in
    /// `undone` for [`Cursor::hash_back`], so that a run of reverts does not hash at each step.
    pub(crate) async fn revert_from(
        &mut self,
        later: &Self,
        undone: &mut UndoneHashes,
        block: &Arc<Block>,
    ) {
        match later.hashed.clone() {
            Some(point) if point.count <= self.count => self.hashed = Some(point),
            Some(point) => {
                *undone = UndoneHashes { point: Some(point), changes: later.change_count() }
            }
            None => {}
        }
        let changes = self.change_count();
        if self.unhashed_changes() < WORTH_KEEPING
            || undone.changes > changes + changes / KEPT_PER_UNDONE
        {
            self.hash_back(std::mem::take(undone), block).await;
        }
    }

    /// Hashes this point cheaply from a later one, before the cursor moves on. Otherwise every try
    /// that starts here and is reverted would hash all that came before again.
    pub(crate) async fn hash_back(&mut self, undone: UndoneHashes, block: &Arc<Block>) {
        let Some(donor) = undone.point else { return };
        self.hashed = self.hashed_before();
        if self.count - self.hashed.as_ref().map_or(0, |point| point.count) >= WORTH_KEEPING {
            let point = self.segment.hashes.lock().point(self.count);
            let lanes = Lanes::alone(block);
            let made = self.make_overlay(block, &lanes, &point, Some(donor)).boxed();
            // The fork meets any error again when it asks for a hash.
            if point.ensure(made).await.is_ok() {
                self.hashed = Some(point);
            }
        }
    }

    pub(super) async fn hash_in(&mut self, block: &Arc<Block>, lanes: &Lanes<'_>) -> Result<()> {
        if self.is_hashed() {
            return Ok(());
        }
        self.note_hashing();
        let _timed = sched::enter(sched::Phase::Hashing);
        let asked = Instant::now();
        // Held from here, so that it keeps the failure of whoever is waited for.
        let point = self.segment.hashes.lock().point(self.count);
        // What lies ahead may need records that this fork does not.
        let _donor = Box::pin(self.hash_ahead(block, lanes)).await;
        self.hash_at(block, lanes, point, asked).await
    }

    /// Keeps the hashes here for as long as the segment, for the forks that will follow it.
    pub(crate) fn keep_point(&self) {
        let Some(point) = self.hashed.as_ref().filter(|point| point.count == self.count) else {
            return;
        };
        let mut hashes = self.segment.hashes.lock();
        hashes.points.insert(self.count, Arc::downgrade(point));
        hashes.kept.push(point.clone());
    }

    /// Gives `published`, which has this cursor's changes, the points just behind this cursor.
    /// The forks that shared those move over too, and would otherwise all hash them again at once.
    pub(super) fn hand_points_to(&self, published: &Segment) {
        let near = self.count.saturating_sub(2 * NEAR)..=self.count;
        let own = self.segment.hashes.lock();
        let mut points: Vec<_> =
            own.points.range(near).filter_map(|(_, it)| it.upgrade()).collect();
        drop(own);
        let mut hashes = published.hashes.lock();
        points.retain(|it| hashes.points.get(&it.count).is_none_or(|it| it.strong_count() == 0));
        let made_bytes = points.iter().map(|it| it.made_bytes.load(Relaxed)).max();
        published.charge_for_points(made_bytes.unwrap_or(0));
        hashes.points.extend(points.iter().map(|point| (point.count, Arc::downgrade(point))));
        hashes.kept.extend(points);
    }

    /// Whether nothing on this segment has been hashed this far.
    pub(super) fn is_at_front(&self) -> bool {
        first_ready(self.segment.hashes.lock().points.range(self.count..)).is_none()
    }

    /// Forks that each hashed their own way past the last hashed point would hash the same leaves,
    /// in narrow batches. So one at a time does it, as far as the segment goes if that is near.
    async fn hash_ahead(&mut self, block: &Arc<Block>, lanes: &Lanes<'_>) -> Result<Option<Self>> {
        let asked = Instant::now();
        // A published segment is hashed ahead of its forks, and from its end as well.
        while !self.segment.is_published && self.is_at_front() {
            let mut ahead = self.clone();
            ahead.skip_to_end_within(NEAR);
            match self.segment.advancing.take(ahead.count) {
                Ok(_turn) => {
                    if ahead.count == self.count {
                        // Only a point that one cursor holds can be updated in place.
                        self.hashed = None;
                    }
                    let point = ahead.segment.hashes.lock().point(ahead.count);
                    return ahead.hash_at(block, lanes, point, asked).await.map(|()| Some(ahead));
                }
                // Waiting for much more than its own work would let a bulk write stall this fork.
                Err(other) if other.key > self.count + NEAR => break,
                Err(other) => {
                    if !other.ends_within(AHEAD_TIMEOUT).await {
                        break;
                    }
                }
            }
        }
        Ok(None)
    }

    pub(super) async fn hash_at(
        &mut self,
        block: &Arc<Block>,
        lanes: &Lanes<'_>,
        point: Arc<Hashed>,
        asked: Instant,
    ) -> Result<()> {
        let make = async {
            if let Some((_, error)) = point.failure.lock().clone().filter(|(at, _)| *at >= asked) {
                return Err(error);
            }
            let made = self.make_overlay(block, lanes, &point, None).boxed().await;
            made.inspect_err(|error| *point.failure.lock() = Some((Instant::now(), error.clone())))
        };
        point.ensure(make).await?;
        self.hashed = Some(point);
        Ok(())
    }

    pub(crate) async fn state(&mut self, block: &Arc<TrailedBlock>) -> Result<TreeState> {
        self.state_in(block, &Lanes::alone(block)).await
    }

    pub(super) async fn state_in(
        &mut self,
        block: &Arc<TrailedBlock>,
        lanes: &Lanes<'_>,
    ) -> Result<TreeState> {
        self.hash_in(block, lanes).await?;
        let Some(overlay) = self.overlay() else {
            return Ok(block.header.trees[self.tree.at()]);
        };
        let root = overlay.root(block.hasher(self.tree), self.tree, lanes).await;
        self.check_root(block, root).await?;
        self.note_root(root, block);
        Ok(TreeState { root, size: self.size })
    }

    /// Keeps the root here, if this point is hashed, so that a commit can find the point by it.
    pub(super) fn note_root(&self, root: Field, block: &TrailedBlock) {
        if let (Some(overlay), Some(point)) = (self.overlay(), &self.hashed) {
            overlay.set_root(root);
            let state = TreeState { root, size: self.size };
            let may_linger = block.forest.has_memory_to_spare();
            block.trails[self.tree.at()].note_root(self, point, state, may_linger);
        }
    }

    /// Takes the hashed point of a cursor that this one went on from, if that point is nearer.
    pub(crate) fn take_hashes_of(&mut self, earlier: &Self) {
        assert!(earlier.count <= self.count, "a cursor has no hashes from past itself");
        let count = |cursor: &Self| cursor.hashed.as_ref().map(|point| point.count);
        if count(earlier) > count(self) {
            self.hashed = earlier.hashed.clone();
        }
    }

    /// Makes this point without hashing, from the `versions` that `changes` led to since `start`.
    /// Behind another fork's point it does nothing, since that one has most of the nodes already.
    pub(super) async fn hash_as(
        &mut self,
        versions: LastVersions,
        start: &Self,
        changes: Vec<Change>,
        block: &Arc<Block>,
    ) -> Result<()> {
        if self.is_at_front() {
            let point = self.segment.hashes.lock().point(self.count);
            self.segment.hashes.lock().early = EarlyLeaves::default();
            let source = Source { known: Some(Arc::new(versions)), ..self.source(block) };
            let (lanes, before) = (Lanes::alone(block), start.hashed.clone());
            let made = self.overlay_between(before, None, changes, source, &lanes, &point).boxed();
            point.ensure(made).await?;
            self.hashed = Some(point);
        }
        Ok(())
    }

    /// Makes this point from the cursor's last one, and from `guesses` that were made from that too.
    /// `changes` are the net ones since then.
    pub(super) async fn hash_from(
        &mut self,
        guesses: Vec<Guess>,
        changes: Vec<Change>,
        block: &Arc<Block>,
    ) -> Result<()> {
        let point = self.segment.hashes.lock().point(self.count);
        let source =
            Source { early: EarlyLeaves::of_guesses(guesses).into(), ..self.source(block) };
        let (lanes, before) = (Lanes::alone(block), self.hashed.clone());
        let made = self.overlay_between(before, None, changes, source, &lanes, &point).boxed();
        point.ensure(made).await?;
        self.hashed = Some(point);
        Ok(())
    }

    /// Hashes what changed since the nearest hashed point before this one. Subtrees that are the
    /// same at the nearest one after it are taken from there, so forks that stop at different
    /// points of one trail still hash each version of a node about once.
    async fn make_overlay(
        &mut self,
        block: &Arc<Block>,
        lanes: &Lanes<'_>,
        point: &Arc<Hashed>,
        after: Option<Arc<Hashed>>,
    ) -> Result<Overlay> {
        let before = self.hashed_before();
        let after = after
            .or_else(|| first_ready(self.segment.hashes.lock().points.range(self.count + 1..)));
        let changes = self.net_changes(before.as_ref().map_or(0, |point| point.count)).await;
        let mut early = std::mem::take(&mut self.segment.hashes.lock().early);
        self.take_streamed(&mut early).await;
        let source = Source { early: Arc::new(early), ..self.source(block) };
        self.overlay_between(before, after, changes, source, lanes, point).await
    }

    pub(super) fn source(&self, block: &Arc<Block>) -> Source {
        let proved = self.segment.proved.get().cloned();
        let (block, cuts_finer) = (block.clone(), self.cuts_finer && !self.is_shared());
        Source { block, tree: self.tree, proved, known: None, early: Arc::default(), cuts_finer }
    }

    /// The overlay of `point`, which is here. `changes` are the net ones since `before`.
    async fn overlay_between(
        &mut self,
        before: Option<Arc<Hashed>>,
        after: Option<Arc<Hashed>>,
        changes: Vec<Change>,
        source: Source,
        lanes: &Lanes<'_>,
        point: &Arc<Hashed>,
    ) -> Result<Overlay> {
        let made_before_bytes = before.as_ref().map_or(0, |point| point.made_bytes.load(Relaxed));
        let level = top_level(self.size);
        let whole = Subtree {
            level,
            before: before.and_then(|before| self.start_from(before, point)),
            after: after.and_then(|after| Some(after.overlay.get()?.top().clone())),
            changes: 0..changes.len(),
        };
        let (top, made_bytes) = rehash(&source, lanes, self.count, whole, changes).await?;
        let made_bytes = made_bytes + source.early.bytes;
        point.made_bytes.store(made_before_bytes + made_bytes, Relaxed);
        if self.segment.is_followed() && source.block.forest.has_memory_to_spare() {
            self.segment.hashes.lock().kept.push(point.clone());
            self.segment.charge_for_points(made_bytes);
        }
        Ok(Overlay::new(top, level, self.count))
    }

    /// The top node of `before`, to make `point` from. If nothing but this cursor holds `before`,
    /// it is used up, and should the hashing then fail, the next starts from an earlier point.
    fn start_from(&mut self, before: Arc<Hashed>, point: &Arc<Hashed>) -> Option<Node> {
        self.hashed = None;
        match Arc::try_unwrap(before) {
            Ok(own) => own.overlay.into_inner().map(Overlay::into_top),
            Err(shared) => {
                let is_near = self.count - shared.count <= NEAR;
                let overlay = self.hashed.insert(shared).overlay.get()?;
                if is_near {
                    overlay.heir.get_or_init(|| Arc::downgrade(point));
                }
                Some(overlay.top().clone())
            }
        }
    }

    pub(super) fn hashed_before(&self) -> Option<Arc<Hashed>> {
        let floor = self.hashed.as_ref().map_or(0, |point| point.count);
        let (mut next, mut count) = (Some(&self.segment), self.count);
        while let Some(segment) = next.filter(|_| count > floor) {
            let found = first_ready(segment.hashes.lock().points.range(floor + 1..=count).rev());
            if found.is_some() {
                return found;
            }
            (next, count) = (segment.parent.as_ref(), segment.first);
        }
        self.hashed.clone()
    }
}
