//! Making room for a new part on a disk that cannot hold the old one too.
//!
//! Stripes are fetched from the right, so the old files can be cut short behind them. Each stripe
//! then goes only once a checked one is durable in its place.

use forkwood_disk::Disk;
use forkwood_state::base::layout::{Column, Layout};
use forkwood_state::base::manifest::{self, Manifest};
use forkwood_state::base::{Cut, PartId, part};
use forkwood_state::piece::Piece;
use forkwood_state::record::read_sealed;
use forkwood_trees::{Genesis, Result};
use std::path::Path;

/// The old part stays whole while the disk has this much left, or enough for the rest of the tree.
const RESERVE_BYTES: u64 = 1 << 30;

/// The part that a copy is to replace. Its directory need not exist.
pub(super) struct Replaced<'a> {
    pub disk: &'a Disk,
    pub dir: &'a Path,
    /// The new part's id, and how its base is cut.
    pub part: PartId,
    pub cut: Cut,
}

pub(super) struct Room {
    /// How many stripes to fetch before asking again. At least one.
    pub stripes: usize,
    /// Whether the old stripes must go as they are replaced.
    pub is_short: bool,
}

impl Replaced<'_> {
    /// Weighs the free space against `stripes_left` more stripes of one tree in `new_dir`.
    pub fn room(&self, new_dir: &Path, layout: &Layout, stripes_left: usize) -> Result<Room> {
        let free = self.disk.free_bytes(new_dir)?;
        let stripe_bytes = layout.stripe_bytes(Column::Leaves) + layout.stripe_bytes(Column::Nodes);
        // Twice as much, for what else the copy and the server write meanwhile.
        let is_short = free < RESERVE_BYTES.min(2 * stripes_left as u64 * stripe_bytes);
        let stripes = (free / (2 * stripe_bytes)).max(1) as usize;
        Ok(Room { stripes, is_short: is_short && self.is_cut_alike()? })
    }

    /// Cuts off the old stripes from `replaced` on, and all of the trees before its own.
    pub fn release(&self, genesis: &Genesis, replaced: Piece) -> Result<()> {
        for (tree, spec) in genesis.iter().filter(|(tree, _)| *tree <= replaced.tree) {
            let layout = Layout { tree, kind: spec.kind, cut: self.cut };
            for &column in part::columns(self.part) {
                let path = part::column_path(self.dir, tree, column);
                let first_gone = if tree == replaced.tree { replaced.index } else { 0 };
                let kept_bytes = layout.stripe_offset(first_gone, column) as u64;
                if path.metadata().is_ok_and(|file| file.len() > kept_bytes) {
                    self.disk.open(&path)?.set_len(kept_bytes)?;
                }
            }
        }
        Ok(())
    }

    /// Whether there is an old part with the same stripes. One without a manifest counts, since
    /// none of its records can be read any more.
    fn is_cut_alike(&self) -> Result<bool> {
        let sector = read_sealed(self.disk, &self.dir.join(manifest::FILE_NAME))?;
        let old = Manifest::decode(&sector, self.part).ok();
        Ok(self.dir.try_exists()? && old.is_none_or(|old| old.cut == self.cut))
    }
}
