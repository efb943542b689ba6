//! Hearing of another server's publication, and running it or fetching its layer.

use super::extension::fetch_steps;
use super::layer::fetch_layer;
use super::run::{FetchingOld, fetch_old_leaves, open_vouched, run};
use super::timing::{Step, Timing};
use super::transfer::Transfer;
use super::{
    Announcement, Content, Publication, Publications, RUNS_PER_DEMAND, Source, admit, gone,
};
use crate::drafts::{Draft, Drafting};
use crate::forest::Forest;
use crate::view::View;
use forkwood_sched::{Background, Share};
use forkwood_trees::{Parent, Result};
use futures::FutureExt;
use futures::future::{OptionFuture, join};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// How long a list of keys waits for an ordinary block's old leaves, before it is looked up.
const LEAVES_TIMEOUT: Duration = Duration::from_millis(800);

impl Publications {
    /// Registers a peer's publication. From here on this server relays it, whether it has its base
    /// or not.
    pub fn hear(&self, forest: &Arc<Forest>, announcement: &Announcement) -> Result<()> {
        let link = self.link.get().ok_or_else(gone)?;
        if announcement.origin == link.0 || announcement.trees.len() != forest.genesis.trees.len() {
            return Err(gone());
        }
        let mut live = self.live.lock();
        self.make_room(&mut live, forest, &announcement.publisher, announcement.into())?;
        let earlier = live.iter().find(|it| it.announcement.publisher == announcement.publisher);
        let share = earlier.map_or_else(Share::default, |earlier| earlier.share.clone());
        let transfer = Transfer::new(link, announcement, &self.laggards);
        let timing = Arc::new(Timing::start());
        let note = {
            let timing = timing.clone();
            move |_: &_| timing.ended(Step::StepsFetched)
        };
        let extended = live.iter().find(|it| Some(it.announcement.id) == announcement.extends);
        let earlier_steps = extended.and_then(|earlier| earlier.steps.clone());
        let fetch_new =
            |_| Background::start(Some(share.clone()), transfer.clone().fetch(Content::NewSteps));
        let new_steps = earlier_steps.as_ref().map(fetch_new);
        let parts = earlier_steps.zip(new_steps.clone());
        let steps = fetch_steps(forest.clone(), transfer.clone(), parts).inspect(note);
        let steps = Background::start(Some(share.clone()), steps);
        let source = Source::Elsewhere(transfer);
        let publication =
            Publication::new(forest, announcement.clone(), share, source, Some(steps), timing);
        let _it_was_empty = new_steps.map(|new_steps| publication.new_steps.set(new_steps));
        let replaced = admit(&mut live, forest, publication);
        drop(live);
        self.admitted.notify_waiters();
        forest.drafts.forget(&replaced);
        Ok(())
    }

    /// Gets ready for the commit of a publication that was heard, and whose base `view` is at.
    ///
    /// Running it pays only if forks here follow it, and hashing it only if they need more hashes
    /// than its roots.
    pub fn prepare(&self, view: &View, announcement: &Announcement) -> Result<()> {
        let publication = self.find(announcement.id)?;
        let live = self.live.lock().clone();
        let note = |it: &Arc<Publication>| {
            it.ends.borrow().iter().filter(|end| end.take_note_of_hashing()).count()
        };
        if live.iter().map(note).sum::<usize>() > 0 {
            self.hashes_in_demand.store(RUNS_PER_DEMAND, Relaxed);
        }
        let take_one =
            |left: &AtomicU32| left.fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1)).is_ok();
        let (runs, hashes) = (take_one(&self.runs_in_demand), take_one(&self.hashes_in_demand));
        let hashes = hashes || must_be_hashed(view, announcement);
        publication.is_to_be_hashed.fetch_or(hashes, Relaxed);
        if runs || hashes {
            self.run(view, &publication);
        } else {
            self.fetch_layer(view, &publication, None);
        }
        Ok(())
    }

    /// Starts to fetch another server's layer, unless that has been done. It comes after the steps,
    /// and after the `old` leaves if validators here wait for those.
    fn fetch_layer(
        &self,
        view: &View,
        publication: &Publication,
        old: Option<FetchingOld>,
    ) -> Option<Arc<Drafting>> {
        let Source::Elsewhere(transfer) = &publication.source else { return None };
        let start = || {
            let (trees, timing) =
                (publication.announcement.trees.clone(), publication.timing.clone());
            let steps = publication.steps.clone().map(async |steps| steps.until_done().await);
            let urgent = join(OptionFuture::from(steps), OptionFuture::from(old)).map(drop);
            let fetching = fetch_layer(view.clone(), trees, transfer.clone(), urgent, timing);
            self.start_draft(view, publication, fetching)
        };
        publication.fetching_layer.get_or_init(start).upgrade()
    }

    /// Starts to run another server's publication, unless that is under way. A commit ends a run
    /// that nobody waits for, and a late validator then starts it again.
    pub(super) fn run(&self, view: &View, publication: &Arc<Publication>) -> Option<Arc<Drafting>> {
        let Source::Elsewhere(transfer) = &publication.source else { return None };
        let earlier = publication.announcement.extends.and_then(|id| self.find(id).ok());
        let earlier = earlier.map(|earlier| self.as_earlier(earlier));
        let mut running = publication.running.lock();
        if running.strong_count() == 0 {
            let (runs, transfer) = (self.runs.clone(), transfer.clone());
            let is_hashed = publication.is_to_be_hashed.load(Relaxed)
                || must_be_hashed(view, &publication.announcement);
            let old = (!is_hashed).then(|| fetch_old_leaves(view, publication, &transfer));
            // Once it is spent, only late validators want it.
            let wants_layer = !is_hashed && publication.spent.get().is_none();
            let layer =
                wants_layer.then(|| self.fetch_layer(view, publication, old.clone())).flatten();
            if wants_layer {
                let Announcement { base, sketch, .. } = &publication.announcement;
                let limit = publication.weight().stretch(LEAVES_TIMEOUT);
                let coming = &view.block.forest.coming_leaves;
                *publication.bringer.lock() = Some(coming.expect(*base, &sketch.0, limit));
            }
            let (base, it) = (view.clone(), publication.clone());
            let run = async move {
                let opened = OptionFuture::from(old.map(|old| open_vouched(&base, &it, old))).await;
                if let Some(Err(error)) = &opened {
                    tracing::debug!(%error, "a published block has to be hashed here");
                }
                if !matches!(opened, Some(Ok(true))) {
                    return run(base, it, earlier, transfer, runs).await;
                }
                runs.fetch_add(1, Relaxed);
                layer.ok_or_else(gone)?.job.wait().await
            };
            *running = self.start_draft(view, publication, run);
        }
        running.upgrade()
    }

    fn start_draft(
        &self,
        view: &View,
        publication: &Publication,
        job: impl Future<Output = Result<Arc<Draft>>> + Send + 'static,
    ) -> Weak<Drafting> {
        let job = self.start(view, publication.share.clone(), job);
        let Announcement { base, trees, .. } = &publication.announcement;
        let is_origin_silent = match &publication.source {
            Source::Here(_) => None,
            Source::Elsewhere(transfer) => Some(transfer.is_origin_silent.subscribe()),
        };
        Arc::downgrade(&view.block.forest.drafts.add(Drafting {
            base: *base,
            trees: trees.clone(),
            weight: publication.weight(),
            job,
            is_origin_silent,
            is_wanted: <_>::default(),
        }))
    }
}

/// With a whole base every server has validators. A proposal is forked before it commits, for which
/// its layer is of no use. And without shares nobody has checked the new roots.
fn must_be_hashed(view: &View, announcement: &Announcement) -> bool {
    view.block.forest.base.searches_alone()
        || view.block.pending.is_some()
        || matches!(announcement.base, Parent::Proposal(_))
        || announcement.shares == 0
}
