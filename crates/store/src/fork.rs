//! A fork: a view that takes operations in order, with checkpoints, a lease and a budget.

use crate::command::Proposal;
use crate::forest::Forest;
use crate::pace::{Pace, Share};
use crate::spread::ahead;
use crate::trail::Cursor;
use crate::view::{Extent, MAX_CHANGES, View, encode_steps};
use forkwood_trees::{Answer, AttemptId, Code, Error, ForkId, Header, MAX_METADATA_BYTES};
use forkwood_trees::{Op, Read, Result};
use parking_lot::Mutex;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// A saved cursor for each tree, and the old path that it keeps alive.
const CHECKPOINT_BYTES: u64 = 4096;
/// The least that an item costs once it is written and hashed.
const ITEM_BYTES: u64 = 340;
/// More items than this are bulk work from the start.
const LONG_REQUEST_ITEMS: usize = 8192;

/// Its base and its own writes, and nothing else. Dropping it closes it.
pub struct Fork {
    watcher: ForkWatcher,
    forest: Weak<Forest>,
}

/// Observes a fork, or ends it, while something else is running it.
#[derive(Clone)]
pub struct ForkWatcher(Arc<Shared>);

struct Shared {
    id: ForkId,
    base: Arc<Header>,
    slot: Mutex<Slot>,
}

struct Slot {
    /// Taken out while operations run, and when the fork is lost.
    state: Option<State>,
    lost: Option<Error>,
    last_use: Instant,
    bytes: u64,
}

struct State {
    view: View,
    checkpoints: Vec<Checkpoint>,
    /// Of writes that were reverted or refused, and that the trails keep for as long as this fork.
    undone_bytes: u64,
}

/// Counts against the budget for all forks for as long as it is open.
struct Checkpoint {
    cursors: Vec<Cursor>,
    meter: Arc<AtomicU64>,
}

impl Checkpoint {
    fn of(view: &View) -> Result<Self> {
        let forest = &view.block.forest;
        forest.check_room_for_forks()?;
        forest.fork_bytes.fetch_add(CHECKPOINT_BYTES, Relaxed);
        Ok(Self { cursors: view.cursors.clone(), meter: forest.fork_bytes.clone() })
    }
}

impl Drop for Checkpoint {
    fn drop(&mut self) {
        self.meter.fetch_sub(CHECKPOINT_BYTES, Relaxed);
    }
}

impl Fork {
    pub(crate) fn new(mut view: View) -> Self {
        view.cursors.iter_mut().for_each(|cursor| cursor.is_budgeted = true);
        let (base, forest) = (view.block.header.clone(), Arc::downgrade(&view.block.forest));
        let state = Some(State { view, checkpoints: Vec::new(), undone_bytes: 0 });
        let slot = Mutex::new(Slot { state, lost: None, last_use: Instant::now(), bytes: 0 });
        let shared = Shared { id: ForkId(rand::random()), base, slot };
        Self { watcher: ForkWatcher(Arc::new(shared)), forest }
    }

    pub(crate) fn belongs_to(&self, forest: &Arc<Forest>) -> bool {
        self.forest.ptr_eq(&Arc::downgrade(forest))
    }

    pub fn watcher(&self) -> ForkWatcher {
        self.watcher.clone()
    }

    /// Runs `ops` in order and gives one answer for each. Adjacent reads run as one batch.
    ///
    /// A refused write changes nothing. One that fails for any reason but its content ends the
    /// fork, so that nothing behind it runs. So does dropping this future before it is done.
    pub async fn run(&mut self, ops: &[Op]) -> Vec<Result<Answer>> {
        self.run_as(&Share::default(), ops.to_vec()).await
    }

    /// [`Fork::run`] on a client's share of the CPU.
    pub async fn run_as(&mut self, share: &Share, ops: Vec<Op>) -> Vec<Result<Answer>> {
        let (state, count) = (self.watcher.take(), ops.len());
        let is_long = ops.iter().map(item_count).sum::<usize>() > LONG_REQUEST_ITEMS;
        let run = async move {
            let mut answers = Vec::with_capacity(count);
            let ran = async {
                let mut state = state?;
                let forest = state.view.block.forest.clone();
                for stretch in ahead::stretches(count) {
                    let reads = ops[stretch.clone()].iter().filter_map(as_read);
                    let work = pin!(state.run(&ops[..stretch.end], &mut answers));
                    ahead::of_reads(&forest.base, reads, work).await?;
                }
                state.view.cursors.iter().for_each(|cursor| cursor.hash_early(&state.view.block));
                Ok(state)
            };
            (ran.await, answers)
        };
        let run = Box::pin(run);
        let (ran, mut answers) =
            if is_long { share.run_in_bulk(run).await } else { share.run(run).await };
        match ran {
            Ok(state) => self.watcher.put_back(state),
            Err(error) => answers.resize(count, Err(self.watcher.end(error))),
        }
        answers
    }

    /// [`Fork::run`] for one operation.
    pub async fn run_one(&mut self, op: impl Into<Op>) -> Result<Answer> {
        self.run(&[op.into()]).await.pop().expect("one answer an operation")
    }

    /// How large a block it would make.
    pub fn extent(&mut self) -> Result<Extent> {
        let state = self.watcher.take()?;
        let extent = state.view.extent();
        self.watcher.put_back(state);
        Ok(extent)
    }

    /// The fork's content as a block. Keep the fork until the verdict, so that it is adopted.
    pub async fn propose(&mut self, attempt: AttemptId, metadata: Vec<u8>) -> Result<Proposal> {
        if metadata.len() > MAX_METADATA_BYTES {
            let message = format!("a block's metadata is at most {MAX_METADATA_BYTES} bytes");
            return Err(Code::InvalidArgument.because(message));
        }
        let mut state = self.watcher.take()?;
        let trees = state.view.roots().await;
        let steps = encode_steps(&state.view.block, &state.view.cursors).await;
        self.watcher.put_back(state);
        self.touch()?;
        Ok(Proposal { attempt, base: self.base().number, trees: trees?, metadata, steps })
    }
}

impl std::ops::Deref for Fork {
    type Target = ForkWatcher;

    fn deref(&self) -> &ForkWatcher {
        &self.watcher
    }
}

impl Drop for Fork {
    fn drop(&mut self) {
        self.revoke("it was closed");
    }
}

impl State {
    /// An error ends the fork. The operations that have no answer by then did not run.
    async fn run(&mut self, ops: &[Op], answers: &mut Vec<Result<Answer>>) -> Result<()> {
        let mut pace = Pace::new();
        while let Some(op) = ops.get(answers.len()) {
            pace.breathe().await;
            let done = answers.len();
            let reads: Vec<&Read> = ops[done..].iter().map_while(as_read).collect();
            if reads.is_empty() {
                let cursors = self.view.cursors.clone();
                match self.change(op).await {
                    Err(error) if !error.code.is_about_content() => return Err(error),
                    Err(refusal) => {
                        self.go_back(cursors);
                        answers.push(Err(refusal));
                    }
                    answer => answers.push(answer),
                }
            } else {
                self.view.read(&reads, answers).await;
            }
            // The holders of a spread base may have folded past a view that is still valid here.
            let mut errors = answers[done..].iter().filter_map(|answer| answer.as_ref().err());
            let pruned = errors.find(|error| error.code == Code::BlockPruned).cloned();
            let valid = self.view.block.if_still_valid(pruned.map_or(Ok(()), Err));
            valid.inspect_err(|_| answers.truncate(done))?;
        }
        Ok(())
    }

    async fn change(&mut self, op: &Op) -> Result<Answer> {
        match op {
            Op::Write(write) => {
                self.check_budget(write.item_count())?;
                self.view.write(write).await?;
                self.check_budget(0).map(|()| Answer::Written)
            }
            Op::Insert { tree, items, witness } => {
                self.check_budget(items.len())?;
                let answer = Box::pin(self.view.insert(*tree, items, *witness)).await?;
                self.check_budget(0).map(|()| answer)
            }
            Op::Checkpoint => {
                self.checkpoints.push(Checkpoint::of(&self.view)?);
                self.check_budget(0).map(|()| self.depth())
            }
            Op::Revert | Op::Keep => {
                let none = || Code::NoCheckpoint.because("the fork has no open checkpoint");
                let mut saved = self.checkpoints.pop().ok_or_else(none)?;
                if *op == Op::Revert {
                    self.go_back(std::mem::take(&mut saved.cursors));
                }
                Ok(self.depth())
            }
            Op::Read(_) => unreachable!("reads are run in batches"),
        }
    }

    fn go_back(&mut self, cursors: Vec<Cursor>) {
        let before = self.view.bytes();
        self.view.cursors = cursors;
        let undone = self.undone_bytes + before.saturating_sub(self.view.bytes());
        let kept = self.view.cursors.iter().map(Cursor::bytes_left_behind).sum();
        self.undone_bytes = undone.min(kept);
    }

    fn depth(&self) -> Answer {
        Answer::Depth(self.checkpoints.len() as u32)
    }

    fn bytes(&self) -> u64 {
        self.view.bytes() + self.undone_bytes + self.checkpoints.len() as u64 * CHECKPOINT_BYTES
    }

    fn check_budget(&self, new_items: usize) -> Result<()> {
        let budget = self.view.block.forest.options.fork_budget_bytes;
        // A write past the limit on items is refused for that, which does not end the fork.
        let new_items = if new_items > crate::MAX_WRITE_ITEMS { 0 } else { new_items as u64 };
        if self.bytes() + new_items * ITEM_BYTES > budget
            || self.view.cursors.iter().any(|cursor| cursor.count > MAX_CHANGES)
        {
            Err(Code::Overloaded.because(format!("it passed its budget of {budget} bytes")))
        } else {
            Ok(())
        }
    }
}

fn item_count(op: &Op) -> usize {
    match op {
        Op::Write(write) => write.item_count(),
        Op::Insert { items, .. } => items.len(),
        _ => 0,
    }
}

fn as_read(op: &Op) -> Option<&Read> {
    if let Op::Read(read) = op { Some(read) } else { None }
}

impl ForkWatcher {
    pub fn id(&self) -> ForkId {
        self.0.id
    }

    pub fn base(&self) -> &Arc<Header> {
        &self.0.base
    }

    /// About the memory that the fork would hold if it shared nothing.
    pub fn bytes(&self) -> u64 {
        self.0.slot.lock().bytes
    }

    pub fn idle(&self) -> Duration {
        self.0.slot.lock().last_use.elapsed()
    }

    /// `fork_not_found` with the reason, once the fork is gone.
    pub fn lost(&self) -> Option<Error> {
        let slot = self.0.slot.lock();
        let revoked = slot.state.as_ref().and_then(|state| state.view.block.revoked());
        match revoked.map(str::to_owned) {
            None => slot.lost.clone(),
            Some(reason) => {
                drop(slot);
                Some(self.revoke(&reason))
            }
        }
    }

    /// Renews the lease.
    pub fn touch(&self) -> Result<()> {
        self.0.slot.lock().last_use = Instant::now();
        self.lost().map_or(Ok(()), Err)
    }

    /// Ends the fork, and returns what it answers from now on. The first reason stays.
    pub fn revoke(&self, reason: &str) -> Error {
        self.end(Code::ForkNotFound.because(format!("the fork is gone: {reason}")))
    }

    /// Ends the fork if its lease has run out. Returns whether it is still alive.
    pub(crate) fn sweep(&self, lease: Duration) -> bool {
        let slot = self.0.slot.lock();
        let expired = slot.state.is_some() && slot.last_use.elapsed() > lease;
        drop(slot);
        if expired {
            self.revoke(&format!("its lease ran out after {lease:?} without use"));
        }
        self.lost().is_none()
    }

    fn end(&self, cause: Error) -> Error {
        if cause.code != Code::ForkNotFound {
            return self.revoke(&cause.message);
        }
        let mut slot = self.0.slot.lock();
        slot.bytes = 0;
        let (_state, lost) = (slot.state.take(), slot.lost.get_or_insert(cause).clone());
        drop(slot);
        lost
    }

    fn take(&self) -> Result<State> {
        self.touch()?;
        let state = self.0.slot.lock().state.take();
        state.ok_or_else(|| self.revoke("an operation on it was abandoned half way"))
    }

    fn put_back(&self, state: State) {
        let mut slot = self.0.slot.lock();
        if slot.lost.is_none() {
            (slot.bytes, slot.last_use) = (state.bytes(), Instant::now());
            slot.state = Some(state);
        }
    }
}
