//! One part of the base on this disk: a directory of files that are folded together.

use super::column::ColumnFile;
use super::layout::{Column, PartId};
use super::manifest::{self, Folding, Manifest};
use crate::keys::FoldedKeys;
use forkwood_disk::{Disk, File};
use forkwood_trees::{Code, Genesis, Result, TreeId};
use parking_lot::Mutex;
use std::path::{Path, PathBuf};

pub struct Part {
    pub id: PartId,
    /// As on disk. A change is synced before it shows here.
    manifest: Mutex<Manifest>,
    manifest_file: File,
    /// By tree, then as in [`columns`].
    files: Vec<ColumnFile>,
    /// By tree. The top has none.
    pub keys: Vec<FoldedKeys>,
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
                keys.push(FoldedKeys::open(disk, &keys_path(dir, tree))?);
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

    pub fn sync(&self) -> Result<()> {
        self.files.iter().try_for_each(|column| column.file.sync())?;
        self.keys.iter().try_for_each(FoldedKeys::sync)
    }

    pub fn disk_bytes(&self) -> u64 {
        let records: usize = self.files.iter().map(|file| file.map().len()).sum();
        records as u64 + self.keys.iter().map(FoldedKeys::disk_bytes).sum::<u64>()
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
