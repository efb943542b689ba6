//! Keeping the order of each block's writes, and fetching those that are missing from peers.

use crate::Inner;
use crate::archiving::Archived;
use bytes::Bytes;
use forkwood_sched as sched;
use forkwood_state::inventory::BlockSet;
use forkwood_state::orders::Order;
use forkwood_transfer::copy::{OrderCopy, order_from_peers};
use forkwood_trees::{BlockNumber, Code, Header, Result};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

const GATHERING_PAUSE: Duration = Duration::from_secs(1);
/// After every peer has said that it has none of those that are lacking.
const HOPELESS_PAUSE: Duration = Duration::from_secs(30);
/// As a multiple of the time that a listing takes. The scrub may take days to miss a file.
const LISTING_PERIOD: u32 = 100;

impl Inner {
    /// A block's order, from this store's file or else from a peer's, which is then kept here.
    pub(super) async fn order_of(self: &Arc<Self>, block: &Arc<Header>) -> Result<Order> {
        if let Ok(Some(order)) = self.own_order(block).await {
            return Ok(order);
        }
        let _one_at_a_time = self.fetching_order.lock().await;
        let own_failure = match self.own_order(block).await {
            Ok(Some(order)) => return Ok(order),
            other => other.err(),
        };
        let order = match order_from_peers(self.link.get().cloned(), block.clone()).await {
            Err(none) if none.code == Code::BlockPruned => return Err(own_failure.unwrap_or(none)),
            order => order?,
        };
        let (inner, block) = (self.clone(), block.clone());
        let keep = move || {
            let _it_is_served_all_the_same = inner.orders.restore(block.number, &order);
            inner.orders.read(&block).ok().flatten().unwrap_or(order)
        };
        Ok(sched::off_thread(keep).await)
    }

    /// Gives the store the orders that it lacks, so that they outlive the peers that have them. Runs
    /// until it closes.
    pub(crate) fn keep_gathering_orders(&self, open: &AtomicBool) {
        let (mut told, mut list_at) = (None, Instant::now());
        loop {
            let began = Instant::now();
            if began >= list_at && self.orders.list_again().is_ok() {
                list_at = began + LISTING_PERIOD * began.elapsed();
            }
            let news = match &self.archived {
                Some(archived) => self.gather_orders(archived, open).transpose(),
                None => self.gather_windows_orders(open).err().map(Err),
            };
            match &news {
                _ if news == told || !open.load(Relaxed) => {}
                Some(Ok(news)) => tracing::info!("{news}"),
                Some(Err(error)) => tracing::warn!(%error, "this store lacks orders of writes"),
                None => {}
            }
            told = news.or(told);
            if sched::rest(GATHERING_PAUSE, open).is_err() {
                return;
            }
        }
    }

    /// One round of a store that is no archive. It blocks.
    fn gather_windows_orders(&self, open: &AtomicBool) -> Result<()> {
        let (orders, chain) = (&self.orders, &*self.chain);
        let Some(link) = self.link.get() else { return Ok(()) };
        let window = chain.read().summary();
        let window = BlockSet::from_iter([window.oldest.number..=window.tip.number]);
        let go_on = &|| sched::rest(Duration::ZERO, open);
        let left = OrderCopy { orders, chain, link, go_on }.fill(&window)?;
        if left.is_final() && !left.lacking.is_empty() {
            sched::rest(HOPELESS_PAUSE, open)?;
        }
        Ok(())
    }

    /// One round of an archive. If the peers have no more to give, it returns what to log. It blocks.
    fn gather_orders(&self, archived: &Archived, open: &AtomicBool) -> Result<Option<String>> {
        let (orders, chain) = (&self.orders, &*self.chain);
        let settled = orders.settle(chain);
        let tip = chain.read().tip().number;
        let go_on = &|| sched::rest(Duration::ZERO, open).and_then(|()| archived.check_has_room());
        // It may get older blocks later than the peers keep their orders.
        let all = BlockSet::from_iter([BlockNumber(0)..=tip]);
        let left = self.link.get().map(|link| OrderCopy { orders, chain, link, go_on }.fill(&all));
        let left = left.transpose();

        let own = orders.inventory(chain)?;
        let mut known = own.possible.orders.with(&own.damaged_orders);
        known.extend(left.iter().flatten().flat_map(|left| left.known.ranges()));
        // The blocks before the first order are taken to be from before release 0.4.0.
        let saved = own.sound.orders.first().filter(|first| *first <= archived.last());
        // A full volume must not hide what is lacking. The next round tries again.
        let noted = archived.archive.note_order(saved).unwrap_or_default();
        let first = known.first().into_iter().chain(noted).min();
        let expected = first.map(BlockSet::since).unwrap_or_default();
        let shown = BlockSet::from_iter(archived.archive.ranges(tip.min(own.tip))).with_parents();
        *archived.unwitnessed.lock() = shown.within(&expected).without(&own.sound.orders);

        let Some(left) = settled.and(left)?.filter(|left| left.is_final()) else { return Ok(None) };
        let newest = left.lacking.ranges().next_back().map(|it| *it.end()).unwrap_or_default();
        let height = self.look_up(|chain| chain.header(newest)).read()?.height;
        Ok(Some(format!("the archive has the order of each block's writes after height {height}")))
    }

    async fn own_order(self: &Arc<Self>, block: &Arc<Header>) -> Result<Option<Order>> {
        let (inner, block) = (self.clone(), block.clone());
        sched::unless_reads_hang(sched::read_off_thread(move || inner.orders.read(&block))).await?
    }

    /// A block's order for a peer. It is `None` only if it is known not to be here.
    pub(crate) async fn order_to_lend(
        self: &Arc<Self>,
        block: BlockNumber,
    ) -> Result<Option<Bytes>> {
        if self.chain.read().check_exists(block).is_err() {
            return Ok(None);
        }
        let header = self.look_up(|chain| chain.header(block)).fetch();
        let header = sched::unless_reads_hang(header).await??;
        Ok(self.own_order(&header).await?.map(|order| order.0))
    }

    /// Finds the orders that are damaged. An archive keeps them until it has a peer's, since they
    /// show what it has lost. It blocks.
    pub(crate) fn scrub_orders(&self, throttle: &mut dyn FnMut(u64) -> Result<()>) -> Result<()> {
        let damaged = self.orders.scrub(&self.chain, throttle)?;
        damaged.numbers().filter(|_| self.archived.is_none()).try_for_each(|block| {
            tracing::warn!("the order of block {block}'s writes is damaged, and is removed");
            self.counters.repairs.fetch_add(1, Relaxed);
            self.orders.remove(block)
        })
    }
}
