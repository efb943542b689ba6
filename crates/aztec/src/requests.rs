//! Decoding Aztec's requests: `[["WsdbName", {fields}]]` in MessagePack.

use forkwood_trees::{Code, Field, Item, LeafIndex, Result, TreeState};
use serde::{
    Deserialize, Deserializer,
    de::{self, IgnoredAny, value::MapAccessDeserializer},
};
use std::fmt;

/// Deeper than any request, and shallow enough for any stack.
const MAX_DEPTH: usize = 16;
/// As a block number.
pub const NEWEST: u64 = u32::MAX as u64;

/// Aztec's id of a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Tree {
    Nullifiers,
    Notes,
    PublicData,
    Messages,
    Archive,
}

impl Tree {
    pub const ALL: [Self; 5] =
        [Self::Nullifiers, Self::Notes, Self::PublicData, Self::Messages, Self::Archive];

    fn with_id(id: usize) -> Result<Self> {
        Self::ALL.get(id).copied().ok_or_else(|| invalid(format!("there is no tree {id}")))
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct Revision {
    /// 0 is the chain.
    pub fork_id: u64,
    pub block_number: u64,
    pub include_uncommitted: bool,
}

pub enum Request {
    Read(Revision, Question),
    Change { fork_id: u64, change: Change },
    Chain(ChainRequest),
}

pub enum Question {
    TreeInfo(Tree),
    StateReference,
    Value(Tree, LeafIndex),
    Preimage(Tree, LeafIndex),
    Path(Tree, LeafIndex),
    BlockNumbers(Tree, Vec<u64>),
    Find { tree: Tree, values: Vec<Field>, from: LeafIndex },
    LowLeaf(Tree, Field),
    FindPaths(Tree, Vec<Field>),
}

pub enum Change {
    Append(Tree, Vec<Item>),
    BatchInsert { tree: Tree, items: Vec<Item>, subtree_height: u8 },
    SequentialInsert(Tree, Vec<Item>),
    UpdateArchive { state: Vec<(Tree, TreeState)>, hash: Field },
    Checkpoint,
    Keep { all: bool },
    Revert { all: bool },
    Delete,
}

pub enum ChainRequest {
    InitialState,
    Status,
    CreateFork { block: u64 },
    Sync(Box<Block>),
    Finalize(u64),
    Unwind(u64),
    RemoveHistory(u64),
    Rollback,
}

pub struct Block {
    pub number: u64,
    pub hash: Field,
    pub state: Vec<(Tree, TreeState)>,
    pub items: [(Tree, Vec<Item>); 4],
    pub archive_root: Option<Field>,
    pub previous_archive_root: Option<Field>,
}

/// A request's name, and the request or why it is refused. An outer error means that the frame is
/// not a request at all.
pub fn decode(frame: &[u8]) -> Result<(String, Result<Request>), String> {
    match decode_as::<Fields>(frame) {
        Ok((name, fields)) => {
            let request = fields.request(&name);
            Ok((name, request))
        }
        Err(why) => decode_as::<IgnoredAny>(frame).map(|(name, _)| (name, Err(invalid(why)))),
    }
}

fn decode_as<T: de::DeserializeOwned>(mut frame: &[u8]) -> Result<(String, T), String> {
    let mut decoder = rmp_serde::Deserializer::new(&mut frame);
    decoder.set_max_depth(MAX_DEPTH);
    let (request,) = Deserialize::deserialize(&mut decoder).map_err(|error| error.to_string())?;
    if frame.is_empty() { Ok(request) } else { Err("bytes follow the request".into()) }
}

/// The fields of all requests. Each takes the ones that it needs.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Fields {
    tree_id: Option<usize>,
    revision: Option<Revision>,
    fork_id: Option<u64>,
    leaf_index: Option<u64>,
    leaf_indices: Option<Vec<u64>>,
    start_index: Option<u64>,
    key: Option<Fr>,
    leaves: Option<Vec<LeafValue>>,
    subtree_depth: Option<u8>,
    latest: Option<bool>,
    block_number: Option<u64>,
    to_block_number: Option<u64>,
    block_state_ref: Option<Vec<TreeReference>>,
    block_header_hash: Option<Fr>,
    padded_note_hashes: Option<Vec<LeafValue>>,
    padded_l1_to_l2_messages: Option<Vec<LeafValue>>,
    padded_nullifiers: Option<Vec<LeafValue>>,
    public_data_writes: Option<Vec<LeafValue>>,
    expected_archive_root: Option<Fr>,
    expected_previous_archive_root: Option<Fr>,
    #[serde(rename = "dstPath")]
    _dst_path: Option<IgnoredAny>,
    #[serde(rename = "compact")]
    _compact: Option<IgnoredAny>,
}

/// Takes a field out of `Fields`, or refuses the request for lacking it.
macro_rules! need {
    ($fields:ident.$name:ident) => {
        $fields.$name.take().ok_or_else(|| invalid(concat!("it lacks ", stringify!($name))))?
    };
}

impl Fields {
    fn request(mut self, name: &str) -> Result<Request> {
        let mut name = name.strip_prefix("Wsdb").unwrap_or("").to_owned();
        // A request about an indexed tree has that in its name, in place of `treeId`.
        for (label, tree) in [("Nullifier", Tree::Nullifiers), ("PublicData", Tree::PublicData)] {
            if name.contains(label) {
                (name, self.tree_id) = (name.replace(label, ""), Some(tree as usize));
            }
        }
        if let Some(revision) = self.revision {
            Ok(Request::Read(revision, self.question(&name)?))
        } else if let Some(fork_id) = self.fork_id {
            Ok(Request::Change { fork_id, change: self.change(&name)? })
        } else {
            self.chain_request(&name).map(Request::Chain)
        }
    }

    fn question(&mut self, name: &str) -> Result<Question> {
        if name == "GetStateReference" {
            return Ok(Question::StateReference);
        }
        let tree = Tree::with_id(need!(self.tree_id))?;
        let keys = |items: Vec<Item>| items.into_iter().map(|item| item.key).collect();
        Ok(match name {
            "GetTreeInfo" => Question::TreeInfo(tree),
            "GetLeafValue" => Question::Value(tree, LeafIndex(need!(self.leaf_index))),
            "GetLeafPreimage" => Question::Preimage(tree, LeafIndex(need!(self.leaf_index))),
            "GetSiblingPath" => Question::Path(tree, LeafIndex(need!(self.leaf_index))),
            "GetBlockNumbersForLeafIndices" => {
                Question::BlockNumbers(tree, need!(self.leaf_indices))
            }
            "FindLeafIndices" => Question::Find {
                tree,
                values: keys(items(tree, need!(self.leaves))?),
                from: LeafIndex(need!(self.start_index)),
            },
            "FindLowLeaf" => Question::LowLeaf(tree, need!(self.key).0),
            "FindSiblingPaths" => Question::FindPaths(tree, keys(items(tree, need!(self.leaves))?)),
            _ => return Err(unknown()),
        })
    }

    fn change(&mut self, name: &str) -> Result<Change> {
        Ok(match name {
            "CreateCheckpoint" => Change::Checkpoint,
            "CommitCheckpoint" => Change::Keep { all: false },
            "CommitAllCheckpoints" => Change::Keep { all: true },
            "RevertCheckpoint" => Change::Revert { all: false },
            "RevertAllCheckpoints" => Change::Revert { all: true },
            "DeleteFork" => Change::Delete,
            "UpdateArchive" => Change::UpdateArchive {
                state: self.state()?,
                hash: need!(self.block_header_hash).0,
            },
            "AppendLeaves" | "BatchInsert" | "SequentialInsert" => {
                let tree = Tree::with_id(need!(self.tree_id))?;
                let items = items(tree, need!(self.leaves))?;
                match name {
                    "AppendLeaves" => Change::Append(tree, items),
                    "SequentialInsert" => Change::SequentialInsert(tree, items),
                    _ => Change::BatchInsert {
                        tree,
                        items,
                        subtree_height: need!(self.subtree_depth),
                    },
                }
            }
            _ => return Err(unknown()),
        })
    }

    fn chain_request(&mut self, name: &str) -> Result<ChainRequest> {
        Ok(match name {
            "GetInitialStateReference" => ChainRequest::InitialState,
            "GetStatus" => ChainRequest::Status,
            "CreateFork" if need!(self.latest) => ChainRequest::CreateFork { block: NEWEST },
            "CreateFork" => ChainRequest::CreateFork { block: need!(self.block_number) },
            "SyncBlock" => ChainRequest::Sync(Box::new(self.block()?)),
            "FinalizeBlocks" => ChainRequest::Finalize(need!(self.to_block_number)),
            "UnwindBlocks" => ChainRequest::Unwind(need!(self.to_block_number)),
            "RemoveHistoricalBlocks" => ChainRequest::RemoveHistory(need!(self.to_block_number)),
            "Rollback" => ChainRequest::Rollback,
            "Commit" => return Err(invalid("the chain changes only by SyncBlock")),
            "CopyStores" => {
                return Err(invalid("there are no stores to copy: use `forkwood backup`"));
            }
            _ => return Err(unknown()),
        })
    }

    fn block(&mut self) -> Result<Block> {
        let of = |tree, leaves| items(tree, leaves).map(|items| (tree, items));
        Ok(Block {
            number: need!(self.block_number),
            hash: need!(self.block_header_hash).0,
            state: self.state()?,
            items: [
                of(Tree::Notes, need!(self.padded_note_hashes))?,
                of(Tree::Messages, need!(self.padded_l1_to_l2_messages))?,
                of(Tree::Nullifiers, need!(self.padded_nullifiers))?,
                of(Tree::PublicData, need!(self.public_data_writes))?,
            ],
            archive_root: self.expected_archive_root.map(|root| root.0),
            previous_archive_root: self.expected_previous_archive_root.map(|root| root.0),
        })
    }

    /// A state that leaves a tree out would let any content of that tree pass.
    fn state(&mut self) -> Result<Vec<(Tree, TreeState)>> {
        let state = |TreeReference { tree_id, root, size }| {
            Ok((Tree::with_id(tree_id)?, TreeState { root: root.0, size }))
        };
        let state: Vec<_> =
            need!(self.block_state_ref).into_iter().map(state).collect::<Result<_>>()?;
        let is_whole = Tree::ALL[..4].iter().all(|tree| state.iter().any(|(it, _)| it == tree));
        if is_whole { Ok(state) } else { Err(invalid("a state reference has four trees")) }
    }
}

fn items(tree: Tree, leaves: Vec<LeafValue>) -> Result<Vec<Item>> {
    let item = |leaf| match (tree, leaf) {
        (Tree::Notes | Tree::Messages | Tree::Archive, LeafValue::Plain(Fr(key)))
        | (
            Tree::Nullifiers,
            LeafValue::Named(Named { nullifier: Some(Fr(key)), slot: None, value: None }),
        ) => Ok(key.into()),
        (
            Tree::PublicData,
            LeafValue::Named(Named {
                nullifier: None,
                slot: Some(Fr(key)),
                value: Some(Fr(value)),
            }),
        ) => Ok(Item { key, value }),
        _ => Err(invalid(format!("a leaf is not of the kind that tree {} holds", tree as u8))),
    };
    leaves.into_iter().map(item).collect()
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct TreeReference {
    tree_id: usize,
    root: Fr,
    size: u64,
}

enum LeafValue {
    Plain(Fr),
    Named(Named),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Named {
    nullifier: Option<Fr>,
    slot: Option<Fr>,
    value: Option<Fr>,
}

/// A field as 32 bytes.
#[derive(Clone, Copy)]
struct Fr(Field);

struct LeafVisitor;

impl<'de> de::Visitor<'de> for LeafVisitor {
    type Value = LeafValue;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a field of 32 bytes, or a leaf")
    }

    fn visit_bytes<E: de::Error>(self, bytes: &[u8]) -> Result<LeafValue, E> {
        let bytes = bytes.try_into().map_err(|_| E::invalid_length(bytes.len(), &self))?;
        Field::from_bytes(bytes).map(|field| LeafValue::Plain(Fr(field))).map_err(E::custom)
    }

    fn visit_map<M: de::MapAccess<'de>>(self, map: M) -> Result<LeafValue, M::Error> {
        Named::deserialize(MapAccessDeserializer::new(map)).map(LeafValue::Named)
    }
}

impl<'de> Deserialize<'de> for LeafValue {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(LeafVisitor)
    }
}

impl<'de> Deserialize<'de> for Fr {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match LeafValue::deserialize(deserializer)? {
            LeafValue::Plain(field) => Ok(field),
            LeafValue::Named(_) => Err(de::Error::custom("a field takes 32 bytes")),
        }
    }
}

pub fn invalid(why: impl Into<String>) -> forkwood_trees::Error {
    Code::InvalidArgument.because(why)
}

fn unknown() -> forkwood_trees::Error {
    invalid("this request is not served")
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    /// `AppendLeaves` and `FindLowLeaf`, as Aztec's client sends them.
    const REQUESTS: [&str; 2] = [
        "9192b057736462417070656e644c656176657383a674726565496401a66c656176657391c420\
         0000000000000000000000000000000000000000000000000000000000000007a6666f726b496401",
        "9192af5773646246696e644c6f774c65616683a674726565496400a87265766973696f6e83a6666f726b4964\
         01ab626c6f636b4e756d626572ceffffffffb2696e636c756465556e636f6d6d6974746564c3a36b6579c420\
         00000000000000000000000000000000000000000000000000000000000001f4",
    ];

    #[test]
    fn damaged_requests_are_refused_without_a_panic_or_a_large_allocation() {
        let mut random = StdRng::seed_from_u64(1);
        let mut outcomes = [0; 3];
        for request in REQUESTS.map(|request| hex::decode(request).unwrap()) {
            assert!(matches!(decode(&request), Ok((_, Ok(_)))));
            assert!((0..request.len()).all(|length| decode(&request[..length]).is_err()));
            for _ in 0..100_000 {
                let mut frame = request.clone();
                for _ in 0..random.random_range(1..4) {
                    let at = random.random_range(0..frame.len());
                    match random.random_range(0..4) {
                        0 => frame[at] = random.random(),
                        1 => frame.insert(at, random.random()),
                        // An array, map, string or binary of 4 GiB.
                        2 => {
                            let marker = [0xdd, 0xdf, 0xdb, 0xc6][random.random_range(0..4)];
                            frame.splice(at..=at, [marker, 0xff, 0xff, 0xff, 0xff]);
                        }
                        _ => drop(frame.splice(at..at, [0x91; 200])),
                    }
                }
                outcomes[decode(&frame).map_or(0, |(_, it)| 1 + usize::from(it.is_ok()))] += 1;
            }
        }
        assert!(outcomes.iter().all(|count| *count > 100), "{outcomes:?}");
    }
}
