//! Inserts: writes to one indexed tree that also return the witnesses of their changes.

use super::View;
use super::deferred::{Deferred, OpenAnswer};
use super::tree::Tree;
use crate::trail::{Cursor, Effect, Moments};
use forkwood_sched::{self as sched, TimeSlice};
use forkwood_trees::{Answer, BatchWitness, Code, Field, Item, Leaf, LeafIndex, Result};
use forkwood_trees::{SequentialWitness, TreeId, TreeKind, Witness, WitnessKind, batch_order};
use rustc_hash::FxHashMap;

const READS_PER_STEP: usize = 128;

impl View {
    /// The answer, which will be at `place` among the request's, has its paths left to `deferred`.
    /// After an error the view is part of the way, and must be thrown away. A refusal defers
    /// nothing.
    pub(crate) async fn insert(
        &mut self,
        tree: TreeId,
        items: &[Item],
        kind: WitnessKind,
        place: usize,
        deferred: &mut Deferred,
    ) -> Result<Answer> {
        self.spec(tree)?.check_insert(items, kind)?;
        self.block.forest.genesis.check_padding(self.spec(tree)?, items)?;
        if !kind.pads_as_aztec() && self.spec(tree)?.may_clear_slot_zero(items) {
            self.check_slot_zero(tree, items).await?;
        }
        let size = self.cursors[tree.at()].size;
        let subtree_path_len = self.spec(tree)?.subtree_path_len(size, items.len(), kind)?;
        let answer = match kind {
            WitnessKind::Sequential => {
                self.insert_in_turn(tree, items, deferred).await.map(Answer::Sequential)
            }
            _ => self.insert_batch(tree, items, deferred).await.map(Answer::Batch),
        };
        let answer = self.block.if_still_valid(answer)?;
        deferred.leave_open(OpenAnswer { place, tree, subtree_path_len });
        Ok(answer)
    }

    async fn insert_in_turn(
        &mut self,
        tree: TreeId,
        items: &[Item],
        deferred: &mut Deferred,
    ) -> Result<SequentialWitness> {
        let before = self.cursors[tree.at()].clone();
        let steps: Vec<Item> = items.iter().filter(|item| !item.is_empty()).copied().collect();
        self.take_steps_in(tree, &steps).await?;

        let after = &self.cursors[tree.at()];
        let changes = after.changes(before.count).await;
        let edits: Vec<_> = changes.iter().map(|change| (change.index, change.leaf)).collect();
        let moments = deferred.at(&before).await;
        let witnesses = self.witnesses(&before, &edits, moments).await?;
        moments.skip_to(after);

        let (mut low_leaves, mut insertions) = (Vec::new(), Vec::new());
        for (change, witness) in changes.iter().zip(witnesses) {
            if change.effect == Effect::Update {
                insertions.push(Witness::blank(self.block.hasher(tree).height()));
            }
            if change.effect == Effect::Add { &mut insertions } else { &mut low_leaves }
                .push(witness);
        }
        Ok(SequentialWitness { low_leaves, insertions })
    }

    async fn insert_batch(
        &mut self,
        tree: TreeId,
        items: &[Item],
        deferred: &mut Deferred,
    ) -> Result<BatchWitness> {
        let block = self.block.clone();
        let before = self.cursors[tree.at()].clone();
        let (spec, size) = (block.forest.genesis.tree(tree)?, before.size);
        if size + items.len().max(1) as u64 > spec.capacity() {
            return Err(Code::TreeFull.because(format!("{} has no room for the batch", spec.name)));
        }
        let unsorted = items.to_vec();
        let order = sched::run_by_cost(items.len(), move || batch_order(&unsorted)).await?;
        let filled: Vec<usize> =
            order.iter().copied().filter(|&at| !items[at].is_empty()).collect();

        // Keys descend, so the keys that share a low leaf are adjacent, and it is never a new leaf.
        let mut changes: Vec<(u64, Leaf)> = Vec::with_capacity(filled.len());
        let mut is_update = vec![false; items.len()];
        let mut time_slice = TimeSlice::new();
        for positions in filled.chunks(READS_PER_STEP) {
            time_slice.yield_if_due().await;
            let keys: Vec<Field> = positions.iter().map(|&at| items[at].key).collect();
            for (&at, (index, low)) in
                positions.iter().zip(self.tree(tree).low_leaves(&keys).await?)
            {
                let low = changes.last().filter(|last| last.0 == index).map_or(low, |last| last.1);
                is_update[at] = low.key == items[at].key && spec.kind == TreeKind::IndexedMap;
                changes.push((index, low.after(items[at], LeafIndex(size + at as u64))));
            }
        }
        // An update takes no position, so padding takes it.
        let padded = |(item, update): (&Item, bool)| [Some(*item), update.then_some(Item::EMPTY)];
        let steps: Vec<Item> = items.iter().zip(is_update).flat_map(padded).flatten().collect();
        self.take_steps_in(tree, &steps).await?;

        let moments = deferred.at(&before).await;
        let mut low_leaves = self.witnesses(&before, &changes, moments).await?;
        low_leaves.resize(items.len(), Witness::blank(spec.height));
        moments.observe_path(size, block.hasher(tree));
        let after = &self.cursors[tree.at()];
        for added in after.changes(before.count).await.iter().filter(|it| it.index >= size) {
            moments.edit(added.index, added.leaf);
        }
        moments.skip_to(after);
        Ok(BatchWitness {
            low_leaves,
            sorted_leaves: order.iter().map(|&at| items[at]).collect(),
            sorted_indices: order.into_iter().map(|at| at as u64).collect(),
            subtree_path: Vec::new(),
        })
    }

    /// The witness of each edit just before it, were they made in turn at `before`. Their paths are
    /// left to `moments`.
    async fn witnesses(
        &self,
        before: &Cursor,
        edits: &[(u64, Leaf)],
        moments: &mut Moments,
    ) -> Result<Vec<Witness>> {
        let tree = Tree { block: &self.block, cursor: before };
        let mut witnesses = Vec::with_capacity(edits.len());
        let mut edited = FxHashMap::default();
        let mut time_slice = TimeSlice::new();
        for edits in edits.chunks(READS_PER_STEP) {
            time_slice.yield_if_due().await;
            let indices: Vec<u64> = edits.iter().map(|(index, _)| *index).collect();
            for (&(index, leaf), old) in edits.iter().zip(tree.leaves(&indices).await?) {
                let old = edited.insert(index, leaf).or(old).unwrap_or_default();
                witnesses.push(Witness { index: LeafIndex(index), leaf: old, path: Vec::new() });
                moments.observe_path(index, self.block.hasher(before.tree));
                moments.edit(index, leaf);
            }
        }
        Ok(witnesses)
    }
}
