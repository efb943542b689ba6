//! One part of the base on this disk: a directory of files that are folded together.

use super::column::ColumnFile;
use super::layout::{Column, Layout, PartId, Record};
use super::manifest::{self, Folding, Manifest};
use crate::keys::FoldedKeys;
use arc_swap::ArcSwap;
use forkwood_disk::{Disk, File, Prefetch};
use forkwood_trees::{BlockNumber, Code, Genesis, Result, TreeId};
use parking_lot::Mutex;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub struct Part {
    pub id: PartId,
    /// As on disk. A change is synced before it shows here.
    manifest: Mutex<Manifest>,
    manifest_file: File,
    /// By tree, then as in [`columns`].
    files: Vec<ColumnFile>,
    /// By tree. The top has none.
    keys: Vec<ArcSwap<FoldedKeys>>,
}

impl Part {
    /// Opens the directory `dir`, which holds part `id`.
    pub fn open(disk: &Disk, dir: &Path, id: PartId, genesis: &Genesis) -> Result<Self> {
        let manifest_path = dir.join(manifest::FILE_NAME);
        let manifest = Manifest::decode(&disk.read(&manifest_path)?, id)?;
        if manifest.sizes.len() != genesis.trees.len() {
            return Err(Code::Corrupt.because(format!("{} is of another genesis", dir.display())));
        }
        let (mut files, mut keys) = (Vec::new(), Vec::new());
        for (tree, _) in genesis.iter() {
            for &column in columns(id) {
                files.push(ColumnFile::new(disk.open(&column_path(dir, tree, column))?)?);
            }
            if id != PartId::TOP {
                keys.push(ArcSwap::from_pointee(open_keys(disk, dir, tree)?));
            }
        }
        let manifest_file = disk.open(&manifest_path)?;
        // A process may have died between writing the manifest and syncing it.
        manifest_file.sync()?;
        Ok(Self { id, manifest: Mutex::new(manifest), manifest_file, files, keys })
    }

    #[inline]
    pub fn file(&self, tree: TreeId, column: Column) -> &ColumnFile {
        &self.files
            [if self.id == PartId::TOP { tree.at() } else { 2 * tree.at() + column as usize }]
    }

    /// Shows `read` the unchecked bytes of a record of this part; none if its file is too short.
    #[inline]
    pub fn with_record<T>(
        &self,
        layout: &Layout,
        record: Record,
        read: impl FnOnce(&[u8]) -> T,
    ) -> T {
        let spot = layout.locate(record);
        read(self.file(layout.tree, spot.column).map().get(spot.bytes).unwrap_or_default())
    }

    /// Reads a stripe's pages into memory, in a few large reads.
    pub fn warm_stripe(&self, layout: &Layout, stripe: u64) -> Result<()> {
        let mut prefetch = Prefetch::new();
        for &column in columns(self.id) {
            let [start, end] =
                [0, layout.parts].map(|n| layout.stripe_offset(stripe + u64::from(n), column));
            prefetch.want(&self.file(layout.tree, column).map(), start..end);
        }
        Ok(prefetch.wait_blocking()?)
    }

    pub fn keys(&self, tree: TreeId) -> Arc<FoldedKeys> {
        self.keys[tree.at()].load_full()
    }

    /// Puts the index at [`new_keys_path`] in the place of the old one.
    pub fn renew_keys(&self, disk: &Disk, dir: &Path, tree: TreeId) -> Result<()> {
        self.keys[tree.at()].store(Arc::new(open_keys(disk, dir, tree)?));
        Ok(())
    }

    pub fn manifest(&self) -> Manifest {
        self.manifest.lock().clone()
    }

    pub fn folding(&self) -> Folding {
        self.manifest.lock().folding
    }

    /// Changes the manifest durably. Only the one writer of the part calls this.
    pub fn save(&self, change: impl FnOnce(&mut Manifest)) -> Result<()> {
        let mut manifest = self.manifest();
        change(&mut manifest);
        self.manifest_file.write_at(&manifest.encode(), 0)?;
        self.manifest_file.sync()?;
        *self.manifest.lock() = manifest;
        Ok(())
    }

    /// Must come before any record of `block` is written.
    pub fn start(&self, block: BlockNumber) -> Result<()> {
        if self.folding().started >= block {
            return Ok(());
        }
        self.save(|manifest| manifest.folding.started = block)
    }

    pub fn sync(&self) -> Result<()> {
        self.files.iter().try_for_each(|column| column.file.sync())?;
        self.keys.iter().try_for_each(|keys| keys.load().sync())
    }

    pub fn disk_bytes(&self) -> u64 {
        let records: usize = self.files.iter().map(|file| file.map().len()).sum();
        records as u64 + self.keys.iter().map(|keys| keys.load().disk_bytes()).sum::<u64>()
    }
}

pub fn columns(part: PartId) -> &'static [Column] {
    if part == PartId::TOP { &[Column::Nodes] } else { &[Column::Leaves, Column::Nodes] }
}

pub fn column_path(dir: &Path, tree: TreeId, column: Column) -> PathBuf {
    dir.join(format!("{tree}.{}", if column == Column::Leaves { "leaves" } else { "nodes" }))
}

pub fn keys_path(dir: &Path, tree: TreeId) -> PathBuf {
    dir.join(format!("{tree}.keys"))
}

/// Where a complete index waits to replace a damaged one.
pub fn new_keys_path(dir: &Path, tree: TreeId) -> PathBuf {
    dir.join(format!("{tree}.keys.new"))
}

fn open_keys(disk: &Disk, dir: &Path, tree: TreeId) -> Result<FoldedKeys> {
    let (path, new) = (keys_path(dir, tree), new_keys_path(dir, tree));
    if new.exists() {
        disk.remove_all(&path)?;
        disk.rename(&new, &path)?;
        disk.sync_dir(dir)?;
    }
    FoldedKeys::open(disk, &path)
}
