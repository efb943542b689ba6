//! How block numbers leap, so that two chains that may have parted give none of them twice.
//!
//! After `admin lost` the leap is in the high bits of the term, and not in an entry of its own. So
//! whichever leader writes the next entry makes it, however many die first.

use crate::schema::consensus::LogId;
use forkwood_trees::{BlockNumber, Code, Result};

/// Numbers and versions stay below 2^53, which JSON and JavaScript hold exactly.
pub const LAST_SERIES: u32 = (1 << (f64::MANTISSA_DIGITS - u32::BITS)) - 2;
/// A restore takes at most this share of the series that are left, so later ones have room too.
pub const SHARE_OF_A_RESTORE: u32 = 8;
/// `admin lost` is used far more often, and seldom parts two chains.
pub const SHARE_OF_A_FENCE: u32 = 256;
/// So many of a term's bits count elections. The rest are the series that its leaps have added.
const ELECTION_BITS: u32 = 40;

/// From 1 on, how many series a chain that is in `series` leaps by, given a `random` number.
pub fn draw(series: u32, share: u32, random: u64) -> Result<u32> {
    let choices = LAST_SERIES.saturating_sub(series).div_ceil(share);
    let why =
        "this chain's numbers have leapt too often to do so again; export and import its state";
    let drawn = random.checked_rem(choices.into());
    Ok(drawn.ok_or_else(|| Code::InvalidArgument.because(why))? as u32 + 1)
}

/// A later term than `term`, whose first entry makes the numbers leap by so many series.
pub fn term_after(term: u64, series: u32) -> u64 {
    term + 1 + (u64::from(series) << ELECTION_BITS)
}

/// The series that the log has added by this term.
pub fn series_of(term: u64) -> u32 {
    (term >> ELECTION_BITS) as u32
}

/// A term without its leaps, as it is shown.
pub fn elections_of(term: u64) -> u64 {
    term % (1 << ELECTION_BITS)
}

/// How many numbers are skipped between two entries in a row. A log of version 0.3.0 or earlier may
/// also leap by billions of terms, where an operator let the voters drop blocks.
pub fn numbers_between(last: Option<LogId>, next: LogId) -> u64 {
    let [last, next] = [last, Some(next)].map(|id| id.map_or(0, |id| id.leader_id.term));
    let billions = |term| elections_of(term) / 1_000_000_000;
    billions(next).saturating_sub(billions(last)) * BlockNumber::LEAP
        + (u64::from(series_of(next).saturating_sub(series_of(last))) << u32::BITS)
}

#[test]
fn a_thousand_fences_leave_room_for_a_restore() {
    let mut series = 0;
    for fence in 0..1000_u64 {
        series +=
            draw(series, SHARE_OF_A_FENCE, fence.wrapping_mul(0x9e37_79b9_7f4a_7c15)).unwrap();
    }
    assert!((LAST_SERIES - series) / SHARE_OF_A_RESTORE > 10_000, "{series}");
}
