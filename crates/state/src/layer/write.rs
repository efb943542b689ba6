//! Encoding a layer's body.

use super::frame::{Frame, Records};
use super::links::RECORD_BYTES as LINK_BYTES;
use super::{Counts, Head, KEY_BYTES, Layer, MAGIC, PREAMBLE_BYTES, VERSION, levels};
use crate::record::{self, CHECKSUM_BYTES, NODE_BYTES};
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Field, Header, LeafIndex, Result, TreeKind, TreeState};

/// One tree's part of a body. It does not depend on the block's number, so it can be made early.
#[derive(Clone)]
pub struct TreeBody {
    pub(super) counts: Counts,
    pub positions: Vec<u64>,
    /// In a map whose body was made here, the hashes that those groups' leaves had in the parent.
    /// A [merge](TreeBody::merge) tells by them that a later layer wrote a group back as it was.
    pub old_hashes: Vec<Field>,
    /// The first has the positions, and the last the keys.
    pub(super) pieces: Vec<Bytes>,
}

/// What is known of a tree's body before its records: enough to lay out a layer's file, and to link it.
pub struct TreePlan {
    pub(super) counts: Counts,
    pub positions: Vec<u64>,
}

impl TreePlan {
    /// What the body takes in a layer's file, with its links.
    pub fn disk_bytes(&self) -> u64 {
        self.counts.disk_bytes()
    }

    pub fn state(&self) -> TreeState {
        self.counts.state
    }
}

impl Counts {
    fn disk_bytes(&self) -> u64 {
        let [groups, nodes, keys] = [self.groups, self.nodes, self.keys].map(|it| it as usize);
        let records = groups * (8 + record::group_bytes(self.kind)) + nodes * NODE_BYTES;
        let links = nodes.saturating_sub(groups) + 1;
        (CHECKSUM_BYTES + records + keys * KEY_BYTES + links * LINK_BYTES) as u64
    }
}

impl TreeBody {
    /// `groups` are the portable records at `positions`. `hashes` is given one ascending row of
    /// positions for each stored level, lowest first, and returns the nodes in the same shape.
    pub fn new(
        kind: TreeKind,
        parent_size: u64,
        state: TreeState,
        positions: Vec<u64>,
        groups: Vec<Bytes>,
        hashes: impl FnOnce(&[Vec<u64>]) -> Vec<Vec<Field>>,
        keys: Vec<(Field, LeafIndex)>,
    ) -> Self {
        let hashes = hashes(&levels(kind, positions.clone(), state.size));
        let frame = Frame::new(kind, parent_size, state, positions);
        let all = 0..frame.positions().len();
        let mut whole = frame.part(all, groups.concat(), hashes.into_iter().flatten());
        whole.keys = keys;
        frame.join(vec![whole]).expect("the part has all the groups")
    }

    /// What it takes in a layer's file, with its links.
    pub fn disk_bytes(&self) -> u64 {
        self.counts.disk_bytes()
    }

    pub fn plan(&self) -> TreePlan {
        TreePlan { counts: self.counts, positions: self.positions.clone() }
    }

    /// A layer that has this as its only tree, and no links.
    pub fn to_layer(&self) -> Result<Layer> {
        let body = body_of(BlockNumber(0), BlockNumber(0), std::slice::from_ref(self));
        Layer::parse(body.concat().into())
    }

    /// All its groups and nodes.
    pub fn records(&self) -> Records {
        let place = |end: &mut usize, piece: &Bytes| {
            Some((std::mem::replace(end, *end + piece.len()), piece.clone()))
        };
        Records(self.pieces[1..self.pieces.len() - 1].iter().scan(0, place).collect())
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
    let head = head_of(number, parent, trees.iter().map(|tree| tree.counts).collect());
    [head].into_iter().chain(trees.iter().flat_map(|tree| tree.pieces.iter().cloned())).collect()
}

pub(super) fn head_of(number: BlockNumber, parent: BlockNumber, trees: Vec<Counts>) -> Bytes {
    let head = Head { number, parent, trees };
    let head = postcard::to_stdvec(&head).expect("a head is plain data");
    let length = (head.len() + CHECKSUM_BYTES) as u32;
    let mut start = [&MAGIC[..], &VERSION.to_le_bytes(), &length.to_le_bytes()].concat();
    debug_assert_eq!(start.len(), PREAMBLE_BYTES);
    start.extend(head);
    push_checksum(&mut start, 0, 0);
    start.into()
}

/// Seals the record that starts at `start` and runs to the end of `bytes`.
pub(crate) fn push_checksum(bytes: &mut Vec<u8>, start: usize, salt: u64) {
    bytes.extend_from_slice(&[0; CHECKSUM_BYTES]);
    record::seal(&mut bytes[start..], salt);
}
