//! The newest value that generated blocks gave to each of the genesis's slots.

use crate::chain::{Advance, Chain, Link};
use crate::recipe::Origin;
use forkwood_trees::{BlockNumber, Field, LeafIndex, TreeId};
use rustc_hash::FxHashMap;

/// Bounds a process's memory to about 200 MB, and holds a thousand default blocks.
const MAX_SLOTS: usize = 7_000_000;

#[derive(Default)]
pub struct Updates {
    /// By leaf index: the newest block that wrote the slot, and the noise of its value.
    newest: FxHashMap<u64, (BlockNumber, u64)>,
    /// The newest block whose writes are unknown, which may have changed any slot.
    newest_unknown: BlockNumber,
    has_overflowed: bool,
}

impl Updates {
    /// Follows a change of the chain. Call it before `chain` takes the same advance.
    pub fn advance(&mut self, origin: &Origin, chain: &Chain, advance: &Advance) {
        if let Some(first) = advance.links.first()
            && chain.up_to(first.parent).is_empty()
        {
            self.newest_unknown = self.newest_unknown.max(first.parent);
        }
        for &Link { number, recipe, .. } in &advance.links {
            let Some(recipe) = recipe else {
                self.newest_unknown = self.newest_unknown.max(number);
                continue;
            };
            for (index, noise) in recipe.updates(origin) {
                let has_room = self.newest.len() < MAX_SLOTS;
                match self.newest.get_mut(&index.0) {
                    // A rewind announces old blocks again.
                    Some(newest) if newest.0 > number => {}
                    Some(newest) => *newest = (number, noise),
                    None if has_room => _ = self.newest.insert(index.0, (number, noise)),
                    None => self.has_overflowed = true,
                }
            }
        }
    }

    /// The value of a public slot in the last of these consecutive blocks, if it is known.
    pub fn value(&self, origin: &Origin, links: &[Link], index: LeafIndex) -> Option<Field> {
        let tree = TreeId::PUBLIC_DATA;
        let seeded = origin.seeded(TreeId::PUBLIC_DATA);
        if links.is_empty() {
            return None;
        }
        if index.0 >= seeded.size() {
            let (link, nth) = crate::chain::added_by(links, tree, index)?;
            let recipe = link.recipe.filter(|_| link.number > self.newest_unknown)?;
            return Some(recipe.new_value(origin, nth));
        }
        match self.newest.get(&index.0) {
            Some(&(block, noise)) => {
                let is_an_ancestor = links.binary_search_by_key(&block, |link| link.number).is_ok();
                (is_an_ancestor && block > self.newest_unknown).then(|| Field::from_noise(noise))
            }
            None if self.newest_unknown.0 > 0 || self.has_overflowed => None,
            None => Some(seeded.leaf(index).value),
        }
    }
}
