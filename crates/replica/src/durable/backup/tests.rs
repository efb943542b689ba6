use super::*;
use crate::schema::consensus::{Leadership, LogId};
use crate::schema::position::Position;
use forkwood_disk::{Disk, Simulator};
use forkwood_trees::{Header, ServerId};
use std::path::Path;

const ENTRIES: u64 = 24;

fn id(index: u64) -> LogId {
    LogId::new(Leadership { term: 1, node_id: ServerId(1) }, index)
}

fn stamp() -> Vec<u8> {
    let mut position = Position::default();
    (position.last, position.cluster, position.founding) = (Some(id(0)), "c".into(), vec![7; 16]);
    position.stamp()
}

/// Adds what the log asks for, in pairs, and counts the entries that are durable.
fn fill(disk: Disk, dir: &Path, durable: &mut u64) -> Result<()> {
    let mut log = BackupLog::open(disk, dir, &stamp(), "c")?;
    let (number, parent, height, trees, metadata) = Default::default();
    let copied = Header { number, parent, height, trees, metadata };
    while let BackupRequest::Entries { founding, from: from @ ..=ENTRIES, .. } =
        log.request(&copied)
    {
        let last = ENTRIES.min(from + 1);
        let decided = |index| Decided {
            founding: founding.clone(),
            entry: Entry { log_id: id(index), payload: openraft::EntryPayload::Blank },
            block: None,
        };
        let entries = (from..=last).map(decided).collect();
        log.append(&Batch { entries, version: <_>::default(), keeps_up: true, is_current: true })?;
        *durable = last;
    }
    Ok(())
}

#[test]
fn a_power_cut_at_any_point_loses_no_durable_entry_and_leaves_a_log_that_goes_on() {
    for calls in 0.. {
        let [dir, image] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let (simulator, mut durable) = (Simulator::new(dir.path()).unwrap(), 0);
        simulator.cut_power_after(calls);
        if fill(simulator.disk(), dir.path(), &mut durable).is_ok() {
            assert!(segments::Segments::of(dir.path()).unwrap().firsts.len() > 3);
            break;
        }
        simulator.crash_image(image.path(), calls).unwrap();
        let entries = || LoggedBlocks::of(image.path(), &stamp()).unwrap().entries();
        assert!(entries() >= durable, "{calls} calls");
        fill(Simulator::new(image.path()).unwrap().disk(), image.path(), &mut durable).unwrap();
        assert_eq!(entries(), ENTRIES, "{calls} calls");
    }
}
