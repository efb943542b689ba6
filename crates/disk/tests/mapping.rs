//! A mapping outlives whatever becomes of its file's name.

use forkwood_disk::Disk;

#[test]
fn a_mapping_stays_readable_when_its_name_is_created_again() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let path = dir.path().join("layer");
    let file = disk.create(&path).unwrap();
    file.write_at(&[7; 20_000], 0).unwrap();
    let map = file.map().unwrap();
    assert!(disk.create(&path).unwrap().is_empty().unwrap());
    assert_eq!(*map, [7; 20_000]);
}
