//! Creates and upgrades states, with progress bars.

use crate::progress;
use anyhow::{Result, ensure};
use forkwood_cluster::local::{LocalCluster, LocalOptions};
use forkwood_store::{Inspected, Options, Store};
use forkwood_trees::{Genesis, Seed};
use std::{env::current_exe, path::Path};

/// [`LocalCluster::create`] for this binary, with a progress bar.
pub fn create_cluster(dir: &Path, options: &LocalOptions) -> Result<LocalCluster> {
    let bar = progress::seeding(&options.genesis);
    LocalCluster::create(dir, &current_exe()?, options, &|leaves| bar.set_position(leaves))
}

/// Creates a local cluster of the default trees with this seed, and returns when it serves.
pub async fn start_seeded(dir: &Path, seed: Seed, local: LocalOptions) -> Result<LocalCluster> {
    let local =
        LocalOptions { genesis: Genesis { seed: Some(seed), ..Genesis::default() }, ..local };
    eprintln!("seeding {} leaves", seed.leaves);
    // On another thread, so that the caller can be stopped meanwhile.
    let dir = dir.to_owned();
    let cluster = tokio::task::spawn_blocking(move || create_cluster(&dir, &local)).await??;
    cluster.up().await?;
    Ok(cluster)
}

/// Refuses a store that is another user's. Root may write there, but its owner could not read the
/// new files.
pub fn check_is_this_users(dir: &Path) -> Result<()> {
    let owner = Inspected::of(dir)?.owner()?;
    ensure!(
        owner == rustix::process::geteuid().as_raw(),
        "{} belongs to user {owner}, who could not read the files that this user would make. Run \
         the command as that user: sudo -u '#{owner}' forkwood ...",
        dir.display()
    );
    Ok(())
}

/// [`Store::upgrade`], with a progress bar if there is something to do.
pub fn upgrade(dir: &Path) -> forkwood_trees::Result<bool> {
    let bar = std::sync::LazyLock::new(|| progress::bar("Upgrading", 0));
    Store::upgrade(dir, &Options::default().disk, &|done, total| {
        bar.set_length(total);
        bar.set_position(done);
    })
}
