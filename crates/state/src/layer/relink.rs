//! Comparing a layer's links with those that follow from its body, and mending them.
//!
//! A link's checksum does not say which body of an earlier block its ordinals count in. Up to 0.5.0
//! a squash could give servers different bodies, so one from a peer may move the nodes of a map.
//! Each later layer then has links to the wrong nodes, and newer ones inherit what those lead to.

use super::files::LayerFiles;
use super::links::{NodePointer, RECORD_BYTES};
use super::{Layer, set::LayerSet};
use forkwood_trees::{Code, Result, TreeId, TreeKind};
use itertools::Itertools;
use rayon::prelude::*;
use std::sync::Arc;

/// How a stored link differs from the one that is worked out now.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Damaged,
    /// It is sound, and leads elsewhere.
    Astray,
    /// It says that a folded subtree is all padding. That may well be so, but only the base can tell.
    Unconfirmed,
}

/// A link's fault, its place in the file, and the record that belongs there.
type Mend = (Fault, usize, [u8; RECORD_BYTES]);

impl Layer {
    /// Fails if a link is damaged, or is not the one that the earlier layers' links give.
    pub fn verify_links(&self, layer_set: &LayerSet) -> Result<()> {
        self.check_all_links()?;
        self.trees().try_for_each(|tree| self.check_none_is_astray(&self.mends(tree, layer_set)?))
    }

    fn check_none_is_astray(&self, mends: &[Mend]) -> Result<()> {
        if mends.iter().all(|(fault, ..)| *fault != Fault::Astray) {
            return Ok(());
        }
        Err(Code::Corrupt.because(format!("a link in layer {} leads to a wrong node", self.number)))
    }

    fn mends(&self, tree: TreeId, layer_set: &LayerSet) -> Result<Vec<Mend>> {
        let (section, derived) = (&self.sections[tree.at()], self.derive_links(tree, layer_set)?);
        let resolve = |place: NodePointer| match place.serial <= layer_set.folded.serial() {
            true if place != NodePointer::EMPTY => NodePointer::BASE,
            _ => place,
        };
        let mut mends = Vec::new();
        for (nth, record) in (0..).zip(derived.as_chunks().0) {
            if self.record(section.links, nth, RECORD_BYTES) == record {
                continue;
            }
            let ordinal = section.counts.groups + nth;
            let right = self.decode_children(tree, ordinal, record)?.map(resolve);
            let is_possible = |(stored, right)| {
                stored == right || (stored, right) == (NodePointer::EMPTY, NodePointer::BASE)
            };
            let fault = match self.children(tree, ordinal).map(|stored| stored.map(resolve)) {
                Ok(stored) if stored == right => continue,
                Ok(stored) if stored.into_iter().zip(right).all(is_possible) => Fault::Unconfirmed,
                Ok(_) => Fault::Astray,
                Err(_) => Fault::Damaged,
            };
            mends.push((fault, section.links + nth as usize * RECORD_BYTES, *record));
        }
        Ok(mends)
    }

    fn maps(&self) -> impl Iterator<Item = TreeId> {
        self.trees().filter(|tree| self.sections[tree.at()].counts.kind == TreeKind::IndexedMap)
    }
}

impl LayerFiles {
    /// Mends a layer's links in place, given that those of the earlier layers are right. Returns
    /// whether any was wrong. The others stay, since readers are using them. It blocks.
    pub fn relink(&self, layer: &Layer, layer_set: &LayerSet) -> Result<bool> {
        let mends = layer.trees().map(|tree| layer.mends(tree, layer_set)).flatten_ok();
        let mends = mends.filter_ok(|(fault, ..)| *fault != Fault::Unconfirmed);
        self.mend(layer, mends.try_collect()?)
    }

    /// What a start does before anything follows a link: it mends those of every map. On a disk that
    /// is only read, it mends copies in memory of the layers that have one astray. It blocks.
    pub fn relink_maps(&self, layer_set: &mut LayerSet) -> Result<()> {
        let mends = |layer: &Layer, layer_set: &LayerSet| -> Result<Vec<Mend>> {
            layer.maps().map(|tree| layer.mends(tree, layer_set)).flatten_ok().collect()
        };
        let mut layers = Vec::from_iter(layer_set.layers.values().cloned());
        layers.sort_by_key(|layer| layer.number());
        let is_right = |layer: &Layer| mends(layer, layer_set).is_ok_and(|it| it.is_empty());
        let first = layers.par_iter().position_first(|layer| !is_right(layer));
        for layer in &layers[first.unwrap_or(layers.len())..] {
            let mends = mends(layer, layer_set);
            if !self.is_read_only() {
                self.mend(layer, mends?)?;
                continue;
            }
            // What cannot be worked out lies behind a damaged link, which no read passes either.
            let mends = mends.unwrap_or_default();
            if layer.check_none_is_astray(&mends).is_err() {
                let mut bytes = layer.bytes.to_vec();
                for (_, offset, record) in mends {
                    bytes[offset..][..RECORD_BYTES].copy_from_slice(&record);
                }
                layer_set.layers.insert(layer.number(), Arc::new(Layer::parse(bytes.into())?));
            }
        }
        Ok(())
    }

    fn mend(&self, layer: &Layer, mends: Vec<Mend>) -> Result<bool> {
        if !mends.is_empty() {
            self.overwrite(layer, mends.iter().map(|(_, offset, record)| (*offset, &record[..])))?;
        }
        let links = mends.iter().filter(|(fault, ..)| *fault != Fault::Unconfirmed).count();
        if links > 0 {
            tracing::warn!(block = %layer.number(), links, "worked out a layer's wrong links again");
        }
        Ok(links > 0)
    }
}
