//! A closed fence stops its own user, and no other.

use forkwood_disk::{Disk, Fence};
use std::sync::Arc;

#[test]
fn a_late_sync_of_a_closed_store_does_not_stop_the_disk() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let fence = Arc::new(Fence::default());
    let file = disk.fenced(&fence).create(&dir.path().join("late")).unwrap();
    fence.close();
    file.sync().unwrap_err();
    disk.fenced(&fence).sync_dir(dir.path()).unwrap_err();
    assert_eq!(disk.failure(), None);
    disk.write_atomic(&dir.path().join("next"), b"").unwrap();
}
