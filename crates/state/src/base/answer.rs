//! How a holder answers a list of queries.
//!
//! A holder sleeps between any two messages, so all that a message touches is cold. Each step is
//! therefore taken for all the queries at once, and for no tree that they do not name.

use super::held::PartTable;
use super::index::has_reach;
use super::layout::Layout;
use super::parts::PartSet;
use super::query::{Hit, Query, Reply, Wanted};
use super::records::RecordBatch;
use super::{Folding, HeldParts, PartId, Record, part::Part};
use crate::keys::{Candidates, IndexSnapshot, Search};
use crate::record::Group;
use forkwood_trees::{BlockNumber, Code, LeafIndex, MAX_TREE_SIZE, Result, TreeId};
use smallvec::SmallVec;
use std::sync::atomic::{Ordering, fence};
use std::time::Instant;

/// Room for the rest of a reply, which is encoded behind its records: this much, and for each hit.
const REST_BYTES: [usize; 2] = [192, 24];

/// What the key indexes say of some queries.
#[derive(Default)]
struct Searched {
    /// The parts that were searched. There are none if an index is damaged.
    parts: PartSet,
    /// The newest block that one of the indexes had.
    block: BlockNumber,
    /// The places of the queries whose keys have passed the filters.
    places: Vec<usize>,
    /// For each of those, the leaves that may answer it.
    candidates: Vec<Candidates>,
}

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
    /// The group whose path follows the first record.
    fn path(&self) -> Option<u64> {
        match self.first {
            Record::Group(group) if self.query.with_path => Some(group),
            _ => None,
        }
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
        forkwood_sched::note_message(began);
        let parts = self.parts.load_full();
        let here = || parts.entries().filter(|(id, _)| *id != PartId::TOP);
        let folded = here().map(|(_, part)| part.folded_at_least()).min().unwrap_or_default();
        let searched = self.search_own(&parts.ids, queries).await;
        let located = self.locate_all(&parts, queries, &searched);
        let mut batch = wanting(&located);
        batch.wait().await?;
        let room = located.iter().map(|it| it.query.hit_bytes(it.layout.kind) + REST_BYTES[1]);
        let mut records = Vec::with_capacity(REST_BYTES[0] + room.sum::<usize>());
        let mut hits = Vec::with_capacity(located.len());
        hits.extend(located.iter().filter_map(|it| self.copy_hit(it, &mut batch, &mut records)));

        // The samples of `started` must not be taken ahead of the reads above.
        fence(Ordering::Acquire);
        let newest = here().max_by_key(|(_, part)| part.started_at_least());
        let newest = newest.map(|(_, part)| part.started());
        let state = newest.and_then(|(block, state)| Some((block, state?)));
        if state.is_none() && here().any(|(id, _)| id.extent().is_some()) {
            return Err(Code::Unavailable.because("this holder has yet to save whose block it has"));
        }
        let started = newest.map_or(searched.block, |(block, _)| block.max(searched.block));
        Ok(Reply {
            folding: Folding { folded, started },
            state,
            searched: searched.parts,
            hits,
            records: records.into(),
            took: began.elapsed(),
        })
    }

    /// Sends the disk the reads that valid `queries` will need, and does not wait for them.
    pub async fn read_ahead(&self, queries: &[Query]) {
        let parts = self.parts.load_full();
        let searched = self.search_own(&parts.ids, queries).await;
        wanting(&self.locate_all(&parts, queries, &searched)).read_ahead();
    }

    /// Locates the records that the queries name, and the groups of the leaves that were suggested.
    fn locate_all<'a>(
        &'a self,
        parts: &'a PartTable,
        queries: &'a [Query],
        searched: &Searched,
    ) -> Vec<Located<'a>> {
        let mut located = Vec::with_capacity(searched.places.len() + queries.len() / 8);
        let mut suggested = searched.places.iter().zip(&searched.candidates).peekable();
        for (place, query) in queries.iter().enumerate() {
            let leaves: &[LeafIndex] = match query.wanted {
                Wanted::Record(_) => &[LeafIndex(0)],
                Wanted::Key(..) => suggested.next_if(|it| *it.0 == place).map_or(&[], |it| it.1),
            };
            for &leaf in leaves {
                let layout = &self.layouts[query.tree.at()];
                let first = query.first_record(layout.kind, leaf);
                let id = layout.locate(first).part;
                if let Some(part) = parts.get(id).filter(|_| id != PartId::TOP) {
                    located.push(Located { place, query, layout, part, leaf, first });
                }
            }
        }
        located
    }

    /// Searches the `held` parts.
    async fn search_own(&self, held: &PartSet, queries: &[Query]) -> Searched {
        let key_at = |place: usize| match &queries[place] {
            Query { tree, wanted: Wanted::Key(search, key), .. } => Some((*tree, *search, key)),
            _ => None,
        };
        let trees: u32 = (0..queries.len()).filter_map(key_at).fold(0, |all, it| all | 1 << it.0.0);
        if trees == 0 {
            return Searched::default();
        }
        let is_asked = |tree: TreeId| trees >> tree.0 & 1 == 1;
        let covered = self.indexed_in(&held.of_trees(is_asked), is_asked);
        let snapshot = |it: &Layout| match is_asked(it.tree) {
            true => Some(self.indexes[it.tree.at()].load().as_ref()?.keys.snapshot()),
            false => None,
        };
        let indexes: SmallVec<[_; 8]> = self.layouts.iter().map(snapshot).collect();
        let mut screened = Vec::with_capacity(queries.len());
        screened.extend((0..queries.len()).filter_map(|place| {
            let (tree, search, key) = key_at(place)?;
            let with_gaps = has_reach(&self.layouts[tree.at()]);
            Some((place, indexes[tree.at()].as_ref()?.screen(search, key, with_gaps)))
        }));
        let keys = screened.len();
        let places = Vec::from_iter(screened.into_iter().filter(|it| it.1.passes()).map(|it| it.0));
        let asked = places.iter().map(|&place| {
            let (tree, search, key) = key_at(place).expect("only keys were screened");
            (indexes[tree.at()].as_ref().expect("and only those with an index"), search, key)
        });
        match IndexSnapshot::candidates(asked).await {
            Ok(candidates) => {
                let leaves: usize = candidates.iter().map(|found| found.len()).sum();
                self.keys_searched.fetch_add(keys as u64, Ordering::Relaxed);
                self.keys_filtered.fetch_add((keys - places.len()) as u64, Ordering::Relaxed);
                self.leaves_suggested.fetch_add(leaves as u64, Ordering::Relaxed);
                let block = indexes.iter().flatten().map(IndexSnapshot::block).max();
                // Merges drop the entries of a part that has left meanwhile.
                let parts = self.indexed_in(&covered, is_asked);
                Searched { parts, block: block.unwrap_or_default(), places, candidates }
            }
            Err((nth, error)) => {
                self.damaged_keys(queries[places[nth]].tree, error);
                Searched::default()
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
        records.resize(start + query.hit_bytes(layout.kind), 0);
        let (bytes, path) = records[start..].split_at_mut(first.bytes(layout.kind));
        batch.copy_record(part, layout, first, layout.locate(first), bytes);
        let sound = match (query.wanted, first) {
            (Wanted::Key(search, key), Record::Group(group)) => {
                Group::decode(layout.kind, group, bytes).map(|it| Some((search, key, it)))
            }
            _ => first.check(layout.kind, bytes).map(|()| None),
        };
        // A group that is torn, or older than the index, decides nothing. The asker's layers will.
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
        if let Some(group) = located.path() {
            batch.copy_path(part, layout, group, path);
        }
        let bytes = start as u32..records.len() as u32;
        Some(Hit { query: place as u32, leaf, is_proof, bytes })
    }
}

fn wanting<'a>(located: &[Located<'a>]) -> RecordBatch<'a> {
    let mut batch = RecordBatch::default();
    for it in located {
        batch.want(it.part, it.layout, it.first, it.layout.locate(it.first));
        if let Some(group) = it.path() {
            batch.want_path(it.part, it.layout, group);
        }
    }
    batch
}
