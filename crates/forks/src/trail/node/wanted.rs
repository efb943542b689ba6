//! Finding many nodes in an overlay, as the forks of a proposal do.

use super::Node;
use crate::trail::Cursor;
use forkwood_disk::Prefetch;
use forkwood_sched as sched;
use forkwood_state::record::NodeAt;
use forkwood_trees::{Field, TreeHasher};

/// Fewer nodes are found in the trie, so that a small read never waits for a table to be made.
const FEWEST_FOR_A_TABLE: usize = 128;
/// A table reaches down to the level at which there are about this many nodes for each change.
const NODES_PER_CHANGE: u32 = 16;

/// The changed nodes of an overlay's upper levels, each found with no walk down the trie. Its
/// lowest row is sparse, so it also rules out most of the nodes below.
pub(in crate::trail) struct NodeTable {
    lowest: u8,
    /// From `lowest` up to the top.
    rows: Vec<Row>,
}

struct Row {
    /// For every 64 positions, a bit for each that has changed, and the count of changes before.
    words: Vec<(u64, u32)>,
    hashes: Vec<Field>,
}

impl Row {
    #[inline]
    fn get(&self, position: u64) -> Option<&Field> {
        let &(bits, before) = self.words.get((position / 64) as usize)?;
        let up_to = bits << (63 - position % 64);
        (up_to >> 63 == 1).then(|| &self.hashes[(before + up_to.count_ones() - 1) as usize])
    }

    /// Positions must ascend.
    fn push(&mut self, position: u64, hash: Field) {
        let (bits, before) = &mut self.words[(position / 64) as usize];
        if *bits == 0 {
            *before = self.hashes.len() as u32;
        }
        *bits |= 1 << (position % 64);
        self.hashes.push(hash);
    }
}

impl NodeTable {
    /// `top` has the hashes up to `level`.
    fn new(top: &Node, level: u8, changes: u32) -> Self {
        let lowest = level.saturating_sub((changes.max(1) * NODES_PER_CHANGE).ilog2() as u8);
        let row = |at: u8| {
            let words = vec![(0, 0); (1_usize << (level - at)).div_ceil(64)];
            Row { words, hashes: Vec::new() }
        };
        let mut rows: Vec<Row> = (lowest..=level).map(row).collect();
        // Each with the highest level that it has to itself.
        let mut unvisited = vec![(top, level)];
        while let Some((node, highest)) = unvisited.pop() {
            for level in node.level.max(lowest)..=highest {
                rows[usize::from(level - lowest)]
                    .push(node.first_leaf >> level, node.hash_at(level));
            }
            if let Some([left, right]) = node.children.as_ref().filter(|_| node.level > lowest) {
                right.prefetch();
                unvisited.extend([right, left].map(|child| (child, node.level - 1)));
            }
        }
        rows.iter_mut().for_each(|row| row.hashes.shrink_to_fit());
        Self { lowest, rows }
    }

    fn bytes(&self) -> u64 {
        let bytes = |row: &Row| size_of_val(&row.words[..]) + size_of_val(&row.hashes[..]);
        self.rows.iter().map(bytes).sum::<usize>() as u64
    }

    /// Starts the node's hash on its way to the cache, if it is here.
    #[inline]
    fn prefetch(&self, at: NodeAt) {
        let row = at.level.checked_sub(self.lowest).and_then(|row| self.rows.get(usize::from(row)));
        row.and_then(|row| row.get(at.position)).inspect(|&hash| Prefetch::hint(hash));
    }

    /// The node's hash if it has changed. `in_trie` gives that where the table cannot.
    #[inline]
    fn get(&self, at: NodeAt, in_trie: impl Fn(NodeAt) -> Option<Field>) -> Option<Field> {
        let level = at.level.max(self.lowest);
        let Some(row) = self.rows.get(usize::from(level - self.lowest)) else { return in_trie(at) };
        let hash = row.get(at.first_leaf() >> level)?;
        if level == at.level { Some(*hash) } else { in_trie(at) }
    }
}

impl Cursor {
    /// The hash of each node that has changed up to here. The cursor must be hashed.
    pub(crate) async fn changed_nodes(
        &self,
        hasher: &TreeHasher,
        wants: &[NodeAt],
    ) -> Vec<Option<Field>> {
        let overlay = self.overlay().expect("the cursor is hashed, and has changes");
        let in_trie = |at: NodeAt| {
            let node = overlay.top().within(at)?;
            // Only the top lacks ancestors that have nothing else under them.
            let stored = at.level.min(node.level + node.hashes().len() as u8 - 1);
            Some(hasher.lift(node.hash_at(stored), stored, at.level))
        };
        if wants.len() < FEWEST_FOR_A_TABLE && !overlay.table.initialized() {
            return wants.iter().copied().map(in_trie).collect();
        }
        let make = async || {
            let (top, level, changes) = (overlay.top().clone(), overlay.level, self.change_count());
            let make = move || NodeTable::new(&top, level, changes);
            let table = sched::run_by_cost(changes as usize, make).await;
            self.segment.charge(table.bytes());
            table
        };
        let table = overlay.table.get_or_init(make).await;
        wants.iter().for_each(|&at| table.prefetch(at));
        wants.iter().map(|&at| table.get(at, in_trie)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::TestChain;
    use forkwood_state::options::Options;
    use forkwood_trees::{Item, TreeId, Write};

    const TREE: TreeId = TreeId::NULLIFIERS;

    #[tokio::test]
    async fn the_table_and_the_trie_give_just_the_nodes_that_a_commit_changes() {
        let chain = TestChain::seeded(20_000, Options::default());
        let mut tip = chain.start.clone();
        // The first table stops well above the leaves. The second reaches them, in a taller tree.
        for keys in [0..20, 20..1500] {
            let items = keys.map(|key| Item::from(Field::from_noise(key)));
            let write = Write::default().with(TREE, items);
            let mut view = tip.clone();
            view.write(&write.clone().into()).await.unwrap();
            view.roots().await.unwrap();
            tip = chain.commit(&tip, view.clone()).await;

            let row =
                |level| (0..=20_000_u64 >> level).map(move |position| NodeAt { level, position });
            let wants: Vec<NodeAt> = (0..18).flat_map(row).collect();
            let old = view.block.nodes(TREE, &wants).await.unwrap();
            let new = tip.block.nodes(TREE, &wants).await.unwrap();
            let changed = old.into_iter().zip(new).map(|(old, new)| (old != new).then_some(new));
            let changed = Vec::from_iter(changed);
            let (cursor, hasher) = (&view.cursors[TREE.at()], view.block.hasher(TREE));
            for at_once in [FEWEST_FOR_A_TABLE - 1, wants.len()] {
                for (wants, changed) in wants.chunks(at_once).zip(changed.chunks(at_once)) {
                    assert_eq!(cursor.changed_nodes(hasher, wants).await, changed);
                }
            }
        }
    }
}
