//! Reading and writing the records of one part, whether their tiles are short or not.

use super::column::{LastMap, Patch};
use super::layout::{Column, Layout, Record, STRIPE_TILES, Spot};
use super::part::{self, Part};
use super::{PartId, short};
use crate::record::MAX_GROUP_BYTES;
use forkwood_disk::Prefetch;
use forkwood_trees::Result;
use std::collections::BTreeSet;
use std::ops::Range;

/// By column, the mapping that a batch used last.
pub type Maps<'a> = [LastMap<'a>; Column::ALL.len()];

#[derive(Clone, Copy, PartialEq)]
enum Tile {
    Ordinary,
    Short,
    /// Its mark is damaged, so none of its records can be read until one is written.
    Unknown,
}

enum Found {
    At(Column, Range<usize>),
    Padding,
    Nowhere,
}

impl Part {
    /// False for a tree without padding, which therefore pays nothing for short tiles.
    #[inline]
    pub fn has_short_tiles(&self, layout: &Layout) -> bool {
        self.id != PartId::TOP && !self.file(layout.tree, Column::Marks).is_empty()
    }

    fn tile(&self, layout: &Layout, tile: u64) -> Tile {
        let marks = self.file(layout.tree, Column::Marks).map();
        match marks.get(layout.tile_range(tile, Column::Marks)) {
            None | Some([0, 0, 0, 0]) => Tile::Ordinary,
            Some(mark) if mark == short::mark(tile) => Tile::Short,
            Some(_) => Tile::Unknown,
        }
    }

    #[inline]
    fn find(&self, layout: &Layout, record: Record, spot: Spot) -> Found {
        if spot.column != Column::Leaves || !self.has_short_tiles(layout) {
            return Found::At(spot.column, spot.bytes);
        }
        match self.tile(layout, short::tile_of(layout.kind, record)) {
            Tile::Ordinary => Found::At(spot.column, spot.bytes),
            Tile::Short => short::locate(layout, record)
                .map_or(Found::Padding, |bytes| Found::At(Column::Short, bytes)),
            Tile::Unknown => Found::Nowhere,
        }
    }

    /// Asks for what [`Part::want`] reads.
    pub fn want_mark(&self, prefetch: &mut Prefetch, layout: &Layout, record: Record) {
        if self.has_short_tiles(layout) {
            let mark = layout.tile_range(short::tile_of(layout.kind, record), Column::Marks);
            prefetch.want(&self.file(layout.tree, Column::Marks).map(), mark);
        }
    }

    /// Asks for the record that the layout puts at `spot`.
    #[inline]
    pub fn want<'a>(
        &'a self,
        prefetch: &mut Prefetch,
        maps: &mut Maps<'a>,
        layout: &Layout,
        record: Record,
        spot: Spot,
    ) {
        if let Found::At(column, bytes) = self.find(layout, record, spot) {
            prefetch.want(maps[column as usize].of(self.file(layout.tree, column)), bytes);
        }
    }

    /// Shows `read` the unchecked bytes of a record of this part; none if they cannot be found.
    #[inline]
    pub fn with_record<T>(
        &self,
        layout: &Layout,
        record: Record,
        read: impl FnOnce(&[u8]) -> T,
    ) -> T {
        self.with_record_at(&mut Maps::default(), layout, record, layout.locate(record), read)
    }

    /// [`Part::with_record`] for a batch, which has located it.
    #[inline]
    pub fn with_record_at<'a, T>(
        &'a self,
        maps: &mut Maps<'a>,
        layout: &Layout,
        record: Record,
        spot: Spot,
        read: impl FnOnce(&[u8]) -> T,
    ) -> T {
        match self.find(layout, record, spot) {
            Found::At(column, bytes) => {
                let map = maps[column as usize].of(self.file(layout.tree, column));
                read(map.get(bytes).unwrap_or_default())
            }
            Found::Padding => {
                let bytes = &mut [0; MAX_GROUP_BYTES][..record.bytes(layout.kind)];
                short::encode_padding(layout.kind, record, self.zeros(layout.tree), bytes);
                read(bytes)
            }
            Found::Nowhere => read(&[]),
        }
    }

    /// Reads a stripe's pages into memory, in a few large reads. Holes stay out of it.
    pub fn warm_stripe(&self, layout: &Layout, stripe: u64) -> Result<()> {
        let mut prefetch = Prefetch::new();
        for column in [Column::Leaves, Column::Short, Column::Nodes] {
            let map = self.file(layout.tree, column).map();
            for tile in stripe * STRIPE_TILES..(stripe + 1) * STRIPE_TILES {
                let is_short = self.tile(layout, tile) == Tile::Short;
                if column == Column::Nodes || is_short == (column == Column::Short) {
                    prefetch.want(&map, layout.tile_range(tile, column));
                }
            }
        }
        Ok(prefetch.wait_blocking()?)
    }

    /// Marks new tiles, which ascend, as short. Returns the bytes of the pages touched.
    pub fn shorten(&self, layout: &Layout, tiles: impl Iterator<Item = u64>) -> Result<u64> {
        let mark = |tile| (layout.tile_range(tile, Column::Marks).start, short::mark(tile));
        let marks: Vec<_> = tiles.map(mark).collect();
        let patches: Vec<Patch> = marks.iter().map(|(at, mark)| (*at, &mark[..])).collect();
        Ok(self.file(layout.tree, Column::Marks).patch(&patches)?)
    }

    /// Writes records of this part without syncing, and returns the bytes of the pages touched.
    pub fn write(&self, layout: &Layout, records: &[(Record, &[u8])]) -> Result<u64> {
        let (mut patches, mut unknown) = (Column::ALL.map(|_| Vec::new()), BTreeSet::new());
        for &(record, bytes) in records {
            let spot = layout.locate(record);
            let (column, at) = match self.find(layout, record, spot.clone()) {
                Found::At(column, at) => (column, at),
                Found::Padding => continue,
                Found::Nowhere => {
                    unknown.insert(short::tile_of(layout.kind, record));
                    (spot.column, spot.bytes)
                }
            };
            patches[column as usize].push((at.start, bytes));
        }
        // Those tiles are ordinary from now on, and no old version may be left to be found.
        let zeros = vec![0; short::tile_bytes(layout.kind)];
        for column in [Column::Short, Column::Marks] {
            let slots = unknown.iter().map(|&tile| layout.tile_range(tile, column));
            patches[column as usize].extend(slots.map(|slot| (slot.start, &zeros[..slot.len()])));
        }
        let mut written = 0;
        for &column in part::columns(self.id) {
            // Each level ascends already, and the stable sort merges such runs.
            patches[column as usize].sort_by_key(|&(offset, _)| offset);
            written += self.file(layout.tree, column).patch(&patches[column as usize])?;
        }
        Ok(written)
    }
}
