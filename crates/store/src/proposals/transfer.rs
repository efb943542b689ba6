//! Getting a published proposal from another server, when a client or a child first needs it.
//!
//! Its publication has usually left its steps on this server's trails, where their digests find them.
//! Otherwise they are fetched. Equal roots would not do, since other steps can lead to those.

use crate::Inner;
use crate::proposals::Found;
use crate::proposals::keepers::{Absence, Located, Offered, Whereabouts, ask_keepers};
use bytes::Bytes;
use forkwood_forks::fork::Cost;
use forkwood_forks::owner::Owner;
use forkwood_forks::proposal::Sealed;
use forkwood_forks::view::{Steps, View, decode_steps, encode_steps};
use forkwood_sched::{self as sched, Background, Share};
use forkwood_state::options::{CopyClaim, CopyRoom};
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{
    BlockNumber, Code, Error, Parent, Proposal, ProposalId, Result, ServerId, TreeDigest,
};
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::time::timeout;

/// How long this server waits to apply a block that a peer has.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// A holder can die, or see the proposal committed, between two requests.
const MAX_FETCHES: usize = 3;

/// The fetches under way, so that all who need a proposal share one.
#[derive(Default)]
pub(crate) struct Fetches {
    /// By proposal, and by whether the fetch has a committer's memory.
    under_way: Mutex<HashMap<(ProposalId, bool), WeakShared<Fetch>>>,
    /// Held while steps are encoded for a peer, which copies all their changes.
    encoding: tokio::sync::Mutex<()>,
}

type Fetch = BoxFuture<'static, Fetched>;
pub(crate) type Fetched = Result<Found, Missing>;

/// Why a proposal was not found.
#[derive(Clone)]
pub(crate) enum Missing {
    Failed(Error),
    Absent(Absence),
}

impl From<Error> for Missing {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

impl From<Missing> for Error {
    fn from(missing: Missing) -> Self {
        match missing {
            Missing::Failed(error) => error,
            Missing::Absent(Absence { id, failure, .. }) => failure.unwrap_or_else(|| unknown(id)),
        }
    }
}

impl Inner {
    pub(crate) async fn fetch_proposal(
        self: &Arc<Self>,
        id: ProposalId,
        owner: &Owner,
        share: &Share,
    ) -> Fetched {
        match self.join_fetch(id, owner, share) {
            (fetch, true) => fetch.await,
            (fetch, false) => match fetch.await {
                // That fetch may have asked before the proposal was published, or for another
                // identity, which had no room.
                Err(Missing::Absent(_))
                | Err(Missing::Failed(Error {
                    code: Code::ForkNotFound | Code::Overloaded, ..
                })) => self.join_fetch(id, owner, share).0.await,
                fetched => fetched,
            },
        }
    }

    /// Joins or starts the fetch of a proposal, and tells whether the fetch is new. A committer
    /// joins no reader's, which may be waiting for memory that the committer has in reserve.
    fn join_fetch(self: &Arc<Self>, id: ProposalId, owner: &Owner, share: &Share) -> (Fetch, bool) {
        let mut fetches = self.proposal_fetches.under_way.lock();
        let own = (id, owner.publisher().is_some());
        let mut known =
            [(id, true), own].into_iter().filter_map(|key| fetches.get(&key)?.upgrade());
        if let Some(under_way) = known.find(|fetch| fetch.peek().is_none()) {
            return (under_way.boxed(), false);
        }
        if fetches.len() == fetches.capacity() {
            fetches.retain(|_, fetch| fetch.upgrade().is_some());
        }
        let fetch = self.clone().fetch(id, owner.clone(), share.clone()).boxed().shared();
        fetches.extend(fetch.downgrade().map(|weak| (own, weak)));
        (fetch.boxed(), true)
    }

    async fn fetch(self: Arc<Self>, id: ProposalId, owner: Owner, share: Share) -> Fetched {
        let mut fetches_left = MAX_FETCHES;
        let mut reports_before = Some(self.proposals.reporting.reports());
        loop {
            // A fetch that has just ended may have brought it, or a commit overtaken it.
            if let Some(found) = self.proposal_here(id, &Owner::anyone()).await? {
                return Ok(found);
            }
            let Some(link) = self.link.get() else {
                return self.unless_here(Absence::of(id)).await;
            };
            fetches_left -= 1;
            let roll_calls = link.peers.roll_calls_without(id).unwrap_or(0);
            match ask_keepers(link, id).await {
                Located::Published(holder, offered) => {
                    // A roll call must not miss a copy that is under way. One that was answered while
                    // the offer was on the wire has, so only a new offer counts then.
                    self.owe_word_of(id);
                    let reports = self.proposals.reporting.reports();
                    if reports_before.take().is_some_and(|before| before != reports) {
                        fetches_left += 1;
                        continue;
                    }
                    // The parent has had its own tries. More would multiply with each generation.
                    let parent = self.published_view(offered.proposal.parent, &owner, &share).await;
                    let parent: Result<_> =
                        parent.or_else(|gone| Ok((self.pinned_base_of(id).ok_or(gone)?, None)));
                    // It keeps its parent alive, so the two may just have ended together.
                    if parent.as_ref().is_err_and(|error| error.code == Code::ForkNotFound) {
                        match ask_keepers(link, id).await {
                            Located::Absent(absence) => return self.unless_here(absence).await,
                            Located::Committed(_) if fetches_left > 0 => continue,
                            _ => {}
                        }
                    }
                    let parent = parent.map_err(|error| out_of_reach(id, holder, error))?;
                    let room = self.room_for_copy(&owner, offered.cost);
                    match self.copy_from(link, holder, offered, parent, room, &share).await {
                        Err(error) if error.code == Code::Unavailable && fetches_left > 0 => {}
                        Ok(Found::Sealed(copy)) => {
                            copy.offered_after.fetch_max(roll_calls, Relaxed);
                            return Ok(Found::Sealed(copy));
                        }
                        copied => return Ok(copied?),
                    }
                }
                Located::Committed(block) if fetches_left > 0 => {
                    self.wait_for_block(block).await?;
                }
                Located::Committed(block) => return Err(lacks(block).into()),
                Located::Absent(absence) => return self.unless_here(absence).await,
            }
        }
    }

    /// A mirror answers no roll call, so one may find a proposal lost that it has. If the log never
    /// listed that, no entry says so. So after each roll call it asks again about such a copy.
    pub(crate) async fn check_is_still_offered(&self, copy: &Sealed) -> Result<(), Missing> {
        if self.forest.options.mirror
            && copy.is_published()
            && let Some(link) = self.link.get()
            && let Some(roll_calls) = link.peers.roll_calls_without(copy.id())
            && roll_calls > copy.offered_after.load(Relaxed)
        {
            if let Located::Absent(absence) = ask_keepers(link, copy.id()).await {
                return Err(Missing::Absent(absence));
            }
            copy.offered_after.fetch_max(roll_calls, Relaxed);
        }
        Ok(())
    }

    fn owe_word_of(&self, id: ProposalId) {
        if !self.forest.options.mirror {
            self.proposals.reporting.add(id);
        }
    }

    /// Adds this server's word to that of its peers.
    async fn unless_here(&self, mut absence: Absence) -> Fetched {
        let me = self.proposals.server.get().copied().unwrap_or_default();
        absence.note(me, self.whereabouts(absence.id).await?);
        // It may have been published or committed while the others were asked.
        self.proposal_here(absence.id, &Owner::anyone()).await?.ok_or(Missing::Absent(absence))
    }

    async fn copy_from(
        self: &Arc<Self>,
        link: &Link,
        holder: ServerId,
        Offered { proposal, is_untrusted, digests, .. }: Offered,
        (start, sealed_parent): (View, Option<Arc<Sealed>>),
        room: impl Future<Output = Result<CopyRoom>>,
        share: &Share,
    ) -> Result<Found> {
        let Proposal { id, parent, trees, .. } = proposal;
        let not_here = |error| out_of_reach(id, holder, error);
        self.check_admits_forks()?;
        let names = [parent, start.block.name()];
        let drafting = names.into_iter().find_map(|name| self.forest.drafts.find(name, &trees));
        let mut view = start.clone();
        if !follow_published(&mut view, digests.as_deref()).await {
            if let Some(drafting) = &drafting {
                drafting.wait_briefly().await;
            }
            if !follow_published(&mut view, digests.as_deref()).await {
                let room = room.await?;
                let steps = link.ask_raw(holder, &Request::ProposalSteps(id));
                let steps =
                    link.runtime.spawn(steps).await.map_err(|_| not_here(unknown(id)))??;
                let running = Background::start(Some(share.clone()), run_steps(start, steps));
                view = running.wait().await.map_err(not_here)?;
                room(self.forest.fork_bytes.load(Relaxed));
            }
        }
        if !view.has_roots(&trees).await.map_err(not_here)? {
            return Err(Code::Corrupt.because(format!("proposal {id} has other roots here")));
        }
        let sealed = Sealed::new(id, view, sealed_parent, trees, None, is_untrusted);
        if let Some((drafting, publisher)) =
            drafting.zip(self.publications.publisher_of(&sealed.block.header.trees))
        {
            sealed.keep_layer(drafting, &publisher, None);
        }
        self.owe_word_of(id);
        let sealed = self.proposals.add(sealed);
        // A commit that came before the line above did not find it.
        if let Some(block) = self.look_up(|chain| chain.block_of(id)).fetch().await? {
            sealed.settle(self.view(Some(block.number)).map_err(not_here)?);
        } else if self.look_up(|chain| chain.is_given_up(id)).fetch().await? {
            // Nor did this entry, which its holder has yet to apply.
            sealed.give_up();
            return Err(unknown(id));
        }
        Ok(Found::Sealed(sealed))
    }

    async fn room_for_copy(&self, owner: &Owner, cost: Cost) -> Result<CopyRoom> {
        let (Some(admit), Owner::Reader(identity) | Owner::Builder(identity)) =
            (&self.forest.options.admit_copy, owner)
        else {
            return Ok(Box::new(drop));
        };
        let Cost { growth_bytes, scratch_bytes } = cost;
        let (identity, builds) = (identity.clone(), owner.publisher().is_some());
        admit(CopyClaim { identity, builds, growth_bytes, scratch_bytes }).await
    }

    /// A view of a block or a published proposal that a peer has named, and that proposal.
    pub(crate) async fn published_view(
        self: &Arc<Self>,
        parent: Parent,
        owner: &Owner,
        share: &Share,
    ) -> Result<(View, Option<Arc<Sealed>>)> {
        match parent {
            Parent::Block(block) => {
                self.wait_for_block(block).await?;
                Ok((self.view(Some(block))?, None))
            }
            Parent::Proposal(id) => self.view_of(id, &self.fetch_proposal(id, owner, share).await?),
        }
    }

    async fn wait_for_block(&self, block: BlockNumber) -> Result<()> {
        let mut tips = self.tip.subscribe();
        let applied = async {
            while self.chain.read().check_exists(block).is_err() && tips.changed().await.is_ok() {}
        };
        timeout(BLOCK_TIMEOUT, applied).await.map_err(|_| lacks(block))
    }

    pub(crate) async fn whereabouts(&self, id: ProposalId) -> Result<Whereabouts> {
        self.proposals.reporting.note_use();
        match self.proposal_here(id, &Owner::Local).await {
            Ok(Some(Found::Committed(block))) => Ok(Whereabouts::Committed(block.number)),
            Ok(Some(Found::Sealed(sealed))) => {
                if let Some(maker) = sealed.secret_of() {
                    return Ok(Whereabouts::Secret(maker, self.proposals.reporting.run()));
                }
                let cost = sealed.writes().map(|(view, _)| Cost::of_copying(&view));
                let (cost, digests) = (cost.unwrap_or_default(), sealed.digests().await);
                Ok(match sealed.describe() {
                    Proposal { block: Some(block), .. } => Whereabouts::Committed(block),
                    proposal => Whereabouts::Published(Offered {
                        proposal,
                        is_untrusted: sealed.is_untrusted,
                        cost,
                        digests,
                    }),
                })
            }
            Err(error) if error.code != Code::ForkNotFound => Err(error),
            Ok(None) | Err(_) => Ok(Whereabouts::Denied(self.proposals.reporting.denial(id))),
        }
    }

    pub(crate) async fn proposal_steps(&self, id: ProposalId) -> Result<Bytes> {
        let _turn = self.proposal_fetches.encoding.lock().await;
        let published = self.proposals.get(id).filter(|sealed| sealed.is_published());
        let gone = || Code::Unavailable.because(format!("proposal {id} is no longer here"));
        let (view, _) = published.and_then(|sealed| sealed.writes()).ok_or_else(gone)?;
        let encode = async move { encode_steps(&view.block, &view.cursors, Vec::new()).await };
        Ok(Background::start(None, encode).wait().await)
    }
}

async fn follow_published(view: &mut View, digests: Option<&[TreeDigest]>) -> bool {
    let Some(digests) = digests else { return false };
    view.follow_digests(digests).await
}

async fn run_steps(mut view: View, steps: Bytes) -> Result<View> {
    let forest = view.block.forest.clone();
    let steps = sched::off_thread(move || decode_steps(&forest.genesis, &steps)).await?;
    view.cursors.iter_mut().for_each(|cursor| cursor.is_budgeted = true);
    view.take_steps(steps.into_iter().map(Steps::Own).collect()).await?;
    view.roots().await.map(|_| view)
}

/// That this server lacks what lies under a proposal says nothing of its holder's copy.
fn out_of_reach(id: ProposalId, holder: ServerId, error: Error) -> Error {
    match error.code {
        Code::BlockPruned | Code::ForkNotFound => Code::Unavailable.because(format!(
            "server {holder} has proposal {id}, and this server cannot copy it: {}",
            error.message
        )),
        _ => error,
    }
}

fn lacks(block: BlockNumber) -> Error {
    Code::Unavailable.because(format!("this server lacks block {block}"))
}

pub(crate) fn unknown(id: ProposalId) -> Error {
    Code::ForkNotFound.because(format!(
        "proposal {id} is lost, has outlived its lease, or is not published and was not sealed by \
         this client on this server"
    ))
}
