//! A store is copied from a peer that goes on committing and folding.

use crate::history::{History, applied, flip, options, quick_options};
use crate::net::{Hook, Net};
use forkwood_disk::Simulator;
use forkwood_store::peers::Lane;
use forkwood_store::{Options, Store, copy_state};
use forkwood_trees::{Code, Field, Result};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tempfile::{TempDir, tempdir};

struct Donors {
    history: Arc<History>,
    net: Net,
    stores: [Store; 2],
    dirs: [TempDir; 2],
    fetched: Arc<AtomicU64>,
}

impl Donors {
    async fn new(seed: u64, leaves: u64, commands: usize) -> Self {
        let history = Arc::new(History::new(seed, leaves, commands, 20, Field::from_noise).await);
        let (net, dirs) = (Net::default(), [tempdir().unwrap(), tempdir().unwrap()]);
        let stores = dirs
            .each_ref()
            .map(|dir| history.create(dir.path(), &quick_options(dir.path())).unwrap());
        for (id, store) in (1..).zip(&stores) {
            history.run_to(store, 5).await;
            net.join(id, store);
        }
        Self { history, net, stores, dirs, fetched: Arc::default() }
    }

    /// Both donors apply and fold one more command before each request of a copy.
    fn keep_busy(&self) {
        let (history, stores) = (self.history.clone(), self.stores.clone());
        let hook: Hook = Arc::new(move |_, lane| {
            let (history, stores) = (history.clone(), stores.clone());
            Box::pin(async move {
                for store in stores.iter().filter(|_| lane == Lane::Bulk) {
                    history.run_to(store, applied(store) + 1).await;
                    assert_eq!(
                        store.stats().folded,
                        store.chain().oldest.number,
                        "pruning stalled"
                    );
                }
                Ok(())
            })
        });
        *self.net.hook.lock() = Some(hook);
    }

    async fn copy(&self, dir: &Path, options: &Options, donor: u64) -> Result<()> {
        let fetched = self.fetched.clone();
        let count = move |bytes| _ = fetched.fetch_add(bytes, Relaxed);
        copy_state(dir, options, self.net.peers_of(3), donor, count).await
    }

    /// Checks the copy, and that it can carry on with the history.
    async fn check(&self, dir: &Path) {
        let store = Store::open(dir, quick_options(dir)).unwrap();
        assert!(applied(&store) >= 5);
        self.history.check(&store, 29).await;
        self.history.run_to(&store, applied(&store) + 5).await;
        self.history.check(&store, 29).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_outlasts_many_windows_and_replaces_an_old_store() {
    let (donors, dir) = (Donors::new(10, 30_000, 100).await, tempdir().unwrap());
    let options = quick_options(dir.path());
    drop(donors.history.create(dir.path(), &options).unwrap());
    std::fs::write(dir.path().join("other"), "stays").unwrap();
    assert_eq!(donors.copy(dir.path(), &options, 9).await.unwrap_err().code, Code::Unavailable);
    assert!(Store::exists(dir.path()), "the old store went before any donor had answered");

    donors.keep_busy();
    donors.copy(dir.path(), &options, 1).await.unwrap();
    assert!(applied(&donors.stores[0]) > 40 && dir.path().join("other").exists());
    donors.check(dir.path()).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_copy_that_keeps_breaking_fetches_about_one_state() {
    let (donors, dir) = (Donors::new(11, 150_000, 5).await, tempdir().unwrap());
    let requests = AtomicU64::new(0);
    *donors.net.hook.lock() = Some(Arc::new(move |_, _| {
        let breaks = requests.fetch_add(1, Relaxed) % 25 == 24;
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(70)).await;
            if breaks { Err(Code::Unavailable.because("the link broke")) } else { Ok(()) }
        })
    }));
    let mut attempts = 1;
    while donors.copy(dir.path(), &options(Default::default()), 1 + attempts % 2).await.is_err() {
        assert!(!Store::exists(dir.path()));
        attempts += 1;
    }
    let state_bytes = donors.stores[0].stats().base_bytes;
    assert!(attempts > 2 && donors.fetched.load(Relaxed) < 2 * state_bytes);
    donors.check(dir.path()).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_at_any_point_of_a_copy_is_followed_by_a_true_one() {
    let donors = Donors::new(12, 300, 300).await;
    for calls in (0..).step_by(19) {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        simulator.cut_power_after(calls);
        let finished = donors.copy(dir.path(), &options(simulator.disk()), 1).await.is_ok();
        simulator.crash_image(image.path(), calls).unwrap();
        donors.history.run_to(&donors.stores[0], applied(&donors.stores[0]) + 6).await;
        if !Store::exists(image.path()) {
            assert!(!finished);
            donors.copy(image.path(), &quick_options(image.path()), 1).await.unwrap();
        }
        donors.check(image.path()).await;
        if finished {
            break;
        }
    }
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damage_on_the_donor_does_not_reach_the_copy() {
    let (donors, dir) = (Donors::new(13, 3000, 5).await, tempdir().unwrap());
    flip(&donors.dirs[0].path().join("base/part-1/0.leaves"), 2000);
    donors.copy(dir.path(), &quick_options(dir.path()), 1).await.unwrap();
    Store::verify(dir.path(), &|_, _| ()).unwrap();

    // With no sound peer, the copy fails.
    donors.net.leave(2).await;
    flip(&donors.dirs[0].path().join("base/part-1/0.leaves"), 4000);
    let refusal = donors.copy(dir.path(), &quick_options(dir.path()), 1).await.unwrap_err();
    assert!(refusal.code == Code::Corrupt && !Store::exists(dir.path()));
    donors.net.dissolve().await;
}
