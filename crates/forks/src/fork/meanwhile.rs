//! What a builder's request does while its round to the holders is out.
//!
//! The request has named its paths and roots by then. Of their hashes, only those above the low
//! leaves of its own write need the round. `journal/hashing-in-the-round.md` has the numbers.

use super::memory::LEAF_BYTES;
use super::state::{State, as_read};
use super::together::Span;
use crate::owner::Owner;
use crate::trail::{Cursor, TrailedBlock};
use crate::view::View;
use forkwood_sched as sched;
use forkwood_trees::{Answer, Item, Op, Read, Result, TreeId, Write};
use futures::future::join;
use std::pin::pin;
use std::sync::Arc;

/// Fewer changes share nearly all their hashing with the write behind them, which would repeat it.
const WORTH_HASHING_FIRST: u32 = 32;
/// A longer list could not be checked within a slice.
const MAX_APPENDED: usize = 16_384;

/// The work for one request. Keep it until that has run, since it keeps the hashed points alive.
struct Meanwhile<'a> {
    block: Arc<TrailedBlock>,
    /// Copies that hash what the fork wrote before this request.
    earlier: Vec<Cursor>,
    appends: Vec<Append<'a>>,
    /// The place of the write that `appends` are from.
    write_at: usize,
}

/// One list of the request's write, for a tree that has no low leaves.
struct Append<'a> {
    scout: Cursor,
    items: &'a [Item],
    is_hashed: bool,
}

impl<'a> Meanwhile<'a> {
    /// `None` if `ops` have nothing to do before their round is back. Hashing a tree before a write
    /// to it repeats the nodes at the top, which is worth it only if the server `has_idle_core`.
    fn of(state: &mut State, ops: &'a [Op], has_idle_core: fn() -> bool) -> Option<Box<Self>> {
        // Readers are validators, which soon have the hashes of a published block.
        if matches!(state.owner, Owner::Reader(_)) {
            return None;
        }
        let view = &mut state.view;
        view.cursors.iter_mut().for_each(|cursor| cursor.cuts_finer = true);
        if !view.cursors.iter().any(Cursor::is_alone_at_end) {
            return None;
        }
        let write_at = ops.iter().position(|op| !matches!(op, Op::Checkpoint | Op::Keep))?;
        let (write, reads) = first_moment(&ops[write_at..])?;
        let (mut earlier, mut appends) = (Vec::new(), Vec::new());
        for tree in view.block.forest.trees() {
            if !view.cursors[tree.at()].is_alone_at_end() {
                continue;
            }
            // The nodes beside the tree's end come with the round, so asking would make a second.
            let is_hashed = reads.iter().filter_map(as_read).any(|read| hashes(read, tree))
                && view.beside_end(tree).is_none();
            let lists = write.into_iter().flat_map(|write| &write.trees);
            let mut lists = lists.filter(|(its, items)| *its == tree && !items.is_empty());
            let View { block, cursors, .. } = view;
            let (spec, cursor) = (&block.forest.genesis.trees[tree.at()], &mut cursors[tree.at()]);
            match lists.next() {
                None if is_hashed && !cursor.is_hashed() => earlier.push(cursor.lend_hashes()),
                Some(_) if spec.kind.is_indexed() => {
                    let is_much = cursor.unhashed_changes() >= WORTH_HASHING_FIRST;
                    if is_hashed && is_much && has_idle_core() {
                        earlier.push(cursor.lend_hashes());
                    }
                }
                Some((_, items))
                    if items.len() <= MAX_APPENDED && spec.check_items(items).is_ok() =>
                {
                    appends.push(Append {
                        scout: cursor.scout(items.len() as u32),
                        items,
                        is_hashed,
                    });
                }
                _ => {}
            }
        }
        let has_work = !earlier.is_empty() || !appends.is_empty();
        has_work.then(|| Box::new(Self { block: view.block.clone(), earlier, appends, write_at }))
    }

    /// Waits for `round`, and works meanwhile unless that is over at once.
    async fn during<T>(&mut self, round: impl Future<Output = T>) -> T {
        let mut round = pin!(round);
        if let std::task::Poll::Ready(brought) = futures::poll!(&mut round) {
            return brought;
        }
        join(round, self.work()).await.0
    }

    /// The request meets any error again.
    async fn work(&mut self) {
        // The tasks that send the round wait for this thread.
        tokio::task::yield_now().await;
        let mut to_hash = Vec::from_iter(&mut self.earlier);
        for Append { scout, items, is_hashed } in &mut self.appends {
            if scout.extend(&self.block, items).await.is_ok() && *is_hashed {
                to_hash.push(scout);
            }
        }
        _ = Cursor::hash_all(to_hash, &self.block).await;
    }

    /// Call it before the request runs.
    fn return_hashes(&mut self, state: &mut State) {
        for copy in self.earlier.drain(..) {
            state.view.cursors[copy.tree.at()].take_hashes_of(&copy);
        }
    }

    /// The fork pays for the leaves of a write that was refused, as for any that its trails keep.
    fn charge_if_refused(&self, state: &mut State, answers: &[Result<Answer>]) {
        if answers[self.write_at].is_ok() {
            return;
        }
        let left = self.appends.iter().map(|it| it.items.len() as u64 * LEAF_BYTES).sum::<u64>();
        let kept = state.view.cursors.iter().map(Cursor::bytes_left_behind).sum();
        state.undone_bytes = (state.undone_bytes + left).min(kept);
    }
}

/// The write that `ops` begin with, if any, and the reads that come next. `None` if the request
/// needs hashes at several moments, since those are all made together.
fn first_moment(ops: &[Op]) -> Option<(Option<&Write>, &[Op])> {
    let write = ops[0].as_write();
    let rest = &ops[usize::from(write.is_some())..];
    let reads = &rest[..rest.iter().map_while(as_read).count()];
    (!Span::at_start_of(ops).has_many_moments).then_some((write, reads))
}

fn hashes(read: &Read, tree: TreeId) -> bool {
    match *read {
        Read::Roots => true,
        Read::Path { tree: its, .. }
        | Read::Get { tree: its, paths: true, .. }
        | Read::Multiproof { tree: its, .. } => its == tree,
        _ => false,
    }
}

impl State {
    /// [`State::prefetch`] and [`State::run`] for one stretch, which is `ops` from the first that
    /// has no answer.
    pub(super) async fn run_stretch(
        &mut self,
        ops: &[Op],
        answers: &mut Vec<Result<Answer>>,
    ) -> Result<()> {
        let (done, stretch) = (answers.len(), &ops[answers.len()..]);
        let has_rounds = !self.view.block.forest.base.searches_alone();
        let meanwhile =
            has_rounds.then(|| Meanwhile::of(self, stretch, || sched::idle_cores() > 0));
        let Some(mut meanwhile) = meanwhile.flatten() else {
            let _at_hand = self.prefetch(stretch).await;
            return self.run(ops, answers).await;
        };
        let _at_hand = Box::pin(meanwhile.during(self.prefetch(stretch))).await;
        meanwhile.return_hashes(self);
        self.run(ops, answers).await.map(|()| meanwhile.charge_if_refused(self, &answers[done..]))
    }
}

#[cfg(test)]
mod tests;
