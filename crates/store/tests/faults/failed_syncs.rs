//! A sync fails, the store is started again on the same page cache, and later the power is cut.

use crate::history::{History, applied, options, quick_options};
use forkwood_disk::Simulator;
use forkwood_store::{Options, Store};
use forkwood_trees::{Field, Result};
use tempfile::{TempDir, tempdir};

fn settings(simulator: &Simulator) -> Options {
    Options { archive: true, ..options(simulator.disk()) }
}

/// An archive whose next commit brings a fold, and whose disk fails a sync after `syncs` more.
async fn about_to_fail(history: &History, syncs: u64) -> (TempDir, Simulator, Store) {
    let dir = tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let store = history.create(dir.path(), &settings(&simulator)).unwrap();
    history.run_to(&store, 5).await;
    simulator.fail_sync_after(syncs);
    (dir, simulator, store)
}

async fn step_and_prune(history: &History, store: &Store) -> Result<bool> {
    let has_stepped = history.step(store).await?;
    store.sync().await?;
    store.prune().await.map(|()| has_stepped)
}

/// Whatever a power cut now leaves has every command up to `synced`, and is sound.
async fn check_power_cuts(history: &History, simulator: &Simulator, synced: usize, when: &str) {
    for seed in 0..3 {
        let image = tempdir().unwrap();
        simulator.crash_image(image.path(), seed).unwrap();
        Store::verify(image.path(), &|_, _| ()).unwrap_or_else(|error| panic!("{when}: {error}"));
        let store = Store::open(image.path(), quick_options(image.path())).unwrap();
        assert!(applied(&store) >= synced, "{when}");
        assert!(store.archive().is_none_or(|it| it.blocks.len() == 1), "{when}");
        history.check(&store, 97).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whichever_sync_failed_a_restart_trusts_nothing_that_it_was_to_save() {
    let history = History::new(21, 60, 7, 4, Field::from_noise).await;
    for syncs in 0.. {
        let (dir, simulator, store) = about_to_fail(&history, syncs).await;
        if step_and_prune(&history, &store).await.is_ok() {
            assert!(syncs > 15, "a commit and its fold take only {syncs} syncs");
            break;
        }
        drop(store);

        let store = Store::open(dir.path(), settings(&simulator)).unwrap();
        let when = format!("sync {syncs}");
        check_power_cuts(&history, &simulator, applied(&store), &when).await;
        step_and_prune(&history, &store).await.unwrap();
        check_power_cuts(&history, &simulator, applied(&store), &when).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_archive_that_has_lost_its_manifest_trusts_no_block_whose_sync_failed() {
    let history = History::new(21, 60, 7, 4, Field::from_noise).await;
    // Those of the layer, the chain and the four tapes.
    for syncs in 0..6 {
        let (dir, simulator, store) = about_to_fail(&history, syncs).await;
        step_and_prune(&history, &store).await.unwrap_err();
        drop(store);
        simulator.disk().remove(&dir.path().join("archive/0/manifest")).unwrap();

        let store = Store::open(dir.path(), settings(&simulator)).unwrap();
        step_and_prune(&history, &store).await.unwrap();
        check_power_cuts(&history, &simulator, applied(&store), &format!("sync {syncs}")).await;
    }
}
