//! The limits that the log can set for every server.

use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::RangeInclusive};

/// JSON and JavaScript hold no larger number exactly.
const MOST: u64 = (1 << f64::MANTISSA_DIGITS) - 1;

/// The limits that have a value. The others are left to each server's config and defaults.
pub type LimitValues = BTreeMap<Limit, u64>;

/// A limit of every server. The order and the names of the variants are a stored format.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "each is described at its key in a server's config")]
pub enum Limit {
    LeaseMs,
    PinDeadlineMs,
    PinBudgetBytes,
    ClientSharePercent,
    ForkBudgetBytes,
    ForksBudgetBytes,
    CommitBudgetBytes,
    WindowBudgetBytes,
    MessageBudgetBytes,
    Forks,
    Calls,
    Connections,
    WriteCacheBytes,
    HashCacheBytes,
    ResidentBytes,
    FoldBatchBytes,
    ScrubBytesPerS,
    LogKeepBytes,
}

impl Limit {
    /// In the order of the manual.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// The values that make sense on some machine.
    pub fn range(self) -> RangeInclusive<u64> {
        match self {
            Self::ClientSharePercent => 1..=100,
            Self::LeaseMs
            | Self::ForkBudgetBytes
            | Self::ForksBudgetBytes
            | Self::CommitBudgetBytes
            | Self::MessageBudgetBytes
            | Self::Forks
            | Self::Calls
            | Self::Connections => 1..=MOST,
            _ => 0..=MOST,
        }
    }

    /// Whether it means anything to a server that only holds.
    pub fn binds_holders(self) -> bool {
        self == Self::ScrubBytesPerS
    }
}
