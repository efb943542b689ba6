//! A revoked identity changes nothing, whatever the server that it asks has heard.

use crate::{
    disks::simulate,
    harness::{Cluster, HUNG_AFTER},
};
use forkwood_replica::{AdminCommand, Revocations};
use forkwood_trees::{AttemptId, Code, Result, ServerId};

async fn revoke(cluster: &Cluster, via: ServerId, by: &str, name: &str) -> Result<()> {
    let name = name.to_owned().try_into().unwrap();
    cluster.replica(via).on_behalf_of(by).revoke(name).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_refuses_a_revoked_commit_from_a_server_that_cannot_apply_the_revocation() {
    let (cluster, follower) = (Cluster::founded(3, 1, |_| {}).await, ServerId(4));
    std::fs::create_dir(cluster.data_dir(follower)).unwrap();
    let disk = simulate(&cluster, follower);
    cluster.start_all(1..=4).await;
    let (leader, _) = cluster.leader().await;
    let hang = disk.hang_under(&cluster.data_dir(follower));
    let tip = cluster.commit(leader).await;
    let (_fork, commit) = cluster.propose(leader, 5).await;
    revoke(&cluster, leader, "admin", "thief").await.unwrap();

    let thief = cluster.replica(follower).on_behalf_of("thief");
    assert_eq!(thief.submit(commit).await, Err(Revocations::refusal("thief")));
    assert_eq!(cluster.current(leader).await.tip(), tip);
    let known = cluster.config(follower).revocations;
    cluster.until("a peer has told it", || known.borrow().revoked.check("thief").is_err()).await;
    assert!(cluster.status(follower).applied_entries < cluster.status(leader).applied_entries);

    drop(hang);
    let removal = thief.admin(AttemptId(1), AdminCommand::Remove { id: follower }).await;
    assert_eq!(removal, Err(Revocations::refusal("thief")));
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_admins_that_revoke_each_other_one_is_left() {
    let cluster = Cluster::of(3).await;
    for round in 0..10 {
        let [a, b] = ["a", "b"].map(|name| format!("{name}-{round}"));
        let (by_a, by_b) = tokio::join!(
            revoke(&cluster, ServerId(1), &a, &b),
            revoke(&cluster, ServerId(2), &b, &a)
        );
        assert_ne!(by_a.is_ok(), by_b.is_ok());
        cluster.current(ServerId(3)).await;
        let revoked = cluster.config(ServerId(3)).revocations.borrow().revoked.clone();
        assert_eq!((revoked.check(&a), revoked.check(&b)), (by_a, by_b));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revoked_admin_declares_nobody_lost_though_no_waiting_voter_has_applied_that() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    let (down, other) = (others[0], others[1]);
    cluster.kill(down).await;
    revoke(&cluster, leader, "admin", "thief").await.unwrap();
    tokio::join!(cluster.kill(other), cluster.kill(leader));
    tokio::join!(cluster.start(down), cluster.start(other));
    let command = cluster.lost_command(&others, &[leader]).await;
    let verdict =
        cluster.replica(down).on_behalf_of("thief").admin(AttemptId(1), command.clone()).await;
    assert_eq!(verdict, Err(Revocations::refusal("thief")));
    cluster.replica(down).on_behalf_of("admin").admin(AttemptId(2), command).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_is_not_refused_if_the_disk_fills_before_its_revocation() {
    let cluster = Cluster::founded(1, 1, |config| config.name_in = Some(|_| String::new())).await;
    let [leader, leaver] = [1, 2].map(ServerId);
    let disk = simulate(&cluster, leader);
    cluster.start_all(1..=2).await;
    let (_fork, commit) = cluster.propose(leader, 5).await;
    // The leader waits for a silent leaver between its two entries.
    cluster.wire.cut(&[leader], &[leaver]);
    let replica = cluster.replica(leader);
    let remove = || replica.admin(AttemptId(1), AdminCommand::Remove { id: leaver });
    let fill_the_disk = async {
        cluster.until("it is out", || replica.members().iter().all(|it| it.id != leaver)).await;
        disk.set_full(true);
        let _the_leader_notices = replica.submit(commit.clone()).await;
    };
    let outcome = tokio::join!(remove(), fill_the_disk).0.map_err(|error| error.code);
    assert!(matches!(outcome, Ok(()) | Err(Code::OutcomeUnknown)), "{outcome:?}");

    disk.set_full(false);
    let repeat = async {
        while remove().await.is_err() {
            tokio::task::yield_now().await;
        }
    };
    tokio::time::timeout(HUNG_AFTER, repeat).await.expect("no repeat finishes it");
    assert!(cluster.config(leader).revocations.borrow().revoked.check("node-2").is_err());
}
