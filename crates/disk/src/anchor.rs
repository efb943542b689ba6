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

    /// Fails once the path leads elsewhere or nowhere, as when a volume is mounted over this
    /// directory or one above it.
    pub fn check(&self) -> io::Result<()> {
        let id = |found: fs::Metadata| (found.dev(), found.ino());
        let has_moved = match self.path.metadata() {
            Ok(found) => self.file.metadata().is_ok_and(|opened| id(opened) != id(found)),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        if has_moved {
            let path = self.path.display();
            let why = format!("{path} was mounted over or moved while in use; start again");
            return Err(io::Error::other(why));
        }
        Ok(())
    }
}
