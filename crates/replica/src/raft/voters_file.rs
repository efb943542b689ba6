//! The newest voters that this server knows to be committed, and how far its log has got, in a
//! file outside its data directory.
//!
//! Once a cluster has grown or replaced its voters, all the members of an earlier set can have old
//! disks at once. Nothing on those disks then shows that their time is over.

use super::Files;
use crate::{
    ReplicaConfig, codec,
    consensus::{LogId, Voters},
};
use forkwood_disk::Disk;
use forkwood_trees::{Code, Result};
use std::io;

#[derive(Clone, Default, PartialEq)]
pub struct Recorded {
    pub voters: Voters,
    /// A committed entry that the log has synced. A log that ends before it is an old one.
    pub reached: Option<LogId>,
}

/// Nothing, if this data directory has never had a file. It blocks.
pub fn read(config: &ReplicaConfig, files: &Files) -> Result<Recorded> {
    let absent = || match files.has_recorded()? {
        true => Err(Code::Corrupt.because("it is missing, or another cluster's")),
        false => Ok(Default::default()),
    };
    let bytes = match std::fs::read(&config.voters_file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return absent(),
        read => read?,
    };
    let (cluster, recorded) = decode(&bytes)?;
    if cluster == config.cluster { Ok(recorded) } else { absent() }
}

/// Whether this voter may have run in this cluster. A damaged file may have said so. It blocks.
pub fn shows_a_run(config: &ReplicaConfig) -> io::Result<bool> {
    match std::fs::read(&config.voters_file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        read => Ok(decode(&read?).ok().is_none_or(|(cluster, ..)| cluster == config.cluster)),
    }
}

fn decode(bytes: &[u8]) -> Result<(String, Recorded)> {
    let checked = bytes.split_first_chunk().filter(|(sum, body)| blake3::hash(body) == **sum);
    let (_, mut body) = checked.ok_or_else(|| Code::Corrupt.because("it fails its checksum"))?;
    let (cluster, voters) = codec::take("the voters", &mut body)?;
    // A file of version 0.3.0 ends with one number instead, which is too short for an entry.
    let reached = codec::decode("the entry", body).unwrap_or_default();
    Ok((cluster, Recorded { voters, reached }))
}

/// It replaces a damaged file, but not another cluster's. It blocks.
pub fn write(config: &ReplicaConfig, files: &Files, recorded: &Recorded) -> io::Result<()> {
    // A write that outlived its replica could replace the file of the next one in this process.
    let _locked = config.store.claim.upgrade().ok_or(io::ErrorKind::Interrupted)?;
    let present = std::fs::read(&config.voters_file).ok().and_then(|bytes| decode(&bytes).ok());
    if let Some((other, ..)) = present.filter(|(cluster, ..)| *cluster != config.cluster) {
        return Err(io::Error::other(format!(
            "it belongs to the cluster `{other}`; set another `voters_file`, or delete it if that \
             cluster is gone"
        )));
    }
    let body = codec::encode(&(&config.cluster, &recorded.voters, recorded.reached));
    let bytes = [blake3::hash(&body).as_bytes(), &body[..]].concat();
    Disk::default().write_atomic(&config.voters_file, &bytes)?;
    files.mark_recorded()
}
