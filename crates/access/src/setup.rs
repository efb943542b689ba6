//! Creates and upgrades states, with progress bars.

use crate::progress;
use anyhow::{Result, bail, ensure};
use forkwood_client::read_settings;
use forkwood_cluster::layout::HOLDERS_FILE;
use forkwood_cluster::local::{LocalCluster, LocalOptions};
use forkwood_control::FirstHolders;
use forkwood_server::ServerConfig;
use forkwood_store::{EXTENTS, Holder, Inspected, Options, Store};
use forkwood_trees::{Genesis, Seed};
use rustix::process::geteuid;
use std::{env::current_exe, os::unix::fs::MetadataExt, path::Path};

/// [`LocalCluster::create`] for this binary, with a progress bar.
pub fn create_cluster(dir: &Path, options: &LocalOptions) -> Result<LocalCluster> {
    let bar = progress::seeding(&options.genesis);
    LocalCluster::create(dir, &current_exe()?, options, &|leaves| bar.set_position(leaves))
}

/// Creates a local cluster of these trees with this seed, and returns when it serves.
pub async fn start_seeded(dir: &Path, seed: Seed, local: LocalOptions) -> Result<LocalCluster> {
    let local = LocalOptions { genesis: Genesis { seed: Some(seed), ..local.genesis }, ..local };
    eprintln!("seeding {} leaves", seed.leaves);
    // On another thread, so that the caller can be stopped meanwhile.
    let dir = dir.to_owned();
    let cluster = tokio::task::spawn_blocking(move || create_cluster(&dir, &local)).await??;
    cluster.up().await?;
    Ok(cluster)
}

/// The holders with which the server that has this config, at `path`, is founded.
pub fn first_holders(path: &Path, config: &ServerConfig) -> Result<FirstHolders> {
    let path = path.with_file_name(HOLDERS_FILE);
    let first = path.try_exists()?.then(|| read_settings::<FirstHolders>(&path, |_| Ok(())));
    let (first, own) = (first.transpose()?, &config.cluster);
    match first.as_ref().map(|first| &first.cluster) {
        Some(Some(other)) if other != own => bail!(
            "{} belongs to the cluster `{other}`, not to `{own}`. Replace it with the one that \
             `forkwood init` wrote for this server. A later server has none, and is only started",
            path.display()
        ),
        Some(None) => bail!(
            "{} names no cluster, so it may be left from an earlier one. If it is, delete it. If \
             an earlier release wrote it for this one, add the line `cluster = {own:?}` at its top",
            path.display()
        ),
        _ => {}
    }
    // Only `init --keep-authority` revokes the first id in a founder's config.
    let is_restored = config.revoked.iter().any(|name| name.names("node-1"));
    let first = first.unwrap_or(FirstHolders { is_restored, ..FirstHolders::default() });
    ensure!(
        first.holders.contains_key(&config.id) == config.holder.is_some(),
        "a founder has `[holder]` if and only if {} lists it. A later holder is only started",
        path.display()
    );
    Ok(first)
}

/// Refuses a store that is another user's. Root may write there, but its owner could not read the
/// new files.
pub fn check_is_this_users(dir: &Path) -> Result<()> {
    check_is_owner(dir, Inspected::of(dir)?.owner()?, geteuid().as_raw())
}

/// [`check_is_this_users`] for a server. Any user but root was given its access on purpose.
pub fn check_may_serve(dir: &Path) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    // A file system may give root's files to another user, as NFS does.
    let probe = tempfile::tempfile_in(dir).and_then(|file| file.metadata());
    probe.map_or(Ok(()), |probe| check_is_served_by(dir, probe.uid()))
}

fn check_is_served_by(dir: &Path, user: u32) -> Result<()> {
    // A holder that was restored has nothing else until it is founded.
    let extents = dir.join(EXTENTS);
    let of_extents = Holder::exists(&extents).then(|| extents.metadata()).transpose()?;
    let owner = Inspected::servers_user(dir)?.or(of_extents.map(|it| it.uid()));
    owner.map_or(Ok(()), |owner| check_is_owner(dir, owner, user))
}

fn check_is_owner(dir: &Path, owner: u32, user: u32) -> Result<()> {
    ensure!(
        owner == user,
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

#[test]
fn a_servers_files_are_its_users_from_the_start_of_its_first_copy() {
    let (dir, options) = (tempfile::tempdir().unwrap(), Options::default());
    let [copying, whole] = ["copying", "whole"].map(|name| dir.path().join(name));
    let user = dir.path().metadata().unwrap().uid();
    std::fs::create_dir(&copying).unwrap();
    check_is_served_by(&copying, user + 1).unwrap();

    let id = forkwood_trees::ServerId(1);
    Inspected::of(&copying).unwrap().mark_as_server_of(&options.disk, "test", id).unwrap();
    Store::create(&whole, &Genesis::default(), 2, &options, &|_| ()).unwrap();
    for dir in [copying, whole] {
        check_is_served_by(&dir, user).unwrap();
        let refusal = check_is_served_by(&dir, user + 1).unwrap_err().to_string();
        assert!(refusal.contains(&format!("belongs to user {user}")), "{refusal}");
    }
}
