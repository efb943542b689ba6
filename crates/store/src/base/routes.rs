//! Which part indexes which keys. Every server has the whole table, beside the top.
//!
//! An append-only tree is only searched for equal values, so those are dealt by hash. An indexed
//! tree is cut into ranges that each start at a key of the tree, so a key's low leaf is in its
//! range. When a block puts a run of new keys between two old ones, as ascending and clustered
//! keys do, that stretch holds no older key: it is cut and dealt to all parts, and nothing moves.

use super::{PartId, layout::Layout};
use crate::layer::Layer;
use crate::record::{self, Group};
use bytes::Bytes;
use forkwood_disk::{Disk, Journal};
use forkwood_trees::{BlockNumber, Field, Result, TreeId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, path::Path};
use xxhash_rust::xxh3::xxh3_64;

pub const FILE_NAME: &str = "routes";
const MAGIC: [u8; 8] = *b"FKWDROUT";
const VERSION: u32 = 1;
/// The fewest keys in a new range. Random keys hardly ever make a run of twice as many.
const RANGE_KEYS: usize = 8;

/// The ranges that one block starts in one tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cuts {
    pub tree: TreeId,
    pub block: BlockNumber,
    pub starts: Vec<(Field, PartId)>,
}

#[derive(Clone, Default)]
pub struct Ranges {
    /// The last block that is known to be cut.
    block: BlockNumber,
    starts: BTreeMap<Field, PartId>,
}

impl Ranges {
    #[inline]
    pub fn part_of(&self, layout: &Layout, key: &Field) -> PartId {
        if layout.parts == 1 {
            PartId(1)
        } else if layout.kind.is_indexed() {
            self.starts.range(..=key).next_back().map_or(PartId(1), |(_, &part)| part)
        } else {
            layout.part_of(xxh3_64(key.as_bytes()) >> 1)
        }
    }

    pub fn add(&mut self, cuts: &Cuts) {
        self.block = cuts.block;
        self.starts.extend(cuts.starts.iter().copied());
    }

    /// Cuts the runs of new keys in `layer`, which follows every block added so far.
    fn cut(&self, layout: &Layout, layer: &Layer) -> Result<Cuts> {
        let groups: FxHashMap<u64, &[u8]> = layer.groups(layout.tree).collect::<Result<_>>()?;
        let mut leaves = Vec::new();
        for (_, index) in layer.keys(layout.tree)? {
            let group = index.0 >> record::group_level(layout.kind);
            let bytes = groups.get(&group).copied().unwrap_or_default();
            leaves.push(Group::decode(layout.kind, group, bytes)?.leaf(index.0));
        }
        let mut starts = Vec::new();
        let runs = leaves.chunk_by(|a, b| a.next_key == b.key);
        for run in runs.filter(|run| run.len() >= 2 * RANGE_KEYS) {
            let ranges = (run.len() / RANGE_KEYS).min(layout.parts.into());
            let first_turn = xxh3_64(run[0].key.as_bytes()) >> 1;
            for range in 0..ranges {
                let start = run[range * run.len() / ranges].key;
                starts.push((start, layout.part_of(first_turn + range as u64)));
            }
            let next_old = run[run.len() - 1].next_key;
            if !next_old.is_zero() {
                starts.push((next_old, self.part_of(layout, &next_old)));
            }
        }
        Ok(Cuts { tree: layout.tree, block: layer.number(), starts })
    }
}

pub struct Routes {
    journal: Mutex<Journal>,
    /// By tree.
    pub trees: Vec<RwLock<Ranges>>,
}

impl Routes {
    /// Opens or creates the table in the top's directory.
    pub fn open(disk: &Disk, top_dir: &Path, trees: usize) -> Result<Self> {
        let (journal, records) = Journal::open(disk, &top_dir.join(FILE_NAME), MAGIC, VERSION)?;
        let mut ranges = vec![Ranges::default(); trees];
        for record in records {
            let cuts = postcard::from_bytes::<Cuts>(&record).ok().filter(|c| c.tree.at() < trees);
            let cuts = cuts.ok_or_else(|| record::damaged("a key route".into()))?;
            ranges[cuts.tree.at()].add(&cuts);
        }
        Ok(Self { journal: journal.into(), trees: ranges.into_iter().map(RwLock::new).collect() })
    }

    /// A range never holds a key older than itself, so the table may run ahead of the parts.
    pub fn fold(&self, layout: &Layout, layer: &Layer) -> Result<()> {
        let ranges = self.trees[layout.tree.at()].read();
        if layout.parts == 1 || !layout.kind.is_indexed() || layer.number() <= ranges.block {
            return Ok(());
        }
        let cuts = ranges.cut(layout, layer)?;
        drop(ranges);
        self.add(&cuts)
    }

    pub fn add(&self, cuts: &Cuts) -> Result<()> {
        if !cuts.starts.is_empty() {
            self.journal.lock().append(&crate::peers::encode(cuts))?;
        }
        self.trees[cuts.tree.at()].write().add(cuts);
        Ok(())
    }

    pub fn snapshot(&self) -> Result<Bytes> {
        Ok(Bytes::from_owner(self.journal.lock().snapshot()?))
    }

    /// Makes a table of a copied [`Routes::snapshot`].
    pub fn adopt(disk: &Disk, top_dir: &Path) -> Result<()> {
        Ok(Journal::adopt(disk, &top_dir.join(FILE_NAME), MAGIC, VERSION)?)
    }

    pub fn sync(&self) -> Result<()> {
        Ok(self.journal.lock().sync()?)
    }
}
