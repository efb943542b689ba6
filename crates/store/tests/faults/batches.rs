//! Layers that wait for a batch, and folds that take many layers a stretch at a time.

use crate::history::{History, WINDOW, applied, options, quick_options};
use crate::net::eventually;
use forkwood_disk::Simulator;
use forkwood_store::{Options, Store};
use forkwood_trees::Field;
use tempfile::tempdir;

/// The larger trees have several stretches, and a batch has several pieces.
const LEAVES: u64 = 120_000;
const COMMANDS: usize = 28;
const NEVER_FULL: Option<u64> = Some(256 << 20);

async fn apply_all(history: &History, store: &Store) {
    while history.step(store).await.unwrap() {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_gives_the_same_state_for_far_fewer_bytes() {
    let (history, mut written) = (History::padded(1, LEAVES, COMMANDS, 300).await, Vec::new());
    for fold_batch_bytes in [Some(0), NEVER_FULL] {
        let dir = tempdir().unwrap();
        let options = Options { fold_batch_bytes, ..quick_options(dir.path()) };
        let store = history.create(dir.path(), &options).unwrap();
        while history.step(&store).await.unwrap() {
            if fold_batch_bytes == Some(0) {
                store.prune().await.unwrap();
            }
        }
        history.check(&store, 997).await;
        store.prune().await.unwrap();
        history.check(&store, 997).await;
        written.push(store.stats().folded_bytes);
        drop(store);
        Store::verify(dir.path(), &|_, _| ()).unwrap();
    }
    assert!(2 * written[1] < written[0], "{written:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn layers_wait_until_their_batch_is_full_and_no_longer() {
    let (mut history, dir) =
        (History::new(2, 900, 0, 20, Field::from_noise).await, tempdir().unwrap());
    for _ in 0..WINDOW + 128 {
        history.push_empty_block().await;
    }
    let options = Options { fold_batch_bytes: NEVER_FULL, ..quick_options(dir.path()) };
    let store = history.create(dir.path(), &options).unwrap();
    apply_all(&history, &store).await;
    while store.chain().oldest.number.0 < 128 {
        history.push_empty_block().await;
        assert_eq!(store.stats().layers, applied(&store) as u64);
        apply_all(&history, &store).await;
    }
    let is_folded = async || store.stats().layers == applied(&store) as u64 - 128;
    eventually("128 layers are folded", is_folded).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_batch_that_a_power_cut_interrupts_is_folded_again() {
    let (history, mut dir) = (History::padded(3, LEAVES, COMMANDS, 300).await, tempdir().unwrap());
    let batching = |options| Options { fold_batch_bytes: NEVER_FULL, ..options };
    let store = history.create(dir.path(), &batching(quick_options(dir.path()))).unwrap();
    apply_all(&history, &store).await;
    drop(store);
    let mut cuts = 0;
    loop {
        let simulator = Simulator::new(dir.path()).unwrap();
        // A store goes on with a fold that has begun as soon as it opens.
        simulator.cut_power_after(100 << cuts);
        let store = Store::open(dir.path(), batching(options(simulator.disk()))).unwrap();
        history.check(&store, 997).await;
        let pruned = store.prune().await;
        drop(store);
        let image = tempdir().unwrap();
        simulator.crash_image(image.path(), cuts).unwrap();
        dir = image;
        if pruned.is_ok() {
            break;
        }
        cuts += 1;
    }
    assert!(cuts >= 3, "only {cuts} cuts");
    Store::verify(dir.path(), &|_, _| ()).unwrap();
}
