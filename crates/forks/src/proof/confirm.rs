//! Hashing a finished layer a second time, so that no bit that flipped in the first is logged.
//!
//! It starts from the very bytes that the layer's digest is of. A block whose shares were dealt has
//! had this from its checkers, and with a whole base another server's hashing may stand for it.

use crate::block::{Block, PartialTree};
use crate::drafts::Draft;
use crate::view::View;
use forkwood_sched as sched;
use forkwood_state::layer::{levels, write::TreeBody};
use forkwood_state::record::{self, NodeAt, group_leaves, group_level, top_level};
use forkwood_trees::multiproof::Row;
use forkwood_trees::{Field, Leaf, LeafIndex, Result, TreeHasher, TreeId, TreeKind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

/// One tree's records, as its body has them.
struct Stored {
    /// Those of each group in turn, and their hashes.
    leaves: Vec<Leaf>,
    hashes: Vec<Field>,
    /// For each stored level, lowest first, the positions and the nodes there.
    rows: Vec<(Vec<u64>, Vec<Field>)>,
}

impl View {
    /// Checks that `draft`, which is this view's layer, hashes to its roots, unless that is known.
    /// `proved` may have each tree's proof. A failure ends the block's forks.
    pub(crate) async fn confirm(
        &self,
        draft: &Draft,
        proved: Vec<Option<Arc<PartialTree>>>,
    ) -> Result<()> {
        if draft.is_confirmed.load(Relaxed) {
            return Ok(());
        }
        let block = &self.block;
        // One tree at a time, since each is copied. Its hashing takes every core.
        for ((tree, body), proved) in block.forest.trees().zip(&draft.bodies).zip(proved) {
            if !follows(block, tree, body, proved).await? {
                let touched = self.cursors[tree.at()].touched_groups(block).await;
                return Err(block.disprove(tree, touched));
            }
        }
        draft.is_confirmed.store(true, Relaxed);
        Ok(())
    }
}

/// Whether each hash in `body` is that of what lies below it, up to its root. The siblings need no
/// proof, since wrong ones would not lead there.
async fn follows(
    block: &Arc<Block>,
    tree: TreeId,
    body: &TreeBody,
    proved: Option<Arc<PartialTree>>,
) -> Result<bool> {
    let (hasher, (_, state)) = (block.hasher(tree), body.transition());
    if body.positions.is_empty() {
        return Ok(state == block.header.trees[tree.at()]);
    }
    let (kind, body, cost) = (hasher.kind(), body.clone(), 16 * body.positions.len());
    let Some(Stored { leaves, hashes, rows }) =
        sched::run_by_cost(cost, move || Stored::of(kind, &body)).await
    else {
        return Ok(false);
    };
    let (lowest, top) = (group_level(kind), top_level(state.size));
    let (_, mut row) = block.hash_row(tree, leaves, TreeHasher::leaves).await;
    if row != hashes {
        return Ok(false);
    }
    for _ in 0..lowest {
        row = block.hash_row(tree, row.as_chunks().0.to_vec(), TreeHasher::nodes).await.1;
    }
    for ((positions, nodes), level) in rows.into_iter().zip(lowest..) {
        if row != nodes {
            return Ok(false);
        } else if level == top {
            break;
        }
        let alone = positions.chunk_by(|a, b| a >> 1 == b >> 1).filter(|it| it.len() == 1);
        let wants = Vec::from_iter(alone.map(|it| NodeAt { level, position: it[0] ^ 1 }));
        let siblings = match &proved {
            Some(proved) => proved.nodes_or_block_s(block, tree, &wants).await,
            None => block.nodes(tree, &wants).await,
        };
        let siblings = block.if_still_valid(siblings)?;
        let pairs = Row::pair_up(&positions, &nodes, siblings, hasher.zero(level)).pairs;
        row = block.hash_row(tree, pairs, TreeHasher::nodes).await.1;
    }
    Ok(hasher.lift(row[0], top, hasher.height()) == state.root)
}

impl Stored {
    /// `None` if a checksum fails, or the keys are not those of the new leaves.
    fn of(kind: TreeKind, body: &TreeBody) -> Option<Self> {
        let (layer, tree) = (body.to_layer().ok()?, TreeId(0));
        let (positions, width) = (layer.positions(tree).ok()?, group_leaves(kind));
        let mut leaves = vec![Leaf::EMPTY; positions.len() * width];
        let (mut hashes, mut keys) = (vec![Field::ZERO; leaves.len()], Vec::new());
        for (at, &position) in positions.iter().enumerate() {
            let group = layer.group(tree, at as u32, position).ok()?;
            group.copy_to(&mut leaves, at);
            group.copy_hashes_to(&mut hashes, at);
            let indexed = (position * width as u64..).zip(&leaves[at * width..][..width]);
            let new = indexed.filter(|(at, it)| *at >= layer.added(tree).start && !it.is_empty());
            keys.extend(new.map(|(index, leaf)| (leaf.key, LeafIndex(index))));
        }
        keys.sort_unstable();
        (keys == layer.keys(tree).ok()?).then_some(())?;
        let mut nodes = layer.nodes(tree).map(|node| Some(record::field(node.ok()?.1.bytes)));
        let with_nodes = |row: Vec<u64>| {
            let nodes = nodes.by_ref().take(row.len()).collect::<Option<_>>()?;
            Some((row, nodes))
        };
        let rows = levels(kind, positions, layer.size(tree)).into_iter().map(with_nodes);
        Some(Self { leaves, hashes, rows: rows.collect::<Option<_>>()? })
    }
}
