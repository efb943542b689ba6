//! A directory for a command's unfinished work, which does not outlive the command's next run.

use crate::{Disk, at, place::Place};
use std::{
    fs, io,
    path::{Path, PathBuf},
};

/// A temporary directory, which is deleted when this is dropped. What a killed process left is
/// deleted by the next one.
pub struct Scratch {
    disk: Disk,
    path: PathBuf,
    _lock: fs::File,
}

impl Scratch {
    /// Makes `unfinished-NAME` in `parent`, which is made if need be. Fails while another has it.
    pub fn new(parent: &Path, name: &str) -> io::Result<Self> {
        Self::on(Disk::default(), parent, name)
    }

    /// [`Scratch::new`] in a directory that `disk` is anchored to.
    pub fn on(disk: Disk, parent: &Path, name: &str) -> io::Result<Self> {
        let path = parent.join(format!("unfinished-{name}"));
        disk.create_dir(&path)?;
        let lock = at(&path, disk.place(&path).and_then(Place::open_dir))?;
        let in_use = |_| io::Error::other("another command is at work there");
        at(&path, lock.try_lock().map_err(in_use))?;
        disk.list(&path)?.iter().try_for_each(|left| disk.remove_all(&path.join(left)))?;
        Ok(Self { disk, path, _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        // It is gone already if it was renamed. Otherwise the next run tries again.
        let _ = self.disk.remove_all(&self.path);
    }
}

#[test]
fn what_a_killed_run_left_is_deleted_and_a_live_run_is_left_alone() {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir_all(dir.path().join("unfinished-x/left")).unwrap();
    let scratch = Scratch::new(dir.path(), "x").unwrap();
    assert!(!scratch.path().join("left").exists());

    fs::write(scratch.path().join("live"), "").unwrap();
    assert!(Scratch::new(dir.path(), "x").is_err());
    assert!(scratch.path().join("live").exists());
    drop(scratch);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}
