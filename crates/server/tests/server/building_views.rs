//! What a view's builder does not wait for: a second search for its keys, or its last seal.

use crate::support::*;
use forkwood_client::{Client, ClientConfig, ExecutorView, ViewOptions};
use forkwood_server::{HolderSettings, credentials::Access};
use forkwood_trees::*;
use std::time::Duration;

const MAP: TreeId = TreeId::PUBLIC_DATA;

fn slot(n: u64) -> Field {
    Field::from_noise(1000 + n)
}

async fn raise(view: ExecutorView, n: &u64) -> Result<()> {
    let value = view.get(MAP, slot(*n)).await?.map_or(0, |value| value.word(3));
    view.put(MAP, slot(*n), (value + 1).into())
}

async fn commit_raised(client: &Client, slots: &[u64]) -> Header {
    let view = ExecutorView::open(client, None).await.unwrap();
    view.dry_run(slots, raise).await.unwrap();
    for n in slots {
        raise(view.clone(), n).await.unwrap();
    }
    view.commit(Vec::new()).await.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn on_a_spread_state_a_view_s_writes_take_no_rounds_wherever_its_fork_is() {
    let holder = Some(HolderSettings { zone: "1".into(), disk_bytes: None });
    let cluster = Cluster::configured(3, 3, |config| config.holder = holder.clone()).await;
    let (admin, slots) = (cluster.admin().await, Vec::from_iter(0..6000));
    let rounds = async || {
        let of_each = [1, 2, 3].map(|id| counter(&admin, id, "holder_rounds"));
        futures::future::join_all(of_each).await.into_iter().sum::<u64>()
    };
    // They go to different servers, and the last is the client's favourite.
    let client = cluster.client("builder", Access::Committer).await;
    let mut views = Vec::new();
    for _ in 0..3 {
        views.push(ExecutorView::open(&client, None).await.unwrap());
    }
    for (view, slots) in views.iter().zip(slots.chunks(2000)) {
        view.dry_run(slots, raise).await.unwrap();
        let before = rounds().await;
        for n in slots {
            raise(view.clone(), n).await.unwrap();
        }
        view.roots().await.unwrap();
        assert_eq!(rounds().await, before);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_miss_and_a_dry_run_reach_the_server_before_the_seals_before_them_are_answered() {
    let cluster = Cluster::of(1).await;
    let (observer, client) = (cluster.direct_client().await, cluster.admin().await);
    commit_raised(&client, &[1, 2, 3, 4]).await;
    let view = ExecutorView::open(&client, None).await.unwrap();
    let before = counter(&observer, 1, "reads").await;
    // It drops all that comes back.
    cluster.proxy(1).freeze();
    let seals = [1, 2].map(|n| {
        view.put(MAP, slot(n), 7.into()).unwrap();
        view.seal()
    });
    let thaw = async {
        until(async || counter(&observer, 1, "reads").await >= before + 2).await;
        cluster.proxy(1).thaw();
    };
    let (missed, dry, ()) = tokio::join!(view.get(MAP, slot(3)), view.dry_run(&[4], raise), thaw);
    assert_eq!((missed, dry), (Ok(Some(1.into())), Ok(true)));
    futures::future::try_join_all(seals).await.unwrap();
    assert_eq!((view.get(MAP, slot(4)).await, view.fetches().misses), (Ok(Some(1.into())), 1));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_miss_on_a_key_that_an_unanswered_seal_has_written_gives_the_new_value() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let tip = commit_raised(&client, &Vec::from_iter(0..30)).await;
    let options = ViewOptions { cached_keys: 1, ..<_>::default() };
    let view = ExecutorView::at(&client, tip, options).unwrap();
    view.roots().await.unwrap();
    for order in [[0, 1, 2], [1, 2, 0], [2, 0, 1]] {
        let values = order.map(|it| Field::from(100 + it));
        cluster.proxy(1).set_paused(true);
        let seals = [0, 1, 2].map(|block| {
            let slots = 10 * block as u64..10 * block as u64 + 10;
            slots.for_each(|n| view.put(MAP, slot(n), values[block]).unwrap());
            view.seal()
        });
        let (misses, mut reads) = (view.fetches().misses, Vec::new());
        for n in 0..30 {
            reads.push(view.get(MAP, slot(n)));
            // So that few share a batch.
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        assert!(view.fetches().misses - misses >= 25);
        cluster.proxy(1).set_paused(false);
        let expected = Vec::from_iter((0..30).map(|n| Some(values[n / 10])));
        assert_eq!(futures::future::try_join_all(reads).await, Ok(expected));
        futures::future::try_join_all(seals).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_builder_waits_for_the_next_tip_no_longer_than_it_said() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let (first, never) = (client.tip().await.unwrap(), Duration::from_secs(3600));
    assert_eq!(client.tip_after(first.number, Duration::ZERO).await, Ok(first.clone()));
    let commit = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        commit_raised(&client, &[1]).await
    };
    let (awaited, second) = tokio::join!(client.tip_after(first.number, never), commit);
    assert_eq!(awaited, Ok(second.clone()));
    assert_eq!(client.tip_after(first.number, never).await, Ok(second));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_loads_a_list_by_name_from_whichever_server_has_it_or_else_nothing() {
    let cluster = Cluster::of(3).await;
    let slots = Vec::from_iter(0..70_000);
    commit_raised(&cluster.admin().await, &slots[..100]).await;
    let build = async |client: &Client, slots: &[u64]| {
        let view = ExecutorView::open(client, None).await.unwrap();
        view.dry_run(slots, raise).await.unwrap();
        for n in slots {
            view.get(MAP, slot(*n)).await.unwrap();
        }
        view.publish_named_keys().unwrap()
    };
    let validate = async |server: usize, name: &[u8], slots: &[u64]| {
        let config = cluster.client_config("validator", Access::Reader);
        let prefer = Some(config.servers[server].clone());
        let client = Client::connect(&ClientConfig { prefer, ..config }).await.unwrap();
        let view = ExecutorView::open(&client, None).await.unwrap();
        view.load_named(name).await;
        for n in slots {
            assert_eq!(view.get(MAP, slot(*n)).await, Ok((*n < 100).then_some(1.into())));
        }
        view.fetches().misses
    };
    let name = build(&cluster.client("builder", Access::Committer).await, &slots).await;
    assert_eq!(name.len(), 2 * 37);
    for server in 0..3 {
        assert_eq!(validate(server, &name, &slots).await, 0);
    }

    // A reader's list is not passed on.
    let alone = build(&cluster.client("reader", Access::Reader).await, &slots[90..110]).await;
    for server in 0..3 {
        assert_eq!(validate(server, &alone, &slots[90..110]).await, 0);
    }
    let mut unknown = alone.clone();
    unknown[20] ^= 1;
    for name in [&unknown[..], &alone[..30], &[], &[255; 400]] {
        assert_eq!(validate(0, name, &slots[90..110]).await, 20);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_list_takes_a_third_of_its_bytes_and_answers_for_its_own_keys_and_block_only() {
    let cluster = Cluster::of(1).await;
    let (client, slots) = (cluster.admin().await, Vec::from_iter(0..5000));
    commit_raised(&client, &[7, 4000, 6000]).await;
    let builder = ExecutorView::open(&client, None).await.unwrap();
    let read = async |view: &ExecutorView, n: u64| view.get(MAP, slot(n)).await.unwrap();
    builder.dry_run(&slots, raise).await.unwrap();
    for n in 0..5000 {
        read(&builder, n).await;
    }
    let (keys, name) = (builder.keys_read(), builder.publish_named_keys().unwrap());
    let digest = SharedKeys::Named(KeysDigest::of(&keys.0[0].1));
    let listed = [Read::SharedValues { tree: MAP, keys: digest }];
    let has_it = async || client.read(builder.base().number, listed.to_vec()).await;
    until(async || matches!(has_it().await[0], Ok(Answer::Values(_)))).await;

    let view = ExecutorView::open(&client, None).await.unwrap();
    let before = cluster.proxy(1).downloaded_bytes();
    view.load_named(&name).await;
    let bytes = cluster.proxy(1).downloaded_bytes() - before;
    assert!((10 * 5000..16 * 5000).contains(&bytes), "{bytes} bytes");
    assert_eq!(view.fetches().round_trips, 1);
    let branch = view.branch().unwrap();
    for n in (0..5000).chain([7, 8]) {
        assert_eq!(read(&view, n).await, [7, 4000].contains(&n).then_some(1.into()));
    }
    assert_eq!((view.keys_read(), view.fetches().misses), (keys, 0));
    assert_eq!((read(&branch, 4000).await, branch.fetches().misses), (Some(1.into()), 0));
    assert_eq!((read(&view, 6000).await, view.fetches().misses), (Some(1.into()), 1));
    assert_eq!(view.get(TreeId::NULLIFIERS, slot(7)).await, Ok(None));

    raise(view.clone(), &7).await.unwrap();
    view.seal().await.unwrap();
    assert_eq!((read(&view, 7).await, read(&branch, 7).await), (Some(2.into()), Some(1.into())));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_that_is_named_before_the_last_seal_is_answered_reaches_the_servers() {
    let cluster = Cluster::of(1).await;
    let client = cluster.admin().await;
    let builder = ExecutorView::open(&client, None).await.unwrap();
    builder.put(MAP, slot(0), 7.into()).unwrap();
    cluster.proxy(1).set_paused(true);
    let sealed = builder.seal();
    // The cache has it, so it waits for no server.
    builder.get(MAP, slot(0)).await.unwrap();
    let name = builder.publish_named_keys().unwrap();
    cluster.proxy(1).set_paused(false);

    let validator = ExecutorView::open_proposal(&client, sealed.await.unwrap().id).await.unwrap();
    // It gives up after 0.4 s, which a busy machine may need.
    until(async || {
        validator.load_named(&name).await;
        validator.fetches().keys == 1
    })
    .await;
    assert_eq!(validator.get(MAP, slot(0)).await, Ok(Some(7.into())));
    assert_eq!(validator.fetches().misses, 0);
}
