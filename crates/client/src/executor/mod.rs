//! An executor's view of a fork: state that lives beside the code that reads and writes it.
//!
//! A fork's base never changes, and only this client writes to the fork. So whatever the view has
//! read or written stays true, and nothing is ever invalidated. The server still checks every write.

mod base;
mod cache;
mod key;
mod overlay;
mod writer;

pub use base::{Fetches, KeyList};

use crate::{Client, ReplayableFork};
use base::Base;
use forkwood_trees::{
    BlockNumber, Code, ExpectedRoots, Field, Header, Item, Op, Read, Result, TreeId, TreeKind,
    TreeState,
};
use key::{Key, KeyMap};
use overlay::Overlay;
use parking_lot::{Mutex, MutexGuard};
use std::sync::Arc;
use writer::Writer;

/// A dry run that still finds new keys after this many passes leaves the rest to the real run.
const MAX_DRY_PASSES: usize = 8;

/// How much an [`ExecutorView`] caches, and how it batches its writes.
#[derive(Clone, Copy, Debug)]
pub struct ViewOptions {
    /// The view keeps at least this many of the keys that it has read from the base, and at most
    /// twice as many, at about 100 bytes each. It also bounds a [`KeyList`].
    pub cached_keys: usize,
    /// How many items the view gathers before it sends them. Views that agree on this send equal
    /// writes for equal blocks, which a server then receives only once.
    pub items_per_write: usize,
}

impl Default for ViewOptions {
    fn default() -> Self {
        Self { cached_keys: 1 << 18, items_per_write: 2048 }
    }
}

/// Reads cost a round trip only for keys that the view has not seen. Writes and checkpoints cost
/// none: they take effect here at once, and reach the server behind the execution.
///
/// If the server refuses a write, every later call fails with that refusal, and so does the commit.
/// If the server fails, the view goes on with another. Clones are handles to the same view.
#[derive(Clone)]
pub struct ExecutorView(Arc<Inner>);

struct Inner {
    base: Arc<Base>,
    overlay: Mutex<Overlay>,
    mode: Mode,
}

enum Mode {
    Real {
        writer: Writer,
        items_per_write: usize,
    },
    /// A pass of a dry run, with the keys that it lacked.
    Dry(Mutex<KeyMap<()>>),
}

impl ExecutorView {
    /// Forks a block, or the tip.
    pub async fn open(client: &Client, block: Option<BlockNumber>) -> Result<Self> {
        Ok(Self::of(client, ReplayableFork::open(client, block).await?, ViewOptions::default()))
    }

    /// `fork` must have no writes yet.
    pub fn of(client: &Client, fork: ReplayableFork, options: ViewOptions) -> Self {
        let (header, writer) = (fork.base().clone(), Writer::spawn(fork.rebuilding_when_lost()));
        let base = Base::new(client.clone(), writer.reader(), header, options.cached_keys.max(1));
        let mode = Mode::Real { writer, items_per_write: options.items_per_write.max(1) };
        Self(Arc::new(Inner { base, overlay: Mutex::default(), mode }))
    }

    /// The block that the view was forked from.
    pub fn base(&self) -> &Header {
        &self.0.base.header
    }

    /// A slot's value, or `None` if the tree lacks the key. A key of a set has the value zero.
    /// Misses that wait at the same time share a request.
    pub async fn get(&self, tree: TreeId, key: Field) -> Result<Option<Field>> {
        if let Mode::Real { writer, .. } = &self.0.mode {
            writer.yield_if_starved().await;
        }
        self.check_sound()?;
        self.0.base.check_kind(tree, &[TreeKind::IndexedSet, TreeKind::IndexedMap])?;
        let key = Key(tree, key);
        if let Some(written) = self.0.overlay.lock().get(key) {
            return Ok(Some(written));
        }
        let Mode::Dry(missed) = &self.0.mode else { return self.0.base.read(key).await };
        Ok(self.0.base.peek(key).unwrap_or_else(|| {
            missed.lock().insert(key, ());
            None
        }))
    }

    /// Sets a slot of an indexed map.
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

    /// Saves the view's state, and gives the number of open checkpoints. Writes stay in the client
    /// for as long as a checkpoint could revert them.
    pub fn checkpoint(&self) -> Result<u32> {
        self.change(|overlay| Ok(overlay.checkpoint()))
    }

    /// Ends the newest checkpoint and undoes the writes since. Gives the number still open.
    pub fn revert(&self) -> Result<u32> {
        self.change(Overlay::revert)
    }

    /// Ends the newest checkpoint and keeps the writes since. Gives the number still open.
    pub fn keep(&self) -> Result<u32> {
        self.change(Overlay::keep)
    }

    /// The roots with every write so far, those under open checkpoints too.
    pub async fn roots(&self) -> Result<Vec<TreeState>> {
        let roots = {
            let (writer, mut overlay) = self.lock_for_the_server()?;
            let mut ops = Vec::from_iter(overlay.take_settled().map(Op::from));
            match overlay.revertible() {
                None => ops.push(Read::Roots.into()),
                Some(write) => {
                    ops.extend([Op::Checkpoint, write.into(), Read::Roots.into(), Op::Revert]);
                }
            }
            writer.roots_after(ops)
        };
        roots.await
    }

    /// Keeps all open checkpoints, and publishes the fork as [`crate::Fork::publish`] does.
    pub async fn publish(&self) -> Result<Vec<TreeState>> {
        let roots = {
            let (writer, mut overlay) = self.lock_for_the_server()?;
            overlay.keep_all();
            let mut ops = Vec::from_iter(overlay.take_settled().map(Op::from));
            ops.extend([Read::Roots.into(), Op::Publish]);
            writer.roots_after(ops)
        };
        roots.await
    }

    /// Like [`crate::Fork::commit`]. From this call on the view takes no more changes.
    pub async fn commit(&self, metadata: Vec<u8>) -> Result<Header> {
        self.commit_expecting(metadata, ExpectedRoots::default()).await
    }

    /// Like [`crate::Fork::commit_expecting`].
    pub async fn commit_expecting(
        &self,
        metadata: Vec<u8>,
        roots: ExpectedRoots,
    ) -> Result<Header> {
        let verdict = {
            let (writer, mut overlay) = self.lock_for_the_server()?;
            overlay.keep_all();
            overlay.is_frozen = true;
            overlay.take_settled().into_iter().for_each(|write| writer.write(write));
            writer.commit(metadata, roots)
        };
        verdict.await
    }

    /// Fetches what these transactions will read, in a few round trips however many they are.
    ///
    /// It executes them in order on a scratch copy of this view, where a key that is not at hand
    /// reads as absent. It fetches those keys together, and repeats until none is missing. So
    /// `execute` must tolerate any value and have no effect outside the view that it is given. What
    /// it returns is ignored, and the checkpoints that it leaves open are reverted.
    pub async fn dry_run<'a, T, F: Future>(
        &self,
        transactions: &'a [T],
        execute: impl Fn(Self, &'a T) -> F,
    ) -> Result<()> {
        let (base, mut room) = (&self.0.base, self.0.base.cached_keys);
        for _ in 0..MAX_DRY_PASSES {
            self.check_sound()?;
            let overlay = Mutex::new(self.0.overlay.lock().scratch_copy());
            let mode = Mode::Dry(Mutex::default());
            let scratch = Self(Arc::new(Inner { base: base.clone(), overlay, mode }));
            for transaction in transactions {
                execute(scratch.clone(), transaction).await;
                scratch.0.overlay.lock().forget_history();
            }
            let Mode::Dry(missed) = &scratch.0.mode else { unreachable!("it was made so") };
            // More would push out what the first transactions need.
            let missed: Vec<Key> = missed.lock().keys().take(room).copied().collect();
            if missed.is_empty() {
                break;
            }
            room -= missed.len();
            base.fetch(&missed).await?;
        }
        Ok(())
    }

    /// The keys that real reads have needed from the base, for a proposal to carry.
    pub fn keys_read(&self) -> KeyList {
        self.0.base.keys_read()
    }

    /// [`keys_read`](Self::keys_read) for a proposer, whose keys are no secret any more. It also
    /// sends them, in the background, to the servers that take validators. Those look them up while
    /// the proposal travels, and no validator has to send them.
    pub fn publish_keys(&self) -> KeyList {
        let keys = self.keys_read();
        self.0.base.announce(&keys);
        keys
    }

    /// Fetches the keys of a **public** list, such as a proposal's. A server looks each such list up
    /// once, and a client takes a second round trip to send it only if the server lacks it.
    ///
    /// A list that is wrong, partial or too long, or that cannot be fetched, costs only time.
    pub async fn load(&self, keys: &KeyList) {
        self.0.base.load(keys).await;
    }

    /// What the reads have cost so far.
    pub fn fetches(&self) -> Fetches {
        self.0.base.fetches()
    }

    /// How often its writes have moved to a new fork.
    pub fn rebuilds(&self) -> u64 {
        match &self.0.mode {
            Mode::Real { writer, .. } => writer.rebuilds(),
            Mode::Dry(_) => 0,
        }
    }

    fn write(&self, tree: TreeId, kind: TreeKind, item: Item) -> Result<()> {
        self.0.base.check_kind(tree, &[kind])?;
        self.change(|overlay| {
            overlay.write(tree, item, kind.is_indexed());
            Ok(())
        })
    }

    fn change<T>(&self, change: impl FnOnce(&mut Overlay) -> Result<T>) -> Result<T> {
        self.check_sound()?;
        let mut overlay = self.0.overlay.lock();
        if overlay.is_frozen {
            return Err(Code::InvalidArgument.because("the view's commit has been called"));
        }
        let changed = change(&mut overlay)?;
        if let Mode::Real { writer, items_per_write } = &self.0.mode
            && overlay.settled_items() >= *items_per_write
        {
            overlay.take_settled().into_iter().for_each(|write| writer.write(write));
        }
        Ok(changed)
    }

    /// Whatever is handed to the writer under this lock keeps the order of the view's calls.
    fn lock_for_the_server(&self) -> Result<(&Writer, MutexGuard<'_, Overlay>)> {
        self.check_sound()?;
        match &self.0.mode {
            Mode::Real { writer, .. } => Ok((writer, self.0.overlay.lock())),
            Mode::Dry(_) => Err(Code::InvalidArgument.because("a dry run has no fork")),
        }
    }

    fn check_sound(&self) -> Result<()> {
        match &self.0.mode {
            Mode::Real { writer, .. } => writer.check_sound(),
            Mode::Dry(_) => Ok(()),
        }
    }
}
