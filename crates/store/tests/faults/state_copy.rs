//! A store is copied from a peer that goes on committing and folding.

use crate::history::{History, applied, falsify_first_note, flip, options, quick_options};
use crate::net::{Hook, Net, eventually};
use forkwood_disk::Simulator;
use forkwood_store::peers::Lane;
use forkwood_store::{Options, Store, back_up_state, copy_proved_state, copy_state, finish_copy};
use forkwood_trees::{Code, Field, Genesis, Header, Result, ServerId, TreeId, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tempfile::{TempDir, tempdir};

pub struct Donors {
    pub history: Arc<History>,
    pub net: Net,
    pub stores: [Store; 2],
    pub dirs: [TempDir; 2],
    pub fetched: Arc<AtomicU64>,
}

impl Donors {
    pub async fn new(seed: u64, leaves: u64, commands: usize) -> Self {
        Self::of(History::new(seed, leaves, commands, 20, Field::from_noise).await, |it| it).await
    }

    pub async fn of(history: History, edit: fn(Options) -> Options) -> Self {
        let history = Arc::new(history);
        let (net, dirs) = (Net::default(), [tempdir().unwrap(), tempdir().unwrap()]);
        let create = |dir: &TempDir| history.create(dir.path(), &edit(quick_options(dir.path())));
        let stores = dirs.each_ref().map(create).map(Result::unwrap);
        for (id, store) in (1..).zip(&stores) {
            history.run_to(store, 5).await;
            net.join(ServerId(id), store);
        }
        Self { history, net, stores, dirs, fetched: Arc::default() }
    }

    /// Both donors apply and fold one more command before each request of a copy.
    fn keep_busy(&self) {
        let (history, stores) = (self.history.clone(), self.stores.clone());
        let turn = Arc::new(tokio::sync::Mutex::new(()));
        let hook: Hook = Arc::new(move |_, lane| {
            let (history, stores, turn) = (history.clone(), stores.clone(), turn.clone());
            Box::pin(async move {
                let _one_at_a_time = turn.lock().await;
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

    pub async fn copy(&self, dir: &Path, options: &Options, donor: u64) -> Result<()> {
        let fetched = self.fetched.clone();
        let count = move |bytes| _ = fetched.fetch_add(bytes, Relaxed);
        copy_state(dir, options, self.net.peers_of(ServerId(3)), ServerId(donor), count)
            .await
            .map(drop)
    }

    /// Checks the copy, and that it can carry on with the history.
    pub async fn check(&self, dir: &Path) {
        let store = Store::open(dir, quick_options(dir)).unwrap();
        assert!(applied(&store) >= 5);
        self.history.check(&store, 29).await;
        self.history.run_to(&store, applied(&store) + 5).await;
        self.history.check(&store, 29).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_outlasts_many_windows_and_replaces_an_old_store() {
    let (donors, dir) = (Donors::new(10, 150_000, 100).await, tempdir().unwrap());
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
async fn the_pieces_that_arrive_beside_a_broken_request_are_not_fetched_again() {
    let (donors, dir) = (Donors::new(11, 150_000, 5).await, tempdir().unwrap());
    let options = options(Default::default());
    donors.copy(tempdir().unwrap().path(), &options, 1).await.unwrap();
    let unbroken = donors.fetched.swap(0, Relaxed);
    let (under_way, overlaps) = (Arc::new(()), AtomicU64::new(0));
    *donors.net.hook.lock() = Some(Arc::new(move |peer, _| {
        // Only pieces are asked for several at a time.
        let overlap =
            || (Arc::strong_count(&under_way) > 1).then(|| overlaps.fetch_add(1, Relaxed));
        let breaks = peer != ServerId(1) || overlap().is_some_and(|nth| nth % 2 == 0 && nth < 60);
        let request = under_way.clone();
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(20)).await;
            drop(request);
            if breaks { Err(Code::Unavailable.because("the link broke")) } else { Ok(()) }
        })
    }));
    let mut breaks = 0;
    while donors.copy(dir.path(), &options, 1).await.is_err() {
        breaks += 1;
    }
    let fetched = donors.fetched.load(Relaxed);
    assert!(breaks > 0 && fetched < unbroken * 11 / 10, "{breaks}: {fetched} for {unbroken}");
    donors.check(dir.path()).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_slow_copy_that_keeps_breaking_fetches_about_one_state() {
    let (donors, dir) = (Donors::new(11, 150_000, 5).await, tempdir().unwrap());
    let requests = AtomicU64::new(0);
    let attempts = Arc::new(AtomicU64::new(1));
    let attempt = attempts.clone();
    *donors.net.hook.lock() = Some(Arc::new(move |peer, _| {
        // Only one donor can be reached at a time, so each break ends an attempt.
        let is_reachable = peer == ServerId(1 + attempt.load(Relaxed) % 2);
        let breaks = !is_reachable || requests.fetch_add(1, Relaxed) % 25 == 24;
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(70)).await;
            if breaks { Err(Code::Unavailable.because("the link broke")) } else { Ok(()) }
        })
    }));
    let options = options(Default::default());
    while donors.copy(dir.path(), &options, 1 + attempts.load(Relaxed) % 2).await.is_err() {
        assert!(!Store::exists(dir.path()));
        attempts.fetch_add(1, Relaxed);
    }
    let state_bytes = donors.stores[0].stats().base_bytes;
    let (attempts, fetched) = (attempts.load(Relaxed), donors.fetched.load(Relaxed));
    assert!(attempts > 2 && fetched < 2 * state_bytes, "{attempts}: {fetched} of {state_bytes}");
    donors.check(dir.path()).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_at_any_point_of_a_copy_leaves_the_old_store_or_the_new() {
    let donors = Donors::new(12, 300, 300).await;
    for calls in (0..).step_by(13) {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let old = donors.history.create(dir.path(), &quick_options(dir.path())).unwrap();
        donors.history.run_to(&old, 4).await;
        drop(old);
        let simulator = Simulator::new(dir.path()).unwrap();
        simulator.cut_power_after(calls);
        let finished = donors.copy(dir.path(), &options(simulator.disk()), 1).await.is_ok();
        simulator.crash_image(image.path(), calls).unwrap();
        donors.history.run_to(&donors.stores[0], applied(&donors.stores[0]) + 6).await;

        let options = quick_options(image.path());
        finish_copy(image.path(), &options).unwrap();
        let store = Store::open(image.path(), options.clone()).unwrap();
        donors.history.check(&store, 29).await;
        if applied(&store) == 4 {
            assert!(!finished);
            drop(store);
            donors.copy(image.path(), &options, 1).await.unwrap();
        } else {
            drop(store);
        }
        donors.check(image.path()).await;
        if finished {
            break;
        }
    }
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_that_was_cut_short_at_any_point_ends_with_all_that_its_donor_has_by_then() {
    let donors = Donors::new(18, 300, 300).await;
    let back_up = async |dir: &Path, options: &Options, donor| {
        back_up_state(dir, options, donors.net.peers_of(ServerId(3)), ServerId(donor), |_| ()).await
    };
    for calls in (0..).step_by(29) {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        simulator.cut_power_after(calls);
        let finished = back_up(dir.path(), &options(simulator.disk()), 1).await.is_ok();
        simulator.crash_image(image.path(), calls).unwrap();
        // The second donor has kept no layers for this copy.
        for store in donors.stores.iter().rev() {
            donors.history.run_to(store, applied(&donors.stores[0]) + 8).await;
        }
        back_up(image.path(), &quick_options(image.path()), 2).await.unwrap();
        let stamp = Store::stamp_in(image.path(), &Options::default()).unwrap();
        assert_eq!(stamp, donors.stores[1].stamp(), "cut after {calls} calls");
        if finished {
            break;
        }
    }
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_donor_is_told_and_its_damage_does_not_reach_the_copy() {
    let (donors, dir) = (Donors::new(13, 3000, 5).await, tempdir().unwrap());
    let base = donors.dirs[0].path().join("base/part-1");
    falsify_first_note(&base.join("0.leaves"));
    let layer = donors.dirs[0].path().join(format!("layers/{}", donors.stores[0].tip().number));
    flip(&layer, 20);
    donors.copy(dir.path(), &quick_options(dir.path()), 1).await.unwrap();
    Store::verify(dir.path(), &|_, _| ()).unwrap();
    eventually("the donor has repaired both", async || donors.stores[0].stats().repairs == 2).await;
    donors.history.check(&donors.stores[0], 1).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_no_donor_can_complete_leaves_the_old_store_as_it_was() {
    let (donors, dir) = (Donors::new(14, 3000, 5).await, tempdir().unwrap());
    let old = donors.history.create(dir.path(), &quick_options(dir.path())).unwrap();
    donors.history.run_to(&old, 2).await;
    drop(old);
    for donor in &donors.dirs {
        falsify_first_note(&donor.path().join("base/part-1/0.leaves"));
    }
    let refusal = donors.copy(dir.path(), &quick_options(dir.path()), 1).await.unwrap_err();
    assert_eq!(refusal.code, Code::Corrupt);
    let old = Store::open(dir.path(), quick_options(dir.path())).unwrap();
    assert_eq!(applied(&old), 2);
    donors.history.check(&old, 1).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn on_a_disk_too_small_for_two_states_the_old_one_goes_stripe_by_stripe() {
    let (donors, dir) = (Donors::new(15, 150_000, 5).await, tempdir().unwrap());
    drop(donors.history.create(dir.path(), &quick_options(dir.path())).unwrap());
    let simulator = Simulator::new(dir.path()).unwrap();
    let one_state = simulator.used_bytes();
    simulator.set_capacity(one_state * 5 / 4);
    let used = Arc::new(parking_lot::Mutex::new(Vec::new()));
    let (watched, samples) = (simulator.clone(), used.clone());
    *donors.net.hook.lock() = Some(Arc::new(move |_, _| {
        samples.lock().push(watched.used_bytes());
        Box::pin(async { Ok(()) })
    }));
    donors.copy(dir.path(), &options(simulator.disk()), 1).await.unwrap();
    let (least, most) = {
        let used = used.lock();
        (*used.iter().min().unwrap(), *used.iter().max().unwrap())
    };
    assert!(most <= one_state * 5 / 4, "it took {most} bytes, and one state takes {one_state}");
    // Only the key index goes before its replacement is there.
    assert!(least >= one_state * 4 / 5, "only {least} of {one_state} bytes were left");
    donors.check(dir.path()).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_base_and_layers_on_other_volumes_stay_there() {
    let (donors, dir, volume) =
        (Donors::new(16, 3000, 5).await, tempdir().unwrap(), tempdir().unwrap());
    let options = options(Default::default());
    for name in ["base", "layers"] {
        std::fs::create_dir(volume.path().join(name)).unwrap();
        std::os::unix::fs::symlink(volume.path().join(name), dir.path().join(name)).unwrap();
    }
    drop(donors.history.create(dir.path(), &options).unwrap());
    donors.copy(dir.path(), &options, 1).await.unwrap();
    assert!(dir.path().join("base").is_symlink() && dir.path().join("layers").is_symlink());
    assert_eq!(Store::verify(dir.path(), &|_, _| ()).unwrap().tip, donors.stores[0].tip().number);
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_starts_afresh_if_the_only_donor_left_never_gets_the_block_that_it_began_with() {
    let (donors, dir) = (Donors::new(19, 3000, 20).await, tempdir().unwrap());
    donors.history.run_to(&donors.stores[0], usize::MAX).await;
    let (options, requests) = (quick_options(dir.path()), AtomicU64::new(0));
    *donors.net.hook.lock() = Some(Arc::new(move |_, _| {
        let is_up = requests.fetch_add(1, Relaxed) == 0;
        Box::pin(async move { is_up.then_some(()).ok_or(Code::Unavailable.because("it is lost")) })
    }));
    assert_eq!(donors.copy(dir.path(), &options, 1).await.unwrap_err().code, Code::Unavailable);
    donors.net.hook.lock().take();
    donors.net.leave(ServerId(1)).await;
    donors.copy(dir.path(), &options, 2).await.unwrap();
    donors.check(dir.path()).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_resumes_after_the_old_store_has_passed_it_takes_no_block_away() {
    let donors = Donors::new(20, 300, 30).await;
    donors.history.run_to(&donors.stores[1], usize::MAX).await;
    // An old store that is behind the copy gives way to it, and one that is ahead to a new copy.
    for (old_reaches, ends_with) in [(2, 5), (15, 30)] {
        let dir = tempdir().unwrap();
        drop(donors.history.create(dir.path(), &quick_options(dir.path())).unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        let options = options(simulator.disk());
        // The index is the last thing that a copy makes.
        simulator.set_full_under(Some(&dir.path().join("base/incoming/keys")));
        assert_eq!(donors.copy(dir.path(), &options, 1).await.unwrap_err().code, Code::Storage);
        simulator.set_full_under(None);
        let open = || Store::open(dir.path(), options.clone()).unwrap();
        donors.history.run_to(&open(), old_reaches).await;
        donors.copy(dir.path(), &options, 2).await.unwrap();
        assert_eq!(applied(&open()), ends_with);
    }
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_failed_request_makes_a_copy_wait_for_blocks_that_only_another_peer_has() {
    let donors = Donors::new(21, 300, 20).await;
    donors.history.run_to(&donors.stores[1], usize::MAX).await;
    for failing in 0.. {
        let (dir, requests) = (tempdir().unwrap(), Arc::new(AtomicU64::new(0)));
        let counted = requests.clone();
        *donors.net.hook.lock() = Some(Arc::new(move |peer, _| {
            let is_lost = peer == ServerId(1) && counted.fetch_add(1, Relaxed) == failing;
            Box::pin(async move {
                if is_lost { Err(Code::Unavailable.because("lost")) } else { Ok(()) }
            })
        }));
        let options = quick_options(dir.path());
        if donors.copy(dir.path(), &options, 1).await.is_err() {
            donors.copy(dir.path(), &options, 1).await.unwrap();
        }
        assert_eq!(applied(&Store::open(dir.path(), options).unwrap()), 5);
        if requests.load(Relaxed) <= failing {
            break;
        }
    }
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_starts_afresh_if_its_donor_never_gets_the_blocks_of_its_pieces() {
    let (donors, dir) = (Donors::new(22, 3000, 20).await, tempdir().unwrap());
    donors.history.run_to(&donors.stores[1], usize::MAX).await;
    // A backup takes any peer's pieces, as earlier releases did for every copy.
    let requests = AtomicU64::new(0);
    *donors.net.hook.lock() = Some(Arc::new(move |peer, lane| {
        let is_lost =
            (peer, lane) == (ServerId(1), Lane::Bulk) && requests.fetch_add(1, Relaxed) == 2;
        Box::pin(
            async move { if is_lost { Err(Code::Unavailable.because("lost")) } else { Ok(()) } },
        )
    }));
    let (options, peers) = (quick_options(dir.path()), donors.net.peers_of(ServerId(3)));
    let refusal =
        back_up_state(dir.path(), &options, peers, ServerId(1), |_| ()).await.unwrap_err();
    assert!(refusal.message.contains("behind"), "{refusal}");
    donors.copy(dir.path(), &options, 1).await.unwrap();
    donors.check(dir.path()).await;
    donors.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proved_copy_replaces_only_its_own_chain_s_store_and_only_once_each_new_block_has_passed()
{
    let (net, dirs) = (Net::default(), [(); 3].map(|()| tempdir().unwrap()));
    let with_blocks = async |dir: &Path, notes: &[u64]| {
        Store::create(dir, &<_>::default(), 2, &quick_options(dir), &|_| ()).unwrap();
        let store = Store::open(dir, quick_options(dir)).unwrap();
        for note in notes {
            let mut fork = store.fork(None).unwrap();
            fork.run_one(Write::default().with(TreeId::NOTES, [Field::from(*note)])).await.unwrap();
            store.commit(&mut fork, Vec::new()).await.unwrap();
        }
        store
    };
    let [donor, behind, astray] = dirs.each_ref().map(TempDir::path);
    net.join(ServerId(1), &with_blocks(donor, &Vec::from_iter(1..=20)).await);
    drop((with_blocks(behind, &[1, 2]).await, with_blocks(astray, &[1, 7]).await));
    let copy = async |dir: &Path, false_block: u64| {
        let (asked, proved) = std::sync::mpsc::channel();
        let prove = move |_: &Genesis, blocks: Vec<[Arc<Header>; 2]>| {
            std::future::ready(blocks.iter().try_for_each(|[parent, block]| {
                assert_eq!(parent.number, block.parent);
                asked.send(block.number.0).unwrap();
                (block.number.0 != false_block).then_some(()).ok_or(Code::Corrupt.because("false"))
            }))
        };
        let from = (net.peers_of(ServerId(2)), ServerId(1));
        let copied = copy_proved_state(dir, &quick_options(dir), from, prove).await;
        finish_copy(dir, &quick_options(dir)).unwrap();
        let tip = Store::open(dir, quick_options(dir)).unwrap().tip().number.0;
        (copied.err().map(|it| it.code), Vec::from_iter(proved.try_iter()), tip)
    };
    assert_eq!(copy(astray, 0).await, (Some(Code::StaleBase), vec![], 2));
    assert_eq!(copy(behind, 15).await, (Some(Code::Corrupt), Vec::from_iter(3..=15), 2));
    assert_eq!(copy(behind, 0).await, (None, Vec::from_iter(3..=20), 20));
    net.dissolve().await;
}
