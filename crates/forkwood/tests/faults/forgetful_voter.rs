//! A voter that has forgotten a block does not help the cluster to go on without it.

use crate::rig::{Rig, commit, small_block, three_voters};
use anyhow::Result;
use std::time::{Duration, Instant};

/// Several elections' worth.
const CHANCE_TO_GO_WRONG: Duration = Duration::from_secs(5);

async fn scenario(rolled_back: bool) -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    commit(&rig.probe, small_block(0)).await?;
    let [a, b, c] = rig.voters_by_rank().await?[..] else { unreachable!("there are three") };
    rig.save_disk(b).await?;
    rig.network.partition(&[c]);
    let saved = commit(&rig.probe.on(a), small_block(1)).await?;

    rig.cluster.kill(a).await?;
    if rolled_back {
        rig.roll_back_disk(b).await?
    } else {
        rig.empty_disk(b).await?
    }
    // What was on its way to C never arrives.
    rig.network.cut(|_, _| true);
    rig.network.heal();
    rig.cluster.start(b)?;
    let started = Instant::now();
    while started.elapsed() < CHANCE_TO_GO_WRONG {
        for server in [rig.probe.on(b), rig.probe.on(c)] {
            let (tip, header) = tokio::join!(server.tip(), server.header(saved.number));
            assert!(tip.is_err() && header.is_err(), "B and C answered {tip:?} and {header:?}");
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    let waiting = rig.status_when(b, |_| true).await?;
    assert!(!waiting.serves() && !waiting.waiting_for.is_empty(), "{waiting:?}");

    rig.cluster.start(a)?;
    rig.settle().await?;
    for server in rig.probe.each_server() {
        assert_eq!(server.header(saved.number).await?, saved);
    }
    rig.finish(None).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn an_emptied_voter_waits_for_the_one_that_has_the_block() -> Result<()> {
    scenario(false).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rolled_back_voter_waits_for_the_one_that_has_the_block() -> Result<()> {
    scenario(true).await
}
