//! A disk whose reads hang. Cold pages are read on the runtime's blocking threads, so a runtime
//! whose only one is held stands for such a disk.

use crate::history::{files, quick_options};
use forkwood_disk::Disk;
use forkwood_store::Store;
use forkwood_trees::{AttemptId, Field, Genesis, Seed, TreeId, Write};
use std::{path::Path, sync::mpsc, time::Duration};

/// A little more than a commit has once it is proved.
const PATIENCE: Duration = Duration::from_secs(12);

fn make_cold(base: &Path) {
    for path in files(base) {
        let file = Disk::default().open(&path).unwrap();
        file.sync().unwrap();
        file.drop_cached_pages();
    }
}

#[test]
#[should_panic = "the proof has no deadline"]
fn a_proof_whose_cold_reads_hang_is_answered() {
    // The system's temporary directory may be in memory, where no page is cold.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let (options, base) = (quick_options(dir.path()), dir.path().join("base"));
    let genesis = Genesis { seed: Some(Seed { seed: 1, leaves: 20_000 }), ..Genesis::default() };
    Store::create(dir.path(), &genesis, 8, &options, &|_| ()).unwrap();
    make_cold(&base);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).max_blocking_threads(1).enable_all().build().unwrap();
    runtime.block_on(async {
        let store = Store::open(dir.path(), options).unwrap();
        let mut fork = store.fork(None).unwrap();
        let keys = (0..16).map(|n| Field::from_noise(u64::MAX - n));
        fork.run_one(Write::default().with(TreeId::NULLIFIERS, keys)).await.unwrap();

        make_cold(&base);
        let (_hang, until_dropped) = mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || until_dropped.recv());
        let answer = tokio::time::timeout(PATIENCE, fork.propose(AttemptId(1), vec![])).await;
        assert!(answer.is_ok(), "the proof has no deadline");
    });
}
