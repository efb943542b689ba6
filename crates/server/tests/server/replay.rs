//! A replayable fork reports its loss, and is then rebuilt with the same state elsewhere.

use crate::support::*;
use forkwood_client::{Client, ClientConfig, ExecutorView, ReplayableFork, ViewOptions};
use forkwood_server::credentials::Access;
use forkwood_trees::*;
use futures::FutureExt;

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_fork_is_rebuilt_with_its_checkpoints_and_without_its_failed_writes() {
    let mut cluster = Cluster::of(3).await;
    let mut fork = ReplayableFork::open(&cluster.direct_client().await, None).await.unwrap();
    let spent = Write::default().with(TreeId::NULLIFIERS, [Field::from(1)]);
    let ops = vec![
        notes(1..9).into(),
        Read::Roots.into(),
        spent.into(),
        Op::Checkpoint,
        notes(9..20).into(),
    ];
    let answers = fork.submit(ops).await;
    assert_eq!(answers[2].as_ref().unwrap_err().code, Code::DuplicateKey);

    let first_server = fork.server();
    cluster.stop(first_server).await;
    let lost = fork.submit(vec![notes(20..30).into()]).await.remove(0);
    assert_eq!(lost.unwrap_err().code, Code::ForkNotFound);
    fork.rebuild().await.unwrap();
    assert_ne!(fork.server(), first_server);

    let after = fork.submit(vec![Read::Sizes.into(), Op::Revert, Read::Roots.into()]).await;
    assert!(matches!(&after[0], Ok(Answer::Sizes(sizes)) if sizes[0] == 19));
    assert_eq!(after[2], answers[1]);
    assert_eq!(Ok(Answer::Roots(fork.commit(vec![]).await.unwrap().trees)), answers[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_submit_cannot_be_committed() {
    let cluster = Cluster::of(1).await;
    let mut fork = ReplayableFork::open(&cluster.admin().await, None).await.unwrap();
    cluster.proxy(1).hold_replies();
    assert!(fork.submit(vec![notes(1..9).into()]).now_or_never().is_none());
    cluster.proxy(1).cut();
    assert_eq!(fork.commit(vec![]).await.unwrap_err().code, Code::ForkNotFound);
    fork.rebuild().await.unwrap();
    assert_eq!(fork.commit(vec![]).await.unwrap().trees[0].size, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_whose_base_is_pruned_is_lost_for_good() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    client.administer(forkwood_client::AdminCommand::SetHistoryBlocks(1)).await.unwrap();
    for _ in 0..3 {
        client.fork(None).await.unwrap().commit(vec![]).await.unwrap();
    }
    assert_eq!(fork.rebuild().await.unwrap_err().code, Code::ForkNotFound);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_block_lacks_a_change_whose_future_was_dropped() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    for is_polled in [false, true] {
        let mut fork = ReplayableFork::open(&client, None).await.unwrap().rebuilding_when_lost();
        drop(fork.submit(vec![Read::Sizes.into()]));
        fork.submit(vec![notes(1..3).into()]).await.remove(0).unwrap();
        let write = fork.submit(vec![notes(3..9).into()]);
        cluster.proxy(1).hold_replies();
        assert!(is_polled.then(|| write.now_or_never()).flatten().is_none());
        cluster.proxy(1).cut();
        assert_eq!(fork.commit(vec![]).await.unwrap_err().code, Code::ForkNotFound);
        fork.rebuild().await.unwrap();
        let before = fork.base().trees[0].size;
        assert_eq!(fork.commit(vec![]).await.unwrap().trees[0].size, before + 2);
    }
}

/// It takes no server for silent, so only a sluggish one is left.
async fn client_that_knows_its_usual_transit(cluster: &Cluster) -> Client {
    let config = cluster.client_config("builder", Access::Committer);
    let client = Client::connect(&ClientConfig { liveness_ms: 60_000, ..config }).await.unwrap();
    let usual = client.fork(None).await.unwrap();
    for _ in 0..1000 {
        usual.sizes().await.unwrap();
    }
    client
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_has_published_behind_writes_in_flight_stays_on_its_server() {
    let cluster = Cluster::of(3).await;
    let client = client_that_knows_its_usual_transit(&cluster).await;
    let fork = ReplayableFork::open(&client, None).await.unwrap();
    let proxy = cluster.proxy(fork.server());
    let view = ExecutorView::of(&client, fork, ViewOptions::default());
    let append = |value: u64| view.append(TreeId::NOTES, Field::from(value)).unwrap();
    proxy.set_paused(true);
    (1..5000).for_each(append);
    let pause = || tokio::time::sleep(std::time::Duration::from_millis(100));
    pause().await;
    let published = view.publish();
    pause().await;
    proxy.set_paused(false);
    published.await.unwrap();
    let rebuilds = view.rebuilds();
    proxy.slow_uplink(4000);
    for value in 5000..5120 {
        append(value);
        view.roots().await.unwrap();
    }
    assert_eq!(view.rebuilds(), rebuilds);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_leaves_a_sluggish_server_in_the_middle_of_its_block_with_every_change() {
    let cluster = Cluster::of(3).await;
    let client = client_that_knows_its_usual_transit(&cluster).await;
    // On a busy machine every server may seem sluggish for a while, and a fork has few tries.
    for _ in 0..5 {
        let mut fork = ReplayableFork::open(&client, None).await.unwrap();
        let (first_server, mut count) = (fork.server(), 0);
        fork.submit(vec![Op::Checkpoint]).await.remove(0).unwrap();
        cluster.proxy(first_server).slow_uplink(4000);
        while fork.server() == first_server && count < 150 {
            count += 1;
            fork.submit(vec![notes(count..count + 1).into()]).await.remove(0).unwrap();
        }
        cluster.proxy(first_server).slow_uplink(u32::MAX);
        if fork.server() != first_server {
            let plain = client.fork(None).await.unwrap();
            plain.write(notes(1..count + 1)).await.unwrap();
            let after = fork.submit(vec![Read::Roots.into(), Op::Revert, Read::Sizes.into()]).await;
            assert_eq!(after[0], plain.roots().await.map(Answer::Roots));
            assert!(matches!(&after[2], Ok(Answer::Sizes(sizes)) if sizes[0] == 0));
            return;
        }
    }
    panic!("no fork has left its sluggish server");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_stays_where_it_is_while_every_server_is_sluggish() {
    let cluster = Cluster::of(3).await;
    let client = client_that_knows_its_usual_transit(&cluster).await;
    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    client.servers().iter().for_each(|server| cluster.proxy(server.id).slow_uplink(2000));
    for _ in 0..150 {
        fork.submit(vec![Read::Sizes.into()]).await.remove(0).unwrap();
    }
    assert_eq!(fork.rebuilds(), 0);
}
