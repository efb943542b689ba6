//! The rules of one tree, an item at a time.

use super::merkle::Merkle;
use forkwood_trees::{
    BatchWitness, Code, Field, Item, Leaf, LeafIndex, LowLeaf, SequentialWitness, TreeKind,
    TreeSpec, TreeState, Witness,
};
use rpds::{RedBlackTreeSetSync, VectorSync};
use std::cmp::Reverse;

/// Cheap to clone. A refused change may leave it half done, so callers change a clone.
#[derive(Clone)]
pub struct Tree {
    merkle: Merkle,
    keys: RedBlackTreeSetSync<(Field, u64)>,
    size: u64,
    /// Each item that was written and not reverted, and the empty one for padding.
    steps: VectorSync<Item>,
}

impl Tree {
    pub fn new(spec: &TreeSpec, leaves: &[Leaf]) -> Self {
        let merkle = Merkle::new(spec);
        let keys = RedBlackTreeSetSync::new_sync();
        let mut tree = Self { merkle, keys, size: 0, steps: VectorSync::new_sync() };
        leaves.iter().for_each(|&leaf| tree.push(leaf));
        tree
    }

    pub fn size(&self) -> u64 {
        self.size
    }

    pub fn state(&self) -> TreeState {
        TreeState { root: self.merkle.root(), size: self.size }
    }

    pub fn leaf(&self, index: LeafIndex) -> Result<Option<Leaf>, Code> {
        Ok((self.in_range(index)? < self.size).then(|| self.merkle.leaf(index.0)))
    }

    pub fn path(&self, index: LeafIndex) -> Result<Vec<Field>, Code> {
        Ok(self.merkle.path(self.in_range(index)?))
    }

    pub fn low_leaf(&self, key: Field) -> Result<LowLeaf, Code> {
        let low = self.keys.range(..=(key, u64::MAX)).next_back();
        let &(low_key, index) =
            low.filter(|_| self.kind().is_indexed()).ok_or(Code::InvalidArgument)?;
        Ok(LowLeaf { index: LeafIndex(index), present: low_key == key })
    }

    pub fn find(&self, value: Field, from: LeafIndex) -> Option<LeafIndex> {
        let mut found = self.keys.range((value, from.0)..=(value, u64::MAX));
        found.next().map(|&(_, index)| LeafIndex(index))
    }

    pub fn differs_by(&self, parent: &Self, changes: &[(LeafIndex, Leaf)]) -> bool {
        let mut changed = parent.merkle.clone();
        for &(index, leaf) in changes {
            if index.0 >= self.size || leaf == parent.merkle.leaf(index.0) {
                return false;
            }
            changed.set(index.0, leaf);
        }
        changes.is_sorted_by(|a, b| a.0 < b.0) && changed.root() == self.merkle.root()
    }

    pub fn steps_since(&self, ancestor: &Self) -> Vec<Item> {
        (ancestor.steps.len()..self.steps.len()).map(|at| self.steps[at]).collect()
    }

    /// Whether `items` would set a map's slot 0 back to 0, which is refused.
    pub fn clears_slot_zero<'a>(&self, items: impl IntoIterator<Item = &'a Item>) -> bool {
        let values = items.into_iter().filter(|item| item.key.is_zero()).map(|item| item.value);
        let values = [self.merkle.leaf(0).value].into_iter().chain(values);
        self.kind() == TreeKind::IndexedMap
            && values.skip_while(|value| value.is_zero()).any(|value| value.is_zero())
    }

    pub fn write(&mut self, items: &[Item]) -> Result<(), Code> {
        for &item in items {
            let leaf = match self.kind() {
                TreeKind::AppendOnly => Some(item.into()),
                TreeKind::IndexedSet if item.is_empty() => Some(Leaf::EMPTY),
                TreeKind::IndexedMap if item.is_empty() => continue,
                _ => self.change_low_leaf(item, self.size)?,
            };
            self.steps.push_back_mut(item);
            leaf.into_iter().for_each(|leaf| self.push(leaf));
        }
        Ok(())
    }

    pub fn insert_sequential(&mut self, items: &[Item]) -> Result<SequentialWitness, Code> {
        let (mut low_leaves, mut insertions) = (Vec::new(), Vec::new());
        for &item in items.iter().filter(|item| !item.is_empty()) {
            self.steps.push_back_mut(item);
            low_leaves.push(self.witness(self.low_leaf(item.key)?.index));
            match self.change_low_leaf(item, self.size)? {
                Some(leaf) => {
                    insertions.push(self.witness(LeafIndex(self.size)));
                    self.push(leaf);
                }
                None => insertions.push(self.blank_witness()),
            }
        }
        Ok(SequentialWitness { low_leaves, insertions })
    }

    pub fn insert_batch(&mut self, items: &[Item], subtree: u8) -> Result<BatchWitness, Code> {
        let mut order: Vec<usize> = (0..items.len()).collect();
        order.sort_by_key(|&at| Reverse(items[at].key));
        let mut low_leaves = Vec::new();
        let mut leaves = vec![Leaf::EMPTY; items.len()];
        let mut previous = None;
        for &at in order.iter().filter(|&&at| !items[at].is_empty()) {
            if previous.replace(items[at].key) == Some(items[at].key) {
                return Err(Code::DuplicateKey);
            }
            low_leaves.push(self.witness(self.low_leaf(items[at].key)?.index));
            leaves[at] =
                self.change_low_leaf(items[at], self.size + at as u64)?.unwrap_or_default();
        }
        low_leaves.resize(items.len(), self.blank_witness());
        let mut subtree_path = self.merkle.path(self.size).split_off(subtree as usize);
        if subtree > 0
            && (self.size.trailing_zeros() < subtree.into() || items.len() > 1 << subtree)
        {
            subtree_path.clear();
        }
        for (&item, leaf) in items.iter().zip(leaves) {
            let is_update = leaf.is_empty() && !item.is_empty();
            self.steps.extend([item].into_iter().chain(is_update.then_some(Item::EMPTY)));
            self.push(leaf);
        }
        Ok(BatchWitness {
            low_leaves,
            sorted_leaves: order.iter().map(|&at| items[at]).collect(),
            sorted_indices: order.iter().map(|&at| at as u64).collect(),
            subtree_path,
        })
    }

    /// Updates a present slot, or links to `index` and returns the leaf that belongs there.
    fn change_low_leaf(&mut self, item: Item, index: u64) -> Result<Option<Leaf>, Code> {
        let LowLeaf { index: LeafIndex(low_index), present } = self.low_leaf(item.key)?;
        let low = self.merkle.leaf(low_index);
        if present && self.kind() == TreeKind::IndexedSet {
            return Err(Code::DuplicateKey);
        }
        if present {
            self.merkle.set(low_index, Leaf { value: item.value, ..low });
            return Ok(None);
        }
        self.merkle
            .set(low_index, Leaf { next_key: item.key, next_index: LeafIndex(index), ..low });
        Ok(Some(Leaf { key: item.key, value: item.value, ..low }))
    }

    fn push(&mut self, leaf: Leaf) {
        self.merkle.set(self.size, leaf);
        if !leaf.is_empty() {
            self.keys.insert_mut((leaf.key, self.size));
        }
        self.size += 1;
    }

    fn witness(&self, index: LeafIndex) -> Witness {
        Witness { index, leaf: self.merkle.leaf(index.0), path: self.merkle.path(index.0) }
    }

    fn blank_witness(&self) -> Witness {
        Witness::blank(self.merkle.spec.height)
    }

    fn kind(&self) -> TreeKind {
        self.merkle.spec.kind
    }

    fn in_range(&self, index: LeafIndex) -> Result<u64, Code> {
        (index.0 >> self.merkle.spec.height == 0).then_some(index.0).ok_or(Code::InvalidArgument)
    }
}
