//! Bringing the data directories of older releases up to date. A new migration goes here.
//!
//! Each opening for writing calls [`migrate`] first. Any step of it may be cut short and repeated.
//! A field that an older file merely lacks needs none, and is handled where that file is read.
//!
//! A format of a later version is written only once [`raise_version`] has returned.

pub mod format_1;
pub mod untied;

use crate::chain_log::ChainLog;
use crate::directory::{CHAIN, Volumes};
use crate::superblock::{Place, Superblock, markers};
use crate::version::ClusterVersion;
use forkwood_disk::Disk;
use forkwood_trees::Result;
use std::path::Path;

/// Brings the store in `dir`, whose lock the caller holds, to the present formats.
pub fn migrate(disk: &Disk, dir: &Path) -> Result<()> {
    format_1::upgrade_logging(disk, dir)?;
    write_superblocks(disk, dir);
    Ok(())
}

/// Bars `dir` and its volumes for good to the programs that do not know `version`. It blocks.
pub fn raise_version(disk: &Disk, dir: &Path, version: ClusterVersion) -> Result<()> {
    version.check_is_known("the cluster")?;
    if !version.is_first() {
        Superblock::update(disk, (dir, Place::Data), |it| it.version = it.version.max(version))?;
        save_superblocks(disk, dir)?;
    }
    Ok(())
}

/// A volume may outlive its directory, so each gets the directory's version.
fn save_superblocks(disk: &Disk, dir: &Path) -> Result<Vec<Superblock>> {
    // A volume's markers are read with its directory's, which is the last of these.
    let all = Volumes::of(dir)?.superblocks()?;
    let version = all.last().map(|own| own.version).unwrap_or_default();
    all.iter().for_each(|it| it.keep(dir));
    let raise = |it: &mut Superblock| it.version = it.version.max(version);
    all.iter().map(|it| Superblock::update(disk, (dir, it.place), raise)).collect()
}

/// Replaces markers by superblocks, and writes again a slot that is lost or damaged. Neither changes
/// what the directory says, so on a full disk both can wait.
pub fn write_superblocks(disk: &Disk, dir: &Path) {
    let write = || -> Result<()> {
        let all = save_superblocks(disk, dir)?;
        if markers::are_in(dir)? {
            // Without them, those releases would take any volume for their own.
            ChainLog::bar_earlier_releases(disk, &dir.join(CHAIN))?;
        }
        all.iter().try_for_each(|it| markers::remove_from(disk, &it.place.within(dir)))
    };
    if !disk.is_read_only()
        && let Err(error) = write()
    {
        tracing::warn!(%error, "the superblocks will be written at a later start");
    }
}
