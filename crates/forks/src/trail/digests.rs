//! Finding the place on a published segment that a digest names.
//!
//! Each digest is made here, from the segment's own changes. So whatever a client or a peer claims,
//! a cursor moves only over the steps that its fork has named.

use super::extend::Position;
use super::log::{Change, Logs, added};
use super::segment::Segment;
use super::{Cursor, TrailedBlock};
use forkwood_sched::TimeSlice;
use forkwood_trees::{Item, StepsHasher, TreeDigest, TreeId};

/// A digest of only the start of a segment takes at most this many steps of hashing.
const STEPS_PER_MARK: u64 = 2048;

/// A place between two steps, with the hash of all before it.
#[derive(Clone)]
pub(super) struct Mark {
    position: Position,
    hasher: StepsHasher,
}

impl Mark {
    /// Moves over the next `steps` of the way to `segment`, or as many as come before `end`.
    fn advance(&mut self, segment: &Segment, steps: u64, end: u32) {
        let Position { count, padding, size } = &mut self.position;
        let mut changes = Vec::new();
        // A step makes at most two changes.
        Logs::new(Some(segment), end).copy(*count..*count + 2 * steps as u32, &mut changes);
        let mut rest = &changes[..];
        let next_step = || {
            while let Some(change) = rest.first().filter(|change| change.number == *count) {
                (*count, rest) = (*count + 1, &rest[1..]);
                if let Some(step) = Change::step(change) {
                    return Some(step);
                }
            }
            (*count < end).then(|| {
                (*count, *padding, *size) = (*count + 1, *padding + 1, *size + 1);
                Item::EMPTY
            })
        };
        self.hasher.extend(std::iter::from_fn(next_step).take(steps as usize));
        *size += added(&changes[..changes.len() - rest.len()]);
    }
}

/// Marks from the base on, the last of them at `end` or after the most steps that a digest has.
async fn marks(block: &TrailedBlock, tree: TreeId, segment: &Segment, end: u32) -> Vec<Mark> {
    let base = block.header.trees[tree.at()];
    let position = Position { count: 0, padding: 0, size: base.size };
    let mut mark = Mark { position, hasher: StepsHasher::new(tree, base) };
    let (mut marks, mut time_slice) = (vec![mark.clone()], TimeSlice::new());
    while mark.position.count < end && mark.hasher.steps() < TreeDigest::MAX_STEPS {
        time_slice.yield_if_due().await;
        mark.advance(segment, STEPS_PER_MARK, end);
        marks.push(mark.clone());
    }
    marks
}

impl Segment {
    /// Where the steps with this digest end, if this published segment starts with them.
    async fn find(&self, block: &TrailedBlock, digest: &TreeDigest) -> Option<Position> {
        assert!(self.is_published, "any other segment is secret, and may grow");
        let end = self.log.read().end();
        let mark_it = || async {
            let marks = marks(block, digest.tree, self, end).await;
            self.charge((marks.capacity() * size_of::<Mark>()) as u64);
            marks
        };
        let marks = self.marks.get_or_init(mark_it).await;
        let mut mark = marks.iter().rfind(|mark| mark.hasher.steps() <= digest.steps)?.clone();
        mark.advance(self, digest.steps - mark.hasher.steps(), end);
        (mark.hasher.digest() == *digest).then_some(mark.position)
    }
}

impl Cursor {
    /// The digest of its steps, or of as many as a digest can have.
    pub(crate) async fn digest(&self, block: &TrailedBlock) -> TreeDigest {
        let marks = marks(block, self.tree, &self.segment, self.count).await;
        marks.last().expect("the base has a mark").hasher.digest()
    }

    /// Moves to the end of the steps with this digest, if a published segment starts with those and
    /// they start with this cursor's own.
    pub(crate) async fn follow_digest(
        &mut self,
        block: &TrailedBlock,
        digest: &TreeDigest,
    ) -> bool {
        let trail = &block.trails[self.tree.at()];
        if digest.steps > TreeDigest::MAX_STEPS || trail.has_discarded(self) {
            return false;
        }
        if digest.steps == 0 {
            return self.count == 0 && self.digest(block).await == *digest;
        }
        for segment in trail.published_after(0).1.into_iter().rev() {
            if let Some(end) = segment.find(block, digest).await
                && end.count >= self.count
                && self.move_onto(block, segment).await
            {
                self.move_to(end);
                return true;
            }
        }
        false
    }
}
