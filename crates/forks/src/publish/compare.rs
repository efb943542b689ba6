//! Comparing a fork with a published block's steps, before those have been run.

use crate::trail::Cursor;
use crate::view::{View, steps_by_tree};
use forkwood_sched::TimeSlice;
use forkwood_trees::{Item, TreeKind, TreeSpec, Write};
use forkwood_witness::steps::{Step, StepReader};

const STEPS_PER_SLICE: usize = 2048;

/// Whether the view's steps, and then those of `writes`, are the `encoded` ones as far as both go.
pub(super) async fn goes_along<'a>(
    view: &View,
    writes: impl Iterator<Item = &'a Write> + Clone,
    encoded: &[u8],
) -> bool {
    let Some(trees) = steps_by_tree(&view.block.forest.genesis, encoded) else { return false };
    for (cursor, bytes) in view.cursors.iter().zip(trees) {
        let spec = &view.block.forest.genesis.trees[cursor.tree.at()];
        let mut lists = Vec::new();
        for write in writes.clone() {
            lists.extend(write.trees.iter().filter(|it| it.0 == cursor.tree).map(|it| &it.1[..]));
        }
        if !tree_goes_along(cursor, lists, Published::new(spec, bytes)).await {
            return false;
        }
    }
    true
}

async fn tree_goes_along(cursor: &Cursor, lists: Vec<&[Item]>, mut rest: Published<'_>) -> bool {
    let mut time_slice = TimeSlice::new();
    for start in (0..cursor.count).step_by(STEPS_PER_SLICE) {
        time_slice.yield_if_due().await;
        let numbers = start..cursor.count.min(start + STEPS_PER_SLICE as u32);
        if !rest.goes_on_with(cursor.steps(numbers).iter()) {
            return false;
        }
    }
    // A map skips the empty items, and the other trees take them for padding.
    let is_map = rest.kind == TreeKind::IndexedMap;
    for list in lists {
        for items in list.chunks(STEPS_PER_SLICE) {
            time_slice.yield_if_due().await;
            if !rest.goes_on_with(items.iter().filter(|item| !(is_map && item.is_empty()))) {
                return false;
            }
        }
    }
    true
}

/// One tree's encoded steps, one at a time. Damaged bytes end them, and fail their run.
struct Published<'a> {
    kind: TreeKind,
    bytes: &'a [u8],
    reader: Option<StepReader>,
    padding: u32,
}

impl<'a> Published<'a> {
    fn new(spec: &TreeSpec, mut bytes: &'a [u8]) -> Self {
        let reader = StepReader::start(spec, &mut bytes).ok();
        Self { kind: spec.kind, bytes, reader, padding: 0 }
    }

    fn goes_on_with<'s>(&mut self, steps: impl Iterator<Item = &'s Item>) -> bool {
        steps.zip(self).all(|(own, published)| *own == published)
    }
}

impl Iterator for Published<'_> {
    type Item = Item;

    fn next(&mut self) -> Option<Item> {
        while self.padding == 0 {
            match self.reader.as_mut()?.next(&mut self.bytes) {
                Ok(Some(Step::Item(item))) => return Some(item),
                Ok(Some(Step::Padding(positions))) => self.padding = positions,
                Ok(None) | Err(_) => self.reader = None,
            }
        }
        self.padding -= 1;
        Some(Item::EMPTY)
    }
}
