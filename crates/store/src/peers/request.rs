//! What one store asks of another. Each request names the type of its reply.

use super::Lane;
use crate::base::Record;
use crate::copy::CopyRequest;
use crate::publish::Announcement;
use crate::spread::Report;
use bytes::Bytes;
use forkwood_trees::{BlockNumber, Code, Result, TreeId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// The sender's report, for the receiver's: `Report`.
    Report(Report),
    /// Lists of queries, each encoded as a `Vec<Query>`: one `Reply` for them all.
    Read(Vec<Bytes>),
    /// A record to repair one with: `(BlockNumber, Bytes)`. It is as at the canonical block
    /// `as_of`, unless a later block up to the one in the reply changes it.
    Record {
        tree: TreeId,
        record: Record,
        as_of: BlockNumber,
    },
    /// A chunk of a layer's body, empty at its end: `Bytes`.
    Layer {
        block: BlockNumber,
        offset: u64,
    },
    Copy(CopyRequest),
    /// A block that was published on the sender: `()`.
    Announce(Announcement),
    /// One tree's steps and multiproof of a published block, as they are.
    Payload(Announcement, TreeId),
}

impl Request {
    pub(super) fn lane(&self) -> Lane {
        match self {
            Self::Report(_) | Self::Read(_) | Self::Record { .. } | Self::Announce(_) => {
                Lane::Reads
            }
            Self::Layer { .. } | Self::Copy(_) | Self::Payload(..) => Lane::Bulk,
        }
    }

    pub(super) fn deadline(&self) -> Duration {
        Duration::from_secs(if self.lane() == Lane::Reads { 3 } else { 60 })
    }
}

pub(crate) fn encode(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message).expect("a message is plain data").into()
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T> {
    postcard::from_bytes(bytes)
        .map_err(|error| Code::InvalidArgument.because(format!("a malformed message: {error}")))
}
