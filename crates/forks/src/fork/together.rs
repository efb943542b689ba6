//! Running a request's inserts, roots and paths with their hashing put off, and done in one batch.

use super::item_count;
use super::state::{State, as_read};
use crate::view::Deferred;
use forkwood_sched::TimeSlice;
use forkwood_trees::{Answer, Op, Read, Result};

/// A few tens of milliseconds of hashing, and a few megabytes.
const MAX_ITEMS: usize = 8192;

/// The first operations of a request that can be hashed together.
pub(super) struct Span {
    /// How many operations the span has, which is at least one.
    pub ops: usize,
    /// Whether they need hashes at more than one moment.
    pub has_many_moments: bool,
}

impl Span {
    pub fn at_start_of(ops: &[Op]) -> Self {
        let (mut count, mut items, mut moments) = (0, 0, 0);
        let mut has_changed = true;
        for op in ops {
            items += item_count(op);
            match op {
                _ if items > MAX_ITEMS => break,
                Op::Write(_) => has_changed = true,
                Op::Insert { .. } => (moments, has_changed) = (moments + 1, true),
                Op::Read(Read::Roots | Read::Path { .. }) => {
                    moments += usize::from(std::mem::take(&mut has_changed));
                }
                Op::Read(_) => {}
                _ => break,
            }
            count += 1;
        }
        Self { ops: count.max(1), has_many_moments: moments > 1 }
    }
}

impl State {
    /// Answers the rest of `ops`, which are a [`Span`]. If anything fails for a reason other than
    /// its content, it undoes them all, since only running them singly shows which of them fail.
    pub(super) async fn try_together(&mut self, ops: &[Op], answers: &mut Vec<Result<Answer>>) {
        let (cursors, undone_bytes) = (self.view.cursors.clone(), self.undone_bytes);
        let done = answers.len();
        if self.run_together(ops, answers).await.is_err() {
            self.view.cursors = cursors;
            self.undone_bytes = undone_bytes;
            answers.truncate(done);
        }
    }

    async fn run_together(&mut self, ops: &[Op], answers: &mut Vec<Result<Answer>>) -> Result<()> {
        let mut deferred = Deferred::default();
        let mut time_slice = TimeSlice::new();
        while let Some(op) = ops.get(answers.len()) {
            time_slice.yield_if_due().await;
            let done = answers.len();
            match op {
                Op::Read(read) if self.view.can_defer(read) => {
                    answers.push(Ok(self.view.defer(read, done, &mut deferred).await));
                }
                Op::Read(_) => {
                    let reads = ops[done..].iter().map_while(as_read);
                    let reads: Vec<_> = reads.take_while(|it| !self.view.can_defer(it)).collect();
                    self.view.read(&reads, answers).await;
                }
                _ => self.change_or_refuse(op, &mut deferred, answers).await?,
            }
            self.check_still_valid(&answers[done..])?;
        }
        self.view.settle(deferred, answers).await?;
        self.check_still_valid(&[])
    }
}
