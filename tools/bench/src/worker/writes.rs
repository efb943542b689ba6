//! A block's writes, made once for all of a process's clients that execute the block.
//!
//! Real validators each have a machine. Here hundreds share one, and wait for each other's turns.

use crate::recipe::{Origin, Recipe};
use forkwood_trees::{Field, TreeId, Write};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

/// Clients that cut the block in many ways would otherwise keep a copy of it for each.
const MAX_KEPT_ITEMS: usize = 1 << 20;

pub struct BlockWrites {
    pub recipe: Recipe,
    origin: Arc<Origin>,
    kept: RwLock<Kept>,
    /// For each public slot, the transactions that write it, ascending, with their values.
    slots: OnceLock<FxHashMap<Field, Vec<(u64, Field)>>>,
}

#[derive(Default)]
struct Kept {
    writes: FxHashMap<Range<u64>, Arc<Write>>,
    items: usize,
}

impl BlockWrites {
    pub fn new(origin: Arc<Origin>, recipe: Recipe) -> Self {
        Self { recipe, origin, kept: RwLock::default(), slots: OnceLock::new() }
    }

    /// [`Recipe::write`] of these transactions.
    pub fn of(&self, txs: Range<u64>) -> Arc<Write> {
        if let Some(write) = self.kept.read().writes.get(&txs) {
            return write.clone();
        }
        let write = Arc::new(self.recipe.write(&self.origin, txs.clone()));
        let mut kept = self.kept.write();
        if kept.items < MAX_KEPT_ITEMS && kept.writes.insert(txs, write.clone()).is_none() {
            kept.items += write.item_count();
        }
        write
    }

    /// What the first `txs` transactions last wrote to a public slot.
    pub fn value(&self, slot: &Field, txs: u64) -> Option<Field> {
        let versions = self.slots.get_or_init(|| self.index_slots()).get(slot)?;
        let written = versions.partition_point(|(tx, _)| *tx < txs);
        versions[..written].last().map(|(_, value)| *value)
    }

    fn index_slots(&self) -> FxHashMap<Field, Vec<(u64, Field)>> {
        let mut slots = FxHashMap::<_, Vec<_>>::default();
        for tx in 0..self.recipe.txs {
            for item in self.recipe.items(&self.origin, TreeId::PUBLIC_DATA, tx..tx + 1) {
                slots.entry(item.key).or_default().push((tx, item.value));
            }
        }
        slots
    }
}

#[test]
fn a_slot_has_the_value_of_the_last_write_so_far() {
    use crate::{Workload, rng::SeededRng};
    use forkwood_trees::{BlockNumber, Genesis, Seed};

    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 500 }), ..Genesis::default() };
    let origin = Arc::new(Origin::new(&genesis).unwrap());
    let recipe = Recipe::new(&Workload::default(), BlockNumber(0), &mut SeededRng::new(1));
    let writes = BlockWrites::new(origin, recipe);
    let mut values = FxHashMap::default();
    for first in (0..540).step_by(27) {
        let write = writes.of(first..first + 27);
        let (_, items) = write.trees.iter().find(|(tree, _)| *tree == TreeId::PUBLIC_DATA).unwrap();
        for item in items {
            assert_eq!(writes.value(&item.key, first), values.get(&item.key).copied());
        }
        values.extend(items.iter().map(|item| (item.key, item.value)));
    }
    assert!(values.len() < 540, "some slots are written twice");
}
