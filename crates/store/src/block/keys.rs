//! Reading a block by key. The indexes suggest leaves, and the leaves themselves decide. Only where
//! a leaf costs a round trip is an index taken at its word, if it is certain.

use super::Block;
use crate::keys::{Candidates, Search, Suggestion};
use forkwood_trees::{Code, Field, Leaf, LeafIndex, LowLeaf, Result, TreeId};

impl Block {
    /// The low leaf of each key, with its index.
    pub async fn low_leaves(&self, tree: TreeId, keys: &[Field]) -> Result<Vec<(u64, Leaf)>> {
        let mut lows = vec![(0, Leaf::EMPTY); keys.len()];
        let mut open: Vec<usize> = (0..keys.len()).collect();
        // Most keys are old, so the base goes first. A fold may move a key from the window to the
        // base between the two look-ups, so the base goes last as well.
        for in_window in [false, true, false] {
            if open.is_empty() {
                break;
            }
            let asked: Vec<Field> = open.iter().map(|&want| keys[want]).collect();
            let candidates = if in_window {
                asked.iter().map(|key| self.recent_lows(tree, key)).collect()
            } else {
                self.forest.base.low_candidates(tree, &asked).await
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
        let mut lows = match self.forest.base.remote {
            Some(_) => Box::pin(self.certain_lows(tree, keys)).await?,
            None => vec![None; keys.len()],
        };
        let open = keys.iter().zip(&lows).filter(|(_, low)| low.is_none());
        let open: Vec<Field> = open.map(|(key, _)| *key).collect();
        let found = self.low_leaves(tree, &open).await?.into_iter().zip(&open);
        let mut found = found.map(|((index, leaf), key)| low_of(key, index, &leaf));
        Ok(lows.drain(..).filter_map(|low| low.or_else(|| found.next())).collect())
    }

    /// Those that need no leaf of the base. Every key there is in this block too, so the last one
    /// below an absent key has the low leaf, unless the window does.
    async fn certain_lows(&self, tree: TreeId, keys: &[Field]) -> Result<Vec<Option<LowLeaf>>> {
        let (base, folded) = (&self.forest.base, self.forest.base.folded());
        let certain = |Suggestion { candidates, is_present }| {
            Some(LowLeaf { index: *candidates.first()?, present: is_present? })
        };
        let mut lows: Vec<_> =
            base.search_parts(tree, Search::Low, keys).await?.into_iter().map(certain).collect();
        let recent = |(key, low): (_, &Option<LowLeaf>)| match low {
            Some(LowLeaf { present: false, .. }) => self.recent_lows(tree, key),
            _ => Ok(Candidates::new()),
        };
        let candidates = keys.iter().zip(&lows).map(recent).collect::<Result<Vec<_>>>()?;
        if base.folded() != folded {
            // Keys may have left the window between the two look-ups.
            return Ok(vec![None; keys.len()]);
        }
        for (want, index, leaf) in self.read_candidates(tree, &candidates).await? {
            if leaf.is_low_leaf_of(&keys[want]) {
                lows[want] = Some(low_of(&keys[want], index, &leaf));
            }
        }
        Ok(lows)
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
        let folded = self.forest.base.find_candidates(tree, values, LeafIndex(from)).await?;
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
