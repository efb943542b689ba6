//! The lock on a directory, and the marker of work that is begun there.

use super::volumes::{Volumes, not_written_here};
use super::{CHAIN, CHAIN_DRAFT, EXTENTS, Inspected, OTHER_NAMES, RAFT, VOLUMES, Work, entries};
use crate::archive::ARCHIVE;
use crate::superblock::{Owner, Place, Superblock};
use forkwood_disk::{Anchor, Disk, Fence, Scratch, is_dir};
use forkwood_trees::{Code, Error, Result};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, OnceLock, Weak};

const SCRATCH: &str = "scratch";
/// In `archive/`, while unfinished work is its only writer. The work's own marker cannot tell, since
/// a history may be mounted or moved there at any time.
const OWN_HISTORY: &str = "being-filled";

/// Keeps every other user out of a directory, whether or not a store is open there. One with a
/// disk that is open only for reading lets other readers in. See [`crate::options::Options::claim`].
pub struct Claim {
    /// It stops changing the directory if a volume is mounted over that.
    #[doc(hidden)]
    pub disk: Disk,
    pub(super) dir: PathBuf,
    anchor: Arc<Anchor>,
    /// Whether a store is open, or being made or changed, under this claim.
    is_lent: AtomicBool,
    work: OnceLock<Work>,
    may_lack_history: AtomicBool,
    /// Only a writer has one.
    _owner: Option<Arc<Owner>>,
}

impl Drop for Claim {
    /// Closing is not enough: a child process that is just starting has a copy of the descriptor.
    fn drop(&mut self) {
        self.anchor.unlock();
    }
}

impl Claim {
    /// Locks a directory that exists.
    #[doc(hidden)]
    pub fn new(dir: &Path, disk: &Disk) -> Result<Arc<Self>> {
        let unreadable = |error| Code::Storage.because(format!("{}: {error}", dir.display()));
        let inner = [&VOLUMES[..], &[RAFT]].concat();
        let anchor = Arc::new(Anchor::open(dir, &inner).map_err(unreadable)?);
        let (disk, file) = (disk.anchored(&anchor), anchor.file());
        let locked = if disk.is_read_only() { file.try_lock_shared() } else { file.try_lock() };
        locked.map_err(|error| in_use(dir, &error))?;
        let (is_lent, work, may_lack_history) = Default::default();
        let (_owner, dir) = ((!disk.is_read_only()).then(|| Owner::new(dir)), dir.into());
        Ok(Arc::new(Self { disk, dir, anchor, is_lent, work, may_lack_history, _owner }))
    }

    /// Lets the directory be read although it has lost its history. The reader must name that loss.
    #[doc(hidden)]
    pub fn read_without_history(&self) {
        assert!(self.disk.is_read_only(), "a writer would begin another history");
        self.may_lack_history.store(true, SeqCst);
    }

    /// The directory as it is now. It refuses unfinished work that is not this claim's own.
    pub fn inspect(&self) -> Result<Inspected> {
        let mut found = Inspected::of(&self.dir)?;
        found.may_lack_history = self.may_lack_history.load(SeqCst);
        if self.work.get().is_none() {
            found.check_is_finished()?;
        }
        Ok(found)
    }

    /// Takes over the same work from the same source, if that is unfinished here, and says whether
    /// it is. A marker that names no source is anyone's, but what it marks is deleted.
    pub fn resume(&self, work: Work, source: &str) -> Result<bool> {
        let found = Inspected::of(&self.dir)?;
        match &found.unfinished {
            Some((begun, from)) if *begun == work && from == source => {
                Volumes::of(&self.dir)?.check_are_own()?;
                self.work.get_or_init(|| work);
            }
            Some((begun, from)) if *begun == work && from.is_empty() => {
                self.clear()?;
                self.begin(work, source)?;
            }
            _ => found.check_is_finished()?,
        }
        Ok(found.unfinished.is_some())
    }

    /// Marks the directory as unfinished, until [`Claim::finish`].
    pub fn begin(&self, work: Work, source: &str) -> Result<()> {
        if self.work.get().is_none() && !self.dir.join(CHAIN).try_exists()? {
            Volumes::of(&self.dir)?.disown(&self.disk)?;
        }
        let marker = self.dir.join(work.marker());
        if is_dir(&marker)? {
            self.disk.remove_all(&marker)?;
        }
        self.disk.write_atomic(&marker, source.as_bytes())?;
        self.work.get_or_init(|| work);
        Ok(())
    }

    /// Removes the marker. All that the work wrote must be durable.
    pub fn finish(&self) -> Result<()> {
        let work = self.work.get().expect("work is begun or resumed before it is finished");
        self.disk.remove(&self.dir.join(work.marker()))?;
        self.disk.sync_dir(&self.dir)?;
        // The work may have made it a server's.
        if self.dir.join(CHAIN).try_exists()? {
            Volumes::of(&self.dir)?.tie(&self.disk)?;
        }
        Ok(self.disk.remove_all(&self.dir.join(ARCHIVE).join(OWN_HISTORY))?)
    }

    /// Comes before a history is written. If there is none yet, the work may delete it again.
    #[doc(hidden)]
    pub fn begin_history(&self) -> Result<()> {
        let history = self.dir.join(ARCHIVE);
        if self.work.get().is_some() && entries(&history)?.is_empty() {
            self.disk.create_dir(&history)?;
            self.disk.create(&history.join(OWN_HISTORY))?;
            self.disk.sync_dir(&history)?;
        }
        Ok(())
    }

    /// A temporary directory for the work.
    pub fn scratch(&self) -> Result<Scratch> {
        Ok(Scratch::on(self.disk.clone(), &self.dir, SCRATCH)?)
    }

    /// Deletes all of a store. It is only for unfinished work that began in a vacant directory, and
    /// refuses, with no change, a volume that has anything which that work did not write.
    pub fn clear(&self) -> Result<()> {
        self.clear_but(None)
    }

    /// [`Claim::clear`], for work that began beside the extents of a holder that has run. It also
    /// ends that server's hold on the directory.
    pub fn clear_around_extents(&self) -> Result<()> {
        Superblock::update(&self.disk, (&self.dir, Place::Data), |it| it.server = None)?;
        self.clear_but(Some(EXTENTS))
    }

    fn clear_but(&self, kept: Option<&str>) -> Result<()> {
        let (disk, dir) = (&self.disk, &self.dir);
        let history = dir.join(ARCHIVE);
        let names = entries(&history)?;
        if !names.is_empty() && !names.iter().any(|name| name == OWN_HISTORY) {
            return Err(not_written_here(&history));
        }
        let volumes = Volumes::of(dir)?;
        volumes.check_are_own()?;
        disk.remove_all(&dir.join(CHAIN))?;
        // Before the marker among them, which must be the last to go.
        for name in names.iter().filter(|name| *name != OWN_HISTORY) {
            disk.remove_all(&history.join(name))?;
            disk.sync_dir(&history)?;
        }
        disk.sync_dir(dir)?;
        if !names.is_empty() {
            Superblock::remove(disk, dir, Place::History)?;
            disk.remove(&history.join(OWN_HISTORY))?;
            disk.sync_dir(&history)?;
        }
        volumes.empty(disk)?;
        let scratch = format!("unfinished-{SCRATCH}");
        for name in OTHER_NAMES.into_iter().chain([&*scratch]) {
            if Some(name) != kept {
                disk.remove_all(&dir.join(name))?;
            }
        }
        disk.sync_dir(dir)?;
        // It may be all that shows the rest to be unfinished.
        disk.remove_all(&dir.join(CHAIN_DRAFT))?;
        Ok(disk.sync_dir(dir)?)
    }
}

/// The sole use of a directory, also within the process that has claimed it.
pub struct DirectoryLock {
    claim: Arc<Claim>,
    fence: Arc<Fence>,
}

impl Drop for DirectoryLock {
    fn drop(&mut self) {
        self.fence.close();
        self.claim.is_lent.store(false, SeqCst);
    }
}

impl std::ops::Deref for DirectoryLock {
    type Target = Claim;

    fn deref(&self) -> &Claim {
        &self.claim
    }
}

impl DirectoryLock {
    /// Locks `dir` under the caller's claim on it, or else under a new one.
    pub(crate) fn new(dir: &Path, disk: &Disk, held: &Weak<Claim>) -> Result<Self> {
        let held = held.upgrade().filter(|claim| claim.dir == dir);
        let claim = held.map_or_else(|| Claim::new(dir, disk), Ok)?;
        if claim.is_lent.swap(true, SeqCst) {
            return Err(in_use(dir, &"this process has it open"));
        }
        Ok(Self { claim, fence: Arc::default() })
    }

    /// The same disk, kept in the directory that is locked. It changes nothing once the lock is
    /// dropped.
    pub fn anchored(&self, disk: &Disk) -> Disk {
        disk.anchored(&self.claim.anchor).fenced(&self.fence)
    }

    /// Locks a directory that must hold a finished store.
    pub fn of_store(dir: &Path, disk: &Disk, held: &Weak<Claim>) -> Result<(Self, Inspected)> {
        if !is_dir(dir)? {
            Inspected::of(dir)?.check_has_store()?;
        }
        let lock = Self::new(dir, disk, held)?;
        let found = lock.inspect()?;
        found.check_has_store()?;
        if !disk.is_read_only() {
            let refusal = |why: std::io::Error| Code::InvalidArgument.because(why.to_string());
            let take = || lock.anchor.take_inner().map_err(refusal);
            if found.is_a_servers() { take() } else { Volumes::of(dir)?.take(&lock.disk, take) }?;
        }
        Ok((lock, found))
    }
}

fn in_use(dir: &Path, why: &dyn std::fmt::Display) -> Error {
    Code::Unavailable
        .because(format!("{} is in use by another server, command or store: {why}", dir.display()))
}
