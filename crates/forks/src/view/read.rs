//! Answering a run of reads together, so that their look-ups and hashing are batched.

mod batch;
mod get;
mod shared_values;
mod staged;
#[cfg(test)]
mod tests;

use super::View;
use crate::trail::Cursor;
use batch::{Batch, VALUES_PER_STEP};
use forkwood_sched::{self as sched, TimeSlice};
use forkwood_trees::{Answer, BlockNumber, Code, Error, LeafIndex, Read, Result, TreeId};
use futures::future::{join_all, try_join_all};
use futures::{FutureExt, TryFutureExt};
use std::convert::Infallible;
use std::time::Duration;

/// The reads between two yields. They take about a slice if all are path reads that miss the cache.
const READS_PER_STEP: usize = 32;
/// The fewest paths that are worth waking a core for.
const PATHS_PER_PIECE: usize = 16;
/// Bounds the rounds that one request has under way.
const LISTS_AT_ONCE: usize = 4;
/// A read that is tried again alone, and takes this long, needs whatever failed its batch.
const RETRY_TIMEOUT: Duration = Duration::from_secs(1);

/// Stands for the answer to a read that has passed its check and is yet to run.
const OPEN: Answer = Answer::Written;

fn is_open(answer: &Result<Answer>) -> bool {
    matches!(answer, Ok(Answer::Written))
}

fn is_list(read: &Read) -> bool {
    matches!(read, Read::Values { .. } | Read::SharedValues { .. } | Read::Fingerprints { .. })
}

impl View {
    /// Appends one answer for each read.
    pub(crate) async fn read(&mut self, reads: &[&Read], answers: &mut Vec<Result<Answer>>) {
        let is_path = |read: &&Read| matches!(read, Read::Path { .. });
        // On a spread base the time goes into round trips, which are shared only within one task.
        if reads.len() >= 2 * PATHS_PER_PIECE
            && self.block.forest.base.searches_alone()
            && reads.iter().all(is_path)
            && let idle @ 1.. = sched::idle_cores()
        {
            let pieces = (reads.len() / PATHS_PER_PIECE).min(1 + idle);
            Box::pin(self.read_in_pieces(reads, pieces, answers)).await;
        } else {
            self.read_in_steps(reads, answers).await;
        }
    }

    async fn read_in_pieces(
        &mut self,
        reads: &[&Read],
        pieces: usize,
        answers: &mut Vec<Result<Answer>>,
    ) {
        let piece = |reads: &[&Read]| {
            let (mut view, reads) = (self.clone(), Vec::from_iter(reads.iter().copied().cloned()));
            async move {
                let mut answers = Vec::with_capacity(reads.len());
                view.read_in_steps(&Vec::from_iter(&reads), &mut answers).await;
                Ok::<_, Infallible>((view.cursors, answers))
            }
        };
        let pieces = reads.chunks(reads.len().div_ceil(pieces)).map(piece).collect();
        let Ok(done) = sched::on_idle_cores(pieces).await;
        for (cursors, more) in done {
            answers.extend(more);
            // So that what a piece has hashed is kept.
            let newer = self.cursors.iter_mut().zip(cursors).filter(|(own, _)| !own.is_hashed());
            newer.for_each(|(own, cursor)| *own = cursor);
        }
    }

    async fn read_in_steps(&mut self, reads: &[&Read], answers: &mut Vec<Result<Answer>>) {
        let mut time_slice = TimeSlice::new();
        for reads in reads.chunks(READS_PER_STEP) {
            time_slice.yield_if_due().await;
            let start = answers.len();
            answers.extend(reads.iter().map(|read| self.check(read).map(|()| OPEN)));
            let answers = &mut answers[start..];
            let done = self.answer(reads, answers).await;
            if let Err(error) = self.block.if_still_valid(done) {
                self.answer_singly(reads, answers, error).boxed().await;
            }
        }
    }

    /// After `error` has failed a batch, finds which of its reads can be answered all the same.
    async fn answer_singly(&self, reads: &[&Read], answers: &mut [Result<Answer>], error: Error) {
        let is_hopeless = reads.len() == 1 || self.block.revoked().is_some();
        let retry = async |read: &Read| {
            let (mut view, reads, mut answers) = (self.clone(), [read], [Ok(OPEN)]);
            let done = sched::timeout(RETRY_TIMEOUT, view.answer(&reads, &mut answers)).await?;
            let [answer] = answers;
            Some(self.block.if_still_valid(done).and(answer))
        };
        let mut retries = Vec::new();
        for (read, answer) in reads.iter().zip(answers).filter(|(_, answer)| answer.is_ok()) {
            *answer = Err(error.clone());
            if !is_hopeless {
                retries.push(async {
                    if let Some(retried) = retry(read).await {
                        *answer = retried;
                    }
                });
            }
        }
        join_all(retries).await;
    }

    fn check(&self, read: &Read) -> Result<()> {
        self.block.forest.genesis.hash().check(read.keys())?;
        match read {
            Read::Roots | Read::Sizes => Ok(()),
            Read::Leaf { tree, index } | Read::Path { tree, index } => {
                self.check_indices(*tree, &[*index])
            }
            Read::LeafBlock { tree, indices } => self.check_indices(*tree, indices),
            Read::LowLeaf { tree, .. }
            | Read::Values { tree, .. }
            | Read::Fingerprints { tree, .. }
            | Read::SharedValues { tree, .. } => self.indexed_spec(*tree).map(drop),
            Read::Find { tree, .. } | Read::Get { tree, .. } | Read::Multiproof { tree, .. } => {
                self.spec(*tree).map(drop)
            }
        }
    }

    fn check_indices(&self, tree: TreeId, indices: &[LeafIndex]) -> Result<()> {
        let spec = self.spec(tree)?;
        indices.iter().find(|index| index.0 >> spec.height != 0).map_or(Ok(()), |index| {
            let message =
                format!("index {index} is outside {}, of height {}", spec.name, spec.height);
            Err(Code::InvalidArgument.because(message))
        })
    }

    /// Replaces each of `answers` that is [`OPEN`].
    async fn answer(&mut self, reads: &[&Read], answers: &mut [Result<Answer>]) -> Result<()> {
        for (&read, answer) in reads.iter().zip(answers.iter_mut()) {
            let is_batched = matches!(
                read,
                Read::Leaf { .. } | Read::Path { .. } | Read::LowLeaf { .. } | Read::Find { .. }
            );
            if !is_batched && !is_list(read) && is_open(answer) {
                *answer = Ok(Box::pin(self.answer_alone(read)).await?);
            }
        }
        if reads.iter().copied().any(is_list) {
            Box::pin(self.answer_lists(reads, answers)).await?;
        }
        self.hash_for_paths(reads, answers).await?;
        let proposals = self.block.proposals_beneath();
        if proposals.last().map_or(&*self.block, |lowest| lowest.block()).is_in_window() {
            // The batch meets any error again, and notes the damage.
            _ = staged::answer(self, &proposals, reads, answers).await;
            proposals.iter().try_for_each(|proposal| proposal.check_not_revoked())?;
        }
        if answers.iter().any(is_open) {
            Box::pin(self.answer_in_batch(reads, answers)).await?;
        }
        Ok(())
    }

    async fn hash_for_paths(&mut self, reads: &[&Read], answers: &[Result<Answer>]) -> Result<()> {
        let has_paths = |cursor: &Cursor| {
            let is_path =
                |read: &Read| matches!(read, Read::Path { tree, .. } if *tree == cursor.tree);
            reads.iter().zip(answers).any(|(read, answer)| is_path(read) && is_open(answer))
        };
        let mut unhashed = Vec::new();
        for cursor in self.cursors.iter_mut().filter(|cursor| has_paths(cursor)) {
            if !cursor.take_finished_point() {
                unhashed.push(cursor);
            }
        }
        if !unhashed.is_empty() {
            Cursor::hash_all(unhashed, &self.block).boxed().await?;
        }
        Ok(())
    }

    async fn answer_alone(&mut self, read: &Read) -> Result<Answer> {
        Ok(match *read {
            Read::Roots => Answer::Roots(match self.vouched_roots() {
                Some(roots) => roots,
                None => self.roots().await?,
            }),
            Read::Sizes => Answer::Sizes(self.cursors.iter().map(|cursor| cursor.size).collect()),
            Read::LeafBlock { tree, ref indices } => {
                Answer::LeafBlock(self.leaf_blocks(tree, indices).await?)
            }
            Read::Get { tree, ref keys, paths } => Answer::Get(self.get(tree, keys, paths).await?),
            Read::Multiproof { tree, ref keys } => {
                Answer::Multiproof(self.multiproof(tree, keys).await?)
            }
            _ => unreachable!("the other reads are batched, or are lists"),
        })
    }

    /// An executor has a list for each tree, and they wait for disks and holders together.
    async fn answer_lists(&self, reads: &[&Read], answers: &mut [Result<Answer>]) -> Result<()> {
        let mut lists = Vec::new();
        for (&read, answer) in reads.iter().zip(answers) {
            if is_list(read) && is_open(answer) {
                lists.push(self.answer_list(read).map_ok(|values| *answer = Ok(values)));
            }
        }
        while !lists.is_empty() {
            let next = Vec::from_iter(lists.drain(..lists.len().min(LISTS_AT_ONCE)));
            try_join_all(next).await?;
        }
        Ok(())
    }

    async fn answer_list(&self, read: &Read) -> Result<Answer> {
        match *read {
            Read::Values { tree, ref keys } => {
                self.own_values(tree, keys).await.map(Answer::Values)
            }
            Read::SharedValues { tree, ref keys } => self.shared_values(tree, keys).await,
            Read::Fingerprints { tree, keys, ref salt } => {
                Ok(self.fingerprints(tree, keys, salt).await)
            }
            _ => unreachable!("no other read is a list"),
        }
    }

    async fn answer_in_batch(&self, reads: &[&Read], answers: &mut [Result<Answer>]) -> Result<()> {
        let mut batch = Batch::new();
        for (place, &read) in reads.iter().enumerate().filter(|(at, _)| is_open(&answers[*at])) {
            match *read {
                Read::Leaf { tree, index } => batch.leaf(place, tree, index),
                Read::Path { tree, index } => batch.path(place, tree, index),
                Read::LowLeaf { tree, key } => batch.low_leaf(place, tree, key, None),
                Read::Find { tree, ref values, from } => match values[..] {
                    [key] if self.spec(tree)?.kind.is_indexed() => {
                        batch.low_leaf(place, tree, key, Some(from));
                    }
                    _ => batch.find(place, tree, values, from),
                },
                _ => unreachable!("the other reads are answered alone"),
            }
        }
        batch.answer(self, answers).await
    }

    async fn leaf_blocks(
        &self,
        tree: TreeId,
        indices: &[LeafIndex],
    ) -> Result<Vec<Option<BlockNumber>>> {
        let mut blocks = Vec::with_capacity(indices.len());
        let mut time_slice = TimeSlice::new();
        // Under a proposal the base may be pruned, but the ground descends from it.
        let ground = self.block.ground();
        for indices in indices.chunks(VALUES_PER_STEP) {
            time_slice.yield_if_due().await;
            let lookup = {
                let chain = self.chain.read();
                // The chain no longer holds a past block, but the oldest one descends from it.
                let block = ground.past.as_ref().map_or(&ground.header, |_| chain.oldest());
                chain.leaf_blocks(block.number, tree.at(), indices.iter().map(|index| index.0))
            };
            let (found, size) =
                (lookup.fetch().await?.into_iter(), self.base().trees[tree.at()].size);
            blocks.extend(found.zip(indices).map(|(block, at)| block.filter(|_| at.0 < size)));
        }
        ground.if_still_valid(Ok(blocks))
    }
}
