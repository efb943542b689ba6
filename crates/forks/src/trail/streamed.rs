//! Hashing the lower part of a builder's large writes while its later ones arrive and run.
//!
//! A tree takes its steps one after another, and a client may execute for longer than the server
//! does, so cores idle until the roots are asked for. Four fifths of a block's hashes are on the
//! levels that a changed leaf has to itself. [`super::early`] does the same between small requests.
//!
//! It repeats some hashes, since later writes are not known. So a job starts only on a core that is
//! idle just then, and the roots wait for none that has not started.
//! `journal/hashing-on-idle-cores.md` has the numbers.

use super::Cursor;
use super::early::EarlyLeaves;
use super::lanes::Lanes;
use super::log::{Change, Logs};
use super::node::{Node, meeting_level};
use super::plan::{Plan, Source, Subtree};
use super::segment::Segment;
use crate::block::Block;
use forkwood_sched::{self as sched, Background, TimeSlice};
use forkwood_state::record::top_level;
use std::collections::VecDeque;
use std::sync::{Arc, Weak};

/// Fewer changes are left to [`Cursor::hash_early`], or to the next write.
const FEWEST_CHANGES: u32 = 256;
/// What one call copies and sorts.
const MOST_CHANGES: u32 = 1 << 16;
/// A few milliseconds of hashing.
const LEAVES_PER_JOB: usize = 128;
/// A leaf is hashed up to where it would meet others if the fork made 2^this times its changes.
const LEVELS_LEFT_FOR_LATER: u8 = 2;

/// The leaves that were given to [`Cursor::hash_streamed`] on one segment. Dropping it stops their
/// hashing.
#[derive(Default)]
pub(super) struct Streamed {
    waiting: VecDeque<Job>,
    /// Each takes jobs until none waits or no core is idle.
    workers: Vec<Background<()>>,
    /// Each job's count, its nodes and their bytes.
    done: Vec<(u32, Vec<Node>, u64)>,
}

struct Job {
    /// Where the changes of its call end.
    count: u32,
    /// Each with the highest level at which no other change of that call meets it.
    leaves: Vec<(Change, u8)>,
}

impl Cursor {
    /// Starts on the leaves that have changed since its last call, if they are many.
    pub(crate) async fn hash_streamed(&mut self, block: &Arc<Block>, idle_cores: fn() -> usize) {
        let from = self.streamed_to.max(self.hashed.as_ref().map_or(0, |point| point.count));
        let from = from.max(self.count.saturating_sub(MOST_CHANGES));
        if self.count - from < FEWEST_CHANGES
            || !block.hasher(self.tree).kind().is_indexed()
            || self.is_shared()
            || !block.forest.has_memory_to_spare()
            || idle_cores() == 0
        {
            return;
        }
        self.streamed_to = self.count;
        let (changes, count, old_size) =
            (self.changes(from).await, self.count, block.size(self.tree));
        let jobs = sched::run_by_cost(changes.len(), move || jobs_of(&changes, count, old_size));
        let jobs = jobs.await;
        self.segment.hashes.lock().streamed.waiting.extend(jobs);

        let (source, mut cores) = (self.source(block), idle_cores());
        for segment in std::iter::successors(Some(&self.segment), |at| at.parent.as_ref()) {
            let Streamed { waiting, workers, .. } = &mut segment.hashes.lock().streamed;
            workers.retain(|worker| worker.finished().is_none());
            let start = || {
                Background::start_optional(work(
                    Arc::downgrade(segment),
                    source.clone(),
                    idle_cores,
                ))
            };
            workers.resize_with(cores.min(waiting.len()).max(workers.len()), start);
            cores = cores.saturating_sub(workers.len());
        }
    }

    /// Adds what has been hashed on the way here to `early`, and drops the jobs that still wait.
    pub(super) async fn take_streamed(&self, early: &mut EarlyLeaves) {
        let (mut next, mut end, mut way) = (Some(&self.segment), self.count, Vec::new());
        while let Some(segment) = next.filter(|_| self.streamed_to > 0) {
            let Streamed { waiting, workers, .. } = &mut segment.hashes.lock().streamed;
            way.push((segment, end, std::mem::take(workers), std::mem::take(waiting)));
            (next, end) = (segment.parent.as_ref(), segment.first);
        }
        for (segment, end, workers, _freed_unlocked) in way {
            futures::future::join_all(workers.iter().map(Background::wait)).await;
            // Past `end`, the same numbers stand for the changes of another branch.
            let is_on_way = |(count, ..): &mut (u32, _, _)| *count <= end;
            let done =
                Vec::from_iter(segment.hashes.lock().streamed.done.extract_if(.., is_on_way));
            done.into_iter().for_each(|(_, nodes, bytes)| early.add(nodes.into_iter(), bytes));
        }
    }
}

fn jobs_of(changes: &[Change], count: u32, old_size: u64) -> Vec<Job> {
    let mut order = Vec::from_iter(changes.iter().map(|change| change.index).zip(0u32..));
    order.sort_unstable();
    let apart = |at: usize, other: Option<usize>| match other.and_then(|other| order.get(other)) {
        Some(&(other, _)) => meeting_level(order[at].0, other).checked_sub(1),
        None => Some(u8::MAX),
    };
    let leaves = (0..order.len()).filter_map(|at| {
        let alone = apart(at, at.checked_sub(1))?.min(apart(at, Some(at + 1))?);
        let change = changes[order[at].1 as usize];
        Some((change, if change.index < old_size { alone } else { 0 }))
    });
    let leaves = Vec::from_iter(leaves);
    let (old, new) = leaves.split_at(leaves.partition_point(|(it, _)| it.index < old_size));
    let jobs = old.chunks(LEAVES_PER_JOB).chain(new.chunks(8 * LEAVES_PER_JOB));
    jobs.map(|leaves| Job { count, leaves: leaves.to_vec() }).collect()
}

async fn work(segment: Weak<Segment>, source: Source, idle_cores: fn() -> usize) {
    let (mut time_slice, old_size) = (TimeSlice::new(), source.block.size(source.tree));
    while idle_cores() > 0
        && let Some((count, changes, subtrees)) = next_job(&segment, old_size)
    {
        let plan = Plan::new(count, 0, subtrees, &changes, &source.early);
        // A fork meets any error again when it asks.
        let Ok((nodes, bytes)) = plan.run(&source, &Lanes::alone(&source.block)).await else {
            return;
        };
        if let Some(segment) = segment.upgrade() {
            segment.hashes.lock().streamed.done.push((count, nodes, bytes));
        }
        time_slice.yield_if_due().await;
    }
}

/// Goes by all that the segment has by now. A leaf that has changed twice is likely to again.
fn next_job(segment: &Weak<Segment>, old_size: u64) -> Option<(u32, Vec<Change>, Vec<Subtree>)> {
    let segment = segment.upgrade()?;
    let Job { count, leaves } = segment.hashes.lock().streamed.waiting.pop_front()?;
    let logs = Logs::new(Some(&segment), u32::MAX);
    let shared_levels = logs.change_count().max(1).ilog2() as u8 + LEVELS_LEFT_FOR_LATER;
    let highest = top_level(old_size).saturating_sub(shared_levels);
    let leaves = leaves.into_iter().filter(|(change, _)| logs.changes_to(change.index) == 1);
    let subtree = |(at, (change, alone)): (usize, (Change, u8))| {
        let level = alone.min(highest);
        (change, Subtree { level, before: None, after: None, changes: at..at + 1 })
    };
    let (changes, subtrees) = leaves.enumerate().map(subtree).unzip();
    Some((count, changes, subtrees))
}

#[cfg(test)]
mod tests {
    use crate::testing::TestChain;
    use crate::trail::Audience;
    use crate::view::View;
    use forkwood_state::options::Options;
    use forkwood_trees::{Field, Item, TreeId, Write};
    use std::sync::atomic::Ordering::Relaxed;

    const TREE: TreeId = TreeId::PUBLIC_DATA;

    /// Each sets a tenth of the slots of the write before it again, and one slot twice.
    async fn write(view: &mut View, number: u64, items: u64, value: u64) {
        let first = number * items * 9 / 10;
        let item = |slot| Item { key: Field::from_noise(slot), value: value.into() };
        let write = Write::default().with(TREE, (first..first + items).chain([first]).map(item));
        view.write(&write.into()).await.unwrap();
    }

    // Whether a core is idle decides if a fork does this, so these call what it would.
    async fn stream(view: &mut View, number: u64, items: u64, value: u64) {
        write(view, number, items, value).await;
        view.cursors[TREE.at()].hash_streamed(&view.block, || 2).await;
        let workers = view.cursors[TREE.at()].segment.hashes.lock().streamed.workers.clone();
        futures::future::join_all(workers.iter().map(|worker| worker.wait())).await;
        view.cursors[TREE.at()].segment.hashes.lock().streamed.workers.clear();
    }

    fn apart(chain: &TestChain) -> View {
        let mut view = chain.start.clone();
        view.cursors[TREE.at()].audience = Audience::of("another");
        view
    }

    #[tokio::test]
    async fn most_of_a_block_is_hashed_before_its_roots_are_asked_for_and_little_twice() {
        let chain = TestChain::seeded(2_000_000, Options::default());
        let hashes = || chain.start.block.forest.trail_hashes.swap(0, Relaxed);
        let (mut view, mut at_once) = (chain.start.clone(), apart(&chain));
        for number in 0..4 {
            write(&mut at_once, number, 300, number).await;
            stream(&mut view, number, 300, number).await;
        }
        let early = hashes();
        let (roots, late) = (view.roots().await.unwrap(), hashes());
        assert_eq!(roots, at_once.roots().await.unwrap());
        let all = hashes();
        assert!(late < all / 2 && early + late < all * 9 / 8, "{early} and {late} for {all}");
        assert!(view.prove(&roots).await.is_ok());
    }

    #[tokio::test]
    async fn slots_that_every_write_sets_are_hashed_ahead_only_once() {
        let chain = TestChain::seeded(200_000, Options::default());
        let hashes = || chain.start.block.forest.trail_hashes.swap(0, Relaxed);
        let (mut view, mut at_once) = (chain.start.clone(), apart(&chain));
        stream(&mut view, 0, 300, 1).await;
        assert!(hashes() > 300);
        for value in 2..6 {
            stream(&mut view, 0, 300, value).await;
        }
        assert_eq!(hashes(), 0);
        write(&mut at_once, 0, 300, 5).await;
        assert_eq!(view.roots().await.unwrap(), at_once.roots().await.unwrap());
    }

    #[tokio::test]
    async fn on_a_machine_that_has_filled_up_since_the_write_nothing_is_hashed_twice() {
        let chain = TestChain::seeded(200_000, Options::default());
        let hashes = || chain.start.block.forest.trail_hashes.swap(0, Relaxed);
        let idle_until_a_job_starts = || usize::from(std::thread::current().name() != Some("bulk"));
        let (mut view, mut at_once) = (chain.start.clone(), apart(&chain));
        for number in 0..8 {
            write(&mut at_once, number, 300, number).await;
            write(&mut view, number, 300, number).await;
            view.cursors[TREE.at()].hash_streamed(&view.block, idle_until_a_job_starts).await;
        }
        assert!(view.cursors[TREE.at()].streamed_to > 0);
        let streamed = (view.roots().await.unwrap(), hashes());
        assert_eq!(streamed, (at_once.roots().await.unwrap(), hashes()));
    }

    #[tokio::test]
    async fn a_fork_takes_leaves_from_earlier_segments_but_none_from_a_way_that_it_has_left() {
        let chain = TestChain::seeded(20_000, Options::default());
        let (mut view, mut at_once) = (chain.start.clone(), apart(&chain));
        for number in 0..8 {
            if number == 2 {
                // The same leaves under the same numbers, with other values.
                stream(&mut view.clone(), number, 3000, 777).await;
            }
            write(&mut at_once, number, 3000, number).await;
            stream(&mut view, number, 3000, number).await;
        }
        let roots = view.roots().await.unwrap();
        assert_eq!(roots, at_once.roots().await.unwrap());
        assert!(view.prove(&roots).await.is_ok());
    }
}
