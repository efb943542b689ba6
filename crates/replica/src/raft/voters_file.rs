//! The newest voters that this server has applied, in a file outside its data directory.
//!
//! Once a cluster has grown or replaced its voters, all the members of an earlier set can have old
//! disks at once. Nothing on those disks then shows that their time is over.

use crate::{ReplicaConfig, codec, consensus::Voters};
use forkwood_disk::Disk;
use forkwood_trees::{Code, Result};
use std::io;

/// No voters if there is no file, or if it is another cluster's. It blocks.
pub fn read(config: &ReplicaConfig) -> Result<Voters> {
    let bytes = match std::fs::read(&config.voters_file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Voters::default()),
        read => read?,
    };
    let checked = bytes.split_first_chunk().filter(|(sum, body)| blake3::hash(body) == **sum);
    let (_, body) = checked.ok_or_else(|| Code::Corrupt.because("it fails its checksum"))?;
    let (cluster, voters): (String, Voters) = codec::decode("the voters", body)?;
    Ok(if cluster == config.cluster { voters } else { Voters::default() })
}

/// It blocks.
pub fn write(config: &ReplicaConfig, voters: &Voters) -> io::Result<()> {
    let body = codec::encode(&(&config.cluster, voters));
    let bytes = [blake3::hash(&body).as_bytes(), &body[..]].concat();
    Disk::default().write_atomic(&config.voters_file, &bytes)
}
