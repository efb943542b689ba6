//! Noticing that a path no longer leads to the directory that was opened under it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// An open directory. See [`crate::Disk::anchored`].
pub struct Anchor {
    path: PathBuf,
    pub file: fs::File,
}

impl Anchor {
    pub fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { path: path.into(), file: fs::File::open(path)? })
    }

    /// Fails once the path leads to another directory, as when a volume is mounted over this one.
    pub fn check(&self) -> io::Result<()> {
        let id = |found: fs::Metadata| (found.dev(), found.ino());
        match (self.file.metadata().map(id), self.path.metadata().map(id)) {
            (Ok(opened), Ok(found)) if opened != found => Err(io::Error::other(format!(
                "{} was mounted over or replaced while in use; start again",
                self.path.display()
            ))),
            _ => Ok(()),
        }
    }
}
