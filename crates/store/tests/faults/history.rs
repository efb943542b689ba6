//! A seeded list of commands, and a reference store that can still read every block of it.

use bytes::Bytes;
use forkwood_disk::{Disk, Simulator};
use forkwood_store::{Command, LayerSource, NoPeers, Options, Store, record};
use forkwood_trees::seed::mix;
use forkwood_trees::{Answer, Seed, TreeId, TreeKind, Write};
use forkwood_trees::{AttemptId, BlockNumber, Field, Genesis, Item, LeafIndex, Op, Read, Result};
use futures::future::BoxFuture;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::ops::Range;
use std::path::{Path, PathBuf};
use tempfile::{TempDir, tempdir};

pub const WINDOW: u64 = 3;
const TREES: [TreeId; 3] = [TreeId::NOTES, TreeId::NULLIFIERS, TreeId::PUBLIC_DATA];

pub struct History {
    pub genesis: Genesis,
    pub commands: Vec<Command>,
    pub reference: Store,
    _dir: TempDir,
}

/// How the `n`th new key of a history looks.
pub type KeyShape = fn(u64) -> Field;

pub fn ascending(n: u64) -> Field {
    Field::from(1000 + n)
}

pub fn options(disk: Disk) -> Options {
    let (hash_cache_bytes, scrub_bytes_per_s, archive_every_events) = (0, 0, 4);
    Options {
        disk,
        hash_cache_bytes,
        scrub_bytes_per_s,
        archive_every_events,
        ..Options::default()
    }
}

/// A simulated disk skips the waits for real syncs.
pub fn quick_options(dir: &Path) -> Options {
    options(Simulator::new(dir).unwrap().disk())
}

impl History {
    /// Commits of up to `items` leaves a tree, some of them empty, and rewinds.
    pub async fn new(seed: u64, leaves: u64, commands: usize, items: u64, shape: KeyShape) -> Self {
        Self::drawn(seed, leaves, commands, items, shape, false).await
    }

    /// The same, with a few notes and nullifiers at a time padded to 64, as Aztec does.
    pub async fn padded(seed: u64, leaves: u64, commands: usize, items: u64) -> Self {
        Self::drawn(seed, leaves, commands, items, Field::from_noise, true).await
    }

    async fn drawn(
        seed: u64,
        leaves: u64,
        commands: usize,
        items: u64,
        shape: KeyShape,
        padded: bool,
    ) -> Self {
        let genesis = Genesis { seed: Some(Seed { seed, leaves }), ..Genesis::default() };
        let dir = tempdir().unwrap();
        let options = Options { archive_every_events: u64::MAX, ..quick_options(dir.path()) };
        Store::create(dir.path(), &genesis, 8192, &options, &|_| ()).unwrap();
        let reference = Store::open(dir.path(), options).unwrap();
        let mut history = Self { genesis, commands: Vec::new(), reference, _dir: dir };
        let (mut random, mut keys) = (StdRng::seed_from_u64(seed), (0..).map(shape));
        for attempt in (0..commands as u128).map(AttemptId) {
            let (tip, mut fork) = (history.reference.tip(), history.reference.fork(None).unwrap());
            let after_commit = matches!(history.commands.last(), Some(Command::Commit(_)));
            let command = if after_commit && random.random_bool(0.15) {
                Command::Rewind { attempt, from: tip.number, to: tip.parent }
            } else {
                let count =
                    if random.random_bool(0.1) { 0 } else { random.random_range(1..=items) };
                let mut new = || (0..count).map(|_| Item::from(keys.next().unwrap())).collect();
                let mut trees: Vec<(TreeId, Vec<Item>)> = TREES.map(|tree| (tree, new())).into();
                for (tree, items) in trees[..2].iter_mut().filter(|_| padded) {
                    *items = pad(items, tip.trees[tree.at()].size, &mut random);
                }
                let tree = TreeId::PUBLIC_DATA;
                for _ in 0..count {
                    let index = LeafIndex(random.random_range(1..tip.trees[tree.at()].size));
                    let Ok(Answer::Leaf(Some(old))) =
                        fork.run_one(Read::Leaf { tree, index }).await
                    else {
                        panic!("leaf {index} is below the size");
                    };
                    trees[2]
                        .1
                        .push(Item { key: old.key, value: Field::from_noise(random.random()) });
                }
                fork.run_one(Op::Write(Write { trees }.into())).await.unwrap();
                Command::Commit(fork.propose(attempt, Vec::new()).await.unwrap())
            };
            history.commands.push(command);
            history.step(&history.reference).await.unwrap();
        }
        history
    }

    pub async fn push(&mut self, command: Command) {
        self.commands.push(command);
        self.step(&self.reference).await.unwrap();
    }

    /// Adds the commit of a block without changes.
    pub async fn push_empty_block(&mut self) {
        self.push_block(0..0).await;
    }

    /// Adds the commit of a block that has a nullifier for each of `keys`.
    pub async fn push_block(&mut self, keys: Range<u64>) {
        self.push_keys(keys.map(Field::from_noise)).await;
    }

    pub async fn push_keys(&mut self, nullifiers: impl Iterator<Item = Field>) {
        self.push_items(TreeId::NULLIFIERS, nullifiers.map(Item::from).collect()).await;
    }

    pub async fn push_items(&mut self, tree: TreeId, items: Vec<Item>) {
        let mut fork = self.reference.fork(None).unwrap();
        let write = Write { trees: vec![(tree, items)] };
        fork.run_one(Op::Write(write.into())).await.unwrap();
        let proposal = fork.propose(AttemptId(self.commands.len() as u128), Vec::new()).await;
        self.push(Command::Commit(proposal.unwrap())).await;
    }

    /// Adds a rewind that drops the tip.
    pub async fn push_rewind(&mut self) {
        let (attempt, tip) = (AttemptId(self.commands.len() as u128), self.reference.tip());
        self.push(Command::Rewind { attempt, from: tip.number, to: tip.parent }).await;
    }

    pub fn create(&self, dir: &Path, options: &Options) -> Result<Store> {
        Store::create(dir, &self.genesis, WINDOW, options, &|_| ())?;
        Store::open(dir, options.clone())
    }

    /// Applies the command after the store's stamp. Returns false if there is none.
    pub async fn step(&self, store: &Store) -> Result<bool> {
        self.step_with(store, &NoPeers).await
    }

    pub async fn step_with(&self, store: &Store, layers: &dyn LayerSource) -> Result<bool> {
        let at = applied(store);
        let Some(command) = self.commands.get(at) else { return Ok(false) };
        store.apply((at + 1).to_le_bytes().into(), command, layers).await?.unwrap();
        Ok(true)
    }

    pub async fn run_to(&self, store: &Store, end: usize) {
        while applied(store) < end && self.step(store).await.unwrap() {}
        store.prune().await.unwrap();
    }

    /// The numbers of all its blocks, in order.
    pub fn numbers(&self) -> impl Iterator<Item = BlockNumber> {
        let mut last = 0;
        let commits = self.commands.iter().filter_map(move |command| {
            if let Command::SkipNumbers { count } = command {
                last += count;
            }
            last += u64::from(command.candidate().is_some());
            command.candidate().map(|_| last)
        });
        [0].into_iter().chain(commits).map(BlockNumber)
    }

    /// Compares every readable block with the reference, at one leaf in `stride`.
    pub async fn check(&self, store: &Store, stride: usize) {
        assert_eq!(self.refusals(store, stride).await, []);
    }

    /// The same, but returns the reads that failed. A wrong answer panics.
    pub async fn refusals(&self, store: &Store, stride: usize) -> Vec<forkwood_trees::Error> {
        let mut refusals = Vec::new();
        for block in self.numbers().take_while(|block| *block < store.chain().next_number) {
            assert_eq!(store.header(block), self.reference.header(block));
            if let Ok(snapshot) = store.snapshot(block) {
                let (reads, expected) = self.expected(block, stride).await;
                for ((read, answer), expected) in
                    reads.iter().zip(snapshot.read(&reads).await).zip(expected)
                {
                    match answer {
                        Ok(answer) => assert_eq!(Ok(answer), expected, "block {block}, {read:?}"),
                        Err(error) => refusals.push(error),
                    }
                }
            }
        }
        refusals
    }

    pub async fn expected(
        &self,
        block: BlockNumber,
        stride: usize,
    ) -> (Vec<Read>, Vec<Result<Answer>>) {
        let (snapshot, mut reads) = (self.reference.snapshot(block).unwrap(), Vec::new());
        for tree in TREES {
            let size = snapshot.header().trees[tree.at()].size;
            let indices = (block.0 % stride as u64..size).step_by(stride).map(LeafIndex);
            let leaves: Vec<_> = indices.clone().map(|index| Read::Leaf { tree, index }).collect();
            for (index, leaf) in indices.zip(snapshot.read(&leaves).await) {
                let Ok(Answer::Leaf(Some(leaf))) = leaf else { panic!("{leaf:?}") };
                let absent = Field::from_noise(mix(block.0, index.0));
                reads.push(Read::Path { tree, index });
                reads.push(Read::LeafBlock { tree, indices: vec![index] });
                reads.push(Read::Find { tree, values: vec![leaf.key, absent], from: LeafIndex(0) });
                reads
                    .extend((tree != TreeId::NOTES).then_some(Read::LowLeaf { tree, key: absent }));
            }
            reads.extend(leaves);
        }
        let answers = snapshot.read(&reads).await;
        (reads, answers)
    }
}

impl LayerSource for History {
    fn pull(&self, block: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        Box::pin(std::future::ready(self.reference.layer_bytes(block)))
    }
}

/// Mostly as many items as a short tile keeps, and now and then more, none, or a ragged end.
fn pad(mut items: &[Item], size: u64, random: &mut StdRng) -> Vec<Item> {
    let mut padded = Vec::new();
    while !items.is_empty() {
        let most = if random.random_bool(0.02) { 20 } else { 4 };
        let count = random.random_range(0..=most).min(items.len());
        padded.extend(items.split_off(..count).unwrap());
        padded.resize(padded.len() + 64 - (size as usize + padded.len()) % 64, Item::EMPTY);
    }
    padded.truncate(padded.len().saturating_sub(if random.random_bool(0.3) { 30 } else { 0 }));
    padded
}

/// How many commands of its history the store has applied.
pub fn applied(store: &Store) -> usize {
    store.stamp().try_into().map_or(0, usize::from_le_bytes)
}

/// Every file below `dir` that is not empty, in a fixed order.
pub fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = Disk::default().list(dir).unwrap().into_iter().map(|name| dir.join(name));
    let all = paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] });
    all.filter(|path| path.metadata().unwrap().len() > 0).collect()
}

/// Gives a store another's base, with nothing but its content to show that, as on a server of the
/// same cluster.
pub fn replace_base(own: &Path, other: &Path) {
    let disk = Disk::default();
    for name in ["top", "part-1", "keys"] {
        disk.remove_all(&own.join(name)).unwrap();
        disk.rename(&other.join(name), &own.join(name)).unwrap();
    }
}

/// Flips a bit in place, so that a mapping of the file sees it.
pub fn flip(path: &Path, offset: u64) {
    let (file, mut byte) = (Disk::default().open(path).unwrap(), [0]);
    file.read_at(&mut byte, offset).unwrap();
    file.write_at(&[byte[0] ^ 0x10], offset).unwrap();
}

/// Changes a leaf in the first group of an append-only tree's file, and makes its checksum hold.
pub fn falsify_first_note(leaves: &Path) {
    falsify(leaves, 0..record::group_bytes(TreeKind::AppendOnly), 0);
}

/// Changes the first field of the record at `place`, whose checksum has this `seed` and still holds.
pub fn falsify(path: &Path, place: Range<usize>, seed: u64) {
    let (file, mut stored) = (Disk::default().open(path).unwrap(), vec![0; place.len()]);
    file.read_at(&mut stored, place.start as u64).unwrap();
    let (mut old, mut new) = (stored.clone(), stored.clone());
    new[31] ^= 1;
    record::seal(&mut old, seed);
    record::seal(&mut new, seed);
    // This keeps the mask that the file puts on the checksum.
    let falsified: Vec<u8> = (0..stored.len()).map(|at| stored[at] ^ old[at] ^ new[at]).collect();
    file.write_at(&falsified, place.start as u64).unwrap();
}
