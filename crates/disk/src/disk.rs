//! Operations on names: renaming, removing and syncing directories.

use crate::{
    Anchor, PAGE_BYTES, parent,
    reserve::{Reserve, Reserves, Volume},
};
use crate::{Simulator, at, direct::RecentPages, resident::ResidentBudget, sim::Change};
use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{Arc, OnceLock, Weak},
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
    pub(crate) is_read_only: bool,
    resident_bytes: u64,
    pub(crate) resident: ResidentBudget,
    pub(crate) recent_pages: Arc<RecentPages>,
    reserves: Reserves,
    anchor: Weak<Anchor>,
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
        Self { resident_bytes: bytes, resident: ResidentBudget::new(bytes), ..self }
    }

    /// The same disk, which opens no file and changes no name once `anchor` fails its check. Paths
    /// would then lead into another directory than the files that are open.
    pub fn anchored(&self, anchor: &Arc<Anchor>) -> Self {
        Self { anchor: Arc::downgrade(anchor), ..self.clone() }
    }

    /// It blocks.
    pub fn check_anchor(&self) -> io::Result<()> {
        self.anchor.upgrade().map_or(Ok(()), |anchor| anchor.check(&|_| true))
    }

    pub(crate) fn check_way_to(&self, path: &Path) -> io::Result<()> {
        self.anchor.upgrade().map_or(Ok(()), |anchor| anchor.check(&|dir| path.starts_with(dir)))
    }

    pub fn resident_bytes_left(&self) -> u64 {
        self.resident.left_bytes()
    }

    pub fn locked_bytes(&self) -> u64 {
        self.resident_bytes - self.resident_bytes_left()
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
        let found = at(dir, rustix::fs::statvfs(dir).map_err(Into::into))?;
        Ok(found.f_bavail.saturating_mul(found.f_frsize))
    }

    /// How many more files the file system of `dir` can hold, if it has such a limit.
    pub fn free_files(&self, dir: &Path) -> io::Result<Option<u64>> {
        if let Some(free) = self.simulator.as_ref().and_then(Simulator::free_files) {
            return Ok(Some(free));
        }
        let found = at(dir, rustix::fs::statvfs(dir).map_err(Into::into))?;
        Ok((found.f_files > 0).then_some(found.f_favail))
    }

    /// The file system that `path` is on.
    pub fn volume(&self, path: &Path) -> io::Result<Volume> {
        let device = at(path, path.metadata())?.dev();
        Ok(Volume(device, self.simulator.as_ref().and_then(|it| it.volume(path))))
    }

    /// An empty reserve on the file system of `dir`, for the writes through this disk.
    pub fn reserve(&self, dir: &Path) -> io::Result<Arc<Reserve>> {
        at(dir, self.reserves.add(dir, self.volume(dir)?))
    }

    /// The same disk, for writes that can be done without. They get no room from a reserve.
    pub fn without_reserves(&self) -> Self {
        Self { reserves: Reserves::default(), ..self.clone() }
    }

    /// The failed sync that has stopped all writing, if any.
    pub fn failure(&self) -> Option<&str> {
        self.failed_sync.get().map(String::as_str)
    }

    /// Creates a directory and its missing parents, durably.
    pub fn create_dir(&self, path: &Path) -> io::Result<()> {
        if !path.is_dir() {
            if parent(path) != path && !parent(path).is_dir() {
                self.create_dir(parent(path))?;
            }
            self.change(path, Change::CreateDir, || fs::create_dir_all(path))?;
        }
        self.sync_dir(parent(path))
    }

    pub fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let mut simulators = self.simulator.iter();
        let readable = simulators.try_for_each(|it| it.check_readable(it.inode(path), 0..u64::MAX));
        at(path, readable.and_then(|()| fs::read(path)).map_err(crate::unreadable_is_damage))
    }

    /// The names in a directory, sorted.
    pub fn list(&self, dir: &Path) -> io::Result<Vec<String>> {
        let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
        let names = fs::read_dir(dir).and_then(|dir| dir.map(|entry| entry.map(name)).collect());
        let mut names: Vec<String> = at(dir, names)?;
        names.sort();
        Ok(names)
    }

    /// Renames a file or a directory. Durable after [`Disk::sync_dir`] of the new parent.
    pub fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change(from, Change::Rename { to }, || fs::rename(from, to))
    }

    /// Removes a file. Its open handles and mappings stay readable.
    pub fn remove(&self, path: &Path) -> io::Result<()> {
        self.change(path, Change::Remove, || fs::remove_file(path))
    }

    /// Removes a file, or a directory with all that it holds. A missing path is no error.
    pub fn remove_all(&self, path: &Path) -> io::Result<()> {
        match fs::symlink_metadata(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            Ok(found) if found.is_dir() => {
                self.change(path, Change::Remove, || fs::remove_dir_all(path))
            }
            _ => self.remove(path),
        }
    }

    pub fn sync_dir(&self, path: &Path) -> io::Result<()> {
        let dir = at(path, fs::File::open(path))?;
        self.sync(path, Change::SyncDir, || dir.sync_all())
    }

    /// The one way to change the disk, so that the latch and the simulator see every change.
    pub(crate) fn change<T>(
        &self,
        path: &Path,
        change: Change,
        real: impl Fn() -> io::Result<T>,
    ) -> io::Result<T> {
        if let Change::CreateDir | Change::Create | Change::Rename { .. } | Change::Remove = change
        {
            self.check_way_to(path)?;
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
        while made.as_ref().is_err_and(|e| matches!(e.kind(), StorageFull | QuotaExceeded))
            && pieces.next().is_some_and(give)
        {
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
        self.change(path, change, real).inspect_err(|error| {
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
