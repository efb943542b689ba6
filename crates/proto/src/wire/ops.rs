//! The encoding of `Op`.

use super::get::{
    decode_get, encode_get, encode_get_fingerprints, encode_get_multiproof, encode_get_shared,
    encode_get_values,
};
use super::protobuf::{Value, Writer, each, list, malformed, numbers, one_of, parse_exactly};
use crate::proto;
use forkwood_trees::{
    Code, Field, Item, LeafIndex, Op, Read, Result, TreeDigest, TreeId, WitnessKind, Write,
};

/// The BLAKE3 hash of an encoded `Write`.
pub type WriteDigest = [u8; 32];

/// Lists of items in one write. A tree may have several.
const MAX_LISTS: usize = 256;
/// No genesis has more trees.
const MAX_DIGESTS: usize = 16;

/// An op whose write is still encoded, so that a server can look it up instead of decoding it.
#[derive(Debug, PartialEq, Eq)]
pub enum WireOp<'a> {
    /// Any operation but a write, decoded.
    Op(Op),
    /// A write as it was sent, for [`decode_write`].
    Write(&'a [u8]),
    /// Stands for a write that the server is thought to have seen.
    KnownWrite(WriteDigest),
}

/// Whether servers remember an encoded write of this size. A smaller one saves next to nothing,
/// and a larger one would push out many.
pub fn is_worth_a_digest(write_bytes: usize) -> bool {
    (512..=512 << 10).contains(&write_bytes)
}

/// Reads one `Op` message, and refuses a field that it does not know.
pub fn decode_op(message: &[u8]) -> Result<WireOp<'_>> {
    let (tag, body) = one_of(message)?;
    let body = body.bytes()?;
    let empty = |op| parse_exactly::<0>(body).map(|_| op);
    Ok(WireOp::Op(match tag {
        1..=7 => Op::Read(decode_read(tag, body)?),
        8 => return Ok(WireOp::Write(body)),
        9 => {
            let [items, height, unchecked] = parse_exactly(body)?;
            let (tree, items) = decode_items(items.bytes()?)?;
            let subtree_height = small(height, "subtree_height")?;
            let witness = match (height.is_present(), unchecked.uint()? != 0) {
                (true, false) if !unchecked.is_present() => {
                    WitnessKind::UnmarkedBatch { subtree_height }
                }
                (true, false) => WitnessKind::Batch { subtree_height },
                (true, true) => WitnessKind::UncheckedBatch { subtree_height },
                (false, false) => WitnessKind::Sequential,
                (false, true) => return Err(malformed("only a batch insert can be `unchecked`")),
            };
            Op::Insert { tree, items, witness }
        }
        10 => empty(Op::Checkpoint)?,
        11 => empty(Op::Revert)?,
        12 => empty(Op::Keep)?,
        13 => return decode_hash(body).map(WireOp::KnownWrite),
        14 => empty(Op::Publish)?,
        15 => Op::Read(decode_get(body)?),
        16 => {
            parse_exactly::<1>(body)?;
            Op::Match(list(body, 1, MAX_DIGESTS, decode_digest)?)
        }
        _ => return Err(malformed("unknown op")),
    }))
}

fn decode_digest(message: &[u8]) -> Result<TreeDigest> {
    let [tree, steps, hash] = parse_exactly(message)?;
    let hash = decode_hash(hash.bytes()?)?;
    Ok(TreeDigest { tree: TreeId(small(tree, "tree")?), steps: steps.uint()?, hash })
}

fn decode_hash(bytes: &[u8]) -> Result<[u8; 32]> {
    bytes.try_into().map_err(|_| malformed("a digest takes 32 bytes"))
}

fn decode_read(tag: u64, body: &[u8]) -> Result<Read> {
    let [tree, subject, from] = match tag {
        1 | 2 => parse_exactly::<0>(body).map(|_| [Value::Absent; 3])?,
        6 => parse_exactly(body)?,
        _ => parse_exactly(body).map(|[tree, subject]| [tree, subject, Value::Absent])?,
    };
    let tree = TreeId(small(tree, "tree")?);
    Ok(match tag {
        1 => Read::Roots,
        2 => Read::Sizes,
        3 => Read::Leaf { tree, index: LeafIndex(subject.uint()?) },
        4 => Read::Path { tree, index: LeafIndex(subject.uint()?) },
        5 => Read::LowLeaf { tree, key: subject.field()? },
        6 => Read::Find { tree, values: subject.fields()?, from: LeafIndex(from.uint()?) },
        _ => Read::LeafBlock { tree, indices: numbers(body, 2, LeafIndex)? },
    })
}

/// Reads the `Write` message that [`WireOp::Write`] holds.
pub fn decode_write(message: &[u8]) -> Result<Write> {
    parse_exactly::<1>(message)?;
    Ok(Write { trees: list(message, 1, MAX_LISTS, decode_items)? })
}

pub(super) fn decode_items(message: &[u8]) -> Result<(TreeId, Vec<Item>)> {
    let [tree, keys, values, zero_values] = parse_exactly(message)?;
    let (keys, values) = (keys.packed()?, values.packed()?);
    if zero_values.uint()? != 0 && !values.is_empty() {
        return Err(malformed("items have `values` or `zero_values`, not both"));
    }
    if !values.is_empty() && values.len() != keys.len() {
        return Err(malformed("items need one value a key, or none"));
    }
    let mut items = Vec::with_capacity(keys.len());
    for (at, key) in keys.iter().enumerate() {
        let value = values.get(at).map_or(Field::ZERO, |value| Field::new(*value));
        items.push(Item { key: Field::new(*key), value });
    }
    Ok((TreeId(small(tree, "tree")?), items))
}

/// Refuses an encoded op that gives keys of an indexed map and says nothing of their values.
pub fn require_values(op: &[u8], is_map: impl Fn(TreeId) -> bool) -> Result<()> {
    let (8 | 9, body) = one_of(op)? else { return Ok(()) };
    // Both `Write` and `Insert` hold their items under the tag 1.
    each(body.bytes()?, 1, |items| {
        let [tree, keys, values, zero_values] = parse_exactly(items.bytes()?)?;
        let has_values = !values.bytes()?.is_empty() || zero_values.uint()? != 0;
        if has_values || keys.bytes()?.is_empty() || !is_map(TreeId(small(tree, "tree")?)) {
            return Ok(());
        }
        Err(malformed("the keys of an indexed map need `values` or `zero_values`"))
    })
}

pub(super) fn small(value: Value, what: &str) -> Result<u8> {
    let value = value.uint()?;
    let out_of_range = |_| Code::InvalidArgument.because(format!("{what} {value} is out of range"));
    value.try_into().map_err(out_of_range)
}

fn has_values(items: &[Item]) -> bool {
    items.iter().any(|item| !item.value.is_zero())
}

pub(super) fn items_bytes(items: &[Item]) -> usize {
    items.len() * if has_values(items) { 64 } else { 32 }
}

pub(super) fn encode_items(w: &mut Writer, tree: TreeId, items: &[Item]) {
    w.uint(1, tree.0.into());
    w.fields(2, items.iter().map(|item| &item.key));
    if has_values(items) {
        w.fields(3, items.iter().map(|item| &item.value));
    } else {
        w.uint(4, 1);
    }
}

pub(super) fn encode_op(w: &mut Writer, op: &Op, by_digest: bool) {
    match op {
        Op::Read(read) => encode_read(w, read),
        Op::Write(write) => {
            let (start, mut body) = (w.0.len(), 0..0);
            w.nested(8, |w| {
                body.start = w.0.len();
                for (tree, items) in &write.trees {
                    w.nested(1, |w| encode_items(w, *tree, items));
                }
                body.end = w.0.len();
            });
            // `nested` moves only bodies that are too short for a digest.
            if by_digest && is_worth_a_digest(body.len()) {
                let digest = blake3::hash(&w.0[body]);
                w.0.truncate(start);
                w.bytes(13, digest.as_bytes());
            }
        }
        Op::Insert { tree, items, witness } => w.nested(9, |w| {
            w.nested(1, |w| encode_items(w, *tree, items));
            match *witness {
                WitnessKind::Sequential => {}
                WitnessKind::UnmarkedBatch { subtree_height } => w.uint(2, subtree_height.into()),
                WitnessKind::Batch { subtree_height }
                | WitnessKind::UncheckedBatch { subtree_height } => {
                    w.uint(2, subtree_height.into());
                    w.uint(3, matches!(witness, WitnessKind::UncheckedBatch { .. }).into());
                }
            }
        }),
        Op::Checkpoint => w.bytes(10, &[]),
        Op::Revert => w.bytes(11, &[]),
        Op::Keep => w.bytes(12, &[]),
        Op::Publish => w.bytes(14, &[]),
        Op::Match(digests) => {
            let encode = |&TreeDigest { tree, steps, hash }| proto::TreeDigest {
                tree: tree.0.into(),
                steps,
                hash: hash.to_vec(),
            };
            w.message(16, &proto::Match { trees: digests.iter().map(encode).collect() });
        }
    }
}

fn encode_read(w: &mut Writer, read: &Read) {
    fn on(w: &mut Writer, tag: u8, tree: &TreeId, rest: impl FnOnce(&mut Writer)) {
        w.nested(tag, |w| {
            w.uint(1, tree.0.into());
            rest(w);
        });
    }
    match read {
        Read::Roots => w.bytes(1, &[]),
        Read::Sizes => w.bytes(2, &[]),
        Read::Leaf { tree, index } => on(w, 3, tree, |w| w.uint(2, index.0)),
        Read::Path { tree, index } => on(w, 4, tree, |w| w.uint(2, index.0)),
        Read::LowLeaf { tree, key } => on(w, 5, tree, |w| w.bytes(2, key.as_bytes())),
        Read::Find { tree, values, from } => on(w, 6, tree, |w| {
            w.fields(2, values.iter());
            w.uint(3, from.0);
        }),
        Read::LeafBlock { tree, indices } => {
            on(w, 7, tree, |w| w.numbers(2, indices.iter().map(|index| index.0)));
        }
        Read::Get { tree, keys, paths } => on(w, 15, tree, |w| encode_get(w, keys, *paths)),
        Read::Values { tree, keys } => on(w, 15, tree, |w| encode_get_values(w, keys)),
        Read::Multiproof { tree, keys } => on(w, 15, tree, |w| encode_get_multiproof(w, keys)),
        Read::SharedValues { tree, keys } => on(w, 15, tree, |w| encode_get_shared(w, keys)),
        Read::Fingerprints { tree, keys, salt } => {
            on(w, 15, tree, |w| encode_get_fingerprints(w, keys, salt));
        }
    }
}
