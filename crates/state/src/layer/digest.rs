//! A digest of a layer's records, by which every server knows the very layer that was proved.
//!
//! It guards against bad disks and links, not against lying servers. The head is left out, since
//! it has the block's number, and is compared with the block's header instead.

use super::Layer;
use super::write::TreeBody;
use bytes::Bytes;
use xxhash_rust::xxh3::{Xxh3, xxh3_128};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LayerDigest(pub u128);

impl LayerDigest {
    pub fn of_bodies(trees: &[TreeBody]) -> Self {
        let mut hasher = Xxh3::new();
        for piece in trees.iter().flat_map(|tree| &tree.pieces) {
            hasher.update(piece);
        }
        Self(hasher.digest128())
    }

    pub fn of_layer(layer: &Layer) -> Self {
        let start = layer.sections.first().map_or(layer.body_bytes, |first| first.positions);
        Self(xxh3_128(&layer.bytes[start..layer.body_bytes]))
    }
}

/// Starts the steps of a candidate that has a digest. Bare steps, as in the logs of format 1, start
/// with a count that is never this large.
const MARK: [u8; 4] = [0xff; 4];

impl LayerDigest {
    /// What goes before the steps in a candidate.
    pub fn preamble(self) -> Vec<u8> {
        [&MARK[..], &self.0.to_le_bytes()].concat()
    }

    /// The digest before a candidate's steps, if it has one, and the bare steps.
    pub fn split_off(steps: &Bytes) -> (Option<Self>, Bytes) {
        match steps.strip_prefix(&MARK).and_then(<[u8]>::split_first_chunk) {
            Some((digest, rest)) => {
                (Some(Self(u128::from_le_bytes(*digest))), steps.slice_ref(rest))
            }
            None => (None, steps.clone()),
        }
    }
}
