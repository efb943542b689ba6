//! Keeping the order of each block's writes, and fetching those that are missing from peers.

use crate::Inner;
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_state::orders::Order;
use forkwood_transfer::copy::order_from_peers;
use forkwood_trees::{BlockNumber, Code, Error, Header, Height, Result, ServerId};
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

const GATHERING_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// Another round gets what a peer has brought since.
const GATHERING_PERIOD: Duration = Duration::from_secs(3600);

/// How far an archive is with fetching the orders that it lacks.
#[derive(Default)]
pub(crate) struct Gathering {
    /// How many orders were not saved, or were removed as damaged.
    losses: AtomicU64,
    last_round: Mutex<Option<Arc<Round>>>,
}

/// What a finished round knew when it began. It vouches for nothing that has happened since.
struct Round {
    losses: u64,
    /// The peers that it asked, if it met an order which none of them had.
    asked_in_vain: Option<Vec<ServerId>>,
}

impl Inner {
    /// A block's order, from this store's file or else from a peer's, which is then kept here.
    pub(super) async fn order_of(self: &Arc<Self>, block: &Arc<Header>) -> Result<Order> {
        if let Ok(Some(order)) = self.own_order(block).await {
            return Ok(order);
        }
        let _one_at_a_time = self.fetching_order.lock().await;
        if let Ok(Some(order)) = self.own_order(block).await {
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
    /// goes back from the tip to the oldest that any peer has. It blocks.
    pub(crate) fn gather_orders(&self, open: &AtomicBool) {
        let (Some(link), Some(archived)) = (self.link.get(), &self.archived) else { return };
        let gathering = &archived.gathering;
        let (losses, peers) = (gathering.losses.load(SeqCst), link.peers.ids());
        let mut oldest = None;
        let mut gather = |height| {
            let lookup = self.chain.read().canonical_at(height);
            let Some(block) = lookup.read()? else { return Ok(()) };
            if self.orders.has(block.number)? {
                return Ok(());
            }
            archived.check_has_room()?;
            match link.wait(order_from_peers(Some(link.clone()), block.clone())) {
                Err(lost) if lost.code == Code::BlockPruned => {
                    let known = oldest.map_or_else(|| link.oldest_order(), Ok)?;
                    if *oldest.insert(known) < block.number { Ok(()) } else { Err(lost) }
                }
                order => self.orders.restore(block.number, &order?),
            }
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
            let round = Round { losses, asked_in_vain: oldest.map(|_| peers) };
            *gathering.last_round.lock() = Some(Arc::new(round));
            tracing::info!(
                "the archive has the order of each block's writes after height {height}"
            );
        }
        let ended = Instant::now();
        while sched::rest(GATHERING_RETRY_PAUSE, open).is_ok()
            && ended.elapsed() < GATHERING_PERIOD
            && self.has_all_orders()
        {}
    }

    /// Whether this is an archive that has every order which its peers could give it.
    pub(crate) fn has_all_orders(&self) -> bool {
        let (Some(link), Some(archived)) = (self.link.get(), &self.archived) else { return false };
        let Some(round) = archived.gathering.last_round.lock().clone() else { return false };
        let is_everyone = |asked: &Vec<_>| link.peers.ids().iter().all(|it| asked.contains(it));
        round.losses == archived.gathering.losses.load(SeqCst)
            && round.asked_in_vain.as_ref().is_none_or(is_everyone)
    }

    /// Has an archive gather again. Call it only once the block is in the chain, where a round looks.
    pub(crate) fn note_lost_order(&self) {
        if let Some(archived) = &self.archived {
            archived.gathering.losses.fetch_add(1, SeqCst);
        }
    }

    /// It fails only if the read hangs.
    async fn own_order(self: &Arc<Self>, block: &Arc<Header>) -> Result<Option<Order>> {
        let (inner, block) = (self.clone(), block.clone());
        sched::unless_reads_hang(sched::read_off_thread(move || inner.orders.read(&block))).await
    }

    /// A block's order for a peer, if it is here. A hung disk must not deny it, or it passes for lost.
    pub(crate) async fn order_to_lend(
        self: &Arc<Self>,
        block: BlockNumber,
    ) -> Result<Option<Bytes>> {
        let Ok(block) = self.look_up(|chain| chain.header(block)).fetch().await else {
            return Ok(None);
        };
        Ok(self.own_order(&block).await?.map(|order| order.0))
    }

    pub(crate) async fn oldest_order(self: &Arc<Self>) -> Result<Option<BlockNumber>> {
        let inner = self.clone();
        sched::off_thread(move || inner.orders.oldest()).await
    }

    /// Removes the orders that are damaged, so that they are fetched anew. It blocks.
    pub(crate) fn scrub_orders(&self, throttle: &mut dyn FnMut(u64) -> Result<()>) -> Result<()> {
        let next = self.chain.read().summary().next_number;
        self.orders.damaged(next, throttle)?.into_iter().try_for_each(|block| {
            tracing::warn!("the order of block {block}'s writes is damaged, and is removed");
            self.orders.remove(block)?;
            self.note_lost_order();
            self.counters.repairs.fetch_add(1, Relaxed);
            Ok(())
        })
    }

    /// Saves a block's steps, durably at the next sync of the chain, and says if it could. It blocks.
    pub(crate) fn keep_order(&self, block: &Header, steps: &[u8]) -> bool {
        let kept = self.orders.write(block, steps).map(|file| self.chain_log.add_order(file));
        if let Err(error) = &kept {
            tracing::warn!(%error, "the order of block {}'s writes was not saved", block.number);
        }
        kept.is_ok()
    }
}
