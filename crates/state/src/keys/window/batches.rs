//! The keys of many layers, in order and a bounded batch at a time.
//!
//! A key on its way in takes almost four times as much memory as in the index. Each layer's keys are
//! sorted, so a batch is a range of keys, and no batch has to be merged with an earlier one.

use super::{SortedKeys, Table, bucket::Arrival, table::Source};
use forkwood_trees::Result;
use rayon::slice::ParallelSliceMut;

/// A layer is sampled once in this many keys.
const KEYS_PER_SAMPLE: usize = 64;
/// These take 16 MiB. A batch may have a sample's keys more for each layer.
const KEYS_PER_BATCH: usize = 1 << 18;

/// Shows `take` all keys of `sources`, ascending.
pub fn for_each<L: SortedKeys>(
    table: &Table<L>,
    mut sources: Vec<Source>,
    mut take: impl FnMut(&[Arrival]),
) -> Result<()> {
    let mut samples = Vec::new();
    for (row, ordinals) in &sources {
        let arrival = table.arrivals_of(*row);
        for ordinal in ordinals.clone().skip(KEYS_PER_SAMPLE - 1).step_by(KEYS_PER_SAMPLE) {
            samples.push(arrival(ordinal)?.0);
        }
    }
    samples.par_sort_unstable();
    let ends = samples.chunks(KEYS_PER_BATCH / KEYS_PER_SAMPLE).skip(1).map(|chunk| Some(chunk[0]));
    let ends = Vec::from_iter(ends.chain([None]));
    drop(samples);

    let mut batch = Vec::new();
    for end in ends {
        batch.clear();
        for (row, ordinals) in &mut sources {
            let arrival = table.arrivals_of(*row);
            for ordinal in ordinals.clone() {
                let arrival = arrival(ordinal)?;
                if end.is_some_and(|end| arrival.0 >= end) {
                    break;
                }
                batch.push(arrival);
                ordinals.start += 1;
            }
        }
        batch.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
        take(&batch);
    }
    Ok(())
}
