//! The base: every block older than the layers, in flat files by position.
//!
//! It holds one version of each record and is changed only by folding. A reader must therefore
//! check, after each read, that its view still descends from the newest block being folded.

mod column;
mod fold;
pub mod layout;
pub(crate) mod manifest;
pub(crate) mod part;
mod read;

pub use layout::{PartId, Record};
pub use manifest::Folding;

use crate::load::{self, Seeded};
use forkwood_disk::Disk;
use forkwood_trees::{BlockNumber, Genesis, Result, TreeState};
use layout::Layout;
use parking_lot::Mutex;
use part::Part;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub struct Base {
    /// By tree.
    layouts: Vec<Layout>,
    /// By id.
    parts: Vec<Part>,
    /// Held by whoever writes to a part. Readers never take it.
    writer: Mutex<()>,
    written_bytes: AtomicU64,
}

impl Base {
    /// Makes the base of block 0 in `dir`, replacing whatever is there, and returns its roots.
    /// `progress` is told the number of leaves loaded so far.
    pub fn create(
        disk: &Disk,
        dir: &Path,
        genesis: &Genesis,
        progress: &(dyn Fn(u64) + Sync),
    ) -> Result<Vec<TreeState>> {
        load::load(disk, dir, genesis, &Seeded::new(genesis)?, progress)
    }

    pub fn open(disk: &Disk, dir: &Path, genesis: &Genesis) -> Result<Self> {
        let open = |id: PartId| Part::open(disk, &dir.join(id.to_string()), id, genesis);
        let parts = vec![open(PartId::TOP)?, open(PartId(1))?];
        Ok(Self {
            layouts: genesis
                .iter()
                .map(|(tree, spec)| Layout { tree, kind: spec.kind, parts: 1 })
                .collect(),
            parts,
            writer: Mutex::default(),
            written_bytes: AtomicU64::default(),
        })
    }

    /// The last durably folded block. Its layer and older ones are no longer needed.
    pub fn folded(&self) -> BlockNumber {
        self.parts.iter().map(|part| part.folding().folded).min().unwrap_or_default()
    }

    /// The newest block whose fold has begun. A view that does not descend from it is invalid.
    pub fn started(&self) -> BlockNumber {
        self.parts.iter().map(|part| part.folding().started).max().unwrap_or_default()
    }

    pub fn disk_bytes(&self) -> u64 {
        self.parts.iter().map(Part::disk_bytes).sum()
    }

    /// The bytes of the pages of records that folds have touched since the base was opened.
    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }
}
