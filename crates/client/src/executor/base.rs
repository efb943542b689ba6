//! Reading a view's base, a block or a proposal: from the cache, or else in batches from any server.
//!
//! Misses name the base and not the fork, so they never wait behind the fork's writes. A key list
//! goes to the fork, since the servers that take validators' forks are the ones that have its answer.

use super::{cache::Cache, index::Key, items::Items, writer::Writer};
use crate::Client;
use crate::servers::{self, Link, Purpose};
use forkwood_trees::{
    Answer, Code, Error, Field, Header, KeysDigest, Op, Parent, Read, Result, SharedKeys, TreeId,
    TreeKind, Values,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tokio::sync::{Semaphore, SetOnce};

/// The keys of one read, which are well within what a request may hold.
const KEYS_PER_READ: usize = 1 << 16;
/// Later misses gather in one batch until one of these is answered.
const BATCHES_IN_FLIGHT: usize = 4;
/// A genesis has at most this many trees, and a list of the default size this many reads for each.
const MAX_LISTS: usize = 64;
/// A list is about a megabyte, so the validators on any further servers send it themselves.
const MAX_SERVERS_TOLD: usize = 8;

/// Keys by tree, with nothing about their values. A proposal can carry it for the validators.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyList(pub Vec<(TreeId, Arc<[Field]>)>);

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

pub(super) struct Base {
    pub header: Header,
    pub cached_keys: usize,
    client: Client,
    state: Mutex<State>,
    room_in_flight: Semaphore,
}

struct State {
    /// What the cache holds values of. Each seal replaces it.
    parent: Arc<ParentCell>,
    cache: Cache,
    /// The misses that have yet to be sent.
    gathering: Option<(Vec<Key>, Arc<Answered>)>,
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

type Answered = SetOnce<Result<Vec<Option<Field>>>>;

impl KeyList {
    /// The number of keys over all trees.
    pub fn key_count(&self) -> usize {
        self.0.iter().map(|(_, keys)| keys.len()).sum()
    }
}

impl Base {
    pub fn new(client: Client, header: Header, parent: Parent, cached_keys: usize) -> Arc<Self> {
        let cache = Cache::new(cached_keys);
        let parent = Arc::new(SetOnce::new_with(Some(Some(parent))));
        let state =
            Mutex::new(State { parent, cache, gathering: None, fetches: Fetches::default() });
        let room_in_flight = Semaphore::new(BATCHES_IN_FLIGHT);
        Arc::new(Self { header, cached_keys, client, state, room_in_flight })
    }

    #[inline]
    pub fn kind(&self, tree: TreeId) -> Result<TreeKind> {
        Ok(self.client.genesis().tree(tree)?.kind)
    }

    #[inline]
    pub fn check_kind(&self, tree: TreeId, kinds: &[TreeKind]) -> Result<()> {
        let spec = self.client.genesis().tree(tree)?;
        if kinds.contains(&spec.kind) {
            return Ok(());
        }
        let why = format!("{} is {:?}, and this call needs {kinds:?}", spec.name, spec.kind);
        Err(Code::InvalidArgument.because(why))
    }

    /// Goes on with the state that also has these items of each tree.
    pub fn move_onto(&self, written: Vec<Items>) -> PendingParent {
        let mut state = self.state.lock();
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
        state.parent = Arc::default();
        PendingParent(state.parent.clone())
    }

    /// Waits for a seal that is under way.
    async fn parent(&self) -> Result<Parent> {
        let cell = self.state.lock().parent.clone();
        cell.wait().await.ok_or_else(|| Code::ForkNotFound.because("the view's last seal failed"))
    }

    pub fn fetches(&self) -> Fetches {
        self.state.lock().fetches
    }

    pub fn keys_read(&self) -> KeyList {
        KeyList(by_tree(self.state.lock().cache.keys_read()))
    }

    /// The outer `None` is a miss.
    pub fn peek(&self, key: &Key) -> Option<Option<Field>> {
        self.state.lock().cache.peek(key)
    }

    /// The reads that come next start again with the first transaction.
    pub fn rewind_cache(&self) {
        self.state.lock().cache.rewind();
    }

    /// [`Base::peek`] that counts as a read if it hits.
    #[inline]
    pub fn read_cached(&self, key: &Key) -> Option<Option<Field>> {
        self.state.lock().cache.read(key)
    }

    pub async fn read(self: &Arc<Self>, key: Key) -> Result<Option<Field>> {
        let (answered, place) = {
            let mut state = self.state.lock();
            if let Some(value) = state.cache.read(&key) {
                return Ok(value);
            }
            state.fetches.misses += 1;
            let (keys, answered) = state.gathering.get_or_insert_with(|| {
                tokio::spawn(self.clone().fetch_gathered());
                Default::default()
            });
            keys.push(key);
            (answered.clone(), keys.len() - 1)
        };
        let value = answered.wait().await.as_ref().map_err(Clone::clone)?[place];
        self.read_cached(&key);
        Ok(value)
    }

    /// A task of its own, which runs once the caller has made all its reads and waits.
    async fn fetch_gathered(self: Arc<Self>) {
        let _in_flight = self.room_in_flight.acquire().await;
        let gathered = self.state.lock().gathering.take();
        let (keys, answered) = gathered.expect("each batch has one task");
        _ = answered.set(self.fetch(&keys).await);
    }

    /// Reads the keys in one round trip, and caches them.
    pub async fn fetch(&self, keys: &[Key]) -> Result<Vec<Option<Field>>> {
        let lists = by_tree(keys.iter().map(|key| (key.tree, key.field)));
        let read = |(tree, keys): &(TreeId, Arc<[Field]>)| Read::Values {
            tree: *tree,
            keys: keys.to_vec(),
        };
        let parent = self.parent().await?;
        self.count_round_trip(keys.len());
        let answers = read_at(&self.client, parent, lists.iter().map(read).collect()).await;
        let mut by_tree = vec![Vec::new(); self.header.trees.len()];
        for ((tree, keys), answer) in lists.iter().zip(answers) {
            by_tree[tree.at()].extend_from_slice(&self.remember(parent, *tree, keys, answer?)?);
        }
        let mut by_tree: Vec<_> = by_tree.into_iter().map(Vec::into_iter).collect();
        Ok(keys.iter().flat_map(|key| by_tree[key.tree.at()].next()).collect())
    }

    /// Sends a key list to the servers. Nobody waits for this, since a server that misses it is
    /// sent the list by a validator.
    pub fn announce(&self, list: &KeyList) {
        let read = |(tree, keys): &(TreeId, Arc<[Field]>)| Read::SharedValues {
            tree: *tree,
            keys: SharedKeys::Listed(keys.clone()),
        };
        let reads = Vec::from_iter(list.0.iter().map(read));
        let Some(parent) = self.state.lock().parent.get().copied().flatten() else { return };
        let mut links = self.client.links();
        servers::rank(&mut links, Purpose::Fork);
        let class = |link: &Arc<Link>| (link.tier(), link.is_for_validators.load(Relaxed));
        let best = links.first().map(class);
        for link in links.iter().filter(|link| Some(class(link)) == best).take(MAX_SERVERS_TOLD) {
            let (client, reads) = (self.client.on(link.server.id), reads.clone());
            tokio::spawn(async move { read_at(&client, parent, reads).await });
        }
    }

    pub async fn load(&self, fork: &Writer, list: &KeyList) {
        let (mut lists, mut room) = (Vec::new(), self.cached_keys);
        for (tree, keys) in list.0.iter().take(MAX_LISTS) {
            let count = keys.len().min(room).min(KEYS_PER_READ);
            let is_indexed = self.client.genesis().tree(*tree).is_ok_and(|t| t.kind.is_indexed());
            if is_indexed && count > 0 {
                room -= count;
                lists.push((
                    *tree,
                    if count < keys.len() { keys[..count].into() } else { keys.clone() },
                ));
            }
        }
        // After a refused seal, the fork would answer for the base before it.
        let Ok(parent) = self.parent().await else { return };
        let by_digest = |keys: &Arc<[Field]>| SharedKeys::Named(KeysDigest::of(keys));
        let unknown = self.load_shared(fork, parent, lists, by_digest).await;
        self.load_shared(fork, parent, unknown, |keys| SharedKeys::Listed(keys.clone())).await;
    }

    /// Loads key lists by their digests, and gives back those that it could not load.
    async fn load_shared(
        &self,
        fork: &Writer,
        parent: Parent,
        mut lists: Vec<(TreeId, Arc<[Field]>)>,
        form: impl Fn(&Arc<[Field]>) -> SharedKeys,
    ) -> Vec<(TreeId, Arc<[Field]>)> {
        if lists.is_empty() {
            return lists;
        }
        let read = |(tree, keys): &(TreeId, _)| {
            Op::Read(Read::SharedValues { tree: *tree, keys: form(keys) })
        };
        let reads = lists.iter().map(read).collect();
        self.count_round_trip(0);
        let mut answers = fork.ask(reads, (0..lists.len()).collect()).await.into_iter();
        lists.retain(|(tree, keys)| {
            let answer = answers.next().expect("each read has a result");
            let is_loaded =
                answer.and_then(|answer| self.remember(parent, *tree, keys, answer)).is_ok();
            self.state.lock().fetches.keys += if is_loaded { keys.len() as u64 } else { 0 };
            !is_loaded
        });
        lists
    }

    pub fn count_round_trip(&self, keys: usize) {
        let fetches = &mut self.state.lock().fetches;
        fetches.round_trips += 1;
        fetches.keys += keys as u64;
    }

    /// Caches an answer about `parent`, unless a seal has been called since it was asked for.
    fn remember(
        &self,
        parent: Parent,
        tree: TreeId,
        keys: &Arc<[Field]>,
        answer: Answer,
    ) -> Result<Values> {
        match answer {
            Answer::Values(values) if values.len() == keys.len() => {
                let mut state = self.state.lock();
                if state.parent.get() == Some(&Some(parent)) {
                    state.cache.add(tree, keys, &values);
                }
                Ok(values)
            }
            _ => Err(Code::Unavailable.because("the server's answer does not fit the keys")),
        }
    }
}

async fn read_at(client: &Client, parent: Parent, reads: Vec<Read>) -> Vec<Result<Answer>> {
    match parent {
        Parent::Block(block) => client.read(block, reads).await,
        Parent::Proposal(proposal) => client.read_proposal(proposal, reads).await,
    }
}

/// Whether only a fork that is already on the base can still read it.
pub(super) fn is_out_of_reach(error: &Error) -> bool {
    matches!(error.code, Code::BlockPruned | Code::ForkNotFound)
}

/// Each tree's keys in their order, in lists that one read can hold.
fn by_tree(keys: impl Iterator<Item = (TreeId, Field)>) -> Vec<(TreeId, Arc<[Field]>)> {
    let mut lists: Vec<(TreeId, Vec<Field>)> = Vec::new();
    for (tree, key) in keys {
        match lists.iter_mut().find(|(id, keys)| *id == tree && keys.len() < KEYS_PER_READ) {
            Some((_, keys)) => keys.push(key),
            None => lists.push((tree, vec![key])),
        }
    }
    lists.into_iter().map(|(tree, keys)| (tree, keys.into())).collect()
}
