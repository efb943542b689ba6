//! The attempts whose verdict no caller has had, and what a later call makes of them.
//!
//! A caller that was told `outcome_unknown` is owed that attempt's verdict. A caller that dropped
//! its call is not: that verdict may be long out of date, so the next call makes its own attempt.

use crate::ids::fresh_id;
use forkwood_trees::{AttemptId, Code, Header, Result};
use parking_lot::Mutex;

/// Beyond this many, the oldest attempt of a dropped call is left to settle by itself.
const MAX_DROPPED: usize = 1024;

/// Each with the call that it was made for, oldest first.
pub(crate) struct Doubts<C>(Mutex<Vec<Doubt<C>>>);

struct Doubt<C> {
    call: C,
    attempt: AttemptId,
    /// Whether a caller has been given `outcome_unknown` for it.
    is_owed: bool,
    is_claimed: bool,
}

/// An attempt that one call is working on. Unless that learns its verdict, it is in doubt again.
pub(crate) struct Claim<'a, C> {
    doubts: &'a Doubts<C>,
    pub attempt: AttemptId,
    /// Whether an earlier call may have sent it, or the one that its caller is owed, which an equal
    /// call is working on.
    pub was_sent: bool,
}

impl<C> Default for Doubts<C> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<C: PartialEq> Doubts<C> {
    /// Learns the verdicts of the dropped calls that were like `call`, so that none of them takes
    /// effect behind it. Gives the header of one that succeeded.
    pub async fn settle_dropped<F: Future<Output = Result<Header>>>(
        &self,
        call: &C,
        outcome: impl Fn(AttemptId) -> F,
    ) -> Result<Option<Header>> {
        while let Some(claim) = self.take(call, false) {
            if let Some(header) = claim.settle(&outcome).await? {
                return Ok(Some(header));
            }
        }
        Ok(None)
    }

    /// Equal calls that overlapped may have left several attempts whose verdict is owed. This learns
    /// those of all but one, so that none is left to answer for a later call. Gives the header of one
    /// that succeeded, which answers for them all.
    pub async fn settle_surplus<F: Future<Output = Result<Header>>>(
        &self,
        call: &C,
        outcome: impl Fn(AttemptId) -> F,
    ) -> Result<Option<Header>> {
        let is_owed = |it: &Doubt<C>| it.is_free_for(call, true);
        while self.0.lock().iter().filter(|it| is_owed(it)).count() > 1
            && let Some(claim) = self.take(call, true)
        {
            if let Some(header) = claim.settle(&outcome).await? {
                self.0.lock().retain(|it| !is_owed(it));
                return Ok(Some(header));
            }
        }
        Ok(None)
    }

    /// The attempt whose verdict `call` is owed, or else a new one.
    pub fn claim(&self, call: C) -> Claim<'_, C> {
        self.take(&call, true).unwrap_or_else(|| {
            let attempt = AttemptId(fresh_id());
            let mut doubts = self.0.lock();
            let was_sent = doubts.iter().any(|it| it.call == call && it.is_owed);
            doubts.push(Doubt { call, attempt, is_owed: false, is_claimed: true });
            Claim { doubts: self, attempt, was_sent }
        })
    }

    fn take(&self, call: &C, is_owed: bool) -> Option<Claim<'_, C>> {
        let mut doubts = self.0.lock();
        let doubt = doubts.iter_mut().find(|it| it.is_free_for(call, is_owed))?;
        doubt.is_claimed = true;
        Some(Claim { doubts: self, attempt: doubt.attempt, was_sent: true })
    }
}

impl<C: PartialEq> Doubt<C> {
    fn is_free_for(&self, call: &C, is_owed: bool) -> bool {
        self.call == *call && self.is_owed == is_owed && !self.is_claimed
    }
}

impl<C> Claim<'_, C> {
    /// Asks for the verdict, and gives the header if the attempt succeeded.
    async fn settle<F: Future<Output = Result<Header>>>(
        self,
        outcome: impl Fn(AttemptId) -> F,
    ) -> Result<Option<Header>> {
        match outcome(self.attempt).await {
            Err(error) if matches!(error.code, Code::OutcomeUnknown | Code::PermissionDenied) => {
                Err(error)
            }
            verdict => Ok(self.end_with(verdict).ok()),
        }
    }

    /// Call it only as `verdict` passes to the caller.
    pub fn end_with(self, verdict: Result<Header>) -> Result<Header> {
        let is_unknown = verdict.as_ref().is_err_and(|error| error.code == Code::OutcomeUnknown);
        self.doubts.0.lock().retain_mut(|it| {
            let is_own = it.attempt == self.attempt;
            it.is_owed |= is_own;
            !is_own || is_unknown
        });
        verdict
    }
}

impl<C> Drop for Claim<'_, C> {
    fn drop(&mut self) {
        let mut doubts = self.doubts.0.lock();
        let Some(doubt) = doubts.iter_mut().find(|it| it.attempt == self.attempt) else { return };
        doubt.is_claimed = false;
        let is_dropped = |place: &usize| !doubts[*place].is_owed && !doubts[*place].is_claimed;
        if let Some(oldest) = (0..doubts.len()).filter(is_dropped).nth_back(MAX_DROPPED) {
            doubts.remove(oldest);
        }
    }
}
