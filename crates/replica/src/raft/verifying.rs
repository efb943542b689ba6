//! Checks the files that a stopped server has beside its store.

use super::{RECEIPTS, files::RECEIPT_KEY, voters_file};
use crate::durable::{first_archives, log};
use forkwood_disk::Disk;
use forkwood_store::RAFT;
use forkwood_trees::Result;
use std::path::Path;

/// Checks every record of a voter's log, and each small file that a start reads. A data directory
/// that has none of them passes.
pub fn verify_log(data_dir: &Path) -> Result<()> {
    let (disk, raft) = (Disk::read_only(), data_dir.join(RAFT));
    if let Some(path) = log::place_in(data_dir)? {
        log::verify(&Disk::default(), &path)?;
    }
    for note in
        [raft.join(RECEIPT_KEY), data_dir.join(RECEIPTS), data_dir.join(first_archives::FILE)]
    {
        disk.read_note(&note)?;
    }
    let mark = disk.read_note(&raft.join(log::RECORDED))?;
    mark.map_or(Ok(()), |mark| voters_file::verify(&mark, data_dir))
}
