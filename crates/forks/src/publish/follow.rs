//! Forks that retrace a block whose publication has not been run on their server yet.

use super::sketch::STEPS_PER_SAMPLE;
use super::{LIFETIME, Publication, Publications};
use crate::trail::Cursor;
use crate::view::View;
use forkwood_sched as sched;
use forkwood_trees::{TreeDigest, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A request with this many of the block's keys waits for the publication. A shorter one looks its
/// keys up with its reads, and moves onto the publication later.
const KEYS_WORTH_WAITING_FOR: usize = 512;
/// After this long, a fork waits only for a publication that is still coming.
const ORIGIN_TIMEOUT: Duration = Duration::from_secs(2);
const RECHECK_PERIOD: Duration = Duration::from_millis(250);
/// A server runs this many further publications unasked after a fork here has retraced one.
const RUNS_PER_DEMAND: u32 = 4;
/// A proposal may overtake its announcement, so a match looks again for this long before it misses.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_millis(50);
const ANNOUNCEMENT_RECHECK_PERIOD: Duration = Duration::from_millis(10);

impl Publications {
    /// [`View::follow_digests`], which first waits for a block that was announced with these
    /// digests, and if `is_patient`, briefly for the announcement.
    pub(crate) async fn follow_digests(
        &self,
        view: &mut View,
        digests: &[TreeDigest],
        is_patient: bool,
    ) -> bool {
        let asked = Instant::now();
        loop {
            if let Some(publication) = self.announced_with(view, digests) {
                self.run_on_demand(view, &publication, true).await;
            }
            let has_matched = view.follow_digests(digests).await;
            if has_matched || !is_patient || asked.elapsed() >= ANNOUNCEMENT_TIMEOUT {
                return has_matched;
            }
            sched::timeout(ANNOUNCEMENT_RECHECK_PERIOD, std::future::pending::<()>()).await;
        }
    }

    /// The oldest, so that nobody can delay a block's validators by publishing it again.
    fn announced_with(&self, view: &View, digests: &[TreeDigest]) -> Option<Arc<Publication>> {
        let live = self.live.lock();
        let mut on_base = live.iter().filter(|it| it.announcement.base == view.block.name());
        on_base.find(|it| digests.iter().all(|one| it.announcement.digests.contains(one))).cloned()
    }

    /// If `writes` retrace a block that has been announced, has it run here, and waits for that if
    /// they are long. Validators arrive before the block does, and each that went its own way would
    /// repeat the look-ups and the hashing that the publication brings.
    pub(crate) async fn wait_if_retraced<'a>(
        &self,
        view: &View,
        writes: impl Iterator<Item = &'a Write> + Clone,
    ) {
        let Some((publication, samples)) = self.retraced(view, writes) else { return };
        let is_long = samples * STEPS_PER_SAMPLE >= KEYS_WORTH_WAITING_FOR;
        self.run_on_demand(view, &publication, is_long).await;
    }

    async fn run_on_demand(&self, view: &View, publication: &Arc<Publication>, waits: bool) {
        self.runs_in_demand.store(RUNS_PER_DEMAND, Relaxed);
        if has_all_trees(view, &publication.ends.borrow()) {
            return;
        }
        let running = self.run(&view.on(view.block.clone()), publication);
        let Some(running) = running.filter(|_| waits) else { return };
        let mut ends = publication.ends.subscribe();
        let mut opened = Box::pin(async {
            tokio::select! {
                _ = ends.wait_for(|ends| has_all_trees(view, ends)) => {}
                _has_failed = running.job.wait() => {}
            }
        });
        while is_coming(publication) {
            if sched::timeout(RECHECK_PERIOD, &mut opened).await.is_some() {
                break;
            }
        }
    }

    /// Whether `writes` go on along a block that has been announced.
    pub(crate) fn are_retraced<'a>(
        &self,
        view: &View,
        writes: impl Iterator<Item = &'a Write> + Clone,
    ) -> bool {
        self.retraced(view, writes).is_some()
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
            let samples =
                super::sketch::matches(&publication.announcement.sketch, view, writes.clone());
            (samples > 0).then_some((publication, samples))
        })
    }
}

/// A publication that is only slow is still the quickest way. If its waiters gave up, each would
/// add a whole block's work to the load that delays it, and then the next one.
fn is_coming(publication: &Publication) -> bool {
    let age = publication.timing.age();
    let is_supplied = || publication.steps.as_ref().is_some_and(|it| it.finished().is_some());
    age < ORIGIN_TIMEOUT || (age < LIFETIME && is_supplied())
}

fn has_all_trees(view: &View, ends: &[Cursor]) -> bool {
    view.block.forest.trees().all(|tree| ends.iter().any(|end| end.tree == tree))
}
