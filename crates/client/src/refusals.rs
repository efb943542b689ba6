//! A fork's refused changes, and which of them its caller has heard of.
//!
//! The server knows only which responses have reached this client. A commit that is called while
//! a refusal still waits in a future would make a block that lacks a change its caller believes in.

use forkwood_trees::{Code, Error, Result};
use parking_lot::Mutex;
use std::{collections::BTreeSet, ops::Range, sync::Arc};

/// Refusals are numbered from 0, in the order of their ops.
#[derive(Clone, Default)]
pub(crate) struct Refusals(Arc<Mutex<Ledger>>);

#[derive(Default)]
struct Ledger {
    count: u64,
    unheard: BTreeSet<u64>,
    last: Option<Error>,
}

/// A result on its way to the caller, with the refusals that it tells of.
pub(crate) struct Report<T> {
    result: T,
    tells_of: Option<(Refusals, Range<u64>)>,
}

impl Refusals {
    /// Notes a refused change, of which `result` tells.
    pub fn report<T>(&self, refusal: Error, result: T) -> Report<T> {
        let mut ledger = self.0.lock();
        let number = ledger.add();
        ledger.last = Some(refusal);
        Report { result, tells_of: Some((self.clone(), number..number + 1)) }
    }

    /// The number of the first refusal, past or future, that the caller has not heard of.
    pub fn first_unheard(&self) -> u64 {
        let ledger = self.0.lock();
        ledger.unheard.first().copied().unwrap_or(ledger.count)
    }

    /// Whether the refusal with this number has happened.
    pub fn has_any_from(&self, number: u64) -> bool {
        self.0.lock().count > number
    }

    /// The refusal of a commit that was called when [`Self::first_unheard`] gave this, if
    /// it needs one. Ask once all ops before the commit are answered.
    pub fn refuse_commit<T>(&self, first_unheard: u64) -> Option<Report<Result<T>>> {
        let result = Err(self.overtaken(first_unheard, "it was called")?);
        Some(self.report_all(result))
    }

    /// For a `result` which says that earlier changes were refused.
    pub fn report_all<T>(&self, result: T) -> Report<T> {
        Report { result, tells_of: Some((self.clone(), 0..self.0.lock().count)) }
    }

    /// Says that `what` came before a refusal had been heard, if it did.
    pub fn overtaken(&self, first_unheard: u64, what: &str) -> Option<Error> {
        let ledger = self.0.lock();
        let last = ledger.last.as_ref().filter(|_| ledger.count > first_unheard)?;
        let why = format!("{what} before an earlier change was refused ({last})");
        Some(Code::InvalidArgument.because(why))
    }

    /// As [`Self::refuse_commit`], and that is itself a refused change: behind it, the next seal
    /// would make one proposal of what its caller takes for two.
    pub fn refuse_seal<T>(&self, first_unheard: u64) -> Option<Report<Result<T>>> {
        let mut report = self.refuse_commit(first_unheard)?;
        report.tells_of = Some((self.clone(), 0..self.0.lock().add() + 1));
        Some(report)
    }
}

impl Ledger {
    /// Gives the new refusal's number.
    fn add(&mut self) -> u64 {
        self.unheard.insert(self.count);
        self.count += 1;
        self.count - 1
    }
}

impl<T> Report<T> {
    /// Call it only as the result passes to the caller.
    pub fn deliver(self) -> T {
        if let Some((refusals, numbers)) = self.tells_of {
            refusals.0.lock().unheard.retain(|number| !numbers.contains(number));
        }
        self.result
    }
}

impl<T> Report<Result<T>> {
    pub fn failure(&self) -> Option<&Error> {
        self.result.as_ref().err()
    }
}

impl<T> From<T> for Report<T> {
    fn from(result: T) -> Self {
        Self { result, tells_of: None }
    }
}
