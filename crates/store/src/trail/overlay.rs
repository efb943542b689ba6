//! Overlays: the hashes at one point of a trail, as a copy-on-write tree over the block.
//!
//! They are made only where a root or a path is asked for, and once for all the forks there.

use super::Cursor;
use super::rehash::{Subtree, rehash};
use super::segment::MANY_CHANGES;
use crate::block::Block;
use crate::pace;
use crate::record::{NodeAt, top_level};
use forkwood_trees::{Field, Result, TreeState};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use tokio::sync::OnceCell;

pub(super) const NODE_BYTES: u64 = 64;
/// Changes that take a few milliseconds to hash.
const NEAR: u32 = 768;

/// Without the standard `Arc`'s weak count, a node fills exactly one cache line.
pub(super) type NodeRef = triomphe::Arc<Node>;

pub(super) struct Node {
    pub hash: Field,
    /// `None` is a subtree that is as the block has it.
    pub children: [Option<NodeRef>; 2],
    /// The number of the last change below, after which the node is the same at any later point.
    pub last_change: u32,
}

pub(crate) struct Overlay {
    /// The node at the top stored level. Taken only to free it.
    top: Option<NodeRef>,
    level: u8,
    count: u32,
    root: OnceLock<Field>,
}

/// A point that some fork has hashed or is hashing. Others there wait for that work, which needs
/// nothing from its client; if it is abandoned, one of them takes it over.
pub(super) struct Hashed {
    pub count: u32,
    overlay: OnceCell<Overlay>,
}

/// The hashed points of one segment.
#[derive(Default)]
pub(super) struct Hashes {
    points: BTreeMap<u32, Weak<Hashed>>,
    /// Points are kept for forks further back, but only on a segment that is being followed.
    kept: Vec<Arc<Hashed>>,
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
            let point = Arc::new(Hashed { count, overlay: OnceCell::new() });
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

    pub fn is_hashed(&self) -> bool {
        self.count == 0 || self.overlay().is_some()
    }

    pub async fn hash(&mut self, block: &Arc<Block>) -> Result<()> {
        if self.is_hashed() {
            return Ok(());
        }
        let _donor =
            if self.leads_others() { Box::pin(self.hash_ahead(block)).await? } else { None };
        self.hash_here(block).await
    }

    /// Whether this is a shared segment on which nothing has been hashed this far.
    fn leads_others(&self) -> bool {
        self.segment.is_followed()
            && first_ready(self.segment.hashes.lock().points.range(self.count..)).is_none()
    }

    /// Forks that each hashed their own way past the last hashed point would hash the same leaves,
    /// in narrow batches. So one at a time does it, as far as the segment goes if that is near.
    async fn hash_ahead(&self, block: &Arc<Block>) -> Result<Option<Self>> {
        let segment = &self.segment;
        let _turn = match segment.advancing.try_lock() {
            Ok(turn) => turn,
            // Waiting for much more than its own work would let a bulk write stall this fork.
            Err(_) if segment.advancing_to.load(Relaxed) > self.count + NEAR => return Ok(None),
            Err(_) => segment.advancing.lock().await,
        };
        if !self.leads_others() {
            return Ok(None);
        }
        let mut ahead = self.clone();
        ahead.skip_to_end_within(NEAR);
        segment.advancing_to.store(ahead.count, Relaxed);
        ahead.hash_here(block).await?;
        Ok(Some(ahead))
    }

    async fn hash_here(&mut self, block: &Arc<Block>) -> Result<()> {
        let point = self.segment.hashes.lock().point(self.count);
        point.overlay.get_or_try_init(|| Box::pin(self.make_overlay(block, &point))).await?;
        let old = self.hashed.replace(point).filter(|old| self.count - old.count <= NEAR);
        // Only the few nodes just replaced are freed with it, and they are still in the cache.
        if !self.segment.is_followed()
            && let Some(mut old) =
                old.and_then(Arc::into_inner).and_then(|old| old.overlay.into_inner())
        {
            old.top = None;
        }
        Ok(())
    }

    pub async fn state(&mut self, block: &Arc<Block>) -> Result<TreeState> {
        self.hash(block).await?;
        let (Some(overlay), Some(point)) = (self.overlay(), &self.hashed) else {
            return Ok(block.header.trees[self.tree.at()]);
        };
        let hasher = block.hasher(self.tree);
        let lift = || hasher.lift(overlay.top().hash, overlay.level, hasher.height());
        let state = TreeState { root: *overlay.root.get_or_init(lift), size: self.size };
        block.trails[self.tree.at()].note_root(self, point, state);
        Ok(state)
    }

    /// Hashes what changed since the nearest hashed point before this one. Subtrees that are the
    /// same at the nearest one after it are taken from there, so forks that stop at different
    /// points of one trail still hash each version of a node about once.
    async fn make_overlay(&self, block: &Arc<Block>, point: &Arc<Hashed>) -> Result<Overlay> {
        let before = self.hashed_before();
        let after = first_ready(self.segment.hashes.lock().points.range(self.count + 1..));
        let changes = self.net_changes(before.as_ref().map_or(0, |point| point.count)).await;

        let at = NodeAt { level: top_level(self.size), position: 0 };
        let [before, after] = [&before, &after].map(|point| point.as_ref()?.overlay.get());
        let whole = Subtree {
            at,
            before: before.map(|overlay| (overlay.top().clone(), overlay.level)),
            after: after.and_then(|overlay| overlay.descend(at).cloned()),
        };
        let (top, made) = rehash(block, self.tree, self.count, whole, changes).await?;
        if self.segment.is_followed() && block.forest.has_room_for_forks(0.5) {
            self.segment.hashes.lock().kept.push(point.clone());
            self.segment.charge(made * NODE_BYTES);
        }
        Ok(Overlay { top: Some(top), level: at.level, count: self.count, root: OnceLock::new() })
    }

    fn hashed_before(&self) -> Option<Arc<Hashed>> {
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

impl Overlay {
    fn top(&self) -> &NodeRef {
        self.top.as_ref().expect("the top is taken only to free it")
    }

    fn descend(&self, at: NodeAt) -> Option<&NodeRef> {
        let side = |level: u8| (at.first_leaf() >> level & 1) as usize;
        (at.level..self.level)
            .rev()
            .try_fold(self.top(), |n, level| n.children[side(level)].as_ref())
    }

    /// Calls `found` with the level and hash of each sibling of leaf `index` that has changed. A
    /// sibling above the top comes with the top's hash and level, and is yet to be lifted.
    pub fn siblings(&self, index: u64, mut found: impl FnMut(u8, Field, u8)) {
        if index >> self.level != 0 {
            return found(index.ilog2() as u8, self.top().hash, self.level);
        }
        let mut node = self.top();
        for level in (0..self.level).rev() {
            let side = (index >> level & 1) as usize;
            if let Some(sibling) = &node.children[1 - side] {
                found(level, sibling.hash, level);
            }
            let Some(child) = &node.children[side] else { return };
            node = child;
        }
    }

    /// The hashes of changed nodes, given as one ascending row a level with the top's row last.
    pub fn rows(&self, rows: &[Vec<u64>]) -> Vec<Vec<Field>> {
        let mut nodes: Vec<&Node> = rows[rows.len() - 1].iter().map(|_| &**self.top()).collect();
        let mut hashes = vec![nodes.iter().map(|node| node.hash).collect()];
        for row in rows.iter().rev().skip(1) {
            let families = nodes.iter().zip(row.chunk_by(|a, b| a >> 1 == b >> 1));
            let children = families.flat_map(|(parent, positions)| {
                positions.iter().map(|position| parent.children[(position & 1) as usize].as_deref())
            });
            nodes =
                children.map(|child| child.expect("a changed node is in the overlay")).collect();
            hashes.push(nodes.iter().map(|node| node.hash).collect());
        }
        hashes.reverse();
        hashes
    }
}

impl Drop for Overlay {
    fn drop(&mut self) {
        if self.count > MANY_CHANGES && self.top.is_some() {
            pace::discard(self.top.take());
        }
    }
}
