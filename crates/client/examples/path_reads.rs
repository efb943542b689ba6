//! Measures how many random paths one server reads a second, and what that costs it.
//!
//! `cargo run --release --example path_reads -- client.toml [CLIENTS] [READS_PER_REQUEST]`

use forkwood_client::{Client, ClientConfig};
use forkwood_trees::{LeafIndex, Read, Result, TreeId};
use std::time::{Duration, Instant};

const SPAN: Duration = Duration::from_secs(5);

async fn read_until(config: ClientConfig, batch: usize, end: Instant) -> Result<usize> {
    let fork = Client::connect(&config).await?.on(1).fork(None).await?;
    let size = fork.base().trees[TreeId::NULLIFIERS.at()].size;
    let path =
        |_| Read::Path { tree: TreeId::NULLIFIERS, index: LeafIndex(rand::random_range(0..size)) };
    let submit = || fork.submit((0..batch).map(path).map(Into::into).collect());
    let (mut reads, mut in_flight) = (0, submit());
    while Instant::now() < end {
        for answer in std::mem::replace(&mut in_flight, submit()).await {
            reads += answer.map(|_| 1)?;
        }
    }
    Ok(reads)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let config = ClientConfig::load(arguments.next().ok_or("give the path of a client.toml")?)?;
    let mut number = |default| arguments.next().map_or(Ok(default), |text| text.parse());
    let (clients, batch) = (number(64)?, number(64)?);

    let observer = Client::connect(&config).await?;
    let (before, start) = (observer.status_of(1).await?, Instant::now());
    let readers =
        (0..clients).map(|_| tokio::spawn(read_until(config.clone(), batch, start + SPAN)));
    let counts = futures::future::try_join_all(readers).await?;
    let reads = counts.into_iter().sum::<Result<usize>>()? as f64;
    let (after, seconds) = (observer.status_of(1).await?, start.elapsed().as_secs_f64());
    let cpu_s = after.cpu_s - before.cpu_s;
    println!(
        "{:.0} paths/s on {:.1} of {} server cores",
        reads / seconds,
        cpu_s / seconds,
        after.cores
    );
    println!("{:.2} µs of server CPU a path", cpu_s / reads * 1e6);
    Ok(())
}
