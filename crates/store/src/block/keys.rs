//! Reading a block by key. The indexes only suggest leaves, and the leaves themselves decide.

use super::Block;
use crate::keys::Candidates;
use forkwood_trees::{Code, Field, Leaf, LeafIndex, Result, TreeId};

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
                let (window, newest) = (self.forest.window_keys(tree), self.header.number);
                let low = |key| window.low_candidates(key, |block| self.includes(block), newest);
                asked.iter().map(low).collect()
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
