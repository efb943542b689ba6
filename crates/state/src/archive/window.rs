//! The layers of a store that was replaced, kept until the next store's chain has judged them.
//!
//! A block goes into a span only when it leaves the window, so these are the archive's only copy of
//! its newest blocks.

use super::compare::final_header;
use super::{ARCHIVE, Archive};
use crate::chain::Chain;
use crate::layer::Layer;
use crate::layer::files::LAYERS;
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Header, Result};
use parking_lot::RwLock;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

pub(super) const WINDOW: &str = "window";

impl Archive {
    /// Moves the layers that are `leaving` the store in `data_dir` to its archive, if it has one.
    /// They are copied, since that may be on another volume. It blocks, and may be repeated.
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
                    disk.create_dir(&window)?;
                    disk.write_atomic(&to, &bytes?)?;
                }
            }
            disk.remove(&from)?;
        }
        Ok(())
    }

    /// The newest of the layers that were taken.
    pub fn newest_taken(&self) -> Result<Option<BlockNumber>> {
        Ok(blocks_in(&self.disk, &self.window())?.into_iter().max())
    }

    /// The block's layer, if it was taken and is sound. It blocks.
    pub fn taken_layer(&self, header: &Header) -> Option<Layer> {
        let bytes = self.disk.read(&self.window().join(header.number.to_string())).ok()?;
        Layer::parse_checked(bytes.into()).ok().filter(|it| it.check_belongs_to(header).is_ok())
    }

    /// Deletes the taken layers that a span has, or that are of no canonical block. It blocks.
    pub fn delete_taken(&self, chain: &RwLock<Chain>) -> Result<()> {
        let (oldest, mut is_needed) = (chain.read().oldest().number, false);
        for block in blocks_in(&self.disk, &self.window())? {
            if block <= oldest
                && (self.span_with_layer(block).is_some() || final_header(chain, block)?.is_none())
            {
                self.disk.remove(&self.window().join(block.to_string()))?;
            } else {
                is_needed = true;
            }
        }
        Ok(if is_needed { Ok(()) } else { self.disk.remove_all(&self.window()) }?)
    }

    fn window(&self) -> PathBuf {
        self.dir.join(WINDOW)
    }
}

/// The layer files in `dir`, which need not exist.
fn blocks_in(disk: &Disk, dir: &Path) -> Result<Vec<BlockNumber>> {
    let names = if dir.try_exists()? { disk.list(dir)? } else { Vec::new() };
    Ok(names.iter().filter_map(|name| super::number_in(name)).collect())
}
