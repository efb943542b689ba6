//! Beyond the assumptions: a majority has gone back in time. Nobody goes on from a state that
//! anything in reach shows to be old, and no two histories are mixed.

use crate::former_voters::{ids, put_snapshots_back, put_voters_files_back, take_snapshots};
use crate::harness::Cluster;
use forkwood_replica::{AdminCommand, Phase, backup::BackupLog};
use forkwood_store::{Command, Store};
use forkwood_trees::{AttemptId, BlockNumber, EventKind, EventsFrom, ServerId};

const FIRST: ServerId = ServerId(1);
const FOLLOWER: ServerId = ServerId(4);

async fn assert_wait(cluster: &Cluster, voters: &[ServerId], words: &str) {
    for &id in voters {
        cluster.start(id).await;
    }
    for &id in voters {
        let has_decided = || {
            let status = cluster.status(id);
            assert!(status.phase != Phase::Serving, "voter {id} goes on");
            status.reason.contains(words)
        };
        cluster.until("it says why it waits", has_decided).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn voters_wait_if_all_their_data_is_from_just_before_a_clean_stop() {
    for count in [1, 3] {
        let (cluster, voters) = (Cluster::of(count).await, ids(1..=count));
        take_snapshots(&cluster, &voters).await;
        cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
        for &id in &voters {
            cluster.shut_down(id).await;
        }
        put_snapshots_back(&cluster, &voters).await;
        assert_wait(&cluster, &voters, "as new as that file").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_voters_file_is_enough_to_show_that_every_log_is_old() {
    let (cluster, voters) = (Cluster::of(3).await, ids(1..=3));
    take_snapshots(&cluster, &voters).await;
    cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
    for &id in &voters {
        cluster.shut_down(id).await;
    }
    put_snapshots_back(&cluster, &voters).await;
    put_voters_files_back(&cluster, &voters[..2]);
    assert_wait(&cluster, &voters, "the `voters_file` of server 3 shows").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_a_follower() {
    let (cluster, voters) = (Cluster::founded(3, 1, |_| {}).await, ids(1..=3));
    cluster.start_all(1..=4).await;
    take_snapshots(&cluster, &voters).await;
    cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
    put_snapshots_back(&cluster, &voters).await;
    put_voters_files_back(&cluster, &voters);
    assert_wait(&cluster, &voters, "server 4 has committed entries").await;
}

/// Voter 1 and the follower have `lost` blocks, and the others have made `since` in their place.
async fn a_server_with_lost_blocks_gives_no_tip(returns: ServerId, lost: u64, since: u64) {
    let cluster = Cluster::founded(3, 1, |config| config.log_keep_bytes = 1 << 26).await;
    let rest = ids(2..=3);
    cluster.start_all(1..=4).await;
    take_snapshots(&cluster, &rest).await;
    for _ in 0..lost {
        cluster.commit(FIRST).await;
    }
    for id in [FOLLOWER, FIRST] {
        cluster.current(id).await;
        cluster.shut_down(id).await;
    }
    put_snapshots_back(&cluster, &rest).await;
    put_voters_files_back(&cluster, &rest);
    cluster.restart_together(&rest).await;
    cluster.declare(&rest, &[FIRST]).await.unwrap();
    for _ in 0..since {
        cluster.commit(rest[0]).await;
    }

    cluster.start(returns).await;
    let tip = cluster.replica(returns).current().await.map(|store| store.tip().number);
    assert!(tip.is_err(), "server {returns} gives {tip:?} as the tip");
    cluster.until_says(returns, "has diverged").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_with_a_longer_lost_history_gives_no_tip() {
    a_server_with_lost_blocks_gives_no_tip(FOLLOWER, 20, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_with_a_shorter_lost_history_gives_no_tip() {
    a_server_with_lost_blocks_gives_no_tip(FOLLOWER, 2, 20).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_a_longer_lost_history_gives_no_tip() {
    a_server_with_lost_blocks_gives_no_tip(FIRST, 20, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_voter_with_a_shorter_lost_history_gives_no_tip() {
    a_server_with_lost_blocks_gives_no_tip(FIRST, 2, 20).await;
}

/// Voter 1 runs on, cut off, with `lost` blocks and a finalization that the others have lost. They
/// have made 8 blocks since. Returns its store.
async fn after_a_mistaken_command(lost: u64) -> (Cluster, Store) {
    mistaken_after(async |_| {}, lost).await
}

async fn mistaken_after(opening: impl AsyncFn(&Cluster), lost: u64) -> (Cluster, Store) {
    let cluster = Cluster::founded(3, 0, |config| config.log_keep_bytes = 1 << 26).await;
    let rest = ids(2..=3);
    cluster.start_all(1..=3).await;
    opening(&cluster).await;
    let kept = cluster.commit(FIRST).await;
    cluster.assert_all_at(&kept).await;
    take_snapshots(&cluster, &rest).await;
    for _ in 0..lost {
        cluster.commit(FIRST).await;
    }
    cluster.settle(FIRST, Command::Finalize { block: kept.number }).await.unwrap();
    let store = cluster.current(FIRST).await;
    cluster.wire.cut(&[FIRST], &rest);
    put_snapshots_back(&cluster, &rest).await;
    put_voters_files_back(&cluster, &rest);
    cluster.restart_together(&rest).await;
    cluster.declare(&rest, &[FIRST]).await.unwrap();
    for _ in 0..8 {
        cluster.commit(rest[0]).await;
    }
    (cluster, store)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_named_voter_that_never_stopped_gives_no_lost_tip() {
    let (cluster, _) = after_a_mistaken_command(2).await;
    cluster.wire.heal();
    let tip = cluster.replica(FIRST).current().await.map(|store| store.tip().number);
    assert!(tip.is_err(), "it gives {tip:?} as the tip");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_with_a_lost_finalization_is_told_that_it_is_of_another_chain() {
    let ((cluster, store), dir) = (after_a_mistaken_command(0).await, tempfile::tempdir().unwrap());
    let log = BackupLog::open(<_>::default(), dir.path(), &store.stamp(), "test").unwrap();
    let request = log.request(&store.tip()).encode();
    let refusal = cluster.replica(ServerId(2)).answer_backup(&request).await.unwrap_err();
    assert!(refusal.message.contains("another chain"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cursor_of_a_lost_event_is_refused() {
    let (cluster, lost) = after_a_mistaken_command(2).await;
    let given = lost.events(EventsFrom::AfterBlock(BlockNumber(0))).unwrap().events;
    let store = cluster.current(ServerId(2)).await;
    let resume = |cursor| store.events(EventsFrom::Cursor(cursor)).map(|page| page.events);
    assert_eq!(given.len(), 4);
    for event in &given[1..] {
        let refusal = resume(event.cursor).expect_err("a lost event's cursor resumes");
        assert!(refusal.message.contains("was lost"), "{refusal}");
    }
    let since = resume(given[0].cursor).unwrap();
    assert_eq!(since.iter().filter(|event| event.kind == EventKind::Committed).count(), 8);
    assert_eq!(resume(since[0].cursor).unwrap(), since[1..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn so_is_that_of_a_lost_block_in_a_shortcut() {
    // A reorg whose dropped block has left the window leaves only a shortcut from block 0.
    let (cluster, lost) = mistaken_after(
        async |cluster| {
            let [to, from] =
                [cluster.commit(FIRST).await.number, cluster.commit(FIRST).await.number];
            cluster
                .settle(FIRST, Command::Rewind { attempt: AttemptId(1), from, to })
                .await
                .unwrap();
        },
        6,
    )
    .await;
    let store = cluster.current(ServerId(2)).await;
    let [given, own] =
        [&lost, &store].map(|it| it.events(EventsFrom::AfterBlock(BlockNumber(0))).unwrap().events);
    assert!(given.iter().chain(&own).all(|event| event.kind != EventKind::Rewound));
    let resume = |cursor| store.events(EventsFrom::Cursor(cursor)).map(|page| page.events);
    assert!(resume(given[2].cursor).is_err(), "a lost block's cursor resumes");
    assert_eq!(resume(given[1].cursor).unwrap(), own[2..]);
    assert_eq!(resume(own[2].cursor).unwrap(), own[3..]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_gives_no_lost_tip_though_other_entries_have_the_same_ids() {
    let (cluster, follower) = (Cluster::founded(1, 1, |_| {}).await, ServerId(2));
    cluster.start_all(1..=2).await;
    take_snapshots(&cluster, &[FIRST]).await;
    cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
    cluster.shut_down(follower).await;
    put_snapshots_back(&cluster, &[FIRST]).await;
    put_voters_files_back(&cluster, &[FIRST]);
    cluster.start_all([FIRST]).await;
    cluster.settle(FIRST, Command::Fence { attempt: AttemptId(1) }).await.unwrap_err();
    cluster.start(follower).await;
    let tip = cluster.replica(follower).current().await.map(|store| store.tip().number);
    assert!(tip.is_err(), "it gives {tip:?} as the tip");
}

/// Voter 1 logs a block as the leader, while it is cut off with its side. Returns that commit.
async fn fall(cluster: &Cluster, its_side: &[ServerId], others: &[ServerId]) -> Command {
    cluster.admin(FIRST, AdminCommand::HandOver { to: Some(FIRST) }).await.unwrap();
    cluster.assert_all_at(&*cluster.commit(FIRST).await).await;
    let logged = || its_side.iter().map(|id| cluster.status(*id).log_bytes);
    let (proposal, before) = (cluster.propose(FIRST, 5).await, Vec::from_iter(logged()));
    cluster.wire.cut(its_side, others);
    let command = crate::catch_up::log_in_vain(cluster, FIRST, proposal).await;
    cluster.until("its side has it", || logged().zip(&before).all(|(now, then)| now > *then)).await;
    cluster.until_says(FIRST, "not in touch").await;
    command
}

/// The others give that number to another block. Then the `old` are put back, and the `named` die.
async fn no_number_is_given_twice(its_side: &[u64], old: &[u64], named: &[u64], restarted: &[u64]) {
    let [its_side, old, named, restarted] =
        [its_side, old, named, restarted].map(|it| ids(it.to_vec()));
    let cluster = Cluster::of(2 * its_side.len() as u64 + 1).await;
    take_snapshots(&cluster, &old).await;
    fall(&cluster, &its_side, &cluster.ids()[its_side.len()..]).await;
    let lost = cluster.commit(old[0]).await;
    for &id in named.iter().chain(&restarted) {
        cluster.kill(id).await;
    }
    put_snapshots_back(&cluster, &old).await;
    put_voters_files_back(&cluster, &old);
    cluster.wire.heal();
    cluster.restart_together(&restarted).await;
    cluster.declare(&cluster.ids(), &named).await.unwrap();
    // The lost block itself may have been on its way to a survivor.
    let same_number = cluster.current(old[0]).await.header(lost.number).ok();
    assert!(same_number.is_none_or(|it| it == lost), "a number was given twice");
    cluster.assert_all_at(&*cluster.commit(old[0]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fallen_leaders_block_does_not_take_a_lost_ones_number() {
    no_number_is_given_twice(&[1], &[2], &[3], &[1, 2]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_if_that_leader_never_stopped() {
    no_number_is_given_twice(&[1], &[2], &[3], &[2]).await;
}

/// On a busy machine one kill may come too late, so it takes several.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_if_that_leader_died_within_its_lease() {
    for _ in 0..10 {
        let (cluster, [old, named]) = (Cluster::of(3).await, [2, 3].map(ServerId));
        take_snapshots(&cluster, &[old]).await;
        cluster.admin(FIRST, AdminCommand::HandOver { to: Some(FIRST) }).await.unwrap();
        let proposal = cluster.propose(FIRST, 5).await;
        cluster.wire.cut(&[FIRST], &[old, named]);
        crate::catch_up::log_in_vain(&cluster, FIRST, proposal).await;
        cluster.kill(FIRST).await;
        let lost = cluster.commit(named).await;
        cluster.kill(named).await;
        put_snapshots_back(&cluster, &[old]).await;
        put_voters_files_back(&cluster, &[old]);
        cluster.wire.heal();
        cluster.restart_together(&[FIRST, old]).await;
        cluster.declare(&[FIRST, old], &[named]).await.unwrap();
        let same_number = cluster.current(old).await.header(lost.number);
        assert!(same_number.is_err(), "a number was given twice");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_if_another_of_five_voters_has_logged_it() {
    no_number_is_given_twice(&[1, 2], &[3, 4], &[1, 5], &[2, 3, 4]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_a_fallen_leader_has_committed_after_all_is_kept() {
    let (cluster, [behind, named]) = (Cluster::of(3).await, [2, 3].map(ServerId));
    cluster.admin(FIRST, AdminCommand::HandOver { to: Some(FIRST) }).await.unwrap();
    cluster.wire.cut(&[behind], &[named]);
    let command = fall(&cluster, &[FIRST], &[behind, named]).await;
    // Only its log is to have the block.
    let chain = cluster.data_dir(FIRST).join("chain");
    let before = std::fs::read(&chain).unwrap();
    cluster.kill(behind).await;
    cluster.wire.heal();
    let header = cluster.settle(FIRST, command).await.unwrap();
    cluster.kill(named).await;
    cluster.kill(FIRST).await;
    std::fs::write(chain, before).unwrap();
    cluster.restart_together(&[FIRST, behind]).await;
    assert_ne!(cluster.replica(FIRST).store().unwrap().tip(), header);
    cluster.declare(&[FIRST, behind], &[named]).await.unwrap();
    cluster.assert_all_at(&header).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fallen_leader_whose_disk_hangs_as_it_returns_stops_nobody() {
    let (cluster, others) = (Cluster::founded(3, 0, |_| {}).await, ids(2..=3));
    let disk = crate::disks::simulate(&cluster, FIRST);
    cluster.start_all(1..=3).await;
    cluster.admin(FIRST, AdminCommand::HandOver { to: Some(FIRST) }).await.unwrap();
    cluster.wire.cut(&others[..1], &others[1..]);
    let command = fall(&cluster, &[FIRST], &others).await;
    let hang = disk.hang_under(&cluster.data_dir(FIRST).join("raft"));
    cluster.wire.heal();
    let header = cluster.settle(others[0], command).await.unwrap();
    drop(hang);
    cluster.assert_all_at(&header).await;
}
