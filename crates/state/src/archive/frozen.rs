//! Starting a span: copying a base's files as they are, from this store or from another's archive.

use super::compare::First;
use super::span::{BASE, GoOn, NEW_BASE, Span};
use crate::base::Base;
use crate::chain::Chain;
use crate::layer::Layer;
use forkwood_disk::{Disk, PAGE_BYTES};
use forkwood_trees::{Code, Header, Result};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use std::path::{Component, Path};

/// Where a span is made or deleted, in the archive's directory. A start removes it.
pub(super) const UNFINISHED: &str = "unfinished";
pub(crate) const CHUNK_BYTES: u64 = 1 << 20;

/// A file of a base. A frozen base needs no key index.
#[derive(Clone, Serialize, Deserialize)]
pub struct BaseFile {
    part: String,
    name: String,
    pub(crate) bytes: u64,
}

/// All that a new span is made from.
pub struct Seed<'a> {
    pub chain: &'a RwLock<Chain>,
    /// The newest block whose fold had begun in the base.
    pub first: &'a Header,
    pub files: &'a [BaseFile],
    /// Gives the chunk of a file at an offset.
    pub read: &'a dyn Fn(&BaseFile, u64) -> Result<Vec<u8>>,
    /// The canonical layers from the base's last finished fold up to `first`, or further.
    pub layers: &'a [&'a Layer],
    pub go_on: GoOn<'a>,
}

pub fn files_of(disk: &Disk, base: &Base) -> Result<Vec<BaseFile>> {
    let (disk, mut files) = (disk.reader(), Vec::new());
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
    pub fn read(&self, disk: &Disk, dir: &Path, offset: u64) -> Result<Vec<u8>> {
        self.check_names()?;
        let mut chunk = vec![0; self.bytes.saturating_sub(offset).min(CHUNK_BYTES) as usize];
        let file = disk.reader().open(&dir.join(&self.part).join(&self.name))?;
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
    /// Makes a span aside in the archive's directory `dir`, and hashes it to its first block's
    /// roots. It blocks.
    pub(super) fn draft(disk: &Disk, dir: &Path, store: u64, seed: &Seed) -> Result<Self> {
        let (draft, genesis) = (dir.join(UNFINISHED), seed.chain.read().genesis()?.clone());
        let make = || {
            disk.remove_all(&draft)?;
            seed.files.iter().try_for_each(|file| copy(disk, &draft.join(BASE), file, seed))?;
            let span = Self::open(disk, &draft, &genesis, store)?;
            span.append(seed.layers, |_| Ok(()))?;
            if span.first() != seed.first.number || span.blocks().is_empty() {
                return Err(Code::Corrupt.because("an archive's base is not of its first block"));
            }
            span.verify_state(seed.first, seed.go_on)?;
            span.commit(span.last()).map(|()| span)
        };
        // Half a base would keep a full disk full.
        make().inspect_err(|_| drop(disk.remove_all(&draft)))
    }

    /// Moves a draft to `path`. If a span is there, only its base is replaced. It blocks.
    pub(super) fn install(self, path: &Path, seed: &Seed) -> Result<Self> {
        let (disk, draft, store) = (self.disk.clone(), self.dir.clone(), self.store);
        drop(self);
        if path.try_exists()? {
            disk.remove_all(&path.join(NEW_BASE))?;
            disk.rename(&draft.join(BASE), &path.join(NEW_BASE))?;
            disk.sync_dir(path)?;
            disk.remove_all(&draft)?;
        } else {
            disk.rename(&draft, path)?;
        }
        disk.sync_dir(path.parent().expect("a span is in the archive's directory"))?;
        let genesis = seed.chain.read().genesis()?.clone();
        let span = Self::open(&disk, path, &genesis, store)?;
        // The layers that were there may end before the first block, which the seed's reach.
        if span.compare_from_start(seed.chain)? == First::Canonical && !span.can_grow() {
            return Ok(span);
        }
        span.append(seed.layers, |_| Ok(())).map(|()| span)
    }

    pub fn base_files(&self) -> Result<Vec<BaseFile>> {
        self.base_damage().map_or_else(|| files_of(&self.disk, &self.base), Err)
    }

    pub fn read_base_file(&self, file: &BaseFile, offset: u64) -> Result<Vec<u8>> {
        file.read(&self.disk, &self.base_dir, offset)
    }
}

/// Copies one file of a base. Pages of zeros stay holes.
fn copy(disk: &Disk, base_dir: &Path, from: &BaseFile, seed: &Seed) -> Result<()> {
    from.check_names()?;
    let dir = base_dir.join(&from.part);
    disk.create_dir(&dir)?;
    let file = disk.create(&dir.join(&from.name))?;
    file.set_len(from.bytes)?;
    for start in (0..from.bytes).step_by(CHUNK_BYTES as usize) {
        (seed.go_on)()?;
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
