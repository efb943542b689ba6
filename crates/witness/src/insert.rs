//! Inserts: writes to one indexed tree that also give the witnesses of their changes.
//!
//! Their paths are left open at first, so that those of many inserts are hashed together.

use crate::tree::Tree;
use forkwood_trees::{Answer, BatchWitness, Code, Field, Item, Leaf, LeafIndex, Result};
use forkwood_trees::{SequentialWitness, Witness, WitnessKind, batch_order};

impl Tree {
    /// After an error the tree is part of the way.
    pub fn insert(&mut self, items: &[Item], kind: WitnessKind) -> Result<Answer> {
        self.spec.check_insert(items, kind)?;
        if !kind.pads_as_aztec() {
            self.check_slot_zero(items)?;
        }
        if kind != WitnessKind::Sequential {
            return self.insert_batch(items, kind).map(Answer::Batch);
        }
        let mut witness = SequentialWitness::default();
        let mut filled = items.iter().filter(|item| !item.is_empty());
        filled.try_for_each(|item| self.insert_next(*item, &mut witness))?;
        Ok(Answer::Sequential(witness))
    }

    pub fn insert_next(&mut self, item: Item, witness: &mut SequentialWitness) -> Result<()> {
        let mut seen = Vec::with_capacity(2);
        self.take(item, |tree, place| seen.push(tree.observe(place)))?;
        let mut seen = seen.into_iter();
        witness.low_leaves.extend(seen.next());
        witness.insertions.push(seen.next().unwrap_or_else(|| Witness::blank(self.spec.height)));
        Ok(())
    }

    fn insert_batch(&mut self, items: &[Item], kind: WitnessKind) -> Result<BatchWitness> {
        if self.check_room(items.len().max(1) as u64).is_err() {
            let message = format!("{} has no room for the batch", self.spec.name);
            return Err(Code::TreeFull.because(message));
        }
        let subtree_path_len = self.spec.subtree_path_len(self.size, items.len(), kind)?;
        let order = batch_order(items)?;
        let (mut low_leaves, mut new) = (Vec::new(), vec![None; items.len()]);
        // Keys descend, so no new leaf is ever a low leaf.
        for &at in order.iter().filter(|at| !items[**at].is_empty()) {
            let Item { key, value } = items[at];
            let place = self.low_place(key)?;
            let (_, low) = self.at(place);
            new[at] = self.spec.adds_key(&low, key)?.then_some(Leaf { key, value, ..low });
            low_leaves.push(self.observe(place));
            self.overwrite(place, low.after(items[at], LeafIndex(self.size + at as u64)));
        }
        low_leaves.resize(items.len(), Witness::blank(self.spec.height));
        self.observe_free_position();
        for leaf in new {
            match leaf {
                Some(leaf) => self.add(leaf),
                None => self.size += 1,
            }
        }
        Ok(BatchWitness {
            low_leaves,
            sorted_leaves: order.iter().map(|&at| items[at]).collect(),
            sorted_indices: order.into_iter().map(|at| at as u64).collect(),
            subtree_path: vec![Field::ZERO; subtree_path_len],
        })
    }

    /// Fills in the paths of the oldest insert that lacks them.
    pub fn complete(&mut self, answer: &mut Answer) {
        match answer {
            Answer::Sequential(witness) => self.complete_in_turn(witness),
            Answer::Batch(witness) => {
                self.complete_each(witness.low_leaves.iter_mut());
                let mut path = self.next_path();
                witness.subtree_path = path.split_off(path.len() - witness.subtree_path.len());
            }
            _ => unreachable!("an insert's answer is of its kind"),
        }
    }

    pub fn complete_in_turn(&mut self, witness: &mut SequentialWitness) {
        let pairs = witness.low_leaves.iter_mut().zip(&mut witness.insertions);
        self.complete_each(pairs.flat_map(|(low, new)| [low, new]));
    }

    fn complete_each<'a>(&mut self, witnesses: impl Iterator<Item = &'a mut Witness>) {
        witnesses.filter(|it| it.path.is_empty()).for_each(|open| open.path = self.next_path());
    }
}
