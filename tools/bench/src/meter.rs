//! The one place where operations end: each is answered, refused or abandoned, and is timed.
//!
//! A call site cannot leave an operation out by returning early or by being cancelled, since an
//! [`Operation`] that is dropped counts as abandoned.

use crate::outcome::{Kind, Outcome};
use crate::tally::Tally;
use forkwood_trees::{Error, Result};
use parking_lot::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::time::Instant;

/// Everything that one process counts.
pub struct Meter {
    tally: Mutex<Tally>,
    slot_period: Duration,
}

/// An operation that has yet to end.
#[must_use]
pub struct Operation<'a> {
    meter: &'a Meter,
    kind: Kind,
    due: Instant,
    validator_reads: u64,
    outcome: Outcome,
}

impl Meter {
    pub fn new(slot_period: Duration) -> Self {
        Self { tally: Mutex::default(), slot_period }
    }

    /// No operation may end while the guard is held.
    pub fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock()
    }

    /// The operation's time runs from `due`, which may be past.
    pub fn begin(&self, kind: Kind, due: Instant) -> Operation<'_> {
        Operation { meter: self, kind, due, validator_reads: 0, outcome: Outcome::Abandoned }
    }

    pub async fn measure<T>(&self, kind: Kind, call: impl Future<Output = Result<T>>) -> Result<T> {
        let operation = self.begin(kind, Instant::now());
        let result = call.await;
        operation.end(result.as_ref().err());
        result
    }
}

impl Operation<'_> {
    /// Makes a request stand for this many of a validator's reads too, which end as it does.
    pub fn with_validator_reads(mut self, count: u64) -> Self {
        self.validator_reads = count;
        self
    }

    pub fn end(self, refusal: Option<&Error>) {
        refusal.inspect(|error| self.meter.tally().refused(error));
        self.end_as(if refusal.is_some() { Outcome::Refused } else { Outcome::Answered });
    }

    /// For an operation that is made of others, which have counted their own refusals.
    pub fn end_as(mut self, outcome: Outcome) {
        self.outcome = outcome;
    }
}

impl Drop for Operation<'_> {
    fn drop(&mut self) {
        let (took, outcome) = (self.due.elapsed(), self.outcome);
        let mut tally = self.meter.tally();
        for (kind, count) in [(self.kind, 1), (Kind::ValidatorRead, self.validator_reads)] {
            if count > 0 {
                tally.operations.entry(kind).or_default().count(outcome, took, count);
            }
        }
        let is_late = took > self.meter.slot_period || outcome == Outcome::Refused;
        tally.late_builders += u64::from(self.kind == Kind::Build && is_late);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::outcome::Ended;
    use forkwood_trees::Code;
    use futures::FutureExt;
    use std::future::{pending, ready};

    #[test]
    fn an_operation_counts_however_it_ends() {
        let meter = Meter::new(Duration::from_secs(6));
        let lost = Code::ForkNotFound.because("its server crashed");
        meter.measure(Kind::Publish, ready(Ok(()))).now_or_never();
        meter.measure(Kind::Publish, ready(Err::<(), _>(lost))).now_or_never();
        meter.measure(Kind::Publish, pending::<Result<()>>()).now_or_never();
        let tally = meter.tally();
        let Ended { answered, refused, abandoned, .. } = tally.operations[&Kind::Publish];
        assert_eq!((answered, refused, abandoned), (1, 1, 1));
        assert_eq!((tally.forks_lost, tally.refusals[&Code::ForkNotFound]), (1, 1));
    }

    #[test]
    fn what_is_given_up_keeps_the_time_that_it_waited() {
        let meter = Meter::new(Duration::from_secs(6));
        let long_ago = Instant::now() - Duration::from_secs(7);
        drop(meter.begin(Kind::Request, long_ago).with_validator_reads(10));
        drop(meter.begin(Kind::Build, long_ago));
        meter.begin(Kind::Build, Instant::now()).end_as(Outcome::Answered);
        let tally = meter.tally();
        let reads = &tally.operations[&Kind::ValidatorRead];
        assert_eq!((reads.abandoned, tally.late_builders), (10, 1));
        let times = reads.percentiles();
        assert!(times.p50 >= 7000.0 && times.lower_bound, "{times:?}");
    }
}
