//! Checking a stopped holder: every hash against its crowns' roots, and its indexes both ways.

use crate::answering::leaves_of;
use crate::copies::ExtentCopy;
use crate::{Holder, Inner};
use forkwood_disk::Disk;
use forkwood_state::base::layout::{STRIPE_LEVEL, groups_of};
use forkwood_state::base::parts::PartSet;
use forkwood_state::keys::Leaves;
use forkwood_state::layer::Layer;
use forkwood_state::options::Options;
use forkwood_state::piece::Piece;
use forkwood_state::record::{Group, Record, group_level};
use forkwood_state::verify::first_unindexed;
use forkwood_transfer::slice::Crown;
use forkwood_trees::{
    BlockNumber, Code, ExtentId, Field, Leaf, LeafIndex, Result, TreeId, TreeState,
};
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

/// A copy as it is once any fold that is under way has been finished.
struct Finished<'a> {
    inner: &'a Inner,
    copy: &'a ExtentCopy,
    crown: &'a Crown,
    /// The layer of that fold, and the positions of its groups in this tree.
    coming: Option<(&'a Layer, Vec<u64>)>,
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
        let (journal, copies) = (inner.work.lock().take(), inner.copies(|_| true));
        let layer = journal.as_ref().map(|journal| journal.layer()).transpose()?;
        let mut all = BTreeMap::new();
        for copy in &copies {
            let next = journal.as_ref().and_then(|journal| journal.crown_for(copy));
            let coming = layer.as_ref().filter(|_| next.is_some());
            let coming = coming.map(|it| it.positions(copy.extent.tree).map(|groups| (it, groups)));
            if let Some(crown) = next.or(copy.crown.as_deref()) {
                all.insert(
                    copy.extent,
                    Finished { inner, copy, crown, coming: coming.transpose()? },
                );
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
    fn group(&self, position: u64) -> Option<Vec<Leaf>> {
        let layout = &self.inner.here.layouts[self.copy.extent.tree.at()];
        if let Some((layer, positions)) = &self.coming
            && let Ok(ordinal) = positions.binary_search(&position)
        {
            return layer.group(layout.tree, ordinal as u32, position).ok().map(leaves_of(layout));
        }
        match Record::Group(position).is_stored(layout.kind, self.copy.part.size(layout.tree)) {
            true => self.inner.stored_group(self.copy, layout, position),
            false => Some(leaves_of(layout)(Group::empty(layout.kind))),
        }
    }

    /// Returns the number of its leaves.
    fn verify_stripe(&self, stripe: u64) -> Result<u64> {
        let Self { inner, copy, crown, .. } = *self;
        let (tree, here) = (copy.extent.tree, &inner.here);
        let (layout, piece) = (&here.layouts[tree.at()], Piece::stripe(tree, stripe));
        let fault =
            |what: String| Code::Corrupt.because(format!("{}, {piece}: {what}", copy.extent));
        let content = inner.content_under(copy, crown, piece, |position| self.group(position));
        let proved = content.and_then(|content| content.prove(&here.hashers[tree.at()]));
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
