//! The generated leaves of a seeded genesis, as pure functions of the seed.
//!
//! The key space above the prefill is cut into equal strata, and the key of *rank* `r` is a random
//! point of stratum `r`, so ranks are in key order. A permutation scatters ranks over leaf
//! indices, as if the keys had arrived in random order. Any leaf, its link and the low leaf of any
//! key therefore take constant time, and no state is needed to load, query or check a tree.
//!
//! Every hash gets the same leaves, so they are all in Poseidon2's field.

use crate::{Code, Field, Genesis, Leaf, LeafIndex, Result, Seed, TreeId, TreeKind};
use std::ops::Range;

/// The trees that a seed fills, by name, and the fifths of its leaves that each takes.
const FIFTHS: [(&str, u64); 3] = [("notes", 2), ("nullifiers", 2), ("public_data", 1)];
const FEISTEL_ROUNDS: u64 = 4;

impl Field {
    /// The first word of the modulus: any value with a smaller one is in the field.
    pub const FIRST_WORD_LIMIT: u64 = 0x3064_4e72_e131_a029;

    /// The field with this first word, below [`Field::FIRST_WORD_LIMIT`], and the rest from
    /// `noise`.
    #[inline]
    pub fn scattered(first_word: u64, noise: u64) -> Self {
        debug_assert!(first_word < Self::FIRST_WORD_LIMIT);
        let words = [first_word, mix(noise, 1), mix(noise, 2), mix(noise, 3)];
        let mut bytes = [0; 32];
        bytes.copy_from_slice(words.map(u64::to_be_bytes).as_flattened());
        Self(bytes)
    }

    /// A field that looks uniformly random and depends only on `noise`.
    #[inline]
    pub fn from_noise(noise: u64) -> Self {
        Self::scattered(below(mix(noise, 0), Self::FIRST_WORD_LIMIT), noise)
    }
}

/// The `n`th number of the SplitMix64 stream `stream`. Not for secrets.
#[inline]
pub fn mix(stream: u64, n: u64) -> u64 {
    let x = stream.wrapping_add(n.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    let x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}

/// Scales a random word to `0..bound`.
#[inline]
pub fn below(noise: u64, bound: u64) -> u64 {
    ((u128::from(noise) * u128::from(bound)) >> 64) as u64
}

impl Seed {
    /// How many leaves this seed generates in the tree of that name.
    pub fn leaves_in(&self, tree_name: &str) -> u64 {
        let boundary = |fifths: u64| (u128::from(self.leaves) * u128::from(fifths) / 5) as u64;
        let mut before = 0;
        for (name, fifths) in FIFTHS {
            if name == tree_name {
                return boundary(before + fifths) - boundary(before);
            }
            before += fifths;
        }
        0
    }
}

/// One tree at block 0: its prefill, then its generated leaves, if the genesis has a seed.
#[derive(Clone, Debug)]
pub struct SeededTree {
    kind: TreeKind,
    prefilled: Vec<Leaf>,
    generated: u64,
    key_stream: u64,
    value_stream: u64,
    /// The first words of rank `r` are `first_word + r * stratum ..`, `stratum` of them.
    first_word: u64,
    stratum: u64,
    ranks: Permutation,
}

impl SeededTree {
    /// Refuses a seed that the genesis has no trees or no room for.
    pub fn new(genesis: &Genesis, tree: TreeId) -> Result<Self> {
        let spec = genesis.tree(tree)?;
        let seed = genesis.seed.unwrap_or(Seed { seed: 0, leaves: 0 });
        if seed.leaves > 0 {
            FIFTHS.iter().try_for_each(|(name, _)| genesis.tree_named(name).map(drop))?;
        }
        let generated = seed.leaves_in(&spec.name);
        let prefilled = spec.prefilled_leaves();
        let largest = prefilled.last().filter(|_| spec.kind.is_indexed());
        let first_word = largest.map_or(0, |leaf| leaf.key.word(0)).saturating_add(1);
        let stratum = Field::FIRST_WORD_LIMIT.saturating_sub(first_word) / generated.max(1);
        if generated > spec.capacity() - spec.prefill || (generated > 0 && stratum == 0) {
            let message = format!("tree {:?} has no room for {generated} seeded leaves", spec.name);
            return Err(Code::InvalidArgument.because(message));
        }
        let stream = |n| mix(mix(mix(seed.seed, 0), tree.0.into()), n);
        let mut seeded = Self {
            kind: spec.kind,
            prefilled,
            generated,
            key_stream: stream(0),
            value_stream: stream(1),
            first_word,
            stratum,
            ranks: Permutation::new(generated, stream(2)),
        };
        if spec.kind.is_indexed() {
            let link = seeded.link_to(0);
            let last = seeded.prefilled.last_mut().expect("an indexed tree has a prefill");
            (last.next_key, last.next_index) = link;
        }
        Ok(seeded)
    }

    /// The tree's size at block 0, prefill included.
    #[inline]
    pub fn size(&self) -> u64 {
        self.prefill() + self.generated
    }

    /// How many leaves the genesis file puts before the generated ones.
    #[inline]
    pub fn prefill(&self) -> u64 {
        self.prefilled.len() as u64
    }

    /// The leaf at an index below the size, linked if the tree is indexed.
    #[inline]
    pub fn leaf(&self, index: LeafIndex) -> Leaf {
        let Some(place) = index.0.checked_sub(self.prefill()) else {
            return self.prefilled[index.0 as usize];
        };
        let rank = self.ranks.inverse(place);
        let mut leaf = Leaf { key: self.key_of(rank), ..Leaf::EMPTY };
        if self.kind.is_indexed() {
            (leaf.next_key, leaf.next_index) = self.link_to(rank + 1);
        }
        if self.kind == TreeKind::IndexedMap {
            leaf.value = Field::from_noise(mix(self.value_stream, rank));
        }
        leaf
    }

    /// [`SeededTree::leaf`]'s key (in an append-only tree, the whole leaf), at half the cost.
    #[inline]
    pub fn key(&self, index: LeafIndex) -> Field {
        match index.0.checked_sub(self.prefill()) {
            Some(place) => self.key_of(self.ranks.inverse(place)),
            None => self.prefilled[index.0 as usize].key,
        }
    }

    /// The leaves of these indices, as far as the size.
    pub fn leaves(&self, indices: Range<u64>) -> impl Iterator<Item = Leaf> {
        (indices.start..indices.end.min(self.size())).map(|index| self.leaf(LeafIndex(index)))
    }

    /// The keys at these places of `0..size()` in ascending key order, with their indices.
    ///
    /// The prefill comes first, as it is. In an indexed tree that is its sorted place. In an
    /// append-only tree it is not, so only the places from [`SeededTree::prefill`] on are sorted.
    pub fn sorted(&self, places: Range<u64>) -> impl Iterator<Item = (Field, LeafIndex)> {
        (places.start..places.end.min(self.size())).map(|place| {
            match place.checked_sub(self.prefill()) {
                Some(rank) => self.link_to(rank),
                None => (self.prefilled[place as usize].key, LeafIndex(place)),
            }
        })
    }

    /// The largest key that is at most `key`, and its index. An indexed tree always has one.
    pub fn low_leaf(&self, key: &Field) -> Option<(Field, LeafIndex)> {
        let generated = self.low_rank(key).map(|rank| self.link_to(rank));
        let prefilled = || {
            let places = (0..).zip(&self.prefilled).filter(|(_, leaf)| leaf.key <= *key);
            // Of equal values, the lowest index.
            let best = places.max_by_key(|&(at, leaf)| (leaf.key, std::cmp::Reverse::<u64>(at)));
            best.map(|(at, leaf)| (leaf.key, LeafIndex(at)))
        };
        if self.kind.is_indexed() {
            generated.or_else(prefilled)
        } else {
            generated.max(prefilled())
        }
    }

    fn low_rank(&self, key: &Field) -> Option<u64> {
        let last = self.generated.checked_sub(1)?;
        let rank = (key.word(0).checked_sub(self.first_word)? / self.stratum).min(last);
        if self.key_of(rank) <= *key { Some(rank) } else { rank.checked_sub(1) }
    }

    #[inline]
    fn key_of(&self, rank: u64) -> Field {
        let noise = mix(self.key_stream, rank);
        Field::scattered(self.first_word + rank * self.stratum + below(noise, self.stratum), noise)
    }

    /// The key of this rank and its index, or past the last rank the end of the list.
    #[inline]
    fn link_to(&self, rank: u64) -> (Field, LeafIndex) {
        if rank == self.generated {
            return Default::default();
        }
        (self.key_of(rank), LeafIndex(self.prefill() + self.ranks.forward(rank)))
    }
}

/// A seeded bijection of `0..count`: a Feistel network on the smallest square that holds it,
/// applied again while the result is outside.
#[derive(Clone, Debug)]
struct Permutation {
    count: u64,
    side: u64,
    stream: u64,
}

impl Permutation {
    fn new(count: u64, stream: u64) -> Self {
        Self { count, side: count.saturating_sub(1).isqrt() + 1, stream }
    }

    #[inline]
    fn forward(&self, x: u64) -> u64 {
        self.walk(x, |(left, right), round| (right, self.add(left, self.offset(round, right))))
    }

    #[inline]
    fn inverse(&self, x: u64) -> u64 {
        self.walk(x, |(left, right), round| {
            let offset = self.offset(FEISTEL_ROUNDS - 1 - round, left);
            (self.add(right, self.side - offset), left)
        })
    }

    #[inline]
    fn walk(&self, x: u64, round: impl Fn((u64, u64), u64) -> (u64, u64)) -> u64 {
        assert!(x < self.count, "{x} is past the {} generated leaves", self.count);
        let mut halves = (x / self.side, x % self.side);
        loop {
            halves = (0..FEISTEL_ROUNDS).fold(halves, &round);
            let x = halves.0 * self.side + halves.1;
            if x < self.count {
                return x;
            }
        }
    }

    #[inline]
    fn offset(&self, round: u64, half: u64) -> u64 {
        below(mix(self.stream, half * FEISTEL_ROUNDS + round), self.side)
    }

    #[inline]
    fn add(&self, a: u64, b: u64) -> u64 {
        if a + b >= self.side { a + b - self.side } else { a + b }
    }
}
