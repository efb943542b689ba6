//! Cutting a slice from a store's layers.

use super::{Changed, Crown, Slice};
use crate::peers::SliceRequest;
use forkwood_disk::Prefetch;
use forkwood_state::base::short::TILE_LEAVES;
use forkwood_state::disk_state::DiskState;
use forkwood_state::layer::Layer;
use forkwood_state::piece::pack_leaf;
use forkwood_state::record::{Group, group_bytes, group_leaves, group_level};
use forkwood_trees::{Code, ExtentId, ExtentLevel, LeafIndex, Result, TreeId};
use itertools::Itertools;
use std::collections::BTreeMap;

/// A run ends early with the block that brings it to this many bytes of groups, or this many
/// blocks. Its receiver needs about six times the bytes in memory, and folds it in one step.
const FULL_BYTES: usize = 32 << 20;
const FULL_BLOCKS: usize = 128;

/// `BlockPruned` means that a layer of the run is gone. It blocks.
pub fn cut_slice(state: DiskState, request: &SliceRequest) -> Result<Slice> {
    let SliceRequest { level, after, to, .. } = *request;
    for block in [after, to] {
        let foreign = || format!("no run of this chain leads from block {after} to {to}");
        let header = state.final_header(block)?.filter(|_| after <= to);
        header.ok_or_else(|| Code::InvalidArgument.because(foreign()))?;
    }
    let pruned = || Code::BlockPruned.because(format!("the layer after {after} is gone"));
    if after < state.layer_set.folded {
        return Err(pruned());
    }
    let (mut run, mut at) = (Vec::new(), to);
    while at > after {
        let late = || Code::Unavailable.because(format!("layer {at} is not here yet"));
        let layer = state.layer_set.layers.get(&at).ok_or_else(late)?;
        at = layer.parent();
        run.push(layer);
    }

    let blank =
        |&extent: &ExtentId| state.base.layout(extent.tree).map(|_| (extent, Changed::default()));
    let mut extents: BTreeMap<_, _> = request.extents.iter().map(blank).try_collect()?;
    let trees = Vec::from_iter(extents.keys().map(|extent| extent.tree).dedup());
    let (mut block, mut bytes) = (after, 0);
    for layer in run.into_iter().rev().take(FULL_BLOCKS) {
        for &tree in &trees {
            let added = add_groups(state, &mut extents, level, layer, tree);
            bytes += added.inspect_err(|_| state.base.damage.lock().layers = true)?;
        }
        block = layer.number();
        if bytes >= FULL_BYTES {
            break;
        }
    }
    let paths = extents.iter_mut().try_for_each(|(&extent, changed)| {
        let stored = state.tree(state.base.layout(extent.tree)?, block)?;
        let siblings = Crown::siblings(extent, level, stored.state.size);
        changed.path = siblings.map(|at| stored.node(at)).flatten_ok().try_collect()?;
        Result::<()>::Ok(())
    });
    if state.base.top_written_to() > block {
        return Err(pruned());
    }
    paths.map_err(|error| state.base.record_corruption(error))?;
    Ok(Slice { block, trees: state.header(block)?.trees.clone(), extents })
}

/// Puts in what `layer` has for the extents of one tree, and returns its bytes.
fn add_groups(
    state: DiskState,
    extents: &mut BTreeMap<ExtentId, Changed>,
    level: ExtentLevel,
    layer: &Layer,
    tree: TreeId,
) -> Result<usize> {
    let kind = state.base.layouts[tree.at()].kind;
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
