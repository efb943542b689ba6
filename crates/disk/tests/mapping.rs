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

#[test]
fn a_page_that_cannot_be_read_shows_zeros_until_the_file_is_written() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let file = disk.create(&dir.path().join("layer")).unwrap();
    file.write_at(&[7; 20_000], 0).unwrap();
    let map = file.map().unwrap();
    file.set_len(4096).unwrap();
    assert_eq!((map[4095], map[19_999]), (7, 0));
    assert!(map.has_unreadable_pages());

    file.write_at(&[8; 15_904], 4096).unwrap();
    assert_eq!((map[4095], map[19_999]), (7, 8));
    assert!(!map.has_unreadable_pages());
}

#[test]
#[cfg(target_os = "linux")]
fn resident_mappings_stay_within_their_budget_and_give_it_back() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::default().with_resident_bytes(30_000));
    let file = disk.create(&dir.path().join("nodes")).unwrap();
    file.write_at(&[7; 20_000], 0).unwrap();
    let map = file.map_growing(None).unwrap();
    file.keep_resident(&map);
    file.keep_resident(&map);
    assert_eq!(disk.resident_bytes_left(), 10_000);

    file.write_at(&[7; 20_000], 20_000).unwrap();
    let grown = file.map_growing(Some(&map)).unwrap();
    file.keep_resident(&grown);
    assert_eq!((disk.resident_bytes_left(), &grown[..]), (0, &[7; 40_000][..]));
    drop((map, grown));
    assert_eq!(disk.resident_bytes_left(), 30_000);
}

#[test]
#[cfg(target_os = "linux")]
fn resident_mappings_follow_a_new_budget() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::default());
    let maps = ["upper", "lower"].map(|name| {
        let file = disk.create(&dir.path().join(name)).unwrap();
        file.write_at(&[7; 32 << 10], 0).unwrap();
        let map = file.map_growing(None).unwrap();
        file.keep_resident(&map);
        map
    });
    let locked_by_the_kernel_kib = || {
        let all = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let own = all.split(dir.path().to_str().unwrap()).skip(1);
        let locked = own.filter_map(|it| it.split_once("\nLocked:")?.1.split_whitespace().next());
        locked.map(|kib| kib.parse::<u64>().unwrap()).sum::<u64>()
    };
    for (budget_kib, locked_kib) in [(48, 48), (100, 64), (16, 16), (0, 0), (40, 40)] {
        disk.set_resident_bytes(budget_kib << 10);
        maps.iter().for_each(|map| while map.load_resident() {});
        assert_eq!(
            (disk.locked_bytes() >> 10, locked_by_the_kernel_kib()),
            (locked_kib, locked_kib)
        );
    }
}

#[test]
#[cfg(target_os = "linux")]
fn the_locked_pages_are_loaded_once_and_then_need_no_wait() {
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = Disk::default().with_resident_bytes(3 << 20);
    let file = disk.create(&dir.path().join("index")).unwrap();
    file.write_at(&vec![7; 4 << 20], 0).and_then(|()| file.sync()).unwrap();
    file.drop_cached_pages();
    let map = file.map().unwrap().scattered();
    assert!(!map.load_resident(), "nothing is locked yet");
    file.keep_resident(&map);
    assert_eq!([(); 3].map(|()| map.load_resident()), [true, true, false]);
    file.drop_cached_pages();
    assert!(forkwood_disk::Prefetch::new().want_if_warm(&map, 0..3 << 20));
}

#[test]
#[cfg(target_os = "linux")]
fn ranges_are_locked_once_and_only_from_what_the_budget_can_spare() {
    let (dir, disk) = (tempfile::tempdir().unwrap(), Disk::default().with_resident_bytes(1 << 20));
    let file = disk.create(&dir.path().join("layer")).unwrap();
    file.write_at(&vec![7; 1 << 20], 0).unwrap();
    let (map, ranges) = (file.map().unwrap(), [10..20, (1 << 20) - 10..1 << 20]);
    disk.keep_ranges_resident(&map, &ranges, 800 << 10);
    assert_eq!(disk.resident_bytes_left(), 1 << 20);
    for _ in 0..2 {
        disk.keep_ranges_resident(&map, &ranges, 0);
        assert_eq!(disk.resident_bytes_left(), 768 << 10);
    }
    drop(map);
    assert_eq!(disk.resident_bytes_left(), 1 << 20);
}
