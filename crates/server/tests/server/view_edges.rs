//! A view under a caller that never waits, and behind refusals that nobody has awaited.

use crate::support::*;
use forkwood_client::{Client, ExecutorView, ReplayableFork, ViewOptions};
use forkwood_server::Limits;
use forkwood_trees::*;
use std::time::{Duration, Instant};

const MAP: TreeId = TreeId::PUBLIC_DATA;
const LEASE: Duration = Duration::from_secs(4);

/// Repeats `read` for longer than a lease, on a runtime whose one thread it could keep to itself.
fn outlives_its_lease(read: impl AsyncFn(&ExecutorView) + Send) {
    let servers = tokio::runtime::Runtime::new().unwrap();
    let limits = Limits { lease_ms: Some(LEASE.as_millis() as u64), ..Limits::default() };
    let cluster = servers.block_on(Cluster::with_limits(1, limits));
    let config = cluster.client_config("admin", forkwood_server::credentials::Access::Admin);
    let own = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    own.block_on(async {
        let client = Client::connect(&config).await.unwrap();
        let view = ExecutorView::open(&client, None).await.unwrap();
        let started = Instant::now();
        while started.elapsed() < LEASE * 3 / 2 {
            read(&view).await;
        }
        view.roots().await.unwrap();
        assert_eq!(view.rebuilds(), 0);
    });
    servers.block_on(async { drop(cluster) });
}

#[test]
fn a_loop_of_cached_gets_keeps_its_fork() {
    outlives_its_lease(async |view| _ = view.get(MAP, Field::from(1)).await.unwrap());
}

#[test]
fn a_loop_of_known_roots_keeps_its_fork() {
    outlives_its_lease(async |view| _ = view.tree_state(MAP).await.unwrap());
}

#[test]
fn a_loop_of_ops_that_the_view_answers_keeps_its_fork() {
    outlives_its_lease(async |view| drop(view.submit(vec![Op::Checkpoint, Op::Revert]).await));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_get_behind_a_refused_write_and_a_seal_gives_no_value_from_before_a_put() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = ReplayableFork::open(&client, None).await.unwrap();
    let options = ViewOptions { cached_keys: 10, ..ViewOptions::default() };
    let view = ExecutorView::of(&client, fork, options);
    for key in 1000..1100 {
        view.put(MAP, Field::from(key), Field::from(1)).unwrap();
    }
    view.insert(TreeId::NULLIFIERS, Field::from(1)).unwrap();
    let sealed = view.seal();
    let gets = Vec::from_iter((1000..1100).map(|key| view.get(MAP, Field::from(key))));
    for get in gets {
        let got = get.await.map_err(|error| error.code);
        assert!(got == Ok(Some(Field::from(1))) || got == Err(Code::DuplicateKey), "{got:?}");
    }
    assert_eq!(sealed.await.unwrap_err().code, Code::DuplicateKey);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_commit_with_wrong_roots_does_not_open_a_view_whose_first_has_won() {
    let cluster = Cluster::of(1).await;
    let view = ExecutorView::open(&cluster.admin().await, None).await.unwrap();
    let mut wrong = view.base().trees.clone();
    wrong[0].root = Field::from(1);
    let first = view.commit(vec![]);
    drop(view.commit_expecting(vec![], ExpectedRoots::of(&wrong)).await);
    let put = view.put(MAP, Field::from(1000), Field::from(1));
    assert_eq!(put.unwrap_err().code, Code::InvalidArgument);
    assert_eq!(view.commit(vec![]).await, Ok(first.await.unwrap()));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_is_only_read_gets_a_new_fork_when_its_server_has_lost_the_old() {
    let limits = Limits { lease_ms: Some(LEASE.as_millis() as u64), ..Limits::default() };
    let mut cluster = Cluster::with_limits(1, limits).await;
    let view = ExecutorView::open(&cluster.admin().await, None).await.unwrap();
    view.put(MAP, Field::from(1000), Field::from(1)).unwrap();
    let roots = view.roots().await.unwrap();
    cluster.stop(1).await;
    cluster.start(1);
    until(async || {
        assert_eq!(view.get(MAP, Field::from(1000)).await.unwrap(), Some(Field::from(1)));
        view.rebuilds() > 0
    })
    .await;
    assert_eq!(view.roots().await.unwrap(), roots);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_of_a_fork_that_has_changes_reads_nothing() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let mut fork = ReplayableFork::open(&client, None).await.unwrap();
    let item = Item { key: Field::from(1000), value: Field::from(7) };
    fork.submit(vec![Write::default().with(MAP, [item]).into()]).await;
    let view = ExecutorView::of(&client, fork, ViewOptions::default());
    assert_eq!(view.get(MAP, item.key).await.unwrap_err().code, Code::InvalidArgument);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_of_a_header_goes_on_opening_through_an_outage() {
    let mut cluster = Cluster::of(1).await;
    let mut config = cluster.client_config("admin", forkwood_server::credentials::Access::Admin);
    let tip = cluster.admin().await.tip().await.unwrap();
    (config.retry_ms, config.liveness_ms) = (0, 10_000);
    let client = Client::connect(&config).await.unwrap();
    cluster.stop(1).await;
    let options = ViewOptions { retry_timeout: Duration::from_secs(300), ..<_>::default() };
    let view = ExecutorView::at(&client, tip.clone(), options).unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    cluster.start(1);
    assert_eq!(view.roots().await, Ok(tip.trees));
}
