//! Making Aztec's changes to a fork.

use super::{
    backend::Backend,
    fork::{Fork, misfit},
    replies::{self, Value, map},
    requests::{Change, Tree, invalid},
};
use forkwood_trees::{Answer, Item, Op, Result, WitnessKind, Write};

pub struct Writer<'a> {
    pub backend: &'a Backend,
    pub fork: &'a mut Fork,
}

impl Writer<'_> {
    pub async fn apply(&mut self, change: Change) -> Result<Value> {
        match change {
            Change::Append(Tree::PublicData, items) => {
                self.insert(
                    Tree::PublicData,
                    items,
                    WitnessKind::UncheckedBatch { subtree_height: 0 },
                )
                .await?;
            }
            Change::Append(tree, items) => self.append(tree, items).await?,
            Change::BatchInsert { tree, items, subtree_height } => {
                return self
                    .insert(tree, items, WitnessKind::UncheckedBatch { subtree_height })
                    .await;
            }
            Change::SequentialInsert(tree, items) => {
                return self.insert(tree, items, WitnessKind::Sequential).await;
            }
            Change::UpdateArchive { state, hash } => {
                for (tree, claimed) in state {
                    if self.fork.state(self.backend.id(tree)).await? != claimed {
                        return Err(invalid(
                            "Can't update archive tree: Block state does not match world state",
                        ));
                    }
                }
                self.append(Tree::Archive, vec![hash.into()]).await?;
            }
            Change::Checkpoint => drop(self.fork.run(Op::Checkpoint).await?),
            Change::Keep { all } => self.pop(Op::Keep, all).await?,
            Change::Revert { all } => self.pop(Op::Revert, all).await?,
            Change::Delete => {}
        }
        Ok(map! {})
    }

    async fn append(&mut self, tree: Tree, items: Vec<Item>) -> Result<()> {
        self.fork.run(Write { trees: vec![(self.backend.id(tree), items)] }).await.map(drop)
    }

    async fn insert(
        &mut self,
        tree: Tree,
        items: Vec<Item>,
        witness: WitnessKind,
    ) -> Result<Value> {
        let insert = Op::Insert { tree: self.backend.id(tree), items, witness };
        let insert = self.backend.target.genesis().without_skipped_padding(insert);
        let result = match self.fork.run(insert).await? {
            Answer::Sequential(made) => map! {
                "lowLeafWitnessData": replies::witnesses(tree, made.low_leaves),
                "insertionWitnessData": replies::witnesses(tree, made.insertions),
            },
            Answer::Batch(made) => {
                let sorted = made.sorted_leaves.into_iter().zip(made.sorted_indices);
                let sorted = sorted.map(|(item, index)| {
                    map! { "leaf": replies::leaf_value(tree, item), "index": index }
                });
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
        let Answer::Depth(still_open) = self.fork.run(op.clone()).await? else {
            return Err(misfit());
        };
        if all {
            self.fork.submit(vec![op; still_open as usize]).await?;
        }
        Ok(())
    }
}
