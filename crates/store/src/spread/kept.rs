//! Records that came from other servers before they were needed.

use crate::base::Record;
use crate::base::layout::{Layout, STRIPE_LEVEL};
use crate::base::query::Reply;
use crate::record::{NODE_BYTES, NodeAt, group_bytes, group_level};
use forkwood_trees::{BlockNumber, TreeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::ops::Range;

/// The low leaves of three blocks. Twice as much may be kept.
const BYTES_A_GENERATION: usize = 48 << 20;
const LEAST_PATH_BYTES: usize = 640;

/// Unchecked groups, alone or with their paths.
#[derive(Default)]
pub(crate) struct Kept {
    /// By tree and stripe, then in order.
    stripes: FxHashMap<(TreeId, u64), SmallVec<[Entry; 1]>>,
    records: Vec<u8>,
}

struct Entry {
    group: u64,
    /// The last fold that its holder had finished.
    folded: BlockNumber,
    /// The first or all of `path_records`, as a place in `records`.
    bytes: Range<usize>,
}

impl Kept {
    /// For a reply that could be used, and that starts with `group`.
    pub fn keep(&mut self, layout: &Layout, group: u64, reply: Reply) {
        let stripe = group >> (STRIPE_LEVEL - group_level(layout.kind));
        let entries = self.stripes.entry((layout.tree, stripe)).or_default();
        let bytes = self.records.len()..self.records.len() + reply.records.len();
        self.records.extend_from_slice(&reply.records);
        let entry = Entry { group, folded: reply.folding.folded, bytes };
        match entries.binary_search_by_key(&group, |entry| entry.group) {
            Ok(at) if entries[at].bytes.len() > entry.bytes.len() => {}
            Ok(at) => entries[at] = entry,
            Err(at) => entries.insert(at, entry),
        }
    }

    /// A reply stays usable for as long as this server has every layer after its holder's fold.
    pub fn get(&self, layout: &Layout, record: Record, own_folded: BlockNumber) -> Option<&[u8]> {
        let (at, lowest) = (record.subtree(layout.kind), group_level(layout.kind));
        let entries = self.stripes.get(&(layout.tree, at.first_leaf() >> STRIPE_LEVEL))?;
        let from_below = |NodeAt { level, position }, offset: usize| {
            let top = |entry: &Entry| entry.group >> (level - lowest);
            let first = entries.partition_point(|entry| top(entry) < position);
            let below = entries[first..].iter().take_while(|entry| top(entry) == position);
            let mut usable = below.filter(|entry| entry.folded >= own_folded);
            let wanted = offset..offset + record.bytes(layout.kind);
            usable.find_map(|entry| self.records[entry.bytes.clone()].get(wanted.clone()))
        };
        let Record::Node(_) = record else { return from_below(at, 0) };
        let root_offset = group_bytes(layout.kind);
        let offset = root_offset + NODE_BYTES * usize::from(1 + at.level - lowest);
        let as_root = || from_below(at, root_offset).filter(|_| at.level == lowest);
        from_below(NodeAt { position: at.position ^ 1, ..at }, offset).or_else(as_root)
    }
}

/// The paths of the low leaves of this server's latest writes, for hashing and committing them.
#[derive(Default)]
pub(crate) struct RecentPaths {
    /// The newer first.
    generations: [Kept; 2],
}

impl RecentPaths {
    pub fn keep(&mut self, layout: &Layout, group: u64, reply: Reply) {
        let newer = &self.generations[0].records;
        if newer.len() + reply.records.len() > newer.capacity() {
            self.generations.swap(0, 1);
            // With room from the start, since growing would hold the lock for milliseconds.
            let Kept { stripes, records } = &mut self.generations[0];
            records.clear();
            records.reserve(BYTES_A_GENERATION);
            let paths = BYTES_A_GENERATION / LEAST_PATH_BYTES;
            let empty = FxHashMap::with_capacity_and_hasher(paths, <_>::default());
            crate::pace::discard(std::mem::replace(stripes, empty));
        }
        self.generations[0].keep(layout, group, reply);
    }

    pub fn get(&self, layout: &Layout, record: Record, own_folded: BlockNumber) -> Option<&[u8]> {
        self.generations.iter().find_map(|kept| kept.get(layout, record, own_folded))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::{Folding, layout::stripe_records, query::path_records};
    use forkwood_trees::TreeKind;

    #[test]
    fn a_path_gives_its_own_records_and_no_others_until_this_server_folds_past_it() {
        for kind in [TreeKind::AppendOnly, TreeKind::IndexedMap] {
            let layout = Layout { tree: TreeId(1), kind, parts: 4 };
            let named = |record: Record| {
                let mut bytes = format!("{:?}", crate::peers::encode(&record)).into_bytes();
                bytes.resize(record.bytes(kind), 0);
                bytes
            };
            let (mut kept, groups) = (Kept::default(), [201, 7, 6, 100]);
            for group in groups {
                let records = path_records(kind, group).flat_map(named).collect();
                let folding = Folding { folded: BlockNumber(5), started: BlockNumber(5) };
                kept.keep(&layout, group, Reply { folding, records, ..Reply::default() });
            }
            for record in (0..2).flat_map(|stripe| stripe_records(kind, stripe, 1 << 20)) {
                let has = groups.iter().any(|&at| path_records(kind, at).any(|r| r == record));
                let got = |folded| kept.get(&layout, record, BlockNumber(folded)).map(Vec::from);
                assert_eq!(got(5), has.then(|| named(record)), "{record:?}");
                assert_eq!(got(6), None);
            }
        }
    }
}
