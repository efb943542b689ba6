//! One step of folding in one part: its new records, then their ages, then its manifest.

use super::ages::Age;
use super::layout::{Column, Layout, Record};
use super::part::{self, Part};
use super::patch::{Patch, Purpose};
use super::records::Changes;
use super::short;
use crate::record::Mask;
use forkwood_disk::PAGE_BYTES;
use forkwood_trees::{BlockNumber, Result};

pub struct PartFold<'a> {
    pub part: &'a Part,
    block: BlockNumber,
    /// By file, as in [`Part::files`].
    written: Vec<Vec<usize>>,
}

impl<'a> PartFold<'a> {
    /// Saves that the fold up to `block` has begun.
    pub fn start(part: &'a Part, block: BlockNumber) -> Result<Self> {
        part.start(block)?;
        Ok(Self { part, block, written: vec![Vec::new(); part.files().len()] })
    }

    /// Marks new tiles, which ascend, as short. Must come before their records are gathered.
    /// Returns the bytes written.
    pub fn shorten(&self, layout: &Layout, tiles: impl Iterator<Item = u64>) -> Result<u64> {
        let file = self.part.file(layout.tree, Column::Marks);
        let offset = |tile| layout.tile_range(tile, Column::Marks).start;
        let marks: Vec<_> =
            tiles.map(|tile| (offset(tile), short::mark(file.salt, tile))).collect();
        let patches =
            marks.iter().map(|(offset, bytes)| Patch { offset: *offset, bytes, mask: Mask::NONE });
        let patches: Vec<_> = patches.collect();
        Ok((file.patch(&patches, &self.purpose(&|_| ()))?.len() * PAGE_BYTES) as u64)
    }

    /// Writes all that the step changes in one tree, and returns the bytes written. Each page is
    /// written once, so no page has the step's age without all of the step's changes.
    pub fn write(&mut self, mut changes: Changes, unreadable: &dyn Fn(Record)) -> Result<u64> {
        let (age, mut pages) = (Age::from(self.block), 0);
        for &column in part::columns(self.part.id) {
            let tree = changes.layout.tree;
            let written = changes.write(column, |_| age, &self.purpose(unreadable))?;
            pages += written.len();
            self.written[self.part.file_number(tree, column)] = written;
        }
        Ok((pages * PAGE_BYTES) as u64)
    }

    /// Makes the step durable. The records must have been synced.
    pub fn finish(self, sizes: Vec<u64>) -> Result<()> {
        self.part.settle(&self.written, self.block, sizes)
    }

    fn purpose<'p>(&self, unreadable: &'p dyn Fn(Record)) -> Purpose<'p> {
        Purpose::Fold { age: self.block.into(), unsettled: self.part.unsettled(), unreadable }
    }
}
