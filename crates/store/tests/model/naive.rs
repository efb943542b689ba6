//! The trees exactly as they are specified: lists of leaves, changed one leaf at a time.

use forkwood_trees::{Answer, BatchWitness, BlockNumber, Code, Entry, Field, Genesis, Item, Leaf};
use forkwood_trees::{HashFunction, TreeSpec, TreeState, Witness, WitnessKind};
use forkwood_trees::{LeafIndex, LowLeaf, Op, Read, SequentialWitness, TreeId, TreeKind};
use sha2::Digest;
use std::collections::{BTreeMap, HashMap};

/// An answer, or every code that a refusal may carry.
pub type Expected = Result<Answer, Vec<Code>>;

#[derive(Clone)]
pub struct Tree {
    pub spec: TreeSpec,
    pub leaves: Vec<Leaf>,
    /// The block that added each committed leaf.
    blocks: Vec<BlockNumber>,
    /// In an indexed tree, where each listed key is.
    pub listed: BTreeMap<Field, usize>,
    /// By level and position. Changing a leaf forgets its ancestors.
    nodes: HashMap<(u8, u64), Field>,
    empty: Vec<Field>,
}

fn hash(function: HashFunction, separator: Option<u64>, inputs: &[Field]) -> Field {
    let inputs = separator.map(Field::from).into_iter().chain(inputs.iter().copied());
    let words = Vec::from_iter(inputs.map(Field::to_bytes));
    Field::new(match function {
        HashFunction::Poseidon2 => poseidon2(&words),
        HashFunction::Blake3 => blake3::hash(words.as_flattened()).into(),
        HashFunction::Sha256 => sha2::Sha256::digest(words.as_flattened()).into(),
        HashFunction::Keccak256 => sha3::Keccak256::digest(words.as_flattened()).into(),
    })
}

fn poseidon2(words: &[[u8; 32]]) -> [u8; 32] {
    match *words {
        [a, b] => forkwood_hash::hash(&[a, b]),
        [a, b, c] => forkwood_hash::hash(&[a, b, c]),
        [a, b, c, d] => forkwood_hash::hash(&[a, b, c, d]),
        [a, b, c, d, e] => forkwood_hash::hash(&[a, b, c, d, e]),
        _ => unreachable!("a node or a leaf has two to five inputs"),
    }
}

impl Tree {
    fn new(spec: &TreeSpec) -> Self {
        let above = |&below: &Field| Some(hash(spec.hash, spec.node_separator, &[below, below]));
        let empty = std::iter::successors(Some(Field::ZERO), above);
        let mut tree = Self {
            spec: spec.clone(),
            leaves: Vec::new(),
            blocks: vec![BlockNumber(0); spec.prefill as usize],
            listed: BTreeMap::new(),
            nodes: HashMap::new(),
            empty: empty.take(spec.height as usize + 1).collect(),
        };
        let implicit = (0..spec.prefill - spec.leaves.len() as u64).map(Field::from);
        let implicit =
            implicit.map(|key| Item::from(if tree.indexed() { key } else { Field::ZERO }));
        for item in implicit.chain(spec.leaves.clone()).collect::<Vec<_>>() {
            let at = tree.leaves.len();
            if tree.indexed() && at > 0 {
                let leaf = tree.change_low_leaf(item, at).expect("prefilled keys differ");
                tree.push(leaf);
            } else {
                tree.leaves.push(item.into());
                tree.listed.insert(item.key, at);
            }
        }
        tree
    }

    pub fn indexed(&self) -> bool {
        self.spec.kind != TreeKind::AppendOnly
    }

    fn node(&mut self, level: u8, position: u64) -> Field {
        if position << level >= self.leaves.len() as u64 {
            return self.empty[level as usize];
        }
        if let Some(known) = self.nodes.get(&(level, position)) {
            return *known;
        }
        let node = match level.checked_sub(1) {
            None => self.leaf_hash(self.leaves[position as usize]),
            Some(below) => {
                let children = [self.node(below, 2 * position), self.node(below, 2 * position + 1)];
                hash(self.spec.hash, self.spec.node_separator, &children)
            }
        };
        self.nodes.insert((level, position), node);
        node
    }

    fn leaf_hash(&self, leaf: Leaf) -> Field {
        let (Leaf { key, value, next_key, .. }, next) = (leaf, Field::from(leaf.next_index.0));
        match self.spec.kind {
            TreeKind::AppendOnly => key,
            _ if leaf == Leaf::EMPTY => Field::ZERO,
            TreeKind::IndexedSet => {
                hash(self.spec.hash, self.spec.leaf_separator, &[key, next_key, next])
            }
            TreeKind::IndexedMap => {
                hash(self.spec.hash, self.spec.leaf_separator, &[key, value, next_key, next])
            }
        }
    }

    fn path(&mut self, index: u64) -> Vec<Field> {
        (0..self.spec.height).map(|level| self.node(level, (index >> level) ^ 1)).collect()
    }

    fn witness(&mut self, at: usize) -> Witness {
        let leaf = self.leaves.get(at).copied().unwrap_or(Leaf::EMPTY);
        Witness { index: LeafIndex(at as u64), leaf, path: self.path(at as u64) }
    }

    fn blank(&self) -> Witness {
        let path = vec![Field::ZERO; self.spec.height as usize];
        Witness { index: LeafIndex(0), leaf: Leaf::EMPTY, path }
    }

    fn set(&mut self, at: usize, leaf: Leaf) {
        self.leaves[at] = leaf;
        (0..=self.spec.height)
            .for_each(|level| _ = self.nodes.remove(&(level, at as u64 >> level)));
    }

    fn push(&mut self, leaf: Leaf) {
        self.leaves.push(leaf);
        self.set(self.leaves.len() - 1, leaf);
        if self.indexed() && leaf != Leaf::EMPTY {
            self.listed.insert(leaf.key, self.leaves.len() - 1);
        }
    }

    fn low(&self, key: Field) -> usize {
        *self.listed.range(..=key).next_back().expect("key 0 is always listed").1
    }

    /// Updates a present key, or else links a new one at `at` and returns its leaf.
    fn change_low_leaf(&mut self, item: Item, at: usize) -> Option<Leaf> {
        let (place, Item { key, value }) = (self.low(item.key), item);
        let low = self.leaves[place];
        if low.key == key {
            self.set(place, Leaf { value, ..low });
            return None;
        }
        self.set(place, Leaf { next_key: key, next_index: LeafIndex(at as u64), ..low });
        Some(Leaf { key, value, ..low })
    }

    fn refuse_if_spent(&self, item: Item, faults: &mut Vec<Code>) {
        if self.spec.kind == TreeKind::IndexedSet && self.listed.contains_key(&item.key) {
            faults.push(Code::DuplicateKey);
        }
    }

    fn write(&mut self, items: &[Item], faults: &mut Vec<Code>) {
        for &item in items {
            let leaf = match self.spec.kind {
                TreeKind::IndexedMap if item == Item::EMPTY => None,
                TreeKind::IndexedMap => self.change_low_leaf(item, self.leaves.len()),
                TreeKind::IndexedSet if item != Item::EMPTY => {
                    self.refuse_if_spent(item, faults);
                    self.change_low_leaf(item, self.leaves.len()).or(Some(Leaf::EMPTY))
                }
                _ => Some(item.into()),
            };
            leaf.into_iter().for_each(|leaf| self.push(leaf));
        }
    }

    fn sequential(&mut self, items: &[Item], faults: &mut Vec<Code>) -> Answer {
        let (mut low_leaves, mut insertions) = (Vec::new(), Vec::new());
        for &item in items.iter().filter(|&&item| item != Item::EMPTY) {
            self.refuse_if_spent(item, faults);
            low_leaves.push(self.witness(self.low(item.key)));
            let leaf = self.change_low_leaf(item, self.leaves.len());
            insertions.push(if leaf.is_some() {
                self.witness(self.leaves.len())
            } else {
                self.blank()
            });
            leaf.into_iter().for_each(|leaf| self.push(leaf));
        }
        Answer::Sequential(SequentialWitness { low_leaves, insertions })
    }

    fn batch(
        &mut self,
        items: &[Item],
        subtree_height: u8,
        faults: &mut Vec<Code>,
    ) -> BatchWitness {
        let mut order: Vec<usize> = (0..items.len()).collect();
        order.sort_by(|&a, &b| items[b].key.cmp(&items[a].key));
        let (size, mut new) = (self.leaves.len(), vec![Leaf::EMPTY; items.len()]);
        let (mut low_leaves, mut last_key) = (Vec::new(), None);
        for &at in order.iter().filter(|&&at| items[at] != Item::EMPTY) {
            self.refuse_if_spent(items[at], faults);
            if last_key.replace(items[at].key) == Some(items[at].key) {
                faults.push(Code::DuplicateKey);
            }
            low_leaves.push(self.witness(self.low(items[at].key)));
            new[at] = self.change_low_leaf(items[at], size + at).unwrap_or(Leaf::EMPTY);
        }
        low_leaves.resize(items.len(), self.blank());
        // In a full tree there is no index `size` to give the path of.
        faults.extend((size as u64 >> self.spec.height != 0).then_some(Code::TreeFull));
        faults.extend((subtree_height > self.spec.height).then_some(Code::InvalidArgument));
        let subtree_path = self.path(size as u64).into_iter().skip(subtree_height.into()).collect();
        new.into_iter().for_each(|leaf| self.push(leaf));
        BatchWitness {
            low_leaves,
            sorted_leaves: order.iter().map(|&at| items[at]).collect(),
            sorted_indices: order.iter().map(|&at| at as u64).collect(),
            subtree_path,
        }
    }

    fn find(&self, value: Field, from: LeafIndex) -> Option<LeafIndex> {
        let found = if self.indexed() {
            self.listed.get(&value).map(|&at| at as u64).filter(|&at| at >= from.0)
        } else {
            let holds = |&at: &u64| self.leaves[at as usize].key == value && value != Field::ZERO;
            (from.0..self.leaves.len() as u64).find(holds)
        };
        found.map(LeafIndex)
    }
}

/// A block's trees, or a fork's with its checkpoints.
#[derive(Clone)]
pub struct State {
    pub trees: Vec<Tree>,
    checkpoints: Vec<Vec<Tree>>,
}

impl State {
    pub fn genesis(genesis: &Genesis) -> Self {
        Self { trees: genesis.trees.iter().map(Tree::new).collect(), checkpoints: Vec::new() }
    }

    pub fn committed_as(&self, block: BlockNumber) -> Self {
        let mut trees = self.trees.clone();
        trees.iter_mut().for_each(|tree| tree.blocks.resize(tree.leaves.len(), block));
        Self { trees, checkpoints: Vec::new() }
    }

    /// The same leaves, in a fork that answers `leaf_block` for `base`.
    pub fn with_blocks_of(&self, base: &Self) -> Self {
        let mut trees = self.trees.clone();
        trees.iter_mut().zip(&base.trees).for_each(|(tree, old)| tree.blocks = old.blocks.clone());
        Self { trees, checkpoints: Vec::new() }
    }

    pub fn roots(&mut self) -> Vec<TreeState> {
        let state = |tree: &mut Tree| TreeState {
            root: tree.node(tree.spec.height, 0),
            size: tree.leaves.len() as u64,
        };
        self.trees.iter_mut().map(state).collect()
    }

    pub fn run(&mut self, op: &Op) -> Expected {
        match op {
            Op::Read(read) => return self.read(read).ok_or(vec![Code::InvalidArgument]),
            Op::Write(_) | Op::Insert { .. } => return self.change(op),
            Op::Publish => return Ok(Answer::Written),
            Op::Match(_) => unreachable!("the model is given the writes that a match stands for"),
            Op::Checkpoint => self.checkpoints.push(self.trees.clone()),
            Op::Revert => self.trees = self.checkpoints.pop().ok_or(vec![Code::NoCheckpoint])?,
            Op::Keep => drop(self.checkpoints.pop().ok_or(vec![Code::NoCheckpoint])?),
        }
        Ok(Answer::Depth(self.checkpoints.len() as u32))
    }

    /// Changes a copy, and keeps it only if nothing was wrong.
    fn change(&mut self, op: &Op) -> Expected {
        let (mut trees, mut faults, mut answer) = (self.trees.clone(), Vec::new(), Answer::Written);
        let (parts, witness) = match op {
            Op::Write(write) => (write.trees.clone(), None),
            Op::Insert { tree, items, witness } => (vec![(*tree, items.clone())], Some(*witness)),
            _ => unreachable!("only writes and inserts change trees"),
        };
        for (tree, items) in &parts {
            let takes = |tree: &&mut Tree| {
                let has_values = items.iter().any(|item| item.value != Field::ZERO);
                (tree.spec.kind == TreeKind::IndexedMap || !has_values)
                    && (tree.indexed() || witness.is_none())
            };
            let Some(tree) = trees.get_mut(tree.at()).filter(takes) else {
                faults.push(Code::InvalidArgument);
                continue;
            };
            let is_marked = matches!(witness, Some(WitnessKind::UncheckedBatch { .. }));
            if tree.spec.kind == TreeKind::IndexedMap && !is_marked {
                let of_slot_0 = items.iter().filter(|item| item.key == Field::ZERO);
                let values = Vec::from_iter(
                    [tree.leaves[0].value].into_iter().chain(of_slot_0.map(|it| it.value)),
                );
                if values.windows(2).any(|pair| pair[0] != Field::ZERO && pair[1] == Field::ZERO) {
                    faults.push(Code::InvalidArgument);
                }
            }
            match witness {
                None => tree.write(items, &mut faults),
                Some(WitnessKind::Sequential) => answer = tree.sequential(items, &mut faults),
                Some(WitnessKind::UncheckedBatch { subtree_height }) => {
                    answer = Answer::Batch(tree.batch(items, subtree_height, &mut faults));
                }
                Some(WitnessKind::UnmarkedBatch { .. }) => unreachable!("only the wire gives one"),
                Some(WitnessKind::Batch { subtree_height }) => {
                    let (first, room) = (tree.leaves.len(), 1 << subtree_height);
                    let mut made = tree.batch(items, subtree_height, &mut faults);
                    if room > 1 && (first % room > 0 || items.len() > room) {
                        made.subtree_path.clear();
                    }
                    answer = Answer::Batch(made);
                }
            }
            if tree.leaves.len() as u64 > 1 << tree.spec.height {
                faults.push(Code::TreeFull);
            }
        }
        if faults.is_empty() {
            self.trees = trees;
            return Ok(answer);
        }
        Err(faults)
    }

    /// `None` if the read is not valid.
    fn read(&mut self, read: &Read) -> Option<Answer> {
        Some(match read {
            Read::Roots => Answer::Roots(self.roots()),
            Read::Sizes => {
                Answer::Sizes(self.trees.iter().map(|t| t.leaves.len() as u64).collect())
            }
            Read::Leaf { tree, index } => {
                Answer::Leaf(self.tree(*tree, &[*index])?.leaves.get(index.0 as usize).copied())
            }
            Read::Path { tree, index } => Answer::Path(self.tree(*tree, &[*index])?.path(index.0)),
            Read::LowLeaf { tree, key } => {
                let tree = self.tree(*tree, &[]).filter(|tree| tree.indexed())?;
                let index = LeafIndex(tree.low(*key) as u64);
                Answer::LowLeaf(LowLeaf { index, present: tree.listed.contains_key(key) })
            }
            Read::Find { tree, values, from } => {
                let tree = self.tree(*tree, &[])?;
                Answer::Find(values.iter().map(|value| tree.find(*value, *from)).collect())
            }
            Read::Get { tree, keys, paths } => {
                let tree = self.tree(*tree, &[])?;
                let entry = |key: &Field| {
                    let (index, present) = match tree.indexed() {
                        true => (tree.low(*key), tree.listed.contains_key(key)),
                        false => match tree.find(*key, LeafIndex(0)) {
                            Some(first) => (first.0 as usize, true),
                            None => return Entry::NONE,
                        },
                    };
                    let path = if *paths { tree.path(index as u64) } else { Vec::new() };
                    Entry {
                        index: LeafIndex(index as u64),
                        present,
                        leaf: tree.leaves[index],
                        path,
                    }
                };
                Answer::Get(keys.iter().map(entry).collect())
            }
            &Read::Multiproof { tree, ref keys } => {
                let get = Read::Get { tree, keys: keys.clone(), paths: true };
                let Answer::Get(entries) = self.read(&get)? else { unreachable!() };
                let size = self.tree(tree, &[])?.leaves.len() as u64;
                let mut proof = forkwood_trees::Multiproof::of(size, entries);
                proof
                    .siblings
                    .extend(proof.leaves.is_empty().then(|| self.roots()[tree.at()].root));
                Answer::Multiproof(proof)
            }
            Read::Values { tree, keys } => {
                let tree = self.tree(*tree, &[]).filter(|tree| tree.indexed())?;
                let value = |key| tree.listed.get(key).map(|_| tree.leaves[tree.low(*key)].value);
                Answer::Values(keys.iter().map(value).collect())
            }
            Read::SharedValues { .. } | Read::Fingerprints { .. } => {
                unreachable!("the model does not keep a fork's base")
            }
            Read::LeafBlock { tree, indices } => {
                let blocks = &self.tree(*tree, indices)?.blocks;
                Answer::LeafBlock(
                    indices.iter().map(|i| blocks.get(i.0 as usize).copied()).collect(),
                )
            }
        })
    }

    fn tree(&mut self, tree: TreeId, indices: &[LeafIndex]) -> Option<&mut Tree> {
        let tree = self.trees.get_mut(tree.at())?;
        indices.iter().all(|index| index.0 < 1 << tree.spec.height).then_some(tree)
    }
}
