//! Which trees' keys go to the holders of a wide copy as only their first bytes.
//!
//! A holder then looks for the low leaf of the largest key that starts so. That is the key's own
//! unless another starts alike, and the asker checks the leaf's link. A key that no leaf proves is
//! asked for again, whole. That takes another round, so a tree where it is common goes without.

use crate::round::{MAX_TREES, Trees};
use forkwood_trees::TreeId;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// At most one round in so many has to be followed by another.
const ROUNDS_PER_FAILURE: u32 = 64;
/// A rare failure changes nothing.
const MOST_DEBT: u32 = 2 * ROUNDS_PER_FAILURE;

/// By tree, the rounds that have yet to make up for its failures.
#[derive(Default)]
pub(crate) struct ShortKeys([AtomicU32; MAX_TREES]);

impl ShortKeys {
    /// Those of a new round's `trees` whose keys it should shorten.
    pub fn choose(&self, trees: impl Iterator<Item = TreeId>) -> Trees {
        let pay = |tree: &TreeId| {
            let debt = self.0[tree.at()].fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1));
            debt.unwrap_or(0) < MOST_DEBT
        };
        trees.filter(pay).collect()
    }

    pub fn note_failure(&self, tree: TreeId) {
        self.0[tree.at()].fetch_add(ROUNDS_PER_FAILURE, Relaxed);
    }
}

#[test]
fn a_tree_whose_short_keys_always_fail_seldom_has_them() {
    let (short_keys, [alike, random]) = (ShortKeys::default(), [TreeId(1), TreeId(2)]);
    let mut failures = 0;
    for round in 0..6400 {
        let chosen = short_keys.choose([alike, random].into_iter());
        assert!(chosen.contains(random));
        if round % 100 == 0 {
            short_keys.note_failure(random);
        }
        if chosen.contains(alike) {
            short_keys.note_failure(alike);
            failures += 1;
        }
    }
    assert!((100..104).contains(&failures), "{failures}");
}
