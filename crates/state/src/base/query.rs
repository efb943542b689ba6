//! What one server asks of the holders of a spread base, and what they reply.
//!
//! Every holder gets the same queries, and answers for the parts that it has. A reply is as of the
//! holder's fold, and its records are unchecked. So they are only what the *base* would give: the
//! asker reads them through its own view, which takes from its layers whatever has changed since,
//! and with that whatever a fold may have torn.

use super::layout::STRIPE_LEVEL;
use super::manifest::StateDigest;
use super::parts::PartSet;
use super::{Folding, Record};
use crate::keys::Search;
use crate::record::{NODE_BYTES, NodeAt, group_bytes, group_level};
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Field, LeafIndex, TreeId, TreeKind};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Query {
    pub tree: TreeId,
    pub wanted: Wanted,
    /// Whether each group comes with the rest of its [`path_records`].
    pub with_path: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Wanted {
    Record(Record),
    /// The groups of the leaves that may answer the search.
    Key(Search, #[serde(with = "key_bytes")] Field),
}

/// A stretch of a message, as a holder has read it.
#[derive(Clone, Copy)]
pub enum Asked<'a> {
    One(Query),
    /// Searches for low leaves. A wide copy's holder drops nearly all at a glance, so they stay as
    /// they came.
    Lows {
        tree: TreeId,
        with_path: bool,
        keys: Keys<'a>,
    },
}

#[derive(Clone, Copy)]
pub enum Keys<'a> {
    Whole(&'a [[u8; 32]]),
    /// Each stands for the largest key that starts so.
    Short(&'a [[u8; SHORT_KEY_BYTES]]),
}

/// Among ten billion random keys, one in 300 million starts like another.
pub const SHORT_KEY_BYTES: usize = 8;

impl Keys<'_> {
    pub fn count(self) -> usize {
        match self {
            Self::Whole(keys) => keys.len(),
            Self::Short(keys) => keys.len(),
        }
    }

    #[inline]
    pub fn get(self, at: usize) -> Field {
        match self {
            Self::Whole(keys) => Field::new(keys[at]),
            Self::Short(keys) => {
                let mut key = [u8::MAX; 32];
                key[..SHORT_KEY_BYTES].copy_from_slice(&keys[at]);
                Field::new(key)
            }
        }
    }
}

/// A key as one run of bytes. A [`Field`] is 32 numbers, which take several times as long.
mod key_bytes {
    use forkwood_trees::Field;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(key: &Field, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(key.as_bytes())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Field, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?.try_into().map_err(Error::custom)?;
        Ok(Field::new(bytes))
    }
}

/// One holder's answers to a list of queries.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    /// The oldest fold finished before the read, and the newest one started by its end.
    pub folding: Folding,
    /// The state at the newest block that one of its parts has started. Only a strided part that has
    /// just been fetched may not know it.
    pub state: Option<(BlockNumber, StateDigest)>,
    /// The parts in which it searched for every key of their trees.
    pub searched: PartSet,
    /// In the order of their queries.
    pub hits: Vec<Hit>,
    /// They travel as they are, so that neither end need copy them.
    #[serde(skip)]
    pub records: Bytes,
    /// How long the holder worked on it.
    pub took: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hit {
    /// The place of the query that it answers.
    pub query: u32,
    /// For a key, the leaf that may answer the search.
    pub leaf: LeafIndex,
    /// Whether that leaf's link shows it to be the key's low leaf, as of the holder's fold.
    pub is_proof: bool,
    /// Where its records lie in [`Reply::records`], one after the other.
    pub bytes: Range<u32>,
}

/// All that a path through `group` needs from its stripe: the group, its root, and from the bottom
/// the nodes beside the path.
pub fn path_records(kind: TreeKind, group: u64) -> impl Iterator<Item = Record> {
    let root = NodeAt { level: group_level(kind), position: group };
    let siblings = (root.level..STRIPE_LEVEL).map(move |level| root.sibling_at(level));
    [Record::Group(group), Record::Node(root)].into_iter().chain(siblings.map(Record::Node))
}

impl Query {
    pub fn record(tree: TreeId, record: Record) -> Self {
        Self { tree, wanted: Wanted::Record(record), with_path: false }
    }

    pub fn key(tree: TreeId, search: Search, key: Field) -> Self {
        Self { tree, wanted: Wanted::Key(search, key), with_path: false }
    }

    /// The length of a hit's records.
    pub fn hit_bytes(&self, kind: TreeKind) -> usize {
        let path_nodes = if self.with_path { 1 + STRIPE_LEVEL - group_level(kind) } else { 0 };
        match self.wanted {
            Wanted::Record(Record::Node(_)) => NODE_BYTES,
            _ => group_bytes(kind) + usize::from(path_nodes) * NODE_BYTES,
        }
    }

    /// The record that a hit for this query starts with.
    pub fn first_record(&self, kind: TreeKind, leaf: LeafIndex) -> Record {
        match self.wanted {
            Wanted::Record(record) => record,
            Wanted::Key(..) => Record::Group(leaf.0 >> group_level(kind)),
        }
    }
}
