//! Where a copy of the state is made, and how it takes the old store's place.
//!
//! `base/` and `layers/` may each be a link or a mount point, so the copy is made inside them, and
//! only their entries are moved. Once a marker says that the copy is checked, it is the store, and
//! the moving is repeated after a crash.

use crate::peers::{decode, encode};
use forkwood_disk::Disk;
use forkwood_state::archive::Archive;
use forkwood_state::base::index::KEYS;
use forkwood_state::directory::{CHAIN_INDEX, CHECKED, INCOMING, PROGRESS, Paths, Volumes};
use forkwood_state::layer::files::LayerFiles;
use forkwood_state::names::ORDERS;
use forkwood_state::options::Options;
use forkwood_state::orders::Orders;
use forkwood_state::record;
use forkwood_trees::{BlockNumber, Result};
use serde::{Serialize, de::DeserializeOwned};
use std::path::{Path, PathBuf};

pub(super) struct Staging<'a> {
    disk: &'a Disk,
    dir: &'a Path,
    pub old: Paths,
    pub new: Paths,
}

/// Whether `dir` holds a copy that was begun and not finished, beside an older store or not.
pub fn is_being_copied(dir: &Path) -> bool {
    forkwood_disk::may_exist(&dir.join(INCOMING))
}

/// Puts a checked copy in place, if a crash interrupted that. It needs no peer, and blocks.
pub fn finish_copy(dir: &Path, options: &Options) -> Result<()> {
    if !dir.join(INCOMING).join(CHECKED).try_exists()? {
        return Ok(());
    }
    let lock = options.lock(dir)?;
    lock.inspect()?;
    Staging::new(&options.disk, dir).install_if_checked().map(drop)
}

/// Deletes an unfinished copy that the open store in `dir` turned out not to need. It blocks.
pub fn abandon_copy(dir: &Path, disk: &Disk) -> Result<()> {
    Staging::new(disk, dir).discard()
}

/// Removes all of the closed store in `dir` but the records of its base, for a copy that would
/// otherwise have no room even to begin. It blocks.
pub fn make_room_for_copy(dir: &Path, options: &Options) -> Result<()> {
    let lock = options.lock(dir)?;
    lock.inspect()?.check_is_mounted()?;
    Staging::new(&options.disk, dir).give_up_old_store()
}

impl<'a> Staging<'a> {
    pub fn new(disk: &'a Disk, dir: &'a Path) -> Self {
        let old = Paths::of(dir);
        let new = Paths {
            base: old.base.join(INCOMING),
            layers: old.layers.join(INCOMING),
            ..Paths::of(&dir.join(INCOMING))
        };
        Self { disk, dir, old, new }
    }

    pub fn progress_path(&self) -> PathBuf {
        self.dir.join(INCOMING).join(PROGRESS)
    }

    /// Where the copy keeps its layers' orders.
    pub fn orders(&self) -> Orders {
        Orders::new(self.disk, &self.dir.join(INCOMING), false)
    }

    /// Makes empty directories for a new copy.
    pub fn start_afresh(&self) -> Result<()> {
        self.start_keeping(None)
    }

    /// The same, but for the layers after a block, if it is given.
    pub fn start_keeping(&self, layers_after: Option<BlockNumber>) -> Result<()> {
        Volumes::of(self.dir)?.tie(self.disk)?;
        self.disk.create_dir(&self.dir.join(INCOMING))?;
        self.disk.remove_all(&self.progress_path())?;
        self.disk.remove_all(&self.dir.join(INCOMING).join(ORDERS))?;
        // This syncs the directory, so no crash leaves the old progress without its files.
        self.remove_chain(&self.new)?;
        self.disk.remove_all(&self.new.base)?;
        self.disk.create_dir(&self.new.base)?;
        if layers_after.is_none() {
            self.disk.remove_all(&self.new.layers)?;
        }
        self.disk.create_dir(&self.new.layers)?;
        let layers = LayerFiles::at(self.disk, &self.new.layers);
        layers_after.map_or(Ok(()), |after| layers.retain(|block| block > after))
    }

    /// Removes a copy, finished or not. The directory that marks it goes last.
    pub fn discard(&self) -> Result<()> {
        if self.progress_path().try_exists()? {
            self.disk.remove(&self.progress_path())?;
            self.disk.sync_dir(&self.dir.join(INCOMING))?;
        }
        for dir in [&self.new.base, &self.new.layers, &self.dir.join(INCOMING)] {
            self.disk.remove_all(dir)?;
        }
        Ok(self.disk.sync_dir(self.dir)?)
    }

    /// Removes a chain file durably, so that what is left is no store.
    pub fn remove_chain(&self, paths: &Paths) -> Result<()> {
        self.disk.remove_all(&paths.chain)?;
        self.disk.remove_all(&paths.chain.with_file_name(CHAIN_INDEX))?;
        Ok(self.disk.sync_dir(paths.chain.parent().expect("it was joined to a directory"))?)
    }

    /// Makes room by removing all of the old store but the records of its base.
    pub fn give_up_old_store(&self) -> Result<()> {
        if self.old.chain.try_exists()? {
            tracing::warn!("the disk cannot hold two states, so the old one is replaced in pieces");
        }
        self.remove_chain(&self.old)?;
        self.disk.remove_all(&self.old.base.join(KEYS))?;
        self.retain_layers(&[])
    }

    /// Removes the old store's other layers. An archive takes them, since it has served their blocks.
    fn retain_layers(&self, kept: &[BlockNumber]) -> Result<()> {
        Archive::take_layers(self.disk, self.dir, |block| !kept.contains(&block))?;
        LayerFiles::at(self.disk, &self.old.layers).retain(|block| kept.contains(&block))
    }

    /// Makes the checked copy, which has these layers, the store.
    pub fn install(&self, layers: &[BlockNumber]) -> Result<()> {
        save_progress(self.disk, &self.dir.join(INCOMING).join(CHECKED), &layers)?;
        self.install_if_checked().map(drop)
    }

    /// Returns whether there was a checked copy.
    pub fn install_if_checked(&self) -> Result<bool> {
        let (disk, incoming) = (self.disk, self.dir.join(INCOMING));
        let marker = record::read_sealed(disk, &incoming.join(CHECKED))?;
        let Some(layers) = progress_in::<Vec<BlockNumber>>(&marker) else {
            return Ok(false);
        };
        // The process that wrote the marker may have died before its name was synced.
        disk.sync_dir(&incoming)?;
        if self.new.chain.try_exists()? {
            self.remove_chain(&self.old)?;
            self.move_entries(&self.new.base, &self.old.base)?;
            self.move_entries(&self.new.layers, &self.old.layers)?;
            self.retain_layers(&layers)?;
            if disk.exists(&incoming.join(ORDERS))? {
                disk.create_dir(&self.dir.join(ORDERS))?;
                self.move_entries(&incoming.join(ORDERS), &self.dir.join(ORDERS))?;
            }
            let index = self.new.chain.with_file_name(CHAIN_INDEX);
            if index.try_exists()? {
                disk.rename(&index, &self.old.chain.with_file_name(CHAIN_INDEX))?;
            }
            disk.rename(&self.new.chain, &self.old.chain)?;
        }
        disk.sync_dir(self.dir)?;
        // Without the marker, no crash can have the entries moved again once the store has run.
        disk.remove_all(&self.progress_path())?;
        disk.sync_dir(&incoming)?;
        disk.remove(&incoming.join(CHECKED))?;
        self.discard().map(|()| true)
    }

    fn move_entries(&self, from: &Path, to: &Path) -> Result<()> {
        for name in self.disk.list(from)? {
            self.disk.remove_all(&to.join(&name))?;
            self.disk.rename(&from.join(&name), &to.join(&name))?;
        }
        self.disk.sync_dir(to)?;
        Ok(self.disk.sync_dir(from)?)
    }
}

/// Begins a file of progress. Releases up to 0.3.0 had none, so their copies start again.
const PROGRESS_MAGIC: [u8; 8] = *b"FWCOPY02";

pub fn save_progress(disk: &Disk, path: &Path, progress: &impl Serialize) -> Result<()> {
    Ok(disk.write_atomic(path, &record::sealed(&encode(&(PROGRESS_MAGIC, progress))))?)
}

/// What [`save_progress`] wrote. Without it a copy starts again, so any failure is `None`.
pub fn read_progress<T: DeserializeOwned>(disk: &Disk, path: &Path) -> Option<T> {
    progress_in(&disk.read(path).ok()?)
}

fn progress_in<T: DeserializeOwned>(file: &[u8]) -> Option<T> {
    decode(record::open(file, 0)?.strip_prefix(&PROGRESS_MAGIC)?).ok()
}
