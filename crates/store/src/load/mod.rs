//! The bulk loader: writes a whole base from its leaves, a stripe at a time on every core.
//!
//! It keeps one stripe a thread in memory, and one hash a stripe.

mod source;
pub(crate) mod subtree;

pub use source::{LeafSource, Seeded};

use crate::base::layout::{self, Column, Layout, STRIPE_LEAVES};
use crate::base::manifest::{self, Manifest};
use crate::base::{Folding, PartId, Record, part};
use crate::keys::KeysBuilder;
use crate::record;
use forkwood_disk::{Disk, File};
use forkwood_trees::{Field, Genesis, LeafIndex, Result, TreeHasher, TreeState};
use rayon::prelude::*;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Sorted keys handed to the index at a time.
const SORTED_KEYS: u64 = 1 << 19;

/// Makes a base in `dir`, replacing whatever is there, and returns its roots. `progress` is told
/// the number of leaves loaded so far. Until this returns, the base cannot be opened.
pub fn load(
    disk: &Disk,
    dir: &Path,
    genesis: &Genesis,
    source: &dyn LeafSource,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<Vec<TreeState>> {
    let ids = [PartId(1), PartId::TOP];
    let [part_dir, top_dir] = ids.map(|id| dir.join(id.to_string()));
    disk.remove_all(dir)?;
    disk.create_dir(&part_dir)?;
    disk.create_dir(&top_dir)?;
    let loaded = AtomicU64::new(0);
    let load_tree = |(tree, spec): (_, &forkwood_trees::TreeSpec)| {
        let create = |dir, column| disk.create(&part::column_path(dir, tree, column));
        let loader = TreeLoader {
            layout: Layout { tree, kind: spec.kind, parts: 1 },
            hasher: TreeHasher::new(spec),
            source,
            size: source.size(tree),
            files: [create(&part_dir, Column::Leaves)?, create(&part_dir, Column::Nodes)?],
            keys: KeysBuilder::new(disk, &part::keys_path(&part_dir, tree))?,
        };
        loader.run(&create(&top_dir, Column::Nodes)?, &|leaves| {
            progress(loaded.fetch_add(leaves, Relaxed) + leaves)
        })
    };
    let trees: Vec<_> = genesis.iter().collect();
    let states: Vec<TreeState> = trees.into_par_iter().map(load_tree).collect::<Result<_>>()?;
    for part in ids {
        let sizes = states.iter().map(|state| state.size).collect();
        let manifest = Manifest { part, parts: 1, folding: Folding::default(), sizes };
        let part_dir = dir.join(part.to_string());
        disk.sync_dir(&part_dir)?;
        disk.write_atomic(&part_dir.join(manifest::FILE_NAME), &manifest.encode())?;
    }
    Ok(states)
}

struct TreeLoader<'a> {
    layout: Layout,
    hasher: TreeHasher,
    source: &'a dyn LeafSource,
    size: u64,
    /// By column.
    files: [File; 2],
    keys: KeysBuilder,
}

impl TreeLoader<'_> {
    fn run(self, top_file: &File, advance: &(dyn Fn(u64) + Sync)) -> Result<TreeState> {
        let tree = self.layout.tree;
        let load = |stripe| {
            let root = self.write_stripe(stripe)?;
            advance(STRIPE_LEAVES.min(self.size - stripe * STRIPE_LEAVES));
            Ok(root)
        };
        let roots = layout::stripes(self.size).into_par_iter().map(load).collect::<Result<_>>()?;
        let mut top = Vec::new();
        let state = subtree::hash_top(&self.hasher, self.size, roots, |at, hash| {
            let bytes = self.layout.locate(Record::Node(at)).bytes;
            reach(&mut top, bytes).copy_from_slice(&record::encode_node(at, hash));
        });
        top_file.write_at(&top, 0)?;

        let first = self.source.sorted_from(tree);
        (0..(self.size - first).div_ceil(SORTED_KEYS)).into_par_iter().try_for_each(|batch| {
            let start = first + batch * SORTED_KEYS;
            self.keys
                .add_sorted(&self.source.sorted(tree, start..self.size.min(start + SORTED_KEYS)))
        })?;
        self.keys.finish(&|index| self.source.key(tree, index))?;
        self.files.iter().chain([top_file]).try_for_each(File::sync)?;
        Ok(state)
    }

    /// Returns the stripe's root.
    fn write_stripe(&self, stripe: u64) -> Result<Field> {
        let Layout { tree, kind, .. } = self.layout;
        let indices = layout::stripe_leaves(stripe, self.size);
        let leaves = self.source.leaves(tree, indices.clone())?;
        let starts = [Column::Leaves, Column::Nodes].map(|c| self.layout.stripe_offset(stripe, c));
        let mut columns = [Vec::new(), Vec::new()];
        let mut put = |record: Record, fill: &dyn Fn(&mut [u8])| {
            let spot = self.layout.locate(record);
            let start = starts[spot.column as usize];
            let bytes = spot.bytes.start - start..spot.bytes.end - start;
            fill(reach(&mut columns[spot.column as usize], bytes));
        };
        for (group, leaves) in
            layout::groups_of(kind, &indices).zip(leaves.chunks(record::group_leaves(kind)))
        {
            put(Record::Group(group), &|bytes| record::encode_group(kind, group, leaves, bytes));
        }
        let root = subtree::hash_stripe(&self.hasher, self.size, stripe, &leaves, |at, hash| {
            put(Record::Node(at), &|bytes| bytes.copy_from_slice(&record::encode_node(at, hash)));
        });
        for ((file, bytes), start) in self.files.iter().zip(columns).zip(starts) {
            file.write_at(&bytes, start as u64)?;
        }

        let unsorted = (indices.start..self.source.sorted_from(tree)).zip(&leaves);
        let listed = unsorted.filter(|(_, leaf)| !leaf.is_empty());
        let keys: Vec<_> = listed.map(|(index, leaf)| (leaf.key, LeafIndex(index))).collect();
        if !keys.is_empty() {
            self.keys.add_unsorted(&keys)?;
        }
        Ok(root)
    }
}

/// That range of `buffer`, which grows to hold it.
fn reach(buffer: &mut Vec<u8>, range: std::ops::Range<usize>) -> &mut [u8] {
    buffer.resize(buffer.len().max(range.end), 0);
    &mut buffer[range]
}
