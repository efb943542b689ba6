//! How one tree hashes its leaves and nodes. Every call takes a batch, to fill the vector lanes.

use crate::{Field, HashFunction, Leaf, TreeKind, TreeSpec};

/// The hashing rules of one tree: its hash, its kind, its separators and its empty subtrees.
#[derive(Clone, Debug)]
pub struct TreeHasher {
    hash: HashFunction,
    kind: TreeKind,
    node_separator: Option<Field>,
    leaf_separator: Option<Field>,
    /// The empty subtree of each level, up to the root's.
    zeros: Vec<Field>,
}

impl TreeHasher {
    /// Hashes the empty subtree of every level, so make one hasher a tree and keep it.
    pub fn new(spec: &TreeSpec) -> Self {
        let mut hasher = Self {
            hash: spec.hash,
            kind: spec.kind,
            node_separator: spec.node_separator.map(Field::from),
            leaf_separator: spec.leaf_separator.map(Field::from),
            zeros: vec![Field::ZERO],
        };
        for level in 0..spec.height {
            let zero = hasher.zero(level);
            hasher.zeros.push(hasher.node(zero, zero));
        }
        hasher
    }

    /// The tree's hash, which also decides the words that it takes.
    #[inline]
    pub fn function(&self) -> HashFunction {
        self.hash
    }

    /// The tree's kind, which decides the fields that a leaf's hash covers.
    #[inline]
    pub fn kind(&self) -> TreeKind {
        self.kind
    }

    /// The level of the root, which is also the length of a path.
    #[inline]
    pub fn height(&self) -> u8 {
        (self.zeros.len() - 1) as u8
    }

    /// The hash of an empty subtree whose root is at `level`. Leaves are level 0.
    #[inline]
    pub fn zero(&self, level: u8) -> Field {
        self.zeros[level as usize]
    }

    /// The siblings of any leaf of an empty tree.
    pub fn empty_path(&self) -> &[Field] {
        &self.zeros[..self.height().into()]
    }

    /// The parent of two children. [`TreeHasher::nodes`] is faster for many pairs.
    pub fn node(&self, left: Field, right: Field) -> Field {
        self.nodes(&[[left, right]])[0]
    }

    /// The parent of each pair of children.
    pub fn nodes(&self, pairs: &[[Field; 2]]) -> Vec<Field> {
        match self.node_separator {
            None => self.hash.hash_each(pairs, |pair| *pair),
            Some(separator) => {
                self.hash.hash_each(pairs, |&[left, right]| [separator, left, right])
            }
        }
    }

    /// [`TreeHasher::nodes`] for pairs of different trees, in as few batches as can be.
    pub fn nodes_of_trees(pairs: &[(&Self, [Field; 2])]) -> Vec<Field> {
        let is_plain = |(hasher, _): &(&Self, _)| hasher.node_separator.is_none();
        let hash_run = |run: &[(&Self, [Field; 2])]| match is_plain(&run[0]) {
            true => run[0].0.hash.hash_each(run, |(_, pair)| *pair),
            false => run[0].0.hash.hash_each(run, |&(hasher, [left, right])| {
                [hasher.node_separator.expect("the run has separators"), left, right]
            }),
        };
        let is_alike =
            |a: &(&Self, _), b: &(&Self, _)| is_plain(a) == is_plain(b) && a.0.hash == b.0.hash;
        pairs.chunk_by(is_alike).flat_map(hash_run).collect()
    }

    /// [`TreeHasher::nodes`] for children at `level`, without hashing empty subtrees again.
    pub fn nodes_above(&self, level: u8, pairs: &[[Field; 2]]) -> Vec<Field> {
        let empty = [self.zero(level); 2];
        skipping(pairs, &empty, self.zero(level + 1), |pairs| self.nodes(pairs))
    }

    /// The hash of each leaf. Padding gives zero, and a leaf of an append-only tree gives its
    /// value.
    pub fn leaves(&self, leaves: &[Leaf]) -> Vec<Field> {
        let next = |leaf: &Leaf| Field::from(leaf.next_index.0);
        skipping(leaves, &Leaf::EMPTY, Field::ZERO, |leaves| {
            match (self.kind, self.leaf_separator) {
                (TreeKind::AppendOnly, _) => leaves.iter().map(|leaf| leaf.key).collect(),
                (TreeKind::IndexedSet, None) => {
                    self.hash.hash_each(leaves, |l| [l.key, l.next_key, next(l)])
                }
                (TreeKind::IndexedSet, Some(separator)) => {
                    self.hash.hash_each(leaves, |l| [separator, l.key, l.next_key, next(l)])
                }
                (TreeKind::IndexedMap, None) => {
                    self.hash.hash_each(leaves, |l| [l.key, l.value, l.next_key, next(l)])
                }
                (TreeKind::IndexedMap, Some(separator)) => self
                    .hash
                    .hash_each(leaves, |l| [separator, l.key, l.value, l.next_key, next(l)]),
            }
        })
    }

    /// The ancestor at level `to` of the leftmost node at level `from`, when all else is empty.
    pub fn lift(&self, node: Field, from: u8, to: u8) -> Field {
        (from..to).fold(node, |node, level| self.node(node, self.zero(level)))
    }
}

impl TreeSpec {
    /// The root of the prefilled leaves alone.
    pub fn prefilled_root(&self) -> Field {
        let hasher = TreeHasher::new(self);
        let mut row = hasher.leaves(&self.prefilled_leaves());
        for level in 0..self.height {
            row.resize(row.len().next_multiple_of(2).max(2), hasher.zero(level));
            row = hasher.nodes_above(level, row.as_chunks().0);
        }
        row[0]
    }
}

/// `hash` of the inputs, except that those equal to `empty` give `known` for free.
fn skipping<T: Copy + PartialEq>(
    inputs: &[T],
    empty: &T,
    known: Field,
    hash: impl Fn(&[T]) -> Vec<Field>,
) -> Vec<Field> {
    if !inputs.contains(empty) {
        return hash(inputs);
    }
    let filled: Vec<T> = inputs.iter().filter(|input| *input != empty).copied().collect();
    let mut hashes = hash(&filled).into_iter();
    let mut next = || hashes.next().expect("one hash for each filled input");
    inputs.iter().map(|input| if input == empty { known } else { next() }).collect()
}
