//! Marks: a few samples of a trail, by which servers tell that they are on the same one.
//!
//! They are only a hint. Two trails with the same marks may differ, and nothing rests on them.

use super::Cursor;

const FIRST_MARK: u32 = 16;

/// Where the marks are: at change 16, 32, 64 and so on.
fn numbers() -> impl Iterator<Item = u32> {
    std::iter::successors(Some(FIRST_MARK), |number| number.checked_mul(2))
}

impl Cursor {
    /// The marks that this cursor has passed.
    pub fn marks(&self) -> Vec<u64> {
        let logs = self.logs();
        let mark = |number| {
            let leaf = logs.first_from(number)?.leaf;
            Some(leaf.key.word(3) ^ leaf.value.word(3).rotate_left(32))
        };
        numbers().map_while(mark).collect()
    }

    pub(super) fn has_passed_a_mark_since(&self, count: u32) -> bool {
        numbers().find(|&number| number >= count).is_some_and(|number| number < self.count)
    }
}
