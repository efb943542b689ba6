//! Turning a hashed view into the body of a layer, without hashing anything.

use crate::block::Block;
use crate::layer::write::TreeBody;
use crate::pace;
use crate::record;
use crate::trail::{Change, Cursor};
use crate::view::View;
use bytes::Bytes;
use forkwood_trees::{Leaf, LeafIndex, Result, TreeId, TreeState};
use futures::future::try_join_all;
use std::ops::Range;
use std::sync::Arc;

const GROUPS_A_JOB: usize = 256;

impl View {
    /// Moves the cursors to where local forks have reached `states`. Returns whether all did.
    pub fn find_content(&mut self, states: &[TreeState]) -> bool {
        let block = &self.block;
        self.cursors.iter_mut().zip(states).all(|(cursor, &state)| {
            let tree = cursor.tree;
            state == block.header.trees[tree.at()]
                || block.trails[tree.at()].with_state(tree, state).map(|at| *cursor = at).is_some()
        })
    }

    /// The layer's parts for a view that is hashed and has these `states`.
    pub async fn into_bodies(self, states: &[TreeState]) -> Result<Vec<TreeBody>> {
        let trees = self.cursors.into_iter().zip(states);
        let bodies: Vec<_> = trees.map(|(at, &state)| tree_body(&self.block, at, state)).collect();
        self.block.if_still_valid(try_join_all(bodies).await)
    }
}

async fn tree_body(block: &Arc<Block>, cursor: Cursor, state: TreeState) -> Result<TreeBody> {
    let (tree, old_size) = (cursor.tree, block.size(cursor.tree));
    let changes = Arc::new(cursor.net_changes(0).await);
    let (mut jobs, level) = (Vec::new(), block.group_level(tree));
    let mut start = 0;
    while start < changes.len() {
        let count: usize =
            by_group(&changes[start..], level).take(GROUPS_A_JOB).map(<[_]>::len).sum();
        jobs.push(changed_groups(block.clone(), tree, changes.clone(), start..start + count));
        start += count;
    }
    let (positions, groups): (Vec<_>, Vec<_>) = pace::in_parallel(jobs).await?.into_iter().unzip();

    let kind = block.hasher(tree).kind();
    let body = pace::sized(16 * changes.len(), move || {
        let added = changes.iter().filter(|c| c.index >= old_size && !c.leaf.is_empty());
        let keys = added.map(|change| (change.leaf.key, LeafIndex(change.index))).collect();
        let hashes = |rows: &[Vec<u64>]| cursor.overlay().map(|o| o.rows(rows)).unwrap_or_default();
        TreeBody::new(kind, old_size, state, positions.concat(), groups, hashes, keys)
    });
    Ok(body.await)
}

fn by_group(changes: &[Change], level: u8) -> impl Iterator<Item = &[Change]> {
    changes.chunk_by(move |a, b| a.index >> level == b.index >> level)
}

/// The positions and records of the groups that differ from the block's. Leaving out those that
/// were written back as they were makes a layer depend on the state alone, not on the way to it.
async fn changed_groups(
    block: Arc<Block>,
    tree: TreeId,
    changes: Arc<Vec<Change>>,
    span: Range<usize>,
) -> Result<(Vec<u64>, Bytes)> {
    let level = block.group_level(tree);
    let groups: Vec<&[Change]> = by_group(&changes[span], level).collect();
    let position = |changes: &[Change]| changes[0].index >> level;
    let (kind, old_size) = (block.hasher(tree).kind(), block.size(tree));
    let existing = groups.iter().map(|group| position(group));
    let existing: Vec<u64> = existing.take_while(|group| group << level < old_size).collect();
    let mut leaves = vec![Leaf::EMPTY; groups.len() << level];
    block.groups(tree, &existing, |at, group| group.copy_to(&mut leaves, at)).await?;

    let group_bytes = record::group_bytes(kind);
    let (mut positions, mut records) = (Vec::new(), Vec::with_capacity(groups.len() * group_bytes));
    for (changes, leaves) in groups.into_iter().zip(leaves.chunks_mut(1 << level)) {
        let mut differs = false;
        for change in changes {
            let old = std::mem::replace(
                &mut leaves[change.index as usize & ((1 << level) - 1)],
                change.leaf,
            );
            differs |= change.index >= old_size || old != change.leaf;
        }
        if differs {
            let start = records.len();
            records.resize(start + group_bytes, 0);
            record::encode_group(kind, position(changes), leaves, &mut records[start..]);
            positions.push(position(changes));
        }
    }
    Ok((positions, records.into()))
}
