//! An anchored disk stays in its own directories. A link's new target stands for a mount.

use forkwood_disk::{Anchor, Disk, Simulator};
use std::path::{Path, PathBuf};
use std::{fs, io, os::unix::fs::symlink, sync::Arc, time::Duration};

/// `data` leads to `below`, until `volume` is mounted. Each has a `file` with its name.
struct Mount(tempfile::TempDir);

impl Mount {
    fn new() -> Self {
        let mount = Self(tempfile::tempdir().unwrap());
        for (dir, link) in [("below", "data"), ("volume", "link")] {
            fs::create_dir_all(mount.path(dir).join("dir")).unwrap();
            fs::write(mount.path(dir).join("file"), dir).unwrap();
            symlink(dir, mount.path(link)).unwrap();
        }
        mount
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// With `data` as the anchor itself, or as a volume in it.
    fn anchor(&self, disk: Disk, is_inner: bool) -> Disk {
        let anchor = match is_inner {
            true => Anchor::open(self.0.path(), &["data"]),
            false => Anchor::open(&self.path("data"), &[]),
        };
        disk.anchored(&Arc::new(anchor.unwrap()))
    }

    fn mount(&self) {
        fs::rename(self.path("link"), self.path("data")).unwrap();
    }

    fn names(&self, dir: &str) -> String {
        Disk::default().list(&self.path(dir)).unwrap().join(" ")
    }
}

type Call = fn(&Disk, &Path) -> io::Result<()>;

/// The simulator holds the call up after its check. One that starts late is refused, and so shows
/// nothing.
fn assert_stays_below(call: Call, names: &str) {
    for is_inner in [false, true] {
        let is_made = |pause| {
            let mount = Mount::new();
            let (simulator, data) = (Simulator::new(mount.0.path()).unwrap(), mount.path("data"));
            let disk = mount.anchor(simulator.disk(), is_inner);
            let made = std::thread::scope(|scope| {
                let hang = simulator.hang_under(&data);
                let call = scope.spawn(|| call(&disk, &data));
                std::thread::sleep(pause);
                mount.mount();
                drop(hang);
                call.join().unwrap()
            });
            assert_eq!(mount.names("volume"), "dir file", "it reached the volume");
            made.inspect(|()| assert_eq!(mount.names("below"), names)).is_ok()
        };
        assert!((4..16).map(|doublings| Duration::from_millis(1 << doublings)).any(is_made));
    }
}

#[test]
fn a_removal_that_is_under_way_does_not_reach_a_volume_that_is_mounted_meanwhile() {
    assert_stays_below(|disk, data| disk.remove(&data.join("file")), "dir");
    assert_stays_below(|disk, data| disk.remove_all(&data.join("dir")), "file");
}

#[test]
fn nor_does_a_creation_or_a_renaming() {
    assert_stays_below(|disk, data| disk.create(&data.join("new")).map(drop), "dir file new");
    assert_stays_below(|disk, data| disk.create_dir(&data.join("new")), "dir file new");
    assert_stays_below(|disk, data| disk.rename(&data.join("file"), &data.join("new")), "dir new");
}

#[test]
fn after_a_mount_a_disk_reads_only_its_own_files_and_changes_none() {
    for is_inner in [false, true] {
        let mount = Mount::new();
        let (disk, file) = (mount.anchor(Disk::default(), is_inner), mount.path("data/file"));
        mount.mount();
        assert_eq!(disk.reader().read(&file).unwrap(), b"below");
        assert!(disk.remove(&file).unwrap_err().to_string().contains("mounted over"));
        assert_eq!([mount.names("below"), mount.names("volume")], ["dir file"; 2]);
    }
}

#[test]
fn a_volume_that_was_not_there_at_the_start_is_taken_only_if_it_is_empty_or_our_own_draft() {
    let mount = Mount::new();
    let anchor = Anchor::open(mount.0.path(), &["full", "empty", "drafted"]).unwrap();
    let disk = Disk::default().anchored(&Arc::new(anchor));
    fs::create_dir_all(mount.path("empty/lost+found")).unwrap();
    disk.create(&mount.path("empty/file")).unwrap();
    disk.rename(&mount.path("below"), &mount.path("drafted")).unwrap();
    disk.remove(&mount.path("drafted/file")).unwrap();
    disk.check_anchor().unwrap();

    symlink("volume", mount.path("full")).unwrap();
    assert!(disk.remove(&mount.path("full/file")).is_err());
    assert!(disk.check_anchor().unwrap_err().to_string().contains("full was mounted over"));
    assert_eq!(mount.names("volume"), "dir file");
}

#[test]
fn removing_a_directory_follows_no_link_in_it() {
    let mount = Mount::new();
    symlink(mount.path("volume"), mount.path("below/dir/link")).unwrap();
    Disk::default().remove_all(&mount.path("below")).unwrap();
    assert_eq!([mount.names(""), mount.names("volume")], ["data link volume", "dir file"]);
}
