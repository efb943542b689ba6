//! The protocol as both ends speak it: limits, gRPC framing, and the encoding of operations.
//!
//! Operations and answers are encoded straight from and to the trees' types. Generated code would
//! build a second copy of each, and would expand a message before its limits could be checked.

mod answers;
mod convert;
mod events;
mod framing;
mod get;
mod header_key;
mod messages;
mod names;
mod ops;
mod proposals;
mod protobuf;
mod socket;
mod window;
mod witnesses;

pub use convert::{
    cluster_header, from_status, id_from_bytes, is_verdict, to_status, verdict_or_unknown,
};
pub use framing::{Broken, Inbox, Source};
pub use messages::{
    CommitTerms, Request, RequestBody, Response, ResponseBody, encode_ops, encode_reads, frame,
};
pub use names::{Names, connect_to_any};
pub use ops::{WireOp, WriteDigest, decode_op, decode_write, is_worth_a_digest, require_values};
pub use socket::{Counted, Socket, Traffic, tune};
pub use window::Window;
pub use witnesses::{
    WITNESS_PATH, decode_witness_piece, decode_witness_request, encode_witness_request,
    witness_pieces,
};

use forkwood_trees::{Code, Op, Read, Result, SharedKeys};
use std::ops::Add;

/// The HTTP/2 path of a fork's stream.
pub const FORK_PATH: &str = "/forkwood.v1.Forkwood/Fork";
/// The HTTP/2 path of the call that reads at a block without a fork.
pub const READ_PATH: &str = "/forkwood.v1.Forkwood/Read";
/// The HTTP/2 path of the call that makes a proposer's keys known to the validators' servers.
pub const PUBLISH_KEYS_PATH: &str = "/forkwood.v1.Forkwood/PublishKeys";
/// The path of the `GetKeys` call.
pub const GET_KEYS_PATH: &str = "/forkwood.v1.Forkwood/GetKeys";
/// On a request: refuse it if you have been behind for this long, as other servers may not be.
pub const MAX_LAG_HEADER: &str = "forkwood-max-lag-ms";
/// On a `Fork` call: it builds no block of its own, whatever its role allows.
pub const NO_BUILDING_HEADER: &str = "forkwood-no-building";
/// On a request: refuse it unless this is your cluster's name.
pub const CLUSTER_HEADER: &str = "forkwood-cluster-bin";
/// On a request: refuse it unless this is your id.
pub const SERVER_HEADER: &str = "forkwood-server";
/// On a response: the log index of the server's newest voters. On a request: refuse it if yours is lower.
pub const MEMBERSHIP_HEADER: &str = "forkwood-membership";
/// On a slow server's responses: its entry of `Description.slow_by_us`.
pub const SLOW_HEADER: &str = "forkwood-slow-by-us";
/// As `Description.protocol_revision` gives it.
pub const PROTOCOL_REVISION: u32 = 1;

/// The largest request: four million leaves, or two million key-value pairs.
pub const MAX_REQUEST_BYTES: usize = 128 << 20;
/// The largest response, which is above the largest answer that the other limits allow.
pub const MAX_RESPONSE_BYTES: usize = 255 << 20;
/// The memory that even the smallest server has for one request's answers.
pub const LEAST_ANSWERS_MEMORY_BYTES: usize = 16 << 20;
/// The most operations in one request.
pub const MAX_OPS: usize = 1024;
/// Items in one request's inserts, and keys whose paths it gets, whose answers are a hundred times
/// their size.
pub const MAX_WITNESSED_ITEMS: usize = 1 << 16;
/// Values and indices in one request's `find` and `leaf_block` reads. Each takes 8 bytes to answer.
pub const MAX_LOOKUPS: usize = 1 << 21;
/// The look-ups that a key of `get` counts as, by the size of its answer.
const LOOKUPS_PER_LEAF: usize = 17;
const LOOKUPS_PER_VALUE: usize = 5;
const LOOKUPS_PER_FINGERPRINT: usize = 2;

/// How much one stream may send ahead of its reader, at first and at least. See [`Window`].
pub const STREAM_WINDOW_BYTES: u32 = 256 << 10;
/// How far that grows, here and in gRPC's own libraries.
pub const MAX_STREAM_WINDOW_BYTES: u32 = 16 << 20;
/// The forks and calls that one connection carries at once.
pub const MAX_STREAMS: u32 = 8000;
/// Room for the windows of all streams, so that one that is not read blocks no other.
pub const CONNECTION_WINDOW_BYTES: u32 = STREAM_WINDOW_BYTES * MAX_STREAMS;
/// The largest HTTP/2 frame that either end accepts.
pub const MAX_FRAME_BYTES: u32 = 64 << 10;

/// What some operations count against the limits of one request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weight {
    /// Counts against [`MAX_OPS`].
    pub ops: usize,
    /// An upper bound.
    pub request_bytes: usize,
    /// Counts against [`MAX_WITNESSED_ITEMS`].
    pub witnessed_items: usize,
    /// Counts against [`MAX_LOOKUPS`].
    pub lookups: usize,
}

impl Weight {
    /// The weight of one operation. Weights add up with `+`.
    pub fn of(op: &Op) -> Self {
        let one = Self { ops: 1, request_bytes: 64, ..Self::default() };
        let with = |bytes: usize| Self { request_bytes: one.request_bytes + bytes, ..one };
        match op {
            Op::Write(write) => with(write.trees.iter().map(|t| 32 + ops::items_bytes(&t.1)).sum()),
            Op::Insert { items, .. } => {
                Self { witnessed_items: items.len(), ..with(ops::items_bytes(items)) }
            }
            Op::Match(digests) => with(64 * digests.len()),
            Op::Read(Read::Find { values, .. }) => {
                Self { lookups: values.len(), ..with(32 * values.len()) }
            }
            Op::Read(Read::LeafBlock { indices, .. }) => {
                Self { lookups: indices.len(), ..with(8 * indices.len()) }
            }
            Op::Read(Read::Get { keys, paths: true, .. } | Read::Multiproof { keys, .. }) => {
                Self { witnessed_items: keys.len(), ..with(32 * keys.len()) }
            }
            Op::Read(Read::Get { keys, .. }) => {
                Self { lookups: LOOKUPS_PER_LEAF * keys.len(), ..with(32 * keys.len()) }
            }
            Op::Read(Read::Values { keys, .. }) => {
                Self { lookups: LOOKUPS_PER_VALUE * keys.len(), ..with(32 * keys.len()) }
            }
            Op::Read(Read::SharedValues { keys, .. }) => {
                let listed = if let SharedKeys::Listed(keys) = keys { keys.len() } else { 0 };
                Self { lookups: LOOKUPS_PER_VALUE * keys.count(), ..with(32 * listed) }
            }
            Op::Read(Read::Fingerprints { keys, salt, .. }) => {
                let lookups = LOOKUPS_PER_FINGERPRINT * keys.count as usize;
                Self { lookups, ..with(size_of_val(&**salt)) }
            }
            _ => one,
        }
    }

    /// An upper bound, for trees of the greatest height.
    pub fn response_bytes(&self) -> usize {
        const WITNESS_BYTES: usize = 52 * 32 + 136;
        (self.ops + 2 * self.witnessed_items) * WITNESS_BYTES + 8 * self.lookups
    }

    /// What a server needs for the answers, and for encoding them.
    pub fn answers_memory_bytes(&self) -> usize {
        2 * self.response_bytes() + 16 * self.lookups
    }

    /// Refuses what one request cannot hold.
    pub fn check(&self) -> Result<()> {
        let limits = [
            ("ops", self.ops, MAX_OPS),
            ("bytes", self.request_bytes, MAX_REQUEST_BYTES),
            ("inserted items and paths of keys", self.witnessed_items, MAX_WITNESSED_ITEMS),
            ("look-ups (a value counts as 5 and a leaf as 17)", self.lookups, MAX_LOOKUPS),
        ];
        match limits.into_iter().find(|(_, given, limit)| given > limit) {
            None => Ok(()),
            Some((what, given, limit)) => Err(Code::InvalidArgument
                .because(format!("a request holds at most {limit} {what}, not {given}"))),
        }
    }
}

impl Add for Weight {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            ops: self.ops + other.ops,
            request_bytes: self.request_bytes + other.request_bytes,
            witnessed_items: self.witnessed_items + other.witnessed_items,
            lookups: self.lookups + other.lookups,
        }
    }
}

/// Runs `work`, which handles this many bytes, on a thread of its own if it would hold up the
/// runtime's other tasks.
pub async fn off_thread_if_large<T: Send + 'static>(
    bytes: usize,
    work: impl FnOnce() -> T + Send + 'static,
) -> T {
    if bytes <= 512 << 10 {
        return work();
    }
    match tokio::task::spawn_blocking(work).await {
        Ok(done) => done,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task.
        Err(_) => std::future::pending().await,
    }
}
