//! Cutting a slice from a store's layers.

use super::{Changed, Crown, Slice};
use crate::base::short::TILE_LEAVES;
use crate::layer::Layer;
use crate::peers::SliceRequest;
use crate::piece::pack_leaf;
use crate::record::{Group, group_bytes, group_leaves, group_level};
use crate::stored::StoredState;
use forkwood_disk::Prefetch;
use forkwood_trees::{BlockNumber, Code, ExtentId, ExtentLevel, Header, LeafIndex, Result, TreeId};
use itertools::Itertools;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A run ends early with the block that brings it to this many bytes of groups, or this many
/// blocks. Its receiver needs about six times the bytes in memory, and folds it in one step.
const FULL_BYTES: usize = 32 << 20;
const FULL_BLOCKS: usize = 128;

impl StoredState<'_> {
    /// The header of a block that has left the window or is its oldest, unless it was dropped. A
    /// later block is `Unavailable` if it is canonical, and else `BlockNotFound`.
    pub fn final_header(self, block: BlockNumber) -> Result<Option<Arc<Header>>> {
        let chain = self.chain.read();
        let header = chain.if_canonical(block)?.ok();
        if block > chain.oldest().number {
            let message = format!("this server's window has not reached block {block}");
            return Err(header.map_or(Code::BlockNotFound, |_| Code::Unavailable).because(message));
        }
        Ok(header)
    }

    /// `BlockPruned` means that a layer of the run is gone. It blocks.
    pub fn cut_slice(self, request: &SliceRequest) -> Result<Slice> {
        let SliceRequest { level, after, to, .. } = *request;
        for block in [after, to] {
            let foreign = || format!("no run of this chain leads from block {after} to {to}");
            let header = self.final_header(block)?.filter(|_| after <= to);
            header.ok_or_else(|| Code::InvalidArgument.because(foreign()))?;
        }
        let pruned = || Code::BlockPruned.because(format!("the layer after {after} is gone"));
        if after < self.layer_set.folded {
            return Err(pruned());
        }
        let (mut run, mut at) = (Vec::new(), to);
        while at > after {
            let late = || Code::Unavailable.because(format!("layer {at} is not here yet"));
            let layer = self.layer_set.layers.get(&at).ok_or_else(late)?;
            at = layer.parent();
            run.push(layer);
        }

        let blank = |&extent: &ExtentId| {
            self.base.layout(extent.tree).map(|_| (extent, Changed::default()))
        };
        let mut extents: BTreeMap<_, _> = request.extents.iter().map(blank).try_collect()?;
        let trees = Vec::from_iter(extents.keys().map(|extent| extent.tree).dedup());
        let (mut block, mut bytes) = (after, 0);
        for layer in run.into_iter().rev().take(FULL_BLOCKS) {
            for &tree in &trees {
                let added = self.add_groups(&mut extents, level, layer, tree);
                bytes += added.inspect_err(|_| self.base.damage.lock().layers = true)?;
            }
            block = layer.number();
            if bytes >= FULL_BYTES {
                break;
            }
        }
        let paths = extents.iter_mut().try_for_each(|(&extent, changed)| {
            let stored = self.stored(self.base.layout(extent.tree)?, block)?;
            let siblings = Crown::siblings(extent, level, stored.state.size);
            changed.path = siblings.map(|at| stored.node(at)).flatten_ok().try_collect()?;
            Result::<()>::Ok(())
        });
        if self.base.top_written_to() > block {
            return Err(pruned());
        }
        paths?;
        Ok(Slice { block, trees: self.header(block)?.trees.clone(), extents })
    }

    /// Puts in what `layer` has for the extents of one tree, and returns its bytes.
    fn add_groups(
        self,
        extents: &mut BTreeMap<ExtentId, Changed>,
        level: ExtentLevel,
        layer: &Layer,
        tree: TreeId,
    ) -> Result<usize> {
        let kind = self.base.layouts[tree.at()].kind;
        let extent_of = |group: u64| level.extent_of(tree, LeafIndex(group << group_level(kind)));
        let mut wanted = Vec::from_iter(layer.positions(tree)?.into_iter().zip(0..));
        wanted.retain(|&(position, _)| extents.contains_key(&extent_of(position)));
        let mut prefetch = Prefetch::new();
        wanted.iter().for_each(|&(_, ordinal)| layer.want_group(&mut prefetch, tree, ordinal));
        prefetch.wait_blocking()?;

        let (mut bytes, mut packed) = (0, Vec::with_capacity(group_bytes(kind)));
        let mut put = |position: u64, group: Group| {
            if let Some(changed) = extents.get_mut(&extent_of(position)) {
                packed.clear();
                (0..group_leaves(kind) as u64)
                    .for_each(|at| pack_leaf(Some(&group.leaf(at)), kind, &mut packed));
                changed.groups.insert(position, packed.clone().into());
                bytes += packed.len();
            }
        };
        // A tile that two blocks have filled is never short. With its last group in the slice it
        // stays so in a run that has both, and the files do not depend on where runs end.
        let added = layer.added(tree);
        let tile_end = added.start.next_multiple_of(TILE_LEAVES);
        if added.start < tile_end && tile_end <= added.end {
            put((tile_end - 1) >> group_level(kind), Group::empty(kind));
        }
        for (position, ordinal) in wanted {
            put(position, layer.group(tree, ordinal, position)?);
        }
        Ok(bytes)
    }
}
