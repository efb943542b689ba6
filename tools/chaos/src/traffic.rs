//! Seeded operations, shaped to meet each other: reads find earlier keys, and some writes clash.

use forkwood_trees::{
    Field, HashFunction, Item, LeafIndex, Op, Read, TreeId, TreeState, WitnessKind, Write,
    seed::mix,
};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// Public slots that all blocks keep rewriting.
const HOT_SLOTS: u64 = 64;
/// More new keys than any one block takes.
const KEYS_PER_PLAN: u64 = 1 << 24;
const INDEXED: [TreeId; 2] = [TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];

/// A transaction whose writes depend on what it reads.
#[derive(Clone, Copy)]
pub struct Transfer {
    pub from: Field,
    pub to: Field,
    /// Sometimes one that is spent.
    pub nullifier: Field,
    pub value: Field,
}

pub struct Traffic {
    pub rng: StdRng,
    seed: u64,
    /// Whether keys and values take all 32 bytes.
    is_wide: bool,
    /// Which keys are new. Plans with smaller numbers have probably been run.
    plan: u64,
    keys_taken: u64,
    keys_to_read: Vec<Field>,
}

impl Traffic {
    pub fn new(seed: u64, plan: u64) -> Self {
        Self::for_hash(HashFunction::default(), seed, plan)
    }

    pub fn for_hash(hash: HashFunction, seed: u64, plan: u64) -> Self {
        let is_wide = hash.takes(&Field::new([0xff; 32]));
        let rng = StdRng::seed_from_u64(mix(seed, plan));
        Self { rng, seed, is_wide, plan, keys_taken: 0, keys_to_read: Vec::new() }
    }

    /// The changes of one block of about `txs` transactions.
    pub fn block(&mut self, txs: u64) -> Vec<Op> {
        let (mut changes, mut left) = (Vec::new(), txs);
        while left > 0 {
            let count = self.rng.random_range(1..=left.min(2 + txs / 4));
            left -= count;
            match self.rng.random_range(0..20) {
                0..=1 => changes.push(self.insert(count.min(8))),
                2..=3 => changes.extend([Op::Checkpoint, self.write(count), Op::Revert]),
                4 => changes.extend([Op::Checkpoint, self.write(count)]),
                5 => changes.extend([self.write(count), Op::Keep]),
                6 => changes.extend([self.write(count), Op::Revert]),
                _ => changes.push(self.write(count)),
            }
        }
        changes
    }

    pub fn write(&mut self, txs: u64) -> Op {
        let mut write = Write::default();
        for (tree, count) in [(0, 2 * txs), (1, 2 * txs), (2, txs), (3, 1), (4, 1)] {
            // Without nullifiers, nothing but the server stops a write from applying twice.
            if self.rng.random_ratio(if tree < 3 { 4 } else { 1 }, 5) {
                write = write.with(TreeId(tree), self.items(TreeId(tree), count));
            }
        }
        write.into()
    }

    pub fn transfer(&mut self) -> Transfer {
        Transfer {
            from: self.key_to_read(),
            to: self.hot_slot(),
            nullifier: if self.rng.random() { self.old_key() } else { self.new_key() },
            value: Field::from(self.rng.random::<u64>()),
        }
    }

    fn insert(&mut self, count: u64) -> Op {
        let tree = INDEXED[self.rng.random_range(0..2)];
        let batch = WitnessKind::Batch { subtree_height: self.rng.random_range(0..6) };
        let witness = if self.rng.random() { batch } else { WitnessKind::Sequential };
        Op::Insert { tree, items: self.items(tree, count), witness }
    }

    fn items(&mut self, tree: TreeId, count: u64) -> Vec<Item> {
        let repeat_at = self.rng.random_ratio(1, 8).then(|| self.rng.random_range(0..count));
        let item = |at| {
            let is_map = tree == TreeId::PUBLIC_DATA;
            let key = match self.rng.random_range(0..24) {
                _ if repeat_at == Some(at) => self.old_key(),
                0 => return Item::EMPTY,
                1..=12 if is_map => self.hot_slot(),
                _ => self.new_key(),
            };
            Item { key, value: if is_map { self.value() } else { Field::ZERO } }
        };
        (0..count).map(item).collect()
    }

    /// Splits some of the writes, as another client would.
    pub fn recut(&mut self, changes: &[Op]) -> Vec<Op> {
        let mut recut = Vec::new();
        for change in changes {
            let (Op::Write(write), true) = (change, self.rng.random()) else {
                recut.push(change.clone());
                continue;
            };
            let (mut first, mut second) = (Write::default(), Write::default());
            for (tree, items) in &write.trees {
                let (head, tail) = items.split_at(self.rng.random_range(0..=items.len()));
                first = first.with(*tree, head.iter().copied());
                second = second.with(*tree, tail.iter().copied());
            }
            recut.extend([first.into(), second.into()]);
        }
        recut
    }

    /// Other writes that lead to the same roots: some slots first get a value that does not last.
    pub fn with_detours(&mut self, changes: &[Op]) -> Vec<Op> {
        let mut changes = changes.to_vec();
        for change in &mut changes {
            let Op::Write(write) = change else { continue };
            let mut longer = Write::default();
            for (tree, items) in &write.trees {
                let slot =
                    items.first().filter(|it| *tree == TreeId::PUBLIC_DATA && !it.is_empty());
                let detour = slot.map(|&it| Item { value: self.rng.random::<u64>().into(), ..it });
                longer = longer.with(*tree, detour.into_iter().chain(items.iter().copied()));
            }
            *change = longer.into();
        }
        changes
    }

    /// Puts reads before and after each change, some of them for that change's keys.
    pub fn with_reads(&mut self, changes: &[Op], base: &[TreeState]) -> Vec<Op> {
        let mut ops = Vec::new();
        for change in changes {
            if let Op::Write(write) = change {
                let firsts = write.trees.iter().filter_map(|(_, items)| items.first());
                self.keys_to_read = firsts.map(|item| item.key).collect();
            }
            ops.push(self.read(base).into());
            ops.extend([change.clone(), self.read(base).into()]);
        }
        ops.push(Read::Roots.into());
        ops
    }

    pub fn reads(&mut self, count: usize, base: &[TreeState]) -> Vec<Read> {
        (0..count).map(|_| self.read(base)).collect()
    }

    fn read(&mut self, base: &[TreeState]) -> Read {
        let tree = TreeId([0, 0, 1, 1, 1, 2, 2, 2, 3, 4][self.rng.random_range(0..10)]);
        let size = base[tree.at()].size;
        let lowest = if self.rng.random() { 0 } else { size.saturating_sub(16) };
        let index = LeafIndex(self.rng.random_range(lowest..size + 16));
        let indexed = INDEXED[tree.at() % 2];
        match self.rng.random_range(0..24) {
            0 => Read::Roots,
            1..=2 => Read::Sizes,
            3 => Read::LeafBlock { tree, indices: vec![index] },
            4..=6 => Read::Path { tree, index },
            7..=11 => Read::Leaf { tree, index },
            12..=15 => Read::LowLeaf { tree: indexed, key: self.key_to_read() },
            16..=17 => Read::Get { tree, keys: self.some_keys(), paths: self.rng.random() },
            18 => Read::Multiproof { tree, keys: self.some_keys() },
            19..=20 => Read::Values { tree: indexed, keys: self.some_keys() },
            _ => {
                let from = if self.rng.random_ratio(1, 4) { index } else { LeafIndex(0) };
                Read::Find { tree, values: vec![self.key_to_read(), self.key_to_read()], from }
            }
        }
    }

    fn some_keys(&mut self) -> Vec<Field> {
        (0..self.rng.random_range(0..6)).map(|_| self.key_to_read()).collect()
    }

    fn key_to_read(&mut self) -> Field {
        match (self.rng.random_range(0..5), self.keys_to_read.choose(&mut self.rng)) {
            (0..=1, Some(&key)) => key,
            (2, _) => self.hot_slot(),
            _ => self.old_key(),
        }
    }

    fn value(&mut self) -> Field {
        let small = Field::from(u64::from(self.rng.random::<u32>()));
        if self.is_wide { Field::new(small.to_bytes().map(|byte| !byte)) } else { small }
    }

    fn new_key(&mut self) -> Field {
        self.keys_taken += 1;
        self.key(self.plan * KEYS_PER_PLAN + HOT_SLOTS + self.keys_taken)
    }

    fn hot_slot(&mut self) -> Field {
        let slot = self.rng.random_range(0..HOT_SLOTS);
        self.key(slot)
    }

    fn old_key(&mut self) -> Field {
        let span = if self.rng.random() { self.plan } else { self.plan.min(40) };
        let plan = self.plan - self.rng.random_range(0..=span);
        let taken = self.rng.random_range(1..12);
        self.key(plan * KEYS_PER_PLAN + HOT_SLOTS + taken)
    }

    /// Scattered, ascending, or behind a long shared prefix. Wide ones also descend from the
    /// largest key, which is a hot slot.
    fn key(&self, number: u64) -> Field {
        let noise = mix(self.seed, number);
        let words = match noise % 4 {
            _ if self.is_wide && number < 4 => [u64::MAX, u64::MAX, u64::MAX, !number],
            0 if self.is_wide && noise & 4 == 0 => [u64::MAX, !self.seed, u64::MAX, !number],
            1 if self.is_wide => [u64::MAX - (noise >> 63), 7, 7, noise],
            2 if self.is_wide => [noise, 0, 0, 0],
            0 => [1, self.seed, 0, number],
            1 => [2 + (noise >> 63), 7, 7, noise],
            _ => [noise >> 3, 0, 0, 0],
        };
        let bytes = words.map(u64::to_be_bytes);
        Field::new(bytes.as_flattened().try_into().expect("four words are 32 bytes"))
    }
}
