//! Times both key indexes on every key shape, with checked answers.
//!
//!     cargo run --release -p forkwood-store --example keys -- [ENTRIES] [BLOCKS] [SHAPE]

use forkwood_disk::Disk;
use forkwood_store::keys::{FoldedKeys, KeysBuilder, Scope, Search, SortedKeys, WindowKeys};
use forkwood_trees::{BlockNumber, Field, LeafIndex, Result, TreeId, seed::mix};
use futures::executor::block_on;
use rayon::prelude::*;
use std::{
    collections::HashSet,
    hint::black_box,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

const BLOCK_KEYS: u64 = 16_000;
const WINDOW_BLOCKS: u64 = 256;
const LOOKUPS: u64 = 400_000;

/// Gives the key of any leaf, so that no leaves need to be stored.
type Shape = fn(u64) -> Field;

const SHAPES: [(&str, Shape); 5] = [
    ("random", Field::from_noise),
    ("ascending", |n| Field::from(1000 + 3 * n)),
    ("descending", |n| Field::from((1 << 50) - 3 * n)),
    ("clustered", |n| {
        let mut bytes = Field::from_noise(mix(1, n) % 16).to_bytes();
        bytes[24..].copy_from_slice(&mix(2, n).to_be_bytes());
        Field::new(bytes)
    }),
    ("repeated", |n| Field::from_noise(if n % 2 == 0 { n % 8 } else { n })),
];

fn main() -> Result<()> {
    let argument = |n| std::env::args().nth(n);
    let number = |n, default| argument(n).map_or(default, |a| a.parse().expect("give a number"));
    for (name, shape) in SHAPES {
        if argument(3).is_none_or(|wanted| wanted == name) {
            println!("{name}");
            folded(shape, number(1, 10_000_000), number(2, 300))?;
            window(shape)?;
        }
    }
    Ok(())
}

fn folded(shape: Shape, built: u64, blocks: u64) -> Result<()> {
    let (dir, disk, leaf_reads) = (tempfile::tempdir()?, Disk::default(), AtomicU64::new(0));
    let key_at = |index: LeafIndex| {
        leaf_reads.fetch_add(1, Relaxed);
        Ok(shape(index.0))
    };
    let (builder, start) = (KeysBuilder::new(&disk, dir.path())?, Instant::now());
    (0..built.div_ceil(BLOCK_KEYS)).into_par_iter().try_for_each(|n| {
        builder.add_unsorted(&entries(shape, n * BLOCK_KEYS..built.min((n + 1) * BLOCK_KEYS)))
    })?;
    builder.finish(
        Scope { base: 0, tree: TreeId(0), parts: [1].into() },
        BlockNumber(0),
        &key_at,
    )?;
    let (build_ms, start) = (ms(start), Instant::now());
    let index = FoldedKeys::open(&disk, dir.path())?;
    println!("  folded: {built} built unsorted in {build_ms:.0} ms, opened in {:.1}", ms(start));

    let names = || index.segments().into_iter();
    let (mut seen, mut written): (HashSet<_>, usize) = (names().collect(), 0);
    let (mut add_ms, mut size) = (Vec::new(), built);
    leaf_reads.store(0, Relaxed);
    for block in 1..=blocks {
        let keys = Block::new(shape, block, size).keys;
        let start = Instant::now();
        index.add(BlockNumber(block), &keys, &key_at)?;
        add_ms.push(ms(start));
        index.sync()?;
        written += names().filter(|file| seen.insert(file.clone())).map(|f| f.1).sum::<usize>();
        size += BLOCK_KEYS;
    }
    println!(
        "    add: {}; {:.1} MB synced and {} leaves read a block; {:.1} bytes an entry",
        spread(&add_ms),
        written as f64 / 1e6 / blocks as f64,
        leaf_reads.load(Relaxed) / blocks,
        index.disk_bytes() as f64 / size as f64,
    );

    let probes = probes(shape, 0..size);
    let (mut candidates, mut times) = (0, String::new());
    for (probe, found) in
        probes.iter().zip(block_on(index.candidates(Search::Low, &probes))?).step_by(2)
    {
        assert!(found.iter().any(|index| shape(index.0) == *probe), "{probe} is missing");
        candidates += found.len();
    }
    for batch in [1, 4, 64] {
        let low = each_ns(&probes, batch, |keys| block_on(index.candidates(Search::Low, keys)))?;
        let find =
            |keys: &[Field]| block_on(index.candidates(Search::Find { from: LeafIndex(0) }, keys));
        times += &format!("batch {batch}: {low}/{}; ", each_ns(&probes, batch, find)?);
    }
    let candidates = 2.0 * candidates as f64 / LOOKUPS as f64;
    println!("    low/find ns: {times}{candidates:.2} candidates for a present key");
    Ok(())
}

fn window(shape: Shape) -> Result<()> {
    let blocks = (0..2 * WINDOW_BLOCKS).into_par_iter();
    let blocks: Vec<_> = blocks.map(|n| Arc::new(Block::new(shape, n, n * BLOCK_KEYS))).collect();
    let (first, later) = blocks.split_at(WINDOW_BLOCKS as usize);
    let (index, start) = (WindowKeys::new(TreeId::NULLIFIERS), Instant::now());
    index.add_all(first)?;
    let rebuild_ms = ms(start);
    let (mut add_ms, mut remove_ms) = (Vec::new(), Vec::new());
    for (old, new) in first.iter().zip(later) {
        let start = Instant::now();
        index.add(new)?;
        add_ms.push(ms(start));
        let start = Instant::now();
        index.remove_all(&[old.number]);
        remove_ms.push(ms(start));
    }
    let size = WINDOW_BLOCKS * BLOCK_KEYS;
    let bytes = index.bytes() as f64 / size as f64;
    println!("  window: {size} rebuilt in {rebuild_ms:.0} ms; {bytes:.1} bytes an entry");
    println!("    add: {}; remove: {}", spread(&add_ms), spread(&remove_ms));

    let (probes, mut times) = (probes(shape, size..2 * size), String::new());
    for probe in probes.iter().step_by(2) {
        let found = index.candidates((Search::Low, probe), |_| true, BlockNumber(u64::MAX))?;
        assert!(found.iter().any(|index| shape(index.0) == *probe), "{probe} is missing");
    }
    for (name, view) in [("tip", later[later.len() - 1].number), ("oldest", later[0].number)] {
        let visible = |block| block <= view;
        let low =
            each_ns(&probes, 1, |key| index.candidates((Search::Low, &key[0]), visible, view))?;
        let find = each_ns(&probes, 1, |key| {
            index.candidates((Search::Find { from: LeafIndex(0) }, &key[0]), visible, view)
        })?;
        times += &format!(" {name} view: {low}/{find};");
    }
    println!("    low/find ns:{times}");
    Ok(())
}

struct Block {
    number: BlockNumber,
    keys: Vec<(Field, LeafIndex)>,
}

impl Block {
    fn new(shape: Shape, number: u64, first_leaf: u64) -> Self {
        let mut keys = entries(shape, first_leaf..first_leaf + BLOCK_KEYS);
        keys.sort_unstable();
        Self { number: BlockNumber(number), keys }
    }
}

impl SortedKeys for Block {
    fn number(&self) -> BlockNumber {
        self.number
    }

    fn key_count(&self, _: TreeId) -> usize {
        self.keys.len()
    }

    fn key(&self, _: TreeId, ordinal: usize) -> Result<(Field, LeafIndex)> {
        Ok(self.keys[ordinal])
    }
}

fn entries(shape: Shape, leaves: Range<u64>) -> Vec<(Field, LeafIndex)> {
    leaves.map(|n| (shape(n), LeafIndex(n))).collect()
}

/// Keys of uniformly drawn `leaves`, in turn with keys that would come later.
fn probes(shape: Shape, leaves: Range<u64>) -> Vec<Field> {
    let count = leaves.end - leaves.start;
    (0..LOOKUPS).map(|n| shape(leaves.start + mix(3, n) % count + n % 2 * count)).collect()
}

/// The best of three passes, in nanoseconds a key.
fn each_ns<T>(keys: &[Field], batch: usize, ask: impl Fn(&[Field]) -> Result<T>) -> Result<u64> {
    let mut best_ms = f64::MAX;
    for _ in 0..3 {
        let start = Instant::now();
        keys.chunks(batch).try_for_each(|keys| ask(keys).map(|found| drop(black_box(found))))?;
        best_ms = best_ms.min(ms(start));
    }
    Ok((best_ms * 1e6) as u64 / keys.len() as u64)
}

fn ms(start: Instant) -> f64 {
    start.elapsed().as_secs_f64() * 1e3
}

fn spread(times_ms: &[f64]) -> String {
    let mean = times_ms.iter().sum::<f64>() / times_ms.len() as f64;
    format!("mean {mean:.1} ms, max {:.1}", times_ms.iter().copied().fold(0.0, f64::max))
}
