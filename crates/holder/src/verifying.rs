//! Checking a stopped holder: every hash against its crowns' roots, and its indexes both ways.

use crate::cut_fold::Finished;
use crate::{Holder, Inner};
use forkwood_disk::Disk;
use forkwood_state::base::layout::{STRIPE_LEVEL, groups_of};
use forkwood_state::base::parts::PartSet;
use forkwood_state::keys::Leaves;
use forkwood_state::options::Options;
use forkwood_state::piece::Piece;
use forkwood_state::record::{Record, group_level};
use forkwood_state::verify::first_unindexed;
use forkwood_trees::{BlockNumber, Code, ExtentId, Field, LeafIndex, Result, TreeId, TreeState};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// What [`Holder::verify`] found to be sound.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedHolder {
    /// Each extent with its block, and the tree that its leaves hash to. A holder has no chain, so
    /// only a fork server can say that this is the tree in that block's header.
    pub extents: BTreeMap<ExtentId, (BlockNumber, TreeState)>,
    /// The leaves in those.
    pub leaves: u64,
    /// The extents that are being taken, and cannot be checked before they are complete.
    pub unfinished: Vec<ExtentId>,
}

/// The leaves that one tree's index covers.
struct Indexed<'a>(&'a Inner, TreeId, &'a PartSet, &'a BTreeMap<ExtentId, Finished<'a>>);

impl Holder {
    /// Checks the holder in `dir`, which must not be open, on every core. The first fault is the
    /// error, as `Corrupt`. `progress` is told the stripes that are done, and how many there are.
    pub fn verify(dir: &Path, progress: &(dyn Fn(u64, u64) + Sync)) -> Result<VerifiedHolder> {
        let options = Options { disk: Disk::read_only(), ..Options::for_memory(0) };
        let (inner, faults) = &Inner::open(dir, options)?;
        faults.first().cloned().map_or(Ok(()), Err)?;
        inner.read_cut_fold()?;
        let (copies, mut all) = (inner.copies(|_| true), BTreeMap::new());
        for copy in &copies {
            if let Some(finished) = inner.finished(copy) {
                all.insert(copy.extent, finished);
            } else if copy.part.manifest().state.is_some() && !copy.folding().is_under_way() {
                let why =
                    format!("the file of crowns and {} are from different moments", copy.extent);
                return Err(Code::Corrupt.because(why));
            }
        }

        let stripes = Vec::from_iter(all.values().flat_map(|it| {
            let layout = inner.here.layouts[it.copy.extent.tree.at()];
            layout.stripes_in(it.copy.part.id, it.crown.state.size).map(move |stripe| (it, stripe))
        }));
        let (done, total) = (AtomicU64::new(0), stripes.len() as u64);
        let leaves = stripes.into_par_iter().map(|(finished, stripe)| {
            progress(done.fetch_add(1, Relaxed) + 1, total);
            finished.verify_stripe(stripe)
        });
        let leaves = leaves.sum::<Result<u64>>()?;
        for tree in inner.here.layouts.iter().map(|layout| layout.tree) {
            if let Some(index) = inner.here.index(tree) {
                index.keys.verify(&Indexed(inner, tree, &index.parts, &all))?;
            }
        }
        let unfinished =
            Vec::from_iter(inner.entries.lock().keys().copied().filter(|it| !all.contains_key(it)));
        let extents = all.iter().map(|(&extent, it)| (extent, (it.crown.block, it.crown.state)));
        Ok(VerifiedHolder { extents: extents.collect(), leaves, unfinished })
    }
}

impl Finished<'_> {
    /// Returns the number of its leaves.
    fn verify_stripe(&self, stripe: u64) -> Result<u64> {
        let Self { inner, copy, crown, .. } = *self;
        let (tree, here) = (copy.extent.tree, &inner.here);
        let (layout, piece) = (&here.layouts[tree.at()], Piece::stripe(tree, stripe));
        let fault =
            |what: String| Code::Corrupt.because(format!("{}, {piece}: {what}", copy.extent));
        let proved =
            self.content(piece).and_then(|content| content.prove(&here.hashers[tree.at()]));
        let wrong = || fault(format!("its leaves do not give the root of block {}", crown.block));
        let proved = proved.ok_or_else(wrong)?;

        let is_settled = |record: Record| {
            let at = record.subtree(layout.kind);
            let below =
                groups_of(layout.kind, &(at.first_leaf()..at.first_leaf() + (1 << at.level)));
            self.coming.iter().all(|(_, positions)| {
                let next = positions.get(positions.partition_point(|&it| it < below.start));
                copy.folding().folded == crown.block || next.is_none_or(|&it| it >= below.end)
            })
        };
        if let Some((record, _)) = inner.faults(copy, &proved, is_settled).first() {
            return Err(fault(format!("{record:?} does not follow from its leaves")));
        }
        if let Some(index) = here.index(tree).filter(|index| index.parts.contains(copy.part.id)) {
            let is_current = index.keys.block() >= crown.block;
            let size = if is_current { crown.state.size } else { copy.part.size(tree) };
            if let Some(leaf) =
                first_unindexed(&index.keys, layout, stripe << STRIPE_LEVEL..size, &proved.leaves)?
            {
                return Err(fault(format!("the key index lacks leaf {leaf}")));
            }
        }
        Ok(proved.leaves.len() as u64)
    }
}

impl Leaves for Indexed<'_> {
    fn key_at(&self, index: LeafIndex) -> Result<Field> {
        let Self(inner, tree, _, all) = *self;
        let position = index.0 >> group_level(inner.here.layouts[tree.at()].kind);
        let group = all.get(&inner.level.extent_of(tree, index)).and_then(|it| it.group(position));
        Ok(group.map_or(Field::ZERO, |leaves| leaves[index.0 as usize % leaves.len()].key))
    }

    fn is_held(&self, index: LeafIndex) -> bool {
        let Self(inner, tree, covered, _) = *self;
        covered.contains(inner.level.extent_of(tree, index).into())
    }
}
