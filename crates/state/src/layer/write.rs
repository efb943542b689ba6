//! Encoding a layer's body.

use super::links::RECORD_BYTES as LINK_BYTES;
use super::{Counts, Head, KEY_BYTES, Layer, MAGIC, PREAMBLE_BYTES, VERSION, levels};
use crate::record::{self, CHECKSUM_BYTES, Mask, NODE_BYTES, NodeAt};
use bytes::{Bytes, BytesMut};
use forkwood_trees::{BlockNumber, Field, Header, LeafIndex, Result, TreeId, TreeKind, TreeState};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One tree's part of a body. It does not depend on the block's number, so it can be made early.
pub struct TreeBody {
    pub(super) counts: Counts,
    pub positions: Vec<u64>,
    /// In a map whose body was made here, the hashes that those groups' leaves had in the parent.
    /// A [merge](TreeBody::merge) tells by them that a later layer wrote a group back as it was.
    pub old_hashes: Vec<Field>,
    pub(super) pieces: Vec<Bytes>,
}

impl TreeBody {
    /// `groups` are the portable records at `positions`, in pieces. `hashes` is given one ascending
    /// row of positions for each stored level, lowest first, and returns the nodes in the same
    /// shape.
    pub fn new(
        kind: TreeKind,
        parent_size: u64,
        state: TreeState,
        positions: Vec<u64>,
        groups: Vec<Bytes>,
        hashes: impl FnOnce(&[Vec<u64>]) -> Vec<Vec<Field>>,
        mut keys: Vec<(Field, LeafIndex)>,
    ) -> Self {
        let mut list: Vec<u8> = positions.iter().flat_map(|p| p.to_le_bytes()).collect();
        let sizes = [parent_size, state.size].map(u64::to_le_bytes);
        let identity = [state.root.as_bytes(), sizes.as_flattened()].concat();
        let mask = Mask(xxh3_64_with_seed(&identity, xxh3_64_with_seed(&list, 0)) as u32);
        push_checksum(&mut list, 0, 0);
        mask.apply(&mut list);
        let groups = groups.into_iter().map(|piece| {
            let mut piece = BytesMut::from(piece);
            piece.chunks_exact_mut(record::group_bytes(kind)).for_each(|group| mask.apply(group));
            piece.freeze()
        });

        let mut rows = levels(kind, positions, state.size);
        let node_count: usize = rows.iter().map(Vec::len).sum();
        let mut nodes = Vec::with_capacity(node_count * NODE_BYTES);
        for ((row, hashes), level) in
            rows.iter().zip(hashes(&rows)).zip(record::group_level(kind)..)
        {
            for (&position, hash) in row.iter().zip(hashes) {
                nodes.extend_from_slice(&record::encode_node(NodeAt { level, position }, hash));
                mask.apply(&mut nodes);
            }
        }

        keys.sort_unstable();
        let mut sorted = Vec::with_capacity(keys.len() * KEY_BYTES);
        for (ordinal, (key, index)) in keys.iter().enumerate() {
            sorted.extend_from_slice(key.as_bytes());
            sorted.extend_from_slice(&index.0.to_le_bytes());
            push_checksum(&mut sorted, ordinal * KEY_BYTES, ordinal as u64);
            mask.apply(&mut sorted);
        }

        let positions = rows.swap_remove(0);
        let count = |n: usize| u32::try_from(n).expect("a fork's changes are limited");
        let (nodes_in, keys_in) = (count(node_count), count(keys.len()));
        let counts = Counts {
            kind,
            state,
            parent_size,
            groups: count(positions.len()),
            nodes: nodes_in,
            keys: keys_in,
            mask,
        };
        let pieces = [list.into()].into_iter().chain(groups).chain([nodes.into(), sorted.into()]);
        Self { counts, positions, old_hashes: Vec::new(), pieces: pieces.collect() }
    }

    /// One tree's part of a finished body.
    pub fn of(layer: &Layer, tree: TreeId) -> Result<Self> {
        let section = &layer.sections[tree.at()];
        let end = section.keys + section.counts.keys as usize * KEY_BYTES;
        let pieces = vec![layer.bytes.slice(section.positions..end)];
        let positions = layer.positions(tree)?;
        Ok(Self { counts: section.counts, positions, old_hashes: Vec::new(), pieces })
    }

    /// What it takes in a layer's file, with its links.
    pub fn disk_bytes(&self) -> u64 {
        let links = self.counts.nodes.saturating_sub(self.counts.groups) as usize + 1;
        (self.pieces.iter().map(Bytes::len).sum::<usize>() + links * LINK_BYTES) as u64
    }

    /// The tree's size before the layer, and its state after.
    pub fn transition(&self) -> (u64, TreeState) {
        (self.counts.parent_size, self.counts.state)
    }
}

/// The body of `header`'s layer, in pieces.
pub fn body(header: &Header, trees: &[TreeBody]) -> Vec<Bytes> {
    body_of(header.number, header.parent, trees)
}

pub fn body_of(number: BlockNumber, parent: BlockNumber, trees: &[TreeBody]) -> Vec<Bytes> {
    let counts = trees.iter().map(|tree| tree.counts).collect();
    let head = Head { number, parent, trees: counts };
    let head = postcard::to_stdvec(&head).expect("a head is plain data");
    let length = (head.len() + CHECKSUM_BYTES) as u32;
    let mut start = [&MAGIC[..], &VERSION.to_le_bytes(), &length.to_le_bytes()].concat();
    debug_assert_eq!(start.len(), PREAMBLE_BYTES);
    start.extend(head);
    push_checksum(&mut start, 0, 0);
    let pieces = trees.iter().flat_map(|tree| tree.pieces.iter().cloned());
    [start.into()].into_iter().chain(pieces).collect()
}

/// Seals the record that starts at `start` and runs to the end of `bytes`.
pub(crate) fn push_checksum(bytes: &mut Vec<u8>, start: usize, salt: u64) {
    bytes.extend_from_slice(&[0; CHECKSUM_BYTES]);
    record::seal(&mut bytes[start..], salt);
}
