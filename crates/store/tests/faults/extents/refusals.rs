//! A restore or a backup that fails at one extent has ended its work on the others when it returns.

use super::{Site, WHOLE, growing};
use forkwood_store::{BackupShare, Holder};
use forkwood_trees::{BlockNumber, Code, Result, ServerId};
use std::time::Duration;
use tempfile::tempdir;

const HOLDER: u64 = 11;

/// The disk refuses the second extent, while a write to the first hangs for a second.
async fn leaves_the_directory_free(fill: impl AsyncFnOnce(&Site) -> Result<BlockNumber>) {
    let mut site = Site::new(growing(57, 4).await, 12);
    site.run_to(4).await;
    site.fleet.mount(HOLDER, tempdir().unwrap());
    let (dir, simulator) = &site.fleet.disks[&HOLDER];
    simulator.set_full_under(Some(&dir.path().join("extent-0-1.incoming")));
    let hang = simulator.hang_under(&dir.path().join("extent-0-0.incoming/0.leaves"));
    tokio::spawn(async move {
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(hang);
    });

    assert_eq!(fill(&site).await.unwrap_err().code, Code::Storage);
    // Each of its threads has the lock.
    assert_eq!(Holder::open(dir.path(), site.fleet.options(HOLDER)).err(), None);
    site.fleet.net.dissolve().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_refused_restore_has_no_thread_left_that_writes() {
    leaves_the_directory_free(async |site| {
        let (dir, options) = (site.fleet.disks[&HOLDER].0.path(), site.fleet.options(HOLDER));
        let (extents, from) = (site.all_extents().into_iter().collect(), &site.stores[&WHOLE]);
        let share = (site.fleet.level, &extents);
        Holder::restore(dir, share, std::slice::from_ref(from), &options, &|| ()).await
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_failed_share_of_a_backup_has_no_thread_left_that_writes() {
    leaves_the_directory_free(async |site| {
        let (dir, options) = (site.fleet.disks[&HOLDER].0.path(), site.fleet.options(HOLDER));
        let (level, not_before) = (site.fleet.level, BlockNumber(0));
        let share = BackupShare { level, share: 1, shares: 1, not_before, session: 1 };
        let donor = (site.fleet.net.peers_of(ServerId(HOLDER)), ServerId(WHOLE));
        Holder::back_up(dir, &options, donor, share, &|_, _| ()).await
    })
    .await;
}
