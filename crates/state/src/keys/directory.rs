//! The index's files: a manifest, replaced atomically, and the segments that it lists.

use super::{
    entry::Entry,
    level::Level,
    merge::{LEVELS, Levels},
    segment::{IndexSegment, Listing},
};
use crate::record;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Result, TreeId};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeSet, HashSet},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

const MANIFEST: &str = "manifest";
const MAGIC: &[u8; 8] = b"FWKEYS\0\0";
const FORMAT_VERSION: u32 = 2;

/// The leaves that an index has entries for: those of one tree in some parts of the base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scope {
    /// Names the base on this disk, so that an index of any other is not taken for its own.
    pub base: u64,
    pub tree: TreeId,
    pub parts: BTreeSet<u64>,
}

/// The index at one moment.
#[derive(Clone)]
pub struct Version {
    /// The last block whose keys it holds.
    pub block: BlockNumber,
    pub scope: Scope,
    pub levels: Levels,
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    block: BlockNumber,
    scope: Scope,
    levels: [Vec<Listing>; LEVELS],
}

impl Version {
    pub fn segments(&self) -> impl Iterator<Item = &Arc<IndexSegment>> {
        self.levels.iter().flat_map(|level| &level.segments)
    }

    pub fn ids(&self) -> HashSet<u64> {
        self.segments().map(|segment| segment.listing.id).collect()
    }

    fn manifest(&self) -> Vec<u8> {
        let list = |level: &Arc<Level>| level.segments.iter().map(|s| s.listing).collect();
        let manifest = Manifest {
            block: self.block,
            scope: self.scope.clone(),
            levels: self.levels.each_ref().map(list),
        };
        record::sealed_versioned(MAGIC, FORMAT_VERSION, &manifest)
    }
}

pub struct Directory {
    disk: Disk,
    path: PathBuf,
    next_id: AtomicU64,
}

impl Directory {
    pub fn create(disk: &Disk, path: &Path) -> Result<Self> {
        disk.create_dir(path)?;
        Ok(Self { disk: disk.clone(), path: path.into(), next_id: AtomicU64::new(0) })
    }

    /// Opens an index, and changes nothing on disk. What a crash left behind goes at the next
    /// [`Self::save`].
    pub fn open(disk: &Disk, path: &Path) -> Result<(Self, Version)> {
        let manifest = read_manifest(disk, &path.join(MANIFEST))?;
        let mut version =
            Version { block: manifest.block, scope: manifest.scope, levels: Levels::default() };
        for (level, listings) in version.levels.iter_mut().zip(manifest.levels) {
            let open = |listing| IndexSegment::open(disk, path, listing).map(Arc::new);
            *level =
                Arc::new(Level::new(listings.into_par_iter().map(open).collect::<Result<_>>()?));
        }
        // After a mere kill, the manifest just read may not be durable, and an older one may yet
        // come back. So no name that is still in the directory is used again.
        let ids = disk.list(path)?.into_iter().filter_map(|name| id_of(&name));
        let next_id = AtomicU64::new(ids.max().map_or(0, |id| id + 1));
        Ok((Self { disk: disk.clone(), path: path.into(), next_id }, version))
    }

    pub fn write(&self, entries: &[Entry]) -> Result<Arc<IndexSegment>> {
        let id = self.next_id.fetch_add(1, Relaxed);
        IndexSegment::write(&self.disk, &self.path, id, entries).map(Arc::new)
    }

    /// Makes `version` the durable one. The segments in `synced` are durable already.
    pub fn save(&self, version: &Version, synced: &HashSet<u64>) -> Result<()> {
        for segment in version.segments().filter(|s| !synced.contains(&s.listing.id)) {
            self.disk.open(&self.path.join(segment.listing.file_name()))?.sync()?;
        }
        self.disk.sync_dir(&self.path)?;
        self.disk.write_atomic(&self.path.join(MANIFEST), &version.manifest())?;
        self.remove_all_but(&version.ids())
    }

    /// Whether the manifest on the disk is that of `version`.
    pub fn has_saved(&self, version: &Version) -> bool {
        self.disk.read(&self.path.join(MANIFEST)).is_ok_and(|bytes| bytes == version.manifest())
    }

    fn remove_all_but(&self, kept: &HashSet<u64>) -> Result<()> {
        for name in self.disk.list(&self.path)? {
            if id_of(&name).is_some_and(|id| !kept.contains(&id)) {
                self.disk.remove(&self.path.join(name))?;
            }
        }
        Ok(())
    }

    pub fn remove(&self, segment: &IndexSegment) -> Result<()> {
        Ok(self.disk.remove(&self.path.join(segment.listing.file_name()))?)
    }
}

fn id_of(file_name: &str) -> Option<u64> {
    file_name.strip_suffix(".keys")?.parse().ok()
}

fn read_manifest(disk: &Disk, path: &Path) -> Result<Manifest> {
    let damaged = || record::damaged(path.display().to_string());
    let sealed = disk.read(path)?;
    let (version, body) = record::open_versioned(&sealed, MAGIC).ok_or_else(damaged)?;
    postcard::from_bytes(body).ok().filter(|_| version == FORMAT_VERSION).ok_or_else(damaged)
}
