//! What a voter tells a backup that follows its log.

use crate::harness::{Cluster, genesis};
use forkwood_replica::Survivors;
use forkwood_replica::backup::{BackupLog, BackupRequest, Batch};
use forkwood_store::{Options, Store};
use forkwood_trees::{AttemptId, Code, ServerId};

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_lacks_an_acknowledged_block_does_not_call_a_backup_current() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    let (behind, copied) = (others[0], cluster.commit(leader).await);
    let (stamp, dir) = (cluster.current(behind).await.stamp(), tempfile::tempdir().unwrap());
    let log = BackupLog::open(<_>::default(), dir.path(), &stamp, "test").unwrap();
    let ask = async || -> Batch {
        let reply = cluster.replica(behind).answer_backup(&log.request(&copied).encode()).await;
        BackupRequest::decode_reply(&reply.unwrap()).unwrap()
    };

    cluster.wire.cut(&[behind], &[leader, others[1]]);
    cluster.commit(leader).await;
    assert!(!ask().await.is_current);

    cluster.wire.heal();
    cluster.current(behind).await;
    while !ask().await.is_current {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_squash_that_an_ancestor_has_overtaken_is_followed_and_restored() {
    for is_asked_again in [true, false] {
        let (cluster, id) = (Cluster::of(1).await, ServerId(1));
        let (store, dir) = (cluster.current(id).await, tempfile::tempdir().unwrap());
        let (stamp, copied) = (store.stamp(), store.tip());
        let mut log = BackupLog::open(<_>::default(), dir.path(), &stamp, "test").unwrap();

        let mut fork = store.fork(None).unwrap();
        let mut seal = async || store.proposal(fork.seal().await.unwrap().id).await.unwrap();
        let (first, last) = (seal().await, seal().await);
        let squash = async || last.squash_command(AttemptId(2), Vec::new()).await.unwrap();
        let overtaken = squash().await;
        let commit = first.commit_command(AttemptId(1), Vec::new()).await.unwrap();
        let mut tip = cluster.settle(id, commit).await.unwrap();
        let refusal = cluster.settle(id, overtaken.clone()).await.unwrap_err();
        assert_eq!(refusal.code, Code::Unavailable);
        if is_asked_again {
            tip = cluster.settle(id, squash().await).await.unwrap();
            assert_eq!(cluster.settle(id, overtaken).await.unwrap(), tip);
        }

        loop {
            let reply = cluster.replica(id).answer_backup(&log.request(&copied).encode()).await;
            let batch: Batch = BackupRequest::decode_reply(&reply.unwrap()).unwrap();
            log.append(&batch).unwrap();
            if batch.is_current {
                break;
            }
        }
        for stops_at_tip in [false, true] {
            let copy = tempfile::tempdir().unwrap();
            Store::create(copy.path(), &genesis(), 8, &Options::default(), &|_| ()).unwrap();
            let restored = [Store::open(copy.path(), Options::default()).unwrap()];
            let mut survivors = Survivors::read(&[(dir.path(), stamp.clone())]).unwrap();
            if stops_at_tip {
                survivors.stop_at(tip.number, &restored).await.unwrap();
            }
            survivors.apply_to(&restored[0], &|| ()).await.unwrap();
            assert_eq!(restored[0].tip(), tip);
        }
    }
}
