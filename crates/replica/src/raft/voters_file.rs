//! The newest voters that this server knows to be committed, and how far its log has got, in a
//! file outside its data directory.
//!
//! Once a cluster has grown or replaced its voters, all the members of an earlier set can have old
//! disks at once. Nothing on those disks then shows that their time is over.

use super::Files;
use crate::{
    ReplicaConfig, Role,
    schema::{
        codec,
        config::resolved,
        consensus::{LogId, Voters},
    },
};
use forkwood_disk::Disk;
use forkwood_trees::{Code, Error, Result, ServerId};
use std::{
    cmp::max_by_key,
    ffi::OsString,
    io,
    os::unix::ffi::OsStringExt,
    path::{Path, PathBuf},
};

#[derive(Clone, Default, PartialEq)]
pub struct Recorded {
    pub voters: Voters,
    /// A committed entry that the log has synced. A log that ends before it is an old one.
    pub reached: Option<LogId>,
}

impl Recorded {
    fn newest(self, other: Self) -> Self {
        let voters = max_by_key(self.voters, other.voters, |it| *it.log_id());
        Self { voters, reached: self.reached.max(other.reached) }
    }
}

/// Nothing, if this data directory has never had a file. If the config gives the file a new place,
/// it is moved there. It blocks.
pub fn read(config: &ReplicaConfig, files: &Files) -> Result<Recorded> {
    let (own, mark) = (read_at(&config.voters_file, config)?, files.recorded_mark()?);
    let last = mark.as_deref().and_then(|mark| marked_place(mark, config));
    let here = resolved(&config.voters_file)?;
    // The file is lost if it is not where it was last written, whatever older one lies elsewhere.
    let earlier = last.or_else(|| config.former_voters_file.clone());
    let earlier = earlier.filter(|place| resolved(place).is_ok_and(|place| place != here));
    let left = match (earlier.as_ref().map(|place| read_at(place, config)), &own) {
        (Some(Err(error)), None) => return Err(error),
        (left, _) => left.and_then(|it| it.ok().flatten()),
    };
    let (Some(left), Some(from)) = (left, earlier) else {
        let lost = || Code::Corrupt.because("it is missing, or another cluster's");
        return own.or(mark.is_none().then(Recorded::default)).ok_or_else(lost);
    };
    let newest = left.newest(own.unwrap_or_default());
    let moved = write(config, files, &newest).and_then(|()| std::fs::remove_file(&from));
    let (from, to) = (from.display(), config.voters_file.display());
    match moved {
        Ok(()) => tracing::info!(%from, %to, "moved the voters file"),
        Err(error) => tracing::warn!(%from, %to, %error, "the former voters file stays"),
    }
    Ok(newest)
}

/// `None` if there is no file of this cluster.
fn read_at(place: &Path, config: &ReplicaConfig) -> Result<Option<Recorded>> {
    let bytes = match std::fs::read(place) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        read => read?,
    };
    let (cluster, recorded) = decode(&bytes)?;
    Ok((cluster == config.cluster).then_some(recorded))
}

/// Whether this voter may have run in this cluster, and the file that says so. A damaged one may
/// have. It blocks.
pub fn witness_of_a_run(config: &ReplicaConfig) -> Result<Option<&PathBuf>> {
    for place in [&config.voters_file].into_iter().chain(&config.former_voters_file) {
        match read_at(place, config) {
            Ok(None) => {}
            Err(error) if error.code != Code::Corrupt => {
                return Err(error.code.because(format!("{}: {}", place.display(), error.message)));
            }
            _ => return Ok(Some(place)),
        }
    }
    Ok(None)
}

/// The newest voters that any of these files has, with the servers that are being added to them.
/// Empty if none can be read. It blocks.
pub fn newest_voters(places: impl IntoIterator<Item = PathBuf>) -> Vec<ServerId> {
    let read = |place| Some(decode(&std::fs::read(place).ok()?).ok()?.1);
    let newest = places.into_iter().filter_map(read).fold(Recorded::default(), Recorded::newest);
    newest.voters.nodes().map(|(id, _)| *id).collect()
}

/// Notes in the data directory where the file is, if it is at its place. It blocks.
pub fn note_place(config: &ReplicaConfig, files: &Files) -> io::Result<()> {
    // With the server's id and as a relative path, so that no copy of the data leads to this file.
    let way = pathdiff::diff_paths(resolved(&config.voters_file)?, resolved(&config.data_dir)?);
    let way = way.expect("both paths are absolute").into_os_string().into_vec();
    match config.voters_file.try_exists()? {
        true => files.mark_recorded(&codec::encode(&(config.id, way))),
        false => Ok(()),
    }
}

/// Writes the voter's small files again if they are damaged or gone. It blocks.
pub fn mend_small_files(config: &ReplicaConfig, files: &Files, last: &Recorded) -> io::Result<()> {
    if read_at(&config.voters_file, config).is_err_and(|error| error.code == Code::Corrupt) {
        write(config, files, last)?;
    }
    let _locked = config.store.claim.upgrade().ok_or(io::ErrorKind::Interrupted)?;
    let _turn = files.recording.lock();
    files.mend_receipt_key().and(note_place(config, files))
}

fn marked_place(mark: &[u8], config: &ReplicaConfig) -> Option<PathBuf> {
    let (id, place) = decode_mark(mark, &config.data_dir)?;
    (id == config.id).then_some(place)
}

fn decode_mark(mark: &[u8], data_dir: &Path) -> Option<(ServerId, PathBuf)> {
    let (id, way) = codec::decode("the mark", mark).ok()?;
    Some((id, data_dir.join(OsString::from_vec(way))))
}

/// Checks the file that `mark` leads to. A copy of a data directory leads to none.
pub(super) fn verify(mark: &[u8], data_dir: &Path) -> Result<()> {
    let Some((_, place)) = decode_mark(mark, data_dir) else { return Ok(()) };
    if !place.try_exists()? {
        return Ok(());
    }
    let named = |error: Error| {
        error.code.because(format!("the voters file {}: {}", place.display(), error.message))
    };
    decode(&std::fs::read(&place)?).map(drop).map_err(named)
}

fn decode(bytes: &[u8]) -> Result<(String, Recorded)> {
    let checked = bytes.split_first_chunk().filter(|(sum, body)| blake3::hash(body) == **sum);
    let (_, mut body) = checked.ok_or_else(|| Code::Corrupt.because("it fails its checksum"))?;
    let (cluster, voters) = codec::take("the voters", &mut body)?;
    // A file of version 0.3.0 ends with one number instead, which is too short for an entry.
    let reached = codec::decode("the entry", body).unwrap_or_default();
    Ok((cluster, Recorded { voters, reached }))
}

/// Refuses a voter whose file's place is taken by another cluster's, which may still need it. It
/// blocks.
pub fn check_voters_file(config: &ReplicaConfig) -> Result<()> {
    let present = std::fs::read(&config.voters_file).ok().and_then(|bytes| decode(&bytes).ok());
    match present {
        Some((other, _)) if other != config.cluster && config.me()?.role == Role::Voter => {
            Err(Code::InvalidArgument.because(format!(
                "the voters file {} belongs to the cluster `{other}`. Set another `voters_file`, or \
                 move this one aside together with that cluster's data",
                config.voters_file.display()
            )))
        }
        _ => Ok(()),
    }
}

/// It replaces a damaged file, but not another cluster's. It blocks.
pub fn write(config: &ReplicaConfig, files: &Files, recorded: &Recorded) -> io::Result<()> {
    // A write that outlived its replica could replace the file of the next one in this process.
    let _locked = config.store.claim.upgrade().ok_or(io::ErrorKind::Interrupted)?;
    let _turn = files.recording.lock();
    check_voters_file(config).map_err(io::Error::other)?;
    let body = codec::encode(&(&config.cluster, &recorded.voters, recorded.reached));
    let bytes = [blake3::hash(&body).as_bytes(), &body[..]].concat();
    Disk::default().write_atomic(&config.voters_file, &bytes)?;
    note_place(config, files)
}
