//! Three copies of a base, each spread over two servers, answer as a whole base does.

mod keys;
mod moves;
mod publishing;
mod rounds;

use crate::history::{History, KeyShape, applied, ascending, files, flip, quick_options};
use crate::net::{Net, eventually};
use bytes::Bytes;
use forkwood_store::base::PartId;
use forkwood_store::peers::Lane;
use forkwood_store::{LayerSource, Options, Spread, Store, copy_state};
use forkwood_trees::{BlockNumber, Code, Field, Op, Read, ServerId};
use futures::future::BoxFuture;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tempfile::{TempDir, tempdir};

struct Cluster {
    history: History,
    net: Net,
    up: BTreeMap<u64, Store>,
    disks: BTreeMap<u64, (TempDir, Options)>,
}

/// Servers 1 to 3 are the first holders of the copies, 4 to 6 the second, and 7 holds nothing.
fn place(id: u64) -> Spread {
    Spread::dealt(id, 3, 2)
}

impl Cluster {
    /// A silent server holds back folding for half of `lease`.
    async fn new(history: History, lease: Duration) -> Self {
        let mut cluster =
            Self { history, net: Net::default(), up: BTreeMap::new(), disks: BTreeMap::new() };
        for id in 1..=7 {
            let dir = tempdir().unwrap();
            let options = Options { spread: Some(place(id)), lease, ..quick_options(dir.path()) };
            drop(cluster.history.create(dir.path(), &options).unwrap());
            cluster.disks.insert(id, (dir, options));
        }
        (1..=7).for_each(|id| cluster.start(id));
        cluster
    }

    fn start(&mut self, id: u64) {
        let (dir, options) = &self.disks[&id];
        let store = Store::open(dir.path(), options.clone()).unwrap();
        self.net.join(ServerId(id), &store);
        self.up.insert(id, store);
    }

    async fn stop(&mut self, id: u64) {
        self.net.leave(ServerId(id)).await;
        self.up.remove(&id);
    }

    /// Starts a server on an empty disk, from server 2's state.
    async fn join(&mut self, id: u64, spread: Spread) {
        let dir = tempdir().unwrap();
        let options = Options {
            spread: Some(spread),
            lease: self.disks[&2].1.lease,
            ..quick_options(dir.path())
        };
        copy_state(dir.path(), &options, self.net.peers_of(ServerId(id)), ServerId(2), |_| ())
            .await
            .unwrap();
        self.disks.insert(id, (dir, options));
        self.start(id);
    }

    /// Starts a stopped server as one that the log has left behind: it copies server 2's state.
    async fn rejoin(&mut self, id: u64) {
        let (dir, options) = &self.disks[&id];
        copy_state(dir.path(), options, self.net.peers_of(ServerId(id)), ServerId(2), |_| ())
            .await
            .unwrap();
        self.start(id);
    }

    async fn run_to(&self, end: usize) {
        while let Some(store) =
            self.up.values().filter(|s| applied(s) < end).min_by_key(|s| applied(s))
        {
            // A server hashes each block itself, and so reads the other servers' parts. It pulls
            // the layer only if a moment's silence has got it passed over.
            let stepped = match self.history.step(store).await {
                Err(error)
                    if error.code == Code::BlockPruned && self.disks[&1].1.lease == HASTY =>
                {
                    self.history.step_with(store, self).await
                }
                stepped => stepped,
            };
            assert!(stepped.unwrap());
        }
    }

    async fn folded(&self) {
        let is_folded = |store: &Store| store.stats().folded == store.chain().oldest.number;
        eventually("all is folded", async || self.up.values().all(is_folded)).await;
    }

    async fn check(&self) {
        for store in self.up.values() {
            self.history.check(store, 211).await;
        }
    }

    async fn holds(&self, id: u64, parts: &[u16]) {
        eventually("the parts are in place", async || self.up[&id].stats().parts == parts).await;
    }

    /// Returns the leaves that the servers of copy 1 hold.
    async fn stop_and_verify(&mut self) -> u64 {
        self.net.dissolve().await;
        let (mut leaves, up) = (0, std::mem::take(&mut self.up));
        for (id, store) in up {
            let unfetched = store.stats().missing_parts;
            drop(store);
            let (dir, options) = &self.disks[&id];
            let names = |error: &forkwood_trees::Error, part| {
                error.message.contains(&format!("part-{part} is missing"))
            };
            let verified = match Store::verify(dir.path(), &|_, _| ()) {
                // Parts are missed last, so all that a holder in mid-fetch does have is sound.
                Err(error) if unfetched.iter().any(|part| names(&error, part)) => continue,
                verified => verified.unwrap(),
            };
            leaves += verified.base_leaves * u64::from(options.spread.as_ref().unwrap().copy == 1);
        }
        leaves
    }
}

impl LayerSource for Cluster {
    fn pull(&self, block: BlockNumber) -> BoxFuture<'_, Option<Bytes>> {
        let layer = self.up.values().find_map(|store| store.layer_bytes(block));
        Box::pin(async { layer })
    }
}

const PATIENT: Duration = Duration::from_secs(600);
const HASTY: Duration = Duration::from_secs(2);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_key_shape_reads_true_while_folding() {
    let descending: KeyShape = |n| Field::from(u64::MAX - n);
    let clustered: KeyShape = |n| {
        let mut bytes = Field::from_noise(n % 4).to_bytes();
        bytes[24..].copy_from_slice(&Field::from_noise(n).as_bytes()[24..]);
        Field::from_bytes(bytes).unwrap()
    };
    for shape in [Field::from_noise, ascending, descending, clustered] {
        let mut cluster =
            Cluster::new(History::new(20, 20_000, 16, 800, shape).await, PATIENT).await;
        for end in [8, 16] {
            cluster.run_to(end).await;
            cluster.check().await;
            cluster.folded().await;
        }
        cluster.check().await;
        let leaves: u64 = cluster.up[&1].chain().oldest.trees.iter().map(|tree| tree.size).sum();
        assert_eq!(cluster.stop_and_verify().await, leaves);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_on_one_server_holds_back_the_others() {
    let mut cluster =
        Cluster::new(History::new(21, 20_000, 20, 50, Field::from_noise).await, PATIENT).await;
    cluster.run_to(4).await;
    let pinned = cluster.up[&7].snapshot(cluster.up[&7].tip().number).unwrap();
    let block = pinned.header().number;
    cluster.run_to(20).await;
    eventually("folding reaches the pin", async || {
        cluster.up.values().all(|s| s.stats().folded == block)
    })
    .await;
    let (reads, expected) = cluster.history.expected(block, 17).await;
    assert!(pinned.read(&reads).await == expected);
    drop(pinned);
    cluster.folded().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_are_refused_while_layers_pile_up_for_a_majority_of_holders_that_is_down() {
    let mut history = History::new(29, 100, 0, 1, Field::from_noise).await;
    for _ in 0..80 {
        history.push_empty_block().await;
    }
    let mut cluster = Cluster::new(history, HASTY).await;
    cluster.stop(7).await;
    cluster.disks.get_mut(&7).unwrap().1.pin_budget_layers = 70;
    cluster.start(7);
    cluster.stop(1).await;
    cluster.stop(2).await;
    cluster.run_to(80).await;
    let refusal = |cluster: &Cluster| cluster.up[&7].check_takes_blocks().err();
    eventually("blocks are refused", async || refusal(&cluster).is_some()).await;
    let refused = refusal(&cluster).unwrap();
    assert!(refused.code == Code::Storage && refused.message.contains("part 1"), "{refused}");
    assert_eq!(cluster.up[&3].check_takes_blocks(), Ok(()), "it is within this one's budget");

    cluster.start(2);
    cluster.run_to(80).await;
    cluster.folded().await;
    eventually("blocks are taken", async || refusal(&cluster).is_none()).await;
    cluster.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_copy_stops_nothing_and_a_server_left_behind_gets_errors_not_wrong_answers() {
    let mut cluster =
        Cluster::new(History::new(22, 20_000, 24, 200, Field::from_noise).await, HASTY).await;
    cluster.run_to(6).await;
    cluster.stop(1).await;
    cluster.stop(4).await;
    cluster.run_to(24).await;
    cluster.folded().await;
    cluster.check().await;

    // Its own parts are old, and every other holder has folded past its views.
    cluster.start(1);
    let stale = cluster.up[&1].clone();
    let (reads, expected) = cluster.history.expected(stale.tip().number, 1500).await;
    let snapshot = stale.snapshot(stale.tip().number).unwrap();
    let answers =
        futures::future::join_all(reads.chunks(1).map(|read| snapshot.read(read))).await.concat();
    let refused = |answer: &forkwood_trees::Result<_>| {
        answer.as_ref().is_err_and(|e| e.code == Code::BlockPruned)
    };
    assert!(answers.iter().any(refused));
    assert!(
        answers
            .iter()
            .zip(&expected)
            .all(|(answer, expected)| answer == expected || refused(answer))
    );
    let mut fork = stale.fork(None).unwrap();
    let answers = fork.run(&reads.iter().cloned().map(Op::Read).collect::<Vec<_>>()).await;
    assert_eq!(answers.last().unwrap().as_ref().unwrap_err().code, Code::ForkNotFound);
    // Server 7 asks its own copy first, which is now the one that is behind.
    cluster.history.check(&cluster.up[&7], 53).await;
    drop((fork, snapshot, stale));
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_that_was_passed_over_ends_and_does_not_keep_its_server_from_reading() {
    let mut cluster =
        Cluster::new(History::new(28, 20_000, 20, 50, Field::from_noise).await, HASTY).await;
    cluster.run_to(4).await;
    let seventh = cluster.up[&7].clone();
    let pinned = seventh.snapshot(seventh.tip().number).unwrap();
    *cluster.net.muted.lock() = Some(ServerId(7));
    cluster.stop(7).await;
    cluster.run_to(20).await;
    cluster.folded().await;
    *cluster.net.muted.lock() = None;
    while cluster.history.step_with(&seventh, &cluster.history).await.unwrap() {}

    cluster.up.insert(7, seventh);
    cluster.folded().await;
    cluster.check().await;
    assert_eq!(pinned.read(&[Read::Sizes]).await[0].as_ref().unwrap_err().code, Code::BlockPruned);
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_that_is_in_order_does_not_shield_a_later_one_that_was_passed_over() {
    // Blocks 1 to 3, then 4 to 8 that are each dropped, then 9 and 10.
    let mut history = History::new(29, 20_000, 0, 1, Field::from_noise).await;
    for block in 1..=10 {
        history.push_empty_block().await;
        if (4..=8).contains(&block) {
            history.push_rewind().await;
        }
    }
    let mut cluster = Cluster::new(history, HASTY).await;
    cluster.run_to(4).await;
    let seventh = cluster.up[&7].clone();
    let [dropped, old] = [4, 2].map(|block| seventh.snapshot(BlockNumber(block)).unwrap());
    cluster.run_to(13).await;
    assert!(seventh.snapshot(BlockNumber(4)).is_err() && seventh.snapshot(BlockNumber(2)).is_ok());

    *cluster.net.muted.lock() = Some(ServerId(7));
    cluster.stop(7).await;
    cluster.run_to(15).await;
    cluster.folded().await;
    *cluster.net.muted.lock() = None;
    while cluster.history.step_with(&seventh, &cluster.history).await.unwrap() {}
    cluster.up.insert(7, seventh);
    cluster.folded().await;
    assert_eq!(old.read(&[Read::Sizes]).await[0].as_ref().unwrap_err().code, Code::BlockPruned);
    assert!(dropped.read(&[Read::Sizes]).await[0].is_ok());
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_part_that_does_not_open_stays_until_a_checked_one_has_replaced_it() {
    let mut cluster =
        Cluster::new(History::new(30, 40_000, 8, 50, Field::from_noise).await, PATIENT).await;
    cluster.run_to(8).await;
    cluster.folded().await;
    cluster.stop(4).await;
    let part = |id: u64| cluster.disks[&id].0.path().join("base/part-2");
    let (own, others) = (part(4), [part(5), part(6)]);
    flip(&own.join("manifest"), 20);
    let leaves = std::fs::read(own.join("1.leaves")).unwrap();
    // The other copies have the same bit flipped, so neither can give that stripe.
    others.iter().for_each(|other| flip(&other.join("1.leaves"), 5));
    cluster.start(4);
    eventually("a donor knows of its damage", async || cluster.up[&5].damage().is_some()).await;
    assert_eq!(cluster.up[&4].stats().missing_parts, [2]);
    assert!(std::fs::read(own.join("1.leaves")).unwrap() == leaves);

    flip(&others[1].join("1.leaves"), 5);
    eventually("all is whole", async || {
        cluster.up[&4].stats().missing_parts.is_empty() && cluster.up[&5].stats().repairs > 0
    })
    .await;
    cluster.check().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rebuild_that_loses_its_donors_for_a_while_goes_on_where_it_was() {
    let history = History::new(31, 120_000, 14, 20, Field::from_noise).await;
    let mut cluster = Cluster::new(history, PATIENT).await;
    cluster.run_to(6).await;
    cluster.folded().await;
    cluster.stop(4).await;
    std::fs::remove_dir_all(cluster.disks[&4].0.path().join("base/part-2")).unwrap();
    let size = |tree: usize| cluster.up[&1].chain().oldest.trees[tree].size;
    let is_in_part_2 = |tree: usize, stripe: u64| (stripe + tree as u64) % 8 == 1;
    let stripes =
        |tree| (0..size(tree).div_ceil(4096)).filter(|&at| is_in_part_2(tree, at)).count();
    let (notes, all) = (stripes(0), (0..5).map(stripes).sum::<usize>());
    assert!(0 < notes && notes < all);

    // The notes get through, and then nothing until more blocks have been folded elsewhere.
    let [allowed, given, refused] = [notes, 0, 0].map(|count| Arc::new(AtomicUsize::new(count)));
    let counts = (allowed.clone(), given.clone(), refused.clone());
    *cluster.net.hook.lock() = Some(Arc::new(move |_, lane| {
        let (allowed, given, refused) = &counts;
        let is_refused = lane == Lane::Bulk && given.load(Relaxed) >= allowed.load(Relaxed);
        let count = if is_refused { refused } else { given };
        count.fetch_add((lane == Lane::Bulk).into(), Relaxed);
        let cut = Code::Unavailable.because("the link is cut");
        Box::pin(async move { if is_refused { Err(cut) } else { Ok(()) } })
    }));
    cluster.start(4);
    eventually("the fetch has stalled", async || refused.load(Relaxed) > 0).await;
    cluster.run_to(14).await;
    let oldest = cluster.up[&1].chain().oldest.number;
    eventually("the others have folded", async || cluster.up[&1].stats().folded == oldest).await;
    allowed.store(usize::MAX, Relaxed);

    eventually("the part is back", async || cluster.up[&4].stats().missing_parts.is_empty()).await;
    assert_eq!(given.load(Relaxed), all);
    cluster.folded().await;
    cluster.check().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_holder_that_hangs_is_outrun_by_another_copy() {
    let mut cluster =
        Cluster::new(History::new(23, 20_000, 4, 50, Field::from_noise).await, PATIENT).await;
    cluster.run_to(4).await;
    *cluster.net.hook.lock() = Some(Arc::new(|peer, _| {
        Box::pin(
            async move { if peer == ServerId(4) { std::future::pending().await } else { Ok(()) } },
        )
    }));
    cluster.check().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lost_holder_is_rebuilt_and_a_new_one_takes_over_parts_under_load() {
    let mut cluster =
        Cluster::new(History::new(24, 40_000, 40, 100, Field::from_noise).await, HASTY).await;
    cluster.run_to(8).await;
    cluster.stop(4).await;
    cluster.run_to(14).await;
    cluster.join(4, place(4)).await;
    cluster.run_to(22).await;
    cluster.holds(4, &[2, 4, 6, 8]).await;

    cluster.join(8, Spread { holds: [PartId(1), PartId(2)].into(), ..place(1) }).await;
    cluster.run_to(32).await;
    cluster.holds(8, &[1, 2]).await;
    cluster.holds(1, &[3, 5, 7]).await;
    cluster.holds(4, &[4, 6, 8]).await;
    cluster.stop(1).await;
    cluster.start(1);
    cluster.run_to(40).await;
    cluster.folded().await;

    // Copy 1 alone now answers.
    for id in [2, 3, 5, 6] {
        cluster.stop(id).await;
    }
    cluster.check().await;
    let leaves: u64 = cluster.up[&1].chain().oldest.trees.iter().map(|tree| tree.size).sum();
    assert_eq!(cluster.stop_and_verify().await, leaves);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn holders_that_copy_the_state_keep_their_parts_unless_a_majority_has_newer_ones() {
    let mut cluster =
        Cluster::new(History::new(27, 20_000, 32, 100, Field::from_noise).await, HASTY).await;
    cluster.run_to(8).await;
    cluster.folded().await;
    cluster.stop(4).await;
    cluster.stop(5).await;
    cluster.run_to(16).await;
    // The only other copy goes, so these two must bring their own.
    cluster.stop(6).await;
    for id in [4, 5] {
        cluster.rejoin(id).await;
        assert!(cluster.disks[&id].0.path().join("base/part-2").exists());
        cluster.holds(id, &[2, 4, 6, 8]).await;
    }
    cluster.run_to(26).await;
    cluster.folded().await;
    cluster.check().await;

    // The layers that its parts need are gone, so it fetches those again.
    cluster.rejoin(6).await;
    cluster.holds(6, &[2, 4, 6, 8]).await;
    cluster.run_to(32).await;
    cluster.folded().await;
    cluster.check().await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_on_one_holder_is_read_around_and_repaired() {
    let mut cluster =
        Cluster::new(History::new(25, 20_000, 0, 1, Field::from_noise).await, PATIENT).await;
    let dir = cluster.disks[&1].0.path().join("base");
    flip(&dir.join("part-1/0.leaves"), 0);
    flip(&files(&dir.join("keys/1"))[0], 100);
    cluster.history.check(&cluster.up[&1], 1).await;
    eventually("both are repaired", async || cluster.up[&1].stats().repairs >= 2).await;
    cluster.holds(1, &[1, 3, 5, 7]).await;
    cluster.stop_and_verify().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn padding_reads_true_from_other_servers() {
    let mut cluster = Cluster::new(History::padded(26, 3000, 12, 150).await, PATIENT).await;
    cluster.run_to(12).await;
    cluster.folded().await;
    cluster.check().await;
    cluster.stop_and_verify().await;
}
