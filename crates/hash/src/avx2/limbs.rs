//! Conversions between integers and five signed 51-bit limbs.

use crate::field::{self, P, U256, wrapping_add};

/// Limb `i` has weight `RADIX^i`. All but the last are within `RADIX / 2` of zero.
pub type Limbs = [f64; 5];

pub const BITS: i32 = 51;
pub const RADIX: f64 = (1u64 << BITS) as f64;
pub const MODULUS: Limbs = split(P);
/// Modulo `2^256`.
const MINUS_P: U256 = [!P[0] + 1, !P[1], !P[2], !P[3]];

/// Reads `x` in two's complement.
const fn split(x: U256) -> Limbs {
    let fields = [x[0], x[0] >> 51 | x[1] << 13, x[1] >> 38 | x[2] << 26, x[2] >> 25 | x[3] << 39];
    let (mut limbs, mut carry, mut i) = ([0.0; 5], 0, 0);
    while i < 4 {
        let limb = (fields[i] as i64 & ((1 << BITS) - 1)) + carry;
        carry = (limb + (1 << (BITS - 1))) >> BITS;
        limbs[i] = (limb - (carry << BITS)) as f64;
        i += 1;
    }
    limbs[4] = ((x[3] as i64 >> 12) + carry) as f64;
    limbs
}

/// A residue of `x` within `p / 2 + 2^193` of zero.
#[inline]
pub fn from_integer(mut x: U256) -> Limbs {
    while x[3] > P[3] {
        x = wrapping_add(x, MINUS_P);
    }
    split(std::hint::select_unpredictable(x[3] > P[3] / 2, wrapping_add(x, MINUS_P), x))
}

/// The canonical residue of a value that is less than `p` from zero.
#[inline]
pub fn to_integer(limbs: Limbs) -> U256 {
    let [a, b, c, d, e] = limbs.map(|limb| i128::from(limb as i64));
    let mut carry = 0;
    let words = [a + (b << 51), c << 38, d << 25, e << 12].map(|part| {
        let sum = part + carry;
        carry = sum >> 64;
        sum as u64
    });
    field::add(words, P)
}
