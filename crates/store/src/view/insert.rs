//! Inserts: writes to one indexed tree that also return the witnesses of their changes.

use super::View;
use super::write::check_items;
use crate::pace::{self, Pace};
use crate::record::top_level;
use crate::trail::Effect;
use forkwood_trees::{Answer, BatchWitness, Code, Field, Item, Leaf, LeafIndex, Result};
use forkwood_trees::{SequentialWitness, TreeHasher, TreeId, TreeKind, Witness, WitnessKind};
use rustc_hash::FxHashMap;
use std::cmp::Reverse;

/// The answer to this many is already about 180 MB.
pub const MAX_INSERT_ITEMS: usize = 1 << 16;
const READS_A_STEP: usize = 32;
const READS_A_JOB: usize = 512;
const PAIRS_PER_STEP: usize = 1024;

impl View {
    /// After an error the view is part of the way, and must be thrown away.
    pub async fn insert(
        &mut self,
        tree: TreeId,
        items: &[Item],
        kind: WitnessKind,
    ) -> Result<Answer> {
        let spec = self.indexed_spec(tree)?;
        check_items(spec, items)?;
        let invalid = |message| Err(Code::InvalidArgument.because(message));
        if items.len() > MAX_INSERT_ITEMS {
            return invalid(format!("an insert holds at most {MAX_INSERT_ITEMS} items"));
        }
        let answer = match kind {
            WitnessKind::Sequential => {
                self.insert_in_turn(tree, items).await.map(Answer::Sequential)
            }
            WitnessKind::Batch { subtree_height } if subtree_height > spec.height => {
                return invalid(format!("subtree_height is above {}'s {}", spec.name, spec.height));
            }
            WitnessKind::Batch { subtree_height } => {
                self.insert_batch(tree, items, subtree_height).await.map(Answer::Batch)
            }
        };
        self.block.if_still_valid(answer)
    }

    async fn insert_in_turn(&mut self, tree: TreeId, items: &[Item]) -> Result<SequentialWitness> {
        self.cursors[tree.at()].hash(&self.block).await?;
        let before = self.clone();
        let steps: Vec<Item> = items.iter().filter(|item| !item.is_empty()).copied().collect();
        self.take_steps_in(tree, &steps).await?;

        let changes = self.cursors[tree.at()].changes(before.cursors[tree.at()].count).await;
        let leaves = changes.iter().map(|change| (change.index, change.leaf)).collect();
        let (mut low_leaves, mut insertions) = (Vec::new(), Vec::new());
        for (change, witness) in changes.iter().zip(before.witnesses(tree, leaves).await?) {
            if change.effect == Effect::Update {
                insertions.push(Witness::blank(witness.path.len() as u8));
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
        subtree: u8,
    ) -> Result<BatchWitness> {
        self.cursors[tree.at()].hash(&self.block).await?;
        let before = self.clone();
        let (spec, size) = (before.spec(tree)?, before.cursors[tree.at()].size);
        if size + items.len().max(1) as u64 > spec.capacity() {
            return Err(Code::TreeFull.because(format!("{} has no room for the batch", spec.name)));
        }
        let mut order: Vec<(Reverse<Field>, usize)> =
            items.iter().map(|item| Reverse(item.key)).zip(0..).collect();
        let order = pace::sized(order.len(), move || {
            order.sort_unstable();
            order.into_iter().map(|(_, position)| position).collect::<Vec<_>>()
        })
        .await;
        let filled: Vec<usize> =
            order.iter().copied().filter(|&at| !items[at].is_empty()).collect();
        if let Some(same) = filled.windows(2).find(|pair| items[pair[0]].key == items[pair[1]].key)
        {
            let message = format!("{} is in the batch twice", items[same[0]].key);
            return Err(Code::DuplicateKey.because(message));
        }

        // Keys descend, so the keys that share a low leaf are adjacent, and it is never a new leaf.
        let mut changes: Vec<(u64, Leaf)> = Vec::with_capacity(filled.len() + 1);
        let mut is_update = vec![false; items.len()];
        let mut pace = Pace::new();
        for positions in filled.chunks(4 * READS_A_STEP) {
            pace.breathe().await;
            let keys: Vec<Field> = positions.iter().map(|&at| items[at].key).collect();
            for (&at, (index, low)) in
                positions.iter().zip(before.tree(tree).low_leaves(&keys).await?)
            {
                let low = changes.last().filter(|last| last.0 == index).map_or(low, |last| last.1);
                let (Item { key, value }, next_index) = (items[at], LeafIndex(size + at as u64));
                is_update[at] = low.key == key && spec.kind == TreeKind::IndexedMap;
                let link = Leaf { next_key: key, next_index, ..low };
                changes.push((index, if is_update[at] { Leaf { value, ..low } } else { link }));
            }
        }
        // An update takes no position, so padding takes it.
        let padded = |(item, update): (&Item, bool)| [Some(*item), update.then_some(Item::EMPTY)];
        let steps: Vec<Item> = items.iter().zip(is_update).flat_map(padded).flatten().collect();
        self.take_steps_in(tree, &steps).await?;

        // A last change that changes nothing has the subtree's path as its witness.
        changes.push((size, Leaf::EMPTY));
        let mut low_leaves = before.witnesses(tree, changes).await?;
        let subtree_path =
            low_leaves.pop().expect("one witness a change").path.split_off(subtree.into());
        low_leaves.resize(items.len(), Witness::blank(spec.height));
        Ok(BatchWitness {
            low_leaves,
            sorted_leaves: order.iter().map(|&at| items[at]).collect(),
            sorted_indices: order.into_iter().map(|at| at as u64).collect(),
            subtree_path,
        })
    }

    /// The witness of each change just before it, were they applied in turn to this hashed view.
    ///
    /// Each change has its own version of every ancestor, but within a level those versions do not
    /// depend on each other, so a level is one batch.
    async fn witnesses(&self, tree: TreeId, changes: Vec<(u64, Leaf)>) -> Result<Vec<Witness>> {
        let (indices, leaves): (Vec<u64>, Vec<Leaf>) = changes.into_iter().unzip();
        let job = |indices: &[u64]| self.clone().witnesses_now(tree, indices.to_vec());
        let now = pace::in_parallel(indices.chunks(READS_A_JOB).map(job).collect()).await?;
        let mut witnesses: Vec<Witness> = now.into_iter().flatten().collect();

        let mut pace = Pace::new();
        let mut latest = FxHashMap::default();
        for (at, (witness, index)) in witnesses.iter_mut().zip(&indices).enumerate() {
            witness.leaf =
                latest.insert(*index, at).map_or(witness.leaf, |earlier| leaves[earlier]);
        }
        let top = top_level(indices.iter().max().map_or(0, |last| last + 1));
        let (_, mut versions) = self.block.hash_row(tree, leaves, TreeHasher::leaves).await;
        for level in 0..top {
            latest.clear();
            let mut pairs = Vec::with_capacity(versions.len());
            for (at, witness) in witnesses.iter_mut().enumerate() {
                if at % PAIRS_PER_STEP == 0 {
                    pace.breathe().await;
                }
                let (position, sibling) = (indices[at] >> level, &mut witness.path[level as usize]);
                *sibling =
                    latest.get(&(position ^ 1)).map_or(*sibling, |&earlier| versions[earlier]);
                latest.insert(position, at);
                let own = versions[at];
                pairs.push(if position & 1 == 0 { [own, *sibling] } else { [*sibling, own] });
            }
            if level + 1 < top {
                (_, versions) = self.block.hash_row(tree, pairs, TreeHasher::nodes).await;
            }
        }
        Ok(witnesses)
    }

    async fn witnesses_now(self, tree: TreeId, indices: Vec<u64>) -> Result<Vec<Witness>> {
        let (tree, mut pace) = (self.tree(tree), Pace::new());
        let mut witnesses = Vec::with_capacity(indices.len());
        for indices in indices.chunks(READS_A_STEP) {
            pace.breathe().await;
            let (leaves, paths) = futures::try_join!(tree.leaves(indices), tree.paths(indices))?;
            for ((&index, leaf), path) in indices.iter().zip(leaves).zip(paths) {
                witnesses.push(Witness {
                    index: LeafIndex(index),
                    leaf: leaf.unwrap_or_default(),
                    path,
                });
            }
        }
        Ok(witnesses)
    }
}
