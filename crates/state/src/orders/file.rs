//! The bytes of one block's order.

use crate::names::ORDER_MAGIC;
use bytes::Bytes;
use forkwood_trees::Header;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The magic, a hash of the block's header, and the checksum.
const HEAD_BYTES: usize = 24;

/// The bytes of one block's file, which have passed their checksum.
pub struct Order(pub Bytes);

impl Order {
    /// `None` unless `file` is whole.
    pub fn checked(file: Bytes) -> Option<Self> {
        let (found, steps) = file.split_at_checked(HEAD_BYTES)?;
        (found == head(identity_in(found), steps)).then_some(Self(file))
    }

    pub fn is_of(&self, block: &Header) -> bool {
        identity_in(&self.0) == identity_of(block)
    }

    pub fn steps(&self) -> Bytes {
        self.0.slice(HEAD_BYTES..)
    }
}

/// What comes before the steps in a block's file.
pub(super) fn head_of(block: &Header, steps: &[u8]) -> Vec<u8> {
    head(identity_of(block), steps)
}

fn identity_of(block: &Header) -> u64 {
    let identity = postcard::to_stdvec(&(block.number, block.parent, &block.trees));
    xxh3_64(&identity.expect("a header is plain data"))
}

fn identity_in(head: &[u8]) -> u64 {
    u64::from_le_bytes(head.as_chunks().0[1])
}

fn head(identity: u64, steps: &[u8]) -> Vec<u8> {
    [ORDER_MAGIC, identity.to_le_bytes(), xxh3_64_with_seed(steps, identity).to_le_bytes()].concat()
}
