//! Filling the hash kernel's vector lanes from several trees at once.
//!
//! After a small write each tree has a chain of some 40 dependent hashes, with one to three at each
//! level, and a vector of eight takes about as long as one of those. So the trees of one request go
//! up in step, within one poll and with no yield between levels.

use crate::block::Block;
use forkwood_sched::TimeSlice;
use forkwood_trees::{Field, Result, TreeHasher, TreeId};
use futures::future::{MaybeDone, maybe_done};
use parking_lot::Mutex;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

/// The widest kernel's. A row's whole vectors gain nothing by waiting for other trees.
pub(super) const WIDTH: usize = 16;

pub(crate) struct Lanes<'a> {
    block: &'a Block,
    /// `None` if there is one tree only.
    queue: Option<Mutex<Queue<'a>>>,
}

#[derive(Default)]
struct Queue<'a> {
    waiting: Vec<(&'a TreeHasher, [Field; 2])>,
    /// The parents of all the pairs that have waited so far.
    hashed: Vec<Field>,
}

impl<'a> Lanes<'a> {
    pub fn alone(block: &'a Block) -> Self {
        Self { block, queue: None }
    }

    /// Lanes for this many trees, whose work must then be run by [`Lanes::join`].
    pub fn shared(block: &'a Block, trees: usize) -> Self {
        Self { block, queue: (trees > 1).then(Mutex::default) }
    }

    /// The lanes of the next vector that other trees are waiting in.
    pub fn taken(&self) -> usize {
        self.queue.as_ref().map_or(0, |queue| queue.lock().waiting.len() % WIDTH)
    }

    /// The parent of each pair of nodes.
    pub async fn nodes(&self, tree: TreeId, pairs: &[[Field; 2]]) -> Vec<Field> {
        let hasher = self.block.hasher(tree);
        let (whole, rest) = pairs.split_at(pairs.len() / WIDTH * WIDTH);
        let Some(queue) = self.queue.as_ref().filter(|_| !rest.is_empty()) else {
            return hasher.nodes(pairs);
        };
        let mut parents = hasher.nodes(whole);
        let start = {
            let mut queue = queue.lock();
            let start = queue.hashed.len() + queue.waiting.len();
            queue.waiting.extend(rest.iter().map(|pair| (hasher, *pair)));
            start
        };
        // It needs no waker, since `join` polls again after it has hashed the queue.
        let is_hashed = || queue.lock().hashed.len() >= start + rest.len();
        poll_fn(|_| if is_hashed() { Poll::Ready(()) } else { Poll::Pending }).await;
        parents.extend_from_slice(&queue.lock().hashed[start..][..rest.len()]);
        parents
    }

    /// Runs the work of several trees, and hashes what they wait for whenever none can go on.
    pub async fn join<T>(
        &self,
        work: impl Iterator<Item = impl Future<Output = Result<T>>>,
    ) -> Result<Vec<T>> {
        let mut work: Vec<Pin<Box<MaybeDone<_>>>> = work.map(maybe_done).map(Box::pin).collect();
        let mut time_slice = TimeSlice::new();
        loop {
            let are_done = poll_fn(|cx| {
                let pending =
                    work.iter_mut().map(|it| it.as_mut().poll(cx)).filter(Poll::is_pending);
                match pending.count() {
                    0 => Poll::Ready(true),
                    _ if self.hash_queue() => Poll::Ready(false),
                    _ => Poll::Pending,
                }
            });
            if are_done.await {
                let output = |it: &mut Pin<Box<MaybeDone<_>>>| it.as_mut().take_output();
                return work.iter_mut().map(|it| output(it).expect("all are done")).collect();
            }
            time_slice.yield_if_due().await;
        }
    }

    /// Returns whether anything was waiting.
    fn hash_queue(&self) -> bool {
        let Some(queue) = &self.queue else { return false };
        let Queue { waiting, hashed } = &mut *queue.lock();
        let any = !waiting.is_empty();
        hashed.extend(TreeHasher::nodes_of_trees(waiting));
        waiting.clear();
        any
    }
}
