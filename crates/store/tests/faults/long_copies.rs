//! However long a copy lasts, neither side keeps a mapping for each block that comes meanwhile.

use crate::history::{History, WINDOW, applied, falsify_first_note, options, quick_options};
use crate::state_copy::Donors;
use forkwood_disk::Simulator;
use forkwood_state::{directory::Paths, offline::OfflineStore};
use forkwood_store::{Options, Store, finish_copy};
use forkwood_trees::{BlockNumber, Code, Field, Item, ServerId, TreeId};
use parking_lot::Mutex;
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tempfile::tempdir;

/// Some windows, and one for each core that checks. Over 200 come during these copies.
const MOST_MAPPED: usize = 100;
/// A copy with these is long after so many blocks.
const FEW_LAYERS: u64 = 4;

fn with_few_layers(options: Options) -> Options {
    Options { pin_budget_layers: FEW_LAYERS, ..options }
}

/// It is 0 where the kernel does not list them.
fn mapped_layers(dir: &Path) -> usize {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    maps.matches(dir.canonicalize().unwrap().join("layers").to_str().unwrap()).count()
}

/// The most layers of `dir` that were seen mapped during `work`.
async fn most_mapped_layers(dir: &Path, work: impl Future<Output = ()>) -> usize {
    let (dir, watched) = (dir.to_owned(), Arc::new(()));
    let is_over = Arc::downgrade(&watched);
    let watcher = std::thread::spawn(move || {
        let looks = std::iter::repeat_with(|| {
            std::thread::sleep(std::time::Duration::from_millis(2));
            mapped_layers(&dir)
        });
        looks.take_while(|_| is_over.strong_count() > 0).max().unwrap_or(0)
    });
    work.await;
    drop(watched);
    watcher.join().unwrap()
}

/// The first donor applies ten commands before each request, up to `last`. Requests fail while
/// `is_broken`.
fn race(donors: &Donors, last: usize, is_broken: impl Fn() -> bool + Send + Sync + 'static) {
    let (history, store) = (donors.history.clone(), donors.stores[0].clone());
    let turn = Arc::new(tokio::sync::Mutex::new(()));
    *donors.net.hook.lock() = Some(Arc::new(move |peer, _| {
        let (history, store, turn) = (history.clone(), store.clone(), turn.clone());
        let is_broken = peer.0 != 1 || is_broken();
        Box::pin(async move {
            if is_broken {
                return Err(Code::Unavailable.because("the link broke"));
            }
            let _one_at_a_time = turn.lock().await;
            history.run_to(&store, last.min(applied(&store) + 10)).await;
            Ok(())
        })
    }));
}

fn staged_layers(dir: &Path) -> usize {
    std::fs::read_dir(dir.join("layers/incoming")).map_or(0, Iterator::count)
}

async fn assert_ends_with_few_layers_mapped(donors: &Donors, dir: &Path) {
    let options = with_few_layers(quick_options(dir));
    let most =
        most_mapped_layers(dir, async { donors.copy(dir, &options, 1).await.unwrap() }).await;
    assert!(most <= MOST_MAPPED, "{most} layers were mapped");
    Store::verify(dir, &|_, _| ()).unwrap();
    donors.check(dir).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_copy_ends_with_few_layers_mapped() {
    let (donors, dir) = (Donors::new(30, 150_000, 310).await, tempdir().unwrap());
    race(&donors, 300, || false);
    assert_ends_with_few_layers_mapped(&donors, dir.path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_does_one_that_was_left_with_all_its_layers_linked_as_earlier_releases_did() {
    let (donors, dir) = (Donors::new(31, 150_000, 310).await, tempdir().unwrap());
    let path = dir.path().to_owned();
    race(&donors, 300, move || staged_layers(&path) > MOST_MAPPED + 50);
    donors.copy(dir.path(), &quick_options(dir.path()), 1).await.unwrap_err();
    assert!(staged_layers(dir.path()) > MOST_MAPPED);
    race(&donors, 300, || false);
    assert_ends_with_few_layers_mapped(&donors, dir.path()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_long_copy_goes_on_after_a_power_cut_at_any_point() {
    for calls in (0..).step_by(43) {
        let (donors, dir) = (Donors::new(32, 300, 30).await, tempdir().unwrap());
        let image = tempdir().unwrap();
        race(&donors, 24, || false);
        let simulator = Simulator::new(dir.path()).unwrap();
        simulator.cut_power_after(calls);
        let cut = with_few_layers(options(simulator.disk()));
        let finished = donors.copy(dir.path(), &cut, 1).await.is_ok();
        simulator.crash_image(image.path(), calls).unwrap();

        let options = with_few_layers(quick_options(image.path()));
        finish_copy(image.path(), &options).unwrap();
        if !Store::exists(image.path()) {
            donors.copy(image.path(), &options, 1).await.unwrap();
        }
        Store::verify(image.path(), &|_, _| ()).unwrap();
        donors.check(image.path()).await;
        donors.net.dissolve().await;
        if finished {
            break;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_was_folded_before_its_check_is_checked_in_the_base() {
    let (mut history, dir) =
        (History::new(33, 0, 0, 1, Field::from_noise).await, tempdir().unwrap());
    let notes = (1..200).map(|it| Item::from(Field::from_noise(it)));
    history.push_items(TreeId::NOTES, notes.collect()).await;
    for _ in 0..2 * WINDOW {
        history.push_empty_block().await;
    }
    let unfolded = Options { floor: Some(<_>::default()), ..quick_options(dir.path()) };
    let store = history.create(dir.path(), &unfolded).unwrap();
    while history.step(&store).await.unwrap() {}
    drop(store);
    let verify = || {
        let (paths, go_on) = (Paths::of(dir.path()), &|| Ok(()));
        let store = OfflineStore::open_folding(&unfolded.disk, &paths, (BlockNumber(9), 2), go_on)?;
        store.state().verify_window(go_on).unwrap();
        store.verify_folded(BlockNumber(0), go_on)
    };
    verify().unwrap();
    falsify_first_note(&dir.path().join("base/part-1/0.leaves"));
    assert_eq!(verify().unwrap_err().code, Code::Corrupt);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_donor_keeps_only_so_many_mappings_for_a_copy_that_stands_still() {
    let mut history = History::new(34, 100, 0, 1, Field::from_noise).await;
    for _ in 0..1200 {
        history.push_empty_block().await;
    }
    let (donors, dir) = (Donors::of(history, with_few_layers).await, tempdir().unwrap());
    let requests = AtomicUsize::new(0);
    race(&donors, 0, move || requests.fetch_add(1, Relaxed) > 0);
    donors.copy(dir.path(), &quick_options(dir.path()), 1).await.unwrap_err();
    let mapped_at = async |commands| {
        donors.history.run_to(&donors.stores[0], commands).await;
        mapped_layers(donors.dirs[0].path())
    };
    assert!(mapped_at(1000).await > 990 || !cfg!(target_os = "linux"), "it kept none");
    let mapped = mapped_at(1200).await;
    assert!(mapped <= 1024, "{mapped} layers are mapped");

    race(&donors, 0, || false);
    donors.copy(dir.path(), &quick_options(dir.path()), 1).await.unwrap();
    donors.check(dir.path()).await;
    donors.net.dissolve().await;
}

/// One at a time, each would cost the copy more than its commit cost the cluster.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_waits_for_its_disk_once_for_many_small_layers_and_orders() {
    let (donors, dir, own) =
        (Donors::new(34, 300, 60).await, tempdir().unwrap(), tempdir().unwrap());
    let unfolded = Options { floor: Some(<_>::default()), ..quick_options(own.path()) };
    let donor = donors.history.create(own.path(), &unfolded).unwrap();
    while donors.history.step(&donor).await.unwrap() {}
    donors.net.join(ServerId(4), &donor);
    for kind in ["layers/incoming", "incoming/orders"] {
        // A file gets its block's name once it is synced, so each new count shows one wait.
        let (path, counts) = (dir.path().join(kind), Arc::new(Mutex::new(BTreeSet::new())));
        let seen = counts.clone();
        *donors.net.hook.lock() = Some(Arc::new(move |_, _| {
            let files = std::fs::read_dir(&path).into_iter().flatten().flatten();
            seen.lock().insert(files.filter(|file| file.path().extension().is_none()).count());
            Box::pin(async { Ok(()) })
        }));
        donors.copy(dir.path(), &quick_options(dir.path()), 4).await.unwrap();
        let counts = counts.lock().clone();
        let (waits, files) = (counts.len() - 1, *counts.last().unwrap());
        assert!(files > 16 && waits <= files.div_ceil(16), "{kind}: {waits} for {files} files");
    }
    donors.check(dir.path()).await;
    donors.net.dissolve().await;
}
