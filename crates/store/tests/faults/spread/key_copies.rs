//! A copy of all keys gives no wrong answer while it is ahead of its server's views, behind the
//! holders, or torn by a power cut.

use super::{Cluster, HASTY, PATIENT, place};
use crate::history::{History, KeyShape, applied, ascending, options, quick_options};
use crate::net::eventually;
use forkwood_disk::Simulator;
use forkwood_store::{Options, Spread, Store, copy_state};
use forkwood_trees::{Code, Field, Read, TreeId};
use std::path::Path;
use tempfile::tempdir;

const KEEPER: u64 = 8;
const PARTS: u16 = 8;

fn placed(options: Options) -> Options {
    Options { spread: Some(Spread { all_keys: true, ..place(KEEPER) }), ..options }
}

impl Cluster {
    /// Gives the keeper server 2's state, without any keys, and leaves it stopped.
    async fn copy_for_keeper(&mut self) {
        let (dir, lease) = (tempdir().unwrap(), self.disks[&2].1.lease);
        let options = placed(Options { lease, ..quick_options(dir.path()) });
        copy_state(dir.path(), &options, self.net.peers_of(KEEPER), 2, |_| ()).await.unwrap();
        self.disks.insert(KEEPER, (dir, options));
    }

    async fn catch_up(&self, keeper: &Store) {
        while self.history.step_with(keeper, &self.history).await.unwrap() {}
        eventually("all keys are here", async || keeper.stats().missing_parts.is_empty()).await;
    }

    /// Asks the keeper where the keys of all blocks, later ones too, would go in its tip. That needs
    /// no leaf, so a wrong index would not be noticed. Returns how many it could say.
    async fn lows_placed(&self) -> usize {
        let (keeper, reference) = (&self.up[&KEEPER], &self.history.reference);
        let (tree, tip) = (TreeId::NULLIFIERS, keeper.tip().number);
        let (reads, _) = self.history.expected(reference.tip().number, 29).await;
        let low_leaf = |read| match read {
            Read::Find { tree: of, values, .. } if of == tree => {
                Some(Read::LowLeaf { tree, key: values[0] })
            }
            _ => None,
        };
        let reads: Vec<_> = reads.into_iter().filter_map(low_leaf).collect();
        let expected = reference.snapshot(tip).unwrap().read(&reads).await;
        let snapshot = keeper.snapshot(tip).unwrap();
        let answers = futures::future::join_all(reads.chunks(1).map(|read| snapshot.read(read)));
        let mut placed = 0;
        for (answer, expected) in answers.await.concat().into_iter().zip(expected) {
            match answer {
                Err(error) => assert_eq!(error.code, Code::BlockPruned, "{error}"),
                answer => {
                    assert_eq!(answer, expected, "block {tip}");
                    placed += 1;
                }
            }
        }
        placed
    }
}

fn has_fetched_all(dir: &Path) -> bool {
    (1..=PARTS).all(|part| dir.join(format!("base/keys-{part}")).exists())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keys_that_are_ahead_of_the_views_are_not_read_until_those_catch_up() {
    for shape in [Field::from_noise, ascending as KeyShape] {
        let mut cluster = Cluster::new(History::new(40, 5000, 20, 300, shape).await, PATIENT).await;
        cluster.run_to(6).await;
        cluster.copy_for_keeper().await;
        cluster.run_to(20).await;
        cluster.folded().await;

        cluster.start(KEEPER);
        eventually("it has fetched", async || has_fetched_all(cluster.disks[&KEEPER].0.path()))
            .await;
        for end in [6, 13] {
            let keeper = cluster.up[&KEEPER].clone();
            while applied(&keeper) < end {
                cluster.history.step_with(&keeper, &cluster.history).await.unwrap();
            }
            keeper.prune().await.unwrap();
            cluster.lows_placed().await;
            assert_eq!(keeper.stats().missing_parts.len(), usize::from(PARTS));
            drop(keeper);
            cluster.stop(KEEPER).await;
            Store::verify(cluster.disks[&KEEPER].0.path(), &|_, _| ()).unwrap();
            cluster.start(KEEPER);
        }
        cluster.catch_up(&cluster.up[&KEEPER]).await;
        cluster.folded().await;
        cluster.check().await;
        cluster.stop_and_verify().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_was_passed_over_answers_from_its_own_keys_and_then_brings_them_up_to_date() {
    for (shape, copies_the_state) in [(Field::from_noise as KeyShape, false), (ascending, true)] {
        let mut cluster = Cluster::new(History::new(41, 5000, 20, 300, shape).await, HASTY).await;
        cluster.copy_for_keeper().await;
        cluster.start(KEEPER);
        cluster.run_to(8).await;
        let keeper = cluster.up[&KEEPER].clone();
        eventually("all keys are here", async || keeper.stats().missing_parts.is_empty()).await;
        drop(keeper);
        cluster.stop(KEEPER).await;
        cluster.run_to(20).await;
        cluster.folded().await;

        cluster.start(KEEPER);
        assert!(cluster.lows_placed().await > 0);
        if copies_the_state {
            cluster.stop(KEEPER).await;
            cluster.rejoin(KEEPER).await;
        }
        cluster.catch_up(&cluster.up[&KEEPER]).await;
        cluster.folded().await;
        cluster.check().await;
        cluster.stop_and_verify().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_cut_while_keys_are_fetched_or_folded_loses_nothing() {
    let mut cluster = Cluster::new(History::new(42, 300, 18, 40, ascending).await, PATIENT).await;
    cluster.run_to(4).await;
    cluster.copy_for_keeper().await;
    let first_folded = cluster.up[&2].chain().oldest.number;
    let start = Simulator::new(cluster.disks[&KEEPER].0.path()).unwrap();
    // The holders stay here, so the keeper's keys are first ahead of it, and then ahead of them.
    cluster.run_to(10).await;
    let pinned = cluster.up[&7].snapshot(cluster.up[&7].chain().oldest.number).unwrap();
    cluster.run_to(18).await;
    let held = pinned.header().number;
    assert!(first_folded < held && held < cluster.up[&7].chain().oldest.number);
    let all_are_held = async || cluster.up.values().all(|store| store.stats().folded == held);
    eventually("folding reaches the pin", all_are_held).await;

    let (mut calls, mut images, mut cuts_before_and_after_fetching) = (0, Vec::new(), [0, 0]);
    loop {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        start.crash_image(dir.path(), 0).unwrap();
        let simulator = Simulator::new(dir.path()).unwrap();
        simulator.cut_power_after(calls);
        let is_cut = || simulator.calls() > calls;
        if let Ok(keeper) = Store::open(dir.path(), placed(options(simulator.disk()))) {
            keeper.connect(KEEPER, cluster.net.peers_of(KEEPER));
            eventually("it has fetched", async || has_fetched_all(dir.path()) || is_cut()).await;
            while cluster.history.step_with(&keeper, &cluster.history).await == Ok(true) {}
            let is_done = async || keeper.prune().await.is_ok() && keeper.stats().folded == held;
            eventually("it has folded", async || is_cut() || is_done().await).await;
        }
        simulator.crash_image(image.path(), calls).unwrap();
        images.push(image);
        if !is_cut() {
            break;
        }
        cuts_before_and_after_fetching[usize::from(has_fetched_all(dir.path()))] += 1;
        calls += 37;
    }
    assert!(cuts_before_and_after_fetching.iter().all(|&cuts| cuts > 0));

    // A key that an index lacks is missed only once its layer is gone.
    drop(pinned);
    cluster.start(KEEPER);
    cluster.catch_up(&cluster.up[&KEEPER]).await;
    cluster.folded().await;
    for image in images {
        cluster.stop(KEEPER).await;
        Store::verify(image.path(), &|_, _| ()).unwrap();
        let options = placed(quick_options(image.path()));
        cluster.disks.insert(KEEPER, (image, options));
        cluster.start(KEEPER);
        let keeper = &cluster.up[&KEEPER];
        cluster.catch_up(keeper).await;
        cluster.folded().await;
        cluster.history.check(keeper, 7).await;
        assert_eq!((keeper.damage(), keeper.stats().repairs), (None, 0));
    }
    cluster.stop_and_verify().await;
}
