//! How a genesis is written in a file, and how it is stored. Both forms are older than
//! `aztec_padding`, and what was written without it must keep its meaning.

use crate::{Genesis, Seed, TreeSpec};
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
}

impl Genesis {
    /// `aztec_padding`, if a file has to state it.
    pub(crate) fn stated_padding(&self) -> Option<bool> {
        Some(self.aztec_padding).filter(|pads| *pads != pads_by_default(&self.name))
    }
}

impl Serialize for Genesis {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { name, trees, seed, aztec_padding } = self;
        if serializer.is_human_readable() {
            let (name, trees, aztec_padding) = (name.into(), trees.into(), self.stated_padding());
            return Written { name, aztec_padding, trees, seed: *seed }.serialize(serializer);
        }
        let tail = match aztec_padding {
            true => seed.map_or(StoredTail::Padded, StoredTail::PaddedSeed),
            false => StoredTail::Unpadded(*seed),
        };
        (name, trees, tail).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Genesis {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let Written { name, aztec_padding, trees, seed } = Written::deserialize(deserializer)?;
            let aztec_padding = aztec_padding.unwrap_or(pads_by_default(&name));
            return Ok(Self { name: name.into(), trees: trees.into(), seed, aztec_padding });
        }
        let (name, trees, tail) = Deserialize::deserialize(deserializer)?;
        let (seed, aztec_padding) = match tail {
            StoredTail::Padded => (None, true),
            StoredTail::PaddedSeed(seed) => (Some(seed), true),
            StoredTail::Unpadded(seed) => (seed, false),
        };
        Ok(Self { name, trees, seed, aztec_padding })
    }
}
