//! Answering Aztec's questions, on a fork or at one of the node's blocks.

use super::{
    backend::Backend,
    chain::{Chain, Synced},
    fork::{Fork, misfit},
    replies::{self, Value, map},
    requests::{Question, Tree},
};
use forkwood_trees::{Answer, Field, Item, Leaf, LeafIndex, Op, Read, Result, TreeState};

pub struct Reader<'a> {
    pub backend: &'a Backend,
    pub chain: &'a Chain,
    /// The block that is read, or the fork's base.
    pub block: Synced,
    pub fork: Option<&'a mut Fork>,
    /// Whether the request named no block. Past a tree's size, it then reads zero and not nil.
    pub is_newest: bool,
}

impl Reader<'_> {
    pub async fn answer(&mut self, question: Question) -> Result<Value> {
        Ok(match question {
            Question::TreeInfo(tree) => {
                let state = self.state(tree).await?;
                let depth = self.backend.spec(tree).height;
                map! { "treeId": tree as u64, "root": state.root, "size": state.size, "depth": u64::from(depth) }
            }
            Question::StateReference => {
                let mut states = Vec::new();
                for tree in &Tree::ALL[..Tree::Archive as usize] {
                    states.push(self.state(*tree).await?);
                }
                replies::state_reference(&states)
            }
            Question::Value(tree, index) => map! { "value": self.value(tree, index).await? },
            Question::Preimage(tree, index) => {
                map! { "preimage": self.leaf(tree, index).await?.map(|leaf| replies::preimage(tree, leaf)) }
            }
            Question::Path(tree, index) => {
                map! { "path": self.paths(tree, vec![index]).await?.pop() }
            }
            Question::BlockNumbers(tree, indices) => {
                map! { "blockNumbers": self.chain.blocks_that_added(&self.block, tree, &indices)? }
            }
            Question::Find { tree, values, from } => {
                map! { "indices": self.find(tree, values, from).await? }
            }
            Question::LowLeaf(tree, key) => {
                let read = Read::LowLeaf { tree: self.backend.id(tree), key };
                let [Answer::LowLeaf(low)] = self.read(vec![read]).await?[..] else {
                    return Err(misfit());
                };
                map! { "alreadyPresent": low.present, "index": low.index }
            }
            Question::FindPaths(tree, values) => {
                let found = self.find(tree, values, LeafIndex(0)).await?;
                let mut paths =
                    self.paths(tree, found.iter().flatten().copied().collect()).await?.into_iter();
                let with_path = |index: Option<LeafIndex>| {
                    index.map(|index| map! { "index": index, "path": paths.next() })
                };
                map! { "paths": found.into_iter().map(with_path).collect::<Vec<_>>() }
            }
        })
    }

    async fn state(&mut self, tree: Tree) -> Result<TreeState> {
        match &mut self.fork {
            Some(fork) => fork.state(self.backend.id(tree)).await,
            None => Ok(self.block.trees[tree as usize]),
        }
    }

    async fn value(&mut self, tree: Tree, index: LeafIndex) -> Result<Option<Value>> {
        if index.0 >> self.backend.spec(tree).height != 0 {
            return Ok(None);
        }
        let item = if tree == Tree::Archive && self.fork.is_none() {
            self.chain.hash_at(&self.block, index.0)?.map(Into::into)
        } else {
            self.leaf(tree, index).await?.map(|leaf| leaf.item())
        };
        let reads_zero = self.is_newest && !self.backend.spec(tree).kind.is_indexed();
        let item = item.or(reads_zero.then_some(Item::EMPTY));
        Ok(item.map(|item| replies::leaf_value(tree, item)))
    }

    async fn leaf(&mut self, tree: Tree, index: LeafIndex) -> Result<Option<Leaf>> {
        let answer =
            self.read(vec![Read::Leaf { tree: self.backend.id(tree), index }]).await?.pop();
        if let Some(Answer::Leaf(leaf)) = answer { Ok(leaf) } else { Err(misfit()) }
    }

    async fn find(
        &mut self,
        tree: Tree,
        values: Vec<Field>,
        from: LeafIndex,
    ) -> Result<Vec<Option<LeafIndex>>> {
        if tree == Tree::Archive && self.fork.is_none() {
            return self.chain.find_hashes(&self.block, &values, from);
        }
        match self.read(vec![Read::Find { tree: self.backend.id(tree), values, from }]).await?.pop()
        {
            Some(Answer::Find(indices)) => Ok(indices),
            _ => Err(misfit()),
        }
    }

    async fn paths(&mut self, tree: Tree, indices: Vec<LeafIndex>) -> Result<Vec<Value>> {
        let tree = self.backend.id(tree);
        let answers = self
            .read(indices.into_iter().map(|index| Read::Path { tree, index }).collect())
            .await?;
        let path =
            |answer| if let Answer::Path(path) = answer { Ok(path.into()) } else { Err(misfit()) };
        answers.into_iter().map(path).collect()
    }

    async fn read(&mut self, reads: Vec<Read>) -> Result<Vec<Answer>> {
        match &mut self.fork {
            _ if reads.is_empty() => Ok(Vec::new()),
            Some(fork) => fork.submit(reads.into_iter().map(Op::Read).collect()).await,
            None => {
                self.chain
                    .at_copy_of(&self.block, |copy| self.backend.read(copy, reads.clone()))
                    .await
            }
        }
    }
}
