//! Where and when a trail is hashed: at the points where a root or a path is asked for, once for
//! all the forks there.

use super::Cursor;
use super::log::CHANGE_BYTES;
use super::overlay::Overlay;
use super::plan::Subtree;
use super::rehash::rehash;
use crate::block::Block;
use crate::record::top_level;
use forkwood_trees::{Result, TreeState};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use tokio::sync::OnceCell;

/// Changes that take a few milliseconds to hash.
pub(super) const NEAR: u32 = 768;

/// A point that some fork has hashed or is hashing. Others there wait for that work, which needs
/// nothing from its client; if it is abandoned, one of them takes it over.
pub(super) struct Hashed {
    pub count: u32,
    overlay: OnceCell<Overlay>,
    /// Of all the nodes that were made for this point, and for those that it was made from.
    made_bytes: AtomicU64,
}

/// The hashed points of one segment.
#[derive(Default)]
pub(super) struct Hashes {
    points: BTreeMap<u32, Weak<Hashed>>,
    /// Points are kept for forks further back, but only on a segment that is being followed.
    kept: Vec<Arc<Hashed>>,
    /// The last point that was hashed before any fork asked for it.
    pub early: Option<Arc<Hashed>>,
}

impl Hashes {
    fn point(&mut self, count: u32) -> Arc<Hashed> {
        while let Some((&freed, point)) = self.points.range(..count).rev().nth(1)
            && point.strong_count() == 0
        {
            self.points.remove(&freed);
        }
        let slot = self.points.entry(count).or_default();
        slot.upgrade().unwrap_or_else(|| {
            let point = Arc::new(Hashed { count, overlay: OnceCell::new(), made_bytes: 0.into() });
            *slot = Arc::downgrade(&point);
            point
        })
    }
}

fn first_ready<'a>(
    points: impl Iterator<Item = (&'a u32, &'a Weak<Hashed>)>,
) -> Option<Arc<Hashed>> {
    points.filter_map(|(_, point)| point.upgrade()).find(|point| point.overlay.initialized())
}

impl Cursor {
    /// The hashes here, if [`Cursor::hash`] has made them and anything has changed.
    pub fn overlay(&self) -> Option<&Overlay> {
        self.hashed.as_ref().filter(|point| point.count == self.count)?.overlay.get()
    }

    /// About what `earlier` keeps alive of old hashes, which this cursor has since replaced.
    pub fn bytes_replaced_since(&self, earlier: &Self, base_size: u64) -> u64 {
        let (Some(new), Some(old)) = (&self.hashed, &earlier.hashed) else { return 0 };
        let made_bytes = new.made_bytes.load(Relaxed).saturating_sub(old.made_bytes.load(Relaxed));
        let hash_bytes =
            |at: &Self| at.bytes(base_size) - u64::from(at.change_count()) * CHANGE_BYTES;
        let grown_bytes = hash_bytes(self).saturating_sub(hash_bytes(earlier));
        made_bytes.saturating_sub(grown_bytes).min(hash_bytes(earlier))
    }

    pub fn is_hashed(&self) -> bool {
        self.count == 0 || self.overlay().is_some()
    }

    pub async fn hash(&mut self, block: &Arc<Block>) -> Result<()> {
        if self.is_hashed() {
            return Ok(());
        }
        let _donor = Box::pin(self.hash_ahead(block)).await?;
        self.hash_here(block).await
    }

    /// Whether nothing on this segment has been hashed this far.
    pub(super) fn is_at_front(&self) -> bool {
        first_ready(self.segment.hashes.lock().points.range(self.count..)).is_none()
    }

    /// Forks that each hashed their own way past the last hashed point would hash the same leaves,
    /// in narrow batches. So one at a time does it, as far as the segment goes if that is near.
    pub(super) async fn hash_ahead(&self, block: &Arc<Block>) -> Result<Option<Self>> {
        while self.is_at_front() {
            let mut ahead = self.clone();
            ahead.skip_to_end_within(NEAR);
            match self.segment.advancing.take(ahead.count) {
                Ok(_turn) => return ahead.hash_here(block).await.map(|()| Some(ahead)),
                // Waiting for much more than its own work would let a bulk write stall this fork.
                Err(other) if other.aim > self.count + NEAR => break,
                Err(other) => other.wait().await,
            }
        }
        Ok(None)
    }

    async fn hash_here(&mut self, block: &Arc<Block>) -> Result<()> {
        let point = self.segment.hashes.lock().point(self.count);
        point.overlay.get_or_try_init(|| Box::pin(self.make_overlay(block, &point))).await?;
        self.hashed = Some(point);
        Ok(())
    }

    pub async fn state(&mut self, block: &Arc<Block>) -> Result<TreeState> {
        self.hash(block).await?;
        let (Some(overlay), Some(point)) = (self.overlay(), &self.hashed) else {
            return Ok(block.header.trees[self.tree.at()]);
        };
        let state = TreeState { root: overlay.root(block.hasher(self.tree)), size: self.size };
        block.trails[self.tree.at()].note_root(self, point, state);
        if self.is_budgeted {
            block.forest.previews.offer(block, self);
        }
        Ok(state)
    }

    /// Hashes what changed since the nearest hashed point before this one. Subtrees that are the
    /// same at the nearest one after it are taken from there, so forks that stop at different
    /// points of one trail still hash each version of a node about once.
    async fn make_overlay(&self, block: &Arc<Block>, point: &Arc<Hashed>) -> Result<Overlay> {
        let before = self.hashed_before();
        let after = first_ready(self.segment.hashes.lock().points.range(self.count + 1..));
        let from = before.as_ref().map_or(0, |point| point.count);
        let made_before_bytes = before.as_ref().map_or(0, |point| point.made_bytes.load(Relaxed));
        let changes = self.net_changes(from).await;

        let level = top_level(self.size);
        let [before, after] = [&before, &after].map(|point| point.as_ref()?.overlay.get());
        let top = |overlay: Option<&Overlay>| overlay.map(|overlay| overlay.top().clone());
        let whole =
            Subtree { level, before: top(before), after: top(after), changes: 0..changes.len() };
        let (top, made_bytes) = rehash(block, self.tree, self.count, whole, changes).await?;
        point.made_bytes.store(made_before_bytes + made_bytes, Relaxed);
        if self.segment.is_followed() && block.forest.has_memory_to_spare() {
            self.segment.hashes.lock().kept.push(point.clone());
            self.segment.charge(made_bytes);
        }
        if let Some(before) = before.filter(|_| self.count - from <= NEAR) {
            before.heir.get_or_init(|| Arc::downgrade(point));
        }
        Ok(Overlay::new(top, level, self.count))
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
