//! Taking steps: following a trail where it matches, and resolving the steps where it does not.

use super::log::{Change, Effect, Log, Logs, added};
use super::segment::{RunId, Segment, Turnoff};
use super::{CHANGES_PER_STEP, Cursor, TrailedBlock};
use crate::block::Block;
use forkwood_sched::{self as sched, TimeSlice};
use forkwood_trees::{Field, Item, Leaf, LeafIndex, Result, TreeSpec};
use std::sync::Arc;
use std::time::Duration;

/// Steps resolved under one hold of the lock, and keys looked up in one job.
const STEPS_PER_SLICE: usize = 128;
/// On a spread base a job is a round to the holders, and one this large queues apart from other
/// forks' small requests.
const KEYS_PER_ROUND: usize = 512;
/// Steps whose low leaves are looked up together. Followers wait for at most one such run.
const STEPS_PER_RUN: usize = 4096;
/// Every look-up probes each segment on the way, so deeper trails are merged as they branch.
const FREE_DEPTH: u32 = 4;
/// After this a fork looks its steps up itself. The one that it waits for may be stuck on a disk
/// or a holder, perhaps for steps that only that one takes.
const LOOK_UP_TIMEOUT: Duration = Duration::from_millis(20);
/// [`LOOK_UP_TIMEOUT`] for a fork that is about to take the very same steps. Its own look-up would
/// be no quicker, and hundreds of those would slow the holders that all are waiting for.
const SAME_LOOK_UP_TIMEOUT: Duration = Duration::from_secs(1);

/// A place on a cursor's segment, with the fields of the same names.
#[derive(Clone, Copy)]
pub struct Position {
    pub(super) count: u32,
    pub(super) padding: u32,
    pub(super) size: u64,
}

impl Cursor {
    /// Moves over `steps`. After an error the cursor is part of the way, and must be thrown away.
    pub(crate) async fn extend(
        &mut self,
        block: &Arc<TrailedBlock>,
        mut steps: &[Item],
    ) -> Result<()> {
        self.strides.note(steps.len());
        let mut time_slice = TimeSlice::new();
        while let Some(&step) = steps.first() {
            time_slice.yield_if_due().await;
            if !self.segment.is_published {
                self.join_published(block, step).await;
            }
            let taken = match self.follow(steps) {
                0 if self.segment.is_published && self.join_published(block, step).await => 0,
                0 if self.enter_branch(step) => 0,
                // These futures take kilobytes, which a fork that only follows should not move.
                0 if self.segment.ends_at(self.count) => {
                    Box::pin(self.continue_segment(block, steps)).await?
                }
                // The segment may have grown by this very step since it was looked at.
                0 => match self.follow(steps) {
                    0 => Box::pin(self.start_branch(block, steps)).await?,
                    followed => followed,
                },
                followed => followed,
            };
            steps = &steps[taken..];
        }
        Ok(())
    }

    /// Whether the low leaves of these steps are likely to be looked up next, and for this fork
    /// alone. Where several forks share the end of a segment, only one of them will.
    pub(crate) fn will_look_up(&self, block: &TrailedBlock, steps: &[Item]) -> bool {
        let Some(&first) = steps.first() else { return false };
        let is_new_here = match self.segment.ends_at(self.count) {
            true => !self.segment.is_followed(),
            false => {
                self.clone().follow(&[first]) == 0
                    && self.segment.branch(self.turnoff(first)).is_none()
            }
        };
        is_new_here && !self.may_join_published(block, first)
    }

    /// Moves over the first steps that this segment already has next, and counts them.
    pub(super) fn follow(&mut self, steps: &[Item]) -> usize {
        let (followed, end) = self.walk(steps);
        if followed > 0 {
            self.move_to(end);
        }
        followed
    }

    /// Where `steps` end, if there are at most [`CHANGES_PER_STEP`] and this segment has all next.
    pub(crate) fn end_of_known(&self, steps: &[Item]) -> Option<Position> {
        let (followed, end) = self.walk(steps);
        (followed == steps.len()).then_some(end)
    }

    /// [`Cursor::extend`] by this many steps, given their [`Cursor::end_of_known`].
    pub(crate) fn extend_to(&mut self, end: Position, steps: usize) {
        self.strides.note(steps);
        self.move_to(end);
    }

    pub(super) fn move_to(&mut self, end: Position) {
        Position { count: self.count, padding: self.padding, size: self.size } = end;
        if self.count > self.scouted_to {
            self.segment.note_follower();
        }
    }

    /// How many of the first steps this segment already has next, and where those end.
    fn walk(&self, steps: &[Item]) -> (usize, Position) {
        let log = self.segment.log.read();
        let mut ahead = log.changes[log.place(self.count)..].iter().peekable();
        let mut end = Position { count: self.count, padding: self.padding, size: self.size };
        let mut followed = 0;
        for step in steps.iter().take(CHANGES_PER_STEP as usize) {
            let next = match ahead.next_if(|change| change.number == end.count) {
                Some(change) if change.effect == Effect::Link => ahead.next(),
                next => next,
            };
            match next {
                Some(change) if change.leaf.key == step.key && change.leaf.value == step.value => {
                    end.count = change.number + 1;
                    end.size += u64::from(change.effect == Effect::Add);
                }
                None if step.is_empty() && end.count < log.end() => {
                    end.count += 1;
                    end.padding += 1;
                    end.size += 1;
                }
                _ => break,
            }
            followed += 1;
        }
        (followed, end)
    }

    /// Moves to the end of the segment, if that is at most `changes` away.
    pub(super) fn skip_to_end_within(&mut self, changes: u32) {
        let log = self.segment.log.read();
        let numbers = log.end() - self.count;
        if numbers <= changes {
            let ahead = &log.changes[log.place(self.count)..];
            let padding = numbers - ahead.len() as u32;
            self.count += numbers;
            self.padding += padding;
            self.size += u64::from(padding) + added(ahead);
        }
    }

    /// A branch holds its first step, so `follow` is sure to make progress in it.
    fn enter_branch(&mut self, step: Item) -> bool {
        self.segment.branch(self.turnoff(step)).map(|branch| self.segment = branch).is_some()
    }

    fn turnoff(&self, step: Item) -> Turnoff {
        Turnoff { audience: self.audience, count: self.count, step }
    }

    /// Returns the steps taken, which is none if another fork got there first.
    async fn continue_segment(&mut self, block: &Arc<Block>, steps: &[Item]) -> Result<usize> {
        let segment = self.segment.clone();
        let run = first_run(steps);
        let id = RunId::of(self.turnoff(steps[0]), run);
        let _turn = match segment.extending.take(id) {
            Ok(turn) => Some(turn),
            Err(other) if other.key.start.count == self.count && other.key.start.step != run[0] => {
                return self.start_branch(block, steps).await;
            }
            Err(other) => {
                let timeout = look_up_timeout(id, other.key);
                if other.ends_within(timeout).await {
                    return Ok(0);
                }
                None
            }
        };
        if !segment.ends_at(self.count) {
            return Ok(0);
        }
        self.resolve(block, run).await
    }

    /// Returns the steps taken, which is none if another fork made the same branch meanwhile.
    async fn start_branch(&mut self, block: &Arc<Block>, steps: &[Item]) -> Result<usize> {
        let (segment, turnoff) = (self.segment.clone(), self.turnoff(steps[0]));
        let run = &steps[..steps.len().min(STEPS_PER_SLICE)];
        let id = RunId::of(turnoff, run);
        let _turn = match segment.branching.take(id) {
            Err(other) if other.key.start == turnoff => {
                let timeout = look_up_timeout(id, other.key);
                if other.ends_within(timeout).await {
                    return Ok(0);
                }
                None
            }
            turn => turn.ok(),
        };
        // Merging only runs no longer than what is being merged keeps the depth logarithmic.
        let (mut parent, mut first) = (&self.segment, self.count);
        while let Some(above) = &parent.parent
            && parent.depth >= FREE_DEPTH
            && first - parent.first <= 2 * (self.count - first) + 256
        {
            (parent, first) = (above, parent.first);
        }
        let mut branch = Self { segment: Arc::new(parent.child(first)), ..self.clone() };
        let merged = self.changes(first).await;
        branch.segment.copy_in(&merged, self.count).await;

        let taken = branch.resolve(block, run).await?;
        if !self.segment.offer(turnoff, &branch.segment, false) {
            return Ok(0);
        }
        if first < self.count {
            let is_change = merged.first().is_some_and(|change| change.number == first);
            let step = merged.iter().find_map(Change::step).filter(|_| is_change);
            // The merged segments may now be freed, and then later forks are sent to their copy.
            let to_copy = Turnoff { count: first, step: step.unwrap_or(Item::EMPTY), ..turnoff };
            parent.offer(to_copy, &branch.segment, true);
        }
        *self = branch;
        Ok(taken)
    }

    pub(super) async fn resolve(&mut self, block: &Arc<Block>, steps: &[Item]) -> Result<usize> {
        let spec = &block.forest.genesis.trees[self.tree.at()];
        let block_lows = self.look_up(block, spec, steps).await?;
        self.append(block, steps, block_lows.into_iter().flatten()).await
    }

    /// Appends the changes of `steps` to the segment for as long as it ends here, and counts the
    /// steps taken. `block_lows` has a low leaf, from here or earlier, for each step that needs one.
    pub(super) async fn append(
        &mut self,
        block: &Block,
        steps: &[Item],
        mut block_lows: impl Iterator<Item = (u64, Leaf)>,
    ) -> Result<usize> {
        let spec = &block.forest.genesis.trees[self.tree.at()];
        let segment = self.segment.clone();
        let base_size = block.size(self.tree);
        let (mut time_slice, mut appended) = (TimeSlice::new(), 0);
        for steps in steps.chunks(STEPS_PER_SLICE) {
            time_slice.yield_if_due().await;
            // In every slice, since any number of writes may have begun while there was room.
            if self.is_budgeted {
                block.forest.check_room_for_forks()?;
            }
            let bytes_before = self.bytes(base_size);
            let mut end = End::new(&segment, self);
            if end.log.end() != self.count {
                break;
            }
            end.log.prefetch(steps);
            let taken = steps.iter().try_for_each(|step| end.take(spec, *step, &mut block_lows));
            (self.count, self.padding, self.size) = (end.count, end.padding, end.size);
            segment.charge(self.bytes(base_size).saturating_sub(bytes_before));
            taken?;
            appended += steps.len();
        }
        Ok(appended)
    }

    /// A low leaf for each step that needs one: one that this trail has added, as it has for nearly
    /// all ascending keys, or else the block's.
    pub(super) async fn look_up(
        &self,
        block: &Arc<Block>,
        spec: &TreeSpec,
        steps: &[Item],
    ) -> Result<Vec<Vec<(u64, Leaf)>>> {
        if !spec.kind.is_indexed() {
            return Ok(Vec::new());
        }
        let keys: Vec<Field> = steps.iter().filter(|s| !s.is_empty()).map(|s| s.key).collect();
        let job = |keys: &[Field]| {
            let block = block.clone();
            let tree = self.tree;
            let keys = keys.to_vec();
            let (segment, count) = (self.segment.clone(), self.count);
            async move {
                let added = Logs::new(Some(&segment), count).low_leaves(&keys);
                let others = keys.iter().zip(&added).filter(|(_, low)| low.is_none());
                let others = Vec::from_iter(others.map(|(key, _)| *key));
                let (lows, paths) = block.low_leaves_to_change(tree, &others).await?;
                segment.keep_paths(paths);
                let mut lows = lows.into_iter();
                Ok(added.into_iter().filter_map(|low| low.or_else(|| lows.next())).collect())
            }
        };
        let is_local = block.forest.base.searches_alone();
        let keys_per_job = if is_local { STEPS_PER_SLICE } else { KEYS_PER_ROUND };
        sched::in_parallel(keys.chunks(keys_per_job).map(job).collect()).await
    }
}

/// How long a fork that needs the run `own` waits for the look-up of the run `other`.
fn look_up_timeout(own: RunId, other: RunId) -> Duration {
    if own == other { SAME_LOOK_UP_TIMEOUT } else { LOOK_UP_TIMEOUT }
}

/// The steps to resolve together. Padding is nearly free, so it hardly counts.
fn first_run(steps: &[Item]) -> &[Item] {
    let steps = &steps[..steps.len().min(16 * STEPS_PER_RUN)];
    let mut real = steps.iter().enumerate().filter(|(_, step)| !step.is_empty());
    real.nth(STEPS_PER_RUN).map_or(steps, |(end, _)| &steps[..end])
}

/// The end of a segment, locked for appending.
struct End<'a> {
    log: parking_lot::RwLockWriteGuard<'a, Log>,
    earlier: Logs<'a>,
    count: u32,
    padding: u32,
    size: u64,
}

impl<'a> End<'a> {
    fn new(segment: &'a Segment, &Cursor { count, padding, size, .. }: &Cursor) -> Self {
        let log = segment.log.write();
        let earlier = Logs::new(segment.parent.as_deref(), segment.first);
        Self { log, earlier, count, padding, size }
    }

    /// Appends, links, updates or pads.
    fn take(
        &mut self,
        spec: &TreeSpec,
        step: Item,
        block_lows: &mut impl Iterator<Item = (u64, Leaf)>,
    ) -> Result<()> {
        if step.is_empty() {
            spec.check_room(self.size, 1)?;
            self.count += 1;
            self.padding += 1;
            self.size += 1;
            self.log.pad_to(self.count);
            return Ok(());
        }
        if !spec.kind.is_indexed() {
            spec.check_room(self.size, 1)?;
            self.push(Effect::Add, self.size, step.into());
            return Ok(());
        }
        let block_low = block_lows.next().expect("each key was looked up");
        let (index, low) = self.low_leaf(step.key, block_low);
        if spec.adds_key(&low, step.key)? {
            spec.check_room(self.size, 1)?;
            self.push(Effect::Link, index, low.after(step, LeafIndex(self.size)));
            self.push(Effect::Add, self.size, Leaf { key: step.key, value: step.value, ..low });
        } else {
            self.push(Effect::Update, index, low.after(step, LeafIndex(self.size)));
        }
        Ok(())
    }

    fn low_leaf(&self, key: Field, (block_index, block_leaf): (u64, Leaf)) -> (u64, Leaf) {
        let changed = |index| self.log.leaf(index, self.count).or_else(|| self.earlier.leaf(index));
        let leaf = changed(block_index).unwrap_or(block_leaf);
        if leaf.is_low_leaf_of(&key) {
            return (block_index, leaf);
        }
        let added = [self.log.low(key, self.count), self.earlier.low(key)].into_iter().flatten();
        let low = added
            .max_by_key(|add| add.leaf.key)
            .and_then(|add| Some((add.index, changed(add.index)?)));
        low.expect("only an added key can come between a low leaf and its key")
    }

    fn push(&mut self, effect: Effect, index: u64, leaf: Leaf) {
        self.log.push(Change { index, leaf, number: self.count, effect });
        self.count += 1;
        self.size += u64::from(effect == Effect::Add);
    }
}
