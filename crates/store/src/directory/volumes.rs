//! Ties `base/` and `layers/` to their directory, since either may be mounted or unmounted at any
//! time. All three have an empty file of one name, from before anything else is written.
//!
//! The name is random, and a server adds one that stands for its cluster and its id: it must heal from
//! any older disk of its own, also one from before its last emptying. Each tie has a spare, so that
//! one lost file does not make a volume a stranger's.

use super::{BASE, CHAIN, INCOMING, SERVER_MARKER, entries};
use crate::base::{PartId, holdings::HOLDS, index::KEYS};
use crate::layer::files::LAYERS;
use crate::names::{TIE, is_among_layers, is_tie};
use forkwood_disk::Disk;
use forkwood_trees::{Code, Error, Result};
use std::path::{Path, PathBuf};

pub(super) const TIED: [&str; 2] = [BASE, LAYERS];
const SPARE: &str = "-spare";

/// A directory's `base/` and `layers/`, as they were found.
pub(crate) struct Volumes {
    dir: PathBuf,
    /// None if an earlier release made the directory.
    ties: Vec<String>,
    /// The tie that it should have, if it is a server's.
    servers_tie: Option<String>,
    volumes: Vec<Volume>,
}

struct Volume {
    name: &'static str,
    path: PathBuf,
    ties: Vec<String>,
    files: Vec<String>,
}

impl Volumes {
    pub fn of(dir: &Path) -> Result<Self> {
        let volume = |name| {
            let path = dir.join(name);
            let (ties, files) = entries(&path)?.into_iter().partition(|it| is_tie(it));
            Ok(Volume { name, path, ties, files })
        };
        let volumes = TIED.into_iter().map(volume).collect::<Result<_>>()?;
        let (ties, files): (_, Vec<_>) = entries(dir)?.into_iter().partition(|it| is_tie(it));
        let server = files.iter().find_map(|name| name.strip_prefix(SERVER_MARKER));
        let servers_tie = server.map(|server| format!("{TIE}{SERVER_MARKER}{server}"));
        Ok(Self { dir: dir.into(), ties, servers_tie, volumes })
    }

    /// Servers that were founded on copies of one store share its random tie, so theirs decide.
    fn is_tied(&self, volume: &Volume) -> bool {
        let is_a_servers = |tie: &String| tie.contains(SERVER_MARKER);
        let by_servers = self.ties.iter().any(is_a_servers) && volume.ties.iter().any(is_a_servers);
        let is_own = |tie: &&String| self.ties.iter().any(|own| main_of(own) == main_of(tie));
        let mut shared = volume.ties.iter().filter(is_own);
        shared.any(|tie| !by_servers || is_a_servers(tie))
    }

    /// Refuses a store with an empty mount point, or another store's volume, in place of its own.
    pub fn check_are_mounted(&self) -> Result<()> {
        if self.ties.is_empty() {
            return Ok(());
        }
        for volume in self.volumes.iter().filter(|it| !self.is_tied(it)) {
            let found = match () {
                () if !volume.ties.is_empty() => "is another store's",
                () if !volume.files.is_empty() => "is another store's, or has lost its ties",
                () if volume.path.exists() => "is empty",
                () => continue,
            };
            return Err(Code::InvalidArgument.because(format!(
                "{} has had a store, but its {}/ {found}. Mount its own volume. If this is its own, \
                 or an empty one in place of a lost one, delete the files `{TIE}*` beside `{CHAIN}`",
                self.dir.display(),
                volume.name
            )));
        }
        Ok(())
    }

    /// Refuses files that the unfinished work in this directory has not written.
    pub fn check_are_own(&self) -> Result<()> {
        for volume in &self.volumes {
            let is_own = |file: &String| self.is_tied(volume) && is_a_stores(volume.name, file);
            if !volume.files.iter().all(is_own) {
                return Err(not_written_here(&volume.path));
            }
        }
        Ok(())
    }

    /// Makes both volumes this directory's. It comes before anything is written to them.
    pub fn tie(&self, disk: &Disk) -> Result<()> {
        let new = || format!("{TIE}{:016x}", rand::random::<u64>());
        let tie = self.servers_tie.as_ref().or(self.ties.first()).cloned().unwrap_or_else(new);
        let tie = main_of(&tie);
        let pair = [tie.to_owned(), format!("{tie}{SPARE}")];
        let lacks = |ties: &[String]| !pair.iter().all(|name| ties.contains(name));
        let put_in = |place: &Path| {
            let mut missing = pair.iter().map(|name| place.join(name)).filter(|it| !it.exists());
            missing.try_for_each(|path| disk.create(&path).map(drop))?;
            disk.sync_dir(place)
        };
        let mut all = self.volumes.iter().map(|volume| &volume.ties).chain([&self.ties]);
        if disk.is_read_only() || !all.any(|ties| lacks(ties)) {
            return Ok(());
        }
        for volume in self.volumes.iter().filter(|volume| lacks(&volume.ties)) {
            // A new one is made aside, or a crash could leave what passes for a mount point.
            let is_new = !volume.path.try_exists()?;
            let draft = self.dir.join(format!("unfinished-{}", volume.name));
            let place = if is_new { &draft } else { &volume.path };
            disk.create_dir(place)?;
            put_in(place)?;
            if is_new {
                disk.rename(&draft, &volume.path)?;
            }
        }
        if !lacks(&self.ties) {
            return Ok(disk.sync_dir(&self.dir)?);
        }
        // An earlier try may have been killed before its sync.
        self.volumes.iter().try_for_each(|volume| disk.sync_dir(&volume.path))?;
        Ok(put_in(&self.dir)?)
    }

    /// For a directory without a store: no volume that an earlier one had there is its own any more.
    pub fn disown(&self, disk: &Disk) -> Result<()> {
        remove(disk, &self.dir, &self.ties)
    }

    /// Deletes what [`Volumes::check_are_own`] has passed, and then the ties.
    pub(super) fn empty(&self, disk: &Disk) -> Result<()> {
        for volume in &self.volumes {
            remove(disk, &volume.path, &volume.files)?;
            remove(disk, &volume.path, &volume.ties)?;
        }
        self.disown(disk)
    }
}

fn main_of(tie: &str) -> &str {
    tie.trim_end_matches(SPARE)
}

/// Whether a store that is being made has such a name in that volume.
fn is_a_stores(volume: &str, name: &str) -> bool {
    match volume {
        BASE => [INCOMING, KEYS, HOLDS].contains(&name) || PartId::is_name(name),
        _ => is_among_layers(name),
    }
}

fn remove(disk: &Disk, dir: &Path, names: &[String]) -> Result<()> {
    names.iter().try_for_each(|name| disk.remove_all(&dir.join(name)))?;
    Ok(if names.is_empty() { Ok(()) } else { disk.sync_dir(dir) }?)
}

pub(super) fn not_written_here(volume: &Path) -> Error {
    Code::InvalidArgument.because(format!(
        "{} has files that this command did not write. Unmount or move them until it has finished",
        volume.display()
    ))
}
