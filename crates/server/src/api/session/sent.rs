//! The responses that a client may have missed. A read cannot be run again once a later write has
//! run, so a resumed fork needs its old answers.

use crate::transport::stream::Encoded;
use bytes::Bytes;
use forkwood_proto::wire::{MAX_FRAME_BYTES, MAX_STREAM_WINDOW_BYTES, STREAM_WINDOW_BYTES};
use std::collections::VecDeque;

/// With the window that our clients start with, no more than this is sent and not yet taken in.
const IN_FLIGHT_BYTES: usize = (STREAM_WINDOW_BYTES + 2 * MAX_FRAME_BYTES) as usize;
/// The same with the widest window. This much is kept for as long as memory is free.
const MOST_IN_FLIGHT_BYTES: usize = MAX_STREAM_WINDOW_BYTES as usize + IN_FLIGHT_BYTES;
const IN_FLIGHT_RESPONSES: usize = 1024;

/// The latest responses, with consecutive numbers.
#[derive(Default)]
pub(super) struct Sent {
    responses: VecDeque<(u64, Bytes)>,
    bytes: usize,
    last_large: Option<u64>,
    acked: u64,
}

impl Sent {
    pub fn push(&mut self, seq: u64, response: &Encoded) {
        self.bytes += response.bytes.len();
        if response.is_large {
            self.last_large = Some(seq);
        }
        self.responses.push_back((seq, response.bytes.clone()));
    }

    /// The last response that the client has said that it has.
    pub fn acked(&self) -> u64 {
        self.acked
    }

    pub fn acknowledge(&mut self, acked: u64) {
        self.acked = self.acked.max(acked);
        self.forget_while(|_, seq, _| seq <= acked);
    }

    /// Forgets the responses that must have arrived, given how much was sent after them.
    pub fn trim(&mut self) {
        self.trim_to(MOST_IN_FLIGHT_BYTES);
    }

    fn trim_to(&mut self, in_flight_bytes: usize) {
        self.forget_while(|sent, _, bytes| {
            sent.bytes - bytes >= in_flight_bytes || sent.responses.len() > IN_FLIGHT_RESPONSES
        });
    }

    /// Whether they hold memory that others may be waiting for.
    pub fn has_costly(&self) -> bool {
        self.responses.front().is_some_and(|(seq, oldest)| {
            self.last_large >= Some(*seq) || self.bytes - oldest.len() >= IN_FLIGHT_BYTES
        })
    }

    pub fn forget_costly(&mut self) {
        let last_large = self.last_large.unwrap_or(0);
        self.forget_while(|_, seq, _| seq <= last_large);
        self.trim_to(IN_FLIGHT_BYTES);
    }

    /// All responses after `acked` up to `last`, unless one of them is forgotten.
    pub fn after(&self, acked: u64, last: u64) -> Option<Vec<Bytes>> {
        let count = usize::try_from(last.checked_sub(acked)?).ok()?;
        let first = self.responses.len().checked_sub(count)?;
        Some(self.responses.range(first..).map(|(_, response)| response.clone()).collect())
    }

    fn forget_while(&mut self, is_done: impl Fn(&Self, u64, usize) -> bool) {
        while let Some((seq, response)) = self.responses.front()
            && is_done(self, *seq, response.len())
        {
            self.bytes -= response.len();
            self.responses.pop_front();
        }
    }
}
