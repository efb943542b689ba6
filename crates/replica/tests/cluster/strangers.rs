//! A server of another cluster or genesis is refused, and says so.

use crate::harness::{Cluster, HISTORY_BLOCKS, genesis};
use forkwood_replica::{Phase, Replica};
use forkwood_store::{NoPeers, Store};
use forkwood_trees::{Code, Genesis, ServerId};

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_of_another_genesis_or_cluster_gets_nothing() {
    let cluster = Cluster::of(3).await;
    let strangers = [("test", "aztec", "another genesis"), ("other", "ledgerline", "`test`")];
    cluster.edit(ServerId(3), |config| config.voters_file = cluster.dir.path().join("new"));
    for (name, profile, why) in strangers {
        cluster.wipe(ServerId(3)).await;
        cluster.edit(ServerId(3), |config| config.cluster = name.into());
        let genesis = Genesis::profile(profile).unwrap();
        forkwood_replica::found(&cluster.config(ServerId(3)), &genesis, HISTORY_BLOCKS, &|_| {})
            .unwrap();
        cluster.start(ServerId(3)).await;
        cluster.commit(ServerId(1)).await;
        cluster.until_says(ServerId(3), why).await;
        assert_eq!(cluster.status(ServerId(3)).phase, Phase::Waiting);
        assert_eq!(cluster.replica(ServerId(3)).store().unwrap().tip().number.0, 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_data_directory_serves_one_cluster_and_is_founded_once() {
    let cluster = Cluster::founded(1, 0, |_| {}).await;
    let again =
        forkwood_replica::found(&cluster.config(ServerId(1)), &genesis(), HISTORY_BLOCKS, &|_| {});
    assert_eq!(again.unwrap_err().code, Code::InvalidArgument);
    cluster.edit(ServerId(1), |config| config.cluster = "other".into());
    let error = Replica::start(cluster.config(ServerId(1))).await.err().unwrap();
    assert!(error.message.contains("belongs to the cluster `test`"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_chain_has_diverged_stops_and_the_others_go_on() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=4).await;
    cluster.assert_all_at(&*cluster.commit(ServerId(1)).await).await;
    for id in [3, 4] {
        let (_, command) = cluster.propose(ServerId(id), 5).await;
        cluster.shut_down(ServerId(id)).await;
        let store = Store::open(&cluster.data_dir(ServerId(id)), Default::default()).unwrap();
        store.apply(store.stamp(), &command, &NoPeers).await.unwrap().unwrap();
        drop(store);
        cluster.start(ServerId(id)).await;
        cluster.until_says(ServerId(id), "has diverged from that of servers [1, 2]").await;
        assert!(cluster.replica(ServerId(id)).store().is_err());
        cluster.shut_down(ServerId(id)).await;
        let restart = Replica::start(cluster.config(ServerId(id))).await.err().unwrap();
        assert!(restart.message.contains("has diverged"), "{restart}");
    }
    cluster.assert_all_at(&*cluster.commit(ServerId(2)).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_with_settings_that_cannot_work_stops_and_says_why() {
    let cluster = Cluster::founded(1, 1, |_| {}).await;
    cluster.start_all([1]).await;
    let mut config = cluster.config(ServerId(2));
    config.id = ServerId(1 << 53);
    config.members[1].id = config.id;
    let refusal = Replica::start(config).await.err().unwrap();
    assert!(refusal.message.contains("above the largest"), "{refusal}");
}
