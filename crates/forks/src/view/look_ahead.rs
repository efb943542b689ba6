//! One round to the holders, or to the disk, for requests whose turn has yet to come.
//!
//! A request whose turn comes first makes its own round too, and goes on with whichever has its
//! answers sooner. Only on a wide copy does it wait first. A request is spared only what its own fork has asked for, so
//! its timing still says nothing of other forks.

use crate::forest::Forest;
use forkwood_sched::{Share, TimeSlice};
use forkwood_state::base::fetched::Retained;
use forkwood_state::base::{Base, Effort, query::Query};
use forkwood_trees::BlockNumber;
use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};
use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The answers that are filed between two yields.
const ANSWERS_PER_SLICE: usize = 128;
/// On a wide copy a request's own round takes as many messages, and is no quicker. So there it is
/// made only if the look-ahead has been out for this long, as with a slow holder of a later request.
const WIDE_PATIENCE: Duration = Duration::from_millis(200);

/// Dropping it cancels the round, or frees the answers.
pub struct LookAhead {
    round: Shared<RemoteHandle<Arc<Brought>>>,
    began: Instant,
}

#[derive(Default)]
struct Brought {
    settled: HashSet<Query>,
    /// The answers hold until this server deletes a layer after this block.
    folded: BlockNumber,
    retained: Retained,
}

impl Brought {
    async fn from(base: &Base, queries: &[Query]) -> Self {
        if base.searches_alone() {
            base.read_ahead(queries).await;
            return Self::default();
        }
        // Each request finds its own error.
        let Ok(answers) = base.ask_in_one_round(queries, Effort::Prefetch).await else {
            return Self::default();
        };
        let mut brought = Self { folded: answers.folded, ..Self::default() };
        let mut time_slice = TimeSlice::new();
        let slices = queries.chunks(ANSWERS_PER_SLICE).zip(answers.into_chunks(ANSWERS_PER_SLICE));
        for (queries, answers) in slices {
            time_slice.yield_if_due().await;
            let settled = queries.iter().zip(&answers.settled).filter(|(_, settled)| **settled);
            brought.settled.extend(settled.map(|(query, _)| *query));
            base.keep(queries, answers, &mut brought.retained);
        }
        brought
    }

    fn has_expired(&self, base: &Base) -> bool {
        !self.settled.is_empty() && self.folded < base.folded()
    }

    fn lacking(&self, base: &Base, queries: &[Query]) -> Vec<Query> {
        let has_expired = self.has_expired(base);
        queries.iter().filter(|it| has_expired || !self.settled.contains(it)).copied().collect()
    }
}

impl LookAhead {
    /// Its round counts among those of the request that `share` is for.
    pub(crate) fn start(forest: Arc<Forest>, share: &Share, queries: Vec<Query>) -> Self {
        if !forest.base.searches_alone() {
            share.count_round();
        }
        let job = async move { Arc::new(Brought::from(&forest.base, &queries).await) };
        Self { round: share.run_beside(Box::pin(job)).shared(), began: Instant::now() }
    }

    pub(crate) fn has_expired(&self, base: &Base) -> bool {
        self.brought().is_some_and(|brought| brought.has_expired(base))
    }

    /// [`Base::prefetch`] for a request that was looked ahead to.
    pub(crate) async fn prefetch(&self, base: &Base, queries: &[Query]) -> Retained {
        if base.widening() > 1 {
            let patience = WIDE_PATIENCE.saturating_sub(self.began.elapsed());
            let _is_asked_below = forkwood_sched::timeout(patience, self.round.clone()).await;
        }
        if let Some(brought) = self.brought() {
            return base.prefetch(&brought.lacking(base, queries)).await;
        }
        let brings_all =
            self.round.clone().map(|brought| brought.lacking(base, queries).is_empty());
        tokio::select! {
            biased;
            true = brings_all => Retained::default(),
            retained = base.prefetch(queries) => retained,
        }
    }

    fn brought(&self) -> Option<Arc<Brought>> {
        self.round.clone().now_or_never()
    }
}
