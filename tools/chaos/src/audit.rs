//! The two ends of a history: the state that it starts from, and a full look at every server.

use crate::{
    history::{Call, attempt_of},
    probe::{Probe, eventually},
    traffic::Traffic,
};
use anyhow::{Context, ensure};
use forkwood_trees::ServerId;
use forkwood_trees::{Answer, BlockNumber, Code, Header, Leaf, LeafIndex, Read, Result, TreeId};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use std::ops::RangeInclusive;

/// The history holds all the leaves that it starts from, and the model holds them in memory.
const MAX_START_LEAVES: u64 = 2_000_000;
const SCANNED_AT_ONCE: u64 = 2048;

pub struct Start {
    pub block: BlockNumber,
    pub history_blocks: u64,
    pub archives: Vec<ServerId>,
}

/// Finalizes the tip and records its leaves.
pub async fn start(probe: &Probe) -> anyhow::Result<Start> {
    let genesis = probe.client().genesis().clone();
    let kinds = |genesis: &forkwood_trees::Genesis| -> Vec<_> {
        genesis.trees.iter().map(|tree| tree.kind).collect()
    };
    ensure!(kinds(&genesis) == kinds(&Default::default()), "the load needs the five usual trees");
    let tip = eventually(|| probe.client().tip()).await.context("asking for the tip")?;
    let first = probe.client().header_from(BlockNumber(1)).await?.filter(|_| tip.number.0 > 0);
    ensure!(
        [first, Some(tip.clone())]
            .iter()
            .flatten()
            .all(|h| h.number.0 == 0 || attempt_of(h).is_some()),
        "the cluster holds blocks that chaos did not make; it would bury them under junk"
    );
    let size: u64 = tip.trees.iter().map(|tree| tree.size).sum();
    ensure!(size <= MAX_START_LEAVES, "the cluster holds {size} leaves, over {MAX_START_LEAVES}");

    let (header, leaves) = eventually(|| final_state(probe)).await.context("reading the state")?;
    let status = async || {
        let statuses = probe.client().status().await.into_iter().map(|(_, status)| status);
        let ready = statuses.flatten().find(|status| status.ready);
        ready.ok_or_else(|| Code::Unavailable.because("no server is ready"))
    };
    let block = header.number;
    let history_blocks = eventually(status).await?.history_blocks;
    probe.recorder().note(Call::Start { genesis, history_blocks, header, leaves: Some(leaves) });
    Ok(Start { block, history_blocks, archives: probe.archives().await })
}

async fn final_state(probe: &Probe) -> Result<(Header, Vec<Vec<Leaf>>)> {
    let fork = probe.client().fork(None).await?;
    probe.finalize(fork.base().number).await?;
    let mut leaves = Vec::new();
    for (tree, state) in (0..).map(TreeId).zip(&fork.base().trees) {
        let reads =
            (0..state.size).map(|index| Read::Leaf { tree, index: LeafIndex(index) }.into());
        let answers = fork.submit(reads.collect()).await.into_iter().map(|answer| match answer? {
            Answer::Leaf(Some(leaf)) => Ok(leaf),
            other => Err(Code::Corrupt.because(format!("a leaf within the size is {other:?}"))),
        });
        leaves.push(answers.collect::<Result<_>>()?);
    }
    Ok((fork.base().clone(), leaves))
}

/// Every member must commit a block. Then each, and the mirror, must show every header and leaf.
pub async fn finish(probe: &Probe, start: &Start) {
    if let Err(error) = eventually(|| probe.client().refresh_servers()).await {
        return probe.stuck(format!("no server lists the others: {error}"));
    }
    let audits = probe.each_server().into_iter().zip(probe.client().servers());
    join_all(audits.map(async |(on, server)| {
        if let Err(error) = audit(&on, start, eventually(|| on.commit(Vec::new()))).await {
            probe.stuck(format!("server {} did not recover: {error}", server.id));
        }
    }))
    .await;
    if let Some(mirror) = probe.on_mirror()
        && let Err(error) = audit(&mirror, start, eventually(|| mirror.tip())).await
    {
        probe.stuck(format!("the mirror did not recover: {error}"));
    }
}

async fn audit(
    probe: &Probe,
    start: &Start,
    newest: impl Future<Output = Result<Header>>,
) -> Result<()> {
    let newest = newest.await?.number;
    let numbers = eventually(|| probe.numbers_to(newest)).await?;
    let blocks = Vec::from_iter((0..newest.serial()).map(|serial| numbers.of(serial)));
    let headers = blocks.into_iter().map(|block| eventually(move || probe.header(block)));
    stream::iter(headers).buffer_unordered(16).try_for_each(async |_| Ok(())).await?;

    for tree in (0..probe.client().genesis().trees.len() as u8).map(TreeId) {
        let mut next = 0;
        // Another host's load may still be moving the window, so each run is read at the tip.
        let scan = async |from| {
            let tip = probe.tip().await?;
            probe.scan(tip.number, tree, from..from + SCANNED_AT_ONCE).await?;
            probe
                .read(
                    tip.number,
                    Traffic::for_hash(probe.client().genesis().hash(), 0, from)
                        .reads(32, &tip.trees),
                )
                .await?;
            Ok(tip.trees[tree.at()].size)
        };
        while next + SCANNED_AT_ONCE < eventually(|| scan(next)).await? {
            next += SCANNED_AT_ONCE;
        }
    }
    match eventually(|| probe.archived_blocks()).await? {
        ranges if ranges.is_empty() => check_pruned(probe, start).await,
        ranges => read_archive(probe, start, ranges).await,
    }
}

/// Reads every block that the archive has. The checker knows which of them were dropped.
async fn read_archive(
    probe: &Probe,
    start: &Start,
    ranges: Vec<RangeInclusive<BlockNumber>>,
) -> Result<()> {
    let newest = ranges.iter().map(|it| *it.end()).max().unwrap_or_default();
    let numbers = eventually(|| probe.numbers_to(newest)).await?;
    let serials = |it: &RangeInclusive<BlockNumber>| {
        it.start().max(&start.block).serial()..=it.end().serial()
    };
    let blocks = Vec::from_iter(ranges.iter().flat_map(serials).map(|serial| numbers.of(serial)));
    let read = |block: BlockNumber| {
        eventually(move || async move {
            let mut traffic =
                Traffic::for_hash(probe.client().genesis().hash(), 1, block.serial().into());
            probe.read_old_block(block, &mut traffic).await
        })
    };
    stream::iter(blocks).map(read).buffer_unordered(16).try_collect().await
}

/// The canonical block just behind the window must be gone.
async fn check_pruned(probe: &Probe, start: &Start) -> Result<()> {
    let tip = eventually(|| probe.tip()).await?;
    let Some(height) = tip.height.0.checked_sub(start.history_blocks) else { return Ok(()) };
    let behind = eventually(|| probe.canonical_at(forkwood_trees::Height(height))).await?;
    let Some(behind) = behind else { return Ok(()) };
    let is_pruned = async || match probe.read(behind.number, vec![Read::Sizes]).await {
        Err(error) if error.code == Code::BlockPruned => Ok(()),
        got => got.and(Err(Code::Unavailable.because("a block behind the window is readable"))),
    };
    eventually(is_pruned).await
}
