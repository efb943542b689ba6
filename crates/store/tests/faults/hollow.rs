//! A store that was copied with hollow layers answers as any other, whatever its peers do.

use crate::history::{History, applied, flip, options, quick_options};
use crate::net::{Net, eventually};
use forkwood_disk::{Disk, Simulator};
use forkwood_store::peers::{Lane, PeerId};
use forkwood_store::{Options, Spread, Store, copy_state};
use forkwood_trees::{Code, Field, LeafIndex, Read, Result, TreeId};
use futures::future::join_all;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tempfile::{TempDir, tempdir};

const WINDOW: u64 = 8;
const JOINER: PeerId = 4;

/// Three servers that each hold a copy of the base, and have applied `START` commands.
struct Peers {
    history: Arc<History>,
    net: Net,
    stores: Vec<Store>,
    dirs: [TempDir; 3],
}

const START: usize = 16;

fn placed(id: PeerId, options: Options) -> Options {
    Options { spread: Some(Spread::dealt(id, 3, 1)), copy_hollow: true, ..options }
}

impl Peers {
    async fn new(history: History) -> Self {
        let (history, dirs) = (Arc::new(history), [(); 3].map(|()| tempdir().unwrap()));
        let mut peers = Self { history, net: Net::default(), stores: Vec::new(), dirs };
        for (id, dir) in (1..).zip(&peers.dirs) {
            let options = placed(id, quick_options(dir.path()));
            Store::create(dir.path(), &peers.history.genesis, WINDOW, &options, &|_| ()).unwrap();
            peers.stores.push(peers.open(id, dir.path()));
        }
        peers.run_to(START).await;
        peers.folded().await;
        peers
    }

    fn open(&self, id: PeerId, dir: &Path) -> Store {
        let store = Store::open(dir, placed(id, quick_options(dir))).unwrap();
        self.net.join(id, &store);
        store
    }

    async fn run_to(&self, end: usize) {
        join_all(self.stores.iter().map(|store| self.history.run_to(store, end))).await;
    }

    async fn folded(&self) {
        eventually("all is folded", async || self.stores.iter().all(is_folded)).await;
    }

    async fn copy(&self, dir: &Path, disk: Disk) -> Result<u64> {
        let (options, bytes) = (placed(JOINER, options(disk)), Arc::new(AtomicU64::new(0)));
        let counted = bytes.clone();
        let count = move |fetched| _ = counted.fetch_add(fetched, Relaxed);
        copy_state(dir, &options, self.net.peers_of(JOINER), 1, count).await?;
        Ok(bytes.load(Relaxed))
    }

    /// A directory with a new copy of server 1.
    async fn copied(&self) -> TempDir {
        let dir = tempdir().unwrap();
        self.copy(dir.path(), quick_options(dir.path()).disk).await.unwrap();
        dir
    }

    /// No layer can be filled, and the `hung` server answers nothing at all.
    fn stop_filling(&self, hung: Option<PeerId>) {
        *self.net.hook.lock() = Some(Arc::new(move |peer, lane| {
            Box::pin(async move {
                match lane {
                    Lane::Bulk => Err(Code::Unavailable.because("the test holds it back")),
                    Lane::Reads if Some(peer) == hung => std::future::pending().await,
                    Lane::Reads => Ok(()),
                }
            })
        }));
    }

    /// Lets the joiner fill its layers and catch up, checks it, and takes it away.
    async fn finish(&self, joiner: Store, dir: &Path) {
        self.net.hook.lock().take();
        while applied(&joiner) < applied(&self.stores[0]) {
            self.history.step_with(&joiner, &*self.history).await.unwrap();
        }
        eventually("it is whole", async || !joiner.has_hollow_layers() && is_folded(&joiner)).await;
        self.history.check(&joiner, 97).await;
        assert_eq!(joiner.damage(), None);
        self.net.leave(JOINER).await;
        drop(joiner);
        assert_eq!(Store::verify(dir, &|_, _| ()).unwrap().hollow_layers, 0);
    }
}

fn is_folded(store: &Store) -> bool {
    store.stats().folded == store.chain().oldest.number
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_reads_and_hashes_blocks_while_hollow_and_no_peer_prunes_what_it_lacks() {
    let histories = [
        History::new(30, 20_000, 32, 300, Field::from_noise).await,
        History::padded(31, 3000, 32, 150).await,
    ];
    for history in histories {
        let (peers, dir) = (Peers::new(history).await, tempdir().unwrap());
        let fetched = peers.copy(dir.path(), Disk::default()).await.unwrap();
        let donors = peers.stores[0].stats();
        assert!(fetched < donors.layer_bytes / 3, "{fetched} of {}", donors.layer_bytes);

        peers.stop_filling(None);
        let joiner = peers.open(JOINER, dir.path());
        assert_eq!(joiner.stats().hollow_layers, donors.layers);
        assert_eq!(joiner.layer_bytes(joiner.tip().number), None);
        peers.history.check(&joiner, 53).await;
        for end in START..=32 {
            peers.history.run_to(&joiner, end).await;
            peers.run_to(end).await;
        }
        assert!(joiner.waits_for_a_layer() && joiner.stats().blocks_rehashed > WINDOW);
        assert!(peers.stores.iter().all(|store| store.stats().folded == donors.folded));
        peers.history.check(&joiner, 53).await;

        let hollow = joiner.stats().hollow_layers;
        peers.net.leave(JOINER).await;
        drop(joiner);
        assert_eq!(Store::verify(dir.path(), &|_, _| ()).unwrap().hollow_layers, hollow);
        peers.finish(peers.open(JOINER, dir.path()), dir.path()).await;
        peers.folded().await;
        peers.net.dissolve().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hollow_store_cannot_be_copied() {
    let peers = Peers::new(History::new(32, 500, START, 5, Field::from_noise).await).await;
    let (dir, other) = (peers.copied().await, tempdir().unwrap());
    *peers.net.muted.lock() = Some(JOINER);
    drop(peers.open(JOINER, dir.path()));
    let options = quick_options(other.path());
    let copied = copy_state(other.path(), &options, peers.net.peers_of(5), JOINER, |_| ()).await;
    assert!(copied.unwrap_err().message.contains("still fetching"));
    peers.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn it_reads_around_damaged_hung_and_dead_peers_and_with_none_it_fails() {
    let peers = Peers::new(History::new(33, 5000, START, 100, Field::from_noise).await).await;
    let (dir, tip) = (peers.copied().await, peers.stores[0].tip().number);
    peers.stop_filling(Some(2));
    let layer = peers.dirs[0].path().join(format!("layers/{tip}"));
    let body_bytes = peers.stores[0].layer_bytes(tip).unwrap().len() as u64;
    (1000..body_bytes).step_by(30).for_each(|offset| flip(&layer, offset));
    let joiner = peers.open(JOINER, dir.path());
    peers.history.check(&joiner, 53).await;

    peers.stop_filling(None);
    peers.net.leave(3).await;
    peers.history.check(&joiner, 53).await;

    *peers.net.muted.lock() = Some(JOINER);
    let tree = TreeId::NULLIFIERS;
    let newest = [Read::Leaf { tree, index: LeafIndex(joiner.tip().trees[tree.at()].size - 1) }];
    let refusal = joiner.snapshot(tip).unwrap().read(&newest).await.remove(0).unwrap_err();
    assert_eq!(refusal.code, Code::Unavailable);
    assert_eq!(joiner.damage(), None, "silence is no reason to give the state up");

    *peers.net.muted.lock() = None;
    peers.finish(joiner, dir.path()).await;
    peers.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn layers_pruned_before_it_opens_come_from_the_donor_or_are_reported_lost() {
    let peers = Peers::new(History::new(34, 5000, 32, 50, Field::from_noise).await).await;
    let (lucky, unlucky) = (peers.copied().await, peers.copied().await);
    peers.run_to(32).await;
    peers.folded().await;
    peers.finish(peers.open(JOINER, lucky.path()), lucky.path()).await;

    peers.net.leave(1).await;
    let joiner = peers.open(JOINER, unlucky.path());
    eventually("it knows", async || joiner.damage().is_some_and(|e| e.code == Code::BlockPruned))
        .await;
    assert!(joiner.has_hollow_layers());
    peers.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn layers_that_the_copy_permits_its_peers_to_prune_are_not_left_hollow() {
    let peers = Peers::new(History::new(38, 5000, 32, 50, Field::from_noise).await).await;
    let pinned = peers.stores[2].snapshot(peers.stores[2].chain().oldest.number).unwrap();
    peers.run_to(32).await;
    assert!(!is_folded(&peers.stores[0]));
    let dir = peers.copied().await;
    drop(pinned);
    peers.folded().await;
    peers.net.leave(1).await;
    peers.finish(peers.open(JOINER, dir.path()), dir.path()).await;
    peers.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_outline_on_the_donor_does_not_reach_the_copy() {
    let peers = Peers::new(History::new(35, 5000, START, 50, Field::from_noise).await).await;
    let oldest = peers.stores[0].chain().oldest.number.0;
    // The first list of positions follows the head.
    let layer = |block| peers.dirs[0].path().join(format!("layers/{block}"));
    let mut head = [0; 4];
    Disk::default().open(&layer(oldest + 3)).unwrap().read_at(&mut head, 12).unwrap();
    flip(&layer(oldest + 3), 16 + u64::from(u32::from_le_bytes(head)));
    let dir = peers.copied().await;
    assert!(dir.path().join(format!("layers/{}", oldest + 3)).exists());
    peers.finish(peers.open(JOINER, dir.path()), dir.path()).await;
    peers.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_keeps_breaking_while_the_peers_fold_ends_true() {
    let peers = Peers::new(History::new(36, 3000, 60, 20, Field::from_noise).await).await;
    let (dir, requests) = (tempdir().unwrap(), Arc::new(AtomicU64::new(0)));
    let disk = quick_options(dir.path()).disk;
    // The window moves past the hollow layers that each broken try leaves.
    let mut breaks_with_hollow_layers = 0;
    for allowed in 1.. {
        let counted = requests.clone();
        counted.store(0, Relaxed);
        *peers.net.hook.lock() = Some(Arc::new(move |_, lane| {
            let breaks = lane == Lane::Bulk && counted.fetch_add(1, Relaxed) >= allowed;
            Box::pin(
                async move { if breaks { Err(Code::Unavailable.because("cut")) } else { Ok(()) } },
            )
        }));
        if peers.copy(dir.path(), disk.clone()).await.is_ok() {
            break;
        }
        let layers = disk.list(&dir.path().join("layers")).unwrap_or_default();
        if layers.iter().any(|name| name.ends_with(".hollow")) {
            breaks_with_hollow_layers += 1;
            peers.run_to(applied(&peers.stores[0]) + 3).await;
            peers.folded().await;
        }
    }
    assert!(breaks_with_hollow_layers > 2);
    peers.stop_filling(None);
    let joiner = peers.open(JOINER, dir.path());
    assert!(joiner.has_hollow_layers());
    peers.finish(joiner, dir.path()).await;
    peers.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_at_any_point_of_copying_or_filling_loses_nothing() {
    let peers = Peers::new(History::new(37, 300, START, 20, Field::from_noise).await).await;
    let (mut calls, mut cuts_in_filling) = (0, 0);
    loop {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        simulator.cut_power_after(calls);
        let copied = peers.copy(dir.path(), simulator.disk()).await.is_ok();
        let opened =
            copied.then(|| Store::open(dir.path(), placed(JOINER, options(simulator.disk()))));
        let mut is_whole = false;
        if let Some(Ok(store)) = opened {
            store.connect(JOINER, peers.net.peers_of(JOINER));
            eventually("it is whole or cut", async || {
                is_whole = !store.has_hollow_layers();
                is_whole || simulator.calls() > calls
            })
            .await;
            cuts_in_filling += 1;
        }
        simulator.crash_image(image.path(), calls).unwrap();
        if !Store::exists(image.path()) {
            assert!(!copied);
            peers.copy(image.path(), quick_options(image.path()).disk).await.unwrap();
        }
        let hollow = Store::verify(image.path(), &|_, _| ()).unwrap().hollow_layers;
        assert!(hollow == 0 || !is_whole, "the peers may drop a layer once it counts as filled");
        peers.finish(peers.open(JOINER, image.path()), image.path()).await;
        if is_whole {
            break;
        }
        calls += if copied { 1 } else { 11 };
    }
    assert!(cuts_in_filling > WINDOW);
    peers.net.dissolve().await;
}
