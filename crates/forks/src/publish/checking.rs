//! Proving a published block on many servers at once.
//!
//! The origin deals the shares of a large tree's proof to its relays. Each hashes its share to the
//! base's root from what it reads itself, and from then on gives it to the servers that need the
//! siblings. Meanwhile the origin works through the shares that are still open. So it waits for
//! nobody, and only its own check counts against a block.

use super::payload::{encode_proof, malformed};
use super::supply::{Supply, seal, slice_bytes};
use super::transfer::sources;
use super::{Announcement, Content, Publications, Source, gone};
use crate::block::{Block, Groups, PartialTree};
use crate::proof::{Claim, Touched, prove_trail};
use crate::trail::{Cursor, TrailedBlock};
use crate::view::View;
use bytes::Bytes;
use forkwood_sched::{self as sched, Background, Share};
use forkwood_state::base::layout::STRIPE_LEVEL;
use forkwood_transfer::peers::publication::SliceId;
use forkwood_transfer::peers::{Link, Request, decode, encode};
use forkwood_trees::{Result, TreeHasher, TreeId};
use futures::future::{BoxFuture, FusedFuture, Shared};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// Fewer servers would hardly be quicker than the origin, which has its paths at hand.
const MIN_CHECKERS: usize = 3;
/// The least takes about as long to hash as to ask for. The most is a slice of 2 MB.
const GROUPS_PER_SHARE: RangeInclusive<usize> = 256..=2048;
/// About what a group takes with its siblings.
const GROUP_BYTES: usize = 1 << 10;
/// After this the origin checks the shares that are still open, so that slow checkers, or their slow
/// holders, cost no more than this over having none.
const HEAD_START: Duration = Duration::from_millis(20);
/// More would mostly be shares that a checker is about to answer for.
const OWN_CHECKS_AT_ONCE: usize = 2;

/// The origin's own check of a share, which begins when it is first polled.
type OwnCheck = Shared<BoxFuture<'static, Result<Arc<PartialTree>>>>;

/// How one tree of a publication is proved.
pub(super) enum TreeProof {
    /// By the origin alone. It is `None` for a tree with no steps.
    Here {
        proved: Option<Arc<PartialTree>>,
        new: Arc<Groups>,
    },
    InShares(Vec<(Arc<Claim>, OwnCheck)>),
}

/// The lowest level that the servers of a spread base all have, and that is therefore not sent.
fn end_of_siblings(base: &Block) -> u8 {
    if base.forest.base.searches_alone() { u8::MAX } else { STRIPE_LEVEL }
}

impl TreeProof {
    /// Proves the tree of a published `end` here, or else cuts its proof into shares. With a whole
    /// base the other servers are busy hashing the block. An extension goes on from the origin's
    /// earlier proof.
    pub async fn begin(
        base: &Arc<TrailedBlock>,
        end: &Cursor,
        touched: Touched,
        announcement: &Announcement,
        share: &Share,
    ) -> Result<Self> {
        let (groups, checkers) = (touched.read.clone(), announcement.relays.len());
        let (least, most) = GROUPS_PER_SHARE.into_inner();
        if checkers < MIN_CHECKERS
            || groups.positions.len() < 2 * least
            || announcement.extends.is_some()
            || base.forest.base.searches_alone()
        {
            return Ok(Self::Here { proved: prove_trail(base, end, touched).await?, new: groups });
        }
        let each = groups.positions.len().div_ceil(checkers).clamp(least, most);
        let (follows, claims) =
            futures::join!(end.started_from(base, &groups), end.claims(base, groups.clone(), each));
        if !follows {
            return Err(base.disprove(end.tree, groups.positions.clone()));
        }
        let with_check = |claim| {
            let claim = Arc::<Claim>::new(claim);
            (claim.clone(), check_here(Arc::downgrade(base), claim, share.clone()).boxed().shared())
        };
        Ok(Self::InShares(claims.into_iter().map(with_check).collect()))
    }

    /// Returns once every share has been checked by some server.
    pub async fn finish(&self, link: Option<&Link>, announcement: &Announcement) -> Result<()> {
        let (Self::InShares(shares), Some(link)) = (self, link) else { return Ok(()) };
        let ask = |(number, (claim, _)): (usize, &(Arc<Claim>, OwnCheck))| {
            let (publication, content) = (announcement.id, Content::Shares(claim.tree));
            let slice = SliceId { publication, content, number: number as u32 };
            let checker = sources(slice, announcement.origin, &announcement.relays)[0];
            let asking =
                link.runtime.spawn(link.ask(checker, &Request::Check(slice, encode(&**claim))));
            asking.map(move |reply| (number, matches!(reply, Ok(Ok(true)))))
        };
        let mut asked = FuturesUnordered::from_iter(shares.iter().enumerate().map(ask));
        let check_here = |number: usize| shares[number].1.clone().map(move |it| it.map(|_| number));
        let mut open = BTreeSet::from_iter(0..shares.len());
        // The checkers were asked in the other order. Those that they refuse are put last, to go first.
        let (mut untried, mut own) = (Vec::from_iter(0..shares.len()), FuturesUnordered::new());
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
                Some((number, holds)) = asked.next() => match holds {
                    true => drop(open.remove(&number)),
                    false => untried.push(number),
                },
                Some(checked) = own.next() => drop(open.remove(&checked?)),
                _ = &mut head_start, if !head_start.is_terminated() => {}
            }
        }
        Ok(())
    }

    /// [`Content::Proof`], or if `is_new` [`Content::NewProof`].
    pub fn supply(
        &self,
        base: &Block,
        tree: TreeId,
        is_new: bool,
        relays: usize,
    ) -> Result<Supply> {
        let (hasher, end) = (Arc::new(base.hasher(tree).clone()), end_of_siblings(base));
        match self {
            Self::Here { proved, new } => {
                let proved = proved.clone().ok_or_else(gone)?;
                let groups = if is_new { new.clone() } else { proved.groups.clone() };
                let all = groups.positions.len();
                let each = slice_bytes(all * GROUP_BYTES, relays) / GROUP_BYTES;
                Ok(Supply::of_slices(all.div_ceil(each), move |nth| {
                    let positions =
                        groups.positions[nth * each..all.min((nth + 1) * each)].to_vec();
                    encoded(hasher.clone(), proved.clone(), positions, end).map(Ok)
                }))
            }
            Self::InShares(shares) => {
                let shares = shares.clone();
                let supply = Supply::of_slices(shares.len(), move |nth| {
                    let ((claim, check), hasher) = (shares[nth].clone(), hasher.clone());
                    async move { Ok(encoded(hasher, check.await?, claim.positions.clone(), end).await) }
                });
                Ok(supply.asked_for_as(Content::Shares(tree)))
            }
        }
    }
}

async fn encoded(
    hasher: Arc<TreeHasher>,
    proved: Arc<PartialTree>,
    groups: Vec<u64>,
    end: u8,
) -> Bytes {
    let cost = 16 * groups.len();
    sched::run_by_cost(cost, move || encode_proof(&hasher, &proved, &groups, end)).await
}

async fn check_here(
    base: Weak<TrailedBlock>,
    claim: Arc<Claim>,
    share: Share,
) -> Result<Arc<PartialTree>> {
    let base = base.upgrade().ok_or_else(gone)?;
    let checking = Background::start(Some(share), async move {
        claim.check(&base).await?.ok_or_else(|| base.disprove(claim.tree, claim.positions.clone()))
    });
    checking.wait().await
}

impl Publications {
    /// Checks a share of a peer's publication, whose base `view` is at, and tells whether it holds.
    pub async fn check(&self, view: &View, slice: SliceId, claim: Bytes) -> Result<bool> {
        let publication = self.find(slice.publication)?;
        let Source::Elsewhere(transfer) = &publication.source else { return Err(gone()) };
        let (base, claim) = (view.block.bare.clone(), decode::<Claim>(&claim)?);
        let tree = claim.tree;
        if tree.at() >= view.cursors.len() || claim.positions.is_empty() {
            return Err(malformed());
        }
        let (hasher, end) = (Arc::new(base.hasher(tree).clone()), end_of_siblings(&base));
        let checking = Background::start(Some(publication.share.clone()), async move {
            let level = base.group_level(tree);
            let path = |group: &u64| base.forest.base.position_query(tree, group << level, true);
            let paths = Vec::from_iter(claim.positions.iter().filter_map(path));
            let _at_hand = base.forest.base.prefetch(&paths).await;
            claim.check(&base).await
        });
        let (has_checked, checked) = tokio::sync::oneshot::channel::<Arc<PartialTree>>();
        let share = async move {
            let proved = checked.await.map_err(|_| gone())?;
            let groups = proved.groups.positions.clone();
            Ok(seal(slice, &encoded(hasher, proved, groups, end).await))
        };
        transfer.keep_share(slice, share.boxed().shared());
        let Some(proved) = checking.wait().await? else { return Ok(false) };
        drop(has_checked.send(proved));
        Ok(true)
    }
}
