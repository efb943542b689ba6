//! Reading a view's base, a block or a proposal: from the cache, or else in batches from any
//! server.
//!
//! Misses name the base and not the fork, so they never wait behind the fork's writes. Only those
//! that the base fails to answer go to the fork.

use super::cache::{Cache, block_keys};
use super::lists::{TreeKeys, in_order_of, lists_of, read_of, values_in};
use super::{flights::Flights, index::Key, items::Items, keys_read::KeysRead};
use crate::Client;
use forkwood_trees::{
    Answer, Code, Error, Field, Genesis, Header, Op, Parent, Result, TreeId, TreeKind, Values,
};
use futures::future::{BoxFuture, OptionFuture, Shared};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SetOnce, oneshot};

/// Later misses gather in one batch until one of these is answered.
const BATCHES_IN_FLIGHT: usize = 4;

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

/// Unset while its seal is under way, and `None` if that was refused.
type ParentCell = SetOnce<Option<Parent>>;

/// Tells the reads that wait for a seal what they read. If it is dropped, they turn to the fork.
pub(super) struct PendingParent(Arc<ParentCell>);

impl PendingParent {
    pub fn set(self, parent: Parent) {
        _ = self.0.set(Some(parent));
    }
}

impl Drop for PendingParent {
    fn drop(&mut self) {
        _ = self.0.set(None);
    }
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
        let parent = Arc::new(SetOnce::new_with(Some(Some(parent))));
        let state = State {
            parent,
            header_check: None,
            cache,
            seals: Vec::new(),
            flights: None,
            gathering: None,
            fetches: <_>::default(),
        };
        Self::with(source, header, cached_keys, state)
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
        Self::with(self.source.clone(), self.header.clone(), self.cached_keys, state)
    }

    fn with(source: Source, header: Header, cached_keys: usize, state: State) -> Arc<Self> {
        let room_in_flight = Semaphore::new(BATCHES_IN_FLIGHT);
        Arc::new(Self { header, cached_keys, source, state: Mutex::new(state), room_in_flight })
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
        for (tree, items) in (0..).map(TreeId).zip(written) {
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
        state.parent = Arc::default();
        let parent = state.parent.clone();
        let last_made =
            state.seals.iter().rposition(|(seal, _)| matches!(seal.get(), Some(Some(_))));
        state.seals.drain(..last_made.map_or(0, |at| at + 1));
        state.seals.push((parent.clone(), keys_read));
        PendingParent(parent)
    }

    /// What the view reads, unless a seal is under way or has failed.
    pub fn parent_now(&self) -> Option<Parent> {
        self.state.lock().parent.get().copied().flatten()
    }

    /// What the view reads. It waits for a seal that is under way.
    pub async fn parent(&self) -> Result<Parent> {
        let cell = self.state.lock().parent.clone();
        parent_in(&cell).await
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

    pub fn keys_read(&self) -> Result<Vec<TreeKeys>> {
        let state = self.state.lock();
        let refused = state.seals.iter().rev().take_while(|(seal, _)| seal.get() == Some(&None));
        let earlier =
            state.seals[state.seals.len() - refused.count()..].iter().map(|(_, keys)| keys);
        state.cache.keys_read.list_after(&Vec::from_iter(earlier))
    }

    /// Counts keys as read, though their values may never come here.
    pub fn note_needed(&self, tree: TreeId, keys: impl IntoIterator<Item = Field>) {
        if self.kind(tree).is_ok_and(TreeKind::is_indexed) {
            let cache = &mut self.state.lock().cache;
            keys.into_iter().for_each(|key| cache.note_answered(Key::new(tree, key)));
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
        // First, since that seal may wait for an earlier batch, which needs room.
        let parent = parent_in(&parent).await;
        let _in_flight = self.room_in_flight.acquire().await;
        self.state.lock().gathering.take_if(|open| Arc::ptr_eq(open, &batch));
        let keys = std::mem::take(&mut *batch.keys.lock());
        match async { self.fetch_at(parent?, &keys).await }.await {
            Ok(values) => _ = batch.values.set(Ok(values)),
            Err(why) => {
                self.count_round_trip(keys.len());
                _ = to_fork.send(Unanswered { batch, keys, why });
            }
        }
    }

    /// Reads the keys in one round trip, and caches them.
    pub async fn fetch(self: &Arc<Self>, keys: &[Key]) -> Result<Vec<Option<Field>>> {
        self.fetch_at(self.parent().await?, keys).await
    }

    async fn fetch_at(
        self: &Arc<Self>,
        parent: Parent,
        keys: &[Key],
    ) -> Result<Vec<Option<Field>>> {
        match self.fetch_with_branches(parent, keys) {
            Some(values) => values.await,
            None => self.request(parent, keys).await,
        }
    }

    /// Asks only for the keys that no branch has asked for. `None` if none shares these reads.
    fn fetch_with_branches(
        self: &Arc<Self>,
        parent: Parent,
        keys: &[Key],
    ) -> Option<BoxFuture<'static, Result<Vec<Option<Field>>>>> {
        let State { parent: cached, cache, flights, .. } = &mut *self.state.lock();
        let flights = flights.as_ref().filter(|_| cached.get() == Some(&Some(parent)))?;
        let reader = self.clone();
        let request = async move |keys: Vec<Key>| reader.request(parent, &keys).await;
        Some(flights.fetch(keys, |key| cache.peek(key), request))
    }

    async fn request(&self, parent: Parent, keys: &[Key]) -> Result<Vec<Option<Field>>> {
        let lists = lists_of(keys);
        in_order_of(keys, &lists, self.read_lists(parent, &lists).await)
    }

    /// Reads and caches the lists, and no other client can tell.
    pub async fn read_lists(&self, parent: Parent, lists: &[TreeKeys]) -> Vec<Result<Answer>> {
        self.count_round_trip(lists.iter().map(|(_, keys)| keys.len()).sum());
        let answers = self.client().read_at(parent, lists.iter().map(read_of).collect()).await;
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
        parent: Parent,
        tree: TreeId,
        keys: &Arc<[Field]>,
        answer: Answer,
    ) -> Result<Values> {
        let values = values_in(answer, keys)?;
        let mut state = self.state.lock();
        if state.parent.get() == Some(&Some(parent)) {
            state.cache.add(tree, keys, &values);
        }
        Ok(values)
    }
}

async fn parent_in(cell: &ParentCell) -> Result<Parent> {
    cell.wait().await.ok_or_else(|| Code::ForkNotFound.because("the view's last seal failed"))
}

/// Whether only a fork that is already on the base can still read it.
fn is_out_of_reach(error: &Error) -> bool {
    matches!(error.code, Code::BlockPruned | Code::ForkNotFound)
}
