//! The new holders' directories are made aside, so that they count only together with their plan.

use anyhow::Result;
use forkwood_disk::Disk;
use std::path::{Path, PathBuf};

const DRAFTS: &str = "unfinished-holders";

pub struct Drafts<'a> {
    cluster: &'a Path,
    dir: PathBuf,
    /// The name of the file that is written last among them.
    plan: &'a str,
}

impl<'a> Drafts<'a> {
    pub fn of(cluster: &'a Path, plan: &'a str) -> Self {
        Self { cluster, dir: cluster.join(DRAFTS), plan }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Moves them into the cluster's directory if they have their plan, which goes last. Otherwise
    /// it deletes them.
    pub fn settle(&self) -> Result<()> {
        let disk = Disk::default();
        if self.dir.join(self.plan).try_exists()? {
            let mut names = disk.list(&self.dir)?;
            names.sort_by_key(|name| name == self.plan);
            for name in names {
                disk.rename(&self.dir.join(&name), &self.cluster.join(&name))?;
                disk.sync_dir(self.cluster)?;
                disk.sync_dir(&self.dir)?;
            }
        }
        Ok(disk.remove_all(&self.dir)?)
    }
}
