//! One of Aztec's forks. Its callers ask one thing at a time, mostly for roots, so it remembers
//! answers until their tree changes, and holds back the changes whose answers are known.

use super::{
    backend::{self, Backend},
    replies::{self, Value, map},
    requests::{Change, Tree, invalid},
};
use forkwood_trees::{
    Answer, Code, Entry, Field, Item, Leaf, LeafIndex, Op, Read, Result, TreeState, WitnessKind,
    Write,
};
use std::{collections::HashMap, sync::Arc};

/// Beyond this many changes that are held back, the next one waits for the server.
const MAX_HELD_OPS: usize = 256;
const MAX_PRESENT_KEYS: usize = 4096;

pub struct Fork {
    backend: Arc<Backend>,
    fork: backend::Fork,
    held: Vec<Op>,
    /// In the order of Aztec's ids.
    known: [Known; 5],
    checkpoints: Vec<[Known; 5]>,
    /// A key keeps its index through all writes, and each call of a contract looks up the same few.
    present: HashMap<(Tree, Field), LeafIndex>,
    pub round_trips: u64,
}

/// What is known of a tree while it does not change.
#[derive(Clone, Copy, Default)]
struct Known {
    state: Option<TreeState>,
    /// The last low leaf, whose preimage is likely to be asked for next.
    leaf: Option<(LeafIndex, Leaf)>,
}

impl Fork {
    pub fn new(backend: Arc<Backend>, fork: backend::Fork, base: [TreeState; 5]) -> Self {
        let known = base.map(|state| Known { state: Some(state), leaf: None });
        Self {
            backend,
            fork,
            held: Vec::new(),
            known,
            checkpoints: Vec::new(),
            present: HashMap::new(),
            round_trips: 0,
        }
    }

    pub async fn state(&mut self, tree: Tree) -> Result<TreeState> {
        if self.known[tree as usize].state.is_none() {
            self.exchange(Vec::new()).await?;
        }
        Ok(self.known[tree as usize].state.expect("each exchange brings the roots"))
    }

    pub async fn leaf(&mut self, tree: Tree, index: LeafIndex) -> Result<Answer> {
        match self.known[tree as usize].leaf {
            Some((known, leaf)) if known == index => Ok(Answer::Leaf(Some(leaf))),
            _ => self.run(Read::Leaf { tree: self.backend.id(tree), index }.into()).await,
        }
    }

    pub fn remember(&mut self, tree: Tree, entry: &Entry) {
        self.known[tree as usize].leaf = Some((entry.index, entry.leaf));
        if self.present.len() == MAX_PRESENT_KEYS {
            self.present.clear();
        }
        self.present.insert((tree, entry.leaf.key), entry.index);
    }

    pub fn index_if_known(&self, tree: Tree, key: Field) -> Option<LeafIndex> {
        self.present.get(&(tree, key)).copied()
    }

    pub async fn change(&mut self, change: Change) -> Result<Value> {
        match change {
            Change::Append(Tree::PublicData, items) => {
                self.insert(Tree::PublicData, items, WitnessKind::Batch { subtree_height: 0 })
                    .await?;
            }
            Change::Append(tree, items) => self.append(tree, items).await?,
            Change::BatchInsert { tree, items, subtree_height } => {
                return self.insert(tree, items, WitnessKind::Batch { subtree_height }).await;
            }
            Change::SequentialInsert(tree, items) => {
                return self.insert(tree, items, WitnessKind::Sequential).await;
            }
            Change::UpdateArchive { state, hash } => {
                for (tree, claimed) in state {
                    if self.state(tree).await? != claimed {
                        return Err(invalid(
                            "Can't update archive tree: Block state does not match world state",
                        ));
                    }
                }
                self.append(Tree::Archive, vec![hash.into()]).await?;
            }
            Change::Checkpoint => {
                self.checkpoints.push(self.known);
                self.hold(Op::Checkpoint).await?;
            }
            Change::Keep { all } => self.pop(Op::Keep, all).await?,
            Change::Revert { all } => self.pop(Op::Revert, all).await?,
            Change::Delete => {}
        }
        Ok(map! {})
    }

    async fn append(&mut self, tree: Tree, items: Vec<Item>) -> Result<()> {
        let may_be_refused = tree == Tree::Nullifiers && !items.iter().all(Item::is_empty);
        let write = Write { trees: vec![(self.backend.id(tree), items)] }.into();
        self.known[tree as usize] = Known::default();
        if may_be_refused { self.run(write).await.map(drop) } else { self.hold(write).await }
    }

    async fn insert(
        &mut self,
        tree: Tree,
        items: Vec<Item>,
        witness: WitnessKind,
    ) -> Result<Value> {
        self.known[tree as usize] = Known::default();
        let result = match self
            .run(Op::Insert { tree: self.backend.id(tree), items, witness })
            .await?
        {
            Answer::Sequential(made) => map! {
                "lowLeafWitnessData": replies::witnesses(tree, made.low_leaves),
                "insertionWitnessData": replies::witnesses(tree, made.insertions),
            },
            Answer::Batch(made) => {
                let sorted = made.sorted_leaves.into_iter().zip(made.sorted_indices);
                let sorted = sorted.map(|(item, index)| map! { "leaf": replies::leaf_value(tree, item), "index": index });
                map! {
                    "lowLeafWitnessData": replies::witnesses(tree, made.low_leaves),
                    "sortedLeaves": sorted.collect::<Vec<_>>(),
                    "subtreePath": made.subtree_path,
                }
            }
            _ => return Err(misfit()),
        };
        Ok(map! { "result": result })
    }

    async fn pop(&mut self, op: Op, all: bool) -> Result<()> {
        let innermost = self.checkpoints.len().checked_sub(1);
        let innermost = innermost.ok_or_else(|| invalid("The fork has no open checkpoint"))?;
        for saved in self.checkpoints.split_off(if all { 0 } else { innermost }).into_iter().rev() {
            if op == Op::Revert {
                self.known = saved;
                let size = |tree: Tree| saved[tree as usize].state.map_or(0, |state| state.size);
                self.present.retain(|(tree, _), index| index.0 < size(*tree));
            }
            self.held.push(op.clone());
        }
        Ok(())
    }

    async fn hold(&mut self, op: Op) -> Result<()> {
        self.held.push(op);
        if self.held.len() > MAX_HELD_OPS {
            self.exchange(Vec::new()).await?;
        }
        Ok(())
    }

    async fn run(&mut self, op: Op) -> Result<Answer> {
        self.exchange(vec![op]).await?.pop().ok_or_else(misfit)
    }

    /// One round trip, which also takes the held changes and brings the roots that are not known.
    pub async fn exchange(&mut self, asked: Vec<Op>) -> Result<Vec<Answer>> {
        let mut ops = std::mem::take(&mut self.held);
        let (held, count) = (ops.len(), asked.len());
        ops.extend(asked);
        if self.known.iter().any(|known| known.state.is_none()) {
            ops.push(Read::Roots.into());
        }
        self.round_trips += 1;
        let mut answers = self.fork.run(ops).await?.into_iter();
        if let Some(refusal) = answers.by_ref().take(held).find_map(Result::err) {
            return Err(Code::ForkNotFound
                .because(format!("a change that was reported as done failed: {refusal}")));
        }
        let asked: Vec<_> = answers.by_ref().take(count).collect();
        match answers.next() {
            Some(Ok(Answer::Roots(trees))) => {
                for (known, state) in self.known.iter_mut().zip(self.backend.states(&trees)) {
                    known.state = Some(state);
                }
            }
            Some(_) => return Err(misfit()),
            None => {}
        }
        asked.into_iter().collect()
    }
}

pub fn misfit() -> forkwood_trees::Error {
    Code::ForkNotFound.because("the server gave the wrong kind of answer")
}
