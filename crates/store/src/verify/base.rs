//! Checks one tree of the base: each stripe from its leaves up, the top, and the key index.

use super::{Advance, stored::Stored};
use crate::base::PartId;
use crate::base::layout::{self, STRIPE_LEVEL};
use crate::keys::{FoldedKeys, Search};
use crate::load::subtree;
use crate::record::{self, NodeAt};
use crate::store::Stopped;
use forkwood_trees::{Field, Leaf, LeafIndex, Result};
use futures::executor::block_on;
use rayon::prelude::*;
use std::collections::BTreeMap;

#[derive(Default)]
struct Stripe {
    /// `None` in a tree that is smaller than a stripe and is not here.
    root: Option<Field>,
    leaves: u64,
    list_balance: u128,
    indexed: u64,
}

impl Stopped {
    /// Returns the number of leaves that are here.
    pub(super) fn verify_base(&self, stored: &Stored, advance: Advance) -> Result<u64> {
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
            subtree::hash_top(&stored.hasher, size, roots, |at, hash| {
                matched = matched.clone().and_then(|()| stored.expect(at, hash));
            });
            matched?;
        }
        stored.expect_root()?;

        let leaves = stripes.iter().map(|stripe| stripe.leaves).sum();
        if leaves == size {
            stored.expect_balanced(
                stripes.iter().map(|s| s.list_balance).fold(0, u128::wrapping_add),
            )?;
        }
        let mut entries = 0;
        for part in self.base.held() {
            let Some(keys) = part.keys(tree) else { continue };
            let noted = |error| self.base.damaged_keys(part.id, tree, error);
            if !self.base.is_complete() {
                keys.scrub(&mut |_| Ok(())).map_err(noted)?;
                continue;
            }
            let key_at = |index: LeafIndex| {
                let group = stored.group(index.0 >> record::group_level(stored.layout.kind))?;
                Ok(group.map_or(Field::ZERO, |leaves| leaves[index.0 as usize % leaves.len()].key))
            };
            entries += keys.verify(&key_at).map_err(noted)?;
        }
        if entries > stripes.iter().map(|stripe| stripe.indexed).sum() {
            return Err(stored.fault("the key index has more entries than there are keys"));
        }
        Ok(leaves)
    }

    fn verify_stripe(&self, stored: &Stored, stripe: u64) -> Result<Stripe> {
        let (size, layout) = (stored.state.size, stored.layout);
        let Ok(part) = self.base.part(layout.part_of(stripe)) else {
            let at = NodeAt { level: record::top_level(size).min(STRIPE_LEVEL), position: stripe };
            return Ok(Stripe { root: stored.node(at)?, ..Stripe::default() });
        };
        part.warm_stripe(layout, stripe)?;
        let indices = layout::stripe_leaves(stripe, size);
        let mut leaves = Vec::new();
        for group in layout::groups_of(layout.kind, &indices) {
            leaves.extend(stored.group(group)?.into_iter().flatten());
        }
        leaves.truncate((indices.end - indices.start) as usize);
        let mut matched = Ok(());
        let root = subtree::hash_stripe(&stored.hasher, size, stripe, &leaves, |at, hash| {
            matched = matched.clone().and_then(|()| stored.expect(at, hash));
        });
        matched?;
        Ok(Stripe {
            root: Some(root),
            leaves: leaves.len() as u64,
            list_balance: stored.list_balance(indices.start, &leaves)?,
            indexed: self.look_up(stored, indices.start, &leaves)?,
        })
    }

    /// Finds each leaf that should be in an index that is here, and returns how many those are.
    fn look_up(&self, stored: &Stored, first: u64, leaves: &[Leaf]) -> Result<u64> {
        let (tree, mut by_part) = (stored.layout.tree, BTreeMap::<PartId, Vec<_>>::new());
        let ranges = self.base.routes.trees[tree.at()].read();
        for (index, leaf) in (first..).zip(leaves).filter(|(_, leaf)| !leaf.is_empty()) {
            let part = ranges.part_of(stored.layout, &leaf.key);
            by_part.entry(part).or_default().push((leaf.key, LeafIndex(index)));
        }
        let mut found = 0;
        for (id, mut entries) in by_part {
            let Some(keys) = self.base.part(id).ok().and_then(|part| part.keys(tree)) else {
                continue;
            };
            if !(self.base.folded()..=stored.block).contains(&keys.block()) {
                return Err(stored.fault(format!("the key index is at block {}", keys.block())));
            }
            let indexed_size = self.chain.read().header(keys.block()).read()?.trees[tree.at()].size;
            entries.retain(|(_, index)| index.0 < indexed_size);
            let missing =
                first_missing(&keys, &entries).map_err(|e| self.base.damaged_keys(id, tree, e))?;
            if let Some(index) = missing {
                return Err(stored.fault(format!("the key index lacks leaf {index}")));
            }
            found += entries.len() as u64;
        }
        Ok(found)
    }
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
