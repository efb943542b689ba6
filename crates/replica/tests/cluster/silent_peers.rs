//! A server that has fallen silent, as after a loss of power, slows no other.

use crate::harness::Cluster;
use forkwood_replica::{AdminCommand, LoadReport};
use forkwood_trees::ServerId;
use std::time::Duration;

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_voter_catches_up_under_load_beside_a_follower_that_fell_silent() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=4).await;
    let [first, second, late, silent] = [1, 2, 3, 4].map(ServerId);
    cluster.admin(first, AdminCommand::HandOver { to: Some(first) }).await.unwrap();
    // Its last word is that it has no clients, which makes it the best source of layers.
    cluster.replica(silent).report_load(LoadReport { is_ready: true, ..LoadReport::default() });
    let has_heard = |id| cluster.replica(id).load_reports(Duration::MAX).contains_key(&silent);
    cluster.until("the voters have its report", || has_heard(first) && has_heard(second)).await;
    cluster.wire.cut(&[silent], &[first, second, late]);
    cluster.kill(late).await;
    let applied = |id| cluster.status(id).applied_entries;
    let restart = async {
        let before = applied(first);
        cluster.until("it has missed 200 blocks", || applied(first) > before + 200).await;
        cluster.start(late).await;
        cluster.until("it has the report too", || has_heard(late)).await;
        let heard_at = applied(first);
        let is_level = || applied(late) > heard_at + 50 && applied(late) + 2 >= applied(first);
        cluster.until("it has caught up", is_level).await;
    };
    cluster.under_load(first, restart).await;
}
