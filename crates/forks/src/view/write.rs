//! Turning writes into steps, and a view's steps into the bytes that a candidate carries.

use super::View;
use super::runs::{Runs, TreeRuns};
use crate::block::Block;
use crate::forest::Forest;
use crate::trail::{Change, Cursor, StepList, TrailedBlock};
use bytes::Bytes;
use forkwood_sched::{self as sched, TimeSlice};
use forkwood_trees::{
    Code, Field, Genesis, Item, Result, TreeDigest, TreeId, TreeKind, TreeSpec, Write,
};
use forkwood_witness::steps::{MAX_STEPS, Step, StepReader};
use futures::future::try_join_all;
use smallvec::SmallVec;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

/// The most items in one write, over all its trees.
pub const MAX_WRITE_ITEMS: usize = 1 << 22;
/// The most changes in one tree of one fork. It keeps a layer's ordinals within 32 bits.
pub const MAX_CHANGES: u32 = MAX_STEPS as u32;
const ITEMS_PER_STEP: usize = 16_384;
/// With this many steps, each tree takes them on a core of its own.
const PARALLEL_STEPS: usize = 2048;

/// One tree's steps.
#[derive(Clone)]
pub enum Steps {
    /// One of a write's lists, as it is.
    Listed(Arc<Write>, usize),
    Own(StepList),
}

impl Steps {
    fn len(&self) -> usize {
        match self {
            Self::Listed(write, list) => write.trees[*list].1.len(),
            Self::Own(steps) => steps.len(),
        }
    }

    fn append(&mut self, more: impl Iterator<Item = Item>) {
        match self {
            Self::Listed(write, list) => {
                let mut steps = StepList::default();
                steps.extend(write.trees[*list].1.iter().copied().chain(more));
                *self = Self::Own(steps);
            }
            Self::Own(steps) => steps.extend(more),
        }
    }

    async fn take(&self, cursor: &mut Cursor, block: &Arc<TrailedBlock>) -> Result<()> {
        match self {
            Self::Listed(write, list) => cursor.extend(block, &write.trees[*list].1).await,
            Self::Own(steps) => {
                for piece in steps.pieces() {
                    cursor.extend(block, &piece).await?;
                }
                Ok(())
            }
        }
    }
}

impl View {
    /// Does [`View::write`] if that only follows a published block, as nearly all of a validator's
    /// writes do, or the fork's own scouts. Otherwise it changes nothing, and returns false.
    pub(crate) fn follow_published(&mut self, write: &Write) -> bool {
        let lists = || write.trees.iter().filter(|(_, items)| !items.is_empty());
        let end_of = |(tree, items): &(TreeId, Vec<Item>)| {
            let cursor = self
                .cursors
                .get(tree.at())
                .filter(|it| it.is_on_published() || it.is_behind_scout())?;
            // A map skips the empty items, where a trail would take them for padding.
            let is_map = self.block.hasher(*tree).kind() == TreeKind::IndexedMap;
            let may_pad = !is_map && cursor.is_on_published();
            cursor.end_of_known(items).filter(|_| may_pad || !items.contains(&Item::EMPTY))
        };
        // A second list of one tree would start where the first has ended.
        let has_each_tree_once = write.trees.is_sorted_by(|a, b| a.0 < b.0)
            && write.trees.last().is_none_or(|(tree, _)| tree.at() < self.cursors.len());
        if !has_each_tree_once || write.item_count() >= PARALLEL_STEPS {
            return false;
        }
        let Some(ends) = lists().map(end_of).collect::<Option<SmallVec<[_; 8]>>>() else {
            return false;
        };
        for ((tree, items), end) in lists().zip(ends) {
            self.cursors[tree.at()].extend_to(end, items.len());
        }
        true
    }

    /// Whether [`View::follow_published`] would take all of `writes`.
    pub(crate) fn only_follows_published<'a>(
        &self,
        mut writes: impl Iterator<Item = &'a Write>,
    ) -> bool {
        let mut view = self.clone();
        writes.all(|write| view.follow_published(write))
    }

    /// For each tree, the digest of its steps, or of as many as a digest can have.
    pub(crate) async fn digests(&self) -> Vec<TreeDigest> {
        let of_tree = |cursor: &Cursor| {
            let (block, cursor) = (self.block.clone(), cursor.clone());
            async move { Ok::<_, Infallible>(cursor.digest(&block).await) }
        };
        let Ok(digests) = sched::in_parallel(self.cursors.iter().map(of_tree).collect()).await;
        digests
    }

    /// Moves each tree to where published steps have its digest, or else changes nothing.
    pub async fn follow_digests(&mut self, digests: &[TreeDigest]) -> bool {
        let mut cursors = self.cursors.clone();
        for digest in digests {
            let Some(cursor) = cursors.get_mut(digest.tree.at()) else { return false };
            if !cursor.follow_digest(&self.block, digest).await {
                return false;
            }
        }
        self.cursors = cursors;
        true
    }

    /// Applies a write. After an error the view is part of the way, and must be thrown away.
    pub(crate) async fn write(&mut self, write: &Arc<Write>) -> Result<()> {
        if write.item_count() > MAX_WRITE_ITEMS {
            let message = format!("a write holds at most {MAX_WRITE_ITEMS} items");
            return Err(Code::InvalidArgument.because(message));
        }
        let mut steps = vec![Steps::Own(StepList::default()); self.cursors.len()];
        let mut time_slice = TimeSlice::new();
        for (list, (tree, items)) in write.trees.iter().enumerate() {
            let spec = self.spec(*tree)?;
            let mut skips = false;
            for items in items.chunks(ITEMS_PER_STEP) {
                time_slice.yield_if_due().await;
                spec.check_items(items)?;
                self.block.forest.genesis.check_padding(spec, items)?;
                // A map follows the sequential rule, and the other trees keep their padding.
                skips |= spec.may_clear_slot_zero(items);
            }
            if skips {
                let so_far = write.trees[..=list].iter().filter(|(its, _)| its == tree);
                let of_slot_zero =
                    so_far.flat_map(|(_, items)| items).filter(|it| it.key.is_zero());
                self.check_slot_zero(*tree, &Vec::from_iter(of_slot_zero.copied())).await?;
            }
            let steps = &mut steps[tree.at()];
            if steps.len() == 0 && !skips {
                *steps = Steps::Listed(write.clone(), list);
            } else {
                steps.append(items.iter().copied().filter(|item| !(skips && item.is_empty())));
            }
        }
        self.take_steps(steps).await
    }

    /// See [`TreeSpec::check_slot_zero`].
    pub(super) async fn check_slot_zero(&self, tree: TreeId, items: &[Item]) -> Result<()> {
        let slot = self.block.if_still_valid(self.tree(tree).low_leaves(&[Field::ZERO]).await)?;
        self.spec(tree)?.check_slot_zero(slot[0].1.value, items)
    }

    /// The keys of `writes` whose low leaves are worth fetching before they run.
    pub(crate) fn keys_to_look_up<'a>(
        &self,
        writes: impl Iterator<Item = &'a Write>,
    ) -> impl Iterator<Item = (TreeId, Field)> {
        // A cursor can only judge the steps that come next, so a tree's first list speaks for all.
        let mut verdicts = vec![None; self.cursors.len()];
        let lists = writes.flat_map(|write| &write.trees).filter(move |(tree, items)| {
            let will_look_up = || self.cursors[tree.at()].will_look_up(&self.block, items);
            self.spec(*tree).is_ok_and(|spec| spec.kind.is_indexed())
                && !items.is_empty()
                && *verdicts[tree.at()].get_or_insert_with(will_look_up)
        });
        lists.flat_map(|(tree, items)| {
            let needs_slot_zero = self.spec(*tree).is_ok_and(|it| it.may_clear_slot_zero(items));
            let keys = items.iter().filter(|item| !item.is_empty()).map(|item| item.key);
            keys.chain(needs_slot_zero.then_some(Field::ZERO)).map(|key| (*tree, key))
        })
    }

    /// Takes one list of steps for each tree. After an error the view must be thrown away.
    pub async fn take_steps(&mut self, steps: Vec<Steps>) -> Result<()> {
        let extended = if steps.iter().map(Steps::len).sum::<usize>() < PARALLEL_STEPS {
            let trees = self.cursors.iter_mut().zip(&steps).filter(|(_, s)| s.len() > 0);
            let extending: Vec<_> = trees.map(|(at, s)| s.take(at, &self.block)).collect();
            try_join_all(extending).await.map(drop)
        } else {
            let job = |(mut cursor, steps): (Cursor, Steps)| {
                let block = self.block.clone();
                async move { steps.take(&mut cursor, &block).await.map(|()| cursor) }
            };
            let jobs = self.cursors.iter().cloned().zip(steps).map(job).collect();
            sched::on_idle_cores(jobs).await.map(|cursors| self.cursors = cursors)
        };
        self.block.if_still_valid(extended)
    }

    pub(super) async fn take_steps_in(&mut self, tree: TreeId, steps: &[Item]) -> Result<()> {
        self.cursors[tree.at()].extend(&self.block, steps).await
    }
}

/// Appends the cursors' steps to `bytes`, as [`forkwood_witness::steps`] reads them.
pub async fn encode_steps(block: &Block, cursors: &[Cursor], bytes: Vec<u8>) -> Bytes {
    encode_steps_in(block, cursors, cursors.iter().map(|it| 0..it.count).collect(), bytes).await
}

/// The same for the steps that each cursor took between two counts.
pub(crate) async fn encode_steps_in(
    block: &Block,
    cursors: &[Cursor],
    numbers: Vec<Range<u32>>,
    bytes: Vec<u8>,
) -> Bytes {
    let mut trees = Vec::new();
    for (cursor, numbers) in cursors.iter().zip(numbers) {
        let kind = block.hasher(cursor.tree).kind();
        trees.push((kind, numbers.clone(), cursor.changes_in(numbers).await));
    }
    let changes = trees.iter().map(|(_, _, changes)| changes.len()).sum();
    let forest = block.forest.clone();
    sched::run_by_cost(changes, move || {
        let runs =
            trees.into_iter().map(|(kind, numbers, changes)| runs_of(kind, numbers, &changes));
        Runs(runs.collect()).encode(&forest.genesis, bytes)
    })
    .await
}

/// Those of `numbers` that no change has are padding.
fn runs_of(kind: TreeKind, numbers: Range<u32>, changes: &[Change]) -> TreeRuns {
    let (mut runs, mut next) = (TreeRuns::default(), numbers.start);
    for change in changes {
        runs.pad(change.number - next);
        next = change.number + 1;
        if let Some(step) = change.step() {
            runs.push(kind, step);
        }
    }
    runs.pad(numbers.end - next);
    runs
}

/// The encoded steps of one fork that has taken those of all `parts` in turn.
pub async fn join_steps(forest: Arc<Forest>, parts: Vec<Bytes>, bytes: Vec<u8>) -> Result<Bytes> {
    let cost = parts.iter().map(|part| part.len() / 256).sum();
    let join = move || Ok(Runs::join(&forest.genesis, &parts)?.encode(&forest.genesis, bytes));
    sched::run_by_cost(cost, join).await
}

pub fn decode_steps(genesis: &Genesis, mut bytes: &[u8]) -> Result<Vec<StepList>> {
    genesis.trees.iter().map(|spec| decode_tree_steps(spec, &mut bytes)).collect()
}

/// Takes one tree's steps off the front of `bytes`.
fn decode_tree_steps(spec: &TreeSpec, bytes: &mut &[u8]) -> Result<StepList> {
    let (mut steps, mut reader) = (StepList::default(), StepReader::start(spec, bytes)?);
    while let Some(step) = reader.next(bytes)? {
        match step {
            Step::Item(item) => steps.extend([item]),
            Step::Padding(positions) => steps.pad(positions as usize),
        }
    }
    Ok(steps)
}
