//! Cuts a list of ops into requests.

use crate::wire::{LEAST_ANSWERS_MEMORY_BYTES, Weight};
use forkwood_trees::Op;
use smallvec::{SmallVec, smallvec};

/// A server waits 10 s and a second a megabyte for a request, and in that time this much crosses a
/// link of 128 kB/s.
const SHARED_BYTES: usize = 1 << 20;
/// A write that goes as a digest counts among the answers, at the size that it has in memory.
const MEMORY_PER_KNOWN_BYTE: usize = 4;

/// Whether several ops of this weight may share a request. It must suit any server, as those of
/// one cluster may differ, and a replay goes to another than the one that first ran the ops.
pub(crate) fn may_share(weight: Weight) -> bool {
    let memory_bytes = weight.answers_memory_bytes() + MEMORY_PER_KNOWN_BYTE * weight.request_bytes;
    weight.request_bytes <= SHARED_BYTES
        && memory_bytes < LEAST_ANSWERS_MEMORY_BYTES - SHARED_BYTES
        && weight.check().is_ok()
}

/// Cuts ops into as few requests as they may share. An op that is too large for that gets its own.
pub(crate) fn cut_into_requests(ops: Vec<Op>) -> SmallVec<[(Vec<Op>, Weight); 1]> {
    let whole = ops.iter().map(Weight::of).fold(Weight::default(), |sum, weight| sum + weight);
    if may_share(whole) {
        return smallvec![(ops, whole)];
    }
    let mut requests: SmallVec<[(Vec<Op>, Weight); 1]> = SmallVec::new();
    for op in ops {
        let weight = Weight::of(&op);
        match requests.last_mut() {
            Some((ops, sum)) if may_share(*sum + weight) => {
                ops.push(op);
                *sum = *sum + weight;
            }
            _ => requests.push((vec![op], weight)),
        }
    }
    requests
}
