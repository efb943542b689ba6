//! An archive's history lies beside its data directory, so that emptying that does not lose it.

use super::{DRAFT, entries};
use crate::archive::{ARCHIVE, Archive};
use crate::superblock::{History, Place, Server, Superblock};
use forkwood_disk::{Disk, is_attached, is_link};
use forkwood_trees::{Code, Error, Result, ServerId};
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::path::{Path, PathBuf};

/// Where one server keeps its history, unless its data directory has an `archive` already. All its
/// calls block.
pub struct HistoryPlace {
    server: Server,
    data_dir: PathBuf,
    /// `archive` in the data directory.
    link: PathBuf,
    /// It is relative, so that both may be mounted or copied elsewhere together.
    target: PathBuf,
    path: PathBuf,
}

impl HistoryPlace {
    /// The name has the cluster and the server, so that nobody takes another's history.
    pub fn of(data_dir: &Path, cluster: &str, id: ServerId) -> Result<Self> {
        let server = Server::new(cluster, id);
        let name = format!("history-of-{server}");
        Ok(Self {
            server,
            data_dir: data_dir.into(),
            link: data_dir.join(ARCHIVE),
            target: Path::new("..").join(&name),
            path: data_dir.canonicalize()?.with_file_name(name),
        })
    }

    /// Comes before the data directory is inspected. It puts back a link that a crash or a copy has
    /// lost, and refuses a choice between two histories, which is the operator's.
    pub fn find(&self, disk: &Disk) -> Result<()> {
        let own = Superblock::of_directory(&self.data_dir)?;
        if own.server.is_some_and(|it| it != self.server) || !self.is_used()? {
            return Ok(());
        }
        if Archive::exists(&self.data_dir)? && !self.is_on_another_volume()? {
            self.check_may_take_over()?;
        }
        if own.history == History::Kept { self.link(disk) } else { Ok(()) }
    }

    /// Comes before a server opens its store. It moves a history here that lies inside the data
    /// directory, whatever put it there, and leads one that is to be an archive to this place.
    pub fn settle(&self, disk: &Disk, is_archive: bool) -> Result<()> {
        if is_archive || Archive::exists(&self.data_dir)? {
            match self.take_over(disk) {
                // Earlier releases ran where no history can lie beside the data directory.
                Err(error) if !self.is_used()? || self.is_on_another_volume()? => {
                    tracing::warn!(%error, "the history stays in the data directory, and goes with it")
                }
                moved => moved?,
            }
        }
        if is_archive || self.is_used()? { self.link(disk) } else { Ok(()) }
    }

    /// Gives a data directory that has no `archive` a link to this place, which it makes if need be.
    /// The directory must have passed [`Inspected::check_is_mounted`](super::Inspected).
    pub fn link(&self, disk: &Disk) -> Result<()> {
        if disk.is_simulated() || is_link(&self.link)? || self.link.try_exists()? {
            return Ok(());
        }
        if !self.path.try_exists()? {
            if self.is_on_another_volume()? {
                return Err(self.refusal("that is on another volume"));
            }
            Superblock::update(disk, (&self.data_dir, Place::Data), |it| {
                it.history = History::New
            })?;
        }
        disk.create_dir(&self.path).map_err(|error| match error.kind() {
            PermissionDenied | ReadOnlyFilesystem => self.refusal("it may not write there"),
            _ => error.into(),
        })?;
        disk.rename(&self.draft_link(disk)?, &self.link)?;
        Ok(disk.sync_dir(&self.data_dir)?)
    }

    /// Its renaming tells the disk that these files are its own, and not a late mount's.
    fn draft_link(&self, disk: &Disk) -> Result<PathBuf> {
        let draft = self.data_dir.join(format!("{DRAFT}{ARCHIVE}"));
        disk.remove_all(&draft)?;
        disk.link(&self.target, &draft)?;
        Ok(draft)
    }

    /// Marks the history as the one that its server is founded with, which the other founders expect.
    pub fn mark_as_first(&self, disk: &Disk) -> Result<()> {
        Superblock::update(disk, (&self.data_dir, Place::History), |it| it.disk = 0).map(drop)
    }

    /// Whether this server has had a history here, which nobody has deleted.
    fn is_used(&self) -> Result<bool> {
        Ok(!entries(&self.path)?.is_empty())
    }

    /// Fails if [`HistoryPlace::take_over`] would.
    pub fn check_may_take_over(&self) -> Result<()> {
        match () {
            () if is_attached(&self.link) => Ok(()),
            () if self.is_on_another_volume()? => Err(self.refusal("that is on another volume")),
            () if self.is_used()? => Err(Code::InvalidArgument.because(format!(
                "{} has an earlier history of this server, or a copy that followed links has \
                 doubled it; move it aside. To go on with that one instead, move {} aside",
                self.path.display(),
                self.link.display()
            ))),
            () => Ok(()),
        }
    }

    /// Moves a history here that lies inside the data directory. After a crash,
    /// [`HistoryPlace::find`] finishes the move.
    pub fn take_over(&self, disk: &Disk) -> Result<()> {
        if disk.is_simulated() || is_attached(&self.link) || !self.link.try_exists()? {
            return Ok(());
        }
        self.check_may_take_over()?;
        if entries(&self.link)?.iter().any(|name| is_attached(&self.link.join(name))) {
            return Err(self.refusal("this one has links or mounts in it"));
        }
        // First, since a full disk may refuse it.
        let draft = self.draft_link(disk)?;
        if let Err(error) = disk.rename(&self.link, &self.path) {
            let _the_next_try_removes_it = disk.remove(&draft);
            return Err(self.refusal(&error.to_string()));
        }
        disk.create_dir(&self.path)?;
        disk.rename(&draft, &self.link)?;
        disk.sync_dir(&self.data_dir)?;
        let path = self.path.display();
        tracing::warn!("the history is now in {path}; copy it with the data directory");
        Ok(())
    }

    /// For a server that has had a history: refuses a link to an empty directory that is no mount,
    /// unless it has just made that. A volume that came late would hide all that was archived.
    pub fn check_awaits_no_volume(&self) -> Result<()> {
        let target = is_link(&self.link)?.then(|| self.link.canonicalize()).transpose()?;
        let is_new = Superblock::of_directory(&self.data_dir)?.history == History::New;
        let Some(target) = target.filter(|it| !is_new || *it != self.path) else { return Ok(()) };
        if is_attached(&target) || !Disk::read_only().list(&target)?.is_empty() {
            return Ok(());
        }
        let target = target.display();
        Err(Code::InvalidArgument.because(format!(
            "this server has had a history, but {target} is empty, and nothing is mounted on it. \
             Mount that volume; to begin another history there, run `touch {target}/new`"
        )))
    }

    /// That one may be too small, or vanish with its container.
    fn is_on_another_volume(&self) -> Result<bool> {
        Ok(is_attached(&self.data_dir.canonicalize()?))
    }

    fn refusal(&self, why: &str) -> Error {
        Code::InvalidArgument.because(format!(
            "an archive keeps its history beside its data directory, in {}, but {why}. Make \
             `data_dir` a directory inside one that this user owns on the data's volume, or make {} \
             a link to such a directory",
            self.path.display(),
            self.link.display()
        ))
    }
}
