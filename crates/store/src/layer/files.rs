//! The directory of layer files, each named by its block's number, with `.hollow` while it is.

use super::{Layer, PREAMBLE_BYTES, links, word};
use crate::forest::Shelf;
use crate::record::damaged;
use bytes::Bytes;
use forkwood_disk::{Disk, File, Map, PAGE_BYTES};
use forkwood_trees::{BlockNumber, Code, Error, Header, Result, TreeId};
use rayon::prelude::*;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;

const HOLLOW: &str = ".hollow";

#[derive(Clone)]
pub(crate) struct LayerFiles {
    disk: Disk,
    dir: PathBuf,
}

struct Mapped(Map);

impl AsRef<[u8]> for Mapped {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl LayerFiles {
    pub fn new(disk: &Disk, data_dir: &Path) -> Self {
        Self { disk: disk.clone(), dir: data_dir.join("layers") }
    }

    pub fn create_dir(&self) -> Result<()> {
        Ok(self.disk.create_dir(&self.dir)?)
    }

    pub fn open(&self, header: &Header) -> Result<Arc<Layer>> {
        let layer = self.open_unchecked(header.number)?;
        layer.check_belongs_to(header).map(|()| layer)
    }

    /// The whole layer if there is one, or else the hollow one.
    pub fn open_unchecked(&self, block: BlockNumber) -> Result<Arc<Layer>> {
        let is_hollow = !self.path(block).exists() && self.hollow_path(block).exists();
        let path = if is_hollow { self.hollow_path(block) } else { self.path(block) };
        let file = self.disk.open(&path).map_err(|error| match error.kind() {
            std::io::ErrorKind::NotFound => Code::Corrupt.because(error.to_string()),
            _ => error.into(),
        })?;
        Ok(Arc::new(Layer { hollow: is_hollow.into(), ..map(&file)? }))
    }

    /// The layer is durable once the file, and then the directory, are synced.
    pub fn write(&self, header: &Header, pieces: &[Bytes]) -> Result<(Arc<Layer>, File)> {
        let write = || {
            let file = self.disk.create(&self.path(header.number))?;
            pieces.iter().try_fold(0, |offset, piece| {
                file.write_at(piece, offset).map(|()| offset + piece.len() as u64)
            })?;
            let layer = map(&file)?;
            layer.check_belongs_to(header).map(|()| (Arc::new(layer), file))
        };
        // Half a layer would keep a full disk full.
        write().inspect_err(|_| drop(self.remove(header.number)))
    }

    /// Makes a hollow layer of `len` bytes from its outline, linked into the layers of `shelf`. It
    /// is durable once the directory is synced.
    pub fn write_hollow(
        &self,
        block: BlockNumber,
        len: u64,
        mut outline: &[u8],
        shelf: &Shelf,
    ) -> Result<()> {
        let bad = || damaged(format!("the outline of layer {block}"));
        let preamble = outline.get(..PREAMBLE_BYTES).ok_or_else(bad)?;
        let head =
            outline.get(..PREAMBLE_BYTES + word(&preamble[12..]) as usize).ok_or_else(bad)?;
        let file = self.disk.create(&self.dir.join("partial"))?;
        file.write_at(head, 0)?;
        file.set_len(len)?;
        let layer = map(&file)?;
        for span in layer.outline_spans() {
            file.write_at(outline.split_off(..span.len()).ok_or_else(bad)?, span.start as u64)?;
        }
        layer.trees().collect::<Vec<_>>().into_par_iter().try_for_each(|tree| {
            layer.check_outline(tree)?;
            let (links, at) = (layer.derive_links(tree, shelf)?, layer.sections[tree.at()].links);
            Ok::<_, Error>(file.write_at(&links, at as u64)?)
        })?;
        file.sync()?;
        Ok(self.disk.rename(file.path(), &self.hollow_path(block))?)
    }

    /// Writes a checked body into a hollow layer, which readers then read here.
    pub fn fill(&self, layer: &Layer, body: &[u8]) -> Result<()> {
        let (hollow, whole) = (self.hollow_path(layer.number), self.path(layer.number));
        // An earlier try may have failed only at the last sync.
        if !whole.exists() {
            let file = self.disk.open(&hollow)?;
            file.write_at(body, 0)?;
            file.sync()?;
            self.disk.rename(&hollow, &whole)?;
        }
        self.sync_dir()?;
        layer.hollow.store(false, Release);
        Ok(())
    }

    /// Writes a sound body over a damaged one, touching only the pages that differ.
    pub fn restore_body(&self, layer: &Layer, body: &[u8]) -> Result<()> {
        let pages = body.chunks(PAGE_BYTES).zip(layer.bytes.chunks(PAGE_BYTES));
        let pages =
            (0..).step_by(PAGE_BYTES).zip(pages).filter(|(_, (new, old))| !old.starts_with(new));
        self.overwrite(layer, pages.map(|(offset, (new, _))| (offset, new)))
    }

    /// Writes new links over the damaged ones. The sound ones stay, since readers are using them.
    pub fn restore_links(&self, layer: &Layer, tree: TreeId, links: &[u8]) -> Result<()> {
        let section = &layer.sections[tree.at()];
        let offsets = (section.links..).step_by(links::RECORD_BYTES);
        let records = (section.counts.groups..).zip(offsets.zip(links.chunks(links::RECORD_BYTES)));
        let damaged = records.filter(|&(ordinal, _)| layer.children(tree, ordinal).is_err());
        self.overwrite(layer, damaged.map(|(_, patch)| patch))
    }

    fn overwrite<'a>(
        &self,
        layer: &Layer,
        mut patches: impl Iterator<Item = (usize, &'a [u8])>,
    ) -> Result<()> {
        let path = if layer.is_hollow() { Self::hollow_path } else { Self::path };
        let file = self.disk.open(&path(self, layer.number))?;
        patches.try_for_each(|(offset, bytes)| file.write_at(bytes, offset as u64))?;
        Ok(file.sync()?)
    }

    pub fn sync_dir(&self) -> Result<()> {
        Ok(self.disk.sync_dir(&self.dir)?)
    }

    pub fn remove(&self, block: BlockNumber) -> Result<()> {
        // In this order, so that a layer that is just being filled is gone under either name.
        self.disk.remove_all(&self.hollow_path(block))?;
        Ok(self.disk.remove_all(&self.path(block))?)
    }

    /// Removes what a crash left behind.
    pub fn retain(&self, keep: impl Fn(BlockNumber) -> bool) -> Result<()> {
        for name in self.disk.list(&self.dir)? {
            let Ok(block) = name.trim_end_matches(HOLLOW).parse().map(BlockNumber) else {
                continue;
            };
            if !keep(block) || (name.ends_with(HOLLOW) && self.path(block).exists()) {
                self.disk.remove(&self.dir.join(name))?;
            }
        }
        Ok(())
    }

    pub fn hollow_path(&self, block: BlockNumber) -> PathBuf {
        self.dir.join(format!("{block}{HOLLOW}"))
    }

    fn path(&self, block: BlockNumber) -> PathBuf {
        self.dir.join(block.to_string())
    }
}

fn map(file: &File) -> Result<Layer> {
    let map = file.map()?;
    let mut layer = Layer::parse(Bytes::from_owner(Mapped(map.clone())))?;
    if !layer.has_links() {
        return Err(layer.damaged("the end"));
    }
    layer.map = Some(map);
    Ok(layer)
}
