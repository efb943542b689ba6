//! Publishing a fork of this server.

use super::extension::{Earlier, with_checksum};
use super::payload::encode_proof;
use super::room::Need;
use super::sketch;
use super::timing::{Step, Timing};
use super::transfer::{Offered, choose_relays};
use super::{
    Announcement, Content, Encoded, Publication, Publications, PublishedCopy, Source, admit, gone,
};
use crate::drafts::{Draft, Drafting};
use crate::proof::TrailProof;
use crate::trail::Cursor;
use crate::view::{View, encode_steps, encode_steps_from};
use bytes::Bytes;
use forkwood_sched::{self as sched, Background, Share};
use forkwood_state::layer::write;
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{BlockNumber, Result, ServerId, TreeId, TreeState};
use futures::FutureExt;
use futures::future::{OptionFuture, join_all, maybe_done, try_join_all};
use std::collections::HashMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use tokio::sync::{oneshot, watch};

impl Publications {
    /// Publishes a view that is hashed and has these `trees`. On return every fork of this server
    /// can follow it. Gives the making of its layer, and the published copy of its trails, or
    /// `None` if there is no memory for that.
    pub(crate) async fn publish(
        &self,
        view: &View,
        trees: Vec<TreeState>,
        publisher: &str,
        share: Share,
    ) -> Option<(Arc<Drafting>, Arc<PublishedCopy>)> {
        let (block, forest) = (&view.block, &view.block.forest);
        let (base, need) = (block.name(), Need::of(view));
        self.make_room(&mut self.live.lock(), forest, publisher, need).ok()?;
        let link = self.link.get();
        let steps = link.map(|_| start_encoding_steps(view, &share));
        let earlier = self.extended_by(view, publisher).await;
        let new_steps = (earlier.as_ref().zip(steps.clone()))
            .map(|(earlier, steps)| start_encoding_new_steps(view, &share, earlier, steps));
        let proofs = start_reading_proofs(view, &share, earlier.as_ref());
        let peers = link.map(|(_, link)| link.peers.ids()).unwrap_or_default();
        let announcement = Announcement {
            id: rand::random(),
            origin: link.map_or(ServerId(0), |(me, _)| *me),
            publisher: publisher.into(),
            base,
            extends: earlier.map(|earlier| earlier.publication.announcement.id),
            trees: trees.clone(),
            bytes: need.bytes,
            segments_bytes: need.segments_bytes,
            sketch: sketch::of(view).await,
            digests: if peers.is_empty() { Vec::new() } else { view.digests().await },
            relays: choose_relays(&peers, |it| link.is_some_and(|(_, to)| to.peers.is_unwell(it))),
        };
        let (has_made, layer) = oneshot::channel();
        let contents =
            steps.clone().map(|steps| contents(view, steps, new_steps.clone(), &proofs, layer));
        let source = Source::Here(contents.unwrap_or_default());
        let timing = Arc::new(Timing::start());
        let publication = Publication::new(
            forest,
            announcement.clone(),
            share.clone(),
            source,
            steps,
            timing.clone(),
        );
        let _it_was_empty = new_steps.map(|new_steps| publication.new_steps.set(new_steps));
        let replaced = admit(&mut self.live.lock(), forest, publication.clone());
        self.admitted.notify_waiters();
        forest.drafts.forget(&replaced);
        if let Some((_, link)) = link {
            announce(link, peers, announcement);
        }

        let ends = open_copy(view).await;
        publication.ends.send_replace(ends.clone());
        timing.ended(Step::Opened);
        let mut copy = view.clone();
        copy.cursors.clone_from(&ends);
        let is_checked = publication.is_checked.clone();
        let proving = prove(copy, trees.clone(), proofs, has_made, is_checked, timing);
        let job = self.start(view, share, proving);
        let drafting =
            forest.drafts.add(Drafting { base, trees, weight: publication.weight(), job });
        *publication.running.lock() = Arc::downgrade(&drafting);
        Some((drafting, self.note_copy(publisher, ends)))
    }
}

fn start_encoding_steps(view: &View, share: &Share) -> Encoded {
    let view = view.clone();
    let encode = async move { Ok(encode_steps(&view.block, &view.cursors, Vec::new()).await) };
    Background::start(Some(share.clone()), encode)
}

fn start_encoding_new_steps(
    view: &View,
    share: &Share,
    earlier: &Earlier,
    all: Encoded,
) -> Encoded {
    let starts = Vec::from_iter(earlier.publication.ends.borrow().iter().map(|end| end.count));
    let view = view.clone();
    Background::start(Some(share.clone()), async move {
        let new = encode_steps_from(&view.block, &view.cursors, &starts, Vec::new()).await;
        Ok(with_checksum(&all.wait().await?, &new))
    })
}

/// One multiproof for each tree.
fn start_reading_proofs(
    view: &View,
    share: &Share,
    earlier: Option<&Earlier>,
) -> Vec<Background<Result<TrailProof>>> {
    let start = |tree: TreeId| {
        let (view, earlier) = (view.clone(), earlier.cloned());
        Background::start(Some(share.clone()), async move {
            let end = OptionFuture::from(earlier.map(|it| it.checked_end(&view, tree))).await;
            view.cursors[tree.at()].read_proof(&view.block, end.flatten().as_ref()).await
        })
    };
    view.block.forest.trees().map(start).collect()
}

/// Tells `peers` of a publication, and does not wait for them.
fn announce(link: &Link, peers: Vec<ServerId>, announcement: Announcement) {
    let (request, asker) = (Request::Announce(announcement), link.clone());
    link.runtime.spawn(async move {
        join_all(peers.into_iter().map(|peer| asker.ask::<()>(peer, &request))).await
    });
}

/// Copies the view's trails into segments that any fork can follow, and gives their ends.
async fn open_copy(view: &View) -> Vec<Cursor> {
    let copy_tree = |cursor: &Cursor| {
        let (block, cursor) = (view.block.clone(), cursor.clone());
        async move { Ok::<_, Infallible>(cursor.copy_to_publish(&block).await) }
    };
    let Ok(ends) = sched::in_parallel(view.cursors.iter().map(copy_tree).collect()).await;
    for end in ends.iter().filter(|end| end.count > 0) {
        end.open_to_all(&view.block);
    }
    ends
}

/// Proves the published `copy`, and sends its layer's pieces to `layer` as soon as they are made. A
/// server uses those only if the log has their digest, which takes the proof.
async fn prove(
    copy: View,
    trees: Vec<TreeState>,
    proofs: Vec<Background<Result<TrailProof>>>,
    layer: oneshot::Sender<Vec<Bytes>>,
    is_checked: watch::Sender<bool>,
    timing: Arc<Timing>,
) -> Result<Arc<Draft>> {
    let proofs = try_join_all(proofs.iter().map(Background::wait)).await?;
    timing.ended(Step::ProofRead);
    let mut making = pin!(maybe_done(async {
        let draft = copy.draft_from(&trees, &proofs).await;
        // Each server gives the layer a head of its own, so these numbers mean nothing.
        let body = write::body_of(BlockNumber(0), BlockNumber(0), &draft.bodies);
        let digest = Bytes::from(draft.digest.preamble());
        let _none_may_want_it = layer.send([digest].into_iter().chain(body).collect());
        timing.ended(Step::LayerMade);
        draft
    }));
    // On a spread base the layer has a long way to go, so it does not queue behind the hashing.
    if !copy.block.forest.base.searches_alone() {
        making.as_mut().await;
    }
    let staging = async {
        making.as_mut().await;
        let draft = making.take_output().expect("it has ended");
        copy.stage(&draft, &trees).await;
        timing.ended(Step::LayerStaged);
        Ok(draft)
    };
    let checking = copy.check_against(&proofs).inspect(|checked| {
        timing.ended(Step::ProofChecked);
        is_checked.send_replace(checked.is_ok());
    });
    let (draft, ()) = futures::try_join!(staging, checking)?;
    Ok(Arc::new(Draft { is_proved: true, ..draft }))
}

/// What other servers can fetch. `layer` gives that in pieces. Each is encoded when it is first
/// asked for, and with a whole base only the steps usually are.
fn contents(
    view: &View,
    steps: Encoded,
    new_steps: Option<Encoded>,
    proofs: &[Background<Result<TrailProof>>],
    layer: oneshot::Receiver<Vec<Bytes>>,
) -> HashMap<Content, Offered> {
    let offer = |steps: Encoded| async move { Ok([steps.wait().await?].into()) }.boxed();
    let layer = async { Ok(layer.await.map_err(|_| gone())?.into()) };
    let mut contents = vec![(Content::Steps, offer(steps)), (Content::Layer, layer.boxed())];
    for (tree, proof) in view.block.forest.trees().zip(proofs.iter().cloned()) {
        let kind = view.block.hasher(tree).kind();
        let (block, new) = (Arc::downgrade(&view.block.bare), proof.clone());
        let encode = async move |proof| Ok([encode_proof(kind, proof).await].into());
        let whole = async move { encode(proof.wait().await?.whole(&block, tree).await?).await };
        let new = async move { encode(new.wait().await?.read).await };
        contents.push((Content::Proof(tree), whole.boxed()));
        contents.push((Content::NewProof(tree), new.boxed()));
    }
    contents.extend(new_steps.map(|steps| (Content::NewSteps, offer(steps))));
    contents.into_iter().map(|(content, bytes)| (content, bytes.shared())).collect()
}
