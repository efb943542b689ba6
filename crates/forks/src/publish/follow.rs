//! Forks that retrace a block whose publication has not been run on their server yet.
//!
//! The announcement's sketch says cheaply which blocks a request may be retracing. It waits for one
//! only if that block's steps then prove to be all its fork's own.

use super::compare::goes_along;
use super::sketch::{self, STEPS_PER_SAMPLE};
use super::{ANNOUNCEMENT_TIMEOUT, Publication, Publications, RUNS_PER_DEMAND, Source};
use crate::drafts::Drafting;
use crate::owner::Owner;
use crate::trail::Cursor;
use crate::view::View;
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_trees::{TreeDigest, Write};
use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A request with this many of the block's keys is *long*. Its own way would take about as long as
/// the publication, so it waits whoever has sent it.
const KEYS_WORTH_WAITING_FOR: usize = 512;
/// After this long, a short request goes on without the steps that tell whether the block is its
/// own. A later one may still find them.
const STEPS_TIMEOUT: Duration = Duration::from_millis(250);
const READERS_PATIENCE: Duration = Duration::from_secs(2);
/// So few readers on a server hardly delay the block, and are quicker on their own way meanwhile.
const MAX_RACING_READERS: usize = 2;
/// After this long, a fork waits only for a publication that is still coming.
const ORIGIN_TIMEOUT: Duration = Duration::from_secs(2);
const RECHECK_PERIOD: Duration = Duration::from_millis(100);
/// An announcement comes just before the segments that it names, on their own server.
const ANNOUNCEMENT_RECHECK_PERIOD: Duration = Duration::from_millis(10);

/// Whether a fork's short requests wait for publications.
#[derive(Default)]
pub(crate) struct Patience {
    /// How much longer they may, all together.
    left: Duration,
    /// Counts the fork among the [`Publication::early_readers`] of the last block that it matched.
    among: Option<Arc<()>>,
}

impl Patience {
    /// Only readers have any. Builders draw on one pool, so a rival's block may start with the very
    /// steps of the published one, and only its word tells a validator that may commit from it.
    pub fn of(owner: &Owner) -> Self {
        let left = if owner.publisher().is_none() { READERS_PATIENCE } else { Duration::ZERO };
        Self { left, among: None }
    }

    fn is_for(&mut self, publication: &Publication) -> bool {
        if self.left.is_zero() {
            return false;
        }
        self.among = Some(publication.early_readers.clone());
        Arc::strong_count(&publication.early_readers) - 1 > MAX_RACING_READERS
    }

    async fn spend<T>(&mut self, waiting: impl Future<Output = T>) -> Option<T> {
        let asked = Instant::now();
        let done = sched::timeout(self.left, waiting).await;
        self.left = self.left.saturating_sub(asked.elapsed());
        done
    }
}

/// A publication whose sketch a request matches.
struct Likely {
    publication: Arc<Publication>,
    samples: usize,
    is_long: bool,
    is_open: bool,
}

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
            let admitted = self.admitted.notified();
            if let Some(publication) = self.announced_with(view, digests) {
                self.runs_in_demand.store(RUNS_PER_DEMAND, Relaxed);
                if !is_open_to(view, &publication.ends.borrow(), true)
                    && let Some(running) = self.run_for(view, &publication)
                {
                    until_open(view, &publication, &running, true).await;
                }
            }
            let has_matched = view.follow_digests(digests).await;
            if has_matched || !is_patient || asked.elapsed() >= ANNOUNCEMENT_TIMEOUT {
                return has_matched;
            }
            sched::timeout(ANNOUNCEMENT_RECHECK_PERIOD, admitted).await;
        }
    }

    /// The oldest, so that nobody can delay a block's validators by publishing it again.
    fn announced_with(&self, view: &View, digests: &[TreeDigest]) -> Option<Arc<Publication>> {
        let live = self.live.lock();
        let mut on_base = live.iter().filter(|it| it.announcement.base == view.block.name());
        on_base.find(|it| digests.iter().all(|one| it.announcement.digests.contains(one))).cloned()
    }

    /// If `writes` retrace a block that has been announced, has it run here, and waits until it is
    /// open. Validators arrive before the block does, and each that went its own way would repeat
    /// the look-ups and the hashing that the publication brings, and delay it too.
    pub(crate) async fn wait_if_retraced<'a>(
        &self,
        view: &View,
        writes: impl Iterator<Item = &'a Write> + Clone,
        patience: &mut Patience,
    ) {
        let likely = self.likely_retraced(view, writes.clone());
        if !likely.is_empty() {
            self.runs_in_demand.store(RUNS_PER_DEMAND, Relaxed);
        }
        if !likely.iter().all(|it| it.is_open) && !view.only_follows_published(writes.clone()) {
            Box::pin(self.wait_for_first_retraced(view, writes, likely, patience)).await;
        }
    }

    async fn wait_for_first_retraced<'a>(
        &self,
        view: &View,
        writes: impl Iterator<Item = &'a Write> + Clone,
        likely: Vec<Likely>,
        patience: &mut Patience,
    ) {
        let awaited = likely.iter().find(|it| !it.is_open);
        let is_patient = awaited.is_some_and(|it| patience.is_for(&it.publication));
        for Likely { publication, is_long, is_open, .. } in likely {
            if !is_long && !is_open {
                // A fork that writes a little at a time does so to read paths in between.
                publication.is_to_be_hashed.store(true, Relaxed);
            }
            if has_room_for(view, writes.clone(), &publication.stage.borrow()) {
                return;
            }
            let running = if is_open { None } else { self.run_for(view, &publication) };
            if !is_long && !is_patient {
                return;
            }
            let running = running.filter(|it| it.job.finished().is_none());
            if !is_open && (running.is_none() || !is_coming(&publication)) {
                continue;
            }
            let waiting = async {
                let limit = if is_long { ORIGIN_TIMEOUT } else { STEPS_TIMEOUT };
                let Some(steps) = steps_within(&publication, limit).await else { return false };
                let is_retraced = goes_along(view, writes.clone(), &steps).await;
                if let Some(running) = running.filter(|_| is_retraced) {
                    until_open(view, &publication, &running, is_long).await;
                }
                is_retraced
            };
            let mut stage = publication.stage.subscribe();
            let waiting = async {
                tokio::select! {
                    is_retraced = waiting => is_retraced,
                    Ok(_) = stage.wait_for(|ends| has_room_for(view, writes.clone(), ends)) => true,
                }
            };
            let is_retraced =
                if is_long { Some(waiting.await) } else { patience.spend(waiting).await };
            if is_retraced != Some(false) {
                return;
            }
        }
    }

    /// Gives the run, unless the block was published here.
    fn run_for(&self, view: &View, publication: &Arc<Publication>) -> Option<Arc<Drafting>> {
        self.run(&view.on(view.block.clone()), publication)
    }

    /// Whether `writes` seem to go on along a block that has been announced.
    pub(crate) fn are_retraced<'a>(
        &self,
        view: &View,
        writes: impl Iterator<Item = &'a Write> + Clone,
    ) -> bool {
        !self.likely_retraced(view, writes).is_empty()
    }

    /// The publications whose sketches `writes` match, those with the most samples first. Among
    /// equals an open one leads and then the oldest, so that nobody can delay a block's validators
    /// by publishing its start again.
    fn likely_retraced<'a>(
        &self,
        view: &View,
        writes: impl Iterator<Item = &'a Write> + Clone,
    ) -> Vec<Likely> {
        if writes.clone().next().is_none() {
            return Vec::new();
        }
        let live = self.live.lock();
        let on_base = live.iter().filter(|it| it.announcement.base == view.block.name());
        let on_base: Vec<_> = on_base.cloned().collect();
        drop(live);
        let judge = |publication: Arc<Publication>| {
            let samples = sketch::matches(&publication.announcement.sketch, view, writes.clone());
            // A fork that went past the end of a stage would have to find its own way.
            let is_on_stage = !publication.stage.borrow().is_empty()
                && view.cursors.iter().any(Cursor::is_on_published);
            let samples = samples.max(is_on_stage.into());
            let is_long = samples * STEPS_PER_SAMPLE >= KEYS_WORTH_WAITING_FOR;
            let is_open = samples > 0 && is_open_to(view, &publication.ends.borrow(), is_long);
            (samples > 0).then_some(Likely { publication, samples, is_long, is_open })
        };
        let mut likely = Vec::from_iter(on_base.into_iter().filter_map(judge));
        likely.sort_by_key(|it| Reverse((it.samples, it.is_open)));
        likely
    }
}

/// Its steps, unless they are still missing when an ordinary one would be `limit` old.
async fn steps_within(publication: &Publication, limit: Duration) -> Option<Bytes> {
    let left = publication.weight().stretch(limit).saturating_sub(publication.timing.age());
    let steps = publication.steps.as_ref()?.wait();
    match &publication.source {
        Source::Here(_) => sched::timeout(left, steps).await?.ok(),
        Source::Elsewhere(it) => sched::timeout(left, it.while_origin_answers(steps)).await?.ok(),
    }
}

/// Returns too if the run has failed, or the publication is not coming.
async fn until_open(view: &View, publication: &Publication, running: &Drafting, is_long: bool) {
    let mut ends = publication.ends.subscribe();
    let mut opened = Box::pin(async {
        tokio::select! {
            _ = ends.wait_for(|ends| is_open_to(view, ends, is_long)) => {}
            _has_failed = running.job.wait() => {}
        }
    });
    while is_coming(publication) {
        if sched::timeout(RECHECK_PERIOD, &mut opened).await.is_some() {
            break;
        }
    }
}

/// A publication that is only slow is still the quickest way. If its waiters gave up, each would
/// add a whole block's work to the load that delays it, and then the next one.
fn is_coming(publication: &Publication) -> bool {
    if matches!(&publication.source, Source::Elsewhere(it) if it.has_a_silent_origin()) {
        return false;
    }
    let age = publication.timing.age();
    let is_supplied = || publication.steps.as_ref().is_some_and(|it| it.finished().is_some());
    age < publication.weight().stretch(ORIGIN_TIMEOUT)
        || (!publication.has_expired() && is_supplied())
}

/// A long request is about to ask for the roots. Where those rest on this server's disk, it loses
/// nothing by waiting until they have been compared with the announced ones.
fn is_open_to(view: &View, ends: &[Cursor], is_long: bool) -> bool {
    let is_open = |end: &Cursor| !is_long || end.is_on_proved_segment() || end.is_hashed();
    view.block.forest.trees().all(|tree| ends.iter().any(|end| end.tree == tree && is_open(end)))
}

/// Whether the stage with these `ends` goes as far as `writes`, if they retrace it.
fn has_room_for<'a>(
    view: &View,
    writes: impl Iterator<Item = &'a Write> + Clone,
    ends: &[Cursor],
) -> bool {
    let fits = |(cursor, end): (&Cursor, &Cursor)| {
        let lists = writes.clone().flat_map(|write| &write.trees).filter(|it| it.0 == cursor.tree);
        let steps = lists.map(|(_, items)| items.len()).sum::<usize>();
        cursor.step_count(&view.block) + steps <= end.step_count(&view.block)
    };
    !ends.is_empty() && view.cursors.iter().zip(ends).all(fits)
}
