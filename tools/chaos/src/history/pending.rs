//! The one place where a call ends: as answered, refused or abandoned, with its time.

use super::{Call, Event, Recorder};
use forkwood_trees::{Code, Result, ServerId};
use std::{marker::PhantomData, sync::Arc};

/// Makes a call's record from its answer.
pub trait Describe<T>: Fn(Result<&T>) -> Call {}

impl<T, F: Fn(Result<&T>) -> Call> Describe<T> for F {}

/// A call that is under way. If it is dropped before [`end`](Self::end), it is recorded as
/// abandoned, with `outcome_unknown` for an answer: a cancelled commit may still win.
pub struct Pending<T, F: Describe<T>> {
    recorder: Arc<Recorder>,
    /// The server that took the call, if that is known.
    pub(super) server: Option<ServerId>,
    sent_us: u64,
    describe: F,
    answered: Option<Call>,
    answer_type: PhantomData<fn(&T)>,
}

impl<T, F: Describe<T>> Pending<T, F> {
    /// Call this before the request is sent.
    pub(super) fn begin(recorder: Arc<Recorder>, server: Option<ServerId>, describe: F) -> Self {
        let sent_us = recorder.now_us();
        Self { recorder, server, sent_us, describe, answered: None, answer_type: PhantomData }
    }

    /// Ends the call with what `answer` gives.
    pub async fn wait(self, answer: impl Future<Output = Result<T>>) -> Result<T> {
        let got = answer.await;
        self.end(got)
    }

    pub fn end(mut self, got: Result<T>) -> Result<T> {
        self.answered = Some((self.describe)(got.as_ref().map_err(Clone::clone)));
        got
    }
}

impl<T, F: Describe<T>> Drop for Pending<T, F> {
    fn drop(&mut self) {
        let abandoned = self.answered.is_none();
        let no_answer = || Err(Code::OutcomeUnknown.because("the call was abandoned"));
        let call = self.answered.take().unwrap_or_else(|| (self.describe)(no_answer()));
        self.recorder.write(&Event {
            host: self.recorder.host(),
            sent_us: self.sent_us,
            got_us: self.recorder.now_us(),
            server: self.server,
            abandoned,
            call,
        });
    }
}
