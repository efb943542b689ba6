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
use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;
use stripe::Stripe;

const SHARDS: usize = 64;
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

/// A search: its tree, its kind, its key, whether its leaves came with their paths, and its client.
type SearchId = (TreeId, Search, Field, bool, usize);

pub(crate) struct Fetched {
    shards: Box<[Mutex<Shard>]>,
}

#[derive(Default)]
#[repr(align(128))]
struct Shard {
    stripes: FxHashMap<(TreeId, u64), Stripe>,
    /// Clients choose the keys, so these are hashed with a secret.
    searches: HashMap<SearchId, FetchedSearch>,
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
        Self { shards: (0..SHARDS).map(|_| Mutex::default()).collect() }
    }
}

fn stripe_of(layout: &Layout, group: u64) -> u64 {
    group >> (STRIPE_LEVEL - group_level(layout.kind))
}

impl Fetched {
    fn shard(&self, key: impl Hash) -> &Mutex<Shard> {
        &self.shards[(FxBuildHasher.hash_one(key) >> 32) as usize % SHARDS]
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
        retained.searches.reserve(queries.len());
        retained.groups.reserve(answers.found.len());
        let (folded, client) = (answers.folded, sched::current_client_id());
        let searches = queries.iter().zip(answers.candidates()).zip(&answers.settled);
        for ((query, candidates), _) in searches.filter(|(_, settled)| **settled) {
            let Wanted::Key(search, key) = query.wanted else { continue };
            let id = (query.tree, search, key, query.with_path, client);
            let mut shard = self.shard(key).lock();
            let kept = shard.searches.entry(id).or_default();
            *kept = FetchedSearch { candidates, folded, handles: kept.handles + 1 };
            retained.searches.push(id);
        }
        for Found { query, leaf, folded, records } in answers.found {
            let layout = &layouts[queries[query].tree.at()];
            let Record::Group(position) = queries[query].first_record(layout.kind, leaf) else {
                continue;
            };
            let stripe = (layout.tree, stripe_of(layout, position));
            retained.add_group(stripe, position, records.len());
            let mut shard = self.shard(stripe).lock();
            shard.stripes.entry(stripe).or_default().add(position, folded, records);
        }
    }

    /// Keeps those of the groups that are here for as long as the result lives.
    pub fn retain(
        self: &Arc<Self>,
        layout: &Layout,
        groups: impl Iterator<Item = u64>,
    ) -> Retained {
        let mut retained = Retained::default();
        retained.fetched = Some(self.clone());
        for position in groups {
            let stripe = (layout.tree, stripe_of(layout, position));
            let mut shard = self.shard(stripe).lock();
            if let Some(bytes) = shard.stripes.get_mut(&stripe).and_then(|it| it.retain(position)) {
                retained.add_group(stripe, position, bytes);
            }
        }
        retained
    }

    /// An answer stays usable for as long as this server has every layer after its holders' fold.
    pub fn candidates(&self, query: &Query, own_folded: BlockNumber) -> Option<Candidates> {
        let Wanted::Key(search, key) = query.wanted else { return None };
        let id = |with_path| (query.tree, search, key, with_path, sched::current_client_id());
        let shard = self.shard(key).lock();
        // A proof's search is fetched with its path, and then looked up by itself.
        let with_path = || shard.searches.get(&id(true));
        let found = shard.searches.get(&id(query.with_path)).or_else(with_path)?;
        (found.folded >= own_folded).then(|| found.candidates.clone())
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
            let (shard, kind) = (self.shard(id).lock(), layouts[id.0.at()].kind);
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
        for &id in &self.searches {
            let mut shard = fetched.shard(id.2).lock();
            let Entry::Occupied(mut search) = shard.searches.entry(id) else {
                unreachable!("a search stays while a handle keeps it")
            };
            search.get_mut().handles -= 1;
            if search.get().handles == 0 {
                search.remove();
            }
        }
        for &(tree, stripe, position) in &self.groups {
            let mut shard = fetched.shard((tree, stripe)).lock();
            let Entry::Occupied(mut entry) = shard.stripes.entry((tree, stripe)) else {
                unreachable!("a stripe stays while it has a group")
            };
            entry.get_mut().release(position);
            if entry.get().is_empty() {
                entry.remove();
            }
        }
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
