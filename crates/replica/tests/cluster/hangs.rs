//! A disk that hangs on a minority stops nobody else, and slow disks everywhere depose no leader.

use crate::{
    disks::simulate,
    harness::{Cluster, HUNG_AFTER},
};
use forkwood_disk::Simulator;
use forkwood_replica::{AdminCommand, Phase};
use forkwood_store::Command;
use forkwood_trees::{AttemptId, Code, ServerId};
use futures::future::join_all;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Three voters, each on a simulated disk.
struct Voters {
    cluster: Cluster,
    disks: Vec<Simulator>,
}

impl Voters {
    async fn start() -> Self {
        Self::start_with_followers(0).await
    }

    async fn start_with_followers(followers: u64) -> Self {
        let cluster = Cluster::founded(3, followers, |_| {}).await;
        let disks = (1..=3).map(|id| simulate(&cluster, ServerId(id))).collect();
        cluster.start_all(1..=3 + followers).await;
        cluster.assert_all_at(&*cluster.commit(ServerId(1)).await).await;
        Self { cluster, disks }
    }

    /// Until the result is dropped.
    fn hang(&self, id: ServerId, dir: &str) -> impl Sized + use<> {
        self.disks[id.0 as usize - 1].hang_under(&self.cluster.data_dir(id).join(dir))
    }
}

fn fence() -> Command {
    Command::Fence { attempt: AttemptId(rand::random()) }
}

async fn soon<T>(work: impl Future<Output = T>) -> T {
    timeout(HUNG_AFTER, work).await.expect("it is never answered")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_disk_hangs_gets_its_commit_through_and_says_that_it_is_not_ready() {
    let voters = Voters::start().await;
    let (cluster, (leader, others)) = (&voters.cluster, voters.cluster.leader().await);
    let hang = voters.hang(others[0], "");
    let header = soon(cluster.commit(others[0])).await;
    assert_eq!(cluster.current(leader).await.tip(), header);
    cluster.until_says(others[0], "its disk may hang").await;
    assert_ne!(cluster.status(others[0]).phase, Phase::Serving);
    drop(hang);
    cluster.until_serving(others[0]).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_hands_over_whichever_of_its_files_hang_and_passes_commands_on() {
    let voters = Voters::start().await;
    let cluster = &voters.cluster;
    for dir in ["raft/log", "layers", "chain", ""] {
        let (leader, others) = cluster.leader().await;
        let hang = voters.hang(leader, dir);
        let header = cluster.commit(others[0]).await;
        let leads = |id: &ServerId| cluster.status(*id).leader == Some(*id);
        cluster.until("another leads", || others.iter().any(leads)).await;
        assert_eq!(cluster.settle(leader, fence()).await.unwrap_err().code, Code::NotCommitted);
        drop(hang);
        cluster.until_serving(leader).await;
        cluster.assert_all_at(&header).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_whose_disk_hangs_can_be_removed() {
    for dir in ["layers", ""] {
        let voters = Voters::start().await;
        let (cluster, (leader, others)) = (&voters.cluster, voters.cluster.leader().await);
        let _hang = voters.hang(leader, dir);
        cluster.commit(others[0]).await;
        soon(cluster.admin(others[0], AdminCommand::Remove { id: leader })).await.unwrap();
        cluster.until("it is gone", || cluster.replica(others[0]).members().len() == 2).await;
        cluster.commit(others[1]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_whose_log_hangs_does_not_count_towards_the_majority_after_a_removal() {
    let voters = Voters::start().await;
    let (cluster, (leader, others)) = (&voters.cluster, voters.cluster.leader().await);
    let _hang = voters.hang(others[0], "raft/log");
    cluster.commit(leader).await;
    let removal = soon(cluster.admin(leader, AdminCommand::Remove { id: others[1] })).await;
    assert_eq!(removal.unwrap_err().code, Code::InvalidArgument);
    cluster.commit(leader).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_stays_while_the_others_disks_are_no_better() {
    let voters = Voters::start().await;
    let cluster = &voters.cluster;
    // With one other sound voter nobody could be elected, and the tip could no longer be read.
    for hung in [3, 2] {
        let (leader, others) = cluster.leader().await;
        let term = cluster.status(leader).term;
        let ids = [leader, others[0], others[1]];
        let hangs = Vec::from_iter(ids[..hung].iter().map(|id| voters.hang(*id, "raft/log")));
        let (_fork, commit) = cluster.propose(leader, 5).await;
        let verdict = cluster.replica(leader).submit(commit.clone()).await;
        assert_eq!(verdict.unwrap_err().code, Code::OutcomeUnknown);
        cluster.current(others[1]).await;
        assert_eq!(ids.map(|id| cluster.status(id).term), [term; 3]);
        drop(hangs);
        cluster.assert_all_at(&cluster.settle(leader, commit).await.unwrap()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_is_answered_while_every_store_hangs() {
    let voters = Voters::start().await;
    let (cluster, (leader, others)) = (&voters.cluster, voters.cluster.leader().await);
    let _hangs = [1, 2, 3].map(|id| voters.hang(ServerId(id), "chain"));
    let removal = soon(cluster.admin(leader, AdminCommand::Remove { id: others[0] })).await;
    assert_eq!(removal.unwrap_err().code, Code::OutcomeUnknown);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_is_answered_while_an_earlier_entry_cannot_be_committed() {
    let voters = Voters::start().await;
    let (cluster, (leader, others)) = (&voters.cluster, voters.cluster.leader().await);
    let hangs = Vec::from_iter(others.iter().map(|id| voters.hang(*id, "raft/log")));
    let verdict = cluster.replica(leader).submit(fence()).await;
    assert_eq!(verdict.unwrap_err().code, Code::OutcomeUnknown);
    let remove = AdminCommand::Remove { id: others[0] };
    let removal = soon(cluster.admin(leader, remove.clone())).await;
    assert_eq!(removal.unwrap_err().code, Code::OutcomeUnknown);
    drop(hangs);
    cluster.admin(leader, remove).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn an_operator_is_answered_while_a_leader_that_is_removed_has_no_successor() {
    let voters = Voters::start().await;
    let (cluster, (leader, others)) = (&voters.cluster, voters.cluster.leader().await);
    let (_fork, mut large) = cluster.propose(leader, 5).await;
    large.candidate_mut().unwrap().steps = vec![0; 48 << 20].into();
    let hangs = Vec::from_iter(others.iter().map(|id| voters.hang(*id, "layers")));
    cluster.commit(leader).await;
    // Beside a large entry they do not count as hung for a while, but they are unfit to lead.
    cluster.settle(leader, large).await.unwrap_err();
    for id in &others {
        cluster.until_says(*id, "not in touch").await;
    }
    let removal = soon(cluster.admin(leader, AdminCommand::Remove { id: leader })).await;
    assert!(removal.unwrap_err().message.contains("the change is accepted"));
    drop(hangs);
    cluster.until("it is gone", || cluster.replica(others[0]).members().len() == 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_copy_of_a_hand_over_does_nothing_on_a_leader_whose_store_lags() {
    let voters = Voters::start().await;
    let (cluster, (slow, others)) = (&voters.cluster, voters.cluster.leader().await);
    let (attempt, command) = (AttemptId(7), AdminCommand::HandOver { to: Some(others[0]) });
    let operator = cluster.replica(others[1]);
    operator.admin(attempt, command.clone()).await.unwrap();
    operator.admin(AttemptId(8), AdminCommand::HandOver { to: Some(slow) }).await.unwrap();
    cluster.current(slow).await;
    let hang = voters.hang(slow, "layers");
    let (_fork, commit) = cluster.propose(others[1], 5).await;
    let (term, start) = (cluster.status(slow).term, std::time::Instant::now());
    cluster.settle(others[1], commit).await.unwrap();
    soon(operator.admin(attempt, command)).await.unwrap();
    // After that long it may hand over of its own accord.
    assert!(operator.status().term == term || start.elapsed() > Duration::from_secs(4));
    drop(hang);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_takes_only_so_much_that_it_cannot_write() {
    let voters = Voters::start().await;
    let (cluster, (leader, _)) = (&voters.cluster, voters.cluster.leader().await);
    let (_fork, mut commit) = cluster.propose(leader, 5).await;
    commit.candidate_mut().unwrap().steps = vec![0; 16 << 20].into();
    let _hangs = [1, 2, 3].map(|id| voters.hang(ServerId(id), "raft/log"));
    let replica = cluster.replica(leader);
    for _ in 0..16 {
        let given_up = timeout(Duration::from_millis(200), replica.submit(commit.clone())).await;
        assert!(given_up.is_err());
    }
    let log_bytes = replica.status().log_bytes;
    assert!((16 << 20..128 << 20).contains(&log_bytes), "{log_bytes}");
}

#[tokio::test(flavor = "multi_thread")]
async fn commands_that_were_given_up_leave_no_long_backlog() {
    let voters = Voters::start().await;
    let (cluster, (leader, _)) = (&voters.cluster, voters.cluster.leader().await);
    let (replica, (_fork, commit)) = (cluster.replica(leader), cluster.propose(leader, 5).await);
    let before = replica.status().applied_entries;
    let hangs = [1, 2, 3].map(|id| voters.hang(ServerId(id), "raft/log"));
    let flood = (0..2000).map(|_| timeout(Duration::from_millis(900), replica.submit(fence())));
    assert!(join_all(flood).await.iter().all(Result::is_err));
    drop(hangs);
    cluster.assert_all_at(&cluster.settle(leader, commit).await.unwrap()).await;
    let applied = replica.status().applied_entries - before;
    assert!(applied < 200, "{applied}");
}

#[tokio::test(flavor = "multi_thread")]
async fn one_slow_save_of_a_vote_delays_elections_only_briefly() {
    let voters = Voters::start().await;
    let (cluster, (leader, others)) = (&voters.cluster, voters.cluster.leader().await);
    // With the longer log, only the slow one can be elected.
    let (slow, short) = (others[0], others[1]);
    cluster.wire.cut(&[leader], &[short]);
    cluster.commit(leader).await;
    cluster.current(slow).await;
    let hang = voters.hang(slow, "raft/log");
    cluster.kill(leader).await;
    sleep(Duration::from_secs(16)).await;
    // Its first election fails.
    cluster.wire.cut(&[slow], &[short]);
    drop(hang);
    sleep(Duration::from_secs(4)).await;
    cluster.wire.heal();
    timeout(Duration::from_secs(40), cluster.commit(slow)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_more_layers_are_staged_behind_one_that_hangs() {
    let voters = Voters::start().await;
    let _hang = voters.hang(ServerId(1), "layers");
    // Each that was staged would hold a thread for good, and its commit for a second.
    let proofs = async {
        for _ in 0..64 {
            voters.cluster.propose(ServerId(1), 1).await;
        }
    };
    timeout(HUNG_AFTER / 2, proofs).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_gets_the_time_that_a_large_entry_takes() {
    let voters = Voters::start().await;
    let (cluster, (leader, _)) = (&voters.cluster, voters.cluster.leader().await);
    let term = cluster.status(leader).term;
    // One that loses its race has no layer, so the peers are done with it at once.
    let (_fork, mut large) = cluster.propose(leader, 5).await;
    large.candidate_mut().unwrap().steps = vec![0; 48 << 20].into();
    let tip = cluster.commit(leader).await;
    let hang = voters.hang(leader, "raft/log");
    let (verdict, ()) = tokio::join!(cluster.settle(leader, large), async {
        sleep(Duration::from_secs(8)).await;
        drop(hang);
    });
    assert_eq!(verdict.unwrap_err().code, Code::StaleBase);
    cluster.assert_all_at(&tip).await;
    assert_eq!(cluster.status(leader).term, term);
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_stay_ready_while_only_the_syncs_of_the_voters_stores_are_slow() {
    let voters = Voters::start_with_followers(1).await;
    let (cluster, follower) = (&voters.cluster, ServerId(4));
    let ids = [1, 2, 3].map(ServerId);
    let _hangs = ids.map(|id| voters.hang(id, "chain"));
    cluster.commit(follower).await;
    for id in ids {
        cluster.until_says(id, "its disk may hang").await;
    }
    // A follower is out of touch after three.
    sleep(cluster.config(follower).leader_lease * 4).await;
    for id in cluster.ids() {
        cluster.until_serving(id).await;
    }
    cluster.assert_all_at(&*cluster.commit(follower).await).await;
}
