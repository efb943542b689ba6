//! The shape of a multiproof: which siblings it has, and how they pair up into the rows of a tree.
//!
//! Servers prove commits with groups of leaves, while witnesses and wallets have single ones.

use crate::Field;
use std::ops::Range;

/// The part of a tree that a multiproof spans.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// The level of the positions that are proved.
    pub lowest: u8,
    /// The level at which their paths have all met.
    pub top: u8,
    /// The tree's size. A sibling beyond it is empty, and is left out.
    pub size: u64,
}

/// The nodes of one level that are on or beside a multiproof's paths.
#[derive(Clone)]
pub struct Row {
    /// The positions of their parents, ascending.
    pub parents: Vec<u64>,
    /// The children of each parent.
    pub pairs: Vec<[Field; 2]>,
}

impl Shape {
    /// Visits the level and position of each sibling that the places in `span` add to a multiproof
    /// of all of `positions`, which ascend. Within a level the siblings ascend too.
    #[inline]
    pub fn siblings(self, positions: &[u64], span: Range<usize>, mut visit: impl FnMut(u8, u64)) {
        let Self { lowest, top, size } = self;
        for place in span {
            let neighbours = [place.checked_sub(1), Some(place + 1)];
            let [left, right] = neighbours.map(|place| positions.get(place?));
            for level in lowest..top {
                let own = positions[place] >> (level - lowest);
                let neighbour = if own & 1 == 1 { left } else { right };
                let is_shared = neighbour.is_some_and(|it| it >> (level - lowest + 1) == own >> 1);
                if !is_shared && (own ^ 1) << level < size {
                    visit(level, own ^ 1);
                }
            }
        }
    }

    /// Sorts siblings that are in the order of [`Shape::siblings`] into the levels below the top.
    /// `None` unless there are as many as `positions` need.
    pub fn by_level(self, positions: &[u64], siblings: &[Field]) -> Option<Vec<Vec<Field>>> {
        let (mut levels, mut needed) = (vec![Vec::new(); self.top.into()], 0);
        self.siblings(positions, 0..positions.len(), |level, _| {
            levels[usize::from(level)].extend(siblings.get(needed));
            needed += 1;
        });
        (needed == siblings.len()).then_some(levels)
    }
}

impl Row {
    /// Gives each of the nodes at `positions` its sibling. Only the last can lack one, which is then
    /// past the tree's size.
    pub fn pair_up(
        positions: &[u64],
        hashes: &[Field],
        siblings: Vec<Field>,
        empty: Field,
    ) -> Self {
        let families = || positions.chunk_by(|a, b| a >> 1 == b >> 1);
        let count = families().count();
        let mut row = Self { parents: Vec::with_capacity(count), pairs: Vec::with_capacity(count) };
        let (mut siblings, mut place) = (siblings.into_iter(), 0);
        for family in families() {
            let own = hashes[place];
            row.parents.push(family[0] >> 1);
            row.pairs.push(match family {
                [_, _] => [own, hashes[place + 1]],
                [left] if left & 1 == 0 => [own, siblings.next().unwrap_or(empty)],
                _ => [siblings.next().unwrap_or(empty), own],
            });
            place += family.len();
        }
        row
    }

    /// The node at `position`, if it is in this row.
    #[inline]
    pub fn node(&self, position: u64) -> Option<Field> {
        let place = self.parents.binary_search(&(position >> 1)).ok()?;
        Some(self.pairs[place][(position & 1) as usize])
    }
}
