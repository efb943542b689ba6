//! Encoding Aztec's replies: `["WsdbNameResponse", {fields}]` in MessagePack.

use super::requests::Tree;
use forkwood_trees::{Code, Field, Item, Leaf, LeafIndex, Result, TreeState, Witness};
use serde::{Serialize, Serializer};

/// The exact words on which Aztec gives up a whole block, and blames no transaction.
const FORK_NOT_FOUND: &str = "Fork not found";

#[derive(Clone)]
pub enum Value {
    Nil,
    Bool(bool),
    Number(u64),
    Field(Field),
    Text(String),
    List(Vec<Value>),
    Map(Vec<(&'static str, Value)>),
}

/// A [`Value::Map`], whose values are converted.
macro_rules! map {
    ($($key:literal: $value:expr),* $(,)?) => {
        $crate::replies::Value::Map(vec![$(($key, $value.into())),*])
    };
}
pub(super) use map;

pub fn encode(name: &str, reply: Result<Value>, out: &mut Vec<u8>) {
    let reply = match reply {
        Ok(fields) => (format!("{name}Response"), fields),
        Err(error) => {
            let is_lost = error.code == Code::ForkNotFound;
            let message = if is_lost { FORK_NOT_FOUND } else { &error.message };
            ("WsdbErrorResponse".into(), map! { "message": message })
        }
    };
    rmp_serde::encode::write(out, &reply).expect("a Vec grows as needed");
}

pub fn leaf_value(tree: Tree, Item { key, value }: Item) -> Value {
    match tree {
        Tree::Nullifiers => map! { "nullifier": key },
        Tree::PublicData => map! { "slot": key, "value": value },
        Tree::Notes | Tree::Messages | Tree::Archive => key.into(),
    }
}

pub fn preimage(tree: Tree, leaf: Leaf) -> Value {
    map! { "leaf": leaf_value(tree, leaf.item()), "nextIndex": leaf.next_index, "nextKey": leaf.next_key }
}

pub fn witnesses(tree: Tree, witnesses: Vec<Witness>) -> Vec<Value> {
    let one =
        |it: Witness| map! { "leaf": preimage(tree, it.leaf), "index": it.index, "path": it.path };
    witnesses.into_iter().map(one).collect()
}

/// `trees` are in the order of Aztec's ids. The archive is no part of it.
pub fn state_reference(trees: &[TreeState]) -> Value {
    let one =
        |(id, tree): (u64, &TreeState)| map! { "treeId": id, "root": tree.root, "size": tree.size };
    map! { "state": (0..Tree::Archive as u64).zip(trees).map(one).collect::<Vec<_>>() }
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Nil => serializer.serialize_none(),
            Self::Bool(value) => serializer.serialize_bool(*value),
            Self::Number(value) => serializer.serialize_u64(*value),
            Self::Field(value) => serializer.serialize_bytes(value.as_bytes()),
            Self::Text(value) => serializer.serialize_str(value),
            Self::List(values) => serializer.collect_seq(values),
            Self::Map(entries) => serializer.collect_map(entries.iter().map(|(k, v)| (k, v))),
        }
    }
}

macro_rules! converts {
    ($($type:ty => $convert:expr),*) => {$(
        impl From<$type> for Value {
            fn from(value: $type) -> Self {
                ($convert)(value)
            }
        }
    )*};
}

converts! {
    bool => Self::Bool,
    u64 => Self::Number,
    Field => Self::Field,
    LeafIndex => |index: LeafIndex| Self::Number(index.0),
    &str => |text: &str| Self::Text(text.into())
}

impl<T: Into<Value>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::Nil, Into::into)
    }
}

impl<T: Into<Value>> From<Vec<T>> for Value {
    fn from(values: Vec<T>) -> Self {
        Self::List(values.into_iter().map(Into::into).collect())
    }
}
