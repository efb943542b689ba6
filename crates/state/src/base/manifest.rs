//! A part's manifest: its format, how far it is folded, and what its pages are tied to.
//!
//! It fits one sector, so it is overwritten in place and never torn.

use super::ages::{LogEnd, Salt};
use super::{Cut, PartId};
use crate::record::{self, CHECKSUM_BYTES};
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Code, Error, Result, TreeState};
use serde::{Deserialize, Serialize};
use std::path::Path;
use xxhash_rust::xxh3::Xxh3;

pub const FILE_NAME: &str = "manifest";
const MAGIC: &[u8; 8] = b"FKWDBASE";
const VERSION: u32 = 2;
const SECTOR_BYTES: usize = 512;

/// How far a part has been folded. Every record is as at `folded`, except that one which a block up
/// to `started` changes may be as at any of those blocks, or torn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folding {
    /// The last block whose fold finished.
    pub folded: BlockNumber,
    /// The newest block whose fold began.
    pub started: BlockNumber,
}

impl Folding {
    pub fn is_under_way(self) -> bool {
        self.folded < self.started
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub part: PartId,
    pub cut: Cut,
    pub folding: Folding,
    /// Each tree's size at the folded block.
    pub sizes: Vec<u64>,
    pub salt: Salt,
    /// The ages of the part's pages at the folded block.
    pub ages: LogEnd,
    /// Of the block `folding.started`. A new part has none until it is opened beside its chain.
    /// It follows the rest in the sector, where release 0.2.0 left zeros.
    #[serde(skip)]
    pub state: Option<StateDigest>,
    /// In the top of a base that obeys a floor, whose `folding.started` runs far ahead of its
    /// records: no record is newer than this block. It follows `state`.
    #[serde(skip)]
    pub written_to: Option<BlockNumber>,
}

/// A digest of a block's roots and sizes. A restore and an override both make chains that differ
/// under the same numbers, so a number does not say whose records a part has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateDigest([u8; 16]);

impl StateDigest {
    pub fn of(trees: impl IntoIterator<Item = TreeState>) -> Self {
        let mut hasher = Xxh3::new();
        for TreeState { root, size } in trees {
            hasher.update(root.as_bytes());
            hasher.update(&size.to_le_bytes());
        }
        Self(hasher.digest128().to_le_bytes())
    }
}

impl Manifest {
    /// The manifest of a new part, all of whose pages have the age 0.
    pub fn new(part: PartId, cut: Cut, folded: BlockNumber, sizes: Vec<u64>) -> Self {
        let folding = Folding { folded, started: folded };
        Self {
            part,
            cut,
            folding,
            sizes,
            salt: Salt::random(),
            ages: LogEnd::default(),
            state: None,
            written_to: None,
        }
    }

    pub fn encode(&self) -> [u8; SECTOR_BYTES] {
        let mut sector = [0; SECTOR_BYTES];
        sector[..8].copy_from_slice(MAGIC);
        sector[8..12].copy_from_slice(&VERSION.to_le_bytes());
        let content = (self, self.state, self.written_to);
        postcard::to_slice(&content, &mut sector[12..SECTOR_BYTES - CHECKSUM_BYTES])
            .expect("a genesis has at most 16 trees");
        record::seal(&mut sector, 0);
        sector
    }

    pub fn decode(sector: &[u8], part: PartId) -> Result<Self> {
        let (version, body) = open(sector, part)?;
        if version != VERSION {
            let message = format!("the base has format {version}, and this build reads {VERSION}");
            // The top decides whether a base is upgraded, so an older part is from another moment.
            return Err(
                if version < VERSION { Code::Corrupt } else { Code::Storage }.because(message)
            );
        }
        let whole = |(rest, state, written_to)| Self { state, written_to, ..rest };
        let found = postcard::from_bytes(body).ok().map(whole);
        found.filter(|found| found.part == part).ok_or_else(|| damaged(part))
    }
}

/// The format's version, and the content that follows it.
pub fn open(sector: &[u8], part: PartId) -> Result<(u32, &[u8])> {
    record::open_versioned(sector, MAGIC).ok_or_else(|| damaged(part))
}

/// Whether the part in `dir` has a sound manifest that release 0.1.0 wrote.
pub fn has_format_1(disk: &Disk, dir: &Path, id: PartId) -> bool {
    let sector = disk.read(&dir.join(FILE_NAME)).unwrap_or_default();
    open(&sector, id).is_ok_and(|(version, _)| version == 1)
}

pub fn damaged(part: PartId) -> Error {
    record::damaged(format!("the manifest of the base's {part}"))
}
