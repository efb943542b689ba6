//! Runs 5,000 blocks with 1,000 live forks, abandoned forks and history readers, and plots each
//! server's memory and garbage. Fails if the memory still grows late in the run, or if a server
//! keeps layers that the load cannot pin. Linux only.
//!
//!     cargo build --release
//!     cargo run --release --example soak -- target/release/forkwood docs/images/soak.svg

use anyhow::{Context, Result, bail, ensure};
use forkwood_chaos::{damage::files_under, load::Workload, testbed::Testbed};
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::ServerId;
use plotters::prelude::*;
use std::{
    fs,
    path::Path,
    time::{Duration, Instant},
};

const DEFAULT_BLOCKS: u64 = 5000;
const BLOCKS_PER_SAMPLE: u64 = 25;
const LIVE_FORKS: usize = 1000;
/// The default deadline would let a pin last for the whole run.
const HELD_BLOCKS: u64 = 1000;
/// Each use of a held fork renews the lease of its proposal, which then pins its base for this long.
const LEASE: Duration = Duration::from_secs(60);
/// A held fork is let go at its next turn, some 170 blocks on, and 64 layers may wait for a fold.
const SPARE_LAYERS: f64 = 300.0;
/// How much higher the last quarter's mean may be than the second quarter's.
const FLAT: f64 = 1.15;
const MIB: f64 = (1 << 20) as f64;
const PANELS: [&str; 6] = [
    "Live forks",
    "Resident memory (MiB)",
    "Of that, the hash cache (MiB)",
    "Layers (MiB)",
    "Log, kept up to 512 MiB (MiB)",
    "State: base and headers (MiB)",
];

/// A block number, and for each server a value for each of the panels.
type Sample = (u64, Vec<[f64; 6]>);

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let (program, plot, blocks) = match &arguments[1..] {
        [program, plot] => (program, plot, DEFAULT_BLOCKS),
        [program, plot, blocks] => (program, plot, blocks.parse()?),
        _ => bail!("usage: soak FORKWOOD_BINARY PLOT.svg [BLOCKS]"),
    };
    let (dir, options) =
        (tempfile::TempDir::with_prefix("forkwood-soak-")?, LocalOptions::default());
    let testbed = Testbed::start(Path::new(program), dir.path(), &options, |config| {
        config.limits.lease_ms = Some(LEASE.as_millis() as u64);
    });
    let testbed = testbed.await?;
    let load = testbed.load(Workload {
        slot_period: Duration::from_millis(40),
        held_forks: LIVE_FORKS,
        held_blocks: HELD_BLOCKS,
        abandoned_forks: LIVE_FORKS,
        slots_per_reorg: Some(20),
        ..Workload::default()
    });
    let (mut samples, mut surpluses) = (Vec::new(), Vec::new());
    let mut tips = vec![(Instant::now(), 0)];
    while testbed.probe.newest_seen().0 < blocks {
        testbed.more_blocks(BLOCKS_PER_SAMPLE).await?;
        let tip = testbed.probe.newest_seen().0;
        tips.push((Instant::now(), tip));
        surpluses.push(most_layers(&testbed) as f64 - pinnable_blocks(&tips) as f64);
        let servers = testbed.members().voters.into_iter().map(|id| measure(&testbed, id));
        samples.push((tip, futures::future::try_join_all(servers).await?));
    }
    let report = testbed.finish(load).await?;
    println!("{report}");
    let [forks, heap, cache, ..]: [_; 6] = std::array::from_fn(|at| quarters(&samples, at));
    draw(plot, blocks, &samples)?;
    let growth_kib = (heap[3] - cache[3] - heap[2] + cache[2]) * 1024.0 / (3 * blocks / 4) as f64;
    println!("Besides its hash cache, a server grew by {growth_kib:.1} KiB a block at the end");
    let late = &surpluses[3 * surpluses.len() / 4..];
    let surplus = late.iter().sum::<f64>() / late.len() as f64;
    println!("Layers past those that the load can pin, in the last quarter: {surplus:.0}");
    ensure!(report.passed(), "the history breaks the guarantees");
    ensure!(forks[3] >= LIVE_FORKS as f64, "too few forks stayed alive");
    ensure!(heap[3] <= FLAT * heap[1], "the heap is not flat");
    ensure!(surplus <= SPARE_LAYERS, "a server keeps layers that nothing pins");
    Ok(())
}

/// Part of what is pinned is a span of time, so the layers follow the rate of blocks.
fn pinnable_blocks(tips: &[(Instant, u64)]) -> u64 {
    let (now, tip) = tips[tips.len() - 1];
    let a_lease_ago = tips.iter().rfind(|(at, _)| *at + LEASE <= now).unwrap_or(&tips[0]);
    HELD_BLOCKS + tip - a_lease_ago.1
}

/// Counts every file, so that one which a server has lost track of counts too.
fn most_layers(testbed: &Testbed) -> usize {
    let layers = |id| files_under(&testbed.cluster.data_dir(id).join("layers")).len();
    testbed.members().voters.into_iter().map(layers).max().unwrap_or(0)
}

async fn measure(testbed: &Testbed, id: ServerId) -> Result<[f64; 6]> {
    let pid = testbed.cluster.pid(id).context("a server has stopped")?;
    let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
    let heap = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
    let heap_kib: f64 = heap.context("no RssAnon")?.trim().parse()?;
    let mib = |places: &[&str]| {
        let dir = testbed.cluster.data_dir(id);
        let files = places.iter().flat_map(|place| files_under(&dir.join(place)));
        files.flat_map(fs::metadata).map(|file| file.len() as f64 / MIB).sum()
    };
    let status = testbed.probe.client().status_of(id.0).await?;
    let (forks, cache) = (status.forks as f64, status.counters["hash_cache_bytes"] as f64 / MIB);
    let state = mib(&["base", "chain", "chain-index"]);
    Ok([forks, heap_kib / 1024.0, cache, mib(&["layers"]), mib(&["raft"]), state])
}

/// Prints and returns, for each quarter of the run, the mean of the sum over the servers.
fn quarters(samples: &[Sample], panel: usize) -> Vec<f64> {
    let mean = |quarter: &[Sample]| {
        let values = quarter.iter().flat_map(|(_, servers)| servers).map(|values| values[panel]);
        values.sum::<f64>() / quarter.len() as f64
    };
    let means: Vec<_> = samples.chunks(samples.len().div_ceil(4)).map(mean).collect();
    println!("{}, all servers, by quarter: {means:.1?}", PANELS[panel]);
    means
}

fn draw(path: &str, blocks: u64, samples: &[Sample]) -> Result<()> {
    let page = SVGBackend::new(path, (1200, 600)).into_drawing_area();
    page.fill(&WHITE)?;
    for (panel, area) in page.split_evenly((2, 3)).iter().enumerate() {
        let line =
            |server: usize| samples.iter().map(move |(block, all)| (*block, all[server][panel]));
        let top = (0..3).flat_map(line).map(|(_, value)| value).fold(1.0, f64::max);
        let mut chart = ChartBuilder::on(area)
            .caption(PANELS[panel], ("sans-serif", 20))
            .margin(16)
            .x_label_area_size(36)
            .y_label_area_size(44)
            .build_cartesian_2d(0..blocks, 0.0..top * 1.1)?;
        let mut mesh = chart.configure_mesh();
        mesh.max_light_lines(1)
            .x_labels(6)
            .y_labels(6)
            .x_desc("block (one line a server)")
            .draw()?;
        for (server, color) in [BLUE, RED, BLACK].into_iter().enumerate() {
            chart.draw_series(LineSeries::new(line(server), color))?;
        }
    }
    Ok(page.present()?)
}
