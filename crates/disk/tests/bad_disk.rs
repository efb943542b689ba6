//! The simulated faults do what they say.

use forkwood_disk::{Harm, Moment, PAGE_BYTES, Simulator, WriteFault};
use std::fs;
use tempfile::tempdir;

fn pages(fills: &[u8]) -> Vec<u8> {
    fills.iter().flat_map(|&fill| [fill; PAGE_BYTES]).collect()
}

#[test]
fn a_spoiled_write_shows_only_once_the_cache_is_dropped() {
    for (fault, left) in [(WriteFault::Lost, [1, 2, 3]), (WriteFault::Misdirected(1), [1, 2, 9])] {
        let dir = tempdir().unwrap();
        let simulator = Simulator::new(dir.path()).unwrap();
        let file = simulator.disk().create(&dir.path().join("file")).unwrap();
        simulator.spoil_write_after(1, fault);
        file.write_at(&pages(&[1, 2, 3]), 0).unwrap();
        file.write_at(&pages(&[9]), PAGE_BYTES as u64).unwrap();
        file.sync().unwrap();
        let map = file.map().unwrap();
        assert!(*map == pages(&[1, 9, 3]));
        simulator.drop_cache().unwrap();
        assert!(*map == pages(&left), "{fault:?}");
    }
}

#[test]
fn each_harm_changes_only_its_target() {
    for harm in Harm::ALL {
        let dir = tempdir().unwrap();
        let (target, other) = (dir.path().join("target"), dir.path().join("other"));
        fs::write(&target, pages(&[1, 2])).unwrap();
        fs::write(&other, pages(&[3])).unwrap();
        let earlier = Moment::capture(dir.path()).unwrap();
        fs::write(&target, pages(&[1, 4])).unwrap();
        fs::write(&other, pages(&[5])).unwrap();
        assert!(earlier.inflict(harm, 1, |path| path == target).unwrap().is_some());
        let left = fs::read(&target).ok();
        match harm {
            Harm::StalePage | Harm::OlderFile | Harm::MixedFiles => {
                assert!(left == Some(pages(&[1, 2])), "{harm:?}");
            }
            Harm::MisplacedPage => {
                let possible = [[5, 4], [4, 4], [1, 5], [1, 1]];
                assert!(possible.iter().any(|fills| left == Some(pages(fills))));
            }
            Harm::MissingFile => assert!(left.is_none()),
            Harm::TruncatedFile => assert!(left.unwrap().len() < 2 * PAGE_BYTES),
        }
        assert!(fs::read(&other).unwrap() == pages(&[5]));
    }
}

/// As when the disk is out of inodes. A reserve is refilled all the time, so its end is no bound.
#[test]
fn a_change_that_room_does_not_help_fails_after_a_few_tries() {
    let dir = tempfile::tempdir().unwrap();
    let simulator = Simulator::new(dir.path()).unwrap();
    let disk = simulator.disk();
    let reserve = disk.reserve(dir.path()).unwrap();
    reserve.grow_to(8 << 20).unwrap();
    simulator.set_full(true);
    let before = simulator.calls();
    let refusal = disk.create(&dir.path().join("new")).unwrap_err();
    assert_eq!(refusal.kind(), std::io::ErrorKind::StorageFull);
    let tries = simulator.calls() - before;
    assert!(tries <= 33, "it was tried {tries} times");
}
