//! Hearing of another server's publication, and running it or fetching its layer.

use super::payload::Payload;
use super::transfer::Transfer;
use super::{Announcement, Content, Publication, Source, admit, gone};
use crate::adopt::{Draft, tree_body};
use crate::block::Block;
use crate::drafts::Drafting;
use crate::forest::Forest;
use crate::layer::Layer;
use crate::layer::digest::LayerDigest;
use crate::layer::write::TreeBody;
use crate::pace::Share;
use crate::trail::Cursor;
use crate::view::View;
use forkwood_trees::{Code, Parent, Result, TreeId, TreeState};
use futures::future::try_join_all;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use tokio::sync::watch;

impl Forest {
    /// From here on this server relays the publication, whether it has its base or not.
    pub fn hear_publication(&self, announcement: &Announcement) -> Result<()> {
        let link = self.publications.link.get().ok_or_else(gone)?;
        if announcement.origin == link.0 || announcement.trees.len() != self.genesis.trees.len() {
            return Err(gone());
        }
        if !self.has_room_to_publish(announcement.bytes) {
            return Err(Code::Overloaded.because("there is no memory to spare for a publication"));
        }
        let mut live = self.publications.live.lock();
        let earlier = live.iter().find(|it| it.announcement.publisher == announcement.publisher);
        let share = earlier.map_or_else(Share::default, |earlier| earlier.share.clone());
        let Announcement { id, origin, relays, .. } = announcement.clone();
        let source = Source::Elsewhere(Transfer::new(link, id, origin, relays));
        let replaced =
            admit(&mut live, Publication::new(self, announcement.clone(), share, source));
        drop(live);
        self.drafts.forget(&replaced);
        Ok(())
    }

    /// Gets ready for the commit of a publication that was heard, and whose base `view` is at.
    ///
    /// Running it takes several times the work of fetching its layer, and pays only if forks here
    /// follow it. With a whole base every server has validators. A proposal is forked before it
    /// commits, for which its layer is of no use.
    pub fn prepare_publication(&self, view: &View, announcement: &Announcement) -> Result<()> {
        let publication = self.publications.find(announcement.id)?;
        let take_one = |runs: u32| runs.checked_sub(1);
        let demand = self.publications.runs_in_demand.fetch_update(Relaxed, Relaxed, take_one);
        let is_on_proposal = matches!(announcement.base, Parent::Proposal(_));
        if demand.is_ok() || is_on_proposal || self.base.holders.is_none() {
            self.run_publication(view, &publication);
        } else if let Source::Elsewhere(transfer) = &publication.source {
            let layer = fetch_layer(view.clone(), announcement.trees.clone(), transfer.clone());
            publication.fetching_layer.get_or_init(|| self.start_draft(view, &publication, layer));
        }
        Ok(())
    }

    /// Starts to prove and run another server's publication, unless that has been done.
    pub(super) fn run_publication(&self, view: &View, publication: &Publication) {
        let Source::Elsewhere(transfer) = &publication.source else { return };
        publication.running.get_or_init(|| {
            let (trees, ends) = (publication.announcement.trees.clone(), publication.ends.clone());
            self.start_draft(view, publication, run(view.clone(), trees, transfer.clone(), ends))
        });
    }

    fn start_draft(
        &self,
        view: &View,
        publication: &Publication,
        job: impl Future<Output = Result<Arc<Draft>>> + Send + 'static,
    ) -> Weak<Drafting> {
        let job = self.publications.start(view, publication.share.clone(), job);
        let Announcement { base, trees, .. } = &publication.announcement;
        Arc::downgrade(&self.drafts.add(Drafting { base: *base, trees: trees.clone(), job }))
    }
}

/// The layer that the origin has proved to lead from `view`'s block to `trees`.
async fn fetch_layer(
    view: View,
    trees: Vec<TreeState>,
    transfer: Arc<Transfer>,
) -> Result<Arc<Draft>> {
    let (digest, body) = LayerDigest::split_off(&transfer.fetch(Content::Layer).await?);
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
    Ok(draft)
}

async fn run(
    view: View,
    trees: Vec<TreeState>,
    transfer: Arc<Transfer>,
    ends: watch::Sender<Vec<Cursor>>,
) -> Result<Arc<Draft>> {
    let block = view.block.clone();
    let body = async |tree: TreeId| {
        let state = trees[tree.at()];
        if state == block.header.trees[tree.at()] {
            return Ok(tree_body(&block, Cursor::start(&block, tree), state, Arc::default()).await);
        }
        let payload = transfer.clone().fetch(Content::Payload(tree)).await?;
        let payload = Payload::decode(&block, tree, payload).await?;
        run_tree(&block, tree, state, payload, &ends).await
    };
    let bodies = try_join_all(block.forest.trees().map(body)).await.inspect_err(|error| {
        tracing::warn!(%error, base = %block.header.number, "a published block was not run");
    })?;
    let draft = Arc::new(Draft::new(bodies).await);
    view.stage(&draft, &trees).await;
    block.forest.publications.runs.fetch_add(1, Relaxed);
    Ok(draft)
}

/// No fork here can follow the steps before they have led from the base's root to `state`.
async fn run_tree(
    block: &Arc<Block>,
    tree: TreeId,
    state: TreeState,
    Payload { steps, proof }: Payload,
    ends: &watch::Sender<Vec<Cursor>>,
) -> Result<TreeBody> {
    let unsound = |what| Code::Corrupt.because(format!("the publisher's server sent {what}"));
    let proved = proof.verify(block, tree).await.map(Arc::new);
    let proved = proved.ok_or_else(|| unsound("records that do not hash to the base's root"))?;
    let end = Cursor::run_to_publish(block, tree, &steps, &proved).await?;
    let mut end = end.ok_or_else(|| unsound("too few leaves"))?;
    if end.touched_groups(block).await != proved.groups.positions {
        return Err(unsound("other groups than its steps touch"));
    }
    if end.state(block).await? != state {
        return Err(unsound("steps that do not give its root"));
    }
    end.keep_point();
    end.open_to_all(block);
    ends.send_modify(|ends| ends.push(end.clone()));
    Ok(tree_body(block, end, state, proved.groups.clone()).await)
}
