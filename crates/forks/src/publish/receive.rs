//! Hearing of another server's publication, and running it or fetching its layer.

use super::extension::fetch_steps;
use super::run::run;
use super::timing::{Step, Timing};
use super::transfer::Transfer;
use super::{Announcement, Content, Publication, Publications, Source, admit, gone};
use crate::drafts::{Draft, Drafting};
use crate::forest::Forest;
use crate::view::View;
use forkwood_sched::{Background, Share};
use forkwood_state::layer::Layer;
use forkwood_state::layer::digest::LayerDigest;
use forkwood_state::layer::write::TreeBody;
use forkwood_trees::{Code, Parent, Result, TreeState};
use futures::FutureExt;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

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
        let Announcement { id, origin, relays, .. } = announcement.clone();
        let transfer = Transfer::new(link, id, origin, relays);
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
    /// Running it takes several times the work of fetching its layer, and pays only if forks here
    /// follow it. With a whole base every server has validators. A proposal is forked before it
    /// commits, for which its layer is of no use. Nor can a layer be fetched in part, for an extension.
    pub fn prepare(&self, view: &View, announcement: &Announcement) -> Result<()> {
        let publication = self.find(announcement.id)?;
        let take_one = |runs: u32| runs.checked_sub(1);
        let demand = self.runs_in_demand.fetch_update(Relaxed, Relaxed, take_one);
        let goes_on =
            matches!(announcement.base, Parent::Proposal(_)) || announcement.extends.is_some();
        if demand.is_ok() || goes_on || view.block.forest.base.searches_alone() {
            self.run(view, &publication);
        } else if let Source::Elsewhere(transfer) = &publication.source {
            let (trees, timing) = (announcement.trees.clone(), publication.timing.clone());
            let layer = fetch_layer(view.clone(), trees, transfer.clone(), timing);
            publication.fetching_layer.get_or_init(|| self.start_draft(view, &publication, layer));
        }
        Ok(())
    }

    /// Starts to run another server's publication, unless that is under way. A commit ends a run
    /// that nobody waits for, and a late validator then starts it again.
    pub(super) fn run(&self, view: &View, publication: &Arc<Publication>) -> Option<Arc<Drafting>> {
        let Source::Elsewhere(transfer) = &publication.source else { return None };
        let earlier = publication.announcement.extends.and_then(|id| self.find(id).ok());
        let earlier = earlier.map(|earlier| self.as_earlier(earlier));
        let mut running = publication.running.lock();
        if running.strong_count() == 0 {
            let run = run(
                view.clone(),
                publication.clone(),
                earlier,
                transfer.clone(),
                self.runs.clone(),
            );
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
        Arc::downgrade(&view.block.forest.drafts.add(Drafting {
            base: *base,
            trees: trees.clone(),
            weight: publication.weight(),
            job,
        }))
    }
}

/// The origin's layer from `view`'s block to `trees`. It is not proved until the log has its digest.
async fn fetch_layer(
    view: View,
    trees: Vec<TreeState>,
    transfer: Arc<Transfer>,
    timing: Arc<Timing>,
) -> Result<Arc<Draft>> {
    let (digest, body) = LayerDigest::split_off(&transfer.fetch(Content::Layer).await?);
    timing.ended(Step::LayerFetched);
    let (layer, block) = (Layer::parse(body)?, &view.block);
    let another = || Code::Corrupt.because("the publisher's server sent another layer");
    let bodies = layer.trees().map(|tree| TreeBody::of(&layer, tree));
    let bodies = bodies.collect::<Result<Vec<_>>>()?;
    let expected = block.header.trees.iter().map(|old| old.size).zip(trees.iter().copied());
    if !bodies.iter().map(TreeBody::transition).eq(expected) {
        return Err(another());
    }
    let draft = Arc::new(Draft::new(bodies).await);
    if Some(draft.digest) != digest {
        return Err(another());
    }
    view.stage(&draft, &trees).await;
    timing.ended(Step::LayerStaged);
    Ok(draft)
}
