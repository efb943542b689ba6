//! Measures the base: loading, opening, reading, folding and verifying. Linux only.
//!
//! `cargo run --release -p forkwood-store --example base -- DIR LEAVES [load|read|fold|verify]...`
//!
//! For cold figures, first run `find DIR -type f -exec dd if={} iflag=nocache count=0 \;`.

use forkwood_store::{Options, Store};
use forkwood_trees::seed::{SeededTree, below, mix};
use forkwood_trees::{Field, Genesis, LeafIndex, Read, Result, Seed, TreeId};
use std::{env, fs, path::Path, time::Instant};

#[path = "shared/peak.rs"]
mod peak;

const READS: u64 = 20_000;

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let args: Vec<String> = env::args().skip(1).collect();
    let (dir, leaves) = (Path::new(&args[0]), args[1].parse().expect("LEAVES is a number"));
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves }), ..Genesis::default() };
    let options = Options { scrub_bytes_per_s: 0, ..Options::default() };
    for step in &args[2..] {
        let meter = Meter::start();
        match step.as_str() {
            "load" => Store::create(dir, &genesis, 256, &options, &|_| ())?,
            "verify" => drop(Store::verify(dir, &|_, _| ())?),
            _ => {
                let store = Store::open(dir, Options { hash_cache_bytes: 0, ..options.clone() })?;
                meter.report("open", 1);
                let leaves: u64 =
                    store.header(store.stats().folded)?.trees.iter().map(|t| t.size).sum();
                let (disk, memory) = (store.stats().base_bytes, proc_field("status", "RssAnon:"));
                println!(
                    "{:.1} bytes a leaf on disk; {memory} KiB of memory",
                    disk as f64 / leaves as f64
                );
                if step == "read" {
                    read(&store).await?
                } else {
                    fold(&store).await?
                }
                continue;
            }
        }
        meter.report(step, 1);
    }
    Ok(())
}

/// Each kind twice, so that the second run is warm.
async fn read(store: &Store) -> Result<()> {
    let (snapshot, tree) = (store.snapshot(store.tip().number)?, TreeId::NULLIFIERS);
    let (size, stream) = (store.tip().trees[tree.at()].size, rand::random());
    for (kind, name) in ["leaf", "path", "low leaf"].into_iter().enumerate() {
        let read = |n| {
            let noise = mix(stream, 3 * n + kind as u64);
            let (index, key) = (LeafIndex(below(noise, size)), Field::from_noise(noise));
            [Read::Leaf { tree, index }, Read::Path { tree, index }, Read::LowLeaf { tree, key }]
                [kind]
                .clone()
        };
        let reads: Vec<Read> = (0..READS).map(read).collect();
        for run in ["", " again"] {
            let meter = Meter::start();
            for reads in reads.chunks(10) {
                snapshot.read(reads).await.into_iter().try_for_each(|answer| answer.map(drop))?;
            }
            meter.report(&format!("{name}{run}"), READS);
        }
    }
    Ok(())
}

/// Commits blocks of the peak mix, then folds them one at a time and sixteen at a time.
async fn fold(store: &Store) -> Result<()> {
    let slots = SeededTree::new(store.genesis(), TreeId::PUBLIC_DATA)?;
    store.set_history(1).await?;
    store.prune().await?;
    store.set_history(256).await?;
    for _ in 0..24 {
        peak::commit_block(store, &slots).await?;
    }
    println!("{} bytes a layer", store.stats().layer_bytes / 24);
    for (name, windows, blocks) in [("fold singly", 17..25, 8), ("fold by 16", 1..2, 16)] {
        let meter = Meter::start();
        for window in windows.rev() {
            store.set_history(window).await?;
            store.prune().await?;
        }
        meter.report(name, blocks);
    }
    Ok(())
}

struct Meter(Instant, [f64; 3]);

impl Meter {
    fn start() -> Self {
        let stat = fs::read_to_string("/proc/self/stat").expect("this is Linux");
        let ticks: f64 = stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum();
        let [read, written] = ["read_bytes:", "write_bytes:"].map(|name| proc_field("io", name));
        Self(Instant::now(), [ticks * 10.0, read / 1024.0, written / 1024.0])
    }

    fn report(&self, what: &str, count: u64) {
        let (now, count) = (Self::start(), count as f64);
        let [cpu_ms, read, written] = [0, 1, 2].map(|at| (now.1[at] - self.1[at]) / count);
        let ms = self.0.elapsed().as_secs_f64() * 1e3 / count;
        println!(
            "{what:15} {ms:.4} ms, {cpu_ms:.4} ms of CPU, {read:.1} KiB read, {written:.0} KiB written"
        );
    }
}

fn proc_field(file: &str, name: &str) -> f64 {
    let text = fs::read_to_string(format!("/proc/self/{file}")).expect("this is Linux");
    let mut words = text.split_whitespace().skip_while(|word| *word != name);
    words.nth(1).and_then(|word| word.parse().ok()).expect("the field is a number")
}
