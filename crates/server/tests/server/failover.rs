//! A pause loses no fork, and holds up neither a replayable fork nor a caller with a deadline.

use crate::{proxy::Proxy, support::*};
use forkwood_client::{Client, ClientConfig, ReplayableFork};
use forkwood_server::{ServerConfig, credentials::Access};
use forkwood_trees::*;
use futures::FutureExt;
use std::time::Duration;
use tokio::time::timeout;

/// It never gives a fork up, so only a rebuild can get past a silent server.
async fn watchful_client(cluster: &Cluster) -> Client {
    let config = cluster.client_config("a", Access::Admin);
    let config = ClientConfig { liveness_ms: 1000, resume_ms: 3_600_000, ..config };
    Client::connect(&config).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_outlives_dials_that_its_server_leaves_unanswered() {
    let cluster = Cluster::of(1).await;
    let fork = watchful_client(&cluster).await.fork(None).await.unwrap();
    let (proxy, before) = (cluster.proxy(1), cluster.proxy(1).connections_accepted());
    proxy.freeze();
    let written = fork.write(notes(1..4));
    until(async || proxy.connections_accepted() >= before + 3).await;
    proxy.thaw();
    written.await.unwrap();
    assert_eq!(note_count(&fork).await, 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replayable_fork_leaves_a_silent_server_and_applies_each_write_once() {
    let cluster = Cluster::of(3).await;
    let client = watchful_client(&cluster).await;
    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    let before = [notes(1..9).into(), Read::Roots.into(), Op::Checkpoint, notes(9..20).into()];
    let after = [notes(20..30).into(), Read::Roots.into(), Op::Revert, Read::Roots.into()];
    let plain = client.fork(None).await.unwrap();
    let expected = plain.submit([&before[..], &after].concat()).await;

    fork.submit(before.into()).await;
    let silent = fork.server();
    cluster.proxy(silent).freeze();
    assert_eq!(fork.submit(after.into()).await, expected[4..]);
    assert_ne!(fork.server(), silent);
    assert_eq!(Ok(Answer::Roots(fork.commit(vec![]).await.unwrap().trees)), expected[1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_on_a_silent_server_makes_one_block_whether_or_not_it_arrived() {
    for arrives in [true, false] {
        let cluster = Cluster::of(3).await;
        let client = watchful_client(&cluster).await;
        let mut fork = ReplayableFork::open(&client, None).await.unwrap();
        fork.submit(vec![notes(1..9).into()]).await;
        let proxy = cluster.proxy(fork.server());
        if arrives {
            proxy.freeze()
        } else {
            proxy.isolate()
        }
        let block = fork.commit(vec![]).await.unwrap();
        assert_eq!((block.number, block.trees[0].size), (BlockNumber(1), 8));

        // Its base is the tip again, so a second attempt would win.
        client.rewind(block.number, block.parent).await.unwrap();
        assert_eq!(fork.rebuild().await.unwrap_err().code, Code::ForkNotFound);
        assert_eq!(fork.commit(vec![]).await.unwrap(), block);
        assert_eq!(client.tip().await.unwrap().number, BlockNumber(0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_rebuilds_when_lost_hides_its_servers_death() {
    let mut cluster = Cluster::of(3).await;
    let client = cluster.direct_client().await;
    let mut fork = ReplayableFork::open(&client, None).await.unwrap().rebuilding_when_lost();
    fork.submit(vec![notes(1..9).into()]).await;
    for commits in [false, true] {
        let dead = fork.server();
        cluster.stop(dead).await;
        if commits {
            assert_eq!(fork.commit(vec![]).await.unwrap().trees[0].size, 9);
        } else {
            assert_eq!(fork.submit(vec![notes(9..10).into()]).await, [Ok(Answer::Written)]);
        }
        cluster.start(dead);
        until(async || client.on(dead).tip().await.is_ok()).await;
    }
    assert_eq!(fork.rebuilds(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_with_a_short_deadline_leave_a_silent_server() {
    let cluster = Cluster::of(3).await;
    let config = cluster.client_config("a", Access::Reader);
    let prefer = Some(config.servers[0].clone());
    let client =
        Client::connect(&ClientConfig { prefer, liveness_ms: 4000, ..config }).await.unwrap();
    client.tip().await.unwrap();
    cluster.proxy(1).freeze();
    until(async || timeout(Duration::from_millis(300), client.tip()).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_that_is_opening_on_a_silent_server_opens_elsewhere_before_that_is_given_up() {
    for (builds, is_connected) in [(true, true), (false, true), (false, false)] {
        let cluster = Cluster::of(3).await;
        let config = cluster.client_config("a", Access::Admin);
        let (prefer, servers) = (Some(config.servers[0].clone()), config.servers[1..].to_vec());
        let config = ClientConfig { prefer, servers, liveness_ms: 8000, ..config };
        let client = Client::connect(&config).await.unwrap();
        if !builds {
            client.expect_no_building();
        }
        if is_connected {
            client.on(1).tip().await.unwrap();
        }
        cluster.proxy(1).freeze();
        let only_there = client.on(1);
        tokio::select! {
            fork = client.fork(None) => assert_ne!(fork.unwrap().server(), 1),
            _ = only_there.tip() => panic!("it waited until the connection was given up"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_whose_caller_gives_up_while_it_opens_is_closed() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    client.tip().await.unwrap();
    for _ in 0..10 {
        client.fork(None).now_or_never();
    }
    until(async || counter(&client, 1, "forks_opened").await == 10).await;
    until(async || client.forks_on(1).await.unwrap().is_empty()).await;
    assert_eq!(counter(&client, 1, "forks_lost").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_is_closed_though_its_program_ends_right_after_dropping_it() {
    let cluster = Cluster::of(1).await;
    let config = cluster.client_config("a", Access::Reader);
    let program = move || {
        // It runs no task once its future has ended.
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            Client::connect(&config).await.unwrap().fork(None).await.unwrap();
        });
    };
    tokio::task::spawn_blocking(program).await.unwrap();
    let observer = cluster.admin().await;
    until(async || observer.forks_on(1).await.unwrap().is_empty()).await;
    assert_eq!(counter(&observer, 1, "forks_lost").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_upload_is_not_taken_for_a_dead_connection() {
    let cluster = Cluster::of(1).await;
    let fork = watchful_client(&cluster).await.fork(None).await.unwrap();
    let before = cluster.proxy(1).uploaded_bytes();
    cluster.proxy(1).slow_uplink(110_000);
    fork.write(notes(1..8000)).await.unwrap();
    // A connection that was replaced would have taken a tenth of the write with it, or more.
    let uploaded = cluster.proxy(1).uploaded_bytes() - before;
    assert!(uploaded < 8000 * 32 * 11 / 10, "{uploaded}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_keeps_no_fork_on_a_server_that_greets_no_new_connection() {
    let cluster = Cluster::of(3).await;
    let mut fork = ReplayableFork::open(&watchful_client(&cluster).await, None).await.unwrap();
    let home = fork.server();
    cluster.proxy(home).isolate();
    let others = || (1..=3).filter(|&id| id != home).map(|id| cluster.proxy(id).uploaded_bytes());
    let (before, began) = (others().sum::<u64>(), std::time::Instant::now());
    let writing = async { assert!(fork.submit(vec![notes(1..9000).into()]).await[0].is_ok()) };
    let doubting = async {
        until(async || others().sum::<u64>() > before + 50_000).await;
        // By its size, the upload explains two seconds.
        assert!(began.elapsed() < Duration::from_secs(2), "{:?}", began.elapsed());
    };
    tokio::join!(writing, doubting);
    assert_eq!(fork.rebuilds(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_leave_a_server_that_is_cut_off_from_the_holders() {
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 20_000 }), ..Genesis::default() };
    let spread =
        |config: &mut ServerConfig| config.holder = holder_in(1).filter(|_| config.id.0 == 1);
    let mut cluster = Cluster::founded_on(&genesis, 1, 1, spread).await;
    let [holder, other] = [0, 1].map(|at| cluster.configs[0].members[at].address.clone());
    let link = Proxy::on(holder.rsplit_once(':').unwrap().0, &holder).await;
    cluster.configs[1].dial.insert(ServerId(1), link.address());
    cluster.stop(2).await;
    cluster.start(2);
    let config = cluster.client_config("a", Access::Reader);
    let config = ClientConfig { prefer: Some(other), liveness_ms: 1000, ..config };
    let client = Client::connect(&config).await.unwrap();
    let serves = async || client.status_of(2).await.map(|status| status.serves());
    until(async || serves().await == Ok(true)).await;
    link.isolate();
    until(async || serves().await == Ok(false)).await;
    // It may be cut off for as long as the client's liveness.
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let read = Read::LowLeaf { tree: TreeId::NULLIFIERS, key: Field::from_noise(7) };
    client.read(BlockNumber(0), vec![read]).await.remove(0).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cut_off_server_of_a_spread_base_sends_on_no_read_that_it_can_answer() {
    let spread = |config: &mut ServerConfig| config.holder = holder_in(config.id.0);
    let mut cluster = Cluster::configured(1, 1, spread).await;
    let client = watchful_client(&cluster).await;
    cluster.stop(1).await;
    until(async || client.status_of(2).await.is_ok_and(|status| !status.serves())).await;
    tokio::time::sleep(Duration::from_millis(1500)).await;
    let values = |count| {
        let keys = (0..count).map(Field::from_noise).collect();
        vec![Read::Values { tree: TreeId::PUBLIC_DATA, keys }]
    };
    // It needs the other holder until it has indexed its own keys.
    until(async || client.read(BlockNumber(0), values(1)).await[0].is_ok()).await;
    let before = counter(&client, 2, "calls_sent_on").await;
    client.read(BlockNumber(0), vec![Read::Roots]).await.remove(0).unwrap();
    assert_eq!(counter(&client, 2, "calls_sent_on").await, before);

    // This one outlasts the patience with holders, but needs none.
    client.read(BlockNumber(0), values(400_000)).await.remove(0).unwrap();
    assert_eq!(counter(&client, 2, "calls_sent_on").await, before);
}
