//! The words that trees are made of: keys, values and hashes.

use crate::{Code, Error, Result};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::{cmp::Ordering, fmt, str::FromStr};

/// An integer of 32 big-endian bytes. A tree's hash says which of them it takes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Field(pub(crate) [u8; 32]);

impl Field {
    /// Also the hash of padding and of an unfilled position.
    pub const ZERO: Self = Self([0; 32]);

    /// Any 32 bytes. A tree with Poseidon2 refuses those that are outside its field.
    #[inline]
    pub const fn new(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// What programs before 0.6.0 call [`Field::new`].
    #[doc(hidden)]
    #[inline]
    pub const fn from_trusted_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The integer as 32 big-endian bytes.
    #[inline]
    pub const fn to_bytes(self) -> [u8; 32] {
        self.0
    }

    /// Borrows the integer's 32 big-endian bytes.
    #[inline]
    pub const fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Whether this is [`Field::ZERO`].
    #[inline]
    pub fn is_zero(&self) -> bool {
        *self == Self::ZERO
    }

    /// The `n`th 64-bit word, most significant first.
    #[inline]
    pub fn word(&self, n: usize) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[n])
    }
}

impl Ord for Field {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let word = |n| self.word(n).cmp(&other.word(n));
        word(0).then_with(|| word(1)).then_with(|| word(2)).then_with(|| word(3))
    }
}

impl PartialOrd for Field {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl From<u64> for Field {
    #[inline]
    fn from(value: u64) -> Self {
        let mut bytes = [0; 32];
        bytes[24..].copy_from_slice(&value.to_be_bytes());
        Self(bytes)
    }
}

impl FromStr for Field {
    type Err = Error;

    /// Reads `0x` and 1 to 64 hex digits of either case.
    fn from_str(text: &str) -> Result<Self> {
        let malformed = || {
            Code::InvalidArgument.because(format!("{text:.80?} is not 0x and 1 to 64 hex digits"))
        };
        let digits = text.strip_prefix("0x").filter(|d| (1..=64).contains(&d.len()));
        let digits = digits.ok_or_else(malformed)?.as_bytes();
        let (mut padded, mut bytes) = ([b'0'; 64], [0; 32]);
        padded[64 - digits.len()..].copy_from_slice(digits);
        hex::decode_to_slice(padded, &mut bytes).map_err(|_| malformed())?;
        Ok(Self(bytes))
    }
}

impl Field {
    /// Gives `show` the `0x` and 64 hex digits.
    fn with_text<T>(&self, show: impl FnOnce(&str) -> T) -> T {
        let mut text = [b'0'; 66];
        text[1] = b'x';
        // Without a table or a branch, this compiles to vector instructions.
        let digit = |nibble: u8| nibble + if nibble < 10 { b'0' } else { b'a' - 10 };
        for (digits, byte) in text[2..].as_chunks_mut().0.iter_mut().zip(self.0) {
            *digits = [digit(byte >> 4), digit(byte & 15)];
        }
        show(str::from_utf8(&text).expect("hex digits are ASCII"))
    }
}

impl fmt::Display for Field {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.with_text(|text| f.write_str(text))
    }
}

impl fmt::Debug for Field {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl Serialize for Field {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            self.with_text(|text| serializer.serialize_str(text))
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Field {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        let text = String::deserialize(deserializer)?;
        text.parse().map_err(|error: Error| de::Error::custom(error.message))
    }
}
