//! Reading a view's base, a block or a proposal: from the cache, or else in batches from any
//! server.
//!
//! Misses name the base and not the fork, so they never wait behind the fork's writes. Only those
//! that the base fails to answer go to the fork.

use super::cache::{Cache, block_keys};
use super::lists::{TreeKeys, in_order_of, lists_of, read_of, values_in};
use super::parent::{ParentCell, PendingParent};
use super::{flights::Flights, index::Key, items::Items, keys_read::KeysRead};
use crate::{Client, servers::Purpose};
use forkwood_trees::{
    Answer, Code, Error, Field, Genesis, Header, Op, Parent, Result, TreeId, TreeKind, Values,
};
use futures::future::{BoxFuture, FutureExt, OptionFuture, Shared};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit, SetOnce, oneshot};

/// Later misses gather in one batch until one of these is answered.
const BATCHES_IN_FLIGHT: usize = 4;
/// With a longer round trip, one more of them costs more than it can save the fork's server.
const NEAR: Duration = Duration::from_millis(10);

/// What an executor's view has asked of the servers in order to read its base.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fetches {
    /// Requests for keys that were sent.
    pub round_trips: u64,
    /// The keys that those requests asked for or loaded.
    pub keys: u64,
    /// The reads that had to wait for a server.
    pub misses: u64,
}

/// Reads and caches the state that a view's writes are on top of.
pub(super) struct BaseReader {
    pub header: Header,
    cached_keys: usize,
    source: Source,
    /// The id of the fork's server, or 0 until that has opened. On a spread state, it keeps what
    /// the fork's writes will need of the keys that it is asked for.
    pub fork_server: Arc<AtomicU64>,
    state: Mutex<State>,
    room_in_flight: Semaphore,
}

/// Ends once a server has compared the caller's header with its own.
pub(super) type HeaderCheck = Shared<BoxFuture<'static, Result<()>>>;

#[derive(Clone)]
pub(super) enum Source {
    Servers(Client),
    /// A verifying view reads only its witness, which is of these trees.
    Witness(Genesis),
}

struct State {
    /// What the cache holds values of. Each seal replaces it.
    parent: Arc<ParentCell>,
    header_check: Option<HeaderCheck>,
    cache: Cache,
    /// The seals that are not known to have succeeded, each with the keys that were read before it.
    seals: Vec<(Arc<ParentCell>, KeysRead)>,
    /// Set while branches share the cache.
    flights: Option<Flights>,
    /// The misses that have yet to be sent.
    gathering: Option<Arc<Batch>>,
    fetches: Fetches,
}

/// Misses that share a request. They all read the state at one place among the view's calls.
#[derive(Default)]
struct Batch {
    keys: Mutex<Vec<Key>>,
    values: SetOnce<Result<Vec<Option<Field>>>>,
}

/// A batch that the base has not answered. The fork can, until it runs the view's later calls.
pub(super) struct Unanswered {
    batch: Arc<Batch>,
    keys: Vec<Key>,
    why: Error,
}

impl Unanswered {
    pub fn reads(&self) -> Vec<Op> {
        lists_of(&self.keys).iter().map(|list| read_of(list).into()).collect()
    }

    /// Whether no server will answer for the base, however often it is asked.
    pub fn is_for_a_fork_only(&self) -> bool {
        is_out_of_reach(&self.why)
    }

    /// Takes the reason why the fork answers nothing.
    pub fn refuse(self, why: &Error) {
        self.answer(vec![Err(why.clone())]);
    }

    /// Takes the fork's answers to its reads.
    pub fn answer(self, answers: Vec<Result<Answer>>) {
        let values = in_order_of(&self.keys, &lists_of(&self.keys), answers);
        let most_telling =
            |error| if is_out_of_reach(&self.why) { error } else { self.why.clone() };
        _ = self.batch.values.set(values.map_err(most_telling));
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        _ = self.batch.values.set(Err(self.why.clone()));
    }
}

impl BaseReader {
    pub fn new(client: Client, header: Header, parent: Parent, cached_keys: usize) -> Arc<Self> {
        Self::of(Source::Servers(client), header, parent, cached_keys)
    }

    pub fn of(source: Source, header: Header, parent: Parent, cached_keys: usize) -> Arc<Self> {
        let cache = Cache::new(cached_keys);
        let parent = ParentCell::known(parent);
        let state = State {
            parent,
            header_check: None,
            cache,
            seals: Vec::new(),
            flights: None,
            gathering: None,
            fetches: <_>::default(),
        };
        Self::with(source, header, cached_keys, Arc::default(), state)
    }

    /// A reader of the same state, which shares this one's cache and requests until either seals.
    pub fn branch(&self) -> Arc<Self> {
        let mut own = self.state.lock();
        let (parent, cache) = (own.parent.clone(), own.cache.share());
        let flights = Some(own.flights.get_or_insert_default().clone());
        let (header_check, seals) = (own.header_check.clone(), own.seals.clone());
        let state = State {
            parent,
            header_check,
            cache,
            seals,
            flights,
            gathering: None,
            fetches: <_>::default(),
        };
        let fork_server = Arc::new(self.fork_server.load(Relaxed).into());
        Self::with(self.source.clone(), self.header.clone(), self.cached_keys, fork_server, state)
    }

    fn with(
        source: Source,
        header: Header,
        cached_keys: usize,
        fork_server: Arc<AtomicU64>,
        state: State,
    ) -> Arc<Self> {
        let room_in_flight = Semaphore::new(BATCHES_IN_FLIGHT);
        Arc::new(Self {
            header,
            cached_keys,
            source,
            fork_server,
            state: Mutex::new(state),
            room_in_flight,
        })
    }

    /// From now on it gives no value until `check` has passed.
    pub fn wait_for(&self, check: HeaderCheck) {
        self.state.lock().header_check = Some(check);
    }

    /// Call it once the answers have come, so that the check costs no round trip.
    pub async fn unless_header_is_false(
        &self,
        answers: Vec<Result<Answer>>,
    ) -> Vec<Result<Answer>> {
        let check = self.state.lock().header_check.clone();
        match OptionFuture::from(check).await {
            Some(Err(error)) => vec![Err(error); answers.len()],
            _ => answers,
        }
    }

    pub fn client(&self) -> &Client {
        let Source::Servers(client) = &self.source else { unreachable!("a witness has no misses") };
        client
    }

    #[inline]
    pub fn genesis(&self) -> &Genesis {
        match &self.source {
            Source::Servers(client) => client.genesis(),
            Source::Witness(genesis) => genesis,
        }
    }

    #[inline]
    pub fn kind(&self, tree: TreeId) -> Result<TreeKind> {
        Ok(self.genesis().tree(tree)?.kind)
    }

    #[inline]
    pub fn check_kind(&self, tree: TreeId, kinds: &[TreeKind]) -> Result<()> {
        let spec = self.genesis().tree(tree)?;
        if kinds.contains(&spec.kind) {
            return Ok(());
        }
        let why = format!("{} is {:?}, and this call needs {kinds:?}", spec.name, spec.kind);
        Err(Code::InvalidArgument.because(why))
    }

    /// Goes on with the state that also has these items of each tree.
    pub fn move_onto(&self, written: Vec<Items>) -> PendingParent {
        let mut state = self.state.lock();
        let keys_read = state.cache.keys_read.share();
        state.cache.make_own();
        state.flights = None;
        for (tree, items) in (0..).map(TreeId).zip(&written) {
            match items.newest() {
                Some(items) => {
                    let keys = items.iter().map(|item| item.key).collect();
                    state.cache.add(tree, &keys, &items.iter().map(|it| Some(it.value)).collect());
                }
                None => state.cache = Cache::new(self.cached_keys),
            }
        }
        state.cache.start_block();
        state.gathering = None;
        let pending = PendingParent::on(state.parent.clone(), written);
        state.parent = pending.cell();
        let last_made =
            state.seals.iter().rposition(|(seal, _)| matches!(seal.get(), Some(Some(_))));
        state.seals.drain(..last_made.map_or(0, |at| at + 1));
        state.seals.push((pending.cell(), keys_read));
        pending
    }

    /// What the view reads until its next seal.
    pub fn parent(&self) -> Arc<ParentCell> {
        self.state.lock().parent.clone()
    }

    pub fn fetches(&self) -> Fetches {
        self.state.lock().fetches
    }

    /// The most keys that one block may read.
    pub fn block_keys(&self) -> usize {
        block_keys(self.cached_keys)
    }

    /// Like [`Cache::keep_for_block`].
    pub fn keep_for_block(&self, more_keys: usize) {
        self.state.lock().cache.keep_for_block(more_keys);
    }

    /// Runs `change` on the cache, unless a seal has replaced `parent`.
    pub fn with_cache_of<T>(
        &self,
        parent: &Arc<ParentCell>,
        change: impl FnOnce(&mut Cache) -> T,
    ) -> Option<T> {
        let mut state = self.state.lock();
        Arc::ptr_eq(&state.parent, parent).then(|| change(&mut state.cache))
    }

    pub fn keys_read(&self) -> Result<Vec<TreeKeys>> {
        let state = self.state.lock();
        let refused = state.seals.iter().rev().take_while(|(seal, _)| seal.get() == Some(None));
        let earlier =
            state.seals[state.seals.len() - refused.count()..].iter().map(|(_, keys)| keys);
        state.cache.keys_read.list_after(&Vec::from_iter(earlier))
    }

    /// Counts keys as read, though their values may never come here.
    pub fn note_needed(&self, tree: TreeId, keys: impl IntoIterator<Item = Field>) {
        if self.kind(tree).is_ok_and(TreeKind::is_indexed) {
            let (hash, cache) = (self.genesis().hash(), &mut self.state.lock().cache);
            // A refused write may have any word, and no witness can be had for such a list.
            let keys = keys.into_iter().filter(|key| hash.takes(key));
            keys.for_each(|key| cache.note_answered(Key::new(tree, key)));
        }
    }

    /// A cached value. The outer `None` is a miss.
    pub fn peek(&self, key: &Key) -> Option<Option<Field>> {
        self.state.lock().cache.peek(key)
    }

    /// The reads that come next start again with the first transaction.
    pub fn rewind_cache(&self) {
        self.state.lock().cache.rewind();
    }

    /// [`BaseReader::peek`] that counts as a read if it hits.
    #[inline]
    pub fn read_cached(&self, key: &Key) -> Option<Option<Field>> {
        self.state.lock().cache.read(key)
    }

    /// Reads a key that is not cached, as of this call. Hold the view's lock. `stand_by` keeps
    /// the fork at this place, for a new batch.
    pub fn miss(
        self: &Arc<Self>,
        key: Key,
        runtime: &Handle,
        stand_by: &dyn Fn() -> oneshot::Sender<Unanswered>,
    ) -> impl Future<Output = Result<Option<Field>>> + Send + use<> {
        let mut state = self.state.lock();
        state.fetches.misses += 1;
        let parent = state.parent.clone();
        let batch = state.gathering.get_or_insert_with(|| {
            let (batch, to_fork) = (Arc::<Batch>::default(), stand_by());
            runtime.spawn(self.clone().fetch_gathered(batch.clone(), parent, to_fork));
            batch
        });
        let (batch, mut keys) = (batch.clone(), batch.keys.lock());
        let place = keys.len();
        keys.push(key);
        let base = self.clone();
        async move {
            let value = batch.values.wait().await.as_ref().map_err(Clone::clone)?[place];
            base.state.lock().cache.note_answered(key);
            Ok(value)
        }
    }

    /// Keeps later misses out of the batch that is gathering.
    pub fn end_batch(&self) {
        self.state.lock().gathering = None;
    }

    /// A task of its own, which runs once the caller has made all its reads and waits.
    async fn fetch_gathered(
        self: Arc<Self>,
        batch: Arc<Batch>,
        parent: Arc<ParentCell>,
        to_fork: oneshot::Sender<Unanswered>,
    ) {
        let in_flight = self.room_in_flight.acquire().await.ok();
        self.state.lock().gathering.take_if(|open| Arc::ptr_eq(open, &batch));
        let keys = std::mem::take(&mut *batch.keys.lock());
        match self.fetch_of(&parent, &keys, in_flight).await {
            Ok(values) => _ = batch.values.set(Ok(values)),
            Err(why) => {
                self.count_round_trip(keys.len());
                _ = to_fork.send(Unanswered { batch, keys, why });
            }
        }
    }

    pub fn has_a_server_near(&self) -> bool {
        let links = self.client().known_links();
        links.iter().filter_map(|it| it.ping_time().or(it.distance())).any(|it| it < NEAR)
    }

    /// Reads a dry run's keys in one round trip, and caches them.
    pub async fn fetch(self: &Arc<Self>, keys: &[Key]) -> Result<Vec<Option<Field>>> {
        let (parent, opened) = (self.parent(), self.state.lock().header_check.clone());
        if self.has_a_server_near() {
            // The answers would wait for this anyway.
            OptionFuture::from(opened).await;
        }
        self.fetch_of(&parent, keys, None).await
    }

    /// It waits for a seal that is under way only if nothing older can answer.
    async fn fetch_of(
        self: &Arc<Self>,
        parent: &Arc<ParentCell>,
        keys: &[Key],
        in_flight: Option<SemaphorePermit<'_>>,
    ) -> Result<Vec<Option<Field>>> {
        if let Some(at) = parent.ready_for(keys) {
            let values = self.fetch_at(parent, at, keys).await;
            if values.is_ok() || parent.get() == Some(Some(at)) {
                return values;
            }
        }
        // That seal may wait for an earlier batch, which needs room.
        drop(in_flight);
        let at = parent.wait().await?;
        let _in_flight = self.room_in_flight.acquire().await;
        self.fetch_at(parent, at, keys).await
    }

    /// `at` has the values that `parent` has for these keys.
    async fn fetch_at(
        self: &Arc<Self>,
        parent: &Arc<ParentCell>,
        at: Parent,
        keys: &[Key],
    ) -> Result<Vec<Option<Field>>> {
        let (reader, of) = (self.clone(), parent.clone());
        let request = async move |keys: Vec<Key>| {
            let lists = lists_of(&keys);
            in_order_of(&keys, &lists, reader.read_lists(&of, at, &lists).await)
        };
        let values = {
            let State { parent: cached, cache, flights, .. } = &mut *self.state.lock();
            match flights.as_ref().filter(|_| Arc::ptr_eq(cached, parent)) {
                // It asks only for the keys that no branch has asked for.
                Some(flights) => flights.fetch(keys, |key| cache.peek(key), request).left_future(),
                None => request(keys.to_vec()).right_future(),
            }
        };
        values.await
    }

    /// Reads and caches the lists, and no other client can tell.
    pub async fn read_lists(
        &self,
        parent: &Arc<ParentCell>,
        at: Parent,
        lists: &[TreeKeys],
    ) -> Vec<Result<Answer>> {
        self.count_round_trip(lists.iter().map(|(_, keys)| keys.len()).sum());
        let beside = Purpose::Beside(self.fork_server.load(Relaxed));
        let answers = self.client().read_for(beside, at, lists.iter().map(read_of).collect()).await;
        let answers = self.unless_header_is_false(answers).await;
        let cached = lists.iter().zip(answers).map(|((tree, keys), answer)| {
            self.remember(parent, *tree, keys, answer?).map(Answer::Values)
        });
        cached.collect()
    }

    pub fn count_loaded(&self, keys: usize) {
        self.state.lock().fetches.keys += keys as u64;
    }

    pub fn count_round_trip(&self, keys: usize) {
        let fetches = &mut self.state.lock().fetches;
        fetches.round_trips += 1;
        fetches.keys += keys as u64;
    }

    /// Caches an answer about `parent`, unless a seal has been called since it was asked for.
    pub fn remember(
        &self,
        parent: &Arc<ParentCell>,
        tree: TreeId,
        keys: &Arc<[Field]>,
        answer: Answer,
    ) -> Result<Values> {
        let values = values_in(answer, keys)?;
        self.with_cache_of(parent, |cache| cache.add(tree, keys, &values));
        Ok(values)
    }
}

/// Whether only a fork that is already on the base can still read it.
fn is_out_of_reach(error: &Error) -> bool {
    matches!(error.code, Code::BlockPruned | Code::ForkNotFound)
}
