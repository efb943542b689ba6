//! Publishing a fork of this server.

use super::checking::TreeProof;
use super::extension::{Earlier, with_checksum};
use super::layer::{supply_frame, supply_parts};
use super::payload::encode_old_leaves;
use super::room::Need;
use super::sketch;
use super::supply::{Offered, Supply};
use super::timing::{Step, Timing};
use super::transfer::choose_relays;
use super::{
    Announcement, Content, Encoded, Publication, Publications, PublishedCopy, Source, admit, gone,
};
use crate::adopt::TreeChange;
use crate::drafts::{Draft, Drafting};
use crate::proof::Touched;
use crate::trail::Cursor;
use crate::view::{View, encode_steps, encode_steps_from};
use bytes::Bytes;
use forkwood_sched::{self as sched, Background, Share};
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{Error, Result, ServerId, TreeId, TreeState};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, join_all, try_join_all};
use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use tokio::sync::watch;

/// Where the origin leaves something that other servers may be waiting for. They fail if it never does.
type Promise<T> = watch::Sender<Option<T>>;

/// What one tree has touched and changed.
type Reading = Background<Result<(Touched, Arc<TreeChange>)>>;

/// The origin's work on a block that it has published.
struct Proving {
    announcement: Announcement,
    link: Option<Link>,
    share: Share,
    timing: Arc<Timing>,
    /// For each tree.
    reading: Vec<Reading>,
    proofs: Vec<Promise<Arc<TreeProof>>>,
    verdict: Promise<()>,
}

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
        // The publisher waits for this, and not for what is started after it.
        let copying = Background::start(Some(share.clone()), copy_trails(view.clone()));
        let link = self.link.get();
        let steps = link.map(|_| start_encoding_steps(view, &share));
        let earlier = self.extended_by(view, publisher).await;
        let new_steps = (earlier.as_ref().zip(steps.clone()))
            .map(|(earlier, steps)| start_encoding_new_steps(view, &share, earlier, steps));
        let reading = start_reading(view, &trees, &share, earlier.as_ref());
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
        let timing = Arc::new(Timing::start());
        let proving = Proving {
            announcement: announcement.clone(),
            link: link.map(|(_, link)| link.clone()),
            share: share.clone(),
            timing: timing.clone(),
            proofs: reading.iter().map(|_| Promise::default()).collect(),
            reading,
            verdict: Promise::default(),
        };
        let contents = steps.clone().map(|steps| proving.contents(view, steps, new_steps.clone()));
        let source = Source::Here(contents.unwrap_or_default());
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

        let ends = copying.wait().await;
        for end in ends.iter().filter(|end| end.count > 0) {
            end.open_to_all(&view.block);
        }
        publication.ends.send_replace(ends.clone());
        timing.ended(Step::Opened);
        let mut copy = view.clone();
        copy.cursors.clone_from(&ends);
        let job = self.start(view, share, proving.prove(copy, publication.is_checked.clone()));
        let drafting = forest.drafts.add(Drafting {
            base,
            trees,
            weight: publication.weight(),
            job,
            is_origin_silent: None,
        });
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

fn start_reading(
    view: &View,
    trees: &[TreeState],
    share: &Share,
    earlier: Option<&Earlier>,
) -> Vec<Reading> {
    let start = |tree: TreeId| {
        let (view, earlier, state) = (view.clone(), earlier.cloned(), trees[tree.at()]);
        Background::start(Some(share.clone()), async move {
            let end = OptionFuture::from(earlier.map(|it| it.checked_end(&view, tree))).await;
            let cursor = view.cursors[tree.at()].clone();
            let touched = cursor.read_touched(&view.block, end.flatten().as_ref()).await?;
            let change = TreeChange::new(&view.block, &cursor, state, touched.all().await).await;
            Ok((touched, change))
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

/// Copies the view's trails into segments that any fork may follow, and gives their ends.
async fn copy_trails(view: View) -> Vec<Cursor> {
    let copy_tree = |cursor: &Cursor| {
        let (block, cursor) = (view.block.clone(), cursor.clone());
        async move { Ok::<_, Infallible>(cursor.copy_to_publish(&block).await) }
    };
    let Ok(ends) = sched::in_parallel(view.cursors.iter().map(copy_tree).collect()).await;
    ends
}

impl Proving {
    /// Proves the published `copy`, and stages its layer.
    async fn prove(self, copy: View, is_checked: watch::Sender<bool>) -> Result<Arc<Draft>> {
        let Self { announcement, link, share, timing, reading, proofs, verdict } = self;
        let check = async |(end, proof): (&Cursor, &Promise<Arc<TreeProof>>)| {
            let (touched, _) = reading[end.tree.at()].wait().await?;
            timing.ended(Step::ProofRead);
            let begun = TreeProof::begin(&copy.block, end, touched, &announcement, &share).await?;
            let begun = Arc::new(begun);
            proof.send_replace(Some(begun.clone()));
            begun.finish(link.as_ref(), &announcement).await
        };
        let checking = async {
            try_join_all(copy.cursors.iter().zip(&proofs).map(check)).await?;
            // The forks of this block may have been found to rest on damage in another way.
            copy.block.if_still_valid(copy.check_not_revoked())?;
            for end in copy.cursors.iter().filter(|end| end.count > 0) {
                end.vouch_for(announcement.trees[end.tree.at()].root);
            }
            timing.ended(Step::ProofChecked);
            verdict.send_replace(Some(()));
            is_checked.send_replace(true);
            Ok(())
        };
        let staging = async {
            let read = try_join_all(reading.iter().map(Background::wait)).await?;
            let changes = read.into_iter().map(|(_, change)| change).collect();
            let draft = copy.stage_changes(changes).await;
            timing.ended(Step::LayerStaged);
            Ok::<_, Error>(draft)
        };
        let ((), draft) = futures::try_join!(checking, staging)?;
        Ok(Arc::new(Draft { is_proved: true, ..draft }))
    }

    /// What other servers can fetch. Each is made when it is first asked for, and with a whole base
    /// only the steps usually are. None of it pins the base.
    fn contents(
        &self,
        view: &View,
        steps: Encoded,
        new_steps: Option<Encoded>,
    ) -> HashMap<Content, Offered> {
        let (relays, base) = (self.announcement.relays.len(), Arc::downgrade(&view.block.bare));
        let offer = |steps: Encoded| {
            async move { Ok(Supply::of_bytes(steps.wait().await?, relays)) }.boxed()
        };
        let changes = || {
            let reading = self.reading.clone();
            async move {
                let read = try_join_all(reading.iter().map(Background::wait)).await?;
                Ok::<_, Error>(Vec::from_iter(read.into_iter().map(|(_, change)| change)))
            }
        };
        let (for_leaves, for_frame, for_parts) = (changes(), changes(), changes());
        let old_leaves = async move {
            let trees = for_leaves.await?;
            let groups = trees.iter().map(|tree| tree.frame.positions().len()).sum();
            Ok(Supply::of_bytes(
                sched::run_by_cost(groups, move || encode_old_leaves(&trees)).await,
                relays,
            ))
        };
        let frame = async move { Ok(supply_frame(&for_frame.await?, relays)) };
        let (parent, share) = (base.clone(), self.share.clone());
        let parts = async move { Ok(supply_parts(parent, &for_parts.await?, relays, share)) };
        let verdict =
            kept(&self.verdict).map(move |it| it.map(|()| Supply::of_bytes(Bytes::new(), relays)));
        let mut contents = vec![
            (Content::Steps, offer(steps)),
            (Content::OldLeaves, old_leaves.boxed()),
            (Content::Frame, frame.boxed()),
            (Content::Layer, parts.boxed()),
            (Content::Verdict, verdict.boxed()),
        ];
        contents.extend(new_steps.map(|steps| (Content::NewSteps, offer(steps))));
        for (tree, proof) in view.block.forest.trees().zip(&self.proofs) {
            for content in [Content::Proof(tree), Content::NewProof(tree), Content::Shares(tree)] {
                let (proof, base, is_new) =
                    (kept(proof), base.clone(), content == Content::NewProof(tree));
                let supply = async move {
                    let proof = proof.await?;
                    proof.supply(&*base.upgrade().ok_or_else(gone)?, tree, is_new, relays)
                };
                contents.push((content, supply.boxed()));
            }
        }
        let share = |supply: BoxFuture<'static, Result<Supply>>| {
            supply.map(|it| it.map(Arc::new)).boxed().shared()
        };
        contents.into_iter().map(|(content, supply)| (content, share(supply))).collect()
    }
}

fn kept<T: Clone>(promise: &Promise<T>) -> impl Future<Output = Result<T>> + use<T> {
    let mut promise = promise.subscribe();
    async move {
        promise.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()).ok_or_else(gone)
    }
}
