//! What a fork's caller has been told of its publishes.
//!
//! A publish outlasts its fork, and no log decides it. So it is in doubt from its call until its
//! caller has an answer other than `outcome_unknown`, or until a later one succeeds.

use forkwood_trees::{Answer, Code, Error, Op, Result};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

/// The publishes of a fork or a view. It outlives that, and its clones stay in step.
#[derive(Clone, Default)]
pub struct Publishes(Arc<Mutex<Record>>);

/// Publishes are counted from 1, in the order of their calls.
#[derive(Default)]
struct Record {
    called: u64,
    unanswered: BTreeSet<u64>,
    last_in_doubt: u64,
    last_success: u64,
}

/// The publishes among one call's ops, with their places. To drop it leaves them in doubt.
pub(crate) struct Calls(Vec<(usize, Call)>);

struct Call {
    publishes: Publishes,
    serial: u64,
}

impl Publishes {
    /// The answer to a further publish, for a wrapper whose fork is `closed`. The timeout or
    /// interrupt that closed it may have kept even a success from its caller.
    pub fn answer_once_closed(&self, closed: Error) -> Error {
        let record = self.0.lock();
        match record.last_success > 0 || record.has_doubt_before(u64::MAX) {
            true => Code::OutcomeUnknown.because(closed.message),
            false => closed,
        }
    }

    /// The answer to a further publish that a wrapper does not send because of `refusal`.
    pub fn answer_if_unsent(&self, refusal: Error) -> Error {
        match refusal.code {
            Code::ForkNotFound => self.answer_once_closed(refusal),
            _ if self.0.lock().has_doubt_before(u64::MAX) => {
                Code::OutcomeUnknown.because(refusal.message)
            }
            _ => refusal,
        }
    }

    pub(crate) fn call(&self, ops: &[Op]) -> Calls {
        let places = (0..ops.len()).filter(|at| matches!(ops[*at], Op::Publish));
        Calls(places.map(|at| (at, self.start())).collect())
    }

    /// For a success that its caller is told of as `outcome_unknown`.
    pub(crate) fn note_doubt(&self) {
        drop(self.start());
    }

    fn start(&self) -> Call {
        let record = &mut *self.0.lock();
        record.called += 1;
        record.unanswered.insert(record.called);
        Call { publishes: self.clone(), serial: record.called }
    }
}

impl Record {
    fn has_doubt_before(&self, serial: u64) -> bool {
        let last_unanswered = self.unanswered.range(..serial).next_back().copied();
        self.last_in_doubt.max(last_unanswered.unwrap_or(0)) > self.last_success
    }
}

impl Calls {
    /// Call it as `answers` pass to the caller. Behind a doubt, a publish fails only as
    /// `outcome_unknown`, or for a refusal that leaves the fork able to publish again.
    pub fn end(self, answers: &mut [Result<Answer>], has_ended: impl Fn() -> bool) {
        for (at, call) in self.0 {
            let Call { publishes, serial } = &call;
            let mut record = publishes.0.lock();
            match &mut answers[at] {
                Ok(_) => record.last_success = record.last_success.max(*serial),
                Err(Error { code: Code::OutcomeUnknown, .. }) => continue,
                Err(Error { code, .. }) if code.is_about_content() && !has_ended() => {}
                Err(Error { code, .. }) if record.has_doubt_before(*serial) => {
                    *code = Code::OutcomeUnknown;
                }
                Err(_) => {}
            }
            record.unanswered.remove(serial);
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        let mut record = self.publishes.0.lock();
        if record.unanswered.remove(&self.serial) {
            record.last_in_doubt = record.last_in_doubt.max(self.serial);
        }
    }
}

#[test]
fn a_refusal_denies_no_publish_that_is_in_doubt() {
    let publishes = Publishes::default();
    let answer = || publishes.answer_if_unsent(Code::InvalidArgument.because("a slip")).code;
    assert_eq!(answer(), Code::InvalidArgument);
    publishes.note_doubt();
    assert_eq!(answer(), Code::OutcomeUnknown);
}
