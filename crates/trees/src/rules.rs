//! The rules of writing to a tree, which the store and the verifier of witnesses both follow.

use crate::{
    Code, Field, Genesis, Item, Leaf, LeafIndex, Op, Result, TreeId, TreeKind, TreeSpec,
    WitnessKind,
};
use std::{cmp::Reverse, sync::Arc};

/// The most items in one insert. The answer to this many is already about 180 MB.
pub const MAX_INSERT_ITEMS: usize = 1 << 16;

impl Genesis {
    /// Refuses the empty item in an indexed tree, unless this genesis takes it for padding. No step
    /// can store it.
    #[inline]
    pub fn check_padding(&self, tree: &TreeSpec, items: &[Item]) -> Result<()> {
        if self.aztec_padding || !tree.kind.is_indexed() || !items.iter().any(Item::is_empty) {
            return Ok(());
        }
        let why = match tree.kind {
            TreeKind::IndexedMap => "slot 0 cannot be set to 0",
            _ => "key 0 is always there, and cannot be added",
        };
        Err(Code::InvalidArgument.because(format!(
            "{}: {why}. That item is padding, which needs `aztec_padding = true` in the genesis",
            tree.name
        )))
    }

    /// The same for a call that writes one item. A map skips padding, so whoever sets one slot
    /// cannot mean that, whatever the genesis. It also refuses words that the hash does not take.
    #[inline]
    pub fn check_single(&self, tree: &TreeSpec, item: Item) -> Result<()> {
        if tree.kind == TreeKind::IndexedMap && item.is_empty() {
            let why = format!("{}: slot 0 cannot be set to 0, as that is padding", tree.name);
            return Err(Code::InvalidArgument.because(why));
        }
        tree.check_words(&[item])?;
        self.check_padding(tree, &[item])
    }

    /// For a caller whose empty items are always padding, as Aztec's are. It leaves out those that a
    /// map would skip, so that [`TreeSpec::check_slot_zero`] refuses none.
    pub fn without_skipped_padding(&self, mut op: Op) -> Op {
        let skips = |tree: TreeId, items: &[Item]| {
            self.aztec_padding && self.tree(tree).is_ok_and(|it| it.may_clear_slot_zero(items))
        };
        match &mut op {
            Op::Write(write) if write.trees.iter().any(|(tree, items)| skips(*tree, items)) => {
                let lists = Arc::make_mut(write).trees.iter_mut();
                for (_, items) in lists.filter(|(tree, items)| skips(*tree, items)) {
                    items.retain(|item| !item.is_empty());
                }
            }
            Op::Insert { tree, items, witness: WitnessKind::Sequential } if skips(*tree, items) => {
                items.retain(|item| !item.is_empty());
            }
            _ => {}
        }
        op
    }
}

impl WitnessKind {
    /// Whether its caller has said that empty items are padding, whatever slot 0 holds.
    pub fn pads_as_aztec(self) -> bool {
        matches!(self, Self::UncheckedBatch { .. })
    }
}

impl TreeSpec {
    /// Whether it is a map, and one of `items` could mean to set slot 0 to 0.
    #[inline]
    pub fn may_clear_slot_zero(&self, items: &[Item]) -> bool {
        self.kind == TreeKind::IndexedMap && items.iter().any(Item::is_empty)
    }

    /// No step can store the empty item. So a map takes it for padding only while that is also what
    /// storing it would give: while slot 0, which has `held` before these items, is 0.
    pub fn check_slot_zero<'a>(
        &self,
        mut held: Field,
        items: impl IntoIterator<Item = &'a Item>,
    ) -> Result<()> {
        for item in items.into_iter().filter(|item| item.key.is_zero()) {
            if item.value.is_zero() && !held.is_zero() {
                return Err(Code::InvalidArgument.because(format!(
                    "{}: slot 0 holds {held}, and cannot be set back to 0. If that item is padding, \
                     leave it out, or mark its batch as `unchecked`",
                    self.name
                )));
            }
            held = item.value;
        }
        Ok(())
    }

    /// Refuses an append-only tree.
    #[inline]
    pub fn check_indexed(&self) -> Result<()> {
        if self.kind.is_indexed() {
            return Ok(());
        }
        Err(Code::InvalidArgument.because(format!("{} is not an indexed tree", self.name)))
    }

    /// Refuses a key or a value that the tree's hash does not take.
    #[inline]
    pub fn check_words(&self, items: &[Item]) -> Result<()> {
        items.iter().try_for_each(|item| self.hash.check([&item.key, &item.value]))
    }

    /// Refuses such words, and values for a tree that has none.
    #[inline]
    pub fn check_items(&self, items: &[Item]) -> Result<()> {
        self.check_words(items)?;
        if self.kind == TreeKind::IndexedMap || items.iter().all(|item| item.value.is_zero()) {
            return Ok(());
        }
        Err(Code::InvalidArgument.because(format!("the items of {} have no values", self.name)))
    }

    /// Refuses an insert that is wrong whatever the tree holds.
    pub fn check_insert(&self, items: &[Item], kind: WitnessKind) -> Result<()> {
        self.check_indexed().and_then(|()| self.check_items(items))?;
        Err(Code::InvalidArgument.because(match kind {
            _ if items.len() > MAX_INSERT_ITEMS => {
                format!("an insert holds at most {MAX_INSERT_ITEMS} items")
            }
            WitnessKind::Batch { subtree_height }
            | WitnessKind::UncheckedBatch { subtree_height }
            | WitnessKind::UnmarkedBatch { subtree_height }
                if subtree_height > self.height =>
            {
                format!("subtree_height is above {}'s {}", self.name, self.height)
            }
            _ => return Ok(()),
        }))
    }

    /// How many siblings, counted from the root, the subtree path has for so many `items` in a tree
    /// of this `size`. The insert has passed [`check_insert`](Self::check_insert).
    pub fn subtree_path_len(&self, size: u64, items: usize, kind: WitnessKind) -> Result<usize> {
        let fills =
            |positions: u128| u128::from(size) % positions == 0 && items as u128 <= positions;
        let left_out = match kind {
            WitnessKind::UncheckedBatch { subtree_height } => subtree_height,
            // A whole path has every node that any append needs.
            WitnessKind::Batch { subtree_height: 0 } => 0,
            WitnessKind::Batch { subtree_height } if fills(1 << subtree_height) => subtree_height,
            WitnessKind::Batch { .. } | WitnessKind::Sequential => self.height,
            WitnessKind::UnmarkedBatch { subtree_height } => {
                let checked =
                    self.subtree_path_len(size, items, WitnessKind::Batch { subtree_height });
                if checked? != usize::from(self.height - subtree_height) {
                    return Err(Code::InvalidArgument.because(format!(
                        "{}: the batch does not fill an empty subtree of height {subtree_height}, \
                         and does not say whether it wants a path all the same; upgrade the \
                         client, or set `unchecked` to true or false",
                        self.name
                    )));
                }
                subtree_height
            }
        };
        Ok((self.height - left_out).into())
    }

    /// Refuses to fill so many more `positions` of a tree of this `size`, if it has no room.
    #[inline]
    pub fn check_room(&self, size: u64, positions: u64) -> Result<()> {
        let (name, capacity) = (&self.name, self.capacity());
        if size + positions <= capacity {
            return Ok(());
        }
        Err(Code::TreeFull.because(format!("{name} holds at most {capacity} leaves")))
    }

    /// Whether writing `key`, which has this `low` leaf, adds a leaf. If not it updates a slot, and
    /// a set refuses it.
    #[inline]
    pub fn adds_key(&self, low: &Leaf, key: Field) -> Result<bool> {
        if low.key != key || self.kind == TreeKind::IndexedMap {
            return Ok(low.key != key);
        }
        Err(Code::DuplicateKey.because(format!("{key} is already in {}", self.name)))
    }
}

impl Leaf {
    /// What writing `item` makes of its low leaf: that takes the value if it has the key already, and
    /// otherwise links to the new leaf at `new_index`.
    #[inline]
    pub fn after(self, item: Item, new_index: LeafIndex) -> Self {
        if self.key == item.key {
            Self { value: item.value, ..self }
        } else {
            Self { next_key: item.key, next_index: new_index, ..self }
        }
    }
}

/// The positions of a batch insert's items by descending key. It refuses a key that comes twice.
pub fn batch_order(items: &[Item]) -> Result<Vec<usize>> {
    let mut order: Vec<_> = items.iter().map(|item| Reverse(item.key)).zip(0..).collect();
    order.sort_unstable();
    let filled = || order.iter().filter(|(_, at): &&(_, usize)| !items[*at].is_empty());
    if let Some(((Reverse(key), _), _)) = filled().zip(filled().skip(1)).find(|(a, b)| a.0 == b.0) {
        return Err(Code::DuplicateKey.because(format!("{key} is in the batch twice")));
    }
    Ok(order.into_iter().map(|(_, position)| position).collect())
}
