//! The archives that a restored cluster was founded with. A founder keeps them until the log has them.
//!
//! They are no part of the founding state, so founders need not agree on them.

use crate::ReplicaConfig;
use forkwood_trees::{Code, Result, ServerId};
use std::{collections::BTreeMap, io::ErrorKind};

const FILE: &str = "first-archives.json";

/// It blocks, as do the others.
pub fn save(config: &ReplicaConfig) -> Result<()> {
    let archives = &config.first_holders.archives;
    if archives.is_empty() {
        return Ok(());
    }
    let json = serde_json::to_vec(archives).expect("it is plain data");
    Ok(config.store.disk.write_atomic(&config.data_dir.join(FILE), &json)?)
}

pub fn read(config: &ReplicaConfig) -> Result<BTreeMap<ServerId, String>> {
    let path = config.data_dir.join(FILE);
    match config.store.disk.read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
        json => serde_json::from_slice(&json?).map_err(|error| {
            Code::Corrupt.because(format!(
                "{} is damaged ({error}); start the archives, and delete it",
                path.display()
            ))
        }),
    }
}

pub fn remove(config: &ReplicaConfig) -> Result<()> {
    Ok(config.store.disk.remove_all(&config.data_dir.join(FILE))?)
}
