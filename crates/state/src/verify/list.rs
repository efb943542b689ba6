//! Checks that an indexed tree's leaves form one ascending list, in one pass and in any order.
//!
//! If every link ascends, and the links name every leaf but the first exactly once, then the
//! leaves are one chain from the first. Sums of hashes compare those two multisets.

use crate::disk_state::DiskTree;
use forkwood_trees::{Field, Leaf, Result};
use xxhash_rust::xxh3::xxh3_128_with_seed;

impl DiskTree<'_> {
    /// The leaves from `first` on, less what they link to. Over a whole tree it wraps to zero.
    pub(crate) fn list_balance(&self, first: u64, leaves: &[Leaf]) -> Result<u128> {
        let hash = |key: &Field, index| xxh3_128_with_seed(key.as_bytes(), index);
        let mut balance = 0_u128;
        let listed = (first..).zip(leaves).filter(|(_, leaf)| !leaf.is_empty());
        for (index, leaf) in listed.filter(|_| self.layout.kind.is_indexed()) {
            if index != 0 {
                balance = balance.wrapping_add(hash(&leaf.key, index));
            }
            if leaf.key < leaf.next_key {
                balance = balance.wrapping_sub(hash(&leaf.next_key, leaf.next_index.0));
            } else if !leaf.next_key.is_zero() || leaf.next_index.0 != 0 {
                return Err(self.fault(format!("leaf {index} links to a key that is not larger")));
            }
        }
        Ok(balance)
    }

    pub(crate) fn expect_balanced(&self, balance: u128) -> Result<()> {
        if balance == 0 {
            Ok(())
        } else {
            Err(self.fault("the leaves are not linked in key order"))
        }
    }
}
