//! Fetching another server's publication, passing it on, and running it.

use super::payload::Payload;
use super::{Announcement, Publication, admit};
use crate::adopt::{Draft, tree_body};
use crate::block::Block;
use crate::drafts::Drafting;
use crate::forest::Forest;
use crate::layer::write::TreeBody;
use crate::pace::{Background, Share};
use crate::peers::{Link, Request};
use crate::trail::Cursor;
use crate::view::View;
use bytes::Bytes;
use forkwood_trees::{Code, Error, Result, ServerId, TreeId, TreeState};
use futures::future::try_join_all;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Payloads spread along a tree of servers, so that none sends them more often than this.
const FAN_OUT: usize = 4;
/// A server that passes a payload on may be down. After this the origin is asked instead.
const RELAY_TIMEOUT: Duration = Duration::from_secs(1);

impl Forest {
    /// Proves and runs a publication whose base `view` is at.
    pub fn run_publication(&self, view: View, announcement: Announcement) -> Result<()> {
        let publication = self.fetch_publication(announcement)?;
        publication.drafting.get_or_init(|| {
            let Announcement { base, trees, .. } = publication.announcement.clone();
            let (payloads, ends) = (publication.payloads.clone(), publication.ends.clone());
            let run = run(view.clone(), trees.clone(), payloads, ends);
            let job = self.publications.start(&view, publication.share.clone(), run);
            Arc::downgrade(&self.drafts.add(Drafting { base, trees, job }))
        });
        Ok(())
    }

    /// One tree's payload, for a server further down the tree of servers.
    pub async fn payload(&self, announcement: Announcement, tree: TreeId) -> Result<Bytes> {
        let publication = self.fetch_publication(announcement)?;
        publication.payloads.get(tree.at()).ok_or_else(gone)?.wait().await
    }

    /// Starts to fetch the publication, unless that has been done.
    fn fetch_publication(&self, announcement: Announcement) -> Result<Arc<Publication>> {
        let (me, link) = self.publications.link.get().ok_or_else(gone)?;
        let mut live = self.publications.live.lock();
        if let Some(known) = live.iter().find(|known| known.announcement.id == announcement.id) {
            return Ok(known.clone());
        }
        if announcement.origin == *me || announcement.trees.len() != self.genesis.trees.len() {
            return Err(gone());
        }
        if !self.has_room_to_publish(announcement.bytes) {
            return Err(Code::Overloaded.because("there is no memory to spare for a publication"));
        }
        let earlier = live.iter().find(|it| it.announcement.publisher == announcement.publisher);
        let share = earlier.map_or_else(Share::default, |earlier| earlier.share.clone());
        let relay = source(announcement.origin, *me, link.peers.ids());
        let start = |tree| {
            let fetch = fetch(link.clone(), relay, announcement.clone(), tree);
            // The link's tasks carry the bytes, and nothing else runs on their threads.
            let fetching = link.runtime.spawn(fetch);
            Background::start(Some(share.clone()), async { fetching.await.map_err(|_| gone())? })
        };
        let payloads = self.trees().map(start).collect();
        let publication = Publication::new(self, announcement, share, payloads);
        let replaced = admit(&mut live, publication.clone());
        drop(live);
        self.drafts.forget(replaced);
        Ok(publication)
    }
}

async fn fetch(
    link: Link,
    relay: ServerId,
    announcement: Announcement,
    tree: TreeId,
) -> Result<Bytes> {
    let origin = announcement.origin;
    let request = Request::Payload(announcement, tree);
    if relay != origin
        && let Ok(Ok(bytes)) =
            tokio::time::timeout(RELAY_TIMEOUT, link.ask_raw(relay, &request)).await
    {
        return Ok(bytes);
    }
    link.ask_raw(origin, &request).await
}

async fn run(
    view: View,
    trees: Vec<TreeState>,
    payloads: Vec<Background<Result<Bytes>>>,
    ends: Arc<Mutex<Vec<Cursor>>>,
) -> Result<Arc<Draft>> {
    let block = view.block.clone();
    let body = async |tree: TreeId| {
        let state = trees[tree.at()];
        if state == block.header.trees[tree.at()] {
            return Ok(tree_body(&block, Cursor::start(&block, tree), state, Arc::default()).await);
        }
        let payload = Payload::decode(&block, tree, payloads[tree.at()].wait().await?).await?;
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
    ends: &Mutex<Vec<Cursor>>,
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
    ends.lock().push(end.clone());
    Ok(tree_body(block, end, state, proved.groups.clone()).await)
}

/// The server above `me` in a tree that has `origin` at its top.
fn source(origin: ServerId, me: ServerId, mut others: Vec<ServerId>) -> ServerId {
    let distance = |id: &ServerId| id.0.wrapping_sub(origin.0);
    others.sort_unstable_by_key(distance);
    let place = others.partition_point(|id| distance(id) < distance(&me));
    if place <= FAN_OUT { origin } else { others[(place - 1) / FAN_OUT] }
}

fn gone() -> Error {
    Code::Unavailable.because("that publication is not here")
}

#[test]
fn payloads_reach_every_server_and_none_sends_them_often() {
    let source_of =
        |me| source(ServerId(17), me, (1..=200).map(ServerId).filter(|&id| id != me).collect());
    let receivers = || (1..=200).filter(|&id| id != 17).map(ServerId);
    for server in receivers() {
        let mut way = std::iter::successors(Some(server), |&at| Some(source_of(at)));
        assert!(way.position(|at| at == ServerId(17)).unwrap() <= 4);
        assert!(receivers().filter(|&other| source_of(other) == server).count() <= FAN_OUT);
    }
}
