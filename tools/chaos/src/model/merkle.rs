//! A persistent binary Merkle tree with every level stored, hashed one node at a time.

use forkwood_trees::{Field, HashFunction, Leaf, TreeKind, TreeSpec};
use std::sync::{Arc, OnceLock};

type Link = Option<Arc<Node>>;

struct Node {
    content: Content,
    hash: OnceLock<Field>,
}

enum Content {
    Leaf(Leaf),
    Children([Link; 2]),
}

#[derive(Clone)]
pub struct Merkle {
    pub spec: Arc<TreeSpec>,
    zeros: Arc<[Field]>,
    root: Link,
}

impl Merkle {
    pub fn new(spec: &TreeSpec) -> Self {
        let above = |&zero: &Field| Some(hash(spec.hash, spec.node_separator, &[zero, zero]));
        let zeros = std::iter::successors(Some(Field::ZERO), above).take(spec.height as usize + 1);
        Self { spec: Arc::new(spec.clone()), zeros: zeros.collect(), root: None }
    }

    pub fn set(&mut self, index: u64, leaf: Leaf) {
        self.root = with_leaf(&self.root, self.spec.height, index, leaf);
    }

    pub fn leaf(&self, index: u64) -> Leaf {
        match self.node(0, index).as_deref() {
            Some(Node { content: Content::Leaf(leaf), .. }) => *leaf,
            _ => Leaf::EMPTY,
        }
    }

    pub fn root(&self) -> Field {
        self.hash_of(&self.root, self.spec.height)
    }

    pub fn path(&self, index: u64) -> Vec<Field> {
        let sibling = |level| self.hash_of(self.node(level, (index >> level) ^ 1), level);
        (0..self.spec.height).map(sibling).collect()
    }

    fn node(&self, level: u8, position: u64) -> &Link {
        (0..self.spec.height - level).rev().fold(&self.root, |link, bit| match link.as_deref() {
            Some(Node { content: Content::Children(children), .. }) => {
                &children[(position >> bit & 1) as usize]
            }
            _ => &None,
        })
    }

    fn hash_of(&self, link: &Link, level: u8) -> Field {
        let Some(node) = link else { return self.zeros[level as usize] };
        *node.hash.get_or_init(|| match &node.content {
            Content::Leaf(leaf) => self.hash_leaf(leaf),
            Content::Children(children) => {
                let children = children.each_ref().map(|child| self.hash_of(child, level - 1));
                hash(self.spec.hash, self.spec.node_separator, &children)
            }
        })
    }

    fn hash_leaf(&self, leaf: &Leaf) -> Field {
        let hash = |fields: &[Field]| hash(self.spec.hash, self.spec.leaf_separator, fields);
        let next_index = Field::from(leaf.next_index.0);
        match self.spec.kind {
            _ if leaf.is_empty() => Field::ZERO,
            TreeKind::AppendOnly => leaf.key,
            TreeKind::IndexedSet => hash(&[leaf.key, leaf.next_key, next_index]),
            TreeKind::IndexedMap => hash(&[leaf.key, leaf.value, leaf.next_key, next_index]),
        }
    }
}

fn with_leaf(link: &Link, level: u8, index: u64, leaf: Leaf) -> Link {
    let content = if level == 0 {
        Content::Leaf(leaf)
    } else {
        let mut children = match link.as_deref() {
            Some(Node { content: Content::Children(children), .. }) => children.clone(),
            _ => [None, None],
        };
        let side = (index >> (level - 1) & 1) as usize;
        children[side] = with_leaf(&children[side], level - 1, index, leaf);
        Content::Children(children)
    };
    Some(Arc::new(Node { content, hash: OnceLock::new() }))
}

fn hash(function: HashFunction, separator: Option<u64>, fields: &[Field]) -> Field {
    let inputs = separator.map(Field::from).into_iter().chain(fields.iter().copied());
    match inputs.collect::<Vec<_>>()[..] {
        [a, b] => function.hash([a, b]),
        [a, b, c] => function.hash([a, b, c]),
        [a, b, c, d] => function.hash([a, b, c, d]),
        [a, b, c, d, e] => function.hash([a, b, c, d, e]),
        _ => unreachable!("a node or leaf has two to four fields and at most one separator"),
    }
}
