//! One list of queries on its way to the holders, and what their replies have settled so far.
//!
//! A record is settled by its holder. A low leaf is settled by the first leaf whose link proves
//! it, and otherwise, like a value of an append-only tree, once every part of its tree has been
//! searched.

use crate::message::{is_low, put_queries};
use forkwood_state::base::fetched::{Answers, Found};
use forkwood_state::base::layout::Layout;
use forkwood_state::base::parts::PartSet;
use forkwood_state::base::query::{Hit, Query, Reply, Wanted};
use forkwood_state::base::{Cut, Effort, Folding, manifest::Manifest};
use forkwood_state::record::{Group, group_bytes, group_level};
use forkwood_trees::{BlockNumber, Code, Error, Field, Result, ServerId, TreeId, TreeKind};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedSender;

pub(super) struct Round {
    /// In the order of their trees.
    pub queries: Vec<Query>,
    /// Whose request asks.
    pub client: usize,
    /// The place that each query has in the asker's list.
    asked_at: Vec<usize>,
    lists: SmallVec<[List; 4]>,
    encoded: Vec<u8>,
    /// See [`Holders::widening`](forkwood_state::base::Holders::widening).
    pub widening: usize,
    /// The trees whose searches for low leaves have [short keys](super::short_keys).
    short: Trees,
    cut: Cut,
    layouts: Arc<[Layout]>,
    /// The asker has every layer after `folded`, and all its views descend from `started`.
    own: Folding,
    effort: Effort,
    /// Gets what each reply but the last has settled.
    early: Option<UnboundedSender<Answers>>,
    is_open: AtomicBool,
    state: Mutex<State>,
    /// Notified when all is settled, or when a holder has failed.
    pub changed: Notify,
}

/// One tree's queries. The same bytes go to every holder of that tree, and to no other.
struct List {
    tree: TreeId,
    places: Range<usize>,
    /// In [`Round::encoded`].
    bytes: Range<usize>,
}

/// A bit for each tree.
#[derive(Clone, Copy, Default)]
pub(super) struct Trees(u16);

pub(super) const MAX_TREES: usize = u16::BITS as usize;

impl Trees {
    pub fn of(parts: &PartSet) -> Self {
        (0..MAX_TREES as u8).map(TreeId).filter(|&tree| parts.has_tree(tree)).collect()
    }

    pub fn contains(self, tree: TreeId) -> bool {
        tree.at() < MAX_TREES && self.0 >> tree.0 & 1 == 1
    }
}

impl FromIterator<TreeId> for Trees {
    fn from_iter<I: IntoIterator<Item = TreeId>>(trees: I) -> Self {
        Self(trees.into_iter().fold(0, |all, tree| all | 1 << tree.0))
    }
}

/// What one holder is asked.
#[derive(Default)]
pub(super) struct Errand {
    /// The parts that it is relied on for.
    pub parts: PartSet,
    /// The trees whose queries it gets. They are all that it has, so that no round asks it twice.
    pub trees: Trees,
}

struct State {
    /// By query.
    settled: Vec<bool>,
    /// By query, whether the asker has its answer already.
    is_reported: Vec<bool>,
    /// By tree.
    open_keys: [u32; MAX_TREES],
    /// The places of the queries for records that are not settled.
    open_records: Vec<usize>,
    unsearched: PartSet,
    found: Vec<Found>,
    /// The oldest fold among the replies that were used.
    folded: BlockNumber,
    /// Parts whose holder has replied without settling them.
    failed: PartSet,
    /// The other servers among those holders.
    failed_holders: Vec<ServerId>,
    /// Holders that have been asked and have not replied.
    awaited: usize,
    /// The last one, except that `BlockPruned` stays.
    failure: Option<Error>,
    /// How long the message with the last reply that was needed waited to leave, and how long
    /// its holder worked on it.
    times: [Duration; 2],
}

/// What the asker has to act on.
pub(super) struct Progress {
    /// The parts that can still settle something.
    pub needed: PartSet,
    /// The open parts that a holder has failed since the last call.
    pub failed: PartSet,
    /// The other servers that have failed since the last call.
    pub failed_holders: Vec<ServerId>,
    pub awaited: usize,
}

impl State {
    fn needed_for_keys(&self) -> PartSet {
        match self.open_keys == [0; MAX_TREES] {
            true => PartSet::default(),
            false => self.unsearched.of_trees(|tree| self.open_keys[tree.at()] > 0),
        }
    }
}

impl Round {
    /// `cut` is the holders', and `own` the manifest of the asker's top.
    pub fn new(
        asked: &[Query],
        layouts: Arc<[Layout]>,
        cut: Cut,
        own: &Manifest,
        effort: Effort,
    ) -> Self {
        let mut asked_at = Vec::from_iter(0..asked.len());
        asked_at.sort_by_key(|&at| asked[at].tree);
        let queries = Vec::from_iter(asked_at.iter().map(|&at| asked[at]));
        let (mut lists, mut end) = (SmallVec::new(), 0);
        let mut encoded = Vec::with_capacity(size_of_val(asked));
        for list in queries.chunk_by(|a, b| a.tree == b.tree) {
            let start = encoded.len();
            put_queries(list, false, &mut encoded);
            lists.push(List {
                tree: list[0].tree,
                places: end..end + list.len(),
                bytes: start..encoded.len(),
            });
            end += list.len();
        }
        let (mut open_keys, mut open_records) = ([0; MAX_TREES], Vec::new());
        for (place, query) in queries.iter().enumerate() {
            match query.wanted {
                Wanted::Record(_) => open_records.push(place),
                Wanted::Key(..) => open_keys[query.tree.at()] += 1,
            }
        }
        // The asker's layers have every leaf of a newer extent, so none is waited for. But the
        // answers then hold only for as long as it keeps those layers.
        let state = State {
            settled: vec![false; queries.len()],
            is_reported: vec![false; queries.len()],
            open_keys,
            open_records,
            unsearched: PartSet::with_leaves(cut, &own.sizes),
            found: Vec::with_capacity(queries.len()),
            folded: own.folding.folded,
            failed: PartSet::default(),
            failed_holders: Vec::new(),
            awaited: 0,
            failure: None,
            times: [Duration::ZERO; 2],
        };
        Self {
            queries,
            client: forkwood_sched::current_client_id(),
            asked_at,
            lists,
            encoded,
            widening: 1,
            short: Trees::default(),
            cut,
            layouts,
            own: own.folding,
            effort,
            early: None,
            is_open: AtomicBool::new(true),
            state: Mutex::new(state),
            changed: Notify::new(),
        }
    }

    /// A round that insists may be made again, so only a prefetch reports early.
    pub fn reporting_to(self, early: Option<UnboundedSender<Answers>>) -> Self {
        Self { early: early.filter(|_| self.effort == Effort::Prefetch), ..self }
    }

    /// For a wide copy, with short keys for the trees in `short`.
    pub fn widened(mut self, widening: usize, short: Trees) -> Self {
        self.encoded.clear();
        for List { tree, places, bytes } in &mut self.lists {
            bytes.start = self.encoded.len();
            put_queries(&self.queries[places.clone()], short.contains(*tree), &mut self.encoded);
            bytes.end = self.encoded.len();
        }
        Self { widening, short, ..self }
    }

    pub fn trees(&self) -> impl Iterator<Item = TreeId> {
        self.lists.iter().map(|list| list.tree)
    }

    fn is_short(&self, query: &Query) -> bool {
        self.short.contains(query.tree) && is_low(query)
    }

    /// The asker's places of the short keys that every holder has searched for, and none has proved.
    pub fn unproved(&self) -> Vec<usize> {
        if self.short.0 == 0 {
            return Vec::new();
        }
        let state = self.state.lock();
        let unsearched = Trees::of(&state.unsearched);
        let is_unproved = |&place: &usize| {
            let query = &self.queries[place];
            !state.settled[place] && self.is_short(query) && !unsearched.contains(query.tree)
        };
        (0..self.queries.len()).filter(is_unproved).map(|place| self.asked_at[place]).collect()
    }

    /// Whether a reply would still be of use.
    pub fn is_open(&self) -> bool {
        self.is_open.load(Relaxed)
    }

    pub fn close(&self) {
        self.is_open.store(false, Relaxed);
    }

    pub fn encoded(&self, trees: Trees) -> impl Iterator<Item = &[u8]> {
        self.lists_of(trees).map(|list| &self.encoded[list.bytes.clone()])
    }

    /// How many queries a holder of these trees gets.
    pub fn count(&self, trees: Trees) -> usize {
        self.lists_of(trees).map(|list| list.places.len()).sum()
    }

    fn lists_of(&self, trees: Trees) -> impl Iterator<Item = &List> {
        self.lists.iter().filter(move |list| trees.contains(list.tree))
    }

    /// Counts more replies as owed. Call it before the holders are asked.
    pub fn expect_replies(&self, count: usize) {
        self.state.lock().awaited += count;
    }

    pub fn progress(&self) -> Progress {
        let mut state = self.state.lock();
        let needed = self.needed(&state);
        let failed = std::mem::take(&mut state.failed).intersection(&needed);
        let failed_holders = std::mem::take(&mut state.failed_holders);
        Progress { needed, failed, failed_holders, awaited: state.awaited }
    }

    /// Takes the reply of a holder that was sent on `errand`.
    /// This round's queries start at `first_query` among those that it answers. Returns false if
    /// the holder has failed.
    pub fn deliver(
        &self,
        holder: ServerId,
        errand: &Errand,
        reply: Result<&Reply, &Error>,
        first_query: u32,
        wait: Duration,
    ) -> bool {
        if !self.is_open() {
            return reply.is_ok_and(|reply| self.check(reply).is_ok());
        }
        let mut state = self.state.lock();
        state.awaited -= 1;
        state.times = [wait, reply.map_or(Duration::ZERO, |reply| reply.took)];
        let taken = reply
            .map_err(Error::clone)
            .and_then(|reply| self.take(&mut state, reply, errand.trees, first_query));
        if let Err(error) = taken
            && state.failure.as_ref().is_none_or(|last| last.code != Code::BlockPruned)
        {
            state.failure = Some(error);
        }
        let needed = self.needed(&state);
        let failed = needed.intersection(&errand.parts);
        state.failed = state.failed.union(&failed);
        state.failed_holders.extend((!failed.is_empty()).then_some(holder));
        let is_stuck = state.awaited == 0;
        // Under the lock, so that nothing is on its way to the asker once that has finished.
        if let Some(early) = self.early.as_ref().filter(|_| !needed.is_empty()) {
            let answers = self.take_settled(&mut state);
            let _unless_the_asker_has_gone =
                answers.settled.contains(&true).then(|| early.send(answers));
        }
        drop(state);
        if needed.is_empty() {
            self.close();
        }
        if needed.is_empty() || is_stuck || !failed.is_empty() {
            self.changed.notify_one();
        }
        failed.is_empty()
    }

    /// Checks that a reply fits this server's layers. Safety rests on this check and on that of its
    /// chain, whatever the servers have told each other.
    fn check(&self, reply: &Reply) -> Result<()> {
        if reply.folding.started > self.own.started {
            Err(Code::BlockPruned.because("its holder has folded past this server"))
        } else if reply.folding.folded < self.own.folded {
            Err(Code::Unavailable.because("its holder is behind"))
        } else {
            Ok(())
        }
    }

    fn take(&self, state: &mut State, reply: &Reply, trees: Trees, first_query: u32) -> Result<()> {
        self.check(reply)?;
        let folded = reply.folding.folded;
        state.folded = state.folded.min(folded);
        let mut damage = Ok(());
        for hit in &reply.hits[reply.hits.partition_point(|hit| hit.query < first_query)..] {
            let mut sent = self.lists_of(trees).flat_map(|list| list.places.clone());
            let Some(place) = sent.nth((hit.query - first_query) as usize) else { break };
            let query = &self.queries[place];
            let malformed = || Code::Unavailable.because("a holder's reply is malformed");
            let bytes = reply.records.get(hit.bytes.start as usize..hit.bytes.end as usize);
            let kind = self.layouts[query.tree.at()].kind;
            let bytes =
                bytes.filter(|it| it.len() == query.hit_bytes(kind)).ok_or_else(malformed)?;
            if state.settled[place] {
                continue;
            }
            match query.wanted {
                Wanted::Record(record) => {
                    // A record that was only foreseen may be torn, and then is not needed.
                    if self.effort == Effort::Insist
                        && let Err(error) = record.check(kind, bytes)
                    {
                        damage = Err(error);
                        continue;
                    }
                    state.settled[place] = true;
                }
                Wanted::Key(_, key) if self.is_short(query) && !proves(hit, kind, bytes, &key) => {
                    continue;
                }
                Wanted::Key(..) if hit.is_proof => {
                    state.settled[place] = true;
                    state.open_keys[query.tree.at()] -= 1;
                }
                Wanted::Key(..) => {}
            }
            state.found.push(Found {
                query: self.asked_at[place],
                leaf: hit.leaf,
                folded,
                records: bytes.into(),
            });
        }
        let State { settled, open_records, .. } = state;
        open_records.retain(|&place| !settled[place]);
        // It may have taken an extent of another tree since the routes were made.
        let searched = reply.searched.of_trees(|tree| trees.contains(tree));
        state.unsearched = state.unsearched.difference(&searched);
        damage
    }

    fn needed(&self, state: &State) -> PartSet {
        state.needed_for_keys().union(&self.parts_of_records(state))
    }

    fn parts_of_records(&self, state: &State) -> PartSet {
        let part = |&place: &usize| match self.queries[place] {
            Query { tree, wanted: Wanted::Record(record), .. } => {
                Layout { cut: self.cut, ..self.layouts[tree.at()] }.locate(record).part
            }
            _ => unreachable!("keys are counted apart"),
        };
        state.open_records.iter().map(part).collect()
    }

    /// Why something is not settled.
    pub fn error(&self) -> Error {
        let state = self.state.lock();
        let failure = state.failure.as_ref();
        let is_passed_over = failure.is_some_and(|error| error.code == Code::BlockPruned);
        let code = if is_passed_over { Code::BlockPruned } else { Code::Unavailable };
        let why = failure.map_or("no holder has answered", |error| &error.message);
        let part = self.needed(&state).iter().next().expect("an unsettled round needs a part");
        code.because(format!("no copy of the base's {part} can be used: {why}"))
    }

    /// Ends the round, and returns what is settled and the times of its last message.
    pub fn finish(&self) -> (Answers, [Duration; 2]) {
        self.close();
        let mut state = self.state.lock();
        (self.take_settled(&mut state), state.times)
    }

    /// What has been settled since the last call.
    fn take_settled(&self, state: &mut State) -> Answers {
        let unsearched = Trees::of(&state.unsearched);
        let mut settled = vec![false; self.queries.len()];
        for (place, query) in self.queries.iter().enumerate() {
            let is_searched = matches!(query.wanted, Wanted::Key(..))
                && !unsearched.contains(query.tree)
                && !self.is_short(query);
            settled[self.asked_at[place]] = (state.settled[place] || is_searched)
                && !std::mem::replace(&mut state.is_reported[place], true);
        }
        let mut found = Vec::with_capacity(state.found.len());
        found.extend(state.found.extract_if(.., |found| settled[found.query]));
        Answers { settled, found, folded: state.folded }
    }
}

/// Whether the hit for a short key is the low leaf of the whole `key` too.
fn proves(hit: &Hit, kind: TreeKind, records: &[u8], key: &Field) -> bool {
    let group = Group::decode(kind, hit.leaf.0 >> group_level(kind), &records[..group_bytes(kind)]);
    hit.is_proof && group.is_ok_and(|group| group.leaf(hit.leaf.0).is_low_leaf_of(key))
}

#[cfg(test)]
mod tests;
