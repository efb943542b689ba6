//! An executor's view of a fork: state that lives beside the code that reads and writes it.
//!
//! A fork's base never changes, and only this client writes to the fork. So whatever the view has
//! read or written stays true, and nothing is ever invalidated. The server still checks every
//! write.

mod base;
mod branch;
mod cache;
mod dry_run;
mod fingerprinted;
mod flights;
mod generation;
mod index;
mod items;
mod key_list;
mod keys_read;
mod known;
mod lists;
mod named_keys;
mod overlay;
mod parent;
mod parts;
mod proposals;
mod submit;
mod verifying;
mod writer;

pub use base::Fetches;
pub use key_list::KeyList;
pub use parts::Parts;

use crate::{Client, Fate, Publishes, ReplayableFork};
use base::BaseReader;
use dry_run::Pass;
use forkwood_proto::wire::CommitTerms;
use forkwood_trees::{
    Answer, AttemptId, BlockNumber, ChainVersion, Code, ExpectedRoots, Field, Header, Item, Op,
    Proposal, Read, Result, TreeId, TreeKind, TreeState,
};
use forkwood_witness::PartialState;
use futures::future::{BoxFuture, FutureExt, MaybeDone, maybe_done};
use index::Key;
use items::Written;
use overlay::Overlay;
use parking_lot::Mutex;
use std::{future::ready, ops::Range, sync::Arc, time::Duration};
use submit::misfit;
use tokio::sync::oneshot;
use verifying::Verifying;
use writer::{Writer, open_within};

/// The keys that a key list or a dry run may have, unless [`ViewOptions::cached_keys`] is more.
pub const MAX_BLOCK_KEYS: usize = 1 << 21;

/// How much an [`ExecutorView`] caches, and how it batches its writes.
#[derive(Clone, Copy, Debug)]
pub struct ViewOptions {
    /// The view keeps at least this many of the keys that it has read from the base, and at most
    /// twice as many, at about 80 bytes each. A dry run or a list adds room for its own keys.
    pub cached_keys: usize,
    /// How many items the view gathers before it sends them. After [`ExecutorView::load`] it
    /// gathers them until a call needs them on the server.
    pub items_per_write: usize,
    /// For how long the view tries again when no server can run its fork's ops, as during a restart
    /// or under overload. By default it tries only as a [`ReplayableFork`] does.
    pub retry_timeout: Duration,
}

impl Default for ViewOptions {
    fn default() -> Self {
        Self { cached_keys: 1 << 18, items_per_write: 2048, retry_timeout: Duration::ZERO }
    }
}

/// Reads cost a round trip only for keys that the view has not seen. Writes and checkpoints cost
/// none: they take effect here at once, and reach the server behind the execution.
///
/// As on a [`Fork`](crate::Fork), a call takes its place **when it is made**, not when its future is
/// awaited, and dropping the future does not take it back.
///
/// If the server refuses a write, every later call fails with that refusal, and so does the commit.
/// If the server fails, the view goes on with another. Clones are handles to the same view.
#[derive(Clone)]
pub struct ExecutorView(Arc<Inner>);

struct Inner {
    base: Arc<BaseReader>,
    /// Whatever is handed to the writer under this lock keeps the order of the view's calls.
    local: Mutex<Local>,
    mode: Mode,
    publishes: Publishes,
}

struct Local {
    overlay: Overlay,
    commits_called: u64,
}

/// Where a `get` has its value from.
enum Got {
    Here(Option<Field>),
    Later(BoxFuture<'static, Result<Option<Field>>>),
}

enum Mode {
    Real { writer: Writer, items_per_write: usize },
    Dry(Mutex<Pass>),
    Verifying(Verifying),
}

impl ExecutorView {
    /// Forks a block, or the tip.
    pub async fn open(client: &Client, block: Option<BlockNumber>) -> Result<Self> {
        Ok(Self::of(client, ReplayableFork::open(client, block).await?, ViewOptions::default()))
    }

    /// Forks a block whose header is at hand, as from a commit or [`Client::subscribe_tip`], and takes
    /// no round trip: the fork opens beside the view's first reads.
    ///
    /// If it cannot be opened, or `base` is not that block's header, every call fails from then on.
    /// Any call that needs a server waits to learn that.
    pub fn at(client: &Client, base: Header, options: ViewOptions) -> Result<Self> {
        let why = format!("that is not the header of block {}", base.number);
        let wrong = Code::InvalidArgument.because(why);
        if base.trees.len() != client.genesis().trees.len() {
            return Err(wrong);
        }
        let (opener, expected) = (client.clone(), base.clone());
        let (tell, checked) = oneshot::channel();
        let opening = async move {
            let open = || ReplayableFork::open(&opener, Some(expected.number));
            let opened = open_within(options.retry_timeout, open).await;
            let fork =
                opened.and_then(|it| if *it.base() == expected { Ok(it) } else { Err(wrong) });
            _ = tell.send(fork.as_ref().map(drop).map_err(Clone::clone));
            fork
        };
        let view = Self::start(client, maybe_done(opening.boxed()), base, None, options);
        let closed = |_| Err(Code::ForkNotFound.because("it was closed before it had opened"));
        view.0.base.wait_for(checked.map(move |it| it.unwrap_or_else(closed)).boxed().shared());
        Ok(view)
    }

    /// A view on top of `fork`, which must have no changes since it was opened or last sealed.
    /// Otherwise every call is `invalid_argument`, since the view's reads would miss them.
    pub fn of(client: &Client, fork: ReplayableFork, options: ViewOptions) -> Self {
        let (header, proposal) = (fork.base().clone(), fork.proposal().cloned());
        let fork = match fork.change_count() {
            0 => Ok(fork),
            _ => Err(Code::InvalidArgument.because("the view was made of a fork that has changes")),
        };
        Self::start(client, MaybeDone::Done(fork), header, proposal, options)
    }

    fn start(
        client: &Client,
        fork: MaybeDone<BoxFuture<'static, Result<ReplayableFork>>>,
        header: Header,
        proposal: Option<Proposal>,
        options: ViewOptions,
    ) -> Self {
        let (parent, overlay) = match &proposal {
            Some(proposal) => (proposal.id.into(), Overlay::new(&proposal.trees)),
            None => (header.number.into(), Overlay::new(&header.trees)),
        };
        // A fork keeps a base that is pruned under it, so its reads need not depend on an archive.
        let is_archived = client.is_archived(Some(parent));
        let reader = if is_archived { client.clone() } else { client.without_archives() };
        let base = BaseReader::new(reader, header, parent, options.cached_keys.max(1));
        let writer =
            Writer::spawn(client, fork, proposal, base.fork_server.clone(), options.retry_timeout);
        let items_per_write = options.items_per_write.max(1);
        Self::new(base, overlay, Mode::Real { writer, items_per_write })
    }

    fn new(base: Arc<BaseReader>, overlay: Overlay, mode: Mode) -> Self {
        let local = Mutex::new(Local { overlay, commits_called: 0 });
        Self(Arc::new(Inner { base, local, mode, publishes: Publishes::default() }))
    }

    /// The block that the view was forked from, or the newest committed one under its first
    /// proposal.
    pub fn base(&self) -> &Header {
        &self.0.base.header
    }

    /// A slot's value, or `None` if the tree lacks the key. A key of a set has the value zero.
    /// Misses that wait at the same time share a request.
    #[inline]
    pub fn get(
        &self,
        tree: TreeId,
        key: Field,
    ) -> impl Future<Output = Result<Option<Field>>> + Send + Unpin + use<> {
        let is_starved =
            || matches!(&self.0.mode, Mode::Real { writer, .. } if writer.is_starved());
        let later = match self.start_get(tree, key) {
            Ok(Got::Here(value)) if !is_starved() => {
                return ready(Ok(value)).left_future();
            }
            Ok(Got::Here(value)) => tokio::task::yield_now().map(move |()| Ok(value)).boxed(),
            Ok(Got::Later(value)) => value,
            Err(error) => return ready(Err(error)).left_future(),
        };
        let view = self.clone();
        later.inspect(move |_| view.writer().into_iter().for_each(Writer::note_wait)).right_future()
    }

    #[inline]
    fn start_get(&self, tree: TreeId, key: Field) -> Result<Got> {
        self.check_sound()?;
        let base = &self.0.base;
        base.check_kind(tree, &[TreeKind::IndexedSet, TreeKind::IndexedMap])?;
        base.genesis().hash().check([&key])?;
        if let Some(verifying) = self.as_verifying() {
            return verifying.call(|state| state.get(tree, key)).map(Got::Here);
        }
        let key = Key::new(tree, key);
        let mut local = self.0.local.lock();
        Ok(match (local.overlay.get(&key), &self.0.mode) {
            (Some(Written::Value(value)), _) => Got::Here(Some(value)),
            (Some(Written::Uncertain), Mode::Real { .. }) => {
                drop(local);
                Got::Later(self.get_on_fork(key).boxed())
            }
            (Some(Written::Uncertain), Mode::Dry(_)) => Got::Here(None),
            (None, Mode::Real { writer, .. }) => match base.read_cached(&key) {
                Some(value) => Got::Here(value),
                None => {
                    // The fork may have to answer, and must then be past these.
                    if let Some(reverts) = local.overlay.take_reverts() {
                        writer.defer(reverts);
                        base.end_batch();
                    }
                    Got::Later(base.miss(key, &writer.runtime, &|| writer.stand_by()).boxed())
                }
            },
            (_, Mode::Verifying(_)) => unreachable!("its witness has answered"),
            (None, Mode::Dry(pass)) => Got::Here(pass.lock().read(key, base.peek(&key))),
        })
    }

    fn get_on_fork(&self, key: Key) -> impl Future<Output = Result<Option<Field>>> + Send + use<> {
        self.0.base.count_round_trip(1);
        let read = Read::Values { tree: key.tree, keys: vec![key.field] };
        self.run(read.into()).map(|answer| match answer? {
            Answer::Values(values) if values.len() == 1 => Ok(values[0]),
            _ => Err(misfit()),
        })
    }

    /// Sets a slot of an indexed map. Setting slot 0 to 0 is refused, and the view goes on.
    pub fn put(&self, tree: TreeId, key: Field, value: Field) -> Result<()> {
        self.write(tree, TreeKind::IndexedMap, Item { key, value })
    }

    /// Adds a key to an indexed set. Only the server checks that it is new, and its refusal ends
    /// the view, so [`get`](Self::get) the key first.
    pub fn insert(&self, tree: TreeId, key: Field) -> Result<()> {
        self.write(tree, TreeKind::IndexedSet, key.into())
    }

    /// Adds a leaf to an append-only tree.
    pub fn append(&self, tree: TreeId, leaf: Field) -> Result<()> {
        self.write(tree, TreeKind::AppendOnly, leaf.into())
    }

    /// Saves the view's state, and gives the number of open checkpoints. Writes that a checkpoint
    /// could revert stay in the client until a call needs them on the server.
    pub fn checkpoint(&self) -> Result<u32> {
        self.change(|overlay| Ok(overlay.checkpoint()), |state| Ok(state.checkpoint()))
    }

    /// Ends the newest checkpoint and undoes the writes since. Gives the number still open.
    pub fn revert(&self) -> Result<u32> {
        self.change(Overlay::revert, PartialState::revert)
    }

    /// Reverts checkpoints until `depth` are open. To undo the one for which
    /// [`checkpoint`](Self::checkpoint) gave `n`, and all later ones, pass `n - 1`. If fewer than
    /// `depth` are open, it is refused as `no_checkpoint`.
    pub fn revert_to(&self, depth: u32) -> Result<()> {
        self.change(
            |overlay| above(depth, overlay.depth())?.try_for_each(|_| overlay.revert().map(drop)),
            |state| above(depth, state.depth())?.try_for_each(|_| state.revert().map(drop)),
        )
    }

    /// The number of open checkpoints.
    pub fn depth(&self) -> u32 {
        self.as_verifying().map_or_else(|| self.0.local.lock().overlay.depth(), Verifying::depth)
    }

    /// Ends the newest checkpoint and keeps the writes since. Gives the number still open.
    pub fn keep(&self) -> Result<u32> {
        self.change(Overlay::keep, PartialState::keep)
    }

    /// The roots with every write so far, those under open checkpoints too.
    pub fn roots(&self) -> impl Future<Output = Result<Vec<TreeState>>> + Send + use<> {
        self.run(Read::Roots.into()).map(|answer| roots_in(answer?))
    }

    /// Publishes the fork as [`crate::Fork::publish`] does, and gives its roots.
    pub fn publish(&self) -> impl Future<Output = Result<Vec<TreeState>>> + Send + use<> {
        let view = self.clone();
        self.submit(vec![Op::Publish, Read::Roots.into()]).map(move |answers| {
            let mut answers = answers.into_iter();
            answers.next().expect("each op has a result")?;
            answers.next().expect("each op has a result").and_then(roots_in).map_err(|error| {
                view.0.publishes.note_doubt();
                Code::OutcomeUnknown.because(format!("it is published, but its roots gave {error}"))
            })
        })
    }

    /// Like [`crate::Fork::commit`]. From this call on the view takes no changes, unless the commit
    /// is refused.
    pub fn commit(&self, metadata: Vec<u8>) -> impl Future<Output = Result<Header>> + Send + use<> {
        self.commit_expecting(metadata, ExpectedRoots::default())
    }

    /// Like [`crate::Fork::commit_expecting`].
    pub fn commit_expecting(
        &self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> impl Future<Output = Result<Header>> + Send + use<> {
        let terms = CommitTerms { metadata, roots: roots.clone(), if_version: None };
        crate::fork::with_roots(roots, self.commit_on(terms))
    }

    /// Like [`commit`](Self::commit), but refused as `stale_base` unless the chain still has the
    /// version that [`Client::hold_head`] gave.
    pub fn commit_if(
        &self,
        metadata: Vec<u8>,
        version: ChainVersion,
    ) -> impl Future<Output = Result<Header>> + Send + use<> {
        self.commit_on(CommitTerms { metadata, if_version: Some(version), ..Default::default() })
    }

    fn commit_on(&self, terms: CommitTerms) -> impl Future<Output = Result<Header>> + Send + use<> {
        let verdict = self.check_sound().and(self.writer()).map(|writer| {
            let mut local = self.0.local.lock();
            local.commits_called += 1;
            writer.stream(local.overlay.take_queue());
            writer.commit(terms, local.commits_called)
        });
        async { verdict?.await }
    }

    /// Like [`crate::Fork::fate`].
    pub fn fate(&self) -> impl Future<Output = Result<Fate>> + Send + use<> {
        match self.writer() {
            Ok(writer) => writer.fate().left_future(),
            Err(_has_no_fork) => ready(Ok(Fate::Uncommitted)).right_future(),
        }
    }

    /// Like [`crate::Fork::publishes`].
    pub fn publishes(&self) -> Publishes {
        self.0.publishes.clone()
    }

    /// What the reads have cost so far.
    pub fn fetches(&self) -> Fetches {
        self.0.base.fetches()
    }

    /// The id of a commit that has ended `outcome_unknown`, for [`Client::outcome`].
    pub fn attempt_in_doubt(&self) -> Option<AttemptId> {
        self.writer().ok()?.attempt_in_doubt()
    }

    /// How often its writes have moved to a new fork.
    pub fn rebuilds(&self) -> u64 {
        match &self.0.mode {
            Mode::Real { writer, .. } => writer.rebuilds(),
            Mode::Dry(_) | Mode::Verifying(_) => 0,
        }
    }

    /// Fails if the fork lacks a change that the view has reported as done. So does every other
    /// call. Like them, it keeps the fork's lease from running out.
    #[inline]
    pub fn check_sound(&self) -> Result<()> {
        match &self.0.mode {
            Mode::Real { writer, .. } => {
                writer.note_use();
                writer.check_sound()
            }
            Mode::Dry(_) => Ok(()),
            Mode::Verifying(verifying) => verifying.check_sound(),
        }
    }

    fn run(&self, op: Op) -> impl Future<Output = Result<Answer>> + Send + use<> {
        self.submit(vec![op]).map(|mut answers| answers.pop().expect("each op has a result"))
    }

    #[inline]
    fn write(&self, tree: TreeId, kind: TreeKind, item: Item) -> Result<()> {
        self.0.base.check_kind(tree, &[kind])?;
        let genesis = self.0.base.genesis();
        genesis.check_single(genesis.tree(tree)?, item)?;
        if !kind.is_indexed() && matches!(self.0.mode, Mode::Dry(_)) {
            // Nothing in a dry run can read it.
            return Ok(());
        }
        let write = |overlay: &mut Overlay| {
            overlay.write(tree, item, kind.is_indexed());
            Ok(())
        };
        self.change(write, |state| state.write(tree, item))
    }

    #[inline]
    fn change<T>(
        &self,
        change: impl FnOnce(&mut Overlay) -> Result<T>,
        on_witness: impl FnOnce(&mut PartialState) -> Result<T>,
    ) -> Result<T> {
        if let Some(verifying) = self.as_verifying() {
            return verifying.call(on_witness);
        }
        self.check_sound()?;
        let mut local = self.0.local.lock();
        self.check_not_frozen(&local)?;
        let changed = change(&mut local.overlay)?;
        self.stream_if_due(&mut local.overlay);
        Ok(changed)
    }

    #[inline]
    fn stream_if_due(&self, overlay: &mut Overlay) {
        if let Mode::Real { writer, items_per_write } = &self.0.mode
            && overlay.has_settled(*items_per_write)
        {
            writer.stream(overlay.take_queue());
        }
    }

    fn expect_published(&self, writer: &Writer) {
        if self.0.base.client().cluster.dialer.config.digests {
            let mut local = self.0.local.lock();
            local.overlay.holds_items_back = true;
            writer.expect_published();
        }
    }

    fn writer(&self) -> Result<&Writer> {
        match &self.0.mode {
            Mode::Real { writer, .. } => Ok(writer),
            Mode::Dry(_) => Err(Code::InvalidArgument.because("a dry run has no fork")),
            Mode::Verifying(_) => {
                Err(Code::InvalidArgument.because("a verifying view has no fork"))
            }
        }
    }

    /// Fails while the view's last commit has won, or still may.
    #[inline]
    fn check_not_frozen(&self, local: &Local) -> Result<()> {
        match &self.0.mode {
            Mode::Real { writer, .. } if local.commits_called > writer.last_refused_commit() => {
                Err(Code::InvalidArgument.because("the view's commit has been called"))
            }
            _ => Ok(()),
        }
    }
}

/// Those of the `open` checkpoints that lie above `depth`.
fn above(depth: u32, open: u32) -> Result<Range<u32>> {
    if depth > open {
        let why = format!("the view cannot revert to depth {depth}, since its depth is {open}");
        return Err(Code::NoCheckpoint.because(why));
    }
    Ok(depth..open)
}

fn roots_in(answer: Answer) -> Result<Vec<TreeState>> {
    if let Answer::Roots(trees) = answer { Ok(trees) } else { Err(misfit()) }
}
