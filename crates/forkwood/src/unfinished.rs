//! A directory that gets its name only once it is complete, so a part never passes for the whole.

use anyhow::{Context, Result};
use forkwood_disk::Scratch;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

/// Dropping it deletes what was written.
pub struct Unfinished {
    draft: Scratch,
    destination: PathBuf,
}

impl Unfinished {
    pub fn new(destination: &Path) -> Result<Self> {
        let destination = std::path::absolute(destination)?;
        let name = destination.display();
        let parent = destination.parent().context("bad path")?;
        // What could not be replaced at the end, such as a mount point, fails now.
        if forkwood_disk::may_exist(&destination) {
            fs::remove_dir(&destination).with_context(|| format!("cannot replace {name}"))?;
        }
        let last_name = destination.file_name().context("bad path")?.to_string_lossy();
        let draft =
            Scratch::new(parent, &last_name).with_context(|| format!("cannot create {name}"))?;
        Ok(Self { draft, destination })
    }

    pub fn path(&self) -> &Path {
        self.draft.path()
    }

    /// The files must be durable already.
    pub fn finish(self) -> Result<()> {
        let failed = || format!("cannot create {}", self.destination.display());
        fs::rename(self.path(), &self.destination).with_context(failed)?;
        let parent = self.destination.parent().expect("`new` has checked");
        File::open(parent).and_then(|dir| dir.sync_all()).with_context(failed)
    }
}

/// The error of the work that has failed is the one to report, and not that of tidying up after it.
pub fn warn_unless_tidied(dir: &Path, tidied: forkwood_trees::Result<()>) {
    if let Err(error) = tidied {
        tracing::warn!("what was written to {} could not be deleted: {error}", dir.display());
    }
}
