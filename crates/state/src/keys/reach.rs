//! How far past its own key a leaf of an indexed tree can be the low leaf.
//!
//! A server that indexes only some of a tree's leaves cannot tell from its own entries whether the
//! one below a key is the true low leaf. The reach tells it, nearly always without reading the
//! leaf. Inserts only shrink the gap to a leaf's next key, so an old reach stays an upper bound.

use super::entry::{Words, words};
use forkwood_trees::Leaf;

/// An upper bound on `next_key - key`, as 8 bits of exponent and 8 of mantissa. Bounds order as
/// their bits do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Reach(pub u16);

impl Reach {
    pub const UNBOUNDED: Self = Self(u16::MAX);

    pub fn of(leaf: &Leaf) -> Self {
        if leaf.next_key.is_zero() {
            return Self::UNBOUNDED;
        }
        Self::between(&words(leaf.key.as_bytes()), &words(leaf.next_key.as_bytes()))
    }

    /// The distance from `low` up to `high`, rounded down, or 0 if `high` is not above `low`.
    /// Rounding keeps the order, so a key within a leaf's gap never gives more than its reach.
    #[inline]
    pub fn between(low: &Words, high: &Words) -> Self {
        if high <= low {
            return Self(0);
        }
        let half = |key: &Words, at: usize| u128::from(key[at]) << 64 | u128::from(key[at + 1]);
        let (lower, borrow) = half(high, 2).overflowing_sub(half(low, 2));
        let upper = half(high, 0) - half(low, 0) - u128::from(borrow);
        let bits =
            if upper > 0 { 256 - upper.leading_zeros() } else { 128 - lower.leading_zeros() };
        let exponent = bits.saturating_sub(8);
        let mantissa = match exponent {
            128.. => upper >> (exponent - 128),
            _ => upper << 1 << (127 - exponent) | lower >> exponent,
        };
        debug_assert!(mantissa < 256);
        Self((exponent as u16) << 8 | mantissa as u16)
    }

    /// How many multiples of `2^bits` can lie above a key and up to one that it reaches.
    pub fn in_units_of(self, bits: u32) -> u64 {
        let (exponent, above) = (u32::from(self.0 >> 8), u64::from(self.0 & 0xff) + 1);
        match exponent.checked_sub(bits) {
            _ if self == Self::UNBOUNDED => u64::MAX,
            Some(shift) if shift < above.leading_zeros() => above << shift,
            Some(_) => u64::MAX,
            None => above.unbounded_shr(bits - exponent) + 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rounded_distances_keep_their_order_and_tell_apart_those_one_percent_apart() {
        let shifted = |value: u64, shift: usize| {
            let wide = u128::from(value) << (shift % 64);
            let mut key = [0; 5];
            key[3 - shift / 64] = (wide >> 64) as u64;
            key[4 - shift / 64] = wide as u64;
            [key[1], key[2], key[3], key[4]]
        };
        let from_zero = |value, shift| Reach::between(&[0; 4], &shifted(value, shift));
        for shift in 0..246 {
            assert!((0..512).map(|value| from_zero(value, shift)).is_sorted());
            assert!(from_zero(400, shift) < from_zero(404, shift));
            assert_eq!(from_zero(400, shift), from_zero(200, shift + 1));
        }
        assert_eq!(Reach::between(&[0, 0, u64::MAX, u64::MAX], &[0, 1, 0, 2]), Reach(3));
    }
}
