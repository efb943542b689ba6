//! Checks one tree of the base: each stripe from its leaves up, the top, and the key index.

use super::Advance;
use crate::base::index::has_reach;
use crate::base::layout::{self, Layout, STRIPE_LEVEL};
use crate::base::parts::PartSet;
use crate::disk_state::DiskTree;
use crate::keys::{FoldedKeys, Leaves, Search};
use crate::load::subtree;
use crate::offline::OfflineStore;
use crate::record::{self, NodeAt};
use forkwood_trees::{Field, Leaf, LeafIndex, Result};
use futures::executor::block_on;
use rayon::prelude::*;
use std::ops::Range;

#[derive(Default)]
struct Stripe {
    /// `None` in a tree that is smaller than a stripe and is not here.
    root: Option<Field>,
    leaves: u64,
    list_balance: u128,
}

impl OfflineStore {
    /// Returns the number of leaves that are here.
    pub(super) fn verify_base(&self, stored: &DiskTree, advance: Advance) -> Result<u64> {
        let (tree, size) = (stored.layout.tree, stored.state.size);
        let check = |stripe| {
            let indices = layout::stripe_leaves(stripe, size);
            advance(indices.end - indices.start)?;
            self.verify_stripe(stored, stripe)
        };
        let stripes: Vec<Stripe> =
            layout::stripes(size).into_par_iter().map(check).collect::<Result<_>>()?;
        if let Some(roots) = stripes.iter().map(|stripe| stripe.root).collect() {
            let mut matched = Ok(());
            subtree::hash_top(stored.hasher, size, roots, |at, hash| {
                matched = matched.clone().and_then(|()| stored.expect(at, hash));
            });
            matched?;
        }
        stored.expect_root()?;
        self.base.check_gaps(stored.layout)?;

        let leaves = stripes.iter().map(|stripe| stripe.leaves).sum();
        if leaves == size {
            stored.expect_balanced(
                stripes.iter().map(|s| s.list_balance).fold(0, u128::wrapping_add),
            )?;
        }
        if let Some(index) = self.base.index(tree) {
            let checked = index.keys.verify(&StoredLeaves { stored, parts: index.parts.clone() });
            checked.map_err(|error| self.base.damaged_keys(tree, error))?;
        }
        Ok(leaves)
    }

    fn verify_stripe(&self, stored: &DiskTree, stripe: u64) -> Result<Stripe> {
        let (size, layout) = (stored.state.size, stored.layout);
        let part = self.base.part(layout.part_of(stripe)).ok();
        let Some(part) = part.filter(|_| (stored.is_written)(layout, stripe)) else {
            let at = NodeAt { level: record::top_level(size).min(STRIPE_LEVEL), position: stripe };
            return Ok(Stripe { root: stored.node(at)?, ..Stripe::default() });
        };
        part.warm_stripe(layout, stripe)?;
        let indices = layout::stripe_leaves(stripe, size);
        let mut found = (Vec::new(), Vec::new());
        for group in layout::groups_of(layout.kind, &indices) {
            found.extend(stored.group_with_hashes(group)?.into_iter().flatten());
        }
        let (mut leaves, stored_hashes) = found;
        leaves.truncate((indices.end - indices.start) as usize);
        let hashes = stored.hash_leaves(&leaves, &stored_hashes)?;
        let mut matched = Ok(());
        let root = subtree::hash_stripe_above(stored.hasher, size, stripe, hashes, |at, hash| {
            matched = matched.clone().and_then(|()| stored.expect(at, hash));
        });
        matched?;
        self.look_up(stored, stripe, &leaves)?;
        Ok(Stripe {
            root: Some(root),
            leaves: leaves.len() as u64,
            list_balance: stored.list_balance(indices.start, &leaves)?,
        })
    }

    /// Finds each leaf of a stripe in the index, and in an indexed tree the last key of its gap.
    fn look_up(&self, stored: &DiskTree, stripe: u64, leaves: &[Leaf]) -> Result<()> {
        let (tree, part) = (stored.layout.tree, stored.layout.part_of(stripe));
        let Some(index) = self.base.index(tree).filter(|index| index.parts.contains(part)) else {
            return Ok(());
        };
        let indexed_size =
            self.chain.read().header(index.keys.block()).read()?.trees[tree.at()].size;
        let missing = first_unindexed(
            &index.keys,
            stored.layout,
            stripe << STRIPE_LEVEL..indexed_size,
            leaves,
        );
        match missing.map_err(|error| self.base.damaged_keys(tree, error))? {
            Some(index) => Err(stored.fault(format!("the key index lacks leaf {index}"))),
            None => Ok(()),
        }
    }
}

struct StoredLeaves<'a> {
    stored: &'a DiskTree<'a>,
    parts: PartSet,
}

impl Leaves for StoredLeaves<'_> {
    fn key_at(&self, index: LeafIndex) -> Result<Field> {
        let group = self.stored.group(index.0 >> record::group_level(self.stored.layout.kind))?;
        Ok(group.map_or(Field::ZERO, |leaves| leaves[index.0 as usize % leaves.len()].key))
    }

    fn is_held(&self, index: LeafIndex) -> bool {
        self.parts.contains(self.stored.layout.part_of(index.0 >> STRIPE_LEVEL))
    }
}

/// The first of the `leaves` at `indices` that a search does not find, or not from all of its gap.
pub fn first_unindexed(
    keys: &FoldedKeys,
    layout: &Layout,
    indices: Range<u64>,
    leaves: &[Leaf],
) -> Result<Option<LeafIndex>> {
    let listed = indices.map(LeafIndex).zip(leaves).filter(|(_, leaf)| !leaf.is_empty());
    let listed = Vec::from_iter(listed);
    let entries: Vec<_> = listed.iter().map(|&(at, leaf)| (leaf.key, at)).collect();
    match first_missing(keys, &entries)? {
        None if has_reach(layout) => first_short(keys, &listed),
        missing => Ok(missing),
    }
}

/// The first leaf whose entry does not reach to the end of its gap.
fn first_short(keys: &FoldedKeys, leaves: &[(LeafIndex, &Leaf)]) -> Result<Option<LeafIndex>> {
    let last_in_gap = |leaf: &Leaf| {
        let mut bytes = leaf.next_key.to_bytes();
        let Some(at) = bytes.iter().rposition(|&byte| byte != 0) else { return leaf.key };
        bytes[at] -= 1;
        bytes[at + 1..].fill(u8::MAX);
        Field::new(bytes)
    };
    let asked: Vec<Field> = leaves.iter().map(|(_, leaf)| last_in_gap(leaf)).collect();
    let mut found = leaves.iter().zip(block_on(keys.candidates(Search::Low, &asked))?);
    Ok(found.find(|((index, _), candidates)| !candidates.contains(index)).map(|((at, _), _)| *at))
}

fn first_missing(keys: &FoldedKeys, entries: &[(Field, LeafIndex)]) -> Result<Option<LeafIndex>> {
    let asked: Vec<Field> = entries.iter().map(|&(key, _)| key).collect();
    let candidates = block_on(keys.candidates(Search::Find { from: LeafIndex(0) }, &asked))?;
    for (&(key, index), candidates) in entries.iter().zip(candidates) {
        // A repeated value is only sure to be found from its own index.
        if !candidates.contains(&index)
            && !block_on(keys.candidates(Search::Find { from: index }, &[key]))?[0].contains(&index)
        {
            return Ok(Some(index));
        }
    }
    Ok(None)
}
