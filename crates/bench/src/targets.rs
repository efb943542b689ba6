//! Choosing what to read, and what is known of each answer beforehand.

use crate::chain::{Chain, key_added_by};
use crate::recipe::{Origin, Recipe, STATE_TREES};
use crate::{Workload, dice::Dice};
use forkwood_trees::{Answer, Field, Header, LeafIndex, LowLeaf, Read, TreeId};

/// What the generator knows of an answer without any tree. Every read is held to it.
#[derive(Clone, Copy, Debug)]
pub enum Expected {
    /// A leaf, with this key if it is known.
    Leaf(Option<Field>),
    NoLeaf,
    PathOf(u8),
    KeyAt(LeafIndex),
    KeyAbsent,
}

impl Expected {
    pub fn is_met_by(self, answer: &Answer) -> bool {
        match (self, answer) {
            (Self::Leaf(key), Answer::Leaf(Some(leaf))) => key.is_none_or(|key| key == leaf.key),
            (Self::NoLeaf, Answer::Leaf(None)) => true,
            (Self::PathOf(height), Answer::Path(path)) => path.len() == usize::from(height),
            (Self::KeyAt(index), Answer::LowLeaf(low)) => *low == LowLeaf { index, present: true },
            (Self::KeyAt(index), Answer::Find(found)) => *found == [Some(index)],
            (Self::KeyAbsent, Answer::LowLeaf(low)) => !low.present,
            (Self::KeyAbsent, Answer::Find(found)) => *found == [None],
            _ => false,
        }
    }
}

/// A view to read: a base, and the first transactions of a recipe on top of it.
pub struct Targets<'a> {
    pub workload: &'a Workload,
    pub origin: &'a Origin,
    pub chain: &'a Chain,
    pub base: &'a Header,
    pub recipe: &'a Recipe,
}

impl Targets<'_> {
    /// One read of the workload's mix, for the view after `txs` transactions.
    pub fn pick(&self, txs: u64, dice: &mut Dice) -> (Read, Expected) {
        const LOW_LEAF: usize = 0;
        const LEAF: usize = 1;
        const FIND: usize = 2;
        let kind = dice.weighted(&self.workload.read_mix);
        let notes = if kind == LOW_LEAF { 0.0 } else { 2.0 };
        let tree = STATE_TREES[dice.weighted(&[notes, 2.0, 1.0])];
        if kind == LOW_LEAF || kind == FIND {
            let (key, expected) = self.key(tree, txs, dice);
            return match kind {
                LOW_LEAF => (Read::LowLeaf { tree, key }, expected),
                _ => (Read::Find { tree, values: vec![key], from: LeafIndex(0) }, expected),
            };
        }
        let index = self.index(tree, txs, dice);
        if kind == LEAF {
            let expected =
                index.map_or(Expected::NoLeaf, |at| Expected::Leaf(self.key_at(tree, at)));
            (Read::Leaf { tree, index: index.unwrap_or_default() }, expected)
        } else {
            let expected = Expected::PathOf(self.origin.height(tree));
            (Read::Path { tree, index: index.unwrap_or_default() }, expected)
        }
    }

    /// A filled index, if the tree has any.
    fn index(&self, tree: TreeId, txs: u64, dice: &mut Dice) -> Option<LeafIndex> {
        let (inherited, own) = (self.inherited(tree), self.recipe.leaves_before(tree, txs));
        let seeded = self.origin.seeded(tree).size();
        Some(LeafIndex(
            if own > 0 && (inherited == 0 || dice.chance(self.workload.read_own_share)) {
                inherited + dice.below(own)
            } else if inherited == 0 {
                return None;
            } else if self.workload.key_skew > 0.0 && seeded > 0 {
                // The popular keys stay the same as the tree grows.
                dice.skewed(seeded, self.workload.key_skew)
            } else {
                dice.below(inherited)
            },
        ))
    }

    /// Half of the time a key that the view holds, otherwise an absent one of the same shape.
    fn key(&self, tree: TreeId, txs: u64, dice: &mut Dice) -> (Field, Expected) {
        if dice.chance(0.5)
            && let Some(index) = self.index(tree, txs, dice)
        {
            let seeded = self.origin.seeded(tree).size().max(1);
            let nameable = [index, LeafIndex(index.0 % seeded)].into_iter().find_map(|index| {
                let key = self.key_at(tree, index).filter(|key| !key.is_zero())?;
                (index.0 < self.inherited(tree) + self.recipe.leaves_before(tree, txs))
                    .then_some((key, Expected::KeyAt(index)))
            });
            if let Some(present) = nameable {
                return present;
            }
        }
        let stranger = Recipe { id: dice.word(), detour: None, ..*self.recipe };
        let nth = dice.below(self.recipe.leaves_before(tree, self.recipe.txs));
        (stranger.new_key(tree, nth), Expected::KeyAbsent)
    }

    fn key_at(&self, tree: TreeId, index: LeafIndex) -> Option<Field> {
        let seeded = self.origin.seeded(tree);
        match index.0.checked_sub(self.inherited(tree)) {
            Some(nth) => Some(self.recipe.new_key(tree, nth)),
            None if index.0 < seeded.size() => Some(seeded.key(index)),
            None => key_added_by(self.chain.up_to(self.base.number), tree, index),
        }
    }

    fn inherited(&self, tree: TreeId) -> u64 {
        self.base.trees[tree.at()].size
    }
}
