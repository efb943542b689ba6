//! Taking a write's steps in an indexed tree ahead of the fork, as their low leaves come in.
//!
//! Each holder has subtrees of its own, so its low leaves are hashed nearly to the top while the
//! other replies are still out. The scout then appends the steps as any fork would, and joins those
//! [`Guess`]es into a point. The fork finds both by content.

use super::Cursor;
use super::guess::{Guess, stands_for};
use super::lanes::Lanes;
use super::log::{Change, Effect};
use super::plan::{Plan, Subtree};
use crate::block::Block;
use forkwood_sched as sched;
use forkwood_state::record::{NodeAt, top_level};
use forkwood_trees::{Field, Item, Leaf, LeafIndex, Result, TreeKind};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use std::sync::Arc;

/// A chain of hashes takes as long for these as for a full vector, so fewer wait for more.
const FEWEST_TO_GUESS: usize = 3;
/// One narrow vector. Each level of a guess waits for the last, so a wider one takes longer.
const LEAVES_PER_GUESS: usize = 8;

pub(crate) struct Scout<'a> {
    /// Until it appends, it is where the fork is.
    cursor: Cursor,
    has_appended: bool,
    /// Each with what is known of it. None is padding in a map.
    steps: Vec<(&'a Item, Known)>,
    /// The changes of all `guesses`.
    guessed: Vec<Change>,
    guesses: Vec<BoxFuture<'static, Result<Guess>>>,
}

#[derive(Clone, Copy, Default)]
struct Known {
    /// Its low leaf in the block or among the fork's own, and the index of that.
    low: Option<(u64, Leaf)>,
    is_guessed: bool,
}

fn is_open((step, known): &(&Item, Known)) -> bool {
    !step.is_empty() && known.low.is_none()
}

/// Cuts changes to old leaves for at most this many cores.
fn pieces(changes: &[Change], cores: usize) -> impl Iterator<Item = Vec<Change>> {
    let count = changes.len().div_ceil(LEAVES_PER_GUESS).clamp(1, cores);
    changes.chunks(changes.len().div_ceil(count).max(1)).map(Vec::from)
}

impl<'a> Scout<'a> {
    pub fn new(cursor: Cursor, steps: &'a [Item]) -> Self {
        let keys = Vec::from_iter(steps.iter().map(|step| step.key));
        let known = |(step, low): (&'a Item, Option<_>)| {
            (step, Known { low: low.filter(|_| !step.is_empty()), is_guessed: false })
        };
        let steps = steps.iter().zip(cursor.logs().low_leaves(&keys)).map(known).collect();
        Self { cursor, has_appended: false, steps, guessed: Vec::new(), guesses: Vec::new() }
    }

    /// Whether some step has no low leaf yet.
    pub fn lacks_any(&self) -> bool {
        self.steps.iter().any(is_open)
    }

    /// Looks up the steps that have these keys.
    pub async fn look_up(&mut self, block: &Arc<Block>, keys: &[Field]) -> Result<()> {
        let open = self.steps.iter_mut().filter(|it| is_open(it) && keys.contains(&it.0.key));
        let (steps, known): (Vec<Item>, Vec<_>) = open.map(|(step, known)| (**step, known)).unzip();
        let spec = &block.forest.genesis.trees[self.cursor.tree.at()];
        let lows = self.cursor.look_up(block, spec, &steps).await?.into_iter().flatten();
        known.into_iter().zip(lows).for_each(|(known, low)| known.low = Some(low));
        Ok(())
    }

    /// Starts hashing, on idle cores, what the steps so far will make of their low leaves. The
    /// cursor must be hashed.
    pub fn guess(&mut self, block: &Arc<Block>, idle_cores: usize) {
        let (places, mut changes): (Vec<_>, Vec<_>) = self.expected(block).into_iter().unzip();
        changes.sort_unstable_by_key(|change| change.index);
        // Which of several steps has the last word on a leaf is left to the trail.
        let alone = changes.chunk_by(|a, b| a.index == b.index).filter(|same| same.len() == 1);
        let changes = Vec::from_iter(alone.flatten().copied());
        if changes.len() >= FEWEST_TO_GUESS && idle_cores > 0 {
            places.into_iter().for_each(|place: usize| self.steps[place].1.is_guessed = true);
            pieces(&changes, idle_cores).for_each(|piece| self.start_guess(block, piece));
        }
    }

    /// The changes to low leaves that can be told now and are not guessed yet, with their steps.
    fn expected(&self, block: &Block) -> Vec<(usize, Change)> {
        let is_map = block.hasher(self.cursor.tree).kind() == TreeKind::IndexedMap;
        let logs = self.cursor.logs();
        // In a map, a new leaf's index is known only once all the steps before it are.
        let (mut size, mut changes) = (Some(self.cursor.size), Vec::new());
        for (place, &(step, Known { low, is_guessed })) in self.steps.iter().enumerate() {
            let low = low.map(|(index, leaf)| (index, logs.leaf(index).unwrap_or(leaf)));
            let low = low.filter(|(_, leaf)| leaf.is_low_leaf_of(&step.key));
            let adds = if is_map { low.map(|(_, leaf)| leaf.key != step.key) } else { Some(true) };
            if let Some((index, leaf)) = low
                && !is_guessed
                && (size.is_some() || adds == Some(false))
            {
                let leaf = leaf.after(*step, LeafIndex(size.unwrap_or(0)));
                let effect = if adds == Some(true) { Effect::Link } else { Effect::Update };
                // No step makes more than two changes.
                let number = self.cursor.count + 2 * place as u32;
                changes.push((place, Change { index, leaf, number, effect }));
            }
            size = size.zip(adds).map(|(size, adds)| size + u64::from(adds));
        }
        changes
    }

    fn start_guess(&mut self, block: &Arc<Block>, changes: Vec<Change>) {
        self.guessed.extend_from_slice(&changes);
        let guess = self.hash_guess(block, changes).boxed();
        self.guesses.push(sched::on_another_core(guess).boxed());
    }

    fn hash_guess(
        &self,
        block: &Arc<Block>,
        changes: Vec<Change>,
    ) -> impl Future<Output = Result<Guess>> + use<> {
        let Cursor { count, size, hashed, .. } = &self.cursor;
        let before = hashed.as_ref().and_then(|point| Some(point.overlay()?.top()));
        // Above this, nearly every node also has changes of other guesses.
        let level = top_level(*size).saturating_sub(self.steps.len().ilog2() as u8);
        let mut end = 0;
        let subtree = |own: &[Change]| {
            let at = NodeAt { level, position: own[0].index >> level };
            let before = before.and_then(|top| top.within(at)).cloned();
            end += own.len();
            Subtree { level, before, after: None, changes: end - own.len()..end }
        };
        let subtrees = changes.chunk_by(|a, b| a.index >> level == b.index >> level).map(subtree);
        let subtrees = Vec::from_iter(subtrees);
        let (source, count) = (self.cursor.source(block), *count);
        async move {
            let plan = Plan::new(count, 0, subtrees, &changes, &source.early);
            let (tops, bytes) = plan.run(&source, &Lanes::alone(&source.block)).await?;
            Ok(Guess { changes, tops, bytes })
        }
    }

    /// Call it once all steps are looked up. After an error the cursor is part of the way.
    pub async fn append(&mut self, block: &Block) -> Result<()> {
        let steps = Vec::from_iter(self.steps.iter().map(|(step, _)| **step));
        let lows = self.steps.iter().filter_map(|(_, known)| known.low);
        self.has_appended = self.cursor.append(block, &steps, lows).await? > 0;
        Ok(())
    }

    /// Hashes the point after the appended steps. The one before them must have been hashed.
    pub async fn hash(&mut self, block: &Arc<Block>, mut idle_cores: usize) -> Result<()> {
        let Some(before) = self.cursor.hashed.as_ref().filter(|_| !self.guesses.is_empty()) else {
            return self.cursor.hash(block).await;
        };
        let _timed = sched::enter(sched::Phase::Hashing);
        let changes = self.cursor.net_changes(before.count).await;
        let is_left = |made: &&Change| !self.guessed.iter().any(|it| stands_for(it, made));
        let mut left = Vec::from_iter(changes.iter().filter(is_left).copied());
        // The new leaves take about as long as one reply's old ones.
        let old = left.partition_point(|change| change.index < block.size(self.cursor.tree));
        if idle_cores > 0 && (1..left.len()).contains(&old) {
            self.start_guess(block, left.split_off(old));
            idle_cores -= 1;
        }
        let mut pieces = pieces(&left, if old == left.len() { 1 + idle_cores } else { 1 });
        let own = pieces.next().map(|piece| self.hash_guess(block, piece).boxed());
        pieces.for_each(|piece| self.start_guess(block, piece));
        let guesses = std::mem::take(&mut self.guesses).into_iter().chain(own);
        let guesses = try_join_all(guesses).await?;
        self.cursor.hash_from(guesses, changes, block).await
    }

    /// Its cursor, which keeps no earlier point from being updated in place.
    pub fn into_cursor(self) -> Cursor {
        let has_hashed = self.cursor.is_hashed() && self.has_appended;
        if has_hashed { self.cursor } else { self.cursor.without_hashes() }
    }
}

#[cfg(test)]
mod tests;
