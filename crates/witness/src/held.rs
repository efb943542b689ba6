//! The writes that a witness cannot take, and that a revert may yet undo.

use forkwood_trees::{Error, Field, Item, Result, TreeId};
use std::collections::HashMap;

type Slot = (TreeId, Field);

#[derive(Clone, Default)]
pub(crate) struct HeldWrites {
    /// Oldest first, so their depths never fall.
    writes: Vec<Held>,
    values: HashMap<Slot, Field>,
    /// That of the oldest.
    refusal: Option<Error>,
}

#[derive(Clone)]
struct Held {
    /// It is undone with the checkpoint of this depth.
    depth: usize,
    slot: Slot,
    replaced: Option<Field>,
}

impl HeldWrites {
    pub fn hold(&mut self, depth: usize, tree: TreeId, item: Item, refusal: Error) {
        let slot = (tree, item.key);
        self.writes.push(Held { depth, slot, replaced: self.values.insert(slot, item.value) });
        self.refusal.get_or_insert(refusal);
    }

    #[inline]
    pub fn value(&self, tree: TreeId, key: Field) -> Option<Field> {
        self.values.get(&(tree, key)).copied()
    }

    /// Forgets the writes of the checkpoints above `depth`.
    pub fn revert_to(&mut self, depth: usize) {
        while let Some(Held { slot, replaced, .. }) = self.writes.pop_if(|it| it.depth > depth) {
            match replaced {
                Some(value) => self.values.insert(slot, value),
                None => self.values.remove(&slot),
            };
        }
        self.refusal.take_if(|_| self.writes.is_empty());
    }

    /// Leaves the writes of the checkpoints above `depth` to the one of that depth.
    pub fn keep_to(&mut self, depth: usize) {
        let above = self.writes.iter_mut().rev().take_while(|it| it.depth > depth);
        above.for_each(|it| it.depth = depth);
    }

    pub fn check_empty(&self) -> Result<()> {
        self.refusal.clone().map_or(Ok(()), Err)
    }
}
