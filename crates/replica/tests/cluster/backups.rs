//! What a voter tells a backup that follows its log.

use crate::harness::Cluster;
use forkwood_replica::backup::{BackupLog, BackupRequest, Batch};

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
