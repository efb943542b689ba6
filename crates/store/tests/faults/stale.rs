//! Content that is stale, misplaced or missing has valid checksums, and is still never served.

use crate::history::{History, files, options, quick_options};
use crate::net::{Net, eventually};
use forkwood_disk::{Disk, Harm, Moment, Simulator, WriteFault};
use forkwood_store::{Options, Store};
use forkwood_trees::{Code, Field, ServerId};
use std::fs;
use std::path::Path;
use tempfile::tempdir;

const COMMANDS: usize = 12;

async fn histories() -> [History; 2] {
    [
        History::new(3, 900, COMMANDS, 20, Field::from_noise).await,
        History::padded(4, 300, COMMANDS, 8).await,
    ]
}

fn has_records(path: &Path) -> bool {
    let extension = path.extension().unwrap_or_default();
    let is_column = ["leaves", "nodes", "short", "marks"].iter().any(|column| extension == *column);
    let is_layer = path.parent().is_some_and(|dir| dir.ends_with("layers"));
    (is_column || is_layer) && path.metadata().unwrap().len() > 0
}

/// Panics at a wrong answer, and returns whether any read was refused.
async fn is_refused(history: &History, store: &Store) -> bool {
    let refusals = history.refusals(store, 3).await;
    assert!(refusals.iter().all(|error| error.code == Code::Corrupt), "{refusals:?}");
    !refusals.is_empty()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_harm_to_a_running_or_a_stopped_store_gives_a_wrong_answer() {
    let histories = histories().await;
    for harm in Harm::ALL {
        let mut noticed = 0;
        for seed in 0..10 {
            let (history, dir) = (&histories[seed % 2], tempdir().unwrap());
            let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
            history.run_to(&store, 6 + seed % 4).await;
            let earlier = Moment::capture(dir.path()).unwrap();
            history.run_to(&store, COMMANDS).await;
            // What was read once is not checked for good.
            history.check(&store, 11).await;

            let done = earlier.inflict(harm, seed as u64, has_records).unwrap().unwrap();
            println!("seed {seed}: {done}");
            noticed += usize::from(is_refused(history, &store).await);
            drop(store);
            match Store::open(dir.path(), quick_options(dir.path())) {
                Ok(store) => noticed += usize::from(is_refused(history, &store).await),
                Err(error) => {
                    assert_eq!(error.code, Code::Corrupt, "{error}");
                    noticed += 1;
                }
            }
        }
        assert!(noticed >= 3, "{harm:?} was noticed {noticed} times");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_write_that_a_fold_loses_is_not_served_nor_made_good_by_later_folds() {
    let (histories, mut refused) = (histories().await, 0);
    for seed in 0..40 {
        let (history, dir) = (&histories[seed % 2], tempdir().unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        let store = history.create(dir.path(), &options(simulator.disk())).unwrap();
        history.run_to(&store, 7).await;
        let fault = if seed % 4 < 2 { WriteFault::Lost } else { WriteFault::Misdirected(1) };
        simulator.spoil_write_after(seed as u64, fault);
        history.run_to(&store, 9).await;
        history.check(&store, 11).await;

        simulator.drop_cache().unwrap();
        // The write may have been to the chain's index, which must then be built again by itself.
        eventually("every header can be read", async || {
            let blocks = history.numbers().take_while(|it| *it < store.chain().next_number);
            let mut refusals = blocks.filter_map(|block| store.header(block).err());
            refusals.next().inspect(|it| assert_eq!(it.code, Code::Corrupt)).is_none()
        })
        .await;
        refused += usize::from(is_refused(history, &store).await);
        // Commits and folds may meet the damage, and stop.
        while history.step_with(&store, history).await == Ok(true) && store.prune().await.is_ok() {}
        is_refused(history, &store).await;
    }
    assert!(refused >= 5, "only {refused} of the writes mattered");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stale_misplaced_and_cut_off_pages_are_repaired_from_a_peer() {
    let history = History::new(3, 900, COMMANDS, 20, Field::from_noise).await;
    for (harm, seed) in
        [Harm::StalePage, Harm::MisplacedPage, Harm::TruncatedFile].into_iter().zip(0..)
    {
        let (net, dirs) = (Net::default(), [tempdir().unwrap(), tempdir().unwrap()]);
        let scrubbing = Options { scrub_bytes_per_s: 1 << 30, ..quick_options(dirs[0].path()) };
        let store = history.create(dirs[0].path(), &scrubbing).unwrap();
        let peer = history.create(dirs[1].path(), &quick_options(dirs[1].path())).unwrap();
        history.run_to(&store, 6).await;
        let earlier = Moment::capture(dirs[0].path()).unwrap();
        history.run_to(&store, COMMANDS).await;
        history.run_to(&peer, COMMANDS).await;
        net.join(ServerId(1), &store);
        net.join(ServerId(2), &peer);

        earlier.inflict(harm, seed, |path| path.ends_with("2.leaves")).unwrap().unwrap();
        eventually("all is repaired", async || {
            store.stats().repairs > 0 && history.refusals(&store, 1).await.is_empty()
        })
        .await;
        net.dissolve().await;
        drop(store);
        Store::verify(dirs[0].path(), &|_, _| ()).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_start_refuses_files_that_are_older_than_their_manifest() {
    let history = History::new(3, 900, COMMANDS, 20, Field::from_noise).await;
    for names in [&["1.leaves", "2.nodes"][..], &["ages-0", "ages-1"], &["manifest"]] {
        let dir = tempdir().unwrap();
        let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
        history.run_to(&store, 6).await;
        let paths = names.iter().map(|name| dir.path().join("base/part-1").join(name));
        let earlier: Vec<_> =
            paths.map(|path| (fs::read(&path).unwrap_or_default(), path)).collect();
        history.run_to(&store, COMMANDS).await;
        drop(store);

        earlier.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        let opened = Store::open(dir.path(), quick_options(dir.path()));
        assert_eq!(opened.err().map(|error| error.code), Some(Code::Corrupt), "{names:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_scrub_writes_a_damaged_manifest_and_log_of_ages_again() {
    let (history, dir) =
        (History::new(3, 900, COMMANDS, 20, Field::from_noise).await, tempdir().unwrap());
    let scrubbing = Options { scrub_bytes_per_s: 1 << 30, ..quick_options(dir.path()) };
    let store = history.create(dir.path(), &scrubbing).unwrap();
    history.run_to(&store, 6).await;
    let earlier = Moment::capture(dir.path()).unwrap();
    history.run_to(&store, COMMANDS).await;
    earlier.inflict(Harm::StalePage, 0, |path| path.ends_with("top/manifest")).unwrap().unwrap();
    let is_log = |path: &Path| path.to_string_lossy().contains("part-1/ages-");
    earlier.inflict(Harm::TruncatedFile, 0, is_log).unwrap().unwrap();

    let scrubs = store.stats().scrubs;
    eventually("a whole scrub has passed", async || store.stats().scrubs > scrubs + 1).await;
    drop(store);
    history.check(&Store::open(dir.path(), quick_options(dir.path())).unwrap(), 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_of_a_page_stay_right_while_folds_change_its_age() {
    let (history, dir) =
        (History::new(5, 200, 150, 3, Field::from_noise).await, tempdir().unwrap());
    let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
    let history = std::sync::Arc::new(history);
    let folding = tokio::spawn({
        let (history, store) = (history.clone(), store.clone());
        async move {
            for end in 0..=history.commands.len() {
                history.run_to(&store, end).await;
            }
        }
    });
    while !folding.is_finished() {
        let block = store.tip().number;
        let Ok(snapshot) = store.snapshot(block) else { continue };
        let (reads, expected) = history.expected(block, 7).await;
        for _ in 0..5 {
            assert_eq!(snapshot.read(&reads).await, expected);
        }
    }
    folding.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_that_come_from_the_disk_are_checked_like_those_in_memory() {
    check_pages_from_the_disk(quick_options).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn pages_that_are_read_past_the_page_cache_are_checked_too() {
    check_pages_from_the_disk(|dir| {
        let options = quick_options(dir);
        options.disk.bypass_page_cache(1 << 20);
        options
    })
    .await;
}

async fn check_pages_from_the_disk(cold_options: fn(&Path) -> Options) {
    for history in histories().await {
        let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let store = history.create(dir.path(), &quick_options(dir.path())).unwrap();
        history.run_to(&store, 6).await;
        let earlier = Moment::capture(dir.path()).unwrap();
        history.run_to(&store, COMMANDS).await;
        drop(store);
        let open_cold = || {
            let store = Store::open(dir.path(), cold_options(dir.path())).unwrap();
            for path in files(&dir.path().join("base/part-1")) {
                let file = Disk::default().open(&path).unwrap();
                file.sync().unwrap();
                file.drop_cached_pages();
            }
            store
        };
        history.check(&open_cold(), 3).await;
        earlier.inflict(Harm::OlderFile, 0, |path| path.ends_with("2.leaves")).unwrap().unwrap();
        assert!(is_refused(&history, &open_cold()).await);
    }
}
