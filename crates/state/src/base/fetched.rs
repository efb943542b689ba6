//! What holders have sent, for as long as a request or a trail has a use for it.
//!
//! Reads find it by position or by key, so the code above the base passes nothing down. Each
//! entry counts the [`Retained`] handles that keep it, and nothing is kept on the chance of a
//! later use. A request asks the holders whether its records are here or not, and finds only its
//! own client's searches. So its timing says nothing of what other clients have fetched.

mod stripe;

use super::Record;
use super::layout::{Layout, STRIPE_LEVEL};
use super::query::{Query, Wanted};
use crate::keys::{Candidates, Search};
use crate::record::group_level;
use forkwood_sched as sched;
use forkwood_trees::{BlockNumber, Field, LeafIndex, TreeId};
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::SmallVec;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::Arc;
use stripe::Stripe;

const SHARDS: usize = 64;
/// Keeps each hold of a lock to a few microseconds.
const PLACES_PER_HOLD: usize = 32;
/// What an entry takes besides its records.
const ENTRY_BYTES: u64 = 96;

/// The outcome of a round.
pub struct Answers {
    /// By query, whether `found` has all that the base has for it.
    pub settled: Vec<bool>,
    pub found: Vec<Found>,
    /// The oldest fold that an answer may be as of.
    pub folded: BlockNumber,
}

/// The unchecked records of one hit.
pub struct Found {
    pub query: usize,
    pub leaf: LeafIndex,
    /// The last fold that its holder had finished.
    pub folded: BlockNumber,
    pub records: Box<[u8]>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct SearchId {
    /// Of all but `with_path`. Clients choose the keys, so it is made with a secret.
    hash: u64,
    tree: TreeId,
    search: Search,
    key: Field,
    /// Whether its leaves came with their paths.
    with_path: bool,
    client: usize,
}

impl Hash for SearchId {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.hash ^ u64::from(self.with_path));
    }
}

/// A list with an entry for each query of a round, of which a small request has few.
type Few<T> = SmallVec<[T; 8]>;

pub(crate) struct Fetched {
    shards: Box<[Mutex<Shard>]>,
    secret: RandomState,
}

#[derive(Default)]
#[repr(align(128))]
struct Shard {
    stripes: FxHashMap<(TreeId, u64), Stripe>,
    searches: FxHashMap<SearchId, FetchedSearch>,
}

#[derive(Default)]
struct FetchedSearch {
    candidates: Candidates,
    folded: BlockNumber,
    handles: u32,
}

/// Keeps some of what was fetched until it is dropped. The default keeps nothing.
#[derive(Default)]
pub struct Retained {
    fetched: Option<Arc<Fetched>>,
    /// The groups that are kept, each by tree, stripe and position.
    groups: Vec<(TreeId, u64, u64)>,
    searches: Vec<SearchId>,
    bytes: u64,
}

impl Answers {
    /// By query, the leaves that were suggested. One that proves a low leaf comes first.
    pub(crate) fn candidates(&self) -> Vec<Candidates> {
        let mut all = vec![Candidates::new(); self.settled.len()];
        // Nothing is taken for a query after its proof.
        for found in self.found.iter().rev() {
            if !all[found.query].contains(&found.leaf) {
                all[found.query].push(found.leaf);
            }
        }
        all
    }

    /// Adds the answers of a later round, whose queries are at these `places` among this one's.
    pub fn join(&mut self, later: Self, places: &[usize]) {
        places.iter().zip(later.settled).for_each(|(&place, it)| self.settled[place] = it);
        self.found
            .extend(later.found.into_iter().map(|it| Found { query: places[it.query], ..it }));
        self.folded = self.folded.min(later.folded);
    }

    /// The answers to each `size` of the queries in turn.
    pub fn into_chunks(self, size: usize) -> Vec<Self> {
        let Self { settled, found, folded } = self;
        let blank = |settled: &[bool]| Self { settled: settled.into(), found: Vec::new(), folded };
        let mut chunks = Vec::from_iter(settled.chunks(size).map(blank));
        for found in found {
            chunks[found.query / size].found.push(Found { query: found.query % size, ..found });
        }
        chunks
    }
}

impl Default for Fetched {
    fn default() -> Self {
        Self { shards: (0..SHARDS).map(|_| Mutex::default()).collect(), secret: RandomState::new() }
    }
}

fn stripe_of(layout: &Layout, group: u64) -> u64 {
    group >> (STRIPE_LEVEL - group_level(layout.kind))
}

fn shard_of(key: impl Hash) -> usize {
    (FxBuildHasher.hash_one(key) >> 32) as usize % SHARDS
}

impl Fetched {
    /// Visits each place of a list under the lock of its shard, given those `shards`. Taking a lock
    /// waits for all earlier reads, so only those under one hold miss the cache together.
    fn by_shard(
        &self,
        shards: impl Iterator<Item = usize>,
        mut visit: impl FnMut(&mut Shard, usize),
    ) {
        let mut order =
            Few::from_iter(shards.zip(0..).map(|(shard, at)| (shard as u64) << 32 | at));
        order.sort_unstable();
        let shards = order.chunk_by(|a, b| a >> 32 == b >> 32);
        for together in shards.flat_map(|places| places.chunks(PLACES_PER_HOLD)) {
            let shard = &mut self.shards[(together[0] >> 32) as usize].lock();
            together.iter().for_each(|&place| visit(shard, place as u32 as usize));
        }
    }

    /// Those of the current client's `queries` that are searches, with their places.
    fn searches_in(
        &self,
        queries: impl Iterator<Item = Query>,
    ) -> impl Iterator<Item = (usize, SearchId)> {
        let client = sched::current_client_id();
        queries.enumerate().filter_map(move |(place, Query { tree, wanted, with_path })| {
            let Wanted::Key(search, key) = wanted else { return None };
            let mut hasher = self.secret.build_hasher();
            hasher.write(key.as_bytes());
            (client, tree, search).hash(&mut hasher);
            Some((place, SearchId { hash: hasher.finish(), tree, search, key, with_path, client }))
        })
    }

    /// Keeps the answers to `queries` for as long as `retained` lives.
    pub fn keep(
        self: &Arc<Self>,
        layouts: &[Layout],
        queries: &[Query],
        answers: Answers,
        retained: &mut Retained,
    ) {
        retained.fetched.get_or_insert_with(|| self.clone());
        let mut candidates = answers.candidates();
        let Answers { settled, mut found, folded } = answers;
        let searches = self.searches_in(queries.iter().copied());
        let searches = Few::from_iter(searches.filter(|(place, _)| settled[*place]));
        self.by_shard(searches.iter().map(|(_, id)| shard_of(id.hash)), |shard, at| {
            let (place, id) = searches[at];
            let kept = shard.searches.entry(id).or_default();
            let candidates = std::mem::take(&mut candidates[place]);
            *kept = FetchedSearch { candidates, folded, handles: kept.handles + 1 };
        });
        retained.searches.extend(searches.iter().map(|(_, id)| id));

        let groups = found.iter_mut().filter_map(|found| {
            let query = &queries[found.query];
            let layout = &layouts[query.tree.at()];
            let Record::Group(position) = query.first_record(layout.kind, found.leaf) else {
                return None;
            };
            Some(((layout.tree, stripe_of(layout, position)), position, found))
        });
        let mut groups = Few::from_iter(groups);
        let shards = Few::from_iter(groups.iter().map(|(stripe, ..)| shard_of(stripe)));
        retained.groups.reserve(groups.len());
        self.by_shard(shards.into_iter(), |shard, at| {
            let (stripe, position, Found { folded, records, .. }) = &mut groups[at];
            retained.add_group(*stripe, *position, records.len());
            shard.stripes.entry(*stripe).or_default().add(
                *position,
                *folded,
                std::mem::take(records),
            );
        });
    }

    /// Keeps those of the groups that are here for as long as the result lives.
    pub fn retain(
        self: &Arc<Self>,
        layout: &Layout,
        groups: impl Iterator<Item = u64>,
    ) -> Retained {
        let mut retained = Retained::default();
        retained.fetched = Some(self.clone());
        let groups = Few::from_iter(groups.map(|at| ((layout.tree, stripe_of(layout, at)), at)));
        self.by_shard(groups.iter().map(|(stripe, _)| shard_of(stripe)), |shard, at| {
            let (stripe, position) = groups[at];
            if let Some(bytes) = shard.stripes.get_mut(&stripe).and_then(|it| it.retain(position)) {
                retained.add_group(stripe, position, bytes);
            }
        });
        retained
    }

    /// What the current client has fetched for each of the queries that is a search. An answer stays
    /// usable for as long as this server has every layer after its holders' fold.
    pub fn candidates(
        &self,
        queries: impl Iterator<Item = Query>,
        own_folded: BlockNumber,
    ) -> Vec<Option<Candidates>> {
        let mut count = 0;
        let searches = Few::from_iter(self.searches_in(queries.inspect(|_| count += 1)));
        let mut all = vec![None; count];
        self.by_shard(searches.iter().map(|(_, id)| shard_of(id.hash)), |shard, at| {
            let (place, id) = &searches[at];
            // A proof's search is fetched with its path, and then looked up by itself.
            let with_path = || shard.searches.get(&SearchId { with_path: true, ..*id });
            let found = shard.searches.get(id).or_else(with_path);
            all[*place] =
                found.filter(|it| it.folded >= own_folded).map(|it| it.candidates.clone());
        });
        all
    }

    /// Shows `read` the unchecked bytes of each wanted record below the top, with its tag, or `None`
    /// if no usable group or path has it. Records of one path are found together if they come
    /// together, the lowest first.
    pub fn with_records<T>(
        &self,
        layouts: &[Layout],
        wants: impl Iterator<Item = (T, TreeId, Record)>,
        own_folded: BlockNumber,
        mut read: impl FnMut(T, Option<&[u8]>),
    ) {
        let stripe_of = |&(_, tree, record): &(T, TreeId, Record)| {
            (tree, record.subtree(layouts[tree.at()].kind).first_leaf() >> STRIPE_LEVEL)
        };
        let mut wants = wants.peekable();
        while let Some(id) = wants.peek().map(stripe_of) {
            let (shard, kind) = (self.shards[shard_of(id)].lock(), layouts[id.0.at()].kind);
            let mut finder = shard.stripes.get(&id).map(|it| it.finder(kind, own_folded));
            while let Some((tag, _, record)) = wants.next_if(|want| stripe_of(want) == id) {
                read(tag, finder.as_mut().and_then(|finder| finder.find(record)));
            }
        }
    }
}

impl Retained {
    /// About how much memory this handle keeps alive.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    fn add_group(&mut self, (tree, stripe): (TreeId, u64), position: u64, bytes: usize) {
        self.groups.push((tree, stripe, position));
        self.bytes += ENTRY_BYTES + bytes as u64;
    }
}

impl Drop for Retained {
    fn drop(&mut self) {
        let Some(fetched) = &self.fetched else { return };
        fetched.by_shard(self.searches.iter().map(|id| shard_of(id.hash)), |shard, at| {
            let Entry::Occupied(mut search) = shard.searches.entry(self.searches[at]) else {
                unreachable!("a search stays while a handle keeps it")
            };
            search.get_mut().handles -= 1;
            if search.get().handles == 0 {
                search.remove();
            }
        });
        let shards = self.groups.iter().map(|&(tree, stripe, _)| shard_of((tree, stripe)));
        fetched.by_shard(shards, |shard, at| {
            let (tree, stripe, position) = self.groups[at];
            let Entry::Occupied(mut entry) = shard.stripes.entry((tree, stripe)) else {
                unreachable!("a stripe stays while it has a group")
            };
            entry.get_mut().release(position);
            if entry.get().is_empty() {
                entry.remove();
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base::{layout::stripe_records, query::path_records};
    use forkwood_trees::TreeKind;

    #[test]
    fn a_path_gives_its_own_records_until_this_server_folds_past_it_or_its_last_handle_goes() {
        for kind in [TreeKind::AppendOnly, TreeKind::IndexedMap] {
            let (tree, folded) = (TreeId(0), BlockNumber(5));
            let layout = Layout { tree, kind, cut: crate::base::Cut::Strided(4) };
            let named = |record: Record| {
                let mut bytes =
                    format!("{:?}", bytes::Bytes::from(postcard::to_stdvec(&record).unwrap()))
                        .into_bytes();
                bytes.resize(record.bytes(kind), 0);
                bytes
            };
            let fetched = Arc::new(Fetched::default());
            let groups = [201, 7, 6, 100];
            let queries = groups
                .map(|at| Query { with_path: true, ..Query::record(tree, Record::Group(at)) });
            let found = groups.iter().enumerate().map(|(query, &at)| {
                let records = path_records(kind, at).flat_map(named).collect();
                Found { query, leaf: LeafIndex(0), folded, records }
            });
            let answers = Answers { settled: vec![true; 4], found: found.collect(), folded };
            let mut all = Retained::default();
            fetched.keep(&[layout], &queries, answers, &mut all);
            let check = |groups: &[u64]| {
                let records = || (0..2).flat_map(|stripe| stripe_records(kind, stripe, 1 << 20));
                for own in [5, 6] {
                    let wants = records().map(|record| (record, tree, record));
                    let mut seen = 0;
                    fetched.with_records(&[layout], wants, BlockNumber(own), |record, got| {
                        let has = |&at: &u64| path_records(kind, at).any(|it| it == record);
                        let expected = (own == 5 && groups.iter().any(has)).then(|| named(record));
                        assert_eq!(got, expected.as_deref(), "{record:?}");
                        seen += 1;
                    });
                    assert_eq!(seen, records().count());
                }
            };
            check(&groups);
            let some = fetched.retain(&layout, [7, 8, 201].into_iter());
            drop(all);
            check(&[7, 201]);
            drop(some);
            assert!(fetched.shards.iter().all(|shard| shard.lock().stripes.is_empty()));
        }
    }
}
