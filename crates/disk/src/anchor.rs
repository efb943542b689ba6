//! Noticing that a path no longer leads to the directory that was opened under it.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

/// An open directory. See [`crate::Disk::anchored`].
pub struct Anchor {
    path: PathBuf,
    pub file: fs::File,
    /// The directories in it that may be volumes of their own.
    inner: Vec<Anchor>,
}

impl Anchor {
    /// Of the directories `inner` in it, those count that are there now.
    pub fn open(path: &Path, inner: &[&str]) -> io::Result<Self> {
        let inner = inner.iter().filter_map(|name| Self::open(&path.join(name), &[]).ok());
        Ok(Self { path: path.into(), file: fs::File::open(path)?, inner: inner.collect() })
    }

    /// Fails once its path leads elsewhere or nowhere, as when a volume is mounted over it or above
    /// it. Of the inner ones it looks only at those that `matter`, since another's disk may hang.
    pub(crate) fn check(&self, matter: &dyn Fn(&Path) -> bool) -> io::Result<()> {
        let id = |found: fs::Metadata| (found.dev(), found.ino());
        let has_moved = match self.path.metadata() {
            Ok(found) => self.file.metadata().is_ok_and(|opened| id(opened) != id(found)),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        };
        if has_moved {
            return Err(io::Error::other(format!(
                "{} was mounted over or moved while in use, and what was written there is not on \
                 the new volume; start again",
                self.path.display()
            )));
        }
        self.inner.iter().filter(|it| matter(&it.path)).try_for_each(|it| it.check(matter))
    }
}
