//! The kinds of operation that the generator counts, and the ways in which one can end.

use crate::latencies::{Latencies, Percentiles};
use serde::{Deserialize, Serialize};
use std::{fmt, time::Duration};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// A builder's whole block, with any restarts, whether it proposes or not.
    Build,
    /// A validator's whole block, likewise.
    Validation,
    Fork,
    /// The operations that a fork sends together.
    Request,
    /// Each read in a validator's request.
    ValidatorRead,
    HistoryRead,
    /// The last read of a fork that was held.
    HeldRead,
    Seal,
    Publish,
    /// Like a rewind, a commit is timed until its verdict.
    Commit,
    Rewind,
    Finalize,
    /// A question for the tip or another header.
    Header,
    /// One server's proofs of some leaves of a new block.
    SpotCheck,
    /// Fetching a witness, without checking it.
    Witness,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Answered,
    Refused,
    Abandoned,
}

/// How the operations of one kind ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ended {
    pub answered: u64,
    pub refused: u64,
    pub abandoned: u64,
    /// The times of all operations, however they ended.
    pub latencies: Latencies,
}

impl Ended {
    pub fn count(&mut self, outcome: Outcome, took: Duration, count: u64) {
        *match outcome {
            Outcome::Answered => &mut self.answered,
            Outcome::Refused => &mut self.refused,
            Outcome::Abandoned => &mut self.abandoned,
        } += count;
        self.latencies.record(took, count);
    }

    pub fn percentiles(&self) -> Percentiles {
        self.latencies.percentiles().lower_bound_if(self.refused + self.abandoned > 0)
    }

    pub fn add(&mut self, other: &Self) {
        self.answered += other.answered;
        self.refused += other.refused;
        self.abandoned += other.abandoned;
        self.latencies.add(&other.latencies);
    }
}
