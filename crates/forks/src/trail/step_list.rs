//! One tree's steps, with the padding kept as counts, since it costs its writer nothing.

use forkwood_trees::{Field, Item};
use std::borrow::Cow;
use std::iter::repeat_n;

/// The most steps whose padding is written out at once.
const STEPS_PER_PIECE: usize = 1 << 16;

#[derive(Clone, Default)]
pub struct StepList {
    items: Vec<Item>,
    /// Each stretch of padding: how many of `items` come before it, and its length.
    padding: Vec<(usize, usize)>,
    padding_len: usize,
}

impl StepList {
    pub(crate) fn len(&self) -> usize {
        self.items.len() + self.padding_len
    }

    pub(crate) fn keys(&self) -> impl ExactSizeIterator<Item = &Field> {
        self.items.iter().map(|item| &item.key)
    }

    pub(crate) fn pad(&mut self, positions: usize) {
        if positions > 0 {
            self.padding.push((self.items.len(), positions));
            self.padding_len += positions;
        }
    }

    /// All but the first `steps`.
    pub fn after(&self, mut steps: usize) -> Self {
        let (mut rest, mut start) = (Self::default(), 0);
        let mut skip = |most: usize| {
            let skipped = steps.min(most);
            steps -= skipped;
            skipped
        };
        for &(end, padding) in self.padding.iter().chain(&[(self.items.len(), 0)]) {
            rest.items.extend(&self.items[start + skip(end - start)..end]);
            rest.pad(padding - skip(padding));
            start = end;
        }
        rest
    }

    /// The steps that are not padding.
    pub(crate) fn filled(&self) -> impl Iterator<Item = &Item> {
        self.items.iter().filter(|item| !item.is_empty())
    }

    /// All the steps in order, a piece at a time.
    pub(crate) fn pieces(&self) -> impl Iterator<Item = Cow<'_, [Item]>> + Send {
        let (mut padding, mut padded, mut at) = (&self.padding[..], 0, 0);
        std::iter::from_fn(move || {
            if padding.is_empty() {
                let rest = &self.items[std::mem::replace(&mut at, self.items.len())..];
                return (!rest.is_empty()).then_some(rest.into());
            }
            let mut piece = Vec::with_capacity(self.len().min(STEPS_PER_PIECE));
            while let Some(&(before, positions)) = padding.first()
                && piece.len() < STEPS_PER_PIECE
            {
                let items = (before - at).min(STEPS_PER_PIECE - piece.len());
                piece.extend(&self.items[at..at + items]);
                let empty = (positions - padded).min(STEPS_PER_PIECE - piece.len());
                piece.extend(repeat_n(Item::EMPTY, empty));
                (at, padded) = (at + items, padded + empty);
                if padded == positions {
                    (padding, padded) = (&padding[1..], 0);
                }
            }
            Some(piece.into())
        })
    }
}

impl Extend<Item> for StepList {
    fn extend<I: IntoIterator<Item = Item>>(&mut self, items: I) {
        self.items.extend(items);
    }
}

#[test]
fn the_pieces_are_the_steps_wherever_they_are_cut() {
    const LENGTHS: [usize; 5] = [0, 1, STEPS_PER_PIECE - 1, STEPS_PER_PIECE, STEPS_PER_PIECE + 2];
    for shape in 0..5_usize.pow(3) {
        let [first, padding, last] = [1, 5, 25].map(|digit| LENGTHS[shape / digit % 5]);
        let (mut list, mut steps) = (StepList::default(), Vec::new());
        for (items, padding) in [(first, padding), (last, shape % 2)] {
            let item = |at| Item::from(forkwood_trees::Field::from(1 + at as u64));
            let items = (steps.len()..steps.len() + items).map(item);
            list.extend(items.clone());
            list.pad(padding);
            steps.extend(items.chain(repeat_n(Item::EMPTY, padding)));
        }
        assert_eq!(list.len(), steps.len());
        assert!(Vec::from_iter(list.pieces()).concat() == steps, "{first}, {padding}, {last}");
        for cut in [first / 2, first + padding / 2, steps.len()] {
            assert!(Vec::from_iter(list.after(cut).pieces()).concat() == steps[cut..]);
        }
    }
}
