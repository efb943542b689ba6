//! `admin lost` lets a sound majority go on with every acknowledged block, and nobody else.

use crate::{
    catch_up::{below_an_uncommitted_entry, log_in_vain},
    disks::{simulate, simulated},
    harness::{Cluster, copy_dir, dir_bytes},
};
use forkwood_replica::{AdminCommand, Phase, Replica};
use forkwood_trees::{Code, Header, Read, Result, ServerId};
use std::{sync::Arc, time::Duration};

const FOLLOWER: ServerId = ServerId(4);

impl Cluster {
    /// Once the first of the `rest` hears all of them.
    pub async fn lost_command(&self, rest: &[ServerId], lost: &[ServerId]) -> AdminCommand {
        let own_run = |id: &ServerId| self.replica(*id).runs().pop();
        let mut runs = Vec::new();
        let hears_all = || {
            runs = self.replica(rest[0]).runs();
            rest.iter().all(|id| own_run(id).is_some_and(|run| runs.contains(&run)))
        };
        self.until("it hears the rest", hears_all).await;
        let voters = lost.iter().copied().collect();
        AdminCommand::Lost { voters, runs: runs.into_iter().collect() }
    }

    pub async fn declare(&self, rest: &[ServerId], lost: &[ServerId]) -> Result<()> {
        self.admin(rest[0], self.lost_command(rest, lost).await).await
    }

    async fn assert_refused(&self, rest: &[ServerId], lost: &[ServerId], words: &str) {
        let refusal = self.declare(rest, lost).await.unwrap_err();
        assert_eq!(refusal.code, Code::InvalidArgument);
        assert!(refusal.message.contains(words), "{refusal}");
    }

    async fn assert_has_no_tip(&self, id: ServerId) {
        assert_eq!(self.replica(id).current().await.err().unwrap().code, Code::Unavailable);
    }

    pub async fn restart_together(&self, ids: &[ServerId]) {
        for id in ids {
            self.kill(*id).await;
        }
        for id in ids {
            self.start(*id).await;
        }
    }
}

/// Nothing is between the two, and the second is of a later series.
fn assert_follows_with_a_leap(first: &Header, second: &Header) {
    assert_eq!((second.parent, second.number.serial()), (first.number, first.number.serial() + 1));
    assert!(second.number.series() > first.number.series(), "{}", second.number);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leap_outlasts_a_restart_of_all_before_any_has_led() {
    let (cluster, ids @ [short, long, _], kept) = declared_with_logs_of_two_lengths().await;
    cluster.kill(short).await;
    cluster.kill(long).await;
    cluster.wire.heal();
    cluster.start_all(ids).await;
    assert_follows_with_a_leap(&kept, &*cluster.commit(short).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_leader_is_fenced_too_and_the_numbers_go_on() {
    let cluster = Cluster::of(3).await;
    let first = cluster.commit(ServerId(1)).await;
    let (leader, others) = cluster.leader().await;
    let (restarted, dead, term) = (others[0], others[1], cluster.status(leader).term);
    cluster.kill(dead).await;
    cluster.restart_together(&[restarted]).await;
    cluster.until_says(restarted, &format!("`forkwood admin lost {dead}`")).await;
    cluster.declare(&[restarted, leader], &[dead]).await.unwrap();

    let second = cluster.commit(restarted).await;
    assert_follows_with_a_leap(&first, &second);
    cluster.until("a later term", || cluster.status(leader).term > term).await;
    cluster.start_all([dead]).await;
    cluster.assert_all_at(&second).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn just_the_silent_voters_must_be_named() {
    let cluster = Cluster::of(5).await;
    let header = cluster.commit(ServerId(1)).await;
    let [a, b, c, d, e, stranger] = [1, 2, 3, 4, 5, 9].map(ServerId);
    for id in [d, e] {
        cluster.kill(id).await;
    }
    let rest = &[a, b, c];
    cluster.restart_together(rest).await;
    cluster.assert_refused(rest, &[], "no voter is named").await;
    cluster.assert_refused(rest, &[a, d, e], "server 1 answers").await;
    cluster.assert_refused(rest, &[b, d, e], "server 2 answers").await;
    cluster.assert_refused(rest, &[d], "server 5 has not answered either").await;
    cluster.assert_refused(rest, &[d, e, stranger], "server 9 is not a voter").await;
    cluster.kill(c).await;
    cluster.assert_refused(&[a, b], &[c, d, e], "`forkwood restore`").await;
    cluster.until_says(a, "`forkwood restore`").await;

    cluster.start(c).await;
    cluster.until_says(a, "`forkwood admin lost 4 5`").await;
    cluster.declare(rest, &[d, e]).await.unwrap();
    cluster.assert_all_at(&header).await;
}

/// The leader of five counts a copy of its commit, which that voter then loses.
#[tokio::test(flavor = "multi_thread")]
async fn a_named_leader_that_never_stopped_gets_the_same_verdict_as_the_rest() {
    let cluster = Cluster::of(5).await;
    let (leader, rest) = cluster.leader().await;
    let proposal = cluster.propose(leader, 5).await;
    for id in &rest[1..] {
        cluster.wire.cut(&[*id], &cluster.ids());
    }
    let doubtful = log_in_vain(&cluster, leader, proposal).await;
    cluster.wipe(rest[0]).await;
    for id in &rest[1..] {
        cluster.kill(*id).await;
    }
    cluster.wire.heal();
    cluster.wire.cut(&[leader], &rest);
    cluster.restart_together(&rest).await;
    cluster.declare(&rest, &[leader]).await.unwrap();
    let header = cluster.commit(rest[0]).await;

    cluster.wire.heal();
    assert_eq!(cluster.settle(leader, doubtful).await.unwrap_err().code, Code::StaleBase);
    cluster.assert_all_at(&header).await;
}

/// The leader is cut off with commits in its log. The others acknowledge another block, which the
/// follower gets, and then one dies and one loses its disk.
async fn no_number_is_given_twice(restarts: bool) {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    cluster.start_all(1..=4).await;
    let (old, others) = cluster.leader().await;
    let (dead, emptied) = (others[0], others[1]);
    cluster.assert_all_at(&*cluster.commit(old).await).await;
    let mut doubtful = Vec::new();
    for _ in 0..4 {
        doubtful.push(cluster.propose(old, 5).await);
    }
    cluster.wire.cut(&[old], &others);
    for proposal in doubtful {
        log_in_vain(&cluster, old, proposal).await;
    }
    let header = cluster.commit(dead).await;
    assert_eq!(cluster.current(FOLLOWER).await.tip(), header);

    cluster.kill(dead).await;
    cluster.wipe(emptied).await;
    cluster.wire.heal();
    cluster.wire.cut(&[FOLLOWER], &[old, emptied]);
    cluster.restart_together(&[emptied, old][..1 + usize::from(restarts)]).await;
    cluster.assert_refused(&[emptied, old], &[dead], "are no minority").await;
    cluster.assert_has_no_tip(old).await;

    cluster.wire.heal();
    cluster.start_all([dead]).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_leaders_doubtful_entries_do_not_take_another_blocks_number() {
    no_number_is_given_twice(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_leaders_doubtful_entries_do_not_take_another_blocks_number() {
    no_number_is_given_twice(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_a_majority_has_logged_and_none_has_applied_is_kept() {
    let (cluster, disks) = simulated().await;
    let ids = [1, 2, 3].map(ServerId);
    let (rest, lost) = ids.split_at(2);
    cluster.admin(ids[2], AdminCommand::HandOver { to: Some(ids[2]) }).await.unwrap();
    for (id, disk) in rest.iter().zip(&disks) {
        cluster.current(*id).await;
        disk.set_full_under(Some(&cluster.data_dir(*id).join("layers")));
    }
    let header = cluster.commit(ids[2]).await;
    for id in rest {
        cluster.until_says(*id, "no storage space").await;
    }
    for id in ids.into_iter().rev() {
        cluster.kill(id).await;
    }
    disks.iter().for_each(|disk| disk.set_full_under(None));
    cluster.restart_together(rest).await;
    for id in rest {
        cluster.until_says(*id, "[3] have not answered").await;
        assert_ne!(cluster.replica(*id).store().unwrap().tip(), header);
    }
    cluster.declare(rest, lost).await.unwrap();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_command_is_not_remembered_and_a_late_copy_ends_no_later_wait() {
    let cluster = Cluster::of(3).await;
    let [id, other, dead] = [1, 2, 3].map(ServerId);
    let restart = async |restarted| {
        cluster.restart_together(&[restarted]).await;
        cluster.until_says(restarted, "[3] have not answered").await;
        cluster.lost_command(&[id, other], &[dead]).await
    };
    let assert_is_late = async |command| {
        let refusal = cluster.admin(id, command).await.unwrap_err();
        assert!(refusal.message.contains("has restarted since"), "{refusal}");
    };
    cluster.kill(dead).await;
    let never_arrived = restart(id).await;
    let used = restart(id).await;
    cluster.admin(id, used.clone()).await.unwrap();
    cluster.commit(id).await;
    cluster.admin(id, used.clone()).await.unwrap();

    // First while the voter that took it is still in the same run.
    for restarted in [other, id] {
        restart(restarted).await;
        assert_is_late(used.clone()).await;
        assert_is_late(never_arrived.clone()).await;
    }
    cluster.assert_has_no_tip(id).await;
}

/// One voter is down, and the other two acknowledge a block. The leader is lost for good, and the
/// other is killed, or loses power, before it has applied the block.
async fn the_only_remaining_copy_is_kept(loses_power: bool) {
    // An election would sync the log.
    let cluster = Cluster::founded(3, 0, |config| config.leader_lease *= 6).await;
    let [holder, absent, leader] = [1, 2, 3].map(ServerId);
    let disk = simulate(&cluster, holder);
    cluster.start_all(1..=3).await;
    cluster.admin(leader, AdminCommand::HandOver { to: Some(leader) }).await.unwrap();
    cluster.kill(absent).await;
    cluster.current(holder).await;
    disk.set_full_under(Some(&cluster.data_dir(holder).join("layers")));
    let header = cluster.commit(leader).await;
    cluster.until_says(holder, "no storage space").await;
    if loses_power {
        disk.cut_power_after(0);
    }
    cluster.kill(leader).await;
    cluster.kill(holder).await;
    disk.set_full_under(None);
    if loses_power {
        let image = |seed: u64| {
            let image = cluster.dir.path().join(format!("image-{seed}"));
            disk.crash_image(&image, seed).unwrap();
            image
        };
        let barest = (0..32).map(image).min_by_key(|it| dir_bytes(&it.join("raft/log"))).unwrap();
        cluster
            .edit(holder, |config| (config.data_dir, config.store.disk) = (barest, <_>::default()));
    }
    cluster.restart_together(&[holder, absent]).await;
    cluster.declare(&[absent, holder], &[leader]).await.unwrap();
    assert_eq!(cluster.current(absent).await.header(header.number).unwrap(), header);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_whose_only_remaining_holder_was_killed_before_it_applied_it_is_kept() {
    the_only_remaining_copy_is_kept(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_whose_only_remaining_holder_lost_power_just_after_its_acknowledgement_is_kept() {
    the_only_remaining_copy_is_kept(true).await;
}

/// Two of three voters wait for the last. The second has a block that the first lacks, and cannot
/// call it. So the command reaches both, and the block stays where it is.
async fn declared_with_logs_of_two_lengths() -> (Cluster, [ServerId; 3], Arc<Header>) {
    let cluster = Cluster::of(3).await;
    let ids @ [short, long, lost] = [1, 2, 3].map(ServerId);
    cluster.admin(long, AdminCommand::HandOver { to: Some(long) }).await.unwrap();
    cluster.kill(short).await;
    let header = cluster.commit(long).await;
    cluster.kill(lost).await;
    cluster.wire.cut_calls(&[long], &[short]);
    cluster.restart_together(&[long, short]).await;
    cluster.declare(&[short, long], &[lost]).await.unwrap();
    cluster.until_says(short, "not in touch with a leader").await;
    (cluster, ids, header)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_repeated_command_does_not_begin_the_recovery_again() {
    let (cluster, [short, long, lost], kept) = declared_with_logs_of_two_lengths().await;
    let repeat = async {
        loop {
            cluster.declare(&[short, long], &[lost]).await.unwrap();
            cluster.wire.heal();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let next = tokio::select! {
        next = cluster.commit(short) => next,
        never = repeat => never,
    };
    assert_follows_with_a_leap(&kept, &next);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_voters_wait_again_if_the_longest_log_is_lost_after_the_command() {
    let (cluster, [short, long, lost], header) = declared_with_logs_of_two_lengths().await;
    cluster.wipe(long).await;
    cluster.wire.heal();
    cluster.start(long).await;
    for id in [short, long] {
        cluster.until_says(id, "[3] have not answered").await;
    }
    cluster.assert_refused(&[short, long], &[lost], "are no minority").await;
    cluster.start_all([lost]).await;
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_stop_waiting_for_an_uncommitted_entry_whose_only_holder_is_named() {
    let cluster = Cluster::of(3).await;
    let (leader, rest, header) = below_an_uncommitted_entry(&cluster).await;
    cluster.kill(leader).await;
    cluster.until_says(rest[0], &format!("`forkwood admin lost {leader}`")).await;
    cluster.declare(&rest, &[leader]).await.unwrap();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nobody_goes_on_until_all_have_synced_the_fence() {
    let (cluster, disks) = simulated().await;
    let [taker, full, dead] = [1, 2, 3].map(ServerId);
    let header = cluster.commit(taker).await;
    cluster.kill(dead).await;
    cluster.restart_together(&[taker, full]).await;
    cluster.until_says(full, "[3] have not answered").await;
    disks[1].set_full(true);
    let refusal = cluster.declare(&[taker, full], &[dead]).await.unwrap_err();
    assert!(refusal.message.contains("server 2 cannot save its vote"), "{refusal}");
    assert_eq!(refusal.code, Code::OutcomeUnknown, "the other voter has saved the fence");
    assert_eq!(cluster.status(taker).phase, Phase::Waiting);

    disks[1].set_full(false);
    cluster.declare(&[taker, full], &[dead]).await.unwrap();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_that_waits_for_the_state_of_a_full_one_surveys_again_once_that_is_silent() {
    let (cluster, disks) = simulated().await;
    let (full, others) = cluster.leader().await;
    let (old, emptied) = (others[0], others[1]);
    let mut header = cluster.commit(full).await;
    cluster.assert_all_at(&header).await;
    cluster.shut_down(old).await;
    let applied = cluster.status(full).applied_entries;
    while cluster.status(full).purged_entries <= applied {
        header = cluster.commit_leaves(full, 1000).await;
    }
    cluster.wipe(emptied).await;
    std::fs::create_dir(cluster.data_dir(emptied)).unwrap();
    cluster.shut_down(full).await;
    disks[full.0 as usize - 1].set_full(true);
    let hang = |id| simulate(&cluster, id).hang_under(&cluster.data_dir(id).join("incoming"));
    let hangs = [old, emptied].map(hang);
    cluster.restart_together(&[full, old, emptied]).await;
    cluster.until_says(old, &format!("copying the state from server {full}")).await;
    cluster.kill(full).await;
    drop(hangs);
    cluster.wipe(emptied).await;
    cluster.edit(emptied, |config| config.store.disk = <_>::default());
    cluster.start(emptied).await;
    for id in [emptied, old] {
        cluster.until_says(id, &format!("[{full}] have not answered")).await;
    }
    cluster.assert_refused(&[old, emptied], &[full], "`forkwood restore`").await;

    disks[full.0 as usize - 1].set_full(false);
    cluster.start_all([full]).await;
    cluster.assert_all_at(&header).await;
}

/// Outside the assumptions: one voter is named, and another's whole machine goes back in time.
#[tokio::test(flavor = "multi_thread")]
async fn servers_with_blocks_that_a_majority_has_lost_stop_when_they_hear_of_it() {
    let cluster = Cluster::founded(3, 1, |_| {}).await;
    let [named, restored, behind] = [1, 2, 3].map(ServerId);
    let (snapshot, config) = (cluster.dir.path().join("old"), cluster.config(restored));
    cluster.start_all(1..=4).await;
    let kept = cluster.commit(named).await;
    cluster.assert_all_at(&kept).await;
    cluster.shut_down(restored).await;
    copy_dir(&config.data_dir, &snapshot);
    let voters_file = std::fs::read(&config.voters_file).unwrap();
    cluster.start_all([restored]).await;
    cluster.shut_down(behind).await;
    for id in [named, FOLLOWER, named] {
        cluster.commit(id).await;
    }
    // It then has no digest of any position that the others will reach.
    cluster.current(FOLLOWER).await;
    cluster.shut_down(FOLLOWER).await;
    cluster.start_all([FOLLOWER]).await;
    let mut fork = cluster.current(FOLLOWER).await.fork(None).unwrap();
    cluster.wire.cut(&[named, FOLLOWER], &[restored, behind]);
    cluster.wipe(restored).await;
    copy_dir(&snapshot, &config.data_dir);
    std::fs::write(&config.voters_file, voters_file).unwrap();
    cluster.restart_together(&[restored, behind]).await;
    cluster.declare(&[restored, behind], &[named]).await.unwrap();
    assert_eq!(cluster.current(behind).await.tip(), kept);

    cluster.wire.heal();
    for id in [named, FOLLOWER] {
        cluster.until_says(id, "has diverged").await;
        assert!(cluster.replica(id).store().is_err());
        assert!(cluster.replica(id).current().await.is_err());
        cluster.shut_down(id).await;
        let restart = Replica::start(cluster.config(id)).await.err().unwrap();
        assert!(restart.message.contains("empty its data directory"), "{restart}");
        cluster.wipe(id).await;
    }
    assert_eq!(fork.run_one(Read::Roots).await.unwrap_err().code, Code::ForkNotFound);
    cluster.start_all([named, FOLLOWER]).await;
    cluster.assert_all_at(&*cluster.commit(FOLLOWER).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_voter_that_has_lost_its_log_gives_no_number_at_all() {
    let (cluster, id) = (Cluster::of(1).await, ServerId(1));
    cluster.shut_down(id).await;
    std::fs::remove_dir_all(cluster.data_dir(id).join("raft/log")).unwrap();
    cluster.start(id).await;
    cluster.until_says(id, "`forkwood restore`").await;
    cluster.assert_refused(&[id], &[], "no voter is named").await;
    cluster.assert_refused(&[id], &[ServerId(2)], "is not a voter").await;
    cluster.assert_has_no_tip(id).await;
}
