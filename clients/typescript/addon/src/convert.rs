//! JavaScript's values as Forkwood's, and back.

use forkwood_trees::{Code, Field, Genesis, TreeKind, TreeSpec, TreeState, Witness};
use napi::bindgen_prelude::{BigInt, Buffer, Error, Result};
use napi_derive::napi;

#[napi(object)]
pub struct Tree {
    pub name: String,
    pub kind: String,
    pub height: u8,
    pub hash: Option<String>,
    pub node_separator: Option<BigInt>,
    pub leaf_separator: Option<BigInt>,
}

#[napi(object)]
pub struct State {
    pub root: Buffer,
    pub size: i64,
}

/// The message starts with the code's name, from which the client makes its own error.
pub fn thrown(error: forkwood_trees::Error) -> Error {
    Error::from_reason(error.to_string())
}

pub fn invalid(why: impl Into<String>) -> Error {
    thrown(Code::InvalidArgument.because(why))
}

pub fn field(bytes: &[u8]) -> Result<Field> {
    let bytes = bytes.try_into().map_err(|_| invalid("a field has 32 bytes"))?;
    Ok(Field::new(bytes))
}

pub fn genesis(trees: Vec<Tree>) -> Result<Genesis> {
    let separator = |separator: BigInt| match separator.get_u64() {
        (false, separator, true) => Ok(separator),
        _ => Err(invalid("a separator has 64 bits")),
    };
    let spec = |tree: Tree| {
        let kind = match tree.kind.as_str() {
            "append_only" => TreeKind::AppendOnly,
            "indexed_set" => TreeKind::IndexedSet,
            "indexed_map" => TreeKind::IndexedMap,
            kind => return Err(invalid(format!("{kind:?} is no kind of tree"))),
        };
        Ok(TreeSpec {
            name: tree.name,
            kind,
            height: tree.height,
            hash: tree
                .hash
                .as_deref()
                .map(str::parse)
                .transpose()
                .map_err(thrown)?
                .unwrap_or_default(),
            node_separator: tree.node_separator.map(separator).transpose()?,
            leaf_separator: tree.leaf_separator.map(separator).transpose()?,
            prefill: 0,
            leaves: Vec::new(),
        })
    };
    let trees = trees.into_iter().map(spec).collect::<Result<_>>()?;
    // The view has refused what its genesis does not take, before the verifier sees it.
    Ok(Genesis { name: String::new(), trees, seed: None, aztec_padding: true })
}

pub fn tree_states(states: &[State]) -> Result<Vec<TreeState>> {
    let state = |it: &State| Ok(TreeState { root: field(&it.root)?, size: it.size as u64 });
    states.iter().map(state).collect()
}

pub fn states(trees: Vec<TreeState>) -> Vec<State> {
    let state = |it: TreeState| State { root: bytes(it.root), size: it.size as i64 };
    trees.into_iter().map(state).collect()
}

pub fn bytes(field: Field) -> Buffer {
    field.as_bytes().to_vec().into()
}

/// Each as fields: its index, its leaf's key, value, next key and next index, and its path. One
/// buffer crosses into JavaScript far faster than millions of them.
pub fn packed(witnesses: &[Witness]) -> Buffer {
    let mut packed = Vec::with_capacity(witnesses.iter().map(|it| 32 * (5 + it.path.len())).sum());
    for Witness { index, leaf, path } in witnesses {
        let head = [index.0.into(), leaf.key, leaf.value, leaf.next_key, leaf.next_index.0.into()];
        head.iter().chain(path).for_each(|field| packed.extend(field.as_bytes()));
    }
    packed.into()
}
