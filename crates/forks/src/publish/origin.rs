//! Publishing a fork of this server.

use super::checking::Shares;
use super::extension::{Earlier, with_checksum};
use super::proving::Proving;
use super::room::Need;
use super::sketch;
use super::timing::{Step, Timing};
use super::transfer::choose_relays;
use super::{Announcement, Encoded, Publication, Publications, PublishedCopy, Source, admit};
use crate::drafts::Drafting;
use crate::proof::{Claim, share_count, shares};
use crate::trail::Cursor;
use crate::view::{View, encode_steps, encode_steps_in};
use forkwood_sched::{self as sched, Background, Share};
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{ServerId, TreeState};
use futures::future::{OptionFuture, join_all};
use std::convert::Infallible;
use std::sync::Arc;
use tokio::sync::watch;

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
        let counts =
            |it: &Earlier| it.publication.ends.borrow().iter().map(|end| end.count).collect();
        let starts: Option<Vec<u32>> = earlier.as_ref().map(counts);
        let new_steps = (starts.as_ref().zip(steps.clone()))
            .map(|(starts, steps)| start_encoding_new_steps(view, &share, starts, steps));
        let peers = link.map(|(_, link)| link.peers.ids()).unwrap_or_default();
        let relays = choose_relays(&peers, |it| link.is_some_and(|(_, to)| to.peers.is_unwell(it)));
        let relays = self.laggards.leave_out_of(relays);
        // With a whole base the other servers hash the block anyway, as all do an extension.
        let is_shared = !relays.is_empty() && earlier.is_none() && !forest.base.searches_alone();
        let shares = if is_shared { share_count(block, &view.cursors, relays.len()) } else { 0 };
        let cutting = is_shared.then(|| start_cutting(view, shares, &share));
        let digests = async { if peers.is_empty() { Vec::new() } else { view.digests().await } };
        let hurrying = OptionFuture::from(cutting.as_ref().map(Background::wait));
        // The checkers have the most to do, so their shares are ready with the announcement.
        let (claims, digests, sketch) = futures::join!(hurrying, digests, sketch::of(view));
        let announcement = Announcement {
            id: rand::random(),
            origin: link.map_or(ServerId(0), |(me, _)| *me),
            publisher: publisher.into(),
            base,
            extends: earlier.as_ref().map(|earlier| earlier.publication.announcement.id),
            trees: trees.clone(),
            bytes: need.bytes,
            segments_bytes: need.segments_bytes,
            sketch,
            digests,
            relays,
            shares: shares as u32,
        };
        let timing = Arc::new(Timing::start());
        let is_wanted = watch::Sender::default();
        let proving = Proving {
            announcement: announcement.clone(),
            share: share.clone(),
            timing: timing.clone(),
            earlier,
            shares: claims.map(|claims| Arc::new(Shares::new(block, claims, &trees, &share))),
            link: link.map(|(_, link)| link.clone()),
            is_wanted: is_wanted.subscribe(),
            ends: watch::Sender::default(),
            frame: watch::Sender::default(),
        };
        let contents =
            steps.clone().map(|steps| proving.contents(view, steps, new_steps.clone().zip(starts)));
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
        let mut replies = Vec::new();
        if let Some((_, link)) = link {
            announce(link, peers, announcement.clone());
            if let Some(shares) = &proving.shares {
                replies = shares.deal(block, link, &announcement).await;
            }
        }

        let ends = copying.wait().await;
        for end in ends.iter().filter(|end| end.count > 0) {
            end.open_to_all(&view.block);
        }
        publication.ends.send_replace(ends.clone());
        proving.ends.send_replace(Some(ends.clone()));
        timing.ended(Step::Opened);
        let mut copy = view.clone();
        copy.cursors.clone_from(&ends);
        let job =
            self.start(view, share, proving.prove(copy, replies, publication.is_checked.clone()));
        let drafting = forest.drafts.add(Drafting {
            base,
            trees,
            weight: publication.weight(),
            job,
            is_origin_silent: None,
            is_wanted,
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

fn start_encoding_new_steps(view: &View, share: &Share, starts: &[u32], all: Encoded) -> Encoded {
    let numbers = starts.iter().zip(&view.cursors).map(|(&start, end)| start..end.count).collect();
    let view = view.clone();
    Background::start(Some(share.clone()), async move {
        let new = encode_steps_in(&view.block, &view.cursors, numbers, Vec::new()).await;
        Ok(with_checksum(&all.wait().await?, &new))
    })
}

fn start_cutting(view: &View, count: usize, share: &Share) -> Background<Vec<Arc<[Claim]>>> {
    let view = view.clone();
    Background::start(Some(share.clone()), async move {
        shares(&view.block, &view.cursors, count).await.into_iter().map(Arc::from).collect()
    })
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
