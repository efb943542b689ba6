//! How a holder answers a list of queries.
//!
//! A holder sleeps between any two messages, so all that a message touches is cold. Each step is
//! therefore taken for all the queries at once, and for no tree that they do not name.

use super::held::PartTable;
use super::index::has_reach;
use super::layout::Layout;
use super::parts::PartSet;
use super::query::{Asked, Hit, Query, Reply, Wanted};
use super::records::RecordBatch;
use super::{Folding, HeldParts, PartId, Record, part::Part};
use crate::keys::{Candidates, IndexSnapshot, Screening, Search};
use crate::record::Group;
use forkwood_trees::{BlockNumber, Code, LeafIndex, MAX_TREE_SIZE, Result, TreeId};
use smallvec::SmallVec;
use std::sync::atomic::{Ordering, fence};
use std::time::Instant;

/// Room for the rest of a reply, which is encoded behind its records: this much, and for each hit.
const REST_BYTES: [usize; 2] = [192, 24];
/// Keys whose filters' cache misses are allowed to overlap.
const SCREENED_AT_ONCE: usize = 32;

/// What the key indexes say of some queries.
#[derive(Default)]
struct Searched {
    /// The parts that were searched. There are none if an index is damaged.
    parts: PartSet,
    /// The newest block that one of the indexes had.
    block: BlockNumber,
    /// The queries for records, and those whose keys have passed the filters, with their places.
    queries: Vec<(usize, Query)>,
    /// For each of those keys, the leaves that may answer it. It is empty if an index is damaged.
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
    pub async fn answer(&self, queries: &[Asked<'_>]) -> Result<Reply> {
        for asked in queries {
            let (Asked::One(Query { tree, .. }) | Asked::Lows { tree, .. }) = *asked;
            let kind = self.layout(tree)?.kind;
            if let Asked::One(Query { wanted: Wanted::Record(record), .. }) = asked
                && !record.is_stored(kind, MAX_TREE_SIZE)
            {
                return Err(Code::InvalidArgument.because("a query for a record that no tree has"));
            }
        }
        let began = Instant::now();
        forkwood_sched::note_message(began);
        let parts = self.parts.load_full();
        let here = || parts.entries().filter(|(id, _)| *id != PartId::TOP);
        let folded = here().map(|(_, part)| part.folded_at_least()).min().unwrap_or_default();
        let searched = self.search_own(&parts.ids, queries).await;
        let located = self.locate_all(&parts, &searched);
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
        let queries = Vec::from_iter(queries.iter().copied().map(Asked::One));
        let searched = self.search_own(&parts.ids, &queries).await;
        wanting(&self.locate_all(&parts, &searched)).read_ahead();
    }

    /// Locates the records that the queries name, and the groups of the leaves that were suggested.
    fn locate_all<'a>(&'a self, parts: &'a PartTable, searched: &'a Searched) -> Vec<Located<'a>> {
        let mut located = Vec::with_capacity(searched.queries.len());
        let mut suggested = searched.candidates.iter();
        for &(place, ref query) in &searched.queries {
            let leaves: &[LeafIndex] = match query.wanted {
                Wanted::Record(_) => &[LeafIndex(0)],
                Wanted::Key(..) => suggested.next().map_or(&[], |it| it),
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
    async fn search_own(&self, held: &PartSet, asked: &[Asked<'_>]) -> Searched {
        let tree_of_key = |asked: &Asked| match *asked {
            Asked::One(Query { wanted: Wanted::Record(_), .. }) => 0,
            Asked::One(Query { tree, .. }) | Asked::Lows { tree, .. } => 1 << tree.0,
        };
        let trees: u32 = asked.iter().map(tree_of_key).fold(0, |all, tree| all | tree);
        let is_asked = |tree: TreeId| trees >> tree.0 & 1 == 1;
        let covered = self.indexed_in(&held.of_trees(is_asked), is_asked);
        let snapshot = |it: &Layout| match is_asked(it.tree) {
            true => Some(self.indexes[it.tree.at()].load().as_ref()?.keys.snapshot()),
            false => None,
        };
        let indexes: SmallVec<[_; 8]> = self.layouts.iter().map(snapshot).collect();
        let (queries, keys) = self.screen(asked, &indexes);
        let passed = || {
            queries.iter().filter_map(|(_, query)| match &query.wanted {
                Wanted::Key(search, key) => Some((query.tree, *search, key)),
                Wanted::Record(_) => None,
            })
        };
        let with_index = |(tree, search, key): (TreeId, _, _)| {
            (indexes[tree.at()].as_ref().expect("only keys with an index pass"), search, key)
        };
        let searches = Vec::from_iter(passed().map(with_index));
        match IndexSnapshot::candidates(searches.into_iter()).await {
            Ok(candidates) => {
                let leaves: usize = candidates.iter().map(|found| found.len()).sum();
                self.keys_searched.fetch_add(keys as u64, Ordering::Relaxed);
                self.keys_filtered.fetch_add((keys - candidates.len()) as u64, Ordering::Relaxed);
                self.leaves_suggested.fetch_add(leaves as u64, Ordering::Relaxed);
                let block = indexes.iter().flatten().map(IndexSnapshot::block).max();
                // Merges drop the entries of a part that has left meanwhile.
                let parts = self.indexed_in(&covered, is_asked);
                Searched { parts, block: block.unwrap_or_default(), queries, candidates }
            }
            Err((nth, error)) => {
                let (tree, ..) = passed().nth(nth).expect("the error is of one of them");
                self.damaged_keys(tree, error);
                Searched { queries, ..Searched::default() }
            }
        }
    }

    /// Drops the keys for which the `indexes` have nothing. Returns the other queries with their
    /// places, and how many keys had an index.
    fn screen(
        &self,
        asked: &[Asked],
        indexes: &[Option<IndexSnapshot>],
    ) -> (Vec<(usize, Query)>, usize) {
        let (mut kept, mut place, mut screened) = (Vec::with_capacity(asked.len()), 0, 0);
        let index_of = |tree: TreeId| {
            Some((indexes[tree.at()].as_ref()?, has_reach(&self.layouts[tree.at()])))
        };
        let mut cells = SmallVec::<[_; SCREENED_AT_ONCE]>::new();
        let both_single = |a: &Asked, b: &Asked| matches!((a, b), (Asked::One(_), Asked::One(_)));
        for run in asked.chunk_by(both_single).flat_map(|run| run.chunks(SCREENED_AT_ONCE)) {
            if let [Asked::Lows { tree, with_path, keys }] = *run {
                let firsts = (0..keys.count()).step_by(SCREENED_AT_ONCE);
                for (first, (index, with_gaps)) in firsts.zip(index_of(tree).into_iter().cycle()) {
                    let some = first..keys.count().min(first + SCREENED_AT_ONCE);
                    screened += some.len();
                    cells.extend(
                        some.map(|at| (at, index.screen(Search::Low, &keys.get(at), with_gaps))),
                    );
                    kept.extend(cells.drain(..).filter(|it| it.1.passes()).map(|(at, _)| {
                        (
                            place + at,
                            Query { with_path, ..Query::key(tree, Search::Low, keys.get(at)) },
                        )
                    }));
                }
                place += keys.count();
                continue;
            }
            let single = |at: usize| match run[at] {
                Asked::One(query) => query,
                Asked::Lows { .. } => unreachable!("those make runs of their own"),
            };
            cells.extend((0..run.len()).filter_map(|at| match single(at) {
                Query { wanted: Wanted::Record(_), .. } => Some((at, Screening::PASSED)),
                Query { tree, wanted: Wanted::Key(search, key), .. } => {
                    let (index, with_gaps) = index_of(tree)?;
                    screened += 1;
                    Some((at, index.screen(search, &key, with_gaps)))
                }
            }));
            kept.extend(
                cells.drain(..).filter(|it| it.1.passes()).map(|(at, _)| (place + at, single(at))),
            );
            place += run.len();
        }
        (kept, screened)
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
