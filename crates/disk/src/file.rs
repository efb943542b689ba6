//! An open file, read and written by offset.

mod put_back;

use crate::{Disk, Map, at, direct::DirectFile, pressure::Pressure, sim::Change, unreadable};
use crate::{LOST_AND_FOUND, Simulator, parent, place::Place};
use rustix::fs::{AtFlags, FileType, OFlags};
use std::{
    fs, io,
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt, chown},
    path::{Path, PathBuf},
    sync::Arc,
};

const SPARE_BYTES: usize = 16 << 20;

#[derive(Debug)]
pub struct File {
    disk: Disk,
    path: PathBuf,
    pub(crate) file: Arc<fs::File>,
    pub(crate) pressure: Arc<Pressure>,
    pub(crate) direct: Arc<DirectFile>,
    /// The simulator's name for the file, which outlives renames.
    inode: Option<usize>,
}

impl File {
    pub(crate) fn new(disk: &Disk, path: &Path, file: fs::File) -> Self {
        let inode = disk.simulator.as_ref().and_then(|simulator| simulator.inode(path));
        Self {
            disk: disk.clone(),
            path: path.into(),
            file: file.into(),
            pressure: Arc::default(),
            direct: DirectFile::new(&disk.recent_pages).into(),
            inode,
        }
    }

    /// The path that the file was opened by.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Writes all of `bytes`. After an error, any part of them may have been written.
    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.disk.simulator.as_ref().is_some_and(Simulator::skips_write) {
            return Ok(());
        }
        let change = Change::Write { inode: self.inode, offset, bytes };
        let written =
            self.disk.change(&self.path, change, || self.file.write_all_at(bytes, offset));
        self.direct.forget(offset as usize..offset as usize + bytes.len());
        written.and_then(|()| self.retry_unreadable())
    }

    /// Makes the file's mappings try again to read the pages that they show as zeros.
    pub fn retry_unreadable(&self) -> io::Result<()> {
        at(&self.path, unreadable::retry(&self.file))
    }

    /// Fills all of `bytes`.
    pub fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let mut simulators = self.disk.simulator.iter();
        let range = offset..offset + bytes.len() as u64;
        let read = simulators.try_for_each(|it| it.check_readable(self.inode, range.clone()));
        let read = read.and_then(|()| self.file.read_exact_at(bytes, offset));
        at(&self.path, read.map_err(crate::unreadable_is_damage))
    }

    /// Whether scattered reads should go through a [`crate::Gather`], and not the mapping.
    #[inline]
    pub fn is_cold(&self) -> bool {
        self.pressure.is_high()
    }

    /// Advises the kernel to forget the file's synced pages that nobody maps.
    pub fn drop_cached_pages(&self) {
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
    }

    pub fn len(&self) -> io::Result<u64> {
        Ok(at(&self.path, self.file.metadata())?.len())
    }

    /// The disk that the file takes, which is less than its length if it has holes.
    pub fn allocated_bytes(&self) -> io::Result<u64> {
        Ok(at(&self.path, self.file.metadata())?.blocks() * 512)
    }

    pub fn is_empty(&self) -> io::Result<bool> {
        Ok(self.len()? == 0)
    }

    pub fn set_len(&self, len: u64) -> io::Result<()> {
        let change = Change::SetLen { inode: self.inode, len };
        self.disk.change(&self.path, change, || self.file.set_len(len))
    }

    /// Makes the content and the length durable. A failure latches: see [`Disk::failure`].
    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync(&self.path, Change::Sync { inode: self.inode }, || self.file.sync_data())
    }

    pub(crate) fn has_disk_failed(&self) -> bool {
        self.disk.failure().is_some()
    }

    /// Sends what was written to the disk now, so that a later sync has little left to do. It makes
    /// nothing durable, and leaves any error for that sync to report.
    pub fn start_writeback(&self) {
        #[cfg(target_os = "linux")]
        #[expect(unsafe_code)]
        // SAFETY: the call takes no pointer, and the descriptor is open.
        unsafe {
            use std::os::fd::AsRawFd;
            libc::sync_file_range(self.file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE);
        }
    }

    /// Maps the file at its present length. Later writes show through.
    pub fn map(&self) -> io::Result<Map> {
        let len = self.len()? as usize;
        at(&self.path, Map::new(&self.file, len, len))
    }

    /// Keeps the pages of `map` in memory once they have been read, as far as
    /// [`Disk::with_resident_bytes`] and the system allow. Call it again when the file has grown.
    pub fn keep_resident(&self, map: &Map) {
        map.keep_resident(&self.disk.resident);
    }

    /// [`File::map`] for a file that grows and is read at scattered places. It reserves addresses
    /// to grow into, so that it can mostly reuse `earlier`, a mapping of the same file.
    pub fn map_growing(&self, earlier: Option<&Map>) -> io::Result<Map> {
        let len = self.len()? as usize;
        match earlier.and_then(|earlier| earlier.grown(len)) {
            Some(map) => Ok(map),
            None => {
                // Advice only affects speed.
                #[cfg(target_os = "linux")]
                let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::Random);
                Ok(at(&self.path, Map::new(&self.file, len, 2 * len + SPARE_BYTES))?.scattered())
            }
        }
    }
}

impl Disk {
    /// Creates an empty file, in place of any other, that only its owner can read. Its name is
    /// durable after [`Disk::sync_dir`].
    pub fn create(&self, path: &Path) -> io::Result<File> {
        // To truncate the old one would end the process at the next touch of a mapping of it.
        if self.kind(path, AtFlags::empty())? == Some(FileType::RegularFile) {
            self.remove(path)?;
        }
        let create = || self.place(path)?.open(OFlags::CREATE | OFlags::EXCL | OFlags::RDWR);
        let file = self.change(path, Change::Create, create)?;
        Ok(File::new(self, path, file))
    }

    /// Opens an existing file for reading and, unless the disk is read-only, writing.
    pub fn open(&self, path: &Path) -> io::Result<File> {
        self.check_way_to(path)?;
        at(path, self.simulator.iter().try_for_each(|it| it.check_opens(path)))?;
        let access = if self.is_read_only { OFlags::RDONLY } else { OFlags::RDWR };
        let file = self.place(path).and_then(|place| place.open(access));
        Ok(File::new(self, path, at(path, file.map_err(crate::unreadable_is_damage))?))
    }

    /// Creates a file for a stream of bytes that nothing needs after a crash, so that no simulator
    /// has to see them.
    pub fn create_temporary(&self, path: &Path) -> io::Result<fs::File> {
        let flags = OFlags::CREATE | OFlags::TRUNC | OFlags::WRONLY;
        at(path, self.place(path).and_then(|place| place.open(flags)))
    }

    /// Makes a copy of a file or a directory that nothing needs after a crash. It follows links.
    pub fn copy_temporary(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut source = at(from, self.place(from).and_then(|it| it.open(OFlags::RDONLY)))?;
        if !source.metadata()?.is_dir() {
            return at(to, io::copy(&mut source, &mut self.create_temporary(to)?)).map(drop);
        }
        at(to, self.place(to).and_then(Place::create_dir))?;
        // Only root may read that one.
        let mut names = self.list(from)?.into_iter().filter(|name| name != LOST_AND_FOUND);
        names.try_for_each(|name| self.copy_temporary(&from.join(&name), &to.join(&name)))
    }

    /// Makes a symbolic link that nothing needs after a crash.
    pub fn link_temporary(&self, target: &Path, path: &Path) -> io::Result<()> {
        at(path, self.place(path).and_then(|place| place.link_to(target)))
    }

    /// Replaces a small file durably. A crash leaves the old content or the new.
    pub fn write_atomic(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        self.replace(path, bytes, |_| Ok(()))
    }

    /// [`Disk::write_atomic`] of a file that keeps its owner and its mode, and that a link may lead
    /// to. Root may be editing it for a server's user.
    pub fn rewrite(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let path = at(path, path.canonicalize())?;
        let before = at(&path, path.metadata())?;
        self.replace(&path, bytes, |staged| {
            match chown(staged, Some(before.uid()), Some(before.gid())) {
                // An owner may be outside its file's group.
                Err(error) if staged.metadata()?.uid() != before.uid() => Err(error),
                _ => fs::set_permissions(staged, before.permissions()),
            }
        })
    }

    fn replace(
        &self,
        path: &Path,
        bytes: &[u8],
        prepare: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut staged = PathBuf::from(path).into_os_string();
        staged.push(".tmp");
        let file = self.create(staged.as_ref())?;
        at(path, prepare(staged.as_ref()))?;
        file.write_at(bytes, 0)?;
        file.sync()?;
        self.rename(staged.as_ref(), path)?;
        self.sync_dir(parent(path))
    }

    /// Loads these ranges of `map` and keeps them in memory, if that leaves `spare_bytes` of the
    /// budget for mappings that matter more. A later call for that mapping does nothing. It blocks.
    pub fn keep_ranges_resident(&self, map: &Map, ranges: &[Range<usize>], spare_bytes: u64) {
        map.keep_ranges_resident(ranges, &self.resident, spare_bytes);
    }
}
