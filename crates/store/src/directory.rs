//! A store's directory: the names of what is in it, and the lock on it.

use crate::layer::files::LAYERS;
use forkwood_trees::{Code, Result};
use std::path::{Path, PathBuf};

pub(crate) const BASE: &str = "base";
pub(crate) const CHAIN: &str = "chain";
/// The chain file's name until the store is complete.
pub(crate) const CHAIN_DRAFT: &str = "chain.new";
/// Follows from the chain file, under either name.
pub(crate) const CHAIN_INDEX: &str = "chain-index";

/// Where a store's three kinds of files are.
pub(crate) struct Paths {
    pub chain: PathBuf,
    pub base: PathBuf,
    pub layers: PathBuf,
}

impl Paths {
    pub fn of(dir: &Path) -> Self {
        Self { chain: dir.join(CHAIN), base: dir.join(BASE), layers: dir.join(LAYERS) }
    }
}

/// A store whose creation was cut short does not count.
pub(crate) fn holds_store(dir: &Path) -> bool {
    dir.join(CHAIN).exists()
}

pub(crate) fn lock_store(dir: &Path) -> Result<DirectoryLock> {
    if !holds_store(dir) {
        return Err(Code::InvalidArgument.because(format!("{} holds no store", dir.display())));
    }
    lock(dir)
}

pub(crate) struct DirectoryLock(std::fs::File);

impl Drop for DirectoryLock {
    /// Closing is not enough: a child process that is just starting has a copy of the descriptor.
    fn drop(&mut self) {
        let _freed_by_closing_anyway = self.0.unlock();
    }
}

pub(crate) fn lock(dir: &Path) -> Result<DirectoryLock> {
    let file = std::fs::File::open(dir)?;
    file.try_lock().map_err(|error| {
        Code::Unavailable.because(format!("{} is in use by another store: {error}", dir.display()))
    })?;
    Ok(DirectoryLock(file))
}
