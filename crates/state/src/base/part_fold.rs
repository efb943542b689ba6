//! One step of folding in one part: its new records, then their ages, then its manifest.

use super::ages::Age;
use super::layout::{Layout, Record};
use super::part::{self, Part};
use super::patch::Purpose;
use super::records::Changes;
use forkwood_disk::PAGE_BYTES;
use forkwood_trees::{BlockNumber, Result};
use itertools::Itertools;

pub struct PartFold<'a> {
    pub part: &'a Part,
    block: BlockNumber,
    /// As in [`Part::tables`].
    written: Vec<Vec<(usize, Age)>>,
}

impl<'a> PartFold<'a> {
    /// The part must have saved that the fold up to `block` has begun.
    pub fn new(part: &'a Part, block: BlockNumber) -> Self {
        assert!(part.folding().started >= block, "a fold writes before it is saved as started");
        Self { part, block, written: vec![Vec::new(); part.tables().len()] }
    }

    /// Makes one tree's new `tiles`, which ascend, short. Must come before its records are gathered.
    pub fn shorten(&mut self, layout: &Layout, tiles: impl Iterator<Item = u64>) {
        let short_tiles = self.part.short_tiles(layout.tree);
        let changed: Vec<_> = tiles.map(|tile| short_tiles.insert(layout, tile)).dedup().collect();
        self.written[self.part.files().len() + self.part.place_of(layout.tree)] =
            changed.into_iter().map(|word| (word, short_tiles.words.get(word))).collect();
    }

    /// Writes all that the step changes in the next stretch of one tree, and returns the bytes
    /// written. Each page is written once, so none has the step's age without all of its changes.
    pub fn write(&mut self, changes: &mut Changes, unreadable: &dyn Fn(Record)) -> Result<u64> {
        let (age, mut pages) = (Age::from(self.block), 0);
        for &column in part::record_columns(self.part.id) {
            let tree = changes.layout.tree;
            let written = changes.write(column, |_| age, &self.purpose(unreadable))?;
            pages += written.len();
            let all = &mut self.written[self.part.file_number(tree, column)];
            if let Some(&first) = written.first() {
                assert!(
                    all.last().is_none_or(|&(last, _)| last < first),
                    "page {first} is written twice"
                );
            }
            all.extend(written.into_iter().map(|page| (page, age)));
        }
        Ok((pages * PAGE_BYTES) as u64)
    }

    /// Makes the step durable. The records must have been synced.
    pub fn finish(&self, sizes: Vec<u64>) -> Result<()> {
        self.part.settle(&self.written, self.block, sizes)
    }

    fn purpose<'p>(&self, unreadable: &'p dyn Fn(Record)) -> Purpose<'p> {
        Purpose::Fold { age: self.block.into(), unsettled: self.part.unsettled(), unreadable }
    }
}
