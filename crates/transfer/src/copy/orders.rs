//! Fetching the orders of blocks' writes, which their witnesses need and a copy of the state lacks.

use crate::peers::{Link, Peers, Request, with_link};
use forkwood_sched as sched;
use forkwood_state::archive::Archive;
use forkwood_state::offline::OfflineStore;
use forkwood_state::options::Options;
use forkwood_state::orders::{Order, Orders};
use forkwood_trees::{Code, Header, Height, Result};
use futures::{StreamExt, stream::FuturesUnordered};
use itertools::Itertools;
use rayon::prelude::*;
use std::path::Path;
use std::sync::Arc;

/// Each is a round trip and two syncs.
const ORDERS_AT_ONCE: usize = 16;

/// Gives the store in `dir`, which is not open, the orders of its window and of any history, newest
/// first. The store is whole without them, so a peer's failure ends the copy with only a warning.
pub async fn copy_orders(dir: &Path, options: &Options, peers: Arc<dyn Peers>) -> Result<()> {
    let (dir, options) = (dir.to_owned(), options.clone());
    with_link(peers, move |link| {
        let _lock = options.lock(&dir)?;
        let (store, is_archive) = (OfflineStore::open(&options.disk, &dir)?, Archive::exists(&dir));
        let orders = Orders::new(&options.disk, &dir, is_archive);
        // Says whether to go on.
        let copy = |height| -> Result<bool> {
            let lookup = store.chain.read().canonical_at(Height(height));
            let Some(block) = lookup.read()? else { return Ok(true) };
            if orders.has(block.number)? {
                return Ok(true);
            }
            match link.wait(order_from_peers(Some(link.clone()), block.clone())) {
                Ok(order) => orders.restore(block.number, &order).map(|()| true),
                Err(error) if error.code == Code::BlockPruned => Ok(true),
                Err(error) => {
                    link.check_open()?;
                    tracing::warn!(%error, "the copy may lack the witnesses up to block {}", block.number);
                    Ok(false)
                }
            }
        };
        let chain = store.chain.read().summary();
        let oldest = if is_archive { 0 } else { chain.oldest.height.0 };
        for heights in &(oldest + 1..=chain.tip.height.0).rev().chunks(ORDERS_AT_ONCE) {
            let copied = heights.collect_vec().into_par_iter().map(copy);
            if copied.collect::<Result<Vec<_>>>()?.contains(&false) {
                break;
            }
        }
        Ok(())
    })
    .await
}

/// A block's order from any peer. It is `BlockPruned` only if every peer says that it has none.
pub async fn order_from_peers(link: Option<Link>, block: Arc<Header>) -> Result<Order> {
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
             committed by a release before 0.4.0, or each server that had it is lost"
        )),
    })
}
