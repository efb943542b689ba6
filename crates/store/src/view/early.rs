//! Reading the block early, for the reads behind a write. A write does not change the block, so
//! on a spread base the two can wait for other servers at the same time.

use super::View;
use crate::block::Block;
use crate::record::NodeAt;
use forkwood_trees::{Field, Leaf, Read, Result, TreeId};
use futures::future::try_join_all;
use rustc_hash::FxHashMap;
use std::borrow::Cow;
use std::hash::Hash;

/// The most reads behind a write, and values in one of them, that are read early.
const MOST: usize = 32;

/// What one tree of the block has answered already.
#[derive(Clone, Default)]
pub(crate) struct Early {
    pub(super) leaves: Known<u64, Leaf>,
    pub(super) lows: Known<Field, (u64, Leaf)>,
    /// Searches from index 0.
    pub(super) finds: Known<Field, Option<u64>>,
    pub(super) nodes: Known<NodeAt, Field>,
}

#[derive(Clone)]
pub(super) struct Known<Q, A>(FxHashMap<Q, A>);

impl<Q, A> Default for Known<Q, A> {
    fn default() -> Self {
        Self(FxHashMap::default())
    }
}

impl<Q: Copy + Eq + Hash, A: Copy> Known<Q, A> {
    fn of(questions: &[Q], answers: Vec<A>) -> Self {
        Self(questions.iter().copied().zip(answers).collect())
    }

    /// The questions that the block must still be asked.
    pub fn open<'q>(known: Option<&Self>, questions: &'q [Q]) -> Cow<'q, [Q]> {
        let Some(Self(known)) = known else { return questions.into() };
        questions.iter().copied().filter(|question| !known.contains_key(question)).collect()
    }

    /// Every question's answer, given those to the [`Known::open`] ones.
    pub fn with(known: Option<&Self>, questions: &[Q], answers: Vec<A>) -> Vec<A> {
        let Some(Self(known)) = known else { return answers };
        let mut answers = answers.into_iter();
        let answer = |question| known.get(question).copied().or_else(|| answers.next());
        questions.iter().map(answer).map(|a| a.expect("each open one was answered")).collect()
    }
}

#[derive(Default)]
struct Questions {
    leaves: Vec<u64>,
    lows: Vec<Field>,
    finds: Vec<Field>,
    nodes: Vec<NodeAt>,
}

impl View {
    /// One [`Early`] for each tree, or none after an error, which the reads will meet again.
    pub fn read_early<'a, I: Iterator<Item = &'a Read>>(
        &self,
        reads: I,
    ) -> impl Future<Output = Vec<Early>> + use<I> {
        let mut trees: Vec<_> = self.cursors.iter().map(|_| Questions::default()).collect();
        let valid = reads.take(MOST).filter(|read| self.check(read).is_ok());
        valid.for_each(|read| self.note(read, &mut trees));
        let block = self.block.clone();
        async move {
            let trees = block.forest.trees().zip(&trees);
            let asking: Vec<_> = trees.map(|(tree, asked)| asked.ask(&block, tree)).collect();
            try_join_all(asking).await.unwrap_or_default()
        }
    }

    /// Adds what `read` is likely to need from the block.
    fn note(&self, read: &Read, trees: &mut [Questions]) {
        let mut note_lows = |tree: TreeId, keys: &[Field]| {
            let logs = self.cursors[tree.at()].logs();
            trees[tree.at()].lows.extend(keys.iter().filter(|&&key| logs.low_leaf(key).is_none()));
        };
        match *read {
            Read::LowLeaf { tree, key } => note_lows(tree, &[key]),
            Read::Find { tree, ref values, from } if values.len() <= MOST => {
                if self.block.hasher(tree).kind().is_indexed() {
                    note_lows(tree, values);
                } else if from.0 == 0 {
                    trees[tree.at()].finds.extend(values.iter().filter(|value| !value.is_zero()));
                }
            }
            Read::Leaf { tree, index } if index.0 < self.block.size(tree) => {
                trees[tree.at()].leaves.push(index.0);
            }
            Read::Path { tree, index } if index.0 < self.block.size(tree) => {
                let levels = 0..self.block.hasher(tree).height();
                let siblings = levels.map(|level| NodeAt { level, position: index.0 >> level ^ 1 });
                let filled = siblings.filter(|at| at.first_leaf() < self.block.size(tree));
                trees[tree.at()].nodes.extend(filled);
            }
            _ => {}
        }
    }
}

impl Questions {
    async fn ask(&self, block: &Block, tree: TreeId) -> Result<Early> {
        let finds = async {
            if self.finds.is_empty() {
                Ok(Vec::new())
            } else {
                block.find(tree, &self.finds, 0).await
            }
        };
        let (leaves, lows, finds, nodes) = futures::try_join!(
            block.leaves(tree, &self.leaves),
            block.low_leaves(tree, &self.lows),
            finds,
            block.nodes(tree, &self.nodes),
        )?;
        Ok(Early {
            leaves: Known::of(&self.leaves, leaves),
            lows: Known::of(&self.lows, lows),
            finds: Known::of(&self.finds, finds),
            nodes: Known::of(&self.nodes, nodes),
        })
    }
}
