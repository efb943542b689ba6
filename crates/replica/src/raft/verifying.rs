//! Checks the files that a stopped server has beside its store.

use super::{RECEIPTS, files::RECEIPT_KEY, voters_file};
use crate::durable::{backup::FOLLOWED, first_archives, log};
use forkwood_disk::Disk;
use forkwood_store::RAFT;
use forkwood_trees::Result;
use std::path::{Path, PathBuf};

/// The small files that a server or a followed backup may have beside its store.
pub fn notes_in(dir: &Path) -> [PathBuf; 5] {
    let [key, recorded] = [RECEIPT_KEY, log::RECORDED].map(|name| dir.join(RAFT).join(name));
    [key, recorded, dir.join(RECEIPTS), dir.join(first_archives::FILE), dir.join(FOLLOWED)]
}

/// Checks every record of a voter's log, and each small file that a start reads. A data directory
/// that has none of them passes.
pub fn verify_log(data_dir: &Path) -> Result<()> {
    let (disk, raft) = (Disk::read_only(), data_dir.join(RAFT));
    if let Some(path) = log::place_in(data_dir)? {
        log::verify(&Disk::default(), &path)?;
    }
    for note in notes_in(data_dir) {
        disk.read_note(&note)?;
    }
    let mark = disk.read_note(&raft.join(log::RECORDED))?;
    mark.map_or(Ok(()), |mark| voters_file::verify(&mark, data_dir))
}
