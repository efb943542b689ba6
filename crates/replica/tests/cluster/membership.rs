//! Voters are added, removed and replaced while commits go on.

use crate::harness::{Cluster, HUNG_AFTER, member};
use forkwood_replica::{AdminCommand, Role};
use forkwood_store::{Command, Setting};
use forkwood_trees::{AttemptId, BlockNumber, Code, ServerId};
use std::time::Duration;

fn add(id: ServerId) -> AdminCommand {
    AdminCommand::AddVoter { id, address: member(id, Role::Voter).address }
}

async fn voters(cluster: &Cluster, id: ServerId) -> Vec<ServerId> {
    cluster.current(id).await;
    cluster.replica(id).members().iter().map(|member| member.id).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_grows_to_five_and_outlives_two_of_its_founders() {
    let cluster = Cluster::of(3).await;
    let grow = async {
        for id in [4, 5] {
            cluster.start(ServerId(id)).await;
            cluster.admin(ServerId(2), add(ServerId(id))).await.unwrap();
        }
    };
    cluster.under_load(ServerId(1), grow).await;
    assert_eq!(voters(&cluster, ServerId(5)).await, [1, 2, 3, 4, 5].map(ServerId));
    cluster.kill(ServerId(1)).await;
    cluster.kill(ServerId(2)).await;
    let header = cluster.commit(ServerId(4)).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dead_voter_is_replaced_and_the_leader_removed() {
    let cluster = Cluster::of(3).await;
    let (leader, others) = cluster.leader().await;
    cluster.wipe(others[0]).await;
    let change = async {
        cluster.start(ServerId(4)).await;
        let replace =
            AdminCommand::ReplaceVoter { old: others[0], new: member(ServerId(4), Role::Voter) };
        cluster.admin(others[1], replace).await.unwrap();
        cluster.admin(ServerId(4), AdminCommand::Remove { id: leader }).await.unwrap();
        cluster.kill(leader).await;
    };
    let header = cluster.under_load(others[1], change).await;
    assert_eq!(voters(&cluster, ServerId(4)).await, [others[1], ServerId(4)]);

    // Their configs still name the founders, of whom only one is left.
    for id in cluster.ids() {
        cluster.kill(id).await;
    }
    cluster.start_all([others[1], ServerId(4)]).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_would_stop_the_cluster_is_refused() {
    let cluster = Cluster::of(3).await;
    cluster.kill(ServerId(3)).await;
    for id in [2, 9].map(ServerId) {
        let refused = cluster.admin(ServerId(1), AdminCommand::Remove { id }).await;
        assert_eq!(refused.unwrap_err().code, Code::InvalidArgument);
    }
    assert_eq!(voters(&cluster, ServerId(1)).await, [1, 2, 3].map(ServerId));
    cluster.commit(ServerId(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_removals_at_once_the_one_that_leaves_no_live_majority_is_refused() {
    let cluster = Cluster::of(4).await;
    cluster.admin(ServerId(1), AdminCommand::HandOver { to: Some(ServerId(1)) }).await.unwrap();
    // The second shows that the leader has had voter 4's answer to the first.
    for _ in 0..2 {
        cluster.assert_all_at(&*cluster.commit(ServerId(1)).await).await;
    }
    cluster.kill(ServerId(4)).await;
    let remove = |id| cluster.admin(ServerId(1), AdminCommand::Remove { id: ServerId(id) });
    let both = tokio::time::timeout(HUNG_AFTER, async { tokio::join!(remove(2), remove(3)) });
    let mut verdicts = <[_; 2]>::from(both.await.unwrap()).map(|it| it.err().map(|it| it.code));
    verdicts.sort_by_key(Option::is_some);
    assert_eq!(verdicts, [None, Some(Code::InvalidArgument)]);
    assert_eq!(voters(&cluster, ServerId(1)).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replacement_always_swaps_one_voter_for_one_newcomer() {
    let cluster = Cluster::of(3).await;
    let replace = |new| {
        let new = member(ServerId(new), Role::Voter);
        cluster.admin(ServerId(1), AdminCommand::ReplaceVoter { old: ServerId(3), new })
    };
    assert_eq!(replace(2).await.unwrap_err().code, Code::InvalidArgument);
    cluster.kill(ServerId(3)).await;
    for id in [4, 5] {
        cluster.start(ServerId(id)).await;
    }
    let (one, other) = tokio::join!(replace(4), replace(5));
    assert_ne!(one.is_ok(), other.is_ok(), "{one:?} and {other:?}");
    assert_eq!(voters(&cluster, ServerId(1)).await.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_of_a_command_gets_the_first_verdict_and_does_nothing() {
    let cluster = Cluster::of(3).await;
    let (removal, refused, hand_over) = (AttemptId(1), AttemptId(2), AttemptId(3));
    let (remove_3, to_1) = (
        AdminCommand::Remove { id: ServerId(3) },
        AdminCommand::HandOver { to: Some(ServerId(1)) },
    );
    cluster.replica(ServerId(2)).admin(hand_over, to_1.clone()).await.unwrap();
    cluster.replica(ServerId(1)).admin(removal, remove_3.clone()).await.unwrap();
    let first = cluster.replica(ServerId(1)).admin(refused, remove_3.clone()).await;
    assert_eq!(first.unwrap_err().code, Code::InvalidArgument);
    cluster.admin(ServerId(2), add(ServerId(3))).await.unwrap();
    cluster.admin(ServerId(1), AdminCommand::HandOver { to: Some(ServerId(2)) }).await.unwrap();

    cluster.replica(ServerId(1)).admin(removal, remove_3.clone()).await.unwrap();
    cluster.replica(ServerId(1)).admin(hand_over, to_1).await.unwrap();
    let second = cluster.replica(ServerId(2)).admin(refused, remove_3).await;
    assert_eq!(second.unwrap_err().code, Code::NotCommitted);
    assert_eq!(voters(&cluster, ServerId(1)).await, [1, 2, 3].map(ServerId));
    assert_eq!(cluster.leader().await.0, ServerId(2));

    let history = |id, blocks| Command::Administer {
        attempt: AttemptId(id),
        setting: Setting::History(blocks),
    };
    for command in [history(4, 2), history(5, 100), history(4, 2)] {
        cluster.settle(ServerId(3), command).await.unwrap();
    }
    assert_eq!(cluster.current(ServerId(1)).await.chain().history_blocks, 100);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_is_judged_and_listed_at_the_address_that_it_was_added_with() {
    let cluster = Cluster::of(3).await;
    cluster.admin(ServerId(1), AdminCommand::Remove { id: ServerId(3) }).await.unwrap();
    cluster.wipe(ServerId(3)).await;
    let moved = AdminCommand::AddVoter { id: ServerId(3), address: "moved.invalid:1".into() };
    let refusal = cluster.admin(ServerId(1), moved.clone()).await.unwrap_err();
    assert!(refusal.message.contains("answers at moved.invalid:1"), "{refusal}");
    cluster.start(ServerId(3)).await;
    cluster.admin(ServerId(1), moved).await.unwrap();
    cluster.current(ServerId(2)).await;
    assert_eq!(cluster.replica(ServerId(2)).members()[2].address, "moved.invalid:1");
}

/// Server 4 answers, but cannot copy the state. Returns once the leader has made it a member.
async fn until_it_is_a_learner(cluster: &Cluster) {
    let applied = cluster.status(ServerId(1)).applied_entries;
    cluster.wire.cut_calls(&[ServerId(4)], &[1, 2, 3].map(ServerId));
    cluster.start(ServerId(4)).await;
    cluster.until("it is added", || cluster.status(ServerId(1)).applied_entries > applied).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_was_away_does_not_drop_a_newcomer_that_has_become_a_voter() {
    let (cluster, newcomer) = (Cluster::of(3).await, ServerId(4));
    let (away, mut others) = cluster.leader().await;
    cluster.assert_all_at(&*cluster.commit(away).await).await;
    let before = cluster.status(away).applied_entries;
    let is_a_learner = async {
        until_it_is_a_learner(&cluster).await;
        cluster
            .until("the leader has that", || cluster.status(away).applied_entries > before)
            .await;
    };
    tokio::select! {
        verdict = cluster.admin(away, add(newcomer)) => panic!("{verdict:?}"),
        () = is_a_learner => others.push(newcomer),
    }
    cluster.wire.heal();
    cluster.wire.cut(&[away], &others);
    cluster.commit(others[0]).await;
    cluster.admin(others[0], add(newcomer)).await.unwrap();
    // It gives a newcomer a minute, and then offers its removal for 10 s.
    let logged = cluster.status(away).log_bytes;
    let has_given_up = cluster.until("it gives up", || cluster.status(away).log_bytes > logged);
    let _it_need_log_nothing = tokio::time::timeout(Duration::from_secs(62), has_given_up).await;
    cluster.wire.heal();
    cluster.current(away).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(voters(&cluster, away).await, [1, 2, 3, 4].map(ServerId));
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_a_newcomer_ends_the_command_that_adds_it() {
    let cluster = Cluster::of(3).await;
    let call_off = async {
        until_it_is_a_learner(&cluster).await;
        // An election is an entry too, and after one the server is not a member yet.
        while cluster.admin(ServerId(1), AdminCommand::Remove { id: ServerId(4) }).await.is_err() {}
    };
    let addition = tokio::time::timeout(HUNG_AFTER, cluster.admin(ServerId(1), add(ServerId(4))));
    let refusal = tokio::join!(addition, call_off).0.unwrap().unwrap_err();
    assert!(refusal.message.contains("was removed"), "{refusal}");
    assert_eq!(voters(&cluster, ServerId(1)).await, [1, 2, 3].map(ServerId));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_newcomer_whose_addition_was_given_up_is_dropped_and_holds_up_no_restart() {
    assert_no_restart_waits_after(async |cluster, voter, newcomer| {
        let applied = || cluster.status(voter).applied_entries;
        let before = applied();
        tokio::select! {
            verdict = cluster.admin(voter, add(newcomer)) => panic!("{verdict:?}"),
            () = cluster.until("it is a member", || applied() > before) => {}
        }
        // Then the command that removes it, and the members without it.
        cluster.until("it is dropped", || applied() >= before + 3).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomer_that_is_refused_holds_up_no_restart() {
    assert_no_restart_waits_after(async |cluster, voter, newcomer| {
        let refusal = cluster.admin(voter, add(newcomer)).await.unwrap_err();
        assert_eq!(refusal.code, Code::InvalidArgument);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_refusal_does_not_drop_a_newcomer_that_another_command_is_adding() {
    let cluster = Cluster::of(1).await;
    let [voter, newcomer] = [1, 2].map(ServerId);
    let before = cluster.status(voter).applied_entries;
    cluster.wire.cut_calls(&[newcomer], &[voter]);
    cluster.start(newcomer).await;
    let (added, ()) = tokio::join!(cluster.admin(voter, add(newcomer)), async {
        cluster.until("it is a member", || cluster.status(voter).applied_entries > before).await;
        let elsewhere = AdminCommand::AddVoter { id: newcomer, address: "other.invalid:1".into() };
        assert_eq!(cluster.admin(voter, elsewhere).await.unwrap_err().code, Code::InvalidArgument);
        cluster.wire.heal();
    });
    added.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_archive_is_not_forgotten_when_it_is_refused_as_a_voter() {
    let cluster = Cluster::founded(1, 1, |_| {}).await;
    let [voter, archive] = [1, 2].map(ServerId);
    cluster.edit(voter, |config| config.voters_file = cluster.dir.path().join("missing/voters"));
    cluster.edit(archive, |config| config.store.archive = true);
    cluster.start_all([voter, archive]).await;
    for _ in 0..10 {
        cluster.commit(archive).await;
    }
    cluster.shut_down(archive).await;
    cluster.edit(archive, |config| config.members.last_mut().unwrap().role = Role::Voter);
    cluster.start(archive).await;
    assert_eq!(cluster.admin(voter, add(archive)).await.unwrap_err().code, Code::InvalidArgument);
    cluster.current(voter).await;
    assert_eq!(Vec::from_iter(cluster.replica(voter).archives()), [archive]);
    assert_eq!(cluster.replica(voter).members()[1..], [member(archive, Role::Follower)]);

    cluster.shut_down(archive).await;
    cluster.edit(archive, |config| config.members.last_mut().unwrap().role = Role::Follower);
    cluster.start_all([archive]).await;
    cluster.assert_all_at(&*cluster.commit(archive).await).await;
    assert_eq!(Vec::from_iter(cluster.replica(voter).archives()), [archive]);
    let store = cluster.current(archive).await;
    assert_eq!(store.archive().unwrap().blocks, [BlockNumber(0)..=store.tip().number]);
}

/// The lone voter cannot record a newcomer, so none can be added.
async fn assert_no_restart_waits_after(try_to_add: impl AsyncFn(&Cluster, ServerId, ServerId)) {
    let cluster = Cluster::founded(1, 0, |_| {}).await;
    let [voter, newcomer] = [1, 2].map(ServerId);
    cluster.edit(voter, |config| config.voters_file = cluster.dir.path().join("missing/voters"));
    cluster.start_all([voter]).await;
    cluster.start(newcomer).await;
    try_to_add(&cluster, voter, newcomer).await;
    cluster.kill(newcomer).await;
    cluster.shut_down(voter).await;
    cluster.start_all([voter]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_a_cut_off_leader_holds_does_not_undo_the_voters_return() {
    let cluster = Cluster::of(5).await;
    let (old, others) = cluster.leader().await;
    let (moved, rest) = (others[0], &others[1..]);
    let (attempt, removal) = (AttemptId(1), AdminCommand::Remove { id: moved });
    // A voter that is up cannot be removed while another is cut off.
    cluster.kill(moved).await;
    cluster.wire.cut(&[old], &others);
    let (stranded, copy) = (cluster.replica(old), removal.clone());
    let held = tokio::spawn(async move { stranded.admin(attempt, copy).await });

    let leads = |id: &ServerId| cluster.status(*id).leader == Some(*id);
    cluster.until("another leads", || rest.iter().any(leads)).await;
    cluster.commit(rest[0]).await;
    cluster.replica(rest[0]).admin(attempt, removal.clone()).await.unwrap();
    assert!(!voters(&cluster, rest[0]).await.contains(&moved));
    cluster.start(moved).await;
    cluster.admin(rest[0], add(moved)).await.unwrap();

    cluster.wire.heal();
    let _it_may_have_given_up = held.await.unwrap();
    cluster.commit(old).await;
    cluster.replica(old).admin(attempt, removal).await.unwrap();
    assert_eq!(voters(&cluster, old).await, [1, 2, 3, 4, 5].map(ServerId));
}
