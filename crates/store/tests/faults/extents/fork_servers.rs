//! A fork server asks only whom it must, obeys the floor, and can give its base up while it serves.

use super::{BARE, READ, Site, WHOLE, extent, growing};
use crate::history::{History, flip};
use crate::net::eventually;
use forkwood_control::Load;
use forkwood_store::{Floor, Options, Store, back_up_state, copy_state};
use forkwood_trees::{Answer, BlockNumber, Code, Field, Item, LeafIndex, Op, Read};
use forkwood_trees::{ServerId, TreeId, Write};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tempfile::tempdir;

impl Site {
    async fn note_at(&self, index: LeafIndex) -> Field {
        let read = Read::Leaf { tree: TreeId::NOTES, index };
        match self.history.reference.fork(None).unwrap().run_one(read).await {
            Ok(Answer::Leaf(Some(leaf))) => leaf.key,
            other => panic!("{other:?}"),
        }
    }
}

fn find_note(value: Field) -> Read {
    Read::Find { tree: TreeId::NOTES, values: vec![value], from: LeafIndex(0) }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_request_takes_one_round_and_each_holder_gets_only_the_keys_of_its_own_trees() {
    let mut site = Site::new(growing(70, 8).await, 12);
    for (id, tree) in [(11, TreeId::NOTES), (12, TreeId::NULLIFIERS), (13, TreeId::PUBLIC_DATA)] {
        let own = site.all_extents().into_iter().filter(|extent| extent.tree == tree);
        site.fleet.seed(id, &Vec::from_iter(own)).await;
    }
    site.run_to(8).await;
    let (note, nullifier) = (Field::from_noise(1 << 40), Field::from_noise(1 << 41));
    let sent = Arc::new(Mutex::new(Vec::new()));
    let log = sent.clone();
    *site.fleet.net.tap.lock() = Some(Arc::new(move |server, request, reply| {
        let has = |key: Field| request.windows(32).any(|bytes| bytes == key.as_bytes());
        log.lock().extend((request[0] == READ).then(|| (server.0, has(note), has(nullifier))));
        reply
    }));
    let write = Write { trees: vec![(TreeId::NULLIFIERS, vec![Item::from(nullifier)])] };
    let ops = [Op::Read(find_note(note)), Op::Write(write.into()), Op::Read(Read::Roots)];
    let run = async |store: &Store| store.fork(None).unwrap().run(&ops).await;
    assert_eq!(run(&site.stores[&BARE]).await, run(&site.history.reference).await);
    sent.lock().sort_unstable();
    assert_eq!(*sent.lock(), [(11, true, false), (12, false, true)]);
    assert_eq!(site.stores[&BARE].stats().holder_rounds, 1);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_note_in_an_extent_that_the_routes_omit_is_never_called_absent() {
    let mut site = Site::new(growing(71, 16).await, 12);
    let (newest, mut known) = (extent(TreeId::NOTES, 2), site.all_extents());
    known.retain(|&extent| extent != newest);
    site.fleet.seed(11, &known).await;
    let tip = site.history.reference.snapshot(site.history.reference.tip().number).unwrap();
    let find = [find_note(site.note_at(LeafIndex(8192)).await)];
    let read = async |site: &Site| {
        site.stores[&BARE].snapshot(tip.header().number).unwrap().read(&find).await
    };

    // While the server has the layers that began the extent, it needs no holder of it.
    site.commit_to(16).await;
    site.fleet.follow(11).await;
    site.tell_stores().await;
    assert_eq!(read(&site).await, tip.read(&find).await);
    site.fleet.seed(12, &[]).await;
    site.fleet.take(12, newest, &[]).await;
    let stale = site.fleet.routes();
    site.run_to(16).await;
    assert_eq!(read(&site).await, tip.read(&find).await);
    site.stores[&BARE].set_routes(site.fleet.level, stale);
    let refusal = read(&site).await.remove(0).unwrap_err();
    assert!(
        refusal.code == Code::Unavailable && refusal.message.contains(&newest.to_string()),
        "{refusal}"
    );
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_pin_shows_in_what_a_server_needs_and_ends_only_when_the_floor_passes_it() {
    let mut site = Site::with_copies(growing(72, 0).await, 13, &[11]).await;
    for number in 0..12 {
        site.history.push_block(5 * number..5 * number + 5).await;
    }
    site.run_to(4).await;
    let pins = [BARE, WHOLE].map(|id| site.stores[&id].snapshot(BlockNumber(4)).unwrap());
    site.run_to(12).await;
    let (reads, expected) = site.history.expected(BlockNumber(4), 97).await;
    for (pin, store) in pins.iter().zip(site.stores.values()) {
        let needs = store.floor_needs();
        assert_eq!((needs.pinned.0, needs.synced.0, store.stats().layers), (4, 10, 8));
        assert!(pin.read(&reads).await == expected);
        store.set_floor(Some(Floor { fold_to: BlockNumber(5), drop_to: BlockNumber(4) }));
        store.prune().await.unwrap();
    }
    assert_eq!(pins[0].read(&reads[..1]).await.remove(0).unwrap_err().code, Code::BlockPruned);
    assert!(pins[1].read(&reads).await == expected, "a whole base needs no holder for its pins");
    drop(pins);
    for store in site.stores.values() {
        store.prune().await.unwrap();
        assert_eq!((store.floor_needs().pinned.0, store.stats().layers), (10, 8));
        store.set_floor(None);
        store.prune().await.unwrap();
    }
    let layers = site.stores.values().map(|store| store.stats().layers);
    assert!(layers.eq([8, 2]), "only a whole base can do without a floor");
    site.check().await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn a_whole_base_is_dropped_under_its_readers_and_only_when_holders_have_it_all() {
    let mut site = Site::new(growing(73, 16).await, 12);
    site.run_to(8).await;
    // The server has both roles.
    site.fleet.seed(WHOLE, &[]).await;
    let (store, part) = (site.stores[&WHOLE].clone(), site.dirs[&WHOLE].path().join("base/part-1"));
    for extent in site.fleet.extents_at(&store.header(site.fleet.floor.drop_to).unwrap()) {
        assert_eq!(store.drop_base().await.unwrap_err().code, Code::Unavailable);
        site.fleet.take(WHOLE, extent, &[WHOLE]).await;
        site.run_to(8).await;
    }
    assert!(store.floor_needs().has_base && part.exists());
    let (reads, expected) = site.history.expected(store.tip().number, 499).await;
    let (snapshot, is_dropped) =
        (store.snapshot(store.tip().number).unwrap(), Arc::new(AtomicBool::new(false)));
    let ends = is_dropped.clone();
    let reader = tokio::spawn(async move {
        while !ends.load(Relaxed) {
            assert!(snapshot.read(&reads).await == expected);
        }
    });
    site.history.check(&store, 211).await;
    assert_eq!(store.stats().holder_rounds, 0);
    store.drop_base().await.unwrap();
    site.history.check(&store, 211).await;
    is_dropped.store(true, Relaxed);
    reader.await.unwrap();
    assert!(!store.floor_needs().has_base && !part.exists() && store.stats().holder_rounds > 0);

    drop(store);
    site.stop(WHOLE).await;
    site.start(WHOLE);
    site.fleet.start(WHOLE).await;
    site.fleet.follow(WHOLE).await;
    for extent in site.all_extents() {
        site.fleet.take(WHOLE, extent, &[]).await;
    }
    site.run_to(16).await;
    site.history.check(&site.stores[&WHOLE], 211).await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cut_while_a_base_is_dropped_leaves_a_whole_base_or_a_top() {
    let history = History::new(74, 300, 6, 10, Field::from_noise).await;
    let mut site = Site::with_copies(history, 12, &[11]).await;
    site.run_to(6).await;
    site.stop(WHOLE).await;
    let before = site.dirs.remove(&WHOLE).unwrap();
    let before = forkwood_disk::Simulator::new(before.path()).unwrap();
    for calls in (0..).step_by(2) {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        before.crash_image(dir.path(), 0).unwrap();
        let simulator = forkwood_disk::Simulator::new(dir.path()).unwrap();
        let store =
            Store::open(dir.path(), Options { disk: simulator.disk(), ..site.options(BARE) })
                .unwrap();
        store.set_routes(site.fleet.level, site.fleet.routes());
        store.set_floor(Some(site.fleet.floor));
        simulator.cut_power_after(calls);
        let is_done = store.drop_base().await.is_ok();
        simulator.crash_image(image.path(), calls).unwrap();
        Store::verify(image.path(), &|_, _| ()).unwrap();
        site.dirs.insert(WHOLE, image);
        site.start(WHOLE);
        site.tell_stores().await;
        site.history.check(&site.stores[&WHOLE], 7).await;
        site.stores[&WHOLE].drop_base().await.unwrap();
        assert!(!site.dirs[&WHOLE].path().join("base/part-1").exists());
        site.stop(WHOLE).await;
        if is_done {
            break;
        }
    }
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_fork_server_copies_only_the_top_and_a_backup_gets_the_leaves_from_holders() {
    let mut site = Site::with_copies(growing(75, 16).await, 12, &[BARE]).await;
    site.stop(WHOLE).await;
    site.run_to(8).await;
    site.dirs.insert(3, tempdir().unwrap());
    let (options, peers) =
        (Options { top_only: true, ..site.options(3) }, site.fleet.net.peers_of(ServerId(3)));
    copy_state(site.dirs[&3].path(), &options, peers.clone(), ServerId(BARE), |_| ())
        .await
        .unwrap();
    site.start(3);
    site.run_to(16).await;
    assert!(site.stores[&3].stats().base_bytes < 10_000);
    site.history.check(&site.stores[&3], 211).await;

    site.dirs.insert(4, tempdir().unwrap());
    back_up_state(site.dirs[&4].path(), &site.options(4), peers, ServerId(BARE), |_| ())
        .await
        .unwrap();
    site.history.check(&Store::open(site.dirs[&4].path(), site.options(4)).unwrap(), 211).await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fork_server_cuts_no_slice_from_a_damaged_layer_and_repairs_it() {
    let mut site = Site::with_copies(growing(76, 8).await, 13, &[11]).await;
    site.commit_to(8).await;
    let layer =
        site.history.reference.canonical_at(forkwood_trees::Height(1)).unwrap().unwrap().number;
    let body = site.stores[&BARE].layer_bytes(layer).unwrap();
    let index = LeafIndex(site.history.reference.header(BlockNumber(0)).unwrap().trees[0].size);
    let note = site.note_at(index).await;
    let offset = body.windows(32).position(|bytes| bytes == note.as_bytes()).unwrap();
    flip(&site.dirs[&BARE].path().join(format!("layers/{layer}")), offset as u64);
    site.fleet.follow(11).await;
    site.assert_serves_all(11);
    assert_eq!(site.fleet.holder(11).stats().slices_refused, 0);
    eventually("the layer is repaired", async || site.stores[&BARE].stats().repairs > 0).await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_are_refused_while_layers_pile_up_for_an_extent_whose_holders_are_silent() {
    let mut history = History::new(77, 100, 0, 1, Field::from_noise).await;
    for _ in 0..80 {
        history.push_empty_block().await;
    }
    let mut site = Site::with_copies(history, 12, &[11, 12, 13]).await;
    site.stop(BARE).await;
    let options = Options { pin_budget_layers: 70, ..site.options(BARE) };
    let store = Store::open(site.dirs[&BARE].path(), options).unwrap();
    site.history.run_to(&store, 80).await;
    for (silent, is_refused) in [(2, true), (1, false)] {
        let mut routes = site.fleet.routes();
        routes[..silent].iter_mut().for_each(|route| route.is_silent = true);
        store.set_routes(site.fleet.level, routes);
        let names_one =
            || store.check_takes_blocks().is_err_and(|it| it.message.contains("extent-"));
        eventually("it follows the routes", async || names_one() == is_refused).await;
    }
    drop(store);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn blocks_are_refused_while_the_floor_stands_still_though_every_holder_answers() {
    let mut history = History::new(78, 100, 0, 1, Field::from_noise).await;
    for _ in 0..140 {
        history.push_empty_block().await;
    }
    let mut site = Site::with_copies(history, 12, &[11]).await;
    site.restart_with(BARE, Options { pin_budget_bytes: 1, ..site.options(BARE) }).await;
    site.commit_to(140).await;
    let refusal = |site: &Site| site.stores[&BARE].check_takes_blocks().err().map(|it| it.code);
    eventually("blocks are refused", async || refusal(&site) == Some(Code::Storage)).await;
    site.run_to(140).await;
    eventually("blocks are taken", async || refusal(&site).is_none()).await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_layers_count_as_a_pile_that_come_while_a_copy_is_waited_for() {
    let mut history = History::new(78, 100, 0, 1, Field::from_noise).await;
    for _ in 0..280 {
        history.push_empty_block().await;
    }
    let mut site = Site::with_copies(history, 12, &[11]).await;
    site.restart_with(BARE, Options { pin_budget_bytes: 1, ..site.options(BARE) }).await;
    site.stores[&BARE].keep_layers_for_a_copy(Duration::from_secs(3600));
    site.commit_to(140).await;
    // The store looks several times meanwhile.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(site.stores[&BARE].check_takes_blocks(), Ok(()));
    site.stores[&BARE].keep_layers_for_a_copy(Duration::ZERO);
    site.commit_to(280).await;
    eventually("it refuses", async || site.stores[&BARE].check_takes_blocks().is_err()).await;
    site.run_to(280).await;
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn layers_are_overdue_past_the_budget_for_pins_or_the_spare_room() {
    let mut site = Site::with_copies(growing(79, 0).await, 12, &[11]).await;
    for _ in 0..12 {
        site.history.push_empty_block().await;
    }
    site.restart_with(BARE, Options { pin_budget_layers: 3, ..site.options(BARE) }).await;
    site.commit_to(12).await;
    let overdue = |id: u64, quarters| {
        let store = &site.stores[&id];
        let budget = store.pin_budget();
        let budget = Load { bytes: budget.bytes.min(store.spare_bytes()), ..budget };
        store.pile().past(budget.quarters(quarters)).0
    };
    assert_eq!([BARE, WHOLE].map(|id| overdue(id, 4)), [7, 0]);
    assert_eq!([BARE, WHOLE].map(|id| overdue(id, 2)), [9, 0]);
    site.stores[&WHOLE].limit_to_spare_room(1);
    assert_eq!(overdue(WHOLE, 4), 10);
    site.end().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_fork_server_turns_from_an_archive_to_another_donor() {
    let mut site = Site::with_copies(growing(46, 10).await, 12, &[11]).await;
    site.restart_with(WHOLE, Options { archive: true, ..site.options(WHOLE) }).await;
    site.commit_to(10).await;
    site.dirs.insert(3, tempdir().unwrap());
    let (options, peers) =
        (Options { top_only: true, ..site.options(3) }, site.fleet.net.peers_of(ServerId(3)));
    let copy = |id| copy_state(site.dirs[&3].path(), &options, peers.clone(), ServerId(id), |_| ());
    assert!(copy(WHOLE).await.unwrap_err().message.contains("archive"));
    copy(BARE).await.unwrap();
    site.end().await;
}
