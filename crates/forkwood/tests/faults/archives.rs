//! Archives that fall behind the voters' logs, and find what they missed only later.

use crate::rig::{Rig, seeded};
use anyhow::Result;
use forkwood_chaos::network::Party;
use forkwood_cluster::local::LocalOptions;
use forkwood_trees::ServerId;

async fn two_archives() -> Result<(Rig, [ServerId; 2])> {
    let options = LocalOptions { archives: 2, history_blocks: 3, ..seeded(2000) };
    let rig = Rig::configured(options, |config| {
        config.log_keep_bytes = Some(8 << 10);
        // The load's pins would keep the voters from folding, and a copy would then have every layer.
        config.limits.pin_deadline_ms = Some(1000);
    });
    let rig = rig.await?;
    let archives = rig.start.archives[..].try_into()?;
    Ok((rig, archives))
}

/// Waits until the voters have folded blocks that do not exist yet, and their logs have moved on.
async fn leave_behind(rig: &Rig) -> Result<()> {
    let tip = rig.probe.newest_seen().0;
    rig.more_blocks(40).await?;
    for voter in rig.members().voters {
        let entries =
            rig.status_when(voter, |status| status.folded > tip + 10).await?.applied_entries;
        rig.status_when(voter, |status| status.counters["purged_entries"] >= entries).await?;
    }
    Ok(())
}

async fn until_ranges(rig: &Rig, id: ServerId, firsts: impl Fn(&[u64]) -> bool) -> Result<()> {
    let has_them = |status: &forkwood_client::ServerStatus| {
        status.serves() && firsts(&Vec::from_iter(status.archived.iter().map(|range| range.first)))
    };
    rig.status_when(id, has_them).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn two_archives_that_missed_different_blocks_close_each_others_gaps() -> Result<()> {
    let (rig, [first, second]) = two_archives().await?;
    let load = rig.usual_load();
    rig.more_blocks(10).await?;
    rig.cluster.kill(first).await?;
    leave_behind(&rig).await?;
    rig.network
        .stall(|a, b| [a, b].iter().all(|it| [first, second].map(Party::Server).contains(it)));
    rig.cluster.start(first)?;
    until_ranges(&rig, first, |firsts| firsts.len() == 2).await?;
    rig.more_blocks(10).await?;
    // If the second lagged, both would miss the same blocks.
    let after_gap = rig.status_when(first, |it| it.archived.len() == 2).await?.archived[1].first;
    rig.status_when(second, |it| it.archived.first().is_some_and(|it| it.last >= after_gap))
        .await?;
    rig.cluster.kill(second).await?;
    leave_behind(&rig).await?;
    rig.cluster.start(second)?;
    until_ranges(&rig, second, |firsts| firsts.len() == 2).await?;

    rig.heal()?;
    for id in [first, second] {
        until_ranges(&rig, id, |firsts| firsts == [0]).await?;
    }
    rig.finish(load).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_archive_that_starts_alone_gets_the_history_later() -> Result<()> {
    let (rig, [empty, whole]) = two_archives().await?;
    let load = rig.usual_load();
    leave_behind(&rig).await?;
    rig.network
        .stall(|a, b| [a, b].iter().all(|it| [empty, whole].map(Party::Server).contains(it)));
    rig.empty_disk(empty).await?;
    rig.cluster.start(empty)?;
    until_ranges(&rig, empty, |firsts| matches!(firsts, [first] if *first > 0)).await?;

    rig.heal()?;
    until_ranges(&rig, empty, |firsts| firsts == [0]).await?;
    rig.finish(load).await.map(drop)
}
