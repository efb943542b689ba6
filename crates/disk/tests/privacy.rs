//! Reading a state takes a certificate, so its files and backups are closed to other users.

use forkwood_disk::Disk;
use std::os::unix::fs::PermissionsExt;

#[test]
fn only_its_owner_can_read_a_file() {
    let dir = tempfile::tempdir().unwrap();
    let file = Disk::default().create(&dir.path().join("layer")).unwrap();
    assert_eq!(file.path().metadata().unwrap().permissions().mode() & 0o777, 0o600);
}
