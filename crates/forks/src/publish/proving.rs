//! The origin's work on a block that it has announced: what others fetch, its proof and its layer.

use super::checking::{Reply, Shares};
use super::extension::Earlier;
use super::layer::supply_frame;
use super::seconding::hash_twice;
use super::supply::{Offered, Supply, slice_count, step_slices};
use super::timing::{Step, Timing};
use super::{Announcement, Content, Encoded, gone, opening};
use crate::adopt::TreeChange;
use crate::drafts::Draft;
use crate::trail::{Cursor, Touched, prove_trail};
use crate::view::View;
use forkwood_sched::{self as sched, Share};
use forkwood_transfer::peers::Link;
use forkwood_trees::{Error, Result, TreeId};
use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, ready, try_join_all};
use std::collections::HashMap;
use std::sync::Arc;
use tokio::sync::{oneshot, watch};

/// Where the origin leaves something that other servers may be waiting for. They fail if it never does.
type Promise<T> = watch::Sender<Option<T>>;

pub(super) struct Proving {
    pub announcement: Announcement,
    pub share: Share,
    pub timing: Arc<Timing>,
    pub earlier: Option<Earlier>,
    /// `None` if the block is proved here alone.
    pub shares: Option<Arc<Shares>>,
    /// `None` on a store without peers.
    pub link: Option<Link>,
    /// Its [`Drafting`](crate::drafts::Drafting)'s.
    pub is_wanted: watch::Receiver<bool>,
    /// Those of the published copy.
    pub ends: Promise<Vec<Cursor>>,
    pub frame: Promise<Arc<Supply>>,
}

impl Proving {
    /// Proves the published `copy`, and stages its layer. Only the commit waits for that, so it
    /// comes after all that validators need. `replies` are those of the checkers.
    pub async fn prove(
        mut self,
        copy: View,
        replies: Vec<Reply>,
        is_checked: watch::Sender<bool>,
    ) -> Result<Arc<Draft>> {
        let shares = self.shares.clone();
        let (trees, earlier) = (&self.announcement.trees, self.earlier.take());
        let read = |tree: TreeId| {
            let (copy, earlier, state) = (copy.clone(), earlier.clone(), trees[tree.at()]);
            async move {
                let known = OptionFuture::from(earlier.map(|it| it.checked_end(&copy, tree))).await;
                let end = &copy.cursors[tree.at()];
                let touched = end.read_touched(&copy.block, known.flatten().as_ref()).await?;
                let change = TreeChange::new(&copy.block, end, state, touched.all().await).await;
                Ok::<_, Error>((touched, change))
            }
        };
        let read = sched::in_parallel(copy.block.forest.trees().map(read).collect()).await?;
        drop(earlier);
        self.timing.ended(Step::ProofRead);
        let (touched, changes): (Vec<_>, Vec<_>) = read.into_iter().unzip();
        if shares.is_some() {
            self.frame
                .send_replace(Some(supply_frame(&changes, self.announcement.relays.len()).into()));
        }

        let (mut found, expected): (Vec<_>, Vec<_>) =
            changes.iter().map(|_| oneshot::channel()).unzip();
        let make = |tree: TreeId, written| {
            let (change, state, found) =
                (changes[tree.at()].clone(), trees[tree.at()], found.remove(0));
            let starts = shares.as_ref().map(|shares| shares.starts_in(tree));
            async move {
                let Some(starts) = starts else { return Ok(change.body(Some(written)).await) };
                let (body, digests) = change.body_of_claims(starts, state, Some(written)).await;
                drop(found.send(digests));
                Ok::<_, Error>(body)
            }
        };
        let staging = copy.stage_as_made(changes.iter().map(|it| it.plan()).collect(), make);
        let checking = async {
            let check = |(end, touched)| prove_tree(&copy, end, touched, shares.is_some());
            try_join_all(copy.cursors.iter().zip(touched).map(check)).await?;
            if let Some(shares) = &shares {
                shares
                    .finish(&copy.block, replies, try_join_all(expected).await.map_err(|_| gone())?)
                    .await?;
            }
            // The forks of this block may have been found to rest on damage in another way.
            copy.block.if_still_valid(copy.check_not_revoked())?;
            for end in copy.cursors.iter().filter(|end| end.count > 0) {
                end.vouch_for(trees[end.tree.at()].root);
            }
            self.timing.ended(Step::ProofChecked);
            is_checked.send_replace(true);
            Ok(())
        };
        let staging = staging.inspect(|_| self.timing.ended(Step::LayerStaged));
        let ((), draft) = futures::try_join!(checking, staging)?;
        let draft = Draft { is_proved: true, is_confirmed: shares.is_some().into(), ..draft };
        if let Some(link) = &self.link {
            hash_twice((&copy, &draft), (link, &self.announcement), self.is_wanted, &self.timing)
                .await?;
        }
        Ok(Arc::new(draft))
    }

    /// What other servers can fetch. Each is made when it is first asked for, and with a whole base
    /// only the steps usually are. None of it pins the base. `new` is for an extension: its steps,
    /// and the counts at which those start.
    pub fn contents(
        &self,
        view: &View,
        steps: Encoded,
        new: Option<(Encoded, Vec<u32>)>,
    ) -> HashMap<Content, Offered> {
        let relays = self.announcement.relays.len();
        let offer = |steps: Encoded, count: Option<usize>| {
            let supply = async move {
                let steps = steps.wait().await?;
                let count = count.or(slice_count(steps.len(), relays));
                Ok(Supply::of_bytes_in(steps, count))
            };
            supply.boxed()
        };
        let opening = |starts: Option<Vec<u32>>| {
            let (base, ends, share) =
                (Arc::downgrade(&view.block), kept(&self.ends), self.share.clone());
            let supply = async move {
                let (ends, base) = (ends.await?, base.upgrade().ok_or_else(gone)?);
                Ok(opening::supply(base, ends, starts, share).await)
            };
            supply.boxed()
        };
        let mut contents = vec![
            (Content::Steps, offer(steps, step_slices(&self.announcement))),
            (Content::Opening, opening(None)),
        ];
        if let Some((steps, starts)) = new {
            contents.push((Content::NewSteps, offer(steps, None)));
            contents.push((Content::NewOpening, opening(Some(starts))));
        }
        for content in [Content::OldLeaves, Content::Layer] {
            contents.extend(
                self.shares.as_ref().map(|it| (content, ready(Ok(it.supply(content))).boxed())),
            );
        }
        let share = |supply: BoxFuture<'static, Result<Supply>>| {
            supply.map(|it| it.map(Arc::new)).boxed().shared()
        };
        let frame =
            self.shares.as_ref().map(|_| (Content::Frame, kept(&self.frame).boxed().shared()));
        contents
            .into_iter()
            .map(|(content, supply)| (content, share(supply)))
            .chain(frame)
            .collect()
    }
}

/// Proves one tree here. If it `is_dealt`, the checks of its shares do that, but for what the trail
/// took its old leaves to be.
async fn prove_tree(copy: &View, end: &Cursor, touched: Touched, is_dealt: bool) -> Result<()> {
    if !is_dealt {
        return prove_trail(&copy.block, end, touched).await.map(drop);
    }
    let (follows, ()) = futures::join!(
        end.started_from(&copy.block, &touched.read),
        end.keep_end_at_hand(&copy.block)
    );
    match follows {
        true => Ok(()),
        false => Err(copy.block.disprove(end.tree, touched.read.positions.clone())),
    }
}

fn kept<T: Clone>(promise: &Promise<T>) -> impl Future<Output = Result<T>> + use<T> {
    let mut promise = promise.subscribe();
    async move {
        promise.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()).ok_or_else(gone)
    }
}
