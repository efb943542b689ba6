//! The keys and the blocks that both stores get.

use anyhow::Result;
use forkwood_store::load::LeafSource;
use forkwood_trees::seed::{SeededTree, below, mix};
use forkwood_trees::{Field, Genesis, HashFunction, Item, Leaf, LeafIndex, Seed, TreeId};
use std::{collections::HashSet, ops::Range};

/// The first keys and their values: a seeded map, in random order of arrival.
pub struct Keys(SeededTree);

/// A seed's keys fill a fifth of all words, which would make a trie deeper. This spreads them out.
fn stretched(key: Field) -> Field {
    let mut bytes = key.to_bytes();
    bytes[..8].copy_from_slice(&(5 * key.word(0)).to_be_bytes());
    Field::new(bytes)
}

impl Keys {
    pub fn new(count: u64) -> Result<Self> {
        // The map gets a fifth of a seed's leaves.
        let genesis =
            Genesis { seed: Some(Seed { seed: 1, leaves: 5 * count }), ..Genesis::default() };
        Ok(Self(SeededTree::new(&genesis, TreeId::PUBLIC_DATA)?))
    }

    /// One map, which the keys fill.
    pub fn genesis() -> Genesis {
        let whole = Genesis::default().with_hash(HashFunction::Blake3);
        Genesis { trees: vec![whole.trees[TreeId::PUBLIC_DATA.at()].clone()], ..whole }
    }

    /// The places of the generated keys, in their order.
    pub fn places(&self) -> Range<u64> {
        self.0.prefill()..self.0.size()
    }

    /// The items at these places, by ascending key.
    pub fn ascending(&self, places: Range<u64>) -> impl Iterator<Item = Item> {
        let item = |(key, index)| Item { key: stretched(key), value: self.0.leaf(index).value };
        self.0.sorted(places).map(item)
    }

    /// So many different keys with new values. The updated ones follow Zipf's law with the exponent
    /// 1, and the busy ones are scattered over the leaves and over the keys.
    pub fn block(&self, stream: u64, updates: usize, inserts: usize) -> Vec<Item> {
        let (count, mut noise) =
            (self.places().end - self.places().start, (0..).map(|n| mix(stream, n)));
        let mut noise = || noise.next().expect("it has no end");
        let (mut items, mut taken) = (Vec::new(), HashSet::new());
        while items.len() < updates + inserts {
            let key = if items.len() < updates {
                let rank = (count as f64).powf(noise() as f64 / u64::MAX as f64) as u64;
                self.0.key(LeafIndex(self.0.prefill() + below(mix(0, rank), count)))
            } else {
                Field::from_noise(noise())
            };
            if taken.insert(key) {
                items.push(Item { key: stretched(key), value: Field::from_noise(noise()) });
            }
        }
        items
    }
}

impl LeafSource for Keys {
    fn size(&self, _: TreeId) -> u64 {
        self.0.size()
    }

    fn leaves(&self, _: TreeId, indices: Range<u64>) -> forkwood_trees::Result<Vec<Leaf>> {
        let stretch =
            |it: Leaf| Leaf { key: stretched(it.key), next_key: stretched(it.next_key), ..it };
        Ok(self.0.leaves(indices).map(stretch).collect())
    }

    fn sorted_from(&self, _: TreeId) -> u64 {
        self.0.prefill()
    }

    fn sorted(&self, _: TreeId, places: Range<u64>) -> Vec<(Field, LeafIndex)> {
        self.0.sorted(places).map(|(key, index)| (stretched(key), index)).collect()
    }
}
