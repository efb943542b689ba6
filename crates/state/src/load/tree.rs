//! Loads one tree: its stripes and its key index.

use super::stripe::StripeImage;
use super::{LeafSource, subtree};
use crate::base::ages::Salt;
use crate::base::layout::{self, Layout, STRIPE_TILES};
use crate::base::part;
use crate::base::{Cut, PartId, Record, index, short};
use crate::keys::{KeysBuilder, Scope};
use crate::record;
use forkwood_disk::{Disk, File};
use forkwood_trees::{BlockNumber, Code, Field, Leaf, LeafIndex, Result, TreeHasher, TreeSpec};
use rayon::prelude::*;
use std::{collections::BTreeMap, path::Path};

/// Sorted keys handed to an index at a time.
const SORTED_KEYS: u64 = 1 << 19;
/// About how many batches of sorted keys are in memory on all threads together, at 21 MB each.
const BATCHES_AT_ONCE: usize = 64;

pub struct TreeLoader<'a> {
    layout: Layout,
    salt: Salt,
    hasher: TreeHasher,
    source: &'a dyn LeafSource,
    size: u64,
    /// By column.
    files: BTreeMap<PartId, Vec<File>>,
    keys: KeysBuilder,
}

impl<'a> TreeLoader<'a> {
    pub fn new(
        disk: &Disk,
        dir: &Path,
        spec: &TreeSpec,
        layout: Layout,
        salt: Salt,
        held: &[PartId],
        source: &'a dyn LeafSource,
    ) -> Result<Self> {
        let tree = layout.tree;
        let create = |id: PartId, column| {
            disk.create(&part::column_path(&dir.join(id.to_string()), tree, column))
        };
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for &id in held {
            for &column in part::columns(id) {
                files.entry(id).or_default().push(create(id, column)?);
            }
        }
        Ok(Self {
            layout,
            salt,
            hasher: TreeHasher::new(spec),
            source,
            size: source.size(tree),
            files,
            keys: KeysBuilder::new(disk, &index::keys_path(dir, tree))?,
        })
    }

    /// Returns the root of each stripe. `advance` is told the leaves of each stripe.
    pub fn run(self, advance: &(dyn Fn(u64) + Sync)) -> Result<Vec<Field>> {
        let stripes = layout::stripes(self.size).collect();
        self.run_on(stripes, advance)
    }

    /// [`TreeLoader::run`] for some stripes, among which must be all of the held parts'.
    pub fn run_on(self, stripes: Vec<u64>, advance: &(dyn Fn(u64) + Sync)) -> Result<Vec<Field>> {
        let tree = self.layout.tree;
        let load = |stripe| {
            let indices = layout::stripe_leaves(stripe, self.size);
            advance(indices.end - indices.start);
            let known = self.source.stripe_root(tree, stripe);
            let is_held = self.files.contains_key(&self.layout.part_of(stripe));
            if let Some(root) = known.filter(|_| !is_held) {
                return Ok(root);
            }
            let leaves = self.source.leaves(tree, indices.clone())?;
            let root = self.write_stripe(stripe, &leaves)?;
            if known.is_some_and(|known| known != root) {
                return Err(Code::Corrupt.because(format!(
                    "the root given for stripe {stripe} of tree {tree} is wrong"
                )));
            }
            if is_held {
                let unsorted = (indices.start..self.sorted_from()).zip(&leaves);
                let listed = unsorted.filter(|(_, leaf)| !leaf.is_empty());
                let entries = listed.map(|(at, leaf)| index::entry(&self.layout, at, leaf));
                self.keys.add_unsorted(&entries.collect::<Vec<_>>())?;
            }
            Ok(root)
        };
        let roots = stripes.into_par_iter().map(load).collect::<Result<_>>()?;
        self.add_sorted_keys()?;
        let scope = Scope {
            base: self.salt.of_base(),
            tree,
            parts: self.files.keys().map(|part| part.0).collect(),
        };
        let key_at = |index: LeafIndex| self.source.key(tree, index);
        self.keys.finish(scope, BlockNumber(0), &key_at)?;
        self.files.values().flatten().try_for_each(File::sync)?;
        Ok(roots)
    }

    /// Returns the stripe's root.
    fn write_stripe(&self, stripe: u64, leaves: &[Leaf]) -> Result<Field> {
        let Some(files) = self.files.get(&self.layout.part_of(stripe)) else {
            return Ok(subtree::hash_stripe(&self.hasher, self.size, stripe, leaves, |_, _| ()));
        };
        let kind = self.layout.kind;
        let mut image = StripeImage::new(&self.layout, self.salt, stripe);
        let tiles = (stripe * STRIPE_TILES..).zip(leaves.chunks_exact(short::TILE_LEAVES as usize));
        for (tile, leaves) in tiles {
            if leaves[short::kept_leaves(kind) as usize..].iter().all(Leaf::is_empty) {
                image.shorten(tile);
            }
        }
        let hashes = self.hasher.leaves(leaves);
        let width = record::group_leaves(kind);
        let groups = layout::groups_of(kind, &layout::stripe_leaves(stripe, self.size));
        for (group, (leaves, hashes)) in groups.zip(leaves.chunks(width).zip(hashes.chunks(width)))
        {
            image.put(Record::Group(group), |to| {
                record::encode_group(kind, group, leaves, hashes, to)
            });
        }
        let root =
            subtree::hash_stripe_above(&self.hasher, self.size, stripe, hashes, |at, hash| {
                image
                    .put(Record::Node(at), |to| to.copy_from_slice(&record::encode_node(at, hash)));
            });
        image.write(files)?;
        Ok(root)
    }

    /// The first leaf whose key comes from the source's sorted list. That list has every part's
    /// keys and no reach, so it serves only a base of one part.
    fn sorted_from(&self) -> u64 {
        if self.layout.cut == Cut::Whole {
            self.source.sorted_from(self.layout.tree)
        } else {
            self.size
        }
    }

    fn add_sorted_keys(&self) -> Result<()> {
        let batches: Vec<u64> =
            (self.sorted_from()..self.size).step_by(SORTED_KEYS as usize).collect();
        let batches_a_thread = batches.len().div_ceil(BATCHES_AT_ONCE);
        batches.into_par_iter().with_min_len(batches_a_thread).try_for_each(|first| {
            let places = first..self.size.min(first + SORTED_KEYS);
            self.keys.add_sorted(&self.source.sorted(self.layout.tree, places))
        })
    }
}
