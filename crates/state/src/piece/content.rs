//! One server's copy of a piece, not yet checked, and its form between servers.

use super::Piece;
use crate::base::layout::groups_of;
use crate::record::group_leaves;
use bytes::Bytes;
use forkwood_trees::{
    BlockNumber, Code, Field, Leaf, LeafIndex, MAX_TREE_SIZE, Result, TreeKind, TreeState,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

const UNREADABLE: u8 = 0;
const PADDING: u8 = 1;
const FILLED: u8 = 2;

/// What the server could not read is `None`. Two damaged copies can thus make one whole.
#[derive(Clone)]
pub struct Content {
    pub piece: Piece,
    pub block: BlockNumber,
    /// The tree in that block's header.
    pub state: TreeState,
    pub row: Vec<Option<Leaf>>,
    /// The hashes beside the piece's path, as [`Piece::siblings`] lists them.
    pub path: Vec<Option<Field>>,
}

#[derive(Serialize, Deserialize)]
pub struct Packed {
    pub block: BlockNumber,
    state: TreeState,
    /// Each place, by [`pack_leaf`].
    pub row: Bytes,
    path: Vec<Option<Field>>,
}

impl Content {
    /// The row of a stripe's leaves at `places`. `group` gives a group's, if it can be read.
    pub fn row_of(
        kind: TreeKind,
        places: Range<u64>,
        mut group: impl FnMut(u64) -> Option<Vec<Leaf>>,
    ) -> Vec<Option<Leaf>> {
        let mut row = Vec::with_capacity((places.end - places.start) as usize);
        for position in groups_of(kind, &places) {
            match group(position) {
                Some(leaves) => row.extend(leaves.into_iter().map(Some)),
                None => row.resize(row.len() + group_leaves(kind), None),
            }
        }
        row.truncate((places.end - places.start) as usize);
        row
    }

    pub fn is_complete(&self) -> bool {
        self.row.iter().all(Option::is_some) && self.path.iter().all(Option::is_some)
    }

    /// Takes what is missing from `other`. If that is of another block, only hashing can tell
    /// whether the result is right.
    pub fn filled_from(&self, other: &Self) -> Self {
        fn fill<T: Copy>(own: &[Option<T>], other: &[Option<T>]) -> Vec<Option<T>> {
            let other = other.iter().copied().chain(std::iter::repeat(None));
            own.iter().zip(other).map(|(own, other)| own.or(other)).collect()
        }
        Self { row: fill(&self.row, &other.row), path: fill(&self.path, &other.path), ..*self }
    }

    pub fn pack(self, kind: TreeKind) -> Packed {
        let kind = self.piece.row_kind(kind);
        let mut row = Vec::with_capacity(self.row.len() * size_of::<Leaf>());
        self.row.iter().for_each(|leaf| pack_leaf(leaf.as_ref(), kind, &mut row));
        Packed { block: self.block, state: self.state, row: row.into(), path: self.path }
    }

    pub fn unpack(piece: Piece, kind: TreeKind, packed: Packed) -> Result<Self> {
        let Packed { block, state, row: bytes, path } = packed;
        let malformed = || Code::InvalidArgument.because(format!("a malformed copy of {piece}"));
        if state.size > MAX_TREE_SIZE {
            return Err(malformed());
        }
        let mut rest = &bytes[..];
        let places = piece.row(state.size);
        let row: Option<Vec<_>> =
            places.map(|_| take_leaf(&mut rest, piece.row_kind(kind))).collect();
        let fits = rest.is_empty() && path.len() == piece.siblings(state.size).count();
        match row.filter(|row| fits && !row.is_empty()) {
            Some(row) => Ok(Self { piece, block, state, row, path }),
            None => Err(malformed()),
        }
    }
}

/// Appends a tag, and after `FILLED` the fields that this kind of leaf has.
pub fn pack_leaf(leaf: Option<&Leaf>, kind: TreeKind, to: &mut Vec<u8>) {
    let Some(leaf) = leaf else { return to.push(UNREADABLE) };
    if leaf.is_empty() {
        return to.push(PADDING);
    }
    to.push(FILLED);
    to.extend_from_slice(leaf.key.as_bytes());
    if kind.is_indexed() {
        to.extend_from_slice(leaf.next_key.as_bytes());
        to.extend_from_slice(&leaf.next_index.0.to_le_bytes());
    }
    if kind == TreeKind::IndexedMap {
        to.extend_from_slice(leaf.value.as_bytes());
    }
}

/// Takes a leaf off the front of `rest`. `None` if the bytes are malformed.
pub fn take_leaf(rest: &mut &[u8], kind: TreeKind) -> Option<Option<Leaf>> {
    fn take<const N: usize>(rest: &mut &[u8]) -> Option<[u8; N]> {
        rest.split_off(..N)?.try_into().ok()
    }
    let field = |rest: &mut &[u8]| take(rest).map(Field::new);
    match take(rest)? {
        [UNREADABLE] => Some(None),
        [PADDING] => Some(Some(Leaf::EMPTY)),
        [FILLED] => {
            let mut leaf = Leaf { key: field(rest)?, ..Leaf::EMPTY };
            if kind.is_indexed() {
                leaf.next_key = field(rest)?;
                leaf.next_index = LeafIndex(u64::from_le_bytes(take(rest)?));
            }
            if kind == TreeKind::IndexedMap {
                leaf.value = field(rest)?;
            }
            Some(Some(leaf))
        }
        _ => None,
    }
}
