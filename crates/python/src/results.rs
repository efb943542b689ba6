//! Making Python's values of the client's. The records are those of `forkwood/_values.py`.

use crate::context::{Context, IntoPython, Returned};
use crate::errors::raise;
use forkwood_client::{Fetches, KeyList};
use forkwood_trees::{
    Answer, AttemptId, BatchWitness, BlockNumber, ChainEvent, Entry, EventCursor, EventKind, Field,
    Header, Height, Item, Leaf, LeafIndex, LowLeaf, Multiproof, Parent, Proposal, ProposalId,
    SequentialWitness, TreeChanges, TreeId, TreeState, Witness,
};
use pyo3::{
    IntoPyObjectExt,
    prelude::*,
    sync::PyOnceLock,
    types::{PyBytes, PyDict, PyInt},
};

/// One value a tree in genesis order, which becomes a dict by the trees' names.
pub struct ByTree<T>(pub Vec<T>);

pub struct Bytes(pub Vec<u8>);

#[derive(Clone)]
pub struct Event(pub ChainEvent, pub Option<Vec<TreeChanges>>);

impl IntoPython for Field {
    fn into_python(self, py: Python, _: &Context) -> Returned {
        if self.as_bytes()[..24] == [0; 24] {
            return self.word(3).into_py_any(py);
        }
        static FROM_BYTES: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let find = || py.get_type::<PyInt>().getattr("from_bytes").map(Bound::unbind);
        FROM_BYTES.get_or_try_init(py, find)?.call1(py, (PyBytes::new(py, self.as_bytes()),))
    }
}

macro_rules! plain {
    ($($type:ty: $pattern:pat => $value:expr;)*) => {$(
        impl IntoPython for $type {
            fn into_python(self, py: Python, _: &Context) -> Returned {
                let $pattern = self;
                $value.into_py_any(py)
            }
        }
    )*};
}

plain! {
    (): () => None::<bool>;
    bool: flag => flag;
    u32: number => number;
    u64: number => number;
    Bytes: Bytes(bytes) => bytes;
    BlockNumber: BlockNumber(number) => number;
    Height: Height(height) => height;
    LeafIndex: LeafIndex(index) => index;
    EventCursor: EventCursor(cursor) => cursor;
    ProposalId: id => id.to_string();
    AttemptId: id => id.to_string();
    EventKind: kind => match kind {
        EventKind::Committed => "committed",
        EventKind::Rewound => "rewound",
        EventKind::Finalized => "finalized",
    };
}

macro_rules! records {
    ($($type:ident: $it:ident => ($($part:expr),*);)*) => {$(
        impl IntoPython for $type {
            fn into_python(self, py: Python, context: &Context) -> Returned {
                static CLASS: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
                let ($it, class) = (self, CLASS.import(py, "forkwood._values", stringify!($type))?);
                Ok(class.call1(($($part.into_python(py, context)?,)*))?.unbind())
            }
        }
    )*};
}

records! {
    TreeState: it => (it.root, it.size);
    Header: it => (it.number, it.parent, it.height, ByTree(it.trees), Bytes(it.metadata));
    Proposal: it => (it.id, it.parent, it.height, ByTree(it.trees), it.block);
    Event: it => (it.0.kind, it.0.block, it.0.cursor, it.1.map(ByTree));
    Leaf: it => (it.key, it.value, it.next_key, it.next_index);
    LowLeaf: it => (it.index, it.present);
    Entry: it => (it.index, it.present, it.leaf, it.path);
    Witness: it => (it.index, it.leaf, it.path);
    SequentialWitness: it => (it.low_leaves, it.insertions);
    BatchWitness: it => (it.low_leaves, it.sorted_leaves, it.sorted_indices, it.subtree_path);
    Multiproof: it => (it.size, it.leaves, it.siblings);
    Fetches: it => (it.round_trips, it.keys, it.misses);
}

impl<T: IntoPython> IntoPython for Option<T> {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        self.map_or_else(|| Ok(py.None()), |value| value.into_python(py, context))
    }
}

impl<T: IntoPython> IntoPython for Vec<T> {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        let values = self.into_iter().map(|value| value.into_python(py, context));
        values.collect::<PyResult<Vec<_>>>()?.into_py_any(py)
    }
}

impl<A: IntoPython, B: IntoPython> IntoPython for (A, B) {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        (self.0.into_python(py, context)?, self.1.into_python(py, context)?).into_py_any(py)
    }
}

impl<T: IntoPython> IntoPython for ByTree<T> {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        let dict = PyDict::new(py);
        for (tree, value) in context.genesis.trees.iter().zip(self.0) {
            dict.set_item(&tree.name, value.into_python(py, context)?)?;
        }
        dict.into_py_any(py)
    }
}

impl IntoPython for TreeId {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        context.genesis.tree(self).map_err(raise)?.name.as_str().into_py_any(py)
    }
}

impl IntoPython for Item {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        (self.key, self.value).into_python(py, context)
    }
}

impl IntoPython for KeyList {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        let lists = self.0.into_iter().map(|(tree, keys)| (tree, keys.to_vec()));
        Vec::from_iter(lists).into_python(py, context)
    }
}

impl IntoPython for Parent {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        match self {
            Self::Block(number) => number.into_python(py, context),
            Self::Proposal(id) => id.into_python(py, context),
        }
    }
}

impl IntoPython for Answer {
    fn into_python(self, py: Python, context: &Context) -> Returned {
        match self {
            Self::Roots(trees) => ByTree(trees).into_python(py, context),
            Self::Sizes(sizes) => ByTree(sizes).into_python(py, context),
            Self::Leaf(leaf) => leaf.into_python(py, context),
            Self::Path(path) => path.into_python(py, context),
            Self::LowLeaf(low) => low.into_python(py, context),
            Self::Find(indices) => indices.into_python(py, context),
            Self::LeafBlock(blocks) => blocks.into_python(py, context),
            Self::Sequential(witness) => witness.into_python(py, context),
            Self::Batch(witness) => witness.into_python(py, context),
            Self::Depth(depth) => depth.into_python(py, context),
            Self::Get(entries) => entries.into_python(py, context),
            Self::Multiproof(proof) => proof.into_python(py, context),
            Self::Values(values) => values.to_vec().into_python(py, context),
            Self::Written | Self::Fingerprints(_) | Self::KeysUnknown => Ok(py.None()),
        }
    }
}
