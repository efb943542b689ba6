//! A sample of a published block's keys, which comes with its announcement. It tells a server
//! whether a fork is retracing that block before the server has the block's steps.

use crate::forest::coming_leaves::fingerprint;
use crate::trail::{Change, Cursor};
use crate::view::View;
use forkwood_transfer::peers::publication::Sketch;
use forkwood_trees::Write;

/// The sample has a key for every so many steps, from the first on.
pub(super) const STEPS_PER_SAMPLE: usize = 128;

pub(super) async fn of(view: &View) -> Sketch {
    let mut trees = Vec::new();
    for cursor in &view.cursors {
        let changes = match view.block.hasher(cursor.tree).kind().is_indexed() {
            true => cursor.changes(0).await,
            false => Vec::new(),
        };
        let samples = changes.iter().filter_map(Change::step).step_by(STEPS_PER_SAMPLE);
        trees.push(samples.map(|step| fingerprint(&step.key)).collect());
    }
    Sketch(trees)
}

/// How many of the sampled keys `writes` would take next, each at its own step. It is 0 if they
/// would take another key at any such step.
pub(super) fn matches<'a>(
    sketch: &Sketch,
    view: &View,
    writes: impl Iterator<Item = &'a Write> + Clone,
) -> usize {
    let mut matches = 0;
    for (cursor, samples) in view.cursors.iter().zip(&sketch.0).filter(|(_, it)| !it.is_empty()) {
        let taken = keyed_steps(view, cursor);
        let lists = writes.clone().flat_map(|write| &write.trees);
        let items = lists.filter(|(tree, _)| *tree == cursor.tree).flat_map(|(_, items)| items);
        let next = taken.div_ceil(STEPS_PER_SAMPLE);
        let steps = items.filter(|item| !item.is_empty());
        let sampled = steps.skip(next * STEPS_PER_SAMPLE - taken).step_by(STEPS_PER_SAMPLE);
        for (step, sample) in sampled.zip(samples.iter().skip(next)) {
            if fingerprint(&step.key) != *sample {
                return 0;
            }
            matches += 1;
        }
    }
    matches
}

/// Counts the cursor's steps that are not padding. In an indexed tree a new key makes two changes,
/// and any other step but padding makes one.
fn keyed_steps(view: &View, cursor: &Cursor) -> usize {
    let added = cursor.size - view.block.size(cursor.tree) - u64::from(cursor.padding());
    (u64::from(cursor.change_count()) - added) as usize
}
