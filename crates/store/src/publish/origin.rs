//! Publishing a fork of this server.

use super::payload::Payload;
use super::{Announcement, Publication, admit};
use crate::adopt::Draft;
use crate::drafts::Drafting;
use crate::pace::{Background, Share};
use crate::peers::Request;
use crate::proof::prove_trail;
use crate::trail::Cursor;
use crate::view::View;
use bytes::Bytes;
use forkwood_trees::{Error, Result, ServerId, TreeState};
use futures::future::{join_all, try_join_all};
use std::sync::Arc;

/// A larger block is bulk work for other servers, and waits for its commit. Padding counts a
/// quarter, since it takes memory until it is run.
const MAX_SENT_CHANGES: u64 = 1 << 18;

impl View {
    /// Publishes a view that is hashed and has these `trees`. On return every fork of this server
    /// can follow it. Gives the making of its layer, and the ends of the published segments, or
    /// `None` if there is no memory for that.
    pub async fn publish(
        &self,
        trees: Vec<TreeState>,
        publisher: &str,
        share: Share,
    ) -> Option<(Arc<Drafting>, Vec<Cursor>)> {
        let (block, forest) = (&self.block, &self.block.forest);
        let (base, extent) = (block.name(), self.extent());
        if !forest.has_room_to_publish(extent.proof_bytes) {
            tracing::warn!(publisher, %base, "a block was not published, for want of memory");
            return None;
        }
        let link = forest.publications.link.get();
        let link = link.filter(|_| extent.changes + extent.padding / 4 <= MAX_SENT_CHANGES);
        let gather = |cursor: &Cursor| {
            Background::start(Some(share.clone()), Payload::gather(block.clone(), cursor.clone()))
        };
        let payloads: Vec<_> = self.cursors.iter().filter(|_| link.is_some()).map(gather).collect();
        let announcement = Announcement {
            id: rand::random(),
            origin: link.map_or(ServerId(0), |(me, _)| *me),
            publisher: publisher.into(),
            base,
            trees: trees.clone(),
            bytes: extent.proof_bytes,
        };
        let publication =
            Publication::new(forest, announcement.clone(), share.clone(), payloads.clone());
        let replaced = admit(&mut forest.publications.live.lock(), publication.clone());
        forest.drafts.forget(replaced);
        if let Some((_, link)) = link {
            let (request, asker) = (Request::Announce(announcement), link.clone());
            link.runtime.spawn(async move {
                let peers = asker.peers.ids().into_iter();
                join_all(peers.map(|peer| asker.ask::<()>(peer, &request))).await
            });
        }

        let ends = join_all(self.cursors.iter().map(|at| at.copy_to_publish(block))).await;
        for end in ends.iter().filter(|end| end.count > 0) {
            end.open_to_all(block);
        }
        publication.ends.lock().clone_from(&ends);
        let mut copy = self.clone();
        copy.cursors.clone_from(&ends);
        let states = trees.clone();
        let job = forest.publications.start(self, share, async move {
            let draft = copy.prove_published(&states, payloads).await?;
            copy.stage(&draft, &states).await;
            Ok(Arc::new(draft))
        });
        let drafting = forest.drafts.add(Drafting { base, trees, job });
        publication.drafting.get_or_init(|| Arc::downgrade(&drafting));
        Some((drafting, ends))
    }

    /// [`View::prove`] with the very multiproofs that other servers get, if they get any.
    async fn prove_published(
        &self,
        trees: &[TreeState],
        payloads: Vec<Background<Result<Bytes>>>,
    ) -> Result<Draft> {
        if payloads.is_empty() {
            return self.clone().prove(trees).await;
        }
        let block = &self.block;
        let body = async |cursor: Cursor| {
            let tree = cursor.tree;
            let payload = Payload::decode(block, tree, payloads[tree.at()].wait().await?).await?;
            let proved = prove_trail(block, &cursor, payload.proof).await?;
            if let Some(proved) = &proved {
                cursor.attach(proved);
            }
            let old = proved.map(|proved| proved.groups.clone()).unwrap_or_default();
            Ok::<_, Error>(crate::adopt::tree_body(block, cursor, trees[tree.at()], old).await)
        };
        let bodies = try_join_all(self.cursors.iter().cloned().map(body)).await?;
        Ok(Draft::new(bodies).await)
    }
}
