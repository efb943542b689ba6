//! A mirror keeps each voter's newest receipt, and shows it to a voter that may have forgotten it.

use crate::{
    durable::backup::SHOW_PERIOD,
    peer::{Lane, Receipt, Request},
    raft::RECEIPTS,
    schema::codec,
    state::node::{Node, blocking},
    upkeep::relay,
};
use forkwood_trees::ServerId;
use futures::{StreamExt, stream::FuturesUnordered};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{MissedTickBehavior, interval, sleep, timeout},
};

const SAVE_PERIOD: Duration = Duration::from_secs(1);
const MEND_PERIOD: Duration = Duration::from_secs(10);
const TIMEOUT: Duration = Duration::from_secs(1);

type Receipts = BTreeMap<ServerId, Receipt>;

pub async fn run(node: Arc<Node>) {
    let path = node.config.data_dir.join(RECEIPTS);
    // The voters check them, so a damaged file may still have some that count.
    let read = move || codec::decode(RECEIPTS, &std::fs::read(path)?);
    let receipts = watch::Sender::new(blocking(read).await.flatten().unwrap_or_default());
    tokio::join!(keep_saved(&node, receipts.subscribe()), keep_swapping(&node, &receipts));
}

/// A silent voter holds up no call to another.
async fn keep_swapping(node: &Node, receipts: &watch::Sender<Receipts>) {
    let swap = |voter| async move {
        let request = Request::SwapReceipt(receipts.borrow().get(&voter).copied());
        if let Ok(Some(new)) = node.links.call(voter, Lane::Control, &request, TIMEOUT).await {
            receipts.send_if_modified(|all| all.insert(voter, new) != Some(new));
        }
        voter
    };
    let (mut asked, mut swaps) = (BTreeSet::new(), FuturesUnordered::new());
    let mut ticks = interval(SHOW_PERIOD);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some(voter) = swaps.next() => drop(asked.remove(&voter)),
            _ = ticks.tick() => {
                let voters = relay::upstream(node).into_iter();
                swaps.extend(voters.filter(|id| asked.insert(*id)).map(swap));
            }
        }
    }
}

async fn keep_saved(node: &Node, mut receipts: watch::Receiver<Receipts>) {
    // Also without news, since the file may be damaged. None at all may be a file that did not read.
    while timeout(MEND_PERIOD, receipts.changed()).await.unwrap_or(Ok(())).is_ok() {
        if receipts.borrow_and_update().is_empty() {
            continue;
        }
        let (config, bytes) = (node.config.clone(), codec::encode(&*receipts.borrow_and_update()));
        let written = blocking(move || {
            let _locked = config.store.claim.upgrade().ok_or(std::io::ErrorKind::Interrupted)?;
            config.store.disk.keep_note(&config.data_dir.join(RECEIPTS), &bytes)
        });
        if let Ok(Err(error)) = written.await {
            tracing::debug!(%error, "the voters' receipts cannot be saved");
        }
        sleep(SAVE_PERIOD).await;
    }
}
