//! Which of two servers of one copy keeps a part. Pure.

use crate::base::PartId;
use crate::peers::Report;

/// Whether `holder` is to give `part` up once `taker` serves it.
pub(super) fn gives_way(holder: &Report, taker: &Report, part: PartId) -> bool {
    taker.copy == holder.copy
        && taker.holds.contains(&part)
        && (!holder.holds.contains(&part) || taker.server > holder.server)
}
