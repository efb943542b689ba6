//! Noticing that a volume has been mounted over a directory, or has yet to be.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io, sync::OnceLock};

/// An open directory. See [`crate::Disk::anchored`].
pub struct Anchor {
    path: PathBuf,
    pub file: fs::File,
    /// The directories in it that may be volumes of their own.
    inner: Vec<(PathBuf, OnceLock<Anchor>)>,
}

impl Anchor {
    /// Of the directories `inner` in it, one that is not there yet counts from the first check that
    /// finds it, and so from before anything is written to it.
    pub fn open(path: &Path, inner: &[&str]) -> io::Result<Self> {
        let inner = inner.iter().map(|name| (path.join(name), OnceLock::new())).collect();
        let anchor = Self { path: path.into(), file: fs::File::open(path)?, inner };
        anchor.check(&|_| true).map(|()| anchor)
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
        for (path, inner) in self.inner.iter().filter(|(path, _)| matter(path)) {
            if let Some(inner) = inner.get() {
                inner.check(matter)?;
            } else if let Ok(opened) = Self::open(path, &[]) {
                inner.get_or_init(|| opened);
            }
        }
        Ok(())
    }
}

/// Whether `dir` is an empty directory, and neither a link nor the root of a mount.
pub fn is_bare_mount_point(dir: &Path) -> bool {
    // A bind mount can have its parent's device. This renaming always fails, and its error tells.
    let is_mounted = || {
        let refusal = fs::rename(dir.join("."), crate::parent(dir).join("."));
        refusal.is_err_and(|error| error.kind() == io::ErrorKind::CrossesDevices)
    };
    !dir.is_symlink() && fs::read_dir(dir).is_ok_and(|mut it| it.next().is_none()) && !is_mounted()
}

/// The simulator holds the call up after its check, and a link's new target stands for the mount.
#[test]
#[should_panic = "it reached the volume"]
fn a_removal_that_is_under_way_does_not_reach_a_volume_that_is_mounted_meanwhile() {
    // A call that starts late is refused, and so shows nothing.
    for pause in (4..16).map(|doublings| std::time::Duration::from_millis(1 << doublings)) {
        let root = tempfile::tempdir().unwrap();
        let [below, volume, data, link] =
            ["below", "volume", "data", "link"].map(|name| root.path().join(name));
        let simulator = crate::Simulator::new(root.path()).unwrap();
        for (dir, link) in [(&below, &data), (&volume, &link)] {
            fs::create_dir(dir).unwrap();
            fs::write(dir.join("file"), "").unwrap();
            std::os::unix::fs::symlink(dir, link).unwrap();
        }
        let anchor = std::sync::Arc::new(Anchor::open(&data, &[]).unwrap());
        let disk = simulator.disk().anchored(&anchor);
        let removed = std::thread::scope(|scope| {
            let hang = simulator.hang_under(&data);
            let removal = scope.spawn(|| disk.remove(&data.join("file")));
            std::thread::sleep(pause);
            fs::rename(&link, &data).unwrap();
            drop(hang);
            removal.join().unwrap()
        });
        assert!(volume.join("file").exists(), "it reached the volume");
        if removed.is_ok() {
            break;
        }
    }
}
