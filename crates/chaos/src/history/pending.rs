//! The one place where a call ends: as answered, refused or abandoned, with its time.

use super::{Call, Event, Recorder};
use forkwood_trees::{Code, Result, ServerId};
use std::{io::Write, marker::PhantomData, ops::Deref};

/// A call that is under way. If it is dropped before [`end`](Self::end), it is recorded as
/// abandoned, with `outcome_unknown` for an answer: a cancelled commit may still win.
pub struct Pending<R, W, T, F>
where
    R: Deref<Target = Recorder<W>>,
    W: Write,
    F: Fn(Result<&T>) -> Call,
{
    recorder: R,
    server: Option<ServerId>,
    sent_us: u64,
    describe: F,
    answered: Option<Call>,
    answer_type: PhantomData<fn(&T)>,
}

impl<R, W, T, F> Pending<R, W, T, F>
where
    R: Deref<Target = Recorder<W>>,
    W: Write,
    F: Fn(Result<&T>) -> Call,
{
    /// Call this before the request is sent. `describe` makes the record from the answer.
    pub fn begin(recorder: R, server: Option<ServerId>, describe: F) -> Self {
        let sent_us = recorder.now_us();
        Self { recorder, server, sent_us, describe, answered: None, answer_type: PhantomData }
    }

    /// Names the server that took the call, where the client chose it.
    pub fn taken_by(&mut self, server: u64) {
        self.server = Some(ServerId(server));
    }

    pub fn end(mut self, got: &Result<T>) {
        self.answered = Some((self.describe)(got.as_ref().map_err(Clone::clone)));
    }
}

impl<R, W, T, F> Drop for Pending<R, W, T, F>
where
    R: Deref<Target = Recorder<W>>,
    W: Write,
    F: Fn(Result<&T>) -> Call,
{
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

impl<W: Write> Recorder<W> {
    /// Runs a call and records how it ended. `asked` must not be sent before it is first polled.
    pub async fn track<T>(
        &self,
        server: Option<ServerId>,
        asked: impl Future<Output = Result<T>>,
        describe: impl Fn(Result<&T>) -> Call,
    ) -> Result<T> {
        let pending = Pending::begin(self, server, describe);
        let got = asked.await;
        pending.end(&got);
        got
    }
}
