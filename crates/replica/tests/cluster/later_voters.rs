//! Earlier voters that have come back as whole machines give way once they hear of later ones.

use crate::former_voters::{
    add, grown_with_founders_put_back, ids, put_snapshots_back, put_voters_files_back, replace,
    take_snapshots,
};
use crate::harness::{Cluster, member};
use forkwood_replica::{AdminCommand, Phase, Replica, Role};
use forkwood_trees::{Header, ServerId};
use std::sync::Arc;

const FIRST: ServerId = ServerId(1);

/// The founders serve, cut off from the later voters. Returns the tip of those.
async fn with_a_second_chain(founders: u64, grown_to: u64) -> (Cluster, Arc<Header>) {
    let (cluster, header) = grown_with_founders_put_back(founders, grown_to).await;
    put_voters_files_back(&cluster, &ids(1..=founders));
    cluster.start_all(1..=founders).await;
    (cluster, header)
}

/// Each stops for good, and joins the later voters once it is emptied.
async fn assert_give_way(cluster: &Cluster, founders: u64, tip: &Header) {
    for id in ids(1..=founders) {
        cluster.until_says(id, "has diverged").await;
        assert!(cluster.replica(id).store().is_err());
    }
    let voters = cluster.ids().len();
    for id in ids(1..=founders) {
        // One slow voter may leave it with a tie. It then asks again at its next start.
        for _ in 0..3 {
            if founders > 1 && 2 * contradictors(cluster, id) <= voters {
                cluster.restart_together(&[id]).await;
                cluster.until_says(id, "has diverged").await;
            }
        }
        cluster.shut_down(id).await;
        let restart = Replica::start(cluster.config(id)).await.err().unwrap();
        assert!(restart.message.contains("has diverged"), "{restart}");
        cluster.wipe(id).await;
    }
    cluster.start_all(1..=founders).await;
    cluster.assert_all_at(tip).await;
}

/// How many servers a stopped one names as those that it has diverged from.
fn contradictors(cluster: &Cluster, id: ServerId) -> usize {
    cluster.status(id).reason.split(['[', ']']).nth(1).unwrap().split(',').count()
}

async fn a_second_chain_ends(founders: u64, grown_to: u64, blocks: u64) {
    let (cluster, header) = with_a_second_chain(founders, grown_to).await;
    for _ in 0..blocks {
        cluster.commit(FIRST).await;
    }
    cluster.wire.heal();
    assert_give_way(&cluster, founders, &header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_founder_stops_though_it_has_made_no_block() {
    a_second_chain_ends(1, 3, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_founder_stops_though_its_chain_is_the_longer() {
    a_second_chain_ends(1, 3, 40).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_founders_of_five_stop() {
    a_second_chain_ends(2, 5, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn three_founders_of_seven_stop() {
    a_second_chain_ends(3, 7, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_tells_a_founder_that_no_later_voter_reaches() {
    let ((cluster, _), follower) = (grown_with_founders_put_back(1, 3).await, ServerId(4));
    cluster.edit(follower, |config| {
        config.members = vec![member(ServerId(2), Role::Voter), member(follower, Role::Follower)];
    });
    cluster.start_all([follower]).await;
    cluster.wire.cut(&[follower], &ids(2..=3));
    put_voters_files_back(&cluster, &[FIRST]);
    cluster.start(FIRST).await;
    let gives_way = || {
        let reason = cluster.status(FIRST).reason;
        reason.contains("has diverged") || reason.contains("the voters have changed")
    };
    cluster.until("it stops, or waits if it has not led yet", gives_way).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_that_have_elected_nobody_survey_again_and_catch_up() {
    let ((cluster, header), founders) = (grown_with_founders_put_back(2, 5).await, ids(1..=2));
    put_voters_files_back(&cluster, &founders);
    for &id in &founders {
        cluster.edit(id, |config| config.leader_lease *= 1000);
        cluster.start(id).await;
    }
    let has_surveyed = |id: &ServerId| cluster.status(*id).phase == Phase::CatchingUp;
    cluster.until("they have heard all members", || founders.iter().all(has_surveyed)).await;
    cluster.wire.heal();
    cluster.wire.cut_calls(&founders, &ids(3..=5));
    for &id in &founders {
        cluster.until_says(id, "the voters have changed").await;
    }
    cluster.wire.heal();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_was_only_cut_off_while_the_voters_changed_goes_on() {
    let (cluster, newcomer) = (Cluster::of(3).await, ServerId(4));
    let (former, others) = cluster.leader().await;
    cluster.wire.cut(&[former], &[others[0], others[1], newcomer]);
    cluster.start(newcomer).await;
    cluster.commit(others[0]).await;
    cluster.admin(others[0], add(4)).await.unwrap();
    cluster.admin(others[0], AdminCommand::HandOver { to: Some(newcomer) }).await.unwrap();
    // From here on it is needed, and hears only a leader that it does not know.
    cluster.kill(others[1]).await;
    cluster.wire.heal();
    cluster.wire.cut(&[former], &others);
    cluster.assert_all_at(&*cluster.commit(newcomer).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_that_stop_on_a_tie_stop_for_good_once_a_majority_answers() {
    let ((cluster, header), founders) = (with_a_later_term_and_a_dead_voter().await, ids(1..=3));
    cluster.wire.heal();
    cluster.wire.cut(&founders, &founders);
    for &id in &founders {
        cluster.until_says(id, "has diverged").await;
    }
    cluster.start(ServerId(7)).await;
    let can_answer = || cluster.replica(ServerId(7)).store().is_ok();
    cluster
        .until("it can answer", || can_answer() && cluster.status(ServerId(7)).log_bytes > 0)
        .await;
    assert_give_way(&cluster, 3, &header).await;
}

/// Three founders of seven lead a second chain, and voter 7 is dead.
async fn with_a_later_term_and_a_dead_voter() -> (Cluster, Arc<Header>) {
    let (cluster, header) = with_a_second_chain(3, 7).await;
    // A later leader's entry makes even a short chain differ.
    while cluster.status(FIRST).term <= cluster.status(ServerId(4)).term + 1 {
        cluster.admin(FIRST, AdminCommand::HandOver { to: None }).await.unwrap();
    }
    cluster.commit(FIRST).await;
    cluster.kill(ServerId(7)).await;
    (cluster, header)
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_that_have_yet_to_give_way_stop_no_later_voter() {
    let ((cluster, header), founders) = (with_a_later_term_and_a_dead_voter().await, ids(1..=3));
    cluster.wire.heal();
    // They answer, but can ask nobody whether they have gone back.
    cluster.wire.cut_calls(&founders, &ids(1..=7));
    // Longer than a tie lasts.
    tokio::time::sleep(std::time::Duration::from_secs(14)).await;
    for id in ids(4..=6) {
        assert!(cluster.replica(id).store().is_ok(), "{}", cluster.status(id).reason);
    }
    // Without it the later voters are no majority, and a founder stops only until its next start.
    cluster.start(ServerId(7)).await;
    cluster.until("it has read its log", || cluster.status(ServerId(7)).log_bytes > 0).await;
    cluster.wire.heal();
    assert_give_way(&cluster, 3, &header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn founders_that_are_a_majority_stop_no_follower_of_the_true_chain() {
    let (cluster, founders) = (Cluster::founded(3, 1, |_| {}).await, ids(1..=3));
    let (follower, added) = (ServerId(4), ServerId(5));
    cluster.start_all(1..=4).await;
    take_snapshots(&cluster, &founders).await;
    cluster.start(added).await;
    cluster.admin(FIRST, add(5)).await.unwrap();
    let tip = cluster.commit(FIRST).await;
    cluster.assert_all_at(&tip).await;
    cluster.shut_down(follower).await;
    cluster.kill(added).await;
    put_snapshots_back(&cluster, &founders).await;
    put_voters_files_back(&cluster, &founders);
    cluster.start_all(1..=3).await;
    for _ in 0..20 {
        cluster.commit(FIRST).await;
    }
    // They answer, but can ask nobody whether they have gone back.
    cluster.wire.cut_calls(&founders, &ids(1..=5));
    cluster.start(follower).await;
    // Longer than a tie lasts.
    tokio::time::sleep(std::time::Duration::from_secs(10)).await;
    assert_eq!(cluster.replica(follower).store().map(|store| store.tip()), Ok(tip));
    assert!(cluster.replica(follower).current().await.is_err());
}

/// They are bit for bit the cluster of that time, and nothing that knows better reaches them.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a second chain")]
async fn founders_that_hear_of_nothing_later_give_no_old_tip() {
    let (cluster, tip) = with_a_second_chain(1, 3).await;
    let given = cluster.replica(FIRST).current().await.map(|store| store.tip());
    assert!(given.is_err() || given == Ok(tip), "they lead a second chain");
}

/// The same with no growth and no earlier release, so no limit on changes would help.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "a second chain")]
async fn nor_does_a_voter_that_was_replaced() {
    let (cluster, successor) = (Cluster::of(1).await, ServerId(2));
    // This also waits until it serves from just those files, as it must after a power cut.
    take_snapshots(&cluster, &[FIRST]).await;
    cluster.start(successor).await;
    cluster.admin(FIRST, replace(1, 2)).await.unwrap();
    put_snapshots_back(&cluster, &[FIRST]).await;
    put_voters_files_back(&cluster, &[FIRST]);
    let tip = cluster.commit(successor).await;
    cluster.wire.cut(&[FIRST], &[successor]);
    cluster.start_all([FIRST]).await;
    let given = cluster.replica(FIRST).current().await.map(|store| store.tip());
    assert!(given.is_err() || given == Ok(tip), "it leads a second chain");
}
