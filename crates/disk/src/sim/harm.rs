//! Damage that leaves every checksum valid: content that is stale, misplaced or missing.
//!
//! It is done to real files from outside, so it suits a store on a [`super::Simulator`] and a
//! server in another process alike, running or stopped.

use super::entries;
use crate::PAGE_BYTES;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A page that has changed goes back to its earlier content, as after a lost write.
    StalePage,
    /// A page is overwritten by another, at the same offset of another file if there is one.
    MisplacedPage,
    /// A file that has changed is replaced by its earlier self.
    OlderFile,
    /// About half of the files that have changed are, as in a copy of a running server.
    MixedFiles,
    MissingFile,
    /// A file loses its end.
    TruncatedFile,
}

impl Harm {
    pub const ALL: [Self; 6] = [
        Self::StalePage,
        Self::MisplacedPage,
        Self::OlderFile,
        Self::MixedFiles,
        Self::MissingFile,
        Self::TruncatedFile,
    ];
}

/// The files under a directory, as they were once. It holds them in memory.
#[derive(PartialEq, Eq)]
pub struct Moment {
    root: PathBuf,
    files: BTreeMap<PathBuf, Vec<u8>>,
}

impl Moment {
    /// Files that vanish meanwhile are left out.
    pub fn capture(root: &Path) -> io::Result<Self> {
        let mut files = BTreeMap::new();
        read_tree(root, &mut files)?;
        Ok(Self { root: root.into(), files })
    }

    /// Harms the directory as it is now, taking earlier content from this moment. Only files that
    /// `is_target` accepts are changed. Returns what was done, or `None` if no file was suitable.
    pub fn inflict(
        &self,
        harm: Harm,
        seed: u64,
        is_target: impl Fn(&Path) -> bool,
    ) -> io::Result<Option<String>> {
        let mut random = StdRng::seed_from_u64(seed);
        let now = Self::capture(&self.root)?;
        let mut targets: Vec<&PathBuf> = now.files.keys().filter(|path| is_target(path)).collect();
        match harm {
            Harm::StalePage | Harm::OlderFile | Harm::MixedFiles => targets
                .retain(|path| self.files.get(*path).is_some_and(|old| *old != now.files[*path])),
            Harm::MisplacedPage | Harm::TruncatedFile => {
                targets.retain(|path| !now.files[*path].is_empty());
            }
            Harm::MissingFile => {}
        }
        let Some(&path) = targets.choose(&mut random) else { return Ok(None) };
        let content = &now.files[path];
        let detail = match harm {
            Harm::StalePage => self.put_back_page(path, content, &mut random)?,
            Harm::MisplacedPage => now.misplace_page(path, &mut random)?,
            Harm::OlderFile => self.put_back(path).map(|()| Some(String::new()))?,
            Harm::MixedFiles => {
                targets.retain(|other| *other != path && random.random());
                targets.iter().chain([&path]).try_for_each(|path| self.put_back(path))?;
                Some(format!(" and {targets:?}"))
            }
            Harm::MissingFile => fs::remove_file(path).map(|()| Some(String::new()))?,
            Harm::TruncatedFile => {
                let len = random.random_range(0..content.len());
                open(path)?.set_len(len as u64)?;
                Some(format!(", to {len} bytes"))
            }
        };
        Ok(detail.map(|detail| format!("{harm:?} in {}{detail}", path.display())))
    }

    /// Replaces the file as `tar` does, so a process that has it open keeps the newer one.
    fn put_back(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)?;
        fs::write(path, &self.files[path])
    }

    fn put_back_page(
        &self,
        path: &Path,
        content: &[u8],
        random: &mut StdRng,
    ) -> io::Result<Option<String>> {
        let mut old = self.files[path].clone();
        old.resize(content.len(), 0);
        let pages = old.chunks(PAGE_BYTES).zip(content.chunks(PAGE_BYTES)).enumerate();
        let changed: Vec<_> = pages.filter(|(_, (old, new))| old != new).collect();
        let Some(&(page, (old, _))) = changed.choose(random) else { return Ok(None) };
        open(path)?.write_all_at(old, (page * PAGE_BYTES) as u64)?;
        Ok(Some(format!(", page {page}")))
    }

    fn misplace_page(&self, path: &Path, random: &mut StdRng) -> io::Result<Option<String>> {
        let pages: Vec<_> = self.files[path].chunks(PAGE_BYTES).enumerate().collect();
        let &(page, content) = pages.choose(random).expect("the file is not empty");
        let all_pages = self.files.iter().flat_map(|(source, bytes)| {
            bytes.chunks(PAGE_BYTES).enumerate().map(move |(number, bytes)| (source, number, bytes))
        });
        let mut sources: Vec<_> = all_pages.filter(|(.., bytes)| *bytes != content).collect();
        // The likeliest to pass for the page: one at its offset, in a file of the same kind.
        sources.sort_by_key(|(source, number, _)| {
            (*number != page, source.extension() != path.extension())
        });
        sources.truncate(4);
        let Some(&(source, number, bytes)) = sources.choose(random) else { return Ok(None) };
        let bytes = &bytes[..bytes.len().min(content.len())];
        open(path)?.write_all_at(bytes, (page * PAGE_BYTES) as u64)?;
        Ok(Some(format!(", page {page}, from page {number} of {}", source.display())))
    }
}

fn open(path: &Path) -> io::Result<fs::File> {
    fs::OpenOptions::new().write(true).open(path)
}

fn read_tree(path: &Path, files: &mut BTreeMap<PathBuf, Vec<u8>>) -> io::Result<()> {
    let read = if path.is_dir() {
        entries(path)
            .and_then(|entries| entries.iter().try_for_each(|at| read_tree(&at.path(), files)))
    } else {
        fs::read(path).map(|bytes| drop(files.insert(path.into(), bytes)))
    };
    match read {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        read => read,
    }
}
