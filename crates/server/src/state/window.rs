//! How many keys the window may have, and how many more blocks it can take.

use crate::state::node::Node;
use forkwood_store::{Store, WINDOW_KEY_BYTES};

/// A full window takes no block with more new leaves than this.
pub(crate) const ORDINARY_LEAVES: u64 = 1 << 16;

impl Node {
    /// A block with at most so many new leaves is never refused, so that a full window can move on.
    pub(crate) fn always_taken(&self, store: &Store) -> u64 {
        let all_bytes = self.admission.sizes().ordinary_window_bytes / 2;
        ORDINARY_LEAVES.min(all_bytes / store.chain().history_blocks.max(1) / WINDOW_KEY_BYTES)
    }

    /// The most keys that the window may have once it has taken a block with `new_leaves`.
    pub(crate) fn most_window_keys(&self, store: &Store, new_leaves: u64) -> Option<u64> {
        let sizes = self.admission.sizes();
        let is_ordinary = new_leaves <= ORDINARY_LEAVES;
        let bytes = if is_ordinary { sizes.ordinary_window_bytes } else { sizes.window_bytes };
        (new_leaves > self.always_taken(store)).then_some(bytes / WINDOW_KEY_BYTES)
    }

    /// A count for each budget that blocks like the newest are going to fill.
    pub(crate) fn blocks_left(
        &self,
        store: &Store,
        room_bytes: Option<u64>,
    ) -> impl Iterator<Item = (&'static str, u64)> {
        let [keys, disk] = store.outlooks();
        let room_keys =
            self.most_window_keys(store, keys.each).map(|most| most.saturating_sub(keys.used));
        [("blocks_left_for_keys", keys, room_keys), ("blocks_left_for_disk", disk, room_bytes)]
            .into_iter()
            .filter_map(|(name, outlook, room)| Some((name, outlook.blocks_left(room?)?)))
    }
}
