//! An archive's history lies beside its data directory, so that emptying that does not lose it.

use super::{DRAFT, entries};
use crate::archive::ARCHIVE;
use crate::superblock::{History, Place, Server, Superblock};
use forkwood_disk::{Disk, is_attached, is_link};
use forkwood_trees::{Code, Error, Result, ServerId};
use std::io::ErrorKind::{PermissionDenied, ReadOnlyFilesystem};
use std::path::{Path, PathBuf};

/// Where one server keeps its history, unless its data directory has an `archive` already. All its
/// calls block.
pub struct HistoryPlace {
    pub(crate) data_dir: PathBuf,
    /// `archive` in the data directory.
    pub(crate) link: PathBuf,
    /// It is relative, so that both may be mounted or copied elsewhere together.
    target: PathBuf,
    pub(crate) path: PathBuf,
}

impl HistoryPlace {
    /// The name has the cluster and the server, so that nobody takes another's history.
    pub fn of(data_dir: &Path, cluster: &str, id: ServerId) -> Result<Self> {
        let name = format!("history-of-{}", Server::new(cluster, id));
        Ok(Self {
            data_dir: data_dir.into(),
            link: data_dir.join(ARCHIVE),
            target: Path::new("..").join(&name),
            path: data_dir.canonicalize()?.with_file_name(name),
        })
    }

    /// Gives a data directory that has no `archive` a link to this place, which it makes if need be.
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
    pub(crate) fn draft_link(&self, disk: &Disk) -> Result<PathBuf> {
        let draft = self.data_dir.join(format!("{DRAFT}{ARCHIVE}"));
        disk.remove_all(&draft)?;
        disk.link(&self.target, &draft)?;
        Ok(draft)
    }

    /// Marks the history as the one that its server is founded with, which the other founders expect.
    pub fn mark_as_first(&self, disk: &Disk) -> Result<()> {
        let mark = |it: &mut Superblock| (it.disk, it.is_to_move) = (0, false);
        Superblock::update(disk, (&self.data_dir, Place::History), mark).map(drop)
    }

    /// Whether this server has had a history here, which nobody has deleted.
    pub fn is_used(&self) -> Result<bool> {
        Ok(!entries(&self.path)?.is_empty())
    }

    /// Fails if [`HistoryPlace::take_over`] would.
    pub fn check_may_take_over(&self) -> Result<()> {
        match () {
            () if is_attached(&self.link) => Ok(()),
            () if self.is_on_another_volume()? => Err(self.refusal("that is on another volume")),
            () if self.is_used()? => Err(Code::InvalidArgument.because(format!(
                "{} has an earlier history of this server; move it aside",
                self.path.display()
            ))),
            () => Ok(()),
        }
    }

    /// Moves a history here that a restore has put into the data directory. After a crash,
    /// [`HistoryPlace::link`] must come before the store is opened.
    pub fn take_over(&self, disk: &Disk) -> Result<()> {
        if disk.is_simulated() || is_attached(&self.link) || !self.link.try_exists()? {
            return Ok(());
        }
        self.check_may_take_over()?;
        disk.rename(&self.link, &self.path).map_err(|error| self.refusal(&error.to_string()))?;
        self.link(disk)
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

    pub(crate) fn refusal(&self, why: &str) -> Error {
        Code::InvalidArgument.because(format!(
            "an archive keeps its history beside its data directory, in {}, but {why}. Make \
             `data_dir` a directory inside one that this user owns on the data's volume, or make {} \
             a link to such a directory",
            self.path.display(),
            self.link.display()
        ))
    }
}
