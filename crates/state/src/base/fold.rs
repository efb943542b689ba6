//! Folding: writing the oldest layers into the base, in place.
//!
//! The layers are the journal. They are deleted only once the manifests say that they are folded,
//! and until then a fold may be repeated from the start.

use super::layout::{Layout, STRIPE_LEAVES, STRIPE_LEVEL, STRIPE_TILES};
use super::part::Part;
use super::part_fold::PartFold;
use super::records::Changes;
use super::short::Padding;
use super::{Base, HeldParts, PartId, Record};
use crate::layer::{Layer, Sweep};
use crate::record::Mask;
use forkwood_sched::sync_together;
use forkwood_trees::{BlockNumber, Code, Result};
use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

/// The top's changes, and the new keys, are gathered in memory for this many layers at a time.
const LAYERS_GATHERED: usize = 16;
/// A run of this many stripes of a part ends at the edge of a page in each of its files.
const ALIGNED_STRIPES: u64 = 8;
/// Records gathered before they are written: about a thousand pages, or 20 ms.
const RECORDS_PER_PIECE: usize = 8192;

type Layers<'a> = &'a [Arc<Layer>];
/// A fold's changes for each part, with the last block that the part has already.
type ChangesByPart<'a> = BTreeMap<PartId, (BlockNumber, Changes<'a>)>;

/// Called between the pieces of a fold, with the share of it that is done. It may sleep, and its
/// error ends the fold.
pub(crate) type Throttle<'a> = &'a mut dyn FnMut(f64) -> Result<()>;

/// How far one step has come, in the layers' changed groups.
struct Progress<'a> {
    done: usize,
    total: usize,
    throttle: Throttle<'a>,
}

impl Progress<'_> {
    fn give_way(&mut self) -> Result<()> {
        (self.throttle)(self.done as f64 / self.total.max(1) as f64)
    }
}

/// What one layer has yet to give to a fold of one tree.
struct LayerRecords<'a> {
    block: BlockNumber,
    stored: Sweep<'a>,
    /// The records of padding, which a layer leaves out, with their first leaves. The leftmost is
    /// last.
    padding: Vec<(u64, Record)>,
    /// The tiles that the layer's padding makes short.
    short_tiles: Vec<u64>,
}

impl<'a> LayerRecords<'a> {
    fn new(layer: &'a Layer, layout: &Layout, levels: Range<u8>) -> Result<Self> {
        let (tree, kind) = (layout.tree, layout.kind);
        let Padding { short_tiles, records } =
            Padding::of(kind, layer.added(tree), &layer.positions(tree)?);
        let within = records.into_iter().filter(|it| levels.contains(&it.subtree(kind).level));
        let mut padding: Vec<_> = within.map(|it| (it.subtree(kind).first_leaf(), it)).collect();
        padding.sort_unstable_by_key(|(first_leaf, _)| Reverse(*first_leaf));
        Ok(Self { block: layer.number(), stored: layer.sweep(tree, levels)?, padding, short_tiles })
    }

    /// The first leaf of its leftmost record.
    fn next_leaf(&self) -> Option<u64> {
        let padding = self.padding.last().map(|(first_leaf, _)| *first_leaf);
        self.stored.next_leaf().into_iter().chain(padding).min()
    }
}

impl Base {
    /// Layers folded under one sync. More of them share more of the pages that they write.
    pub const MAX_LAYERS_PER_FOLD: usize = 128;

    /// Takes one step of folding. `layers` are canonical, oldest first, and include all after
    /// [`Base::folded`] up to the last; from now on every view must descend from the last.
    /// It blocks, is durable on return, and may be repeated.
    pub fn fold(&self, layers: Layers) -> Result<()> {
        self.fold_throttled(layers, &mut |_| Ok(()))
    }

    /// [`Base::fold`], which lets other work go first whenever `throttle` says so.
    pub fn fold_throttled(&self, layers: Layers, throttle: Throttle) -> Result<()> {
        let Some(last) = layers.last() else { return Ok(()) };
        let _writer = self.writer.lock();
        // After a restart too, holders need slices of the blocks before `last`.
        let save_written_to =
            || self.top.set_written_to(self.floor().map(|_| self.top_written_to()));
        save_written_to()?;
        self.top.start(last)?;

        let parts = self.held().split_off(1);
        let due = between(layers, least_folded(&parts), self.horizon());
        let step = &due[..due.len().min(Self::MAX_LAYERS_PER_FOLD)];
        let later = between(layers, step.last().map(|layer| layer.number()), last.number());
        self.fold_parts(&parts, step, later, throttle)?;

        let elsewhere = self.own_floor().map(|floor| floor.drop_to.min(floor.fold_to));
        let needed = [least_folded(&parts), elsewhere].into_iter().flatten();
        let due = between(layers, Some(self.folded()), needed.fold(last.number(), Ord::min));
        for step in due[..due.len().min(Self::MAX_LAYERS_PER_FOLD)].chunks(LAYERS_GATHERED) {
            self.top_written_to.fetch_max(step.last().map_or(0, |it| it.number().0), SeqCst);
            save_written_to()?;
            self.fold_parts([&self.top], step, &[], &mut |_| Ok(()))?;
        }
        Ok(())
    }

    /// How far this server may fold without failing another's reads.
    fn horizon(&self) -> BlockNumber {
        self.own_floor().map_or(self.started(), |floor| floor.fold_to.min(self.started()))
    }

    /// Whether other servers have a say in how far it folds.
    pub fn waits_for_others(&self) -> bool {
        self.floor().is_some()
    }

    /// How many of the layers that were last given to [`Base::fold`], or will be next, wait for
    /// this server's own disk and not for other servers.
    pub fn backlog(&self, layers: Layers) -> usize {
        if !self.waits_for_others() {
            return layers.len();
        }
        between(layers, least_folded(&self.held()[1..]), self.horizon()).len()
    }

    /// The block after which the [`Base::backlog`] begins.
    pub fn folded_here(&self) -> BlockNumber {
        let of_parts = least_folded(&self.held()[1..]).filter(|_| self.waits_for_others());
        of_parts.unwrap_or_else(|| self.folded())
    }
}

impl HeldParts {
    /// Folds a layer into parts that have folded its parent, whether they are read here or not.
    pub fn fold_into(&self, parts: &[Arc<Part>], layer: &Arc<Layer>) -> Result<()> {
        let _writer = self.writer.lock();
        // A part that was fetched at this very block has nothing to fold, but learns its state.
        sync_together(parts, |part| part.start(layer))?;
        self.fold_parts(parts, std::slice::from_ref(layer), &[], &mut |_| Ok(()))
    }

    /// Folds `step` into those of `parts` that lack it. No two of them have the same id.
    fn fold_parts<'a>(
        &self,
        parts: impl IntoIterator<Item = &'a Arc<Part>>,
        step: Layers,
        later: Layers,
        throttle: Throttle,
    ) -> Result<()> {
        let Some(last) = step.last() else { return Ok(()) };
        let behind = |part: &&Part| part.folding().folded < last.number();
        let parts: Vec<&Part> = parts.into_iter().map(Arc::as_ref).filter(behind).collect();

        if parts.is_empty() {
            return Ok(());
        }
        sync_together(&parts, |part| part.start(last))?;
        let mut folds = Vec::from_iter(parts.iter().map(|part| PartFold::new(part, last.number())));
        let groups =
            step.iter().flat_map(|layer| layer.trees().map(|tree| layer.group_count(tree)));
        let mut progress = Progress { done: 0, total: groups.sum(), throttle };
        for layout in self.layouts.iter() {
            let of_tree = folds.iter_mut().filter(|fold| fold.part.id.has_tree(layout.tree));
            let mut of_tree = Vec::from_iter(of_tree);
            if of_tree.is_empty() {
                continue;
            }
            self.write_records(&mut of_tree, layout, step, &mut progress)?;
            // A part that is not read yet has no keys in the index, and must not move its block.
            if of_tree.iter().any(|fold| self.parts.load().ids.contains(fold.part.id)) {
                for layers in step.chunks(LAYERS_GATHERED) {
                    self.fold_keys(layout, layers, later, &mut || progress.give_way())?;
                }
                self.index(layout.tree).map_or(Ok(()), |index| index.keys.sync())?;
            }
        }
        sync_together(&parts, |part| part.sync())?;
        let sizes: Vec<u64> = last.trees().map(|tree| last.size(tree)).collect();
        sync_together(&folds, |fold| fold.finish(sizes.clone()))
    }

    /// Writes the newest version that `step` has of each of one tree's records, from left to right.
    fn write_records<'a>(
        &self,
        folds: &mut [&mut PartFold<'a>],
        layout: &'a Layout,
        step: Layers<'a>,
        progress: &mut Progress,
    ) -> Result<()> {
        let (levels, stretch_leaves) = if folds.iter().all(|fold| fold.part.id == PartId::TOP) {
            (STRIPE_LEVEL..u8::MAX, u64::MAX)
        } else {
            (0..STRIPE_LEVEL, ALIGNED_STRIPES * STRIPE_LEAVES * layout.cut.stride())
        };
        let read = |layer: &'a Arc<Layer>| LayerRecords::new(layer, layout, levels.clone());
        let mut sources = step.iter().map(read).collect::<Result<Vec<_>>>()?;
        let any_part = folds[0].part;
        for fold in folds.iter_mut() {
            let part = fold.part;
            let lacking = sources.iter().filter(|source| part.folding().folded < source.block);
            let tiles = lacking.flat_map(|source| source.short_tiles.iter().copied());
            let is_here = |tile: &u64| layout.part_of(tile / STRIPE_TILES) == part.id;
            fold.shorten(layout, tiles.filter(is_here));
        }

        let of_part = |fold: &&mut PartFold<'a>| {
            (fold.part.id, (fold.part.folding().folded, Changes::new(fold.part, layout)))
        };
        let mut changes: ChangesByPart = folds.iter().map(of_part).collect();
        for source in &mut sources {
            source.padding.retain(|(_, record)| changes.contains_key(&layout.locate(*record).part));
        }
        let mut gathered = 0;
        while let Some(leaf) = sources.iter().filter_map(LayerRecords::next_leaf).min() {
            let end = (leaf + 1).next_multiple_of(stretch_leaves);
            for LayerRecords { block, stored, padding, .. } in &mut sources {
                let mut add = |record, bytes: Cow<'a, [u8]>, mask| {
                    gathered += 1;
                    if let Some((folded, changes)) = changes.get_mut(&layout.locate(record).part)
                        && *folded < *block
                    {
                        changes.add(record, bytes, mask);
                    }
                };
                progress.done +=
                    stored.take_before(end, |record, it| add(record, it.bytes.into(), it.mask))?;
                while let Some((_, record)) = padding.pop_if(|(first_leaf, _)| *first_leaf < end) {
                    add(record, any_part.padding(layout, record).into(), Mask::NONE);
                }
            }
            if gathered >= RECORDS_PER_PIECE {
                gathered = 0;
                self.write_piece(folds, &mut changes)?;
                progress.give_way()?;
            }
        }
        self.write_piece(folds, &mut changes)
    }

    fn write_piece(&self, folds: &mut [&mut PartFold], changes: &mut ChangesByPart) -> Result<()> {
        for fold in folds {
            let (_, changes) = changes.get_mut(&fold.part.id).expect("each fold has its changes");
            let tree = changes.layout.tree;
            let unreadable = |record| {
                self.damaged_record(tree, record, Code::Storage.because("the disk cannot read it"));
            };
            self.written_bytes.fetch_add(fold.write(changes, &unreadable)?, Relaxed);
        }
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
