//! How soon the window outgrows a budget, if blocks stay like the newest.

use crate::Store;
use forkwood_control::IndexedKeys;
use forkwood_state::layer::Layer;
use parking_lot::Mutex;
use std::collections::VecDeque;

/// So many of the newest blocks stand for those to come.
const NEWEST_BLOCKS: usize = 8;

/// The size of the newest blocks' steps, oldest first.
#[derive(Default)]
pub(crate) struct NewestSteps(Mutex<VecDeque<u64>>);

impl NewestSteps {
    pub fn note(&self, steps: &[u8]) {
        let mut sizes = self.0.lock();
        if sizes.len() == NEWEST_BLOCKS {
            sizes.pop_front();
        }
        sizes.push_back(steps.len() as u64);
    }

    fn mean_bytes(&self) -> u64 {
        let sizes = self.0.lock();
        sizes.iter().sum::<u64>() / sizes.len().max(1) as u64
    }
}

/// The layers' use of something, such as disk or keys.
#[derive(Clone, Copy, Debug)]
pub struct Outlook {
    /// By all the layers that count.
    pub used: u64,
    /// By each of the newest.
    pub each: u64,
    /// By each block to come, beside its layer, for as long as that is kept.
    beside: u64,
    /// By each block to come, for good.
    lasting: u64,
    layers: u64,
    history_blocks: u64,
}

impl Outlook {
    /// How many more blocks fit into `room`. `None` if the window levels off before that.
    pub fn blocks_left(&self, room: u64) -> Option<u64> {
        let Self { used, each, beside, lasting, layers, history_blocks } = *self;
        let first = each + beside + lasting;
        // A block needs its room before the oldest leaves.
        let to_fill = history_blocks.saturating_sub(layers) + 1;
        let Some(room) = room.checked_sub(to_fill.saturating_mul(first)) else {
            return Some(room / first);
        };
        // From then on, each block takes the place of one of the present ones.
        let growth = (each + lasting).saturating_sub(used.checked_div(layers)?);
        room.checked_div(growth).filter(|blocks| *blocks < layers).map(|blocks| to_fill + blocks)
    }
}

impl Store {
    /// [`Store::window_keys`], by what frees them.
    pub fn indexed_keys(&self) -> IndexedKeys {
        let (chain, set) = (self.inner.chain.read(), self.inner.forest.layer_set.load());
        let (oldest, mut keys) = (chain.oldest().number, IndexedKeys::default());
        for layer in set.layers.values() {
            // The chain may have left a block that was just folded to its index.
            let count = match chain.is_canonical(layer.number()) || layer.number() <= set.folded {
                true if layer.number() > oldest => &mut keys.window,
                true => &mut keys.piled,
                false => &mut keys.dropped,
            };
            *count += layer.all_keys();
        }
        keys
    }

    /// Of the window's keys, and of the blocks' bytes on disk.
    pub fn outlooks(&self) -> [Outlook; 2] {
        let window_keys = self.indexed_keys().window;
        let (chain, set) = (self.inner.chain.read(), self.inner.forest.layer_set.load());
        let newest = chain.lineage(chain.tip().number).take(NEWEST_BLOCKS);
        let newest = Vec::from_iter(newest.filter_map(|it| set.layers.get(&it.number)));
        let of = |used, size: fn(&Layer) -> u64| Outlook {
            used,
            each: newest.iter().map(|it| size(it)).sum::<u64>() / newest.len().max(1) as u64,
            beside: 0,
            lasting: 0,
            layers: set.layers.len() as u64,
            history_blocks: chain.summary().history_blocks,
        };
        let disk = of(set.layers.disk_bytes(), Layer::disk_bytes);
        // A block's steps are kept as its order, and in the log.
        let steps_bytes = self.inner.newest_steps.mean_bytes();
        let disk = Outlook { beside: steps_bytes, lasting: steps_bytes, ..disk };
        // The oldest block's keys make way for the next one's.
        let keys = Outlook {
            layers: chain.count_canonical_after(chain.oldest().number) as u64,
            history_blocks: disk.history_blocks.saturating_sub(1),
            ..of(window_keys, Layer::all_keys)
        };
        [keys, disk]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn left(used: u64, each: u64, layers: u64, room: u64) -> Option<u64> {
        Outlook { used, each, beside: 0, lasting: 0, layers, history_blocks: 100 }.blocks_left(room)
    }

    #[test]
    fn a_window_grows_until_it_is_full_of_blocks_like_the_newest() {
        assert_eq!(left(0, 0, 0, 0), None);
        assert_eq!(left(100, 10, 10, 909), Some(90));
        assert_eq!(left(100, 10, 10, 910), None);
        assert_eq!(left(1000, 10, 100, 9), Some(0));
        assert_eq!(left(1000, 10, 100, 10), None);
        assert_eq!(left(1000, 30, 100, 500), Some(24));
        assert_eq!(left(1000, 30, 100, 2030), None);
        assert_eq!(left(500, 30, 50, 1700), Some(59));
    }

    #[test]
    fn what_a_block_takes_besides_its_layer_counts_too() {
        let full = Outlook {
            used: 1000,
            each: 10,
            beside: 1,
            lasting: 2,
            layers: 100,
            history_blocks: 100,
        };
        assert_eq!(Outlook { used: 100, layers: 10, ..full }.blocks_left(910), Some(70));
        assert_eq!([53, 213].map(|room| full.blocks_left(room)), [Some(21), None]);
    }
}
