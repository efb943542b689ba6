//! Showing a fork the requests that wait in its stream, so that it can look ahead.
//!
//! They are only copied. Each is still received, checked and charged in its turn, so nothing that
//! is wrong with one can reach an earlier one.

use super::Session;
use crate::transport::stream::Stream;
use crate::transport::writes::{Audience, RecentWrites};
use bytes::Bytes;
use forkwood_proto::wire::{self, Request, RequestBody, WireOp};
use forkwood_store::Share;
use forkwood_trees::Op;
use std::cell::LazyCell;

/// How far into the stream a fork looks.
const HORIZON_BYTES: usize = 512 << 10;
const HORIZON_MESSAGES: usize = 160;
/// A longer request fills rounds by itself, and is not decoded twice.
const MAX_REQUEST_BYTES: usize = 64 << 10;

impl Session {
    /// Call it just before `next` runs.
    pub(super) fn look_ahead(&mut self, stream: &Stream, next: &[Op], cpu: &Share) {
        if !self.fork.waits_for_base() || !stream.has_unread() {
            return;
        }
        let next_seq = self.last_run + 1;
        let messages = LazyCell::new(|| {
            let mut last_seq = next_seq;
            // Renewals of the lease and requests that were sent twice will not run.
            let will_run = |message: &Bytes| {
                let runs = Request::decode(message, |_| ())
                    .is_ok_and(|request| request.seq == Some(last_seq + 1));
                last_seq += u64::from(runs);
                runs
            };
            Vec::from_iter(stream.peek(HORIZON_BYTES).take(HORIZON_MESSAGES).filter(will_run))
        });
        let (writes, audience) = (&self.node.writes, self.caller.audience);
        let queued = |place: usize| ops_of(messages.get(place)?, writes, audience);
        self.fork.look_ahead(cpu, next, queued, |bytes| self.place.holder().take_spare(bytes));
    }
}

/// Leaves out what is malformed or unknown, and makes no write known.
fn ops_of(message: &[u8], writes: &RecentWrites, audience: Audience) -> Option<Vec<Op>> {
    if message.len() > MAX_REQUEST_BYTES {
        return None;
    }
    let op = |encoded: &&[u8]| match wire::decode_op(encoded).ok()? {
        WireOp::Op(op) => Some(op),
        WireOp::Write(write) => wire::decode_write(write).ok().map(Op::from),
        WireOp::KnownWrite(digest) => writes.get(digest, audience).map(|it| Op::Write(it.write)),
    };
    match Request::decode(message, |ops| ops.iter().filter_map(op).collect()).ok()?.body {
        RequestBody::Ops(ops) => Some(ops),
        _ => None,
    }
}
