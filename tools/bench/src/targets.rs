//! Choosing what to read.

use crate::chain::{Link, added_by};
use crate::recipe::{Origin, Recipe, STATE_TREES};
use crate::{Workload, rng::SeededRng};
use forkwood_trees::{Field, Header, LeafIndex, Read, TreeId};

/// What is known of an answer when its read is chosen.
#[derive(Clone, Copy, Debug)]
pub enum Expected {
    Leaf {
        /// What the fork itself last wrote to this public slot.
        own_value: Option<Field>,
    },
    /// A leaf under a write that is to be reverted, which may have changed its value and link.
    LeafOfAnyValue,
    NoLeaf,
    Path,
    KeyAt(LeafIndex),
    KeyAbsent,
    /// Like `LeafOfAnyValue`: the write may have added the key's low leaf.
    KeyAbsentAboveAnyLeaf,
}

/// A view to read: a base, and the first transactions of a recipe on top of it.
#[derive(Clone, Copy)]
pub struct Targets<'a> {
    pub workload: &'a Workload,
    pub origin: &'a Origin,
    /// The base and its known ancestors; nothing if this process has yet to hear of the base.
    pub ancestry: &'a [Link],
    pub base: &'a Header,
    pub recipe: &'a Recipe,
}

impl Targets<'_> {
    /// One read of the workload's mix, for the view after `txs` transactions.
    pub fn pick(&self, txs: u64, rng: &mut SeededRng) -> (Read, Expected) {
        const LOW_LEAF: usize = 0;
        const LEAF: usize = 1;
        const FIND: usize = 2;
        let kind = rng.weighted(&self.workload.read_mix);
        let notes = if kind == LOW_LEAF { 0.0 } else { 2.0 };
        let tree = STATE_TREES[rng.weighted(&[notes, 2.0, 1.0])];
        if kind == LOW_LEAF || kind == FIND {
            let (key, expected) = self.key(tree, txs, rng);
            return match kind {
                LOW_LEAF => (Read::LowLeaf { tree, key }, expected),
                _ => (Read::Find { tree, values: vec![key], from: LeafIndex(0) }, expected),
            };
        }
        let index = self.index(tree, txs, rng);
        if kind == LEAF {
            let expected = index.map_or(Expected::NoLeaf, |_| Expected::Leaf { own_value: None });
            (Read::Leaf { tree, index: index.unwrap_or_default() }, expected)
        } else {
            (Read::Path { tree, index: index.unwrap_or_default() }, Expected::Path)
        }
    }

    /// A filled index, if the tree has any.
    fn index(&self, tree: TreeId, txs: u64, rng: &mut SeededRng) -> Option<LeafIndex> {
        let inherited = self.inherited(tree);
        let own = self.recipe.leaves_before(tree, txs);
        let seeded = self.origin.seeded(tree).size();
        Some(LeafIndex(
            if own > 0 && (inherited == 0 || rng.chance(self.workload.read_own_share)) {
                inherited + rng.below(own)
            } else if inherited == 0 {
                return None;
            } else if self.workload.key_skew > 0.0 && seeded > 0 {
                // The popular keys stay the same as the tree grows.
                rng.skewed(seeded, self.workload.key_skew)
            } else {
                rng.below(inherited)
            },
        ))
    }

    /// Half of the time a key that the view holds, otherwise an absent one of the same shape.
    fn key(&self, tree: TreeId, txs: u64, rng: &mut SeededRng) -> (Field, Expected) {
        if rng.chance(0.5)
            && let Some(index) = self.index(tree, txs, rng)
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
        let stranger = Recipe { id: rng.word(), detour: None, ..*self.recipe };
        let nth = rng.below(self.recipe.leaves_before(tree, self.recipe.txs));
        (stranger.new_key(tree, nth), Expected::KeyAbsent)
    }

    /// The key at a filled index, if the generator can name it.
    pub fn key_at(&self, tree: TreeId, index: LeafIndex) -> Option<Field> {
        let seeded = self.origin.seeded(tree);
        match index.0.checked_sub(self.inherited(tree)) {
            Some(nth) => Some(self.recipe.new_key(tree, nth)),
            None if index.0 < seeded.size() => Some(seeded.key(index)),
            None => {
                let (link, nth) = added_by(self.ancestry, tree, index)?;
                Some(link.recipe?.new_key(tree, nth))
            }
        }
    }

    pub fn inherited(&self, tree: TreeId) -> u64 {
        self.base.trees[tree.at()].size
    }
}
