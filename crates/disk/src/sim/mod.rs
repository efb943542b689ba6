//! A disk that fails on request and shows what a power cut could leave.
//!
//! The files are real, so reads and mappings work as ever. Beside them the simulator keeps, in
//! memory, what is durable and what has only been written.

mod cache;
mod harm;
mod inode;

pub use cache::WriteFault;
pub use harm::{Harm, Moment};

use crate::parent;
use cache::Cache;
use inode::{Inode, Pending};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::{
    collections::BTreeMap,
    fmt, fs, io,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

/// A call that changes the disk.
#[derive(Clone, Copy)]
pub(crate) enum Change<'a> {
    CreateDir,
    Create,
    Rename { to: &'a Path },
    Remove,
    SyncDir,
    Write { inode: Option<usize>, offset: u64, bytes: &'a [u8] },
    SetLen { inode: Option<usize>, len: u64 },
    Sync { inode: Option<usize> },
}

/// Watches one directory tree. Clones share the state.
#[derive(Clone)]
pub struct Simulator(Arc<Mutex<State>>);

struct State {
    root: PathBuf,
    /// The first is the root directory.
    inodes: Vec<Inode>,
    calls: u64,
    power_cut_at: u64,
    failing_call: Option<u64>,
    /// The syncs of files to let through before one fails.
    failing_sync: Option<u64>,
    /// The changes and opens to let through before a path breaks.
    breaking_call: Option<u64>,
    broken_path: Option<PathBuf>,
    /// Nothing under this path can grow.
    full_under: Option<PathBuf>,
    /// Nothing can grow, but into room that a reserve has just given.
    is_room_taken: bool,
    /// Directories with their sizes. A path is on the last that holds it.
    volumes: Vec<(PathBuf, u64)>,
    enforces_capacity: bool,
    free_files: Option<u64>,
    /// The writes to let through first, and what happens to the next.
    write_fault: Option<(u64, WriteFault)>,
    /// The writes to let through before one is skipped.
    skipped_write: Option<u64>,
    cache: Cache,
    /// Each as a file and an offset in it.
    bad_sectors: Vec<(usize, u64)>,
    /// The bytes written a second, and the time that a sync takes.
    speed: Option<(u64, Duration)>,
    /// Calls under each path wait while its handle lives.
    hangs: Vec<Weak<PathBuf>>,
    /// Each write under this path takes that long.
    delay: Option<(PathBuf, Duration)>,
}

impl Simulator {
    /// Watches the directory `root`, whose present content counts as durable.
    pub fn new(root: &Path) -> io::Result<Self> {
        let mut inodes = Vec::new();
        Inode::load(root, &mut inodes)?;
        Ok(Self(Arc::new(Mutex::new(State {
            root: root.into(),
            inodes,
            calls: 0,
            power_cut_at: u64::MAX,
            failing_call: None,
            failing_sync: None,
            breaking_call: None,
            broken_path: None,
            full_under: None,
            is_room_taken: false,
            volumes: Vec::new(),
            enforces_capacity: false,
            free_files: None,
            write_fault: None,
            skipped_write: None,
            cache: Cache::default(),
            bad_sectors: Vec::new(),
            speed: None,
            hangs: Vec::new(),
            delay: None,
        }))))
    }

    /// The writes, syncs and changes of names so far.
    pub fn calls(&self) -> u64 {
        self.0.lock().calls
    }

    /// Lets `calls` more calls through. All later ones fail and change nothing.
    pub fn cut_power_after(&self, calls: u64) {
        let mut state = self.0.lock();
        state.power_cut_at = state.calls + calls;
    }

    /// Lets `calls` more calls through, then fails one.
    pub fn fail_after(&self, calls: u64) {
        let mut state = self.0.lock();
        state.failing_call = Some(state.calls + calls);
    }

    /// Lets `calls` more changes and opens through. The next one fails, and so does each later one
    /// of the same path, until [`Simulator::mend_path`].
    pub fn break_path_after(&self, calls: u64) {
        self.0.lock().breaking_call = Some(calls);
    }

    /// That path, if it has come to one.
    pub fn broken_path(&self) -> Option<PathBuf> {
        self.0.lock().broken_path.clone()
    }

    /// Ends the fault, and returns what was the [`Simulator::broken_path`].
    pub fn mend_path(&self) -> Option<PathBuf> {
        let mut state = self.0.lock();
        state.breaking_call = None;
        state.broken_path.take()
    }

    pub(crate) fn check_opens(&self, path: &Path) -> io::Result<()> {
        match self.0.lock().is_broken(path) {
            true => Err(io::Error::from_raw_os_error(libc::EMFILE)),
            false => Ok(()),
        }
    }

    /// Fails the next sync of a file, as Linux does: readers go on seeing its unsynced writes, but
    /// no later sync saves them, not even through a new [`Simulator::disk`].
    pub fn fail_next_sync(&self) {
        self.fail_sync_after(0);
    }

    /// [`Simulator::fail_next_sync`], after `syncs` more syncs of files.
    pub fn fail_sync_after(&self, syncs: u64) {
        self.0.lock().failing_sync = Some(syncs);
    }

    /// Lets `writes` more writes through. The next one succeeds too, and so does its sync, but the
    /// disk loses or misdirects it. That shows only after [`Simulator::drop_cache`].
    pub fn spoil_write_after(&self, writes: u64, fault: WriteFault) {
        self.0.lock().write_fault = Some((writes, fault));
    }

    /// Lets `writes` more writes through. The next one succeeds and does nothing, which readers see
    /// at once.
    pub fn skip_write_after(&self, writes: u64) {
        self.0.lock().skipped_write = Some(writes);
    }

    /// Whether that write has yet to come.
    pub fn will_skip_write(&self) -> bool {
        self.0.lock().skipped_write.is_some()
    }

    pub(crate) fn skips_write(&self) -> bool {
        is_due(&mut self.0.lock().skipped_write)
    }

    /// Makes reads and mappings show what spoiled writes left on the disk, as the kernel does when
    /// it evicts their pages. Returns the number of such pages.
    pub fn drop_cache(&self) -> io::Result<usize> {
        let mut state = self.0.lock();
        let pages = state.cache.drop_pages()?;
        for (inode, offset, bytes) in &pages {
            state.inodes[*inode].overwrite(*offset, bytes);
        }
        Ok(pages.len())
    }

    /// Makes every read of this byte by a system call fail, as at a bad sector, until it is written
    /// again. Mappings still show it.
    pub fn make_unreadable(&self, path: &Path, offset: u64) {
        let mut state = self.0.lock();
        let inode = state.resolve(path).expect("the file is a watched one");
        state.bad_sectors.push((inode, offset));
    }

    /// While the disk is full, no file or directory can be made and no file can grow.
    pub fn set_full(&self, full: bool) {
        self.set_full_under(full.then_some(Path::new("")));
    }

    /// [`Simulator::set_full`] for one directory, as if it were a volume of its own.
    pub fn set_full_under(&self, dir: Option<&Path>) {
        self.0.lock().full_under = dir.map(Into::into);
    }

    /// [`Simulator::set_full`] by another program, which leaves a [`crate::Reserve`] of use.
    pub fn set_room_taken(&self, is_taken: bool) {
        self.0.lock().is_room_taken = is_taken;
    }

    /// Makes [`crate::Disk::free_bytes`] report a disk of this size. Writes past it still succeed.
    pub fn set_capacity(&self, bytes: u64) {
        let root = self.0.lock().root.clone();
        self.set_capacity_under(&root, bytes);
    }

    /// [`Simulator::set_capacity`] for one directory, as if it were a volume of its own.
    pub fn set_capacity_under(&self, dir: &Path, bytes: u64) {
        let volumes = &mut self.0.lock().volumes;
        match volumes.iter_mut().find(|(known, _)| known == dir) {
            Some((_, capacity)) => *capacity = bytes,
            None => volumes.push((dir.into(), bytes)),
        }
    }

    /// From now on nothing can be written while some volume holds more than its capacity.
    pub fn enforce_capacity(&self) {
        self.0.lock().enforces_capacity = true;
    }

    /// Makes [`crate::Disk::free_files`] report this many. More can still be made.
    pub fn set_free_files(&self, files: u64) {
        self.0.lock().free_files = Some(files);
    }

    pub(crate) fn free_files(&self) -> Option<u64> {
        self.0.lock().free_files
    }

    /// The disk that the watched files take, without their holes.
    pub fn used_bytes(&self) -> u64 {
        used_below(&self.0.lock().root)
    }

    pub(crate) fn volume(&self, path: &Path) -> Option<usize> {
        self.0.lock().volumes.iter().rposition(|(dir, _)| path.starts_with(dir))
    }

    pub(crate) fn free_bytes(&self, path: &Path) -> Option<u64> {
        let volume = self.volume(path)?;
        let state = self.0.lock();
        let (dir, capacity) = &state.volumes[volume];
        Some(capacity.saturating_sub(used_below(dir)))
    }

    /// From now on each write and sync takes its time, and every other call waits behind it.
    pub fn slow_down(&self, bytes_per_s: u64, sync: Duration) {
        self.0.lock().speed = Some((bytes_per_s, sync));
    }

    /// From now on each write under `dir` takes this long, and holds up no other call.
    pub fn delay_writes_under(&self, dir: &Path, delay: Duration) {
        self.0.lock().delay = Some((dir.into(), delay));
    }

    /// No call that changes anything under `dir` returns until the result is dropped.
    #[must_use]
    pub fn hang_under(&self, dir: &Path) -> impl Sized + use<> {
        let hang = Arc::new(dir.to_owned());
        self.0.lock().hangs.push(Arc::downgrade(&hang));
        hang
    }

    fn hangs_at(&self, path: &Path) -> bool {
        self.0.lock().hangs.iter().filter_map(Weak::upgrade).any(|dir| path.starts_with(&*dir))
    }

    /// Writes to the directory `to` what a power cut at this moment could leave: all that was
    /// synced, and a seeded choice of the other sectors, lengths and names.
    pub fn crash_image(&self, to: &Path, seed: u64) -> io::Result<()> {
        let mut random = StdRng::seed_from_u64(seed);
        let survival = [0.0, 0.1, 0.5, 0.5, 0.9, 1.0][random.random_range(0..6)];
        let inodes = &self.0.lock().inodes;
        inodes[0].write_image(to, inodes, &mut || random.random_bool(survival))
    }

    pub(crate) fn inode(&self, path: &Path) -> Option<usize> {
        self.0.lock().resolve(path)
    }

    pub(crate) fn check_readable(&self, inode: Option<usize>, bytes: Range<u64>) -> io::Result<()> {
        let is_hit = |(file, offset): &(usize, u64)| Some(*file) == inode && bytes.contains(offset);
        match self.0.lock().bad_sectors.iter().any(is_hit) {
            true => Err(io::Error::from_raw_os_error(libc::EIO)),
            false => Ok(()),
        }
    }

    pub(crate) fn record<T>(
        &self,
        path: &Path,
        change: Change,
        was_given_room: bool,
        real: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        while self.hangs_at(path) {
            std::thread::sleep(Duration::from_millis(5));
        }
        let delay = self.0.lock().delay.clone().filter(|(dir, _)| path.starts_with(dir));
        if let (Some((_, delay)), Change::Write { .. }) = (delay, change) {
            std::thread::sleep(delay);
        }
        // Held over the real call, so that the account has the same order as the files.
        let mut state = self.0.lock();
        state.admit(path, change, was_given_room)?;
        std::thread::sleep(state.time_for(change));
        if let Change::Write { inode: Some(inode), offset, bytes } = change {
            let written = offset..offset + bytes.len() as u64;
            state.bad_sectors.retain(|(file, at)| *file != inode || !written.contains(at));
            let fault = state.next_write_fault(path, inode);
            state.cache.note_write((inode, path), offset as usize, bytes, fault)?;
        }
        let result = real()?;
        state.note(path, change);
        Ok(result)
    }
}

impl State {
    fn time_for(&self, change: Change) -> Duration {
        match (self.speed, change) {
            (Some((bytes_per_s, _)), Change::Write { bytes, .. }) => {
                Duration::from_secs_f64(bytes.len() as f64 / bytes_per_s as f64)
            }
            (Some((_, sync)), Change::Sync { .. } | Change::SyncDir) => sync,
            _ => Duration::ZERO,
        }
    }

    /// A file that has been renamed since it was opened is spared, as `path` no longer names it.
    fn next_write_fault(&mut self, path: &Path, inode: usize) -> Option<WriteFault> {
        self.resolve(path).filter(|&named| named == inode)?;
        let due = self.write_fault.take_if(|(writes, _)| *writes == 0);
        if let Some((writes, _)) = &mut self.write_fault {
            *writes -= 1;
        }
        due.map(|(_, fault)| fault)
    }

    /// Counts one call.
    fn is_broken(&mut self, path: &Path) -> bool {
        if is_due(&mut self.breaking_call) {
            self.broken_path = Some(path.into());
        }
        self.broken_path.as_deref() == Some(path)
    }

    fn admit(&mut self, path: &Path, change: Change, was_given_room: bool) -> io::Result<()> {
        let call = self.calls;
        self.calls += 1;
        if call >= self.power_cut_at {
            return Err(io::Error::other("simulated power cut"));
        }
        let mut fails = self.is_broken(path) || self.failing_call == Some(call);
        let grows = match change {
            Change::Create | Change::CreateDir => true,
            Change::Write { inode: Some(inode), offset, bytes } => {
                offset + bytes.len() as u64 > self.inodes[inode].len
            }
            Change::SetLen { inode: Some(inode), len } => len > self.inodes[inode].len,
            Change::Sync { inode: Some(inode) } => {
                fails |= is_due(&mut self.failing_sync);
                if fails {
                    self.inodes[inode].pending.clear();
                }
                false
            }
            _ => false,
        };
        let is_full = self.full_under.as_ref().is_some_and(|dir| path.starts_with(dir))
            || (self.is_room_taken && !was_given_room);
        let is_overfull = self.enforces_capacity
            && matches!(change, Change::Write { .. })
            && self.volumes.iter().any(|(dir, capacity)| used_below(dir) > *capacity);
        match (fails, (grows && is_full) || is_overfull) {
            (true, _) => Err(io::Error::other("simulated disk failure")),
            (_, true) => Err(io::ErrorKind::StorageFull.into()),
            _ => Ok(()),
        }
    }

    /// Does nothing for a path outside the root.
    fn note(&mut self, path: &Path, change: Change) -> Option<()> {
        match change {
            Change::Create | Change::CreateDir => match self.resolve(path) {
                Some(inode) => self.inodes[inode].push(Pending::SetLen(0)),
                None => {
                    self.inodes.push(Inode::empty(matches!(change, Change::CreateDir)));
                    self.name(&[(path, Some(self.inodes.len() - 1))])?;
                }
            },
            Change::Rename { to } if parent(to) == parent(path) => {
                self.name(&[(path, None), (to, self.resolve(path))])?;
            }
            Change::Rename { to } => {
                self.name(&[(to, self.resolve(path))])?;
                let old_dir = self.resolve(parent(path))?;
                self.inodes[old_dir].push(Pending::MovedAway(path.file_name()?.into()));
            }
            Change::Remove => self.name(&[(path, None)])?,
            Change::SyncDir => {
                let inode = self.resolve(path)?;
                self.inodes[inode].sync();
            }
            Change::Write { inode, offset, bytes } => {
                self.inodes[inode?].push(Pending::Write(offset, bytes.to_vec()));
            }
            Change::SetLen { inode, len } => self.inodes[inode?].push(Pending::SetLen(len)),
            Change::Sync { inode } => self.inodes[inode?].sync(),
        }
        Some(())
    }

    /// Changes names of one directory, all or none.
    fn name(&mut self, changes: &[(&Path, Option<usize>)]) -> Option<()> {
        let dir = self.resolve(parent(changes[0].0))?;
        let named = |&(path, inode): &(&Path, _)| Some((path.file_name()?.into(), inode));
        let names: BTreeMap<_, _> = changes.iter().map(named).collect::<Option<_>>()?;
        self.inodes[dir].push(Pending::Names(names));
        Some(())
    }

    fn resolve(&self, path: &Path) -> Option<usize> {
        let mut names = path.strip_prefix(&self.root).ok()?.iter();
        names.try_fold(0, |dir: usize, name| self.inodes[dir].names.get(name).copied())
    }
}

impl fmt::Debug for Simulator {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Simulator")
    }
}

/// Counts one call, and says whether it is the one that `countdown` waits for.
fn is_due(countdown: &mut Option<u64>) -> bool {
    std::mem::replace(countdown, countdown.and_then(|calls| calls.checked_sub(1))) == Some(0)
}

fn used_below(path: &Path) -> u64 {
    match entries(path) {
        Ok(entries) => entries.into_iter().map(|entry| used_below(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.blocks() * 512),
    }
}

/// The entries of a real directory, in a fixed order.
fn entries(dir: &Path) -> io::Result<Vec<fs::DirEntry>> {
    let mut entries: Vec<_> = fs::read_dir(dir)?.collect::<Result<_, _>>()?;
    entries.sort_by_key(fs::DirEntry::file_name);
    Ok(entries)
}
