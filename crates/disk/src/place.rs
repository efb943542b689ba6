//! The system calls that take a name, each relative to a directory that is open.

use rustix::fs::{self as sys, AtFlags, FileType, Mode, OFlags};
use std::ffi::{OsStr, OsString};
use std::os::{fd::AsFd, fd::BorrowedFd, unix::ffi::OsStrExt};
use std::{fs::File, io, path::Path};

/// A path from an open directory. Nothing that is mounted on or above that directory diverts it.
#[derive(Clone, Copy)]
pub(crate) struct Place<'a> {
    dir: BorrowedFd<'a>,
    path: &'a Path,
}

impl<'a> Place<'a> {
    /// Wherever `path` leads at the time of each call.
    pub fn anywhere(path: &'a Path) -> Self {
        Self { dir: sys::CWD, path }
    }

    /// An empty `path` is the directory itself.
    pub fn under(dir: &'a File, path: &'a Path) -> Self {
        let path = if path.as_os_str().is_empty() { Path::new(".") } else { path };
        Self { dir: dir.as_fd(), path }
    }

    /// Only its owner can read a file that this creates.
    pub fn open(self, flags: OFlags) -> io::Result<File> {
        let (flags, mode) = (flags | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
        Ok(rustix::io::retry_on_intr(|| sys::openat(self.dir, self.path, flags, mode))?.into())
    }

    pub fn open_dir(self) -> io::Result<File> {
        self.open(OFlags::DIRECTORY)
    }

    pub fn kind(self, flags: AtFlags) -> io::Result<FileType> {
        Ok(FileType::from_raw_mode(sys::statat(self.dir, self.path, flags)?.st_mode))
    }

    pub fn device(self) -> io::Result<sys::Dev> {
        Ok(self.stat()?.st_dev)
    }

    pub fn stat(self) -> io::Result<sys::Stat> {
        Ok(sys::statat(self.dir, self.path, AtFlags::empty())?)
    }

    pub fn list(self) -> io::Result<Vec<OsString>> {
        let name = |entry: sys::DirEntry| OsStr::from_bytes(entry.file_name().to_bytes()).into();
        let names = sys::Dir::new(self.open_dir()?)?.map(|entry| entry.map(name));
        let mut names: Vec<OsString> = names.collect::<Result<_, _>>()?;
        names.retain(|name| name != "." && name != "..");
        Ok(names)
    }

    /// One that another has just made will do.
    pub fn create_dir(self) -> io::Result<()> {
        let made = sys::mkdirat(self.dir, self.path, Mode::RWXU | Mode::RWXG | Mode::RWXO);
        made.or_else(|error| if self.is_dir() { Ok(()) } else { Err(error.into()) })
    }

    pub fn is_dir(self) -> bool {
        self.kind(AtFlags::empty()).is_ok_and(FileType::is_dir)
    }

    pub fn link_to(self, target: &Path) -> io::Result<()> {
        Ok(sys::symlinkat(target, self.dir, self.path)?)
    }

    pub fn rename(self, to: Place) -> io::Result<()> {
        Ok(sys::renameat(self.dir, self.path, to.dir, to.path)?)
    }

    pub fn remove_file(self) -> io::Result<()> {
        Ok(sys::unlinkat(self.dir, self.path, AtFlags::empty())?)
    }

    pub fn remove_dir(self) -> io::Result<()> {
        Ok(sys::unlinkat(self.dir, self.path, AtFlags::REMOVEDIR)?)
    }

    /// Empties a directory. It follows no link, and does not mind what another removes meanwhile.
    pub fn empty(self) -> io::Result<()> {
        let dir = self.open(OFlags::DIRECTORY | OFlags::NOFOLLOW)?;
        let remove = |entry: Place| match entry.kind(AtFlags::SYMLINK_NOFOLLOW)? {
            FileType::Directory => entry.empty().and_then(|()| entry.remove_dir()),
            _ => entry.remove_file(),
        };
        for name in Place::under(&dir, Path::new("")).list()? {
            match remove(Place::under(&dir, name.as_ref())) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => removed?,
            }
        }
        Ok(())
    }
}
