//! Having other servers keep a published proposal, so that it outlives the one that sealed it.

use crate::Inner;
use crate::proposals::Found;
use forkwood_forks::owner::Owner;
use forkwood_forks::proposal::Sealed;
use forkwood_forks::weight::Weight;
use forkwood_sched::Share;
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{Code, ProposalId, Result, SPARE_COPIES, ServerId};
use futures::{StreamExt, stream::FuturesUnordered};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

/// When no peer has answered for this long, more are asked. If there are no more, one copy will do.
const PATIENCE: Duration = Duration::from_millis(500);
/// How long a call waits for the spare copies' renewal. A silent peer must not cost it a slot.
const RENEWAL_PATIENCE: Duration = Duration::from_millis(250);
/// How long a publish waits for its copies.
const COPIES_TIMEOUT: Duration = Duration::from_secs(5);
/// All links can break together, as when the servers' old certificates end. So while there is no
/// copy, every peer is asked again after each of these pauses.
const PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(400)];

impl Inner {
    /// Returns once two peers keep the proposal, or the only one that can. Dropping the future does
    /// not stop that.
    pub(crate) async fn have_peers_keep(&self, sealed: &Sealed, publisher: String) -> Result<()> {
        let Some(copying) = self.start_copying(sealed, publisher) else { return Ok(()) };
        if copying.await.is_ok_and(|copies| copies > 0) {
            return Ok(());
        }
        let id = sealed.id();
        Err(Code::OutcomeUnknown.because(format!(
            "proposal {id} is published, but no other server has taken a copy, so it may be lost \
             with this one; publish it again"
        )))
    }

    /// Passes a builder's call on to the spare copies before it is answered, if they need that. This
    /// server may die right after its answer.
    pub(crate) async fn pass_on_use(&self, sealed: &Arc<Sealed>, owner: &Owner) {
        let options = &self.forest.options;
        if let (Owner::Builder(builder), false) = (owner, options.mirror)
            && let Some(published) = sealed.take_renewal(Instant::now(), options.budgets().lease)
            && let Some(copying) = self.start_copying(&published, builder.clone())
        {
            let _it_goes_on = timeout(RENEWAL_PATIENCE, copying).await;
        }
    }

    /// Does the same for the uses of builders' forks.
    pub(crate) fn renew_spare_copies(&self) {
        if !self.forest.options.mirror {
            for (sealed, builder) in self.proposals.take_used(self.forest.options.budgets().lease) {
                self.start_copying(&sealed, builder);
            }
        }
    }

    pub(crate) async fn keep_spare_copy(
        self: &Arc<Self>,
        id: ProposalId,
        owner: Owner,
    ) -> Result<()> {
        if let Found::Sealed(sealed) = self.search_for(id, &owner, &Share::default()).await? {
            self.proposals.renew_for_peer(&sealed, &owner);
        }
        Ok(())
    }

    /// The task gives the number of copies. `None` if there are no peers.
    fn start_copying(&self, sealed: &Sealed, publisher: String) -> Option<JoinHandle<usize>> {
        let (link, me) = self.link.get().cloned().zip(self.proposals.server.get())?;
        let mut peers = Some(link.peers.ids()).filter(|peers| !peers.is_empty())?;
        peers.sort_by_cached_key(|&peer| (link.peers.is_unwell(peer), peer.0.wrapping_sub(me.0)));
        let (id, drafting) = (sealed.id(), sealed.drafting());
        let weight = sealed.weight();
        Some(link.runtime.clone().spawn(async move {
            // By then the peers will have run its publication.
            if let Some(drafting) = drafting {
                drafting.until_done().await;
            }
            let mut copies = 0;
            let request = Request::KeepProposal(id, publisher);
            let ask = async {
                let mut pauses = PAUSES.into_iter();
                loop {
                    ask_in_turn(&link, peers.clone(), &request, weight, &mut copies).await;
                    let Some(pause) = pauses.next().filter(|_| copies == 0) else { return };
                    sleep(pause).await;
                }
            };
            let _ = timeout(weight.stretch(COPIES_TIMEOUT), ask).await;
            copies
        }))
    }
}

/// Goes through `peers` until enough of them have said yes, and counts those in `copies`.
async fn ask_in_turn(
    link: &Link,
    peers: Vec<ServerId>,
    request: &Request,
    weight: Weight,
    copies: &mut usize,
) {
    // Each request is a task, so that a slow peer still gets its copy.
    let mut unasked =
        peers.into_iter().map(|peer| link.runtime.spawn(link.ask::<()>(peer, request)));
    let mut asked: FuturesUnordered<_> = unasked.by_ref().take(SPARE_COPIES).collect();
    while *copies < SPARE_COPIES {
        match timeout(weight.stretch(PATIENCE), asked.next()).await {
            Ok(Some(Ok(Ok(())))) => *copies += 1,
            Ok(Some(_failed)) => asked.extend(unasked.next()),
            Ok(None) => return,
            Err(_) if unasked.len() == 0 && *copies > 0 => return,
            Err(_) => asked.extend(unasked.by_ref().take(SPARE_COPIES - *copies)),
        }
    }
}
