//! Fetching the orders of blocks' writes that a store lacks, and its peers' inventories have.

use crate::peers::{Link, Peers, Request, with_link};
use forkwood_sched::{self as sched, sync_together};
use forkwood_state::archive::{Archive, GoOn};
use forkwood_state::chain::Chain;
use forkwood_state::inventory::{BlockSet, Inventory};
use forkwood_state::offline::OfflineStore;
use forkwood_state::options::Options;
use forkwood_state::orders::{Order, Orders};
use forkwood_trees::{BlockNumber, Code, Error, Header, Result, ServerId};
use futures::future::join_all;
use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use parking_lot::RwLock;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

/// Each is a round trip and two syncs.
const ORDERS_AT_ONCE: usize = 16;
/// A copy asks a failing source this often, with a pause between.
const COPY_ROUNDS: usize = 3;
const COPY_PAUSE: Duration = Duration::from_secs(1);

/// The orders that a store still lacks after asking its peers.
#[derive(Clone, Debug, Default)]
pub struct Shortfall {
    /// The blocks that have no witness.
    pub lacking: BlockSet,
    /// Every order that the store or a peer has, may have, or has damaged.
    pub known: BlockSet,
    /// The peers that did not say what they have.
    pub silent: Vec<ServerId>,
    /// Why the last order that was asked for did not come.
    pub failure: Option<Error>,
}

impl Shortfall {
    /// Those of the lacking orders that are known to have been kept.
    pub fn withheld(&self) -> BlockSet {
        self.lacking.within(&self.known)
    }

    /// Whether every peer has said that it has nothing more to give.
    pub fn is_final(&self) -> bool {
        self.lacking.is_empty() || self.withheld().is_empty() && self.silent.is_empty()
    }
}

/// Gives the store in `dir`, which is not open, the orders of its window and of any history.
pub async fn copy_orders(
    dir: &Path,
    options: &Options,
    peers: Arc<dyn Peers>,
) -> Result<Shortfall> {
    let (dir, options) = (dir.to_owned(), options.clone());
    with_link(peers, move |link| {
        let (_lock, disk, go_on) = (options.lock(&dir)?, &options.disk, &|| link.check_open());
        let (store, is_archive) = (OfflineStore::open(disk, &dir)?, Archive::exists(&dir)?);
        let (orders, chain) = (&Orders::new(disk, &dir, is_archive), &store.chain);
        let window = chain.read().summary();
        let mut blocks = BlockSet::from_iter([window.oldest.number..=window.tip.number]);
        if is_archive {
            let archive = Archive::open(&disk.reader(), &dir, store.state())?;
            archive.damage().map_or(Ok(()), Err)?;
            blocks.extend(archive.spans().iter().map(|span| span.blocks()));
        }
        orders.scrub(chain, &mut |_| go_on())?;
        orders.settle(chain)?;
        let copy = OrderCopy { orders, chain, link, go_on };
        for _ in 1..COPY_ROUNDS {
            match copy.fill(&blocks)? {
                shortfall if shortfall.is_final() => return Ok(shortfall),
                _ => std::thread::sleep(COPY_PAUSE),
            }
        }
        copy.fill(&blocks)
    })
    .await
}

/// Fills one store's orders from its peers'. All its calls block.
pub struct OrderCopy<'a> {
    pub orders: &'a Orders,
    pub chain: &'a RwLock<Chain>,
    pub link: &'a Link,
    pub go_on: GoOn<'a>,
}

impl OrderCopy<'_> {
    /// One round for the witnesses of `blocks`, with whichever peers answer. It fails only by this
    /// store's own fault.
    pub fn fill(&self, blocks: &BlockSet) -> Result<Shortfall> {
        let (wanted, own) = (blocks.with_parents(), self.orders.inventory(self.chain)?);
        let known_to = |it: &Inventory| it.possible.orders.with(&it.damaged_orders);
        let lacking = wanted.without(&own.sound.orders);
        let mut left = Shortfall { lacking, known: known_to(&own), ..Shortfall::default() };
        if left.lacking.is_empty() {
            return Ok(left);
        }
        let peers = self.link.peers.members();
        let ask = |peer: &ServerId| self.link.ask::<Inventory>(*peer, &Request::Inventory);
        let asked = join_all(peers.iter().map(ask));
        for (peer, answer) in peers.into_iter().zip(self.link.wait(async { Ok(asked.await) })?) {
            let Ok(offered) = answer.as_ref().map(known_to) else {
                left.silent.push(peer);
                continue;
            };
            left.failure = self.fetch(peer, &left.lacking.within(&offered))?.or(left.failure);
            left.lacking = wanted.without(&self.orders.inventory(self.chain)?.sound.orders);
            left.known = left.known.with(&offered);
        }
        // A peer may have kept the file of a dropped block.
        let withheld = canonical_among(self.chain, &left.withheld())?;
        left.known = left.known.without(&left.lacking).with(&withheld);
        Ok(Shortfall { lacking: canonical_among(self.chain, &left.lacking)?, ..left })
    }

    /// Returns why the peer has not given them all.
    fn fetch(&self, peer: ServerId, blocks: &BlockSet) -> Result<Option<Error>> {
        let mut failure = None;
        let headers = blocks.ranges().flat_map(|range| canonical_in(self.chain, range));
        for batch in &headers.chunks(ORDERS_AT_ONCE) {
            (self.go_on)()?;
            let batch: Vec<_> = batch.try_collect()?;
            let pull = |block: Arc<Header>| {
                let (number, order) = (block.number, pull_order(self.link.clone(), peer, block));
                async move { Ok((number, order.await?)) }
            };
            let pulled = join_all(batch.into_iter().map(pull));
            let pulled = self.link.wait(async { Ok(pulled.await) })?;
            let (orders, errors): (Vec<_>, Vec<Error>) = pulled.into_iter().partition_result();
            sync_together(&orders, |(block, order)| self.orders.restore(*block, order))?;
            let is_gone = orders.is_empty() && errors.iter().all(|it| it.code == Code::Unavailable);
            failure = errors.into_iter().next().or(failure);
            if is_gone {
                break;
            }
        }
        Ok(failure.map(|it| it.code.because(format!("server {peer}: {}", it.message))))
    }
}

/// The same blocks, in ranges that each begin with a canonical one. It blocks.
pub fn canonical_among(chain: &RwLock<Chain>, blocks: &BlockSet) -> Result<BlockSet> {
    let trimmed = |range: RangeInclusive<BlockNumber>| {
        let first = canonical_in(chain, range.clone()).next()?;
        Some(first.map(|first| first.number..=*range.end()))
    };
    blocks.ranges().filter_map(trimmed).collect()
}

fn canonical_in(
    chain: &RwLock<Chain>,
    range: RangeInclusive<BlockNumber>,
) -> impl Iterator<Item = Result<Arc<Header>>> {
    let from = move |number| chain.read().number_from(BlockNumber(number));
    let numbers = std::iter::successors(from(range.start().0), move |block| from(block.0 + 1));
    let if_canonical = move |block| {
        let header = chain.read().header(block);
        let height = header.read()?.height;
        let canonical = chain.read().canonical_at(height);
        Ok(canonical.read()?.filter(|header| header.number == block))
    };
    let numbers = numbers.take_while(move |block| range.contains(block));
    numbers.filter_map(move |block| if_canonical(block).transpose())
}

async fn pull_order(link: Link, peer: ServerId, block: Arc<Header>) -> Result<Order> {
    let file = link.ask_raw(peer, &Request::Order(block.number)).await?;
    let checked =
        sched::off_thread(move || Order::checked(file).filter(|it| it.is_of(&block))).await;
    checked.ok_or_else(|| Code::Corrupt.because("it sent damage"))
}

/// A block's order from any peer. It is `BlockPruned` only if every peer says that it has none.
pub async fn order_from_peers(link: Option<Link>, block: Arc<Header>) -> Result<Order> {
    let (number, mut doubts) = (block.number, Vec::new());
    if let Some(link) = &link {
        let ask =
            |peer| async move { (peer, link.ask::<bool>(peer, &Request::HasOrder(number)).await) };
        let mut replies = FuturesUnordered::from_iter(link.peers.members().into_iter().map(ask));
        while let Some((peer, has_it)) = replies.next().await {
            let order = match has_it {
                Ok(false) => continue,
                Ok(true) => pull_order(link.clone(), peer, block.clone()).await,
                Err(error) => Err(error),
            };
            match order {
                Ok(order) => return Ok(order),
                Err(error) => doubts.push((peer, error)),
            }
        }
    }
    // To ask again is of use unless all that have it have it damaged.
    Err(match doubts.into_iter().min_by_key(|(_, error)| error.code == Code::Corrupt) {
        Some((peer, Error { code, message })) => {
            if code == Code::Corrupt { code } else { Code::Unavailable }.because(format!(
                "this server lacks the order of block {number}'s writes, and server {peer} may: \
                 {message}"
            ))
        }
        None => Code::BlockPruned.because(format!(
            "block {number} has no witness, since the order of its writes was not kept: it was \
             committed by a release before 0.4.0, or each server that had it is lost"
        )),
    })
}
