//! A layer's links: the child pointers that make layers and base one persistent tree.
//!
//! For each tree there is a record for every node above the lowest stored level, then one for the
//! root. A pointer into a folded block means the base at the same position. Servers fold at their
//! own pace, so their links differ, and each server derives its own from the body.

use super::{Layer, levels, word, write::push_checksum};
use crate::layer::set::LayerSet;
use crate::record::{self, CHECKSUM_BYTES, NodeAt};
use bytes::Bytes;
use forkwood_disk::Disk;
use forkwood_disk::Prefetch;
use forkwood_trees::{BlockNumber, Result, TreeId, TreeKind};

pub(crate) const RECORD_BYTES: usize = 16 + CHECKSUM_BYTES;
/// A shorter list has few pages to miss, and each lock splits the mapping.
const MIN_LOCKED_BYTES: usize = 128 << 10;
/// Layers leave this much of the locked memory for the key index to grow and merge in.
const INDEX_RESERVE_BYTES: u64 = 256 << 20;

/// Where a node is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodePointer {
    /// The [serial](BlockNumber::serial) of the layer's block.
    pub serial: u32,
    pub ordinal: u32,
}

impl NodePointer {
    /// Genesis has no layer: it is folded from the start.
    pub const BASE: Self = Self { serial: 0, ordinal: 0 };
    /// Nowhere: the subtree is all padding, or past the size.
    pub const EMPTY: Self = Self { serial: 0, ordinal: 1 };
}

impl Layer {
    #[inline]
    pub fn want_children(&self, prefetch: &mut Prefetch, tree: TreeId, ordinal: u32) {
        let section = &self.sections[tree.at()];
        self.want(
            prefetch,
            section.links,
            ordinal.wrapping_sub(section.counts.groups),
            RECORD_BYTES,
        );
    }

    #[inline]
    pub fn children(&self, tree: TreeId, ordinal: u32) -> Result<[NodePointer; 2]> {
        let section = &self.sections[tree.at()];
        let record =
            self.record(section.links, ordinal.wrapping_sub(section.counts.groups), RECORD_BYTES);
        self.decode_children(tree, ordinal, record)
    }

    #[inline]
    pub(super) fn decode_children(
        &self,
        tree: TreeId,
        ordinal: u32,
        record: &[u8],
    ) -> Result<[NodePointer; 2]> {
        let body = record::open(record, salt(self.number, tree, ordinal))
            .ok_or_else(|| self.damaged("a link"))?;
        Ok([0, 8].map(|at| match word(&body[at..]) {
            u32::MAX => NodePointer { ordinal: word(&body[at + 4..]), ..NodePointer::BASE },
            back => NodePointer {
                serial: self.number.serial().wrapping_sub(back),
                ordinal: word(&body[at + 4..]),
            },
        }))
    }

    /// Checks that a link from another layer has led to the node `at`. Its ordinal may be one of
    /// another body of this block, and then the children would be another node's.
    #[inline]
    pub fn check_arrival(&self, tree: TreeId, ordinal: u32, at: NodeAt) -> Result<()> {
        self.node(tree, ordinal, at).map(drop)
    }

    /// The node at the tree's top stored level, which an earlier block may hold.
    pub fn root(&self, tree: TreeId) -> Result<NodePointer> {
        Ok(self.children(tree, self.sections[tree.at()].counts.nodes)?[0])
    }

    /// Works one tree's links out from its positions and the earlier layers' links.
    pub(super) fn derive_links(&self, tree: TreeId, layer_set: &LayerSet) -> Result<Vec<u8>> {
        let counts = self.sections[tree.at()].counts;
        let parent = layer_set.holder(NodePointer { serial: self.parent.serial(), ordinal: 0 })?;
        let root = parent.map_or(Ok(NodePointer::BASE), |layer| layer.root(tree))?;
        let children = |place| layer_set.children(tree, place);
        let parent = ParentTree { root, size: counts.parent_size, children };
        link(self.number, tree, counts.kind, counts.state.size, self.positions(tree)?, parent)
    }

    /// The pieces of a file that has this body, and links into the earlier layers of `layer_set`.
    pub fn linked_into(&self, layer_set: &LayerSet) -> Result<Vec<Bytes>> {
        let links = self.trees().map(|tree| self.derive_links(tree, layer_set).map(Bytes::from));
        [Ok(self.body())].into_iter().chain(links).collect()
    }

    /// Locks the lower nodes and their links in memory. A path needs several of them, each in a
    /// page of its own, and yet each is read too seldom for the kernel to prefer it to a page of
    /// leaves. Of the upper half, what is not read often has been replaced by a later layer. It
    /// blocks.
    pub fn keep_resident(&self, disk: &Disk) {
        let lower_halves = self.sections.iter().flat_map(|section| {
            let links = (section.counts.nodes - section.counts.groups) as usize * RECORD_BYTES;
            [(section.nodes, section.keys - section.nodes), (section.links, links)]
        });
        let ranges = lower_halves.map(|(start, bytes)| start..start + bytes / 2);
        let ranges: Vec<_> = ranges.filter(|range| range.len() >= MIN_LOCKED_BYTES).collect();
        if let Some(map) = &self.map {
            disk.keep_ranges_resident(map, &ranges, INDEX_RESERVE_BYTES);
        }
    }

    /// Checks every link record of one tree.
    pub fn check_links(&self, tree: TreeId) -> Result<()> {
        let counts = self.sections[tree.at()].counts;
        (counts.groups..=counts.nodes)
            .try_for_each(|ordinal| self.children(tree, ordinal).map(drop))
    }
}

/// The parent block's tree, which a new layer is linked into.
pub struct ParentTree<F> {
    pub root: NodePointer,
    pub size: u64,
    pub children: F,
}

/// The links of one tree, for the layer of `block` that changes the groups at `positions`.
pub fn link(
    block: BlockNumber,
    tree: TreeId,
    kind: TreeKind,
    size: u64,
    positions: Vec<u64>,
    parent: ParentTree<impl Fn(NodePointer) -> Result<[NodePointer; 2]>>,
) -> Result<Vec<u8>> {
    let (rows, serial) = (levels(kind, positions, size), block.serial());
    let mut first_ordinal: u32 = rows.iter().map(|row| row.len() as u32).sum();
    let root =
        first_ordinal.checked_sub(1).map_or(parent.root, |ordinal| NodePointer { serial, ordinal });
    let mut encoded = vec![encode(block, tree, first_ordinal, &[[root; 2]])];

    // Going down, `replaced` is what the parent has at each position of the row.
    let mut replaced = vec![parent.root];
    for (above_groups, pair) in rows.windows(2).enumerate().rev() {
        let (below, row) = (&pair[0], &pair[1]);
        let level = record::group_level(kind) + above_groups as u8 + 1;
        first_ordinal -= row.len() as u32;
        // A tree that has outgrown its parent's top has the old root down its left edge.
        let grown = level > record::top_level(parent.size);
        let old =
            |&place| if grown { Ok([place, NodePointer::BASE]) } else { (parent.children)(place) };
        let mut children = replaced.iter().take(row.len()).map(old).collect::<Result<Vec<_>>>()?;

        for (children, position) in children.iter_mut().zip(row) {
            for (child, side) in children.iter_mut().zip(0..) {
                if (2 * position + side) << (level - 1) >= parent.size {
                    *child = NodePointer::EMPTY;
                }
            }
        }

        replaced.clear();
        let mut ordinal = first_ordinal - below.len() as u32;
        for (children, changed) in children.iter_mut().zip(below.chunk_by(|a, b| a >> 1 == b >> 1))
        {
            for position in changed {
                let child = &mut children[(position & 1) as usize];
                replaced.push(std::mem::replace(child, NodePointer { serial, ordinal }));
                ordinal += 1;
            }
        }
        encoded.push(encode(block, tree, first_ordinal, &children));
    }
    encoded.reverse();
    Ok(encoded.concat())
}

/// Ties a link to its layer, its tree and its place.
#[inline]
pub(crate) fn salt(block: BlockNumber, tree: TreeId, ordinal: u32) -> u64 {
    block.0 << 36 ^ u64::from(tree.0) << 32 ^ u64::from(ordinal)
}

fn encode(
    block: BlockNumber,
    tree: TreeId,
    first_ordinal: u32,
    row: &[[NodePointer; 2]],
) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(row.len() * RECORD_BYTES);
    for (children, ordinal) in row.iter().zip(first_ordinal..) {
        let start = bytes.len();
        for child in children {
            let back = if child.serial == NodePointer::BASE.serial {
                u32::MAX
            } else {
                block.serial().checked_sub(child.serial).expect("a link leads to an ancestor")
            };
            bytes.extend_from_slice(&back.to_le_bytes());
            bytes.extend_from_slice(&child.ordinal.to_le_bytes());
        }
        push_checksum(&mut bytes, start, salt(block, tree, ordinal));
    }
    bytes
}
