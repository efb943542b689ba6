//! Times the embedded store or NOMT, with BLAKE3, on skewed blocks that each get a root and a durable
//! commit. The first run in a directory loads the keys.
//!
//!     cargo run --release --manifest-path standalone/versus-nomt/Cargo.toml -- forkwood DIR
//!     cargo run --release --manifest-path standalone/versus-nomt/Cargo.toml -- nomt OTHER_DIR

mod stores;
mod work;

use anyhow::{Result, ensure};
use clap::Parser;
use forkwood_trees::{Field, Item, seed::mix};
use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant, SystemTime};
use std::{collections::HashMap, path::PathBuf};
use stores::{Forkwood, NomtOptions, Peer, Subject};
use work::Keys;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(value_parser = ["forkwood", "nomt"])]
    store: String,
    dir: PathBuf,
    /// The same in every run on one directory
    #[arg(long, default_value_t = 50_000_000)]
    keys: u64,
    /// Timed blocks, after a fifth as many that are not
    #[arg(long, default_value_t = 100)]
    blocks: u64,
    #[arg(long, default_value_t = 30_000)]
    updates: usize,
    #[arg(long, default_value_t = 10_000)]
    inserts: usize,
    /// The blocks that a new Forkwood store keeps readable
    #[arg(long, default_value_t = 8)]
    history_blocks: u64,
    #[command(flatten)]
    nomt: NomtOptions,
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("it is not negative")
}

fn main() -> Result<()> {
    let args = Args::parse();
    ensure!(args.updates as u64 <= args.keys / 10, "--updates must be at most a tenth of --keys");
    let keys = Keys::new(args.keys)?;
    let store: Box<dyn Subject> = match args.store.as_str() {
        "nomt" => Box::new(Peer::open(&args.dir, &keys, &args.nomt)?),
        _ => Box::new(Forkwood::open(&args.dir, &keys, args.history_blocks)?),
    };
    let run = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64;
    let draw = |block| keys.block(mix(run, block), args.updates, args.inserts);
    let blocks = Vec::from_iter((0..args.blocks + args.blocks / 5).map(draw));
    let (first, timed) = blocks.split_at(args.blocks as usize / 5);
    first.iter().try_for_each(|items| store.commit(items.clone()))?;
    store.settle()?;

    let (start, cpu_start, mut times) = (Instant::now(), cpu_time(), Vec::new());
    for items in timed {
        let started = Instant::now();
        store.commit(items.clone())?;
        times.push(started.elapsed());
    }
    let committed = start.elapsed();
    store.settle()?;
    let (settled, cpu) = (start.elapsed(), cpu_time() - cpu_start);

    check(&*store, blocks.iter().flatten())?;
    times.sort();
    let Some(slowest) = times.last() else { return Ok(()) };
    let rate = |time: Duration| (timed.len() * timed[0].len()) as f64 / time.as_secs_f64();
    println!(
        "{}: a block takes {:.0?} at the median, {slowest:.0?} at most and {:.0?} of CPU; {:.0} \
         writes/s until the last commit, and settled {:.0} writes/s",
        args.store,
        times[times.len() / 2],
        cpu / times.len() as u32,
        rate(committed),
        rate(settled)
    );
    Ok(())
}

/// Every key must have the last value that it was given.
fn check<'a>(store: &dyn Subject, written: impl Iterator<Item = &'a Item>) -> Result<()> {
    let last: HashMap<Field, Field> = written.map(|item| (item.key, item.value)).collect();
    for keys in Vec::from_iter(last.keys().copied()).chunks(10_000) {
        let expected = Vec::from_iter(keys.iter().map(|key| last.get(key).copied()));
        ensure!(store.values(keys.to_vec())? == expected, "the store has a wrong value");
    }
    Ok(())
}
