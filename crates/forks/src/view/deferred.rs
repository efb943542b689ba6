//! Answers whose paths and roots are left open, and then hashed all together.

use super::View;
use crate::trail::{Cursor, Moments, Observed};
use forkwood_trees::{Answer, Field, LeafIndex, Read, Result, TreeId, TreeState};

#[derive(Default)]
pub struct Deferred {
    /// By tree, for those that have been observed.
    trees: Vec<Option<Moments>>,
    open: Vec<OpenAnswer>,
}

/// An answer in which each path that is still to come is empty, and each root is zero.
pub(super) struct OpenAnswer {
    /// The place among the request's answers.
    pub place: usize,
    /// The tree whose paths the answer has.
    pub tree: TreeId,
    /// The levels that a batch witness leaves out of its subtree's path.
    pub subtree_path_len: usize,
}

impl Deferred {
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    /// The moments of the cursor's tree, brought up to the cursor.
    pub(super) async fn at(&mut self, cursor: &Cursor) -> &mut Moments {
        let tree = cursor.tree.at();
        self.trees.resize_with(self.trees.len().max(tree + 1), || None);
        let moments = self.trees[tree].get_or_insert_with(|| Moments::starting_at(cursor));
        moments.catch_up(cursor).await;
        moments
    }

    pub(super) fn leave_open(&mut self, answer: OpenAnswer) {
        self.open.push(answer);
    }
}

impl View {
    /// Whether [`View::defer`] takes this read. Forks that share a trail share its hashes instead.
    pub(crate) fn can_defer(&self, read: &Read) -> bool {
        match *read {
            Read::Roots => !self.cursors.iter().any(Cursor::is_shared),
            Read::Path { tree, index } => {
                self.spec(tree).is_ok_and(|spec| index.0 >> spec.height == 0)
                    && !self.cursors[tree.at()].is_shared()
            }
            _ => false,
        }
    }

    /// An open answer to `read`, which will be at `place` among the request's.
    pub(crate) async fn defer(&self, read: &Read, place: usize, deferred: &mut Deferred) -> Answer {
        let (tree, answer) = match *read {
            Read::Path { tree, index: LeafIndex(index) } => {
                let moments = deferred.at(&self.cursors[tree.at()]).await;
                moments.observe_path(index, self.block.hasher(tree));
                (tree, Answer::Path(Vec::new()))
            }
            Read::Roots => {
                for cursor in &self.cursors {
                    deferred.at(cursor).await.observe_root();
                }
                let state = |cursor: &Cursor| TreeState { root: Field::ZERO, size: cursor.size };
                (TreeId(0), Answer::Roots(self.cursors.iter().map(state).collect()))
            }
            _ => unreachable!("only paths and roots are deferred"),
        };
        deferred.leave_open(OpenAnswer { place, tree, subtree_path_len: 0 });
        answer
    }

    /// Completes the open ones among `answers`. The view must not have gone back since the first.
    pub(crate) async fn settle(
        &mut self,
        deferred: Deferred,
        answers: &mut [Result<Answer>],
    ) -> Result<()> {
        let moments = deferred.trees.into_iter().flatten().collect();
        let hashed = self.block.if_still_valid(Moments::hash_all(moments, &self.block).await)?;
        let mut trees: Vec<Option<Observed>> = self.cursors.iter().map(|_| None).collect();
        for observed in hashed {
            let tree = observed.end.tree.at();
            self.cursors[tree].take_hashes_of(&observed.end);
            trees[tree] = Some(observed);
        }
        for open in deferred.open {
            let answer = answers[open.place].as_mut().expect("a refusal is never left open");
            complete(answer, &open, &mut trees);
        }
        Ok(())
    }
}

/// Takes paths in the order that they were observed.
fn complete(answer: &mut Answer, open: &OpenAnswer, trees: &mut [Option<Observed>]) {
    let mut fill = |path: &mut Vec<Field>| {
        if path.is_empty() {
            let observed = trees[open.tree.at()].as_mut().and_then(|tree| tree.paths.next());
            *path = observed.expect("each open path was observed");
        }
    };
    match answer {
        Answer::Path(path) => fill(path),
        Answer::Sequential(witness) => {
            for (low_leaf, insertion) in witness.low_leaves.iter_mut().zip(&mut witness.insertions)
            {
                fill(&mut low_leaf.path);
                fill(&mut insertion.path);
            }
        }
        Answer::Batch(witness) => {
            witness.low_leaves.iter_mut().for_each(|low_leaf| fill(&mut low_leaf.path));
            fill(&mut witness.subtree_path);
            witness.subtree_path.drain(..witness.subtree_path.len() - open.subtree_path_len);
        }
        Answer::Roots(states) => {
            for (state, tree) in states.iter_mut().zip(trees) {
                let observed = tree.as_mut().and_then(|tree| tree.roots.next());
                state.root = observed.expect("each open root was observed");
            }
        }
        _ => unreachable!("no other answer is left open"),
    }
}
