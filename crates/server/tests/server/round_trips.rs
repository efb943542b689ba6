//! What a distant client gets done without waiting. A proxy drops all that comes back, so whatever
//! the server then runs has needed no round trip.

use crate::support::*;
use forkwood_bench::Distance;
use forkwood_client::{Client, ClientConfig, ExecutorView, ViewOptions};
use forkwood_server::{Limits, credentials::Access};
use forkwood_trees::*;
use futures::future::try_join_all;
use std::time::Duration;
use tokio::task::JoinSet;

const SET: TreeId = TreeId::NULLIFIERS;

async fn far_client(cluster: &Cluster) -> (Client, JoinSet<()>) {
    let mut config = cluster.client_config("far", Access::Committer);
    let distance = Distance { round_trip: Duration::from_millis(200), bytes_per_s: f64::INFINITY };
    let relays = distance.impose_on(&mut config, &[]).await.unwrap();
    (Client::connect(&config).await.unwrap(), relays)
}

/// 640 kB.
fn many_keys() -> Vec<Field> {
    (1000..21_000).map(Field::from).collect()
}

async fn until_counted(cluster: &Cluster, name: &str, count: u64) {
    let observer = cluster.direct_client().await;
    until(async || counter(&observer, 1, name).await == count).await;
    assert_eq!(counter(&observer, 1, "forks_resumed").await, 0, "it took a new connection");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_s_window_grows_for_a_distant_client() {
    let cluster = Cluster::of(1).await;
    let (client, _relays) = far_client(&cluster).await;
    let fork = client.fork(None).await.unwrap();
    for _ in 0..3 {
        fork.values(SET, many_keys()).await.unwrap();
    }
    cluster.proxy(1).hold_replies();
    let _unanswered = fork.values(SET, many_keys());
    until_counted(&cluster, "reads", 4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_distant_client_s_window_grows() {
    let cluster = Cluster::of(1).await;
    let (client, _relays) = far_client(&cluster).await;
    let fork = client.fork(None).await.unwrap();
    let proofs = || fork.get(SET, many_keys()[..650].to_vec(), true);
    for _ in 0..3 {
        proofs().await.unwrap();
    }
    let last = proofs();
    until_counted(&cluster, "reads", 4).await;
    cluster.proxy(1).hold_requests();
    assert_eq!(last.await.unwrap().len(), 650);
    until_counted(&cluster, "reads", 4).await;
}

async fn small_share(memory_bytes: u64) -> Cluster {
    let (memory_bytes, client_share_percent) = (Some(memory_bytes), Some(1));
    let limits = Limits { memory_bytes, client_share_percent, ..Limits::default() };
    Cluster::with_limits(1, limits).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_window_that_narrows_for_want_of_memory_breaks_no_stream() {
    let cluster = small_share(4 << 30).await;
    let (client, _relays) = far_client(&cluster).await;
    let read = async |_| {
        let fork = client.fork(None).await?;
        try_join_all((0..3).map(|_| fork.values(SET, many_keys()))).await
    };
    for forks in [1, 24, 1] {
        try_join_all((0..forks).map(read)).await.unwrap();
    }
    until_counted(&cluster, "reads", 3 * 26).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn forks_that_open_while_the_window_widens_get_their_requests_through() {
    let cluster = small_share(2 << 30).await;
    let (client, _relays) = far_client(&cluster).await;
    let first = client.fork(None).await.unwrap();
    let read = async |_| {
        // Half a round trip, so the server cannot narrow the window again before it answers.
        tokio::time::sleep(Duration::from_millis(100)).await;
        let fork = client.fork(None).await?;
        try_join_all((0..2).map(|_| fork.values(SET, many_keys()))).await
    };
    tokio::try_join!(first.values(SET, many_keys()), try_join_all((0..28).map(read))).unwrap();
    until_counted(&cluster, "reads", 1 + 2 * 28).await;
}

/// A view on server 1 with a write in flight, and its roots, which have gone behind that.
async fn roots_behind_an_unanswered_write(
    cluster: &Cluster,
    first_key: u64,
) -> (ExecutorView, impl Future<Output = Result<Vec<TreeState>>> + use<>) {
    let client = preferring_the_first(cluster, Access::Committer).await;
    let fork = forkwood_client::ReplayableFork::open(&client, None).await.unwrap();
    let view =
        ExecutorView::of(&client, fork, ViewOptions { items_per_write: 1, ..<_>::default() });
    cluster.proxy(1).hold_replies();
    view.insert(SET, first_key.into()).unwrap();
    until_counted(cluster, "writes", 1).await;
    view.insert(SET, 2000.into()).unwrap();
    let roots = view.roots();
    until_counted(cluster, "writes", 2).await;
    (view, roots)
}

async fn preferring_the_first(cluster: &Cluster, role: Access) -> Client {
    let config = cluster.client_config("proposer", role);
    let prefer = Some(config.servers[0].clone());
    Client::connect(&ClientConfig { prefer, ..config }).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_overlap_apply_once_and_in_order_also_on_a_new_fork() {
    for rebuilds in [0, 1] {
        let cluster = Cluster::of(3).await;
        let (view, roots) = roots_behind_an_unanswered_write(&cluster, 1000).await;
        if rebuilds == 0 {
            cluster.proxy(1).cut()
        } else {
            cluster.proxy(1).close()
        }
        let plain = cluster.direct_client().await.fork(None).await.unwrap();
        plain.write(Write::default().with(SET, [1000, 2000].map(Field::from))).await.unwrap();
        assert_eq!(roots.await, plain.roots().await);
        assert_eq!(view.rebuilds(), rebuilds);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn roots_that_have_gone_behind_a_refused_write_are_not_given() {
    let cluster = Cluster::of(1).await;
    let prefilled = 1;
    let (view, roots) = roots_behind_an_unanswered_write(&cluster, prefilled).await;
    cluster.proxy(1).cut();
    let refusal = roots.await.unwrap_err();
    assert!(refusal.code.is_about_content(), "{refusal}");
    assert_eq!(view.commit(Vec::new()).await, Err(refusal));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_at_a_header_opens_and_loads_in_one_round_trip() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let at = |base| ExecutorView::at(&client, base, ViewOptions::default()).unwrap();
    let builder = at(client.tip().await.unwrap());
    assert_eq!(builder.get(SET, 1000.into()).await, Ok(None));
    builder.insert(SET, 1000.into()).unwrap();
    let block = builder.commit(Vec::new()).await.unwrap();

    cluster.proxy(1).freeze();
    let (view, keys) = (at(block.clone()), builder.keys_read());
    let thaw = async {
        until_counted(&cluster, "reads", 2).await;
        cluster.proxy(1).thaw();
    };
    tokio::join!(view.load(&keys), thaw);
    assert_eq!(view.get(SET, 1000.into()).await, Ok(Some(Field::ZERO)));
    assert_eq!((view.fetches().misses, view.roots().await), (0, Ok(block.trees)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_view_at_a_false_header_gives_no_roots_and_makes_no_block() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let at = |base| ExecutorView::at(&client, base, ViewOptions::default());
    let tip = client.tip().await.unwrap();
    assert!(at(Header { trees: Vec::new(), ..tip.clone() }).is_err());
    for (base, code) in [
        (Header { metadata: vec![1], ..tip.clone() }, Code::InvalidArgument),
        (Header { number: BlockNumber(9), ..tip.clone() }, Code::BlockNotFound),
    ] {
        let view = at(base).unwrap();
        let (roots, sealed, verdict) = tokio::join!(view.roots(), view.seal(), view.commit(vec![]));
        let errors = [roots.err(), sealed.err(), verdict.err(), view.checkpoint().err()];
        assert_eq!(errors.map(|error| error.unwrap().code), [code; 4]);
    }
    assert_eq!(client.tip().await, Ok(tip));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_one_server_that_a_committer_reaches_passes_its_keys_on_and_not_a_reader_s() {
    let cluster = Cluster::of(3).await;
    let observer = cluster.direct_client().await;
    [2, 3].into_iter().for_each(|id| cluster.proxy(id).close());
    let has = async |server, key: u64| {
        let keys = SharedKeys::Named(KeysDigest::of(&[key.into()]));
        let read = vec![Read::SharedValues { tree: SET, keys }];
        observer.on(server).read(BlockNumber(0), read).await[0] != Ok(Answer::KeysUnknown)
    };
    for (role, key) in [(Access::Reader, 1000), (Access::Committer, 2000)] {
        let client = preferring_the_first(&cluster, role).await;
        let view = ExecutorView::open(&client, None).await.unwrap();
        view.get(SET, key.into()).await.unwrap();
        assert!(!has(1, key).await, "they are secret until now");
        view.publish_keys();
        until(async || has(1, key).await).await;
    }
    until(async || has(2, 2000).await && has(3, 2000).await).await;
    assert!(!has(2, 1000).await && !has(3, 1000).await);
}
