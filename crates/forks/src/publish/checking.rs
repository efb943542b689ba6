//! Checking a published block on many servers at once.
//!
//! The origin deals the block's shares to its relays. Each hashes its share from what it reads
//! itself, and from then on gives its old leaves and its part of the layer to all who ask. The origin
//! compares their digests with its own layer, and works through the shares that are still open. So it
//! waits for nobody, and only its own check counts against a block.

use super::layer::pack;
use super::payload::{decode_claims, encode_claims, encode_old_leaves};
use super::supply::{Supply, seal};
use super::transfer::{CHECKS_AT_ONCE, sources};
use super::{Announcement, Content, Publications, Source, gone};
use crate::block::Block;
use crate::digests::Digests;
use crate::proof::Claim;
use crate::trail::TrailedBlock;
use crate::view::View;
use bytes::Bytes;
use forkwood_sched::{self as sched, Background, Share, TimeSlice};
use forkwood_transfer::peers::publication::SliceId;
use forkwood_transfer::peers::{Link, Request, encode};
use forkwood_trees::{Result, TreeId, TreeState};
use futures::future::{BoxFuture, FusedFuture, Shared, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryFutureExt};
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::Semaphore;

/// This long after it has made its own layer, the origin checks the shares that are still open. So
/// slow checkers, or their slow holders, cost little more than having none.
const HEAD_START: Duration = Duration::from_millis(20);
/// More would mostly be shares that a checker is about to answer for.
const OWN_CHECKS_AT_ONCE: usize = 2;

/// What the check of a share leaves.
#[derive(Clone)]
struct CheckedShare {
    /// For each of its claims.
    digests: Vec<Digests>,
    old_leaves: Bytes,
    layer: Bytes,
}

impl CheckedShare {
    /// `content` is one of those that come in shares.
    fn slice(self, content: Content) -> Bytes {
        if content == Content::Layer { self.layer } else { self.old_leaves }
    }
}

/// The origin's own check of a share, which begins when it is first polled.
type OwnCheck = Shared<BoxFuture<'static, Result<CheckedShare>>>;

/// The shares of a block that was published here.
pub(super) struct Shares {
    claims: Vec<Arc<[Claim]>>,
    own_checks: Vec<OwnCheck>,
}

/// A checker's reply, with the number of its share. It has no digests if the share was refused.
pub(super) type Reply = BoxFuture<'static, (usize, Option<Vec<Digests>>)>;

impl Shares {
    /// However many shares are asked of the origin, it checks only as many at once as a checker does.
    pub fn new(
        base: &Arc<TrailedBlock>,
        claims: Vec<Arc<[Claim]>>,
        trees: &[TreeState],
        share: &Share,
    ) -> Self {
        let turns = Arc::new(Semaphore::new(CHECKS_AT_ONCE));
        let own_check = |claims: &Arc<[Claim]>| {
            let (base, claims) = (Arc::downgrade(base), claims.clone());
            check_here(base, claims, trees.to_vec(), share.clone(), turns.clone()).boxed().shared()
        };
        Self { own_checks: claims.iter().map(own_check).collect(), claims }
    }

    /// Sends each share to its checker.
    pub async fn deal(&self, base: &Block, link: &Link, announcement: &Announcement) -> Vec<Reply> {
        let (mut replies, mut time_slice) = (Vec::new(), TimeSlice::new());
        for (number, claims) in self.claims.iter().enumerate() {
            time_slice.yield_if_due().await;
            let (publication, content) = (announcement.id, Content::Layer);
            let slice = SliceId { publication, content, number: number as u32 };
            let checker = sources(slice, announcement.origin, &announcement.relays)[0];
            let request = Request::Check(slice, encode_claims(base, claims));
            let asking = link.runtime.spawn(link.ask::<Option<_>>(checker, &request));
            replies.push(
                asking.map(move |it| (number, it.ok().and_then(Result::ok).flatten())).boxed(),
            );
        }
        replies
    }

    /// The first index of each claim in `tree`.
    pub fn starts_in(&self, tree: TreeId) -> Vec<u64> {
        let claims = self.claims.iter().flat_map(|share| &share[..]);
        claims.filter(|claim| claim.tree == tree).map(|claim| claim.leaves[0].0).collect()
    }

    /// Returns once some server's check of each claim has given the digests that are `expected`, by
    /// tree.
    pub async fn finish(
        &self,
        base: &TrailedBlock,
        replies: Vec<Reply>,
        expected: Vec<Vec<Digests>>,
    ) -> Result<()> {
        let mut by_tree = Vec::from_iter(expected.into_iter().map(Vec::into_iter));
        let mut next = |claim: &Claim| by_tree[claim.tree.at()].next().unwrap_or_default();
        let of_share = |claims: &Arc<[Claim]>| Vec::from_iter(claims.iter().map(&mut next));
        let expected = Vec::from_iter(self.claims.iter().map(of_share));
        let check_here = async |number: usize| {
            let checked = self.own_checks[number].clone().await?;
            let pairs = checked.digests.iter().zip(&expected[number]);
            match self.claims[number].iter().zip(pairs).find(|(_, (found, own))| found != own) {
                Some((claim, _)) => Err(base.disprove(claim.tree, claim.old_groups(base))),
                None => Ok(number),
            }
        };
        let mut replies = FuturesUnordered::from_iter(replies);
        let mut open = BTreeSet::from_iter(0..expected.len());
        // The checkers were asked in the other order. Those that they refuse are put last, to go first.
        let (mut untried, mut own) = (Vec::from_iter(0..expected.len()), FuturesUnordered::new());
        let mut head_start = pin!(sched::timeout(HEAD_START, std::future::pending::<()>()).fuse());
        while !open.is_empty() {
            while head_start.is_terminated()
                && own.len() < OWN_CHECKS_AT_ONCE
                && let Some(number) = untried.pop()
            {
                own.extend(open.contains(&number).then(|| check_here(number)));
            }
            tokio::select! {
                biased;
                Some((number, found)) = replies.next() => match found.as_ref() == Some(&expected[number]) {
                    true => drop(open.remove(&number)),
                    false => untried.push(number),
                },
                Some(checked) = own.next() => drop(open.remove(&checked?)),
                _ = &mut head_start, if !head_start.is_terminated() => {}
            }
        }
        Ok(())
    }

    /// The slices of `content`, for servers that a checker has failed.
    pub fn supply(&self, content: Content) -> Supply {
        let checks = self.own_checks.clone();
        Supply::of_slices(checks.len(), move |nth| {
            checks[nth].clone().map_ok(move |it| it.slice(content))
        })
    }
}

/// The inner error is the place of a claim that does not hold.
async fn check(
    base: &Arc<Block>,
    claims: &[Claim],
    trees: &[TreeState],
) -> Result<Result<CheckedShare, usize>> {
    let checking = claims.iter().map(|claim| claim.check(base, trees[claim.tree.at()]));
    let checked = try_join_all(checking).await?;
    if let Some(place) = checked.iter().position(Option::is_none) {
        return Ok(Err(place));
    }
    let checked = Vec::from_iter(checked.into_iter().flatten());
    Ok(Ok(CheckedShare {
        digests: checked.iter().map(|it| it.digests).collect(),
        old_leaves: encode_old_leaves(base, &checked),
        layer: pack(base, &checked).await?,
    }))
}

async fn check_here(
    base: Weak<TrailedBlock>,
    claims: Arc<[Claim]>,
    trees: Vec<TreeState>,
    share: Share,
    turns: Arc<Semaphore>,
) -> Result<CheckedShare> {
    // The job takes the turn, since it runs to its end even if its asker has gone.
    let checking = Background::start(Some(share), async move {
        let _turn = turns.acquire().await;
        let base = base.upgrade().ok_or_else(gone)?;
        let disprove = |at: usize| base.disprove(claims[at].tree, claims[at].old_groups(&base));
        check(&base.bare, &claims, &trees).await?.map_err(disprove)
    });
    checking.wait().await
}

impl Publications {
    /// Checks a share of a peer's publication, whose base `view` is at. Gives the reply.
    pub async fn check(&self, view: &View, slice: SliceId, claims: Bytes) -> Result<Bytes> {
        let publication = self.find(slice.publication)?;
        let Source::Elsewhere(transfer) = &publication.source else { return Err(gone()) };
        let (base, trees) = (view.block.bare.clone(), publication.announcement.trees.clone());
        let turns = transfer.checking.clone();
        let checking = Background::start(Some(publication.share.clone()), async move {
            let _turn = turns.acquire().await;
            let claims = decode_claims(&base, &trees, &claims)?;
            let paths = claims.iter().flat_map(|it| base.paths_of(it.tree, it.old_groups(&base)));
            let paths = Vec::from_iter(paths);
            let _at_hand = base.forest.base.prefetch(&paths).await;
            let sealed = |it: CheckedShare| CheckedShare {
                old_leaves: seal(SliceId { content: Content::OldLeaves, ..slice }, &it.old_leaves),
                layer: seal(SliceId { content: Content::Layer, ..slice }, &it.layer),
                ..it
            };
            check(&base, &claims, &trees).await.map(|checked| checked.ok().map(sealed))
        });
        for content in [Content::OldLeaves, Content::Layer] {
            let checking = checking.clone();
            let sealed = async move { Ok(checking.wait().await?.ok_or_else(gone)?.slice(content)) };
            transfer.keep_share(SliceId { content, ..slice }, sealed.boxed().shared());
        }
        let digests = checking.wait().await?.map(|checked| checked.digests);
        Ok(encode(&digests))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::proof::shares;
    use crate::testing::TestChain;
    use forkwood_trees::{Field, Write};

    #[tokio::test]
    async fn the_origin_s_checks_wait_for_a_turn_and_one_that_is_given_up_keeps_none() {
        let chain = TestChain::seeded(20_000, <_>::default());
        let mut view = chain.start.clone();
        let keys = (0..400).map(Field::from_noise);
        let write = Write::default().with(TreeId::NULLIFIERS, keys);
        view.write(&write.into()).await.unwrap();
        let (trees, turns) = (view.roots().await.unwrap(), Arc::new(Semaphore::new(1)));
        let check = |claims: Vec<Claim>| {
            let (base, trees) = (Arc::downgrade(&view.block), trees.clone());
            check_here(base, claims.into(), trees, Share::default(), turns.clone()).boxed()
        };
        let claims = shares(&view.block, &view.cursors, 4).await;
        let mut checks = Vec::from_iter(claims.into_iter().map(check));
        let turn = turns.acquire().await;
        for check in &mut checks {
            assert!(sched::timeout(Duration::from_millis(50), check).await.is_none());
        }
        drop(turn);
        // The others are ahead of it, and are never polled again.
        assert!(checks.pop().unwrap().await.is_ok());
    }
}
