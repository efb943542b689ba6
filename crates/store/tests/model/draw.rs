//! Seeded geneses and operations, aimed at what a view holds and at what other views wrote.

use crate::naive::{State, Tree};
use crate::shapes::{KeyShape, Keys};
use forkwood_trees::{Field, Genesis, Item, LeafIndex, Op, Read, TreeId, TreeKind, TreeSpec};
use forkwood_trees::{HashFunction, WitnessKind, Write};
use rand::{Rng, seq::IndexedRandom};
use std::collections::HashSet;

pub const FIRST_WIDE_SEED: u64 = 1_000_000;

pub struct Draw {
    /// That of the geneses which it draws.
    hash: HashFunction,
    keys: Keys,
    /// Every key so far, whichever view it went to.
    seen: Vec<Field>,
    /// Whether writes are mostly padding.
    pub padded: bool,
}

impl Draw {
    /// Consecutive seeds go through every key shape.
    pub fn new(seed: u64) -> Self {
        let shape = KeyShape::ALL[seed as usize % KeyShape::ALL.len()];
        // Each shape meets each hash in turn.
        let wide = HashFunction::ALL[1 + (seed + seed / 6) as usize % 3];
        let hash = if seed < FIRST_WIDE_SEED { HashFunction::Poseidon2 } else { wide };
        Self { hash, keys: shape.keys(seed), seen: vec![Field::ZERO], padded: false }
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.keys.rng.random_range(0..bound)
    }

    pub fn chance(&mut self, percent: usize) -> bool {
        self.below(100) < percent
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.keys.rng).unwrap()
    }

    /// A tree of each kind and one more, some so low that they fill.
    pub fn genesis(&mut self) -> Genesis {
        if self.hash != HashFunction::Poseidon2 {
            self.keys.widen();
        }
        let kinds = [TreeKind::AppendOnly, TreeKind::IndexedSet, TreeKind::IndexedMap];
        let kinds = kinds.into_iter().chain([self.pick(&kinds)]);
        let tree = |(number, kind): (usize, TreeKind)| {
            let height = self.pick(&[4, 5, 6, 8, 9, 10, 12, 20, 52]);
            let height = if self.padded { height.max(11) } else { height };
            let least = if kind.is_indexed() { 2 } else { 0 };
            let prefill =
                self.pick(&[0_u64, 1, 3, 4, 5, 15, 16, 17, 128]).clamp(least, 1 << height);
            let leaves = (1..=prefill.saturating_sub(1).min(self.pick(&[0, 3]))).map(|n| Item {
                key: Field::from(500 * n),
                value: Field::from(if kind == TreeKind::IndexedMap { n } else { 0 }),
            });
            TreeSpec {
                name: format!("tree{number}"),
                kind,
                height,
                leaves: leaves.collect(),
                hash: self.hash,
                node_separator: self.pick(&[None, Some(0), Some(2_982_624_097)]),
                leaf_separator: self.pick(&[None, Some(7)]).filter(|_| kind.is_indexed()),
                prefill,
            }
        };
        Genesis {
            name: "drawn".into(),
            trees: kinds.enumerate().map(tree).collect(),
            ..Genesis::default()
        }
    }

    /// Any operation, now and then one that must be refused.
    pub fn op(&mut self, state: &State) -> Op {
        match self.below(100) {
            0..30 => self.write(state, 12).into(),
            30..40 => self.insert(state, 6),
            40..46 => Op::Checkpoint,
            46..50 => Op::Revert,
            50..53 => Op::Keep,
            _ => self.read(state).into(),
        }
    }

    pub fn write(&mut self, state: &State, most: usize) -> Write {
        let part = |draw: &mut Self| {
            let (id, tree) = draw.tree(state);
            let count = draw.below(most + 1);
            (id, draw.items(tree, count))
        };
        Write { trees: (0..self.below(4)).map(|_| part(self)).collect() }
    }

    pub fn insert(&mut self, state: &State, most: usize) -> Op {
        let (id, tree) = self.tree(state);
        let subtree_height = self.pick(&[0, 2, 3, tree.spec.height, tree.spec.height + 1, 1, 1]);
        let witness = self.pick(&[WitnessKind::Sequential, WitnessKind::Batch { subtree_height }]);
        let count = self.below(most + 1);
        Op::Insert { tree: id, items: self.items(tree, count), witness }
    }

    /// Mostly acceptable, but one list in twenty may have any fault.
    fn items(&mut self, tree: &Tree, count: usize) -> Vec<Item> {
        if self.padded && self.chance(70) {
            return self.padded_items(tree, count.div_ceil(4));
        }
        if self.chance(95) {
            return self.sound_items(tree, count, true);
        }
        let item = |draw: &mut Self| {
            let has_value = tree.spec.kind == TreeKind::IndexedMap || draw.chance(5);
            Item { key: draw.any_key(tree), value: Field::from(u64::from(has_value)) }
        };
        (0..count).map(|_| item(self)).collect()
    }

    /// Short lists of items, each padded to a boundary as Aztec pads a transaction, or far past
    /// one.
    pub fn padded_items(&mut self, tree: &Tree, lists: usize) -> Vec<Item> {
        let mut real = self.sound_items(tree, 24 * lists, false).into_iter();
        let mut items = Vec::new();
        for list in 0..lists {
            items.extend(real.by_ref().take(self.pick(&[0, 0, 1, 2, 2, 4, 5, 8, 9, 16, 17, 24])));
            let end = tree.leaves.len() + items.len();
            let padding = match self.below(40) {
                0 => self.below(700),
                1..4 => self.below(70),
                // So that a block can end among the first leaves of a tile, and the next pad it.
                4..14 if list + 1 == lists => 0,
                _ => 64 - end % 64,
            };
            items.resize(items.len() + padding, Item::EMPTY);
        }
        items
    }

    /// New keys, padding and, where the tree allows them, updates and repeats.
    pub fn sound_items(&mut self, tree: &Tree, count: usize, repeats: bool) -> Vec<Item> {
        let (is_set, mut taken) = (tree.spec.kind == TreeKind::IndexedSet, HashSet::new());
        let mut items = Vec::new();
        // A map takes the empty item only while its slot 0 is 0.
        let mut pads = tree.leaves.first().is_none_or(|leaf| leaf.value == Field::ZERO);
        while items.len() < count {
            let key = if self.chance(60) { self.new_key() } else { self.any_key(tree) };
            // Few values, so that a slot is often written back as it was.
            let value = if tree.spec.kind == TreeKind::IndexedMap { self.below(3) } else { 0 };
            let allowed = taken.insert(key) || (repeats && !is_set);
            if self.chance(8) {
                items.extend(pads.then_some(Item::EMPTY));
            } else if allowed && !(is_set && tree.listed.contains_key(&key)) {
                let item = Item { key, value: Field::from(value as u64) };
                pads &= key != Field::ZERO || value == 0;
                items.extend((pads || item != Item::EMPTY).then_some(item));
            }
        }
        items
    }

    pub fn read(&mut self, state: &State) -> Read {
        let (id, tree) = self.tree(state);
        match self.below(23) {
            19..22 => {
                let count = if self.below(100) == 0 { 1100 } else { self.below(5) };
                let keys = (0..count).map(|_| self.any_key(tree)).collect();
                match self.chance(40) {
                    true => Read::Values { tree: id, keys },
                    false if self.chance(30) => Read::Multiproof { tree: id, keys },
                    false => Read::Get { tree: id, keys, paths: self.chance(50) },
                }
            }
            0..2 => Read::Roots,
            2 => Read::Sizes,
            3..6 => Read::Leaf { tree: id, index: self.index(tree) },
            6..10 => Read::Path { tree: id, index: self.index(tree) },
            10..15 => Read::LowLeaf { tree: id, key: self.any_key(tree) },
            15..19 => {
                let values = (0..self.below(5)).map(|_| self.any_key(tree)).collect();
                let from = if self.chance(50) { LeafIndex(0) } else { self.index(tree) };
                Read::Find { tree: id, values, from }
            }
            _ => {
                let indices = (0..self.below(4)).map(|_| self.index(tree)).collect();
                Read::LeafBlock { tree: id, indices }
            }
        }
    }

    pub fn reads(&mut self, state: &State, count: usize) -> Vec<Read> {
        (0..count).map(|_| self.read(state)).collect()
    }

    /// A tree and, rarely, an id that is not its own but no tree's.
    fn tree<'a>(&mut self, state: &'a State) -> (TreeId, &'a Tree) {
        let at = self.below(state.trees.len());
        let id = if self.below(200) == 0 { state.trees.len() } else { at };
        (TreeId(id as u8), &state.trees[at])
    }

    fn index(&mut self, tree: &Tree) -> LeafIndex {
        let (size, end) = (tree.leaves.len(), 1_u64 << tree.spec.height);
        LeafIndex(match self.below(20) {
            0 => self.pick(&[0, end / 2, end - 1, end, u64::MAX]),
            1 => self.keys.rng.random_range(0..end),
            2..8 => (size + 4).saturating_sub(self.below(24)) as u64,
            _ => self.below(size + 1) as u64,
        })
    }

    fn new_key(&mut self) -> Field {
        self.seen.push(self.keys.draw());
        self.seen[self.seen.len() - 1]
    }

    fn any_key(&mut self, tree: &Tree) -> Field {
        let own = tree.leaves.choose(&mut self.keys.rng).map_or(Field::ZERO, |leaf| leaf.key);
        let (recent, any) = (self.seen.len().saturating_sub(1 + self.below(40)), self.seen.len());
        match self.below(20) {
            0 => Field::ZERO,
            1..9 => own,
            9..12 => self.keys.near(own),
            12..16 => self.seen[recent],
            _ => self.seen[self.keys.rng.random_range(0..any)],
        }
    }
}
