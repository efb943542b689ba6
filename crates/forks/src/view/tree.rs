//! Batched reads of one tree of a view: the cursor's changes first, and the block for the rest.

use crate::block::{Block, Few, low_of};
use crate::trail::{Cursor, Logs};
use forkwood_state::base::fetched::Retained;
use forkwood_state::record::NodeAt;
use forkwood_trees::{Entry, Field, Leaf, LeafIndex, LowLeaf, Result};

#[derive(Clone, Copy)]
pub struct Tree<'a> {
    pub(crate) block: &'a Block,
    pub(crate) cursor: &'a Cursor,
}

impl Tree<'_> {
    /// The leaves at `indices`, with `None` for those past the size.
    pub(crate) async fn leaves(self, indices: &[u64]) -> Result<Vec<Option<Leaf>>> {
        if indices.is_empty() {
            return Ok(Vec::new());
        }
        let mut leaves = self.changed(indices, |logs, &index| self.own_leaf(logs, index));
        let (places, asked) = select(indices, |at| leaves[at].is_none());
        for (at, leaf) in places.into_iter().zip(self.block.leaves(self.cursor.tree, &asked).await?)
        {
            leaves[at] = Some(Some(leaf));
        }
        Ok(leaves.into_iter().map(Option::flatten).collect())
    }

    /// What [`Tree::leaves`] gives for `index`, unless that is the block's to say.
    #[inline]
    pub(crate) fn own_leaf(self, logs: &Logs, index: u64) -> Option<Option<Leaf>> {
        match logs.leaf(index) {
            None if index < self.block.size(self.cursor.tree) => None,
            None => Some((index < self.cursor.size).then_some(Leaf::EMPTY)),
            written => Some(written),
        }
    }

    /// Each key's low leaf and its index.
    pub(crate) async fn low_leaves(self, keys: &[Field]) -> Result<Vec<(u64, Leaf)>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let lows = self.changed(keys, |logs, &key| logs.low_leaf(key));
        let (places, asked) = select(keys, |at| lows[at].is_none());
        let in_block = self.block.low_leaves(self.cursor.tree, &asked).await?;
        Ok(self.complete(lows, places, in_block))
    }

    /// [`Tree::low_leaves`] as [`Block::low_leaves_to_change`] gives them.
    pub(crate) async fn low_leaves_to_change(
        self,
        keys: &[Field],
    ) -> Result<(Vec<(u64, Leaf)>, Retained)> {
        let lows = self.changed(keys, |logs, &key| logs.low_leaf(key));
        let (places, asked) = select(keys, |at| lows[at].is_none());
        let (in_block, paths) = self.block.low_leaves_to_change(self.cursor.tree, &asked).await?;
        Ok((self.complete(lows, places, in_block), paths))
    }

    /// Fills the `places` of `lows` with the newest versions of the block's low leaves.
    fn complete(
        self,
        mut lows: Vec<Option<(u64, Leaf)>>,
        places: Few<usize>,
        in_block: Vec<(u64, Leaf)>,
    ) -> Vec<(u64, Leaf)> {
        let logs = self.cursor.logs();
        for (at, (index, leaf)) in places.into_iter().zip(in_block) {
            lows[at] = Some((index, logs.leaf(index).unwrap_or(leaf)));
        }
        lows.into_iter().flatten().collect()
    }

    /// [`Tree::low_leaves`] without the leaves, so the trail is not asked for newer versions.
    pub(crate) async fn low_indices(self, keys: &[Field]) -> Result<Vec<LowLeaf>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let mut lows =
            self.changed(keys, |logs, key| logs.low_leaf(*key).map(|(at, l)| low_of(key, at, &l)));
        let (places, asked) = select(keys, |at| lows[at].is_none());
        let in_block = self.block.low_leaves(self.cursor.tree, &asked).await?;
        for (at, (index, leaf)) in places.into_iter().zip(in_block) {
            lows[at] = Some(low_of(&keys[at], index, &leaf));
        }
        Ok(lows.into_iter().map(|low| low.expect("the block has answered the rest")).collect())
    }

    /// The lowest index at or after `from` that holds each value, or in an indexed tree each key.
    pub(crate) async fn find(self, values: &[Field], from: u64) -> Result<Vec<Option<u64>>> {
        let tree = self.cursor.tree;
        if self.block.hasher(tree).kind().is_indexed() {
            let lows = Box::pin(self.low_indices(values)).await?.into_iter();
            let present = lows.map(|low| low.present.then_some(low.index.0));
            return Ok(present.map(|index| index.filter(|&index| index >= from)).collect());
        }
        let mut found = self.changed(values, |logs, &value| logs.find(value, from));
        let (places, asked) = select(values, |at| !values[at].is_zero());
        for (at, earlier) in places.into_iter().zip(self.block.find(tree, &asked, from).await?) {
            found[at] = earlier.or(found[at]);
        }
        Ok(found)
    }

    /// What a `get` answers, without the paths.
    pub(crate) async fn entries(self, keys: &[Field]) -> Result<Vec<Entry>> {
        let entry = |(index, leaf): (u64, Leaf), key: Field| Entry {
            index: LeafIndex(index),
            present: leaf.key == key,
            leaf,
            path: Vec::new(),
        };
        if self.block.hasher(self.cursor.tree).kind().is_indexed() {
            let lows = self.low_leaves(keys).await?.into_iter().zip(keys);
            return Ok(lows.map(|(low, &key)| entry(low, key)).collect());
        }
        let first = |(index, &key): (Option<u64>, &Field)| {
            index.map_or(Entry::NONE, |index| entry((index, Leaf { key, ..Leaf::EMPTY }), key))
        };
        Ok(Box::pin(self.find(keys, 0)).await?.into_iter().zip(keys).map(first).collect())
    }

    /// The cursor must be hashed.
    pub(crate) async fn paths(self, indices: &[u64]) -> Result<Vec<Vec<Field>>> {
        if indices.is_empty() {
            return Ok(Vec::new());
        }
        let tree = self.cursor.tree;
        let mut paths = Vec::with_capacity(indices.len());
        let mut wants = Vec::with_capacity(indices.len() * 32);
        let mut places = Vec::with_capacity(indices.len() * 32);
        for (at, &index) in indices.iter().enumerate() {
            paths.push(self.own_path(index, |sibling| {
                wants.push(sibling);
                places.push(at);
            }));
        }
        let hashes = self.block.nodes(tree, &wants).await?;
        for ((at, sibling), hash) in places.into_iter().zip(wants).zip(hashes) {
            paths[at][sibling.level as usize] = hash;
        }
        Ok(paths)
    }

    /// The path of `index`, except for the siblings that the block must give, which it names to
    /// `want`. The cursor must be hashed.
    pub(crate) fn own_path(self, index: u64, want: impl FnMut(NodeAt)) -> Vec<Field> {
        Self::path_through(std::iter::once(self), self.block, index, want)
    }

    /// [`Tree::own_path`] of one or more trees that lie on each other, newest first, and on
    /// `block`.
    pub(crate) fn path_through(
        trees: impl Iterator<Item = Self>,
        block: &Block,
        index: u64,
        mut want: impl FnMut(NodeAt),
    ) -> Vec<Field> {
        let mut trees = trees.peekable();
        let tree = trees.peek().expect("there is at least one").cursor.tree;
        let hasher = block.hasher(tree);
        let mut path = hasher.empty_path().to_vec();
        let mut changed = 0_u64;
        for Self { cursor, .. } in trees {
            debug_assert!(cursor.is_hashed());
            let (Some(overlay), newer) = (cursor.overlay(), changed) else { continue };
            overlay.siblings(index, |level, hash, from| {
                if newer >> level & 1 == 0 {
                    path[level as usize] = hasher.lift(hash, from, level);
                    changed |= 1 << level;
                }
            });
        }
        let size = block.size(tree);
        for level in (0..hasher.height()).filter(|level| changed >> level & 1 == 0) {
            let sibling = NodeAt { level, position: index >> level ^ 1 };
            if sibling.first_leaf() < size {
                want(sibling);
            }
        }
        path
    }

    fn changed<Q, A>(
        self,
        questions: &[Q],
        ask: impl Fn(&Logs, &Q) -> Option<A>,
    ) -> Vec<Option<A>> {
        let logs = self.cursor.logs();
        questions.iter().map(|question| ask(&logs, question)).collect()
    }
}

/// The places that `keep` accepts, and the things at them.
fn select<T: Copy>(things: &[T], keep: impl Fn(usize) -> bool) -> (Few<usize>, Few<T>) {
    things.iter().copied().enumerate().filter(|(at, _)| keep(*at)).unzip()
}
