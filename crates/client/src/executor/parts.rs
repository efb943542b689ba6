//! A dry run that hands over the first transactions while the keys of later ones are on their way,
//! so that the server hashes while its holders search.
//!
//! The first pass covers the whole block, since a pass that knew some transactions' keys and not
//! those of the next would follow false values. Only its fetching is cut up.
//! `journal/building-in-parts.md` has the numbers.

use super::ExecutorView;
use super::base::BaseReader;
use super::index::Key;
use forkwood_trees::Result;
use futures::{StreamExt, stream::FuturesUnordered};
use std::collections::BTreeSet;
use std::sync::Arc;
use tokio::sync::{mpsc, watch};

/// Each part may take a copy of the view and a round trip for each level of dependence.
const MOST_PIECES: usize = 16;
/// Fewer are not worth a request of their own.
const LEAST_KEYS: usize = 1024;
/// Enough to keep the holders busy. A part's later passes queue behind these.
const KEYS_IN_FLIGHT: usize = 4096;
/// The server has nothing to hash during a part's passes but the parts before it. So a part takes no
/// further piece once it has this many times their keys, and at least [`KEYS_IN_FLIGHT`].
const GROWTH: usize = 2;

/// The transactions of [`ExecutorView::dry_run_in_parts`]. Dropping it stops their fetching.
pub struct Parts<'a, T, E> {
    view: ExecutorView,
    transactions: &'a [T],
    execute: E,
    /// So many transactions have been handed over.
    given: usize,
    /// The keys that it may still fetch.
    room: usize,
    /// For how many transactions the first pass's keys have come, once that has run.
    fetched: Option<watch::Receiver<usize>>,
    /// Where each piece ends, and the keys of all up to there.
    cuts: Vec<(usize, usize)>,
}

/// What the first pass has missed in the transactions up to `end`, since the piece before.
struct Piece {
    keys: Vec<Key>,
    end: usize,
}

impl ExecutorView {
    /// [`dry_run`](Self::dry_run) that gives the transactions in order, a part at a time, as soon as
    /// their keys are here. Execute each part before you ask for the next. The server then hashes the
    /// first parts while it fetches the keys of the last.
    pub fn dry_run_in_parts<'a, T, F: Future, E: Fn(Self, &'a T) -> F>(
        &self,
        transactions: &'a [T],
        execute: E,
    ) -> Parts<'a, T, E> {
        let room = self.0.base.block_keys();
        let (view, cuts) = (self.clone(), Vec::new());
        Parts { view, transactions, execute, given: 0, room, fetched: None, cuts }
    }
}

impl<'a, T, F: Future, E: Fn(ExecutorView, &'a T) -> F> Parts<'a, T, E> {
    /// The next part, which is never empty. It fails as [`ExecutorView::dry_run`] does.
    pub async fn next(&mut self) -> Result<Option<&'a [T]>> {
        let (given, all) = (self.given, self.transactions.len());
        if given == all {
            return Ok(None);
        }
        let mut end = all;
        if self.fetched.is_none() && self.view.as_verifying().is_none() {
            let room = self.room;
            self.fetched = Some(self.first_pass().await?);
            if self.room == room {
                self.given = all;
                return Ok(Some(self.transactions));
            }
        }
        let furthest = self.furthest_end();
        if let Some(fetched) = &mut self.fetched {
            // After a failure, the passes over all the rest meet it again.
            end = fetched.wait_for(|end| *end > given).await.map_or(all, |end| furthest.min(*end));
        }
        let part = &self.transactions[given..end];
        self.view.passes(part, &self.execute, &mut self.room).await?;
        self.given = end;
        Ok(Some(part))
    }

    fn furthest_end(&self) -> usize {
        let before = self.cuts.iter().rfind(|(end, _)| *end <= self.given).map_or(0, |cut| cut.1);
        let enough = before + KEYS_IN_FLIGHT.max(GROWTH * before);
        let cut = self.cuts.iter().find(|(_, keys)| *keys >= enough);
        cut.map_or(self.transactions.len(), |(end, _)| *end)
    }

    async fn first_pass(&mut self) -> Result<watch::Receiver<usize>> {
        let (base, all) = (&self.view.0.base, self.transactions.len());
        let scratch = self.view.scratch(self.room)?;
        let ((pieces, to_fetch), (tell, fetched)) = (mpsc::unbounded_channel(), watch::channel(0));
        tokio::spawn(fetch_in_order(base.clone(), to_fetch, tell));
        // From afar, the round trips of more parts would cost more than they save.
        let shortest = if base.has_a_server_near() { all.div_ceil(MOST_PIECES) } else { all };
        let (mut cut_at, mut missed) = (0, 0);
        self.cuts.clear();
        for (transaction, end) in self.transactions.iter().zip(1..) {
            (self.execute)(scratch.view(), transaction).await;
            scratch.end_transaction();
            if (end == all || end - cut_at >= shortest)
                && let Some(keys) = scratch.take_missed(if end == all { 0 } else { LEAST_KEYS })
            {
                base.keep_for_block(keys.len());
                (cut_at, missed) = (end, missed + keys.len());
                self.cuts.push((cut_at, missed));
                _ = pieces.send(Piece { keys, end });
                // Lets it leave, though every read of the pass is answered at once.
                tokio::task::yield_now().await;
            }
        }
        base.rewind_cache();
        scratch.end(&mut self.room).map(|_| fetched)
    }
}

/// Ends at the first failure, and once nobody listens to `fetched`.
async fn fetch_in_order(
    base: Arc<BaseReader>,
    mut pieces: mpsc::UnboundedReceiver<Piece>,
    fetched: watch::Sender<usize>,
) {
    let fetch = async |Piece { keys, end }| {
        let is_done = keys.is_empty() || base.fetch(&keys).await.is_ok();
        is_done.then_some((keys.len(), end))
    };
    let (mut in_flight, mut keys_in_flight) = (FuturesUnordered::new(), 0);
    // The first transaction of each piece that has yet to come, and of the next to leave.
    let (mut open, mut next) = (BTreeSet::new(), 0);
    loop {
        tokio::select! {
            biased;
            () = fetched.closed() => return,
            Some(piece) = pieces.recv(), if in_flight.len() < 2 || keys_in_flight < KEYS_IN_FLIGHT => {
                open.insert(std::mem::replace(&mut next, piece.end));
                keys_in_flight += piece.keys.len();
                in_flight.push(fetch(piece));
            }
            Some(done) = in_flight.next() => {
                let Some((keys, end)) = done else { return };
                keys_in_flight -= keys;
                let start = open.range(..end).next_back().copied();
                open.remove(&start.expect("each piece in flight is open"));
                fetched.send_replace(open.first().copied().unwrap_or(next));
            }
        }
    }
}
