//! Reading a block's writes, which a witness has in the same bytes as the log.
//!
//! A *step* is an item to put in a tree, or one position of padding. For each tree there is a count
//! of runs. A run is a count of items, each item's key and in a map its value, and a count of the
//! padding that follows. Counts take four bytes, least significant first.

use bytes::Buf;
use forkwood_trees::{Code, Error, Field, HashFunction, Item, Result, TreeKind, TreeSpec};

/// The most steps in one tree of one block.
pub const MAX_STEPS: u64 = 1 << 25;

/// The next of a tree's steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A new key or leaf, or a new value for a slot of a map.
    Item(Item),
    /// So many positions that are filled with the empty leaf.
    Padding(u32),
}

/// A place among one tree's steps.
#[derive(Clone, Copy)]
pub struct StepReader {
    hash: HashFunction,
    kind: TreeKind,
    runs_left: u32,
    /// `None` between two runs.
    items_left: Option<u32>,
    taken: u64,
}

impl StepReader {
    /// Starts on the tree whose steps are at the front of `bytes`.
    pub fn start(tree: &TreeSpec, bytes: &mut &[u8]) -> Result<Self> {
        let (hash, kind) = (tree.hash, tree.kind);
        Ok(Self { hash, kind, runs_left: take_count(bytes)?, items_left: None, taken: 0 })
    }

    /// Takes a step off the front of `bytes`, unless the tree has no more.
    #[inline]
    pub fn next(&mut self, bytes: &mut &[u8]) -> Result<Option<Step>> {
        let items_left = match self.items_left {
            Some(left) => left,
            None if self.runs_left == 0 => return Ok(None),
            None => take_count(bytes)?,
        };
        self.items_left = items_left.checked_sub(1);
        let step = if items_left == 0 {
            let positions = take_count(bytes)?;
            self.runs_left -= 1;
            self.taken += u64::from(positions);
            Step::Padding(positions)
        } else {
            self.taken += 1;
            let item = take_item(self.kind, bytes)?;
            self.hash.check([&item.key, &item.value]).map_err(corrupt)?;
            Step::Item(item)
        };
        if self.taken > MAX_STEPS {
            return Err(Code::Corrupt.because("a block has more steps than a fork can"));
        }
        Ok(Some(step))
    }
}

#[inline]
pub(crate) fn take_item(kind: TreeKind, bytes: &mut &[u8]) -> Result<Item> {
    let key = take_field(bytes)?;
    let value = if kind == TreeKind::IndexedMap { take_field(bytes)? } else { Field::ZERO };
    Ok(Item { key, value })
}

/// Takes 32 bytes off the front. Whoever hashes them finds out if its tree cannot have them.
#[inline]
pub fn take_field(bytes: &mut &[u8]) -> Result<Field> {
    let mut field = [0; 32];
    bytes.try_copy_to_slice(&mut field).map_err(cut_short)?;
    Ok(Field::new(field))
}

pub(crate) fn corrupt(error: Error) -> Error {
    Code::Corrupt.because(error.message)
}

pub(crate) fn take_count(bytes: &mut &[u8]) -> Result<u32> {
    bytes.try_get_u32_le().map_err(cut_short)
}

pub(crate) fn cut_short<E>(_: E) -> Error {
    Code::Corrupt.because("a block's content is cut short")
}
