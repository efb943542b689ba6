//! Whether a backup that is followed still has its files, so that nobody takes a dead one for current.

use crate::recorded::FOLLOWED_FILES as LIST;
use crate::shares::{MANIFEST, Manifest, Place};
use anyhow::{Context, Result, ensure};
use forkwood_access::stopped::reading;
use forkwood_disk::{Disk, LOST_AND_FOUND};
use forkwood_replica::backup::is_of_the_log;
use forkwood_store::superblock::Superblock;
use forkwood_store::{BackupShare, EXTENTS, Holder, Store};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use walkdir::WalkDir;

/// A backup's files with their lengths. Once it is complete, none goes or shrinks.
pub struct Files {
    /// The directory that is followed, and the other shares that lay beside it when it first was.
    pub dirs: Vec<PathBuf>,
    /// Those of another share begin with `../` and its name.
    lengths: BTreeMap<PathBuf, u64>,
    /// When each file of the copy was written.
    written: BTreeMap<PathBuf, SystemTime>,
}

impl Files {
    /// Fails if a file of the copy has gone or shrunk since the first call for `dir`. The log shows
    /// its gaps itself. It blocks.
    pub fn since_first_followed(dir: &Path) -> Result<Self> {
        let (list, disk, dir) = (dir.join(LIST), Disk::default(), std::path::absolute(dir)?);
        if !list.try_exists()? {
            let mut lengths = Self::of(with_shares_beside(&dir)?)?.lengths;
            lengths.retain(|path, _| !is_of_the_log(path));
            disk.write_note(&list, &serde_json::to_vec(&lengths)?)?;
        }
        let json = disk.read_note(&list)?.context(LIST)?;
        let mut lengths: BTreeMap<PathBuf, u64> = serde_json::from_slice(&json).context(LIST)?;
        // An opening may write those anew, and refuses a volume that has none.
        lengths.retain(|it, _| !it.iter().any(|it| Superblock::has_name(&it.to_string_lossy())));
        let others = lengths.keys().filter_map(|it| it.strip_prefix("..").ok()?.iter().next());
        let mut dirs = vec![dir.clone()];
        dirs.extend(BTreeSet::from_iter(others).into_iter().map(|it| dir.with_file_name(it)));
        let mut files = Self { dirs, lengths, written: BTreeMap::new() };
        files.check().map(|_| files)
    }

    fn of(dirs: Vec<PathBuf>) -> Result<Self> {
        let (mut lengths, mut written) = (BTreeMap::new(), BTreeMap::new());
        let lasts = |it: &walkdir::DirEntry| {
            it.depth() == 0
                || it.file_name() != LOST_AND_FOUND
                    && it.path().extension().is_none_or(|it| it != "tmp")
        };
        for (at, dir) in dirs.iter().enumerate() {
            let beside = dir.file_name().filter(|_| at > 0).map(|it| Path::new("..").join(it));
            ensure!(
                beside.is_none() || dir.try_exists()?,
                "{} has been deleted or moved. If it is kept elsewhere, delete {LIST}",
                dir.display()
            );
            // Another writer may have yet to note there that the backup is complete.
            let is_settled = |it: &Path| beside.is_none() || it != Path::new(MANIFEST);
            for entry in WalkDir::new(dir).follow_links(true).into_iter().filter_entry(lasts) {
                let entry = entry?;
                let name = entry.path().strip_prefix(dir)?;
                if entry.file_type().is_file() && is_settled(name) {
                    let (path, found) =
                        (beside.clone().unwrap_or_default().join(name), entry.metadata()?);
                    written.insert(path.clone(), found.modified()?);
                    lengths.insert(path, found.len());
                }
            }
        }
        Ok(Self { dirs, lengths, written })
    }

    /// Fails if one has gone or shrunk, and takes in the log's new ones. Returns whether one of the
    /// copy has been written since the last call. It blocks.
    pub fn check(&mut self) -> Result<bool> {
        let mut now = Self::of(self.dirs.clone())?;
        for (path, length) in &self.lengths {
            let is_whole = now.lengths.get(path) >= Some(length);
            ensure!(is_whole, "{} has been deleted, moved or cut short", path.display());
        }
        now.lengths.retain(|path, _| self.lengths.contains_key(path) || is_of_the_log(path));
        now.written.retain(|path, _| self.lengths.contains_key(path) && !is_of_the_log(path));
        Ok(std::mem::replace(self, now).written != self.written)
    }
}

/// `dir`, and if it is a share, each other one of its backup that is in the same directory.
fn with_shares_beside(dir: &Path) -> Result<Vec<PathBuf>> {
    let mut dirs = vec![dir.to_owned()];
    let (Some(own), Some(parent)) = (Manifest::read(dir)?, dir.parent()) else { return Ok(dirs) };
    for share in 2..=own.place.shares {
        let other = Place { share, ..own.place }.dir_in(parent);
        if Manifest::read(&other)?.is_some_and(|it| it.round() == own.round()) {
            dirs.push(other);
        }
    }
    Ok(dirs)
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
