//! A witness's bytes, as docs/reference/formats.md specifies them.

use crate::steps::{Step, StepReader, corrupt, cut_short, take_count, take_field, take_item};
use bytes::{Buf, BufMut};
use forkwood_trees::multiproof::Shape;
use forkwood_trees::{Code, Error, Field, Genesis, Leaf, LeafIndex, Result};
use forkwood_trees::{HashFunction, TreeKind, TreeSpec, TreeState};

const MAGIC: &[u8; 8] = b"FKWDWTNS";
/// The format of a witness with Poseidon2.
const PLAIN: u8 = 1;
/// The same with a byte for the hash, which is its place in [`HashFunction::ALL`].
const HASHED: u8 = 2;
const KINDS: [TreeKind; 3] = [TreeKind::AppendOnly, TreeKind::IndexedSet, TreeKind::IndexedMap];
const MAX_TREES: u8 = 16;

/// The longest witness.
pub const MAX_WITNESS_BYTES: usize = 1 << 30;
/// Unless its verifier allows more, a witness whose [`Claim::memory_bytes`] is above this is refused
/// before any of it is taken.
pub const MAX_MEMORY_BYTES: u64 = 1 << 30;

/// No longer witness can be verified in this much memory, so there is no use in fetching one.
pub fn longest_within(memory_bytes: u64) -> usize {
    (memory_bytes / 8).min(MAX_WITNESS_BYTES as u64) as usize
}

// The terms of `Claim::memory_bytes`. Each allows for a list that has just doubled, beside its old
// copy.
const BYTES_PER_TREE: u64 = 1 << 20;
const BYTES_PER_LEAF: u64 = 1024;
const BYTES_PER_NODE: u64 = 256;

/// What a witness says of itself. **None of it is checked** against anything that you trust.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Claim {
    /// Each tree's name, kind, height, hash and separators, and nothing of its content at genesis.
    pub trees: Vec<TreeSpec>,
    /// The state of the block's parent.
    pub before: Vec<TreeState>,
    /// The block's own state.
    pub after: Vec<TreeState>,
    /// The leaves of the parent that it proves.
    pub leaves: u64,
    /// The hashes that lead from those to the roots.
    pub siblings: u64,
    /// The items that the block wrote, without padding. `None` if the writes were left out.
    pub items: Option<u64>,
    /// The most memory that verifying it and replaying its writes take, beside its own bytes.
    pub memory_bytes: u64,
}

/// What a witness proves of one tree of the block's parent.
#[derive(Clone, Default)]
pub struct TreeProof {
    /// Leaves of an indexed tree, by ascending index.
    pub leaves: Vec<(u64, Leaf)>,
    /// The nodes that [`TreeProof::wanted_siblings`] names.
    pub siblings: Vec<Field>,
}

impl TreeProof {
    /// Visits the level and position of each sibling that its leaves need, in their order.
    pub fn wanted_siblings(&self, height: u8, size: u64, visit: impl FnMut(u8, u64)) {
        let positions = self.positions(height, size);
        Shape { lowest: 0, top: height, size }.siblings(&positions, 0..positions.len(), visit);
    }

    /// Its leaves' indices, and the first free position, from which all new leaves can be hashed.
    pub(crate) fn positions(&self, height: u8, size: u64) -> Vec<u64> {
        let free = (size >> height == 0).then_some(size);
        self.leaves.iter().map(|(index, _)| *index).chain(free).collect()
    }
}

/// The witness of a block that leads from `before` to `after`. `steps` are its writes, as
/// [`crate::steps`] reads them.
pub fn encode(
    genesis: &Genesis,
    [before, after]: [&[TreeState]; 2],
    proofs: &[TreeProof],
    steps: Option<&[u8]>,
) -> Vec<u8> {
    let proof_bytes = |(spec, (state, proof)): (&TreeSpec, (&TreeState, &TreeProof))| {
        let leaves = proof.leaves.len() * leaf_bytes(spec.kind, state.size);
        128 + spec.name.len() + leaves + 32 * proof.siblings.len()
    };
    let trees = || genesis.trees.iter().zip(before.iter().zip(proofs));
    let capacity = 64 + trees().map(proof_bytes).sum::<usize>() + steps.map_or(0, <[u8]>::len);
    let mut out = Vec::with_capacity(capacity);
    out.put_slice(MAGIC);
    match genesis.hash() {
        HashFunction::Poseidon2 => out.put_u8(PLAIN),
        hash => out.put_slice(&[HASHED, hash as u8]),
    }
    out.put_slice(&[genesis.trees.len() as u8, steps.is_some().into()]);
    for ((spec, (before, proof)), after) in trees().zip(after) {
        out.put_u32_le(spec.name.len() as u32);
        out.put_slice(spec.name.as_bytes());
        let kind = KINDS.iter().position(|kind| *kind == spec.kind).expect("all kinds are listed");
        out.put_slice(&[kind as u8, spec.height]);
        for separator in [spec.node_separator, spec.leaf_separator] {
            out.put_u8(separator.is_some().into());
            separator.inspect(|separator| out.put_u64_le(*separator));
        }
        for state in [before, after] {
            out.put_slice(state.root.as_bytes());
            out.put_u64_le(state.size);
        }
        let width = index_bytes(before.size);
        out.put_u32_le(proof.leaves.len() as u32);
        for (index, leaf) in &proof.leaves {
            out.put_uint_le(*index, width);
            out.put_slice(leaf.key.as_bytes());
            if spec.kind == TreeKind::IndexedMap {
                out.put_slice(leaf.value.as_bytes());
            }
            out.put_slice(leaf.next_key.as_bytes());
            out.put_uint_le(leaf.next_index.0, width);
        }
        out.put_u32_le(proof.siblings.len() as u32);
        proof.siblings.iter().for_each(|sibling| out.put_slice(sibling.as_bytes()));
    }
    out.put_slice(steps.unwrap_or_default());
    let checksum = blake3::hash(&out);
    out.put_slice(checksum.as_bytes());
    out
}

/// The fewest bytes that hold a tree's size.
fn index_bytes(size: u64) -> usize {
    size.max(1).ilog2() as usize / 8 + 1
}

fn leaf_bytes(kind: TreeKind, size: u64) -> usize {
    2 * index_bytes(size) + if kind == TreeKind::IndexedMap { 96 } else { 64 }
}

/// A witness that is cut into its parts, with no copy of any.
pub(crate) struct Parts<'a> {
    pub claim: Claim,
    /// For each tree, its leaves and its siblings.
    proofs: Vec<[&'a [u8]; 2]>,
    /// For each tree, unless the writes were left out.
    pub steps: Vec<&'a [u8]>,
}

impl Claim {
    /// Checks a witness's checksum and layout, and gives what it says. It hashes no tree.
    pub fn read(bytes: &[u8]) -> Result<Self> {
        Parts::of(bytes).map(|parts| parts.claim)
    }

    /// The genesis that the witness says it is of, as far as a verifier needs one. A check against
    /// it proves nothing, since a forger chooses it.
    pub fn genesis(&self) -> Genesis {
        Genesis { name: String::new(), trees: self.trees.clone(), seed: None, aztec_padding: true }
    }
}

impl<'a> Parts<'a> {
    pub fn of(bytes: &'a [u8]) -> Result<Self> {
        let (hash, mut body) = body_of(bytes)?;
        let rest = &mut body;
        let (count, has_writes) = (take_byte(rest)?, take_flag(rest)?);
        if !(1..=MAX_TREES).contains(&count) {
            return Err(bad(format!("has {count} trees")));
        }
        let (trees, before, after) = Default::default();
        let memory_bytes = u64::from(count) * BYTES_PER_TREE + 2 * bytes.len() as u64;
        let (leaves, siblings, items) = (0, 0, has_writes.then_some(0));
        let claim = Claim { trees, before, after, leaves, siblings, items, memory_bytes };
        let mut parts = Self { claim, proofs: Vec::new(), steps: Vec::new() };
        (0..count).try_for_each(|_| parts.take_tree(hash, rest))?;
        if has_writes {
            (0..count.into()).try_for_each(|tree| parts.take_steps(tree, rest))?;
        }
        if !rest.is_empty() {
            return Err(bad("has bytes after its end"));
        }
        Ok(parts)
    }

    pub fn check_fits(&self, allowed_bytes: u64) -> Result<()> {
        let bytes = self.claim.memory_bytes;
        if bytes > allowed_bytes {
            return Err(Code::Overloaded.because(format!(
                "the witness could take {bytes} bytes of memory, and its verifier may have \
                 {allowed_bytes}"
            )));
        }
        Ok(())
    }

    fn take_tree(&mut self, hash: HashFunction, rest: &mut &'a [u8]) -> Result<()> {
        let spec = take_spec(hash, rest)?;
        let (before, after) = (take_state(&spec, rest)?, take_state(&spec, rest)?);
        let leaves = take_list(rest, leaf_bytes(spec.kind, before.size))?;
        let siblings = take_list(rest, 32)?;
        let leaf_count = (leaves.len() / leaf_bytes(spec.kind, before.size)) as u64;
        if leaf_count > 0 && !spec.kind.is_indexed() {
            return Err(bad(format!("has leaves of {}, which has no keys", spec.name)));
        }
        let (claim, sibling_count) = (&mut self.claim, siblings.len() as u64 / 32);
        claim.leaves += leaf_count;
        claim.siblings += sibling_count;
        claim.memory_bytes += leaf_count * BYTES_PER_LEAF + sibling_count * BYTES_PER_NODE;
        claim.trees.push(spec);
        claim.before.push(before);
        claim.after.push(after);
        self.proofs.push([leaves, siblings]);
        Ok(())
    }

    fn take_steps(&mut self, tree: usize, rest: &mut &'a [u8]) -> Result<()> {
        let (claim, start) = (&mut self.claim, *rest);
        let mut reader = StepReader::start(&claim.trees[tree], rest)?;
        while let Some(step) = reader.next(rest)? {
            match step {
                Step::Item(item) if item.is_empty() => return Err(bad("has an empty item")),
                Step::Item(_) => {
                    claim.items = claim.items.map(|items| items + 1);
                    claim.memory_bytes += BYTES_PER_LEAF;
                }
                // It keeps the leaves on its two sides from sharing so many of their ancestors.
                Step::Padding(positions) => {
                    let levels = u32::BITS - positions.leading_zeros();
                    claim.memory_bytes += u64::from(levels) * BYTES_PER_NODE;
                }
            }
        }
        self.steps.push(&start[..start.len() - rest.len()]);
        Ok(())
    }

    pub fn proof(&self, tree: usize) -> Result<TreeProof> {
        let (kind, size) = (self.claim.trees[tree].kind, self.claim.before[tree].size);
        let take_index = |rest: &mut &[u8]| rest.try_get_uint_le(index_bytes(size));
        let leaf = |mut rest: &[u8]| {
            let index = take_index(&mut rest).map_err(cut_short)?;
            let (item, next_key) = (take_item(kind, &mut rest)?, take_field(&mut rest)?);
            let next_index = LeafIndex(take_index(&mut rest).map_err(cut_short)?);
            Ok((index, Leaf { next_key, next_index, ..item.into() }))
        };
        let [leaves, siblings] = self.proofs[tree];
        Ok(TreeProof {
            leaves: leaves.chunks(leaf_bytes(kind, size)).map(leaf).collect::<Result<_>>()?,
            siblings: siblings
                .chunks(32)
                .map(|mut it| take_field(&mut it))
                .collect::<Result<_>>()?,
        })
    }
}

/// The hash that it names, and what lies between that and the checksum.
fn body_of(bytes: &[u8]) -> Result<(HashFunction, &[u8])> {
    if !bytes.starts_with(MAGIC) {
        return Err(Code::Corrupt.because("these bytes are not a witness"));
    }
    if bytes.len() > MAX_WITNESS_BYTES {
        return Err(bad(format!("is longer than {MAX_WITNESS_BYTES} bytes")));
    }
    let whole = bytes.split_last_chunk().filter(|(body, sum)| blake3::hash(body) == **sum);
    let (body, _) = whole.ok_or_else(|| bad("is damaged or cut short: its checksum is wrong"))?;
    let mut rest = body.get(MAGIC.len()..).unwrap_or_default();
    match take_byte(&mut rest)? {
        PLAIN => Ok((HashFunction::Poseidon2, rest)),
        HASHED => match HashFunction::ALL.get(usize::from(take_byte(&mut rest)?)) {
            None | Some(HashFunction::Poseidon2) => Err(bad("names a hash that this build lacks")),
            Some(hash) => Ok((*hash, rest)),
        },
        other => Err(bad(format!("has format {other}, and this build reads up to {HASHED}"))),
    }
}

fn take_spec(hash: HashFunction, rest: &mut &[u8]) -> Result<TreeSpec> {
    let name =
        str::from_utf8(take_list(rest, 1)?).map_err(|_| bad("has a name that is not text"))?;
    let (kind, height) = (KINDS.get(usize::from(take_byte(rest)?)), take_byte(rest)?);
    let kind =
        *kind.filter(|_| (4..=52).contains(&height)).ok_or_else(|| bad("has an odd tree"))?;
    let mut separator =
        || take_flag(rest)?.then(|| rest.try_get_u64_le().map_err(cut_short)).transpose();
    let (node_separator, leaf_separator) = (separator()?, separator()?);
    let (name, prefill, leaves) = (name.into(), 0, Vec::new());
    Ok(TreeSpec { name, kind, height, hash, node_separator, leaf_separator, prefill, leaves })
}

fn take_state(spec: &TreeSpec, rest: &mut &[u8]) -> Result<TreeState> {
    let (root, size) = (take_field(rest)?, rest.try_get_u64_le().map_err(cut_short)?);
    spec.hash.check([&root]).map_err(corrupt)?;
    if size > spec.capacity() {
        return Err(bad(format!("has more leaves in {} than it holds", spec.name)));
    }
    Ok(TreeState { root, size })
}

/// A count, and then so many records of `record_bytes` each.
fn take_list<'a>(rest: &mut &'a [u8], record_bytes: usize) -> Result<&'a [u8]> {
    let bytes = (take_count(rest)? as usize).checked_mul(record_bytes);
    bytes.and_then(|bytes| rest.split_off(..bytes)).ok_or_else(|| cut_short(()))
}

fn take_byte(rest: &mut &[u8]) -> Result<u8> {
    rest.try_get_u8().map_err(cut_short)
}

fn take_flag(rest: &mut &[u8]) -> Result<bool> {
    match take_byte(rest)? {
        flag @ (0 | 1) => Ok(flag == 1),
        _ => Err(bad("has a flag that is neither 0 nor 1")),
    }
}

pub(crate) fn bad(what: impl std::fmt::Display) -> Error {
    Code::Corrupt.because(format!("the witness {what}"))
}
