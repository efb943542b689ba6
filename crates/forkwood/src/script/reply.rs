//! The JSON shape of each answer.

use forkwood_trees::{
    Answer, BlockNumber, Code, Entry, Error, Field, Genesis, Header, Height, Item, Leaf, LeafIndex,
    LowLeaf, Multiproof, Op, Read, TreeChanges, TreeId, TreeKind, TreeState, Witness,
};
use serde::{Deserialize, Serialize, Serializer};

#[derive(Serialize)]
#[serde(untagged)]
pub enum Reply {
    Done {},
    Refused {
        error: Code,
        message: String,
    },
    /// To a commit of a frozen fork that may be meant for another block.
    NoRepeat {
        error: Code,
        message: String,
        earlier: Box<Reply>,
    },
    Forked {
        base: BlockNumber,
    },
    Sealed {
        proposal: String,
    },
    Tip {
        block: BlockNumber,
        height: Height,
    },
    Roots {
        trees: Trees,
    },
    Changes {
        trees: Changes,
    },
    Sizes {
        sizes: Vec<u64>,
    },
    Leaf {
        leaf: Option<LeafJson>,
    },
    Path {
        path: Vec<Field>,
    },
    LowLeaf(LowLeaf),
    Find {
        indices: Vec<Option<LeafIndex>>,
    },
    LeafBlock {
        blocks: Vec<Option<BlockNumber>>,
    },
    Get {
        entries: Vec<EntryJson>,
    },
    Multiproof {
        size: u64,
        leaves: Vec<PlacedLeafJson>,
        siblings: Vec<Field>,
    },
    Depth {
        depth: u32,
    },
    Sequential {
        low_leaves: Vec<WitnessJson>,
        insertions: Vec<WitnessJson>,
    },
    Batch {
        low_leaves: Vec<WitnessJson>,
        sorted_leaves: Vec<ItemJson>,
        sorted_indices: Vec<u64>,
        subtree_path: Vec<Field>,
    },
}

/// The tree whose leaves the answer to `op` shows, if it shows any.
pub fn tree_shown(op: &Op) -> Option<TreeId> {
    match op {
        Op::Read(
            Read::Leaf { tree, .. } | Read::Get { tree, .. } | Read::Multiproof { tree, .. },
        )
        | Op::Insert { tree, .. } => Some(*tree),
        _ => None,
    }
}

impl Reply {
    /// `tree` is [`tree_shown`] of the op that was answered.
    pub fn new(answer: Answer, tree: Option<TreeId>, genesis: &Genesis) -> Self {
        let kind =
            || genesis.trees[tree.expect("only ops on one tree answer with leaves").at()].kind;
        let witnesses =
            |list: Vec<Witness>| list.into_iter().map(|w| WitnessJson::new(w, kind())).collect();
        match answer {
            Answer::Written => Self::Done {},
            Answer::Roots(states) => Self::Roots { trees: Trees::new(&states, genesis) },
            Answer::Sizes(sizes) => Self::Sizes { sizes },
            Answer::Leaf(leaf) => Self::Leaf { leaf: leaf.map(|leaf| LeafJson::new(leaf, kind())) },
            Answer::Path(path) => Self::Path { path },
            Answer::LowLeaf(low_leaf) => Self::LowLeaf(low_leaf),
            Answer::Find(indices) => Self::Find { indices },
            Answer::LeafBlock(blocks) => Self::LeafBlock { blocks },
            Answer::Get(entries) => Self::Get {
                entries: entries.into_iter().map(|entry| EntryJson::new(entry, kind())).collect(),
            },
            Answer::Multiproof(Multiproof { size, leaves, siblings }) => {
                Self::Multiproof { size, leaves: PlacedLeafJson::all(leaves, kind()), siblings }
            }
            Answer::Values(_) | Answer::Fingerprints(_) | Answer::KeysUnknown => Self::Refused {
                error: Code::Unavailable,
                message: "the server gave the wrong kind of answer".into(),
            },
            Answer::Depth(depth) => Self::Depth { depth },
            Answer::Sequential(sequential) => Self::Sequential {
                low_leaves: witnesses(sequential.low_leaves),
                insertions: witnesses(sequential.insertions),
            },
            Answer::Batch(batch) => Self::Batch {
                low_leaves: witnesses(batch.low_leaves),
                sorted_leaves: batch
                    .sorted_leaves
                    .iter()
                    .map(|i| ItemJson::new(i, kind()))
                    .collect(),
                sorted_indices: batch.sorted_indices,
                subtree_path: batch.subtree_path,
            },
        }
    }

    pub fn tip(header: &Header) -> Self {
        Self::Tip { block: header.number, height: header.height }
    }

    /// `place` names the file and line of the request.
    pub fn refused(error: Error, place: impl std::fmt::Display) -> Self {
        Self::Refused { error: error.code, message: format!("{place}: {}", error.message) }
    }
}

/// Each tree's root and size under its name, in genesis order.
pub struct Trees(Vec<(String, TreeState)>);

impl Trees {
    pub fn new(states: &[TreeState], genesis: &Genesis) -> Self {
        Self(genesis.trees.iter().map(|tree| tree.name.clone()).zip(states.to_vec()).collect())
    }
}

impl Serialize for Trees {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, state)| (name, state)))
    }
}

/// Each tree's changed leaves under its name, in genesis order.
pub struct Changes(Vec<(String, Vec<PlacedLeafJson>)>);

#[derive(Serialize)]
pub struct PlacedLeafJson {
    index: LeafIndex,
    leaf: LeafJson,
}

impl PlacedLeafJson {
    fn all(leaves: Vec<(LeafIndex, Leaf)>, kind: TreeKind) -> Vec<Self> {
        let show = |(index, leaf)| Self { index, leaf: LeafJson::new(leaf, kind) };
        leaves.into_iter().map(show).collect()
    }
}

impl Changes {
    pub fn new(trees: Vec<TreeChanges>, genesis: &Genesis) -> Self {
        let named = genesis.trees.iter().zip(trees).filter(|(_, leaves)| !leaves.is_empty());
        let shown =
            named.map(|(spec, leaves)| (spec.name.clone(), PlacedLeafJson::all(leaves, spec.kind)));
        Self(shown.collect())
    }
}

impl Serialize for Changes {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, leaves)| (name, leaves)))
    }
}

/// A leaf with only the fields that its kind of tree has.
#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
pub enum LeafJson {
    AppendOnly { value: Field },
    IndexedSet { key: Field, next_key: Field, next_index: LeafIndex },
    IndexedMap { key: Field, value: Field, next_key: Field, next_index: LeafIndex },
}

impl LeafJson {
    pub fn new(Leaf { key, value, next_key, next_index }: Leaf, kind: TreeKind) -> Self {
        match kind {
            TreeKind::AppendOnly => Self::AppendOnly { value: key },
            TreeKind::IndexedSet => Self::IndexedSet { key, next_key, next_index },
            TreeKind::IndexedMap => Self::IndexedMap { key, value, next_key, next_index },
        }
    }
}

impl From<LeafJson> for Leaf {
    fn from(leaf: LeafJson) -> Self {
        match leaf {
            LeafJson::AppendOnly { value } => Self { key: value, ..Self::EMPTY },
            LeafJson::IndexedSet { key, next_key, next_index } => {
                Self { key, value: Field::ZERO, next_key, next_index }
            }
            LeafJson::IndexedMap { key, value, next_key, next_index } => {
                Self { key, value, next_key, next_index }
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WitnessJson {
    index: LeafIndex,
    leaf: LeafJson,
    path: Vec<Field>,
}

impl WitnessJson {
    pub fn new(Witness { index, leaf, path }: Witness, kind: TreeKind) -> Self {
        Self { index, leaf: LeafJson::new(leaf, kind), path }
    }
}

impl From<WitnessJson> for Witness {
    fn from(WitnessJson { index, leaf, path }: WitnessJson) -> Self {
        Self { index, leaf: leaf.into(), path }
    }
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum ItemJson {
    Key(Field),
    Pair(Field, Field),
}

impl ItemJson {
    fn new(item: &Item, kind: TreeKind) -> Self {
        match kind {
            TreeKind::IndexedMap => Self::Pair(item.key, item.value),
            _ => Self::Key(item.key),
        }
    }
}

#[derive(Serialize)]
pub struct EntryJson {
    index: LeafIndex,
    present: bool,
    leaf: LeafJson,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    path: Vec<Field>,
}

impl EntryJson {
    fn new(Entry { index, present, leaf, path }: Entry, kind: TreeKind) -> Self {
        Self { index, present, leaf: LeafJson::new(leaf, kind), path }
    }
}
