//! The encoding of `Answer`.

use super::{
    MAX_LOOKUPS, MAX_WITNESSED_ITEMS,
    get::{decode_values, encode_values},
    ops::{decode_items, encode_items},
    protobuf::{Writer, list, malformed, numbers, one_of, parse},
};
use crate::proto;
use forkwood_trees::{
    Answer, BatchWitness, BlockNumber, Entry, Leaf, LeafIndex, LowLeaf, Multiproof, Result,
    SequentialWitness, TreeId, Witness,
};

/// -1 as a `sfixed64`.
const NONE: u64 = u64::MAX;

/// The outer error says that the message is malformed; the inner one is the op's refusal.
pub(super) fn decode_answer(message: &[u8]) -> Result<Result<Answer>> {
    let (tag, value) = one_of(message)?;
    let some = |number| (number != NONE).then_some(number);
    Ok(Ok(match tag {
        1 => {
            let trees = value.message::<proto::Roots>()?.trees;
            Answer::Roots(trees.into_iter().map(TryInto::try_into).collect::<Result<_>>()?)
        }
        2 => Answer::Sizes(numbers(value.bytes()?, 1, |size| size)?),
        3 => Answer::Leaf(Some(decode_leaf(value.bytes()?)?)),
        4 => Answer::Path(value.fields()?),
        5 => {
            let [index, present] = parse(value.bytes()?)?;
            let (index, present) = (LeafIndex(index.uint()?), present.uint()? != 0);
            Answer::LowLeaf(LowLeaf { index, present })
        }
        6 => Answer::Find(numbers(value.bytes()?, 1, |n| some(n).map(LeafIndex))?),
        7 => Answer::LeafBlock(numbers(value.bytes()?, 1, |n| some(n).map(BlockNumber))?),
        8 => Answer::Written,
        9 => Answer::Sequential(SequentialWitness {
            low_leaves: decode_witnesses(value.bytes()?, 1)?,
            insertions: decode_witnesses(value.bytes()?, 2)?,
        }),
        10 => {
            let body = value.bytes()?;
            let [_, sorted_leaves, _, subtree_path] = parse(body)?;
            Answer::Batch(BatchWitness {
                low_leaves: decode_witnesses(body, 1)?,
                sorted_leaves: decode_items(sorted_leaves.bytes()?)?.1,
                sorted_indices: numbers(body, 3, |index| index)?,
                subtree_path: subtree_path.fields()?,
            })
        }
        11 => Answer::Depth(value.uint()?.try_into().map_err(|_| malformed("bad depth"))?),
        12 => Answer::Leaf(None),
        13 => Answer::Get(list(value.bytes()?, 1, MAX_LOOKUPS, decode_entry)?),
        14 => decode_values(value.bytes()?)?,
        15 => return Ok(Err(value.message::<proto::Error>()?.into())),
        20 => {
            let [size, _, siblings] = parse(value.bytes()?)?;
            let leaves = decode_witnesses(value.bytes()?, 2)?;
            let leaves = leaves.into_iter().map(|it| (it.index, it.leaf)).collect();
            Answer::Multiproof(Multiproof {
                size: size.uint()?,
                leaves,
                siblings: siblings.fields()?,
            })
        }
        21 => match parse::<1>(value.bytes()?)?[0].bytes()?.as_chunks() {
            (fingerprints, []) => Answer::Fingerprints(fingerprints.into()),
            _ => return Err(malformed("a fingerprint takes 10 bytes")),
        },
        _ => return Err(malformed("unknown answer")),
    }))
}

fn decode_leaf(message: &[u8]) -> Result<Leaf> {
    let [key, value, next_key, next_index] = parse(message)?;
    Ok(Leaf {
        key: key.field()?,
        value: value.field()?,
        next_key: next_key.field()?,
        next_index: LeafIndex(next_index.uint()?),
    })
}

fn decode_entry(message: &[u8]) -> Result<Entry> {
    let [index, leaf, path, present] = parse(message)?;
    let index = LeafIndex(index.uint()?);
    let leaf = decode_leaf(leaf.bytes()?)?;
    Ok(Entry { index, present: present.uint()? != 0, leaf, path: path.fields()? })
}

fn decode_witnesses(message: &[u8], tag: u64) -> Result<Vec<Witness>> {
    list(message, tag, MAX_WITNESSED_ITEMS, |witness| {
        let [index, leaf, path] = parse(witness)?;
        let index = LeafIndex(index.uint()?);
        let leaf = decode_leaf(leaf.bytes()?)?;
        Ok(Witness { index, leaf, path: path.fields()? })
    })
}

/// A close guess at the encoded size, so that a response's buffer is allocated once.
pub(super) fn answer_bytes(answer: &Result<Answer>) -> usize {
    let witnesses =
        |all: &[Witness]| all.first().map_or(0, |w| 136 + 32 * w.path.len()) * all.len();
    16 + match answer {
        Ok(Answer::Path(path)) => 32 * path.len(),
        Ok(Answer::Find(found)) => 8 * found.len(),
        Ok(Answer::LeafBlock(found)) => 8 * found.len(),
        Ok(Answer::Sequential(w)) => witnesses(&w.low_leaves) + witnesses(&w.insertions),
        Ok(Answer::Batch(w)) => witnesses(&w.low_leaves) + 72 * w.sorted_leaves.len() + 2048,
        Ok(Answer::Get(all)) => all.first().map_or(0, |e| 136 + 32 * e.path.len()) * all.len(),
        Ok(Answer::Multiproof(proof)) => 136 * proof.leaves.len() + 32 * proof.siblings.len(),
        Ok(Answer::Values(values)) => values.len() + 32 * values.iter().flatten().count(),
        Ok(Answer::Fingerprints(all)) => all.as_flattened().len(),
        Ok(Answer::Written | Answer::Depth(_) | Answer::LowLeaf(_)) => 0,
        _ => 112,
    }
}

pub(super) fn encode_answer(w: &mut Writer, answer: &Result<Answer>) {
    let answer = match answer {
        Ok(answer) => answer,
        Err(error) => return w.message(15, &proto::Error::from(error)),
    };
    match answer {
        Answer::Roots(trees) => {
            w.message(1, &proto::Roots { trees: trees.iter().map(Into::into).collect() });
        }
        Answer::Sizes(sizes) => w.nested(2, |w| w.numbers(1, sizes.iter().copied())),
        Answer::Leaf(Some(leaf)) => w.nested(3, |w| encode_leaf(w, leaf)),
        Answer::Path(path) => w.fields(4, path.iter()),
        Answer::LowLeaf(low) => w.nested(5, |w| {
            w.uint(1, low.index.0);
            w.uint(2, low.present.into());
        }),
        Answer::Find(found) => {
            w.nested(6, |w| w.numbers(1, found.iter().map(|n| n.map_or(NONE, |n| n.0))));
        }
        Answer::LeafBlock(found) => {
            w.nested(7, |w| w.numbers(1, found.iter().map(|n| n.map_or(NONE, |n| n.0))));
        }
        Answer::Written => w.bytes(8, &[]),
        Answer::Sequential(witness) => w.nested(9, |w| {
            encode_witnesses(w, 1, &witness.low_leaves);
            encode_witnesses(w, 2, &witness.insertions);
        }),
        Answer::Batch(witness) => w.nested(10, |w| {
            encode_witnesses(w, 1, &witness.low_leaves);
            w.nested(2, |w| encode_items(w, TreeId::default(), &witness.sorted_leaves));
            w.numbers(3, witness.sorted_indices.iter().copied());
            w.fields(4, witness.subtree_path.iter());
        }),
        Answer::Depth(depth) => w.uint(11, (*depth).into()),
        Answer::Leaf(None) => w.bytes(12, &[]),
        Answer::Get(entries) => w.nested(13, |w| entries.iter().for_each(|e| encode_entry(w, e))),
        Answer::Values(values) => w.nested(14, |w| encode_values(w, values)),
        Answer::Multiproof(proof) => w.nested(20, |w| {
            w.uint(1, proof.size);
            for (index, leaf) in &proof.leaves {
                w.nested(2, |w| {
                    w.uint(1, index.0);
                    w.nested(2, |w| encode_leaf(w, leaf));
                });
            }
            w.fields(3, proof.siblings.iter());
        }),
        Answer::Fingerprints(all) => w.nested(21, |w| w.bytes(1, all.as_flattened())),
        Answer::KeysUnknown => w.nested(14, |w| w.uint(3, 1)),
    }
}

fn encode_leaf(w: &mut Writer, leaf: &Leaf) {
    for (tag, field) in [(1, &leaf.key), (2, &leaf.value), (3, &leaf.next_key)] {
        if !field.is_zero() {
            w.bytes(tag, field.as_bytes());
        }
    }
    w.uint(4, leaf.next_index.0);
}

fn encode_entry(w: &mut Writer, entry: &Entry) {
    w.nested(1, |w| {
        w.uint(1, entry.index.0);
        w.nested(2, |w| encode_leaf(w, &entry.leaf));
        w.fields(3, entry.path.iter());
        w.uint(4, entry.present.into());
    });
}

fn encode_witnesses(w: &mut Writer, tag: u8, witnesses: &[Witness]) {
    for witness in witnesses {
        w.nested(tag, |w| {
            w.uint(1, witness.index.0);
            w.nested(2, |w| encode_leaf(w, &witness.leaf));
            w.fields(3, witness.path.iter());
        });
    }
}
