//! Who shares work with whom, and the published segments that every fork may follow.
//!
//! Shared work is quicker, so a fork that shares could tell what another wrote. Each *audience*
//! therefore has branches of its own. A published segment holds one fork's changes from the base up
//! to where it was published, and never grows. A fork of any audience moves onto it as soon as its
//! own changes and its next step are the start of that segment's.

use super::log::CHANGE_BYTES;
use super::segment::Segment;
use super::{CHANGES_PER_STEP, Cursor, StepList, Trail, TrailedBlock};
use crate::block::PartialTree;
use crate::forest::coming_leaves::LowLeaves;
use forkwood_sched::{self as sched, TimeSlice};
use forkwood_trees::{Field, Item, Result, TreeState};
use std::hash::{BuildHasher, Hash, RandomState};
use std::iter::repeat_n;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock, Weak};

/// The forks that may find each other's branches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Audience(Option<u64>);

impl Audience {
    /// No fork's: that of the cursor with which a server runs a publication.
    const RUN: Self = Self(Some(0));

    /// The forks of one identity alone. The default audience is the store's own forks.
    pub(crate) fn of(identity: impl Hash) -> Self {
        static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self(Some(KEY.hash_one(identity)))
    }
}

/// A trail's publications are numbered from 1.
pub(super) struct Published {
    serial: u32,
    segment: Weak<Segment>,
}

impl Trail {
    /// The newest serial, and the live segments that were published after `serial`, oldest first.
    pub(super) fn published_after(&self, serial: u32) -> (u32, Vec<Arc<Segment>>) {
        let trie = self.trie.lock();
        let later = trie.published.iter().filter(|it| it.serial > serial);
        (self.publications.load(Relaxed), later.filter_map(|it| it.segment.upgrade()).collect())
    }
}

impl Cursor {
    /// Copies this cursor's point onto a segment of its own, which has nothing that this fork
    /// reverted or will write later. The cursor must be hashed.
    pub(crate) async fn copy_to_publish(&self, block: &TrailedBlock) -> Self {
        self.copy_onto(self.segment_to_publish(block)).await
    }

    fn segment_to_publish(&self, block: &TrailedBlock) -> Arc<Segment> {
        Arc::new(Self::start(block, self.tree).segment.published_child())
    }

    async fn copy_onto(&self, segment: Arc<Segment>) -> Self {
        // Indexing the changes again takes several times as long as copying their indexes.
        let (cursor, changes) = (self.clone(), self.change_count() as usize);
        if let Some(log) = sched::run_by_cost(changes, move || cursor.logs().copy_of_first()).await
        {
            segment.charge(log.changes.len() as u64 * CHANGE_BYTES);
            *segment.log.write() = log;
        }
        let copied = segment.log.read().end();
        segment.copy_in(&self.changes(copied).await, self.count).await;
        let copy = Self { segment, ..self.clone() };
        copy.keep_point();
        copy
    }

    /// A copy to go on with, and those of `steps` that it has yet to take.
    async fn start_to_publish(&self, block: &TrailedBlock, steps: &StepList) -> (Self, StepList) {
        let segment = match self.segment.is_newest_stage.swap(false, Relaxed) {
            true => self.segment.start_next_stage(),
            false => self.segment_to_publish(block),
        };
        let copy = self.copy_onto(segment).await;
        let copy = Self { is_budgeted: true, audience: Audience::RUN, ..copy };
        let (old_size, changes) = (block.size(self.tree), u64::from(self.change_count()));
        // It will outlive the segment that is charged for the hashes so far.
        copy.segment.charge(self.bytes(old_size) - changes * CHANGE_BYTES);
        (copy, steps.after(self.step_count(block)))
    }

    /// The steps from the base to here, with the padding.
    pub(crate) fn step_count(&self, block: &TrailedBlock) -> usize {
        // A new key makes two changes.
        let added = self.size - block.size(self.tree) - u64::from(self.padding);
        let links = if block.hasher(self.tree).kind().is_indexed() { added } else { 0 };
        self.count as usize - links as usize
    }

    /// Takes `steps` as a fork would, on a segment of their own. They start with this cursor's,
    /// which is hashed, and those are not worked out again.
    pub(crate) async fn run_on_block(
        &self,
        block: &Arc<TrailedBlock>,
        steps: &StepList,
    ) -> Result<Self> {
        let (mut cursor, steps) = self.start_to_publish(block, steps).await;
        for piece in steps.pieces() {
            let taken = cursor.resolve(block, &piece).await?;
            assert_eq!(taken, piece.len(), "nobody else knows the segment yet");
        }
        Ok(cursor)
    }

    /// [`Cursor::run_on_block`], but it reads nothing of the block but `old`, which are some of its
    /// leaves. `None` if those lack one that the steps need.
    pub(crate) async fn run_on_leaves(
        &self,
        block: &Arc<TrailedBlock>,
        steps: &StepList,
        old: Arc<LowLeaves>,
    ) -> Result<Option<Self>> {
        let (mut cursor, steps) = self.start_to_publish(block, steps).await;
        let keys = Vec::from_iter(steps.filled().map(|step| step.key));
        let find = move || keys.iter().map(|key| old.of(key)).collect();
        let lows = match block.hasher(self.tree).kind().is_indexed() {
            true => sched::run_by_cost(steps.len(), find).await,
            false => Some(Vec::new()),
        };
        let Some(mut lows) = lows.map(Vec::into_iter) else { return Ok(None) };
        for piece in steps.pieces() {
            let taken = cursor.append(block, &piece, &mut lows).await?;
            assert_eq!(taken, piece.len(), "nobody else knows the segment yet");
        }
        Ok(Some(cursor))
    }

    /// Has the forks on a published segment take their siblings from `proved`, this cursor's proof,
    /// if it is at the segment's end. Any other segment could outgrow the proof.
    pub(crate) fn attach_if_published(&self, proved: &Arc<PartialTree>) {
        if self.segment.is_published
            && self.segment.log.read().end() == self.count
            && self.segment.proved.set(proved.clone()).is_ok()
        {
            self.segment.charge(proved.bytes());
        }
    }

    /// Keeps the nodes beside the base's end at hand for its segment, if the tree has grown.
    pub(crate) async fn keep_end_at_hand(&self, block: &TrailedBlock) {
        let size = block.size(self.tree);
        let beside = block.forest.base.position_query(self.tree, size, true);
        let queries = Vec::from_iter(beside.filter(|_| self.size > size));
        self.segment.keep_paths(block.forest.base.prefetch(&queries).await);
    }

    /// Has the forks at this end of a published segment take `root` for theirs, with no hashing.
    /// Some server must have proved it.
    pub(crate) fn vouch_for(&self, root: Field) {
        assert!(self.segment.is_published);
        self.segment.vouched.get_or_init(|| (self.count, root));
    }

    /// Its state, if it has no steps or is at the end of a segment that has been vouched for.
    pub(crate) fn vouched_state(&self, block: &TrailedBlock) -> Option<TreeState> {
        if self.count == 0 {
            return Some(block.header.trees[self.tree.at()]);
        }
        let &(end, root) = self.segment.vouched.get()?;
        (end == self.count).then_some(TreeState { root, size: self.size })
    }

    /// Call it before it is hashed. At the end of a segment that nobody has vouched for, its fork may
    /// want only the roots, for which the next block need not be hashed.
    pub(super) fn note_hashing(&self) {
        let segment = &self.segment;
        if segment.is_published
            && self.audience != Audience::RUN
            && !segment.is_hashed_for_forks.load(Relaxed)
            && (segment.vouched.get().is_some() || self.count < segment.log.read().end())
        {
            self.note_need_of_hashes();
        }
    }

    pub(crate) fn note_need_of_hashes(&self) {
        self.segment.is_hashed_for_forks.store(true, Relaxed);
    }

    /// Whether a fork has needed hashes on its published segment since the last call.
    pub(crate) fn take_note_of_hashing(&self) -> bool {
        self.segment.is_hashed_for_forks.swap(false, Relaxed)
    }

    /// Lets every fork follow this cursor's segment, for as long as something holds it.
    pub(crate) fn open_to_all(&self, block: &TrailedBlock) {
        assert!(self.segment.is_published);
        let trail = &block.trails[self.tree.at()];
        let mut trie = trail.trie.lock();
        if !trail.has_discarded(self) {
            let serial = trail.publications.fetch_add(1, Relaxed) + 1;
            trie.published.retain(|published| published.segment.strong_count() > 0);
            trie.published.push(Published { serial, segment: Arc::downgrade(&self.segment) });
        }
    }

    /// [`Cursor::open_to_all`] for the end of a stage, from which its run will go on.
    pub(crate) fn open_as_stage(&self, block: &TrailedBlock) {
        self.segment.is_newest_stage.store(true, Relaxed);
        self.open_to_all(block);
    }

    /// Moves onto a published segment that has this cursor's changes and then `step`, if any has.
    pub(super) async fn join_published(&mut self, block: &TrailedBlock, step: Item) -> bool {
        let trail = &block.trails[self.tree.at()];
        // A discarded cursor's hashes may rest on damaged records, and must not reach other forks.
        if trail.publications.load(Relaxed) == self.ruled_out || trail.has_discarded(self) {
            return false;
        }
        let (newest, segments) = trail.published_after(self.ruled_out);
        for segment in segments.into_iter().rev() {
            let mut there = Self { segment, ..self.clone() };
            if there.follow(&[step]) == 1 && self.move_onto(block, there.segment).await {
                return true;
            }
        }
        // A cursor only moves on, so it never comes back to a segment that it has left.
        self.ruled_out = newest;
        false
    }

    /// Moves to the same place on a published segment, if that starts with this cursor's changes.
    pub(super) async fn move_onto(&mut self, block: &TrailedBlock, segment: Arc<Segment>) -> bool {
        let there = Self { segment, ..self.clone() };
        if self.shares_segment_with(&there) {
            return true;
        }
        if !self.has_the_changes_of(&there).await {
            return false;
        }
        if self.segment.is_followed() && block.forest.has_memory_to_spare() {
            self.hand_points_to(&there.segment);
        }
        *self = there;
        true
    }

    /// Whether a published segment has `step` next, as a cheap sign that this cursor will join it.
    pub(super) fn may_join_published(&self, block: &TrailedBlock, step: Item) -> bool {
        let (_, segments) = block.trails[self.tree.at()].published_after(self.ruled_out);
        segments.into_iter().any(|segment| Self { segment, ..self.clone() }.follow(&[step]) == 1)
    }

    /// Whether `steps` start along a published segment, which has all that hashing them needs.
    pub(crate) fn may_follow_published(&self, block: &TrailedBlock, steps: &[Item]) -> bool {
        let Some(&first) = steps.first() else { return false };
        (self.segment.is_published && self.clone().follow(&[first]) == 1)
            || self.may_join_published(block, first)
    }

    pub(crate) fn is_on_published(&self) -> bool {
        self.segment.is_published
    }

    /// Whether all its steps, if it has any, are those of a publication that has been proved.
    pub(crate) fn is_on_proved_segment(&self) -> bool {
        self.count == 0
            || self.segment.proved.get().is_some()
            || self.segment.vouched.get().is_some()
    }

    /// What has been proved for its segment, if that is published.
    pub(crate) fn proved(&self) -> Option<Arc<PartialTree>> {
        self.segment.proved.get().cloned()
    }

    /// The steps that made its changes and its padding with these `numbers`.
    pub(crate) fn steps(&self, numbers: Range<u32>) -> Vec<Item> {
        let (mut changes, mut steps, mut next) = (Vec::new(), Vec::new(), numbers.start);
        self.logs().copy(numbers.clone(), &mut changes);
        for change in changes {
            steps.extend(repeat_n(Item::EMPTY, (change.number - next) as usize));
            steps.extend(change.step());
            next = change.number + 1;
        }
        steps.extend(repeat_n(Item::EMPTY, (numbers.end - next) as usize));
        steps
    }

    /// Whether `later` has taken this cursor's steps first.
    pub(crate) async fn is_start_of(&self, later: &Self) -> bool {
        self.count <= later.count && self.has_the_changes_of(later).await
    }

    async fn has_the_changes_of(&self, other: &Self) -> bool {
        let mut time_slice = TimeSlice::new();
        let (mut own, mut others) = (Vec::new(), Vec::new());
        for start in (0..self.count).step_by(CHANGES_PER_STEP as usize) {
            time_slice.yield_if_due().await;
            let numbers = start..self.count.min(start + CHANGES_PER_STEP);
            self.logs().copy(numbers.clone(), &mut own);
            other.logs().copy(numbers, &mut others);
            if !own.drain(..).eq(others.drain(..)) {
                return false;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestChain;
    use crate::view::View;
    use forkwood_state::options::Options;
    use forkwood_trees::{TreeId, Write};

    const TREE: TreeId = TreeId::NULLIFIERS;
    const STEPS_PER_WRITE: usize = 40;

    fn steps() -> Vec<Item> {
        (0..10 * STEPS_PER_WRITE as u64).map(|key| Field::from_noise(key).into()).collect()
    }

    fn step_list() -> StepList {
        let mut list = StepList::default();
        list.extend(steps());
        list
    }

    /// Takes the `nth` write of [`steps`], and gives the root after it.
    async fn write(view: &mut View, nth: usize) -> Field {
        let items = steps().chunks(STEPS_PER_WRITE).nth(nth).unwrap().to_vec();
        view.write(&Arc::new(Write { trees: vec![(TREE, items)] })).await.unwrap();
        view.roots().await.unwrap()[TREE.at()].root
    }

    // A server hashes a publication as soon as it has opened it, so this does the two by hand.
    #[tokio::test]
    async fn forks_follow_a_segment_before_it_is_hashed_and_bring_their_points() {
        let chain = TestChain::seeded(20_000, Options::default());
        let start = chain.start.clone();
        let (mut alone, mut roots) = (start.clone(), Vec::new());
        alone.cursors[TREE.at()].audience = Audience::of("another");
        for nth in 0..10 {
            roots.push(write(&mut alone, nth).await);
        }
        let (mut ahead, mut behind) = (start.clone(), start.clone());
        write(&mut ahead, 0).await;
        write(&mut behind, 0).await;
        write(&mut ahead, 1).await;
        let point = Arc::downgrade(ahead.cursors[TREE.at()].hashed.as_ref().unwrap());

        let mut end = Cursor::start(&start.block, TREE)
            .run_on_block(&start.block, &step_list())
            .await
            .unwrap();
        end.open_to_all(&start.block);
        assert_eq!(write(&mut ahead, 2).await, roots[2]);
        assert_eq!(write(&mut behind, 1).await, roots[1]);
        let cursor = &behind.cursors[TREE.at()];
        assert!(cursor.shares_segment_with(&end));
        assert_eq!(Arc::as_ptr(cursor.hashed.as_ref().unwrap()), point.as_ptr());

        assert_eq!(end.state(&start.block).await.unwrap().root, roots[9]);
        for (nth, root) in roots.into_iter().enumerate().skip(2) {
            assert_eq!(write(&mut behind, nth).await, root);
        }
    }

    #[tokio::test]
    async fn a_point_is_hashed_and_charged_once_whichever_stage_its_forks_are_on() {
        let chain = TestChain::seeded(20_000, Options::default());
        let (start, block) = (&chain.start, &chain.start.block);
        let point = |view: &View| Arc::downgrade(view.cursors[TREE.at()].hashed.as_ref().unwrap());
        let mut few = StepList::default();
        few.extend(steps().into_iter().take(2 * STEPS_PER_WRITE));
        let stage = Cursor::start(block, TREE).run_on_block(block, &few).await.unwrap();
        stage.open_as_stage(block);
        let (mut early, mut late) = (start.clone(), start.clone());
        let first = (write(&mut early, 0).await, point(&early));
        let end = stage.run_on_block(block, &step_list()).await.unwrap();
        end.open_to_all(block);
        let before = [&stage, &end].map(|it| it.segment.charged_bytes());
        let second = (write(&mut early, 1).await, point(&early));
        assert!(early.cursors[TREE.at()].shares_segment_with(&stage));
        let for_second = stage.segment.charged_bytes() - before[0];
        assert!(for_second > 0 && early.cursors[TREE.at()].holdings().count() == 3);

        drop((early, stage));
        let charged = end.segment.charged_bytes();
        assert!(charged > before[1] + for_second);
        for (nth, (root, early_s)) in [first, second].into_iter().enumerate() {
            assert_eq!(write(&mut late, nth).await, root);
            assert!(point(&late).ptr_eq(&early_s));
        }
        assert!(late.cursors[TREE.at()].shares_segment_with(&end));
        assert_eq!(end.segment.charged_bytes(), charged);
    }

    #[tokio::test]
    async fn a_fork_from_before_a_failed_proof_joins_no_later_publication() {
        let chain = TestChain::seeded(20_000, Options::default());
        let mut view = chain.start.clone();
        write(&mut view, 0).await;
        view.block.trails[TREE.at()].discard();
        let end =
            Cursor::start(&view.block, TREE).run_on_block(&view.block, &step_list()).await.unwrap();
        end.open_to_all(&view.block);
        let next = steps()[STEPS_PER_WRITE];
        assert!(!view.cursors[TREE.at()].join_published(&view.block, next).await);
    }
}
