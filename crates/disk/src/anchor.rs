//! Keeps a store in the directories that it has opened, whatever is mounted over them later.
//!
//! Two rules do that. Each call is made relative to an open directory, so it cannot reach another
//! volume. And each opening or change of a name first checks that the path still leads there, so
//! none rests on what a look by path, such as [`Path::exists`], has seen of another volume.

use crate::place::Place;
use parking_lot::Mutex;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use std::ffi::OsStr;
use std::os::unix::{ffi::OsStrExt, fs::MetadataExt};
use std::path::{Path, PathBuf};
use std::{fs, io, io::ErrorKind, sync::OnceLock};

/// The root of a new volume has it.
pub const LOST_AND_FOUND: &str = "lost+found";

/// An extended attribute of an inner directory: the path of the directory that last took it.
const OWNER: &str = "user.forkwood.owner";
const LONGEST_PATH_BYTES: usize = 4096;

/// An open directory. See [`crate::Disk::anchored`].
#[derive(Debug)]
pub struct Anchor {
    root: OpenDir,
    /// The directories in it that may be volumes of their own.
    inner: Vec<Inner>,
}

#[derive(Debug)]
struct OpenDir {
    path: PathBuf,
    file: fs::File,
    identity: (u64, u64),
}

#[derive(Debug)]
struct Inner {
    name: &'static Path,
    opened: OnceLock<OpenDir>,
    /// Held while `opened` is set, so that nobody takes our own first files for a stranger's.
    opening: Mutex<()>,
}

impl OpenDir {
    fn new(path: PathBuf, place: Place) -> io::Result<Self> {
        let file = place.open_dir()?;
        Ok(Self { path, identity: identity(&file.metadata()?), file })
    }

    fn owner(&self) -> Option<PathBuf> {
        let mut path = [0; LONGEST_PATH_BYTES];
        let length = fgetxattr(&self.file, OWNER, &mut path).ok()?;
        Some(OsStr::from_bytes(&path[..length]).into())
    }

    fn is_at(&self, path: &Path) -> bool {
        path.metadata().is_ok_and(|found| identity(&found) == self.identity)
    }

    fn check(&self) -> io::Result<()> {
        let has_moved = match self.path.metadata() {
            Ok(found) => identity(&found) != self.identity,
            Err(error) => error.kind() == ErrorKind::NotFound,
        };
        if has_moved { Err(mounted_over(&self.path)) } else { Ok(()) }
    }
}

impl Anchor {
    /// Of the directories `inner` in it, one that is not there yet is opened when it comes.
    pub fn open(path: &Path, inner: &[&'static str]) -> io::Result<Self> {
        let mut anchor =
            Self { root: OpenDir::new(path.into(), Place::anywhere(path))?, inner: Vec::new() };
        for name in inner.iter().copied().map(Path::new) {
            // Whoever uses one that cannot be opened gets the error.
            let opened = anchor.open_inner(name).map(OnceLock::from).unwrap_or_default();
            anchor.inner.push(Inner { name, opened, opening: Mutex::default() });
        }
        Ok(anchor)
    }

    pub fn file(&self) -> &fs::File {
        &self.root.file
    }

    /// Makes the inner directories this one's, and locks them. It fails while the directory that took
    /// one last still leads to it. A copy has all the files and links of its original, so only a
    /// path tells the two apart.
    pub fn take_inner(&self) -> io::Result<()> {
        let inner = self.inner.iter().filter_map(|it| Some((it.name, self.opened(it).ok()?)));
        let inner = Vec::from_iter(inner.map(|(name, dir)| (name, dir, dir.owner())));
        for (name, dir, owner) in &inner {
            let other = owner.as_ref().filter(|it| !self.root.is_at(it)).map(|it| it.join(name));
            if let Some(other) = other.filter(|it| dir.is_at(it)) {
                return Err(io::Error::other(format!(
                    "{} is another store's, since {} leads to the same volume. Give each a volume \
                     of its own, or take it from the store that is no longer used",
                    dir.path.display(),
                    other.display()
                )));
            }
        }
        // A path means nothing in another container, and not every file system can note one.
        let is_taken =
            |dir: &OpenDir| matches!(dir.file.try_lock(), Err(fs::TryLockError::WouldBlock));
        if let Some((_, dir, _)) = inner.iter().find(|(_, dir, _)| is_taken(dir)) {
            let path = dir.path.display();
            return Err(io::Error::other(format!("{path} is another store's, which has it open")));
        }
        let Ok(own) = self.root.path.canonicalize() else { return Ok(()) };
        for (_, dir, _) in inner.iter().filter(|(.., owner)| owner.as_ref() != Some(&own)) {
            let _not_every_file_system_has_them =
                fsetxattr(&dir.file, OWNER, own.as_os_str().as_bytes(), XattrFlags::empty());
        }
        Ok(())
    }

    /// Ends any lock on [`Anchor::file`], and those of [`Anchor::take_inner`].
    pub fn unlock(&self) {
        for dir in self.inner.iter().filter_map(|it| it.opened.get()).chain([&self.root]) {
            let _freed_by_closing_anyway = dir.file.unlock();
        }
    }

    /// Fails once a directory's path leads elsewhere or nowhere, as when a volume is mounted over it
    /// or above it.
    pub(crate) fn check(&self) -> io::Result<()> {
        self.check_way_to(&self.root.path)
    }

    /// It looks only at the directories above and below `path`, since another's disk may hang.
    pub(crate) fn check_way_to(&self, path: &Path) -> io::Result<()> {
        let Ok(rest) = path.strip_prefix(&self.root.path) else { return Ok(()) };
        self.root.check()?;
        let matters = |it: &&Inner| rest.starts_with(it.name) || it.name.starts_with(rest);
        self.inner.iter().filter(matters).try_for_each(|inner| match self.opened(inner) {
            Err(error) if error.kind() != ErrorKind::Other => Ok(()),
            opened => opened?.check(),
        })
    }

    /// Where `path` leads, from the deepest open directory on its way.
    pub(crate) fn place<'a>(&'a self, path: &'a Path) -> io::Result<Place<'a>> {
        let Ok(rest) = path.strip_prefix(&self.root.path) else { return Ok(Place::anywhere(path)) };
        Ok(match self.inner.iter().find_map(|it| Some((it, rest.strip_prefix(it.name).ok()?))) {
            Some((inner, rest)) => Place::under(&self.opened(inner)?.file, rest),
            None => Place::under(&self.root.file, rest),
        })
    }

    /// Where the name `path` is. Unlike its content, an open directory's name is in its parent.
    pub(crate) fn name<'a>(&'a self, path: &'a Path) -> io::Result<Place<'a>> {
        match self.inner_at(path) {
            Some(inner) => Ok(Place::under(&self.root.file, inner.name)),
            None if path == self.root.path => Ok(Place::anywhere(path)),
            None => self.place(path),
        }
    }

    pub(crate) fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let (old, new) = (self.name(from)?, self.name(to)?);
        let Some(inner) = self.inner_at(to) else { return old.rename(new) };
        let (_opening, own) = (inner.opening.lock(), OpenDir::new(to.into(), old)?);
        old.rename(new)?;
        inner.opened.get_or_init(|| own);
        Ok(())
    }

    fn inner_at(&self, path: &Path) -> Option<&Inner> {
        let rest = path.strip_prefix(&self.root.path).ok()?;
        self.inner.iter().find(|inner| inner.name == rest)
    }

    fn open_inner(&self, name: &Path) -> io::Result<OpenDir> {
        OpenDir::new(self.root.path.join(name), Place::under(&self.root.file, name))
    }

    /// One that has come since the start must be empty: we open it before we write to it, so any
    /// files are another's.
    fn opened<'a>(&self, inner: &'a Inner) -> io::Result<&'a OpenDir> {
        let _opening = inner.opened.get().is_none().then(|| inner.opening.lock());
        if let Some(opened) = inner.opened.get() {
            return Ok(opened);
        }
        let found = self.open_inner(inner.name)?;
        let names = Place::under(&found.file, Path::new("")).list()?;
        match names.iter().all(|name| name == LOST_AND_FOUND) {
            true => Ok(inner.opened.get_or_init(|| found)),
            false => Err(mounted_over(&found.path)),
        }
    }
}

fn identity(found: &fs::Metadata) -> (u64, u64) {
    (found.dev(), found.ino())
}

/// No error of the system has its kind.
fn mounted_over(path: &Path) -> io::Error {
    io::Error::other(format!(
        "{} was mounted over or moved while in use, and what was written there is not on the new \
         volume; start again",
        path.display()
    ))
}

/// Whether `dir` is a link or the root of a mount, and so not simply a part of its parent.
pub fn is_attached(dir: &Path) -> bool {
    // A bind mount can have its parent's device. This renaming always fails, and its error tells.
    let refusal = || fs::rename(dir.join("."), crate::parent(dir).join("."));
    dir.is_symlink() || refusal().is_err_and(|error| error.kind() == ErrorKind::CrossesDevices)
}

/// Where the directory was that last [took](Anchor::take_inner) this one, if that could be noted.
pub fn last_owner(dir: &Path) -> Option<PathBuf> {
    OpenDir::new(dir.into(), Place::anywhere(dir)).ok()?.owner()
}
