//! Sending a layer in parts, which a server stages as they come and without hashing anything.
//!
//! Each share's checker makes its part. That has only what its receiver can neither work out for
//! free nor find in its newest layers: no checksum, key list or position, and of a group that was
//! lately written only the new leaves.

use super::Content;
use super::payload::{malformed, put_index, take, take_index};
use super::supply::Supply;
use super::timing::{Step, Timing};
use super::transfer::{Coming, Transfer};
use crate::adopt::{TreeChange, Written};
use crate::block::Block;
use crate::drafts::Draft;
use crate::proof::Checked;
use crate::view::View;
use bytes::{Buf, BufMut, Bytes};
use forkwood_sched as sched;
use forkwood_state::layer::frame::{Frame, Part};
use forkwood_state::layer::write::TreeBody;
use forkwood_state::record::{self, group_bytes, group_leaves, group_level, leaf_bytes};
use forkwood_transfer::peers::{decode, encode};
use forkwood_trees::{Code, Field, Result, TreeId, TreeKind, TreeState};
use futures::channel::mpsc;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use std::sync::Arc;
use std::time::Duration;

/// A group in an older layer may be on the disk only, and is quicker to send than to read.
const RECENT_BLOCKS: u32 = 32;
/// A layer gives way to what validators need for at most this long.
const GIVING_WAY: Duration = Duration::from_millis(250);

/// [`Content::Frame`]: for each tree, its count of keys, and how far each changed group is from the
/// one before it.
type Gaps = Vec<(usize, Vec<u64>)>;

pub(super) fn supply_frame(trees: &[Arc<TreeChange>], relays: usize) -> Supply {
    let gaps = |tree: &Arc<TreeChange>| {
        let gap = |last: &mut u64, &group: &u64| Some(group - std::mem::replace(last, group));
        (tree.key_count(), tree.frame.positions().iter().scan(0, gap).collect())
    };
    Supply::of_bytes(encode(&trees.iter().map(gaps).collect::<Gaps>()), relays)
}

fn all_leaves(kind: TreeKind) -> u16 {
    u16::MAX >> (u16::BITS as usize - group_leaves(kind))
}

/// For each claim that has any: its tree, its first group, how many, and their digest; for each group
/// a bit for every leaf that is sent; those leaves; and the nodes. The rest are as in the parent.
pub(super) async fn pack(base: &Block, claims: &[Checked]) -> Result<Bytes> {
    let most = |it: &Checked| 32 + it.groups.len() + size_of_val(&it.nodes[..]);
    let mut bytes = Vec::with_capacity(claims.iter().map(most).sum());
    for checked in claims.iter().filter(|it| !it.positions.is_empty()) {
        let Checked { tree, positions, groups, written, .. } = checked;
        let (kind, old_size) = (base.hasher(*tree).kind(), base.size(*tree));
        let are_recent = base.are_recent(*tree, positions, RECENT_BLOCKS).await?;
        bytes.put_u8(tree.0);
        put_index(&mut bytes, positions[0]);
        bytes.put_u32_le(positions.len() as u32);
        bytes.put_u64_le(checked.digests.records);
        let mut sent = written.clone();
        for ((sent, position), is_recent) in sent.iter_mut().zip(positions).zip(are_recent) {
            if position << group_level(kind) < old_size && !is_recent {
                *sent = all_leaves(kind);
            }
            bytes.put_u16_le(*sent);
        }
        for (record, sent) in groups.chunks(group_bytes(kind)).zip(sent) {
            let leaves = record.chunks_exact(leaf_bytes(kind)).enumerate();
            leaves.filter(|(at, _)| sent >> at & 1 == 1).for_each(|(_, it)| bytes.put_slice(it));
        }
        checked.nodes.iter().for_each(|hash| bytes.put_slice(hash.as_bytes()));
    }
    Ok(bytes.into())
}

/// Takes one claim's part off the front of `bytes`.
async fn unpack(base: &Block, frames: &[Frame], bytes: &mut &[u8]) -> Result<(TreeId, Part)> {
    let mut take_head = || {
        let tree = TreeId(bytes.try_get_u8().ok()?);
        let start = frames.get(tree.at())?.positions().binary_search(&take_index(bytes)?).ok()?;
        let (count, digest) = (bytes.try_get_u32_le().ok()? as usize, bytes.try_get_u64_le().ok()?);
        (1..=frames[tree.at()].positions().len() - start).contains(&count).then_some(())?;
        let sent = take(bytes, 2 * count)?.as_chunks().0.iter().copied().map(u16::from_le_bytes);
        Some((tree, start..start + count, digest, Vec::from_iter(sent)))
    };
    let (tree, span, digest, sent) = take_head().ok_or_else(malformed)?;
    let (kind, frame) = (base.hasher(tree).kind(), &frames[tree.at()]);
    let positions = &frame.positions()[span.clone()];
    let is_known = |&at: &usize| {
        sent[at] != all_leaves(kind) && positions[at] << group_level(kind) < base.size(tree)
    };
    let known = Vec::from_iter((0..positions.len()).filter(is_known));
    let read =
        base.group_leaves(tree, &Vec::from_iter(known.iter().map(|&at| positions[at]))).await;
    let (leaves, hashes) = base.if_still_valid(read)?;

    let (width, length) = (group_leaves(kind), group_bytes(kind));
    let mut records = vec![0; positions.len() * length];
    for (at, old) in known.into_iter().zip(leaves.chunks(width).zip(hashes.chunks(width))) {
        let record = &mut records[at * length..][..length];
        record::encode_group(kind, positions[at], old.0, old.1, record);
    }
    for ((record, sent), &position) in records.chunks_mut(length).zip(sent).zip(positions) {
        let leaves = record.chunks_exact_mut(leaf_bytes(kind)).enumerate();
        for (_, leaf) in leaves.filter(|(at, _)| sent >> at & 1 == 1) {
            leaf.copy_from_slice(take(bytes, leaf.len()).ok_or_else(malformed)?);
        }
        record::seal_group(position, record);
    }
    let nodes: usize = frame.paths_of(span.clone()).map(<[_]>::len).sum();
    let nodes = take(bytes, nodes * size_of::<Field>()).ok_or_else(malformed)?;
    let part = frame.part(span, records, nodes.chunks(size_of::<Field>()).map(record::field));
    if part.digest != digest {
        let why = "this server and a block's checker differ on the records that it changes";
        return Err(base.forest.base.record_corruption(Code::Corrupt.because(why)));
    }
    Ok((tree, part))
}

/// The layer from `view`'s block to `trees`, staged. It is not asked for until `urgent` has come.
pub(super) async fn fetch_layer(
    view: View,
    trees: Vec<TreeState>,
    transfer: Arc<Transfer>,
    urgent: impl Future<Output = ()>,
    timing: Arc<Timing>,
) -> Result<Arc<Draft>> {
    let asking = async {
        sched::timeout(GIVING_WAY, urgent).await;
        Ok(transfer.clone().shares(Content::Layer))
    };
    let framing = transfer.while_origin_answers(fetch_frames(&view.block, &trees, &transfer));
    let (coming, (keys, frames)) = futures::try_join!(asking, framing)?;
    let frames = Arc::new(frames);
    let (arrived, parts): (Vec<_>, Vec<_>) = frames.iter().map(|_| mpsc::unbounded()).unzip();
    let receive = |coming: Coming| {
        let (base, frames, arrived) = (view.block.bare.clone(), frames.clone(), arrived.clone());
        async move {
            let bytes = coming.bytes().await?;
            sched::on_another_core(async move {
                let mut bytes = &bytes[..];
                while !bytes.is_empty() {
                    let (tree, part) = unpack(&base, &frames, &mut bytes).await?;
                    arrived[tree.at()].unbounded_send(part).map_err(|_| malformed())?;
                }
                Ok(())
            })
            .await
        }
    };
    let receiving =
        FuturesUnordered::from_iter(coming.into_iter().map(receive)).try_collect::<()>();
    let receiving = transfer.while_origin_answers(receiving);
    drop(arrived);
    let (plans, mut parts) =
        (frames.iter().zip(keys).map(|(it, keys)| it.plan(keys)), parts.into_iter());
    let assemble = |tree, written| {
        assemble(frames.clone(), tree, parts.next().expect("each tree has a frame"), written)
    };
    let (draft, ()) = futures::try_join!(
        view.stage_as_made(plans.collect(), assemble),
        receiving.inspect(|_| timing.ended(Step::LayerFetched))
    )?;
    timing.ended(Step::LayerStaged);
    Ok(Arc::new(Draft { is_proved: true, is_confirmed: true.into(), ..draft }))
}

/// Returns as soon as the tree has all its groups.
async fn assemble(
    frames: Arc<Vec<Frame>>,
    tree: TreeId,
    mut coming: mpsc::UnboundedReceiver<Part>,
    written: Written,
) -> Result<TreeBody> {
    let (all, mut parts, mut groups) = (frames[tree.at()].positions().len(), Vec::new(), 0);
    while groups < all {
        let part = coming.next().await.ok_or_else(malformed)?;
        written.add(&part);
        groups += part.span.len();
        parts.push(part);
    }
    sched::run_by_cost(all, move || frames[tree.at()].join(parts).ok_or_else(malformed)).await
}

/// For each tree, its count of keys and its frame.
async fn fetch_frames(
    base: &Block,
    trees: &[TreeState],
    transfer: &Arc<Transfer>,
) -> Result<(Vec<usize>, Vec<Frame>)> {
    let gaps: Gaps = decode(&transfer.clone().fetch(Content::Frame).await?)?;
    if gaps.len() != trees.len() {
        return Err(malformed());
    }
    let frame = |(tree, (keys, gaps)): (TreeId, (usize, Vec<u64>))| {
        let (kind, old_size, state) = (base.hasher(tree).kind(), base.size(tree), trees[tree.at()]);
        sched::run_by_cost(gaps.len(), move || {
            let next = |last: &mut u64, gap: u64| {
                *last += gap;
                Some(*last)
            };
            (keys, Frame::new(kind, old_size, state, gaps.into_iter().scan(0, next).collect()))
        })
    };
    Ok(join_all(base.forest.trees().zip(gaps).map(frame)).await.into_iter().unzip())
}
