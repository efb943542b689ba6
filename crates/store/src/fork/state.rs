//! What a fork holds, and how each operation changes it.

use super::memory::{CHECKPOINT_BYTES, LEAF_BYTES};
use crate::pace::Pace;
use crate::spread::ahead::Foreseen;
use crate::trail::{Cursor, Holding};
use crate::view::{MAX_CHANGES, View};
use forkwood_trees::{Answer, Code, Op, Read, Result};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub(super) struct State {
    pub view: View,
    checkpoints: Vec<Checkpoint>,
    /// Of writes that were reverted or refused, and that the trails keep for as long as this fork.
    undone_bytes: u64,
}

/// Counts against the budget for all forks for as long as it is open.
struct Checkpoint {
    cursors: Vec<Cursor>,
    meter: Arc<AtomicU64>,
    bytes: u64,
    /// With those of the checkpoints before it.
    stack_bytes: u64,
}

impl Checkpoint {
    /// It answers for the old hashes that the checkpoint before it keeps alive.
    fn of(view: &View, previous: Option<&Self>) -> Result<Self> {
        let forest = &view.block.forest;
        forest.check_room_for_forks()?;
        let pairs = view.cursors.iter().zip(previous.iter().flat_map(|it| &it.cursors));
        let replaced =
            pairs.map(|(new, old)| new.bytes_replaced_since(old, view.block.size(new.tree)));
        let bytes = CHECKPOINT_BYTES + replaced.sum::<u64>();
        forest.fork_bytes.fetch_add(bytes, Relaxed);
        Ok(Self {
            cursors: view.cursors.clone(),
            meter: forest.fork_bytes.clone(),
            bytes,
            stack_bytes: bytes + previous.map_or(0, |it| it.stack_bytes),
        })
    }
}

impl Drop for Checkpoint {
    fn drop(&mut self) {
        self.meter.fetch_sub(self.bytes, Relaxed);
    }
}

impl State {
    pub fn new(mut view: View) -> Self {
        view.cursors.iter_mut().for_each(|cursor| cursor.is_budgeted = true);
        Self { view, checkpoints: Vec::new(), undone_bytes: 0 }
    }

    pub fn foresee(&self, ops: &[Op]) -> Option<Foreseen> {
        let writes =
            ops.iter().filter_map(|op| if let Op::Write(it) = op { Some(it) } else { None });
        let written = writes.flat_map(|write| self.view.keys_to_look_up(write));
        Foreseen::of(&self.view.block.forest.base, ops.iter().filter_map(as_read), written)
    }

    /// An error ends the fork. The operations that have no answer by then did not run.
    pub async fn run(&mut self, ops: &[Op], answers: &mut Vec<Result<Answer>>) -> Result<()> {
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
                self.checkpoints.push(Checkpoint::of(&self.view, self.checkpoints.last())?);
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
            Op::Publish => self.publish().await.map(|()| Answer::Written),
            Op::Read(_) => unreachable!("reads are run in batches"),
        }
    }

    /// Hashing a fork's trails is what offers them to the other servers.
    async fn publish(&mut self) -> Result<()> {
        self.view.roots().await.map(drop)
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

    pub fn bytes(&self) -> u64 {
        self.view.bytes() + self.undone_bytes + self.checkpoint_bytes()
    }

    fn checkpoint_bytes(&self) -> u64 {
        self.checkpoints.last().map_or(0, |last| last.stack_bytes)
    }

    pub fn holdings(&self) -> Vec<Holding> {
        let own = Holding { id: self.checkpoints.as_ptr().addr(), bytes: self.checkpoint_bytes() };
        let mut holdings = vec![own];
        for (tree, mut later) in self.view.cursors.iter().enumerate() {
            holdings.extend(later.holdings());
            for saved in self.checkpoints.iter().rev().map(|it| &it.cursors[tree]) {
                if !saved.shares_segment_with(later) {
                    holdings.extend(saved.holdings());
                    later = saved;
                }
            }
        }
        holdings.retain(|holding| holding.bytes > 0);
        holdings.sort_unstable();
        holdings.dedup_by_key(|holding| holding.id);
        holdings
    }

    fn check_budget(&self, new_items: usize) -> Result<()> {
        let budget = self.view.block.forest.options.fork_budget_bytes;
        // A write past the limit on items is refused for that, which does not end the fork.
        let new_items = if new_items > crate::MAX_WRITE_ITEMS { 0 } else { new_items as u64 };
        if self.bytes() + new_items * LEAF_BYTES > budget
            || self.view.cursors.iter().any(|cursor| cursor.count > MAX_CHANGES)
        {
            Err(Code::Overloaded.because(format!("it passed its budget of {budget} bytes")))
        } else {
            Ok(())
        }
    }
}

fn as_read(op: &Op) -> Option<&Read> {
    if let Op::Read(read) = op { Some(read) } else { None }
}
