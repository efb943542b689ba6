//! What a view should answer. It shares the hash function with the servers, and no tree code.

mod merkle;
mod tree;

use forkwood_trees::{
    Answer, BlockNumber, Code, Entry, Field, Genesis, Item, Leaf, LeafIndex, LowLeaf, Multiproof,
    Op, Read, TreeChanges, TreeId, TreeState, WitnessKind,
};
use std::collections::BTreeMap;
use tree::Tree;

/// Names the block that added a leaf, among a view's base and its ancestors.
pub type AddedBy<'a> = &'a dyn Fn(TreeId, LeafIndex) -> Option<BlockNumber>;

/// The trees of a block or fork, and a fork's checkpoints. Cheap to clone.
#[derive(Clone)]
pub struct View {
    trees: Vec<Tree>,
    checkpoints: Vec<Vec<Tree>>,
}

impl View {
    /// `leaves` has one list a tree.
    pub fn new(genesis: &Genesis, leaves: &[Vec<Leaf>]) -> Self {
        let trees = genesis.trees.iter().zip(leaves).map(|(spec, leaves)| Tree::new(spec, leaves));
        Self { trees: trees.collect(), checkpoints: Vec::new() }
    }

    pub fn into_block(self) -> Self {
        Self { checkpoints: Vec::new(), ..self }
    }

    pub fn roots(&self) -> Vec<TreeState> {
        self.trees.iter().map(Tree::state).collect()
    }

    pub fn read(&self, read: &Read, added_by: AddedBy) -> Result<Answer, Code> {
        let tree = |id: &TreeId| self.trees.get(id.at()).ok_or(Code::InvalidArgument);
        Ok(match read {
            Read::Roots => Answer::Roots(self.roots()),
            Read::Sizes => Answer::Sizes(self.trees.iter().map(Tree::size).collect()),
            Read::Leaf { tree: id, index } => Answer::Leaf(tree(id)?.leaf(*index)?),
            Read::Path { tree: id, index } => Answer::Path(tree(id)?.path(*index)?),
            Read::LowLeaf { tree: id, key } => Answer::LowLeaf(tree(id)?.low_leaf(*key)?),
            Read::Find { tree: id, values, from } => {
                let tree = tree(id)?;
                Answer::Find(values.iter().map(|&value| tree.find(value, *from)).collect())
            }
            Read::Get { tree: id, keys, paths } => Answer::Get(entries(tree(id)?, keys, *paths)?),
            Read::Multiproof { tree: id, keys } => Answer::Multiproof(multiproof(tree(id)?, keys)?),
            Read::Values { tree: id, keys } => {
                // An append-only tree refuses even an empty list.
                tree(id)?.low_leaf(Field::ZERO)?;
                let entries = entries(tree(id)?, keys, false)?.into_iter();
                Answer::Values(entries.map(|e| e.present.then_some(e.leaf.value)).collect())
            }
            // The model of a fork does not keep its base, so the load must not send this.
            Read::SharedValues { .. } | Read::Fingerprints { .. } => {
                return Err(Code::InvalidArgument);
            }
            Read::LeafBlock { tree: id, indices } => {
                Answer::LeafBlock(indices.iter().map(|&index| added_by(*id, index)).collect())
            }
        })
    }

    /// Whether `changes` are exactly the leaves in which this view differs from `parent`.
    pub fn differs_by(&self, parent: &Self, changes: &[TreeChanges]) -> bool {
        let mut trees = self.trees.iter().zip(&parent.trees).zip(changes);
        changes.len() == self.trees.len()
            && trees.all(|((own, parent), changes)| own.differs_by(parent, changes))
    }

    /// For each tree, the writes that led here.
    pub fn steps_since(&self, ancestor: &Self) -> Vec<Vec<Item>> {
        self.trees.iter().zip(&ancestor.trees).map(|(own, old)| own.steps_since(old)).collect()
    }

    /// Runs a write or a checkpoint operation. A refusal changes nothing.
    pub fn change(&mut self, op: &Op) -> Result<Answer, Code> {
        let mut trees = self.trees.clone();
        let answer = match op {
            Op::Read(_) => return Err(Code::InvalidArgument),
            Op::Write(write) => {
                for (at, tree) in trees.iter().enumerate() {
                    let lists = write.trees.iter().filter(|(its, _)| its.at() == at);
                    if tree.clears_slot_zero(lists.flat_map(|(_, items)| items)) {
                        return Err(Code::InvalidArgument);
                    }
                }
                for (tree, items) in &write.trees {
                    trees.get_mut(tree.at()).ok_or(Code::InvalidArgument)?.write(items)?;
                }
                Answer::Written
            }
            Op::Insert { tree, items, witness } => {
                let tree = trees.get_mut(tree.at()).ok_or(Code::InvalidArgument)?;
                if tree.clears_slot_zero(items) {
                    return Err(Code::InvalidArgument);
                }
                match *witness {
                    WitnessKind::Sequential => Answer::Sequential(tree.insert_sequential(items)?),
                    WitnessKind::UncheckedBatch { .. } | WitnessKind::UnmarkedBatch { .. } => {
                        unreachable!("no traffic has one")
                    }
                    WitnessKind::Batch { subtree_height } => {
                        Answer::Batch(tree.insert_batch(items, subtree_height)?)
                    }
                }
            }
            Op::Publish => Answer::Written,
            Op::Match(_) => unreachable!("a history has the writes that a match stood for"),
            Op::Checkpoint => {
                self.checkpoints.push(trees.clone());
                self.depth()
            }
            Op::Revert => {
                trees = self.checkpoints.pop().ok_or(Code::NoCheckpoint)?;
                self.depth()
            }
            Op::Keep => {
                self.checkpoints.pop().ok_or(Code::NoCheckpoint)?;
                self.depth()
            }
        };
        self.trees = trees;
        Ok(answer)
    }

    fn depth(&self) -> Answer {
        Answer::Depth(self.checkpoints.len() as u32)
    }
}

fn entries(tree: &Tree, keys: &[Field], paths: bool) -> Result<Vec<Entry>, Code> {
    let entry = |key: &Field| {
        let first = || tree.find(*key, LeafIndex(0)).map(|index| LowLeaf { index, present: true });
        let Some(LowLeaf { index, present }) = tree.low_leaf(*key).ok().or_else(first) else {
            return Ok(Entry::NONE);
        };
        let leaf = tree.leaf(index)?.expect("a low leaf is below the size");
        Ok(Entry { index, present, leaf, path: if paths { tree.path(index)? } else { Vec::new() } })
    };
    keys.iter().map(entry).collect()
}

/// It follows the words of `Multiproof` in the protocol.
fn multiproof(tree: &Tree, keys: &[Field]) -> Result<Multiproof, Code> {
    let found = entries(tree, keys, true)?.into_iter().filter(|entry| *entry != Entry::NONE);
    let all = BTreeMap::from_iter(found.map(|entry| (entry.index.0, entry)));
    let mut proof = Multiproof { size: tree.size(), ..Multiproof::default() };
    proof.siblings.extend(all.is_empty().then(|| tree.state().root));
    for (&index, entry) in &all {
        proof.leaves.push((entry.index, entry.leaf));
        for (level, &hash) in entry.path.iter().enumerate() {
            let under = |node| all.keys().filter(move |&other| other >> level == node);
            let (own, sibling) = (index >> level, index >> level ^ 1);
            let nearest = under(own).min_by_key(|other| other.abs_diff(sibling << level));
            if sibling << level < proof.size
                && under(sibling).count() == 0
                && nearest == Some(&index)
            {
                proof.siblings.push(hash);
            }
        }
    }
    Ok(proof)
}
