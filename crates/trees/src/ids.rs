//! Newtypes that keep block numbers, heights, leaf indices and ids apart.

use serde::{Deserialize, Serialize};
use std::{fmt, num::ParseIntError, str::FromStr};

macro_rules! newtypes {
    ($($(#[$doc:meta])* $name:ident($inner:ty) = $format:literal;)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    )*};
}

newtypes! {
    /// Names one block for ever. Genesis is 0, and no number is reused after a rewind.
    BlockNumber(u64) = "{}";
    /// A block's distance from genesis. Rewinds give one height to several blocks.
    Height(u64) = "{}";
    /// A leaf's position in its tree.
    LeafIndex(u64) = "{}";
    /// A tree's position in the genesis file.
    TreeId(u8) = "{}";
    /// A random name for a fork.
    ForkId(u128) = "{:032x}";
    /// A random name for one attempt to commit or rewind, which gets one verdict.
    AttemptId(u128) = "{:032x}";
    /// An unguessable name for a proposal.
    ProposalId(u128) = "{:032x}";
    /// A random name for a time in which one store forgets no published proposal. A restart ends it.
    RunId(u64) = "{:016x}";
}

impl BlockNumber {
    /// The numbers of a chain from version 0.3.0 or earlier may leap by multiples of this.
    pub const LEAP: u64 = 10_000_000;

    /// The number's low half, which counts a chain's blocks. A leap changes only the high half,
    /// so within one chain this tells blocks apart and orders them as their numbers do.
    #[inline]
    pub const fn serial(self) -> u32 {
        self.0 as u32
    }

    /// The number's high half. It is 0 until a restore or `admin lost` makes the numbers leap.
    pub const fn series(self) -> u32 {
        (self.0 >> u32::BITS) as u32
    }
}

/// A server's number in its cluster, from 1.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u64);

impl fmt::Display for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Prints the bare number, since messages for operators list sets of servers.
impl fmt::Debug for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{self}")
    }
}

impl From<u64> for ServerId {
    fn from(number: u64) -> Self {
        Self(number)
    }
}

impl FromStr for ServerId {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        text.parse().map(Self)
    }
}

impl TreeId {
    // The positions in all built-in profiles.
    /// The append-only tree of note hashes.
    pub const NOTES: Self = Self(0);
    /// The indexed set of spent nullifiers.
    pub const NULLIFIERS: Self = Self(1);
    /// The indexed map from public slots to their values.
    pub const PUBLIC_DATA: Self = Self(2);
    /// The append-only tree of messages.
    pub const MESSAGES: Self = Self(3);
    /// The append-only tree of block headers' hashes.
    pub const ARCHIVE: Self = Self(4);

    /// For indexing lists that have one entry a tree.
    #[inline]
    pub const fn at(self) -> usize {
        self.0 as usize
    }
}
