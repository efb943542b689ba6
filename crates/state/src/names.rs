//! The names in a store's volumes that an archive must know too, since `layers/` may be moved there.

use crate::superblock::Superblock;
use forkwood_disk::LOST_AND_FOUND;

/// The name under which a copy is made: in the data directory, in `base/` and in `layers/`.
pub const INCOMING: &str = "incoming";
/// In `layers/`: the layers that a store found there at its upgrade, of blocks that it does not know.
pub(crate) const SET_ASIDE: &str = "set-aside";
/// In an archive, or in `layers/` while that has no room: the layers of a store that was replaced.
pub(crate) const WINDOW: &str = "window";
/// In the data directory, or in an archive's own: the order of each block's writes.
pub const ORDERS: &str = "orders";
/// Begins each file there.
pub(crate) const ORDER_MAGIC: [u8; 8] = *b"FKWDORD1";

/// The two numbers in the name of a share's directory in a backup, `share-K-of-N`.
pub fn share_named(name: &str) -> Option<(u16, u16)> {
    let (share, shares) = name.strip_prefix("share-")?.split_once("-of-")?;
    share.parse().ok().zip(shares.parse().ok())
}

/// Whether a store's `layers/` may have this name: a layer, a draft of one, or one of the above.
pub(crate) fn is_among_layers(name: &str) -> bool {
    let stem = name.split('.').next().unwrap_or_default();
    stem.parse::<u64>().is_ok()
        || Superblock::has_name(name)
        || [INCOMING, SET_ASIDE, LOST_AND_FOUND].contains(&name)
        || stem == WINDOW
}
