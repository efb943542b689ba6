//! Whether `base/` and `layers/` are their directory's, since either may be mounted or unmounted at
//! any time. Each has its superblock from before anything else is written there.

use super::{DRAFT, EXTENTS, INCOMING, entries};
use crate::archive::Archive;
use crate::base::{PartId, holdings::HOLDS, index::KEYS};
use crate::names::is_among_layers;
use crate::superblock::{Place, Server, Superblock};
use forkwood_disk::{Disk, is_attached, last_owner, may_exist};
use forkwood_trees::{BlockNumber, Code, Error, Result};
use std::path::{Path, PathBuf};
use std::{os::unix::fs::MetadataExt, time::UNIX_EPOCH};

pub(super) const TIED: [Place; 2] = [Place::Base, Place::Layers];

/// A directory's `base/` and `layers/`, as they were found.
pub struct Volumes {
    dir: PathBuf,
    own: Superblock,
    volumes: Vec<Volume>,
}

struct Volume {
    place: Place,
    path: PathBuf,
    found: Option<Superblock>,
    files: Vec<String>,
}

impl Volumes {
    pub fn of(dir: &Path) -> Result<Self> {
        let volume = |place: Place| {
            let path = place.within(dir);
            let files =
                entries(&path)?.into_iter().filter(|it| !Superblock::has_name(it)).collect();
            Ok(Volume { place, path, found: Superblock::of(dir, place)?, files })
        };
        let volumes = TIED.into_iter().map(volume).collect::<Result<_>>()?;
        Ok(Self { dir: dir.into(), own: Superblock::of_directory(dir)?, volumes })
    }

    /// Between a server's directory and a server's volume the server decides. It must heal from any
    /// older disk of its own, and founders' disks may be copies of one.
    fn is_tied(&self, volume: &Volume) -> bool {
        volume.found.as_ref().is_some_and(|its| match its.server.zip(self.own.server) {
            Some((its, own)) => its == own,
            None => its.disk == self.own.disk,
        })
    }

    /// Those of its own volumes, of its history, and then of the directory, as far as they have any.
    pub fn superblocks(&self) -> Result<Vec<Superblock>> {
        let history =
            Archive::exists(&self.dir)?.then(|| Superblock::of(&self.dir, Place::History));
        let (history, own) =
            (history.transpose()?.flatten(), Superblock::of(&self.dir, Place::Data)?);
        Ok(self.tied().cloned().chain(history).chain(own).collect())
    }

    fn tied(&self) -> impl Iterator<Item = &Superblock> {
        self.volumes.iter().filter(|it| self.is_tied(it)).filter_map(|it| it.found.as_ref())
    }

    fn untied(&self) -> impl Iterator<Item = &Volume> {
        self.volumes.iter().filter(|volume| !self.is_tied(volume) && may_exist(&volume.path))
    }

    /// Whether that volume has files of a store, and nothing shows them to be this directory's.
    pub fn is_in_doubt(&self, place: Place) -> bool {
        self.untied().any(|it| it.place == place && it.files.iter().any(|file| file != INCOMING))
    }

    pub(crate) fn are_in_doubt(&self) -> bool {
        TIED.into_iter().any(|place| self.is_in_doubt(place))
    }

    /// Refuses a store with an empty mount point, or another store's volume, in place of its own.
    pub(crate) fn check_are_mounted(&self) -> Result<()> {
        for volume in self.untied() {
            let found = match (&volume.found, volume.files.is_empty()) {
                (Some(_), false) => "is another store's",
                _ if !self.own.has_volumes => continue,
                (Some(_), true) => "is another store's",
                (None, false) => "is another store's, or has lost its superblock",
                (None, true) => "is empty",
            };
            return Err(self.refusal(&format!(
                "has had a store, but its {}/ {found}. Mount its own volume. If this is its own, or \
                 an empty one in place of a lost one",
                volume.place.name()
            )));
        }
        Ok(())
    }

    /// For a store that cannot be used as it is, because of `fault`. Only a superblock can then tell
    /// damage, which may be repaired or replaced, from another store's volume.
    pub fn check_are_tied(&self, fault: &Error) -> Result<()> {
        let why = format!(
            "is damaged, or its base/ or layers/ is another store's: {}. Mount its own volumes. If \
             these are its own, and a server is to repair or replace them",
            fault.message
        );
        let refusal = Error { code: fault.code, ..self.refusal(&why) };
        if self.are_in_doubt() { Err(refusal) } else { Ok(()) }
    }

    /// The way out of each is the operator's word.
    pub(crate) fn refusal(&self, why: &str) -> Error {
        let dir = self.dir.display();
        let message = format!("{dir} {why}, run `forkwood adopt --volumes --data {dir}`");
        Code::InvalidArgument.because(message)
    }

    /// For a directory that is no server's: refuses a server's volume, and a link or a mount that
    /// another directory may still use, and notes this one as the user of any other. `take` comes
    /// between the two.
    ///
    /// A copy has every file of its original, and in another container even its path. But it is
    /// another directory to the file system. A server notes nothing: a copy of its directory is an
    /// older disk of its own.
    pub(super) fn take(&self, disk: &Disk, take: impl FnOnce() -> Result<()>) -> Result<()> {
        let (own, mut passes) = (user_name(&self.dir)?, false);
        for Volume { place, path, found, .. } in &self.volumes {
            // Its disk is still that of every copy from before the founding.
            if let Some(Server { id, .. }) = found.as_ref().and_then(|it| it.server) {
                return Err(self.refusal(&format!(
                    "is no server's, and its {}/ is another store's, since server {id} has taken \
                     it. Give each a volume of its own. If that server is no longer used",
                    place.name()
                )));
            }
            let user = found.as_ref().and_then(|it| it.user.as_ref());
            let Some(user) = user.filter(|it| **it != own && is_attached(path)) else { continue };
            // Where that directory can be seen, taking the volume finds out whether it leads here.
            if !last_owner(path).is_some_and(|it| user_name(&it).is_ok_and(|it| it == *user)) {
                return Err(self.refusal(&format!(
                    "has a {}/ that is another store's, since another directory has last used it. \
                     Give each a volume of its own. If the other is no longer used",
                    place.name()
                )));
            }
            passes = true;
        }
        take()?;
        if passes { self.note_user(disk) } else { Ok(()) }
    }

    /// Whether a copy of this directory may write to its `layers/` too. Nothing tells a clone of the
    /// whole file system from its original.
    pub fn may_share_layers(&self) -> bool {
        self.own.server.is_none() && is_attached(&Place::Layers.within(&self.dir))
    }

    /// For a store that syncs each block, so that a crash leaves no layer after that of `next`:
    /// refuses a `layers/` with which a copy of the directory has gone further.
    pub fn check_none_has_gone_past(&self, next: BlockNumber) -> Result<()> {
        let layers = self.volumes.iter().find(|it| it.place == Place::Layers);
        let Volume { found, files, .. } = layers.expect("it is one of those that are tied");
        // `adopt` leaves it so, until it is next opened.
        let is_adopted = found.as_ref().is_some_and(|it| it.number > 0 && it.user.is_none());
        match files.iter().filter_map(|name| name.parse().ok().map(BlockNumber)).max() {
            Some(last) if last > next && !is_adopted => Err(self.refusal(&format!(
                "has no block {last}, but its layers/ has, so a copy of it has gone on with that \
                 volume. Give each a volume of its own. If the other is no longer used"
            ))),
            _ => Ok(()),
        }
    }

    fn note_user(&self, disk: &Disk) -> Result<()> {
        let user = Some(user_name(&self.dir)?);
        for found in self.tied().filter(|it| it.user != user && it.server.is_none()) {
            let _a_store_on_a_full_disk_still_opens =
                Superblock::update(disk, (&self.dir, found.place), |it| it.user = user.clone());
        }
        Ok(())
    }

    /// Makes the directory `server`'s. What lies in it has been copied or moved with it, but a link
    /// or a mount may lead to a volume that its former server still has.
    pub(super) fn pass_to(&self, disk: &Disk, server: Server) -> Result<()> {
        let is_anothers = |it: &Superblock| it.server.is_some_and(|its| its != server);
        for Volume { place, path, found, files } in &self.volumes {
            if found.as_ref().is_some_and(is_anothers) && !files.is_empty() && is_attached(path) {
                return Err(self.refusal(&format!(
                    "was another server's, and its {}/ is another store's unless that volume was \
                     copied or given up too. Mount its own volumes. If these are its own",
                    place.name()
                )));
            }
        }
        // Meanwhile they are tied by their disk alone, whichever server the directory names.
        let own = self.update(disk, |_| ())?;
        for found in self.tied().filter(|it| is_anothers(it)) {
            let untie = |it: &mut Superblock| (it.disk, it.server) = (own.disk, None);
            Superblock::update(disk, (&self.dir, found.place), untie)?;
        }
        self.update(disk, |it| it.server = Some(server)).map(drop)
    }

    fn update(&self, disk: &Disk, change: impl FnOnce(&mut Superblock)) -> Result<Superblock> {
        Superblock::update(disk, (&self.dir, Place::Data), change)
    }

    /// Refuses files that the unfinished work in this directory has not written.
    pub(crate) fn check_are_own(&self) -> Result<()> {
        for volume in &self.volumes {
            let is_own = |file: &String| self.is_tied(volume) && is_a_stores(volume.place, file);
            if !volume.files.iter().all(is_own) {
                return Err(not_written_here(&volume.path));
            }
        }
        Ok(())
    }

    /// [`Volumes::tie`] for a store that has opened on them.
    pub fn use_them(&self, disk: &Disk) -> Result<()> {
        self.tie(disk)?;
        Self::of(&self.dir)?.note_user(disk)
    }

    /// Makes both volumes this directory's, and no other server's. It comes before anything is
    /// written to them.
    pub fn tie(&self, disk: &Disk) -> Result<()> {
        let done =
            self.tied().filter(|it| (it.disk, it.server) == (self.own.disk, self.own.server));
        if disk.is_read_only() || self.own.has_volumes && done.count() == TIED.len() {
            return Ok(());
        }
        // The directory's comes first, or a crash could leave them with what passes for a stranger's.
        let Superblock { disk: id, server, .. } = self.update(disk, |_| ())?;
        for Volume { place, path, found, .. } in &self.volumes {
            let user = found.clone().and_then(|it| it.user).filter(|_| server.is_none());
            let due =
                Superblock { disk: id, server, user, ..Superblock::next_in(&self.dir, *place)? };
            // A new one is made aside, or a crash could leave what passes for a mount point.
            let draft = self.dir.join(format!("{DRAFT}{}", place.name()));
            if path.try_exists()? {
                disk.create_dir(path)?;
                due.create(disk, &self.dir)?;
            } else {
                disk.create_dir(&draft)?;
                let saved = due.save_in(disk, &draft)?;
                disk.rename(&draft, path)?;
                saved.keep(&self.dir);
            }
        }
        disk.sync_dir(&self.dir)?;
        self.update(disk, |it| it.has_volumes = true).map(drop)
    }

    /// For a directory without a store: no volume that an earlier one had there is its own any more.
    pub fn disown(&self, disk: &Disk) -> Result<()> {
        match self.own.server {
            // Extents that a restore keeps stay barred to earlier programs.
            None if !self.own.version.is_first() && self.dir.join(EXTENTS).try_exists()? => {
                Superblock::next_in(&self.dir, Place::Data)?.create(disk, &self.dir)
            }
            None => Superblock::remove(disk, &self.dir, Place::Data),
            Some(_) => {
                let forget =
                    |it: &mut Superblock| (it.has_volumes, it.history) = Default::default();
                self.update(disk, forget).map(drop)
            }
        }
    }

    /// Deletes what [`Volumes::check_are_own`] has passed, and then the superblocks.
    pub(super) fn empty(&self, disk: &Disk) -> Result<()> {
        for Volume { place, path, files, .. } in &self.volumes {
            files.iter().try_for_each(|name| disk.remove_all(&path.join(name)))?;
            if !files.is_empty() {
                disk.sync_dir(path)?;
            }
            Superblock::remove(disk, &self.dir, *place)?;
        }
        self.disown(disk)
    }
}

/// Devices may be numbered anew at each boot, so the time of its making tells file systems apart.
fn user_name(dir: &Path) -> Result<String> {
    let found = dir.metadata()?;
    let made = found.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
    Ok(format!("{:x}-{:x}", found.ino(), made.unwrap_or_default().as_nanos()))
}

/// Whether a store that is being made has such a name in that volume.
fn is_a_stores(place: Place, name: &str) -> bool {
    match place {
        Place::Base => [INCOMING, KEYS, HOLDS].contains(&name) || PartId::is_name(name),
        _ => is_among_layers(name),
    }
}

pub(super) fn not_written_here(volume: &Path) -> Error {
    Code::InvalidArgument.because(format!(
        "{} has files that this command did not write. Unmount or move them until it has finished",
        volume.display()
    ))
}
