//! Short stand-ins for the keys of a list, by which one client recognises those that it holds.

use crate::Field;
use serde::{Deserialize, Serialize};
use std::fmt;

/// What a [`Salt`] makes of a key.
pub type Fingerprint = [u8; 10];

/// A client's random choice of a hash. It must be new for each block, and told to nobody but a
/// server.
///
/// The hash is multiply-shift, which is universal: any two keys that were chosen without knowing
/// the salt have the same fingerprint with a chance of at most 2^-79.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(pub [u128; 8]);

impl Salt {
    /// The top 80 bits of the sum of each factor times one of the key's big-endian 32-bit words,
    /// modulo 2^128.
    #[inline]
    pub fn fingerprint(&self, key: &Field) -> Fingerprint {
        let words = key.as_bytes().as_chunks().0.iter().map(|word| u32::from_be_bytes(*word));
        let products = self.0.iter().zip(words).map(|(it, word)| it.wrapping_mul(word.into()));
        let sum = products.fold(0, u128::wrapping_add).to_be_bytes();
        *sum.first_chunk().expect("it is the shorter")
    }
}

impl fmt::Debug for Salt {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str("Salt(..)")
    }
}

#[test]
fn each_bit_of_a_key_changes_its_fingerprint() {
    let word = |n: u64| u128::from(crate::seed::mix(1, n));
    let salt = Salt(std::array::from_fn(|at| word(at as u64) << 64 | word(8 + at as u64)));
    let with_bit = |bit: usize| {
        let mut bytes = [0; 32];
        bytes[bit / 8] = 1 << (bit % 8);
        Field::new(bytes)
    };
    let keys = (0..256).map(with_bit).chain([Field::ZERO]);
    assert_eq!(
        std::collections::BTreeSet::from_iter(keys.map(|it| salt.fingerprint(&it))).len(),
        257
    );
    assert_eq!(salt.fingerprint(&Field::from(3)), salt.0[7].wrapping_mul(3).to_be_bytes()[..10]);
}
