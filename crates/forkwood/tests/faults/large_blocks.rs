//! Large appends do not set off elections.

use crate::rig::{Rig, commit, three_voters};
use crate::simulated::Simulated;
use anyhow::Result;
use forkwood_chaos::network::{Party, crosses};
use forkwood_chaos::probe::eventually;
use forkwood_client::{Client, ClientConfig, ServerStatus};
use forkwood_trees::{Code, Field, LeafIndex, Op, ServerId, TreeId, Write};
use std::time::Duration;

/// Each block takes several election timeouts to cross the link.
const NOTES_PER_BLOCK: u64 = 200_000;
const LINK_BYTES_PER_S: u64 = 2 << 20;

/// The servers share this process with each other and with other tests, and each counts all of it.
const MEMORY_BYTES: u64 = 64 << 30;
/// The largest block that the default limits allow, of 128 MiB.
const MOST_NOTES: u64 = 1 << 22;
/// That block takes 4 s on each link and 4 s on each disk, and its layer more than twice as long.
const SLOW_BYTES_PER_S: u64 = 32 << 20;
const SLOW_SYNC: Duration = Duration::from_millis(50);

/// The block is a hundred times an ordinary one, so it gets several times the usual patience.
async fn patiently<T, F: Future<Output = Result<T>>>(wait: impl Fn() -> F) -> Result<T> {
    for _ in 0..9 {
        if let Ok(done) = wait().await {
            return Ok(done);
        }
    }
    wait().await
}

/// Ends once so many more bytes have crossed the links of this server.
fn until_sent(rig: &Rig, id: ServerId, bytes: u64) -> impl Future<Output = ()> {
    let goal = rig.network.peer_bytes(id) + bytes;
    async move {
        while rig.network.peer_bytes(id) < goal {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}

fn notes(numbers: std::ops::Range<u64>) -> Write {
    Write::default().with(TreeId::NOTES, numbers.map(Field::from_noise))
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_stays_while_large_blocks_cross_a_slow_link() -> Result<()> {
    let rig = Rig::new(three_voters()).await?;
    let leader = rig.voters_by_rank().await?[0];
    let term = rig.status_when(leader, |_| true).await?.term;
    rig.network.throttle(|from, _| from != Party::Clients, LINK_BYTES_PER_S);
    for block in 0..2 {
        let write = notes(block << 32..(block << 32) + NOTES_PER_BLOCK);
        commit(&rig.probe.on(leader), vec![write.into()]).await?;
    }
    for id in rig.members().voters {
        let has_both = |status: &ServerStatus| {
            // Also while it is still waiting for a layer.
            assert_eq!((status.leader, status.term), (Some(leader.0), term));
            status.tip == 2
        };
        rig.status_when(id, has_both).await?;
    }
    rig.finish(None).await.map(drop)
}

/// Commits a block that takes over 13 s to leave the leader, while all else on its link waits behind
/// it. Gives how far the term has risen.
async fn commit_through_a_queue(count: u64) -> Result<u64> {
    let rig = Rig::new(three_voters()).await?;
    let origin = rig.voters_by_rank().await?[0];
    let config = ClientConfig { liveness_ms: 120_000, ..rig.cluster.client_config()? };
    let fork = Client::connect(&config).await?.on(origin.0).fork(None).await?;
    for first in (1..=count).step_by(1 << 16) {
        fork.write(notes(first..first + (1 << 16))).await?;
    }
    let roots = fork.roots().await?;
    let leader = rig.voters_by_rank().await?[0];
    let term = rig.status_when(leader, |_| true).await?.term;
    rig.network.throttle(|from, _| from == Party::Server(leader), count * 32 / 13);
    let under_way = until_sent(&rig, leader, 256 << 10);
    let queue = async {
        under_way.await;
        rig.network.delay(|from, to| crosses(&[leader], from, to), Duration::from_millis(10));
        Ok(())
    };
    let commit = patiently(|| async { Ok(eventually(|| fork.commit(vec![])).await?) });
    assert_eq!(tokio::try_join!(commit, queue)?.0.trees, roots);
    rig.network.heal();
    let status = patiently(|| rig.status_when(leader, |status| status.tip == 1)).await?;
    rig.discard();
    Ok(status.term - term)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_is_not_slow_for_the_queue_that_a_large_block_makes_on_its_link() -> Result<()> {
    assert_eq!(commit_through_a_queue(1 << 20).await?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_leader_that_tries_to_hand_over_still_gets_its_block_out() -> Result<()> {
    commit_through_a_queue(1 << 17).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_commits_that_takes_longer_to_reach_the_leader_than_a_small_one_may() -> Result<()>
{
    let rig = Rig::new(three_voters()).await?;
    let origin = rig.voters_by_rank().await?[1];
    let config = ClientConfig { liveness_ms: 120_000, ..rig.cluster.client_config()? };
    let fork = Client::connect(&config).await?.on(origin.0).fork(None).await?;
    for first in (1..=1 << 20).step_by(1 << 16) {
        fork.write(notes(first..first + (1 << 16))).await?;
    }
    let roots = fork.roots().await?;
    // Its 32 MiB then take 11 s.
    rig.network.throttle(|from, _| from == Party::Server(origin), 3_000_000);
    assert_eq!(eventually(|| fork.commit(vec![])).await?.trees, roots);
    rig.discard();
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_stays_while_the_largest_block_crosses_slow_links_and_disks() -> Result<()> {
    let rig = Rig::configured(three_voters(), |c| c.limits.memory_bytes = Some(MEMORY_BYTES));
    let (rig, mut servers) = (rig.await?, Vec::new());
    for id in rig.members().voters {
        servers.push(Simulated::start(&rig, id, |_| ()).await?);
        rig.settle().await?;
    }
    let voters = rig.voters_by_rank().await?;
    let (leader, origin) = (voters[0], voters[1]);
    let config = ClientConfig { liveness_ms: 120_000, ..rig.cluster.client_config()? };
    let client = Client::connect(&config).await?;
    let fork = client.on(origin.0).fork(None).await?;
    for first in (1..=MOST_NOTES).step_by(1 << 16) {
        fork.write(notes(first..first + (1 << 16))).await?;
    }
    let last = LeafIndex(MOST_NOTES - 1);
    let (roots, path) = (fork.roots().await?, fork.path(TreeId::NOTES, last).await?);
    fork.submit(vec![Op::Checkpoint, notes(1..2).into()]).await;
    assert_eq!(fork.commit(vec![]).await.unwrap_err().code, Code::InvalidArgument);
    fork.revert().await?;

    let term = rig.status_when(leader, |_| true).await?.term;
    rig.network.throttle(|from, _| from != Party::Clients, SLOW_BYTES_PER_S);
    servers.iter().for_each(|server| server.disk.slow_down(SLOW_BYTES_PER_S, SLOW_SYNC));
    // The origin builds the block on the leader's own cores, which may rightly make that machine
    // slow. No other reason ends the term before the block is on its way, and none at all after that.
    let under_way = until_sent(&rig, origin, SLOW_BYTES_PER_S / 2);
    let crossing = async {
        // It may have recovered by then, so it is watched throughout.
        let (mut under_way, mut was_slow) = (std::pin::pin!(under_way), false);
        let status = loop {
            let is_under_way = tokio::time::timeout(Duration::from_millis(250), &mut under_way);
            let is_under_way = is_under_way.await.is_ok();
            let status = rig.status_when(leader, |status| status.leader.is_some()).await?;
            was_slow |= status.counters["slow_by_us"] > 0;
            if is_under_way {
                break status;
            }
        };
        assert!(status.term <= term + u64::from(was_slow));
        Ok(status.term)
    };
    let commit = patiently(|| async { Ok(eventually(|| fork.commit(vec![])).await?) });
    let (block, term) = tokio::try_join!(commit, crossing)?;
    assert_eq!(block.trees, roots);
    for id in voters {
        let status = patiently(|| rig.status_when(id, |status| status.tip == 1)).await?;
        assert_eq!(status.term, term);
        let saved = client.on(id.0).fork(Some(block.number)).await?;
        assert_eq!(saved.path(TreeId::NOTES, last).await?, path);
    }
    futures::future::try_join_all(servers.into_iter().map(Simulated::stop)).await?;
    rig.discard();
    Ok(())
}
