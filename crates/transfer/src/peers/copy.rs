//! The requests and replies with which a store copies another's state or archive.

use forkwood_state::archive::BaseFile;
use forkwood_trees::{BlockNumber, Genesis, Header, Result};
use serde::{Deserialize, Serialize};

/// A random name for what one store keeps for another's copy.
pub(crate) type SessionId = u128;

/// The sessions of mirrors start with these 48 bits, which a random one all but never does.
const MIRRORS_PREFIX: u128 = 0x6d69_7272_6f72;

/// A mirror has one session, whatever it calls it, and so can neither take many nor name another's.
pub fn session_of_mirror(identity: &str) -> SessionId {
    let hash = *blake3::hash(identity.as_bytes()).as_bytes().first_chunk().expect("it has 32");
    MIRRORS_PREFIX << 80 | u128::from_le_bytes(hash) >> 48
}

pub(crate) fn is_a_mirrors(session: SessionId) -> bool {
    session >> 80 == MIRRORS_PREFIX
}

/// Layers, ascending, with the lengths of their bodies.
pub(crate) type Listing = Vec<(BlockNumber, u64)>;

#[derive(Serialize, Deserialize)]
pub enum CopyRequest {
    /// Begins to lend each layer as it is folded: [`Start`].
    Start(SessionId),
    /// Lends each layer after `after` as it is folded, and lists those so far: `Option<Listing>`,
    /// which is `None` if such a layer is gone.
    FoldedLayers { session: SessionId, after: BlockNumber },
    /// Lends the chain and all other layers, as of one moment: [`Rest`].
    Rest(SessionId),
    /// A chunk of a lent file: `Bytes`.
    File { session: SessionId, file: LentFile, offset: u64 },
    /// Ends the session: `()`.
    Return(SessionId),
    /// Whether the block is canonical, and the whole window descends from it: `bool`.
    HasPassed(BlockNumber),
    /// Pins the window's oldest block, so that the layers after it stay, and ends the session's pins
    /// before `keep_from`: that block's `Header`.
    Pin { session: SessionId, keep_from: BlockNumber },
    /// `Genesis`.
    Genesis,
    /// The order of the writes of a layer that `Rest` has lent: `Option<Bytes>`.
    Order { session: SessionId, block: BlockNumber },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LentFile {
    Chain,
    LayerBody(BlockNumber),
}

#[derive(Serialize, Deserialize)]
pub struct Start {
    pub genesis: Genesis,
    /// The newest block whose layer is gone.
    pub folded: Header,
    /// It is 0 if holders have its leaves.
    pub parts: u16,
    pub donor: DonorKind,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum DonorKind {
    /// It has only some parts of a strided base, or none.
    Share,
    /// It folds without regard to any holder.
    Archive,
    Other,
}

#[derive(Serialize, Deserialize)]
pub struct Rest {
    /// The oldest block that could be read.
    pub(crate) oldest: BlockNumber,
    pub(crate) chain_bytes: u64,
    pub(crate) layers: Listing,
}

#[derive(Serialize, Deserialize)]
pub enum ArchiveRequest {
    /// Oldest first, and none from a store without an archive: `Vec<LentSpan>`.
    Spans,
    /// A chunk of a file of the base of the span with that origin: `Bytes`.
    BaseFile { origin: BlockNumber, file: BaseFile, offset: u64 },
}

#[derive(Serialize, Deserialize)]
pub struct LentSpan {
    pub origin: BlockNumber,
    pub first: BlockNumber,
    pub last: BlockNumber,
    /// The layers are lent even if the base is damaged.
    pub files: Result<Vec<BaseFile>>,
}
