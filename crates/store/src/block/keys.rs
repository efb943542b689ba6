//! Reading a block by key. The indexes suggest leaves, and the leaves themselves decide.

use super::Block;
use crate::base::fetched::Retained;
use crate::keys::Candidates;
use forkwood_trees::{Code, Field, Leaf, LeafIndex, LowLeaf, Result, TreeId};

/// Where candidates for a low leaf come from.
#[derive(Clone, Copy)]
enum Source {
    /// The base, as far as that needs no other server.
    AtHand,
    Window,
    Base,
}

impl Block {
    /// The low leaf of each key, with its index.
    pub async fn low_leaves(&self, tree: TreeId, keys: &[Field]) -> Result<Vec<(u64, Leaf)>> {
        self.find_low_leaves(tree, keys, false, &mut Retained::default()).await
    }

    /// [`Block::low_leaves`] for a write. While the handle lives, hashing those leaves' paths needs
    /// no other server.
    pub async fn low_leaves_to_change(
        &self,
        tree: TreeId,
        keys: &[Field],
    ) -> Result<(Vec<(u64, Leaf)>, Retained)> {
        let mut fetched = Retained::default();
        let lows = self.find_low_leaves(tree, keys, true, &mut fetched).await?;
        let paths = self.forest.base.retain_paths(tree, lows.iter().map(|(index, _)| *index));
        Ok((lows, paths))
    }

    async fn find_low_leaves(
        &self,
        tree: TreeId,
        keys: &[Field],
        with_paths: bool,
        fetched: &mut Retained,
    ) -> Result<Vec<(u64, Leaf)>> {
        let base = &self.forest.base;
        let mut lows = vec![(0, Leaf::EMPTY); keys.len()];
        let mut open: Vec<usize> = (0..keys.len()).collect();
        // Most keys are old, so the base goes first. A fold may move a key from the window to the
        // base between the two look-ups, so the base goes last as well.
        for source in [Source::AtHand, Source::Window, Source::Base] {
            if open.is_empty() {
                break;
            }
            let asked: Vec<Field> = open.iter().map(|&want| keys[want]).collect();
            let candidates = match source {
                Source::AtHand => base.low_candidates_at_hand(tree, &asked, with_paths).await,
                Source::Window => asked.iter().map(|key| self.recent_lows(tree, key)).collect(),
                Source::Base => base.low_candidates(tree, &asked, with_paths, fetched).await,
            };
            let mut candidates = candidates?;
            // The likeliest candidate comes first, and nearly always makes the others needless.
            let others: Vec<Candidates> =
                candidates.iter_mut().map(|c| c.drain(c.len().min(1)..).collect()).collect();
            for mut round in [candidates, others] {
                for (candidates, &want) in round.iter_mut().zip(&open) {
                    candidates.retain(|_| lows[want].1.is_empty());
                }
                for (at, index, leaf) in self.read_candidates(tree, &round).await? {
                    if leaf.is_low_leaf_of(&asked[at]) {
                        lows[open[at]] = (index, leaf);
                    }
                }
            }
            open.retain(|&want| lows[want].1.is_empty());
        }
        match open.first() {
            None => Ok(lows),
            Some(&want) => {
                Err(Code::Corrupt
                    .because(format!("the key index has no low leaf for {}", keys[want])))
            }
        }
    }

    /// Where each key's low leaf is, for one who does not need the leaf.
    pub async fn low_indices(&self, tree: TreeId, keys: &[Field]) -> Result<Vec<LowLeaf>> {
        let lows = self.low_leaves(tree, keys).await?.into_iter().zip(keys);
        Ok(lows.map(|((index, leaf), key)| low_of(key, index, &leaf)).collect())
    }

    fn recent_lows(&self, tree: TreeId, key: &Field) -> Result<Candidates> {
        let window = self.forest.window_keys(tree);
        window.low_candidates(key, |block| self.includes(block), self.header.number)
    }

    /// In an append-only tree, the lowest index at or after `from` that holds each value.
    pub async fn find(
        &self,
        tree: TreeId,
        values: &[Field],
        from: u64,
    ) -> Result<Vec<Option<u64>>> {
        // The window goes first, since a fold adds to the base before it takes from the window.
        let (window, newest) = (self.forest.window_keys(tree), self.header.number);
        let recent =
            |value| window.find_candidates(value, LeafIndex(from), |b| self.includes(b), newest);
        let mut candidates = values.iter().map(recent).collect::<Result<Vec<_>>>()?;
        let (folded, _fetched) =
            self.forest.base.search_values(tree, values, LeafIndex(from)).await?;
        candidates.iter_mut().zip(folded).for_each(|(all, folded)| all.extend(folded));
        let mut found: Vec<Option<u64>> = vec![None; values.len()];
        for (want, index, leaf) in self.read_candidates(tree, &candidates).await? {
            if leaf.key == values[want] && index >= from {
                found[want] = Some(found[want].map_or(index, |other| other.min(index)));
            }
        }
        Ok(found)
    }

    /// Each candidate's place in `candidates`, index and leaf.
    async fn read_candidates(
        &self,
        tree: TreeId,
        candidates: &[Candidates],
    ) -> Result<impl Iterator<Item = (usize, u64, Leaf)> + use<>> {
        let (mut wants, mut indices) = (Vec::new(), Vec::new());
        for (want, candidates) in candidates.iter().enumerate() {
            for index in candidates.iter().filter(|index| index.0 < self.size(tree)) {
                wants.push(want);
                indices.push(index.0);
            }
        }
        let leaves = self.leaves(tree, &indices).await?;
        Ok(wants.into_iter().zip(indices).zip(leaves).map(|((want, at), leaf)| (want, at, leaf)))
    }
}

pub(crate) fn low_of(key: &Field, index: u64, leaf: &Leaf) -> LowLeaf {
    LowLeaf { index: LeafIndex(index), present: leaf.key == *key }
}
