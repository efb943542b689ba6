//! What a backup has of the cluster beside a copy of the state: the log that goes on from that copy,
//! and the board on which its writers tell the voters and each other how far they are.

pub(crate) mod board;
pub(crate) mod reading;
mod segments;
#[cfg(test)]
mod tests;
mod writing;

pub use board::{Note, Notice, Stage};
pub use reading::LoggedBlocks;
pub(crate) use segments::FOLLOWED;
pub use segments::{is_followed, is_of_the_log};
pub use writing::BackupLog;

use crate::schema::codec;
use crate::schema::consensus::{self, Entry, LogId};
use bytes::Bytes;
use forkwood_store::ClusterVersion;
use forkwood_trees::{BlockNumber, Result, TreeState};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;

/// How often those whom no voter calls show the voters how far the log has got. A voter that starts
/// listens for several times as long.
pub const SHOW_PERIOD: Duration = Duration::from_millis(200);

/// What a backup asks of a voter. Each names the type of its reply.
#[derive(Clone, Serialize, Deserialize)]
pub enum BackupRequest {
    /// The committed entries from an index on, of the cluster with that founding digest: [`Batch`].
    /// It fails as `BlockPruned` if the voter's log no longer has them.
    ///
    /// A cluster that is founded anew from the same files has the same digest, so it must also have
    /// the backup's `newest` block. And its entry before `from` must be of `last_term`,
    /// as the backup's is. If not, it fails as `StaleBase`, once a majority has confirmed that.
    /// It fails as `PermissionDenied` if the cluster's version is later than the program `supports`.
    Entries {
        founding: Vec<u8>,
        from: u64,
        newest: (BlockNumber, Vec<TreeState>),
        last_term: u64,
        supports: ClusterVersion,
    },
    /// Keeps the log for a few seconds more, as for a server that copies the state: `()`.
    HoldLog,
    /// The backup of this name has all that was acknowledged until `lag` ago: `()`.
    Lag { name: String, lag: Duration },
    /// Replaces one writer's note: `Vec<Notice>`, which has the first's, or for the first all.
    Post { name: String, note: Note },
    /// All that the archives may have from before the window: `Stock`.
    Archived,
    /// The backup of this name has that entry, which voters that start may have lost: `()`.
    HasSeen { name: String, founding: Vec<u8>, entry: Option<LogId> },
}

impl BackupRequest {
    pub fn encode(&self) -> Bytes {
        codec::encode(self).into()
    }

    /// Whether these bytes are a [`Self::HasSeen`], whose reply has nothing of the state.
    pub fn only_shows(request: &[u8]) -> bool {
        matches!(codec::decode("a backup's request", request), Ok(Self::HasSeen { .. }))
    }

    pub fn decode_reply<T: DeserializeOwned>(reply: &[u8]) -> Result<T> {
        codec::decode("a voter's reply to a backup", reply)
    }
}

/// Some entries in a row.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub(crate) entries: Vec<Decided>,
    /// The cluster's, once they were read.
    pub(crate) version: ClusterVersion,
    /// Whether the voter has all that was acknowledged before the request, as a majority confirms.
    pub keeps_up: bool,
    /// Whether the backup has all that too, with these entries.
    pub is_current: bool,
}

impl Batch {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }
}

/// A committed entry, with what tells where a block is without working out any.
#[derive(Serialize, Deserialize)]
pub(crate) struct Decided {
    /// That of [`crate::schema::position::Position`], so no other cluster's entry passes for this one's.
    pub founding: Vec<u8>,
    pub entry: Entry,
    /// The verdict of a commit that has won. A repeat names the same block again.
    pub block: Option<BlockNumber>,
}

impl Decided {
    /// The block that it names, with its roots and sizes.
    fn state(&self) -> Option<(BlockNumber, Vec<TreeState>)> {
        let candidate = consensus::submission(&self.entry)?.action.candidate()?;
        Some((self.block?, candidate.trees.clone()))
    }
}
