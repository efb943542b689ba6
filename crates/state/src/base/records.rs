//! Reading and writing the records of one part, whether their tiles are short or not.

use super::ages::Age;
use super::column::{ColumnFile, LastMap};
use super::layout::{
    Column, HALF_LEVEL, Layout, Record, STRIPE_LEVEL, STRIPE_TILES, Spot, upper_node_offset,
};
use super::part::{self, Part};
use super::patch::{Patch, Purpose};
use super::short;
use crate::record::{MAX_GROUP_BYTES, Mask, NODE_BYTES, NodeAt, decode_node, group_level};
use forkwood_disk::{Gather, PAGE_BYTES, Prefetch};
use forkwood_sched::{self as sched, Phase};
use forkwood_trees::{Field, Result};
use std::borrow::Cow;
use std::ops::Range;
use std::sync::atomic::{Ordering, fence};

/// A checksum that a fold is just overwriting can be read half old and half new.
const READS_UNDER_A_FOLD: usize = 3;

/// Nodes that wait for the disk together. A path has about eight to a page.
const NODES_AT_ONCE: usize = 1024;

/// By column, the mapping that a batch used last.
type Maps<'a> = [LastMap<'a>; Column::ALL.len()];

enum Found {
    At(Column, Range<usize>),
    Padding,
}

impl Part {
    #[inline]
    fn is_short(&self, layout: &Layout, tile: u64) -> bool {
        let short_tiles = self.short_tiles(layout.tree);
        short_tiles.has_any() && short_tiles.contains(layout, tile)
    }

    #[inline]
    fn find(&self, layout: &Layout, record: Record, spot: Spot) -> Found {
        if spot.column != Column::Leaves
            || !self.is_short(layout, short::tile_of(layout.kind, record))
        {
            return Found::At(spot.column, spot.bytes);
        }
        short::locate(layout, record)
            .map_or(Found::Padding, |bytes| Found::At(Column::Short, bytes))
    }

    /// Shows `read` a record of this part in its portable form, unchecked: a stale or misplaced one
    /// fails its checksum. It shows no bytes if they cannot be found.
    #[inline]
    pub fn with_record<T>(
        &self,
        layout: &Layout,
        record: Record,
        read: impl FnOnce(&[u8]) -> T,
    ) -> T {
        RecordBatch::default().with_record(self, layout, record, layout.locate(record), read)
    }

    /// Copies a record out of its page, and takes off the mask that the page's age calls for.
    #[inline]
    fn unmask(
        &self,
        file: &ColumnFile,
        page: usize,
        record: Record,
        stored: &[u8],
        copy: &mut [u8],
    ) {
        for tries_left in (0..READS_UNDER_A_FOLD).rev() {
            let before = self.unsettled();
            let mut age = file.ages.get(page);
            fence(Ordering::Acquire);
            copy.copy_from_slice(std::hint::black_box(stored));
            fence(Ordering::Acquire);
            let unsettled = before.until(self.unsettled());
            if !unsettled.is_empty() {
                let found = file.salt.age(record.mask_of(copy));
                if unsettled.admits(age, found) {
                    age = found;
                } else if tries_left > 0 {
                    continue;
                }
            }
            return file.salt.mask(age).apply(copy);
        }
    }

    /// Reads a stripe's pages into memory, in a few large reads. Holes stay out of it.
    pub fn warm_stripe(&self, layout: &Layout, stripe: u64) -> Result<()> {
        let mut prefetch = Prefetch::new();
        for column in [Column::Leaves, Column::Short, Column::Nodes] {
            let map = self.file(layout.tree, column).map();
            for tile in stripe * STRIPE_TILES..(stripe + 1) * STRIPE_TILES {
                let is_short = self.is_short(layout, tile);
                if column == Column::Nodes || is_short == (column == Column::Short) {
                    prefetch.want(&map, layout.tile_range(tile, column));
                }
            }
        }
        Ok(prefetch.wait_blocking()?)
    }

    /// The hash of each node that is sound. It blocks.
    pub fn read_nodes(&self, layout: &Layout, places: &[NodeAt]) -> Vec<Option<Field>> {
        let mut order = Vec::from_iter(0..places.len());
        order.sort_by_key(|&at| places[at].first_leaf());
        let mut hashes = vec![None; places.len()];
        for some in order.chunks(NODES_AT_ONCE) {
            let records = some.iter().map(|&at| (at, Record::Node(places[at])));
            let mut batch = RecordBatch::default();
            records.clone().for_each(|(_, it)| batch.want(self, layout, it, layout.locate(it)));
            batch.wait_blocking();
            for (at, record) in records {
                let decode = |bytes: &[u8]| decode_node(places[at], bytes).ok();
                hashes[at] = batch.with_record(self, layout, record, layout.locate(record), decode);
            }
        }
        hashes
    }

    /// Writes sound records of this part, in their portable form, over damaged ones. It does not
    /// sync, and returns the bytes of the pages touched.
    pub fn write(&self, layout: &Layout, records: &[(Record, &[u8])]) -> Result<u64> {
        let mut changes = Changes::new(self, layout);
        for &(record, bytes) in records {
            changes.add(record, bytes.into(), Mask::NONE);
        }
        let mut pages = 0;
        for &column in part::record_columns(self.id) {
            let ages = &self.file(layout.tree, column).ages;
            pages += changes.write(column, |page| ages.get(page), &Purpose::Repair)?.len();
        }
        Ok((pages * PAGE_BYTES) as u64)
    }
}

/// Reads of records that wait for the disk together: want each, wait, and then read them.
#[derive(Default)]
pub struct RecordBatch<'a> {
    maps: Maps<'a>,
    /// Made only for the first want, since making one reads the clock.
    mapped: Option<Prefetch>,
    /// Leaves that are not in memory. They are seldom read twice, so they are not worth mapping.
    copied: Gather,
}

impl<'a> RecordBatch<'a> {
    /// Asks for the record that the layout puts at `spot`.
    #[inline]
    pub fn want(&mut self, part: &'a Part, layout: &Layout, record: Record, spot: Spot) {
        let Found::At(column, bytes) = part.find(layout, record, spot) else { return };
        let file = part.file(layout.tree, column);
        let mapped = self.mapped.get_or_insert_default();
        let map = self.maps[column as usize].of(file);
        file.ages.hint(last_page(&bytes));
        if column == Column::Nodes {
            mapped.want(map, bytes);
        } else if map.file.is_cold() || !mapped.want_if_warm(map, bytes.clone()) {
            self.copied.want_mapped(&map.file, map, bytes);
        }
    }

    #[inline]
    pub async fn wait(&mut self) -> Result<()> {
        let mapped = self.mapped.take().filter(|mapped| !mapped.is_warm());
        if self.copied.is_empty() && mapped.is_none() {
            return Ok(());
        }
        Box::pin(async {
            let _waiting = sched::enter(Phase::Disk);
            futures::try_join!(self.copied.wait(), mapped.unwrap_or_default().wait())?;
            Ok(())
        })
        .await
    }

    fn wait_blocking(&mut self) {
        self.copied.wait_blocking();
        let _an_unreadable_page_fails_its_checksums =
            self.mapped.take().map(Prefetch::wait_blocking);
    }

    /// Has the disk start on the leaves without waiting for them, which a later batch will want.
    pub fn read_ahead(self) {
        self.copied.read_ahead();
    }

    /// See [`Part::with_record`].
    #[inline]
    pub fn with_record<T>(
        &mut self,
        part: &'a Part,
        layout: &Layout,
        record: Record,
        spot: Spot,
        read: impl FnOnce(&[u8]) -> T,
    ) -> T {
        let portable = &mut [0; MAX_GROUP_BYTES][..record.bytes(layout.kind)];
        let is_found = self.copy_record(part, layout, record, spot, portable);
        read(if is_found { portable } else { &[] })
    }

    /// Asks for the nodes of [`path_records`](super::query::path_records).
    pub fn want_path(&mut self, part: &'a Part, layout: &Layout, group: u64) {
        for at in lower_nodes(layout, group) {
            self.want(part, layout, Record::Node(at), layout.locate(Record::Node(at)));
        }
        let file = part.file(layout.tree, Column::Nodes);
        let map = self.maps[Column::Nodes as usize].of(file);
        for (_, bytes) in upper_nodes(layout, group) {
            file.ages.hint(last_page(&bytes));
            self.mapped.get_or_insert_default().want(map, bytes);
        }
    }

    /// Fills `path` with those nodes, as [`RecordBatch::copy_record`] would one by one.
    pub fn copy_path(&mut self, part: &'a Part, layout: &Layout, group: u64, path: &mut [u8]) {
        let mut slots = path.as_chunks_mut::<NODE_BYTES>().0.iter_mut();
        for (at, slot) in lower_nodes(layout, group).zip(&mut slots) {
            self.copy_record(part, layout, Record::Node(at), layout.locate(Record::Node(at)), slot);
        }
        let file = part.file(layout.tree, Column::Nodes);
        let map = self.maps[Column::Nodes as usize].of(file);
        for ((at, bytes), slot) in upper_nodes(layout, group).zip(slots) {
            if let Some(stored) = map.get(bytes.clone()) {
                part.unmask(file, last_page(&bytes), Record::Node(at), stored, slot);
            }
        }
    }

    /// Fills `portable`, which is as long as the record, unless its bytes cannot be found.
    #[inline]
    pub fn copy_record(
        &mut self,
        part: &'a Part,
        layout: &Layout,
        record: Record,
        spot: Spot,
        portable: &mut [u8],
    ) -> bool {
        match part.find(layout, record, spot) {
            Found::At(column, bytes) => {
                let (file, page) = (part.file(layout.tree, column), last_page(&bytes));
                let map = self.maps[column as usize].of(file);
                if column != Column::Nodes
                    && !self.copied.is_empty()
                    && let Some(copy) = self.copied.get(&map.file, bytes.clone())
                {
                    // If a fold has finished since the copy was made, the mapping has the record.
                    let (unsettled, mask) = (part.unsettled(), record.mask_of(copy));
                    if unsettled.admits(file.ages.get(page), file.salt.age(mask)) {
                        portable.copy_from_slice(copy);
                        mask.apply(portable);
                        return true;
                    }
                }
                let Some(stored) = map.get(bytes) else { return false };
                part.unmask(file, page, record, stored, portable);
            }
            Found::Padding => {
                short::encode_padding(layout.kind, record, part.zeros(layout.tree), portable);
            }
        }
        true
    }
}

/// The nodes of a group's path that lie among the leaves.
#[inline]
fn lower_nodes(layout: &Layout, group: u64) -> impl Iterator<Item = NodeAt> {
    let root = NodeAt { level: group_level(layout.kind), position: group };
    (root.level..=HALF_LEVEL)
        .map(move |it| if it == root.level { root } else { root.sibling_at(it - 1) })
}

/// The rest of them, each with its bytes in the file of nodes.
#[inline]
fn upper_nodes(layout: &Layout, group: u64) -> impl Iterator<Item = (NodeAt, Range<usize>)> {
    let root = NodeAt { level: group_level(layout.kind), position: group };
    let stripe = layout.stripe_offset(root.first_leaf() >> STRIPE_LEVEL, Column::Nodes);
    (HALF_LEVEL..STRIPE_LEVEL).map(move |level| {
        let at = root.sibling_at(level);
        let start = stripe + upper_node_offset(at) as usize;
        (at, start..start + NODE_BYTES)
    })
}

/// New records for one tree of one part, by the file that each goes to.
pub struct Changes<'a> {
    part: &'a Part,
    pub layout: &'a Layout,
    patches: [Vec<Patch<'a>>; Column::ALL.len()],
}

impl<'a> Changes<'a> {
    pub fn new(part: &'a Part, layout: &'a Layout) -> Self {
        Self { part, layout, patches: Default::default() }
    }

    /// The checksum in `bytes` has `mask`. It replaces any earlier version that was added.
    pub fn add(&mut self, record: Record, bytes: Cow<'a, [u8]>, mask: Mask) {
        let spot = self.layout.locate(record);
        if let Found::At(column, place) = self.part.find(self.layout, record, spot) {
            self.patches[column as usize].push(Patch { offset: place.start, bytes, mask });
        }
    }

    /// Writes one file's share, each record with the age of its page, and returns the pages
    /// written.
    pub fn write(
        &mut self,
        column: Column,
        age_of: impl Fn(usize) -> Age,
        purpose: &Purpose,
    ) -> Result<Vec<usize>> {
        let file = self.part.file(self.layout.tree, column);
        let mut patches = std::mem::take(&mut self.patches[column as usize]);
        for patch in &mut patches {
            let page = last_page(&(patch.offset..patch.offset + patch.bytes.len()));
            patch.mask = patch.mask ^ file.salt.mask(age_of(page));
        }
        // Each level ascends already, and the stable sort merges such runs.
        patches.sort_by_key(|patch| patch.offset);
        patches.dedup_by(|later, earlier| {
            let is_replaced = later.offset == earlier.offset;
            if is_replaced {
                std::mem::swap(earlier, later);
            }
            is_replaced
        });
        Ok(file.patch(&patches, purpose)?)
    }
}

/// The page whose age a record has: that of its checksum.
#[inline]
fn last_page(record: &Range<usize>) -> usize {
    (record.end - 1) / PAGE_BYTES
}
