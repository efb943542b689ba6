//! Writes the files of records of a part that is being made, a stripe at a time.

use crate::base::ages::{Age, Salt};
use crate::base::column::write_stretch;
use crate::base::layout::{Column, Layout, STRIPE_TILES};
use crate::base::{PartId, Record, short};
use forkwood_disk::File;
use forkwood_trees::Result;
use std::ops::Range;

/// One stripe's share of each of its part's files, in memory.
pub struct StripeImage<'a> {
    layout: &'a Layout,
    salt: Salt,
    stripe: u64,
    is_short: [bool; STRIPE_TILES as usize],
    /// By column.
    bytes: [Vec<u8>; Column::ALL.len()],
}

impl<'a> StripeImage<'a> {
    pub fn new(layout: &'a Layout, salt: Salt, stripe: u64) -> Self {
        let is_short = [false; STRIPE_TILES as usize];
        Self { layout, salt, stripe, is_short, bytes: Default::default() }
    }

    /// Makes a tile short. Call it before the tile's records are put.
    pub fn shorten(&mut self, tile: u64) {
        self.is_short[(tile % STRIPE_TILES) as usize] = true;
        let salt = self.salt.of_file(self.part(), self.layout.tree, Column::Marks);
        let place = self.layout.tile_range(tile, Column::Marks);
        self.reach(Column::Marks, place).copy_from_slice(&short::mark(salt, tile));
    }

    /// `encode` writes the record in its portable form, unless a short tile leaves it out.
    pub fn put(&mut self, record: Record, encode: impl FnOnce(&mut [u8])) {
        let spot = self.layout.locate(record);
        let tile = short::tile_of(self.layout.kind, record) % STRIPE_TILES;
        let (column, place) = if spot.column != Column::Leaves || !self.is_short[tile as usize] {
            (spot.column, spot.bytes)
        } else if let Some(place) = short::locate(self.layout, record) {
            (Column::Short, place)
        } else {
            return;
        };
        let mask = self.salt.of_file(spot.part, self.layout.tree, column).mask(Age::default());
        let bytes = self.reach(column, place);
        encode(bytes);
        mask.apply(bytes);
    }

    /// `files` are the part's for this tree, by column.
    pub fn write(self, files: &[File]) -> Result<()> {
        for ((file, bytes), column) in files.iter().zip(&self.bytes).zip(Column::ALL) {
            write_stretch(file, bytes, self.layout.stripe_offset(self.stripe, column) as u64)?;
        }
        Ok(())
    }

    fn part(&self) -> PartId {
        self.layout.part_of(self.stripe)
    }

    fn reach(&mut self, column: Column, place: Range<usize>) -> &mut [u8] {
        let start = self.layout.stripe_offset(self.stripe, column);
        reach(&mut self.bytes[column as usize], place.start - start..place.end - start)
    }
}

/// One tree's file in the top, in memory.
pub struct TopImage<'a> {
    layout: &'a Layout,
    salt: Salt,
    bytes: Vec<u8>,
}

impl<'a> TopImage<'a> {
    pub fn new(layout: &'a Layout, salt: Salt) -> Self {
        Self { layout, salt, bytes: Vec::new() }
    }

    /// `portable` is the record.
    pub fn put(&mut self, record: Record, portable: &[u8]) {
        let bytes = reach(&mut self.bytes, self.layout.locate(record).bytes);
        bytes.copy_from_slice(portable);
        let salt = self.salt.of_file(PartId::TOP, self.layout.tree, Column::Nodes);
        salt.mask(Age::default()).apply(bytes);
    }

    pub fn write(self, file: &File) -> Result<()> {
        write_stretch(file, &self.bytes, 0)?;
        Ok(file.sync()?)
    }
}

/// The slice `range` of `buffer`, which grows to hold it.
fn reach(buffer: &mut Vec<u8>, range: Range<usize>) -> &mut [u8] {
    buffer.resize(buffer.len().max(range.end), 0);
    &mut buffer[range]
}
