//! Cuts a list of ops into requests.

use crate::wire::Weight;
use forkwood_trees::Op;
use smallvec::{SmallVec, smallvec};

/// Cuts ops into as few requests as the limits allow. An op that is over them gets its own.
pub(crate) fn cut_into_requests(ops: Vec<Op>) -> SmallVec<[(Vec<Op>, Weight); 1]> {
    let whole = ops.iter().map(Weight::of).fold(Weight::default(), |sum, weight| sum + weight);
    if whole.check().is_ok() {
        return smallvec![(ops, whole)];
    }
    let mut requests: SmallVec<[(Vec<Op>, Weight); 1]> = SmallVec::new();
    for op in ops {
        let weight = Weight::of(&op);
        match requests.last_mut() {
            Some((ops, sum)) if (*sum + weight).check().is_ok() => {
                ops.push(op);
                *sum = *sum + weight;
            }
            _ => requests.push((vec![op], weight)),
        }
    }
    requests
}
