//! What the generator knows of an answer without any tree. Every read is held to it.

use crate::targets::{Expected, Targets};
use crate::updates::Updates;
use anyhow::{Result, bail, ensure};
use forkwood_trees::{Answer, Field, Leaf, LeafIndex, LowLeaf, Read, TreeId};

impl Expected {
    /// What still holds while the fork has an extra write that the recipe lacks.
    pub fn under_an_extra_write(self) -> Self {
        match self {
            Self::Leaf { .. } => Self::LeafOfAnyValue,
            Self::KeyAbsent => Self::KeyAbsentAboveAnyLeaf,
            other => other,
        }
    }

    /// Says what is wrong with the answer, if anything.
    pub fn check(
        self,
        view: Targets,
        updates: &Updates,
        read: &Read,
        answer: &Answer,
    ) -> Result<()> {
        use Expected::{KeyAbsent, KeyAbsentAboveAnyLeaf, KeyAt};
        match (self, read, answer) {
            (Self::Leaf { own_value }, &Read::Leaf { tree, index }, Answer::Leaf(Some(leaf))) => {
                check_key(view, tree, index, leaf.key)?;
                check_link(view, tree, index, leaf)?;
                let value = match tree {
                    TreeId::PUBLIC_DATA => {
                        own_value.or_else(|| updates.value(view.origin, view.ancestry, index))
                    }
                    _ => Some(Field::ZERO),
                };
                ensure!(value.is_none_or(|value| value == leaf.value), "its value is {value:?}");
            }
            (Self::LeafOfAnyValue, &Read::Leaf { tree, index }, Answer::Leaf(Some(leaf))) => {
                check_key(view, tree, index, leaf.key)?;
            }
            (Self::NoLeaf, _, Answer::Leaf(None)) => {}
            (Self::Path, &Read::Path { tree, .. }, Answer::Path(path)) => {
                let height = view.origin.height(tree);
                ensure!(path.len() == usize::from(height), "the tree's height is {height}");
            }
            (KeyAt(at), _, &Answer::LowLeaf(LowLeaf { index, present: true })) if index == at => {}
            (KeyAt(at), _, Answer::Find(found)) if *found == [Some(at)] => {}
            (KeyAbsent, &Read::LowLeaf { tree, key }, Answer::LowLeaf(low)) if !low.present => {
                // Blocks only add keys, so the low leaf is no lower than it was at genesis.
                let at_genesis = view.origin.seeded(tree).low_leaf(&key).unwrap_or_default().0;
                let low_key = view.key_at(tree, low.index);
                let may_be_low = low_key.is_none_or(|low| (at_genesis..key).contains(&low));
                ensure!(may_be_low, "that leaf has the key {low_key:?}");
            }
            (KeyAbsentAboveAnyLeaf, _, Answer::LowLeaf(low)) if !low.present => {}
            (KeyAbsent | KeyAbsentAboveAnyLeaf, _, Answer::Find(found)) if *found == [None] => {}
            _ => bail!("expected {self:?}"),
        }
        Ok(())
    }
}

fn check_key(view: Targets, tree: TreeId, index: LeafIndex, key: Field) -> Result<()> {
    let known = view.key_at(tree, index);
    ensure!(known.is_none_or(|known| known == key), "leaf {index} has the key {known:?}");
    Ok(())
}

fn check_link(view: Targets, tree: TreeId, index: LeafIndex, leaf: &Leaf) -> Result<()> {
    let is_last = leaf.next_key.is_zero();
    if is_last || tree == TreeId::NOTES {
        ensure!(is_last && leaf.next_index.0 == 0, "the leaf has half a link");
    } else {
        ensure!(leaf.next_key > leaf.key, "the link does not ascend");
        check_key(view, tree, leaf.next_index, leaf.next_key)?;
    }
    let seeded = view.origin.seeded(tree);
    if index.0 < seeded.size() {
        let at_genesis = seeded.leaf(index).next_key;
        let skips_no_key = at_genesis.is_zero() || !is_last && leaf.next_key <= at_genesis;
        ensure!(skips_no_key, "the link passes over {at_genesis}");
    }
    Ok(())
}
