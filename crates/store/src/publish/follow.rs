//! Forks that retrace a block whose publication has not been run on their server yet.

use super::sketch::STEPS_PER_SAMPLE;
use super::{LIFETIME, Publication, Publications};
use crate::sched;
use crate::trail::Cursor;
use crate::view::View;
use forkwood_trees::{TreeId, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A request with this many of the block's keys waits for the publication. A shorter one looks its
/// keys up with its reads, and moves onto the publication later.
const KEYS_WORTH_WAITING_FOR: usize = 512;
/// After this long, a fork waits only for a publication that is still coming.
const ORIGIN_TIMEOUT: Duration = Duration::from_secs(2);
const RECHECK_PERIOD: Duration = Duration::from_millis(250);
/// A server runs this many further publications unasked after a fork here has retraced one.
const RUNS_PER_DEMAND: u32 = 4;

impl Publications {
    /// If `writes` retrace a block that has been announced, has it run here, and waits for that if
    /// they are long. Validators arrive before the block does, and each that went its own way would
    /// repeat the look-ups and the hashing that the publication brings.
    pub async fn wait_if_retraced<'a>(
        &self,
        view: &View,
        writes: impl Iterator<Item = &'a Write> + Clone,
    ) {
        let Some((publication, samples)) = self.retraced(view, writes) else { return };
        self.runs_in_demand.store(RUNS_PER_DEMAND, Relaxed);
        if has_all_trees(view, &publication, &publication.ends.borrow()) {
            return;
        }
        let running = self.run(&view.on(view.block.clone()), &publication);
        let is_long = samples * STEPS_PER_SAMPLE >= KEYS_WORTH_WAITING_FOR;
        let Some(running) = running.filter(|_| is_long) else { return };
        let mut ends = publication.ends.subscribe();
        let mut opened = Box::pin(async {
            tokio::select! {
                _ = ends.wait_for(|ends| has_all_trees(view, &publication, ends)) => {}
                _has_failed = running.job.wait() => {}
            }
        });
        while is_coming(&publication) {
            if sched::timeout(RECHECK_PERIOD, &mut opened).await.is_some() {
                break;
            }
        }
    }

    /// The newest publication that `writes` go on along, and how many of its samples they have.
    fn retraced<'a>(
        &self,
        view: &View,
        writes: impl Iterator<Item = &'a Write> + Clone,
    ) -> Option<(Arc<Publication>, usize)> {
        writes.clone().next()?;
        let live = self.live.lock();
        let on_base = live.iter().filter(|it| it.announcement.base == view.block.name());
        let on_base: Vec<_> = on_base.cloned().collect();
        drop(live);
        on_base.into_iter().rev().find_map(|publication| {
            let samples = publication.announcement.sketch.matches(view, writes.clone());
            (samples > 0).then_some((publication, samples))
        })
    }
}

/// A publication that is only slow is still the quickest way. If its waiters gave up, each would
/// add a whole block's work to the load that delays it, and then the next one.
fn is_coming(publication: &Publication) -> bool {
    let age = publication.since.elapsed();
    let is_supplied = || publication.steps.as_ref().is_some_and(|it| it.finished().is_some());
    age < ORIGIN_TIMEOUT || (age < LIFETIME && is_supplied())
}

/// Whether `ends` has every tree that the publication changes.
fn has_all_trees(view: &View, publication: &Publication, ends: &[Cursor]) -> bool {
    let is_there = |tree: TreeId| {
        publication.announcement.trees[tree.at()] == view.block.header.trees[tree.at()]
            || ends.iter().any(|end| end.tree == tree)
    };
    view.block.storage.trees().all(is_there)
}
