//! Reading ahead of a write. Its low leaves are about to be hashed, so the reply that brings a
//! leaf also brings the nodes beside its path, and hashing then waits for no other server.

use crate::base::Record;
use crate::base::layout::STRIPE_LEVEL;
use crate::record::{NodeAt, group_level};
use bytes::Bytes;
use forkwood_trees::{BlockNumber, TreeId, TreeKind};
use rustc_hash::FxHashMap;

/// The paths of 8,000 leaves, in about 12 MB. Twice as many may be kept.
const RECORDS_A_GENERATION: usize = 100_000;
/// The hashing of a larger write is spread over parallel jobs, which hide each other's waits.
const MAX_KEYS: usize = 512;

tokio::task_local! {
    static READS_AHEAD: bool;
}

/// Marks the reads of `work` as those of a write with this many keys.
pub(crate) fn for_a_write<T>(
    keys: usize,
    work: impl Future<Output = T>,
) -> impl Future<Output = T> {
    READS_AHEAD.scope(keys <= MAX_KEYS, work)
}

pub(crate) fn is_wanted() -> bool {
    READS_AHEAD.try_with(|wanted| *wanted).unwrap_or(false)
}

/// What hashing a group's leaves will read from the group's part, besides the group.
pub(crate) fn beside_path(kind: TreeKind, record: Record) -> impl Iterator<Item = Record> {
    let group = if let Record::Group(group) = record { Some(group) } else { None };
    group.into_iter().flat_map(move |group| {
        let lowest = group_level(kind);
        let sibling = move |level| NodeAt { level, position: group >> (level - lowest) ^ 1 };
        let root = NodeAt { level: lowest, position: group };
        (lowest..STRIPE_LEVEL).map(sibling).chain([root]).map(Record::Node)
    })
}

/// Unchecked records, each with the last fold that its holder had finished.
#[derive(Default)]
pub(crate) struct ReadAhead {
    /// The newer first.
    generations: [FxHashMap<(TreeId, Record), (BlockNumber, Bytes)>; 2],
}

impl ReadAhead {
    /// For the records of a reply that could be used.
    pub fn keep(&mut self, tree: TreeId, record: Record, folded: BlockNumber, bytes: Bytes) {
        if self.generations[0].len() >= RECORDS_A_GENERATION {
            self.generations.swap(0, 1);
            let room =
                FxHashMap::with_capacity_and_hasher(RECORDS_A_GENERATION, Default::default());
            crate::pace::discard(std::mem::replace(&mut self.generations[0], room));
        }
        self.generations[0].insert((tree, record), (folded, bytes));
    }

    /// A reply stays usable for as long as this server has every layer after its holder's fold.
    pub fn get(&self, tree: TreeId, record: Record, own_folded: BlockNumber) -> Option<&[u8]> {
        let (folded, bytes) = self.generations.iter().find_map(|kept| kept.get(&(tree, record)))?;
        (*folded >= own_folded).then_some(bytes)
    }
}
