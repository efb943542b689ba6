//! Power may fail at any call, in recovery too. What was synced stays, and all of it reads true.

use crate::history::{History, applied, options, quick_options};
use forkwood_disk::Simulator;
use forkwood_store::{Command, Store};
use forkwood_trees::{Code, Field, Item, Op, Read, Result, TreeId, Write};
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::path::Path;
use tempfile::tempdir;

/// Goes on with the history until a call fails, noting how much of it is known to be durable.
async fn run(
    history: &History,
    dir: &Path,
    simulator: &Simulator,
    synced: &mut usize,
) -> Result<()> {
    let store = Store::open(dir, options(simulator.disk()))?;
    while history.step(&store).await? {
        if applied(&store).is_multiple_of(2) {
            store.sync().await?;
            *synced = applied(&store);
        }
        if applied(&store).is_multiple_of(3) {
            store.prune().await?;
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_survives_repeated_cuts_in_commits_rewinds_folds_and_recovery() {
    let mut cuts = 0;
    for seed in 0..11 {
        let history = match seed {
            0..8 => History::new(seed, 400, 24, 20, Field::from_noise).await,
            _ => History::padded(seed, 400, 24, 8).await,
        };
        assert!(history.commands.iter().any(|command| matches!(command, Command::Rewind { .. })));
        let (mut dir, mut random, mut synced) =
            (tempdir().unwrap(), StdRng::seed_from_u64(seed), 0);
        drop(history.create(dir.path(), &quick_options(dir.path())).unwrap());
        loop {
            let simulator = Simulator::new(dir.path()).unwrap();
            let most_calls = if random.random_bool(0.3) { 30 } else { 300 };
            simulator.cut_power_after(random.random_range(0..most_calls));
            if run(&history, dir.path(), &simulator, &mut synced).await.is_ok() {
                break;
            }
            // The same image twice: one is examined, and the other's recovery is cut in turn.
            let (examined, image_seed) = (tempdir().unwrap(), random.random());
            simulator.crash_image(examined.path(), image_seed).unwrap();
            dir = tempdir().unwrap();
            simulator.crash_image(dir.path(), image_seed).unwrap();
            Store::verify(examined.path(), &|_, _| ())
                .unwrap_or_else(|e| panic!("seed {seed}: {e}"));
            let store = Store::open(examined.path(), quick_options(examined.path())).unwrap();
            assert!(applied(&store) >= synced, "seed {seed}");
            history.check(&store, 7).await;
            cuts += 1;
        }
        history.check(&Store::open(dir.path(), options(Default::default())).unwrap(), 1).await;
    }
    assert!(cuts > 50, "only {cuts} cuts");
}

#[tokio::test]
async fn a_store_that_stands_alone_keeps_every_acknowledged_commit_and_rewind() {
    let history = History::new(1, 0, 0, 1, Field::from_noise).await;
    for seed in 0..100 {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        let store = history.create(dir.path(), &options(simulator.disk())).unwrap();
        simulator.cut_power_after(seed);
        let mut acknowledged = store.tip();
        let error = loop {
            let (tip, next) = (store.tip(), store.chain().next_number);
            let mut fork = store.fork(None).unwrap();
            let trees = vec![(TreeId::NULLIFIERS, vec![Item::from(Field::from_noise(next.0))])];
            fork.run_one(Op::Write(Write { trees }.into())).await.unwrap();
            let changed = if tip.number.0 % 3 == 2 {
                store.rewind(tip.number, tip.parent).await
            } else {
                store.commit(&mut fork, Vec::new()).await
            };
            match changed {
                Ok(tip) => acknowledged = tip,
                Err(error) => break error,
            }
        };
        simulator.crash_image(image.path(), seed).unwrap();
        Store::verify(image.path(), &|_, _| ()).unwrap();
        let recovered = Store::open(image.path(), options(Default::default())).unwrap();
        assert_eq!(recovered.header(acknowledged.number), Ok(acknowledged.clone()));
        assert!(
            recovered.tip() == acknowledged || error.code == Code::OutcomeUnknown,
            "seed {seed}"
        );
        recovered.fork(None).unwrap().run_one(Read::Roots).await.unwrap();
    }
}

#[tokio::test]
async fn a_cut_in_creation_leaves_no_store_or_a_whole_one() {
    let history = History::new(2, 300, 0, 1, Field::from_noise).await;
    for calls in (0..).step_by(3) {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        simulator.cut_power_after(calls);
        let created = history.create(dir.path(), &options(simulator.disk())).is_ok();
        simulator.crash_image(image.path(), calls).unwrap();
        if !Store::exists(image.path()) {
            assert!(!created);
            history.create(image.path(), &quick_options(image.path())).unwrap();
        }
        Store::verify(image.path(), &|_, _| ()).unwrap();
        if created {
            break;
        }
    }
}
