//! What a view has changed, and the ops that make its fork follow.
//!
//! An item or a checkpoint starts *fresh*: only the view has it, and a revert removes it without a
//! trace. It is *queued* once the server must see it, and is then undone by an op.

use super::index::Key;
use super::items::{Indexed, Items, Written};
use super::known::{Known, States};
use forkwood_trees::{Code, Field, Item, Op, Result, TreeDigest, TreeId, TreeState, Write};
use std::sync::Arc;

/// About a megabyte, which any server takes and a slow link carries.
const MAX_ITEMS_PER_WRITE: usize = 1 << 14;

#[derive(Clone)]
pub(super) struct Overlay {
    trees: Vec<Items>,
    fresh_items: usize,
    /// One entry for each item that was written under an open checkpoint.
    undo: Vec<(TreeId, Option<Indexed>)>,
    /// [`Overlay::take_revertible_keys`] has given so many of those.
    given_undo: usize,
    checkpoints: Vec<Checkpoint>,
    /// This many of the outermost checkpoints are queued. Every fresh item comes after them.
    queued_depth: usize,
    /// The operations that go to the server with the next request.
    queue: Vec<Op>,
    /// Whether a revert has been queued since [`Overlay::take_reverts`].
    has_queued_revert: bool,
    /// Until the next seal, a digest is likely to do for the items, so none is sent ahead.
    pub holds_items_back: bool,
    pub known: Known,
}

#[derive(Clone)]
struct Checkpoint {
    undo: usize,
    states: States,
}

impl Overlay {
    pub fn new(base: &[TreeState]) -> Self {
        Self {
            trees: vec![Items::default(); base.len()],
            fresh_items: 0,
            undo: Vec::new(),
            given_undo: 0,
            checkpoints: Vec::new(),
            queued_depth: 0,
            queue: Vec::new(),
            has_queued_revert: false,
            holds_items_back: false,
            known: Known::new(base),
        }
    }

    /// What was written to a key, or `None` if it is as in the base.
    #[inline]
    pub fn get(&self, key: &Key) -> Option<Written> {
        self.trees[key.tree.at()].get(key)
    }

    #[inline]
    pub fn write(&mut self, tree: TreeId, item: Item, is_indexed: bool) {
        // An empty item is padding, and leaves the slot of key zero as it is.
        let key = (is_indexed && !item.is_empty()).then(|| Key::new(tree, item.key));
        let indexed = self.trees[tree.at()].push(item, key.as_ref());
        self.fresh_items += 1;
        self.known.note_write(tree);
        if !self.checkpoints.is_empty() {
            self.undo.push((tree, indexed));
        }
    }

    /// Makes room for writes to about this many keys of a tree.
    pub fn reserve(&mut self, tree: TreeId, keys: usize) {
        if let Some(items) = self.trees.get_mut(tree.at()) {
            items.reserve(keys);
        }
    }

    /// Notes the items of an op that was just queued, and that the server may refuse.
    pub fn note_uncertain(&mut self, write: &Arc<Write>) {
        assert!(self.fresh_items == 0 && self.queued_depth == self.checkpoints.len());
        for (list, (tree, items)) in write.trees.iter().enumerate() {
            let Some(own) = self.trees.get_mut(tree.at()) else { continue };
            self.known.note_write(*tree);
            let first = own.note_queued(write, list, false);
            for (item, position) in items.iter().zip(first..).filter(|(it, _)| !it.is_empty()) {
                let indexed = own.point_to(&Key::new(*tree, item.key), position);
                if !self.checkpoints.is_empty() {
                    self.undo.push((*tree, Some(indexed)));
                }
            }
        }
    }

    pub fn checkpoint(&mut self) -> u32 {
        self.checkpoints.push(Checkpoint { undo: self.undo.len(), states: self.known.save() });
        self.depth()
    }

    pub fn revert(&mut self) -> Result<u32> {
        let Checkpoint { undo, states } = self.close_checkpoint(Op::Revert)?;
        self.fresh_items = self.fresh_items.saturating_sub(self.undo.len() - undo);
        for (tree, indexed) in self.undo.drain(undo..).rev() {
            self.trees[tree.at()].undo(indexed);
        }
        self.given_undo = self.given_undo.min(undo);
        self.known.revert_to(states);
        Ok(self.depth())
    }

    pub fn keep(&mut self) -> Result<u32> {
        self.close_checkpoint(Op::Keep)?;
        if self.checkpoints.is_empty() {
            self.undo.clear();
            self.given_undo = 0;
        }
        Ok(self.depth())
    }

    /// The keys that were written under the open checkpoints, since the last call.
    pub fn take_revertible_keys(&mut self) -> impl Iterator<Item = (TreeId, Field)> {
        let given = std::mem::replace(&mut self.given_undo, self.undo.len());
        let new = self.undo.iter().skip(given);
        new.filter_map(|&(tree, indexed)| Some((tree, self.trees[tree.at()].key_of(indexed?))))
    }

    /// Whether at least so many items are fresh, and no checkpoint can revert any of them.
    #[inline]
    pub fn has_settled(&self, items: usize) -> bool {
        let items = if self.holds_items_back { TreeDigest::MAX_STEPS as usize } else { items };
        self.fresh_items >= items && self.checkpoints.is_empty()
    }

    /// Queues all that is fresh, and then `op`, whose place in the queue it gives.
    pub fn queue_behind_all(&mut self, op: Op) -> usize {
        self.queue_fresh();
        self.queue.push(op);
        self.queue.len() - 1
    }

    /// The ops that bring the fork to the view's state.
    pub fn take_queue(&mut self) -> Vec<Op> {
        self.queue_fresh();
        std::mem::take(&mut self.queue)
    }

    /// The ops, if there have been any, before which the fork has keys that the view has reverted.
    /// Those that have been taken already are not given again.
    pub fn take_reverts(&mut self) -> Option<Vec<Op>> {
        std::mem::take(&mut self.has_queued_revert).then(|| std::mem::take(&mut self.queue))
    }

    /// Forgets every tree's items, which must all be queued and beyond any revert.
    pub fn take_written(&mut self) -> Vec<Items> {
        assert!(self.fresh_items == 0 && self.checkpoints.is_empty());
        self.holds_items_back = false;
        self.trees.iter_mut().map(std::mem::take).collect()
    }

    /// A copy for a dry run, with no checkpoint that it could revert.
    pub fn scratch_copy(&self) -> Self {
        Self { undo: Vec::new(), checkpoints: Vec::new(), queued_depth: 0, ..self.clone() }
    }

    pub fn revert_all(&mut self) {
        while !self.checkpoints.is_empty() && self.revert().is_ok() {}
    }

    fn queue_fresh(&mut self) {
        // For each tree, the items that come after the next checkpoint to queue.
        let mut later = vec![0; self.trees.len()];
        let mut counted =
            self.checkpoints.get(self.queued_depth).map_or(self.undo.len(), |it| it.undo);
        for (tree, _) in &self.undo[counted..] {
            later[tree.at()] += 1;
        }
        self.queue_items(&later);
        while self.queued_depth < self.checkpoints.len() {
            self.queue.push(Op::Checkpoint);
            self.queued_depth += 1;
            let end = self.checkpoints.get(self.queued_depth).map_or(self.undo.len(), |it| it.undo);
            for (tree, _) in &self.undo[counted..end] {
                later[tree.at()] -= 1;
            }
            counted = end;
            self.queue_items(&later);
        }
        assert_eq!(self.fresh_items, 0);
    }

    /// Queues each tree's fresh items but the last `kept`, as one write unless that is too large. A
    /// tree's state depends only on the order of its own items.
    fn queue_items(&mut self, kept: &[usize]) {
        let lists = self.trees.iter_mut().zip(kept).map(|(items, kept)| items.take_fresh(*kept));
        let trees = (0..).map(TreeId).zip(lists).filter(|(_, items)| !items.is_empty());
        let write = Write { trees: trees.collect() };
        match write.item_count() {
            0 => {}
            1..=MAX_ITEMS_PER_WRITE => self.queue_write(write.into()),
            _ => {
                for (tree, items) in write.trees {
                    let parts = match items.len() {
                        ..=MAX_ITEMS_PER_WRITE => vec![items],
                        _ => items.chunks(MAX_ITEMS_PER_WRITE).map(Vec::from).collect(),
                    };
                    for part in parts {
                        self.queue_write(Write { trees: vec![(tree, part)] }.into());
                    }
                }
            }
        }
    }

    fn queue_write(&mut self, write: Arc<Write>) {
        for (list, (tree, _)) in write.trees.iter().enumerate() {
            self.trees[tree.at()].note_queued(&write, list, true);
        }
        self.fresh_items -= write.item_count();
        self.queue.push(Op::Write(write));
    }

    fn close_checkpoint(&mut self, op: Op) -> Result<Checkpoint> {
        let none = || Code::NoCheckpoint.because("the view has no open checkpoint");
        let checkpoint = self.checkpoints.pop().ok_or_else(none)?;
        if self.queued_depth > self.checkpoints.len() {
            self.queued_depth -= 1;
            // It may overtake the fresh items: a keep changes no tree, and a revert drops them.
            self.has_queued_revert |= matches!(op, Op::Revert);
            self.queue.push(op);
        }
        Ok(checkpoint)
    }

    pub fn depth(&self) -> u32 {
        self.checkpoints.len() as u32
    }
}
