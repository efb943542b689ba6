//! Measures what the client itself spends on a validator's request when each one comes alone.
//!
//! `cargo run --release --example lone_requests -- client.toml [THREADS] [PAUSE_MICROSECONDS]`

use forkwood_client::{Client, ClientConfig, ReplayableFork};
use forkwood_trees::{Field, Item, LeafIndex, Op, Read, Result, TreeId, Write};
use std::{
    error::Error,
    fs,
    time::{Duration, Instant},
};

const REQUESTS: u64 = 296;
const BLOCKS: u64 = 20;

/// A write of 27 transactions and 10 reads.
fn request(number: u64) -> Vec<Op> {
    let keys = |count| (0..count).map(move |at| Field::from(1000 + 54 * number + at));
    let write = Write::default()
        .with(TreeId::NOTES, keys(54))
        .with(TreeId::NULLIFIERS, keys(54))
        .with(TreeId::PUBLIC_DATA, keys(27).map(|key| Item { key, value: key }));
    let (tree, index) = (TreeId::NULLIFIERS, LeafIndex(number % 128));
    let reads = keys(10).zip(0..).map(|(key, at)| match at {
        0..4 => Read::LowLeaf { tree, key },
        4..8 => Read::Leaf { tree, index },
        8 => Read::Find { tree, values: vec![key], from: LeafIndex(0) },
        _ => Read::Path { tree, index },
    });
    std::iter::once(write.into()).chain(reads.map(Op::from)).collect()
}

/// The nanoseconds that this process has run, and how often one of its threads was given a core.
fn scheduled() -> [f64; 2] {
    let threads = fs::read_dir("/proc/self/task").expect("this is Linux").flatten();
    let stats = threads.flat_map(|thread| fs::read_to_string(thread.path().join("schedstat")));
    stats.fold([0.0; 2], |[ns, runs], stat| {
        let numbers: Vec<f64> = stat.split_whitespace().flat_map(str::parse).collect();
        [ns + numbers[0], runs + numbers[2]]
    })
}

async fn execute(client: &Client, pause: Duration) -> Result<Vec<Duration>> {
    let mut fork = ReplayableFork::open(client, None).await?;
    let mut times = Vec::new();
    for ops in (0..REQUESTS).map(request) {
        std::thread::sleep(pause);
        let started = Instant::now();
        fork.submit(ops).await.into_iter().try_for_each(|answer| answer.map(drop))?;
        times.push(started.elapsed());
    }
    Ok(times)
}

async fn measure(config: ClientConfig, pause: Duration) -> Result<()> {
    let client = Client::connect(&config).await?;
    client.expect_no_building();
    // It stays open, so that the server has the block's work and its writes, as for a validator.
    let proposer = client.fork(None).await?;
    proposer.submit((0..REQUESTS).flat_map(request).collect()).await;

    let (before, mut times) = (scheduled(), Vec::new());
    for _ in 0..BLOCKS {
        times.extend(execute(&client.on(proposer.server()), pause).await?);
    }
    let (after, count) = (scheduled(), times.len());
    let [ns, runs] = [0, 1].map(|at| (after[at] - before[at]) / count as f64);
    times.sort();
    let [p10, p50, p99] = [10, 50, 99].map(|percent| times[count * percent / 100].as_micros());
    let (cpu, most) = (ns / 1e3, times[count - 1].as_micros());
    println!("A request: {cpu:.1} µs of client CPU, {runs:.2} wake-ups");
    println!("Round trip, µs: p10 {p10}, p50 {p50}, p99 {p99}, max {most}");
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let config = ClientConfig::load(arguments.next().ok_or("give the path of a client.toml")?)?;
    let mut number = |default| arguments.next().map_or(Ok(default), |text| text.parse());
    let (threads, pause) = (number(4)?, Duration::from_micros(number(0)? as u64));
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    Ok(runtime.block_on(runtime.spawn(measure(config, pause)))??)
}
