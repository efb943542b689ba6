//! Parts change their holders, and no read, pin or fold is the worse for it.

use super::{Cluster, HASTY, PATIENT, place};
use crate::history::{History, quick_options};
use crate::net::{Net, eventually};
use forkwood_disk::Simulator;
use forkwood_store::base::PartId;
use forkwood_store::{CopyError, Options, Spread, Store, copy_state};
use forkwood_trees::{BlockNumber, Field, ServerId};
use std::collections::BTreeMap;
use std::time::Duration;
use tempfile::tempdir;

impl Cluster {
    async fn restart_holding(&mut self, id: u64, parts: &[u16]) {
        self.stop(id).await;
        let spread = self.disks.get_mut(&id).unwrap().1.spread.as_mut().unwrap();
        spread.holds = parts.iter().copied().map(PartId::from).collect();
        self.start(id);
    }

    /// Starts a server with a whole base at block 0.
    fn add_whole(&mut self, id: u64, archive: bool) {
        let dir = tempdir().unwrap();
        let options = Options { archive, ..quick_options(dir.path()) };
        drop(self.history.create(dir.path(), &options).unwrap());
        self.disks.insert(id, (dir, options));
        self.start(id);
    }

    /// A new holder copies server 2's state, and the others take all further blocks. It opens after
    /// `delay` more.
    async fn join_late(&mut self, id: u64, spread: Spread, delay: Duration) {
        let dir = tempdir().unwrap();
        let options = Options { spread: Some(spread), ..quick_options(dir.path()) };
        let (me, donor) = (ServerId(id), ServerId(2));
        let copy = || copy_state(dir.path(), &options, self.net.peers_of(me), donor, |_| ());
        let slow_copy = async {
            eventually("it has a copy", async || copy().await.is_ok()).await;
            self.run_to(self.history.commands.len()).await;
            tokio::time::sleep(delay).await;
        };
        Store::while_layers_are_kept(&options, me, self.net.peers_of(me), donor, slow_copy).await;
        self.disks.insert(id, (dir, options));
        self.start(id);
        while self.history.step_with(&self.up[&id], self).await.expect("a layer is gone") {}
    }

    async fn folded_to(&self, block: BlockNumber, ids: impl Iterator<Item = u64> + Clone) {
        let is_there = |id| self.up[&id].stats().folded >= block;
        eventually("folding gets there", async || ids.clone().all(is_there)).await;
    }

    /// Takes all further blocks, which pass the budget for pins, and expects them to be folded.
    async fn folds_past_a_laggard(&mut self) {
        self.run_to(self.history.commands.len()).await;
        self.folded().await;
        self.check().await;
        self.net.dissolve().await;
    }

    /// Has servers 8 to 10 claim parts 1 and 2 of each copy, and waits until they have them.
    async fn add_takers(&mut self) {
        for id in 8..=10 {
            self.join(id, Spread { holds: [PartId(1), PartId(2)].into(), ..place(id - 7) }).await;
        }
        for id in 8..=10 {
            self.holds(id, &[1, 2]).await;
        }
    }
}

async fn cluster(seed: u64, lease: Duration) -> Cluster {
    Cluster::new(History::new(seed, 20_000, 20, 50, Field::from_noise).await, lease).await
}

/// Four commands in, with the holders' budget for pins at `layers`, and no deadline for pins that a
/// test could reach.
async fn cluster_with_a_budget(seed: u64, layers: u64) -> Cluster {
    let mut cluster = cluster(seed, LAGGARDS_LEASE).await;
    for id in 1..=6 {
        cluster.stop(id).await;
        let options = &mut cluster.disks.get_mut(&id).unwrap().1;
        (options.pin_budget_layers, options.pin_deadline) = (layers, PATIENT);
        cluster.start(id);
    }
    cluster.run_to(4).await;
    cluster
}

/// Any server is waited for during half of it, which no pause of a busy machine should last.
const LAGGARDS_LEASE: Duration = Duration::from_secs(30);
/// Long enough for several reports and folds, where a test shows that nothing happens.
const A_WHILE: Duration = Duration::from_secs(3);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_part_moves_to_an_older_server_that_is_restarted_first() {
    let mut cluster = cluster(40, PATIENT).await;
    cluster.run_to(8).await;
    cluster.restart_holding(1, &[1, 2, 3, 5, 7]).await;
    // Server 4 still claims the part, and has the higher id.
    eventually("it leaves the part to 4", async || cluster.up[&1].stats().missing_parts.is_empty())
        .await;
    cluster.restart_holding(4, &[4, 6, 8]).await;
    cluster.holds(1, &[1, 2, 3, 5, 7]).await;
    cluster.holds(4, &[4, 6, 8]).await;
    cluster.check().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_part_that_a_copy_has_no_holder_for_is_reported() {
    let mut cluster = cluster(41, PATIENT).await;
    cluster.stop(4).await;
    std::fs::remove_dir_all(cluster.disks[&4].0.path().join("base/part-2")).unwrap();
    cluster.restart_holding(4, &[4, 6, 8]).await;
    let unheld = |cluster: &Cluster| cluster.up[&2].stats().unassigned_parts;
    eventually("another holder tells", async || unheld(&cluster) == [(1, 2)]).await;
    cluster.restart_holding(1, &[1, 2, 3, 5, 7]).await;
    eventually("it is assigned", async || unheld(&cluster).is_empty()).await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_holders_serve_a_pin_that_is_older_than_they_are() {
    let mut cluster = cluster(42, PATIENT).await;
    cluster.run_to(4).await;
    let pinned = cluster.up[&7].snapshot(cluster.up[&7].tip().number).unwrap();
    let block = pinned.header().number;
    cluster.run_to(20).await;
    cluster.folded_to(block, 1..=7).await;
    cluster.add_takers().await;
    for id in 1..=3 {
        cluster.holds(id, &[3, 5, 7]).await;
        cluster.holds(id + 3, &[4, 6, 8]).await;
    }
    let (reads, expected) = cluster.history.expected(block, 17).await;
    assert!(pinned.read(&reads).await == expected);
    cluster.check().await;
    drop(pinned);
    cluster.folded().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_part_is_kept_while_its_taker_cannot_serve_a_pin() {
    let mut cluster = cluster(43, PATIENT).await;
    cluster.run_to(4).await;
    let pinned = cluster.up[&7].snapshot(cluster.up[&7].tip().number).unwrap();
    let block = pinned.header().number;
    cluster.run_to(20).await;
    cluster.folded_to(block, 1..=7).await;
    // A holder that has just started lends nothing from before the window.
    for id in 1..=6 {
        cluster.up[&id].prune().await.unwrap();
        cluster.stop(id).await;
        cluster.start(id);
    }
    cluster.add_takers().await;
    tokio::time::sleep(A_WHILE).await;
    let (reads, expected) = cluster.history.expected(block, 17).await;
    assert!(pinned.read(&reads).await == expected);
    drop(pinned);
    cluster.holds(1, &[3, 5, 7]).await;
    cluster.folded().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_whole_base_keeps_step_with_the_holders_whoever_has_a_pin() {
    let mut cluster = cluster(44, PATIENT).await;
    cluster.add_whole(8, false);
    cluster.run_to(4).await;
    let pin_on = |id: u64| cluster.up[&id].snapshot(cluster.up[&id].tip().number).unwrap();
    let on_the_whole = pin_on(8);
    cluster.run_to(10).await;
    let on_another = pin_on(7);
    let block = on_another.header().number;
    cluster.run_to(20).await;
    assert!(on_the_whole.header().number < block && block < cluster.up[&8].chain().oldest.number);

    cluster.folded_to(block, 1..=7).await;
    let is_spare = || cluster.up[&8].stats().whole_base_is_spare == Some(true);
    eventually("it has heard of the holders", async || is_spare()).await;
    drop(on_the_whole);
    cluster.folded_to(block, 8..=8).await;
    cluster.up[&8].prune().await.unwrap();
    assert_eq!(cluster.up[&8].stats().folded, block);
    assert!(is_spare());
    drop(on_another);
    cluster.folded().await;
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_dead_archive_holds_back_no_fold() {
    let mut cluster = cluster(45, PATIENT).await;
    cluster.add_whole(8, true);
    cluster.run_to(10).await;
    cluster.folded().await;
    cluster.stop(8).await;
    cluster.run_to(20).await;
    cluster.folded().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_turns_from_an_archive_to_another_donor() {
    let mut cluster = cluster(46, HASTY).await;
    cluster.add_whole(8, true);
    cluster.run_to(10).await;
    cluster.stop(4).await;
    let (dir, options) = &cluster.disks[&4];
    let peers = cluster.net.peers_of(ServerId(4));
    let copied = copy_state(dir.path(), options, peers, ServerId(8), |_| ()).await;
    assert!(matches!(copied, Err(CopyError::Failed(error)) if error.message.contains("archive")));
    cluster.rejoin(4).await;
    cluster.holds(4, &[2, 4, 6, 8]).await;
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_copies_a_whole_base_only_from_a_voter() {
    let mut cluster = cluster(51, HASTY).await;
    cluster.add_whole(8, false);
    cluster.stop(4).await;
    let (dir, mut options) = cluster.disks.remove(&4).unwrap();
    options.spread.as_mut().unwrap().from_whole_base = true;
    let peers = cluster.net.peers_of(ServerId(4));
    let copy = || copy_state(dir.path(), &options, peers.clone(), ServerId(8), |_| ());
    cluster.net.follower.lock().replace(ServerId(8));
    assert!(
        matches!(copy().await, Err(CopyError::Failed(why)) if why.message.contains("follower"))
    );
    cluster.net.follower.lock().take();
    copy().await.unwrap();
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_does_not_serve_the_parts_that_it_has_of_another_chain() {
    let (mut lost, mut cluster) = (cluster(47, PATIENT).await, cluster(48, PATIENT).await);
    lost.run_to(10).await;
    lost.folded().await;
    let ahead = lost.up[&4].stats().folded;
    lost.stop_and_verify().await;
    cluster.stop(4).await;
    cluster.disks.insert(4, lost.disks.remove(&4).unwrap());
    cluster.rejoin(4).await;
    cluster.run_to(20).await;
    assert!(cluster.up[&4].chain().oldest.number >= ahead);
    cluster.holds(4, &[2, 4, 6, 8]).await;
    cluster.check().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_whole_base_passes_over_holders_that_do_not_fold() {
    let mut cluster = cluster(49, PATIENT).await;
    cluster.add_whole(8, false);
    cluster.stop(8).await;
    let options = &mut cluster.disks.get_mut(&8).unwrap().1;
    (options.lease, options.pin_deadline) = (HASTY, HASTY);
    cluster.start(8);
    cluster.run_to(4).await;
    let _stops_the_holders = cluster.up[&7].snapshot(cluster.up[&7].tip().number).unwrap();
    let is_spare = || cluster.up[&8].stats().whole_base_is_spare == Some(true);
    eventually("it has heard of the holders", async || is_spare()).await;
    cluster.run_to(20).await;
    cluster.folded_to(cluster.up[&8].chain().oldest.number, 8..=8).await;
    assert!(!is_spare());
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_copies_from_no_whole_voter_that_has_folded_past_the_holders() {
    let mut cluster = cluster(52, PATIENT).await;
    cluster.add_whole(8, false);
    cluster.run_to(4).await;
    let pin = cluster.up[&7].snapshot(cluster.up[&7].tip().number).unwrap();
    cluster.run_to(20).await;
    cluster.folded_to(pin.header().number, 1..=7).await;
    // As at any start, it folds before it hears of the holders.
    cluster.stop(8).await;
    let (dir, options) = &cluster.disks[&8];
    let restarted = Store::open(dir.path(), options.clone()).unwrap();
    restarted.prune().await.unwrap();
    cluster.net.join(ServerId(8), &restarted);
    cluster.up.insert(8, restarted);
    cluster.folded_to(cluster.up[&8].chain().oldest.number, 8..=8).await;

    let dir = tempdir().unwrap();
    let spread = Some(Spread { from_whole_base: true, ..place(7) });
    let options = Options { spread, ..quick_options(dir.path()) };
    let peers = cluster.net.peers_of(ServerId(9));
    let copy = || copy_state(dir.path(), &options, peers.clone(), ServerId(8), |_| ());
    for pause in [Duration::ZERO, A_WHILE] {
        tokio::time::sleep(pause).await;
        let copied = copy().await;
        assert!(matches!(copied, Err(CopyError::Failed(why)) if why.message.contains("ahead")));
    }
    drop(pin);
    eventually("it is a donor again", async || copy().await.is_ok()).await;
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whole_bases_keep_the_layers_that_their_first_holder_needs_to_catch_up() {
    let history = History::new(53, 20_000, 20, 50, Field::from_noise).await;
    let (up, disks) = (BTreeMap::new(), BTreeMap::new());
    let mut cluster = Cluster { history, net: Net::default(), up, disks };
    (1..=2).for_each(|id| cluster.add_whole(id, false));
    cluster.run_to(4).await;
    cluster.join_late(8, Spread { from_whole_base: true, ..place(1) }, A_WHILE).await;
    cluster.holds(8, &[1, 3, 5, 7]).await;
    cluster.folded_to(cluster.up[&1].chain().oldest.number, 1..=2).await;
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_keep_the_layers_that_a_new_server_needs_to_catch_up() {
    let mut cluster = cluster(54, PATIENT).await;
    cluster.run_to(4).await;
    cluster.join_late(8, place(7), A_WHILE).await;
    cluster.check().await;
    cluster.folded().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_whole_base_passes_over_a_first_holder_by_the_time_the_budget_and_the_room() {
    type Edit = fn(&mut Options);
    let by_time: Edit = |options| (options.lease, options.pin_deadline) = (HASTY, HASTY);
    let by_budget: Edit = |options| options.pin_budget_layers = 2;
    for (edit, room_bytes) in [(by_time, u64::MAX), (by_budget, u64::MAX), (|_| (), 1)] {
        let history = History::new(55, 20_000, 20, 50, Field::from_noise).await;
        let (up, disks) = (BTreeMap::new(), BTreeMap::new());
        let mut cluster = Cluster { history, net: Net::default(), up, disks };
        cluster.add_whole(2, false);
        cluster.stop(2).await;
        edit(&mut cluster.disks.get_mut(&2).unwrap().1);
        cluster.start(2);
        cluster.join(8, Spread { from_whole_base: true, ..place(1) }).await;
        cluster.holds(8, &[1, 3, 5, 7]).await;
        let whole = &cluster.up[&2];
        cluster.history.run_to(whole, usize::MAX).await;
        let is_folded = async || {
            whole.limit_lending(room_bytes);
            whole.stats().folded == whole.chain().oldest.number
        };
        eventually("the holder is passed over", is_folded).await;
        cluster.net.dissolve().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_copies_the_state_and_its_parts_on_a_disk_that_cannot_hold_them_twice() {
    let history = History::new(56, 150_000, 20, 50, Field::from_noise).await;
    let mut cluster = Cluster::new(history, HASTY).await;
    cluster.run_to(4).await;
    cluster.stop(4).await;
    cluster.run_to(20).await;
    cluster.folded().await;
    let (dir, options) = cluster.disks.get_mut(&4).unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    simulator.set_capacity(simulator.used_bytes() * 21 / 20);
    options.disk = simulator.disk();
    cluster.rejoin(4).await;
    cluster.holds(4, &[2, 4, 6, 8]).await;
    let is_indexed = async || cluster.up[&4].stats().missing_parts.is_empty();
    eventually("its parts are indexed", is_indexed).await;
    cluster.check().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_pass_over_a_laggard_that_hangs_beyond_the_budget() {
    let mut cluster = cluster_with_a_budget(57, 2).await;
    // It still reports, and applies nothing more.
    let _hung = cluster.up.remove(&7);
    cluster.folds_past_a_laggard().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_wait_for_a_slow_copy_beyond_the_budget() {
    let mut cluster = cluster_with_a_budget(62, 2).await;
    cluster.join_late(8, place(7), LAGGARDS_LEASE / 2 + A_WHILE).await;
    cluster.check().await;
    cluster.folded().await;
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic = "the hung copy holds back the folds"]
async fn holders_pass_over_a_laggard_whose_copy_hangs_beyond_the_budget() {
    let mut cluster = cluster_with_a_budget(58, 2).await;
    let (me, options) = (ServerId(8), cluster.disks[&7].1.clone());
    let peers = cluster.net.peers_of(me);
    // The copy never begins: the test runs in its place.
    let meanwhile = async {
        cluster.run_to(cluster.history.commands.len()).await;
        tokio::time::timeout(LAGGARDS_LEASE / 2 + A_WHILE, cluster.folded()).await.is_ok()
    };
    let is_folded = Store::while_layers_are_kept(&options, me, peers, ServerId(2), meanwhile).await;
    assert!(is_folded, "the hung copy holds back the folds");
    cluster.folds_past_a_laggard().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_keep_a_laggards_layers_within_the_budget_until_they_need_the_room() {
    let mut cluster = cluster_with_a_budget(60, 100).await;
    let hung = cluster.up.remove(&7).unwrap();
    cluster.run_to(20).await;
    tokio::time::sleep(LAGGARDS_LEASE / 2 + A_WHILE).await;
    assert!(cluster.up.values().all(|store| store.stats().folded <= hung.chain().oldest.number));

    let is_folded = |store: &Store| {
        store.limit_lending(1);
        store.stats().folded == store.chain().oldest.number
    };
    let are_folded = async || cluster.up.values().filter(|it| is_folded(it)).count() == 6;
    eventually("the laggard is passed over", are_folded).await;
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_within_its_own_servers_budget_is_not_taken_for_a_laggard() {
    let cluster = cluster_with_a_budget(61, 2).await;
    let pinned = cluster.up[&7].snapshot(cluster.up[&7].tip().number).unwrap();
    let block = pinned.header().number;
    cluster.run_to(20).await;
    cluster.folded_to(block, 1..=7).await;
    tokio::time::sleep(LAGGARDS_LEASE / 2 + A_WHILE).await;
    assert!(cluster.up.values().all(|store| store.stats().folded == block));
    assert!(cluster.up[&1].chain().oldest.number.0 > block.0 + 2, "it is within every budget");
    let (reads, expected) = cluster.history.expected(block, 17).await;
    assert!(pinned.read(&reads).await == expected);
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_pass_over_a_laggard_with_a_whole_base_and_a_full_disk() {
    let mut cluster = cluster(59, PATIENT).await;
    cluster.add_whole(8, false);
    cluster.stop(8).await;
    // Only its own lease is short, so that no pause of this test passes for its silence.
    cluster.disks.get_mut(&8).unwrap().1.lease = HASTY;
    cluster.start(8);
    cluster.run_to(4).await;
    let full = cluster.up.remove(&8).unwrap();
    full.note_disk_is_full(true);
    cluster.folds_past_a_laggard().await;
}
