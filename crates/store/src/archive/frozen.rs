//! Starting a span: copying a base's files as they are, from this store or from another's archive.

use super::span::{BASE, Span};
use crate::base::Base;
use crate::layer::Layer;
use forkwood_disk::{Disk, PAGE_BYTES};
use forkwood_trees::{Code, Genesis, Header, Result};
use serde::{Deserialize, Serialize};
use std::path::{Component, Path};

/// Where a span is made, in the archive's directory. A start removes it.
pub(super) const UNFINISHED: &str = "unfinished";
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;

/// A file of a base. A frozen base needs no key index.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct BaseFile {
    part: String,
    name: String,
    pub bytes: u64,
}

/// All that a new span is made from.
pub(crate) struct Seed<'a> {
    pub genesis: &'a Genesis,
    /// The newest block whose fold had begun in the base.
    pub first: &'a Header,
    pub files: &'a [BaseFile],
    /// Gives the chunk of a file at an offset.
    pub read: &'a dyn Fn(&BaseFile, u64) -> Result<Vec<u8>>,
    /// The canonical layers from the base's last finished fold up to `first`.
    pub layers: &'a [&'a Layer],
}

pub(crate) fn files_of(base: &Base) -> Result<Vec<BaseFile>> {
    let (disk, mut files) = (Disk::read_only(), Vec::new());
    for part in base.held() {
        let dir = base.part_dir(part.id);
        for name in disk.list(&dir)? {
            let bytes = disk.open(&dir.join(&name))?.len()?;
            files.push(BaseFile { part: part.id.to_string(), name, bytes });
        }
    }
    Ok(files)
}

impl BaseFile {
    /// The chunk at `offset` of this file in the base in `dir`.
    pub fn read(&self, dir: &Path, offset: u64) -> Result<Vec<u8>> {
        self.check_names()?;
        let mut chunk = vec![0; self.bytes.saturating_sub(offset).min(CHUNK_BYTES) as usize];
        let file = Disk::read_only().open(&dir.join(&self.part).join(&self.name))?;
        file.read_at(&mut chunk, offset)?;
        Ok(chunk)
    }

    /// The names may come from another machine, and must not lead out of the base.
    fn check_names(&self) -> Result<()> {
        let is_plain = |name: &String| {
            matches!(Vec::from_iter(Path::new(name).components())[..], [Component::Normal(_)])
        };
        match is_plain(&self.part) && is_plain(&self.name) {
            true => Ok(()),
            false => Err(Code::InvalidArgument.because("that is no file of a base")),
        }
    }
}

impl Span {
    /// Makes a span in the archive's directory `dir`, once it hashes to its first block's roots.
    /// It blocks.
    pub(super) fn create(disk: &Disk, dir: &Path, seed: &Seed) -> Result<Self> {
        let draft = dir.join(UNFINISHED);
        let make = || {
            disk.remove_all(&draft)?;
            seed.files.iter().try_for_each(|file| copy(disk, &draft.join(BASE), file, seed))?;
            let span = Self::open(disk, &draft, seed.genesis)?;
            span.append(seed.layers, || Ok(()))?;
            if span.blocks() != (seed.first.number..=seed.first.number) {
                return Err(Code::Corrupt.because("an archive's base is not of its first block"));
            }
            span.verify_first(seed.first)?;
            span.commit(span.last()).map(|()| span.origin())
        };
        // Half a base would keep a full disk full.
        let origin = make().inspect_err(|_| drop(disk.remove_all(&draft)))?;
        let path = dir.join(origin.to_string());
        // Only a span that could not be opened has this name.
        if path.exists() {
            disk.rename(
                &path,
                &path.with_extension(format!("damaged-{:x}", rand::random::<u32>())),
            )?;
        }
        disk.rename(&draft, &path)?;
        disk.sync_dir(dir)?;
        Self::open(disk, &path, seed.genesis)
    }

    pub fn base_files(&self) -> Result<Vec<BaseFile>> {
        files_of(&self.base)
    }

    pub fn read_base_file(&self, file: &BaseFile, offset: u64) -> Result<Vec<u8>> {
        file.read(&self.dir.join(BASE), offset)
    }
}

/// Pages of zeros stay holes.
fn copy(disk: &Disk, base_dir: &Path, from: &BaseFile, seed: &Seed) -> Result<()> {
    from.check_names()?;
    let dir = base_dir.join(&from.part);
    disk.create_dir(&dir)?;
    let file = disk.create(&dir.join(&from.name))?;
    file.set_len(from.bytes)?;
    for start in (0..from.bytes).step_by(CHUNK_BYTES as usize) {
        let chunk = (seed.read)(from, start)?;
        let is_hole = |page: &[u8]| page == &[0; PAGE_BYTES][..page.len()];
        let holes: Vec<bool> = chunk.chunks(PAGE_BYTES).map(is_hole).collect();
        let mut at = 0;
        for run in holes.chunk_by(|a, b| a == b) {
            let end = chunk.len().min(at + run.len() * PAGE_BYTES);
            if !run[0] {
                file.write_at(&chunk[at..end], start + at as u64)?;
            }
            at = end;
        }
    }
    file.sync()?;
    Ok(disk.sync_dir(&dir)?)
}
