//! What a view has written: by key for its reads, and in order for the server.

use super::key::{Key, KeyMap};
use forkwood_trees::{Code, Field, Item, Result, TreeId, Write};

#[derive(Default)]
pub(super) struct Overlay {
    /// Every key that was written and not reverted. All other keys are as in the base.
    values: KeyMap<Field>,
    unsent: Vec<(TreeId, Item)>,
    /// The earlier value of each key that was written under an open checkpoint.
    undo: Vec<(Key, Option<Field>)>,
    checkpoints: Vec<Checkpoint>,
    /// Its commit has been called.
    pub is_frozen: bool,
}

/// The lengths of the overlay's lists when it was taken.
struct Checkpoint {
    unsent: usize,
    undo: usize,
}

impl Overlay {
    pub fn get(&self, key: Key) -> Option<Field> {
        self.values.get(&key).copied()
    }

    pub fn write(&mut self, tree: TreeId, item: Item, is_indexed: bool) {
        self.unsent.push((tree, item));
        // An empty item is padding, and leaves the slot of key zero as it is.
        if is_indexed && !item.is_empty() {
            let earlier = self.values.insert(Key(tree, item.key), item.value);
            if !self.checkpoints.is_empty() {
                self.undo.push((Key(tree, item.key), earlier));
            }
        }
    }

    pub fn checkpoint(&mut self) -> u32 {
        self.checkpoints.push(Checkpoint { unsent: self.unsent.len(), undo: self.undo.len() });
        self.depth()
    }

    pub fn revert(&mut self) -> Result<u32> {
        let Checkpoint { unsent, undo } = self.close_checkpoint()?;
        self.unsent.truncate(unsent);
        for (key, earlier) in self.undo.drain(undo..).rev() {
            match earlier {
                Some(value) => self.values.insert(key, value),
                None => self.values.swap_remove(&key),
            };
        }
        Ok(self.depth())
    }

    pub fn keep(&mut self) -> Result<u32> {
        self.close_checkpoint()?;
        if self.checkpoints.is_empty() {
            self.undo.clear();
        }
        Ok(self.depth())
    }

    pub fn keep_all(&mut self) {
        self.checkpoints.clear();
        self.undo.clear();
    }

    /// The unsent items that no checkpoint can revert.
    pub fn settled_items(&self) -> usize {
        self.checkpoints.first().map_or(self.unsent.len(), |outermost| outermost.unsent)
    }

    pub fn take_settled(&mut self) -> Option<Write> {
        let count = self.settled_items();
        self.checkpoints.iter_mut().for_each(|checkpoint| checkpoint.unsent -= count);
        write_of(self.unsent.drain(..count))
    }

    /// The unsent items that a checkpoint can still revert.
    pub fn revertible(&self) -> Option<Write> {
        write_of(self.unsent[self.settled_items()..].iter().copied())
    }

    /// The same values, with nothing to send or revert.
    pub fn scratch_copy(&self) -> Self {
        Self { values: self.values.clone(), ..Self::default() }
    }

    /// Reverts the open checkpoints and drops what is unsent, between a dry run's transactions.
    pub fn forget_history(&mut self) {
        while !self.checkpoints.is_empty() && self.revert().is_ok() {}
        self.unsent.clear();
    }

    fn close_checkpoint(&mut self) -> Result<Checkpoint> {
        let none = || Code::NoCheckpoint.because("the view has no open checkpoint");
        self.checkpoints.pop().ok_or_else(none)
    }

    fn depth(&self) -> u32 {
        self.checkpoints.len() as u32
    }
}

/// A tree's state depends only on the order of its own items, so they are gathered by tree.
fn write_of(items: impl Iterator<Item = (TreeId, Item)>) -> Option<Write> {
    let mut trees: Vec<(TreeId, Vec<Item>)> = Vec::new();
    for (tree, item) in items {
        match trees.iter_mut().find(|(id, _)| *id == tree) {
            Some((_, items)) => items.push(item),
            None => trees.push((tree, vec![item])),
        }
    }
    (!trees.is_empty()).then_some(Write { trees })
}
