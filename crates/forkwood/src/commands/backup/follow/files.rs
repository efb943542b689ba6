//! Whether a backup that is followed still has its files, so that nobody takes a dead one for current.

use crate::recorded::FOLLOWED_FILES as LIST;
use crate::shares::{Manifest, Place};
use anyhow::{Context, Result, ensure};
use forkwood_access::stopped::reading;
use forkwood_disk::{Disk, LOST_AND_FOUND};
use forkwood_replica::backup::is_of_the_log;
use forkwood_store::superblock::Superblock;
use forkwood_store::{BackupShare, EXTENTS, Holder, Store};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use walkdir::WalkDir;

/// A backup's files with their lengths. Once it is complete, none goes or shrinks.
pub struct Files {
    dir: PathBuf,
    lengths: BTreeMap<PathBuf, u64>,
}

impl Files {
    /// Fails if a file of the copy has gone or shrunk since the first call for `dir`. The log shows
    /// its gaps itself. It blocks.
    pub fn since_first_followed(dir: &Path) -> Result<Self> {
        let (list, disk) = (dir.join(LIST), Disk::default());
        if !list.try_exists()? {
            let mut lengths = Self::of(dir)?.lengths;
            lengths.retain(|path, _| !is_of_the_log(path));
            disk.write_note(&list, &serde_json::to_vec(&lengths)?)?;
        }
        let json = disk.read_note(&list)?.context(LIST)?;
        let mut lengths: BTreeMap<PathBuf, u64> = serde_json::from_slice(&json).context(LIST)?;
        // An opening may write those anew, and refuses a volume that has none.
        lengths.retain(|it, _| !it.iter().any(|it| Superblock::has_name(&it.to_string_lossy())));
        let mut files = Self { dir: dir.into(), lengths };
        files.check().map(|()| files)
    }

    fn of(dir: &Path) -> Result<Self> {
        let mut lengths = BTreeMap::new();
        let lasts = |it: &walkdir::DirEntry| {
            it.depth() == 0
                || it.file_name() != LOST_AND_FOUND
                    && it.path().extension().is_none_or(|it| it != "tmp")
        };
        for entry in WalkDir::new(dir).follow_links(true).into_iter().filter_entry(lasts) {
            let entry = entry?;
            if entry.file_type().is_file() {
                lengths.insert(entry.path().strip_prefix(dir)?.into(), entry.metadata()?.len());
            }
        }
        Ok(Self { dir: dir.into(), lengths })
    }

    /// Fails if one has gone or shrunk, and takes in the log's new ones. It blocks.
    pub fn check(&mut self) -> Result<()> {
        let mut now = Self::of(&self.dir)?;
        for (path, length) in &self.lengths {
            let is_whole = now.lengths.get(path) >= Some(length);
            ensure!(is_whole, "{} has been deleted, moved or cut short", path.display());
        }
        now.lengths.retain(|path, _| self.lengths.contains_key(path) || is_of_the_log(path));
        *self = now;
        Ok(())
    }
}

/// Fails unless the share in `dir`, whose store this is, has all its extents. It blocks.
pub fn check_has_extents(dir: &Path, manifest: &Manifest, store: &Store) -> Result<()> {
    let lacks = || format!("{} lacks extents, and is no backup", dir.display());
    let holder = Holder::open(&dir.join(EXTENTS), reading()).with_context(lacks)?;
    let (Place { share, shares }, not_before) = (manifest.place, store.stats().folded);
    let own =
        BackupShare { level: holder.level(), share, shares, not_before, session: manifest.writer };
    let extents = own.extents(&*store.header(not_before)?);
    ensure!(extents.into_iter().all(|extent| holder.serves(extent)), lacks());
    Ok(())
}
