//! When the layers that are due are folded, and how fast. Pure decisions.
//!
//! A block changes one record in each of many pages. So a large base lets the layers wait, and folds
//! a *batch* of them at once, which writes each page once for all of them.

use forkwood_state::base::Base;
use std::time::Duration;

/// A smaller base folds each layer when it is due, since its folds are cheap.
const MIN_BATCHING_BASE_BYTES: u64 = 4 << 30;
/// A batch takes at most this fraction of the base's own disk. At the peak load, it then changes
/// about half of the pages of leaves, and a larger one would still save much less than it takes.
const BASE_BYTES_PER_BATCH_BYTE: u64 = 8;
/// Layers that wait are still read. Up to two batches of them share the page cache with the window.
const CACHE_BYTES_PER_BATCH_BYTE: u64 = 4;
/// A batch that gains no layer for this long is folded as it is.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The time that a fold may take for each layer after its first, if it gives way to forks.
const TIME_PER_LAYER: Duration = Duration::from_secs(5);
/// The same in blocks. Nearly as long as the next batch takes to fill, so that each slot has an
/// even share of the folding.
const BLOCKS_PER_LAYER: f64 = 0.875;

/// The default size of a batch, where memory and the budget for pins allow `most_bytes`.
pub(super) fn default_batch_bytes(base_bytes: u64, most_bytes: u64) -> u64 {
    if base_bytes < MIN_BATCHING_BASE_BYTES {
        return 0;
    }
    most_bytes.min(base_bytes / BASE_BYTES_PER_BATCH_BYTE)
}

/// A default batch, cut down to what a page cache of this size can hold.
pub(super) fn batch_bytes_within(batch_bytes: u64, page_cache_bytes: u64) -> u64 {
    batch_bytes.min(page_cache_bytes / CACHE_BYTES_PER_BATCH_BYTE)
}

/// How many of the layers with these sizes make a full batch, if there are enough.
pub(super) fn full_batch(
    layer_bytes: impl Iterator<Item = u64>,
    batch_bytes: u64,
) -> Option<usize> {
    let mut total = 0;
    let mut counts = (1..).zip(layer_bytes);
    let last = counts.find(|&(count, bytes)| {
        total += bytes;
        total >= batch_bytes || count == Base::MAX_LAYERS_PER_FOLD
    });
    last.map(|(count, _)| count)
}

/// The share of a fold of `layers` that must be done before it may give way. It is thus over before
/// the next batch is full.
pub(super) fn share_due(layers: usize, elapsed: Duration, new_blocks: u64) -> f64 {
    if layers <= 1 {
        return f64::INFINITY;
    }
    let by_time = elapsed.div_duration_f64(TIME_PER_LAYER) / (layers - 1) as f64;
    by_time.max(new_blocks as f64 / BLOCKS_PER_LAYER / layers as f64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::iter::repeat_n;

    #[test]
    fn a_batch_is_bounded_by_the_base_the_memory_and_a_count() {
        assert_eq!(default_batch_bytes(1 << 30, 3 << 30), 0);
        assert_eq!(default_batch_bytes(16 << 30, 3 << 30), 2 << 30);
        assert_eq!(default_batch_bytes(200 << 30, 3 << 30), 3 << 30);
        assert_eq!(batch_bytes_within(2 << 30, 20 << 30), 2 << 30);
        assert_eq!(batch_bytes_within(2 << 30, 2 << 30), 512 << 20);
        assert_eq!(full_batch(repeat_n(30, 9), 300), None);
        assert_eq!(full_batch(repeat_n(30, 50), 300), Some(10));
        assert_eq!(full_batch(repeat_n(1, 200), 300), Some(Base::MAX_LAYERS_PER_FOLD));
    }

    #[test]
    fn a_fold_is_due_by_time_and_by_the_blocks_that_come_meanwhile() {
        assert_eq!(share_due(41, Duration::from_secs(50), 0), 0.25);
        assert_eq!(share_due(32, Duration::ZERO, 14), 0.5);
        assert!(share_due(1, Duration::ZERO, 0) >= 1.0);
    }
}
