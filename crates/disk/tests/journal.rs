//! A journal keeps every synced record through power cuts, and reports damage.

use forkwood_disk::{Disk, Journal, Simulator};
use std::{fs, io, path::Path};
use tempfile::tempdir;

fn open(disk: &Disk, dir: &Path) -> io::Result<(Journal, Vec<Vec<u8>>)> {
    Journal::open(disk, &dir.join("journal"), *b"test-log", 1)
}

fn record(number: usize) -> Vec<u8> {
    vec![number as u8; number * 331 % 1500]
}

#[test]
fn a_power_cut_leaves_a_prefix_with_every_synced_record() {
    for seed in 0..400 {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let simulator = Simulator::new(dir.path()).unwrap();
        simulator.cut_power_after(seed % 50);
        let mut synced = 0;
        let mut run = || -> io::Result<()> {
            let (mut journal, _) = open(&simulator.disk(), dir.path())?;
            for number in 0.. {
                journal.append(&record(number))?;
                if number % 4 == 3 {
                    journal.sync()?;
                    synced = number + 1;
                }
            }
            Ok(())
        };
        assert!(run().is_err());
        simulator.crash_image(image.path(), seed).unwrap();
        let (_, records) = open(&Disk::default(), image.path()).unwrap();
        assert!(records.len() >= synced, "seed {seed}");
        assert_eq!(records, (0..records.len()).map(record).collect::<Vec<_>>(), "seed {seed}");
    }
}

#[test]
fn a_flipped_bit_in_any_synced_byte_is_reported() {
    let (disk, dir) = (Disk::default(), tempdir().unwrap());
    let (mut journal, _) = open(&disk, dir.path()).unwrap();
    (0..2).for_each(|number| journal.append(&record(number)).unwrap());
    journal.sync().unwrap();
    let path = dir.path().join("journal");
    let bytes = fs::read(&path).unwrap();
    for offset in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 4;
        fs::write(&path, damaged).unwrap();
        assert_eq!(open(&disk, dir.path()).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}

#[test]
fn a_full_disk_refuses_appends_until_space_returns() {
    let dir = tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let (mut journal, _) = open(&simulator.disk(), dir.path()).unwrap();
    simulator.set_full(true);
    assert_eq!(journal.append(b"refused").unwrap_err().kind(), io::ErrorKind::StorageFull);
    simulator.set_full(false);
    journal.append(b"kept").unwrap();
    journal.sync().unwrap();
    assert_eq!(open(&simulator.disk(), dir.path()).unwrap().1, [b"kept"]);
}

#[test]
fn no_sync_succeeds_after_one_has_failed() {
    let dir = tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let (mut journal, _) = open(&simulator.disk(), dir.path()).unwrap();
    journal.append(b"lost").unwrap();
    simulator.fail_next_sync();
    assert!(journal.sync().is_err());
    assert!(journal.sync().is_err());
    assert!(journal.append(b"later").is_err());
}

#[test]
fn a_journal_with_nothing_to_sync_fails_once_another_sync_on_its_disk_has() {
    let dir = tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let disk = simulator.disk();
    let [mut idle, mut busy] = ["idle", "busy"]
        .map(|name| Journal::open(&disk, &dir.path().join(name), *b"test-log", 1).unwrap().0);
    idle.sync().unwrap();
    busy.append(b"lost").unwrap();
    simulator.fail_next_sync();
    assert!(busy.sync().is_err());
    assert!(idle.sync().is_err());
}

#[test]
fn records_whose_sync_failed_are_saved_by_the_next_start() {
    for resumes in [false, true] {
        let (dir, image) = (tempdir().unwrap(), tempdir().unwrap());
        let (simulator, path) = (Simulator::new(dir.path()).unwrap(), dir.path().join("journal"));
        let (mut journal, _) = open(&simulator.disk(), dir.path()).unwrap();
        (0..9).for_each(|number| journal.append(&record(number)).unwrap());
        simulator.fail_next_sync();
        assert!(journal.sync().is_err());

        let offset = if resumes { journal.bytes() } else { 0 };
        journal = Journal::resume(&simulator.disk(), &path, *b"test-log", 1, offset).unwrap();
        journal.append(&record(9)).and_then(|()| journal.sync()).unwrap();
        simulator.crash_image(image.path(), 0).unwrap();
        let (_, records) = open(&Disk::default(), image.path()).unwrap();
        assert_eq!(records, Vec::from_iter((0..10).map(record)));
    }
}

#[test]
fn no_part_of_another_journal_passes() {
    let (disk, dir) = (Disk::default(), tempdir().unwrap());
    let write = |name: &str| {
        let path = dir.path().join(name);
        let (mut journal, _) = Journal::open(&disk, &path, *b"test-log", 1).unwrap();
        let header_bytes = journal.bytes() as usize;
        journal.append(&record(1)).and_then(|()| journal.sync()).unwrap();
        (fs::read(path).unwrap(), header_bytes)
    };
    let ((own, header_bytes), (other, _)) = (write("journal"), write("other"));
    for mixed in [[&own[..header_bytes], &other[header_bytes..]].concat(), other] {
        fs::write(dir.path().join("journal"), mixed).unwrap();
        assert_eq!(open(&disk, dir.path()).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
}

#[test]
fn a_read_only_disk_shows_a_journal_without_its_torn_tail_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("journal");
    let (mut journal, _) = Journal::open(&Disk::default(), &path, *b"TESTTEST", 1).unwrap();
    journal.append(b"whole").unwrap();
    journal.sync().unwrap();
    let torn = [std::fs::read(&path).unwrap(), b"torn".to_vec()].concat();
    std::fs::write(&path, &torn).unwrap();

    let (mut journal, records) = Journal::open(&Disk::read_only(), &path, *b"TESTTEST", 1).unwrap();
    assert_eq!(records, [b"whole"]);
    assert_eq!(journal.snapshot().unwrap().len(), torn.len() - 4);
    assert!(journal.append(b"more").is_err());
    assert_eq!(std::fs::read(&path).unwrap(), torn);
}

#[test]
fn a_synced_journal_opens_on_a_disk_that_has_no_room_even_to_overwrite() {
    let dir = tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let (mut journal, _) = open(&simulator.disk(), dir.path()).unwrap();
    journal.append(&record(1)).and_then(|()| journal.sync()).unwrap();
    simulator.set_capacity(0);
    simulator.enforce_capacity();
    let (mut journal, records) = open(&simulator.disk(), dir.path()).unwrap();
    assert_eq!(records, [record(1)]);
    journal.snapshot().unwrap();
    assert_eq!(journal.append(&record(2)).unwrap_err().kind(), io::ErrorKind::StorageFull);
    simulator.set_capacity(1 << 20);
    journal.append(&record(3)).and_then(|()| journal.sync()).unwrap();
    assert_eq!(open(&simulator.disk(), dir.path()).unwrap().1, [record(1), record(3)]);
}

#[test]
fn an_earlier_program_never_meets_a_later_versions_record() {
    let dir = tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let later =
        |disk: &Disk, dir: &Path| Journal::open(disk, &dir.join("journal"), *b"test-log", 2);
    let (mut journal, _) = open(&simulator.disk(), dir.path()).unwrap();
    journal.append(&record(2)).and_then(|()| journal.sync()).unwrap();
    later(&simulator.disk(), dir.path()).unwrap().0.append(&record(1)).unwrap();
    for seed in 0..20 {
        let image = tempdir().unwrap();
        simulator.crash_image(image.path(), seed).unwrap();
        let refusal = open(&Disk::default(), image.path()).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::Unsupported);
        assert_eq!(later(&Disk::default(), image.path()).unwrap().1[0], record(2));
    }
}
