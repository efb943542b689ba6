//! One part of the base on this disk: a directory of files that are folded together.

use super::column::ColumnFile;
use super::layout::{Column, Layout, PartId, Record};
use super::manifest::{self, Folding, Manifest};
use super::short;
use forkwood_disk::{Disk, File};
use forkwood_trees::{BlockNumber, Code, Field, Genesis, Result, TreeHasher, TreeId, TreeSpec};
use parking_lot::Mutex;
use std::path::{Path, PathBuf};

/// The files of records that each tree has in this part.
pub fn columns(id: PartId) -> &'static [Column] {
    if id == PartId::TOP { &[Column::Nodes] } else { &Column::ALL }
}

pub struct Part {
    pub id: PartId,
    /// As on disk. A change is synced before it shows here.
    manifest: Mutex<Manifest>,
    manifest_file: File,
    /// By tree, then as in [`columns`].
    files: Vec<ColumnFile>,
    /// By tree, the hashes of empty subtrees.
    zeros: Vec<Vec<Field>>,
}

impl Part {
    /// Opens the directory `dir`, which holds part `id`.
    pub fn open(disk: &Disk, dir: &Path, id: PartId, genesis: &Genesis) -> Result<Self> {
        let manifest_path = dir.join(manifest::FILE_NAME);
        let manifest = Manifest::decode(&disk.read(&manifest_path)?, id)?;
        if manifest.sizes.len() != genesis.trees.len() {
            return Err(Code::Corrupt.because(format!("{} is of another genesis", dir.display())));
        }
        let mut files = Vec::new();
        for (tree, _) in genesis.iter() {
            for &column in columns(id) {
                files.push(ColumnFile::new(disk.open(&column_path(dir, tree, column))?)?);
            }
        }
        let zeros = |spec: &TreeSpec| {
            let hasher = TreeHasher::new(spec);
            (0..=spec.height).map(|level| hasher.zero(level)).collect()
        };
        let zeros = genesis.trees.iter().map(zeros).collect();
        let manifest_file = disk.open(&manifest_path)?;
        // A process may have died between writing the manifest and syncing it.
        manifest_file.sync()?;
        Ok(Self { id, manifest: Mutex::new(manifest), manifest_file, files, zeros })
    }

    #[inline]
    pub fn file(&self, tree: TreeId, column: Column) -> &ColumnFile {
        &self.files[if self.id == PartId::TOP {
            tree.at()
        } else {
            Column::ALL.len() * tree.at() + column as usize
        }]
    }

    pub fn zeros(&self, tree: TreeId) -> &[Field] {
        &self.zeros[tree.at()]
    }

    /// A record as it is over padding.
    pub fn padding(&self, layout: &Layout, record: Record) -> Vec<u8> {
        let mut bytes = vec![0; record.bytes(layout.kind)];
        short::encode_padding(layout.kind, record, self.zeros(layout.tree), &mut bytes);
        bytes
    }

    pub fn manifest(&self) -> Manifest {
        self.manifest.lock().clone()
    }

    /// The tree's size at the last finished fold.
    pub fn size(&self, tree: TreeId) -> u64 {
        self.manifest.lock().sizes[tree.at()]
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
        Ok(self.files.iter().filter(|c| !c.is_empty()).try_for_each(|column| column.file.sync())?)
    }

    pub fn disk_bytes(&self) -> u64 {
        self.files.iter().map(ColumnFile::disk_bytes).sum()
    }
}

pub fn column_path(dir: &Path, tree: TreeId, column: Column) -> PathBuf {
    dir.join(format!("{tree}.{column:?}").to_lowercase())
}
