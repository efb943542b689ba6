//! One simulated file or directory: what is durable, and what a power cut may yet undo.

use super::entries;
use std::{collections::BTreeMap, ffi::OsString, fs, io, path::Path};

const SECTOR_BYTES: usize = 512;

pub enum Pending {
    Write(u64, Vec<u8>),
    SetLen(u64),
    /// Each name's new inode, or none if it is removed.
    Names(BTreeMap<OsString, Option<usize>>),
    /// The old name of what was moved to another directory. It stays until this one is synced,
    /// since no power cut leaves a renamed file with neither name.
    MovedAway(OsString),
}

#[derive(Clone, Default)]
struct Content {
    bytes: Vec<u8>,
    names: BTreeMap<OsString, usize>,
}

#[derive(Default)]
pub struct Inode {
    is_dir: bool,
    durable: Content,
    pub pending: Vec<Pending>,
    /// A file's length, as readers see it.
    pub len: u64,
    /// A directory's entries, as readers see them.
    pub names: BTreeMap<OsString, usize>,
}

impl Inode {
    pub fn empty(is_dir: bool) -> Self {
        Self { is_dir, ..Self::default() }
    }

    /// Adds a real file or directory tree as durable, and returns its inode.
    pub fn load(path: &Path, inodes: &mut Vec<Self>) -> io::Result<usize> {
        let inode = inodes.len();
        inodes.push(Self::empty(path.is_dir()));
        if path.is_dir() {
            for entry in entries(path)? {
                let child = Self::load(&entry.path(), inodes)?;
                inodes[inode].push(Pending::Names([(entry.file_name(), Some(child))].into()));
            }
        } else {
            inodes[inode].push(Pending::Write(0, fs::read(path)?));
        }
        inodes[inode].sync();
        Ok(inode)
    }

    pub fn push(&mut self, change: Pending) {
        match &change {
            Pending::Write(offset, bytes) => self.len = self.len.max(offset + bytes.len() as u64),
            Pending::SetLen(len) => self.len = *len,
            Pending::Names(changes) => rename(&mut self.names, changes),
            Pending::MovedAway(name) => drop(self.names.remove(name)),
        }
        self.pending.push(change);
    }

    /// Changes bytes whatever a power cut does to the pending writes.
    pub fn overwrite(&mut self, offset: u64, bytes: &[u8]) {
        self.durable.write(offset as usize, bytes, &mut || true);
        self.pending.push(Pending::Write(offset, bytes.to_vec()));
    }

    pub fn sync(&mut self) {
        for change in self.pending.drain(..) {
            self.durable.apply(&change, &mut || true);
        }
    }

    pub fn write_image(
        &self,
        to: &Path,
        inodes: &[Self],
        survives: &mut dyn FnMut() -> bool,
    ) -> io::Result<()> {
        let mut content = self.durable.clone();
        let may_survive =
            self.pending.iter().filter(|change| !matches!(change, Pending::MovedAway(_)));
        may_survive.for_each(|change| content.apply(change, survives));
        if !self.is_dir {
            return fs::write(to, content.bytes);
        }
        fs::create_dir_all(to)?;
        let mut children = content.names.into_iter();
        children.try_for_each(|(name, at)| inodes[at].write_image(&to.join(name), inodes, survives))
    }
}

impl Content {
    fn apply(&mut self, change: &Pending, survives: &mut dyn FnMut() -> bool) {
        match change {
            Pending::Write(offset, bytes) => self.write(*offset as usize, bytes, survives),
            Pending::SetLen(len) if survives() => self.bytes.resize(*len as usize, 0),
            Pending::Names(changes) if survives() => rename(&mut self.names, changes),
            Pending::MovedAway(name) => drop(self.names.remove(name)),
            Pending::SetLen(_) | Pending::Names(_) => {}
        }
    }

    fn write(&mut self, mut offset: usize, mut bytes: &[u8], survives: &mut dyn FnMut() -> bool) {
        while !bytes.is_empty() {
            let (sector, rest) =
                bytes.split_at(bytes.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
            let end = offset + sector.len();
            if survives() {
                self.bytes.resize(self.bytes.len().max(end), 0);
                self.bytes[offset..end].copy_from_slice(sector);
            }
            (offset, bytes) = (end, rest);
        }
    }
}

fn rename(names: &mut BTreeMap<OsString, usize>, changes: &BTreeMap<OsString, Option<usize>>) {
    for (name, inode) in changes {
        match inode {
            Some(inode) => names.insert(name.clone(), *inode),
            None => names.remove(name),
        };
    }
}
