//! Sending a layer in parts, which a server stages as they come and without hashing anything.
//!
//! A part has only what its receiver can neither work out for free nor find in its newest layers:
//! no checksum, key list or position, and of a group that was lately written only the new leaves.

use super::payload::malformed;
use super::supply::{Supply, slice_bytes};
use super::timing::{Step, Timing};
use super::transfer::{Coming, Transfer};
use super::{Content, gone};
use crate::adopt::TreeChange;
use crate::block::Block;
use crate::drafts::Draft;
use crate::view::View;
use bytes::{Buf, BufMut, Bytes};
use forkwood_sched::{self as sched, Background, Share};
use forkwood_state::layer::frame::{Frame, Part};
use forkwood_state::layer::write::TreeBody;
use forkwood_state::record::{self, group_bytes, group_leaves, group_level, leaf_bytes};
use forkwood_transfer::peers::{decode, encode};
use forkwood_trees::{Code, Field, Result, TreeId, TreeKind, TreeState};
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::{Arc, Weak};
use xxhash_rust::xxh3::xxh3_64;

/// About what a group takes with its nodes.
const GROUP_BYTES: usize = 1 << 10;
/// A group in an older layer may be on the disk only, and is quicker to send than to read.
const RECENT_BLOCKS: u32 = 32;

/// [`Content::Frame`].
#[derive(Serialize, Deserialize)]
struct Frames {
    groups_per_part: usize,
    /// For each tree, its count of keys, and how far each changed group is from the one before it.
    gaps: Vec<(usize, Vec<u64>)>,
}

fn groups_per_part(trees: &[Arc<TreeChange>], relays: usize) -> usize {
    let groups: usize = trees.iter().map(|tree| tree.frame.positions().len()).sum();
    slice_bytes(groups * GROUP_BYTES, relays) / GROUP_BYTES
}

pub(super) fn supply_frame(trees: &[Arc<TreeChange>], relays: usize) -> Supply {
    let gaps = |tree: &Arc<TreeChange>| {
        let gap = |last: &mut u64, &group: &u64| Some(group - std::mem::replace(last, group));
        (tree.key_count(), tree.frame.positions().iter().scan(0, gap).collect())
    };
    let groups_per_part = groups_per_part(trees, relays);
    Supply::of_bytes(
        encode(&Frames { groups_per_part, gaps: trees.iter().map(gaps).collect() }),
        relays,
    )
}

/// Each part is made when it is asked for. They go tree by tree.
pub(super) fn supply_parts(
    base: Weak<Block>,
    trees: &[Arc<TreeChange>],
    relays: usize,
    share: Share,
) -> Supply {
    let each = groups_per_part(trees, relays);
    let of_tree = |(tree, change): (u8, &Arc<TreeChange>)| {
        Vec::from_iter(change.frame.spans(each).map(|span| (TreeId(tree), change.clone(), span)))
    };
    let parts = Vec::from_iter((0..).zip(trees).flat_map(of_tree));
    Supply::of_slices(parts.len(), move |nth| {
        let ((tree, change, span), base) = (parts[nth].clone(), base.clone());
        let packing = Background::start(Some(share.clone()), async move {
            let (base, groups) = (base.upgrade().ok_or_else(gone)?, change.frame.positions());
            let are_recent = base.are_recent(tree, &groups[span.clone()], RECENT_BLOCKS).await?;
            Ok(pack(&change, span, base.size(tree), &are_recent))
        });
        async move { packing.wait().await }
    })
}

fn all_leaves(kind: TreeKind) -> u16 {
    u16::MAX >> (u16::BITS as usize - group_leaves(kind))
}

/// A checksum of the records; for each group a bit for every leaf that is sent; those leaves; and
/// the nodes. The other leaves are as in the parent.
fn pack(change: &TreeChange, span: Range<usize>, old_size: u64, are_recent: &[bool]) -> Bytes {
    let (kind, (records, mut sent)) = (change.kind, change.groups(span.clone()));
    let mut bytes = Vec::with_capacity(span.len() * GROUP_BYTES);
    bytes.put_u64_le(xxh3_64(&records));
    let positions = &change.frame.positions()[span.clone()];
    for ((sent, position), is_recent) in sent.iter_mut().zip(positions).zip(are_recent) {
        if position << group_level(kind) < old_size && !is_recent {
            *sent = all_leaves(kind);
        }
        bytes.put_u16_le(*sent);
    }
    for (record, sent) in records.chunks(group_bytes(kind)).zip(sent) {
        let leaves = record.chunks_exact(leaf_bytes(kind)).enumerate();
        leaves.filter(|(at, _)| sent >> at & 1 == 1).for_each(|(_, leaf)| bytes.put_slice(leaf));
    }
    change.nodes(span).for_each(|hash| bytes.put_slice(hash.as_bytes()));
    bytes.into()
}

async fn unpack(
    base: &Block,
    tree: TreeId,
    frame: &Frame,
    span: Range<usize>,
    mut bytes: &[u8],
) -> Result<Part> {
    let (kind, positions) = (base.hasher(tree).kind(), &frame.positions()[span.clone()]);
    let checksum = bytes.try_get_u64_le().map_err(|_| malformed())?;
    let sent = bytes.split_off(..2 * positions.len()).ok_or_else(malformed)?;
    let sent = Vec::from_iter(sent.as_chunks().0.iter().copied().map(u16::from_le_bytes));
    let is_known = |&at: &usize| {
        sent[at] != all_leaves(kind) && positions[at] << group_level(kind) < base.size(tree)
    };
    let known = Vec::from_iter((0..positions.len()).filter(is_known));
    let read =
        base.group_leaves(tree, &Vec::from_iter(known.iter().map(|&at| positions[at]))).await;
    let (leaves, hashes) = base.if_still_valid(read)?;

    let (width, length) = (group_leaves(kind), group_bytes(kind));
    let mut records = vec![0; positions.len() * length];
    for (at, (leaves, hashes)) in
        known.into_iter().zip(leaves.chunks(width).zip(hashes.chunks(width)))
    {
        record::encode_group(
            kind,
            positions[at],
            leaves,
            hashes,
            &mut records[at * length..][..length],
        );
    }
    for ((record, sent), &position) in records.chunks_mut(length).zip(sent).zip(positions) {
        let leaves = record.chunks_exact_mut(leaf_bytes(kind)).enumerate();
        for (_, leaf) in leaves.filter(|(at, _)| sent >> at & 1 == 1) {
            leaf.copy_from_slice(bytes.split_off(..leaf.len()).ok_or_else(malformed)?);
        }
        record::seal_group(position, record);
    }
    let nodes: usize = frame.nodes_of(span.clone()).map(<[_]>::len).sum();
    if bytes.len() != nodes * size_of::<Field>() {
        return Err(malformed());
    }
    if xxh3_64(&records) != checksum {
        let why = "this server and a publisher's differ on the groups that a block changes";
        return Err(base.forest.base.record_corruption(Code::Corrupt.because(why)));
    }
    Ok(frame.part(span, records, bytes.chunks(size_of::<Field>()).map(record::field)))
}

/// The origin's layer from `view`'s block to `trees`. It is staged while it is being proved.
pub(super) async fn fetch_layer(
    view: View,
    trees: Vec<TreeState>,
    transfer: Arc<Transfer>,
    timing: Arc<Timing>,
) -> Result<Arc<Draft>> {
    let staging = async {
        let (frames, coming) =
            (transfer.clone().fetch(Content::Frame), transfer.clone().slices(Content::Layer));
        let Frames { groups_per_part, gaps } =
            decode(&transfer.while_origin_answers(frames).await?)?;
        if groups_per_part == 0 || gaps.len() != trees.len() {
            return Err(malformed());
        }
        let frame = |(tree, (keys, gaps)): (TreeId, (usize, Vec<u64>))| {
            let (kind, old_size) = (view.block.hasher(tree).kind(), view.block.size(tree));
            let (state, groups) = (trees[tree.at()], gaps.len());
            let next = |last: &mut u64, gap: u64| {
                *last += gap;
                Some(*last)
            };
            let positions = gaps.into_iter().scan(0, next);
            sched::run_by_cost(groups, move || {
                (tree, keys, Frame::new(kind, old_size, state, positions.collect()))
            })
        };
        let frames = join_all(view.block.forest.trees().zip(gaps).map(frame)).await;
        let mut coming = transfer.while_origin_answers(coming).await?.into_iter();
        let body = |(tree, keys, frame): (TreeId, usize, Frame)| {
            let parts =
                Vec::from_iter(frame.spans(groups_per_part).map(|span| (span, coming.next())));
            let plan = frame.plan(keys);
            let body = assemble(view.block.bare.clone(), tree, frame.into(), parts);
            (
                plan,
                transfer.while_origin_answers(body).inspect(|_| timing.ended(Step::LayerFetched)),
            )
        };
        let draft = view.stage_as_made(frames.into_iter().map(body).collect()).await?;
        timing.ended(Step::LayerStaged);
        Ok(draft)
    };
    let verdict = transfer.while_origin_answers(transfer.clone().fetch(Content::Verdict));
    // Without a verdict the layer still counts once the log has its digest.
    let (draft, is_proved) = futures::try_join!(staging, async { Ok(verdict.await.is_ok()) })?;
    Ok(Arc::new(Draft { is_proved, ..draft }))
}

async fn assemble(
    base: Arc<Block>,
    tree: TreeId,
    frame: Arc<Frame>,
    parts: Vec<(Range<usize>, Option<Coming>)>,
) -> Result<TreeBody> {
    let take = |(span, coming): (Range<usize>, Option<Coming>)| {
        let (base, frame) = (base.clone(), frame.clone());
        async move {
            unpack(&base, tree, &frame, span, &coming.ok_or_else(malformed)?.bytes().await?).await
        }
    };
    let parts = sched::in_parallel(parts.into_iter().map(take).collect()).await?;
    Ok(sched::run_by_cost(frame.positions().len(), move || frame.join(parts)).await)
}
