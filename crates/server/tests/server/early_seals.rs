//! A seal shares the round trip of the writes before it, and never passes one that is refused.
//!
//! A frozen proxy drops all that comes back, so what the server then has took no round trip.

use crate::support::*;
use forkwood_client::{Client, ClientConfig, ExecutorView, ReplayableFork, ViewOptions};
use forkwood_server::credentials::Access;
use forkwood_trees::*;

const SET: TreeId = TreeId::NULLIFIERS;
const PREFILLED_KEY: u64 = 1;

fn spend(keys: impl IntoIterator<Item = u64>) -> Write {
    Write::default().with(SET, keys.into_iter().map(Field::from))
}

/// How many proposals server 1 has.
async fn sealed_count(observer: &Client) -> usize {
    observer.pins_on(1).await.unwrap().proposals.len()
}

async fn roots_after(observer: &Client, write: Write) -> Vec<TreeState> {
    let fork = observer.fork(None).await.unwrap();
    fork.write(write).await.unwrap();
    fork.roots().await.unwrap()
}

async fn view_on_the_first(cluster: &Cluster, items_per_write: usize) -> ExecutorView {
    let config = cluster.client_config("builder", Access::Committer);
    let prefer = Some(config.servers[0].clone());
    let client = Client::connect(&ClientConfig { prefer, ..config }).await.unwrap();
    // A server that was behind would send the fork on.
    client.on(1).tip().await.unwrap();
    let fork = ReplayableFork::open(&client, None).await.unwrap();
    ExecutorView::of(&client, fork, ViewOptions { items_per_write, ..<_>::default() })
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fork_s_writes_and_seal_take_one_round_trip() {
    let cluster = Cluster::of(1).await;
    let observer = cluster.direct_client().await;
    let fork = cluster.admin().await.fork(None).await.unwrap();
    cluster.proxy(1).freeze();
    let writes = [1000..3000, 3000..5000].map(|keys| fork.write(spend(keys)));
    let sealed = fork.seal();
    until(async || sealed_count(&observer).await == 1).await;
    cluster.proxy(1).thaw();
    futures::future::try_join_all(writes).await.unwrap();
    assert_eq!(sealed.await.unwrap().trees, roots_after(&observer, spend(1000..5000)).await);
    assert_eq!(sealed_count(&observer).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_s_writes_and_seal_take_one_round_trip_however_many_are_in_flight() {
    for items_per_write in [1, 2, 100] {
        let cluster = Cluster::of(1).await;
        let observer = cluster.direct_client().await;
        let view = view_on_the_first(&cluster, items_per_write).await;
        cluster.proxy(1).freeze();
        for (count, key) in (1..).zip(1000..1003u64) {
            view.insert(SET, key.into()).unwrap();
            if count == items_per_write {
                until(async || counter(&observer, 1, "writes").await == 1).await;
            }
        }
        let sealed = view.seal();
        until(async || sealed_count(&observer).await == 1).await;
        cluster.proxy(1).thaw();
        assert_eq!(sealed.await.unwrap().trees, roots_after(&observer, spend(1000..1003)).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_that_loses_its_server_with_writes_and_a_seal_unanswered_seals_them_elsewhere() {
    let cluster = Cluster::of(3).await;
    let observer = cluster.direct_client().await;
    let view = view_on_the_first(&cluster, 2).await;
    cluster.proxy(1).freeze();
    (1000..1003u64).for_each(|key| view.insert(SET, key.into()).unwrap());
    let sealed = view.seal();
    until(async || sealed_count(&observer).await == 1).await;
    cluster.proxy(1).close();
    assert_eq!(sealed.await.unwrap().trees, roots_after(&observer, spend(1000..1003)).await);
    assert!(view.rebuilds() > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seal_that_is_sent_again_after_a_refusal_has_arrived_is_still_refused() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    cluster.proxy(1).set_paused(true);
    let refused = fork.revert();
    // The server lacks this one's digest, and has it and the seal sent again.
    fork.expect_known_writes();
    let (written, sealed) = (fork.write(spend(1000..1100)), fork.seal());
    cluster.proxy(1).set_paused(false);
    assert_eq!(sealed.await.unwrap_err().code, Code::InvalidArgument);
    assert_eq!((refused.await.unwrap_err().code, written.await), (Code::NoCheckpoint, Ok(())));
    assert!(counter(&client, 1, "digests_missed").await > 0);
    assert_eq!(sealed_count(&client).await, 0);

    fork.expect_known_writes();
    let (_, sealed) = tokio::try_join!(fork.write(spend(1100..1200)), fork.seal()).unwrap();
    assert_eq!(sealed.trees, roots_after(&client, spend(1000..1200)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_seal_despite_refusals_passes_one_that_is_on_its_way() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let fork = client.fork(None).await.unwrap();
    cluster.proxy(1).set_paused(true);
    let _unheard = [PREFILLED_KEY, 1000].map(|key| fork.write(spend([key])));
    let sealed = fork.seal_despite_refusals();
    cluster.proxy(1).set_paused(false);
    assert_eq!(sealed.await.unwrap().trees, roots_after(&client, spend([1000])).await);
    assert_eq!(sealed_count(&client).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_seals_nothing_behind_a_refused_write_whether_or_not_that_was_answered() {
    for items_per_write in [1, 100] {
        let cluster = Cluster::of(1).await;
        let observer = cluster.direct_client().await;
        let view = view_on_the_first(&cluster, items_per_write).await;
        view.insert(SET, PREFILLED_KEY.into()).unwrap();
        if items_per_write == 1 {
            until(async || counter(&observer, 1, "writes").await == 1).await;
        }
        assert_eq!(view.seal().await.unwrap_err().code, Code::DuplicateKey);
        assert_eq!(sealed_count(&observer).await, 0);
    }
}
