//! The layers of a store that was replaced, kept until the next store's chain has judged them.
//!
//! A block goes into a span only when it leaves the window, so these are the archive's only copy of
//! its newest blocks.

use super::compare::{final_header, header_if_had};
use super::{ARCHIVE, Archive};
use crate::chain::Chain;
use crate::layer::Layer;
use crate::layer::files::LAYERS;
use crate::names::WINDOW;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Header, Result};
use parking_lot::RwLock;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

impl Archive {
    /// Moves the layers that are `leaving` the store in `data_dir` to its archive, if it has one.
    /// They are copied, since that may be on another volume. Those that it refuses stay on their own,
    /// since the store is gone by now. It blocks, and may be repeated.
    pub fn take_layers(
        disk: &Disk,
        data_dir: &Path,
        leaving: impl Fn(BlockNumber) -> bool,
    ) -> Result<()> {
        if !Self::exists(data_dir)? {
            return Ok(());
        }
        let (layers, window) = (data_dir.join(LAYERS), data_dir.join(ARCHIVE).join(WINDOW));
        for block in blocks_in(disk, &layers)?.into_iter().filter(|block| leaving(*block)) {
            let [from, to] = [&layers, &window].map(|dir| dir.join(block.to_string()));
            match disk.read(&from) {
                Err(error) if error.kind() == ErrorKind::InvalidData => {}
                bytes => {
                    let bytes = bytes?;
                    if disk
                        .create_dir(&window)
                        .and_then(|()| disk.write_atomic(&to, &bytes))
                        .is_err()
                    {
                        let kept = layers.join(WINDOW);
                        disk.create_dir(&kept)?;
                        disk.rename(&from, &kept.join(block.to_string()))?;
                        disk.sync_dir(&kept)?;
                        continue;
                    }
                }
            }
            disk.remove(&from)?;
        }
        Ok(())
    }

    /// The newest block that has a layer in `data_dir`, taken or not, or block 0.
    pub(super) fn newest_layer(disk: &Disk, data_dir: &Path) -> Result<BlockNumber> {
        let layers = data_dir.join(LAYERS);
        let mut newest = BlockNumber::default();
        for dir in [layers.join(WINDOW), layers, data_dir.join(ARCHIVE).join(WINDOW)] {
            newest = blocks_in(disk, &dir)?.into_iter().fold(newest, Ord::max);
        }
        Ok(newest)
    }

    /// The newest of the layers that were taken.
    pub fn newest_taken(&self) -> Result<Option<BlockNumber>> {
        Ok(self.taken()?.into_iter().max())
    }

    pub(super) fn taken(&self) -> Result<Vec<BlockNumber>> {
        let [own, kept] = self.windows().map(|window| blocks_in(&self.disk, &window));
        Ok([own?, kept?].concat())
    }

    /// The block's layer, if it was taken and is sound. It blocks.
    pub fn taken_layer(&self, header: &Header) -> Option<Layer> {
        self.windows().iter().find_map(|window| {
            let bytes = self.disk.read(&window.join(header.number.to_string())).ok()?;
            Layer::parse_checked(bytes.into()).ok().filter(|it| it.check_belongs_to(header).is_ok())
        })
    }

    /// Deletes the taken layers that a span has, or whose blocks a rewind has dropped. Those of
    /// blocks that the chain never had are set aside. It blocks.
    pub fn delete_taken(&self, chain: &RwLock<Chain>) -> Result<()> {
        self.windows().iter().try_for_each(|window| self.delete_taken_in(window, chain))
    }

    fn delete_taken_in(&self, window: &Path, chain: &RwLock<Chain>) -> Result<()> {
        let (oldest, mut is_needed) = (chain.read().oldest().number, false);
        let mut has_foreign_blocks = false;
        for block in blocks_in(&self.disk, window)? {
            if block > oldest
                || (self.span_with_layer(block).is_none() && final_header(chain, block)?.is_some())
            {
                is_needed = true;
            } else if self.is_foreign(window, chain, block)? {
                has_foreign_blocks = true;
            } else {
                self.disk.remove(&window.join(block.to_string()))?;
            }
        }
        match (is_needed, has_foreign_blocks) {
            (true, _) => Ok(()),
            (false, true) => self.rename_aside(window),
            (false, false) => Ok(self.disk.remove_all(window)?),
        }
    }

    /// Whether the taken layer with that number is of another chain. A damaged one is of no use.
    fn is_foreign(&self, window: &Path, chain: &RwLock<Chain>, block: BlockNumber) -> Result<bool> {
        let Some(header) = header_if_had(chain, block)? else { return Ok(true) };
        let bytes = match self.disk.read(&window.join(block.to_string())) {
            Err(error) if error.kind() == ErrorKind::InvalidData => return Ok(false),
            bytes => bytes?,
        };
        Ok(Layer::parse_checked(bytes.into()).is_ok_and(|it| it.check_belongs_to(&header).is_err()))
    }

    /// Gives a directory of the archive a name under which it is never read.
    pub(super) fn rename_aside(&self, dir: &Path) -> Result<()> {
        let aside = dir.with_extension(format!("set-aside-{:x}", rand::random::<u32>()));
        self.disk.rename(dir, &aside)?;
        tracing::error!(
            "{} has blocks that are not this chain's; it is never read",
            aside.display()
        );
        Ok(self.disk.sync_dir(dir.parent().expect("it was joined to a directory"))?)
    }

    fn windows(&self) -> [PathBuf; 2] {
        [ARCHIVE, LAYERS].map(|volume| self.dir.with_file_name(volume).join(WINDOW))
    }
}

/// The layer files in `dir`, which need not exist.
fn blocks_in(disk: &Disk, dir: &Path) -> Result<Vec<BlockNumber>> {
    let names = if dir.try_exists()? { disk.list(dir)? } else { Vec::new() };
    Ok(names.iter().filter_map(|name| super::number_in(name)).collect())
}
