//! The archives that a restored cluster was founded with. A founder keeps them until the log has them.
//!
//! They are no part of the founding state, so founders need not agree on them.

use crate::ReplicaConfig;
use forkwood_trees::{Code, Result, ServerId};
use std::{collections::BTreeMap, io::ErrorKind};

pub const FILE: &str = "first-archives.json";

/// It blocks, as do the others.
pub fn save(config: &ReplicaConfig) -> Result<()> {
    let archives = &config.first_holders.archives;
    if archives.is_empty() {
        return Ok(());
    }
    let json = serde_json::to_vec(archives).expect("it is plain data");
    Ok(config.store.disk.write_note(&config.data_dir.join(FILE), &json)?)
}

pub fn read(config: &ReplicaConfig) -> Result<BTreeMap<ServerId, String>> {
    let path = config.data_dir.join(FILE);
    let damaged = || {
        let path = path.display();
        Code::Corrupt.because(format!("{path} is damaged; start the archives, and delete it"))
    };
    match config.store.disk.read_note(&path) {
        Err(error) if error.kind() == ErrorKind::InvalidData => Err(damaged()),
        json => json?.map_or(Ok(BTreeMap::new()), |json| {
            serde_json::from_slice(&json).map_err(|_| damaged())
        }),
    }
}

pub fn remove(config: &ReplicaConfig) -> Result<()> {
    Ok(config.store.disk.remove_all(&config.data_dir.join(FILE))?)
}
