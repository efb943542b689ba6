//! Operations on names: renaming, removing and syncing directories.

use crate::{
    Anchor, Fence, PAGE_BYTES, parent,
    place::Place,
    reserve::{Reserve, Reserves, Volume},
    stalls::{Writes, hung_read},
};
use crate::{Simulator, at, direct::RecentPages, resident::ResidentBudget, sim::Change};
use rustix::fs::{AtFlags, FileType, OFlags, StatVfs};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{
    io::{self, Read},
    path::Path,
    sync::{Arc, OnceLock},
    time::Duration,
};

/// How often one change gets room from a reserve. Every second piece is twice as large, so the last
/// is a whole reserve.
const MOST_PIECES: u32 = 32;

/// A handle to a disk, real by default. Clones share the latch of a failed sync.
#[derive(Clone, Debug, Default)]
pub struct Disk {
    pub(crate) simulator: Option<Simulator>,
    /// After a failed sync the kernel may have dropped the dirty pages and would report the
    /// next sync as a success, so nothing more is written or synced through this handle.
    failed_sync: Arc<OnceLock<String>>,
    refusals: Arc<AtomicU64>,
    writes: Arc<Writes>,
    pub(crate) is_read_only: bool,
    pub(crate) resident: Arc<ResidentBudget>,
    pub(crate) recent_pages: Arc<RecentPages>,
    reserves: Reserves,
    anchor: Option<Arc<Anchor>>,
    fence: Option<Arc<Fence>>,
}

impl Disk {
    pub(crate) fn simulated(simulator: Simulator) -> Self {
        Self { simulator: Some(simulator), ..Self::default() }
    }

    /// A real disk that needs no permission to write. Syncs do nothing, and other changes fail.
    pub fn read_only() -> Self {
        Self { is_read_only: true, ..Self::default() }
    }

    /// The same disk, whose [`crate::File::keep_resident`] may lock this much memory in all. By
    /// default, none.
    pub fn with_resident_bytes(self, bytes: u64) -> Self {
        let resident = ResidentBudget { limit_bytes: bytes.into(), used_bytes: 0.into() };
        Self { resident: resident.into(), ..self }
    }

    /// Changes that for this disk and its clones. A mapping follows in [`crate::Map::load_resident`].
    pub fn set_resident_bytes(&self, bytes: u64) {
        self.resident.limit_bytes.store(bytes, Relaxed);
    }

    pub fn resident_bytes(&self) -> u64 {
        self.resident.limit_bytes.load(Relaxed)
    }

    /// The same disk, on which paths into `anchor`'s directory lead to the one that is open. Once
    /// another has taken its place, it opens no file there and changes no name.
    pub fn anchored(&self, anchor: &Arc<Anchor>) -> Self {
        Self { anchor: Some(anchor.clone()), ..self.clone() }
    }

    /// The same disk, which changes nothing once `fence` is closed. Nor do the files that it opens.
    pub fn fenced(&self, fence: &Arc<Fence>) -> Self {
        Self { fence: Some(fence.clone()), ..self.clone() }
    }

    /// A real disk that is anchored to `dir`, which has no volumes in it.
    pub fn within(dir: &Path) -> io::Result<Self> {
        Ok(Self::default().anchored(&Arc::new(at(dir, Anchor::open(dir, &[]))?)))
    }

    /// [`Disk::read_only`], with this disk's anchor.
    pub fn reader(&self) -> Self {
        Self { anchor: self.anchor.clone(), ..Self::read_only() }
    }

    /// It blocks.
    pub fn check_anchor(&self) -> io::Result<()> {
        self.anchor.as_deref().map_or(Ok(()), Anchor::check)
    }

    pub(crate) fn check_way_to(&self, path: &Path) -> io::Result<()> {
        self.anchor.as_ref().map_or(Ok(()), |anchor| anchor.check_way_to(path))
    }

    pub(crate) fn place<'a>(&'a self, path: &'a Path) -> io::Result<Place<'a>> {
        self.anchor.as_ref().map_or(Ok(Place::anywhere(path)), |anchor| anchor.place(path))
    }

    /// [`Disk::place`] for a call that makes or removes the name itself.
    fn name<'a>(&'a self, path: &'a Path) -> io::Result<Place<'a>> {
        self.anchor.as_ref().map_or(Ok(Place::anywhere(path)), |anchor| anchor.name(path))
    }

    fn file_system(&self, dir: &Path) -> io::Result<StatVfs> {
        let ask = || Ok(rustix::fs::fstatvfs(self.place(dir)?.open(OFlags::RDONLY)?)?);
        at(dir, ask())
    }

    pub fn resident_bytes_left(&self) -> u64 {
        self.resident_bytes().saturating_sub(self.locked_bytes())
    }

    pub fn locked_bytes(&self) -> u64 {
        self.resident.used_bytes.load(Relaxed)
    }

    /// From now on [`crate::Gather::want_mapped`] reads cold pages past the page cache, and keeps the
    /// newest `recent_bytes` of them. 0 ends that. Returns whether the system allows it. It blocks.
    pub fn bypass_page_cache(&self, recent_bytes: u64) -> bool {
        self.recent_pages.resize(recent_bytes)
    }

    pub fn is_read_only(&self) -> bool {
        self.is_read_only
    }

    /// The room that is left on the file system of `dir`.
    pub fn free_bytes(&self, dir: &Path) -> io::Result<u64> {
        if let Some(free) = self.simulator.as_ref().and_then(|it| it.free_bytes(dir)) {
            return Ok(free);
        }
        let found = self.file_system(dir)?;
        Ok(found.f_bavail.saturating_mul(found.f_frsize))
    }

    /// How many more files the file system of `dir` can hold, if it has such a limit.
    pub fn free_files(&self, dir: &Path) -> io::Result<Option<u64>> {
        if let Some(free) = self.simulator.as_ref().and_then(Simulator::free_files) {
            return Ok(Some(free));
        }
        let found = self.file_system(dir)?;
        Ok((found.f_files > 0).then_some(found.f_favail))
    }

    /// The file system that `path` is on.
    pub fn volume(&self, path: &Path) -> io::Result<Volume> {
        let device = at(path, self.place(path).and_then(Place::device))?;
        Ok(Volume(device, self.simulator.as_ref().and_then(|it| it.volume(path))))
    }

    /// An empty reserve on the file system of `dir`, for the writes through this disk.
    pub fn reserve(&self, dir: &Path) -> io::Result<Arc<Reserve>> {
        Ok(self.reserves.add(at(dir, self.nameless_file(dir))?, self.volume(dir)?))
    }

    fn nameless_file(&self, dir: &Path) -> io::Result<std::fs::File> {
        #[cfg(target_os = "linux")]
        if let Ok(file) = self.place(dir)?.open(OFlags::TMPFILE | OFlags::RDWR) {
            return Ok(file);
        }
        let path = dir.join(format!("reserve-{:x}.tmp", rand::random::<u64>()));
        let place = self.place(&path)?;
        let file = place.open(OFlags::CREATE | OFlags::EXCL | OFlags::RDWR)?;
        place.remove_file().map(|()| file)
    }

    /// The same disk, for writes that can be done without. They get no room from a reserve.
    pub fn without_reserves(&self) -> Self {
        Self { reserves: Reserves::default(), ..self.clone() }
    }

    /// The failed sync that has stopped all writing, if any.
    pub fn failure(&self) -> Option<&str> {
        self.failed_sync.get().map(String::as_str)
    }

    /// If some change through this disk or its clones hangs, for how long it has counted as hung.
    pub fn write_overdue(&self) -> Option<Duration> {
        self.writes.overdue()
    }

    /// Why nothing on this disk can be counted on, if a read or a write hangs.
    pub fn hang(&self) -> Option<String> {
        hung_read().or_else(|| self.write_overdue().map(|_| "a write to its disk hangs".into()))
    }

    /// How many changes have failed for want of room.
    pub fn refusals(&self) -> u64 {
        self.refusals.load(Relaxed)
    }

    /// Such a disk has nothing outside the one directory that it was made for.
    pub fn is_simulated(&self) -> bool {
        self.simulator.is_some()
    }

    /// Creates a directory and its missing parents, durably.
    pub fn create_dir(&self, path: &Path) -> io::Result<()> {
        let is_dir = |path| self.name(path).is_ok_and(Place::is_dir);
        let is_forbidden = |error: io::Error| error.kind() == io::ErrorKind::PermissionDenied;
        if !is_dir(path) {
            if parent(path) != path && !is_dir(parent(path)) {
                self.create_dir(parent(path))?;
            }
            self.change(path, Change::CreateDir, || self.name(path)?.create_dir())?;
        } else if self.place(parent(path)).and_then(Place::open_dir).is_err_and(is_forbidden) {
            // Somebody else has made it for us, so no crash of ours has left its name unsynced.
            return Ok(());
        }
        self.sync_dir(parent(path))
    }

    pub fn exists(&self, path: &Path) -> io::Result<bool> {
        Ok(self.kind(path, AtFlags::empty())?.is_some())
    }

    pub(crate) fn kind(&self, path: &Path, flags: AtFlags) -> io::Result<Option<FileType>> {
        match self.name(path).and_then(|name| name.kind(flags)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            kind => at(path, kind).map(Some),
        }
    }

    pub fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let mut simulators = self.simulator.iter();
        let readable = simulators.try_for_each(|it| it.check_readable(it.inode(path), 0..u64::MAX));
        let read = |()| {
            let mut bytes = Vec::new();
            self.place(path)?.open(OFlags::RDONLY)?.read_to_end(&mut bytes).map(|_| bytes)
        };
        at(path, readable.and_then(read).map_err(crate::unreadable_is_damage))
    }

    /// The names in a directory, sorted.
    pub fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let names = at(dir, self.place(dir).and_then(Place::list))?;
        let mut names =
            Vec::from_iter(names.iter().map(|name| name.to_string_lossy().into_owned()));
        names.sort();
        Ok(names)
    }

    /// Renames a file or a directory. Durable after [`Disk::sync_dir`] of the new parent.
    pub fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change(from, Change::Rename { to }, || match &self.anchor {
            Some(anchor) => anchor.rename(from, to),
            None => Place::anywhere(from).rename(Place::anywhere(to)),
        })
    }

    /// Makes a symbolic link, which a simulated disk cannot. Durable after [`Disk::sync_dir`].
    pub fn link(&self, target: &Path, path: &Path) -> io::Result<()> {
        self.change(path, Change::Create, || std::os::unix::fs::symlink(target, path))
    }

    /// Removes a file. Its open handles and mappings stay readable.
    pub fn remove(&self, path: &Path) -> io::Result<()> {
        self.change(path, Change::Remove, || self.name(path)?.remove_file())
    }

    /// Removes a file, or a directory with all that it holds. A missing path is no error.
    pub fn remove_all(&self, path: &Path) -> io::Result<()> {
        match self.kind(path, AtFlags::SYMLINK_NOFOLLOW)? {
            None => Ok(()),
            Some(FileType::Directory) => self.change(path, Change::Remove, || {
                self.place(path)?.empty()?;
                self.name(path)?.remove_dir()
            }),
            Some(_) => self.remove(path),
        }
    }

    pub fn sync_dir(&self, path: &Path) -> io::Result<()> {
        let dir = at(path, self.place(path).and_then(Place::open_dir))?;
        self.sync(path, Change::SyncDir, || dir.sync_all())
    }

    /// The one way to change the disk, so that the latch and the simulator see every change.
    pub(crate) fn change<T>(
        &self,
        path: &Path,
        change: Change,
        real: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        let _under_way = self.pass_fence(path)?;
        self.make_change(path, change, real)
    }

    fn pass_fence(&self, path: &Path) -> io::Result<impl Sized> {
        at(path, self.fence.as_deref().map(Fence::begin_change).transpose())
    }

    fn make_change<T>(
        &self,
        path: &Path,
        change: Change,
        real: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        let _timed = self.writes.begin();
        if let Change::CreateDir | Change::Create | Change::Rename { .. } | Change::Remove = change
        {
            self.check_way_to(path)?;
        }
        if let Change::Rename { to } = change
            && parent(to) != parent(path)
        {
            self.check_way_to(to)?;
        }
        let result = match (self.failure(), &self.simulator) {
            _ if self.is_read_only => Err(io::Error::new(
                io::ErrorKind::ReadOnlyFilesystem,
                "it is open only for reading",
            )),
            (Some(failure), _) => {
                Err(io::Error::other(format!("no writes follow a failed sync ({failure})")))
            }
            (None, Some(simulator)) => self.with_reserve(path, change, |has_room| {
                simulator.record(path, change, has_room, &real)
            }),
            (None, None) => self.with_reserve(path, change, |_| real()),
        };
        at(path, result)
    }

    /// Makes a change, and makes it again with room from a reserve while the disk is full. `make` is
    /// told whether it has just been given some. Room may not be what the disk lacks, and a reserve
    /// is refilled meanwhile, so the tries are counted.
    fn with_reserve<T>(
        &self,
        path: &Path,
        change: Change,
        make: impl Fn(bool) -> io::Result<T>,
    ) -> io::Result<T> {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        let bytes = match change {
            // A second sync would report success for what the first has lost.
            Change::Sync { .. } | Change::SyncDir => return make(false),
            Change::Write { bytes, .. } => bytes.len(),
            _ => 0,
        };
        let volume = || self.volume(path).or_else(|_| self.volume(parent(path)));
        let give = |bytes| volume().is_ok_and(|it| self.reserves.give(it, bytes));
        let mut pieces = (0..MOST_PIECES).map(|given| (bytes + 2 * PAGE_BYTES) << (given / 2));
        let mut made = make(false);
        while made.as_ref().is_err_and(|e| matches!(e.kind(), StorageFull | QuotaExceeded)) {
            if !pieces.next().is_some_and(give) {
                self.refusals.fetch_add(1, Relaxed);
                break;
            }
            made = make(true);
        }
        made
    }

    pub(crate) fn sync(
        &self,
        path: &Path,
        change: Change,
        real: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        if self.is_read_only {
            return Ok(());
        }
        // The simulator keeps its own account of what is durable, so a real sync is wasted.
        let real = || if self.simulator.is_some() { Ok(()) } else { real() };
        // A sync that the fence refuses has lost nothing.
        let _under_way = self.pass_fence(path)?;
        self.make_change(path, change, real).inspect_err(|error| {
            self.failed_sync.get_or_init(|| error.to_string());
        })
    }
}

impl Simulator {
    /// A handle such as a newly started process has: no failed sync is latched in it.
    pub fn disk(&self) -> Disk {
        Disk::simulated(self.clone())
    }
}
