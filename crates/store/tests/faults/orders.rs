//! The order of a block's writes goes wherever its layer goes, and no fault passes for its absence.

use crate::history::{History, quick_options};
use crate::net::{Net, eventually};
use forkwood_disk::Simulator;
use forkwood_store::peers::{Request, copy::CopyRequest, decode, encode};
use forkwood_store::{BlockSet, Options, Stock, Store, copy_state};
use forkwood_trees::{BlockNumber, Field, Height, ServerId, TreeId, WitnessOf, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use tempfile::tempdir;

const MARK: &[u8] = b"the metadata of a block";

fn archive_options(dir: &Path) -> Options {
    Options { archive: true, archive_every_events: 1, ..quick_options(dir) }
}

/// Its window has the blocks 7 to 10.
pub async fn with_ten_blocks(dir: &Path, options: Options) -> Store {
    Store::create(dir, &<_>::default(), 4, &options, &|_| ()).unwrap();
    let store = Store::open(dir, options).unwrap();
    commit(&store, 10).await;
    store.prune().await.unwrap();
    store
}

pub async fn commit(store: &Store, blocks: u64) {
    for note in 1..=blocks {
        let mut fork = store.fork(None).unwrap();
        fork.run_one(Write::default().with(TreeId::NOTES, [Field::from(note)])).await.unwrap();
        store.commit(&mut fork, MARK.into()).await.unwrap();
    }
}

async fn witnessed(store: &Store) -> Vec<u64> {
    let mut blocks = Vec::new();
    for block in 1..=store.tip().number.0 {
        let witness = store.witness(WitnessOf::Block(BlockNumber(block)).into()).await;
        blocks.extend(witness.map(|_| block));
    }
    blocks
}

#[tokio::test(flavor = "multi_thread")]
async fn a_header_that_cannot_be_read_denies_no_order() {
    let dir = tempdir().unwrap();
    let store = with_ten_blocks(dir.path(), archive_options(dir.path())).await;
    let path = dir.path().join("chain");
    let at = std::fs::read(&path).unwrap().windows(MARK.len()).position(|it| it == MARK).unwrap();
    let chain = std::fs::File::options().write(true).open(path).unwrap();
    chain.write_all_at(b"?", at as u64).unwrap();
    // A header leaves memory at the first indexing after its layer has gone.
    commit(&store, 1).await;
    eventually("it is read from the file", async || store.header(BlockNumber(1)).is_err()).await;
    store.answer(encode(&Request::HasOrder(BlockNumber(1)))).await.unwrap_err();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_has_the_witnesses_of_a_window_that_its_donor_prunes_meanwhile() {
    let ([from, to], net) = ([(); 2].map(|()| tempdir().unwrap()), Net::default());
    let donor = with_ten_blocks(from.path(), quick_options(from.path())).await;
    net.join(ServerId(1), &donor);
    let has_lent = Arc::new(AtomicBool::new(false));
    let is_due = has_lent.clone();
    *net.tap.lock() = Some(Arc::new(move |_, request, reply| {
        has_lent
            .fetch_or(matches!(decode(request), Ok(Request::Copy(CopyRequest::Rest(_)))), SeqCst);
        reply
    }));
    *net.hook.lock() = Some(Arc::new(move |_, _| {
        let (donor, is_due) = (donor.clone(), is_due.swap(false, SeqCst));
        Box::pin(async move {
            commit(&donor, if is_due { 10 } else { 0 }).await;
            donor.prune().await
        })
    }));
    let (options, peers) = (archive_options(to.path()), net.peers_of(ServerId(2)));
    copy_state(to.path(), &options, peers, ServerId(1), |_| ()).await.unwrap();
    net.dissolve().await;
    assert!(!from.path().join("orders/10").exists());
    assert_eq!(witnessed(&Store::open(to.path(), options).unwrap()).await, [8, 9, 10]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_becomes_an_archive_keeps_its_windows_witnesses_for_good() {
    let dir = tempdir().unwrap();
    drop(with_ten_blocks(dir.path(), quick_options(dir.path())).await);
    let store = Store::open(dir.path(), archive_options(dir.path())).unwrap();
    commit(&store, 10).await;
    store.prune().await.unwrap();
    assert_eq!(witnessed(&store).await, Vec::from_iter(8..=20));
    eventually("it has moved", async || dir.path().join("archive/orders/8").exists()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_whose_history_was_full_has_every_witness() {
    let dir = tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let options = Options { archive: true, disk: simulator.disk(), ..Options::for_memory(1 << 30) };
    let store = with_ten_blocks(dir.path(), options.clone()).await;
    simulator.set_full_under(Some(&dir.path().join("archive")));
    commit(&store, 10).await;
    drop(store);
    simulator.set_full_under(None);
    let store = Store::open(dir.path(), options).unwrap();
    store.prune().await.unwrap();
    assert_eq!(witnessed(&store).await, Vec::from_iter(1..=20));
    let beside_layers = || dir.path().join("orders").read_dir().unwrap().count();
    eventually("all have moved", async || beside_layers() == 0).await;
    assert_eq!(witnessed(&store).await, Vec::from_iter(1..=20));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_order_leaves_a_hole_in_the_inventory_and_a_rewind_leaves_none() {
    let history = History::new(11, 300, 120, 3, Field::from_noise).await;
    let dir = tempdir().unwrap();
    let options = Options { scrub_bytes_per_s: 1 << 30, ..archive_options(dir.path()) };
    let store = history.create(dir.path(), &options).unwrap();
    history.run_to(&store, 120).await;
    store.prune().await.unwrap();
    let (tip, orders) = (store.tip(), async || store.inventory().await.unwrap().sound.orders);
    assert!(tip.number.0 > tip.height.0, "no block was dropped");
    let mut expected = BlockSet::from_iter([BlockNumber(1)..=tip.number]);
    assert_eq!(orders().await, expected);

    let lost = store.canonical_at(Height(5)).unwrap().unwrap();
    std::fs::remove_file(dir.path().join(format!("archive/orders/{}", lost.number))).unwrap();
    (lost.parent.0 + 1..=lost.number.0).for_each(|number| expected.remove(BlockNumber(number)));
    eventually("the scrub has missed it", async || orders().await == expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_block_is_taken_without_its_order_which_may_use_the_reserve() {
    let dir = tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let options = Options { disk: simulator.disk(), ..Options::for_memory(1 << 30) };
    let store = with_ten_blocks(dir.path(), options.clone()).await;
    simulator.set_full_under(Some(&dir.path().join("orders")));
    store.commit(&mut store.fork(None).unwrap(), Vec::new()).await.unwrap_err();
    simulator.set_full_under(None);

    let reserve = options.disk.reserve(dir.path()).unwrap();
    reserve.grow_to(4 << 20).unwrap();
    simulator.set_room_taken(true);
    commit(&store, 1).await;
    assert_eq!(witnessed(&store).await, [9, 10, 11]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_does_not_count_as_lasting_after_a_restart_until_it_is_gone() {
    let dir = tempdir().unwrap();
    let options = || archive_options(dir.path());
    drop(with_ten_blocks(dir.path(), options()).await);
    let [order, tape] = ["archive/orders/5", "archive/0/layers.0"].map(|it| dir.path().join(it));
    // The notes 3 and 4. Damage to a layer's links would be repaired with no peer.
    let notes = [&[3][..], &[0; 31], &[4]].concat();
    let note = std::fs::read(&tape).unwrap().windows(33).position(|it| it == notes).unwrap();
    let flip = || {
        for (path, at) in [(&order, 20), (&tape, note)] {
            let mut bytes = std::fs::read(path).unwrap();
            bytes[at] ^= 1;
            std::fs::write(path, bytes).unwrap();
        }
    };
    // The first answer that a member gives, with no scrub.
    let lasting = async || {
        let options = Options { announces: true, scrub_bytes_per_s: 0, ..options() };
        let store = Store::open(dir.path(), options).unwrap();
        loop {
            match store.lasting().await {
                Ok(lasting) => return lasting,
                Err(error) => assert!(error.message.contains("has yet to read"), "{error}"),
            }
            tokio::task::yield_now().await;
        }
    };
    flip();
    for _restart in 0..2 {
        let Stock { blocks, orders } = lasting().await;
        assert!(blocks.is_empty() && !orders.contains(BlockNumber(5)) && !orders.is_empty());
    }
    flip();
    let Stock { blocks, orders } = lasting().await;
    assert!(blocks.within(&orders).contains(BlockNumber(5)));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_that_turns_up_after_the_reading_lasts_only_once_it_is_read() {
    let dir = tempdir().unwrap();
    drop(with_ten_blocks(dir.path(), archive_options(dir.path())).await);
    let path = |name| dir.path().join("archive/orders").join(name);
    let mut damaged = std::fs::read(path("5")).unwrap();
    damaged[20] ^= 1;
    std::fs::remove_file(path("5")).unwrap();
    let options = Options { announces: true, scrub_bytes_per_s: 0, ..archive_options(dir.path()) };
    let store = Store::open(dir.path(), options).unwrap();
    eventually("it has been read", async || store.doubt().is_none()).await;
    std::fs::write(path("5"), damaged).unwrap();
    eventually("the damage is met", async || {
        let lasts = store.lasting().await.is_ok_and(|it| it.orders.contains(BlockNumber(5)));
        assert!(!lasts, "an order lasts that nothing has read");
        store.inventory().await.unwrap().damaged_orders.contains(BlockNumber(5))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_misses_a_deleted_order_without_the_scrub() {
    let dir = tempdir().unwrap();
    let store = with_ten_blocks(dir.path(), archive_options(dir.path())).await;
    std::fs::remove_file(dir.path().join("archive/orders/5")).unwrap();
    let orders = async || store.inventory().await.unwrap().sound.orders.to_string();
    eventually("it is missed", async || orders().await == "blocks 1 to 4, 6 to 10").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_history_lasts_only_once_all_the_damage_that_a_reading_has_met_is_repaired() {
    const BLOCKS: u64 = 4300;
    let ([twin, cut, zeroed], net) = ([(); 3].map(|()| tempdir().unwrap()), Net::default());
    let options = |dir: &Path| Options { archive: true, ..quick_options(dir) };
    let disk = Simulator::new(twin.path()).unwrap();
    let own = Options { disk: disk.disk(), ..archive_options(twin.path()) };
    let sound = with_ten_blocks(twin.path(), own).await;
    for key in 1000..1000 + BLOCKS {
        let mut fork = sound.fork(None).unwrap();
        fork.run_one(Write::default().with(TreeId(1), [Field::from(key)])).await.unwrap();
        sound.commit(&mut fork, vec![]).await.unwrap();
    }
    sound.prune().await.and(sound.sync().await).unwrap();
    net.join(ServerId(1), &sound);
    for (dir, file, id) in [(cut.path(), "lows-1.0", 2), (zeroed.path(), "layers.0", 3)] {
        disk.crash_image(dir, 0).unwrap();
        let path = dir.join("archive/0").join(file);
        let mut bytes = std::fs::read(&path).unwrap();
        let len = bytes.len();
        match id {
            2 => bytes.truncate(len - 1000),
            _ => bytes[len / 200..len - len / 200].fill(0),
        }
        std::fs::write(path, bytes).unwrap();
        let store = Store::open(dir, Options { announces: true, ..options(dir) }).unwrap();
        eventually("it has been read", async || store.doubt().is_none()).await;
        net.join(ServerId(id), &store);
        let lasts = async || store.lasting().await.is_ok_and(|it| !it.blocks.is_empty());
        eventually("it is repaired", lasts).await;
        let read = |dir: &Path| std::fs::read(dir.join("archive/0").join(file)).unwrap();
        assert!(read(dir) == read(twin.path()), "{file} is still damaged");
    }
    net.dissolve().await;
}
