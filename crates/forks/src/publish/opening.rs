//! The *opening* of a block: the groups and siblings of its base that its steps touch, in the
//! block's own order, for the servers that hash it.
//!
//! It comes in *stages*, each three times all before it. A server runs each stage as it comes, on a
//! segment of its own, and its validators follow that while the next is on its way. What they hash on
//! one serves on all. The origin hashes every slice to the base's root before it sends it.

use super::payload::{decode_proof, encode_proof, malformed};
use super::supply::Supply;
use super::transfer::Coming;
use super::{Publication, gone};
use crate::block::{Block, Groups, Nodes, PartialTree};
use crate::forest::coming_leaves::LowLeaves;
use crate::trail::{Change, Cursor, Effect, StepList, TrailedBlock};
use crate::view::{decode_steps, encode_steps_in};
use bytes::{BufMut, Bytes};
use forkwood_sched::{self as sched, Background, Share};
use forkwood_state::base::layout::STRIPE_LEVEL;
use forkwood_trees::{Code, Result, TreeId};
use futures::FutureExt;
use futures::future::join_all;
use rustc_hash::FxHashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use tokio::sync::oneshot;

/// In old leaves. A validator takes about 40 ms for these, in which the next stage comes.
const FIRST_STAGE: usize = 384;
/// The origin proves four to five times as fast as a validator walks.
const GROWTH: usize = 3;
/// A tree with few changes may have them all at the block's start.
const MIN_CHANGES_PER_TREE: usize = 128;
/// Fewer leave vector lanes empty, and the most are 400 KB.
const GROUPS_PER_SLICE: RangeInclusive<usize> = 64..=512;
/// So that a stage is made on every core, and spread by several relays.
const SLICES_PER_STAGE: usize = 8;
/// What a slice starts with, in place of a tree, if it ends a stage.
const STEPS: u8 = u8::MAX;

enum Slice {
    /// The groups of one tree that no earlier stage has, or the next of them.
    Groups(TreeId, Vec<u64>),
    /// Ends any stage but the last, with each tree's steps up to this count.
    Steps(Vec<u32>),
}

/// The opening of the published `ends`. With `starts` it has only what the steps from those counts
/// on touch, as one stage.
pub(super) async fn supply(
    base: Arc<TrailedBlock>,
    ends: Vec<Cursor>,
    starts: Option<Vec<u32>>,
    share: Share,
) -> Supply {
    let slices = match starts {
        None => in_stages(&base, &ends).await,
        Some(starts) => {
            let touched =
                ends.iter().zip(starts).map(|(end, it)| end.groups_touched_from(&base, it));
            cut(join_all(touched).await)
        }
    };
    let (ends, mut made) = (Arc::new(ends), Vec::new());
    let make = |slice| {
        let (base, ends, (has_made, bytes)) = (base.clone(), ends.clone(), oneshot::channel());
        made.push(bytes.shared());
        async move { make(&base, &ends, slice).await.map(|bytes| drop(has_made.send(bytes))) }
    };
    // They are made in order, whichever is asked for first.
    let making = sched::in_parallel(slices.into_iter().map(make).collect());
    let making = Background::start(Some(share), making.map(|made| made.map(drop)));
    Supply::of_slices(made.len(), move |nth| {
        let (bytes, making) = (made[nth].clone(), making.clone());
        async move {
            tokio::select! {
                biased;
                Ok(bytes) = bytes => Ok(bytes),
                Err(error) = making.wait() => Err(error),
                else => Err(gone()),
            }
        }
    })
}

async fn in_stages(base: &Arc<TrailedBlock>, ends: &[Cursor]) -> Vec<Slice> {
    let changes = join_all(ends.iter().map(|end| end.changes(0))).await;
    let (base, ends, cost) = (base.clone(), ends.to_vec(), changes.iter().map(Vec::len).sum());
    sched::run_by_cost(cost, move || {
        let is_old = |change: &&Change| change.effect != Effect::Add;
        let all = changes.iter().flatten().filter(is_old).count();
        let sizes = std::iter::successors(Some(FIRST_STAGE), |size| Some(size * GROWTH));
        let mut sent = vec![(0, FxHashSet::default()); ends.len()];
        let mut slices = Vec::new();
        for size in sizes.take_while(|size| 2 * size <= all).map(Some).chain([None]) {
            let (mut groups, mut counts) = (Vec::new(), Vec::new());
            for ((end, changes), (taken, sent)) in ends.iter().zip(&changes).zip(&mut sent) {
                let most = size.map_or(usize::MAX, |size| changes.len() * size / all);
                let mut most = most.max(MIN_CHANGES_PER_TREE).min(changes.len());
                // A link and its added leaf are one step.
                most +=
                    usize::from(changes[..most].last().is_some_and(|it| it.effect == Effect::Link));
                let (old_size, level) = (base.size(end.tree), base.group_level(end.tree));
                let old =
                    changes[*taken..most].iter().map(|it| it.index).filter(|&it| it < old_size);
                let touched = old.chain((end.size > old_size).then_some(old_size));
                let mut new =
                    Vec::from_iter(touched.map(|it| it >> level).filter(|&it| sent.insert(it)));
                new.sort_unstable();
                groups.push(new);
                counts.push(changes.get(most).map_or(end.count, |next| next.number));
                *taken = most;
            }
            slices.extend(cut(groups).into_iter().chain(size.map(|_| Slice::Steps(counts))));
        }
        slices
    })
    .await
}

/// One stage's `groups`, by tree, as slices.
fn cut(groups: Vec<Vec<u64>>) -> Vec<Slice> {
    let each = groups.iter().map(Vec::len).sum::<usize>() / SLICES_PER_STAGE;
    let each = each.clamp(*GROUPS_PER_SLICE.start(), *GROUPS_PER_SLICE.end());
    let of_tree = |(tree, groups): (u8, Vec<u64>)| {
        Vec::from_iter(groups.chunks(each).map(|it| Slice::Groups(TreeId(tree), it.to_vec())))
    };
    (0..).zip(groups).flat_map(of_tree).collect()
}

async fn make(base: &Arc<TrailedBlock>, ends: &[Cursor], slice: Slice) -> Result<Bytes> {
    let (tree, positions) = match slice {
        Slice::Groups(tree, positions) => (tree, positions),
        Slice::Steps(counts) => {
            let numbers = Vec::from_iter(counts.into_iter().map(|count| 0..count));
            return Ok(encode_steps_in(base, ends, numbers, vec![STEPS]).await);
        }
    };
    let groups = base.read_groups(tree, positions).await?;
    let proved = base.prove_groups(tree, groups).await?.ok_or_else(gone)?;
    // The servers of a spread base all have the levels from there up.
    let end = if base.forest.base.searches_alone() { u8::MAX } else { STRIPE_LEVEL };
    let mut bytes = Vec::new();
    bytes.put_u8(tree.0);
    Ok(encode_proof(base.hasher(tree), &proved, end, bytes))
}

/// One tree on a server that is receiving an opening.
#[derive(Clone)]
pub(super) struct Opened {
    /// Where the steps that have been run end.
    pub end: Cursor,
    /// What has come, which is `None` while the tree has no steps.
    pub proved: Option<Arc<PartialTree>>,
}

impl Opened {
    async fn with(self, base: &Block, pieces: Vec<(Groups, Vec<Nodes>)>) -> Self {
        let (size, groups) =
            (base.size(self.end.tree), pieces.iter().map(|it| it.0.positions.len()).sum());
        if groups == 0 {
            return self;
        }
        let more = sched::run_by_cost(groups, move || PartialTree::of_pieces(size, pieces)).await;
        Self { proved: Some(more.with(self.proved).await.into()), ..self }
    }

    /// Goes on to the end of `steps`, which start with those so far, on a new segment.
    pub async fn run(self, base: &Arc<TrailedBlock>, steps: &StepList) -> Result<Self> {
        let too_few = || Code::Corrupt.because("the publisher's server sent too few leaves");
        let (proved, level) = (self.proved.ok_or_else(too_few)?, base.group_level(self.end.tree));
        let indices = proved.groups.positions.iter().flat_map(|it| it << level..(it + 1) << level);
        let old = LowLeaves::new(indices.zip(proved.groups.leaves.iter().copied()).collect()).await;
        let end = self.end.run_on_leaves(base, steps, old.into()).await?.ok_or_else(too_few)?;
        end.attach_if_published(&proved);
        Ok(Self { end, proved: Some(proved) })
    }
}

/// Takes an opening's `slices`, and opens each stage but the last to all forks. Gives the trees
/// with all that the last needs.
pub(super) async fn receive(
    base: Arc<TrailedBlock>,
    publication: Arc<Publication>,
    mut trees: Vec<Opened>,
    slices: Vec<Coming>,
) -> Result<Vec<Opened>> {
    let mut pieces = Vec::from_iter(trees.iter().map(|_| Vec::new()));
    let mut slices = slices.into_iter();
    loop {
        let steps = loop {
            let Some(coming) = slices.next() else { break None };
            match coming.bytes().await?.split_first().ok_or_else(malformed)? {
                (&STEPS, steps) => break Some(decode_steps(&base.forest.genesis, steps)?),
                (&tree, proof) => {
                    let pieces = pieces.get_mut(usize::from(tree)).ok_or_else(malformed)?;
                    pieces.push(decode_proof(&base, TreeId(tree), proof).ok_or_else(malformed)?);
                }
            }
        };
        let (is_last, mut steps) = (steps.is_none(), steps.unwrap_or_default().into_iter());
        let advance = |(tree, pieces): (Opened, &mut Vec<_>)| {
            let (base, pieces, steps) = (base.clone(), std::mem::take(pieces), steps.next());
            async move {
                let tree = tree.with(&base, pieces).await;
                let Some(steps) = steps.filter(|it| it.len() > tree.end.step_count(&base)) else {
                    return Ok(tree);
                };
                tree.run(&base, &steps).await.inspect(|tree| tree.end.open_as_stage(&base))
            }
        };
        trees =
            sched::in_parallel(trees.into_iter().zip(&mut pieces).map(advance).collect()).await?;
        if is_last {
            return Ok(trees);
        }
        publication.open_stage(trees.iter().map(|tree| tree.end.clone()).collect());
    }
}
