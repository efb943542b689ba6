//! Turning a hashed view into the body of a layer, without hashing anything.

use crate::block::{Block, Groups};
use crate::drafts::Draft;
use crate::trail::{Change, Cursor};
use crate::view::View;
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_state::layer::digest::LayerDigest;
use forkwood_state::layer::write::TreeBody;
use forkwood_state::record;
use forkwood_trees::{Error, Field, Leaf, LeafIndex, Result, TreeKind, TreeState};
use futures::future::try_join_all;
use std::convert::Infallible;
use std::sync::Arc;

const GROUPS_PER_JOB: usize = 1024;

impl View {
    /// Moves the cursors to where local forks have reached `states`. Returns whether all did.
    ///
    /// They then have the hashes for a layer. Their steps are anybody's, and must never be shown.
    pub fn find_content(&mut self, states: &[TreeState]) -> bool {
        let block = &self.block;
        self.cursors.iter_mut().zip(states).all(|(cursor, &state)| {
            let tree = cursor.tree;
            state == block.header.trees[tree.at()]
                || block.trails[tree.at()].with_state(tree, state).map(|at| *cursor = at).is_some()
        })
    }

    /// The layer of a view that is hashed and has these `states`. What this server reads for it
    /// counts only if it gives the digest that the block's origin `proved`, or is proved here.
    pub async fn adopt(self, states: &[TreeState], proved: Option<LayerDigest>) -> Result<Draft> {
        let Some(proved) = proved else { return self.prove(states).await };
        let draft = self.draft(states).await?;
        if draft.digest == proved { Ok(draft) } else { self.prove(states).await }
    }

    /// The same layer, on the word of this server's disk alone.
    pub async fn draft(&self, states: &[TreeState]) -> Result<Draft> {
        let block = &self.block;
        let body = async |(cursor, state): (Cursor, &TreeState)| {
            let old = block.read_groups(cursor.tree, cursor.touched_groups(block).await).await?;
            Ok::<_, Error>(tree_body(block, cursor, *state, old).await)
        };
        let bodies = try_join_all(self.cursors.iter().cloned().zip(states).map(body)).await;
        Ok(Draft::new(bodies?).await)
    }
}

/// One tree's part of the layer that leads to `state`. `old` has the groups that `cursor` touched,
/// as they are in `block`.
pub(crate) async fn tree_body(
    block: &Arc<Block>,
    cursor: Cursor,
    state: TreeState,
    old: Arc<Groups>,
) -> TreeBody {
    let kind = block.hasher(cursor.tree).kind();
    let old_size = block.size(cursor.tree);
    assert_eq!(cursor.size, state.size, "a layer is built from a cursor with its state");
    let changes = Arc::new(cursor.net_changes(0).await);
    let hashes = Arc::new({
        let (cursor, changes) = (cursor.clone(), changes.clone());
        let items = changes.len();
        let hashes = move || cursor.overlay().map(|overlay| overlay.leaf_hashes(&changes));
        sched::run_by_cost(items, hashes).await.unwrap_or_default()
    });
    let mut jobs = Vec::new();
    let mut start = 0;
    while start < changes.len() {
        let groups = by_group(&changes[start..], kind).take(GROUPS_PER_JOB);
        let span = start..start + groups.map(<[_]>::len).sum::<usize>();
        start = span.end;
        let (changes, hashes, old) = (changes.clone(), hashes.clone(), old.clone());
        jobs.push(async move {
            let (changes, hashes) = (&changes[span.clone()], &hashes[span]);
            Ok::<_, Infallible>(changed_groups(kind, old_size, &old, changes, hashes))
        });
    }
    let Ok(done) = sched::in_parallel(jobs).await;
    let (positions, groups, old_hashes): (Vec<_>, Vec<_>, Vec<_>) = done.into_iter().collect();

    sched::run_by_cost(16 * changes.len(), move || {
        let added = changes.iter().filter(|c| c.index >= old_size && !c.leaf.is_empty());
        let keys = added.map(|change| (change.leaf.key, LeafIndex(change.index))).collect();
        let hashes = |rows: &[Vec<u64>]| cursor.overlay().map(|o| o.rows(rows)).unwrap_or_default();
        let mut body =
            TreeBody::new(kind, old_size, state, positions.concat(), groups, hashes, keys);
        body.old_hashes = old_hashes.concat();
        body
    })
    .await
}

fn by_group(changes: &[Change], kind: TreeKind) -> impl Iterator<Item = &[Change]> {
    let level = record::group_level(kind);
    changes.chunk_by(move |a, b| a.index >> level == b.index >> level)
}

/// The positions and records of the groups that differ from the block's. Leaving out those that
/// were written back as they were makes a layer depend on the state alone, not on the way to it.
/// Their [`TreeBody::old_hashes`] come last.
fn changed_groups(
    kind: TreeKind,
    old_size: u64,
    old: &Groups,
    changes: &[Change],
    new_hashes: &[Field],
) -> (Vec<u64>, Bytes, Vec<Field>) {
    let mut new_hashes = new_hashes.iter().copied();
    let width = record::group_leaves(kind);
    let group_bytes = record::group_bytes(kind);
    let (mut positions, mut replaced) = (Vec::new(), Vec::new());
    let mut records = Vec::with_capacity(changes.len().min(GROUPS_PER_JOB) * group_bytes);
    let mut leaves = vec![Leaf::EMPTY; width];
    let mut hashes = vec![Field::ZERO; width];
    for changes in by_group(changes, kind) {
        let position = changes[0].index / width as u64;
        if position * (width as u64) < old_size {
            let (old_leaves, old_hashes) =
                old.get(position, width).expect("touched groups were read");
            leaves.copy_from_slice(old_leaves);
            hashes.copy_from_slice(old_hashes);
        } else {
            leaves.fill(Leaf::EMPTY);
            hashes.fill(Field::ZERO);
        }
        if kind == TreeKind::IndexedMap {
            replaced.extend_from_slice(&hashes);
        }
        let mut differs = false;
        for (change, hash) in changes.iter().zip(&mut new_hashes) {
            hashes[change.index as usize % width] = hash;
            let before = std::mem::replace(&mut leaves[change.index as usize % width], change.leaf);
            differs |= change.index >= old_size || before != change.leaf;
        }
        if differs {
            let start = records.len();
            records.resize(start + group_bytes, 0);
            record::encode_group(kind, position, &leaves, &hashes, &mut records[start..]);
            positions.push(position);
        }
        replaced.truncate(positions.len() * width);
    }
    (positions, records.into(), replaced)
}
