//! What a builder's request does while its round to the holders is out.
//!
//! The request has named its paths and roots by then. Of their hashes, only those above the low
//! leaves of its own write need the round, and each of those needs only one holder's reply.
//! A tree that it does not ask about is hashed [`Behind`] it, for a later request.
//! `journal/hashing-in-the-round.md` and `journal/reply-by-reply.md` have the numbers.

use super::state::{State, as_read};
use super::together::Span;
use crate::owner::Owner;
use crate::trail::{Behind, Cursor, Scout, TrailedBlock};
use crate::view::View;
use forkwood_sched::{self as sched, Phase};
use forkwood_state::base::query::{Query, Wanted};
use forkwood_trees::{Answer, Field, Item, Op, Read, Result, TreeId, TreeKind, Write};
use futures::future::{join, join_all};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::future::poll_fn;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

/// Fewer changes share nearly all their hashing with the write behind them, which would repeat it.
const WORTH_HASHING_FIRST: u32 = 32;
/// A longer list could not be checked within a slice.
const MAX_APPENDED: usize = 16_384;
/// Fewer keys are not worth waking up for each reply, and more keep every core busy anyway.
const SCOUTED_KEYS: RangeInclusive<usize> = 8..=256;

/// The trees whose last write can wait to be hashed until the fork's next round is out.
pub(super) type LeftToRound = SmallVec<[TreeId; 4]>;

/// The work for one request. Keep it until that has run, since it keeps the hashed points alive.
struct Meanwhile<'a> {
    block: Arc<TrailedBlock>,
    /// Copies that hash what the fork wrote before this request.
    earlier: Vec<Cursor>,
    /// By tree.
    behind: Vec<Behind>,
    /// Whether the request has had to wait for its round.
    has_waited: bool,
    appends: Vec<Append<'a>>,
    keyed: Vec<Keyed<'a>>,
    /// The copies that have taken some of the write's steps.
    scouts: Vec<Cursor>,
    /// The place of the write that `appends` and `keyed` are from.
    write_at: usize,
    idle_cores: fn() -> usize,
}

/// One list of the request's write, for a tree that has no low leaves.
struct Append<'a> {
    scout: Cursor,
    items: &'a [Item],
    is_hashed: bool,
}

/// One for an indexed tree. If it is to be hashed, `earlier` has the point before it.
struct Keyed<'a> {
    start: Cursor,
    items: &'a [Item],
    is_hashed: bool,
    /// Whether the point before it is hashed in any case, for this request or for a later one.
    keeps_up: bool,
}

/// The keys whose low leaves have come and are not yet seen to.
#[derive(Default)]
struct Arrivals(Mutex<Inbox>);

#[derive(Default)]
struct Inbox {
    keys: Vec<(TreeId, Field)>,
    is_round_over: bool,
}

impl Arrivals {
    fn note(&self, query: &Query) {
        if let Query { tree, wanted: Wanted::Key(_, key), with_path: true } = *query {
            self.0.lock().keys.push((tree, key));
        }
    }

    /// `None` once no more will come. It needs no waker, since it is polled after the round.
    async fn next(&self, tree: TreeId) -> Option<Vec<Field>> {
        poll_fn(|_| {
            let mut inbox = self.0.lock();
            let keys = Vec::from_iter(inbox.keys.extract_if(.., |it| it.0 == tree).map(|it| it.1));
            match keys.is_empty() {
                true if !inbox.is_round_over => Poll::Pending,
                is_empty => Poll::Ready((!is_empty).then_some(keys)),
            }
        })
        .await
    }
}

impl<'a> Meanwhile<'a> {
    /// `None` if `ops` have nothing to do before their round is back. Hashing a tree before a write
    /// to it, or a reply at a time, repeats the nodes at the top. That is worth it only if the server
    /// has `idle_cores`.
    fn of(state: &mut State, ops: &'a [Op], idle_cores: fn() -> usize) -> Option<Box<Self>> {
        // Readers are validators, which soon have the hashes of a published block.
        if matches!(state.owner, Owner::Reader(_)) {
            return None;
        }
        let is_foreseen = state.foreseen.front().is_some_and(|it| it.look_ahead.is_some());
        let view = &mut state.view;
        view.cursors.iter_mut().for_each(|cursor| cursor.cuts_finer = true);
        if !view.cursors.iter().any(Cursor::is_alone_at_end) {
            return None;
        }
        let write_at = ops.iter().position(|op| !changes_no_leaf(op))?;
        let (write, reads) = first_moment(&ops[write_at..])?;
        let (mut earlier, mut appends, mut keyed) = (Vec::new(), Vec::new(), Vec::new());
        for tree in view.block.forest.trees() {
            if !view.cursors[tree.at()].is_alone_at_end() {
                continue;
            }
            // The nodes beside the tree's end come with the round, so asking would make a second.
            let can_hash = view.beside_end(tree).is_none();
            let is_hashed =
                can_hash && reads.iter().filter_map(as_read).any(|read| hashes(read, tree));
            let lists = write.into_iter().flat_map(|write| &write.trees);
            let mut lists = lists.filter(|(its, items)| *its == tree && !items.is_empty());
            let View { block, cursors, .. } = view;
            let (spec, cursor) = (&block.forest.genesis.trees[tree.at()], &mut cursors[tree.at()]);
            // A map skips the empty items, where a trail would take them for padding.
            let are_steps = |items: &[Item]| {
                spec.check_items(items).and(block.forest.genesis.check_padding(spec, items)).is_ok()
                    && !(spec.kind == TreeKind::IndexedMap && items.contains(&Item::EMPTY))
            };
            match lists.next() {
                None if is_hashed && !cursor.is_hashed() => earlier.push(cursor.lend_hashes()),
                Some((_, items)) if spec.kind.is_indexed() && idle_cores() > 0 => {
                    let is_scouted = SCOUTED_KEYS.contains(&items.len())
                        && !is_foreseen
                        && lists.next().is_none()
                        && are_steps(items)
                        && cursor.will_look_up(block, items);
                    if is_scouted {
                        let keeps_up = is_hashed || (can_hash && cursor.has_hashed());
                        let start = cursor.without_hashes();
                        keyed.push(Keyed { start, items, is_hashed, keeps_up });
                    }
                    if is_hashed && (is_scouted || cursor.unhashed_changes() >= WORTH_HASHING_FIRST)
                    {
                        earlier.push(cursor.lend_hashes());
                    }
                }
                Some(_) if spec.kind.is_indexed() => {}
                Some((_, items)) if items.len() <= MAX_APPENDED && are_steps(items) => {
                    appends.push(Append { scout: cursor.clone(), items, is_hashed });
                }
                _ => {}
            }
        }
        let has_work = !(earlier.is_empty() && appends.is_empty() && keyed.is_empty());
        has_work.then(|| {
            let (block, scouts) = (view.block.clone(), Vec::new());
            state.behind.resize_with(view.cursors.len(), Behind::default);
            let (behind, has_waited) = (state.behind.clone(), false);
            Box::new(Self {
                block,
                earlier,
                behind,
                has_waited,
                appends,
                keyed,
                scouts,
                write_at,
                idle_cores,
            })
        })
    }

    /// Waits for `round`, which fills `arrivals`, and works meanwhile unless that is over at once.
    async fn during<T>(&mut self, round: impl Future<Output = T>, arrivals: &Arrivals) -> T {
        let mut round = pin!(round);
        if let Poll::Ready(brought) = futures::poll!(&mut round) {
            return brought;
        }
        let _timed = sched::enter(Phase::Meanwhile);
        let round = async {
            let brought = round.await;
            arrivals.0.lock().is_round_over = true;
            brought
        };
        join(round, self.work(arrivals)).await.0
    }

    /// The request meets any error again.
    async fn work(&mut self, arrivals: &Arrivals) {
        // The tasks that send the round wait for this thread.
        tokio::task::yield_now().await;
        self.has_waited = true;
        self.earlier.iter_mut().for_each(|copy| copy.take_over(&self.behind[copy.tree.at()]));
        let mut to_hash = Vec::from_iter(&mut self.earlier);
        for Append { scout, items, is_hashed } in &mut self.appends {
            if scout.extend(&self.block, items).await.is_ok() && *is_hashed {
                to_hash.push(scout);
            }
        }
        _ = Cursor::hash_all(to_hash, &self.block).await;
        for Keyed { start, .. } in self.keyed.iter().filter(|it| it.keeps_up && !it.is_hashed) {
            start.hash_behind(&self.block.bare, &self.behind[start.tree.at()]);
        }
        self.scouts.extend(self.appends.drain(..).map(|append| append.scout));
        // With all replies at hand the request is quicker by itself, since it hashes in place.
        if !arrivals.0.lock().is_round_over {
            let scouts = join_all(self.keyed.iter().map(|it| self.follow_replies(it, arrivals)));
            let scouts = scouts.await;
            self.scouts.extend(scouts.into_iter().flatten());
        }
    }

    /// Takes the steps of one list, unless the round ends without some of their low leaves.
    async fn follow_replies(&self, list: &Keyed<'_>, arrivals: &Arrivals) -> Option<Cursor> {
        let (Keyed { start, items, is_hashed, .. }, block) = (list, &self.block.bare);
        let is_before = |it: &&Cursor| *is_hashed && it.tree == start.tree && it.is_hashed();
        let before = self.earlier.iter().find(is_before);
        let mut scout = Scout::new(before.unwrap_or(start).clone(), items);
        while scout.lacks_any() {
            if before.is_some() {
                scout.guess(block, (self.idle_cores)());
            }
            scout.look_up(block, &arrivals.next(start.tree).await?).await.ok()?;
        }
        if scout.append(block).await.is_ok() && before.is_some() {
            _ = scout.hash(block, (self.idle_cores)()).await;
        }
        Some(scout.into_cursor())
    }

    /// The fork's next request is likely to be like this one.
    fn left_to_round(&self) -> LeftToRound {
        let lists = self.keyed.iter().filter(|list| list.keeps_up && self.has_waited);
        lists.map(|list| list.start.tree).collect()
    }

    /// Call it before the request runs.
    fn hand_back(&mut self, state: &mut State) {
        for copy in &self.earlier {
            state.view.cursors[copy.tree.at()].take_hashes_of(copy);
        }
        // The request updates a point in place, unless a scout has replaced that already.
        let is_replaced = |tree| self.scouts.iter().any(|it| it.tree == tree && it.is_hashed());
        self.earlier.retain(|copy| is_replaced(copy.tree));
        self.scouts.iter().for_each(|it| state.view.cursors[it.tree.at()].note_scout(it));
    }

    /// The fork pays for the leaves of a write that was refused, as for any that its trails keep.
    fn charge_if_refused(&self, state: &mut State, answers: &[Result<Answer>]) {
        if answers[self.write_at].is_ok() {
            return;
        }
        let bytes = |cursor: &Cursor| cursor.bytes(self.block.size(cursor.tree));
        let ahead =
            |it: &Cursor| bytes(it).saturating_sub(bytes(&state.view.cursors[it.tree.at()]));
        let left = self.scouts.iter().map(ahead).sum::<u64>();
        let kept = state.view.cursors.iter().map(Cursor::bytes_left_behind).sum();
        state.undone_bytes = (state.undone_bytes + left).min(kept);
    }
}

/// The write that `ops` begin with, if any, and the reads that come next. `None` if the request
/// needs hashes at several moments, since those are all made together.
fn first_moment(ops: &[Op]) -> Option<(Option<&Write>, &[Op])> {
    let write = ops[0].as_write();
    let rest = &ops[usize::from(write.is_some())..];
    let rest = &rest[rest.iter().take_while(|op| changes_no_leaf(op)).count()..];
    let reads = &rest[..rest.iter().map_while(as_read).count()];
    (!Span::at_start_of(ops).has_many_moments).then_some((write, reads))
}

fn changes_no_leaf(op: &Op) -> bool {
    matches!(op, Op::Checkpoint | Op::Keep)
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
    ) -> Result<LeftToRound> {
        let (done, stretch) = (answers.len(), &ops[answers.len()..]);
        let has_rounds = !self.view.block.forest.base.searches_alone();
        let meanwhile = has_rounds.then(|| Meanwhile::of(self, stretch, sched::idle_cores));
        let Some(mut meanwhile) = meanwhile.flatten() else {
            let _at_hand = self.prefetch(stretch, None).await;
            return self.run(ops, answers).await.map(|()| LeftToRound::new());
        };
        let arrivals = Arrivals::default();
        let note = |query: &Query| arrivals.note(query);
        let round = self.prefetch(stretch, (!meanwhile.keyed.is_empty()).then_some(&note));
        let at_hand = Box::pin(meanwhile.during(round, &arrivals)).await;
        meanwhile.hand_back(self);
        self.run(ops, answers).await?;
        meanwhile.charge_if_refused(self, &answers[done..]);
        let left_to_round = meanwhile.left_to_round();
        if !meanwhile.keyed.is_empty() {
            // The answers need not wait for the replies and the replaced nodes to be freed.
            let spent = (at_hand, meanwhile.earlier);
            sched::spawn(async move { drop(spent) });
        }
        Ok(left_to_round)
    }

    /// Call it after a request. Work that starts now delays a client on this machine, which the
    /// kernel tends to wake on the core that has answered it. So what can wait for a round does.
    pub(super) fn hash_early(&self, left_to_round: LeftToRound) {
        let cursors = self.view.cursors.iter().filter(|it| !left_to_round.contains(&it.tree));
        cursors.for_each(|cursor| cursor.hash_early(&self.view.block));
    }
}

#[cfg(test)]
mod tests;
