//! Loads one tree: its stripes, its top and its key indexes.

use super::{LeafSource, subtree};
use crate::base::column::write_stretch;
use crate::base::layout::{self, Column, Layout, STRIPE_TILES};
use crate::base::part;
use crate::base::routes::{Cuts, Ranges, Routes};
use crate::base::{PartId, Record, short};
use crate::keys::KeysBuilder;
use crate::record;
use forkwood_disk::{Disk, File};
use forkwood_trees::{
    BlockNumber, Code, Field, Leaf, LeafIndex, Result, TreeHasher, TreeSpec, TreeState,
};
use rayon::prelude::*;
use std::{collections::BTreeMap, ops::Range, path::Path};

/// Sorted keys handed to an index at a time.
const SORTED_KEYS: u64 = 1 << 19;
/// About how many of those are in memory on all threads together, at 21 MB each.
const SHARES_AT_ONCE: usize = 64;
/// Keys drawn for each part, to cut the first ranges to within a few percent of even.
const SAMPLES_A_PART: u64 = 1024;

pub(super) struct TreeLoader<'a> {
    layout: Layout,
    hasher: TreeHasher,
    source: &'a dyn LeafSource,
    size: u64,
    ranges: Ranges,
    top: File,
    /// By column.
    files: BTreeMap<PartId, Vec<File>>,
    keys: BTreeMap<PartId, KeysBuilder>,
}

impl<'a> TreeLoader<'a> {
    pub fn new(
        disk: &Disk,
        dir: &Path,
        spec: &TreeSpec,
        layout: Layout,
        held: &[PartId],
        source: &'a dyn LeafSource,
        routes: &Routes,
    ) -> Result<Self> {
        let tree = layout.tree;
        let create = |id: PartId, column| {
            disk.create(&part::column_path(&dir.join(id.to_string()), tree, column))
        };
        let (mut files, mut keys) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for &id in held {
            for &column in part::columns(id) {
                files.entry(id).or_default().push(create(id, column)?);
            }
            let keys_dir = part::keys_path(&dir.join(id.to_string()), tree);
            keys.insert(id, KeysBuilder::new(disk, &keys_dir)?);
        }
        routes.add(&first_cuts(&layout, source)?)?;
        Ok(Self {
            layout,
            hasher: TreeHasher::new(spec),
            source,
            size: source.size(tree),
            ranges: routes.trees[tree.at()].read().clone(),
            top: create(PartId::TOP, Column::Nodes)?,
            files,
            keys,
        })
    }

    /// `advance` is told the leaves of each stripe.
    pub fn run(self, advance: &(dyn Fn(u64) + Sync)) -> Result<TreeState> {
        let tree = self.layout.tree;
        let load = |stripe| {
            let indices = layout::stripe_leaves(stripe, self.size);
            advance(indices.end - indices.start);
            let known = self.source.stripe_root(tree, stripe);
            let needs_leaves = self.files.contains_key(&self.layout.part_of(stripe))
                || indices.start < self.source.sorted_from(tree);
            if let Some(root) = known.filter(|_| !needs_leaves) {
                return Ok(root);
            }
            let leaves = self.source.leaves(tree, indices.clone())?;
            let root = self.write_stripe(stripe, &leaves)?;
            if known.is_some_and(|known| known != root) {
                return Err(Code::Corrupt.because(format!(
                    "the root given for stripe {stripe} of tree {tree} is wrong"
                )));
            }
            let unsorted = (indices.start..self.source.sorted_from(tree)).zip(&leaves);
            let listed = unsorted.filter(|(_, leaf)| !leaf.is_empty());
            self.deal(
                listed.map(|(at, leaf)| (leaf.key, LeafIndex(at))),
                KeysBuilder::add_unsorted,
            )?;
            Ok(root)
        };
        let roots = layout::stripes(self.size).into_par_iter().map(load).collect::<Result<_>>()?;
        let mut top = Vec::new();
        let state = subtree::hash_top(&self.hasher, self.size, roots, |at, hash| {
            let bytes = self.layout.locate(Record::Node(at)).bytes;
            reach(&mut top, bytes).copy_from_slice(&record::encode_node(at, hash));
        });
        self.top.write_at(&top, 0)?;
        self.top.sync()?;

        self.add_sorted_keys()?;
        for keys in self.keys.into_values() {
            keys.finish(&|index| self.source.key(tree, index))?;
        }
        self.files.values().flatten().try_for_each(File::sync)?;
        Ok(state)
    }

    /// Returns the stripe's root.
    fn write_stripe(&self, stripe: u64, leaves: &[Leaf]) -> Result<Field> {
        let Some(files) = self.files.get(&self.layout.part_of(stripe)) else {
            return Ok(subtree::hash_stripe(&self.hasher, self.size, stripe, leaves, |_, _| ()));
        };
        let starts = Column::ALL.map(|column| self.layout.stripe_offset(stripe, column));
        let (kind, mut columns) = (self.layout.kind, Column::ALL.map(|_| Vec::new()));
        let mut put_at = |column: Column, bytes: Range<usize>, fill: &dyn Fn(&mut [u8])| {
            let start = starts[column as usize];
            fill(reach(&mut columns[column as usize], bytes.start - start..bytes.end - start));
        };
        let mut is_short = [false; STRIPE_TILES as usize];
        for (at, leaves) in leaves.chunks_exact(short::TILE_LEAVES as usize).enumerate() {
            is_short[at] = leaves[short::kept_leaves(kind) as usize..].iter().all(Leaf::is_empty);
            if is_short[at] {
                let tile = stripe * STRIPE_TILES + at as u64;
                let bytes = self.layout.tile_range(tile, Column::Marks);
                put_at(Column::Marks, bytes, &|bytes| bytes.copy_from_slice(&short::mark(tile)));
            }
        }
        let mut put = |record: Record, fill: &dyn Fn(&mut [u8])| {
            let (spot, tile) = (self.layout.locate(record), short::tile_of(kind, record));
            if spot.column != Column::Leaves || !is_short[(tile % STRIPE_TILES) as usize] {
                put_at(spot.column, spot.bytes, fill);
            } else if let Some(bytes) = short::locate(&self.layout, record) {
                put_at(Column::Short, bytes, fill);
            }
        };
        let groups = layout::groups_of(kind, &layout::stripe_leaves(stripe, self.size));
        for (group, leaves) in groups.zip(leaves.chunks(record::group_leaves(kind))) {
            put(Record::Group(group), &|bytes| record::encode_group(kind, group, leaves, bytes));
        }
        let root = subtree::hash_stripe(&self.hasher, self.size, stripe, leaves, |at, hash| {
            put(Record::Node(at), &|bytes| bytes.copy_from_slice(&record::encode_node(at, hash)));
        });
        for ((file, bytes), start) in files.iter().zip(columns).zip(starts) {
            write_stretch(file, &bytes, start as u64)?;
        }
        Ok(root)
    }

    fn add_sorted_keys(&self) -> Result<()> {
        let Layout { tree, kind, parts } = self.layout;
        // Keys that are dealt by hash give each part only its share of a batch.
        let pieces = if kind.is_indexed() { 1 } else { u64::from(parts) };
        let places =
            self.source.sorted_from(tree)..if self.keys.is_empty() { 0 } else { self.size };
        let batches: Vec<u64> = places.step_by((pieces * SORTED_KEYS) as usize).collect();
        let shares_a_batch = pieces.min(self.keys.len() as u64).max(1) as usize;
        let batches_a_thread = batches.len().div_ceil(SHARES_AT_ONCE.div_ceil(shares_a_batch));
        batches.into_par_iter().with_min_len(batches_a_thread).try_for_each(|first| {
            let starts = (0..pieces).map(|piece| first + piece * SORTED_KEYS);
            let sorted =
                |start| self.source.sorted(tree, start..self.size.min(start + SORTED_KEYS));
            self.deal(
                starts.filter(|&start| start < self.size).flat_map(sorted),
                KeysBuilder::add_sorted,
            )
        })
    }

    /// Gives each part that is held its share of the keys, in their order.
    fn deal(
        &self,
        keys: impl Iterator<Item = (Field, LeafIndex)>,
        add: impl Fn(&KeysBuilder, &[(Field, LeafIndex)]) -> Result<()>,
    ) -> Result<()> {
        let mut shares: BTreeMap<_, _> = self.keys.keys().map(|&id| (id, Vec::new())).collect();
        for entry in keys {
            if let Some(share) = shares.get_mut(&self.ranges.part_of(&self.layout, &entry.0)) {
                share.push(entry);
            }
        }
        shares.iter().filter(|(_, s)| !s.is_empty()).try_for_each(|(id, s)| add(&self.keys[id], s))
    }
}

/// One range of keys for each part. Every server draws the same samples.
fn first_cuts(layout: &Layout, source: &dyn LeafSource) -> Result<Cuts> {
    let (tree, parts, size) = (layout.tree, u64::from(layout.parts), source.size(layout.tree));
    let samples =
        if parts > 1 && layout.kind.is_indexed() { size.min(parts * SAMPLES_A_PART) } else { 0 };
    let draw = |sample: u64| source.key(tree, LeafIndex(sample * size / samples));
    let mut keys: Vec<Field> = (0..samples).into_par_iter().map(draw).collect::<Result<_>>()?;
    keys.sort_unstable();
    // Padding reads as the key zero.
    keys.dedup();
    let start = |range: u64| {
        Some((*keys.get((range * keys.len() as u64 / parts) as usize)?, layout.part_of(range)))
    };
    Ok(Cuts { tree, block: BlockNumber(0), starts: (0..parts).filter_map(start).collect() })
}

/// That range of `buffer`, which grows to hold it.
fn reach(buffer: &mut Vec<u8>, range: Range<usize>) -> &mut [u8] {
    buffer.resize(buffer.len().max(range.end), 0);
    &mut buffer[range]
}
