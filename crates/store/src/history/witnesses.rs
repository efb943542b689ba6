//! Finding the block that a witness is asked of, with its parent and the order of its writes.

use crate::proposals::Found;
use crate::{Inner, Store};
use bytes::Bytes;
use forkwood_forks::owner::Owner;
use forkwood_forks::view::View;
use forkwood_forks::witness::{Transition, Writes};
use forkwood_sched::{self as sched, Share};
use forkwood_state::orders::Order;
use forkwood_transfer::peers::{Link, Request};
use forkwood_trees::{BlockNumber, Code, Error, Header, Height, Parent, ProposalId, Result};
use forkwood_trees::{TreeState, WitnessOf, WitnessRequest};
use futures::{StreamExt, stream::FuturesUnordered};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A validator may hear of a block before this server does.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The publisher's server may have died before it sent the steps.
const STEPS_TIMEOUT: Duration = Duration::from_secs(3);
const ANNOUNCEMENT_POLL: Duration = Duration::from_millis(10);
const GATHERING_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Another round gets what the scrub has removed, or what a peer has brought since.
const GATHERING_PERIOD: Duration = Duration::from_secs(3600);

impl Store {
    /// A block's witness, which the crate `forkwood-witness` checks.
    pub async fn witness(&self, request: WitnessRequest) -> Result<Bytes> {
        let (WitnessRequest { of, reads, with_writes }, share) = (request, Share::default());
        let transition = self.transition(&of, &Owner::Local, &share).await?;
        transition.start(&share, reads, with_writes, |bytes| Ok(bytes.into())).wait().await
    }

    /// The first half of [`Store::witness`], for a client who cannot tell another's secret from
    /// what does not exist.
    pub async fn transition(
        &self,
        of: &WitnessOf,
        owner: &Owner,
        share: &Share,
    ) -> Result<Transition> {
        match of {
            WitnessOf::Block(block) => self.transition_to(*block).await,
            WitnessOf::Proposal(id) => self.transition_to_proposal(*id, owner, share).await,
            WitnessOf::Published { base: Parent::Block(base), trees } => {
                self.load(*base).await;
                self.transition_from(self.inner.view(Some(*base))?, trees).await
            }
            WitnessOf::Published { base: Parent::Proposal(id), trees } => {
                let found = self.inner.find_proposal(*id, owner, share).await?;
                let (base, sealed) = self.inner.view_of(*id, &found)?;
                let is_public = sealed.is_none_or(|sealed| sealed.is_published());
                Ok(Transition { is_public, ..self.transition_from(base, trees).await? })
            }
        }
    }

    async fn transition_to(&self, block: BlockNumber) -> Result<Transition> {
        if block.0 == 0 {
            return Err(Code::InvalidArgument.because("block 0 has no parent, and so no witness"));
        }
        self.load(block).await;
        let header = self.inner.view(Some(block))?.block.header.clone();
        self.load(header.parent).await;
        let pruned = |error: Error| match error.code {
            Code::BlockPruned => {
                error.code.because(format!("the parent of block {block} has been pruned"))
            }
            _ => error,
        };
        let parent = self.inner.view(Some(header.parent)).map_err(pruned)?;
        let writes = Writes::Encoded(self.inner.order_of(&header).await?.steps());
        Ok(Transition { parent, after: header.trees.clone(), writes, is_public: true })
    }

    async fn transition_to_proposal(
        &self,
        id: ProposalId,
        owner: &Owner,
        share: &Share,
    ) -> Result<Transition> {
        let sealed = match self.inner.find_proposal(id, owner, share).await? {
            Found::Committed(block) => return self.transition_to(block.number).await,
            Found::Sealed(sealed) => sealed,
        };
        let Some((view, _)) = sealed.writes() else {
            let block = sealed.describe().block.expect("only a commit takes its writes away");
            return self.transition_to(block).await;
        };
        let (parent, after) = (view.on(view.block.clone()), sealed.block.header.trees.clone());
        let is_public = sealed.is_published();
        Ok(Transition { parent, after, writes: Writes::Trails(view), is_public })
    }

    /// The published fork of `base` with these trees, or the block that it has become.
    async fn transition_from(&self, base: View, trees: &[TreeState]) -> Result<Transition> {
        let (started, height) = (Instant::now(), Height(base.block.header.height.0 + 1));
        while started.elapsed() < ANNOUNCEMENT_TIMEOUT {
            let published = self.inner.publications.writes_to(&base, trees);
            if let Ok(Some(writes)) = tokio::time::timeout(STEPS_TIMEOUT, published).await {
                return Ok(Transition {
                    parent: base,
                    after: trees.into(),
                    writes,
                    is_public: true,
                });
            }
            let child = self.inner.look_up(|chain| chain.canonical_at(height)).fetch().await?;
            if let Some(child) = child.filter(|child| child.trees == trees) {
                let committed = self.transition_to(child.number).await?;
                if committed.parent.block.header.trees == base.block.header.trees {
                    return Ok(committed);
                }
            }
            tokio::time::sleep(ANNOUNCEMENT_POLL).await;
        }
        let base = base.block.name();
        Err(Code::Unavailable.because(format!("no published fork of {base} has those roots")))
    }
}

impl Inner {
    /// A block's order, from this store's file or else from a peer's, which is then kept here.
    async fn order_of(self: &Arc<Self>, block: &Arc<Header>) -> Result<Order> {
        if let Some(order) = self.own_order(block).await {
            return Ok(order);
        }
        let _one_at_a_time = self.fetching_order.lock().await;
        if let Some(order) = self.own_order(block).await {
            return Ok(order);
        }
        let order = order_from_peers(self.link.get().cloned(), block.clone()).await?;
        let (inner, block) = (self.clone(), block.clone());
        let keep = move || {
            let _it_is_served_all_the_same = inner.orders.restore(block.number, &order);
            inner.orders.read(&block).unwrap_or(order)
        };
        Ok(sched::off_thread(keep).await)
    }

    /// Gives an archive the orders that it lacks, so that they outlive the peers that have them. It
    /// goes back from the tip to the first block of which nobody has one, and then rests. It blocks.
    pub(crate) fn gather_orders(&self, open: &AtomicBool) {
        let (Some(link), Some(archived)) = (self.link.get(), &self.archived) else { return };
        let gather = |height| {
            let lookup = self.chain.read().canonical_at(height);
            let Some(block) = lookup.read()? else { return Ok(()) };
            if self.orders.has(block.number)? {
                return Ok(());
            }
            archived.check_has_room()?;
            let order = link.wait(order_from_peers(Some(link.clone()), block.clone()))?;
            self.orders.restore(block.number, &order)
        };
        let mut height = self.chain.read().summary().tip.height.0;
        while height > 0 && open.load(Relaxed) {
            match gather(Height(height)) {
                Ok(()) => height -= 1,
                Err(Error { code: Code::BlockPruned, .. }) => break,
                Err(_) => drop(sched::rest(GATHERING_RETRY_PAUSE, open)),
            }
        }
        if open.load(Relaxed) {
            archived.has_orders.store(true, Relaxed);
            tracing::info!(
                "the archive has the order of each block's writes after height {height}"
            );
        }
        drop(sched::rest(GATHERING_PERIOD, open));
    }

    async fn own_order(self: &Arc<Self>, block: &Arc<Header>) -> Option<Order> {
        let (inner, block) = (self.clone(), block.clone());
        sched::off_thread(move || inner.orders.read(&block)).await
    }

    /// A block's order for a peer, if it is here.
    pub(crate) async fn order_to_lend(self: &Arc<Self>, block: BlockNumber) -> Option<Bytes> {
        let block = self.look_up(|chain| chain.header(block)).fetch().await.ok()?;
        Some(self.own_order(&block).await?.0)
    }

    /// Removes the orders that are damaged, so that they are fetched anew. It blocks.
    pub(crate) fn scrub_orders(&self, throttle: &mut dyn FnMut(u64) -> Result<()>) -> Result<()> {
        let next = self.chain.read().summary().next_number;
        self.orders.damaged(next, throttle)?.into_iter().try_for_each(|block| {
            tracing::warn!("the order of block {block}'s writes is damaged, and is removed");
            self.orders.remove(block).map(|()| _ = self.counters.repairs.fetch_add(1, Relaxed))
        })
    }

    /// Saves a block's steps, durably at the next sync of the chain. It blocks.
    pub(crate) fn keep_order(&self, block: &Header, steps: &[u8]) {
        match self.orders.write(block, steps) {
            Ok(file) => self.chain_log.add_order(file),
            Err(error) => {
                tracing::warn!(%error, "the order of block {}'s writes was not saved", block.number);
            }
        }
    }
}

/// It is `BlockPruned` only if every peer says that it has none.
async fn order_from_peers(link: Option<Link>, block: Arc<Header>) -> Result<Order> {
    let (number, mut doubt) = (block.number, None);
    if let Some(link) = &link {
        let ask =
            |peer| async move { (peer, link.ask::<bool>(peer, &Request::HasOrder(number)).await) };
        let mut replies = FuturesUnordered::from_iter(link.peers.ids().into_iter().map(ask));
        while let Some((peer, has_it)) = replies.next().await {
            let file = match has_it {
                Ok(false) => continue,
                Ok(true) => link.ask_raw(peer, &Request::Order(number)).await,
                Err(error) => Err(error),
            };
            let block = block.clone();
            let damage = || Code::Corrupt.because("it sent damage");
            match sched::off_thread(move || Order::checked(&block, file?).ok_or_else(damage)).await
            {
                Ok(order) => return Ok(order),
                Err(error) => doubt = Some(format!("server {peer} may: {}", error.message)),
            }
        }
    }
    Err(match doubt {
        Some(doubt) => Code::Unavailable.because(format!(
            "this server lacks the order of block {number}'s writes, and {doubt}"
        )),
        None => Code::BlockPruned.because(format!(
            "block {number} has no witness, since the order of its writes was not kept: it was \
             committed by a release before 0.4.0, or came from a backup"
        )),
    })
}
