//! How a genesis is written in a file, and how it is stored. Both forms are older than
//! `aztec_padding` and `hash`, and what was written without them must keep its meaning.

use crate::{Genesis, HashFunction, Seed, TreeSpec};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::borrow::Cow;

/// Whether a file of this name pads if it does not say. Forkwood itself gives these names, and
/// writes them into exports and clusters' directories.
fn pads_by_default(name: &str) -> bool {
    Genesis::PROFILES.contains(&name) || name == "aztec-6"
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Written<'a> {
    name: Cow<'a, str>,
    hash: Option<HashFunction>,
    aztec_padding: Option<bool>,
    trees: Cow<'a, [TreeSpec]>,
    seed: Option<Seed>,
}

/// The first two variants have the bytes of an `Option<Seed>`.
#[derive(Serialize, Deserialize)]
enum StoredTail {
    Padded,
    PaddedSeed(Seed),
    Unpadded(Option<Seed>),
    Hashed { hash: HashFunction, aztec_padding: bool, seed: Option<Seed> },
}

impl Genesis {
    /// `hash`, if a file has to state it.
    pub(crate) fn stated_hash(&self) -> Option<HashFunction> {
        Some(self.hash()).filter(|hash| *hash != HashFunction::default())
    }

    /// `aztec_padding`, if a file has to state it.
    pub(crate) fn stated_padding(&self) -> Option<bool> {
        Some(self.aztec_padding).filter(|pads| *pads != pads_by_default(&self.name))
    }
}

impl Serialize for Genesis {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { name, trees, seed, aztec_padding } = self;
        let (hash, seed) = (self.stated_hash(), *seed);
        if serializer.is_human_readable() {
            let (name, trees, aztec_padding) = (name.into(), trees.into(), self.stated_padding());
            return Written { name, hash, aztec_padding, trees, seed }.serialize(serializer);
        }
        let tail = match (hash, *aztec_padding) {
            (None, true) => seed.map_or(StoredTail::Padded, StoredTail::PaddedSeed),
            (None, false) => StoredTail::Unpadded(seed),
            (Some(hash), aztec_padding) => StoredTail::Hashed { hash, aztec_padding, seed },
        };
        (name, trees, tail).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Genesis {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let Written { name, hash, aztec_padding, trees, seed } =
                Written::deserialize(deserializer)?;
            let aztec_padding = aztec_padding.unwrap_or(pads_by_default(&name));
            let genesis = Self { name: name.into(), trees: trees.into(), seed, aztec_padding };
            return Ok(genesis.with_hash(hash.unwrap_or_default()));
        }
        let (name, trees, tail) = Deserialize::deserialize(deserializer)?;
        let (seed, aztec_padding) = match tail {
            StoredTail::Padded => (None, true),
            StoredTail::PaddedSeed(seed) => (Some(seed), true),
            StoredTail::Unpadded(seed) => (seed, false),
            StoredTail::Hashed { hash, aztec_padding, seed } => {
                return Ok(Self { name, trees, seed, aztec_padding }.with_hash(hash));
            }
        };
        Ok(Self { name, trees, seed, aztec_padding })
    }
}
