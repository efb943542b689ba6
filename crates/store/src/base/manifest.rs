//! A part's manifest: its format, and how far it is folded.
//!
//! It fits one sector, so it is overwritten in place and never torn.

use super::PartId;
use crate::record::{self, CHECKSUM_BYTES};
use forkwood_trees::{BlockNumber, Code, Result};
use serde::{Deserialize, Serialize};

pub const FILE_NAME: &str = "manifest";
const MAGIC: &[u8; 8] = b"FKWDBASE";
const VERSION: u32 = 1;
const SECTOR_BYTES: usize = 512;

/// Every record is as at `folded`, except that one which a block up to `started` changes may be
/// as at any of those blocks, or torn.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folding {
    /// The last block whose fold finished.
    pub folded: BlockNumber,
    /// The newest block whose fold began.
    pub started: BlockNumber,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub part: PartId,
    /// How many parts the base is cut into, besides the top.
    pub parts: u16,
    pub folding: Folding,
    /// Each tree's size at the folded block.
    pub sizes: Vec<u64>,
}

impl Manifest {
    pub fn encode(&self) -> [u8; SECTOR_BYTES] {
        let mut sector = [0; SECTOR_BYTES];
        sector[..8].copy_from_slice(MAGIC);
        sector[8..12].copy_from_slice(&VERSION.to_le_bytes());
        postcard::to_slice(self, &mut sector[12..SECTOR_BYTES - CHECKSUM_BYTES])
            .expect("a genesis has at most 16 trees");
        record::seal(&mut sector, 0);
        sector
    }

    pub fn decode(sector: &[u8], part: PartId) -> Result<Self> {
        let damaged = || record::damaged(format!("the manifest of the base's {part}"));
        let body = record::open(sector, 0).and_then(|body| body.strip_prefix(MAGIC));
        let (version, body) = body.and_then(<[u8]>::split_first_chunk).ok_or_else(damaged)?;
        let version = u32::from_le_bytes(*version);
        if version != VERSION {
            let message = format!("the base has format {version}, and this build reads {VERSION}");
            return Err(Code::Storage.because(message));
        }
        postcard::from_bytes(body)
            .ok()
            .filter(|found: &Self| found.part == part)
            .ok_or_else(damaged)
    }
}
