//! An archive with a long history: proofs and changes by their block's age, its size, its restart.

use super::{Blocks, Figure, Setup, accepted, timed};
use anyhow::{Context, Result, ensure};
use forkwood_bench::{Execution, Workload, data::Recipe};
use forkwood_client::{Client, ClientConfig, ServerStatus};
use forkwood_cluster::local::{LocalCluster, LocalOptions};
use forkwood_trees::{Answer, Field, Header, Height, Read, ServerId, TreeHasher, TreeId, Witness};
use forkwood_trees::{BlockNumber, seed::mix};
use std::{path::Path, process::Stdio, time::Duration};

const PROOFS: u64 = 1000;
const HISTORY_BLOCKS: u64 = 4;
/// The archive of a temporary cluster, after its one voter.
const ARCHIVE: ServerId = ServerId(2);
/// The chain waits while the archive is this far behind, so that it has no need to skip blocks.
const MOST_LAG_BLOCKS: u64 = 64;

pub async fn run(
    setup: &Setup,
    dir: &Path,
    blocks: u64,
    config: Option<&Path>,
) -> Result<Vec<Figure>> {
    if let Some(config) = config {
        return measure(setup, config, blocks).await;
    }
    let local = LocalOptions { voters: 1, archives: 1, ..LocalOptions::default() };
    let local = LocalOptions { history_blocks: HISTORY_BLOCKS, ..local };
    let cluster = forkwood_access::setup::start_seeded(dir, setup.seed(), local).await?;
    let mut figures = measure(setup, &cluster.client_config_path(), blocks).await?;
    figures.push(restart(&cluster).await?);
    Ok(figures)
}

async fn measure(setup: &Setup, config: &Path, blocks: u64) -> Result<Vec<Figure>> {
    let client = Client::connect(&ClientConfig::load(config)?).await?;
    client.expect_no_building();
    let statuses = client.status().await.into_iter().flat_map(|(_, status)| status);
    let mut archives = statuses.filter(|status| !status.archived.is_empty());
    let archive = archives.next().context("the cluster has no archive")?;
    let tip = fill(setup, &client, archive.id, blocks).await?;

    let status = caught_up(&client, archive.id, tip.number.0).await?;
    ensure!(status.archived.len() == 1, "{}", status.waiting_for);
    let oldest = client.header(BlockNumber(status.archived[0].first)).await?;
    let first = oldest.height.0;
    let pruned = tip.height.0.saturating_sub(status.history_blocks);
    ensure!(pruned > first + 1, "too few blocks have left the window");
    let history_bytes = status.counters["archive_bytes"] - archive.counters["archive_bytes"];
    let added = status.folded.saturating_sub(archive.folded);
    let mut figures = vec![Figure::new("the archive's memory", mib(status.memory_bytes), "MiB")];
    if added > 0 {
        figures.push(Figure::new("history a block", history_bytes as f64 / added as f64, "B"));
    }
    let ages = [
        ("the tip", tip.height.0),
        ("the oldest block", first),
        ("the middle block", first.midpoint(pruned) + 1),
        ("the newest pruned block", pruned),
    ];
    for (age, height) in ages {
        let header = client.canonical_at(Height(height)).await?;
        let number = header.number.to_string();
        figures.push(Figure::median(format!("a proof at {age}"), proofs(&client, &header).await?));
        let key = Field::from_noise(!height).to_string();
        let command = ["proof", "get", "nullifiers", "--key", &key, "--block", &number];
        let times = commands(setup, config, &command).await?;
        figures.push(Figure::median(format!("`proof get` at {age}"), times));
        if height > first {
            let mut times = Vec::new();
            for _ in 0..setup.repeats {
                times.push(timed(async { Ok(client.changes(header.number).await?) }).await?.0);
            }
            figures.push(Figure::median(format!("the changes of {age}"), times));
            let times = commands(setup, config, &["changes", &number]).await?;
            figures.push(Figure::median(format!("`changes` of {age}"), times));
        }
    }
    Ok(figures)
}

/// Commits blocks until the tip has this height.
async fn fill(setup: &Setup, client: &Client, archive: u64, height: u64) -> Result<Header> {
    let mut tip = client.tip().await?;
    let is_generated = tip.number.0 == 0 || Recipe::is_generated(&tip.metadata);
    ensure!(is_generated, "the cluster holds blocks that are not generated");
    let seed = client.genesis().seed.context("the cluster has no seeded state")?;
    let setup = Setup { leaves: seed.leaves, ..setup.clone() };
    let mut blocks = Blocks::new(&setup, Workload::default(), &format!("archive {}", tip.number))?;
    while tip.height.0 < height {
        let fork = client.fork(Some(tip.number)).await?;
        let recipe = blocks.next(tip.number, setup.txs);
        accepted(fork.submit(vec![recipe.write(&blocks.origin, 0..setup.txs).into()]).await)?;
        tip = fork.commit(recipe.to_metadata(Execution::Batches)).await?;
        if tip.height.0.is_multiple_of(MOST_LAG_BLOCKS) {
            caught_up(client, archive, tip.number.0.saturating_sub(MOST_LAG_BLOCKS)).await?;
        }
        if tip.height.0.is_multiple_of(height.div_ceil(10)) {
            let memory = mib(client.status_of(archive).await?.memory_bytes);
            eprintln!("block {}: the archive has {memory:.0} MiB of memory", tip.number);
        }
    }
    Ok(tip)
}

/// Once the archive has that block, and has folded all that left the window before it.
async fn caught_up(client: &Client, archive: u64, block: u64) -> Result<ServerStatus> {
    loop {
        let status = client.status_of(archive).await?;
        if status.tip >= block && status.folded + status.history_blocks > block {
            return Ok(status);
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Proofs that new keys are absent, one at a time, each checked against the header.
async fn proofs(client: &Client, header: &Header) -> Result<Vec<Duration>> {
    let tree = TreeId::NULLIFIERS;
    let hasher = TreeHasher::new(client.genesis().tree(tree)?);
    let mut times = Vec::new();
    for key in (0..PROOFS).map(|nth| Field::from_noise(mix(!header.number.0, nth))) {
        let get = vec![Read::Get { tree, keys: vec![key], paths: true }];
        let (time, answers) =
            timed(async { accepted(client.read(header.number, get).await) }).await?;
        let Some(Answer::Get(entries)) = answers.into_iter().next() else {
            anyhow::bail!("the answer does not fit the read");
        };
        let entry = entries.into_iter().next().context("the answer has no entry")?;
        let witness = Witness { index: entry.index, leaf: entry.leaf, path: entry.path };
        let holds = witness.proves_non_membership(&hasher, header.trees[tree.at()].root, key);
        ensure!(holds, "a proof at block {} is wrong", header.number);
        times.push(time);
    }
    Ok(times)
}

/// From a command's start to its end.
async fn commands(setup: &Setup, config: &Path, arguments: &[&str]) -> Result<Vec<Duration>> {
    let mut times = Vec::new();
    for _ in 0..setup.repeats {
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        command.args(arguments).arg("--cluster").arg(config).stdout(Stdio::null());
        let (time, status) =
            timed(async { Ok(command.kill_on_drop(true).status().await?) }).await?;
        ensure!(status.success(), "`forkwood {}` failed", arguments.join(" "));
        times.push(time);
    }
    Ok(times)
}

async fn restart(cluster: &LocalCluster) -> Result<Figure> {
    cluster.kill(ARCHIVE).await?;
    let started = async {
        cluster.start(ARCHIVE)?;
        cluster.serving(ARCHIVE).await
    };
    Ok(Figure::median("the archive's restart after a kill", vec![timed(started).await?.0]))
}

fn mib(bytes: u64) -> f64 {
    bytes as f64 / f64::from(1 << 20)
}
