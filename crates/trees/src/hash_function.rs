//! The hashes that a genesis can name, and the words that each takes.

use crate::{Code, Error, Field, Result};
use forkwood_hash::{Bytes, Kernel, bytewise, is_canonical};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr};

/// Hashes staged on the stack at a time: the widest kernel's batch. Every call clears that room.
const STAGED: usize = 16;

/// What Poseidon2 gives for an input outside its field. This is outside too, so it reaches the top
/// of any path, and is no tree's root.
const NO_HASH: Bytes = [0xff; 32];

/// The hash of a state's trees. All but Poseidon2 hash their inputs as 32-byte big-endian words, one
/// after another, and take any 32 bytes as a key or a value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HashFunction {
    /// Aztec's sponge over the BN254 scalar field. Keys and values must be below its modulus.
    #[default]
    Poseidon2,
    /// BLAKE3, the quickest.
    Blake3,
    /// SHA-256.
    Sha256,
    /// Ethereum's Keccak-256.
    Keccak256,
}

impl HashFunction {
    /// Every hash. The first is the default.
    pub const ALL: [Self; 4] = [Self::Poseidon2, Self::Blake3, Self::Sha256, Self::Keccak256];

    /// What a genesis file calls it.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Poseidon2 => "poseidon2",
            Self::Blake3 => "blake3",
            Self::Sha256 => "sha256",
            Self::Keccak256 => "keccak256",
        }
    }

    /// Whether `word` can be a key, a value or a node of a tree with this hash.
    #[inline]
    pub fn takes(self, word: &Field) -> bool {
        self != Self::Poseidon2 || is_in_field(word.as_bytes())
    }

    /// Refuses the first of `words` that this hash does not [take](Self::takes).
    #[inline]
    pub fn check<'a>(self, words: impl IntoIterator<Item = &'a Field>) -> Result<()> {
        if self != Self::Poseidon2 {
            return Ok(());
        }
        words.into_iter().find(|word| !self.takes(word)).map_or(Ok(()), |word| Err(outside(word)))
    }

    /// `H(inputs)`. If this hash does not [take](Self::takes) an input, it does not take the result.
    pub fn hash<const K: usize>(self, inputs: [Field; K]) -> Field {
        self.hash_each(&[inputs], |inputs| *inputs)[0]
    }

    /// [`Self::hash`] of the `words` of each input.
    pub(crate) fn hash_each<T, const K: usize>(
        self,
        inputs: &[T],
        words: impl Fn(&T) -> [Field; K],
    ) -> Vec<Field> {
        let mut hashes = Vec::with_capacity(inputs.len());
        let (mut staged, mut out): ([[Bytes; K]; STAGED], _) =
            ([[[0; 32]; K]; STAGED], [[0; 32]; STAGED]);
        for inputs in inputs.chunks(STAGED) {
            for (staged, input) in staged.iter_mut().zip(inputs) {
                *staged = words(input).map(Field::to_bytes);
            }
            let (staged, out) = (&staged[..inputs.len()], &mut out[..inputs.len()]);
            match self {
                Self::Poseidon2 => poseidon2(staged, out),
                Self::Blake3 => bytewise::blake3(staged.as_flattened(), out),
                Self::Sha256 => bytewise::sha256(staged.as_flattened(), out),
                Self::Keccak256 => bytewise::keccak256(staged.as_flattened(), out),
            }
            hashes.extend(out.iter().copied().map(Field));
        }
        hashes
    }
}

impl Field {
    /// [`Field::new`] for Poseidon2 alone: it refuses what is not below the BN254 modulus.
    #[inline]
    pub fn from_bytes(bytes: [u8; 32]) -> Result<Self> {
        HashFunction::Poseidon2.check([&Self(bytes)]).map(|()| Self(bytes))
    }
}

/// The kernels read `x + p` as `x`. Every verifier hashes here, so none can be fooled by that.
fn poseidon2<const K: usize>(inputs: &[[Bytes; K]], out: &mut [Bytes]) {
    Kernel::Auto.hash_batch(inputs, out);
    for (input, out) in inputs.iter().zip(out) {
        if !input.iter().all(is_in_field) {
            *out = NO_HASH;
        }
    }
}

#[inline]
fn is_in_field(word: &Bytes) -> bool {
    // The modulus starts with 0x30, so one byte settles nearly every case.
    word[0] < 0x30 || is_canonical(word)
}

#[cold]
fn outside(word: &Field) -> Error {
    Code::InvalidArgument.because(format!("{word} is outside the field"))
}

impl fmt::Display for HashFunction {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

impl FromStr for HashFunction {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        Self::ALL.into_iter().find(|hash| hash.name() == name).ok_or_else(|| {
            let names = Self::ALL.map(Self::name).join(", ");
            Code::InvalidArgument
                .because(format!("there is no hash {name:.40?}; the hashes are {names}"))
        })
    }
}
