//! The cluster's limits take effect on servers that run, and on those that come back.

use crate::support::{Cluster, counter, notes, until};
use forkwood_client::{AdminCommand, Client, ClientConfig, proto};
use forkwood_proto::proto::forkwood_client::ForkwoodClient;
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::{BlockNumber, Code, LeafIndex, Read, Result, TreeId};

async fn set(admin: &Client, pairs: &[(&str, &str)]) -> Result<()> {
    let values = pairs.iter().map(|&(key, value)| (key.into(), value.into())).collect();
    admin.administer(AdminCommand::Set(proto::Settings { values })).await
}

async fn limits_of(admin: &Client, id: u64) -> Option<proto::ServerLimits> {
    admin.overview().await.server(id)?.status.clone()?.limits
}

/// How many forks a server takes at once, up to five.
async fn room_for_forks(admin: &Client, id: u64) -> usize {
    let server = admin.on(id);
    server.tip().await.unwrap();
    let mut forks = Vec::new();
    while forks.len() < 5 {
        match server.fork(None).await {
            Ok(fork) => forks.push(fork),
            Err(refusal) if refusal.code == Code::Overloaded => break,
            Err(error) => panic!("{error}"),
        }
    }
    let count = forks.len();
    for fork in forks {
        fork.close().await;
    }
    until(async || server.status_of(id).await.unwrap().forks == 0).await;
    count
}

#[tokio::test(flavor = "multi_thread")]
async fn the_clusters_limit_overrides_each_config_until_it_is_taken_back() {
    let cluster = Cluster::configured(1, 1, |config| {
        config.limits.forks = (config.id.0 == 2).then_some(1);
        config.limits.client_share_percent = Some(100);
    })
    .await;
    let admin = cluster.admin().await;
    let rooms = async || [room_for_forks(&admin, 1).await, room_for_forks(&admin, 2).await];
    assert_eq!(rooms().await, [5, 1]);
    set(&admin, &[("forks", "3")]).await.unwrap();
    assert_eq!(rooms().await, [3, 3]);
    set(&admin, &[("forks", "default")]).await.unwrap();
    assert_eq!(rooms().await, [5, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_was_down_takes_no_fork_by_its_old_limits() {
    for has_tls in [true, false] {
        let mut cluster = Cluster::configured(1, 1, |config| {
            config.tls.take_if(|_| !has_tls);
        })
        .await;
        let admin = cluster.admin().await;
        cluster.stop(2).await;
        set(&admin, &[("forks", "2"), ("client_share_percent", "100")]).await.unwrap();
        cluster.stop(1).await;
        cluster.start(2);
        until(async || admin.status_of(2).await.is_ok()).await;
        let early = admin.on(2).fork(Some(BlockNumber(0))).await;
        assert_eq!(early.err().unwrap().code, Code::Unavailable);
        cluster.start(1);
        until(async || admin.on(2).tip().await.is_ok()).await;
        assert_eq!(room_for_forks(&admin, 2).await, 2);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn live_forks_are_bound_by_a_new_budget_block_size_and_lease() {
    let cluster = Cluster::of(1).await;
    let admin = cluster.admin().await;
    let (growing, large) = (admin.fork(None).await.unwrap(), admin.fork(None).await.unwrap());
    large.write(notes(1..1000)).await.unwrap();
    set(&admin, &[("fork_budget_bytes", "1000000"), ("commit_budget_bytes", "9000")])
        .await
        .unwrap();
    let refusal = growing.write(notes(1..100_000)).await.unwrap_err();
    assert!(refusal.code == Code::ForkNotFound && refusal.message.contains("budget"), "{refusal}");
    let refusal = large.commit(Vec::new()).await.unwrap_err();
    assert!(refusal.code == Code::InvalidArgument && refusal.message.contains("9000"), "{refusal}");

    set(&admin, &[("lease_ms", "50"), ("commit_budget_bytes", "default")]).await.unwrap();
    until(async || admin.status_of(1).await.unwrap().forks == 0).await;
    let lost = large.commit(Vec::new()).await.unwrap_err();
    assert!(lost.message.contains("lease ran out after 50ms"), "{lost}");
    assert_eq!(cluster.admin().await.renewal_period().as_micros(), 12_500);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_scrub_and_the_cache_of_hashes_are_turned_on_and_off() {
    let off = Limits { scrub_bytes_per_s: Some(0), hash_cache_bytes: Some(0), ..Limits::default() };
    let cluster = Cluster::with_limits(1, off).await;
    let admin = cluster.admin().await;
    let fork = admin.fork(None).await.unwrap();
    fork.write(notes(1..100)).await.unwrap();
    let block = fork.commit(Vec::new()).await.unwrap().number;
    let cached_bytes = async || {
        for _ in 0..3 {
            let path = Read::Path { tree: TreeId::NOTES, index: LeafIndex(5) };
            admin.read(block, vec![path]).await.remove(0).unwrap();
        }
        counter(&admin, 1, "hash_cache_bytes").await
    };
    assert_eq!((cached_bytes().await, counter(&admin, 1, "scrubs").await), (0, 0));
    set(&admin, &[("hash_cache_bytes", "1000000"), ("scrub_bytes_per_s", "100000000")])
        .await
        .unwrap();
    until(async || cached_bytes().await > 0 && counter(&admin, 1, "scrubs").await > 0).await;
    set(&admin, &[("hash_cache_bytes", "0")]).await.unwrap();
    until(async || cached_bytes().await == 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_size_that_does_not_fit_is_refused_or_left_aside_by_a_server_that_was_down() {
    let mut cluster = Cluster::configured(1, 1, |config| {
        config.limits.memory_bytes = Some([64 << 30, 4 << 30][config.id.0 as usize - 1]);
    })
    .await;
    let admin = cluster.admin().await;
    let pairs = [("commit_budget_bytes", "8000000000"), ("forks", "9")];
    until(async || limits_of(&admin, 2).await.is_some()).await;
    let refusal = set(&admin, &pairs).await.unwrap_err();
    let names = |words| refusal.message.contains(words);
    assert!(names("server 2") && names("`commit_budget_bytes`"), "{refusal}");
    assert!(!admin.leaders_overview().await.unwrap().settings.contains_key("forks"));

    cluster.stop(2).await;
    set(&admin, &pairs).await.unwrap();
    cluster.start(2);
    until(async || admin.on(2).fork(None).await.is_ok()).await;
    let status = admin.status_of(2).await.unwrap();
    assert!(status.waiting_for.contains("`commit_budget_bytes` does not fit"), "{status:?}");
    let in_effect = status.limits.unwrap().in_effect;
    assert_eq!((&*in_effect["commit_budget_bytes"], &*in_effect["forks"]), ("536870912", "9"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_admin_can_raise_a_limit_that_other_clients_have_used_up() {
    let cluster = Cluster::of(1).await;
    let mut builder = ForkwoodClient::new(cluster.channel("builder", Access::Committer).await);
    let _tips = builder.watch_tip(proto::Empty {}).await.unwrap();
    set(&cluster.admin().await, &[("connections", "1"), ("calls", "1")]).await.unwrap();
    let late = ClientConfig { retry_ms: 0, ..cluster.client_config("late", Access::Committer) };
    assert!(Client::connect(&late).await.is_err());
    set(&cluster.admin().await, &[("connections", "default"), ("calls", "100")]).await.unwrap();
    Client::connect(&late).await.unwrap().tip().await.unwrap();
}
