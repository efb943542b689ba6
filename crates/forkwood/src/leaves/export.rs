//! Writes out the leaves of one block.

use super::{GENESIS_FILE, ROOTS_FILE, Roots, columns, tree_file};
use anyhow::{Context, Result, bail};
use forkwood_access::progress;
use forkwood_access::target::Fork;
use forkwood_trees::{Answer, Genesis, Header, LeafIndex, Read, TreeId, TreeKind};
use futures::{StreamExt, stream};
use std::io::Write;
use std::path::Path;
use std::time::Duration;
use tokio::{fs::File, io::AsyncWriteExt};

const LEAVES_PER_REQUEST: u64 = 4096;
const REQUESTS_IN_FLIGHT: usize = 8;
const KEEP_ALIVE_PERIOD: Duration = Duration::from_millis(250);

/// `snapshot` pins `block`, so the chain may move on meanwhile.
pub async fn write(snapshot: &Fork, block: &Header, genesis: &Genesis, dir: &Path) -> Result<()> {
    // One sync of a large file can outlast the lease.
    let keep_alive = async {
        loop {
            tokio::time::sleep(KEEP_ALIVE_PERIOD).await;
            snapshot.keep_alive();
        }
    };
    tokio::select! {
        written = write_files(snapshot, block, genesis, dir) => written,
        never = keep_alive => never,
    }
}

async fn write_files(snapshot: &Fork, block: &Header, genesis: &Genesis, dir: &Path) -> Result<()> {
    let bar = progress::bar("Exporting leaves", block.trees.iter().map(|tree| tree.size).sum());
    for (tree, spec) in genesis.iter() {
        let (size, path) = (block.trees[tree.at()].size, tree_file(dir, spec)?);
        let failed = || format!("cannot write {}", path.display());
        let mut file = File::create(&path).await.with_context(failed)?;
        let header = columns(spec.kind).join(",") + "\n";
        file.write_all(header.as_bytes()).await.with_context(failed)?;
        let requests = (0..size).step_by(LEAVES_PER_REQUEST as usize);
        let requests = requests.map(|start| rows(snapshot, tree, spec.kind, start, size));
        let mut requests = stream::iter(requests).buffered(REQUESTS_IN_FLIGHT);
        while let Some(rows) = requests.next().await {
            let (text, count) = rows?;
            file.write_all(&text).await.with_context(failed)?;
            bar.inc(count);
        }
        // Only this reports an error of the last write.
        file.flush().await.with_context(failed)?;
        file.sync_all().await.with_context(failed)?;
    }
    let names = genesis.trees.iter().map(|tree| tree.name.clone());
    let roots =
        Roots { block: Some(block.number), trees: names.zip(block.trees.clone()).collect() };
    // The seed described block 0 of the old chain, not these leaves.
    let genesis = Genesis { seed: None, ..genesis.clone() };
    for (name, text) in [(GENESIS_FILE, genesis.to_toml()), (ROOTS_FILE, toml::to_string(&roots)?)]
    {
        forkwood_disk::Disk::default().write_atomic(&dir.join(name), text.as_bytes())?;
    }
    Ok(())
}

async fn rows(
    snapshot: &Fork,
    tree: TreeId,
    kind: TreeKind,
    start: u64,
    size: u64,
) -> Result<(Vec<u8>, u64)> {
    let indices = start..size.min(start + LEAVES_PER_REQUEST);
    let reads = indices.clone().map(|index| Read::Leaf { tree, index: LeafIndex(index) }.into());
    let answers = snapshot.submit(reads.collect()).await.await;
    let print = move || {
        let mut text = Vec::new();
        for answer in answers {
            let Answer::Leaf(Some(leaf)) = answer? else {
                bail!("a leaf below the size is missing")
            };
            match kind {
                TreeKind::IndexedMap => writeln!(text, "{},{}", leaf.key, leaf.value)?,
                _ => writeln!(text, "{}", leaf.key)?,
            }
        }
        Ok((text, indices.end - indices.start))
    };
    tokio::task::spawn_blocking(print).await?
}

#[tokio::test(flavor = "multi_thread")]
async fn the_block_stays_pinned_while_the_disk_stalls() {
    use forkwood_store::{Options, Store};
    let (dir, lease) = (tempfile::tempdir().unwrap(), Duration::from_secs(5));
    let (data, genesis) = (dir.path().join("data"), Genesis::default());
    Store::create(&data, &genesis, 2, &Options::default(), &|_| ()).unwrap();
    let store = Store::open(&data, Options { lease, ..Options::default() }).unwrap();
    let target =
        forkwood_access::target::Target::Embedded { store, replicated: false, _copy: None };
    let snapshot = target.fork(None).await.unwrap();
    // To open a pipe takes until it has a reader.
    let pipe = tree_file(dir.path(), &genesis.trees[0]).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&pipe).status().unwrap().success());
    std::thread::spawn(move || {
        std::thread::sleep(lease * 3 / 2);
        std::fs::read(pipe)
    });
    let _a_pipe_cannot_be_synced = write(&snapshot, snapshot.base(), &genesis, dir.path()).await;
    let answers = snapshot.submit(vec![Read::Sizes.into()]).await.await;
    assert!(answers[0].is_ok(), "{answers:?}");
}
