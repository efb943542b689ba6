//! The state that a witness proves, as something to read and write like a fork.

use crate::format::{MAX_MEMORY_BYTES, Parts, bad};
use crate::held::HeldWrites;
use crate::tree::{Mark, Tree};
use forkwood_trees::{
    Answer, Code, Entry, Error, Field, Genesis, Item, LowLeaf, Multiproof, Op, Read, Result,
};
use forkwood_trees::{TreeId, TreeSpec, TreeState};
use std::sync::Arc;

/// The part of a block's parent that a witness proves, with whatever has been written on top.
///
/// It answers as a fork of that parent would. What the witness lacks is `unavailable`, and **never
/// absent**. An operation that fails changes nothing.
#[derive(Clone)]
pub struct PartialState {
    genesis: Arc<Genesis>,
    trees: Vec<Tree>,
    checkpoints: Vec<Vec<Mark>>,
    held: HeldWrites,
}

impl PartialState {
    /// Checks that `witness` is of these trees, and hashes to the roots of `parent`. Both must come
    /// from a source that you trust. The witness's own writes are not looked at: see
    /// [`crate::Replay`].
    pub fn verify(witness: &[u8], genesis: &Genesis, parent: &[TreeState]) -> Result<Self> {
        Self::verify_within(witness, genesis, parent, MAX_MEMORY_BYTES)
    }

    /// [`PartialState::verify`], which may take this much memory in place of [`MAX_MEMORY_BYTES`].
    pub fn verify_within(
        witness: &[u8],
        genesis: &Genesis,
        parent: &[TreeState],
        memory_bytes: u64,
    ) -> Result<Self> {
        Self::of(&Parts::of(witness)?, genesis, parent, memory_bytes)
    }

    pub(crate) fn of(
        parts: &Parts,
        genesis: &Genesis,
        parent: &[TreeState],
        memory_bytes: u64,
    ) -> Result<Self> {
        let claim = &parts.claim;
        let shape = |it: &TreeSpec| (it.kind, it.height, it.node_separator, it.leaf_separator);
        let is_same = |(a, b): (&TreeSpec, &TreeSpec)| a.name == b.name && shape(a) == shape(b);
        if claim.trees.len() != genesis.trees.len()
            || !claim.trees.iter().zip(&genesis.trees).all(is_same)
        {
            return Err(bad("is of other trees"));
        }
        if let Some((its, own)) =
            claim.trees.iter().zip(&genesis.trees).find(|it| it.0.hash != it.1.hash)
        {
            return Err(bad(format!(
                "is hashed with {}, and these trees with {}",
                its.hash, own.hash
            )));
        }
        if claim.before != parent {
            return Err(bad("starts from other roots or sizes than the parent's"));
        }
        parts.check_fits(memory_bytes)?;
        let tree = |at: usize| Tree::verify(claim.trees[at].clone(), parent[at], parts.proof(at)?);
        let trees = (0..parent.len()).map(tree).collect::<Result<_>>()?;
        let (name, aztec_padding) = (String::new(), genesis.aztec_padding);
        let genesis = Genesis { name, trees: claim.trees.clone(), seed: None, aztec_padding };
        Ok(Self {
            genesis: genesis.into(),
            trees,
            checkpoints: Vec::new(),
            held: HeldWrites::default(),
        })
    }

    /// The trees that it was checked as, without their content at genesis.
    pub fn genesis(&self) -> Genesis {
        Genesis::clone(&self.genesis)
    }

    /// A slot's value, or `None` if the tree is proved to lack the key. A key of a set has the value
    /// zero.
    #[inline]
    pub fn get(&self, tree: TreeId, key: Field) -> Result<Option<Field>> {
        let own = self.indexed(tree)?;
        own.spec.hash.check([&key])?;
        if let Some(value) = self.held.value(tree, key) {
            return Ok(Some(value));
        }
        let entry = own.entry(key)?;
        Ok(entry.present.then_some(entry.leaf.value))
    }

    /// Appends a leaf, adds a key to a set, or sets a slot of a map. Nothing is hashed yet.
    ///
    /// A builder's keys lack those that it wrote, never read, and reverted. So under a checkpoint, a
    /// write that cannot be applied is held back. Its error comes only if it is kept for good, or if
    /// roots or an op's answer would depend on it.
    #[inline]
    pub fn write(&mut self, tree: TreeId, item: Item) -> Result<()> {
        self.genesis.check_single(&self.tree(tree)?.spec, item)?;
        let depth = self.checkpoints.len();
        let own = self.tree_mut(tree)?;
        match own.write(&[item]) {
            Ok(()) if depth == 0 => own.forget_marks(),
            Err(refusal) if depth > 0 && refusal.code != Code::InvalidArgument => {
                self.held.hold(depth, tree, item, refusal);
            }
            written => written?,
        }
        Ok(())
    }

    /// Saves the state of all trees, and gives the number of open checkpoints.
    pub fn checkpoint(&mut self) -> u32 {
        self.checkpoints.push(self.marks());
        self.checkpoints.len() as u32
    }

    /// The number of open checkpoints.
    pub fn depth(&self) -> u32 {
        self.checkpoints.len() as u32
    }

    /// Ends the newest checkpoint and undoes the writes since. Gives the number still open.
    pub fn revert(&mut self) -> Result<u32> {
        let marks = self.checkpoints.pop().ok_or_else(no_checkpoint)?;
        self.trees.iter_mut().zip(marks).for_each(|(tree, mark)| tree.go_back(mark));
        self.held.revert_to(self.checkpoints.len());
        Ok(self.checkpoints.len() as u32)
    }

    /// Ends the newest checkpoint and keeps the writes since. Gives the number still open.
    pub fn keep(&mut self) -> Result<u32> {
        let depth = self.checkpoints.len().checked_sub(1).ok_or_else(no_checkpoint)?;
        if depth == 0 {
            self.held.check_empty()?;
        }
        self.checkpoints.pop();
        self.held.keep_to(depth);
        Ok(depth as u32)
    }

    /// Hashes what has been written, and gives every tree's root and size.
    pub fn roots(&mut self) -> Result<Vec<TreeState>> {
        self.held.check_empty().map(|()| self.trees.iter_mut().map(Tree::state).collect())
    }

    /// Runs a fork's operations in order, and gives one result for each. The paths of all its
    /// inserts are hashed together, which is several times faster than a call for each.
    pub fn run(&mut self, ops: &[Op]) -> Vec<Result<Answer>> {
        let mut answers: Vec<_> = ops.iter().map(|op| self.run_one(op)).collect();
        for (op, answer) in ops.iter().zip(&mut answers) {
            if let (Op::Insert { tree, .. }, Ok(answer)) = (op, answer) {
                self.trees[tree.at()].complete(answer);
            }
        }
        answers
    }

    fn run_one(&mut self, op: &Op) -> Result<Answer> {
        if !matches!(op, Op::Checkpoint | Op::Revert | Op::Keep | Op::Read(Read::Values { .. })) {
            self.held.check_empty()?;
        }
        match op {
            Op::Read(read) => self.read(read),
            Op::Write(write) => self.atomically(|state| {
                let mut lists = write.trees.iter();
                lists.try_for_each(|(tree, items)| state.taker_of(*tree, items)?.write(items))?;
                Ok(Answer::Written)
            }),
            Op::Insert { tree, items, witness } => {
                self.atomically(|state| state.taker_of(*tree, items)?.insert(items, *witness))
            }
            Op::Checkpoint => Ok(Answer::Depth(self.checkpoint())),
            Op::Revert => self.revert().map(Answer::Depth),
            Op::Keep => self.keep().map(Answer::Depth),
            Op::Publish | Op::Match(_) => Err(needs_a_server()),
        }
    }

    fn taker_of(&mut self, tree: TreeId, items: &[Item]) -> Result<&mut Tree> {
        self.genesis.check_padding(&self.tree(tree)?.spec, items)?;
        self.tree_mut(tree)
    }

    fn atomically(&mut self, change: impl FnOnce(&mut Self) -> Result<Answer>) -> Result<Answer> {
        let (marks, answer) = (self.marks(), change(self));
        if answer.is_err() {
            self.trees.iter_mut().zip(marks).for_each(|(tree, mark)| tree.abandon(mark));
        }
        if self.checkpoints.is_empty() {
            self.trees.iter_mut().for_each(Tree::forget_marks);
        }
        answer
    }

    fn read(&mut self, read: &Read) -> Result<Answer> {
        self.genesis.hash().check(read.keys())?;
        Ok(match read {
            Read::Roots => Answer::Roots(self.roots()?),
            Read::Sizes => Answer::Sizes(self.trees.iter().map(|tree| tree.size).collect()),
            Read::Leaf { tree, index } => Answer::Leaf(self.tree(*tree)?.leaf(*index)?),
            Read::Path { tree, index } => Answer::Path(self.tree_mut(*tree)?.path(*index)?),
            Read::LowLeaf { tree, key } => {
                let Entry { index, present, .. } = self.indexed(*tree)?.entry(*key)?;
                Answer::LowLeaf(LowLeaf { index, present })
            }
            Read::Find { tree, values, from } if self.tree(*tree)?.spec.kind.is_indexed() => {
                let found = |it: Entry| (it.present && it.index >= *from).then_some(it.index);
                Answer::Find(self.entries(*tree, values)?.into_iter().map(found).collect())
            }
            Read::Get { tree, keys, paths } if self.tree(*tree)?.spec.kind.is_indexed() => {
                Answer::Get(if *paths {
                    self.proofs(*tree, keys)
                } else {
                    self.entries(*tree, keys)
                }?)
            }
            Read::Multiproof { tree, keys } if self.tree(*tree)?.spec.kind.is_indexed() => {
                let mut proof = Multiproof::of(self.tree(*tree)?.size, self.proofs(*tree, keys)?);
                if proof.leaves.is_empty() {
                    proof.siblings.push(self.roots()?[tree.at()].root);
                }
                Answer::Multiproof(proof)
            }
            Read::Values { tree, keys } => {
                self.indexed(*tree)?;
                Answer::Values(keys.iter().map(|key| self.get(*tree, *key)).collect::<Result<_>>()?)
            }
            Read::Find { .. }
            | Read::Get { .. }
            | Read::Multiproof { .. }
            | Read::LeafBlock { .. }
            | Read::Fingerprints { .. }
            | Read::SharedValues { .. } => {
                return Err(needs_a_server());
            }
        })
    }

    fn proofs(&mut self, tree: TreeId, keys: &[Field]) -> Result<Vec<Entry>> {
        let mut entries = self.entries(tree, keys)?;
        for entry in &mut entries {
            entry.path = self.trees[tree.at()].path(entry.index)?;
        }
        Ok(entries)
    }

    fn entries(&self, tree: TreeId, keys: &[Field]) -> Result<Vec<Entry>> {
        let tree = self.indexed(tree)?;
        keys.iter().map(|key| tree.entry(*key)).collect()
    }

    fn marks(&self) -> Vec<Mark> {
        self.trees.iter().map(Tree::mark).collect()
    }

    #[inline]
    fn tree(&self, tree: TreeId) -> Result<&Tree> {
        self.trees.get(tree.at()).ok_or_else(|| no_tree(tree))
    }

    #[inline]
    pub(crate) fn tree_mut(&mut self, tree: TreeId) -> Result<&mut Tree> {
        self.trees.get_mut(tree.at()).ok_or_else(|| no_tree(tree))
    }

    #[inline]
    fn indexed(&self, tree: TreeId) -> Result<&Tree> {
        let tree = self.tree(tree)?;
        tree.spec.check_indexed().map(|()| tree)
    }
}

fn no_tree(tree: TreeId) -> Error {
    Code::InvalidArgument.because(format!("there is no tree {tree}"))
}

fn no_checkpoint() -> Error {
    Code::NoCheckpoint.because("there is no open checkpoint")
}

fn needs_a_server() -> Error {
    Code::Unavailable.because("a witness cannot answer that; it needs a server")
}
