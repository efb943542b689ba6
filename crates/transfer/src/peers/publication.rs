//! The messages that announce a published block, and that fetch its content.

use bytes::Bytes;
use forkwood_trees::{Parent, ServerId, TreeDigest, TreeId, TreeState};
use serde::{Deserialize, Serialize};

/// All that a server needs to know to fetch a publication.
#[derive(Clone, Serialize, Deserialize)]
pub struct Announcement {
    /// Random, so that nobody can fetch what was not announced to them.
    pub id: u128,
    pub origin: ServerId,
    pub publisher: String,
    pub base: Parent,
    /// An earlier publication with whose steps this one's start.
    pub extends: Option<u128>,
    pub trees: Vec<TreeState>,
    /// About what the publication takes of a server's memory, besides its segments.
    pub bytes: u64,
    /// About what those take, once it has been run.
    pub segments_bytes: u64,
    pub sketch: Sketch,
    /// They only tell a match what to wait for. It is judged by the steps, once those have been run.
    pub digests: Vec<TreeDigest>,
    /// The servers that pass its bytes on.
    pub relays: Vec<ServerId>,
}

/// By tree, the fingerprints of a sample of the block's keys. Only an indexed tree has any.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sketch(pub Vec<Vec<u32>>);

/// What there is to fetch of a publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Content {
    /// The steps of every tree, as a log entry has them.
    Steps,
    /// The multiproof of the groups that one tree's steps touch.
    Proof(TreeId),
    /// The body of the block's layer.
    Layer,
    /// A checksum of all the steps, and then those that come after the earlier publication's.
    NewSteps,
    /// A multiproof with all that [`Content::Proof`] has and the earlier publication's had not.
    NewProof(TreeId),
}

/// The origin's reply once some content is ready.
#[derive(Serialize, Deserialize)]
pub enum Offer {
    Whole(Bytes),
    Sliced { bytes: u64 },
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SliceId {
    pub publication: u128,
    pub content: Content,
    pub number: u32,
}
