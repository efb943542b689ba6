//! The paths that come with a builder's reads of a spread base, kept for the writes that follow.
//!
//! An executor reads a block's keys in a few long lists, and then writes most of them. A path adds
//! less to its leaf's reply than a second search costs, so it is fetched with the leaf, for as long
//! as that client's forks write enough of what it reads in that tree. Losing what is kept changes
//! no answer. `journal/building-through-a-view.md` has the numbers.

use super::Forest;
use super::charge::Charge;
use forkwood_sched::{self as sched, Share};
use forkwood_state::base::fetched::Retained;
use forkwood_trees::{Field, ForkId, Op, TreeId, seed::mix};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak, atomic::AtomicBool};
use std::time::{Duration, Instant};

/// A query with its answer, which is at most a group and its path.
pub(crate) const BYTES_PER_QUERY: u64 = 1280;
/// Shorter lists are single misses, whose writes share their rounds anyway.
pub(crate) const FEWEST_KEYS: usize = 16;
/// An unused path costs about half of what a used one saves.
const READS_PER_WRITE: u32 = 3;
/// Only one key in so many can be a sample, so that most writes look nothing up.
const KEYS_PER_CANDIDATE: u64 = 8;
const SAMPLES_PER_LIST: usize = 64;
/// Bounds the time for which a request's writes are searched for samples.
const MAX_SEARCHED_ITEMS: usize = 1 << 17;
const MAX_LISTS: usize = 256;
/// For the lists of a fork that stays open and writes no more, and a client that has no fork.
const LIFE: Duration = Duration::from_secs(30);

/// All clients that build, by [`Share::client_id`].
#[derive(Default)]
pub struct KeptPaths(Mutex<HashMap<usize, Arc<ClientPaths>>>);

/// What is kept for one client. Its lock is taken after that of [`KeptPaths`].
pub struct ClientPaths {
    pub identity: String,
    /// Its searches are at hand under this one's id, which no other client may get meanwhile.
    _share: Share,
    reads: Mutex<Reads>,
}

struct Reads {
    /// The open ones, oldest first.
    forks: Vec<ForkId>,
    last_fork_ended: Instant,
    lists: Vec<List>,
    lists_read: u64,
    /// The samples that have yet to be written, each with its list's number.
    unwritten: HashMap<(TreeId, Field), u64>,
    /// By tree, for the lists that have gone. Each counts twice as much as the one before it.
    habits: HashMap<TreeId, Samples>,
    has_written_since_roots: bool,
}

struct List {
    number: u64,
    /// The client's newest when the list was read.
    fork: ForkId,
    tree: TreeId,
    read_at: Instant,
    samples: Samples,
    /// How often the client has had the roots of new writes since.
    blocks_seen: u32,
    paths: Option<(Arc<ListPaths>, Charge)>,
}

#[derive(Clone, Copy, Default)]
struct Samples {
    read: u32,
    written: u32,
}

/// What one list's rounds have brought.
#[derive(Default)]
pub(crate) struct ListPaths {
    pub replies: Mutex<Vec<Retained>>,
    /// Whether one has asked for the nodes beside the trees' ends.
    pub has_ends: AtomicBool,
}

/// Has a fork's client's lists come with paths, until it is dropped.
pub(crate) struct Expecting {
    client: Arc<ClientPaths>,
    fork: ForkId,
}

impl KeptPaths {
    pub(crate) fn expect(&self, share: &Share, identity: &str, fork: ForkId) -> Expecting {
        let mut clients = self.0.lock();
        let client = clients.entry(share.client_id()).or_insert_with(|| {
            let reads = Mutex::new(Reads::new());
            Arc::new(ClientPaths { identity: identity.into(), _share: share.clone(), reads })
        });
        client.reads.lock().forks.push(fork);
        Expecting { client: client.clone(), fork }
    }

    fn of_current_client(&self) -> Option<Arc<ClientPaths>> {
        self.0.lock().get(&sched::current_client_id()).cloned()
    }

    /// Whether the client whose work this is has a fork that may write what it reads.
    pub(crate) fn are_expected(&self) -> bool {
        self.of_current_client().is_some_and(|client| !client.reads.lock().forks.is_empty())
    }

    /// Whether any are kept for the client whose work this is.
    pub(crate) fn has_any(&self) -> bool {
        self.of_current_client().is_some_and(|client| client.bytes() > 0)
    }

    pub fn clients(&self) -> Vec<Arc<ClientPaths>> {
        self.0.lock().values().cloned().collect()
    }

    pub fn sweep(&self) {
        self.0.lock().retain(|_, client| {
            let mut reads = client.reads.lock();
            reads.let_go(|list| list.read_at.elapsed() > LIFE);
            !reads.forks.is_empty() || reads.last_fork_ended.elapsed() <= LIFE
        });
    }
}

impl Forest {
    /// Notes that the current client reads these keys. Gives where to keep their paths, if it
    /// should have those.
    pub(crate) fn note_list(&self, tree: TreeId, keys: &[Field]) -> Option<Weak<ListPaths>> {
        let client = self.kept_paths.of_current_client()?;
        let mut reads = client.reads.lock();
        let fork = *reads.forks.last().filter(|_| reads.lists.len() < MAX_LISTS)?;
        let habit = reads.habits.get(&tree).copied().unwrap_or_default();
        let paths = (READS_PER_WRITE * habit.written >= habit.read)
            .then(|| self.charge(keys.len() as u64 * BYTES_PER_QUERY))
            .filter(|_| self.has_memory_to_spare())
            .map(|charge| (Arc::default(), charge));
        let kept = paths.as_ref().map(|(paths, _)| Arc::downgrade(paths));

        reads.lists_read += 1;
        let (number, before) = (reads.lists_read, reads.unwritten.len());
        let stride = keys.len().div_ceil(SAMPLES_PER_LIST * KEYS_PER_CANDIDATE as usize);
        let candidates = keys.iter().filter(|key| is_candidate(key));
        for key in candidates.step_by(stride).take(SAMPLES_PER_LIST) {
            reads.unwritten.entry((tree, *key)).or_insert(number);
        }
        let samples = Samples { read: (reads.unwritten.len() - before) as u32, written: 0 };
        let read_at = Instant::now();
        reads.lists.push(List { number, fork, tree, read_at, samples, blocks_seen: 0, paths });
        kept
    }
}

impl ClientPaths {
    pub fn bytes(&self) -> u64 {
        let reads = self.reads.lock();
        reads.lists.iter().flat_map(|list| &list.paths).map(|(_, charge)| charge.bytes()).sum()
    }

    pub fn drop_paths(&self) {
        self.reads.lock().lists.iter_mut().for_each(List::drop_paths);
    }
}

impl Expecting {
    /// Call it before `ops` run.
    pub fn note_writes(&self, ops: &[Op]) {
        let Reads { lists, unwritten, has_written_since_roots, .. } =
            &mut *self.client.reads.lock();
        *has_written_since_roots |= ops.iter().any(Op::is_change);
        if unwritten.is_empty() {
            return;
        }
        let written = ops.iter().filter_map(Op::as_write).flat_map(|write| &write.trees);
        let keys = written.flat_map(|(tree, items)| items.iter().map(|item| (*tree, item.key)));
        for key in keys.take(MAX_SEARCHED_ITEMS).filter(|(_, key)| is_candidate(key)) {
            if let Some(number) = unwritten.remove(&key)
                && let Ok(at) = lists.binary_search_by_key(&number, |list| list.number)
            {
                lists[at].samples.written += 1;
            }
        }
    }

    /// Call it once the fork has given its roots. Its trails have the paths that it has used. A
    /// list that is mostly unused stays once, since it may be for the block behind a seal.
    pub fn note_roots(&self) {
        let mut reads = self.client.reads.lock();
        if std::mem::take(&mut reads.has_written_since_roots) {
            reads.lists.iter_mut().for_each(|list| list.blocks_seen += 1);
            reads.let_go(|it| it.blocks_seen > 1 || 2 * it.samples.written >= it.samples.read);
        }
    }
}

impl Drop for Expecting {
    fn drop(&mut self) {
        let mut reads = self.client.reads.lock();
        reads.forks.retain(|fork| *fork != self.fork);
        reads.last_fork_ended = Instant::now();
        reads.let_go(|list| list.fork == self.fork);
    }
}

impl Reads {
    fn new() -> Self {
        let (forks, lists, unwritten, habits) = Default::default();
        let (last_fork_ended, has_written_since_roots) = (Instant::now(), false);
        Self {
            forks,
            last_fork_ended,
            lists,
            lists_read: 0,
            unwritten,
            habits,
            has_written_since_roots,
        }
    }

    fn let_go(&mut self, goes: impl Fn(&List) -> bool) {
        let Self { lists, unwritten, habits, .. } = self;
        let before = lists.len();
        for mut list in lists.extract_if(.., |list| goes(list)) {
            list.drop_paths();
            // A block that was given up says nothing of what its client writes.
            if list.blocks_seen > 0 && list.samples.read > 0 {
                let Samples { read, written } = habits.entry(list.tree).or_default();
                *read = *read / 2 + list.samples.read;
                *written = *written / 2 + list.samples.written;
            }
        }
        if lists.len() < before {
            unwritten.retain(|_, its| lists.binary_search_by_key(its, |it| it.number).is_ok());
        }
    }
}

impl List {
    fn drop_paths(&mut self) {
        if let Some((paths, _charge)) = self.paths.take() {
            sched::discard(paths);
        }
    }
}

fn is_candidate(key: &Field) -> bool {
    mix(key.word(0), key.word(3)).is_multiple_of(KEYS_PER_CANDIDATE)
}
