//! The messages that announce a published block, and that fetch its content.

use bytes::Bytes;
use forkwood_trees::{Parent, ServerId, TreeDigest, TreeState};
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
    /// How many shares the relays check. With none, each server has to hash the block.
    pub shares: u32,
}

/// By tree, the fingerprints of a sample of the block's keys. Only an indexed tree has any.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sketch(pub Vec<Vec<u32>>);

/// What there is to fetch of a publication.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Content {
    /// The steps of every tree, as a log entry has them.
    Steps,
    /// A checksum of all the steps, and then those that come after the earlier publication's.
    NewSteps,
    /// By share, the base's leaves that the steps change, which is all that running them takes, and
    /// digests of those and of the new ones.
    OldLeaves,
    /// The positions of the groups that the layer has.
    Frame,
    /// By share, the layer's groups and the nodes above them.
    Layer,
    /// The groups that the steps touch and their siblings, in the block's order.
    Opening,
    /// All that [`Content::Opening`] has and the earlier publication's had not.
    NewOpening,
}

impl Content {
    /// Whether it has a slice for each share, which that share's checker makes.
    pub fn is_in_shares(self) -> bool {
        matches!(self, Self::OldLeaves | Self::Layer)
    }
}

/// The origin's reply once some content is ready. Like each slice, `Whole` ends with a checksum.
#[derive(Serialize, Deserialize)]
pub enum Offer {
    Whole(Bytes),
    /// It has to be fetched as so many slices.
    Sliced(u32),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SliceId {
    pub publication: u128,
    pub content: Content,
    pub number: u32,
}
