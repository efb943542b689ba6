//! Which of two servers of one copy keeps a part. Pure.

use crate::base::PartId;
use crate::peers::Report;

/// Whether `holder` is to give `part` up once `taker` serves it.
pub(super) fn gives_way(holder: &Report, taker: &Report, part: PartId) -> bool {
    taker.copy == holder.copy
        && taker.holds.contains(&part)
        && (!holder.holds.contains(&part) || taker.server > holder.server)
}

/// The parts of `leaver` that none of the `staying` keeps. One that gives way to it may have
/// deleted the part since its report.
pub(super) fn parts_lost_with(leaver: &Report, staying: &[&Report]) -> Vec<u16> {
    let keeps = |it: &Report, part| it.held.contains_key(&part) && !gives_way(it, leaver, part);
    let lost = leaver.held.keys().filter(|part| !staying.iter().any(|it| keeps(it, **part)));
    lost.map(|part| part.number()).collect()
}

#[test]
fn a_holder_that_gives_way_to_the_leaver_does_not_keep_the_part() {
    use forkwood_trees::{BlockNumber, ServerId};
    let folding = crate::base::Folding { folded: BlockNumber(0), started: BlockNumber(0) };
    let holder = |server, copy, has_claim: bool| Report {
        copy,
        holds: has_claim.then_some(PartId(1)).into_iter().collect(),
        held: [(PartId(1), folding)].into(),
        ..Report::of_no_holder(ServerId(server), None)
    };
    let is_lost = |leaver, stayer| parts_lost_with(&leaver, &[&stayer]) == [1];
    assert!(is_lost(holder(3, 1, true), holder(2, 1, true)));
    assert!(is_lost(holder(2, 1, true), holder(3, 1, false)));
    assert!(!is_lost(holder(2, 1, true), holder(3, 1, true)));
    assert!(!is_lost(holder(3, 1, false), holder(2, 1, true)));
    assert!(!is_lost(holder(3, 1, true), holder(2, 2, true)));
}
