//! Reading a block by key. The indexes suggest leaves, and the leaves themselves decide.

use super::{Block, Few, is_among};
use forkwood_sched::{self as sched, Phase};
use forkwood_state::base::fetched::Retained;
use forkwood_state::keys::{Candidates, Search};
use forkwood_trees::{BlockNumber, Code, Field, Leaf, LeafIndex, LowLeaf, Result, TreeId};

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
    pub(crate) async fn low_leaves(
        &self,
        tree: TreeId,
        keys: &[Field],
    ) -> Result<Vec<(u64, Leaf)>> {
        if let Some(pending) = &self.pending {
            return pending.low_leaves(tree, keys).await;
        }
        self.find_low_leaves(tree, keys, false, &mut Retained::default()).await
    }

    /// [`Block::low_leaves`] for a write. While the handle lives, hashing those leaves' paths needs
    /// no other server.
    pub(crate) async fn low_leaves_to_change(
        &self,
        tree: TreeId,
        keys: &[Field],
    ) -> Result<(Vec<(u64, Leaf)>, Retained)> {
        if let Some(pending) = &self.pending {
            return pending.low_leaves_to_change(tree, keys).await;
        }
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
        if let Some(past) = &self.past {
            return past.low_leaves(self, tree, keys).await;
        }
        let base = &self.forest.base;
        let mut lows = vec![(0, Leaf::EMPTY); keys.len()];
        let mut open: Few<usize> = (0..keys.len()).collect();
        // Most keys are old, so the base goes first. A fold may move a key from the window to the
        // base between the two look-ups, so the base goes last as well.
        for source in [Source::AtHand, Source::Window, Source::Base] {
            if open.is_empty() {
                break;
            }
            let asked: Few<Field> = open.iter().map(|&want| keys[want]).collect();
            let candidates = match source {
                Source::AtHand => base.low_candidates_at_hand(tree, &asked, with_paths).await,
                Source::Window => self.recent_of_each(tree, Search::Low, &asked).await,
                Source::Base => {
                    Box::pin(base.low_candidates(tree, &asked, with_paths, fetched)).await
                }
            };
            let candidates = candidates?;
            // The likeliest candidate comes first, and nearly always makes the others needless.
            for ranks in [0..1, 1..usize::MAX] {
                let is_open = |at: &usize| lows[open[*at]].1.is_empty();
                let of_key = |at: usize| {
                    let ranked = candidates[at].iter().take(ranks.end).skip(ranks.start);
                    ranked.map(move |index| (at, *index))
                };
                let (wants, indices) =
                    self.filled(tree, (0..open.len()).filter(is_open).flat_map(of_key));
                if indices.is_empty() {
                    continue;
                }
                let leaves = self.leaves(tree, &indices).await?;
                for ((at, index), leaf) in wants.into_iter().zip(indices).zip(leaves) {
                    if leaf.is_low_leaf_of(&asked[at]) {
                        lows[open[at]] = (index, leaf);
                    }
                }
            }
            open.retain(|&mut want| lows[want].1.is_empty());
        }
        match open.first() {
            None => Ok(lows),
            Some(&want) => {
                Err(Code::Corrupt
                    .because(format!("the key index has no low leaf for {}", keys[want])))
            }
        }
    }

    /// Leaves of the window, among which is the one that `search` is for if that is not folded.
    pub(crate) async fn recent(
        &self,
        tree: TreeId,
        search: Search,
        key: &Field,
    ) -> Result<Candidates> {
        let (window, newest) = (self.forest.window_keys(tree), self.header.number);
        if let Some(found) =
            window.candidates_if_warm((search, key), |it| self.includes(it), newest)
        {
            return found;
        }
        let (forest, lineage, key) = (self.forest.clone(), self.lineage.clone(), *key);
        let _waiting = sched::enter(Phase::Disk);
        let visible = move |block: BlockNumber| is_among(&lineage, block.serial());
        sched::off_thread(move || {
            forest.window_keys(tree).candidates((search, &key), visible, newest)
        })
        .await
    }

    async fn recent_of_each(
        &self,
        tree: TreeId,
        search: Search,
        keys: &[Field],
    ) -> Result<Vec<Candidates>> {
        let mut found = Vec::with_capacity(keys.len());
        for key in keys {
            found.push(self.recent(tree, search, key).await?);
        }
        Ok(found)
    }

    /// In an append-only tree, the lowest index at or after `from` that holds each value.
    pub(crate) async fn find(
        &self,
        tree: TreeId,
        values: &[Field],
        from: u64,
    ) -> Result<Vec<Option<u64>>> {
        if let Some(past) = &self.past {
            return past.find(self, tree, values, from).await;
        }
        if let Some(pending) = &self.pending {
            return pending.find(tree, values, from).await;
        }
        // The window goes first, since a fold adds to the base before it takes from the window.
        let search = Search::Find { from: LeafIndex(from) };
        let mut candidates = self.recent_of_each(tree, search, values).await?;
        let (folded, _fetched) =
            self.forest.base.search_values(tree, values, LeafIndex(from)).await?;
        candidates.iter_mut().zip(folded).for_each(|(all, folded)| all.extend(folded));
        let mut found: Vec<Option<u64>> = vec![None; values.len()];
        let of_value = |(want, all): (usize, Candidates)| all.into_iter().map(move |at| (want, at));
        let (wants, indices) =
            self.filled(tree, candidates.into_iter().enumerate().flat_map(of_value));
        let leaves = self.leaves(tree, &indices).await?;
        for ((want, index), leaf) in wants.into_iter().zip(indices).zip(leaves) {
            if leaf.key == values[want] && index >= from {
                found[want] = Some(found[want].map_or(index, |other| other.min(index)));
            }
        }
        Ok(found)
    }

    /// The candidates that this block has filled: the keys' places, and the indices.
    fn filled(
        &self,
        tree: TreeId,
        candidates: impl Iterator<Item = (usize, LeafIndex)>,
    ) -> (Few<usize>, Few<u64>) {
        let size = self.size(tree);
        candidates.filter(|(_, index)| index.0 < size).map(|(at, index)| (at, index.0)).unzip()
    }
}

pub(crate) fn low_of(key: &Field, index: u64, leaf: &Leaf) -> LowLeaf {
    LowLeaf { index: LeafIndex(index), present: leaf.key == *key }
}
