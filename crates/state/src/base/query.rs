//! What one server asks of the holders of a spread base, and how a holder answers.
//!
//! Every holder gets the same queries, and answers for the parts that it has. A reply is as of the
//! holder's fold, and its records are unchecked. So they are only what the *base* would give: the
//! asker reads them through its own view, which takes from its layers whatever has changed since,
//! and with that whatever a fold may have torn.

use super::held::PartTable;
use super::index::{Index, has_reach};
use super::layout::{Layout, STRIPE_LEVEL};
use super::manifest::StateDigest;
use super::parts::PartSet;
use super::records::RecordBatch;
use super::{Folding, HeldParts, PartId, Record, part::Part};
use crate::keys::{Candidates, IndexSnapshot, Search};
use crate::record::{Group, NODE_BYTES, NodeAt, group_level};
use arc_swap::ArcSwapOption;
use bytes::Bytes;
use forkwood_trees::{
    BlockNumber, Code, Field, LeafIndex, MAX_TREE_SIZE, Result, TreeId, TreeKind,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::atomic::{Ordering, fence};
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Query {
    pub tree: TreeId,
    pub wanted: Wanted,
    /// Whether each group comes with the rest of its [`path_records`].
    pub with_path: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Wanted {
    Record(Record),
    /// The groups of the leaves that may answer the search.
    Key(Search, #[serde(with = "key_bytes")] Field),
}

/// A key as one run of bytes. A [`Field`] is 32 numbers, which take several times as long.
mod key_bytes {
    use forkwood_trees::Field;
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(key: &Field, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(key.as_bytes())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Field, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?.try_into().map_err(Error::custom)?;
        Ok(Field::new(bytes))
    }
}

/// One holder's answers to a list of queries.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Reply {
    /// The oldest fold finished before the read, and the newest one started by its end.
    pub folding: Folding,
    /// The state at the newest block that one of its parts has started. Only a strided part that has
    /// just been fetched may not know it.
    pub state: Option<(BlockNumber, StateDigest)>,
    /// The parts in which it searched for every key.
    pub searched: PartSet,
    /// In the order of their queries.
    pub hits: Vec<Hit>,
    /// They travel as they are, so that neither end need copy them.
    #[serde(skip)]
    pub records: Bytes,
    /// How long the holder worked on it.
    pub took: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hit {
    /// The place of the query that it answers.
    pub query: u32,
    /// For a key, the leaf that may answer the search.
    pub leaf: LeafIndex,
    /// Whether that leaf's link shows it to be the key's low leaf, as of the holder's fold.
    pub is_proof: bool,
    /// Where its records lie in [`Reply::records`], one after the other.
    pub bytes: Range<u32>,
}

/// All that a path through `group` needs from its stripe: the group, its root, and from the bottom
/// the nodes beside the path.
pub fn path_records(kind: TreeKind, group: u64) -> impl Iterator<Item = Record> {
    let lowest = group_level(kind);
    let sibling = move |level| NodeAt { level, position: group >> (level - lowest) ^ 1 };
    let root = NodeAt { level: lowest, position: group };
    let nodes = [root].into_iter().chain((lowest..STRIPE_LEVEL).map(sibling));
    [Record::Group(group)].into_iter().chain(nodes.map(Record::Node))
}

impl Query {
    pub fn record(tree: TreeId, record: Record) -> Self {
        Self { tree, wanted: Wanted::Record(record), with_path: false }
    }

    pub fn key(tree: TreeId, search: Search, key: Field) -> Self {
        Self { tree, wanted: Wanted::Key(search, key), with_path: false }
    }

    /// The record that a hit for this query starts with.
    pub fn first_record(&self, kind: TreeKind, leaf: LeafIndex) -> Record {
        match self.wanted {
            Wanted::Record(record) => record,
            Wanted::Key(..) => Record::Group(leaf.0 >> group_level(kind)),
        }
    }
}

/// The place of a query by key, and the leaves that may answer it.
type Suggestion = (usize, Candidates);

/// A record of a part that is here, which a query names or a search has suggested.
struct Located<'a> {
    place: usize,
    query: &'a Query,
    layout: &'a Layout,
    part: &'a Part,
    leaf: LeafIndex,
    first: Record,
}

impl Located<'_> {
    /// At least those of its records, and of its hit when that is encoded behind them.
    fn bytes(&self) -> usize {
        let path_bytes = usize::from(STRIPE_LEVEL + 1) * NODE_BYTES;
        size_of::<Hit>()
            + self.first.bytes(self.layout.kind)
            + usize::from(self.query.with_path) * path_bytes
    }

    fn records(&self) -> impl Iterator<Item = Record> + use<> {
        let path = match self.first {
            Record::Group(group) if self.query.with_path => {
                Some(path_records(self.layout.kind, group))
            }
            _ => None,
        };
        [self.first].into_iter().chain(path.into_iter().flat_map(|records| records.skip(1)))
    }
}

impl HeldParts {
    /// Answers for the parts that are here. All the queries wait for the disk together.
    pub async fn answer(&self, queries: &[Query]) -> Result<Reply> {
        for query in queries {
            let kind = self.layout(query.tree)?.kind;
            if matches!(query.wanted, Wanted::Record(at) if !at.is_stored(kind, MAX_TREE_SIZE)) {
                return Err(Code::InvalidArgument.because("a query for a record that no tree has"));
            }
        }
        let began = Instant::now();
        let parts = self.parts.load_full();
        let here = || parts.iter().filter(|part| part.id != PartId::TOP);
        let folded = here().map(|part| part.folding().folded).min().unwrap_or_default();
        let (searched, suggested) = self.search_own(&parts.ids, queries).await;
        let located = self.locate_all(&parts, queries, &suggested);
        let mut batch = wanting(&located);
        batch.wait().await?;
        let mut records =
            Vec::with_capacity(located.iter().map(Located::bytes).sum::<usize>() + 128);
        let mut hits = Vec::with_capacity(located.len());
        hits.extend(located.iter().filter_map(|it| self.copy_hit(it, &mut batch, &mut records)));
        let mut reply = Reply { searched, hits, records: records.into(), ..Reply::default() };

        // The samples of `started` must not be taken ahead of the reads above.
        fence(Ordering::Acquire);
        let newest = here().map(|part| part.started()).max_by_key(|(block, _)| *block);
        reply.state = newest.and_then(|(block, state)| Some((block, state?)));
        if reply.state.is_none() && here().any(|part| part.id.extent().is_some()) {
            return Err(Code::Unavailable.because("this holder has yet to save whose block it has"));
        }
        let started = newest.map(|(block, _)| block).into_iter();
        let started = started.chain(self.all_indexes().map(|index| index.keys.block())).max();
        reply.folding = Folding { folded, started: started.unwrap_or(BlockNumber(0)) };
        reply.took = began.elapsed();
        Ok(reply)
    }

    /// Sends the disk the reads that valid `queries` will need, and does not wait for them.
    pub async fn read_ahead(&self, queries: &[Query]) {
        let parts = self.parts.load_full();
        let (_, suggested) = self.search_own(&parts.ids, queries).await;
        wanting(&self.locate_all(&parts, queries, &suggested)).read_ahead();
    }

    /// Locates the records that the queries name, and the groups of the `suggested` leaves.
    fn locate_all<'a>(
        &'a self,
        parts: &'a PartTable,
        queries: &'a [Query],
        suggested: &[Suggestion],
    ) -> Vec<Located<'a>> {
        let mut located = Vec::with_capacity(suggested.len() + queries.len() / 8);
        let mut suggested = suggested.iter().peekable();
        for (place, query) in queries.iter().enumerate() {
            let leaves: &[LeafIndex] = match query.wanted {
                Wanted::Record(_) => &[LeafIndex(0)],
                Wanted::Key(..) => suggested.next_if(|it| it.0 == place).map_or(&[], |it| &it.1),
            };
            for &leaf in leaves {
                let layout = &self.layouts[query.tree.at()];
                let first = query.first_record(layout.kind, leaf);
                let part = parts.get(layout.locate(first).part);
                if let Some(part) = part.filter(|part| part.id != PartId::TOP) {
                    located.push(Located { place, query, layout, part, leaf, first });
                }
            }
        }
        located
    }

    /// The ones among the `held` parts that were searched, and what that suggests, in the order of
    /// the queries. There are none of either if an index is damaged.
    async fn search_own(&self, held: &PartSet, queries: &[Query]) -> (PartSet, Vec<Suggestion>) {
        let covered = self.indexed_among(held);
        let snapshot = |slot: &ArcSwapOption<Index>| Some(slot.load().as_ref()?.keys.snapshot());
        let indexes: SmallVec<[_; 8]> = self.indexes.iter().map(snapshot).collect();
        let key_at = |place: usize| match &queries[place] {
            Query { tree, wanted: Wanted::Key(search, key), .. } => {
                Some((indexes[tree.at()].as_ref()?, *search, key))
            }
            _ => None,
        };
        let mut screened = Vec::with_capacity(queries.len());
        screened.extend(queries.iter().enumerate().filter_map(|(place, query)| {
            let (index, search, key) = key_at(place)?;
            Some((place, index.screen(search, key, has_reach(&self.layouts[query.tree.at()]))))
        }));
        let keys = screened.len();
        screened.retain(|(_, screening)| screening.passes());
        let asked = screened.iter().map(|it| key_at(it.0).expect("only keys were screened"));
        match IndexSnapshot::candidates(asked).await {
            Ok(candidates) => {
                let leaves: usize = candidates.iter().map(|found| found.len()).sum();
                self.keys_searched.fetch_add(keys as u64, Ordering::Relaxed);
                self.keys_filtered.fetch_add((keys - screened.len()) as u64, Ordering::Relaxed);
                self.leaves_suggested.fetch_add(leaves as u64, Ordering::Relaxed);
                let suggested = screened.iter().map(|it| it.0).zip(candidates).collect();
                // Merges drop the entries of a part that has left meanwhile.
                (self.indexed_among(&covered), suggested)
            }
            Err((nth, error)) => {
                self.damaged_keys(queries[screened[nth].0].tree, error);
                Default::default()
            }
        }
    }

    /// Appends its records, unless the leaf shows that it is not the one searched for.
    fn copy_hit<'a>(
        &self,
        located: &Located<'a>,
        batch: &mut RecordBatch<'a>,
        records: &mut Vec<u8>,
    ) -> Option<Hit> {
        let Located { place, query, layout, part, leaf, first } = *located;
        let (start, mut is_proof) = (records.len(), false);
        for record in located.records() {
            let end = records.len() + record.bytes(layout.kind);
            let copy = |found: &[u8]| records.extend_from_slice(found);
            batch.with_record(part, layout, record, layout.locate(record), copy);
            records.resize(end, 0);
            if record != first {
                continue;
            }
            let bytes = &records[start..];
            let sound = match (query.wanted, first) {
                (Wanted::Key(search, key), Record::Group(group)) => {
                    Group::decode(layout.kind, group, bytes).map(|it| Some((search, key, it)))
                }
                _ => first.check(layout.kind, bytes).map(|()| None),
            };
            // A group that is torn, or older than the index, decides nothing. The asker's layers
            // will.
            match sound {
                Ok(Some((search, key, group))) if !group.leaf(leaf.0).is_empty() => {
                    let found = group.leaf(leaf.0);
                    is_proof = search == Search::Low && found.is_low_leaf_of(&key);
                    if !is_proof && found.key != key {
                        records.truncate(start);
                        return None;
                    }
                }
                Ok(_) => {}
                Err(_) if !first.is_stored(layout.kind, part.size(layout.tree)) => {}
                Err(error) => drop(self.damaged_record(layout.tree, first, error)),
            }
        }
        let bytes = start as u32..records.len() as u32;
        Some(Hit { query: place as u32, leaf, is_proof, bytes })
    }
}

fn wanting<'a>(located: &[Located<'a>]) -> RecordBatch<'a> {
    let mut batch = RecordBatch::default();
    for it in located {
        for record in it.records() {
            batch.want(it.part, it.layout, record, it.layout.locate(record));
        }
    }
    batch
}
