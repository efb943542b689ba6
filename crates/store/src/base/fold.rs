//! Folding: writing the oldest layers into the base, in place.
//!
//! The layers are the journal. They are deleted only once the manifests say that they are folded,
//! and until then a fold may be repeated from the start.

use super::layout::{Layout, STRIPE_LEVEL, STRIPE_TILES};
use super::part::Part;
use super::part_fold::PartFold;
use super::records::Changes;
use super::short::Padding;
use super::{Base, PartId};
use crate::layer::Layer;
use crate::record::Masked;
use forkwood_trees::{BlockNumber, Code, Result};
use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering::Relaxed};

/// Layers folded under one sync. More of them share more of the pages that they write.
const LAYERS_A_FOLD: usize = 16;

type Layers<'a> = &'a [Arc<Layer>];

impl Base {
    /// Takes one step of folding. `layers` are canonical, oldest first, and include all after
    /// [`Base::folded`] up to the last; from now on every view must descend from the last.
    /// It blocks, is durable on return, and may be repeated.
    pub fn fold(&self, layers: Layers) -> Result<()> {
        let Some(last) = layers.last() else { return Ok(()) };
        let mut joining = self.writer.lock();
        self.top.start(last.number())?;
        self.admit(&mut joining);

        let parts: Vec<_> =
            self.held().into_iter().skip(1).chain(joining.parts.iter().cloned()).collect();
        self.fold_parts(&parts, step(layers, least_folded(&parts), self.horizon()))?;

        let elsewhere = self.holders.as_ref().map(|holders| holders.folded_by_majority(self));
        let needed = [least_folded(&parts), joining.fetching_from, elsewhere].into_iter().flatten();
        let top_step = step(layers, Some(self.folded()), needed.fold(last.number(), Ord::min));
        self.fold_parts([&self.top], top_step)
    }

    /// How far this server may fold without failing another's reads.
    fn horizon(&self) -> BlockNumber {
        self.holders.as_ref().map_or(self.started(), |holders| holders.horizon(self))
    }

    /// How many of the layers that were last given to [`Base::fold`], or will be next, wait for
    /// this server's own disk and not for other servers.
    pub fn backlog(&self, layers: Layers) -> usize {
        if self.holders.is_none() {
            return layers.len();
        }
        between(layers, least_folded(&self.held()[1..]), self.horizon()).len()
    }

    /// Folds `step` into those of `parts` that lack it. No two
    /// of them have the same id.
    fn fold_parts<'a>(
        &self,
        parts: impl IntoIterator<Item = &'a Arc<Part>>,
        step: Layers,
    ) -> Result<()> {
        let Some(last) = step.last() else { return Ok(()) };
        let behind = |part: &&Part| part.folding().folded < last.number();
        let parts: Vec<&Part> = parts.into_iter().map(Arc::as_ref).filter(behind).collect();

        if parts.is_empty() {
            return Ok(());
        }
        let folds = parts.iter().map(|part| PartFold::start(part, last.number()));
        let mut folds = folds.collect::<Result<Vec<_>>>()?;
        for layout in self.layouts.iter() {
            self.write_records(&mut folds, layout, step)?;
            if parts.iter().any(|part| part.id != PartId::TOP) {
                self.fold_keys(layout, step)?;
            }
        }
        parts.iter().try_for_each(|part| part.sync())?;
        let sizes: Vec<u64> = last.trees().map(|tree| last.size(tree)).collect();
        folds.into_iter().try_for_each(|fold| fold.finish(sizes.clone()))
    }

    /// Writes the newest version that `step` has of each of one tree's records.
    fn write_records(&self, folds: &mut [PartFold], layout: &Layout, step: Layers) -> Result<()> {
        let only_top = folds.iter().all(|fold| fold.part.id == PartId::TOP);
        let (tree, lowest) = (layout.tree, if only_top { STRIPE_LEVEL } else { 0 });
        let lacks = |part: &Part, layer: &Layer| part.folding().folded < layer.number();

        let (mut paddings, mut new_short_tiles) = (Vec::new(), Vec::new());
        for layer in step {
            let Padding { short_tiles, records } =
                Padding::of(layout.kind, layer.added(tree), &layer.positions(tree)?);
            new_short_tiles.push(short_tiles);
            let records = records.into_iter().filter(|r| r.subtree(layout.kind).level >= lowest);
            paddings.push(records.map(|r| (r, self.top.padding(layout, r))).collect::<Vec<_>>());
        }
        for fold in folds.iter_mut() {
            let part = fold.part;
            let lacking = step.iter().zip(&new_short_tiles).filter(|(layer, _)| lacks(part, layer));
            let tiles = lacking.flat_map(|(_, tiles)| tiles.iter().copied());
            fold.shorten(
                layout,
                tiles.filter(|tile| layout.part_of(tile / STRIPE_TILES) == part.id),
            );
        }

        let mut changes: Vec<_> =
            folds.iter().map(|fold| Changes::new(fold.part, layout)).collect();
        for (layer, padding) in step.iter().zip(&paddings) {
            let lacking =
                folds.iter().zip(&mut changes).filter(|(fold, _)| lacks(fold.part, layer));
            let mut lacking: BTreeMap<_, _> =
                lacking.map(|(fold, it)| (fold.part.id, it)).collect();
            let padding =
                padding.iter().map(|(record, bytes)| Ok((*record, Masked::portable(bytes))));
            for found in layer.records(tree, lowest).chain(padding) {
                let (record, bytes) = found?;
                if let Some(changes) = lacking.get_mut(&layout.locate(record).part) {
                    changes.add(record, bytes);
                }
            }
        }
        let unreadable = |record| {
            self.damaged_record(tree, record, Code::Storage.because("the disk cannot read it"));
        };
        let mut written = 0;
        for (fold, changes) in folds.iter_mut().zip(changes) {
            written += fold.write(changes, &unreadable)?;
        }
        self.written_bytes.fetch_add(written, Relaxed);
        Ok(())
    }
}

fn least_folded<'a>(parts: impl IntoIterator<Item = &'a Arc<Part>>) -> Option<BlockNumber> {
    parts.into_iter().map(|part| part.folding().folded).min()
}

/// The layers after `after`, if there is such a block, up to `to`.
fn between(layers: Layers<'_>, after: Option<BlockNumber>, to: BlockNumber) -> Layers<'_> {
    let past = |block| layers.partition_point(|layer| layer.number() <= block);
    layers.get(after.map_or(layers.len(), past)..past(to)).unwrap_or_default()
}

fn step(layers: Layers<'_>, after: Option<BlockNumber>, to: BlockNumber) -> Layers<'_> {
    between(layers, after, to).chunks(LAYERS_A_FOLD).next().unwrap_or_default()
}
